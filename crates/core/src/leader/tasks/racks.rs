//! Racks: keeping each job within one, where that is large enough.
//!
//! A job that is spread over all racks loses a file of every stage with any of them, and after a
//! shuffle one lost file costs the whole stage before it. So one rack's loss would set every job
//! back by up to a budget (journal/checkpoint-choice.md).

use std::collections::{BTreeMap, VecDeque};

use smallvec::SmallVec;

use super::placement::PROBES;
use crate::{SessionId, TaskId, WorkerInfo, leader::Core};

/// A stage stays in its job's rack only if that has this many slots, in all and for each of its tasks.
/// A smaller rack would too often be full while another had room.
const SLOTS_MIN: u64 = 64;
const SLOTS_PER_TASK_MIN: u64 = 4;

/// The racks that have a worker with a session, by name.
#[derive(Default)]
pub(crate) struct Racks(BTreeMap<String, Rack>);

#[derive(Default)]
struct Rack {
    /// Its workers, in the order in which they are looked at.
    turns: VecDeque<SessionId>,
    slots: u64,
}

impl Racks {
    pub(crate) fn join(&mut self, session: SessionId, info: &WorkerInfo) {
        let rack = self.0.entry(info.rack.clone()).or_default();
        rack.turns.push_back(session);
        rack.slots += u64::from(info.slots);
    }

    pub(crate) fn leave(&mut self, session: SessionId, info: &WorkerInfo) {
        let rack = self.0.get_mut(&info.rack).expect("the worker has joined its rack");
        rack.turns.retain(|&other| other != session);
        rack.slots -= u64::from(info.slots);
        if rack.turns.is_empty() {
            self.0.remove(&info.rack);
        }
    }
}

impl Core {
    /// The rack that a run should stay in, if any. A job that has none is given the least busy.
    pub(crate) fn rack_for(&mut self, task: TaskId) -> Option<String> {
        let (racks, plan) = (&self.workers.racks.0, &self.graph[task.stage].plan);
        let slots_min = SLOTS_MIN.max(u64::from(plan.tasks) * SLOTS_PER_TASK_MIN);
        let is_large = |rack: &Rack| rack.slots >= slots_min;
        if racks.len() < 2 || !racks.values().any(is_large) {
            return None;
        }
        let job = plan.program().job;
        let own = self.jobs.open.get(&job)?.rack.as_ref();
        if let Some((name, rack)) = own.and_then(|name| racks.get_key_value(name)) {
            return is_large(rack).then(|| name.clone());
        }
        let mut jobs: BTreeMap<&String, u32> = BTreeMap::new();
        let started = self.jobs.open.iter().take_while(|&(&id, _)| !self.jobs.is_queued(id));
        for name in started.filter_map(|(_, job)| job.rack.as_ref()) {
            *jobs.entry(name).or_default() += 1;
        }
        let load =
            |name, rack: &Rack| f64::from(jobs.get(name).unwrap_or(&0) + 1) / rack.slots as f64;
        let loads = racks.iter().filter(|(_, rack)| is_large(rack));
        let loads = loads.map(|(name, rack)| (name, load(name, rack)));
        let name = loads.min_by(|one, other| one.1.total_cmp(&other.1))?.0.clone();
        self.job_mut(job).rack = Some(name.clone());
        Some(name)
    }

    /// Those with a free slot among the next few workers of a rack.
    pub(crate) fn some_idle_in(&mut self, rack: &str) -> SmallVec<[SessionId; PROBES]> {
        let turns = &mut self.workers.racks.0.get_mut(rack).expect("the rack is up").turns;
        let count = turns.len().min(PROBES);
        turns.rotate_right(count);
        turns.range(..count).copied().filter(|it| self.placement.idle.contains(it)).collect()
    }
}
