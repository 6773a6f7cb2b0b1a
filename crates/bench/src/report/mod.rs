//! What benchmarks print: the workload as it turned out, and each run beside the others.

mod figures;
mod results;
mod workload;

use comfy_table::{CellAlignment, Table, presets};

pub(crate) use figures::Figures;
pub(crate) use results::Results;
pub(crate) use workload::print_workload;

/// Says what the next minute is spent on.
pub(crate) fn announce(run: &str) {
    eprintln!("running: {run}");
}

/// For a line of JSON, which has to be short.
pub(crate) fn rounded(figure: f64) -> f64 {
    (figure * 1000.0).round() / 1000.0
}

/// Prints a table whose first column is names, and whose others are aligned as `figures` says.
pub(crate) fn print_table(header: &[&str], rows: Vec<Vec<String>>, figures: CellAlignment) {
    let mut table = Table::new();
    table.load_preset(presets::ASCII_MARKDOWN).set_header(header).add_rows(rows);
    table.column_iter_mut().skip(1).for_each(|column| column.set_cell_alignment(figures));
    println!("\n{table}\n");
}
