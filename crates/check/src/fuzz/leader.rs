//! Hostile but well-formed requests and reports, straight into the leader's core. Workers answer
//! their commands, truthfully or not, so that the hostile messages meet a core with work under way.

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use rand::{Rng, rngs::SmallRng};
use regrow_core::{
    Action, AttemptId, AttemptResult, ByteCount, ByteRate, Checkpoint, ClusterId, Command, Content,
    Core, Digest, Epoch, Event, FileRef, Hello, JobSpec, Keep, Limits, MemoryStore, Outcome,
    Recipe, RecipeRef, Report, Request, RequestId, Response, Right, Scope, SessionId, Settings,
    Success, TokenId, WorkerInfo, policy,
};
use serde::de::DeserializeOwned;

use super::arbitrary::arbitrary;
use crate::{blob::Blob, plan::Plan};

const STEPS: usize = 300;
const NEVER: u32 = u32::MAX;
const HOLDER: TokenId = TokenId(2);

struct World<'a> {
    random: &'a mut SmallRng,
    are_workers_hostile: bool,
    /// Whether some requests come with the scoped token [`HOLDER`].
    has_holder: bool,
    store: MemoryStore,
    core: Core,
    epoch: Epoch,
    elapsed: Duration,
    numbers: u64,
    sessions: Vec<SessionId>,
    /// What each attempt that was sent is to write.
    outputs: HashMap<AttemptId, Vec<FileRef>>,
    /// What the core has caused, and is yet to hear of.
    due: VecDeque<Event>,
}

pub(super) fn case(random: &mut SmallRng, are_workers_hostile: bool) {
    let mut world = World::new(random, are_workers_hostile);
    world.create_holder();
    (0..STEPS).for_each(|_| world.step());
}

fn recover(store: &MemoryStore, epoch: Epoch) -> Core {
    Core::recover(Box::new(store.clone()), epoch, policy::shipped()).expect("it was created")
}

impl<'a> World<'a> {
    fn new(random: &'a mut SmallRng, are_workers_hostile: bool) -> Self {
        let settings = Settings {
            budget: Duration::from_secs(3),
            budget_slots: 2,
            durable_rate: ByteRate(1000),
            worker_timeout: Duration::from_secs(3600),
        };
        let store = MemoryStore::default();
        store.apply(Core::create(ClusterId(1), &settings));
        let (core, epoch) = (recover(&store, Epoch(1)), Epoch(1));
        let (elapsed, numbers, sessions, outputs, due) = Default::default();
        Self {
            random,
            are_workers_hostile,
            has_holder: false,
            store,
            core,
            epoch,
            elapsed,
            numbers,
            sessions,
            outputs,
            due,
        }
    }

    fn create_holder(&mut self) {
        let rights = [Right::Read, Right::Write, Right::Run].into_iter();
        let scope = rights.fold(Scope::default(), |scope, right| scope.with(right, ["b", "c"]));
        let (token, name) = (self.made_up(), "holder".into());
        self.ask(Request::CreateToken { token, id: HOLDER, name, scope, life: None });
        self.has_holder = true;
    }

    fn step(&mut self) {
        match self.random.random_range(0..100) {
            _ if self.sessions.len() < 2 => self.join(),
            0 => {
                // What a hostile message left in the log must not stop the next leader either.
                self.epoch.0 += 1;
                self.core = recover(&self.store, self.epoch);
                (self.elapsed, self.sessions, self.due) = Default::default();
            }
            1 => {
                let session = self.sessions.remove(0);
                self.handle(Event::SessionEnded(session));
            }
            2..10 => {
                self.elapsed += Duration::from_millis(1 << self.random.random_range(5..14));
                self.handle(Event::Tick);
            }
            10..14 => {
                let request = Request::Submit { token: self.made_up(), job: self.job() };
                self.ask(request);
            }
            14..40 => {
                let request = self.made_up();
                self.ask(request);
            }
            40..50 if self.are_workers_hostile => {
                let report = self.made_up();
                self.handle(Event::Report(self.sessions[0], report));
            }
            _ => self.due.pop_front().into_iter().for_each(|event| self.handle(event)),
        }
    }

    fn made_up<T: DeserializeOwned>(&mut self) -> T {
        arbitrary(self.random, 10)
    }

    /// `truth`, unless the worker lies.
    fn said<T: DeserializeOwned>(&mut self, truth: T) -> T {
        let lies = self.are_workers_hostile && self.random.random_ratio(1, 12);
        if lies { arbitrary(self.random, 3) } else { truth }
    }

    fn ask(&mut self, request: Request) {
        self.numbers += 1;
        let (id, request) = (RequestId(self.numbers), Box::new(request));
        let is_scoped = self.has_holder && self.random.random_ratio(1, 3);
        self.handle(match is_scoped {
            true => Event::ScopedRequest(id, HOLDER, request),
            false => Event::Request(id, request),
        });
    }

    /// A valid job, with a few of its fields made up.
    fn job(&mut self) -> JobSpec {
        let (folder, input) = (format!("/b/{}", self.numbers), Blob { seed: 0, size: 8 });
        let mut plan = Plan::draw(self.random, folder, String::new(), vec![input]);
        plan.stages.truncate(4);
        let mut job = plan.spec(&Recipe { command: vec!["a".into()], ..Recipe::default() });
        job.stages[0].inputs.clear();
        for stage in &mut job.stages {
            match self.random.random_range(0..24) {
                0 => stage.tasks = arbitrary(self.random, 2),
                1 => stage.outputs = arbitrary(self.random, 2),
                2 | 3 => stage.inputs.push(self.made_up()),
                4..8 => stage.naming = self.made_up(),
                8 => stage.keep = self.made_up::<Option<Keep>>(),
                9 => stage.limits = arbitrary::<Limits>(self.random, 2),
                10 => stage.recipe = self.made_up::<RecipeRef>(),
                _ => {}
            }
        }
        job
    }

    fn join(&mut self) {
        self.numbers += 1;
        let session = SessionId(self.numbers);
        let (memory, slots) = (self.said(ByteCount::mib(8)), self.said(2));
        let worker = WorkerInfo { memory, slots, ..arbitrary(self.random, NEVER) };
        let (running, finished) = self.said(Default::default());
        let hello = Hello { worker, cluster: self.said(None), running, finished };
        self.sessions.push(session);
        self.handle(Event::Report(session, Report::Hello(Box::new(hello))));
        self.handle(Event::Report(session, Report::InventoryDone));
    }

    fn handle(&mut self, event: Event) {
        self.core.handle(self.elapsed, event);
        let Some(batch) = self.core.take_batch() else { return };
        self.store.apply(batch.writes);
        self.core.handle(self.elapsed, Event::Applied(batch.number));
        for action in batch.actions {
            match action {
                Action::Command(session, command) => {
                    let report = self.obey(command);
                    self.due.extend(report.map(|report| Event::Report(session, report)));
                }
                Action::Reply(_, Ok(Response::Upload(ticket))) => {
                    let (token, path, content, checkpoint, only_if) = self.made_up();
                    let checkpoint = Checkpoint { object: ticket.object, ..checkpoint };
                    let commit =
                        Request::CommitUpload { token, path, content, checkpoint, only_if };
                    self.numbers += 1;
                    self.due.push_back(Event::Request(RequestId(self.numbers), Box::new(commit)));
                }
                Action::EndSession(session) => self.sessions.retain(|open| *open != session),
                Action::Reply(..) | Action::Announce(_) => {}
            }
        }
    }

    fn obey(&mut self, command: Command) -> Option<Report> {
        let content = Content { size: ByteCount::kib(500), digest: Digest([0; 16]) };
        Some(match command {
            Command::Run(task) => {
                let file = |output| FileRef { id: task.attempt.task.output(output), content };
                self.outputs.insert(task.attempt.id, (0..task.outputs).map(file).collect());
                let followed = task.follows.and_then(|it| self.outputs.get(&it.attempt).cloned());
                let success = Success {
                    outputs: vec![self.said(content); task.outputs as usize],
                    waited: self.said(Duration::ZERO),
                    run_time: self.said(Duration::from_secs(1)),
                    runtime: self.said(None),
                    repeatable: self.said(true),
                    unsaved_inputs: self.said(followed.unwrap_or_default()),
                };
                let outcome = self.said(Outcome::Succeeded(success));
                let purpose = self.said(task.attempt.purpose);
                let attempt = regrow_core::AttemptKey { purpose, ..task.attempt };
                Report::Finished(Box::new(AttemptResult { attempt, outcome }))
            }
            Command::Upload { object, files, .. } => {
                let (offset, length) = self.said((0, content.size));
                let checkpoints = vec![Checkpoint { object, offset, length }; files.len()];
                Report::Uploaded { object, result: self.said(Ok(checkpoints)) }
            }
            Command::Fetch(source) => Report::Gained(vec![self.said(source.file)]),
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use regrow_core::{AttemptKey, Purpose, RequestToken, StageId, TaskId};

    use super::*;
    use crate::plan::Stage;

    #[test]
    fn hostile_messages_meet_a_core_that_saves_and_checkpoints() {
        let (mut saved, mut checkpointed) = (0, 0);
        for seed in 0..50 {
            let random = &mut SmallRng::seed_from_u64(seed);
            let mut world = World::new(random, true);
            (0..STEPS).for_each(|_| world.step());
            let status = Event::Request(RequestId(0), Box::new(Request::Status));
            world.core.handle(world.elapsed, status);
            for action in world.core.take_batch().unwrap().actions {
                if let Action::Reply(_, Ok(Response::Status(status))) = action {
                    saved += status.totals.tasks_saved;
                    checkpointed += u64::from(status.totals.bytes_checkpointed.0 > 0);
                }
            }
        }
        assert!(
            saved > 100 && checkpointed > 5,
            "{saved} tasks, and checkpoints in {checkpointed} cases"
        );
    }

    #[test]
    fn a_budget_too_long_to_read_back_does_not_stop_the_next_leader() {
        let random = &mut SmallRng::seed_from_u64(0);
        let mut world = World::new(random, false);
        world.ask(Request::RaiseBudget { budget: Duration::MAX });
        recover(&world.store, Epoch(2));
    }

    #[test]
    fn an_attempt_whose_id_was_never_issued_is_not_adopted() {
        let random = &mut SmallRng::seed_from_u64(0);
        let worker = WorkerInfo { memory: ByteCount::mib(8), ..arbitrary(random, NEVER) };
        let mut world = World::new(random, false);
        let (folder, source, stages) = ("/b/j".into(), String::new(), vec![Stage::plain(0, 2, 8)]);
        let recipe = Recipe { command: vec!["a".into()], ..Recipe::default() };
        let mut job = Plan { folder, source, inputs: Vec::new(), stages }.spec(&recipe);
        job.stages[0].inputs.clear();
        world.ask(Request::Submit { token: RequestToken(0), job });

        let (id, task) =
            (AttemptId { epoch: Epoch(1), sequence: 99 }, TaskId { stage: StageId(1), index: 0 });
        let running = vec![AttemptKey { id, task, purpose: Purpose::First }];
        let hello = Box::new(Hello { worker, cluster: None, running, finished: Vec::new() });
        world.core.handle(Duration::ZERO, Event::Report(SessionId(9), Report::Hello(hello)));
        let is_refusal = |action: &Action| matches!(action, Action::Command(_, Command::Settle(ids)) if *ids == [id]);
        assert!(world.core.take_batch().unwrap().actions.iter().any(is_refusal));
    }
}
