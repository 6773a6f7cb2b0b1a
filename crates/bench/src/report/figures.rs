//! Named figures, for benchmarks that measure the same things at several sizes.

use std::time::Duration;

use serde_json::{Map, Value};

/// In the order in which they are printed.
#[derive(Default)]
pub(crate) struct Figures(Vec<(&'static str, Value)>);

impl Figures {
    pub(crate) fn count(&mut self, name: &'static str, count: u64) {
        self.0.push((name, count.into()));
    }

    pub(crate) fn add(&mut self, name: &'static str, figure: f64) {
        self.0.push((name, ((figure * 100.0).round() / 100.0).into()));
    }

    pub(crate) fn seconds(&mut self, name: &'static str, time: Duration) {
        self.add(name, time.as_secs_f64());
    }

    pub(crate) fn milliseconds(&mut self, name: &'static str, time: Duration) {
        self.add(name, time.as_secs_f64() * 1000.0);
    }

    pub(crate) fn json(&self) -> Value {
        self.0.iter().cloned().collect()
    }

    /// Prints a table with a column for each size, and a line of JSON. That has the figures of the
    /// last size and those of the `end`, and under `by_size` each figure at every size.
    pub(crate) fn print(sizes: &[Self], end: &Self) {
        let Some(last) = sizes.last() else { return };
        let across = |row: usize| sizes.iter().map(move |size| size.0[row].1.clone());
        let mut by_size = Map::new();
        println!();
        for (row, (name, _)) in last.0.iter().enumerate() {
            let cells: String =
                across(row).map(|cell| format!("{:>10}", cell.to_string())).collect();
            println!("{name:<25}{cells}");
            by_size.insert((*name).to_owned(), across(row).collect());
        }
        let figures = last.0.iter().chain(&end.0).cloned();
        println!("{}", figures.chain([("by_size", by_size.into())]).collect::<Value>());
    }
}
