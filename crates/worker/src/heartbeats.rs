//! When a heartbeat is due: once either end of a session has been silent for a period.
//!
//! Any report shows the leader that the worker lives, and any command shows the reverse. So a busy
//! session needs no heartbeats, and no silence is any longer for the lack of them.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Shared by a session's two streams.
pub(crate) struct Heartbeats {
    pub(crate) period: Duration,
    last: Mutex<Last>,
}

struct Last {
    spoke: Instant,
    /// Or asked to, by a heartbeat.
    heard: Instant,
    told_memory: Instant,
}

impl Heartbeats {
    /// The first is due at `now`.
    pub(crate) fn new(period: Duration, now: Instant) -> Self {
        let before = now.checked_sub(period).unwrap_or(now);
        let last = Last { spoke: now, heard: before, told_memory: now };
        Self { period, last: Mutex::new(last) }
    }

    /// The next is due no sooner than this.
    pub(crate) fn next(&self) -> Instant {
        let last = self.last.lock();
        last.spoke.min(last.heard) + self.period
    }

    /// Whether one is due. If so, the caller sends it.
    pub(crate) fn take_due(&self, now: Instant) -> bool {
        let is_due = self.next() <= now;
        if is_due {
            *self.last.lock() = Last { spoke: now, heard: now, told_memory: now };
        }
        is_due
    }

    pub(crate) fn on_heard(&self, now: Instant) {
        self.last.lock().heard = now;
    }

    /// A message is leaving. Says whether it should tell the memory in use, as a heartbeat would.
    pub(crate) fn on_speaking(&self, now: Instant) -> bool {
        let mut last = self.last.lock();
        let is_stale = last.told_memory + self.period <= now;
        last.spoke = now;
        if is_stale {
            last.told_memory = now;
        }
        is_stale
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many are sent in ten periods after the first, and how often memory is told without one.
    fn count(speaks: bool, hears: bool) -> (u32, u32) {
        let (start, step) = (Instant::now(), Duration::from_millis(100));
        let heartbeats = Heartbeats::new(5 * step, start);
        assert!(heartbeats.take_due(start));
        let (mut sent, mut told) = (0, 0);
        for now in (1..=50).map(|steps| start + step * steps) {
            sent += u32::from(heartbeats.take_due(now));
            told += u32::from(speaks && heartbeats.on_speaking(now));
            if hears {
                heartbeats.on_heard(now);
            }
        }
        (sent, told)
    }

    #[test]
    fn heartbeats_stop_only_while_messages_flow_both_ways() {
        assert_eq!(count(true, true), (0, 10));
        for (speaks, hears) in [(false, false), (true, false), (false, true)] {
            assert_eq!(count(speaks, hears), (10, 0));
        }
    }
}
