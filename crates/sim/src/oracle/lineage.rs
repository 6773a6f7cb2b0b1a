//! The oracle's own model of lineage and exposure, written from the documents' definitions and from
//! what really ran. It shares no arithmetic with the core.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use regrow_core::{ByteCount, Content, FileId, Keep, Mapping, Naming, StageId, TaskId};
use rustc_hash::FxHashMap;

use crate::Behaviour;

pub(super) struct Lineage {
    pub(super) stages: FxHashMap<StageId, Stage>,
    pub(super) budget_slots: u32,
}

pub(super) struct Stage {
    /// An upload has none.
    pub(super) behaviour: Option<Behaviour>,
    pub(super) outputs: u32,
    /// The most that one of its tasks writes.
    pub(super) task_bytes_max: ByteCount,
    pub(super) inputs: Vec<(Rows, Mapping)>,
    pub(super) naming: Naming,
    pub(super) keep: Keep,
    /// The run time and outputs of each task that is saved.
    pub(super) saved: Vec<Option<(Duration, Vec<Content>)>>,
    pub(super) durable: BTreeSet<FileId>,
    /// From when to when each first run went.
    runs: Vec<(Duration, Duration)>,
    width: u32,
    longest: Duration,
    total: Duration,
}

/// The files of one input.
pub(super) enum Rows {
    Stage(StageId),
    Files(Vec<FileId>),
}

impl Stage {
    /// A stage with no program, inputs or names.
    pub(super) fn new(tasks: u32, outputs: u32) -> Self {
        Self {
            behaviour: None,
            outputs,
            task_bytes_max: ByteCount::ZERO,
            inputs: Vec::new(),
            naming: Naming::Unnamed,
            keep: Keep::Forever,
            saved: vec![None; tasks as usize],
            durable: BTreeSet::new(),
            runs: Vec::new(),
            width: 1,
            longest: Duration::ZERO,
            total: Duration::ZERO,
        }
    }

    pub(super) fn note_run(&mut self, start: Duration, end: Duration) {
        self.runs.push((start, end));
        let overlapping = self.runs.iter().filter(|run| run.0 < end && start < run.1);
        let running_at = |at| self.runs.iter().filter(|run| run.0 <= at && at < run.1).count();
        if overlapping.clone().count() as u32 > self.width {
            let most = overlapping.map(|run| running_at(run.0.max(start))).max().unwrap_or(0);
            self.width = self.width.max(most as u32).min(self.saved.len() as u32);
        }
    }

    pub(super) fn save(&mut self, task: TaskId, run_time: Duration, outputs: Vec<Content>) {
        assert_eq!(outputs.len(), self.outputs as usize, "task {task} was saved in part");
        let earlier = self.saved[task.index as usize].replace((run_time, outputs));
        assert!(earlier.is_none(), "task {task} was saved twice");
        (self.longest, self.total) = (self.longest.max(run_time), self.total + run_time);
    }

    pub(super) fn path(&self, FileId { task, output, .. }: FileId) -> Option<String> {
        Some(match &self.naming {
            Naming::Unnamed => return None,
            Naming::Folder(folder) if self.outputs == 1 => format!("{folder}/part-{task:05}"),
            Naming::Folder(folder) => format!("{folder}/part-{task:05}-{output:05}"),
            Naming::Paths(paths) => paths[(task * self.outputs + output) as usize].to_string(),
        })
    }
}

impl Lineage {
    pub(super) fn stage_mut(&mut self, id: StageId) -> &mut Stage {
        self.stages.get_mut(&id).unwrap_or_else(|| panic!("nobody was told of stage {id}"))
    }

    /// A file's bytes, if it is saved.
    pub(super) fn content(&self, file: FileId) -> Option<Content> {
        let (_, outputs) = self.stages.get(&file.stage)?.saved.get(file.task as usize)?.as_ref()?;
        outputs.get(file.output as usize).copied()
    }

    pub(super) fn is_durable(&self, file: FileId) -> bool {
        self.stages[&file.stage].durable.contains(&file)
    }

    /// The files that a task must read, in order.
    pub(super) fn inputs(&self, task: TaskId) -> Vec<FileId> {
        let stage = &self.stages[&task.stage];
        let (index, tasks) = (task.index as usize, stage.saved.len());
        let mut files = Vec::new();
        for (rows, mapping) in &stage.inputs {
            let (count, columns) = match rows {
                Rows::Stage(id) => (self.stages[id].saved.len(), self.stages[id].outputs),
                Rows::Files(files) => (files.len(), 1),
            };
            let (read_rows, read_columns) = match (mapping, rows) {
                (Mapping::OneToOne, _) => ((index..index + 1).step_by(1), 0..columns),
                (Mapping::Gather, _) => {
                    ((index * count / tasks..(index + 1) * count / tasks).step_by(1), 0..columns)
                }
                (Mapping::Shuffle, Rows::Stage(_)) => {
                    ((0..count).step_by(1), task.index..task.index + 1)
                }
                (Mapping::Shuffle, Rows::Files(_)) => ((index..count).step_by(tasks), 0..1),
                (Mapping::Broadcast, _) => ((0..count).step_by(1), 0..columns),
            };
            for row in read_rows {
                files.extend(read_columns.clone().map(|output| match rows {
                    Rows::Stage(stage) => FileId { stage: *stage, task: row as u32, output },
                    Rows::Files(files) => files[row],
                }));
            }
        }
        files
    }

    /// The tasks that would have to run to get `files`, if only those that pass `survives` were left.
    pub(super) fn needed(
        &self,
        mut files: Vec<FileId>,
        survives: impl Fn(FileId) -> bool,
    ) -> BTreeSet<TaskId> {
        let mut needed = BTreeSet::new();
        while let Some(file) = files.pop() {
            if !survives(file) && needed.insert(file.maker()) {
                files.extend(self.inputs(file.maker()));
            }
        }
        needed
    }

    /// The tasks that would have to run to get a file, if all memory were lost.
    pub(super) fn needed_for(&self, file: FileId) -> BTreeSet<TaskId> {
        self.needed(vec![file], |file| self.is_durable(file))
    }

    pub(super) fn behaviour(&self, task: TaskId) -> Option<Behaviour> {
        self.stages[&task.stage].behaviour
    }

    pub(super) fn exposure(&self, needed: &BTreeSet<TaskId>) -> Duration {
        let mut by_stage: BTreeMap<StageId, (Duration, Duration)> = BTreeMap::new();
        for task in needed {
            let saved = self.stages[&task.stage].saved[task.index as usize].as_ref();
            let (run_time, _) =
                saved.unwrap_or_else(|| panic!("task {task} is needed but unsaved"));
            let (longest, total) = by_stage.entry(task.stage).or_default();
            (*longest, *total) = ((*longest).max(*run_time), *total + *run_time);
        }
        let charge = |(id, (longest, total))| self.charge(&self.stages[&id], longest, total);
        by_stage.into_iter().map(charge).sum()
    }

    /// No file of the stage has more exposure than this, which is quicker to work out.
    pub(super) fn exposure_bound(&self, id: StageId) -> Duration {
        let (mut bound, mut to_visit) = (Duration::ZERO, BTreeSet::from([id]));
        while let Some(id) = to_visit.pop_last() {
            let stage = &self.stages[&id];
            if stage.durable.len() == stage.saved.len() * stage.outputs as usize {
                continue;
            }
            bound += self.charge(stage, stage.longest, stage.total);
            for (rows, _) in &stage.inputs {
                match rows {
                    Rows::Stage(parent) => to_visit.extend([parent]),
                    Rows::Files(files) => to_visit.extend(files.iter().map(|file| file.stage)),
                }
            }
        }
        bound
    }

    fn charge(&self, stage: &Stage, longest: Duration, total: Duration) -> Duration {
        longest.max(total / stage.width.min(self.budget_slots))
    }
}
