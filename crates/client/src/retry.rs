//! The pauses between the tries of an operation, and its deadline.

use std::time::Duration;

use backon::{BackoffBuilder, ExponentialBackoff, ExponentialBuilder};
use tokio::time::{Instant, sleep};

/// Paces the tries of one operation, and bounds them in time.
pub(crate) struct Retry {
    started: Instant,
    limit: Duration,
    pauses: ExponentialBackoff,
    has_paused: bool,
}

impl Retry {
    pub(crate) fn new(limit: Duration) -> Self {
        let pauses = ExponentialBuilder::new()
            .with_min_delay(Duration::from_millis(2))
            .with_max_delay(Duration::from_millis(150))
            .with_jitter()
            .without_max_times();
        Self { started: Instant::now(), limit, pauses: pauses.build(), has_paused: false }
    }

    pub(crate) fn remaining(&self) -> Duration {
        self.limit.saturating_sub(self.started.elapsed())
    }

    pub(crate) fn elapsed(&self) -> Duration {
        self.started.elapsed()
    }

    /// Waits before another try, and says whether there may be one. The clock is read after the
    /// wait, since the process may have been paused in it.
    pub(crate) async fn pause(&mut self) -> bool {
        self.has_paused = true;
        sleep(self.pauses.next().unwrap_or_default().min(self.remaining())).await;
        !self.remaining().is_zero()
    }

    /// How long one try may take. Even the last gets a fair chance, and a real reason if it fails.
    pub(crate) fn try_limit(&self) -> Duration {
        self.remaining().max(Duration::from_secs(1))
    }

    pub(crate) fn excuse_first_try(&mut self, time: Duration) {
        if !self.has_paused {
            self.limit = self.limit.saturating_add(time);
        }
    }
}
