//! The rival leader's state, and what it does with each report.
//!
//! It has no log and no lineage. A task is saved once its outputs are protected, and only then may
//! its readers start and its inputs go. Workers, tasks and files are known by their indexes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use futures::channel::mpsc::UnboundedSender;
use regrow_core::{
    AttemptId, AttemptResult, ByteCount, Command, Epoch, FileId, FilePath, FileRef, Hello, Located,
    Outcome, Recipe, Report, Source, StageId, TaskId, WorkerInfo,
};
use rustc_hash::FxHashMap;

use super::{Protection, files::File, uploads::Uploads};
use crate::{no_store::Graph, workload::Workload};

/// Above any that the coordinator which loaded the stored files has used.
pub(super) const EPOCH: Epoch = Epoch(1 << 32);
const FIRST_STAGE: u64 = 1 << 32;
const HEARTBEAT: Duration = Duration::from_millis(500);

pub(super) struct Leader {
    pub(super) protection: Protection,
    pub(super) workload: Workload,
    pub(super) graph: Graph,
    pub(super) recipe: Arc<Recipe>,
    /// Where the recipe's own files are.
    program: BTreeMap<FilePath, Source>,
    /// One for each session that there has been.
    pub(super) workers: Vec<Worker>,
    pub(super) tasks: Vec<Task>,
    pub(super) files: Vec<File>,
    pub(super) file_by_id: FxHashMap<FileId, usize>,
    pub(super) uploads: Uploads,
    /// In the order of their jobs, which is the order in which they get slots.
    pub(super) ready: BTreeSet<usize>,
    pub(super) jobs_started: usize,
    tasks_unsaved: Vec<usize>,
    pub(super) job_ends: Vec<Option<Instant>>,
    pub(super) phase: Phase,
    /// The worker last picked for no better reason than that it was its turn.
    pub(super) last_pick: usize,
    pub(super) attempts_sent: u64,
    pub(super) tasks_saved: usize,
    /// Of all tasks together.
    pub(super) run_time: Duration,
}

#[derive(Clone, PartialEq)]
pub(super) enum Phase {
    AwaitingWorkers,
    Running,
    /// Nothing moves any more, so that the results can be read where they are.
    Ended,
    Failed(String),
}

pub(super) struct Worker {
    pub(super) info: WorkerInfo,
    commands: UnboundedSender<Command>,
    /// From the end of its inventory to the end of its session.
    pub(super) is_up: bool,
    /// The files that it holds or has been told to fetch.
    pub(super) copies: BTreeSet<usize>,
    pub(super) attempts: Vec<Attempt>,
}

pub(super) struct Attempt {
    pub(super) id: AttemptId,
    pub(super) task: usize,
    pub(super) sent: Instant,
    /// For its outputs, and the inputs that it fetches.
    pub(super) reserved: ByteCount,
}

pub(super) struct Task {
    pub(super) id: TaskId,
    pub(super) inputs_unsaved: usize,
    /// Whether it has run, and waits for its outputs to be protected.
    awaits_protection: bool,
    /// The workers to which its inputs are copied, so that it can run on one of them.
    pub(super) homes: Vec<usize>,
}

impl Worker {
    pub(super) fn send(&self, command: Command) {
        // If its session has ended, the leader is about to hear so.
        let _ = self.commands.unbounded_send(command);
    }
}

impl Leader {
    /// `stored` has the workload's stored files, in order.
    pub(super) fn new(
        protection: Protection,
        workload: &Workload,
        recipe: Recipe,
        program: BTreeMap<FilePath, Source>,
        stored: &[Source],
    ) -> Self {
        let graph = Graph::of(workload);
        let mut files: Vec<_> = stored.iter().map(File::stored).collect();
        let (mut tasks, mut tasks_unsaved) = (Vec::new(), vec![0; workload.jobs.len()]);
        for (index, task) in graph.tasks.iter().enumerate() {
            let stage = StageId(FIRST_STAGE + (index - task.number) as u64);
            let id = TaskId { stage, index: task.number as u32 };
            for (output, &file) in (0..).zip(&task.outputs) {
                files.push(File::output(id.output(output), index, graph.files[file].kept));
            }
            for file in task.inputs.iter().copied().chain(workload.stage(task.stage).table()) {
                files[file].readers.insert(index);
            }
            let inputs_unsaved = task.needs.len();
            tasks.push(Task { id, inputs_unsaved, awaits_protection: false, homes: Vec::new() });
            tasks_unsaved[task.stage.job] += 1;
        }
        Self {
            protection,
            workload: workload.clone(),
            graph,
            recipe: Arc::new(Recipe { no_lineage: true, ..recipe }),
            program,
            workers: Vec::new(),
            tasks,
            file_by_id: files.iter().enumerate().map(|(index, file)| (file.id, index)).collect(),
            files,
            uploads: Uploads::default(),
            ready: BTreeSet::new(),
            jobs_started: 0,
            tasks_unsaved,
            job_ends: vec![None; workload.jobs.len()],
            phase: Phase::AwaitingWorkers,
            last_pick: 0,
            attempts_sent: 0,
            tasks_saved: 0,
            run_time: Duration::ZERO,
        }
    }

    pub(super) fn workers_up(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.workers.len()).filter(|&worker| self.workers[worker].is_up)
    }

    pub(super) fn locate(&mut self, path: &FilePath) -> Option<Located> {
        let relay = self.take_turn(|_, _| true).map(|it| self.workers[it].info.peer.clone());
        let name = format!(".{path}");
        let source = self.program.get(path).cloned().or_else(|| {
            self.source(self.graph.files.iter().position(|file| file.kept && file.path == name)?)
        })?;
        Some(Located { source, relay })
    }

    pub(super) fn welcome(&mut self, hello: Hello, commands: UnboundedSender<Command>) -> usize {
        let (copies, attempts) = Default::default();
        let worker = Worker { info: hello.worker, commands, is_up: false, copies, attempts };
        let cluster = hello.cluster.unwrap_or_default();
        worker.send(Command::Welcome { cluster, epoch: EPOCH, heartbeat: HEARTBEAT });
        let earlier = hello.running.iter().chain(hello.finished.iter().map(|it| &it.attempt));
        worker.send(Command::Settle(earlier.map(|attempt| attempt.id).collect()));
        self.workers.push(worker);
        self.workers.len() - 1
    }

    pub(super) fn on_reports(&mut self, worker: usize, reports: Vec<Report>) {
        for report in reports {
            match report {
                Report::Alive { .. } => self.workers[worker].send(Command::Alive),
                _ if self.phase == Phase::Ended => {}
                Report::InventoryDone => self.workers[worker].is_up = true,
                Report::Gained(files) => files.into_iter().for_each(|it| self.on_copy(worker, it)),
                Report::Finished(result) => self.on_result(worker, *result),
                Report::Uploaded { object, result } => self.on_uploaded(object, result),
                Report::FetchFailed { file, .. } => self.on_fetch_failed(worker, file),
                Report::Short { wanted, .. } => self.evict(worker, wanted, None),
                Report::Hello(_)
                | Report::Memory { .. }
                | Report::Objects(_)
                | Report::Addresses(_)
                | Report::WrongStorage { .. } => {}
            }
        }
        self.act();
    }

    /// Starts whatever can start now.
    pub(super) fn act(&mut self) {
        if self.phase == Phase::Running {
            self.place_tasks();
            self.start_uploads();
        }
    }

    fn on_result(&mut self, worker: usize, result: AttemptResult) {
        let AttemptResult { attempt: key, outcome } = result;
        self.workers[worker].send(Command::Settle(vec![key.id]));
        let attempts = &mut self.workers[worker].attempts;
        let attempt = attempts.iter().position(|attempt| attempt.id == key.id);
        let task = attempt.map(|at| attempts.remove(at).task);
        match outcome {
            Outcome::Succeeded(success) => {
                self.run_time += success.run_time;
                for (output, content) in (0..).zip(success.outputs) {
                    let id = key.task.output(output);
                    if task.is_some() {
                        self.files[self.file_by_id[&id]].content.get_or_insert(content);
                    }
                    self.on_copy(worker, FileRef { id, content });
                }
                if let Some(task) = task {
                    self.tasks[task].awaits_protection = true;
                    self.graph.tasks[task].outputs.clone().iter().for_each(|&it| self.protect(it));
                    self.save_if_protected(task);
                }
            }
            Outcome::Failed { why, stderr } => {
                self.phase = Phase::Failed(format!("task {} failed: {why}: {stderr}", key.task));
            }
            _ => self.ready.extend(task),
        }
    }

    pub(super) fn save_if_protected(&mut self, task: usize) {
        let outputs = &self.graph.tasks[task].outputs;
        if !self.tasks[task].awaits_protection || !outputs.iter().all(|&it| self.is_protected(it)) {
            return;
        }
        self.tasks[task].awaits_protection = false;
        for &reader in outputs.iter().flat_map(|&file| &self.files[file].readers) {
            self.tasks[reader].inputs_unsaved -= 1;
            let has_started = self.graph.tasks[reader].stage.job < self.jobs_started;
            if self.tasks[reader].inputs_unsaved == 0 && has_started {
                self.ready.insert(reader);
            }
        }
        outputs.iter().for_each(|&file| self.files[file].is_saved = true);
        for file in self.files_read_by(task).collect::<Vec<_>>() {
            self.files[file].readers.remove(&task);
            self.release_if_unread(file);
        }
        let job = self.graph.tasks[task].stage.job;
        self.tasks_saved += 1;
        self.tasks_unsaved[job] -= 1;
        if self.tasks_unsaved[job] == 0 {
            self.job_ends[job] = Some(Instant::now());
        }
    }

    /// Its inputs, and then its stage's table.
    pub(super) fn files_read_by(&self, task: usize) -> impl Iterator<Item = usize> {
        let task = &self.graph.tasks[task];
        task.inputs.iter().copied().chain(self.workload.stage(task.stage).table())
    }

    /// Runs again what was not yet saved, and copies again what was.
    pub(super) fn on_worker_lost(&mut self, worker: usize) {
        self.workers[worker].is_up = false;
        if self.phase == Phase::Ended {
            return;
        }
        self.ready.extend(self.workers[worker].attempts.drain(..).map(|attempt| attempt.task));
        let copies = self.workers[worker].copies.clone();
        copies.iter().for_each(|&file| self.forget_copy(worker, file));
        self.abandon_uploads(worker);
        for file in copies {
            let File { id, maker, is_saved, holders, checkpoint, .. } = &self.files[file];
            if !holders.is_empty() || checkpoint.is_some() || !self.files[file].is_wanted() {
                self.protect(file);
            } else if *is_saved {
                self.phase = Phase::Failed(format!("every copy of file {id} was lost"));
            } else if let Some(task) = *maker
                && std::mem::take(&mut self.tasks[task].awaits_protection)
            {
                self.ready.insert(task);
            }
        }
        self.act();
    }

    /// The next worker in turn that passes `test`.
    pub(super) fn take_turn(&mut self, test: impl Fn(&Self, usize) -> bool) -> Option<usize> {
        let count = self.workers.len();
        let mut turns = (1..=count).map(|step| (self.last_pick + step) % count);
        self.last_pick = turns.find(|&worker| self.workers[worker].is_up && test(self, worker))?;
        Some(self.last_pick)
    }

    /// The rack with the most memory in use.
    pub(super) fn fullest_rack(&self) -> Option<String> {
        let mut racks = BTreeMap::<&str, ByteCount>::new();
        for worker in self.workers_up() {
            *racks.entry(&self.workers[worker].info.rack).or_default() += self.used(worker);
        }
        racks.into_iter().max_by_key(|&(_, used)| used).map(|(rack, _)| rack.to_owned())
    }
}
