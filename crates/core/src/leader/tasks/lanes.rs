//! Lanes: a task that reads only what one other writes runs right after it, in the same slot.
//!
//! It is sent as that attempt's *follower*, before its input is saved or even written, so the slot
//! does not wait for the log. Lanes that never pause keep abreast, which keeps their stages wide and
//! so their charges low (journal/lanes.md).
//!
//! A follower has no run. It becomes an ordinary attempt if the attempt that it follows is saved at
//! once, and is settled otherwise. Its result names the bytes that it read, and counts only if those
//! are the saved ones.

use super::{attempts::Attempt, dispatch::CROWDED_HOME, runs::RunState};
use crate::{
    AttemptId, Command, Follows, Mapping, Purpose, SessionId, StageId, TaskId, leader::Core,
};

/// An attempt that has been sent to start when another ends.
pub(crate) struct Follower {
    pub(crate) id: AttemptId,
    pub(crate) attempt: Attempt,
}

impl Core {
    /// Gives each of a worker's running attempts its follower, unless another run needs the place.
    pub(crate) fn extend_lanes(&mut self, session: SessionId) {
        if !self.takes_tasks(session) {
            return;
        }
        let slots = self.workers[session].info.slots as usize;
        let mut at = 0;
        while let worker = &self.workers[session]
            && let Some(&id) = worker.attempts.get(at).filter(|_| at < slots)
            && worker.parked.is_empty()
            && worker.followers + worker.attempts.len() < 2 * slots
        {
            at += 1;
            let Some((next, follows)) = self.successor(id) else { continue };
            match self.run_that_goes_before(next, session) {
                None => self.send_follower(next, follows),
                Some(other) if self.placement.has_room(session) => self.assign(other, session),
                Some(_) => return,
            }
        }
    }

    /// The task that waits for nothing but this attempt's outputs, if it is likely to be of use to
    /// start it before they are saved.
    fn successor(&mut self, id: AttemptId) -> Option<(TaskId, Follows)> {
        let Attempt { task, session, follower: None, .. } = self.runs.attempts[&id] else {
            return None;
        };
        let stage = &self.graph[task.stage];
        let (job, outputs) = (stage.plan.program().job, stage.plan.outputs);
        let reads_only_it = |&consumer: &StageId| {
            let reader = &self.graph[consumer];
            let input = reader.plan.inputs.iter().position(|edge| {
                edge.mapping == Mapping::OneToOne && edge.whole_stage() == Some(task.stage)
            })?;
            let is_ready = reader.unsaved_inputs[task.index as usize] == outputs;
            let next = TaskId { stage: consumer, index: task.index };
            (is_ready && reader.plan.program().job == job).then_some((next, input as u32))
        };
        let (next, input) = stage.consumers.iter().find_map(reads_only_it)?;
        let mut other_inputs = self.graph[next.stage].plan.inputs_of(next.index);
        let is_plain = self.runs.by_task[&task].purpose == Purpose::First
            && self.workers[session].info.can_pin
            && self.graph.is_repeatable(stage)
            && other_inputs.all(|id| self.graph.file(id).is_none_or(|it| it.is_available()));
        drop(other_inputs);
        let (own, following) = (self.recipe_of(task), self.recipe_of(next));
        let is_tried = self.recipe(own).is_approved && self.recipe(following).is_approved;
        (is_plain && is_tried && !self.recipe(own).recipe.no_lineage)
            .then_some((next, Follows { attempt: id, input }))
    }

    /// If so, the task is placed as any other once it is ready, which may move it.
    fn would_crowd(&self, follower: &Attempt) -> bool {
        self.fullness(follower.session, follower.new_bytes) > CROWDED_HOME
    }

    /// No memory is set aside for it yet: that would keep a whole stage's worth empty.
    fn send_follower(&mut self, task: TaskId, follows: Follows) {
        let Attempt { session, outputs: unsaved, .. } = self.runs.attempts[&follows.attempt];
        let demand = self.demand_with(task, unsaved);
        let outputs = demand.outputs_within(self.workers[session].info.memory);
        let attempt = self.new_attempt(task, session, demand.inputs, outputs);
        if self.would_crowd(&attempt) {
            return;
        }
        let id = AttemptId { epoch: self.epoch, sequence: self.next_sequence() };
        let spec = self.task_spec(id, task, outputs, Some(follows));
        let followed = self.runs.attempts.get_mut(&follows.attempt).expect("it is under way");
        followed.follower = Some(Box::new(Follower { id, attempt }));
        self.workers[session].followers += 1;
        self.note_load(session);
        self.command(session, Command::Run(Box::new(spec)));
    }

    /// Deals with the follower of an attempt whose result has just been dealt with.
    pub(crate) fn promote_or_settle(&mut self, follower: Follower) {
        // Only saving the outputs that it waited for can have given its task a run.
        let run = self.runs.by_task.get(&follower.attempt.task);
        let is_ready = run.is_some_and(|run| matches!(run.state, RunState::Pending));
        if !is_ready || self.would_crowd(&follower.attempt) {
            return self.settle_follower(&follower);
        }
        let Follower { id, mut attempt } = follower;
        attempt.bytes = self.demand(attempt.task).inputs + attempt.outputs;
        self.totals.bytes_fetched += attempt.new_bytes.saturating_sub(attempt.outputs);
        self.track(id, attempt);
    }

    pub(crate) fn settle_follower(&mut self, follower: &Follower) {
        self.command(follower.attempt.session, Command::Settle(vec![follower.id]));
    }
}
