//! An attempt from its arrival to its result: memory, inputs, a slot, and room for its outputs.

use std::time::Duration;

use regrow_core::{
    AttemptId, AttemptKey, AttemptResult, ByteCount, FileRef, Input, Outcome, Purpose, Report,
    Success, TaskSpec,
};

use super::{Event, Worker, WorkerId, errands, memory::footprint, session::outputs_of};
use crate::{Behaviour, World, program};

const ADMISSION_PATIENCE: Duration = Duration::from_secs(10);
const GROWTH_PATIENCE: Duration = Duration::from_secs(4);
const SHORT_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Attempt {
    pub(super) spec: Box<TaskSpec>,
    pub(super) phase: Phase,
    /// Its inputs, each once.
    files: Vec<FileRef>,
    arrived: Duration,
    /// When it began to ask for memory.
    let_in: Duration,
    /// The memory that it has for its outputs.
    reserved: ByteCount,
    next_short: Duration,
}

pub(super) enum Phase {
    AwaitingMemory,
    /// It waits for other workers, and then for this many reads from durable storage.
    Fetching {
        reads: usize,
    },
    Ready,
    Running(Box<Success>),
    /// It has written more than it had reserved.
    Growing {
        success: Box<Success>,
        until: Duration,
    },
}

impl Attempt {
    pub(super) fn inputs(&self) -> impl Iterator<Item = &Input> {
        self.spec.inputs.iter().flatten()
    }

    /// The most that its outputs could ever take on a worker with this much memory.
    fn ceiling(&self, memory: ByteCount) -> ByteCount {
        memory.saturating_sub(self.files.iter().map(footprint).sum())
    }
}

impl Worker {
    fn holds_back(&self, spec: &TaskSpec) -> bool {
        spec.follows.is_some_and(|it| self.running().any(|other| other.id == it.attempt))
    }

    /// Its attempts that have not ended.
    pub(super) fn running(&self) -> impl Iterator<Item = AttemptKey> {
        let followers = self.followers.iter().map(|(spec, _)| spec);
        self.attempts.iter().map(|attempt| &attempt.spec).chain(followers).map(|spec| spec.attempt)
    }

    pub(super) fn position(&self, id: AttemptId) -> Option<usize> {
        self.attempts.iter().position(|attempt| attempt.spec.attempt.id == id)
    }
}

impl World {
    pub(super) fn begin_attempt(&mut self, id: WorkerId, spec: Box<TaskSpec>) {
        let now = self.now;
        self[id].followers.push((spec, now));
        self.release_followers(id);
    }

    /// Lets in the attempts that follow none, or one that has ended.
    fn release_followers(&mut self, id: WorkerId) {
        while let Some(at) =
            self[id].followers.iter().position(|(spec, _)| !self[id].holds_back(spec))
        {
            let (mut spec, arrived) = self[id].followers.remove(at);
            if let Some(follows) = spec.follows {
                let followed = self[id].finished.get(&follows.attempt);
                spec.follow(followed.into_iter().flat_map(outputs_of));
                if spec.unsaved_inputs().is_empty() {
                    let outcome = Outcome::Aborted { why: "what it follows failed".into() };
                    self.report_result(id, AttemptResult { attempt: spec.attempt, outcome });
                    continue;
                }
            }
            self.let_in(id, spec, arrived);
        }
    }

    fn let_in(&mut self, id: WorkerId, spec: Box<TaskSpec>, arrived: Duration) {
        self.oracle.on_run(&spec);
        let mut files: Vec<_> = spec.inputs.iter().flatten().map(|i| i.source.file).collect();
        files.sort_unstable();
        files.dedup();
        files.iter().for_each(|&file| self[id].memory.start_using(file));
        let (let_in, phase, reserved) = (self.now, Phase::AwaitingMemory, ByteCount::ZERO);
        let attempt = Attempt { spec, phase, files, arrived, let_in, reserved, next_short: let_in };
        self[id].attempts.push(attempt);
    }

    /// Lets each attempt go as far as it can. Memory and slots are given in the order of arrival.
    pub(super) fn advance_attempts(&mut self, id: WorkerId) {
        let (mut at, mut is_first_in_line, mut slots) = (0, true, self.config.slots);
        while let Some(attempt) = self[id].attempts.get(at) {
            let outcome = match attempt.phase {
                Phase::AwaitingMemory => self.admit(id, at, is_first_in_line),
                Phase::Growing { .. } => self.grow(id, at),
                _ => None,
            };
            if let Some(outcome) = outcome {
                self.finish(id, at, outcome);
                return self.advance_attempts(id);
            }
            match self[id].attempts[at].phase {
                Phase::AwaitingMemory => is_first_in_line = false,
                Phase::Ready if slots > 0 => self.start_running(id, at),
                _ => {}
            }
            (at, slots) = (at + 1, slots.saturating_sub(1));
        }
    }

    fn admit(&mut self, id: WorkerId, at: usize, is_first_in_line: bool) -> Option<Outcome> {
        let now = self.now;
        let Worker { memory, attempts, .. } = &mut self[id];
        let attempt = &mut attempts[at];
        let estimate = attempt.spec.output_estimate.min(attempt.ceiling(memory.limit));
        let absent = attempt.files.iter().map(|file| memory.room_needed(file)).sum();
        let lacking = memory.lacking(estimate + absent);
        if is_first_in_line && lacking == ByteCount::ZERO {
            attempt.files.iter().for_each(|&file| memory.give_room(file));
            memory.reserve(estimate);
            attempt.reserved = estimate;
            self.start_fetching(id, at);
        } else if now > attempt.let_in + ADMISSION_PATIENCE {
            return Some(Outcome::Aborted { why: format!("no room: {lacking} were lacking") });
        } else if is_first_in_line {
            self.wait_for_memory(id, at, lacking);
        }
        None
    }

    fn wait_for_memory(&mut self, id: WorkerId, at: usize, wanted: ByteCount) {
        if self[id].attempts[at].next_short <= self.now {
            self[id].attempts[at].next_short = self.now + SHORT_INTERVAL;
            self.report(id, Report::Short { memory_used: self[id].memory.taken(), wanted });
        }
        if !std::mem::replace(&mut self[id].is_recheck_due, true) {
            self.later(id, SHORT_INTERVAL, Event::Recheck);
        }
    }

    fn start_running(&mut self, id: WorkerId, at: usize) {
        let now = self.now;
        let attempt = &mut self[id].attempts[at];
        let (key, (run_time, outputs)) = (attempt.spec.attempt, program::run(&attempt.spec));
        let trial = if key.purpose == Purpose::Trial { run_time } else { Duration::ZERO };
        let repeatable = Behaviour::of(&attempt.spec.recipe) != Behaviour::Unpinned;
        let waited = now + trial - attempt.arrived;
        let unsaved_inputs = attempt.spec.unsaved_inputs();
        let success =
            Success { outputs, waited, run_time, runtime: None, repeatable, unsaved_inputs };
        attempt.phase = Phase::Running(Box::new(success));
        self.later(id, trial + run_time, Event::Ran(key.id));
    }

    pub(super) fn on_ran(&mut self, id: WorkerId, attempt: AttemptId) {
        let Some(at) = self[id].position(attempt) else { return };
        let until = self.now + GROWTH_PATIENCE;
        let Attempt { spec, phase, .. } = &mut self[id].attempts[at];
        let Phase::Running(success) = std::mem::replace(phase, Phase::Ready) else {
            unreachable!("only a running attempt ends")
        };
        let outcome = match Behaviour::of(&spec.recipe) {
            Behaviour::Crashing if spec.attempt.task.index + 1 == spec.tasks => {
                Outcome::Failed { why: "it crashed".into(), stderr: "oops".into() }
            }
            Behaviour::Random => {
                assert_eq!(spec.attempt.purpose, Purpose::Trial, "a recipe ran without a trial");
                Outcome::Refused { why: "it reads the clock".into() }
            }
            _ => return *phase = Phase::Growing { success, until },
        };
        self.finish(id, at, outcome);
    }

    fn grow(&mut self, id: WorkerId, at: usize) -> Option<Outcome> {
        let Worker { memory, attempts, .. } = &self[id];
        let attempt = &attempts[at];
        let Phase::Growing { success, until } = &attempt.phase else { return None };
        let first = attempt.spec.attempt.task.output(0);
        let sizes =
            success.outputs.iter().map(|&content| footprint(&FileRef { id: first, content }));
        let (wanted, ceiling): (ByteCount, _) = (sizes.sum(), attempt.ceiling(memory.limit));
        let lacking = memory.lacking(wanted.saturating_sub(attempt.reserved));
        if lacking == ByteCount::ZERO {
            return Some(Outcome::Succeeded(Success::clone(success)));
        }
        if wanted > ceiling || self.now > *until {
            return Some(Outcome::Outgrew { wanted });
        }
        let margin = wanted.scaled(0.25).min(ceiling.saturating_sub(wanted));
        self.wait_for_memory(id, at, lacking + margin);
        None
    }

    pub(super) fn finish(&mut self, id: WorkerId, at: usize, outcome: Outcome) {
        let attempt = self.remove_attempt(id, at);
        let result = AttemptResult { attempt: attempt.spec.attempt, outcome };
        if let Outcome::Succeeded(success) = &result.outcome {
            self.oracle.on_success(&attempt.spec, attempt.arrived + success.waited, success);
        }
        outputs_of(&result).for_each(|file| _ = self[id].memory.keep(file));
        self.report_result(id, result);
        self.release_followers(id);
    }

    fn report_result(&mut self, id: WorkerId, result: AttemptResult) {
        self[id].finished.insert(result.attempt.id, result.clone());
        self.report(id, Report::Finished(Box::new(result)));
    }

    pub(super) fn settle(&mut self, id: WorkerId, attempt: AttemptId) {
        self[id].finished.remove(&attempt);
        if let Some(at) = self[id].position(attempt) {
            self.remove_attempt(id, at);
        }
        self[id].followers.retain(|(spec, _)| spec.attempt.id != attempt);
        self.release_followers(id);
    }

    fn remove_attempt(&mut self, id: WorkerId, at: usize) -> Attempt {
        let worker = &mut self[id];
        let removed = worker.attempts.remove(at);
        worker.memory.release(removed.reserved);
        removed.files.iter().for_each(|file| worker.memory.stop_using(file));
        let own = removed.spec.attempt.id;
        let reads = worker.transfers.extract_if(.., |_, purpose| {
            matches!(purpose, errands::Purpose::Input { attempt, .. } if *attempt == own)
        });
        let reads: Vec<_> = reads.map(|(number, _)| number).collect();
        if !reads.is_empty() {
            self.abort_transfers(&reads);
        }
        removed
    }
}
