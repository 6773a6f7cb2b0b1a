//! The operator's command line, parsed by hand because every task pays for its start.

use std::str::FromStr;

pub(crate) const USAGE: &str = "\
usage: regrow-operator generate|map|filter|sort|join|partition|merge|aggregate
         --format text|sealed --seed N (--rows N | --ratio X)
         [--skew OUTPUT WEIGHT] [--table FILE] [--in FILE...] --out FILE...";

#[derive(Clone, Copy)]
pub(crate) enum Format {
    Text,
    Sealed,
}

/// How much a task writes.
#[derive(Clone, Copy)]
pub(crate) enum Size {
    Rows(usize),
    /// This many rows for each one read.
    Ratio(f64),
}

/// The one output of a partition that is `weight` times as large as each other.
#[derive(Clone, Copy)]
pub(crate) struct Skew {
    pub(crate) output: usize,
    pub(crate) weight: u64,
}

pub(crate) struct Arguments {
    pub(crate) operator: String,
    pub(crate) format: Format,
    pub(crate) seed: u64,
    pub(crate) size: Size,
    pub(crate) skew: Skew,
    pub(crate) table: Option<String>,
    pub(crate) inputs: Vec<String>,
    pub(crate) outputs: Vec<String>,
}

impl Arguments {
    pub(crate) fn parse(words: impl Iterator<Item = String>) -> Result<Self, String> {
        let mut words = words.peekable();
        let mut parsed = Self {
            operator: words.next().ok_or("no operator is named")?,
            format: Format::Text,
            seed: 0,
            size: Size::Ratio(1.0),
            skew: Skew { output: 0, weight: 1 },
            table: None,
            inputs: Vec::new(),
            outputs: Vec::new(),
        };
        while let Some(flag) = words.next() {
            let values: Vec<_> =
                std::iter::from_fn(|| words.next_if(|word| !word.starts_with("--"))).collect();
            match (flag.as_str(), values.as_slice()) {
                ("--format", [format]) if format == "text" => parsed.format = Format::Text,
                ("--format", [format]) if format == "sealed" => parsed.format = Format::Sealed,
                ("--seed", [seed]) => parsed.seed = number(seed)?,
                ("--rows", [rows]) => parsed.size = Size::Rows(number(rows)?),
                ("--ratio", [ratio]) => parsed.size = Size::Ratio(number(ratio)?),
                ("--skew", [output, weight]) => {
                    parsed.skew = Skew { output: number(output)?, weight: number(weight)? };
                }
                ("--table", [table]) => parsed.table = Some(table.clone()),
                ("--in", _) => parsed.inputs = values,
                ("--out", _) => parsed.outputs = values,
                _ => return Err(format!("cannot use `{flag} {}`", values.join(" "))),
            }
        }
        if parsed.outputs.is_empty() {
            return Err("no output is named".into());
        }
        Ok(parsed)
    }
}

fn number<T: FromStr>(word: &str) -> Result<T, String> {
    word.parse().map_err(|_| format!("`{word}` is not a number"))
}
