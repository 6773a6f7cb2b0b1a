//! The checkpointer: decides what the link carries next.
//!
//! In order: what something is already waiting for; the cut of the pipeline that is nearest its
//! budget, one cut at a time; and, with bandwidth to spare, long-lived files. Which cut, and when,
//! is up to the [`CutPolicy`].

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use super::link::{RETRY_PAUSE, Reason};
use crate::{
    ByteCount, ByteRate, JobId, Moment, Purpose, StageId, TaskId,
    graph::{Ancestry, File},
    leader::{Core, Timer},
    policy::{self, Cut, CutPolicy, Pipeline},
};

/// Until a job has finished a stage, each is guessed to take this share of the budget.
const STAGES_PER_BUDGET_GUESS: u32 = 20;
/// A file that has kept its path for a budget, or for this long, is taken to be long-lived.
const LONG_LIVED_AFTER: Duration = Duration::from_secs(60);
/// Looking at every held job takes an exact walk for each, so it is done only this often. A job
/// whose own cut is saved does not wait for that.
const RECHECKS_PER_BUDGET: u32 = 50;
const SPARE_STAGES_MAX: usize = 1024;
/// A cut that would keep the link for longer than this share of the budget goes in instalments, and
/// is chosen afresh for each. Otherwise one huge stage could close every other job's gate.
const INSTALMENTS_PER_BUDGET: u32 = 10;

pub(crate) struct Checkpointer {
    policy: Box<dyn CutPolicy>,
    /// Held tasks whose own outputs must be uploaded.
    write_through: VecDeque<TaskId>,
    /// Stages whose live files cannot be trusted to lineage.
    rescues: BTreeSet<StageId>,
    /// Jobs whose cut is due, by when their gate would close.
    due: BTreeSet<(Moment, JobId)>,
    pub(crate) due_bytes: ByteCount,
    planned_bytes: ByteCount,
    /// Stages with long-lived files that are not durable, each with the task to go on from.
    spare: BTreeMap<StageId, u32>,
    to_plan: BTreeSet<JobId>,
    /// Jobs that the gate is holding a task of, and the size of those tasks' outputs.
    pub(crate) jobs_held: BTreeSet<JobId>,
    pub(crate) held_bytes: ByteCount,
    pub(crate) has_new_checkpoints: bool,
    next_recheck: Moment,
}

/// One job's dealings with the checkpointer.
#[derive(Default)]
pub(crate) struct Cutting {
    pub(crate) state: CutState,
    /// The stages of the cut last chosen, which are kept in memory if they can be.
    favoured: Vec<StageId>,
    /// The link rate that this job would take up, going by its last cut that was due.
    pub(crate) demand: ByteRate,
    /// When a part of one of its cuts was last saved. A slow link fails no job while this moves on.
    pub(crate) last_progress: Moment,
    stages_finished: u32,
    charges_finished: Duration,
    bytes_finished: ByteCount,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum CutState {
    #[default]
    Idle,
    /// It has chosen a cut of this size, which can wait.
    Planned(ByteCount),
    Due {
        deadline: Moment,
        bytes: ByteCount,
    },
    Saving {
        objects: u32,
        has_failed: bool,
    },
    /// It waits a moment after a failed upload, or for another job's upload of the same files.
    Resting,
}

/// A cut that the policy has chosen.
struct Chosen {
    cut: Cut,
    stages: Vec<StageId>,
    /// When the job's gate would close, if the cut is due.
    deadline: Option<Moment>,
}

impl Cutting {
    /// The mean size of the job's finished stages.
    pub(crate) fn stage_bytes(&self) -> ByteCount {
        ByteCount(self.bytes_finished.0 / u64::from(self.stages_finished.max(1)))
    }

    pub(crate) fn observe_stage(&mut self, charge: Duration, bytes: ByteCount) {
        self.stages_finished += 1;
        self.bytes_finished += bytes;
        self.charges_finished = self.charges_finished.saturating_add(charge);
    }
}

impl Checkpointer {
    pub(crate) fn new(policy: Box<dyn CutPolicy>) -> Self {
        Self {
            policy,
            write_through: VecDeque::new(),
            rescues: BTreeSet::new(),
            due: BTreeSet::new(),
            due_bytes: ByteCount::ZERO,
            planned_bytes: ByteCount::ZERO,
            spare: BTreeMap::new(),
            to_plan: BTreeSet::new(),
            jobs_held: BTreeSet::new(),
            held_bytes: ByteCount::ZERO,
            has_new_checkpoints: false,
            next_recheck: Moment::default(),
        }
    }

    pub(crate) fn plan_again(&mut self, job: JobId) {
        self.to_plan.insert(job);
    }

    pub(crate) fn write_through(&mut self, task: TaskId) {
        self.write_through.push_back(task);
    }
}

impl Core {
    pub(crate) fn run_checkpointer(&mut self) {
        while let Some(job) = self.checkpointer.to_plan.pop_first() {
            self.plan_cut(job);
        }
        while self.link.has_room()
            && let Some(&(_, job)) = self.checkpointer.due.first()
        {
            self.start_cut(job);
        }
        while self.link.has_room_for_urgent() {
            if let Some(stage) = self.checkpointer.rescues.pop_first() {
                let Some(stage) = self.graph.stage(stage) else { continue };
                self.upload(stage.files_where(|file| stage.is_live(file)), Reason::Rescue);
            } else if let Some(task) = self.checkpointer.write_through.pop_front() {
                self.upload_held(task);
            } else {
                break;
            }
        }
        self.use_spare_bandwidth();
    }

    /// Asks the policy about a job, and queues its cut if one is due.
    fn plan_cut(&mut self, job: JobId) {
        let state = self.jobs.open.get(&job).map(|job| job.cutting.state);
        let earlier = match state {
            Some(CutState::Idle | CutState::Planned(_)) => None,
            Some(CutState::Due { deadline, .. }) => Some(deadline),
            _ => return,
        };
        if let Some(Chosen { cut, deadline: Some(deadline), .. }) = self.choose_cut(job) {
            let deadline = earlier.map_or(deadline, |earlier| earlier.min(deadline));
            self.set_cut_state(job, CutState::Due { deadline, bytes: cut.bytes });
        }
    }

    /// The link has room for this job's cut. Its best cut may have changed while it waited.
    fn start_cut(&mut self, job: JobId) {
        self.set_cut_state(job, CutState::Idle);
        self.open_gate(job, false);
        if !self.jobs.open.contains_key(&job) {
            return;
        }
        let Some(Chosen { stages, deadline: Some(_), .. }) = self.choose_cut(job) else { return };
        // A cut that is being regrown is worth the wait: the job cannot get far without its files.
        if !stages.iter().all(|&id| self.graph[id].can_be_cut()) {
            return self.rest(job, self.settings.budget / RECHECKS_PER_BUDGET);
        }
        let files = stages.iter().flat_map(|&id| self.graph[id].files_where(File::can_upload));
        let mut room = self.link.rate().bytes_in(self.settings.budget / INSTALMENTS_PER_BUDGET);
        let instalment = files.enumerate().take_while(|&(index, file)| {
            let has_room = index == 0 || room > ByteCount::ZERO;
            room -= self.graph[file].content.size;
            has_room
        });
        match self.upload(instalment.map(|(_, file)| file).collect(), Reason::Cut(job)) {
            0 => self.rest(job, Self::TICK),
            objects => self.set_cut_state(job, CutState::Saving { objects, has_failed: false }),
        }
    }

    /// Leaves no cut of the job's due. If the gate is holding its tasks and no cut is due that could open it,
    /// their own outputs are saved, which is always possible and takes no more memory.
    fn choose_cut(&mut self, id: JobId) -> Option<Chosen> {
        self.set_cut_state(id, CutState::Idle);
        let chosen = self.ask_policy(id);
        self.favour(id, chosen.as_ref().map(|chosen| chosen.stages.clone()).unwrap_or_default());
        if let Some(Chosen { cut, deadline, .. }) = &chosen {
            self.set_cut_state(id, CutState::Planned(cut.bytes));
            // One that can wait is chosen from few, and is far dearer than the one that will be saved.
            if deadline.is_some() {
                self.job_mut(id).cutting.demand = ByteRate::of(cut.bytes, cut.relief);
            }
        }
        if chosen.as_ref().is_none_or(|chosen| chosen.deadline.is_none()) {
            self.checkpointer.write_through.extend(&self.jobs.open[&id].held);
        }
        chosen
    }

    fn ask_policy(&self, id: JobId) -> Option<Chosen> {
        let (job, budget) = (&self.jobs.open[&id], self.settings.budget);
        let stage_charge = match job.cutting.stages_finished {
            0 => budget / STAGES_PER_BUDGET_GUESS,
            count => job.cutting.charges_finished / count,
        };
        let is_open = |id: &&StageId| self.graph.stage(**id).is_some_and(|s| s.status.is_open);
        let sinks = job.sinks.iter().filter(is_open).map(|&sink| Ancestry::of(&self.graph, sink));
        let worst = sinks.max_by_key(Ancestry::exposure)?;
        let remaining = worst.remaining(stage_charge);
        let held = job.held.iter().find(|&&task| self.is_held_for_cut(task));
        let mut ancestry = held.map_or(worst, |task| Ancestry::of(&self.graph, task.stage));
        let is_rebuilt =
            |task| self.runs.by_task.get(&task).is_some_and(|run| run.purpose == Purpose::Rebuild);
        ancestry.expect_files(&self.graph, |file| is_rebuilt(file.maker()));
        let (cuts, mut stages): (Vec<_>, Vec<_>) = ancestry.cuts().into_iter().unzip();
        if cuts.is_empty() {
            return None;
        }
        let (exposure, is_held) = (ancestry.exposure(), held.is_some());
        let pipeline = Pipeline { budget, exposure, remaining, stage_charge, is_held, cuts };
        let planned = self.checkpointer.planned_bytes;
        let link = policy::Link { rate: self.link.rate(), backlog: self.backlog(), planned };
        let choice = self.checkpointer.policy.choose(&pipeline, &link)?;
        let slack = if is_held { Duration::ZERO } else { budget.saturating_sub(exposure) };
        Some(Chosen {
            cut: pipeline.cuts[choice.cut],
            stages: stages.swap_remove(choice.cut),
            deadline: choice.is_due.then_some(self.now + slack),
        })
    }

    fn is_held_for_cut(&self, task: TaskId) -> bool {
        self.held(task).is_some_and(|held| !held.needs_own_checkpoint && held.upload.is_none())
    }

    pub(crate) fn backlog(&self) -> ByteCount {
        self.link.bytes_in_flight + self.checkpointer.due_bytes
    }

    /// Whether the link works, and yet is too far behind to protect another job in time.
    pub(crate) fn is_link_overloaded(&self) -> bool {
        self.link.failure.is_none()
            && self.link.rate().time_for(self.checkpointer.due_bytes) > self.settings.budget
    }

    fn set_cut_state(&mut self, job: JobId, state: CutState) {
        let earlier = mem::replace(&mut self.job_mut(job).cutting.state, state);
        let Checkpointer { due, due_bytes, planned_bytes, .. } = &mut self.checkpointer;
        match earlier {
            CutState::Planned(bytes) => *planned_bytes -= bytes,
            CutState::Due { deadline, bytes } => {
                due.remove(&(deadline, job));
                *due_bytes -= bytes;
            }
            _ => {}
        }
        match state {
            CutState::Planned(bytes) => *planned_bytes += bytes,
            CutState::Due { deadline, bytes } => {
                due.insert((deadline, job));
                *due_bytes += bytes;
            }
            _ => {}
        }
    }

    fn favour(&mut self, job: JobId, stages: Vec<StageId>) {
        stages.iter().for_each(|&stage| self.graph[stage].favoured_by += 1);
        for stage in mem::replace(&mut self.job_mut(job).cutting.favoured, stages) {
            if let Some(stage) = self.graph.stage_mut(stage) {
                stage.favoured_by -= 1;
            }
        }
    }

    pub(crate) fn stop_cutting(&mut self, job: JobId) {
        self.set_cut_state(job, CutState::Idle);
        self.favour(job, Vec::new());
    }

    fn rest(&mut self, job: JobId, pause: Duration) {
        self.set_cut_state(job, CutState::Resting);
        self.after(pause, Timer::PlanCut(job));
    }

    pub(crate) fn resume_cutting(&mut self, job: JobId) {
        if self.jobs.open.contains_key(&job) {
            self.set_cut_state(job, CutState::Idle);
            self.open_gate(job, true);
            self.checkpointer.plan_again(job);
        }
    }

    pub(crate) fn on_cut_object_ended(&mut self, job: JobId, is_saved: bool) {
        let Some(cutting) = self.jobs.open.get_mut(&job).map(|job| &mut job.cutting) else {
            return;
        };
        if is_saved {
            cutting.last_progress = self.now;
        }
        let CutState::Saving { objects, has_failed } = &mut cutting.state else { return };
        *objects -= 1;
        *has_failed |= !is_saved;
        match (*objects, *has_failed) {
            (0, false) => self.resume_cutting(job),
            (0, true) if self.link.failure.is_some() => self.rest(job, RETRY_PAUSE),
            (0, true) => self.rest(job, Duration::ZERO),
            _ => {}
        }
    }

    /// A checkpoint made for another reason may have brought a held task within the budget, and a
    /// task that has been held for too long must fail.
    pub(crate) fn recheck_gate(&mut self) {
        if self.now < self.checkpointer.next_recheck {
            return;
        }
        if mem::take(&mut self.checkpointer.has_new_checkpoints) || self.link.failure.is_some() {
            self.checkpointer.next_recheck = self.now + self.settings.budget / RECHECKS_PER_BUDGET;
            for job in self.checkpointer.jobs_held.clone() {
                self.open_gate(job, false);
            }
        }
    }

    /// Has a stage's live files saved before all else, if they cannot be trusted to lineage.
    pub(crate) fn rescue(&mut self, id: StageId) {
        let stage = &self.graph[id];
        if stage.is_exposed() && stage.tally.in_memory > 0 && !self.graph.is_recomputable(id) {
            self.checkpointer.rescues.insert(id);
        }
    }

    /// Offers a stage's files to spare bandwidth, if they look like staying.
    pub(crate) fn offer_to_spare_bandwidth(&mut self, id: StageId) {
        let stage = &self.graph[id];
        let is_old = self.now - stage.changed_at > self.settings.budget.min(LONG_LIVED_AFTER);
        if is_old
            && stage.tally.named_not_durable > 0
            && stage.plan.keep == crate::Keep::Forever
            && self.checkpointer.spare.len() < SPARE_STAGES_MAX
            && self.checkpointer.policy.uses_spare_bandwidth()
        {
            self.checkpointer.spare.entry(id).or_default();
        }
    }

    /// Takes only a window's worth at a time, so that a cut that falls due waits for little.
    fn use_spare_bandwidth(&mut self) {
        let failed_at = self.link.failure.as_ref().map(|(_, at)| *at);
        let is_resting = failed_at.is_some_and(|at| self.now - at < RETRY_PAUSE);
        let mut room = self.link.window().scaled(0.5).saturating_sub(self.link.bytes_in_flight);
        let (mut files, files_max) = (Vec::new(), self.upload_pace.spare_files(self.now));
        while !is_resting
            && files.len() < files_max
            && room > ByteCount::ZERO
            && let Some(mut next) = self.checkpointer.spare.first_entry()
        {
            let (stage, from) = (self.graph.stage(*next.key()), *next.get());
            let stage_files = stage.into_iter().flat_map(|stage| stage.files_from(from));
            for (id, file) in stage_files.filter(|(_, file)| file.is_named && file.can_upload()) {
                if room == ByteCount::ZERO || files.len() == files_max {
                    break;
                }
                room -= file.content.size;
                files.push(id);
                next.insert(id.task);
            }
            if room > ByteCount::ZERO && files.len() < files_max {
                next.remove();
            }
        }
        self.upload_pace.note_spare(files.len());
        self.upload(files, Reason::Spare);
    }
}
