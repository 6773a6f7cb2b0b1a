//! The rule for levelling off: a gauge's mean over the last quarter of the run is at most a tenth,
//! and its noise, above its mean over the quarter before.
//!
//! What grows steadily from nothing rises by two fifths. A slow leak on top of a large base passes,
//! so the slope over the second half is shown too.

use std::time::Duration;

use comfy_table::CellAlignment;
use serde_json::{Value, json};

use super::gauges::{self, Group, Sample};
use crate::report;

const RISE_MAX: f64 = 0.1;

/// How one gauge went.
pub(super) struct Trend {
    group: &'static Group,
    gauge: &'static str,
    quarter_means: [f64; 4],
    peak: f64,
    slope_per_hour: f64,
}

pub(super) fn judge(samples: &[Sample], duration: Duration) -> Vec<Trend> {
    let trend = |(group, gauge)| {
        let during = |from: u32, to: u32| -> Vec<_> {
            let span = duration * from / 4..duration * to / 4;
            let samples = samples.iter().filter(|sample| span.contains(&sample.at));
            samples.filter_map(|it| Some((it.at.as_secs_f64(), it.get(group, gauge)?))).collect()
        };
        let values = |from, to| during(from, to).into_iter().map(|(_, value)| value);
        Trend {
            group,
            gauge,
            quarter_means: [0, 1, 2, 3].map(|quarter| mean(values(quarter, quarter + 1))),
            peak: values(0, 4).fold(0.0, f64::max),
            slope_per_hour: slope(&during(2, 4)) * 3600.0,
        }
    };
    gauges::all().map(trend).collect()
}

impl Trend {
    fn name(&self) -> String {
        format!("{}.{}", self.group.key, self.gauge)
    }

    /// One that could not be read has no mean, and is not level.
    fn is_level(&self) -> Option<bool> {
        let [.., third, last] = self.quarter_means;
        Some(last <= third * (1.0 + RISE_MAX) + self.group.noise?)
    }
}

pub(super) fn growing(trends: &[Trend]) -> Vec<String> {
    trends.iter().filter(|trend| trend.is_level() == Some(false)).map(Trend::name).collect()
}

/// `remains` is the cluster after all that the load wrote has been deleted.
pub(super) fn print(trends: &[Trend], remains: &Sample) {
    let row = |trend: &Trend| {
        let left = remains.get(trend.group, trend.gauge).unwrap_or(f64::NAN);
        let figures =
            trend.quarter_means.into_iter().chain([trend.peak, trend.slope_per_hour, left]);
        let verdict =
            trend.is_level().map_or("", |is_level| if is_level { "level" } else { "GROWS" });
        let figures = figures.map(|figure| format!("{figure:.1}"));
        [trend.name()].into_iter().chain(figures).chain([verdict.to_owned()]).collect()
    };
    let header = ["quarter", "1st", "2nd", "3rd", "4th", "peak", "slope an hour", "remains", ""];
    report::print_table(&header, trends.iter().map(row).collect(), CellAlignment::Right);
}

pub(super) fn json(trends: &[Trend], remains: &Sample) -> Value {
    let mut groups = json!({});
    for &Trend { group, gauge, quarter_means: [.., third, last], .. } in trends {
        let figures = [third, last, remains.get(group, gauge).unwrap_or(f64::NAN)];
        groups[group.key][gauge] = json!(figures.map(|figure| (figure * 10.0).round() / 10.0));
    }
    groups
}

fn mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len();
    values.sum::<f64>() / count as f64
}

/// By least squares.
fn slope(points: &[(f64, f64)]) -> f64 {
    let middle = mean(points.iter().map(|&(x, _)| x));
    let sum = |term: &dyn Fn(f64, f64) -> f64| {
        points.iter().map(|&(x, y)| term(x - middle, y)).sum::<f64>()
    };
    sum(&|x, y| x * y) / sum(&|x, _| x * x)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trend_of(value_at_minute: impl Fn(f64) -> Option<f64>) -> Trend {
        let sample = |minute: u32| Sample {
            at: Duration::from_secs(60) * minute,
            values: value_at_minute(minute.into())
                .map(|it| (("resident_mib", "leader"), it))
                .into_iter()
                .collect(),
        };
        let samples: Vec<_> = (0..60).map(sample).collect();
        judge(&samples, Duration::from_secs(3600)).swap_remove(0)
    }

    #[test]
    fn what_stops_rising_by_half_time_is_level_and_what_rises_on_or_is_not_read_is_not() {
        assert_eq!(trend_of(|minute| Some(minute.min(30.0))).is_level(), Some(true));
        assert_eq!(trend_of(|_| None).is_level(), Some(false));
        let leak = trend_of(|minute| Some(50.0 + minute));
        assert_eq!((leak.is_level(), leak.slope_per_hour.round()), (Some(false), 60.0));
    }
}
