//! What the parts of one coordinator share, and what it says of itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Context;
use openraft::{Instant, SnapshotPolicy, StorageHelper, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use regrow_core::{ClusterId, Epoch};
use regrow_proto::{Tls, Token, admin::CoordinatorStatus, control};
use tokio::sync::{RwLock, SetOnce};

use crate::{
    Config,
    admission::Admission,
    disk::Disk,
    leader::Inbox,
    peer::{Network, Standing},
    types::{LogId, Member, Membership, Raft, node_id},
};

/// A leader that has not heard from a majority for this long turns callers away, so that they look
/// for a better one. It is longer than an election takes.
pub(crate) const MAJORITY_SILENCE_MAX: Duration = Duration::from_secs(2);

/// One coordinator.
pub(crate) struct Node {
    pub(crate) config: Config,
    pub(crate) address: String,
    http: Option<String>,
    pub(crate) token: Token,
    pub(crate) tls: Option<Tls>,
    pub(crate) disk: Disk,
    pub(crate) admission: Admission,
    /// Empty until admission starts it.
    pub(crate) raft: SetOnce<Raft>,
    /// The way to the core, while this coordinator leads and answers.
    pub(crate) inbox: Mutex<Option<Inbox>>,
    /// Read while a snapshot is sent, since its receiver will need the entries made meanwhile.
    pub(crate) purging: RwLock<()>,
    /// Held while an operator's change is carried out.
    pub(crate) changing: tokio::sync::Mutex<()>,
    /// When it last took entries or a heartbeat from a leader. No answer may depend on this.
    pub(crate) last_followed: Mutex<Option<std::time::Instant>>,
    membership_at_start: Membership,
}

impl Node {
    pub(crate) async fn new(
        config: Config,
        address: String,
        http: Option<String>,
        token: Token,
        tls: Option<Tls>,
        disk: Disk,
    ) -> anyhow::Result<Arc<Self>> {
        let (mut log, mut state) = (disk.log.clone(), disk.state.clone());
        let memberships = StorageHelper::new(&mut log, &mut state).get_membership().await?;
        Ok(Arc::new(Self {
            config,
            address,
            http,
            token,
            tls,
            disk,
            admission: Admission::default(),
            raft: SetOnce::new(),
            inbox: Mutex::default(),
            purging: RwLock::default(),
            changing: tokio::sync::Mutex::default(),
            last_followed: Mutex::default(),
            membership_at_start: Membership::clone(memberships.effective()),
        }))
    }

    /// Starts taking part in Raft, though not yet in elections. Only admission may call this.
    pub(crate) async fn start_raft(self: &Arc<Self>) -> anyhow::Result<()> {
        let (log, state) = (self.disk.log.clone(), self.disk.state.clone());
        let config = Arc::new(raft_config().validate()?);
        let raft = Raft::new(self.id(), config, Network(self.clone()), log, state).await;
        self.raft.set(raft.context("cannot start Raft")?).ok().context("Raft was started twice")
    }

    pub(crate) fn id(&self) -> u64 {
        node_id(&self.address)
    }

    pub(crate) fn cluster(&self) -> Option<ClusterId> {
        self.disk.charter().map(|charter| charter.cluster)
    }

    /// The newest entry that this coordinator has, in its log or in its state.
    pub(crate) fn last_entry(&self) -> Option<LogId> {
        self.disk.log.last().max(self.disk.state.applied())
    }

    /// The newest membership that it knows, committed or not.
    pub(crate) fn membership(&self) -> Membership {
        let running =
            self.raft.get().map(|raft| raft.metrics().borrow_watched().membership_config.clone());
        let running = running.filter(|membership| membership.log_id().is_some());
        running.map_or_else(|| self.membership_at_start.clone(), Arc::unwrap_or_clone)
    }

    pub(crate) fn voters(&self) -> Vec<Member> {
        let membership = self.membership();
        let voters = membership.voter_ids().filter_map(|id| membership.get_node(&id).cloned());
        let mut voters: Vec<Member> = voters.collect();
        voters.sort_by(|left, right| left.address.cmp(&right.address));
        voters
    }

    /// The term in which this coordinator believes that it leads.
    pub(crate) fn epoch(&self) -> Option<Epoch> {
        Some(Epoch(self.raft.get()?.as_leader().ok()?.term()))
    }

    /// Whether it leads and has lately heard from a majority. No answer may depend on this.
    pub(crate) fn is_in_touch(&self) -> bool {
        self.majority_silence().is_some_and(|silence| silence < MAJORITY_SILENCE_MAX)
    }

    /// How long ago a majority last confirmed that it leads, if it still believes so.
    pub(crate) fn majority_silence(&self) -> Option<Duration> {
        let metrics = self.raft.get()?.metrics();
        let metrics = metrics.borrow_watched();
        if metrics.membership_config.voter_ids().eq([metrics.id]) {
            return Some(Duration::ZERO);
        }
        metrics.last_quorum_acked.as_ref().map(|heard| heard.elapsed())
    }

    /// The address of the leader, if it is known to be another coordinator.
    pub(crate) fn other_leader(&self) -> Option<String> {
        let leader = self.raft.get()?.metrics().borrow_watched().current_leader;
        let leader = leader.filter(|leader| *leader != self.id())?;
        Some(self.membership().get_node(&leader)?.address.clone())
    }

    /// Turns away a call that only the leader can answer.
    pub(crate) fn not_leader(&self) -> tonic::Status {
        let name = &self.config.name;
        let why = match self.admission.waiting_for() {
            Some(what) => format!("coordinator {name} is waiting for {what}"),
            None if self.epoch().is_some() && !self.is_in_touch() => {
                format!("coordinator {name} cannot reach a majority of the coordinators")
            }
            None => format!("coordinator {name} does not lead"),
        };
        control::not_leader(&why, self.other_leader().as_deref())
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.inbox.lock().is_some()
    }

    /// What it tells other coordinators.
    pub(crate) fn standing(&self) -> Standing {
        Standing {
            member: Member { address: self.address.clone(), rack: self.config.rack.clone() },
            charter: self.disk.charter(),
            last_entry: self.last_entry(),
            term: self.disk.log.vote().map_or(0, |vote| vote.leader_id.term),
            membership: self.membership(),
            is_caught_up: self.admission.waiting_for().is_none(),
            is_serving: self.is_serving(),
        }
    }

    /// What it tells operators.
    pub(crate) fn status(&self) -> CoordinatorStatus {
        let voters = self.voters();
        CoordinatorStatus {
            name: self.config.name.clone(),
            rack: self.config.rack.clone(),
            address: self.address.clone(),
            http: self.http.clone(),
            pid: std::process::id(),
            dir: self.config.dir.display().to_string(),
            is_leader: self.is_serving(),
            waiting_for: self.admission.waiting_for(),
            warnings: rack_warnings(&voters),
            members: voters.into_iter().map(|voter| voter.address).collect(),
        }
    }
}

/// One line for each rack whose loss would take more than one coordinator.
pub(crate) fn rack_warnings(voters: &[Member]) -> Vec<String> {
    let mut racks = BTreeMap::<&str, Vec<&str>>::new();
    for voter in voters {
        racks.entry(&voter.rack).or_default().push(&voter.address);
    }
    let shared = racks.into_iter().filter(|(_, addresses)| addresses.len() > 1);
    let warn = |(rack, addresses): (&str, Vec<&str>)| {
        let addresses = addresses.join(" and ");
        format!("coordinators {addresses} share the rack {rack:?}; give each its own")
    };
    shared.map(warn).collect()
}

fn raft_config() -> openraft::Config {
    openraft::Config {
        cluster_name: "regrow".to_owned(),
        heartbeat_interval: 100,
        heartbeat_min_interval: Some(50),
        // A follower stands after the maximum plus a draw from this range: 1.3 to 1.7 s of silence.
        election_timeout_min: 450,
        election_timeout_max: 850,
        enable_pre_vote: Some(true),
        // Admission turns elections on. Restoring a leader would stand in one regardless.
        enable_elect: false,
        enable_leader_restore: Some(false),
        // Rule 9 is what makes it safe for a follower to come back with less than it had.
        allow_log_reversion: Some(true),
        // `retention` decides these, by bytes and not by entries.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        max_payload_entries: 4096,
        backoff: Some("20ms 40ms ...200ms".to_owned()),
        ..openraft::Config::default()
    }
}
