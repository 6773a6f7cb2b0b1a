//! Workers' sessions with this leader: joining, reports, silence and loss.

use std::{mem, time::Duration};

use super::roster::{Member, Worker};
use crate::{
    Action, Command, Fact, Hello, Report, SessionId, WorkerInfo,
    catalog::{Standing, WorkerRecord, keys},
    leader::{Core, tasks::recovery::SHELTERED_FILES_MAX},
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
