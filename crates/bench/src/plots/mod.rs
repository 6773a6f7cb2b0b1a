//! `plots`: turns the lines of JSON in docs/results into the plots and tables of docs/performance.md.
//!
//! So the page holds no figure that was copied by hand, and a new one is a line added to a file.

mod draw;
mod sections;

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use comfy_table::{Table, presets};
use serde_json::Value;

use self::sections::SECTIONS;

const PAGE: &str = "performance.md";
const END_MARK: &str = "<!-- end -->";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The folder with the page and its results
    #[arg(default_value = "docs")]
    folder: PathBuf,
}

/// The runs of one benchmark that the page shows.
#[derive(Default)]
struct Series {
    /// Says what was measured, and where.
    caption: String,
    runs: Vec<Value>,
}

/// Figures that share an axis.
struct Panel {
    title: &'static str,
    rows: Vec<Row>,
}

struct Row {
    label: String,
    /// One for each run that has this figure, in rising order. There is at least one.
    values: Vec<f64>,
    bar: Option<Bar>,
}

/// What the worst run has to reach.
#[derive(Clone, Copy)]
enum Bar {
    AtLeast(f64),
    AtMost(f64),
}

pub(crate) fn run(Arguments { folder }: &Arguments) -> Result<()> {
    let page = page_of(folder, |name, panels| {
        fs::create_dir_all(folder.join("plots"))?;
        draw::draw(&folder.join(plot_path(name)), panels)
    })?;
    fs::write(folder.join(PAGE), page)?;
    println!("wrote {} and its plots", folder.join(PAGE).display());
    Ok(())
}

fn plot_path(name: &str) -> String {
    format!("plots/{name}.svg")
}

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// The page, with what lies between each section's marks written afresh.
fn page_of(folder: &Path, plot: impl Fn(&str, &[Panel]) -> Result<()>) -> Result<String> {
    let mut page = read(&folder.join(PAGE))?;
    for (name, panels_of) in SECTIONS {
        let file = folder.join(format!("results/{name}.jsonl"));
        let series = Series::parse(&read(&file)?);
        let series = series.with_context(|| format!("cannot understand {}", file.display()))?;
        let mut panels = panels_of(&series.runs);
        panels.retain(|panel| !panel.rows.is_empty());
        let text = if panels.is_empty() {
            "Not measured yet.\n".to_owned()
        } else {
            plot(name, &panels)?;
            format!("{}\n\n![{name}]({})\n\n{}", series.caption, plot_path(name), table(&panels))
        };
        let mark = format!("<!-- results/{name}.jsonl -->\n");
        let start = page.find(&mark).map(|at| at + mark.len());
        let range = start.and_then(|start| Some(start..start + page[start..].find(END_MARK)?));
        page.replace_range(
            range.with_context(|| format!("{PAGE} lacks the marks of {name}"))?,
            &text,
        );
    }
    Ok(page)
}

/// Only the figures that have a bar. The plot has the others.
fn table(panels: &[Panel]) -> String {
    let mut table = Table::new();
    table.load_preset(presets::ASCII_MARKDOWN).set_header(["", "bar", "runs", "median", "worst"]);
    for row in panels.iter().flat_map(|panel| &panel.rows) {
        let (bar, worst) = match row.bar {
            Some(Bar::AtLeast(bar)) => (format!("at least {}", short(bar)), row.values[0]),
            Some(Bar::AtMost(bar)) => (format!("at most {}", short(bar)), row.greatest()),
            None => continue,
        };
        let worst =
            if row.is_missed() { format!("**{}, missed**", short(worst)) } else { short(worst) };
        table.add_row([
            row.label.clone(),
            bar,
            row.values.len().to_string(),
            short(row.median()),
            worst,
        ]);
    }
    if table.is_empty() { String::new() } else { format!("{table}\n\n") }
}

/// With about three digits.
fn short(figure: f64) -> String {
    let decimals = [1.0, 10.0, 100.0].iter().filter(|&&limit| figure < limit).count();
    format!("{figure:.decimals$}")
}

impl Series {
    /// The runs after the last `{"series": CAPTION}`. A line `{"commit": NAME}` adds its one field
    /// to the runs after it, since a benchmark does not know what it was built from.
    fn parse(text: &str) -> Result<Self> {
        let (mut series, mut commit) = (Self::default(), Value::Null);
        for (number, line) in (1..).zip(text.lines()) {
            let mut fields: serde_json::Map<_, _> =
                serde_json::from_str(line).with_context(|| format!("line {number}"))?;
            if let Some(Value::String(caption)) = fields.remove("series") {
                series = Self { caption, runs: Vec::new() };
            } else if let Some(name) = fields.remove("commit") {
                commit = name;
            } else {
                fields.insert("commit".to_owned(), commit.clone());
                series.runs.push(fields.into());
            }
        }
        Ok(series)
    }
}

impl Row {
    /// There is no row for a figure that no run has.
    fn new(label: &str, values: impl Iterator<Item = f64>, bar: Option<Bar>) -> Option<Self> {
        let mut values: Vec<_> = values.collect();
        values.sort_unstable_by(f64::total_cmp);
        (!values.is_empty()).then(|| Self { label: label.to_owned(), values, bar })
    }

    fn median(&self) -> f64 {
        let count = self.values.len();
        f64::midpoint(self.values[(count - 1) / 2], self.values[count / 2])
    }

    fn greatest(&self) -> f64 {
        self.values[self.values.len() - 1]
    }

    fn is_missed(&self) -> bool {
        match self.bar {
            Some(Bar::AtLeast(bar)) => self.values[0] < bar,
            Some(Bar::AtMost(bar)) => self.greatest() > bar,
            None => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_page_shows_what_the_results_say() {
        let docs = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs");
        let page = page_of(&docs, |_, _| Ok(())).unwrap();
        assert!(page == read(&docs.join(PAGE)).unwrap(), "run `./dev bench plots`");
    }

    #[test]
    fn only_the_last_series_counts_and_its_worst_run_decides_whether_a_bar_is_missed() {
        let lines = r#"{"share": 0.1}
            {"series": "now"}
            {"share": 0.9, "share_rack_loss": 0.7}
            {"share": 0.79, "share_rack_loss": null}
            {"share": 0.85}"#;
        let table = table(&SECTIONS[0].1(&Series::parse(lines).unwrap().runs));
        assert!(table.contains("**0.790, missed**") && !table.contains("0.100"), "{table}");
        assert_eq!(table.matches("missed").count(), 1, "{table}");
    }
}
