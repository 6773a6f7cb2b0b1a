//! A stage's width: the most of its tasks that really ran at once.
//!
//! A width that is too high would understate exposure, and workers' clocks cannot be compared. So
//! only the time in which a task was certainly running counts. It cannot have ended before it was
//! sent, had waited and had run; and it cannot have started later than its run time before its
//! result came.

use std::time::Duration;

use crate::Moment;

/// After this many spans the width is worked out only when their number doubles.
const EAGER_SPANS_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct Spans {
    starts: Vec<Moment>,
    ends: Vec<Moment>,
}

impl Spans {
    pub(crate) fn add(&mut self, sent: Moment, waited: Duration, ran: Duration, heard: Moment) {
        let latest_start = sent + (heard - sent).saturating_sub(ran);
        let earliest_end = (sent + waited + ran).min(heard);
        if latest_start < earliest_end {
            self.starts.push(latest_start);
            self.ends.push(earliest_end);
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.starts.len()
    }

    /// Whether it is time to call [`Self::width`] again, if the cost is to stay near linear.
    pub(crate) fn is_worth_measuring(&self) -> bool {
        self.starts.len() <= EAGER_SPANS_MAX || self.starts.len().is_power_of_two()
    }

    pub(crate) fn width(&mut self) -> u32 {
        self.starts.sort();
        self.ends.sort();
        let running_after = |(started, start): (usize, &Moment)| {
            started + 1 - self.ends.partition_point(|end| end <= start)
        };
        self.starts.iter().enumerate().map(running_after).max().unwrap_or(0) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn width(tasks: &[[u64; 4]]) -> u32 {
        let mut spans = Spans::default();
        for times in tasks {
            let [sent, waited, ran, heard] = times.map(Duration::from_millis);
            spans.add(Moment::default() + sent, waited, ran, Moment::default() + heard);
        }
        spans.width()
    }

    #[test]
    fn tasks_that_queue_behind_each_other_do_not_widen_a_stage() {
        assert_eq!(width(&[[0, 0, 50, 52], [0, 50, 50, 102]]), 1);
        assert_eq!(width(&[[0, 0, 50, 52], [0, 10, 50, 62], [0, 55, 50, 107]]), 2);
    }

    #[test]
    fn a_result_that_was_slow_to_arrive_does_not_widen_a_stage() {
        assert_eq!(width(&[[0, 0, 50, 500], [60, 0, 400, 462]]), 1);
    }
}
