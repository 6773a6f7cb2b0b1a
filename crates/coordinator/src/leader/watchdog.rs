//! Hands the leadership to another coordinator when this one's core is stuck.
//!
//! Raft's heartbeats come from another thread, so the followers would never notice.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use regrow_core::Epoch;

use crate::{node::Node, peer, types::node_id};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long a core may make no progress before the first handover.
const PATIENCE: Duration = Duration::from_secs(10);
/// A thread cannot be stopped, so after this long the process is.
const STALL_MAX: Duration = Duration::from_secs(600);

/// A core's sign of progress.
#[derive(Default)]
pub(super) struct Pulse(AtomicBool);

impl Pulse {
    pub(super) fn beat(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Watches this coordinator's cores, one after another.
pub(super) struct Watchdog {
    /// Doubles with each handover, so that work that is only slow is not cut short for ever.
    patience: Duration,
}

impl Watchdog {
    pub(super) fn new() -> Self {
        Self { patience: PATIENCE }
    }

    /// Returns only if the core of `epoch` seems stuck for good. Checks are counted, not time, so
    /// that a pause of the whole process is not held against the core.
    pub(super) async fn watch(
        &mut self,
        node: &Node,
        epoch: Epoch,
        pulse: &Pulse,
    ) -> anyhow::Error {
        let (patience, mut stall) = (self.patience, Duration::ZERO);
        while stall < STALL_MAX {
            tokio::time::sleep(CHECK_INTERVAL).await;
            if node.epoch() == Some(epoch) && node.is_in_touch() {
                node.inbox.lock().iter().for_each(|inbox| inbox.cover.step_in());
            }
            let lacks_majority = node.epoch() == Some(epoch) && !node.is_in_touch();
            let is_excused = pulse.0.swap(false, Ordering::Relaxed) || lacks_majority;
            stall = if is_excused { Duration::ZERO } else { stall + CHECK_INTERVAL };
            if stall < patience {
                continue;
            }
            if node.epoch() != Some(epoch) {
                *node.inbox.lock() = None;
            }
            // Raft may elect it again while the old core is still stuck.
            if node.epoch().is_some() && hand_over(node).await {
                tracing::warn!(?stall, "the core is stuck; handing over the leadership");
                self.patience = (2 * patience).min(STALL_MAX / 2);
            }
        }
        anyhow::anyhow!("the core has been stuck for {STALL_MAX:?}; restart this coordinator")
    }
}

/// Asks the other voter with the newest log to take over. False if there is none that could.
async fn hand_over(node: &Node) -> bool {
    let voters = node.voters().into_iter().map(|voter| voter.address);
    let others: Vec<String> = voters.filter(|address| *address != node.address).collect();
    let answers = peer::survey_all(node, &others).await;
    let ready = answers.into_iter().filter_map(|(_, answer)| answer.ok());
    let heir = ready.filter(|its| its.is_caught_up).max_by_key(|its| its.last_entry);
    let (Some(heir), Some(raft)) = (heir, node.raft.get()) else { return false };
    raft.trigger().transfer_leader(node_id(&heir.member.address)).await.is_ok()
}
