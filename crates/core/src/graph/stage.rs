//! A stage in the leader's RAM: its records, where its files are, and running totals over them.

use std::{sync::Arc, time::Duration};

use smallvec::SmallVec;

use super::width::Spans;
use crate::{
    ByteCount, Checkpoint, Content, ContentHash, FileId, Moment, Naming, SessionId, StageId,
    TaskId,
    catalog::{StagePlan, StageStatus, TaskRecord},
};

pub(crate) struct Stage {
    pub(crate) id: StageId,
    pub(crate) plan: Arc<StagePlan>,
    pub(crate) status: StageStatus,
    tasks: Vec<Option<SavedTask>>,
    pub(crate) tasks_saved: u32,
    pub(crate) tally: Tally,
    run_time_max: Duration,
    run_time_sum: Duration,
    /// The parents that were exposed when it was loaded. No other can ever add to its exposure.
    pub(super) exposed_parents: Vec<StageId>,
    /// How many of its dependents are in RAM. It stays while any is.
    pub(super) resident_dependents: u32,
    /// The open stages that read all of it.
    pub(crate) consumers: Vec<StageId>,
    /// While it is open: how many inputs of each task are not saved yet.
    pub(crate) unsaved_inputs: Vec<u32>,
    pub(crate) spans: Spans,
    /// How many jobs count on it as their next cut, and so want it kept in memory.
    pub(crate) favoured_by: u32,
    /// When it was loaded, or last saved a task.
    pub(crate) changed_at: Moment,
}

pub(crate) struct SavedTask {
    pub(crate) run_time: Duration,
    pub(crate) runtime: Option<ContentHash>,
    pub(crate) files: Box<[File]>,
}

/// A saved file.
pub(crate) struct File {
    pub(crate) content: Content,
    pub(crate) checkpoint: Option<Box<Checkpoint>>,
    /// The workers that hold a copy.
    pub(crate) holders: SmallVec<[SessionId; 1]>,
    /// How many unsaved tasks, reruns and clients are waiting to read it.
    pub(crate) readers: u32,
    pub(crate) is_named: bool,
    pub(crate) is_uploading: bool,
    /// Whether a task is done with it. A client's read does not consume it.
    pub(crate) is_consumed: bool,
}

impl File {
    pub(crate) fn is_durable(&self) -> bool {
        self.checkpoint.is_some()
    }

    /// Whether it can be read without running anything.
    pub(crate) fn is_available(&self) -> bool {
        self.is_durable() || !self.holders.is_empty()
    }

    /// Whether an upload of it could start now, and would be of use.
    pub(crate) fn can_upload(&self) -> bool {
        !self.is_durable() && !self.is_uploading && !self.holders.is_empty()
    }
}

/// Counts of a stage's saved files, so that no decision about a stage has to visit them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tally {
    pub(crate) files: u64,
    pub(crate) durable: u64,
    pub(crate) in_memory: u64,
    pub(crate) available: u64,
    pub(crate) named: u64,
    pub(crate) named_not_durable: u64,
    /// Named or waited for, and neither durable nor in memory.
    wanted_not_available: u64,
    /// Waited for, or being uploaded.
    pub(crate) in_use: u64,
    bytes: u64,
    bytes_not_durable: u64,
    /// Only in memory, and waited for, so that only a checkpoint could free them.
    bytes_pinned: u64,
}

impl Tally {
    /// Adds a file to the counts if `sign` is 1, and takes it out if it is -1.
    fn count(&mut self, file: &File, sign: i64) {
        let add = |total: &mut u64, amount: u64, applies: bool| {
            if applies {
                *total = total.wrapping_add(amount.wrapping_mul(sign as u64));
            }
        };
        let (durable, in_memory) = (file.is_durable(), !file.holders.is_empty());
        add(&mut self.files, 1, true);
        add(&mut self.durable, 1, durable);
        add(&mut self.in_memory, 1, in_memory);
        add(&mut self.available, 1, durable || in_memory);
        add(&mut self.named, 1, file.is_named);
        add(&mut self.named_not_durable, 1, file.is_named && !durable);
        let is_wanted = file.is_named || file.readers > 0;
        add(&mut self.wanted_not_available, 1, is_wanted && !durable && !in_memory);
        add(&mut self.in_use, 1, file.readers > 0 || file.is_uploading);
        let size = file.content.size.0;
        add(&mut self.bytes, size, true);
        add(&mut self.bytes_not_durable, size, !durable);
        add(&mut self.bytes_pinned, size, file.readers > 0 && in_memory && !durable);
    }

    pub(crate) fn bytes(&self) -> ByteCount {
        ByteCount(self.bytes)
    }

    pub(crate) fn bytes_not_durable(&self) -> ByteCount {
        ByteCount(self.bytes_not_durable)
    }

    pub(super) fn bytes_pinned(&self) -> ByteCount {
        ByteCount(self.bytes_pinned)
    }

    pub(crate) fn durable_not_named(&self) -> u64 {
        self.durable - (self.named - self.named_not_durable)
    }
}

impl Stage {
    pub(crate) fn new(id: StageId, plan: StagePlan, status: StageStatus, now: Moment) -> Self {
        Self {
            id,
            tasks: (0..plan.tasks).map(|_| None).collect(),
            plan: Arc::new(plan),
            status,
            tasks_saved: 0,
            tally: Tally::default(),
            run_time_max: Duration::ZERO,
            run_time_sum: Duration::ZERO,
            exposed_parents: Vec::new(),
            resident_dependents: 0,
            consumers: Vec::new(),
            unsaved_inputs: Vec::new(),
            spans: Spans::default(),
            favoured_by: 0,
            changed_at: now,
        }
    }

    pub(crate) fn task(&self, index: u32) -> Option<&SavedTask> {
        self.tasks.get(index as usize)?.as_ref()
    }

    pub(crate) fn file(&self, id: FileId) -> Option<&File> {
        self.task(id.task)?.files.get(id.output as usize)
    }

    /// Its saved files.
    pub(crate) fn files(&self) -> impl Iterator<Item = (FileId, &File)> {
        self.files_from(0)
    }

    /// The saved files of task `first` and those after it.
    pub(crate) fn files_from(&self, first: u32) -> impl Iterator<Item = (FileId, &File)> {
        let (stage, tasks) = (self.id, self.tasks.get(first as usize..).unwrap_or_default());
        let saved = (first..).zip(tasks).filter_map(|(task, saved)| Some((task, saved.as_ref()?)));
        saved.flat_map(move |(task, saved)| {
            (0..)
                .zip(&saved.files)
                .map(move |(output, file)| (FileId { stage, task, output }, file))
        })
    }

    /// The ids of those of its saved files that pass `test`.
    pub(crate) fn files_where(&self, test: impl Fn(&File) -> bool) -> Vec<FileId> {
        self.files().filter(|(_, file)| test(file)).map(|(id, _)| id).collect()
    }

    pub(crate) fn save_task(&mut self, index: u32, record: &TaskRecord) {
        let is_named = self.plan.naming != Naming::Unnamed;
        let file = |&content| File {
            content,
            checkpoint: None,
            holders: SmallVec::new(),
            readers: 0,
            is_named,
            is_uploading: false,
            is_consumed: false,
        };
        let files: Box<[File]> = record.outputs.iter().map(file).collect();
        files.iter().for_each(|file| self.tally.count(file, 1));
        let saved = SavedTask { run_time: record.run_time, runtime: record.runtime, files };
        let earlier = self.tasks[index as usize].replace(saved);
        assert!(earlier.is_none(), "task {}.{index} was saved twice", self.id);
        self.tasks_saved += 1;
        self.run_time_max = self.run_time_max.max(record.run_time);
        self.run_time_sum = self.run_time_sum.saturating_add(record.run_time);
    }

    pub(crate) fn last_saved_task(&self) -> Option<TaskId> {
        let index = self.tasks.iter().rposition(Option::is_some)? as u32;
        Some(TaskId { stage: self.id, index })
    }

    /// They still count in `tasks_saved`, which its job reports.
    pub(super) fn forget_tasks_from(&mut self, index: u32) {
        for task in self.tasks.drain(index as usize..).flatten() {
            task.files.iter().for_each(|file| self.tally.count(file, -1));
        }
    }

    pub(super) fn update<T>(&mut self, id: FileId, change: impl FnOnce(&mut File) -> T) -> T {
        let task = self.tasks[id.task as usize].as_mut().expect("only saved files change");
        let file = &mut task.files[id.output as usize];
        self.tally.count(file, -1);
        let result = change(file);
        self.tally.count(file, 1);
        result
    }

    /// Whether anyone may still ask for this file of the stage, other than to rebuild a descendant.
    pub(crate) fn is_live(&self, file: &File) -> bool {
        file.is_named || file.readers > 0 || self.status.is_held_by_job
    }

    /// How many of its live files could be read only after a rebuild.
    pub(crate) fn files_lost(&self) -> u64 {
        match self.status.is_held_by_job {
            true => self.tally.files - self.tally.available,
            false => self.tally.wanted_not_available,
        }
    }

    /// Whether it can add to a descendant's exposure, now or later.
    pub(crate) fn is_exposed(&self) -> bool {
        self.status.has_lineage && (self.status.is_open || self.tally.durable < self.tally.files)
    }

    /// Whether a checkpoint of all of it could be made now, from memory.
    pub(crate) fn can_be_cut(&self) -> bool {
        !self.status.is_open && self.tally.available == self.tally.files
    }

    /// Its charge if all its saved tasks were needed.
    pub(crate) fn full_charge(&self, budget_slots: u32) -> Duration {
        self.charge(self.run_time_max, self.run_time_sum, budget_slots)
    }

    /// Its charge for needed tasks whose run times have this maximum and this sum.
    pub(super) fn charge(&self, longest: Duration, sum: Duration, budget_slots: u32) -> Duration {
        longest.max(sum / self.status.width.min(budget_slots).max(1))
    }

    /// Whether rule 3 still calls for its records.
    pub(crate) fn is_needed(&self) -> bool {
        self.is_wholly_needed() || self.tally.named > 0
    }

    /// Whether even those of its files that have no path may be asked for.
    pub(crate) fn is_wholly_needed(&self) -> bool {
        self.status.is_open || self.status.is_held_by_job || self.status.dependents > 0
    }

    /// Whether any of its tasks may yet have to run.
    pub(crate) fn needs_lineage(&self) -> bool {
        self.status.is_open
            || self.tally.named_not_durable > 0
            || (self.is_wholly_needed() && self.tally.durable < self.tally.files)
    }

    /// Whether the catalog says all that there is to know of it, so that it can leave RAM.
    pub(crate) fn is_idle(&self) -> bool {
        let is_used = self.tally.in_memory + self.tally.in_use > 0;
        let is_referred_to = self.resident_dependents + self.favoured_by > 0;
        !(self.status.is_open || self.status.is_held_by_job || is_used || is_referred_to)
    }
}
