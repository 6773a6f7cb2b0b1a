//! The collector: frees the records, checkpoints and copies that nothing needs any more (rule 3).
//!
//! Each stage counts the stages whose lineage crosses it. A stage lets go of its parents when none
//! of its tasks can have to run again, and is collected when nothing reads or names it. Either may
//! free its parents in turn, so the work is done a bounded amount at a time.

use std::{collections::BTreeSet, mem, time::Duration};

use super::Core;
use crate::{
    Command, FileId, Moment, ObjectId, StageId,
    catalog::{Catalog, keys},
};

/// About how many files one batch collects at most.
const FILES_PER_BATCH: u64 = 4096;
/// Each step in freeing some of a stage's checkpoints searches all of it, so there are only so many.
const STEPS_MAX: u64 = 256;
/// How many resident stages each tick looks at.
const STAGES_PER_TICK: usize = 512;
/// How long a stage that could leave RAM stays there, in case it is asked for again.
const IDLE_STAGE_LIFE: Duration = Duration::from_secs(10);
/// How often durable storage is searched for orphans, and how soon after one may have been left.
const ORPHAN_SEARCH_INTERVAL: Duration = Duration::from_secs(600);
const ORPHAN_SEARCH_DELAY: Duration = Duration::from_secs(15);
const DELETIONS_PER_COMMAND: usize = 1000;

pub(super) struct Collector {
    to_review: BTreeSet<StageId>,
    /// Those of them that are marked in the catalog, so that a new leader would review them too.
    marked: BTreeSet<StageId>,
    to_delete: Vec<ObjectId>,
    next_orphan_search: Moment,
}

impl Collector {
    pub(super) fn recover(catalog: &Catalog, now: Moment) -> Self {
        let marks = catalog.scan(&keys::review(StageId(0)).table(), None, usize::MAX);
        let marked: BTreeSet<_> = marks.into_iter().map(|(_, stage)| stage).collect();
        let next_orphan_search = now + ORPHAN_SEARCH_DELAY;
        Self { to_review: marked.clone(), marked, to_delete: Vec::new(), next_orphan_search }
    }

    /// Something has changed that may leave part of a stage unneeded.
    pub(super) fn review(&mut self, stage: StageId) {
        self.to_review.insert(stage);
    }

    pub(super) fn is_behind(&self) -> bool {
        !self.to_review.is_empty()
    }

    pub(super) fn delete_object(&mut self, object: ObjectId) {
        self.to_delete.push(object);
    }

    /// An upload that was given up may yet complete, after its object has been deleted.
    pub(super) fn suspect_orphans(&mut self, now: Moment) {
        self.next_orphan_search = self.next_orphan_search.min(now + ORPHAN_SEARCH_DELAY);
    }
}

impl Core {
    pub(super) fn collect_garbage(&mut self) {
        let mut files = 0;
        while files < FILES_PER_BATCH
            && let Some(stage) = self.collector.to_review.pop_last()
        {
            if self.collector.marked.remove(&stage) {
                self.catalog.delete(keys::review(stage));
            }
            if self.load(stage) {
                files += self.review(stage);
            }
        }
    }

    /// Gives the number of files that it had to visit.
    fn review(&mut self, id: StageId) -> u64 {
        if self.graph[id].status.has_lineage && !self.graph[id].needs_lineage() {
            let reruns: Vec<_> = self.runs.of_stage(id).map(|(&task, _)| task).collect();
            reruns.into_iter().for_each(|task| self.remove_run(task));
            for parent in self.graph.release_lineage(id) {
                self.save_status(parent);
                self.collector.review(parent);
            }
            self.save_status(id);
        }
        let stage = &self.graph[id];
        if !stage.is_needed() {
            self.collect(id)
        } else if !stage.is_wholly_needed() && stage.tally.durable_not_named() > 0 {
            self.release_dead_checkpoints(id)
        } else {
            1
        }
    }

    /// Takes a step towards that. Gives the number of files that it had to visit.
    fn release_dead_checkpoints(&mut self, id: StageId) -> u64 {
        let stage = &self.graph[id];
        let (files, step) = (stage.tally.files, FILES_PER_BATCH.max(stage.tally.files / STEPS_MAX));
        let dead = stage.files().filter(|(_, file)| file.is_durable() && !stage.is_live(file));
        let dead: Vec<_> = dead.map(|(file, _)| file).take(step as usize).collect();
        if dead.len() as u64 == step {
            self.collector.review(id);
        }
        dead.into_iter().for_each(|file| self.release_checkpoint(file));
        files
    }

    /// Collects a stage, or its last tasks if it is large. Nothing can ask for any of it again, so
    /// a new leader may find it with tasks missing. Gives the number of files that it collected.
    fn collect(&mut self, id: StageId) -> u64 {
        let mut files = 1;
        while let Some(task) = self.graph[id].last_saved_task() {
            if files > FILES_PER_BATCH {
                self.collector.review(id);
                return files;
            }
            for file in (0..self.graph[id].plan.outputs).map(|output| task.output(output)) {
                self.drop_all_copies(file);
                self.release_checkpoint(file);
                files += 1;
            }
            self.graph.delete_task(&mut self.catalog, task);
        }
        if let Some(program) = &self.graph[id].plan.program {
            self.count_stages(program.recipe, -1);
        }
        self.catalog.delete(keys::plan(id));
        self.catalog.delete(keys::status(id));
        self.graph.unload(id);
        files
    }

    /// Frees the checkpoint of a file that has lost its path, if that was all that it was kept for.
    /// The review would too, but only by a search of the whole stage for each page of a removal.
    pub(super) fn on_removed(&mut self, file: FileId) {
        if !self.graph[file.stage].is_wholly_needed() && !self.graph.is_live(file) {
            self.release_checkpoint(file);
        }
        self.collector.review(file.stage);
    }

    fn release_checkpoint(&mut self, file: FileId) {
        let Some(checkpoint) = self.graph.update(file, |file| file.checkpoint.take()) else {
            return;
        };
        if self.catalog.count_checkpoints(checkpoint.object, -1) == 0 {
            self.collector.delete_object(checkpoint.object);
        }
    }

    /// Logs what is left to review, and asks for the deletions. As commands they wait for the log,
    /// so no bytes go before the records that point to them.
    pub(super) fn send_deletions(&mut self) {
        for &stage in &self.collector.to_review {
            if self.collector.marked.insert(stage) {
                self.catalog.put(keys::review(stage), &stage);
            }
        }
        for objects in mem::take(&mut self.collector.to_delete).chunks(DELETIONS_PER_COMMAND) {
            match self.workers.any() {
                Some(session) => self.command(session, Command::DeleteObjects(objects.to_vec())),
                None => self.collector.suspect_orphans(self.now),
            }
        }
    }

    /// An object that is not recorded, ticketed or being written for this leader never will be
    /// recorded, since only the leader that asked for an upload hears how it went.
    pub(super) fn delete_orphans(&mut self, objects: Vec<ObjectId>) {
        for object in objects {
            if object.epoch <= self.epoch
                && !self.link.is_writing(object)
                && !self.catalog.has_object(object)
                && self.catalog.get(&keys::ticket(object)).is_none()
            {
                self.collector.delete_object(object);
            }
        }
    }

    /// The background work that no event sets off. It visits the resident stages in turn.
    pub(super) fn sweep(&mut self) {
        self.graph.save_fates(&mut self.catalog);
        for id in self.graph.next_to_visit(STAGES_PER_TICK) {
            let stage = &self.graph[id];
            if stage.is_idle()
                && self.now - stage.changed_at > IDLE_STAGE_LIFE
                && self.runs.of_stage(id).next().is_none()
            {
                self.graph.unload(id);
                continue;
            }
            self.graph.visit_again(id);
            self.rescue(id);
            self.offer_to_spare_bandwidth(id);
        }
        if self.collector.next_orphan_search <= self.now
            && let Some(session) = self.workers.any()
        {
            self.collector.next_orphan_search = self.now + ORPHAN_SEARCH_INTERVAL;
            self.command(session, Command::ListObjects);
        }
    }
}
