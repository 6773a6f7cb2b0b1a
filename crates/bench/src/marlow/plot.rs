//! Draws a simulated day: one panel for each quantity, and one line for each policy.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use plotters::{coord::Shift, prelude::*};
use regrow_sim::marlow::{Outcome, Sample, Scenario};

/// Told apart by the colour-blind too.
const COLOURS: [RGBColor; 4] =
    [RGBColor(0, 90, 170), RGBColor(0, 158, 115), RGBColor(230, 159, 0), RGBColor(204, 121, 167)];
const PANEL_PIXELS: (u32, u32) = (1100, 230);
/// A policy that cannot keep up runs on long after the day, which is not shown.
const HOURS_AFTER: f64 = 1.0;

/// A title, and what is drawn under it.
type Panel<'a> = (&'a str, &'a dyn Fn(&Sample) -> f64);

/// Gives the path of the picture.
pub(super) fn draw(folder: &Path, day: &Scenario, runs: &[(&str, &Outcome)]) -> Result<PathBuf> {
    fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    let path = folder.join("marlow.svg");
    let budget = day.config.settings.budget;
    let memory = day.config.memory.0 as f64 * day.config.workers as f64;
    let panels: [Panel<'_>; 4] = [
        ("Worst exposure of a saved file / budget", &|at| at.exposure.div_duration_f64(budget)),
        ("Checkpoint backlog, TB", &|at| at.backlog.0 as f64 / 1e12),
        ("Memory taken, deleted files included / all memory", &|at| at.memory.0 as f64 / memory),
        ("Tasks held at the gate", &|at| at.tasks_held as f64),
    ];
    let size = (PANEL_PIXELS.0, PANEL_PIXELS.1 * panels.len() as u32);
    let picture = SVGBackend::new(&path, size).into_drawing_area();
    picture.fill(&WHITE)?;
    let hours = day.length.as_secs_f64() / 3600.0 + HOURS_AFTER;
    for (index, area) in picture.split_evenly((panels.len(), 1)).iter().enumerate() {
        draw_panel(area, panels[index], runs, hours, index == 0)?;
    }
    picture.present().with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path.clone())
}

fn draw_panel(
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    (title, value): Panel<'_>,
    runs: &[(&str, &Outcome)],
    hours: f64,
    has_legend: bool,
) -> Result<()> {
    let line = |outcome: &Outcome| -> Vec<_> {
        let points = outcome.samples.iter().map(|at| (at.at.as_secs_f64() / 3600.0, value(at)));
        points.filter(|(hour, _)| *hour <= hours).collect()
    };
    let values = runs.iter().flat_map(|(_, outcome)| line(outcome)).map(|(_, value)| value);
    let mut chart = ChartBuilder::on(area)
        .caption(title, ("sans-serif", 18))
        .margin(8)
        .margin_right(20)
        .x_label_area_size(34)
        .y_label_area_size(50)
        .build_cartesian_2d(0.0..hours, 0.0..values.fold(1.0, f64::max) * 1.05)?;
    chart.configure_mesh().max_light_lines(0).y_labels(5).x_desc("hour").draw()?;
    // The shipped policy is drawn last, on top.
    for ((name, outcome), colour) in runs.iter().zip(COLOURS).rev() {
        let swatch = move |(x, y)| PathElement::new([(x, y), (x + 16, y)], colour.stroke_width(3));
        chart.draw_series(LineSeries::new(line(outcome), colour))?.label(*name).legend(swatch);
    }
    if has_legend {
        let mut legend = chart.configure_series_labels();
        legend.position(SeriesLabelPosition::LowerMiddle).background_style(WHITE).draw()?;
    }
    Ok(())
}
