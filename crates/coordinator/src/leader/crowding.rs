//! Whether this coordinator's CPU time is taken from other work.
//!
//! If so, commits are worth delaying to make them fewer. With a machine to itself it would only
//! keep a slot waiting now and then, for nothing.

use std::{fs, time::Duration};

use tokio::time::Instant;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// A thread that waits longer than this for a core, on average, is not finding idle ones.
const WAIT_WHEN_CROWDED: Duration = Duration::from_micros(50);

/// Follows how long the kernel keeps one thread waiting for a core.
pub(super) struct Crowding {
    sampled: Instant,
    before: Waits,
    is_crowded: bool,
}

#[derive(Clone, Copy, Default)]
struct Waits {
    time: Duration,
    count: u64,
}

impl Crowding {
    pub(super) fn new() -> Self {
        Self { sampled: Instant::now(), before: Waits::read(), is_crowded: false }
    }

    /// To be asked on the thread that made it. False if the kernel does not say.
    pub(super) fn is_crowded(&mut self) -> bool {
        if self.sampled.elapsed() >= SAMPLE_INTERVAL {
            let waits = Waits::read();
            self.is_crowded = waits.are_long_since(self.before);
            (self.sampled, self.before) = (Instant::now(), waits);
        }
        self.is_crowded
    }
}

impl Waits {
    fn read() -> Self {
        Self::parse(&fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default())
    }

    fn parse(schedstat: &str) -> Self {
        let mut numbers = schedstat.split_whitespace().skip(1).map(|it| it.parse().unwrap_or(0));
        let time = Duration::from_nanos(numbers.next().unwrap_or(0));
        Self { time, count: numbers.next().unwrap_or(0) }
    }

    fn are_long_since(self, before: Self) -> bool {
        let count = self.count.saturating_sub(before.count) as f64;
        self.time.saturating_sub(before.time) > WAIT_WHEN_CROWDED.mul_f64(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_long_recent_waits_mean_that_the_machine_is_crowded() {
        let before = Waits::parse("1 900000000 1000\n");
        assert!(Waits::parse("2 920000000 1100\n").are_long_since(before));
        assert!(!Waits::parse("2 901000000 1100\n").are_long_since(before));
        assert!(!Waits::parse("").are_long_since(Waits::parse("")));
    }
}
