//! One token bucket, which its users take from in turn.
//!
//! Each turn books the next free moments of an imaginary link, so a late wake-up costs nothing.
//! journal/durable-service.md says why this is not a library's bucket.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use regrow_core::{ByteCount, ByteRate};
use tokio::time::Instant;

/// What an idle link saves up.
const BURST: Duration = Duration::from_millis(50);
const TURN: Duration = Duration::from_millis(2);
/// Waits end only on this beat, so that one wake-up serves several turns. It is well within the
/// burst, so the link never idles for it.
const BEAT: Duration = Duration::from_millis(10);
const TURN_BYTES_MIN: usize = 4 << 10;
const TURN_BYTES_MAX: usize = 512 << 10;

#[derive(Clone)]
pub(super) struct Throttle {
    rate: ByteRate,
    first_beat: Instant,
    /// When the link will have carried all that has been booked.
    booked_until: Arc<Mutex<Instant>>,
    bytes_passed: Arc<AtomicU64>,
}

impl Throttle {
    pub(super) fn new(rate: ByteRate) -> Self {
        let now = Instant::now();
        Self {
            rate,
            first_beat: now,
            booked_until: Arc::new(Mutex::new(now)),
            bytes_passed: Arc::default(),
        }
    }

    pub(super) fn passed(&self) -> ByteCount {
        ByteCount(self.bytes_passed.load(Ordering::Relaxed))
    }

    /// The most that one user takes before the next has its turn.
    pub(super) fn turn_bytes(&self) -> usize {
        (self.rate.bytes_in(TURN).0 as usize).clamp(TURN_BYTES_MIN, TURN_BYTES_MAX)
    }

    /// Waits until `bytes` may pass.
    pub(super) async fn pass(&self, mut bytes: usize) {
        while bytes > 0 {
            let turn = bytes.min(self.turn_bytes());
            let now = Instant::now();
            let wait = self.book(ByteCount(turn as u64), now).saturating_sub(BURST);
            if !wait.is_zero() {
                tokio::time::sleep_until(self.beat_after(now + wait)).await;
            }
            self.bytes_passed.fetch_add(turn as u64, Ordering::Relaxed);
            bytes -= turn;
        }
    }

    fn beat_after(&self, moment: Instant) -> Instant {
        let since_beat = (moment - self.first_beat).as_nanos() % BEAT.as_nanos();
        moment + BEAT - Duration::from_nanos(since_beat as u64)
    }

    /// How long from `now` the link needs to carry `bytes`, after all that came before.
    fn book(&self, bytes: ByteCount, now: Instant) -> Duration {
        let mut booked_until = self.booked_until.lock();
        *booked_until = now.max(*booked_until) + self.rate.time_for(bytes);
        *booked_until - now
    }
}

#[cfg(test)]
mod tests {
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
    async fn late_timers_do_not_lower_the_rate() {
        let throttle = Throttle::new(ByteRate(300_000_000));
        let start = Instant::now();
        let writer = tokio::spawn(async move { throttle.pass(1_500_000_000).await });
        while !writer.is_finished() && start.elapsed() < Duration::from_secs(60) {
            tokio::time::advance(Duration::from_millis(7)).await;
        }
        let seconds = start.elapsed().as_secs_f64();
        assert!((4.9..5.1).contains(&seconds), "5 s of bytes took {seconds} s");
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
