//! Eviction: which copies a worker gives up when its memory fills.

use std::time::Duration;

use hashlink::LinkedHashMap;
use rustc_hash::{FxBuildHasher, FxHashSet};

use super::copies::footprint;
use crate::{
    ByteCount, FileId, Moment, SessionId,
    graph::Stage,
    leader::{Core, checkpoints::link::Reason, jobs::life::Job},
};

/// [`Cached`] copies may fill this share of a worker's memory. The rest is headroom, so that a task
/// that outgrows its estimate seldom has to wait.
const CACHED_SHARE_MAX: f64 = 0.8;
/// Above the first share, other copies are evicted down to the second.
const LIVE_SHARE_MAX: f64 = 0.9;
const LIVE_SHARE_GOAL: f64 = 0.8;
/// A file that is this many times smaller than its inputs is checkpointed before it is dropped.
const SHRINKAGE_WORTH_SAVING: f64 = 2.0;
/// A stage is [`Cost::Promising`] below this share of its job's mean.
const PROMISING_SHARE_MAX: f64 = 0.3;
/// How many [`Cached`] copies one look passes over. The next goes on from there. Without a limit, a
/// worker whose cache holds only copies worth keeping would have all of them visited for each task.
const PASSED_OVER_MAX: usize = 32;
/// A look that passes over that many and drops none is not repeated for this long, for each copy
/// on the worker. The more it holds, the longer its headroom lasts.
const FRUITLESS_PAUSE_PER_COPY: Duration = Duration::from_micros(40);
/// How long a worker's word that it is short holds good. It repeats it sooner than this.
const SHORTAGE_LIFE: Duration = Duration::from_millis(300);
/// How long to leave a worker's copies alone after a look at all of them freed too little.
const SEARCH_PAUSE: Duration = Duration::from_millis(40);

/// A worker's copies that cost nothing to drop, in the order in which they were last of use.
#[derive(Default)]
pub(crate) struct Cached {
    footprints: LinkedHashMap<FileId, ByteCount, FxBuildHasher>,
    bytes: ByteCount,
    next_look: Moment,
}

impl Cached {
    pub(crate) fn touch(&mut self, file: FileId, size: ByteCount) {
        self.bytes -= self.footprints.insert(file, footprint(size)).unwrap_or_default();
        self.bytes += footprint(size);
    }

    pub(crate) fn remove(&mut self, file: FileId) {
        self.bytes -= self.footprints.remove(&file).unwrap_or_default();
    }

    fn take_oldest(&mut self) -> Option<FileId> {
        let (file, footprint) = self.footprints.pop_front()?;
        self.bytes -= footprint;
        Some(file)
    }
}

/// What a worker has said that it lacks.
#[derive(Default)]
pub(crate) struct Shortage {
    bytes: ByteCount,
    expires: Moment,
    next_search: Moment,
}

/// What it costs to give up a copy, cheapest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cost {
    Deleted,
    /// Another worker has one.
    Spare,
    Durable,
    /// Durable, and a rebuild of its descendants would start from it. Reading it back would take
    /// far longer than any rerun that a deleted copy saves (journal/eviction.md).
    Root,
    DurableAndAwaited,
    /// Nobody is waiting to read it, and it can be regrown.
    Recomputable,
    /// Deleted, but of a stage that is small for its job, and so likely to be one of its next cuts.
    Promising,
    /// Deleted, but some job counts on it for its next cut. Without this one file, that job must
    /// save another cut, which is usually many times larger.
    Favoured,
    /// It must be made durable first.
    Checkpoint,
}

impl Core {
    pub(crate) fn on_short(&mut self, session: SessionId, bytes: ByteCount) {
        let expires = self.now + SHORTAGE_LIFE;
        self.workers[session].shortage = Shortage { bytes, expires, next_search: self.now };
        self.workers.crowded.insert(session);
    }

    pub(crate) fn make_room(&mut self) {
        while let Some(session) = self.workers.crowded.pop_first() {
            if self.workers.get(session).is_some() {
                self.make_room_on(session);
            }
        }
    }

    pub(crate) fn make_room_on(&mut self, session: SessionId) {
        self.evict_cached(session);
        let is_rested = self.workers[session].shortage.next_search <= self.now;
        if is_rested && self.excess(session, LIVE_SHARE_MAX) > ByteCount::ZERO {
            self.evict_by_cost(session);
        }
    }

    /// What a worker holds, and what its attempts will add to that.
    fn need(&self, session: SessionId) -> ByteCount {
        let worker = &self.workers[session];
        let reserved = worker.attempts.iter().map(|id| self.runs.attempts[id].new_bytes).sum();
        worker.copy_bytes + worker.held_bytes + reserved
    }

    /// The share of a worker's memory that would be taken with `bytes` more, [`Cached`] copies aside.
    pub(crate) fn fullness(&self, session: SessionId, bytes: ByteCount) -> f64 {
        let worker = &self.workers[session];
        let need = self.need(session).saturating_sub(worker.cached.bytes) + bytes;
        need.0 as f64 / worker.info.memory.0.max(1) as f64
    }

    /// How much a worker must free to have its attempts' needs within this share of its memory.
    fn excess(&self, session: SessionId, share: f64) -> ByteCount {
        let worker = &self.workers[session];
        let need = self.need(session);
        let shortage = Some(worker.shortage.bytes).filter(|_| self.now < worker.shortage.expires);
        need.saturating_sub(worker.info.memory.scaled(share)).max(shortage.unwrap_or_default())
    }

    fn evict(&mut self, session: SessionId, file: FileId) {
        self.totals.files_evicted += u64::from(self.graph.is_live(file));
        self.workers[session].shortage.bytes -= footprint(self.graph[file].content.size);
        self.drop_copy(session, file);
    }

    /// The usual case, which looks only at the copies that it drops.
    fn evict_cached(&mut self, session: SessionId) {
        let worker = &self.workers[session];
        if self.now < worker.cached.next_look && self.now >= worker.shortage.expires {
            return;
        }
        let before = worker.cached.footprints.len();
        for looked_at in 0..before {
            let passed_over = looked_at + self.workers[session].cached.footprints.len() - before;
            if passed_over >= PASSED_OVER_MAX && passed_over == looked_at {
                let worker = &mut self.workers[session];
                let pause = FRUITLESS_PAUSE_PER_COPY * worker.copies.len() as u32;
                worker.cached.next_look = self.now + pause;
            }
            if passed_over >= PASSED_OVER_MAX
                || self.excess(session, CACHED_SHARE_MAX) == ByteCount::ZERO
            {
                return;
            }
            let Some(file) = self.workers[session].cached.take_oldest() else { return };
            match self.cost_of_evicting(file) {
                _ if self.graph[file].readers > 0 => {}
                Some(Cost::Root | Cost::Promising) => {
                    self.workers[session].cached.touch(file, self.graph[file].content.size);
                }
                // It keeps its turn, but no longer counts as room.
                None | Some(Cost::Favoured) => {
                    self.workers[session].cached.touch(file, ByteCount::ZERO);
                }
                Some(Cost::Recomputable | Cost::Checkpoint) => {}
                Some(_) => self.evict(session, file),
            }
        }
    }

    fn evict_by_cost(&mut self, session: SessionId) {
        let worker = &self.workers[session];
        let tasks = worker.attempts.iter().map(|id| self.runs.attempts[id].task);
        let in_use: FxHashSet<_> =
            tasks.flat_map(|task| self.graph[task.stage].plan.inputs_of(task.index)).collect();
        let (mut candidates, mut leaving) = (Vec::new(), ByteCount::ZERO);
        for file in worker.copies.iter().filter(|file| !in_use.contains(file)) {
            match self.cost_of_evicting(file) {
                Some(cost) => candidates.push((cost, self.turn_to_go(file, cost), file)),
                None => leaving += footprint(self.graph[file].content.size),
            }
        }
        candidates.sort_unstable();
        let mut spills = Vec::new();
        for (cost, _, file) in candidates {
            // What costs the link a read or a write is given up only when there is no other way.
            let needs_link = matches!(
                cost,
                Cost::DurableAndAwaited | Cost::Promising | Cost::Favoured | Cost::Checkpoint
            );
            let excess = self.excess(session, if needs_link { 1.0 } else { LIVE_SHARE_GOAL });
            if cost == Cost::Checkpoint && excess > leaving {
                leaving += footprint(self.graph[file].content.size);
                spills.push(file);
            } else if cost != Cost::Checkpoint && excess > ByteCount::ZERO {
                self.evict(session, file);
            }
        }
        self.upload(spills, Reason::Rescue);
        if self.excess(session, 1.0) > leaving {
            self.workers[session].held.clone().into_iter().for_each(|task| self.upload_held(task));
        }
        if self.excess(session, LIVE_SHARE_MAX) > ByteCount::ZERO {
            self.workers[session].shortage.next_search = self.now + SEARCH_PAUSE;
        }
    }

    /// Orders copies of equal cost. The oldest goes first; of those that will be read, the one read
    /// last; and of cuts, the largest, since another is then nearly as good.
    fn turn_to_go(&self, file: FileId, cost: Cost) -> u64 {
        match cost {
            Cost::Promising | Cost::Favoured => !self.graph[file.stage].tally.bytes().0,
            _ if self.graph[file].readers > 0 => !file.stage.0,
            _ => file.stage.0,
        }
    }

    /// None while the file is being uploaded.
    fn cost_of_evicting(&self, id: FileId) -> Option<Cost> {
        let (stage, file) = (&self.graph[id.stage], &self.graph[id]);
        let is_root = file.is_durable() && file.holders.len() == 1 && stage.status.dependents > 0;
        Some(if file.is_uploading {
            return None;
        } else if is_root && file.readers == 0 {
            Cost::Root
        } else if !stage.is_live(file) {
            if file.is_durable() || file.holders.len() > 1 {
                Cost::Deleted
            } else if stage.favoured_by > 0 {
                Cost::Favoured
            } else if self.is_promising(stage) {
                Cost::Promising
            } else {
                Cost::Deleted
            }
        } else if !file.is_durable() && !self.graph.is_recomputable(id.stage) {
            Cost::Checkpoint
        } else if file.holders.len() > 1 {
            Cost::Spare
        } else {
            match (file.is_durable(), file.readers > 0) {
                (true, false) => Cost::Durable,
                (true, true) => Cost::DurableAndAwaited,
                (false, false) if !self.is_cheaper_to_save(id) => Cost::Recomputable,
                (false, _) => Cost::Checkpoint,
            }
        })
    }

    /// Whether a stage is far smaller than most of its job's. It need not be finished or whole: its
    /// first files are consumed before its last are made, and a rebuild brings back lost ones.
    fn is_promising(&self, stage: &Stage) -> bool {
        let job = stage.plan.program.as_ref().and_then(|program| self.jobs.open.get(&program.job));
        let share_saved = f64::from(stage.tasks_saved) / f64::from(stage.plan.tasks);
        let most = |job: &Job| job.cutting.stage_bytes().scaled(PROMISING_SHARE_MAX * share_saved);
        job.is_some_and(|job| stage.tally.bytes() < most(job))
    }

    /// Whether a file is far smaller than what it was made from. With memory full, that will have
    /// gone too, and a rebuild would read all of it back to spare the link one small write.
    fn is_cheaper_to_save(&self, id: FileId) -> bool {
        let plan = &self.graph[id.stage].plan;
        let size = |file: FileId| self.graph.file(file).map(|file| file.content.size);
        let read: ByteCount = plan.inputs_of(id.task).filter_map(size).sum();
        let written = self.graph[id].content.size.scaled(f64::from(plan.outputs));
        self.link.failure.is_none() && read > written.scaled(SHRINKAGE_WORTH_SAVING)
    }
}
