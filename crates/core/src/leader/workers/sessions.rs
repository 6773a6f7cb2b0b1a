//! Workers: their sessions with this leader, their reports, and their loss.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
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
    Action, Addresses, AttemptId, ByteCount, Command, Fact, Hello, Moment, Report, SessionId,
    TaskId, WorkerInfo,
    catalog::{Catalog, Standing, WorkerRecord, keys},
    leader::{
        Core,
        tasks::{racks::Racks, recovery::SHELTERED_FILES_MAX, runs::Rank},
    },
};

/// A worker sends this many heartbeats in each `worker_timeout`.
const HEARTBEATS_PER_TIMEOUT: u32 = 10;
/// One that has missed this many, and that a reader cannot reach either, is not waited for.
const HEARTBEATS_MISSED_IF_DOUBTED: u32 = 3;
/// How often in a budget the ancestors of a silent worker's files are sheltered, at least.
const SHELTERINGS_A_BUDGET: u32 = 10;
/// How many earlier incarnations of a name are remembered, to be turned away.
const FENCED_MAX: usize = 16;
/// A longer gap between ticks means that the leader stalled, which no worker is blamed for.
const TICK_GAP_MAX: Duration = Duration::from_millis(250);
/// Sending a worker an attempt looks at all that it has, so their number must have a bound.
const SLOTS_MAX: u32 = 1024;
/// How many workers are looked at to find a suitable one. More would be a scan on a hot path.
const PROBES_MAX: usize = 64;

pub(crate) struct Workers {
    /// Every worker that has ever joined, by name.
    pub(crate) members: BTreeMap<String, Member>,
    sessions: FxHashMap<SessionId, Worker>,
    /// The sessions, in the order in which they take turns at odd jobs.
    turns: VecDeque<SessionId>,
    /// Workers that were up under the last leader and have not told this one all that they hold.
    unreported: BTreeSet<String>,
    /// For how long no such worker has said anything.
    unreported_silence: Duration,
    /// Workers whose memory use has grown since it was last looked at.
    pub(crate) crowded: BTreeSet<SessionId>,
    /// The memory and the slots of all workers that have a session.
    pub(crate) memory: ByteCount,
    pub(crate) slots: u64,
    pub(crate) racks: Racks,
    last_tick: Moment,
}

pub(crate) struct Member {
    pub(crate) record: WorkerRecord,
    pub(crate) session: Option<SessionId>,
    /// Why this leader would not have it.
    pub(crate) turned_away: Option<String>,
    pub(crate) addresses: Addresses,
}

impl Member {
    fn new(record: WorkerRecord, session: Option<SessionId>) -> Self {
        Self { record, session, turned_away: None, addresses: Addresses::default() }
    }
}

/// A worker that has a session.
pub(crate) struct Worker {
    pub(crate) info: WorkerInfo,
    silence: Duration,
    /// Since it last spoke, someone has failed to read from it.
    pub(crate) is_doubted: bool,
    /// It last served another cluster, so its inventory means nothing here.
    is_foreign: bool,
    /// It has sent all of its inventory, though some of that may still be waiting to be taken.
    has_sent_inventory: bool,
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
    fn new(info: WorkerInfo, is_foreign: bool) -> Self {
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

impl Core {
    pub(crate) fn on_report(&mut self, session: SessionId, report: Report) {
        let Some(worker) = self.workers.get_mut(session) else {
            return match report {
                Report::Hello(hello) => self.on_hello(session, *hello),
                _ => self.actions.push(Action::EndSession(session)),
            };
        };
        (worker.silence, worker.is_doubted) = (Duration::ZERO, false);
        match report {
            Report::Hello(_) => self.end_session(session),
            Report::Gained(_) if worker.is_foreign => {}
            Report::Gained(copies) if worker.has_sent_inventory => {
                copies.into_iter().for_each(|copy| self.accept_copy(session, copy));
            }
            Report::Gained(copies) => {
                let name = &self.workers[session].info.peer.name;
                if self.workers.unreported.contains(name) {
                    self.workers.unreported_silence = Duration::ZERO;
                }
                self.on_inventory(session, copies);
            }
            Report::InventoryDone => {
                (worker.is_foreign, worker.has_sent_inventory) = (false, true);
                self.on_inventory_done(session);
            }
            Report::Alive { memory_used } => {
                worker.memory_used = memory_used;
                self.command(session, Command::Alive);
            }
            Report::Memory { used } => worker.memory_used = used,
            Report::Short { memory_used, wanted } => {
                worker.memory_used = memory_used;
                self.on_short(session, wanted);
            }
            Report::Finished(result) => self.on_result(session, *result),
            Report::Uploaded { object, result } => self.on_upload_end(session, object, result),
            Report::FetchFailed { file, .. } => self.on_hand_over_failed(file.id),
            Report::Objects(objects) => self.delete_orphans(objects),
            Report::WrongStorage { why } => self.on_wrong_storage(session, why),
            Report::Addresses(addresses) => self.on_addresses(session, *addresses),
        }
    }

    fn on_hello(&mut self, session: SessionId, hello: Hello) {
        let Hello { worker: mut info, cluster, running, finished } = hello;
        if info.slots > SLOTS_MAX {
            info.slots = SLOTS_MAX;
            info.warnings.push(format!("only {SLOTS_MAX} of its slots are used; run more workers"));
        }
        let name = info.peer.name.clone();
        let Some(record) = self.admit_incarnation(session, &info) else { return };
        let member = Member::new(record, Some(session));
        self.workers.members.insert(name.clone(), member);
        let is_foreign = cluster.is_some_and(|cluster| cluster != self.cluster);
        self.workers.racks.join(session, &info);
        self.workers.memory += info.memory;
        self.workers.slots += u64::from(info.slots);
        self.workers.sessions.insert(session, Worker::new(info, is_foreign));
        self.workers.turns.push_back(session);
        let heartbeat = self.settings.worker_timeout / HEARTBEATS_PER_TIMEOUT;
        let (cluster, epoch) = (self.cluster, self.epoch);
        self.command(session, Command::Welcome { cluster, epoch, heartbeat });
        self.announce(Fact::WorkerJoined { name });
        if !is_foreign {
            for result in finished {
                self.adopt(session, result.attempt);
                self.on_result(session, result);
            }
            for attempt in running {
                if !self.adopt(session, attempt) {
                    self.command(session, Command::Settle(vec![attempt.id]));
                }
            }
        }
        self.note_load(session);
    }

    /// Fences whichever of two incarnations of one name is the older (rule 8). Gives the name's
    /// record if that is not the one at `session`.
    fn admit_incarnation(&mut self, session: SessionId, info: &WorkerInfo) -> Option<WorkerRecord> {
        let name = &info.peer.name;
        let replaced = Command::Retire { why: format!("another worker named {name} has joined") };
        let member = self.workers.members.get(name);
        let (earlier, rival) = (member.map(|m| m.record.clone()), member.and_then(|m| m.session));
        let mut fenced = earlier.as_ref().map(|record| record.fenced.clone()).unwrap_or_default();
        if fenced.contains(&info.incarnation) {
            let why = format!("this process of {name} has been drained or replaced");
            self.command(session, Command::Retire { why });
            return None;
        }
        let older = earlier.as_ref().map(|record| record.info.incarnation);
        if let Some(older) = older.filter(|&older| older != info.incarnation) {
            fenced.insert(0, older);
            fenced.truncate(FENCED_MAX);
            rival.into_iter().for_each(|rival| self.command(rival, replaced.clone()));
        }
        rival.into_iter().for_each(|rival| self.end_session(rival));
        let record = WorkerRecord { info: info.clone(), fenced, standing: Standing::Up };
        if rival.is_some() || earlier.as_ref() != Some(&record) {
            self.catalog.put(keys::worker(name), &record);
        }
        Some(record)
    }

    pub(crate) fn check_workers(&mut self) {
        let gap =
            (self.now - mem::replace(&mut self.workers.last_tick, self.now)).min(TICK_GAP_MAX);
        let timeout = self.settings.worker_timeout;
        let heartbeat = timeout / HEARTBEATS_PER_TIMEOUT;
        let mut silent = Vec::new();
        for (&session, worker) in &mut self.workers.sessions {
            worker.silence += gap;
            let is_late = worker.silence > heartbeat * HEARTBEATS_MISSED_IF_DOUBTED;
            if worker.silence > timeout || is_late && worker.is_doubted {
                silent.push((session, worker.silence.saturating_sub(heartbeat)));
            }
        }
        for (session, gone_for) in silent {
            self.recall_attempts_fetching_from(session, gone_for);
            self.end_session(session);
        }
        self.prepare_for_late_workers(gap, heartbeat);
        self.workers.unreported_silence += gap;
        if self.workers.unreported_silence > timeout && !self.inventories.is_behind() {
            for name in self.workers.unreported.clone() {
                if self.workers.session_of(&name).is_none() {
                    self.set_standing(&name, Standing::Lost);
                }
                self.stop_expecting(&name);
            }
        }
    }

    pub(crate) fn finish_inventory(&mut self, session: SessionId) {
        let Some(worker) = self.workers.get_mut(session) else { return };
        worker.is_inventory_taken = true;
        let name = worker.info.peer.name.clone();
        self.stop_expecting(&name);
    }

    /// Memory turns over in about a budget, which may be less than it takes to give up on a worker.
    /// So while one is silent, what its files would be regrown from is sheltered now and then.
    fn prepare_for_late_workers(&mut self, gap: Duration, heartbeat: Duration) {
        let period =
            (2 * heartbeat).min(self.settings.budget / SHELTERINGS_A_BUDGET).max(Self::TICK);
        let periods = |silence: Duration| silence.as_micros() / period.as_micros();
        // One with no attempt has nothing to say between its heartbeats.
        let is_late = |worker: &Worker| {
            worker.silence >= if worker.attempts.is_empty() { 2 * heartbeat } else { period }
        };
        let late: Vec<_> = self.workers.iter().filter(|(_, worker)| is_late(worker)).collect();
        if late.iter().any(|(_, it)| periods(it.silence) > periods(it.silence.saturating_sub(gap)))
        {
            let files = late.iter().flat_map(|(_, it)| it.copies.iter());
            let files: Vec<_> = files.take(SHELTERED_FILES_MAX).collect();
            let sessions: Vec<_> = late.iter().map(|&(session, _)| session).collect();
            self.shelter_ancestors(&files, &sessions);
        }
    }

    fn stop_expecting(&mut self, name: &str) {
        if self.workers.unreported.remove(name) && self.workers.unreported.is_empty() {
            for task in mem::take(&mut self.runs.deferred) {
                self.runs.reconsider(task);
            }
        }
    }

    pub(crate) fn set_standing(&mut self, name: &str, standing: Standing) {
        let record = &mut self.workers.members.get_mut(name).expect("the worker has joined").record;
        record.standing = standing;
        if standing == Standing::Drained {
            record.fenced.insert(0, record.info.incarnation);
        }
        self.catalog.put(keys::worker(name), record);
    }

    fn end_session(&mut self, session: SessionId) {
        self.actions.push(Action::EndSession(session));
        self.lose_session(session);
    }

    /// Carries on without a worker. If it is in fact alive, it will report everything again.
    pub(crate) fn lose_session(&mut self, session: SessionId) {
        let Some(worker) = self.workers.get(session) else { return };
        let name = worker.info.peer.name.clone();
        let files_lost = self.close_session(session);
        self.set_standing(&name, Standing::Lost);
        self.totals.workers_lost += 1;
        self.totals.files_lost += files_lost;
        self.announce(Fact::WorkerLost { name, files_lost });
    }

    /// Forgets a session, and gives the number of live files that can now only be regrown.
    pub(crate) fn close_session(&mut self, session: SessionId) -> u64 {
        self.withdraw_runs(session);
        self.fail_uploads_from(session);
        let worker = self.workers.sessions.remove(&session).expect("the session is open");
        self.workers.turns.retain(|&other| other != session);
        self.workers.crowded.remove(&session);
        self.workers.racks.leave(session, &worker.info);
        self.workers.memory -= worker.info.memory;
        self.workers.slots -= u64::from(worker.info.slots);
        self.note_load(session);
        let name = &worker.info.peer.name;
        self.workers.members.get_mut(name).expect("the worker has joined").session = None;
        self.stop_expecting(name);
        let mut files_lost = 0;
        for file in worker.copies.iter() {
            self.forget_holder(session, file);
            if self.graph.is_live(file) && !self.graph[file].is_available() {
                files_lost += 1;
                self.runs.lost.extend((self.graph[file].readers == 0).then_some(file));
            }
        }
        files_lost
    }
}
