//! The simulated cluster as a whole: its clock, and what a client can do to it.

use std::{collections::VecDeque, ops::Range, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use regrow_core::{
    ByteCount, ByteRate, ClusterId, Core, Epoch, ErrorKind, Event, MemoryStore, Request, RequestId,
    RequestToken, Response, Result, Settings,
    policy::{self, CutPolicy},
};

use crate::{
    agenda::Agenda,
    durable::{Direction, Durable},
    leader::Leader,
    oracle::{History, Oracle},
    worker::{self, Worker, WorkerId},
};

pub(crate) const CLUSTER: ClusterId = ClusterId(7);

/// Makes the policy of each new leader.
pub type PolicyMaker = fn() -> Box<dyn CutPolicy>;

/// What a [`World`] is made of.
#[derive(Clone, Debug)]
pub struct Config {
    /// All its randomness.
    pub seed: u64,
    /// The cluster's settings. Durable storage writes at their rate.
    pub settings: Settings,
    /// How fast durable storage reads.
    pub durable_read_rate: ByteRate,
    /// How many workers there are.
    pub workers: usize,
    /// How many of them are in each rack.
    pub rack_size: usize,
    /// Each worker's memory.
    pub memory: ByteCount,
    /// Each worker's slots.
    pub slots: u32,
    /// How fast a worker receives from other workers, all told.
    pub network_rate: ByteRate,
    /// How long a message takes.
    pub latency: Range<Duration>,
    /// How long the log takes to commit a batch.
    pub commit_delay: Range<Duration>,
    /// The time between the core's ticks.
    pub tick: Duration,
    /// The checkpointer's policy.
    pub policy: PolicyMaker,
    /// Whether it may save anything but cuts.
    pub uses_spare_bandwidth: bool,
    /// Whether every live file is checked again whenever an object is deleted.
    pub is_thorough: bool,
    /// Whether to print all that the core hears and does.
    pub is_traced: bool,
}

impl Default for Config {
    /// A small cluster with room to spare.
    fn default() -> Self {
        Self {
            seed: 0,
            settings: Settings {
                budget: Duration::from_secs(10),
                budget_slots: 64,
                durable_rate: ByteRate(10 << 20),
                worker_timeout: Settings::default_worker_timeout(),
            },
            durable_read_rate: ByteRate(10 << 20),
            workers: 4,
            rack_size: 2,
            memory: ByteCount::mib(256),
            slots: 2,
            network_rate: ByteRate(1 << 30),
            latency: Duration::from_micros(100)..Duration::from_micros(500),
            commit_delay: Duration::from_millis(1)..Duration::from_millis(3),
            tick: Core::TICK,
            policy: policy::shipped,
            uses_spare_bandwidth: true,
            is_thorough: true,
            is_traced: false,
        }
    }
}

/// What a client hears back. If the leader is lost first, that is a retryable error.
pub type Answer = (RequestId, Result<Response>);

/// Something that will happen.
pub(crate) enum Happening {
    Election,
    /// An event reaches the leader of this epoch, if it still leads.
    ToLeader(Epoch, Event),
    Request(RequestId, Box<Request>),
    TakeBatch(Epoch),
    Commit(Epoch),
    /// Something happens in this life of a worker.
    Worker(WorkerId, u64, worker::Event),
    /// A transfer ends, unless the link has changed since this version of it.
    Link(Direction, u64),
    Answer(Box<Answer>),
}

/// The core, and all that is around it.
pub struct World {
    pub(crate) config: Config,
    pub(crate) now: Duration,
    pub(crate) random: SmallRng,
    pub(crate) agenda: Agenda<Happening>,
    pub(crate) store: MemoryStore,
    pub(crate) leader: Option<Leader>,
    pub(crate) workers: Vec<Worker>,
    pub(crate) durable: Durable,
    pub(crate) oracle: Oracle,
    answers: VecDeque<Answer>,
    last_number: u64,
}

impl World {
    /// A cluster whose workers have joined.
    pub fn new(config: Config) -> Self {
        let store = MemoryStore::default();
        store.apply(Core::create(CLUSTER, &config.settings));
        let mut world = Self {
            now: Duration::ZERO,
            random: SmallRng::seed_from_u64(config.seed),
            agenda: Agenda::default(),
            leader: None,
            workers: (0..config.workers).map(|index| Worker::new(index, &config)).collect(),
            durable: Durable::new(config.settings.durable_rate, config.durable_read_rate),
            oracle: Oracle::new(config.settings.clone()),
            answers: VecDeque::new(),
            last_number: 0,
            store,
            config,
        };
        world.elect();
        world.worker_ids().for_each(|worker| world.restart(worker));
        world.pass(Duration::from_secs(1));
        world
    }

    /// The time since the cluster was created.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// What has happened so far.
    pub fn history(&self) -> &History {
        &self.oracle.history
    }

    /// How many records the catalog has.
    pub fn catalog_records(&self) -> usize {
        self.store.entry_count()
    }

    /// A token that has not been used.
    pub fn token(&mut self) -> RequestToken {
        RequestToken(self.next_number().into())
    }

    /// Sends a request, whose answer will come from [`Self::next_answer`].
    pub fn send(&mut self, request: Request) -> RequestId {
        let (id, latency) = (RequestId(self.next_number()), self.latency());
        self.after(latency, Happening::Request(id, Box::new(request)));
        id
    }

    /// Runs until a client hears an answer, or else until the time is `limit`.
    pub fn next_answer(&mut self, limit: Duration) -> Option<Answer> {
        while self.answers.is_empty() && self.step(limit) {}
        self.answers.pop_front()
    }

    /// Sends a request and runs until it is answered. Other answers wait their turn.
    pub fn call(&mut self, request: Request) -> Result<Response> {
        let id = self.send(request);
        loop {
            if let Some((_, answer)) = self.answers.pop_back_if(|(last, _)| *last == id) {
                return answer;
            }
            self.step(Duration::MAX);
        }
    }

    /// Runs for a time.
    pub fn pass(&mut self, time: Duration) {
        let limit = self.now + time;
        while self.step(limit) {}
    }

    /// Runs until `holds`, and panics if that takes longer than `patience`.
    pub fn pass_until(&mut self, patience: Duration, holds: impl Fn(&Self) -> bool) {
        let limit = self.now + patience;
        while !holds(self) {
            assert!(self.step(limit), "what was awaited did not happen within {patience:?}");
        }
    }

    fn step(&mut self, limit: Duration) -> bool {
        let Some((at, happening)) = self.agenda.take_due(limit) else {
            self.now = self.now.max(limit);
            return false;
        };
        self.now = at;
        match happening {
            Happening::Election => self.elect(),
            Happening::ToLeader(epoch, event) => self.tell_leader(epoch, event),
            Happening::Request(id, request) => self.on_request(id, request),
            Happening::TakeBatch(epoch) => self.take_batch(epoch),
            Happening::Commit(epoch) => self.commit_batch(epoch),
            Happening::Worker(worker, life, event) => self.on_worker_event(worker, life, event),
            Happening::Link(direction, version) => self.on_link(direction, version),
            Happening::Answer(answer) => self.answers.push_back(*answer),
        }
        true
    }

    pub(crate) fn answer(&mut self, id: RequestId, answer: Result<Response>) {
        let latency = self.latency();
        self.after(latency, Happening::Answer(Box::new((id, answer))));
    }

    pub(crate) fn answer_no_leader(&mut self, id: RequestId) {
        self.answer(id, Err(ErrorKind::TryAgain.because(NO_LEADER)));
    }

    pub(crate) fn after(&mut self, delay: Duration, happening: Happening) {
        self.agenda.add(self.now + delay, happening);
    }

    pub(crate) fn latency(&mut self) -> Duration {
        self.draw(self.config.latency.clone())
    }

    pub(crate) fn draw(&mut self, range: Range<Duration>) -> Duration {
        let nanos = range.start.as_nanos() as u64..range.end.as_nanos() as u64;
        Duration::from_nanos(self.random.random_range(nanos))
    }

    pub(crate) fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub(crate) fn trace(&self, line: impl FnOnce() -> String) {
        if self.config.is_traced {
            println!("{:10.4} {}", self.now.as_secs_f64(), line());
        }
    }
}

/// The message of the error that stands for no answer at all.
pub(crate) const NO_LEADER: &str = "no leader answered";
