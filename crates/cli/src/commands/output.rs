//! How results reach people and scripts: stdout for results, stderr for everything else.

use std::{
    fmt::Display,
    io::{self, Write},
    time::Duration,
};

use anyhow::Result;
use comfy_table::{Table, presets::NOTHING};
use serde_json::Value;

use super::views::View;

/// The choice that every query offers.
#[derive(clap::Args, Clone, Copy, Debug)]
pub(crate) struct Format {
    /// Print JSON, for scripts
    #[arg(long, global = true, display_order = 900)]
    pub(crate) json: bool,
}

impl Format {
    /// Prints one of the cluster's answers.
    pub(crate) fn show(self, view: &impl View) -> Result<()> {
        if self.json { print(view.json()) } else { print(view.text()) }
    }

    /// For a command that tells a person nothing when all is well.
    pub(crate) fn show_to_scripts(self, view: &impl View) -> Result<()> {
        if self.json { print(view.json()) } else { Ok(()) }
    }

    /// Prints one result in whichever form was asked for.
    pub(crate) fn print(self, json: Value, text: impl Display) -> Result<()> {
        if self.json { print(json) } else { print(text) }
    }
}

/// Whoever read our stdout has gone, as `head` does. That ends a command, quietly.
#[derive(Debug, thiserror::Error)]
#[error("stdout was closed")]
pub(crate) struct StdoutClosed;

pub(crate) fn stdout_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => StdoutClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write to stdout"),
    }
}

/// `println!` without its panic.
pub(crate) fn print(line: impl Display) -> Result<()> {
    writeln!(io::stdout(), "{line}").map_err(stdout_error)
}

/// Tells the person something that is not the result.
pub(crate) fn note(line: impl Display) {
    let _ = writeln!(io::stderr(), "{line}");
}

/// Rows in aligned columns.
pub(crate) fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(NOTHING).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// A [`table`] under a row of titles.
pub(crate) fn titled<const N: usize>(
    titles: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    table([titles.map(str::to_owned)].into_iter().chain(rows))
}

/// A [`table`] of names and values.
pub(crate) fn fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    table(fields.into_iter().map(|(name, value)| [name.to_owned(), value]))
}

/// A time with no more digits than a person wants.
pub(crate) fn time(time: Duration) -> String {
    if time.is_zero() || time.as_secs() >= 60 {
        humantime::format_duration(Duration::from_secs(time.as_secs())).to_string()
    } else {
        format!("{time:.1?}")
    }
}

pub(crate) fn yes_or_no(it_is: bool) -> String {
    if it_is { "yes" } else { "no" }.to_owned()
}

/// The items with commas between them, or a dash if there are none.
pub(crate) fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<String> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".to_owned() } else { items.join(", ") }
}
