//! Keeps the log from growing: now and then it flushes the state and purges what is old.

use std::time::{Duration, Instant};

use regrow_core::ByteCount;

use crate::node::Node;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The log's fsyncs wait while space is freed, so a purge goes about a table at a time.
const PURGE_STEPS: u64 = 16;
const PURGE_PAUSE: Duration = Duration::from_millis(30);
/// One table of the log. A purge frees only whole ones.
const RETENTION_MIN: ByteCount = ByteCount::mib(8);
/// However small the state is, a coordinator that restarts should not have to be sent it.
const RETENTION_TIME_MIN: Duration = Duration::from_secs(60);

/// Each time enough has been appended, purges the log up to where it was the time before.
pub(crate) async fn run(node: &Node, retention_max: ByteCount) -> anyhow::Result<()> {
    let raft = node.raft.wait().await;
    let (log, state) = (&node.disk.log, &node.disk.state);
    let mut appended_before = ByteCount(0);
    let mut applied_before = state.applied();
    let (mut purged, mut purged_at) = (0, Instant::now());
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let appended = log.appended().saturating_sub(appended_before);
        if appended < retention(state.size(), purged_at.elapsed()).min(retention_max) {
            continue;
        }
        let Ok(_purging) = node.purging.try_write() else { continue };
        if let Some(applied) = applied_before {
            for steps_left in (1..=PURGE_STEPS).rev() {
                purged += applied.index().saturating_sub(purged) / steps_left;
                // Raft stops short of this if the flush asked for last time has not ended.
                raft.trigger().purge_log(purged).await?;
                tokio::time::sleep(PURGE_PAUSE).await;
            }
        }
        (appended_before, applied_before) = (log.appended(), state.applied());
        purged_at = Instant::now();
        raft.trigger().snapshot().await?;
    }
}

/// How much log is worth keeping. Past the size of the state, it is cheaper to send that.
fn retention(state: ByteCount, since_purge: Duration) -> ByteCount {
    if since_purge < RETENTION_TIME_MIN { ByteCount(u64::MAX) } else { state.max(RETENTION_MIN) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_state_keeps_a_short_log_but_never_less_than_a_minute_of_it() {
        let (small, large) = (ByteCount::kib(500), ByteCount::mib(100));
        assert_eq!(retention(small, RETENTION_TIME_MIN), RETENTION_MIN);
        assert_eq!(retention(large, RETENTION_TIME_MIN), large);
        assert!(retention(small, RETENTION_TIME_MIN / 2) > crate::Tuning::default().log_retention);
    }
}
