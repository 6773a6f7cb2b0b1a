//! Keeps the log from growing: now and then it flushes the state and purges what is old.

use std::time::Duration;

use regrow_core::ByteCount;

use crate::node::Node;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The log's fsyncs wait while space is freed, so a purge goes about a table at a time.
const PURGE_STEPS: u64 = 16;
const PURGE_PAUSE: Duration = Duration::from_millis(30);

/// Each time `retention` has been appended, purges the log up to where it was the time before.
pub(crate) async fn run(node: &Node, retention: ByteCount) -> anyhow::Result<()> {
    let raft = node.raft.wait().await;
    let (log, state) = (&node.disk.log, &node.disk.state);
    let mut appended_before = ByteCount(0);
    let mut applied_before = state.applied();
    let mut purged = 0;
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if log.appended().0 - appended_before.0 < retention.0 {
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
        raft.trigger().snapshot().await?;
    }
}
