//! Runs a [`Graph`] in the current folder, with one thread for each slot and nothing in between.
//!
//! A free slot takes the oldest job's first task whose own inputs exist. journal/main-job.md has
//! the other designs that were timed against this one.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    fs,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use parking_lot::{Condvar, Mutex};
use regrow_core::ByteCount;

use super::{
    Run, TaskRecord,
    graph::{Graph, Task},
};
use crate::{
    machine::CpuTime,
    outcome::{Fingerprint, Outcome},
    workload::{Plan, operator_program},
};

struct Slots<'a> {
    graph: &'a Graph,
    program: PathBuf,
    progress: Mutex<Progress>,
    task_ready: Condvar,
    start: Instant,
}

struct Progress {
    ready: BinaryHeap<Reverse<usize>>,
    /// For each task, how many of its inputs do not exist yet.
    inputs_missing: Vec<usize>,
    /// For each file, how many tasks have yet to finish reading it.
    readers_left: Vec<usize>,
    records: BTreeMap<usize, TaskRecord>,
    failure: Option<anyhow::Error>,
}

pub(super) fn run(plan: &Plan) -> Result<Run> {
    let graph = Graph::of(&plan.workload);
    for folder in graph.files.iter().filter_map(|file| Path::new(&file.path).parent()) {
        fs::create_dir_all(folder)?;
    }
    for (stored, file) in plan.workload.stored.iter().zip(&graph.files) {
        // In one write, which a tmpfs can put on huge pages.
        fs::write(&file.path, fs::read(plan.inputs.local_path(stored))?)?;
    }

    let cpu_before = CpuTime::since_boot()?;
    let slots = Slots {
        graph: &graph,
        program: operator_program()?,
        progress: Mutex::new(Progress::at_start(&graph)),
        task_ready: Condvar::new(),
        start: Instant::now(),
    };
    thread::scope(|scope| {
        for _ in 0..plan.slots {
            scope.spawn(|| slots.work());
        }
    });
    let cpu = CpuTime::since_boot()?.since(cpu_before);

    let progress = slots.progress.into_inner();
    if let Some(failure) = progress.failure {
        return Err(failure);
    }
    let tasks: Vec<_> = progress.records.into_values().collect();
    let mut job_times = vec![None; plan.workload.jobs.len()];
    for task in &tasks {
        job_times[task.stage.job] = job_times[task.stage.job].max(Some(task.end));
    }
    let elapsed = job_times.iter().flatten().max().copied().unwrap_or_default();
    let reading_starts = Instant::now();
    let outputs = read_back(&plan.workload.kept_paths(), plan.slots, |it| format!(".{it}").into())?;
    let read_back_time = reading_starts.elapsed();
    Ok(Run { outcome: Outcome { elapsed, cpu, job_times, outputs }, tasks, read_back_time })
}

impl Progress {
    fn at_start(graph: &Graph) -> Self {
        let inputs_missing: Vec<_> = graph.tasks.iter().map(|task| task.needs.len()).collect();
        let ready = (0..graph.tasks.len()).filter(|&task| inputs_missing[task] == 0);
        Self {
            ready: ready.map(Reverse).collect(),
            inputs_missing,
            readers_left: graph.files.iter().map(|file| file.readers.len()).collect(),
            records: BTreeMap::new(),
            failure: None,
        }
    }
}

impl Slots<'_> {
    fn work(&self) {
        while let Some(task) = self.next_task() {
            if let Err(failure) = self.run_task(task) {
                self.progress.lock().failure = Some(failure);
            }
        }
        self.task_ready.notify_all();
    }

    /// Waits for a task, unless the run is over. The parent process keeps the deadline.
    fn next_task(&self) -> Option<usize> {
        let mut progress = self.progress.lock();
        while progress.failure.is_none() && progress.records.len() < self.graph.tasks.len() {
            if let Some(Reverse(task)) = progress.ready.pop() {
                return Some(task);
            }
            self.task_ready.wait(&mut progress);
        }
        None
    }

    fn run_task(&self, index: usize) -> Result<()> {
        let Task { stage, arguments, outputs, .. } = &self.graph.tasks[index];
        let start = self.start.elapsed();
        // With an absolute path and no hooks, this is `posix_spawn`: no page tables are copied.
        let status = Command::new(&self.program).args(arguments).env_clear().status()?;
        let end = self.start.elapsed();
        ensure!(status.success(), "`regrow-operator {}` failed: {status}", arguments.join(" "));

        let mut written = ByteCount::ZERO;
        for &file in outputs {
            written += ByteCount(fs::metadata(&self.graph.files[file].path)?.len());
        }
        for file in self.finish(index, TaskRecord { stage: *stage, start, end, written }) {
            fs::remove_file(&self.graph.files[file].path)?;
        }
        Ok(())
    }

    /// Releases the task's readers, and gives the files that nothing needs any more.
    fn finish(&self, index: usize, record: TaskRecord) -> Vec<usize> {
        let (task, files) = (&self.graph.tasks[index], &self.graph.files);
        let mut progress = self.progress.lock();
        progress.records.insert(index, record);
        for &reader in task.outputs.iter().flat_map(|&file| &files[file].readers) {
            progress.inputs_missing[reader] -= 1;
            if progress.inputs_missing[reader] == 0 {
                progress.ready.push(Reverse(reader));
                self.task_ready.notify_one();
            }
        }
        let consumed = |&file: &usize| {
            progress.readers_left[file] -= 1;
            progress.readers_left[file] == 0 && !files[file].kept
        };
        task.needs.iter().copied().filter(consumed).collect()
    }
}

/// Reads kept outputs from the local files that `place` names.
pub(crate) fn read_back(
    paths: &[String],
    threads: usize,
    place: impl Fn(&str) -> PathBuf + Sync,
) -> Result<BTreeMap<String, Fingerprint>> {
    let read = |path: &String| {
        let bytes = fs::read(place(path)).with_context(|| format!("cannot read {path}"))?;
        Ok((path.clone(), Fingerprint::of(&bytes)))
    };
    thread::scope(|scope| {
        let readers: Vec<_> = paths
            .chunks(paths.len().div_ceil(threads).max(1))
            .map(|paths| scope.spawn(move || paths.iter().map(read).collect::<Vec<_>>()))
            .collect();
        readers.into_iter().flat_map(|reader| reader.join().expect("reading panicked")).collect()
    })
}
