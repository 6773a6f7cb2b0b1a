//! Runs Marlow's day, and others like it, under one checkpoint policy.

mod scenario;
mod workload;

use std::{collections::BTreeMap, time::Duration};

use regrow_core::{
    ByteCount, ClusterStatus, JobId, JobState, Request, RequestId, Response, Result, Totals,
};

pub use self::scenario::Scenario;
use self::workload::Job;
use crate::{Config, History, PolicyMaker, World, agenda::Agenda, policies::GateOnly};

const RACK_OUTAGE: Duration = Duration::from_secs(3600);
const SAMPLES_PER_BUDGET: u32 = 5;

/// What came of a scenario.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// The time from each job's submission to its end, in the order of submission. None if it failed
    /// or did not end in time.
    pub job_times: Vec<Option<Duration>>,
    /// When the last job ended, or the run was stopped.
    pub length: Duration,
    /// The fewest bytes that could have kept all jobs within the budget.
    pub optimum: ByteCount,
    /// What the oracle saw.
    pub history: History,
    /// What the core counted.
    pub totals: Totals,
    /// How things stood, at even intervals.
    pub samples: Vec<Sample>,
    /// The warnings in `status` when the most tasks were held at the gate.
    pub warnings: Vec<String>,
}

/// How things stood at one time.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// When.
    pub at: Duration,
    /// The most exposure that a file was saved with since the last sample, by the oracle.
    pub exposure: Duration,
    /// The bytes that were being uploaded, or were due to be.
    pub backlog: ByteCount,
    /// The memory that was taken on all workers.
    pub memory: ByteCount,
    /// The bytes of outputs saved so far.
    pub saved: ByteCount,
    /// The tasks that the gate was holding.
    pub tasks_held: u64,
    /// The jobs that had not started.
    pub jobs_queued: u64,
}

struct Day<'a> {
    scenario: &'a Scenario,
    jobs: Vec<Job>,
    world: World,
    steps: Agenda<Step>,
    /// The job that each request is about. A request for the status is about none.
    pending: BTreeMap<RequestId, Option<usize>>,
    jobs_left: usize,
    most_held: u64,
    outcome: Outcome,
}

enum Step {
    Submit(usize),
    RemoveOutputs(usize, JobId),
    Sample,
    LoseRack,
    RestoreRack,
}

impl Scenario {
    /// The same jobs on the same cluster with no budget and no failure: what slowdown is against.
    pub fn unprotected(&self) -> Self {
        let mut config = Config { policy: || Box::new(GateOnly), ..self.config.clone() };
        config.settings.budget *= 1000;
        Self { config, rack_loss: None, ..self.clone() }
    }

    /// The same under another policy.
    pub fn under(&self, policy: PolicyMaker) -> Self {
        Self { config: Config { policy, ..self.config.clone() }, ..self.clone() }
    }

    /// Runs until every job has ended, or time is up. The oracle checks every promise on the way.
    pub fn run(&self) -> Outcome {
        let jobs = workload::draw(self);
        let optimum = jobs.iter().map(|job| job.optimum(self.config.settings.budget)).sum();
        let mut day = Day {
            scenario: self,
            world: World::new(self.config.clone()),
            steps: Agenda::default(),
            pending: BTreeMap::new(),
            jobs_left: jobs.len(),
            most_held: 0,
            outcome: Outcome { job_times: vec![None; jobs.len()], optimum, ..Outcome::default() },
            jobs,
        };
        day.run();
        day.outcome
    }
}

fn folder(job: usize) -> String {
    format!("/out/{job:05}")
}

impl Day<'_> {
    fn run(&mut self) {
        let start = self.world.now();
        for (index, job) in self.jobs.iter().enumerate() {
            self.steps.add(start + job.arrival, Step::Submit(index));
        }
        self.steps.add(start, Step::Sample);
        if let Some(at) = self.scenario.rack_loss {
            self.steps.add(start + at, Step::LoseRack);
            self.steps.add(start + at + RACK_OUTAGE, Step::RestoreRack);
        }
        while self.jobs_left > 0 && self.world.now() < self.scenario.length + self.scenario.overtime
        {
            let limit = self.steps.next_time().expect("a sample is always due");
            if let Some((id, answer)) = self.world.next_answer(limit) {
                self.on_answer(id, answer);
            } else if let Some((_, step)) = self.steps.take_due(limit) {
                self.take(step);
            }
        }
        self.outcome.length = self.world.now() - start;
        self.take(Step::Sample);
        let status = self.world.status();
        self.sample(status);
        self.outcome.history = self.world.history().clone();
    }

    fn send(&mut self, request: Request, job: Option<usize>) {
        self.pending.insert(self.world.send(request), job);
    }

    fn take(&mut self, step: Step) {
        match step {
            Step::Submit(index) => {
                let job = self.jobs[index].spec(self.scenario, folder(index));
                let token = self.world.token();
                self.send(Request::Submit { token, job }, Some(index));
            }
            Step::RemoveOutputs(index, job) => {
                self.world.remove(&folder(index));
                self.world.forget_job(job);
            }
            Step::Sample => {
                self.send(Request::Status, None);
                let interval = self.scenario.config.settings.budget / SAMPLES_PER_BUDGET;
                self.steps.add(self.world.now() + interval, Step::Sample);
            }
            Step::LoseRack => self.world.rack(0).into_iter().for_each(|w| self.world.power_off(w)),
            Step::RestoreRack => self.world.rack(0).into_iter().for_each(|w| self.world.restart(w)),
        }
    }

    fn on_answer(&mut self, id: RequestId, answer: Result<Response>) {
        match (self.pending.remove(&id).flatten(), answer) {
            (Some(index), Ok(Response::Job(info))) if info.state.is_final() => {
                let time = (info.state == JobState::Succeeded).then_some(info.elapsed);
                self.outcome.job_times[index] = time;
                self.jobs_left -= 1;
                let at = self.world.now() + self.scenario.output_life;
                self.steps.add(at, Step::RemoveOutputs(index, info.id));
            }
            (Some(index), Ok(Response::Job(info))) => {
                self.send(Request::WatchJob { job: info.id, wait: Request::WAIT_MAX }, Some(index));
            }
            (None, Ok(Response::Status(status))) => self.sample(*status),
            (_, answer) => panic!("a request was answered with {answer:?}"),
        }
    }

    fn sample(&mut self, status: ClusterStatus) {
        self.outcome.samples.push(Sample {
            at: self.world.now(),
            exposure: self.world.take_peak_exposure(),
            backlog: status.checkpoints.backlog,
            memory: self.world.memory_taken(),
            saved: status.totals.bytes_saved,
            tasks_held: status.checkpoints.tasks_held,
            jobs_queued: status.jobs_queued,
        });
        if status.checkpoints.tasks_held > self.most_held {
            (self.most_held, self.outcome.warnings) =
                (status.checkpoints.tasks_held, status.warnings);
        }
        self.outcome.totals = status.totals;
    }
}
