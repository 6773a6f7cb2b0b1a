//! Stand-ins for workers. They speak the real session protocol with a real worker's patience, but
//! run no program and hold no bytes: a task is a pause, and a copy is an id in a set.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::stream;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use regrow_client::Coordinators;
use regrow_core::{
    AttemptId, AttemptKey, AttemptResult, ByteCount, ClusterId, Command, Content, Digest, FileId,
    FileRef, Hello, Incarnation, Outcome, Peer, Purpose, Report, Success, TaskSpec, WorkerInfo,
};
use rustc_hash::FxHashSet;
use tokio::{
    sync::mpsc,
    time::{MissedTickBehavior, interval, sleep, sleep_until},
};
use tonic::Status;

use super::storage::Storage;

pub(super) const MEAN_FILE_SIZE: ByteCount = ByteCount(60_000_000);
const SLOTS: u32 = 32;
/// Long and varied enough that a stage's results do not all arrive at once.
const RUN_TIME_MS: std::ops::Range<u64> = 20..200;
// These four are a real worker's.
const SILENCE_MAX: Duration = Duration::from_millis(2500);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const INVENTORY_PAGE_FILES: usize = 256;
const REPORTS_PER_MESSAGE_MAX: usize = 8;

pub(super) type Outbox = mpsc::UnboundedSender<Report>;

/// The size and digest of a file: random, but the same whenever its task is run.
pub(super) fn content_of(file: FileId) -> Content {
    let seed = file.stage.0 << 32 ^ u64::from(file.task) << 8 ^ u64::from(file.output);
    let mut random = SmallRng::seed_from_u64(seed);
    let size = ByteCount(random.random_range(1..2 * MEAN_FILE_SIZE.0));
    Content { size, digest: Digest(random.random()) }
}

fn copy_of(id: FileId) -> FileRef {
    FileRef { id, content: content_of(id) }
}

/// What all the stand-ins have seen.
#[derive(Default)]
pub(super) struct Observed {
    pub(super) copies: AtomicU64,
    pub(super) first_runs: AtomicU64,
    pub(super) rebuilds: AtomicU64,
    /// Sessions that ended while their leader went on leading.
    pub(super) sessions_broken: AtomicU64,
    /// For each task saved since this was last emptied: when it ended, and when that was settled.
    pub(super) commits: Mutex<Vec<(Instant, Instant)>>,
}

pub(super) struct StandIn {
    info: WorkerInfo,
    coordinators: Coordinators,
    storage: Arc<Storage>,
    observed: Arc<Observed>,
    cluster: Option<ClusterId>,
    epoch: Option<regrow_core::Epoch>,
    copies: FxHashSet<FileId>,
    running: BTreeMap<(Instant, AttemptId), Running>,
    finished: HashMap<AttemptId, (AttemptResult, Instant)>,
}

struct Running {
    key: AttemptKey,
    outputs: u32,
    waited: Duration,
    run_time: Duration,
    unsaved_inputs: Vec<FileRef>,
}

impl StandIn {
    pub(super) fn new(
        number: u32,
        memory: ByteCount,
        coordinators: Coordinators,
        storage: Arc<Storage>,
        observed: Arc<Observed>,
    ) -> Self {
        let name = format!("stand-in-{number}");
        let (address, socket) = ("127.0.0.1:0".to_owned(), String::new());
        let info = WorkerInfo {
            peer: Arc::new(Peer { host: name.clone(), name, address, socket }),
            incarnation: Incarnation(rand::random()),
            rack: format!("rack-{}", number / 40),
            pid: std::process::id(),
            dir: String::new(),
            memory,
            slots: SLOTS,
            can_pin: true,
            warnings: Vec::new(),
        };
        let (cluster, epoch, copies, running, finished) = Default::default();
        Self { info, coordinators, storage, observed, cluster, epoch, copies, running, finished }
    }

    /// Opens one session after another, until it is dropped.
    pub(super) async fn run(mut self) {
        loop {
            let _ = self.attend().await;
            sleep(RETRY_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    async fn attend(&mut self) -> regrow_core::Result<()> {
        let (outbox, mut queued) = mpsc::unbounded_channel();
        // Reports of tasks that ended between sessions go nowhere. The hello has their results.
        self.finish_tasks(&mpsc::unbounded_channel().0);
        let _ = outbox.send(Report::Hello(Box::new(self.hello())));
        let reports = stream::poll_fn(move |context| {
            let mut batch = Vec::new();
            let received = queued.poll_recv_many(context, &mut batch, REPORTS_PER_MESSAGE_MAX);
            received.map(|count| (count > 0).then_some(batch))
        });
        let welcomed = self.coordinators.try_leader(|mut client| async move {
            let mut commands = client.session(reports).await?.into_inner();
            let first = commands.message().await?;
            Ok((first.ok_or_else(|| Status::unavailable("it sent no welcome"))?, commands))
        });
        let (contact, (mut commands, mut messages)) = welcomed.await?;
        let Some(&Command::Welcome { cluster, epoch, heartbeat }) = commands.first() else {
            return Ok(());
        };
        self.cluster = Some(cluster);
        let is_same_leader = self.epoch.replace(epoch) == Some(epoch);
        self.observed.sessions_broken.fetch_add(u64::from(is_same_leader), Relaxed);
        self.send_inventory(&outbox);
        let mut heartbeats = interval(heartbeat);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut silence = Duration::ZERO;
        let status = loop {
            commands.drain(..).for_each(|command| self.obey(command, &outbox));
            let next_end = self.running.first_key_value().map(|(&(end, _), _)| end);
            tokio::select! {
                message = messages.message() => match message {
                    Ok(Some(more)) => (commands, silence) = (more, Duration::ZERO),
                    Ok(None) => break Status::unavailable("it ended the session"),
                    Err(status) => break status,
                },
                () = sleep_until(next_end.unwrap_or_else(Instant::now).into()),
                    if next_end.is_some() => self.finish_tasks(&outbox),
                _ = heartbeats.tick() => {
                    if silence >= SILENCE_MAX {
                        break Status::unavailable("it fell silent");
                    }
                    silence += heartbeat;
                    let memory_used = ByteCount(MEAN_FILE_SIZE.0 * self.copies.len() as u64);
                    let _ = outbox.send(Report::Alive { memory_used });
                }
            }
        };
        Err(self.coordinators.turned_away(&contact, &status))
    }

    fn hello(&self) -> Hello {
        Hello {
            worker: self.info.clone(),
            cluster: self.cluster,
            running: self.running.values().map(|running| running.key).collect(),
            finished: self.finished.values().map(|(result, _)| result.clone()).collect(),
        }
    }

    fn send_inventory(&self, outbox: &Outbox) {
        let mut copies: Vec<_> = self.copies.iter().copied().collect();
        copies.sort_unstable();
        for page in copies.chunks(INVENTORY_PAGE_FILES) {
            let _ = outbox.send(Report::Gained(page.iter().copied().map(copy_of).collect()));
        }
        let _ = outbox.send(Report::InventoryDone);
    }

    fn obey(&mut self, command: Command, outbox: &Outbox) {
        match command {
            Command::Run(spec) => self.start_task(&spec, outbox),
            Command::Settle(attempts) => attempts.into_iter().for_each(|id| self.settle(id)),
            Command::Drop(files) => {
                let dropped = files.iter().filter(|file| self.copies.remove(&file.id)).count();
                self.observed.copies.fetch_sub(dropped as u64, Relaxed);
            }
            Command::Upload { object, files, .. } => self.storage.upload(object, files, outbox),
            Command::DeleteObjects(objects) => self.storage.delete(&objects),
            Command::ListObjects => drop(tokio::spawn(self.storage.clone().list(outbox.clone()))),
            _ => {}
        }
    }

    fn start_task(&mut self, spec: &TaskSpec, outbox: &Outbox) {
        if spec.attempt.purpose == Purpose::Rebuild {
            self.observed.rebuilds.fetch_add(1, Relaxed);
        }
        let kept = spec.inputs.iter().flatten().filter(|input| input.keep);
        let gained: Vec<_> =
            kept.map(|input| input.source.file).filter(|file| self.hold(file.id)).collect();
        if !gained.is_empty() {
            let _ = outbox.send(Report::Gained(gained));
        }
        let run_time = Duration::from_millis(rand::random_range(RUN_TIME_MS));
        let now = Instant::now();
        let followed = spec.follows.and_then(|it| self.end_and_outputs(it.attempt));
        let (start, unsaved_inputs) = followed.unwrap_or((now, Vec::new()));
        let (key, waited) = (spec.attempt, start.saturating_duration_since(now));
        let running = Running { key, outputs: spec.outputs, waited, run_time, unsaved_inputs };
        self.running.insert((now + waited + run_time, key.id), running);
    }

    fn end_and_outputs(&self, attempt: AttemptId) -> Option<(Instant, Vec<FileRef>)> {
        let running = self.running.iter().find(|((_, id), _)| *id == attempt);
        let (end, task, outputs) = match (running, self.finished.get(&attempt)) {
            (Some((&(end, _), running)), _) => (end, running.key.task, running.outputs),
            (_, Some((AttemptResult { attempt, outcome: Outcome::Succeeded(success) }, end))) => {
                (*end, attempt.task, success.outputs.len() as u32)
            }
            _ => return None,
        };
        Some((end, (0..outputs).map(|output| copy_of(task.output(output))).collect()))
    }

    fn hold(&mut self, file: FileId) -> bool {
        let is_new = self.copies.insert(file);
        self.observed.copies.fetch_add(u64::from(is_new), Relaxed);
        is_new
    }

    fn finish_tasks(&mut self, outbox: &Outbox) {
        let now = Instant::now();
        while let Some(due) = self.running.first_entry().filter(|due| due.key().0 <= now) {
            let Running { key, outputs, waited, run_time, unsaved_inputs } = due.remove();
            let files = (0..outputs).map(|output| key.task.output(output));
            files.clone().for_each(|file| _ = self.hold(file));
            let outputs = files.map(content_of).collect();
            let success = Success {
                outputs,
                waited,
                run_time,
                runtime: None,
                repeatable: true,
                unsaved_inputs,
            };
            let result = AttemptResult { attempt: key, outcome: Outcome::Succeeded(success) };
            self.observed.first_runs.fetch_add(u64::from(is_first(key)), Relaxed);
            self.finished.insert(key.id, (result.clone(), now));
            let _ = outbox.send(Report::Finished(Box::new(result)));
        }
    }

    fn settle(&mut self, attempt: AttemptId) {
        match self.finished.remove(&attempt) {
            Some((result, ended)) if is_first(result.attempt) => {
                self.observed.commits.lock().push((ended, Instant::now()));
            }
            Some(_) => {}
            None => self.running.retain(|&(_, id), _| id != attempt),
        }
    }
}

fn is_first(attempt: AttemptKey) -> bool {
    matches!(attempt.purpose, Purpose::First | Purpose::Trial)
}
