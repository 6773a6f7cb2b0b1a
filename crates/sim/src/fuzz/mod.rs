//! One seed's run: random clients under random faults, then healing, then removing everything.
//!
//! The oracle checks safety all along. What is checked here is what can only be seen at the end:
//! that every job ends as it should, every live file can be read, and all is collected.

mod clients;
mod jobs;

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use regrow_core::{ByteCount, ByteRate, ErrorKind, JobState, RecipeRef, Request, Settings, policy};

use self::clients::Clients;
use crate::{
    Behaviour, Config, Health, History, PolicyMaker, WorkerId, World,
    agenda::Agenda,
    policies::{Edge, OldestFirst},
};

/// After this many, the core may take a task for the killer of its workers.
const FAULTS_TO_BLAME_A_TASK: u32 = 20;

struct Run {
    world: World,
    random: SmallRng,
    steps: Agenda<Step>,
    clients: Clients,
    task_bytes_max: ByteCount,
    allows_treachery: bool,
    faults: u32,
    /// Faults that leave a worker partly within reach, on top of the others.
    partial_faults: u32,
}

type Harm = fn(&mut World, WorkerId);
type Cure = fn(WorkerId) -> Step;

enum Step {
    Act,
    Send(Box<Request>),
    Fault,
    PartialFault,
    Restart(WorkerId),
    Heal(WorkerId),
    HealDurable,
}

/// Runs one seed, and panics if a promise is broken. With `is_traced`, prints all that happens.
pub fn run(seed: u64, is_traced: bool) -> History {
    let mut random = SmallRng::seed_from_u64(!seed);
    let config = Config { is_traced, ..draw_config(seed, &mut random) };
    let task_bytes_max =
        config.memory.scaled(1.0 / pick(&mut random, &[2.0, 4.0, 6.0, 12.0, 100.0]));
    let allows_treachery = random.random_bool(0.15);
    let world = World::new(config);
    world.trace(|| format!("{:?}", world.config));
    let (steps, clients) = Default::default();
    let (faults, partial_faults) = pick(&mut random, &[(0, 0), (3, 3), (10, 9), (19, 0), (60, 20)]);
    let mut run = Run {
        world,
        random,
        steps,
        clients,
        task_bytes_max,
        allows_treachery,
        faults,
        partial_faults,
    };
    run.wreak_havoc();
    run.check_jobs();
    run.check_files();
    if run.random.random() {
        run.world.worker_ids().for_each(|worker| run.world.restart(worker));
        run.check_files();
    }
    run.world.remove("/keep/");
    run.world.assert_all_is_collected();
    run.world.history().clone()
}

fn pick<T: Copy>(random: &mut SmallRng, options: &[T]) -> T {
    *options.choose(random).expect("there are options")
}

fn draw_config(seed: u64, random: &mut SmallRng) -> Config {
    let policies: [PolicyMaker; 4] =
        [policy::shipped, policy::shipped, || Box::new(Edge), || Box::new(OldestFirst)];
    let delay = Duration::from_micros(pick(random, &[200, 2000, 20_000]));
    Config {
        seed,
        settings: Settings {
            budget: Duration::from_millis(pick(random, &[500, 1000, 3000, 10_000])),
            budget_slots: pick(random, &[1, 2, 64]),
            durable_rate: ByteRate(pick(random, &[1, 5, 20, 250]) * 200_000),
            worker_timeout: Duration::from_secs(pick(random, &[1, 5])),
        },
        durable_read_rate: ByteRate(pick(random, &[2, 50]) << 20),
        workers: random.random_range(1..=6),
        rack_size: 2,
        memory: ByteCount::mib(pick(random, &[4, 16])),
        slots: pick(random, &[1, 1, 2, 4]),
        network_rate: ByteRate(pick(random, &[10, 1000]) << 20),
        latency: Duration::from_micros(50)..Duration::from_millis(pick(random, &[1, 1, 30])),
        commit_delay: delay..delay * 5,
        policy: pick(random, &policies),
        ..Config::default()
    }
}

impl Run {
    fn within(&mut self, time: Duration, step: Step) {
        let at = self.world.now() + time.mul_f64(self.random.random());
        self.steps.add(at, step);
    }

    /// Returns when every fault has been undone and every client has had its last answer.
    fn wreak_havoc(&mut self) {
        let span = Duration::from_secs(pick(&mut self.random, &[2, 10, 30, 90]));
        (0..self.random.random_range(20..400)).for_each(|_| self.within(span, Step::Act));
        (0..self.faults).for_each(|_| self.within(span, Step::Fault));
        (0..self.partial_faults).for_each(|_| self.within(span, Step::PartialFault));
        while self.steps.next_time().is_some() || !self.clients.pending.is_empty() {
            let limit = self.steps.next_time().unwrap_or(Duration::MAX);
            if let Some((id, answer)) = self.world.next_answer(limit) {
                self.on_answer(id, answer);
            } else if let Some((_, step)) = self.steps.take_due(limit) {
                self.take(step);
            }
        }
        // A drain that is under way may yet retire a worker, so it is called off by a restart.
        for worker in self.world.status().workers.iter().filter(|worker| worker.draining) {
            self.world.restart(WorkerId::of(&worker.info.peer));
        }
        self.world.pass(Duration::from_secs(4));
        self.world.worker_ids().for_each(|worker| self.take(Step::Restart(worker)));
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Act => self.act(),
            Step::Send(request) => self.send(*request),
            Step::Fault => self.cause_fault(),
            Step::PartialFault => self.cause_partial_fault(),
            Step::Restart(worker) if self.world.is_running(worker) => {}
            Step::Restart(worker) => self.world.restart(worker),
            Step::Heal(worker) => self.world.heal(worker),
            Step::HealDurable => self.world.set_durable_health(Health::Sound),
        }
    }

    /// How long a fault lasts, one worker, and the workers that are struck with it.
    fn draw_outage(&mut self) -> (Duration, WorkerId, Vec<WorkerId>) {
        let outage = Duration::from_millis(pick(&mut self.random, &[20, 200, 2000, 15_000]));
        let one = WorkerId(self.random.random_range(0..self.world.config.workers));
        let victims = match self.random.random_range(0..6) {
            0 => self.world.worker_ids().collect(),
            1 | 2 => self.world.rack(one.0 / self.world.config.rack_size),
            _ => vec![one],
        };
        (outage, one, victims)
    }

    fn cause_partial_fault(&mut self) {
        let (outage, _, victims) = self.draw_outage();
        let harm = pick::<Harm>(&mut self.random, &[World::mute, World::deafen, World::garble]);
        for victim in victims {
            harm(&mut self.world, victim);
            self.within(outage, Step::Heal(victim));
        }
    }

    fn cause_fault(&mut self) {
        let (outage, one, victims) = self.draw_outage();
        let (harm, cure): (Harm, Cure) = match self.random.random_range(0..12) {
            0 | 1 => (World::kill, Step::Restart),
            2 => (World::power_off, Step::Restart),
            3 | 4 => (World::pause, Step::Heal),
            5 | 6 => (World::cut_off, Step::Heal),
            7..=9 => return self.world.lose_leader(outage / 4),
            10 => {
                let healths = [Health::Slow(0.05), Health::Failing, Health::Absent];
                self.world.set_durable_health(pick(&mut self.random, &healths));
                return self.within(outage, Step::HealDurable);
            }
            _ => {
                self.send(Request::Drain { worker: one.to_string(), wait: outage });
                return self.within(outage * 2, Step::Restart(one));
            }
        };
        for victim in victims {
            harm(&mut self.world, victim);
            self.within(outage, cure(victim));
        }
    }

    /// Every job ends, and none fails without a cause of its own.
    fn check_jobs(&mut self) {
        for (job, spec) in self.clients.jobs.clone() {
            let has = |behaviour: Behaviour| {
                spec.stages.iter().any(|s| s.recipe == RecipeRef::Inline(behaviour.recipe()))
            };
            let state = self.world.await_job(job).state;
            let is_right = match &state {
                JobState::Succeeded => !has(Behaviour::Crashing) && !has(Behaviour::Random),
                JobState::Failed(failure) => match (failure.error.kind, &failure.error.message) {
                    (ErrorKind::Refused, _) => has(Behaviour::Random),
                    (_, why) if why.contains("it crashed") => has(Behaviour::Crashing),
                    (_, why) if why.contains("gave other bytes") => self.allows_treachery,
                    (_, why) if why.contains("too big") => self.world.has_oversized_task(job),
                    (_, why) if why.contains("kills them") => self.faults >= FAULTS_TO_BLAME_A_TASK,
                    (_, why) => why.contains("which ended unfinished"),
                },
                _ => self.clients.cancelled.contains(&job),
            };
            assert!(is_right, "job {job} ended as it should not have: {state:?}");
        }
    }

    /// Every live file can be read, unless only a program that broke its word could regrow it.
    fn check_files(&mut self) {
        let live = self.world.oracle.live_files().map(|(path, file)| (path.clone(), file));
        for (path, file) in live.collect::<Vec<_>>() {
            if let Err(error) = self.world.read(&path) {
                let is_excused =
                    error.is_retryable() && self.world.oracle.relies_on_treachery(file);
                assert!(is_excused, "{path} is lost: {error}");
            }
        }
        let listing = Request::List { prefix: "/temp/".into(), after: None, limit: 1 };
        let Ok(regrow_core::Response::Entries(page)) = self.world.ask(&listing) else {
            panic!("there is no listing")
        };
        assert_eq!(page.items, [], "an output outlived its job");
    }
}
