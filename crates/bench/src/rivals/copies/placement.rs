//! The rival's placement and job admission, which follow the core's: oldest job first, where the
//! inputs are, one attempt ahead. Any holder of a copy will do, so a task has more homes than there.

use std::{
    cmp::Reverse,
    time::{Duration, Instant},
};

use regrow_core::{
    AttemptId, AttemptKey, ByteCount, Command, Input, Limits, Purpose, Seed, TaskSpec,
};

use super::{
    Protection,
    leader::{Attempt, EPOCH, Leader},
};

/// An attempt that has waited this long behind another is moved, if some worker is idle.
const RECALL_AFTER: Duration = Duration::from_millis(100);
/// New jobs wait while this share of all memory cannot be freed without the link. It is higher than
/// the core's, because copies count.
const PINNED_SHARE_MAX: f64 = 0.7;
/// With three copies, the jobs that have started outgrow the rest, and then wait for the link.
const PINNED_SHARE_MAX_THREE_COPIES: f64 = 0.5;
/// New jobs wait while there are this many runs for each slot. Tasks that only wait for their copies
/// do not count, so that wait leaves no slot idle.
const RUNS_PER_SLOT: f64 = 1.5;
/// Reserved for a task's outputs, over what the workload says that they will be.
const OUTPUT_MARGIN: f64 = 1.1;

/// The loads at which a worker, which has one slot, takes an attempt.
const IDLE: usize = 0;
const RUNNING_ONE: usize = 1;

impl Leader {
    pub(super) fn place_tasks(&mut self) {
        loop {
            self.fill(IDLE, false);
            // A slot that would otherwise idle is worth a fetch.
            self.fill(IDLE, true);
            self.fill(RUNNING_ONE, false);
            if !self.start_next_job() {
                return;
            }
        }
    }

    fn vacant(&self, load: usize) -> impl Iterator<Item = usize> + Clone {
        self.workers_up().filter(move |&worker| self.workers[worker].attempts.len() == load)
    }

    fn fill(&mut self, load: usize, may_leave_home: bool) {
        let mut vacant: Vec<_> = self.vacant(load).collect();
        let mut next = 0;
        while !vacant.is_empty()
            && let Some(&task) = self.ready.range(next..).next()
        {
            next = task + 1;
            let (mut homes, leanings) = self.holders_of_inputs(task);
            let has_room_at_home = homes.iter().any(|&home| self.fits(task, home));
            if may_leave_home || !has_room_at_home {
                homes.extend(leanings.into_iter().chain(vacant.iter().copied()));
            }
            let suits = |worker: &usize| vacant.contains(worker) && self.fits(task, *worker);
            if let Some(worker) = homes.into_iter().find(suits) {
                vacant.retain(|&other| other != worker);
                self.dispatch(task, worker);
            }
        }
    }

    /// The workers that hold most of a task's input, and those that hold some. The best come first.
    fn holders_of_inputs(&self, task: usize) -> (Vec<usize>, Vec<usize>) {
        let inputs = self.graph.tasks[task].inputs.iter().map(|&file| &self.files[file]);
        let total: ByteCount = inputs.clone().map(|file| file.size()).sum();
        let mut held: Vec<(usize, ByteCount)> = Vec::new();
        for file in inputs {
            for &holder in &file.holders {
                match held.iter_mut().find(|(worker, _)| *worker == holder) {
                    Some((_, bytes)) => *bytes += file.size(),
                    None => held.push((holder, file.size())),
                }
            }
        }
        held.sort_by_key(|&(_, bytes)| Reverse(bytes));
        let homes = held.partition_point(|&(_, bytes)| bytes + bytes > total);
        let mut workers = held.into_iter().map(|(worker, _)| worker);
        (workers.by_ref().take(homes).collect(), workers.collect())
    }

    fn output_estimate(&self, task: usize) -> ByteCount {
        let task = &self.graph.tasks[task];
        self.workload.stage(task.stage).task_sizes[task.number].scaled(OUTPUT_MARGIN)
    }

    /// The memory that a task would take on a worker, beside the inputs that are there.
    fn demand(&self, task: usize, worker: usize) -> ByteCount {
        let absent =
            self.files_read_by(task).filter(|it| !self.workers[worker].copies.contains(it));
        self.output_estimate(task) + absent.map(|file| self.files[file].size()).sum()
    }

    fn fits(&self, task: usize, worker: usize) -> bool {
        self.pinned(worker, Some(task)) + self.demand(task, worker) <= self.usable_memory(worker)
    }

    fn dispatch(&mut self, task: usize, worker: usize) {
        self.ready.remove(&task);
        self.attempts_sent += 1;
        let id = AttemptId { epoch: EPOCH, sequence: self.attempts_sent };
        let reserved = self.demand(task, worker);
        self.make_room(worker, reserved, Some(task));
        self.workers[worker].send(Command::Run(Box::new(self.task_spec(id, task))));
        self.workers[worker].attempts.push(Attempt { id, task, sent: Instant::now(), reserved });
    }

    fn task_spec(&self, id: AttemptId, task: usize) -> TaskSpec {
        let stage = self.workload.stage(self.graph.tasks[task].stage);
        let input = |&file: &usize| Input {
            source: self.source(file).expect("a ready task's inputs are saved"),
            keep: self.files[file].readers.len() > 1,
        };
        let inputs = self.graph.tasks[task].inputs.iter().map(input).collect();
        let mut arguments = stage.arguments(&["{in0}"], "{in1}", &["{out}"]);
        arguments.insert(0, stage.operator.name().to_owned());
        TaskSpec {
            attempt: AttemptKey { id, task: self.tasks[task].id, purpose: Purpose::First },
            recipe: self.recipe.clone(),
            arguments,
            tasks: stage.tasks() as u32,
            inputs: vec![inputs, stage.table().iter().map(input).collect()],
            outputs: stage.operator.outputs() as u32,
            output_estimate: self.output_estimate(task),
            seed: Seed::default(),
            runtime: None,
            limits: Limits::default(),
            follows: None,
        }
    }

    /// Starts the oldest queued job if a worker has nothing to do, and says whether it did.
    fn start_next_job(&mut self) -> bool {
        let (job, slots) = (self.jobs_started, self.workers_up().count());
        let attempts: usize = self.workers.iter().map(|worker| worker.attempts.len()).sum();
        let runs = attempts + self.ready.len();
        if job == self.workload.jobs.len() || runs as f64 >= slots as f64 * RUNS_PER_SLOT {
            return false;
        }
        let pinned: ByteCount = self.workers_up().map(|worker| self.pinned(worker, None)).sum();
        let memory: ByteCount = self.workers_up().map(|it| self.workers[it].info.memory).sum();
        let share_max = match self.protection {
            Protection::Copies(3..) => PINNED_SHARE_MAX_THREE_COPIES,
            _ => PINNED_SHARE_MAX,
        };
        if pinned > memory.scaled(share_max) {
            return false;
        }
        let first_of = |job| self.graph.tasks.partition_point(|task| task.stage.job < job);
        let tasks = first_of(job)..first_of(job + 1);
        self.ready.extend(tasks.filter(|&task| self.tasks[task].inputs_unsaved == 0));
        self.jobs_started += 1;
        true
    }

    /// Finds work for idle workers: an attempt that waits elsewhere, or room for a ready task.
    pub(super) fn relieve_idle_workers(&mut self) {
        let idle: Vec<_> = self.vacant(IDLE).collect();
        if self.ready.is_empty() {
            let is_stuck = |it: &mut Attempt| it.sent.elapsed() > RECALL_AFTER;
            let crowded = self.workers.iter_mut().filter(|it| it.attempts.len() > RUNNING_ONE);
            let recalled = crowded.filter_map(|worker| {
                let attempt = worker.attempts.pop_if(is_stuck)?;
                worker.send(Command::Settle(vec![attempt.id]));
                Some(attempt.task)
            });
            self.ready.extend(recalled.take(idle.len()));
        } else if idle.len() * 2 >= self.workers_up().count() {
            // They are idle for lack of memory. What is read last goes to durable storage.
            for worker in idle {
                let copies = self.workers[worker].copies.iter().copied();
                let copies = copies.filter(|&file| self.files[file].is_only_in_memory());
                let last = copies.max_by_key(|&file| self.files[file].readers.first());
                last.into_iter().for_each(|file| self.queue_upload(file));
            }
        }
        self.act();
    }
}
