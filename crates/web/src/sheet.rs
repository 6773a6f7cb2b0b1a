//! The figures of one scrape.

use std::{sync::atomic::AtomicU64, time::Duration};

use prometheus_client::{
    encoding::prometheus_text,
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::{Metric, Registry},
};
use regrow_core::{ByteCount, ByteRate};

/// A value in Prometheus's base units: bytes, seconds, and 1 for yes.
pub trait Figure {
    /// The value as a sample.
    fn sample(self) -> f64;
}

macro_rules! figures {
    ($($type:ty => $sample:expr),* $(,)?) => {$(
        impl Figure for $type {
            fn sample(self) -> f64 {
                $sample(self)
            }
        }
    )*};
}

figures! {
    bool => f64::from,
    u32 => f64::from,
    u64 => |count| count as f64,
    usize => |count| count as f64,
    ByteCount => |ByteCount(bytes)| bytes as f64,
    ByteRate => |ByteRate(bytes_per_s)| bytes_per_s as f64,
    Duration => |time: Duration| time.as_secs_f64(),
}

type Labels<const N: usize> = [(&'static str, String); N];

/// The figures of one scrape. A label's values must be few, or no more than the cluster has nodes.
#[derive(Default)]
pub struct Sheet(Registry);

impl Sheet {
    /// A figure that rises and falls.
    pub fn gauge(&mut self, name: &str, help: &str, value: impl Figure) {
        self.gauges(name, help, [], [([], value)]);
    }

    /// A figure that only rises. Its name gains `_total`.
    pub fn counter(&mut self, name: &str, help: &str, value: impl Figure) {
        self.counters(name, help, [], [([], value)]);
    }

    /// A gauge for each set of values of `labels`. Rows that share a set are added up.
    pub fn gauges<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        labels: [&'static str; N],
        rows: impl IntoIterator<Item = ([&'a str; N], impl Figure)>,
    ) {
        let family = Family::<Labels<N>, Gauge<f64, AtomicU64>>::default();
        for (values, figure) in rows {
            family.get_or_create(&pair(labels, values)).inc_by(figure.sample());
        }
        self.include(name, help, family);
    }

    /// As [`Sheet::gauges`], for counters.
    pub fn counters<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        labels: [&'static str; N],
        rows: impl IntoIterator<Item = ([&'a str; N], impl Figure)>,
    ) {
        let family = Family::<Labels<N>, Counter<f64, AtomicU64>>::default();
        for (values, figure) in rows {
            family.get_or_create(&pair(labels, values)).inc_by(figure.sample());
        }
        self.include(name, help, family);
    }

    pub(crate) fn include(&mut self, name: &str, help: &str, metric: impl Metric) {
        self.0.register(name, help, metric);
    }

    pub(crate) fn into_text(self) -> String {
        let mut text = String::new();
        prometheus_text::encode(&mut text, &self.0).expect("a string takes any text");
        text
    }
}

fn pair<const N: usize>(labels: [&'static str; N], values: [&str; N]) -> Labels<N> {
    std::array::from_fn(|at| (labels[at], values[at].to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_with_the_same_labels_add_up_and_no_name_can_break_out_of_its_label() {
        let mut sheet = Sheet::default();
        let rows = [(["a\"} 9\n"], ByteCount(2)), (["a\"} 9\n"], ByteCount(3))];
        sheet.gauges("memory_bytes", "Memory", ["rack"], rows);
        sheet.counter("tasks", "Tasks", 7u64);
        let text = sheet.into_text();
        assert!(text.contains(r#"memory_bytes{rack="a\"} 9\n"} 5"#), "{text}");
        assert!(text.contains("\ntasks_total 7"), "{text}");
    }
}
