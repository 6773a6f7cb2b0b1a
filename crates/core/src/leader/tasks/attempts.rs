//! The attempts that are under way: noting them, adopting an earlier session's, and taking them back.

use std::time::Duration;

use super::{
    lanes::Follower,
    runs::{RunState, Urgency},
};
use crate::{
    AttemptId, AttemptKey, ByteCount, Command, ErrorKind, FileId, Moment, Purpose, SessionId,
    TaskId,
    leader::{Core, workers::copies::footprint},
};

/// A task that has been running on this many workers when they were lost is taken to be the cause.
const WORKERS_LOST_MAX: u32 = 20;

pub(crate) struct Attempt {
    pub(crate) task: TaskId,
    pub(crate) session: SessionId,
    /// When it was sent, if this leader sent it.
    pub(crate) sent: Option<Moment>,
    /// How much time the leader had skipped before that.
    pub(crate) skipped: Duration,
    /// The size of all its inputs and outputs.
    pub(crate) bytes: ByteCount,
    /// How much of that the worker did not hold when it was sent.
    pub(crate) new_bytes: ByteCount,
    /// How much of that is set aside for its outputs.
    pub(crate) outputs: ByteCount,
    /// The copies that it was told to fetch from.
    pub(crate) sources: Vec<(FileId, SessionId)>,
    pub(crate) follower: Option<Box<Follower>>,
}

impl Core {
    pub(crate) fn new_attempt(
        &self,
        task: TaskId,
        session: SessionId,
        inputs: ByteCount,
        outputs: ByteCount,
    ) -> Attempt {
        let mut attempt = self.unsent_attempt(task, session, inputs, outputs);
        attempt.sent = Some(self.now);
        for input in self.graph[task.stage].plan.inputs_of(task.index) {
            let Some(file) = self.graph.file(input) else { continue };
            // A local copy counts as a source too, in case the worker turns out not to have it.
            attempt.sources.extend(self.offered_holders(input).map(|holder| (input, holder)));
            if self.workers[session].copies.contains(&input) {
                attempt.sources.push((input, session));
            } else {
                attempt.new_bytes += footprint(file.content.size);
            }
        }
        attempt
    }

    /// An attempt of which this leader does not know when it began, or what it fetches.
    fn unsent_attempt(
        &self,
        task: TaskId,
        session: SessionId,
        inputs: ByteCount,
        outputs: ByteCount,
    ) -> Attempt {
        Attempt {
            task,
            session,
            sent: None,
            skipped: self.skipped,
            bytes: inputs + outputs,
            new_bytes: outputs,
            outputs,
            sources: Vec::new(),
            follower: None,
        }
    }

    pub(crate) fn track(&mut self, id: AttemptId, attempt: Attempt) {
        let session = attempt.session;
        self.runs.run_mut(attempt.task).state = RunState::Dispatched(id);
        self.runs.attempts.insert(id, attempt);
        self.workers[session].attempts.push(id);
        self.workers.crowded.insert(session);
        self.note_load(session);
    }

    /// Takes over an attempt that a worker began in an earlier session, if it is still of use.
    pub(crate) fn adopt(&mut self, session: SessionId, key: AttemptKey) -> bool {
        // An id that no leader has issued yet would collide with the real one later.
        if key.id > (AttemptId { epoch: self.epoch, sequence: self.sequence }) {
            return false;
        }
        let task = key.task;
        let Some(stage) = self.graph.stage(task.stage) else { return false };
        let Some(job) = stage.plan.program.as_ref().map(|program| program.job) else {
            return false;
        };
        let is_saved = self.graph.is_saved(task);
        if key.purpose == Purpose::Rebuild && is_saved && stage.status.has_lineage {
            if !self.runs.by_task.contains_key(&task) {
                self.add_rerun(task, Purpose::Rebuild, Urgency::rebuild_for(job));
            }
        } else if is_saved {
            return false;
        } else if stage.status.is_open {
            self.start_jobs_through(job);
        }
        let state = self.runs.by_task.get(&task).map(|run| &run.state);
        if matches!(state, None | Some(RunState::Dispatched(_) | RunState::Held(_)))
            || self.runs.attempts.contains_key(&key.id)
        {
            return false;
        }
        self.reset_run(task);
        let demand = self.demand(task);
        let outputs = demand.outputs_within(self.workers[session].info.memory);
        self.track(key.id, self.unsent_attempt(task, session, demand.inputs, outputs));
        true
    }

    /// Forgets an attempt, and leaves its run pending.
    pub(crate) fn end_attempt(&mut self, id: AttemptId) -> Attempt {
        let attempt = self.runs.attempts.remove(&id).expect("the attempt is under way");
        self.runs.run_mut(attempt.task).state = RunState::Pending;
        let worker = &mut self.workers[attempt.session];
        worker.attempts.retain(|&other| other != id);
        worker.followers -= usize::from(attempt.follower.is_some());
        self.note_load(attempt.session);
        attempt
    }

    pub(crate) fn cancel_attempt(&mut self, id: AttemptId) {
        let attempt = self.end_attempt(id);
        attempt.follower.iter().for_each(|follower| self.settle_follower(follower));
        self.command(attempt.session, Command::Settle(vec![id]));
    }

    /// Takes back the attempts that were sent to fetch from a worker when it was already gone.
    /// Nothing resets a silent worker's connections, so each would sit out a timeout of its own.
    pub(crate) fn recall_attempts_fetching_from(&mut self, holder: SessionId, gone_for: Duration) {
        let is_only_there = |file: FileId| self.graph[file].holders[..] == [holder];
        let is_stuck = |attempt: &&Attempt| {
            attempt.session != holder
                && attempt.sent.is_some_and(|sent| self.now - sent < gone_for)
                && attempt.sources.iter().any(|&(file, from)| from == holder && is_only_there(file))
        };
        let stuck: Vec<_> =
            self.runs.attempts.values().filter(is_stuck).map(|it| it.task).collect();
        for task in stuck {
            self.reset_run(task);
            self.runs.reconsider(task);
        }
    }

    /// Takes back the runs that wait for a worker.
    pub(crate) fn withdraw_waiting_runs(&mut self, session: SessionId) {
        let worker = &self.workers[session];
        let homed = worker.homed.iter().map(|rank| rank.task);
        for task in homed.chain(worker.parked.iter().copied()).collect::<Vec<_>>() {
            self.reset_run(task);
            self.runs.reconsider(task);
        }
    }

    /// Takes back every run of a worker that is lost. It is told nothing, so that it can offer its
    /// attempts and results again if it comes back.
    pub(crate) fn withdraw_runs(&mut self, session: SessionId) {
        self.withdraw_waiting_runs(session);
        for task in self.workers[session].held.clone() {
            self.take_held(task);
            self.runs.reconsider(task);
        }
        let name = self.workers[session].info.peer.name.clone();
        let mut suspects = Vec::new();
        for id in self.workers[session].attempts.clone() {
            let task = self.end_attempt(id).task;
            let setbacks = self.set_back(task, format!("{name} was lost"), Duration::ZERO);
            setbacks.workers_lost += 1;
            suspects.extend((setbacks.workers_lost >= WORKERS_LOST_MAX).then_some(task));
        }
        for task in suspects {
            if self.runs.by_task.contains_key(&task) {
                let why = format!(
                    "{WORKERS_LOST_MAX} workers were lost while running it, so it may be what kills them"
                );
                self.give_up(task, ErrorKind::TryAgain, &why, String::new());
            }
        }
    }
}
