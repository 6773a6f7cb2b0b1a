//! What the benchmarks rely on in `regrow-operator`.

use std::{fs, path::Path, process::Command};

const ROW_BYTES: usize = 128;

/// Runs an operator in `folder`, and gives its last output.
fn operator(folder: &Path, arguments: &str) -> Vec<u8> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_regrow-operator"));
    let status = command.args(arguments.split(' ')).current_dir(folder).status();
    assert!(status.is_ok_and(|status| status.success()), "{arguments}");
    let output = arguments.rsplit(' ').next().unwrap_or_default();
    fs::read(folder.join(output)).expect("it wrote its output")
}

#[test]
fn every_operator_repeats_itself_and_notices_one_wrong_input_byte() {
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path();
    for format in ["text", "sealed"] {
        let mut input = operator(folder, &format!("generate --format {format} --rows 900 --out a"));
        input[899 * ROW_BYTES + 100] ^= 1;
        fs::write(folder.join("b"), input).unwrap();
        for name in ["map", "filter", "sort", "join --table a", "partition", "merge", "aggregate"] {
            let run = |input| {
                operator(
                    folder,
                    &format!("{name} --format {format} --rows 50 --in {input} --out c"),
                )
            };
            let (first, again, damaged) = (run("a"), run("a"), run("b"));
            assert_eq!(first.len(), 50 * ROW_BYTES, "{name}");
            assert_eq!(first, again, "{name}");
            let mut rows = first.chunks(ROW_BYTES).zip(damaged.chunks(ROW_BYTES));
            assert!(rows.all(|(right, wrong)| right != wrong), "{name}");
        }
    }
}

#[test]
fn a_shuffle_has_one_large_partition_and_merges_in_order() {
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path();
    operator(folder, "generate --rows 10000 --out a");
    let large = operator(folder, "partition --seed 1 --skew 2 3 --in a --out a0 a1 a2");
    operator(folder, "partition --seed 2 --skew 2 3 --in a --out b0 b1 b2");
    assert!((5800..6200).contains(&(large.len() / ROW_BYTES)));
    let merged = operator(folder, "merge --in a2 b2 --out c");
    assert_eq!(merged.len(), large.len() + fs::read(folder.join("b2")).unwrap().len());
    assert!(merged.chunks(ROW_BYTES).map(|row| &row[..8]).is_sorted());
}

#[test]
fn text_compresses_as_prose_does_and_sealed_rows_do_not_even_when_repeated() {
    let scratch = tempfile::tempdir().unwrap();
    for (format, expected) in [("text", 1.5..2.0), ("sealed", 0.99..1.01)] {
        operator(scratch.path(), &format!("generate --format {format} --rows 500 --out a"));
        let map = format!("map --format {format} --ratio 16 --in a --out b");
        let bytes = operator(scratch.path(), &map);
        let ratio = bytes.len() as f64 / lz4_flex::compress(&bytes).len() as f64;
        assert!(expected.contains(&ratio), "{format}: {ratio}");
    }
}
