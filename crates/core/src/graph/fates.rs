//! Keeps the catalog's [`Fates`] in step with the resident files.
//!
//! A task's outputs are mostly checkpointed together and removed together, and the store's cost is
//! by the key. So neighbours share a record, which is written once for a batch of changes.

use super::{Graph, Stage};
use crate::{
    FileId, Naming, TaskId,
    catalog::{Catalog, FATES_PER_RECORD, Fate, Fates, keys},
};

/// The first of the files that share a record with this one.
pub(super) fn first_in_record(file: FileId) -> FileId {
    FileId { output: file.output - file.output % FATES_PER_RECORD, ..file }
}

/// None if nothing has become of any of the files, in which case they have no record.
fn fates_from(stage: &Stage, first: FileId) -> Option<Fates> {
    let has_paths = stage.plan.naming != Naming::Unnamed;
    let outputs = first.output..first.output + FATES_PER_RECORD;
    let files = outputs.map_while(|output| stage.file(FileId { output, ..first }));
    let fates = files.map(|file| Fate {
        is_removed: has_paths && !file.is_named,
        checkpoint: file.checkpoint.as_deref().copied(),
    });
    let fates: Fates = fates.collect();
    fates.iter().any(|fate| fate.is_removed || fate.checkpoint.is_some()).then_some(fates)
}

/// Gives a stage that is being loaded the fates in the record of `first`.
pub(super) fn restore(stage: &mut Stage, first: FileId, fates: Fates) {
    for (output, fate) in (first.output..).zip(fates) {
        stage.update(FileId { output, ..first }, |file| {
            file.is_named &= !fate.is_removed;
            file.checkpoint = fate.checkpoint.map(Box::new);
        });
    }
}

impl Graph {
    /// Writes every record that has changed. It must precede the end of a batch, and any unloading.
    pub(crate) fn save_fates(&mut self, catalog: &mut Catalog) {
        for first in std::mem::take(&mut self.unsaved_fates) {
            match fates_from(&self[first.stage], first) {
                Some(fates) => catalog.put(keys::fates(first), &fates),
                None => catalog.delete(keys::fates(first)),
            }
        }
    }

    /// Forgets the last saved task of a stage that is being collected, and deletes its records.
    /// Its files have no copies and no checkpoints left.
    pub(crate) fn delete_task(&mut self, catalog: &mut Catalog, task: TaskId) {
        let stage = self.stages.get_mut(&task.stage).expect("only resident stages are collected");
        for output in (0..stage.plan.outputs).step_by(FATES_PER_RECORD as usize) {
            let first = task.output(output);
            if self.unsaved_fates.remove(&first) || fates_from(stage, first).is_some() {
                catalog.delete(keys::fates(first));
            }
        }
        catalog.delete(keys::task(task));
        stage.forget_tasks_from(task.index);
    }
}
