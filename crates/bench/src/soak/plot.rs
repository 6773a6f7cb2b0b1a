//! Draws the run: a panel for each group of gauges, with a tick on its axis for each failure.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result};
use plotters::{coord::Shift, prelude::*};

use super::gauges::{GROUPS, Group, Sample};

/// Told apart by the colour-blind too.
const COLOURS: [RGBColor; 5] = [
    RGBColor(0, 90, 170),
    RGBColor(0, 158, 115),
    RGBColor(230, 159, 0),
    RGBColor(204, 121, 167),
    RGBColor(90, 90, 90),
];
const GRID: RGBColor = RGBColor(225, 225, 225);
const PANEL_PIXELS: (u32, u32) = (640, 220);
const LEGEND_PIXELS: u32 = 150;
const COLUMNS: usize = 2;
/// A point is the mean of a few samples, which keeps the picture small and its lines apart.
const POINTS_MAX: usize = 180;

pub(super) fn draw(
    path: &Path,
    samples: &[Sample],
    failures: &[Duration],
    duration: Duration,
) -> Result<()> {
    let rows = GROUPS.len().div_ceil(COLUMNS);
    let size = (PANEL_PIXELS.0 * COLUMNS as u32, PANEL_PIXELS.1 * rows as u32);
    let picture = SVGBackend::new(path, size).into_drawing_area();
    picture.fill(&WHITE)?;
    for (area, group) in picture.split_evenly((rows, COLUMNS)).iter().zip(&GROUPS) {
        draw_panel(area, group, samples, failures, duration)?;
    }
    picture.present().with_context(|| format!("cannot write {}", path.display()))
}

fn draw_panel(
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    group: &Group,
    samples: &[Sample],
    failures: &[Duration],
    duration: Duration,
) -> Result<()> {
    let lines: Vec<_> = group.gauges.iter().map(|gauge| line(samples, group, gauge)).collect();
    let top = lines.iter().flatten().map(|&(_, value)| value).fold(1.0, f64::max) * 1.05;
    let (area, legend) = area.split_horizontally(PANEL_PIXELS.0 - LEGEND_PIXELS);
    let mut chart = ChartBuilder::on(&area)
        .caption(group.title, ("sans-serif", 18))
        .margin(8)
        .x_label_area_size(34)
        .y_label_area_size(50)
        .build_cartesian_2d(0.0..minutes(duration), 0.0..top)?;
    let mut mesh = chart.configure_mesh();
    mesh.max_light_lines(0).bold_line_style(GRID).x_labels(7).y_labels(5).x_desc("minute");
    let short = |at: &f64| (*at as f32).to_string();
    mesh.label_style(("sans-serif", 14))
        .x_label_formatter(&short)
        .y_label_formatter(&short)
        .draw()?;
    let tick = |&at| PathElement::new([(minutes(at), 0.0), (minutes(at), top / 40.0)], RED);
    chart.draw_series(failures.iter().map(tick))?;
    for (row, ((line, gauge), colour)) in
        (0..).zip(lines.into_iter().zip(group.gauges).zip(COLOURS))
    {
        chart.draw_series(LineSeries::new(line, colour))?;
        let style = ("sans-serif", 16).into_font().color(&colour);
        legend.draw_text(&gauge.replace('_', " "), &style, (4, 36 + 20 * row))?;
    }
    Ok(())
}

fn line(samples: &[Sample], group: &Group, gauge: &'static str) -> Vec<(f64, f64)> {
    let point = |some: &[Sample]| {
        let values: Vec<_> = some.iter().filter_map(|sample| sample.get(group, gauge)).collect();
        let mean = values.iter().sum::<f64>() / values.len() as f64;
        mean.is_finite().then(|| (minutes(some[some.len() / 2].at), mean))
    };
    samples.chunks(samples.len().div_ceil(POINTS_MAX).max(1)).filter_map(point).collect()
}

fn minutes(time: Duration) -> f64 {
    time.as_secs_f64() / 60.0
}
