//! Runs a core for each term that this coordinator wins.

mod callers;
mod commit;
mod cover;
mod crowding;
mod office;
mod trace;
mod watchdog;

use std::sync::Arc;

use anyhow::Context;
use regrow_core::Epoch;
use tokio::sync::oneshot;

pub(crate) use self::callers::Inbox;
use self::watchdog::{Pulse, Watchdog};
use crate::node::{Node, rack_warnings};

/// Returns only if a core fails. The process should then exit, so that another can lead.
pub(crate) async fn run(node: &Arc<Node>) -> anyhow::Result<()> {
    // Opened at the start, so that a bad path is not found only after a failover.
    let mut trace = trace::Trace::open(node.config.trace_file.as_deref())?;
    let raft = node.raft.wait().await;
    // Ids are unique only by their epoch, so no term may have a second core. Across restarts that
    // is ensured by admission, which uses up every term that this coordinator may have led in.
    let mut last_epoch = Epoch(0);
    let mut watchdog = Watchdog::new();
    loop {
        let wait = raft.wait(None);
        let won = wait.metrics(
            |metrics| {
                let vote = &metrics.vote;
                metrics.state.is_leader() && vote.committed && vote.leader_id.term > last_epoch.0
            },
            "win a term",
        );
        let epoch = Epoch(won.await.context("Raft has stopped")?.vote.leader_id.term);
        last_epoch = epoch;
        tracing::info!(%epoch, "elected");
        for why in rack_warnings(&node.voters()) {
            tracing::warn!(why, "coordinators share a rack");
        }
        let pulse = Arc::new(Pulse::default());
        trace = tokio::select! {
            trace = hold_office(node.clone(), epoch, trace, pulse.clone()) => trace?,
            stuck = watchdog.watch(node, epoch, &pulse) => return Err(stuck),
        };
        tracing::info!(%epoch, "deposed");
    }
}

/// The core is not `Send`, and may compute or read the disk for a while, so it gets a thread.
async fn hold_office(
    node: Arc<Node>,
    epoch: Epoch,
    mut trace: trace::Trace,
    pulse: Arc<Pulse>,
) -> anyhow::Result<trace::Trace> {
    let (mut done, outcome) = oneshot::channel();
    std::thread::Builder::new().name("core".to_owned()).spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
        let result = runtime.map_err(Into::into).and_then(|runtime| {
            runtime.block_on(async {
                tokio::select! {
                    result = office::hold(&node, epoch, &mut trace, &pulse) => result,
                    () = done.closed() => Ok(()),
                }
            })
        });
        _ = done.send(result.map(|()| trace));
    })?;
    outcome.await.context("the core panicked")?
}
