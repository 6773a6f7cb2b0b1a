//! Placement: which ready run goes to which worker, and when a queued job may start.
//!
//! Runs wait here, not on workers, so the most urgent always goes next. Each worker is sent one
//! attempt more than it has slots, so that it can fetch inputs and start again without asking,
//! unless every slot has a lane to go on with.

use std::{collections::BTreeSet, mem, time::Duration};

use smallvec::SmallVec;

use super::runs::{Rank, RunState, Urgency};
use crate::{ByteCount, Moment, Purpose, SessionId, TaskId, leader::Core};

/// A file with more holders than this is taken to be everywhere.
const WIDELY_HELD: usize = 4;
/// How many workers are compared, to find an empty one.
pub(crate) const PROBES: usize = 8;
/// How long a new leader waits for workers to say what they are running before it starts anything.
const ADOPTION_WINDOW: Duration = Duration::from_millis(500);
/// An attempt that has waited this long behind another is moved, if some worker is idle.
const RECALL_AFTER: Duration = Duration::from_millis(100);
/// New jobs wait while this share of all memory cannot be freed without the link.
const PINNED_SHARE_MAX: f64 = 0.5;
/// New jobs wait while there are this many runs for each slot, whatever those are waiting for.
const RUNS_PER_SLOT: f64 = 1.4;
/// If half of all slots are idle all the same, jobs start one at a time, at least this often.
const STALLED_START_INTERVAL_MAX: Duration = Duration::from_secs(2);
/// A first run waits for lanes to end for this share of the budget, and then takes a lane's place if
/// it is the more urgent. That bounds how far lanes get ahead of a stage that must finish to be cut.
const LANE_PATIENCE_SHARE: f64 = 0.25;
/// The most tasks that wait for a spare slot to be audited in.
const AUDITS_WAITING_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct Placement {
    /// Ready runs that no worker has most of the input of.
    anywhere: BTreeSet<Rank>,
    /// Ready runs that one has. Each is in that worker's own set too.
    homed: BTreeSet<Rank>,
    /// Workers with a free slot.
    pub(crate) idle: BTreeSet<SessionId>,
    /// Workers with no free slot, but room for an attempt to wait.
    roomy: BTreeSet<SessionId>,
    /// Workers whose load or whose own runs have changed.
    changed: BTreeSet<SessionId>,
    /// The worker last picked for no better reason than that it was its turn.
    last_pick: Option<SessionId>,
    last_job_start: Moment,
    audits: Vec<TaskId>,
}

/// Where a ready run's inputs are.
#[derive(Clone, Copy)]
pub(crate) enum Affinity {
    /// This worker holds most of their bytes.
    Home(SessionId),
    /// None does, but this one holds more than any other.
    Leaning(SessionId),
    None,
}

impl Placement {
    /// Whether an attempt can wait on this worker.
    pub(crate) fn has_room(&self, session: SessionId) -> bool {
        self.roomy.contains(&session)
    }

    pub(crate) fn sample_for_audit(&mut self, task: TaskId) {
        if self.audits.len() == AUDITS_WAITING_MAX {
            self.audits.remove(0);
        }
        self.audits.push(task);
    }
}

/// Which workers a round of placement fills.
#[derive(Clone, Copy)]
enum Vacancy {
    FreeSlot,
    Queue,
}

impl Core {
    pub(crate) fn queue(&mut self, task: TaskId) {
        let affinity = self.affinity(task);
        let run = self.runs.run_mut(task);
        run.state = RunState::Ready(affinity);
        let rank = run.rank(task);
        if let Affinity::Home(home) = affinity {
            self.placement.homed.insert(rank);
            self.placement.changed.insert(home);
            self.workers[home].homed.insert(rank);
        } else {
            self.placement.anywhere.insert(rank);
        }
    }

    pub(crate) fn unqueue(&mut self, rank: Rank, affinity: Affinity) {
        if let Affinity::Home(home) = affinity {
            self.placement.homed.remove(&rank);
            self.workers[home].homed.remove(&rank);
        } else {
            self.placement.anywhere.remove(&rank);
        }
    }

    fn affinity(&self, task: TaskId) -> Affinity {
        let mut held: SmallVec<[(SessionId, ByteCount); 8]> = SmallVec::new();
        let mut total = ByteCount::ZERO;
        for input in self.graph[task.stage].plan.inputs_of(task.index) {
            let file = &self.graph[input];
            if file.holders.len() <= WIDELY_HELD {
                total += file.content.size;
                held.extend(file.holders.iter().map(|&holder| (holder, file.content.size)));
            }
        }
        held.sort_unstable();
        let by_worker = held.chunk_by(|one, other| one.0 == other.0);
        let sums =
            by_worker.map(|files| (files[0].0, files.iter().map(|file| file.1).sum::<ByteCount>()));
        let best =
            sums.filter(|(holder, _)| self.takes_tasks(*holder)).max_by_key(|&(holder, bytes)| {
                let worker = &self.workers[holder];
                (bytes, std::cmp::Reverse(worker.attempts.len() + worker.homed.len()))
            });
        match best {
            Some((holder, bytes)) if bytes + bytes > total => Affinity::Home(holder),
            Some((holder, _)) => Affinity::Leaning(holder),
            None => Affinity::None,
        }
    }

    pub(crate) fn takes_tasks(&self, session: SessionId) -> bool {
        self.workers.get(session).is_some_and(|w| w.info.slots > 0 && w.drain.is_none())
    }

    /// Files a worker under how much more it can take.
    pub(crate) fn note_load(&mut self, session: SessionId) {
        self.placement.idle.remove(&session);
        self.placement.roomy.remove(&session);
        if !self.takes_tasks(session) {
            return;
        }
        self.placement.changed.insert(session);
        let worker = &self.workers[session];
        let (load, slots) = (worker.attempts.len(), worker.info.slots as usize);
        if !worker.parked.is_empty() {
            return;
        }
        if load < slots {
            self.placement.idle.insert(session);
        } else if load < slots + slots.div_ceil(4).min(slots.saturating_sub(worker.followers)) {
            self.placement.roomy.insert(session);
        }
    }

    pub(crate) fn place_runs(&mut self) {
        self.reconsider_runs();
        if self.workers.may_yet_report() && self.now - self.started < ADOPTION_WINDOW {
            return;
        }
        loop {
            let changed = mem::take(&mut self.placement.changed);
            changed.iter().for_each(|&session| self.start_parked(session));
            self.place_rebuilds_for_clients();
            self.fill(Vacancy::FreeSlot, &changed);
            // A slot that would otherwise idle is worth a fetch.
            while let Some(&rank) = self.placement.homed.first()
                && let Some(session) = self.take_turn(Vacancy::FreeSlot)
            {
                self.assign(rank.task, session);
            }
            for session in &changed | &self.placement.changed {
                self.extend_lanes(session);
            }
            self.fill(Vacancy::Queue, &changed);
            if !self.runs.has_changes() && !self.start_next_job() && !self.start_audit() {
                return;
            }
            self.reconsider_runs();
        }
    }

    /// A rebuild that a client waits for does not wait for its home, while other workers go on with
    /// first runs: it takes the first place that is free anywhere (journal/recovery-order.md).
    fn place_rebuilds_for_clients(&mut self) {
        while let Some(&Rank { task, .. }) =
            self.placement.homed.first().into_iter().chain(self.placement.anywhere.first()).min()
            && let run = &self.runs.by_task[&task]
            && run.urgency == Urgency::READER
        {
            let home = match run.state {
                RunState::Ready(Affinity::Home(home)) => Some(home),
                _ => None,
            };
            let place = [Vacancy::FreeSlot, Vacancy::Queue].into_iter().find_map(|vacancy| {
                let home = home.filter(|home| self.vacant(vacancy).contains(home));
                home.or_else(|| self.take_turn(vacancy))
            });
            let Some(session) = place else { return };
            self.assign(task, session);
        }
    }

    /// Gives each worker that has this vacancy the most urgent of its own runs and the homeless ones.
    fn fill(&mut self, vacancy: Vacancy, changed: &BTreeSet<SessionId>) {
        for &session in changed {
            while let Some(own) = self.own_run(session, vacancy)
                && self.placement.anywhere.first().is_none_or(|homeless| own < *homeless)
            {
                self.assign(own.task, session);
            }
        }
        while let Some(&homeless) = self.placement.anywhere.first() {
            let leaning = match self.runs.by_task[&homeless.task].state {
                RunState::Ready(Affinity::Leaning(session)) => Some(session),
                _ => None,
            };
            // All the tasks of a shuffle lean the same way, and must not pile up there.
            let leaning = leaning.filter(|&session| {
                self.vacant(vacancy).contains(&session) && self.workers[session].attempts.len() <= 1
            });
            let Some(session) = leaning.or_else(|| self.take_turn(vacancy)) else { return };
            let next = self.own_run(session, vacancy).map_or(homeless, |own| own.min(homeless));
            self.assign(next.task, session);
        }
        for &session in changed {
            while let Some(own) = self.own_run(session, vacancy) {
                self.assign(own.task, session);
            }
        }
    }

    /// A ready run that should have the place on this worker that `follower` would take.
    pub(crate) fn run_that_goes_before(
        &self,
        follower: TaskId,
        session: SessionId,
    ) -> Option<TaskId> {
        let waiting = [&self.placement.anywhere, &self.workers[session].homed];
        let rank = Rank::of_first_run(follower, self.graph[follower.stage].plan.program().job);
        let patience = self.settings.budget.mul_f64(LANE_PATIENCE_SHARE);
        let goes_before = |other: &&Rank| {
            let run = &self.runs.by_task[&other.task];
            **other < rank && (run.purpose == Purpose::Rebuild || self.now - run.since > patience)
        };
        Some(waiting.into_iter().filter_map(BTreeSet::first).filter(goes_before).min()?.task)
    }

    fn vacant(&self, vacancy: Vacancy) -> &BTreeSet<SessionId> {
        match vacancy {
            Vacancy::FreeSlot => &self.placement.idle,
            Vacancy::Queue => &self.placement.roomy,
        }
    }

    fn own_run(&self, session: SessionId, vacancy: Vacancy) -> Option<Rank> {
        let worker =
            self.workers.get(session).filter(|_| self.vacant(vacancy).contains(&session))?;
        worker.homed.first().copied()
    }

    fn take_turn(&mut self, vacancy: Vacancy) -> Option<SessionId> {
        let vacant = self.vacant(vacancy);
        let later =
            self.placement.last_pick.and_then(|last| vacant.range(last..).find(|&&s| s > last));
        let pick = *later.or(vacant.first())?;
        self.placement.last_pick = Some(pick);
        Some(pick)
    }

    /// A few workers with a free slot. If there is none and it is `urgent`, a few with a short queue.
    pub(crate) fn some_vacant(&mut self, urgent: bool) -> SmallVec<[SessionId; PROBES]> {
        let is_any_idle = !self.placement.idle.is_empty();
        let vacancy = if is_any_idle || !urgent { Vacancy::FreeSlot } else { Vacancy::Queue };
        let count = self.vacant(vacancy).len().min(PROBES);
        (0..count).filter_map(|_| self.take_turn(vacancy)).collect()
    }

    /// Starts the oldest queued job if a worker has nothing to do, and says whether it did.
    fn start_next_job(&mut self) -> bool {
        let Some(&next) = self.jobs.queued.front() else { return false };
        let is_worker_free = !self.placement.idle.is_empty() || !self.placement.roomy.is_empty();
        let may_start =
            is_worker_free && self.has_slots_to_spare() && self.why_jobs_queue().is_none();
        if may_start {
            self.placement.last_job_start = self.now;
            self.start_jobs_through(next);
        }
        may_start
    }

    /// Attempts for each slot. It is over 1 if some wait on their workers.
    pub(crate) fn slots_taken(&self) -> f64 {
        self.runs.attempts.len() as f64 / self.workers.slots.max(1) as f64
    }

    /// A run that waits for a trial, a rebuild or the gate leaves its slot free, but only for now.
    /// Jobs that were started in such gaps would stay, each on a slot or two: that makes their stages
    /// narrow and their charges high, and then the link cannot keep up with their cuts.
    fn has_slots_to_spare(&self) -> bool {
        let is_claimed =
            self.runs.by_task.len() as f64 >= self.workers.slots as f64 * RUNS_PER_SLOT;
        let pause = (self.settings.budget / 4).min(STALLED_START_INTERVAL_MAX);
        let is_stalled =
            self.slots_taken() <= 0.5 && self.now - self.placement.last_job_start > pause;
        !is_claimed || is_stalled
    }

    /// Why starting another job would only slow those that are running, if it would.
    pub(crate) fn why_jobs_queue(&self) -> Option<&'static str> {
        if self.jobs.open.len() == self.jobs.queued.len() {
            return None;
        }
        let pinned = self.graph.bytes_pinned() + self.checkpointer.held_bytes;
        if pinned > self.workers.memory.scaled(PINNED_SHARE_MAX) {
            Some("running jobs fill half of all memory")
        } else if self.is_link_overloaded() {
            Some("durable storage is behind with the checkpoints of running jobs")
        } else {
            None
        }
    }

    /// Reruns a sampled task if that still leaves a slot free, and says whether it took one.
    fn start_audit(&mut self) -> bool {
        let idle = self.placement.idle.iter().take(2).map(|&session| &self.workers[session]);
        let free: usize = idle.map(|it| it.info.slots as usize - it.attempts.len()).sum();
        let Some(task) = self.placement.audits.pop_if(|_| free > 1) else { return false };
        let stage = self.graph.stage(task.stage).filter(|stage| stage.status.has_lineage);
        let is_cheap = stage.is_some_and(|stage| {
            stage.plan.inputs_of(task.index).all(|input| !self.graph[input].holders.is_empty())
        });
        if is_cheap && !self.runs.by_task.contains_key(&task) {
            self.add_rerun(task, Purpose::Audit, Urgency::AUDIT);
        }
        true
    }

    /// Takes back attempts that are waiting behind a long one while another worker is idle.
    pub(crate) fn recall_queued_attempts(&mut self) {
        if self.placement.idle.is_empty() {
            return;
        }
        let waiting = self.workers.iter().flat_map(|(_, worker)| {
            worker
                .attempts
                .iter()
                .skip(worker.info.slots as usize)
                .map(|id| &self.runs.attempts[id])
        });
        let stuck =
            waiting.filter(|attempt| attempt.sent.is_some_and(|at| self.now - at > RECALL_AFTER));
        let stuck: Vec<_> =
            stuck.map(|attempt| attempt.task).take(self.placement.idle.len()).collect();
        let can_pin = self.placement.idle.iter().any(|&idle| self.workers[idle].info.can_pin);
        for task in stuck {
            if !can_pin && self.wants_pins(task) {
                continue;
            }
            self.reset_run(task);
            self.runs.reconsider(task);
        }
    }
}
