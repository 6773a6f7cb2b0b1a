//! Runs: tasks that have to be run, for the first time or again. A task has at most one run, so
//! however many files and readers need it, it runs once.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use rustc_hash::FxHashMap;

use super::{attempts::Attempt, commit::Held, placement::Affinity};
use crate::{
    AttemptId, ByteCount, FileId, JobId, Moment, Purpose, RequestId, SessionId, StageId, TaskId,
    leader::{Core, Timer},
};

#[derive(Default)]
pub(crate) struct Runs {
    pub(crate) by_task: BTreeMap<TaskId, Run>,
    pub(crate) attempts: FxHashMap<AttemptId, Attempt>,
    /// Who waits for each file that is not available. Millions may, and then leave one by one.
    waiters: FxHashMap<FileId, BTreeSet<Waiter>>,
    /// Runs for which something has changed.
    to_reconsider: BTreeSet<TaskId>,
    /// Rebuilds that wait for workers to report to a new leader.
    pub(crate) deferred: BTreeSet<TaskId>,
    /// Live files that lost their last copy in this batch, other than by eviction.
    pub(crate) lost: Vec<FileId>,
}

pub(crate) struct Run {
    /// Never [`Purpose::Trial`]: that is decided for each attempt.
    pub(crate) purpose: Purpose,
    pub(crate) urgency: Urgency,
    pub(crate) state: RunState,
    pub(crate) since: Moment,
    pub(crate) setbacks: Option<Box<Setbacks>>,
}

pub(crate) enum RunState {
    /// It is about to be reconsidered, or waits for a trial or for workers to report.
    Pending,
    /// It waits for this input, and perhaps others, to be regrown.
    Blocked(FileId),
    /// It waits a moment after a setback.
    Resting,
    /// It waits for a slot, best of all on this worker.
    Ready(Affinity),
    /// It waits for other attempts to leave enough of this worker's memory.
    Parked(SessionId),
    Dispatched(AttemptId),
    /// It has run, and waits at the gate.
    Held(Box<Held>),
}

/// What has gone wrong with a run so far.
pub(crate) struct Setbacks {
    pub(crate) since: Moment,
    pub(crate) count: u32,
    /// Reruns that failed or gave other bytes.
    pub(crate) failures: u32,
    /// Workers that were lost while running it.
    pub(crate) workers_lost: u32,
    /// The least that its outputs are known to need.
    pub(crate) output_bytes: ByteCount,
    /// A worker not to use again, if there is another.
    pub(crate) avoid: Option<SessionId>,
    pub(crate) latest: String,
}

/// Who is waiting for a run. Lower is more urgent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Urgency {
    class: Class,
    job: JobId,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    RebuildForClient,
    RebuildForJob,
    First,
    Audit,
}

impl Urgency {
    pub(crate) const READER: Self = Self { class: Class::RebuildForClient, job: JobId(0) };
    pub(crate) const AUDIT: Self = Self { class: Class::Audit, job: JobId(0) };

    pub(crate) fn rebuild_for(job: JobId) -> Self {
        Self { class: Class::RebuildForJob, job }
    }

    /// The urgency of the rebuilds that a run of this urgency waits for.
    fn passed_on(self) -> Self {
        self.min(Self::rebuild_for(self.job))
    }
}

/// A run's place in the queue for slots. Lower goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    urgency: Urgency,
    depth: u64,
    pub(crate) task: TaskId,
}

impl Rank {
    pub(crate) fn of_first_run(task: TaskId, job: JobId) -> Self {
        Self { urgency: Urgency { class: Class::First, job }, depth: task.stage.0, task }
    }
}

impl Run {
    /// A job's stages go in order, which keeps each wide and so its charge low. Rebuilds go deepest
    /// first, which frees their scratch files soonest.
    pub(crate) fn rank(&self, task: TaskId) -> Rank {
        let depth = if self.purpose == Purpose::First { task.stage.0 } else { !task.stage.0 };
        Rank { urgency: self.urgency, depth, task }
    }
}

/// Reads sort last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Waiter {
    Run(TaskId),
    Read(RequestId),
}

impl Runs {
    pub(crate) fn reconsider(&mut self, task: TaskId) {
        if self.by_task.contains_key(&task) {
            self.to_reconsider.insert(task);
        }
    }

    pub(crate) fn has_changes(&self) -> bool {
        !self.to_reconsider.is_empty()
    }

    pub(crate) fn of_stage(&self, stage: StageId) -> impl Iterator<Item = (&TaskId, &Run)> {
        self.by_task.range(TaskId { stage, index: 0 }..=TaskId { stage, index: u32::MAX })
    }

    pub(crate) fn run_mut(&mut self, task: TaskId) -> &mut Run {
        self.by_task.get_mut(&task).expect("the task has a run")
    }

    pub(crate) fn add_waiter(&mut self, file: FileId, waiter: Waiter) {
        self.waiters.entry(file).or_default().insert(waiter);
    }

    pub(crate) fn remove_waiter(&mut self, file: FileId, waiter: Waiter) {
        self.take_some_waiters(file, |waiters| waiters.remove(&waiter));
    }

    pub(crate) fn take_waiters(&mut self, file: FileId) -> BTreeSet<Waiter> {
        self.waiters.remove(&file).unwrap_or_default()
    }

    pub(crate) fn take_reads(&mut self, file: FileId) -> Vec<RequestId> {
        let request = |waiter| if let Waiter::Read(id) = waiter { Some(id) } else { None };
        let first = Waiter::Read(RequestId(0));
        let reads = self.take_some_waiters(file, |waiters| waiters.split_off(&first));
        reads.into_iter().flatten().filter_map(request).collect()
    }

    fn take_some_waiters<T>(
        &mut self,
        file: FileId,
        take: impl FnOnce(&mut BTreeSet<Waiter>) -> T,
    ) -> Option<T> {
        let waiters = self.waiters.get_mut(&file)?;
        let taken = take(waiters);
        if waiters.is_empty() {
            self.waiters.remove(&file);
        }
        Some(taken)
    }
}

impl Core {
    /// Queues a task whose inputs are all saved. It has counted as their reader since its job came.
    pub(crate) fn add_first_run(&mut self, task: TaskId) {
        let job = self.graph[task.stage].plan.program().job;
        self.add_run(task, Purpose::First, Urgency { class: Class::First, job });
    }

    /// Queues a saved task to run again.
    pub(crate) fn add_rerun(&mut self, task: TaskId, purpose: Purpose, urgency: Urgency) {
        let plan = self.graph[task.stage].plan.clone();
        for input in plan.inputs_of(task.index) {
            self.graph.update(input, |file| file.readers += 1);
        }
        self.add_run(task, purpose, urgency);
    }

    fn add_run(&mut self, task: TaskId, purpose: Purpose, urgency: Urgency) {
        let run =
            Run { purpose, urgency, state: RunState::Pending, since: self.now, setbacks: None };
        assert!(self.runs.by_task.insert(task, run).is_none(), "task {task} has two runs");
        self.runs.reconsider(task);
    }

    /// Forgets a task's run, if it has one, and stops whatever is being done for it.
    pub(crate) fn remove_run(&mut self, task: TaskId) {
        if !self.runs.by_task.contains_key(&task) {
            return;
        }
        self.reset_run(task);
        match self.runs.by_task.remove(&task).map(|run| run.purpose) {
            Some(Purpose::First) => self.give_up_trial(task),
            _ => self.release_inputs(task),
        }
    }

    /// Takes a run out of whatever it is waiting in, and ends its attempt if it has one.
    pub(crate) fn reset_run(&mut self, task: TaskId) {
        let run = self.runs.run_mut(task);
        let rank = run.rank(task);
        match mem::replace(&mut run.state, RunState::Pending) {
            RunState::Pending | RunState::Resting => {}
            RunState::Blocked(file) => self.runs.remove_waiter(file, Waiter::Run(task)),
            RunState::Ready(affinity) => self.unqueue(rank, affinity),
            RunState::Parked(session) => self.unpark(session, task),
            RunState::Dispatched(attempt) => self.cancel_attempt(attempt),
            RunState::Held(held) => self.discard_held(task, &held),
        }
    }

    /// Notes a setback, and has the run try again after `pause`.
    pub(crate) fn set_back(&mut self, task: TaskId, why: String, pause: Duration) -> &mut Setbacks {
        self.reset_run(task);
        if pause.is_zero() {
            self.runs.reconsider(task);
        } else {
            self.runs.run_mut(task).state = RunState::Resting;
            self.after(pause, Timer::Retry(task));
        }
        let setbacks = self.runs.run_mut(task).setbacks.get_or_insert_with(|| {
            Box::new(Setbacks {
                since: self.now,
                count: 0,
                failures: 0,
                workers_lost: 0,
                output_bytes: ByteCount::ZERO,
                avoid: None,
                latest: String::new(),
            })
        });
        setbacks.count += 1;
        setbacks.latest = why;
        setbacks
    }

    pub(crate) fn retry(&mut self, task: TaskId) {
        if let Some(run) = self.runs.by_task.get_mut(&task)
            && matches!(run.state, RunState::Resting)
        {
            run.state = RunState::Pending;
            self.runs.reconsider(task);
        }
    }

    /// Works out what each changed run is waiting for now. Children go before their parents, so a
    /// rebuild knows its urgency before it passes it on.
    pub(crate) fn reconsider_runs(&mut self) {
        while let Some(task) = self.runs.to_reconsider.pop_last() {
            let Some(run) = self.runs.by_task.get(&task) else { continue };
            if matches!(run.state, RunState::Dispatched(_) | RunState::Held(_) | RunState::Resting)
            {
                continue;
            }
            let (purpose, urgency) = (run.purpose, run.urgency);
            self.reset_run(task);
            match purpose {
                Purpose::Rebuild if !self.is_rebuild_wanted(task) => self.remove_run(task),
                Purpose::Rebuild if self.workers.may_yet_report() => {
                    self.runs.deferred.insert(task);
                }
                Purpose::Audit if self.missing_inputs(task).next().is_some() => {
                    self.remove_run(task);
                }
                Purpose::First if self.awaits_trial(task) => {}
                _ => self.queue_or_block(task, urgency),
            }
        }
    }

    fn queue_or_block(&mut self, task: TaskId, urgency: Urgency) {
        let missing: Vec<_> = self.missing_inputs(task).collect();
        // Rebuilds of one stage go in order, so the last input is likely the last to come.
        let Some(&last) = missing.last() else { return self.queue(task) };
        self.runs.run_mut(task).state = RunState::Blocked(last);
        self.runs.add_waiter(last, Waiter::Run(task));
        missing.into_iter().for_each(|file| self.want(file, urgency.passed_on()));
    }

    pub(crate) fn missing_inputs(&self, task: TaskId) -> impl Iterator<Item = FileId> + '_ {
        let inputs = self.graph[task.stage].plan.inputs_of(task.index);
        inputs.filter(|&file| !self.graph[file].is_available())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If each had to be searched for, this would take hours, and so would cancelling such a stage.
    #[test]
    fn the_runs_of_the_largest_stage_can_stop_waiting_for_one_file_one_by_one() {
        let task = |index| TaskId { stage: StageId(2), index };
        let (file, mut runs) = (TaskId { stage: StageId(1), index: 0 }.output(0), Runs::default());
        (0..4_000_000).for_each(|index| runs.add_waiter(file, Waiter::Run(task(index))));
        runs.add_waiter(file, Waiter::Read(RequestId(0)));
        (1..4_000_000).for_each(|index| runs.remove_waiter(file, Waiter::Run(task(index))));
        assert_eq!(runs.take_reads(file), [RequestId(0)]);
        assert!(runs.take_waiters(file) == [Waiter::Run(task(0))].into());
    }
}
