//! Paths: looking them up, claiming them for a job's outputs, and removing them.

use super::requests::page_size;
use crate::{
    Error, ErrorKind, FileId, FileInfo, FilePath, Naming, Response, Result, StageId, TaskId,
    catalog::{FolderRecord, Name, NameRecord, PART_PREFIX, keys},
    leader::Core,
};

/// What a stage's outputs reserve until it ends: each whole path, or the start of all of them.
pub(crate) fn claims_of(naming: &Naming) -> Vec<Claim> {
    match naming {
        Naming::Unnamed => Vec::new(),
        Naming::Folder(folder) => vec![Claim::Prefix(format!("{folder}{PART_PREFIX}"))],
        Naming::Paths(paths) => paths.iter().map(|path| Claim::Path(path.to_string())).collect(),
    }
}

/// As [`FilePath::is_internal`], and for a prefix too.
pub(crate) fn is_internal(path: &str) -> bool {
    path.starts_with("/.")
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Claim {
    Path(String),
    Prefix(String),
}

/// Which stage will write which paths.
#[derive(Default)]
pub(crate) struct Claims(std::collections::BTreeMap<Claim, StageId>);

impl Claims {
    pub(crate) fn add(&mut self, claim: Claim, stage: StageId) {
        self.0.insert(claim, stage);
    }

    pub(crate) fn release(&mut self, naming: &Naming) {
        for claim in claims_of(naming) {
            self.0.remove(&claim);
        }
    }

    /// A stage that may write any path that `claim` covers.
    pub(crate) fn rival_of(&self, claim: &Claim) -> Option<StageId> {
        let overlapping = match claim {
            Claim::Path(path) => {
                let folder_end = path.rfind('/').filter(|&at| path[at..].starts_with(PART_PREFIX));
                let prefix = folder_end.map(|at| path[..at + PART_PREFIX.len()].to_owned());
                prefix.and_then(|prefix| self.0.get(&Claim::Prefix(prefix)))
            }
            Claim::Prefix(prefix) => {
                let next = self.0.range(Claim::Path(prefix.clone())..).next();
                next.and_then(|(next, stage)| {
                    matches!(next, Claim::Path(path) if path.starts_with(prefix)).then_some(stage)
                })
            }
        };
        self.0.get(claim).or(overlapping).copied()
    }
}

/// How far the removal of each of a few prefixes has come: no path that starts with the first
/// string sorts before the second. The store is slow to step over keys that were just deleted, so
/// starting each page from the top would make a large removal quadratic.
#[derive(Default)]
pub(crate) struct Removals(Vec<(String, String)>);

impl Removals {
    const PREFIXES_MAX: usize = 16;

    fn take(&mut self, prefix: &str) -> Option<String> {
        let at = self.0.iter().position(|(removing, _)| removing == prefix)?;
        Some(self.0.remove(at).1)
    }

    fn note(&mut self, prefix: &str, last_removed: String) {
        if self.0.len() == Self::PREFIXES_MAX {
            self.0.remove(0);
        }
        self.0.push((prefix.to_owned(), last_removed));
    }

    /// There are new paths, which all start with `start`.
    fn on_new_paths(&mut self, start: &str) {
        let overlaps = |prefix: &str| start.starts_with(prefix) || prefix.starts_with(start);
        self.0.retain(|(prefix, last)| start > last.as_str() || !overlaps(prefix));
    }
}

impl Core {
    /// The file that a path names, made resident.
    pub(crate) fn resolve(&mut self, path: &FilePath) -> Result<FileId> {
        self.file_at(path.as_str()).ok_or_else(|| self.not_found(path))
    }

    pub(crate) fn file_at(&mut self, path: &str) -> Option<FileId> {
        let file = self.catalog.candidate_for(path)?;
        assert!(self.load(file.stage), "{path} names {file}, whose stage was collected");
        let is_named = self.graph.file(file)?.is_named;
        (is_named && self.graph[file.stage].plan.path_of(file)? == path).then_some(file)
    }

    pub(crate) fn writer_of(&self, path: &FilePath) -> Option<StageId> {
        self.jobs.claims.rival_of(&Claim::Path(path.to_string()))
    }

    pub(crate) fn not_found(&self, path: &FilePath) -> Error {
        ErrorKind::NotFound.because(match self.writer_of(path) {
            Some(stage) => {
                format!("{path} does not exist yet: {} has not saved it", self.describe(stage))
            }
            None => format!("{path} does not exist"),
        })
    }

    /// Refuses a claim on a path that exists, or that a running job will write.
    pub(crate) fn check_free(&mut self, claim: &Claim) -> Result<()> {
        let taken = match claim {
            Claim::Path(path) => self.file_at(path).map(|_| path.clone()),
            Claim::Prefix(prefix) => self.names(prefix, None, 1).pop().map(|(path, _)| path),
        };
        if let Some(path) = taken {
            let why = format!("{path} already exists; remove it first, or choose another path");
            return Err(ErrorKind::Exists.because(why));
        }
        self.check_unclaimed(claim)
    }

    /// Refuses a claim on a path that a running job will write.
    pub(crate) fn check_unclaimed(&self, claim: &Claim) -> Result<()> {
        let (Claim::Path(text) | Claim::Prefix(text)) = claim;
        match self.jobs.claims.rival_of(claim) {
            None => Ok(()),
            Some(stage) => Err(ErrorKind::Exists.because(format!(
                "{text} is being written by {}; choose another path",
                self.describe(stage)
            ))),
        }
    }

    pub(crate) fn names(&mut self, prefix: &str, after: Option<&str>, limit: usize) -> Vec<Name> {
        self.graph.save_fates(&mut self.catalog);
        self.catalog.names(prefix, after, limit)
    }

    pub(crate) fn file_info(&self, id: FileId) -> FileInfo {
        let file = &self.graph[id];
        let name = |holder| self.workers[holder].info.peer.name.clone();
        FileInfo {
            id,
            content: file.content,
            durable: file.is_durable(),
            exposure: self.graph.exposure(id),
            holders: file.holders.iter().copied().map(name).collect(),
        }
    }

    pub(crate) fn remove(&mut self, path: &FilePath) -> Result<Response> {
        if path.is_internal() {
            let why = format!("{path} is kept by the store for rebuilds, and cannot be removed");
            return Err(ErrorKind::Invalid.because(why));
        }
        let file = self.resolve(path)?;
        self.remove_name(file);
        Ok(Response::Done)
    }

    pub(crate) fn remove_prefix(&mut self, prefix: &str, limit: u32) -> Result<Response> {
        let names_bucket = prefix.strip_prefix('/').is_some_and(|rest| !rest.is_empty());
        if !names_bucket || is_internal(prefix) {
            let why = format!("{prefix:?} is not a prefix within a bucket, such as /bucket/");
            return Err(ErrorKind::Invalid.because(why));
        }
        let after = self.removals.take(prefix);
        let names = self.names(prefix, after.as_deref(), page_size(limit));
        if let Some((last, _)) = names.get(page_size(limit) - 1) {
            self.removals.note(prefix, last.clone());
        }
        for (_, NameRecord { file, .. }) in &names {
            self.load(file.stage);
            self.remove_name(*file);
        }
        let more = names.len() == page_size(limit) || self.remove_markers(prefix, page_size(limit));
        Ok(Response::Removed { count: names.len() as u32, more })
    }

    /// Gives the outputs of a task that has just been saved their paths, if its stage has paths.
    pub(crate) fn add_names(&mut self, task: TaskId) {
        let stage = &self.graph[task.stage];
        let (tasks, outputs, saved) = (stage.plan.tasks, stage.plan.outputs, self.wall_time);
        if let Some(folder) = stage.plan.recorded_folder() {
            if stage.tally.named == u64::from(outputs) {
                let record = FolderRecord { stage: task.stage, tasks, outputs, saved };
                self.catalog.put(keys::folder(&format!("{folder}{PART_PREFIX}")), &record);
            }
            return self.removals.on_new_paths(folder);
        }
        for file in (0..outputs).map(|output| task.output(output)) {
            let Some(path) = stage.plan.path_of(file) else { return };
            let record = NameRecord { file, content: self.graph[file].content, saved };
            self.catalog.put(keys::name(&path), &record);
            self.removals.on_new_paths(&path);
        }
    }

    /// Removes a name, never a dependency (rule 3).
    pub(crate) fn remove_name(&mut self, file: FileId) {
        self.graph.update(file, |file| file.is_named = false);
        let stage = &self.graph[file.stage];
        let path = || stage.plan.path_of(file).expect("a named file has a path");
        match stage.plan.recorded_folder() {
            Some(_) if stage.tally.named > 0 => {}
            Some(folder) => self.catalog.delete(keys::folder(&format!("{folder}{PART_PREFIX}"))),
            None => self.catalog.delete(keys::name(&path())),
        }
        if self.graph[file].readers > 0 {
            let why = format!("{} has been removed", path());
            self.fail_reads(file, &ErrorKind::NotFound.because(why));
        }
        self.on_unwanted(file);
        self.on_removed(file);
    }
}
