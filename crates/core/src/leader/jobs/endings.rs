//! The end of a job: the paths that it does not keep are removed, and only then is it seen to end.
//!
//! There may be millions, so they go a bounded number at a time. How the job ended is logged
//! first, and a new leader carries on from there.

use std::collections::BTreeMap;

use super::life::RECORD_LIFE;
use crate::{
    FileId, JobId, Keep, RequestId, Response, StageId,
    catalog::{JobRecord, keys},
    leader::Core,
};

/// With the longest paths, these are 4 MiB of writes.
const PATHS_PER_BATCH: usize = 4096;

/// The jobs that run nothing any more, and still have paths to remove.
pub(crate) type Endings = BTreeMap<JobId, Ending>;

pub(crate) struct Ending {
    record: JobRecord,
    /// The files that had a path when the job stopped.
    named: Vec<FileId>,
    pub(crate) watchers: Vec<RequestId>,
}

impl Core {
    /// Lets go of the stages of a job whose record says how it ended.
    pub(crate) fn begin_ending(&mut self, record: JobRecord, watchers: Vec<RequestId>) {
        let named: Vec<_> = record.stages.iter().flat_map(|it| self.release_stage(it.id)).collect();
        let mut ending = Ending { record, named, watchers };
        if ending.named.len() <= PATHS_PER_BATCH {
            self.remove_paths(std::mem::take(&mut ending.named));
            return self.finish_ending(ending);
        }
        self.catalog.put(keys::job(ending.record.id), &ending.record);
        self.jobs.endings.insert(ending.record.id, ending);
    }

    pub(crate) fn continue_endings(&mut self) {
        let Some((id, mut ending)) = self.jobs.endings.pop_first() else { return };
        let next = ending.named.split_off(ending.named.len().saturating_sub(PATHS_PER_BATCH));
        self.remove_paths(next);
        if ending.named.is_empty() {
            self.finish_ending(ending);
        } else {
            self.jobs.endings.insert(id, ending);
        }
    }

    /// Deletes a stage's outputs unless they are kept forever, but for their paths. Gives the files
    /// that have one.
    fn release_stage(&mut self, id: StageId) -> Vec<FileId> {
        if !self.load(id) || self.graph[id].plan.keep == Keep::Forever {
            return Vec::new();
        }
        self.graph[id].status.is_held_by_job = false;
        self.save_status(id);
        self.collector.review(id);
        for file in self.graph[id].files_where(|file| !file.is_named && !file.holders.is_empty()) {
            self.on_unwanted(file);
        }
        self.graph[id].files_where(|file| file.is_named)
    }

    /// A client may have removed some of them first, and their tasks may since have been collected.
    fn remove_paths(&mut self, files: Vec<FileId>) {
        for file in files {
            if self.load(file.stage) && self.graph.file(file).is_some_and(|file| file.is_named) {
                self.remove_name(file);
            }
        }
    }

    fn finish_ending(&mut self, Ending { record, watchers, .. }: Ending) {
        self.catalog.delete(keys::open_job(record.id));
        self.catalog.put_until(keys::job(record.id), &record, self.now + RECORD_LIFE);
        let response = Response::Job(Box::new(self.job_info(record)));
        for watcher in watchers {
            self.end_wait(watcher, Ok(response.clone()));
        }
    }
}
