//! The oracle: holds the core to each promise, and panics with the one that is broken.
//!
//! It learns what is true from two sides only: what workers and durable storage really did, and what
//! the core said in batches that reached the log. It never looks inside the core or its catalog.

mod answers;
mod lineage;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use regrow_core::{
    Action, AttemptId, ByteCount, Command, Fact, FileId, FileRef, JobId, Keep, Purpose, Request,
    RequestId, RequestToken, Response, Result, Settings, StageId, Success, TaskId, TaskSpec,
};
use rustc_hash::FxHashMap;

use self::lineage::Lineage;
use crate::{Behaviour, World, durable::Durable};

/// What has really happened in a [`World`].
#[derive(Clone, Debug, Default)]
pub struct History {
    /// How many tasks were saved.
    pub tasks_saved: u64,
    /// How many of them the gate held back first.
    pub tasks_held: u64,
    /// Every task that ran to its end in order to regrow a file, as often as it did.
    pub rebuilds: Vec<TaskId>,
    /// The bytes that reached durable storage as checkpoints.
    pub bytes_written: ByteCount,
    /// The bytes that tasks asked of durable storage.
    pub bytes_read: ByteCount,
    /// Whether a recipe was quarantined.
    pub has_quarantine: bool,
}

pub(crate) struct Oracle {
    pub(crate) history: History,
    budget: Duration,
    lineage: Lineage,
    /// The file that each path was last given to. One that is kept forever is there until removed.
    names: BTreeMap<String, FileId>,
    jobs: FxHashMap<JobId, Vec<(String, StageId)>>,
    /// The inputs and the result of each first run that has not been saved.
    results: FxHashMap<AttemptId, (Vec<FileRef>, Success)>,
    answers: FxHashMap<RequestToken, Result<Response>>,
    /// The most exposure that a file has been saved with, since this was last taken.
    peak_exposure: Duration,
}

fn inputs_of(spec: &TaskSpec) -> Vec<FileRef> {
    spec.inputs.iter().flatten().map(|input| input.source.file).collect()
}

impl Oracle {
    pub(crate) fn new(Settings { budget, budget_slots, .. }: Settings) -> Self {
        let lineage = Lineage { stages: FxHashMap::default(), budget_slots };
        let (history, names, jobs, results, answers, peak_exposure) = Default::default();
        Self { history, budget, lineage, names, jobs, results, answers, peak_exposure }
    }

    /// A follower's inputs are checked only if its outputs are saved.
    pub(crate) fn on_run(&self, spec: &TaskSpec) {
        if spec.follows.is_none() && self.lineage.stages.contains_key(&spec.attempt.task.stage) {
            self.check_inputs(spec.attempt.task, &inputs_of(spec));
        }
    }

    /// A task is given exactly the files that its job says, as they were saved.
    fn check_inputs(&self, task: TaskId, inputs: &[FileRef]) {
        let given = inputs.iter().map(|file| (file.id, Some(file.content)));
        let due = self.lineage.inputs(task).into_iter().map(|id| (id, self.lineage.content(id)));
        assert!(given.eq(due), "task {task} was given the wrong inputs: {inputs:?}");
    }

    pub(crate) fn on_success(&mut self, spec: &TaskSpec, start: Duration, success: &Success) {
        let key = spec.attempt;
        match (key.purpose, self.lineage.stages.get_mut(&key.task.stage)) {
            (Purpose::Rebuild, _) => self.history.rebuilds.push(key.task),
            (Purpose::First | Purpose::Trial, Some(stage)) => {
                stage.note_run(start, start + success.run_time);
                self.results.insert(key.id, (inputs_of(spec), success.clone()));
            }
            _ => {}
        }
    }

    /// Takes in a batch that is in the log.
    pub(crate) fn observe<'a>(
        &mut self,
        actions: &[Action],
        request: impl Fn(RequestId) -> &'a Request,
        durable: &Durable,
    ) {
        // A removal is answered after its effects, so these are judged when the batch is over.
        let (mut not_found, mut doomed) = (Vec::new(), Vec::new());
        for action in actions {
            match action {
                Action::Reply(id, answer) => not_found.extend(self.on_answer(request(*id), answer)),
                Action::Announce(fact) => self.on_fact(fact, durable),
                Action::Command(_, Command::Drop(files)) if self.history.has_quarantine => {
                    doomed.extend(files.iter().filter(|file| self.is_irreplaceable(file)));
                }
                _ => {}
            }
        }
        for file in not_found {
            assert!(!self.is_live(file), "file {file} was saved, and then not found");
        }
        for FileRef { id, .. } in doomed {
            assert!(!self.is_live(id), "file {id} was dropped, though it cannot be regrown");
        }
    }

    fn on_fact(&mut self, fact: &Fact, durable: &Durable) {
        match *fact {
            Fact::Saved { task, attempt, held } => {
                self.history.tasks_saved += 1;
                self.history.tasks_held += u64::from(!held.is_zero());
                self.on_saved(task, attempt, durable);
            }
            Fact::Durable { file } if self.lineage.stages.contains_key(&file.stage) => {
                self.lineage.stage_mut(file.stage).durable.insert(file);
                assert!(self.is_stored(file, durable), "file {file} is durable, but not stored");
            }
            Fact::Quarantined { .. } => self.history.has_quarantine = true,
            _ => {}
        }
    }

    fn is_stored(&self, file: FileId, durable: &Durable) -> bool {
        let content = self.lineage.content(file);
        durable.copies_of(file).iter().any(|copy| content.is_none_or(|own| own == copy.content))
    }

    fn on_saved(&mut self, task: TaskId, attempt: AttemptId, durable: &Durable) {
        let result = self.results.remove(&attempt);
        let (inputs, Success { run_time, outputs, .. }) =
            result.expect("what is saved was written by a first run");
        self.check_inputs(task, &inputs);
        let stage = self.lineage.stage_mut(task.stage);
        stage.save(task, run_time, outputs);
        let files: Vec<_> = (0..stage.outputs).map(|output| task.output(output)).collect();
        let paths: Vec<_> = files.iter().map(|&file| stage.path(file)).collect();
        let is_sound = stage.behaviour == Some(Behaviour::Sound);
        for (&file, path) in files.iter().zip(paths) {
            path.into_iter().for_each(|path| self.name(path, file));
            let is_durable = self.lineage.is_durable(file);
            assert!(!is_durable || self.is_stored(file, durable), "{file} has a wrong checkpoint");
        }
        let Some(&exposed) = files.iter().find(|&&file| !self.lineage.is_durable(file)) else {
            return;
        };
        let is_plain = is_sound && !self.history.has_quarantine;
        if !is_plain || self.lineage.exposure_bound(task.stage) > self.peak_exposure {
            self.peak_exposure = self.peak_exposure.max(self.check_exposure(exposed));
            let is_trusted = !self.history.has_quarantine || !self.relies_on_treachery(exposed);
            assert!(is_trusted, "file {exposed} was saved on the word of a quarantined recipe");
        }
    }

    fn name(&mut self, path: String, file: FileId) {
        if let Some(&earlier) = self.names.get(&path) {
            assert!(!self.is_live(earlier), "{path} was given to {file} while {earlier} had it");
        }
        self.names.insert(path, file);
    }

    /// A file is durable, or can be made again from durable files within the budget.
    fn check_exposure(&self, file: FileId) -> Duration {
        let needed = self.lineage.needed_for(file);
        for &task in &needed {
            let behaviour = self.lineage.behaviour(task);
            assert!(
                !matches!(behaviour, None | Some(Behaviour::NoLineage | Behaviour::Unpinned)),
                "file {file} needs task {task}, which is not durable and cannot be run again"
            );
        }
        let (exposure, budget) = (self.lineage.exposure(&needed), self.budget);
        assert!(exposure <= budget, "file {file} has {exposure:?} of exposure, over {budget:?}");
        exposure
    }

    pub(crate) fn on_deleted(&mut self, files: &[FileRef], durable: &Durable) {
        for file in files {
            if self.lineage.stages.contains_key(&file.id.stage) && !self.is_stored(file.id, durable)
            {
                self.lineage.stage_mut(file.id.stage).durable.remove(&file.id);
            }
        }
    }

    /// No checkpoint that a live file needs has been deleted.
    pub(crate) fn check_live_files(&self) {
        self.live_files().for_each(|(_, file)| _ = self.check_exposure(file));
    }

    /// The files that are kept forever and have not been removed. Others may go at any time.
    pub(crate) fn live_files(&self) -> impl Iterator<Item = (&String, FileId)> {
        let named = self.names.iter().map(|(path, &file)| (path, file));
        named.filter(|(_, file)| self.lineage.stages[&file.stage].keep == Keep::Forever)
    }

    fn is_live(&self, file: FileId) -> bool {
        let stage = self.lineage.stages.get(&file.stage);
        let path = stage.filter(|stage| stage.keep == Keep::Forever).and_then(|s| s.path(file));
        path.is_some_and(|path| self.names.get(&path) == Some(&file))
    }

    fn is_irreplaceable(&self, copy: &FileRef) -> bool {
        self.lineage.content(copy.id) == Some(copy.content) && self.relies_on_treachery(copy.id)
    }

    /// Whether a rebuild from durable files would run a program that gives other bytes.
    pub(crate) fn relies_on_treachery(&self, file: FileId) -> bool {
        let mut needed = self.lineage.needed_for(file).into_iter();
        needed.any(|task| self.lineage.behaviour(task) == Some(Behaviour::Treacherous))
    }
}

impl World {
    /// The most exposure that any file has been saved with since the last call.
    pub fn take_peak_exposure(&mut self) -> Duration {
        std::mem::take(&mut self.oracle.peak_exposure)
    }

    /// The fewest tasks that could regrow `files` from the copies and checkpoints that there are now.
    pub fn fewest_rebuilds(&self, files: Vec<FileId>) -> BTreeSet<TaskId> {
        let lineage = &self.oracle.lineage;
        let held: BTreeSet<_> =
            self.workers.iter().flat_map(|worker| worker.memory.kept()).map(|f| f.id).collect();
        lineage.needed(files, |file| held.contains(&file) || lineage.is_durable(file))
    }

    /// Whether the files of some unsaved task of a job may really be more than a worker can hold.
    pub(crate) fn has_oversized_task(&self, job: JobId) -> bool {
        let lineage = &self.oracle.lineage;
        let pages = |size: ByteCount| size + ByteCount::kib(4);
        self.oracle.jobs[&job].iter().any(|&(_, id)| {
            let stage = &lineage.stages[&id];
            let outputs = stage.task_bytes_max + ByteCount::kib(4 * u64::from(stage.outputs));
            (0..).zip(&stage.saved).filter(|(_, saved)| saved.is_none()).any(|(index, _)| {
                let inputs = BTreeSet::from_iter(lineage.inputs(TaskId { stage: id, index }));
                let inputs = inputs.into_iter().filter_map(|file| lineage.content(file));
                outputs + inputs.map(|content| pages(content.size)).sum() > self.config.memory
            })
        })
    }

    /// Stops checking a job whose files have all been removed, so that a long run stays small.
    pub fn forget_job(&mut self, job: JobId) {
        let Oracle { jobs, lineage, names, .. } = &mut self.oracle;
        for (_, stage) in jobs.remove(&job).unwrap_or_default() {
            lineage.stages.remove(&stage);
        }
        names.retain(|_, file| lineage.stages.contains_key(&file.stage));
    }
}
