//! A leader that stands still for a moment, while its workers go on.

use std::time::Duration;

use regrow_core::{
    AttemptResult, ChunkDigests, Command, InputSource, InputSpec, JobSpec, Limits, Mapping, Naming,
    Outcome, Recipe, RecipeRef, Report, Request, RequestToken, Response, StageSpec, Success,
    TaskSpec,
};
use rustix::process::Signal;
use tokio::{sync::mpsc, time::Instant};
use tokio_stream::wrappers::ReceiverStream;

use crate::{
    cluster::{Cluster, eventually},
    sessions::hello,
};

const RUN_TIME: Duration = Duration::from_millis(600);

/// A task for the trial, two that read its output, and one that reads both of theirs.
fn diamond() -> JobSpec {
    let stage = |name: &str, tasks, reads: Option<&str>| StageSpec {
        name: name.into(),
        recipe: RecipeRef::Named("work".into()),
        arguments: Vec::new(),
        tasks: Some(tasks),
        outputs: 1,
        inputs: Vec::from_iter(reads.map(|stage| InputSpec {
            source: InputSource::Stage { job: None, name: stage.into() },
            mapping: Mapping::Broadcast,
        })),
        naming: Naming::Folder(format!("/bucket/{name}")),
        keep: None,
        limits: Limits::default(),
    };
    let stages = [("top", 1, None), ("sides", 2, Some("top")), ("bottom", 1, Some("sides"))];
    JobSpec { name: "job".into(), stages: stages.map(|(a, b, c)| stage(a, b, c)).into() }
}

/// Takes as long as it says.
async fn run(spec: &TaskSpec, arrived: Instant) -> Report {
    let waited = arrived.elapsed();
    tokio::time::sleep(RUN_TIME).await;
    let outcome = Outcome::Succeeded(Success {
        outputs: vec![ChunkDigests::of(b"").content()],
        waited,
        run_time: RUN_TIME,
        runtime: None,
        repeatable: true,
        unsaved_inputs: Vec::new(),
    });
    Report::Finished(Box::new(AttemptResult { attempt: spec.attempt, outcome }))
}

#[tokio::test]
async fn tasks_that_ran_in_turn_while_the_leader_was_paused_do_not_widen_their_stage() {
    let cluster = Cluster::of(1).await;
    let recipe = Recipe { command: vec!["true".into()], ..Recipe::default() };
    let add = Request::AddRecipe { token: RequestToken(1), name: "work".into(), recipe };
    cluster.call(&[0], add).await.unwrap();
    cluster.call(&[0], Request::Submit { token: RequestToken(2), job: diamond() }).await.unwrap();
    let (reports, queue) = mpsc::channel(8);
    reports.send(vec![hello(), Report::InventoryDone]).await.unwrap();
    let session = cluster.client(0).session(ReceiverStream::new(queue)).await;
    let mut messages = session.unwrap().into_inner();

    for tasks in [1, 2, 1] {
        let mut line = Vec::new();
        while line.len() < tasks {
            for command in messages.message().await.unwrap().unwrap() {
                if let Command::Run(spec) = command {
                    line.push((spec, Instant::now()));
                }
            }
        }
        if tasks > 1 {
            cluster.signal(0, Signal::STOP);
        }
        for (spec, arrived) in line {
            reports.send(vec![run(&spec, arrived).await]).await.unwrap();
        }
        cluster.signal(0, Signal::CONT);
    }

    let stat = Request::Stat { path: "/bucket/bottom/part-00000".parse().unwrap() };
    let saved = async || cluster.call(&[0], stat.clone()).await.ok();
    let Response::File(file) = eventually("the last file", saved).await else { panic!() };
    assert_eq!(file.exposure, 4 * RUN_TIME, "the one slot ran four tasks");
}
