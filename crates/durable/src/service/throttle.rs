//! One token bucket, which its users take from in turn.

use std::{sync::Arc, time::Duration};

use leaky_bucket::RateLimiter;
use regrow_core::ByteRate;

const TICK: Duration = Duration::from_millis(2);
/// What an idle link saves up. It also makes up for ticks that a busy machine delivers late.
const BURST: Duration = Duration::from_millis(50);
const TURN_MIN: usize = 4 << 10;
const TURN_MAX: usize = 256 << 10;

#[derive(Clone)]
pub(super) struct Throttle {
    bucket: Arc<RateLimiter>,
    turn_bytes: usize,
}

impl Throttle {
    pub(super) fn new(rate: ByteRate) -> Self {
        // Far above any disk, and low enough for the limiter's arithmetic.
        let rate = rate.min(ByteRate(1 << 40));
        let refill = (rate.bytes_in(TICK).0 as usize).max(1);
        let turn_bytes = refill.clamp(TURN_MIN, TURN_MAX);
        let burst = (rate.bytes_in(BURST).0 as usize).max(turn_bytes);
        let bucket =
            RateLimiter::builder().fair(true).interval(TICK).refill(refill).max(burst).build();
        Self { bucket: Arc::new(bucket), turn_bytes }
    }

    /// The most that one user takes before the next has its turn.
    pub(super) fn turn_bytes(&self) -> usize {
        self.turn_bytes
    }

    /// Waits until `bytes` may pass.
    pub(super) async fn pass(&self, mut bytes: usize) {
        while bytes > 0 {
            let turn = bytes.min(self.turn_bytes);
            self.bucket.acquire(turn).await;
            bytes -= turn;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn all_users_together_get_the_rate() {
        for rate in [1_000_000, 30_000_000, 1_000_000_000] {
            let throttle = Throttle::new(ByteRate(rate));
            let start = Instant::now();
            futures::future::join_all((0..10).map(|_| throttle.pass(rate as usize / 2))).await;
            let seconds = start.elapsed().as_secs_f64();
            assert!((4.9..5.1).contains(&seconds), "5 s of bytes took {seconds} s at {rate}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_write_does_not_wait_for_a_large_one() {
        let throttle = Throttle::new(ByteRate(1_000_000));
        let large = throttle.clone();
        tokio::spawn(async move { large.pass(100_000_000).await });
        tokio::time::sleep(Duration::from_secs(1)).await;
        let start = Instant::now();
        throttle.pass(1000).await;
        assert!(start.elapsed() < Duration::from_millis(20));
    }
}
