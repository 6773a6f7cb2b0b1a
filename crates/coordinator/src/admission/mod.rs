//! Rule 9: what a coordinator must learn, each time it starts, before it takes part in Raft.
//!
//! Its disk may be empty or an old copy, so it may have forgotten entries that it acknowledged and
//! votes that it gave. It stays out of Raft until others have given it a [`Floor`] that covers
//! both. journal/restarted-coordinators.md has the argument.

mod census;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use openraft::storage::RaftLogStorage;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use self::census::Census;
use crate::{
    node::Node,
    peer,
    types::{Charter, LogId, Vote, term_of},
};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const FORCE_DEADLINE: Duration = Duration::from_secs(10);
const CALLERS_MAX: usize = 16;
/// The id of no coordinator. A vote for it uses up a term.
const NOBODY: u64 = 0;

/// No less than all that a coordinator may have promised before it started.
#[derive(Clone, Debug, PartialEq)]
struct Floor {
    charter: Charter,
    /// It follows no leader of an earlier term, and votes only in later ones.
    term: u64,
    /// It has caught up when it has this entry or a newer one.
    entry: Option<LogId>,
    /// Whether, before then, it may vote for a coordinator that has `entry`. A cold start needs
    /// this, as there is nobody to catch up from until someone is elected.
    votes_early: bool,
}

/// How far a coordinator has come since it started.
#[derive(Default)]
pub(crate) struct Admission {
    progress: Mutex<Progress>,
    /// Held while Raft is being started.
    starting: tokio::sync::Mutex<()>,
    wake: Notify,
}

#[derive(Default)]
struct Progress {
    floor: Option<Floor>,
    is_caught_up: bool,
    /// Open while an operator is forcing a start, and dropped when that has worked.
    operator: Option<oneshot::Sender<()>>,
    waiting_for: Option<String>,
    /// Coordinators that have called, which an empty disk would not otherwise know of.
    callers: BTreeSet<String>,
}

impl Admission {
    /// What it is waiting for, unless it has caught up.
    pub(crate) fn waiting_for(&self) -> Option<String> {
        let progress = self.progress.lock();
        let what = progress.waiting_for.as_deref().unwrap_or("the other coordinators to answer");
        (!progress.is_caught_up).then(|| what.to_owned())
    }

    /// Whether Raft may be asked to vote for a coordinator whose log ends with `last_entry`.
    pub(crate) fn may_vote_for(&self, last_entry: Option<LogId>) -> bool {
        let progress = self.progress.lock();
        let allows = |floor: &Floor| floor.votes_early && last_entry >= floor.entry;
        progress.is_caught_up || progress.floor.as_ref().is_some_and(allows)
    }

    pub(crate) fn hear_from(&self, address: String) {
        let mut progress = self.progress.lock();
        if progress.callers.len() < CALLERS_MAX && progress.callers.insert(address) {
            self.wake.notify_one();
        }
    }

    /// The operator's override: the coordinators that answer count as all of them. It lasts until a
    /// floor has been found that way, or for a few seconds.
    pub(crate) async fn force(&self) -> Result<(), String> {
        let (found, wait) = oneshot::channel();
        {
            let mut progress = self.progress.lock();
            if progress.is_caught_up {
                return Ok(());
            }
            progress.operator = Some(found);
        }
        tracing::warn!("an operator has overridden rule 9");
        self.wake.notify_one();
        _ = tokio::time::timeout(FORCE_DEADLINE, wait).await;
        let progress = self.progress.lock();
        let what = progress.waiting_for.as_deref().unwrap_or_default();
        progress.floor.as_ref().map(drop).ok_or_else(|| format!("it is still waiting for {what}"))
    }

    fn wait_for(&self, what: String) {
        let mut progress = self.progress.lock();
        if progress.waiting_for.as_ref() != Some(&what) {
            tracing::info!(waiting_for = what, "not caught up yet");
            progress.waiting_for = Some(what);
        }
    }

    fn callers(&self) -> BTreeSet<String> {
        self.progress.lock().callers.clone()
    }

    fn floor(&self) -> Option<Floor> {
        self.progress.lock().floor.clone()
    }
}

/// Brings the coordinator into Raft. Returns only if that fails, or Raft does.
pub(crate) async fn run(node: &Arc<Node>) -> anyhow::Result<()> {
    let stopped = async {
        let wait = node.raft.wait().await.wait(None);
        let stopped = wait.metrics(|metrics| metrics.running_state.is_err(), "stop");
        stopped.await.context("Raft has stopped")?.running_state.context("Raft has stopped")
    };
    tokio::try_join!(catch_up(node), stopped).map(drop)
}

async fn catch_up(node: &Arc<Node>) -> anyhow::Result<()> {
    let admission = &node.admission;
    // A round can take seconds if a peer is silent, so catching up is watched for beside it.
    let caught_up = async {
        while admission.floor().is_none_or(|floor| node.last_entry() < floor.entry) {
            tokio::time::sleep(RETRY_INTERVAL / 4).await;
        }
    };
    let rounds = async {
        loop {
            if let Some(floor) = seek_floor(node).await {
                stand_on(node, floor).await?;
            }
            _ = tokio::time::timeout(RETRY_INTERVAL, admission.wake.notified()).await;
        }
    };
    tokio::select! {
        () = caught_up => {}
        failed = rounds => return failed,
    }
    {
        let mut progress = admission.progress.lock();
        (progress.is_caught_up, progress.operator) = (true, None);
    }
    let raft = node.raft.wait().await;
    raft.runtime_config().elect(true);
    if node.membership().voter_ids().eq([node.id()]) {
        raft.trigger().elect(false).await?;
    }
    tracing::info!("caught up");
    Ok(())
}

/// One round of asking the others. It goes on after a floor is found, in case the coordinator that
/// holds that floor's entry dies before passing it on.
async fn seek_floor(node: &Node) -> Option<Floor> {
    let admission = &node.admission;
    let is_forced = admission.progress.lock().operator.as_ref().is_some_and(|it| !it.is_closed());
    let census = Census::take(node).await;
    if let Some((leader, charter)) = census.leader() {
        if node.raft.initialized() {
            admission.wait_for(format!("the entries that it lacks, from the leader {leader}"));
            return None;
        }
        // Raft is not running here, so the majority that commits the entry excludes this node.
        if let Ok(entry) = peer::vouch(node, leader, charter.cluster).await {
            let (charter, term) = (charter.clone(), term_of(&entry));
            return Some(Floor { charter, term, entry: Some(entry), votes_early: false });
        }
    }
    match census.floor(is_forced) {
        Ok(floor) => {
            admission.wait_for("a leader to be elected, and to send what it lacks".to_owned());
            Some(floor)
        }
        Err(what) => {
            admission.wait_for(what);
            None
        }
    }
}

async fn stand_on(node: &Arc<Node>, floor: Floor) -> anyhow::Result<()> {
    let _starting = node.admission.starting.lock().await;
    if !node.raft.initialized() {
        if node.cluster().is_none() {
            node.disk.save_charter(floor.charter.clone()).await?;
        }
        let mut log = node.disk.log.clone();
        let term = floor.term.max(log.vote().map_or(0, |vote| vote.leader_id.term));
        log.save_vote(&Vote::new(term, NOBODY)).await?;
        node.start_raft().await?;
    }
    let mut progress = node.admission.progress.lock();
    (progress.floor, progress.operator) = (Some(floor), None);
    Ok(())
}

/// Overrides rule 9 on every voter that answers, since one alone could elect nobody.
pub(crate) async fn force_start(node: &Node) -> Result<(), String> {
    let census = Census::take(node).await;
    let forced = census.majority()?.into_iter().map(|address| async move {
        let forced = peer::force(node, address).await;
        forced.map_err(|status| format!("cannot force {address}: {}", status.message()))
    });
    try_join_all(forced).await.map(drop)
}

/// Joins a cluster that an operator is creating. There is no past to catch up with.
pub(crate) async fn enlist(node: &Arc<Node>, charter: Charter) -> anyhow::Result<()> {
    let _starting = node.admission.starting.lock().await;
    ensure!(node.last_entry().is_none(), "{} is already part of a cluster", node.address);
    node.disk.save_charter(charter.clone()).await?;
    if !node.raft.initialized() {
        node.start_raft().await?;
    }
    let floor = Floor { charter, term: 0, entry: None, votes_early: true };
    node.admission.progress.lock().floor = Some(floor);
    Ok(())
}
