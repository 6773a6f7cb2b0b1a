//! Saving a task's outputs, and the gate that keeps the budget.
//!
//! Rule 1 is enforced here and nowhere else: outputs are saved only with their checkpoints, or with
//! an exposure within the budget. Until then they are held on their worker, with no name and no
//! readers.

use std::{mem, ops::Range};

use super::{results::outputs_of, runs::RunState};
use crate::{
    AttemptId, ByteCount, Checkpoint, Command, ErrorKind, Fact, FileId, JobId, Moment, ObjectId,
    SessionId, Success, TaskId,
    catalog::{TaskRecord, keys},
    leader::{Core, workers::copies::footprint},
};

/// One in this many saved tasks is offered to spare slots, to be run again and compared.
const AUDIT_ONE_IN: u64 = 64;

/// A task's first result, before it is saved.
pub(crate) struct Held {
    pub(crate) session: SessionId,
    pub(crate) attempt: AttemptId,
    pub(crate) success: Success,
    /// From the attempt's sending until its result came, if this leader sent it. No time is skipped
    /// here, or tasks that ran in turn would seem to have run at once.
    pub(crate) trip: Option<Range<Moment>>,
    /// When the result came.
    pub(crate) since: Moment,
    /// No cut could let it through.
    pub(crate) needs_own_checkpoint: bool,
    /// The upload of its own outputs, if one is under way.
    pub(crate) upload: Option<ObjectId>,
}

impl Held {
    pub(crate) fn bytes(&self) -> ByteCount {
        self.success.outputs.iter().map(|content| footprint(content.size)).sum()
    }
}

impl Core {
    pub(crate) fn offer(&mut self, task: TaskId, held: Held) {
        if self.may_pass(task, &held) {
            return self.commit(task, &held, &[]);
        }
        let job = self.graph[task.stage].plan.program().job;
        if held.needs_own_checkpoint {
            self.checkpointer.write_through(task);
        } else {
            self.checkpointer.plan_again(job);
        }
        self.totals.tasks_held += 1;
        self.checkpointer.held_bytes += held.bytes();
        self.checkpointer.jobs_held.insert(job);
        self.job_mut(job).held.insert(task);
        let worker = &mut self.workers[held.session];
        worker.held.insert(task);
        worker.held_bytes += held.bytes();
        self.runs.run_mut(task).state = RunState::Held(Box::new(held));
    }

    fn may_pass(&self, task: TaskId, held: &Held) -> bool {
        !held.needs_own_checkpoint
            && self.graph.is_repeatable(&self.graph[task.stage])
            && self.graph.is_within_budget(task, held.success.run_time)
    }

    pub(crate) fn needs_own_checkpoint(&mut self, task: TaskId, success: &Success) -> bool {
        !success.repeatable
            || success.run_time > self.settings.budget
            || !self.graph.is_repeatable(&self.graph[task.stage])
            || self.recipe(self.recipe_of(task)).recipe.no_lineage
    }

    /// Only saved results count. One that is lost at the gate is run again, perhaps alone.
    fn widen(&mut self, task: TaskId, held: &Held) {
        let Some(trip) = &held.trip else { return };
        let stage = &mut self.graph[task.stage];
        stage.spans.add(trip.start, held.success.waited, held.success.run_time, trip.end);
        let is_last = stage.spans.count() == stage.plan.tasks as usize;
        if stage.status.width < self.settings.budget_slots
            && (is_last || stage.spans.is_worth_measuring())
        {
            let width = stage.spans.width();
            if width > stage.status.width {
                stage.status.width = width;
                self.save_status(task.stage);
            }
        }
    }

    pub(crate) fn held(&self, task: TaskId) -> Option<&Held> {
        match &self.runs.by_task.get(&task)?.state {
            RunState::Held(held) => Some(held),
            _ => None,
        }
    }

    pub(crate) fn held_mut(&mut self, task: TaskId) -> Option<&mut Held> {
        match &mut self.runs.by_task.get_mut(&task)?.state {
            RunState::Held(held) => Some(held),
            _ => None,
        }
    }

    /// Takes a result away from the gate, and leaves its run pending.
    pub(crate) fn take_held(&mut self, task: TaskId) -> Box<Held> {
        let state = mem::replace(&mut self.runs.run_mut(task).state, RunState::Pending);
        let RunState::Held(held) = state else { unreachable!("task {task} is not held") };
        self.stop_holding(task, &held);
        held
    }

    pub(crate) fn discard_held(&mut self, task: TaskId, held: &Held) {
        self.stop_holding(task, held);
        self.command(held.session, Command::Settle(vec![held.attempt]));
        self.command(held.session, Command::Drop(outputs_of(task, &held.success).collect()));
    }

    fn stop_holding(&mut self, task: TaskId, held: &Held) {
        let job = self.graph[task.stage].plan.program().job;
        let still_held = &mut self.job_mut(job).held;
        still_held.remove(&task);
        if still_held.is_empty() {
            self.checkpointer.jobs_held.remove(&job);
        }
        self.checkpointer.held_bytes -= held.bytes();
        let worker = &mut self.workers[held.session];
        worker.held.remove(&task);
        worker.held_bytes -= held.bytes();
    }

    /// Saves those of a job's held tasks that checkpoints have brought within the budget. Unless
    /// `try_all`, it stops at the first that they have not.
    pub(crate) fn open_gate(&mut self, job: JobId, try_all: bool) {
        let held = self.jobs.open.get(&job).map(|job| job.held.clone()).unwrap_or_default();
        for task in held {
            let Some(held) = self.held(task) else { continue };
            let stuck_since = held.since.max(self.jobs.open[&job].cutting.last_progress);
            if self.may_pass(task, held) {
                let held = self.take_held(task);
                self.commit(task, &held, &[]);
            } else if self.now - stuck_since > self.patience() {
                let why = self.why_waiting(task).unwrap_or_default();
                return self.fail_job(task, ErrorKind::TryAgain, &why, String::new());
            } else if !try_all {
                return;
            }
        }
    }

    /// Saves all of a task's outputs, with `checkpoints` if there are any.
    pub(crate) fn commit(&mut self, task: TaskId, held: &Held, checkpoints: &[Checkpoint]) {
        let Success { outputs, run_time, runtime, .. } = held.success.clone();
        self.totals.tasks_saved += 1;
        self.upload_pace.note_saved(outputs.len());
        self.totals.bytes_saved += outputs.iter().map(|content| content.size).sum();
        self.remove_run(task);
        self.widen(task, held);
        self.record_task(task, &TaskRecord { run_time, runtime, outputs });
        for (output, &checkpoint) in (0..).zip(checkpoints) {
            self.record_checkpoint(task.output(output), checkpoint);
        }
        self.announce(Fact::Saved { task, attempt: held.attempt, held: self.now - held.since });
        self.command(held.session, Command::Settle(vec![held.attempt]));
        for copy in outputs_of(task, &held.success) {
            self.count_readers(copy.id);
            self.accept_copy(held.session, copy);
        }
        self.release_inputs(task);
        if checkpoints.is_empty() && self.totals.tasks_saved.is_multiple_of(AUDIT_ONE_IN) {
            self.placement.sample_for_audit(task);
        }
        let stage = &self.graph[task.stage];
        if stage.tasks_saved == stage.plan.tasks {
            self.finish_stage(task.stage);
        }
    }

    /// Logs a task's outputs and gives them their paths.
    pub(crate) fn record_task(&mut self, task: TaskId, record: &TaskRecord) {
        self.catalog.put(keys::task(task), record);
        let stage = &mut self.graph[task.stage];
        stage.save_task(task.index, record);
        stage.changed_at = self.now;
        self.add_names(task);
    }

    /// Tells the tasks that read a file that it is saved, and queues those that now have all theirs.
    fn count_readers(&mut self, file: FileId) {
        let mut readers = 0;
        for stage in self.graph[file.stage].consumers.clone() {
            let plan = self.graph[stage].plan.clone();
            let is_queued = self.jobs.is_queued(plan.program().job);
            for index in plan.inputs.iter().flat_map(|edge| edge.readers_of(file, plan.tasks)) {
                readers += 1;
                let unsaved = &mut self.graph[stage].unsaved_inputs[index as usize];
                *unsaved -= 1;
                if *unsaved == 0 && !is_queued {
                    self.add_first_run(TaskId { stage, index });
                }
            }
        }
        self.graph.update(file, |file| file.readers += readers);
    }
}
