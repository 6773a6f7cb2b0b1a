//! What to do when an attempt ends: save it, check it against the first run, try again or give up.

use std::time::Duration;

use super::{attempts::Attempt, commit::Held, runs::RunState};
use crate::{
    AttemptKey, AttemptResult, ByteCount, Command, ErrorKind, Fact, FileRef, Outcome, Purpose,
    SessionId, Success, TaskId, leader::Core,
};

/// How often a rerun may fail or give other bytes before its readers get an error.
const RERUN_FAILURES_MAX: u32 = 3;
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(2);

/// A task's outputs as a worker holds them.
pub(crate) fn outputs_of(task: TaskId, success: &Success) -> impl Iterator<Item = FileRef> + '_ {
    let copy = move |(output, &content)| FileRef { id: task.output(output), content };
    (0..).zip(&success.outputs).map(copy)
}

impl Core {
    pub(crate) fn on_result(&mut self, session: SessionId, result: AttemptResult) {
        let AttemptResult { attempt: key, outcome } = result;
        let is_current = |attempt: &Attempt| attempt.session == session && attempt.task == key.task;
        let attempt = self.runs.attempts.get(&key.id).is_some_and(is_current);
        let mut attempt = attempt.then(|| self.end_attempt(key.id));
        let follower = attempt.as_mut().and_then(|attempt| attempt.follower.take());
        self.on_outcome(session, key, attempt, outcome);
        if let Some(follower) = follower {
            self.promote_or_settle(*follower);
        }
    }

    /// `attempt` is none if this leader had given it up, or never knew of it.
    fn on_outcome(
        &mut self,
        session: SessionId,
        key: AttemptKey,
        attempt: Option<Attempt>,
        outcome: Outcome,
    ) {
        let outcome = match outcome {
            Outcome::Succeeded(success) if self.can_save(key, &success) => {
                return self.on_first_success(session, key, attempt, success);
            }
            outcome => outcome,
        };
        self.command(session, Command::Settle(vec![key.id]));
        if let Outcome::Succeeded(success) = &outcome {
            outputs_of(key.task, success).for_each(|copy| self.accept_copy(session, copy));
        }
        let Some(attempt) = attempt else { return };
        let task = key.task;
        let is_first = !self.graph.is_saved(task);
        match outcome {
            Outcome::Succeeded(_) if is_first => {
                let why = "it read other bytes than were saved, or its outputs were miscounted";
                self.try_later(task, why.into(), Some(session));
            }
            Outcome::Succeeded(success) => self.on_rerun(session, key, &success),
            Outcome::Failed { why, stderr } if is_first => {
                self.fail_job(task, ErrorKind::Failed, &why, stderr);
            }
            Outcome::Refused { why } if is_first => {
                let why = format!("its recipe is refused: {why}");
                self.fail_job(task, ErrorKind::Refused, &why, String::new());
            }
            Outcome::Failed { why, stderr } => {
                self.quarantine(task, "failed");
                self.on_rerun_failed(session, task, why, stderr);
            }
            Outcome::Outgrew { wanted } => self.on_outgrown(&attempt, wanted),
            Outcome::InputsMissing { files, why } => {
                for &(file, holder) in &attempt.sources {
                    if files.iter().any(|missing| missing.id == file) {
                        self.doubt_copy(holder, file);
                    }
                }
                self.try_later(task, format!("an input could not be read: {why}"), Some(session));
            }
            Outcome::Refused { why } | Outcome::Aborted { why } => {
                self.try_later(task, why, Some(session));
            }
        }
    }

    /// Whether this is the first result of a task that still needs one. It may come from an attempt
    /// that was given up for lost: the first to succeed wins.
    fn can_save(&self, key: AttemptKey, success: &Success) -> bool {
        self.runs.by_task.get(&key.task).is_some_and(|run| {
            run.purpose == Purpose::First
                && !matches!(run.state, RunState::Held(_))
                && success.outputs.len() == self.graph[key.task.stage].plan.outputs as usize
                && success.unsaved_inputs.iter().all(|input| self.graph.is_committed(input))
        })
    }

    fn on_first_success(
        &mut self,
        session: SessionId,
        key: AttemptKey,
        attempt: Option<Attempt>,
        success: Success,
    ) {
        self.reset_run(key.task);
        if key.purpose == Purpose::Trial && success.repeatable {
            self.approve(self.recipe_of(key.task));
        }
        let held = Held {
            session,
            attempt: key.id,
            trip: attempt.and_then(|it| Some(it.sent? + it.skipped..self.now + self.skipped)),
            since: self.now,
            needs_own_checkpoint: self.needs_own_checkpoint(key.task, &success),
            upload: None,
            success,
        };
        self.offer(key.task, held);
    }

    fn on_rerun(&mut self, session: SessionId, key: AttemptKey, success: &Success) {
        let task = key.task;
        let is_whole = success.outputs.len() == self.graph[task.stage].plan.outputs as usize;
        if !is_whole || !outputs_of(task, success).all(|copy| self.graph.is_committed(&copy)) {
            // A host that cannot pin tasks says nothing about the recipe.
            if success.repeatable {
                self.quarantine(task, "gave other bytes");
            }
            let why = "its recipe gave other bytes when it was run again".into();
            return self.on_rerun_failed(session, task, why, String::new());
        }
        if self.runs.by_task[&task].purpose == Purpose::Audit {
            self.totals.tasks_audited += 1;
        } else {
            self.totals.tasks_rebuilt += 1;
            self.announce(Fact::Rebuilt { task, attempt: key.id });
        }
        self.remove_run(task);
    }

    fn on_rerun_failed(&mut self, session: SessionId, task: TaskId, why: String, stderr: String) {
        if self.runs.by_task[&task].purpose == Purpose::Audit {
            return self.remove_run(task);
        }
        let setbacks = self.set_back(task, why.clone(), Duration::ZERO);
        setbacks.avoid = Some(session);
        setbacks.failures += 1;
        if setbacks.failures >= RERUN_FAILURES_MAX {
            self.give_up(task, ErrorKind::TryAgain, &why, stderr);
        }
    }

    fn on_outgrown(&mut self, attempt: &Attempt, wanted: ByteCount) {
        self.totals.attempts_outgrown += 1;
        let why = format!("its outputs outgrew the memory that it had, at {wanted}");
        let setbacks = self.set_back(attempt.task, why, Duration::ZERO);
        // It grows each time whatever the worker said, so the tries are bounded.
        setbacks.output_bytes = wanted.max(setbacks.output_bytes.scaled(1.1) + ByteCount::kib(64));
    }

    /// Tries a run again, after a pause that grows, until it has been failing for too long.
    pub(crate) fn try_later(&mut self, task: TaskId, why: String, avoid: Option<SessionId>) {
        let run = &self.runs.by_task[&task];
        if run.purpose == Purpose::Audit {
            return self.remove_run(task);
        }
        let (count, since) = run.setbacks.as_ref().map_or((0, self.now), |s| (s.count, s.since));
        if count > RERUN_FAILURES_MAX && self.now - since > self.patience() {
            return self.give_up(task, ErrorKind::TryAgain, &why, String::new());
        }
        let pause = (PAUSE_MIN * ((1 << count.min(8)) - 1)).min(PAUSE_MAX);
        self.set_back(task, why, pause).avoid = avoid.filter(|_| count > 0);
    }

    /// How long a task waits for something that is broken before its job fails.
    pub(crate) fn patience(&self) -> Duration {
        self.settings.budget.saturating_mul(12).max(Duration::from_secs(2 * 3600))
    }
}
