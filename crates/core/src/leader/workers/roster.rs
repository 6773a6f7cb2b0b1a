//! What the leader knows of each worker, and whose turn it is at an odd job.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::{Index, IndexMut},
    time::Duration,
};

use rustc_hash::FxHashMap;

use super::{
    drain::Drain,
    eviction::{Cached, Shortage},
    file_set::FileSet,
};
use crate::{
    Addresses, AttemptId, ByteCount, Moment, SessionId, TaskId, WorkerInfo,
    catalog::{Catalog, Standing, WorkerRecord, keys},
    leader::tasks::{racks::Racks, runs::Rank},
};

/// How many workers are looked at to find a suitable one. More would be a scan on a hot path.
const PROBES_MAX: usize = 64;

pub(crate) struct Workers {
    /// Every worker that has ever joined, by name.
    pub(crate) members: BTreeMap<String, Member>,
    pub(super) sessions: FxHashMap<SessionId, Worker>,
    /// The sessions, in the order in which they take turns at odd jobs.
    pub(super) turns: VecDeque<SessionId>,
    /// Workers that were up under the last leader and have not told this one all that they hold.
    pub(super) unreported: BTreeSet<String>,
    /// For how long no such worker has said anything.
    pub(super) unreported_silence: Duration,
    /// Workers whose memory use has grown since it was last looked at.
    pub(crate) crowded: BTreeSet<SessionId>,
    /// The memory and the slots of all workers that have a session.
    pub(crate) memory: ByteCount,
    pub(crate) slots: u64,
    pub(crate) racks: Racks,
    pub(super) last_tick: Moment,
}

pub(crate) struct Member {
    pub(crate) record: WorkerRecord,
    pub(crate) session: Option<SessionId>,
    /// Why this leader would not have it.
    pub(crate) turned_away: Option<String>,
    pub(crate) addresses: Addresses,
}

impl Member {
    pub(super) fn new(record: WorkerRecord, session: Option<SessionId>) -> Self {
        Self { record, session, turned_away: None, addresses: Addresses::default() }
    }
}

/// A worker that has a session.
pub(crate) struct Worker {
    pub(crate) info: WorkerInfo,
    pub(super) silence: Duration,
    /// Since it last spoke, someone has failed to read from it.
    pub(crate) is_doubted: bool,
    /// It last served another cluster, so its inventory means nothing here.
    pub(super) is_foreign: bool,
    /// It has sent all of its inventory, though some of that may still be waiting to be taken.
    pub(super) has_sent_inventory: bool,
    /// None of it is.
    pub(crate) is_inventory_taken: bool,
    pub(crate) memory_used: ByteCount,
    pub(crate) copies: FileSet,
    pub(crate) copy_bytes: ByteCount,
    /// Those that were deleted or durable, with nobody waiting for them, when last looked at.
    pub(crate) cached: Cached,
    /// Its attempts, in the order sent.
    pub(crate) attempts: Vec<AttemptId>,
    /// How many of those have a follower.
    pub(crate) followers: usize,
    /// Its finished tasks that the gate is holding, and the size of their outputs.
    pub(crate) held: BTreeSet<TaskId>,
    pub(crate) held_bytes: ByteCount,
    /// Ready runs whose inputs are mostly here.
    pub(crate) homed: BTreeSet<Rank>,
    /// Runs that it takes next, as soon as its attempts leave enough memory.
    pub(crate) parked: VecDeque<TaskId>,
    pub(crate) shortage: Shortage,
    pub(crate) drain: Option<Drain>,
}

impl Workers {
    pub(crate) fn recover(catalog: &Catalog, now: Moment) -> Self {
        let records = catalog.scan(&keys::worker(""), None, usize::MAX).into_iter();
        let member = |(_, record): (_, WorkerRecord)| {
            (record.info.peer.name.clone(), Member::new(record, None))
        };
        let members: BTreeMap<_, _> = records.map(member).collect();
        let was_up = members.iter().filter(|(_, member)| member.record.standing == Standing::Up);
        Self {
            unreported: was_up.map(|(name, _)| name.clone()).collect(),
            unreported_silence: Duration::ZERO,
            members,
            sessions: FxHashMap::default(),
            turns: VecDeque::new(),
            crowded: BTreeSet::new(),
            memory: ByteCount::ZERO,
            slots: 0,
            racks: Racks::default(),
            last_tick: now,
        }
    }

    pub(crate) fn get(&self, session: SessionId) -> Option<&Worker> {
        self.sessions.get(&session)
    }

    pub(crate) fn get_mut(&mut self, session: SessionId) -> Option<&mut Worker> {
        self.sessions.get_mut(&session)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (SessionId, &Worker)> {
        self.sessions.iter().map(|(&session, worker)| (session, worker))
    }

    pub(crate) fn session_of(&self, name: &str) -> Option<SessionId> {
        self.members.get(name)?.session
    }

    /// Whether a file with no known copy may be on a worker that has yet to find this leader.
    pub(crate) fn may_yet_report(&self) -> bool {
        !self.unreported.is_empty()
    }

    /// Some worker that is not being drained; a different one each time.
    pub(crate) fn any(&mut self) -> Option<SessionId> {
        self.next_that(|_| true)
    }

    /// Some worker, on `host` and with room for `bytes` if one is easily found.
    pub(crate) fn any_near(&mut self, host: &str, bytes: ByteCount) -> Option<SessionId> {
        let is_ideal = |worker: &Worker| {
            worker.info.peer.host == host && worker.copy_bytes + bytes <= worker.info.memory
        };
        self.next_that(is_ideal).or_else(|| self.any())
    }

    pub(crate) fn next_that(&mut self, test: impl Fn(&Worker) -> bool) -> Option<SessionId> {
        // Until it has heard its welcome, a foreign worker writes among the other cluster's objects.
        let suits = |worker: &Worker| worker.drain.is_none() && !worker.is_foreign && test(worker);
        let at = self.turns.iter().take(PROBES_MAX).position(|id| suits(&self.sessions[id]))?;
        self.turns.rotate_left(at + 1);
        self.turns.back().copied()
    }
}

impl Index<SessionId> for Workers {
    type Output = Worker;

    #[track_caller]
    fn index(&self, session: SessionId) -> &Worker {
        self.get(session).expect("the session is open")
    }
}

impl IndexMut<SessionId> for Workers {
    #[track_caller]
    fn index_mut(&mut self, session: SessionId) -> &mut Worker {
        self.get_mut(session).expect("the session is open")
    }
}

impl Worker {
    pub(super) fn new(info: WorkerInfo, is_foreign: bool) -> Self {
        Self {
            info,
            silence: Duration::ZERO,
            is_doubted: false,
            is_foreign,
            has_sent_inventory: false,
            is_inventory_taken: false,
            memory_used: ByteCount::ZERO,
            copies: FileSet::default(),
            copy_bytes: ByteCount::ZERO,
            cached: Cached::default(),
            attempts: Vec::new(),
            followers: 0,
            held: BTreeSet::new(),
            held_bytes: ByteCount::ZERO,
            homed: BTreeSet::new(),
            parked: VecDeque::new(),
            shortage: Shortage::default(),
            drain: None,
        }
    }
}
