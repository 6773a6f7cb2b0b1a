//! The part of the lineage graph that is in the leader's RAM.
//!
//! Stages are loaded from the catalog when first touched, so a new leader starts at once however
//! many files there are. A stage that has lineage is loaded with all its ancestors, so a walk up
//! from any resident stage never leaves RAM.

mod cuts;
mod edge;
mod exposure;
mod fates;
mod stage;
mod width;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::{Index, IndexMut},
};

pub(crate) use cuts::Ancestry;
pub(crate) use edge::{Edge, EdgeSource};
use rustc_hash::FxHashMap;
pub(crate) use stage::{File, Stage};

use crate::{
    ByteCount, FileId, FileRef, Moment, RecipeId, Settings, StageId, TaskId,
    catalog::{Catalog, decode, keys, keys::StagePart},
};

pub(crate) struct Graph {
    stages: FxHashMap<StageId, Box<Stage>>,
    /// Every resident stage, in the order in which the background sweep will visit them.
    rota: VecDeque<StageId>,
    /// The recipes that are quarantined, and why.
    pub(crate) quarantined: BTreeMap<RecipeId, String>,
    bytes_pinned: ByteCount,
    files_loaded: u64,
    /// The first file of each record of fates that has changed since it was last written.
    unsaved_fates: BTreeSet<FileId>,
    pub(crate) settings: Settings,
}

impl Graph {
    pub(crate) fn new(settings: Settings, quarantined: BTreeMap<RecipeId, String>) -> Self {
        let (stages, rota, unsaved_fates) = Default::default();
        Self {
            stages,
            rota,
            quarantined,
            bytes_pinned: ByteCount::ZERO,
            files_loaded: 0,
            unsaved_fates,
            settings,
        }
    }

    pub(crate) fn stage(&self, id: StageId) -> Option<&Stage> {
        self.stages.get(&id).map(Box::as_ref)
    }

    pub(crate) fn stage_mut(&mut self, id: StageId) -> Option<&mut Stage> {
        self.stages.get_mut(&id).map(Box::as_mut)
    }

    pub(crate) fn stage_ids(&self) -> Vec<StageId> {
        self.stages.keys().copied().collect()
    }

    /// The resident stages, in no order.
    pub(crate) fn stages(&self) -> impl ExactSizeIterator<Item = &Stage> {
        self.stages.values().map(Box::as_ref)
    }

    /// The file, if it is saved and its stage is resident.
    pub(crate) fn file(&self, id: FileId) -> Option<&File> {
        self.stage(id.stage)?.file(id)
    }

    pub(crate) fn file_ref(&self, id: FileId) -> FileRef {
        FileRef { id, content: self[id].content }
    }

    /// Whether `copy` has the bytes that were committed for its id (rule 5).
    pub(crate) fn is_committed(&self, copy: &FileRef) -> bool {
        self.file(copy.id).is_some_and(|file| file.content == copy.content)
    }

    pub(crate) fn is_saved(&self, task: TaskId) -> bool {
        self.stage(task.stage).is_some_and(|stage| stage.task(task.index).is_some())
    }

    pub(crate) fn is_live(&self, id: FileId) -> bool {
        self.stage(id.stage).is_some_and(|stage| stage.file(id).is_some_and(|f| stage.is_live(f)))
    }

    /// The one way to change a file, which keeps the totals and the catalog right.
    pub(crate) fn update<T>(&mut self, id: FileId, change: impl FnOnce(&mut File) -> T) -> T {
        let stage = self.stages.get_mut(&id.stage).expect("only resident files change");
        self.bytes_pinned -= stage.tally.bytes_pinned();
        let result = stage.update(id, |file| {
            let before = (file.is_named, file.is_durable());
            let result = change(file);
            if before != (file.is_named, file.is_durable()) {
                self.unsaved_fates.insert(fates::first_in_record(id));
            }
            result
        });
        self.bytes_pinned += stage.tally.bytes_pinned();
        result
    }

    /// The size of all files that are waited for and only in memory.
    pub(crate) fn bytes_pinned(&self) -> ByteCount {
        self.bytes_pinned
    }

    /// How many files have been read from the catalog so far, as a measure of that work.
    pub(crate) fn files_loaded(&self) -> u64 {
        self.files_loaded
    }

    /// Makes a stage resident. False if there is no such stage, or it has been collected.
    pub(crate) fn load(&mut self, catalog: &Catalog, id: StageId, now: Moment) -> bool {
        if self.stages.contains_key(&id) {
            return true;
        }
        let mut loaded = BTreeMap::new();
        let mut wanted = vec![id];
        while let Some(id) = wanted.pop() {
            if self.stages.contains_key(&id) || loaded.contains_key(&id) {
                continue;
            }
            let Some(stage) = read_stage(catalog, id, now) else { continue };
            if stage.status.has_lineage {
                wanted.extend(stage.plan.parents());
            }
            self.files_loaded += 1 + stage.tally.files;
            loaded.insert(id, stage);
        }
        loaded.into_values().for_each(|stage| self.insert(stage));
        self.stages.contains_key(&id)
    }

    /// Adds a stage whose parents are resident, or that has no lineage.
    pub(crate) fn insert(&mut self, mut stage: Stage) {
        if stage.status.has_lineage {
            let mut parents = stage.plan.parents();
            parents.iter().for_each(|&parent| self[parent].resident_dependents += 1);
            parents.retain(|&parent| self[parent].is_exposed());
            stage.exposed_parents = parents;
        }
        self.rota.push_back(stage.id);
        self.stages.insert(stage.id, Box::new(stage));
    }

    /// Ends a stage's hold on its parents, and gives them.
    pub(crate) fn release_lineage(&mut self, id: StageId) -> Vec<StageId> {
        let stage = &mut self[id];
        stage.status.has_lineage = false;
        stage.exposed_parents = Vec::new();
        let parents = stage.plan.parents();
        for &parent in &parents {
            self[parent].resident_dependents -= 1;
            self[parent].status.dependents -= 1;
        }
        parents
    }

    /// Takes a stage out of RAM.
    pub(crate) fn unload(&mut self, id: StageId) {
        let stage = self.stages.remove(&id).expect("only resident stages are unloaded");
        assert_eq!(stage.resident_dependents, 0, "stage {id} left RAM before its dependents");
        self.bytes_pinned -= stage.tally.bytes_pinned();
        if stage.status.has_lineage {
            stage.plan.parents().into_iter().for_each(|id| self[id].resident_dependents -= 1);
        }
    }

    /// The next `count` stages for the background sweep. Each that stays resident must be handed
    /// back with [`Self::visit_again`].
    pub(crate) fn next_to_visit(&mut self, count: usize) -> Vec<StageId> {
        let visited = self.rota.drain(..count.min(self.rota.len()));
        visited.filter(|id| self.stages.contains_key(id)).collect()
    }

    pub(crate) fn visit_again(&mut self, id: StageId) {
        self.rota.push_back(id);
    }
}

fn read_stage(catalog: &Catalog, id: StageId, now: Moment) -> Option<Stage> {
    // Each copy of a collected stage that a worker reports comes here, and a scan would step over
    // all of the stage's deleted records every time.
    catalog.get(&keys::status(id))?;
    let entries = catalog.scan_all(&keys::stage(id));
    let [(_, plan), (_, status), ..] = &entries[..] else { return None };
    let mut stage = Stage::new(id, decode(plan), decode(status), now);
    for (key, value) in &entries {
        match StagePart::of(key) {
            StagePart::Plan | StagePart::Status => {}
            StagePart::Task { index } => stage.save_task(index, &decode(value)),
            StagePart::Fates { task, output } => {
                fates::restore(&mut stage, FileId { stage: id, task, output }, decode(value));
            }
        }
    }
    Some(stage)
}

impl Index<StageId> for Graph {
    type Output = Stage;

    #[track_caller]
    fn index(&self, id: StageId) -> &Stage {
        self.stage(id).expect("the stage is resident")
    }
}

impl IndexMut<StageId> for Graph {
    #[track_caller]
    fn index_mut(&mut self, id: StageId) -> &mut Stage {
        self.stage_mut(id).expect("the stage is resident")
    }
}

impl Index<FileId> for Graph {
    type Output = File;

    #[track_caller]
    fn index(&self, id: FileId) -> &File {
        self.file(id).expect("the file is saved and resident")
    }
}
