//! Requests that are well formed but late, large or unluckily timed, given straight to a core.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::{collections::VecDeque, sync::Arc, time::Duration};

use regrow_core::{
    Action, AttemptResult, ByteCount, ByteRate, ChunkDigests, ClusterId, Command, Core, Epoch,
    ErrorKind, Event, Hello, Incarnation, InputSource, InputSpec, JobId, JobSpec, JobState, Keep,
    Limits, Mapping, MemoryStore, Naming, Outcome, Peer, Recipe, RecipeRef, Report, Request,
    RequestId, RequestToken, Response, Result, Right, Scope, SessionId, Settings, StageSpec,
    Success, TokenId, WallTime, WorkerInfo, policy,
};

const CLUSTER: ClusterId = ClusterId(1);

fn core() -> Core {
    core_over(MemoryStore::default())
}

fn core_over(store: MemoryStore) -> Core {
    let (budget, worker_timeout) = (Duration::from_secs(1), Duration::from_secs(1));
    let settings = Settings { budget, budget_slots: 1, durable_rate: ByteRate(1), worker_timeout };
    store.apply(Core::create(CLUSTER, &settings));
    Core::recover(Box::new(store), Epoch(1), policy::shipped()).unwrap()
}

fn ask(core: &mut Core, request: Request) -> Result<Response> {
    core.handle(Duration::ZERO, Event::Request(RequestId(1), Box::new(request)));
    let reply = |action| if let Action::Reply(_, answer) = action { Some(answer) } else { None };
    core.take_batch().unwrap().actions.into_iter().find_map(reply).unwrap()
}

fn add_recipe(token: u128, command: &[&str]) -> Request {
    let command = command.iter().map(ToString::to_string).collect();
    let recipe = Recipe { command, ..Recipe::default() };
    Request::AddRecipe { token: RequestToken(token), name: "clean".into(), recipe }
}

fn worker() -> WorkerInfo {
    let (name, address, host, socket) = Default::default();
    WorkerInfo {
        peer: Arc::new(Peer { name, address, host, socket }),
        incarnation: Incarnation(1),
        rack: String::new(),
        pid: 1,
        dir: String::new(),
        memory: ByteCount::mib(64),
        slots: 1,
        can_pin: true,
        warnings: Vec::new(),
    }
}

fn stage(number: u32) -> StageSpec {
    StageSpec {
        name: number.to_string(),
        recipe: RecipeRef::Named("clean".into()),
        arguments: vec![number.to_string()],
        tasks: None,
        outputs: 1,
        inputs: Vec::new(),
        naming: Naming::Unnamed,
        keep: None,
        limits: Limits::default(),
    }
}

fn success(outputs: usize) -> Success {
    let (waited, run_time, runtime, unsaved_inputs) = Default::default();
    let outputs = vec![ChunkDigests::of(b"").content(); outputs];
    Success { outputs, waited, run_time, runtime, repeatable: true, unsaved_inputs }
}

#[test]
fn a_late_try_does_not_give_a_name_back_to_an_older_recipe() {
    let mut core = core();
    let (old, new) = (add_recipe(1, &["old"]), add_recipe(2, &["new"]));
    for request in [old.clone(), new, old] {
        ask(&mut core, request).unwrap();
    }
    let shown = ask(&mut core, Request::ShowRecipe { name: "clean".into() });
    let Ok(Response::Recipe(info)) = shown else { panic!("{shown:?}") };
    assert_eq!(info.recipe.command, ["new"]);
}

#[test]
fn a_small_request_for_a_job_that_is_too_large_to_log_is_refused() {
    let mut core = core();
    // Arguments for `env` are code, so each stage gets its own copy of the recipe.
    ask(&mut core, add_recipe(1, &["env", &"x".repeat(1_000_000)])).unwrap();
    let mut submit = |token, count| {
        let job = JobSpec { name: "job".into(), stages: (0..count).map(stage).collect() };
        ask(&mut core, Request::Submit { token: RequestToken(token), job }).map(drop)
    };
    assert_eq!(submit(2, 600).unwrap_err().kind, ErrorKind::Invalid);
    submit(3, 10).unwrap();
}

#[test]
fn many_stages_that_name_one_large_recipe_are_refused_or_described_briefly() {
    let mut core = core();
    ask(&mut core, add_recipe(1, &["./clean", &"é".repeat(500_000)])).unwrap();
    let mut submit = |token, count| {
        let job = JobSpec { name: "job".into(), stages: (0..count).map(stage).collect() };
        ask(&mut core, Request::Submit { token: RequestToken(token), job })
    };
    assert_eq!(submit(2, 600).map(drop).unwrap_err().kind, ErrorKind::Invalid);
    let Ok(Response::Job(job)) = submit(3, 10) else { panic!("a small job was refused") };
    let Ok(Response::Stages(stages)) = ask(&mut core, Request::JobStages { job: job.id }) else {
        panic!("the job has no stages")
    };
    let [program, cut] = &stages[9].command[..] else { panic!("it is not of two words") };
    assert!(program == "./clean" && cut.len() < 5000 && cut.ends_with("é…"));
}

#[test]
fn no_upload_goes_to_a_worker_that_may_still_write_for_another_cluster() {
    let mut core = core();
    let mut begin_after_hello = |session, cluster| {
        let (worker, cluster) = (worker(), Some(cluster));
        let hello = Hello { worker, cluster, running: vec![], finished: vec![] };
        core.handle(Duration::ZERO, Event::Report(session, Report::Hello(Box::new(hello))));
        let path = "/bucket/key".parse().unwrap();
        ask(
            &mut core,
            Request::BeginUpload {
                path,
                size: None,
                host: String::new(),
                only_if: Default::default(),
            },
        )
    };
    assert!(begin_after_hello(SessionId(1), ClusterId(2)).unwrap_err().is_retryable());
    begin_after_hello(SessionId(2), CLUSTER).unwrap();
}

#[test]
fn a_commit_is_awaited_only_once_a_slot_has_nothing_else_to_run() {
    let store = MemoryStore::default();
    let mut core = core_over(store.clone());
    let hello = Hello { worker: worker(), cluster: None, running: vec![], finished: vec![] };
    for report in [Report::Hello(Box::new(hello)), Report::InventoryDone] {
        core.handle(Duration::ZERO, Event::Report(SessionId(1), report));
    }
    core.handle(Duration::ZERO, Event::Request(RequestId(1), Box::new(add_recipe(1, &["true"]))));
    let job =
        JobSpec { name: "job".into(), stages: vec![StageSpec { tasks: Some(20), ..stage(0) }] };
    let submit = Box::new(Request::Submit { token: RequestToken(2), job });
    let mut sent = VecDeque::new();
    let mut step = |event: Option<Event>, is_committed: bool| {
        let finish = || {
            let (attempt, outcome) = (sent.pop_front().unwrap(), Outcome::Succeeded(success(1)));
            Event::Report(
                SessionId(1),
                Report::Finished(Box::new(AttemptResult { attempt, outcome })),
            )
        };
        core.handle(Duration::ZERO, event.unwrap_or_else(finish));
        let batch = core.take_batch().unwrap();
        for action in batch.actions {
            if let Action::Command(_, Command::Run(spec)) = action {
                sent.push_back(spec.attempt);
            }
        }
        if is_committed {
            store.apply(batch.writes);
            core.handle(Duration::ZERO, Event::Applied(batch.number));
        }
        core.take_haste()
    };
    assert!(step(Some(Event::Request(RequestId(2), submit)), true));
    // The recipe's trial.
    step(None, true);
    assert!(!step(None, true), "the worker goes on with the attempt that it had in line");
    assert!(!step(None, false));
    assert!(step(None, false), "the attempt that it should go on with has not been sent");
}

#[test]
fn a_client_may_remove_the_paths_that_an_ending_job_has_yet_to() {
    let mut core = core();
    let report = |core: &mut Core, report| {
        core.handle(Duration::ZERO, Event::Report(SessionId(1), report));
    };
    let worker = WorkerInfo { memory: ByteCount::mib(4096), ..worker() };
    let hello = Hello { worker, cluster: None, running: vec![], finished: vec![] };
    report(&mut core, Report::Hello(Box::new(hello)));
    report(&mut core, Report::InventoryDone);
    ask(&mut core, add_recipe(1, &["true"])).unwrap();
    let stages = vec![StageSpec {
        tasks: Some(20),
        outputs: 1000,
        naming: Naming::Folder("/bucket/many".into()),
        keep: Some(Keep::UntilJobEnds),
        ..stage(0)
    }];
    let submit =
        Request::Submit { token: RequestToken(2), job: JobSpec { name: "job".into(), stages } };
    core.handle(Duration::ZERO, Event::Request(RequestId(2), Box::new(submit)));
    let mut finished = 0;
    while finished < 20 {
        for action in core.take_batch().unwrap().actions {
            let Action::Command(_, Command::Run(spec)) = action else { continue };
            let outcome = Outcome::Succeeded(success(1000));
            report(
                &mut core,
                Report::Finished(Box::new(AttemptResult { attempt: spec.attempt, outcome })),
            );
            finished += 1;
        }
    }

    // The stage is then collected in steps, from its last task, as the job goes through its files.
    for token in 3..23 {
        let (token, prefix) = (RequestToken(token), "/bucket/many/".into());
        let remove = Request::RemovePrefix { token, prefix, limit: 1000 };
        core.handle(Duration::ZERO, Event::Request(RequestId(token.0 as u64), Box::new(remove)));
    }
    while core.is_behind() {
        core.take_batch();
    }
    let Ok(Response::Jobs(jobs)) = ask(&mut core, Request::ListJobs { after: None, limit: 1 })
    else {
        panic!("jobs are listed")
    };
    assert_eq!(jobs.items[0].state, JobState::Succeeded);
}

fn create_token(id: u64, life: Option<Duration>) -> Request {
    let rights = [Right::Read, Right::Write, Right::Run].into_iter();
    let scope = rights.fold(Scope::default(), |scope, right| scope.with(right, ["b"]));
    let (token, id) = (RequestToken(id.into()), TokenId(id));
    Request::CreateToken { token, id, name: "holder".into(), scope, life }
}

fn scoped(holder: u64, request: Request) -> Event {
    Event::ScopedRequest(RequestId(1), TokenId(holder), Box::new(request))
}

#[test]
fn a_clock_that_goes_back_does_not_revive_an_expired_token() {
    let mut core = core();
    ask(&mut core, create_token(1, Some(Duration::from_secs(5)))).unwrap();
    let is_admitted_at = |unix_millis| {
        core.set_wall_time(WallTime { unix_millis });
        core.handle(Duration::ZERO, scoped(1, Request::Status));
        matches!(core.take_batch().unwrap().actions[..], [Action::Reply(_, Ok(_))])
    };
    assert_eq!([4999, 5000, 0].map(is_admitted_at), [true, false, false]);
}

/// The standard error that `reader`'s job gets when a file that token 1 made cannot be regrown.
fn stderr_of_a_failed_rebuild_for(reader: u64) -> String {
    let mut core = core();
    let join = |number| {
        let worker = WorkerInfo { incarnation: Incarnation(number), ..worker() };
        let hello = Hello { worker, cluster: None, running: vec![], finished: vec![] };
        [Report::Hello(Box::new(hello)), Report::InventoryDone]
            .map(|report| Event::Report(SessionId(number), report))
    };
    let submit = |holder, number, inputs| {
        let recipe = RecipeRef::Inline(Recipe { command: vec!["a".into()], ..Recipe::default() });
        let naming = Naming::Folder(format!("/b/{number}"));
        let stages = vec![StageSpec { recipe, naming, inputs, ..stage(number) }];
        let job = JobSpec { name: "job".into(), stages };
        scoped(holder, Request::Submit { token: RequestToken(number.into()), job })
    };
    let mut now = Duration::ZERO;
    let mut settle = |core: &mut Core, mut due: VecDeque<Event>, outcome: Outcome| {
        for _ in 0..30 {
            now += Duration::from_millis(10);
            core.handle(now, due.pop_front().unwrap_or(Event::Tick));
            for action in core.take_batch().into_iter().flat_map(|batch| batch.actions) {
                if let Action::Command(session, Command::Run(task)) = action {
                    let result = AttemptResult { attempt: task.attempt, outcome: outcome.clone() };
                    due.push_back(Event::Report(session, Report::Finished(Box::new(result))));
                }
            }
        }
    };
    for id in [1, 2] {
        ask(&mut core, create_token(id, None)).unwrap();
    }
    let made = join(1).into_iter().chain([submit(1, 1, Vec::new())]);
    settle(&mut core, made.collect(), Outcome::Succeeded(success(1)));

    let input = InputSpec { source: InputSource::Prefix("/b/1/".into()), mapping: Mapping::Gather };
    let lost = [Event::SessionEnded(SessionId(1))].into_iter().chain(join(2));
    let failure = Outcome::Failed { why: "it crashed".into(), stderr: "a secret".into() };
    settle(&mut core, lost.chain([submit(reader, 2, vec![input])]).collect(), failure);
    let watched = ask(&mut core, Request::WatchJob { job: JobId(2), wait: Duration::ZERO });
    let Ok(Response::Job(job)) = watched else { panic!("{watched:?}") };
    let JobState::Failed(failure) = job.state else { panic!("{job:?}") };
    failure.stderr
}

#[test]
fn what_a_failed_rebuild_printed_is_shown_only_to_its_own_owner() {
    assert_eq!([1, 2].map(stderr_of_a_failed_rebuild_for), ["a secret", ""]);
}
