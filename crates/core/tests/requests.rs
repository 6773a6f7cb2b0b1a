//! Requests that are well formed but late, large or unluckily timed, given straight to a core.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::{sync::Arc, time::Duration};

use regrow_core::{
    Action, ByteCount, ByteRate, ClusterId, Core, Epoch, ErrorKind, Event, Hello, Incarnation,
    JobSpec, Limits, MemoryStore, Naming, Peer, Recipe, RecipeRef, Report, Request, RequestId,
    RequestToken, Response, Result, SessionId, Settings, StageSpec, WorkerInfo, policy,
};

const CLUSTER: ClusterId = ClusterId(1);

fn core() -> Core {
    let (budget, worker_timeout) = (Duration::from_secs(1), Duration::from_secs(1));
    let settings = Settings { budget, budget_slots: 1, durable_rate: ByteRate(1), worker_timeout };
    let store = MemoryStore::default();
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
    let stage = |number: u32| StageSpec {
        name: number.to_string(),
        recipe: RecipeRef::Named("clean".into()),
        arguments: vec![number.to_string()],
        tasks: None,
        outputs: 1,
        inputs: Vec::new(),
        naming: Naming::Unnamed,
        keep: None,
        limits: Limits::default(),
    };
    let mut submit = |token, count| {
        let job = JobSpec { name: "job".into(), stages: (0..count).map(stage).collect() };
        ask(&mut core, Request::Submit { token: RequestToken(token), job }).map(drop)
    };
    assert_eq!(submit(2, 600).unwrap_err().kind, ErrorKind::Invalid);
    submit(3, 10).unwrap();
}

#[test]
fn no_upload_goes_to_a_worker_that_may_still_write_for_another_cluster() {
    let mut core = core();
    let (name, address, host, socket) = Default::default();
    let worker = WorkerInfo {
        peer: Arc::new(Peer { name, address, host, socket }),
        incarnation: Incarnation(1),
        rack: String::new(),
        pid: 1,
        dir: String::new(),
        memory: ByteCount::mib(64),
        slots: 1,
        can_pin: true,
        warnings: Vec::new(),
    };
    let mut begin_after_hello = |session, cluster| {
        let (worker, cluster) = (worker.clone(), Some(cluster));
        let hello = Hello { worker, cluster, running: vec![], finished: vec![] };
        core.handle(Duration::ZERO, Event::Report(session, Report::Hello(Box::new(hello))));
        let path = "/bucket/key".parse().unwrap();
        ask(&mut core, Request::BeginUpload { path, size: None, host: String::new() })
    };
    assert!(begin_after_hello(SessionId(1), ClusterId(2)).unwrap_err().is_retryable());
    begin_after_hello(SessionId(2), CLUSTER).unwrap();
}
