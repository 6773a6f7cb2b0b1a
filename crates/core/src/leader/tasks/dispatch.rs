//! Dispatch: sending a run to a worker that has the memory for it.
//!
//! All of a worker's attempts must fit in its memory together. Everything else there can be evicted,
//! after a checkpoint if need be, so an attempt that has been sent can always finish (rule 7).

use super::{demand::Demand, runs::RunState};
use crate::{
    AttemptId, AttemptKey, ByteCount, Command, ContentHash, ErrorKind, FileId, Follows, Input,
    Purpose, Seed, SessionId, TaskId, TaskSpec,
    catalog::encode,
    leader::{
        Core,
        workers::{copies::footprint, roster::Worker},
    },
};

/// A run that must fetch anyway looks for an emptier worker if its own would be fuller than this.
const CROWDED: f64 = 0.3;
/// One whose inputs are there does so above this share, and leaves if it finds this much more room.
pub(crate) const CROWDED_HOME: f64 = 0.7;
const GAIN_TO_LEAVE_HOME: f64 = 0.15;
/// A run leaves its job's rack if it finds no worker there that it would fill less than this.
const CROWDED_RACK: f64 = 0.7;
/// A run's successors stay on its worker, and may be far larger. So each counts for this share of memory more
/// when workers are compared. Those of one job grow all at once.
const GROWTH: f64 = 0.05;
const GROWTH_OF_SAME_JOB: f64 = 0.3;

impl Core {
    /// Gives a ready run to `picked`, or to another worker if it does not suit that one.
    pub(crate) fn assign(&mut self, task: TaskId, picked: SessionId) {
        self.reset_run(task);
        let demand = self.demand(task);
        let (least, picked) =
            (demand.least(), self.roomier(task, &demand, picked).unwrap_or(picked));
        let avoid = self.runs.by_task[&task].setbacks.as_ref().and_then(|setbacks| setbacks.avoid);
        let wants_pins = self.wants_pins(task);
        let is_big_enough = |session| self.workers[session].info.memory >= least;
        let lacks_pins = |session| wants_pins && !self.workers[session].info.can_pin;
        let session = if is_big_enough(picked) && !lacks_pins(picked) && avoid != Some(picked) {
            Some(picked)
        } else {
            let others =
                self.workers.iter().filter(|(id, _)| self.takes_tasks(*id) && is_big_enough(*id));
            let load = |worker: &Worker| worker.attempts.len() + worker.parked.len();
            others
                .min_by_key(|(id, worker)| (lacks_pins(*id), avoid == Some(*id), load(worker)))
                .map(|(id, _)| id)
        };
        let Some(session) = session else { return self.on_too_big(task, least) };
        if lacks_pins(session) && self.graph.is_saved(task) {
            let why = "no worker that is up can pin it; see `regrow status`".into();
            return self.try_later(task, why, None);
        }
        self.runs.run_mut(task).state = RunState::Parked(session);
        self.workers[session].parked.push_back(task);
        self.start_parked(session);
        self.note_load(session);
    }

    /// A much emptier worker for a run that would crowd `picked`. One full worker is enough to lose
    /// a file of every cut that crosses it, or to spill, and a fetch costs far less than either.
    /// A run that moves, or must fetch anyway, goes to its job's rack if there is room there.
    fn roomier(&mut self, task: TaskId, demand: &Demand, picked: SessionId) -> Option<SessionId> {
        let local = self.bytes_held(picked, task);
        let bytes = demand.inputs + demand.outputs_within(self.workers[picked].info.memory);
        let fullness = self.fullness(picked, bytes.saturating_sub(local));
        let is_home = local + local > demand.inputs;
        let (crowded, gain) =
            if is_home { (CROWDED_HOME, GAIN_TO_LEAVE_HOME) } else { (CROWDED, 0.0) };
        let is_crowded = fullness > crowded;
        if (is_crowded || !is_home)
            && let Some(rack) = self.rack_for(task)
        {
            let others = self.some_idle_in(&rack);
            if let Some((emptiest, least)) = self.emptiest(&others, task, bytes)
                && least <= CROWDED_RACK
            {
                return Some(emptiest);
            }
        }
        if !is_crowded {
            return None;
        }
        let others = self.some_vacant(fullness > CROWDED_HOME);
        let (emptiest, least) = self.emptiest(&others, task, bytes)?;
        (least + gain < fullness).then_some(emptiest)
    }

    /// Which of these workers is the least likely to overflow with a run of `bytes`, and how full it would be.
    fn emptiest(
        &self,
        workers: &[SessionId],
        task: TaskId,
        bytes: ByteCount,
    ) -> Option<(SessionId, f64)> {
        let job = |task: TaskId| self.graph[task.stage].plan.program().job;
        let growth = |other| if job(other) == job(task) { GROWTH_OF_SAME_JOB } else { GROWTH };
        let outlook = |&session: &SessionId| {
            let (worker, fullness) = (&self.workers[session], self.fullness(session, bytes));
            let tasks = worker.attempts.iter().map(|id| self.runs.attempts[id].task);
            let growth: f64 = tasks.chain(worker.parked.iter().copied()).map(growth).sum();
            (fullness + growth, (session, fullness))
        };
        Some(workers.iter().map(outlook).min_by(|one, other| one.0.total_cmp(&other.0))?.1)
    }

    /// How much of a task's inputs a worker has.
    fn bytes_held(&self, session: SessionId, task: TaskId) -> ByteCount {
        let inputs = self.graph[task.stage].plan.inputs_of(task.index);
        let local = inputs.filter(|input| self.workers[session].copies.contains(input));
        local.map(|input| footprint(self.graph[input].content.size)).sum()
    }

    fn on_too_big(&mut self, task: TaskId, least: ByteCount) {
        let members = self.workers.members.values().map(|member| &member.record.info);
        let most = members.filter(|info| info.slots > 0).map(|info| info.memory).max();
        let most = most.unwrap_or_default();
        if least <= most {
            let why = format!("it needs {least} of memory, and no worker that large is up");
            return self.try_later(task, why, None);
        }
        let why = format!(
            "its inputs and outputs are too big for any worker: they need at least {least} of \
             memory, and the largest worker has {most}; use more tasks, or a larger --memory"
        );
        self.give_up(task, ErrorKind::Failed, &why, String::new());
    }

    /// Sends a worker those of its parked runs that now fit beside its attempts.
    pub(crate) fn start_parked(&mut self, session: SessionId) {
        while let Some(worker) = self.workers.get(session)
            && let Some(&task) = worker.parked.front()
        {
            let demand = self.demand(task);
            let outputs = demand.outputs_within(worker.info.memory);
            let taken = worker.attempts.iter().map(|id| self.runs.attempts[id].bytes).sum();
            let new_bytes = demand.inputs.saturating_sub(self.bytes_held(session, task)) + outputs;
            // Waiting for a neighbour to finish costs less than what making room would drop or spill.
            let fits = demand.inputs + outputs + taken <= worker.info.memory
                && self.fullness(session, new_bytes) <= 1.0;
            if !fits && !worker.attempts.is_empty() {
                return;
            }
            self.reset_run(task);
            if self.missing_inputs(task).next().is_some() {
                self.runs.reconsider(task);
            } else {
                self.dispatch(task, session, demand.inputs, outputs);
            }
        }
    }

    pub(crate) fn unpark(&mut self, session: SessionId, task: TaskId) {
        // A stage that is given up leaves from the front, so this looks no further than it must.
        let parked = &mut self.workers[session].parked;
        parked.iter().position(|&other| other == task).and_then(|at| parked.remove(at));
        self.note_load(session);
    }

    fn dispatch(
        &mut self,
        task: TaskId,
        session: SessionId,
        inputs: ByteCount,
        outputs: ByteCount,
    ) {
        let id = AttemptId { epoch: self.epoch, sequence: self.next_sequence() };
        let spec = self.task_spec(id, task, outputs, None);
        let attempt = self.new_attempt(task, session, inputs, outputs);
        self.totals.bytes_fetched += attempt.new_bytes.saturating_sub(outputs);
        self.track(id, attempt);
        // The drops go first, or the worker would say that it is short and have as much evicted again.
        self.make_room_on(session);
        self.command(session, Command::Run(Box::new(spec)));
    }

    pub(crate) fn task_spec(
        &mut self,
        id: AttemptId,
        task: TaskId,
        output_estimate: ByteCount,
        follows: Option<Follows>,
    ) -> TaskSpec {
        let plan = self.graph[task.stage].plan.clone();
        let program = plan.program();
        let record = self.recipe(program.recipe);
        let (recipe, is_approved) = (record.recipe.clone(), record.is_approved);
        let purpose = match self.runs.by_task.get(&task).map_or(Purpose::First, |run| run.purpose) {
            Purpose::First if !is_approved => Purpose::Trial,
            purpose => purpose,
        };
        let input = |id: FileId| {
            let file = self.graph.file(id)?;
            let keep = file.readers > 1 || file.holders.is_empty();
            Some(Input { source: self.source(id), keep })
        };
        let files = plan.inputs.iter().map(|edge| edge.files_of(task.index, plan.tasks));
        let hash = ContentHash::of(&encode(&(program.seed, task.index)));
        TaskSpec {
            attempt: AttemptKey { id, task, purpose },
            recipe,
            arguments: program.arguments.clone(),
            tasks: plan.tasks,
            inputs: files.map(|files| files.filter_map(input).collect()).collect(),
            outputs: plan.outputs,
            output_estimate,
            seed: Seed::from(hash),
            runtime: self.graph[task.stage].task(task.index).and_then(|saved| saved.runtime),
            limits: if self.graph.is_saved(task) {
                program.limits.loosened()
            } else {
                program.limits
            },
            follows,
        }
    }
}
