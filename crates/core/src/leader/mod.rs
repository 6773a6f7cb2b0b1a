//! The leader's state and its event loop. Each file below adds one topic to [`Core`].
//!
//! An event changes what is known and notes what must be looked at again. The looking happens in
//! [`Core::take_batch`], from work lists, so no decision recurses and each is made once for a
//! whole batch of events.

mod access;
mod checkpoints;
mod clients;
mod collector;
mod jobs;
mod outgoing;
mod tasks;
mod views;
mod workers;

use std::{collections::BTreeMap, mem, time::Duration};

use self::{
    checkpoints::{checkpointer, link, upload_pace},
    clients::{namespace, requests},
    jobs::{life, recipes},
    tasks::{placement, runs},
    workers::{inventory, roster},
};
use crate::{
    Action, Batch, ClusterId, Command, Epoch, Event, Fact, FileId, JobId, Moment, RequestId,
    SessionId, Settings, StageId, Store, TaskId, Totals, WallTime, Write,
    catalog::{self, Catalog, ClusterRecord, Counters, keys},
    graph::Graph,
    policy::CutPolicy,
};

/// How many expired records one tick deletes at most.
const EXPIRIES_PER_TICK: usize = 4096;
/// A run of drops is cut here, since a command must fit in a message.
const DROPS_PER_COMMAND: usize = 4096;

/// One leader's view of the cluster, from its election until it is deposed.
pub struct Core {
    cluster: ClusterId,
    epoch: Epoch,
    settings: Settings,
    counters: Counters,
    /// When this leader took over.
    started: Moment,
    now: Moment,
    /// How far `now` has fallen behind real time. Workers' tasks went on meanwhile.
    skipped: Duration,
    wall_time: WallTime,
    /// Numbers the attempts, objects and timers of this epoch.
    sequence: u64,
    catalog: Catalog,
    graph: Graph,
    recipes: recipes::Recipes,
    jobs: life::Jobs,
    runs: runs::Runs,
    workers: roster::Workers,
    inventories: inventory::Inventories,
    placement: placement::Placement,
    checkpointer: checkpointer::Checkpointer,
    link: link::Link,
    upload_pace: upload_pace::UploadPace,
    collector: collector::Collector,
    clients: requests::Clients,
    removals: namespace::Removals,
    timers: BTreeMap<(Moment, u64), Timer>,
    totals: Totals,
    actions: Vec<Action>,
    outgoing: outgoing::Outgoing,
}

/// Something to do later. Each checks, when it fires, whether it still applies.
enum Timer {
    Deadline(RequestId),
    LeaseEnds(FileId),
    Retry(TaskId),
    WriteThrough(TaskId),
    PlanCut(JobId),
    UploadAbandoned(StageId),
}

impl Core {
    /// The version of what it stores. It cannot recover from a store of another.
    pub const FORMAT: u32 = catalog::FORMAT;

    /// How often the core wants an [`Event::Tick`].
    pub const TICK: Duration = Duration::from_millis(50);

    /// The writes that make an empty store into a new cluster.
    pub fn create(cluster: ClusterId, settings: &Settings) -> Vec<Write> {
        let settings = settings.clone();
        let record = ClusterRecord { format: catalog::FORMAT, id: cluster, settings };
        vec![Write { key: keys::cluster().bytes, value: Some(catalog::encode(&record)) }]
    }

    /// Takes over a cluster. `store` must have applied everything that any earlier leader
    /// committed. Gives none if the store is empty, that is, if no cluster has been created.
    pub fn recover(
        store: Box<dyn Store>,
        epoch: Epoch,
        policy: Box<dyn CutPolicy>,
    ) -> Option<Self> {
        let catalog = Catalog::new(store);
        let ClusterRecord { format, id: cluster, settings } = catalog.get(&keys::cluster())?;
        assert_eq!(format, catalog::FORMAT, "this catalog was written by another version");
        let counters = catalog.get(&keys::counters()).unwrap_or_default();
        let now = counters.now;
        let mut core = Self {
            graph: Graph::new(settings.clone(), recipes::quarantined(&catalog)),
            workers: roster::Workers::recover(&catalog, now),
            collector: collector::Collector::recover(&catalog, now),
            checkpointer: checkpointer::Checkpointer::new(policy),
            link: link::Link::new(&settings),
            recipes: Default::default(),
            jobs: Default::default(),
            runs: Default::default(),
            inventories: Default::default(),
            removals: Default::default(),
            upload_pace: Default::default(),
            placement: Default::default(),
            clients: Default::default(),
            timers: BTreeMap::new(),
            totals: Totals::default(),
            actions: Vec::new(),
            outgoing: Default::default(),
            sequence: 0,
            started: now,
            skipped: Duration::ZERO,
            wall_time: WallTime::default(),
            now,
            cluster,
            epoch,
            settings,
            counters,
            catalog,
        };
        core.resume_jobs();
        Some(core)
    }

    /// Takes in one event, `elapsed` after [`Core::recover`] by a clock that never goes back.
    pub fn handle(&mut self, elapsed: Duration, event: Event) {
        self.now = self.now.max(self.started + elapsed);
        match event {
            Event::Request(id, request) => self.on_request(id, None, *request),
            Event::ScopedRequest(id, holder, request) => {
                self.on_request(id, Some(holder), *request)
            }
            Event::Report(session, report) => {
                self.hasten_for(session, &report);
                self.on_report(session, report);
            }
            Event::SessionEnded(session) => self.lose_session(session),
            Event::Applied(batch) => self.on_applied(batch),
            Event::Tick => self.on_tick(),
        }
    }

    /// So much time has passed that `elapsed` leaves out, and always will.
    pub fn skip_time(&mut self, gap: Duration) {
        self.skipped += gap;
    }

    /// Says what time of day it is, for the paths that are saved from now on.
    pub fn set_wall_time(&mut self, time: WallTime) {
        self.wall_time = time;
    }

    /// Makes the decisions that are best made once for many events, and gives all the output
    /// since the last call, if there is any.
    pub fn take_batch(&mut self) -> Option<Batch> {
        self.continue_inventories();
        self.continue_upload_ends();
        self.continue_endings();
        self.regrow_lost_files();
        self.run_checkpointer();
        self.collect_garbage();
        self.place_runs();
        self.make_room();
        self.send_deletions();
        self.graph.save_fates(&mut self.catalog);
        if self.catalog.has_writes() {
            self.counters.now = self.now;
            self.catalog.put(keys::counters(), &self.counters);
        } else if self.actions.is_empty() {
            return None;
        }
        let (number, writes) = self.catalog.take_writes();
        let batch = Batch { number, writes, actions: mem::take(&mut self.actions) };
        self.note_outgoing(&batch);
        Some(batch)
    }

    /// Whether it has put work off so as not to delay a batch. If so, [`Core::take_batch`] is worth
    /// calling again without waiting for an event.
    pub fn is_behind(&self) -> bool {
        self.upload_pace.is_behind()
            || self.inventories.is_behind()
            || self.collector.is_behind()
            || !self.jobs.endings.is_empty()
    }

    fn on_tick(&mut self) {
        while let Some(due) = self.timers.first_entry().filter(|due| due.key().0 <= self.now) {
            match due.remove() {
                Timer::Deadline(request) => self.on_deadline(request),
                Timer::LeaseEnds(file) => self.release_reader(file),
                Timer::Retry(task) => self.retry(task),
                Timer::WriteThrough(task) => self.checkpointer.write_through(task),
                Timer::PlanCut(job) => self.resume_cutting(job),
                Timer::UploadAbandoned(stage) => self.abandon_upload(stage),
            }
        }
        self.check_workers();
        self.recall_queued_attempts();
        self.continue_drains();
        self.recheck_gate();
        self.sweep();
        for key in self.catalog.expire(self.now, EXPIRIES_PER_TICK) {
            if let Some(recipe) = keys::as_recipe_use(&key) {
                self.collect_recipe(recipe);
            }
        }
    }

    fn after(&mut self, delay: Duration, timer: Timer) {
        let key = (self.now + delay, self.next_sequence());
        self.timers.insert(key, timer);
    }

    fn next_sequence(&mut self) -> u64 {
        self.sequence += 1;
        self.sequence
    }

    fn next_stage_id(&mut self) -> StageId {
        self.counters.last_stage.0 += 1;
        self.counters.last_stage
    }

    /// Makes a stage resident. False if there is no such stage.
    fn load(&mut self, stage: StageId) -> bool {
        self.graph.load(&self.catalog, stage, self.now)
    }

    fn save_status(&mut self, stage: StageId) {
        self.catalog.put(keys::status(stage), &self.graph[stage].status);
    }

    fn command(&mut self, session: SessionId, command: Command) {
        // Drops come in runs for one worker, and one message is cheaper than many.
        if let Command::Drop(more) = &command
            && let Some(Action::Command(to, Command::Drop(files))) = self.actions.last_mut()
            && *to == session
            && files.len() < DROPS_PER_COMMAND
        {
            return files.extend(more);
        }
        self.actions.push(Action::Command(session, command));
    }

    fn announce(&mut self, fact: Fact) {
        self.actions.push(Action::Announce(fact));
    }
}
