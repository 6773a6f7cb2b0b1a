//! Draws panels one above another. A row is a beam up to its median, with a dot for each run and a
//! stroke where its bar is.

use std::path::Path;

use anyhow::{Context, Result};
use plotters::{
    coord::Shift,
    prelude::*,
    style::text_anchor::{HPos, Pos, VPos},
};

use super::{Bar, Panel, Row, short};

/// Told apart by the colour-blind too.
const BEAM: RGBColor = RGBColor(86, 160, 220);
const BEAM_THAT_MISSES: RGBColor = RGBColor(230, 159, 0);
const GRID: RGBColor = RGBColor(225, 225, 225);

const WIDTH_PIXELS: u32 = 900;
const LABEL_PIXELS: u32 = 240;
const MEDIAN_PIXELS: u32 = 70;
const ROW_PIXELS: u32 = 26;
/// A panel's title, axis and margins.
const FRAME_PIXELS: u32 = 74;
const AXIS_OVER_GREATEST: f64 = 1.03;

pub(super) fn draw(path: &Path, panels: &[Panel]) -> Result<()> {
    let height = |panel: &Panel| FRAME_PIXELS + ROW_PIXELS * panel.rows.len() as u32;
    let size = (WIDTH_PIXELS, panels.iter().map(height).sum());
    let picture = SVGBackend::new(path, size).into_drawing_area();
    picture.fill(&WHITE)?;
    let mut rest = picture.clone();
    for panel in panels {
        let (area, below) = rest.split_vertically(height(panel));
        draw_panel(&area, panel)?;
        rest = below;
    }
    picture.present().with_context(|| format!("cannot write {}", path.display()))
}

fn draw_panel(area: &DrawingArea<SVGBackend<'_>, Shift>, panel: &Panel) -> Result<()> {
    let bar_of = |row: &Row| row.bar.map(|(Bar::AtLeast(bar) | Bar::AtMost(bar))| bar);
    let reach = |row: &Row| row.greatest().max(bar_of(row).unwrap_or_default());
    let reaches = panel.rows.iter().map(reach).filter(|reach| reach.is_finite());
    let greatest = reaches.fold(f64::EPSILON, f64::max);
    let mut chart = ChartBuilder::on(area)
        .caption(panel.title, ("sans-serif", 19))
        .margin(8)
        .margin_left(LABEL_PIXELS)
        .margin_right(MEDIAN_PIXELS)
        .x_label_area_size(24)
        .build_cartesian_2d(0.0..greatest * AXIS_OVER_GREATEST, 0.0..panel.rows.len() as f64)?;
    let mut mesh = chart.configure_mesh();
    mesh.disable_y_mesh().max_light_lines(0).bold_line_style(GRID).label_style(("sans-serif", 15));
    mesh.x_label_formatter(&|at| (*at as f32).to_string()).draw()?;

    let text = TextStyle::from(("sans-serif", 16)).pos(Pos::new(HPos::Right, VPos::Center));
    for (place, row) in panel.rows.iter().rev().enumerate() {
        let middle = place as f64 + 0.5;
        let colour = if row.is_missed() { BEAM_THAT_MISSES } else { BEAM };
        let beam = [(0.0, middle - 0.32), (row.median().min(greatest), middle + 0.32)];
        chart.draw_series([Rectangle::new(beam, colour.filled())])?;
        chart.draw_series(
            row.values.iter().map(|&at| Circle::new((at.min(greatest), middle), 3, BLACK.filled())),
        )?;
        let stroke = |at| {
            PathElement::new([(at, middle - 0.46), (at, middle + 0.46)], BLACK.stroke_width(2))
        };
        chart.draw_series(bar_of(row).map(stroke))?;
        let y = chart.backend_coord(&(0.0, middle)).1 - area.get_base_pixel().1;
        area.draw_text(&row.label, &text, (LABEL_PIXELS as i32 - 8, y))?;
        area.draw_text(&short(row.median()), &text, (WIDTH_PIXELS as i32 - 16, y))?;
    }
    Ok(())
}
