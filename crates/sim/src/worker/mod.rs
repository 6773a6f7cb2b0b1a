//! A simulated worker. It follows `regrow_core::Report` and `Command` as the real one does, with the
//! real one's patience in each wait.

mod attempts;
mod errands;
mod fetch;
mod memory;
mod session;

use std::{
    collections::BTreeMap,
    fmt,
    ops::{Index, IndexMut},
    sync::Arc,
    time::Duration,
};

use regrow_core::{AttemptId, AttemptResult, ByteCount, Command, Epoch, Peer, SessionId, Source};

use self::{attempts::Attempt, errands::Purpose, memory::Memory, session::Session};
use crate::{Config, World, world::Happening};

/// One of a [`World`]'s workers, through all its lives. It is shown as its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WorkerId(pub usize);

impl fmt::Display for WorkerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "w{}", self.0)
    }
}

impl WorkerId {
    pub(crate) fn of(peer: &Peer) -> Self {
        Self(peer.address.parse().expect("a simulated address is a number"))
    }
}

/// One worker, and its place in the network.
pub struct Worker {
    peer: Arc<Peer>,
    /// Its incarnation. Whatever was due to happen in an earlier one does not.
    pub(crate) life: u64,
    pub(crate) is_running: bool,
    pub(crate) is_paused: bool,
    pub(crate) is_cut_off: bool,
    pub(crate) is_mute: bool,
    pub(crate) is_deaf: bool,
    pub(crate) is_garbling: bool,
    /// What waits for the end of a pause or a partition.
    pub(crate) postponed: Vec<Event>,
    pub(crate) unsent: Vec<(Epoch, regrow_core::Event)>,
    pub(crate) session: Option<Session>,
    has_been_welcomed: bool,
    /// When the last message in each direction arrives. None overtakes it.
    last_up: Duration,
    last_down: Duration,
    /// When it will have received all that it is fetching from other workers.
    receiving_until: Duration,
    pub(crate) memory: Memory,
    /// In the order in which they came.
    attempts: Vec<Attempt>,
    /// Those that wait for another to end, and when they came.
    followers: Vec<(Box<regrow_core::TaskSpec>, Duration)>,
    finished: BTreeMap<AttemptId, AttemptResult>,
    is_recheck_due: bool,
    /// Its transfers to and from durable storage.
    pub(crate) transfers: BTreeMap<u64, Purpose>,
}

/// Something that happens in a worker.
pub(crate) enum Event {
    Connect,
    Heartbeat(SessionId),
    Command(SessionId, Command),
    SessionBroken(SessionId),
    /// Those that wait for memory look again.
    Recheck,
    /// An attempt has had what it asked of other workers.
    Received(AttemptId),
    Ran(AttemptId),
    /// A copy that the leader asked for in this session has had the time to come.
    Ordered(SessionId, Box<Source>),
    Transferred {
        number: u64,
        succeeded: bool,
    },
}

impl Worker {
    pub(crate) fn new(index: usize, config: &Config) -> Self {
        let name = WorkerId(index).to_string();
        let peer =
            Peer { address: index.to_string(), host: name.clone(), socket: String::new(), name };
        Self::empty(Arc::new(peer), config.memory)
    }

    fn empty(peer: Arc<Peer>, memory: ByteCount) -> Self {
        Self {
            peer,
            life: 0,
            is_running: false,
            is_paused: false,
            is_cut_off: false,
            is_mute: false,
            is_deaf: false,
            is_garbling: false,
            postponed: Vec::new(),
            unsent: Vec::new(),
            session: None,
            has_been_welcomed: false,
            last_up: Duration::ZERO,
            last_down: Duration::ZERO,
            receiving_until: Duration::ZERO,
            memory: Memory::new(memory),
            attempts: Vec::new(),
            followers: Vec::new(),
            finished: BTreeMap::new(),
            is_recheck_due: false,
            transfers: BTreeMap::new(),
        }
    }

    pub(crate) fn wipe(&mut self, life: u64) {
        let empty = Self::empty(self.peer.clone(), self.memory.limit);
        *self = Self { life, last_up: self.last_up, ..empty };
    }

    pub(crate) fn is_reachable(&self) -> bool {
        self.is_running && !self.is_paused && !self.is_cut_off
    }

    /// What it still has, if anything, when it should have nothing.
    pub(crate) fn leftovers(&self) -> Option<String> {
        let (taken, attempts) = (self.memory.taken(), self.running().count());
        let (copies, results) = (self.memory.kept().collect::<Vec<_>>(), &self.finished);
        let is_empty = taken == ByteCount::ZERO && copies.len() + attempts + results.len() == 0;
        (!is_empty).then(|| format!("{taken}, {attempts} attempts, {copies:?}, {results:?}"))
    }
}

impl World {
    /// The memory that is taken on all workers together.
    pub fn memory_taken(&self) -> ByteCount {
        self.workers.iter().map(|worker| worker.memory.taken()).sum()
    }

    pub(crate) fn on_worker_event(&mut self, id: WorkerId, life: u64, event: Event) {
        let worker = &mut self[id];
        if worker.life != life {
            return;
        }
        let is_from_leader = matches!(event, Event::Command(..) | Event::SessionBroken(_));
        let needs_network = is_from_leader || matches!(event, Event::Transferred { .. });
        if worker.is_paused
            || worker.is_cut_off && needs_network
            || worker.is_deaf && is_from_leader
        {
            return worker.postponed.push(event);
        }
        match event {
            Event::Connect => return self.connect(id),
            Event::Heartbeat(session) => return self.heartbeat(id, session),
            Event::Command(session, command) => self.obey(id, session, command),
            Event::SessionBroken(session) => self.leave_session(id, session),
            Event::Recheck => worker.is_recheck_due = false,
            Event::Received(attempt) => self.on_received(id, attempt),
            Event::Ran(attempt) => self.on_ran(id, attempt),
            Event::Ordered(session, source) => self.on_ordered(id, session, &source),
            Event::Transferred { number, succeeded } => self.on_transferred(id, number, succeeded),
        }
        self.advance_attempts(id);
    }

    fn later(&mut self, id: WorkerId, delay: Duration, event: Event) {
        self.after(delay, Happening::Worker(id, self[id].life, event));
    }
}

impl Index<WorkerId> for World {
    type Output = Worker;

    fn index(&self, id: WorkerId) -> &Worker {
        &self.workers[id.0]
    }
}

impl IndexMut<WorkerId> for World {
    fn index_mut(&mut self, id: WorkerId) -> &mut Worker {
        &mut self.workers[id.0]
    }
}
