//! Attempts: sending a run to a worker that has the memory for it, and taking it back.
//!
//! All of a worker's attempts must fit in its memory together. Everything else there can be evicted,
//! after a checkpoint if need be, so an attempt that has been sent can always finish (rule 7).

use std::time::Duration;

use smallvec::SmallVec;

use super::{
    lanes::Follower,
    runs::{RunState, Urgency},
};
use crate::{
    AttemptId, AttemptKey, ByteCount, Command, ErrorKind, FileId, Follows, Input, Moment, Purpose,
    Seed, SessionId, TaskId, TaskSpec,
    graph::Stage,
    leader::{
        Core,
        workers::{copies::footprint, sessions::Worker},
    },
};

/// A task that has been running on this many workers when they were lost is taken to be the cause.
const WORKERS_LOST_MAX: u32 = 20;
/// The least that is reserved for the outputs of a stage that has saved none.
const OUTPUT_ESTIMATE_MIN: ByteCount = ByteCount::mib(1);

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

/// The memory that a run needs.
pub(crate) struct Demand {
    pub(crate) inputs: ByteCount,
    /// What its outputs are known to need at least, and a guess at what they will.
    outputs_min: ByteCount,
    outputs_guess: ByteCount,
}

impl Demand {
    fn least(&self) -> ByteCount {
        self.inputs + self.outputs_min
    }

    /// What to reserve for its outputs on a worker with this much memory.
    pub(crate) fn outputs_within(&self, memory: ByteCount) -> ByteCount {
        self.outputs_guess.min(memory.saturating_sub(self.inputs).scaled(0.5)).max(self.outputs_min)
    }
}

impl Core {
    pub(crate) fn demand(&self, task: TaskId) -> Demand {
        self.demand_with(task, ByteCount::ZERO)
    }

    /// That of a task whose inputs that are not saved yet are guessed to be of this size.
    pub(crate) fn demand_with(&self, task: TaskId, unsaved: ByteCount) -> Demand {
        let stage = &self.graph[task.stage];
        // A worker holds a file once, however many of the task's inputs name it.
        let mut files: SmallVec<[FileId; 32]> = stage.plan.inputs_of(task.index).collect();
        files.sort_unstable();
        files.dedup();
        let saved = files.into_iter().filter_map(|file| self.graph.file(file));
        let inputs = unsaved + saved.map(|file| footprint(file.content.size)).sum();
        let setbacks = self.runs.by_task.get(&task).and_then(|run| run.setbacks.as_ref());
        let outgrown = setbacks.map(|setbacks| setbacks.output_bytes).unwrap_or_default();
        let (known, outputs_guess) = match stage.task(task.index) {
            Some(saved) => {
                (saved.files.iter().map(|file| footprint(file.content.size)).sum(), ByteCount::ZERO)
            }
            None if stage.tasks_saved == 0 => (ByteCount::ZERO, self.first_guess(stage, inputs)),
            None => {
                (ByteCount::ZERO, stage.tally.bytes().scaled(1.25 / f64::from(stage.tasks_saved)))
            }
        };
        let outputs_guess = outputs_guess.max(outgrown + outgrown);
        Demand { inputs, outputs_min: outgrown.max(known), outputs_guess }
    }

    /// A guess at a task's outputs when none of its stage is saved: its share of its job's mean stage.
    /// Going by its inputs would reserve twice a huge stage's size just when memory is shortest, and
    /// nearly nothing after a small one (journal/checkpoint-choice.md).
    fn first_guess(&self, stage: &Stage, inputs: ByteCount) -> ByteCount {
        let job = self.jobs.open.get(&stage.plan.program().job);
        let mean = job.map(|job| job.cutting.stage_bytes()).filter(|&mean| mean > ByteCount::ZERO);
        let share = mean.map(|mean| mean.scaled(1.0 / f64::from(stage.plan.tasks)));
        share.unwrap_or(inputs).max(OUTPUT_ESTIMATE_MIN)
    }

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
        let hash = crate::ContentHash::of(&crate::catalog::encode(&(program.seed, task.index)));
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
                let why = "20 workers were lost while running it, so it may be what kills them";
                self.give_up(task, ErrorKind::TryAgain, why, String::new());
            }
        }
    }
}
