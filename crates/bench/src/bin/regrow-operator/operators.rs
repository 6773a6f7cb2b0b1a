//! The operators. Each decides which rows to write and in what order; [`Writer`] does the rest.
//!
//! Every operator has a projection fused to it that repeats or skips rows evenly, so that a task
//! writes exactly as many as its stage asks for.

use std::{cmp::Reverse, collections::BinaryHeap, io};

use twox_hash::XxHash3_128;

use crate::{
    arguments::{Arguments, Format, Size, Skew},
    files::{Input, Output, ROW_BYTES, Row, key, payload},
    payload::{mix, rewrite},
};

pub(crate) fn run(arguments: &Arguments) -> io::Result<()> {
    let inputs: Vec<Input> =
        arguments.inputs.iter().map(|path| Input::open(path)).collect::<io::Result<_>>()?;
    let table = arguments.table.as_deref().map(Input::open).transpose()?;
    let rows_read: usize = inputs.iter().map(|input| input.rows().len()).sum();
    let mut writer = Writer {
        output: Output::create(&arguments.outputs[0])?,
        format: arguments.format,
        salt: inputs.iter().chain(&table).fold(arguments.seed, checksum),
        rows_wanted: match arguments.size {
            Size::Rows(rows) => rows,
            Size::Ratio(ratio) => (rows_read as f64 * ratio).round() as usize,
        },
    };
    match (arguments.operator.as_str(), inputs.as_slice(), &table) {
        ("generate", [], None) => generate(&mut writer),
        ("map", [input], None) => map(input.rows(), &mut writer),
        ("filter", [input], None) => filter(input.rows(), &mut writer),
        ("sort", [input], None) => sort(input.rows(), &mut writer),
        ("join", [input], Some(table)) => join(input.rows(), table.rows(), &mut writer),
        ("partition", [input], None) => {
            partition(input.rows(), &arguments.outputs, arguments.skew, &mut writer)
        }
        ("merge", runs, None) => merge(runs, rows_read, &mut writer),
        ("aggregate", runs, None) => aggregate(runs, &mut writer),
        (name, ..) => Err(io::Error::other(format!("no operator `{name}` takes these inputs"))),
    }?;
    writer.output.flush()
}

fn checksum(seed: u64, input: &Input) -> u64 {
    mix(seed ^ XxHash3_128::oneshot(input.rows().as_flattened()) as u64)
}

struct Writer {
    output: Output,
    format: Format,
    /// Starts as a checksum of all the inputs. So one wrong byte anywhere, even in a row that a
    /// filter drops, changes every row after it down to the job's final output.
    salt: u64,
    rows_wanted: usize,
}

impl Writer {
    fn next_salt(&mut self) -> u64 {
        self.salt = self.salt.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(self.salt)
    }

    /// Writes a row made from `source`, and from the `operand` that its operator computed.
    fn write(&mut self, key: u64, source: &Row, operand: u64) -> io::Result<()> {
        let salt = self.next_salt() ^ operand;
        rewrite(self.format, payload(source), salt, self.output.push(key)?);
        Ok(())
    }

    fn write_with_new_key(&mut self, source: &Row, operand: u64) -> io::Result<()> {
        let new_key = key(source) ^ self.next_salt();
        self.write(new_key, source, operand)
    }

    /// For each of `offered` rows in turn, how many to make of it.
    fn shares(&self, offered: usize) -> impl Iterator<Item = usize> + use<> {
        let (each, spread) = (self.rows_wanted / offered.max(1), self.rows_wanted % offered.max(1));
        let mut owed = 0;
        (0..offered).map(move |_| {
            owed += spread;
            let extra = usize::from(owed >= offered);
            owed -= extra * offered;
            each + extra
        })
    }
}

/// Scales a uniform `hash` to `0..count`, keeping its order.
fn scale(hash: u64, count: usize) -> usize {
    ((u128::from(hash) * count as u128) >> 64) as usize
}

fn hash_of(row: &Row) -> u64 {
    let words = row.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
    mix(words.fold(0, |hash, word| hash.rotate_left(7) ^ word))
}

fn generate(writer: &mut Writer) -> io::Result<()> {
    (0..writer.rows_wanted).try_for_each(|_| writer.write_with_new_key(&[b' '; ROW_BYTES], 0))
}

fn map(rows: &[Row], writer: &mut Writer) -> io::Result<()> {
    for (row, share) in rows.iter().zip(writer.shares(rows.len())) {
        (0..share).try_for_each(|_| writer.write_with_new_key(row, 0))?;
    }
    Ok(())
}

/// Keeps the rows with the best scores, in their order.
fn filter(rows: &[Row], writer: &mut Writer) -> io::Result<()> {
    let scores: Vec<u64> = rows.iter().map(hash_of).collect();
    let limit = match writer.rows_wanted {
        wanted if wanted < rows.len() => *scores.clone().select_nth_unstable(wanted).1,
        _ => u64::MAX,
    };
    let mut kept = rows.iter().zip(scores).filter(|&(_, score)| score < limit);
    kept.try_for_each(|(row, _)| writer.write(key(row), row, 0))
}

/// The rows to write, by their new keys.
fn sorted<'a>(rows: &'a [Row], writer: &mut Writer) -> Vec<(u64, &'a Row)> {
    let mut index = Vec::with_capacity(writer.rows_wanted);
    for (row, share) in rows.iter().zip(writer.shares(rows.len())) {
        index.extend((0..share).map(|_| (key(row) ^ writer.next_salt(), row)));
    }
    index.sort_unstable_by_key(|&(key, _)| key);
    index
}

fn sort(rows: &[Row], writer: &mut Writer) -> io::Result<()> {
    sorted(rows, writer).into_iter().try_for_each(|(key, row)| writer.write(key, row, 0))
}

/// A hash join, in which each row matches the table's rows in its bucket.
fn join(rows: &[Row], table: &[Row], writer: &mut Writer) -> io::Result<()> {
    let mut buckets = vec![0_u64; table.len().max(1)];
    let bucket_count = buckets.len();
    for row in table {
        buckets[scale(mix(key(row)), bucket_count)] ^= hash_of(row);
    }
    for (row, share) in rows.iter().zip(writer.shares(rows.len())) {
        let matched = buckets[scale(mix(key(row)), bucket_count)];
        (0..share).try_for_each(|_| writer.write_with_new_key(row, matched))?;
    }
    Ok(())
}

/// The writing side of a shuffle: one sorted run for each range of keys.
fn partition(rows: &[Row], paths: &[String], skew: Skew, writer: &mut Writer) -> io::Result<()> {
    let weight_of = |output| if output == skew.output { skew.weight as usize } else { 1 };
    let total_weight = (0..paths.len()).map(weight_of).sum();
    let mut index = sorted(rows, writer).into_iter().peekable();
    let mut range_end = 0;
    for (output, path) in paths.iter().enumerate() {
        if output > 0 {
            writer.output.switch_to(path)?;
        }
        range_end += weight_of(output);
        while let Some((key, row)) = index.next_if(|&(key, _)| scale(key, total_weight) < range_end)
        {
            writer.write(key, row, 0)?;
        }
    }
    Ok(())
}

/// A reading side of a shuffle: merges sorted runs.
fn merge(runs: &[Input], rows_read: usize, writer: &mut Writer) -> io::Result<()> {
    let head = |run: usize, at| Some(Reverse((key(runs[run].rows().get(at)?), run, at)));
    let mut heads: BinaryHeap<_> = (0..runs.len()).filter_map(|run| head(run, 0)).collect();
    for share in writer.shares(rows_read) {
        let Reverse((key, run, at)) = heads.pop().expect("there is a share for each row read");
        heads.extend(head(run, at + 1));
        (0..share).try_for_each(|_| writer.write(key, &runs[run].rows()[at], 0))?;
    }
    Ok(())
}

/// A reading side of a shuffle: groups rows by key in a hash table, and sums each group.
fn aggregate(runs: &[Input], writer: &mut Writer) -> io::Result<()> {
    let group_count = writer.rows_wanted.max(1);
    let mut groups: Vec<Option<(&Row, u64)>> = vec![None; group_count];
    for row in runs.iter().flat_map(Input::rows) {
        let (_, sum) = groups[scale(mix(key(row)), group_count)].get_or_insert((row, 0));
        *sum = sum.wrapping_add(hash_of(row));
    }
    let shares = writer.shares(groups.iter().flatten().count());
    for (&(row, sum), share) in groups.iter().flatten().zip(shares) {
        (0..share).try_for_each(|_| writer.write_with_new_key(row, sum))?;
    }
    Ok(())
}
