//! Keeps the log from growing: now and then it flushes the state and purges what is old.

use std::time::Duration;

use regrow_core::ByteCount;

use crate::node::Node;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Each time `retention` has been appended, purges the log up to where it was the time before.
pub(crate) async fn run(node: &Node, retention: ByteCount) -> anyhow::Result<()> {
    let raft = node.raft.wait().await;
    let (log, state) = (&node.disk.log, &node.disk.state);
    let mut appended_before = ByteCount(0);
    let mut applied_before = state.applied();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if log.appended().0 - appended_before.0 < retention.0 {
            continue;
        }
        let Ok(_purging) = node.purging.try_write() else { continue };
        if let Some(applied) = applied_before {
            // Raft stops short of this if the flush asked for last time has not ended.
            raft.trigger().purge_log(applied.index()).await?;
        }
        (appended_before, applied_before) = (log.appended(), state.applied());
        raft.trigger().snapshot().await?;
    }
}
