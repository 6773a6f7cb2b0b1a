//! Losing the leader.

use std::time::Duration;

use regrow_core::{JobSpec, Naming, RecipeRef, Request, RequestToken, Response, StageSpec};
use regrow_proto::control;
use rustix::process::Signal;
use tonic::Code;

use crate::{
    cluster::{ALL, Cluster, eventually, read, write},
    load::Load,
};

#[tokio::test]
async fn no_acknowledged_write_is_lost_when_leaders_are_killed_under_load() {
    let mut cluster = Cluster::of(3).await;
    let load = Load::start(&cluster);
    for _ in 0..3 {
        load.goes_on().await;
        let [leader, ..] = cluster.roles().await;
        cluster.kill(leader);
        load.goes_on().await;
        cluster.start(leader);
    }
    load.assert_none_lost(&cluster, ALL).await;
}

#[tokio::test]
async fn no_acknowledged_write_is_lost_when_all_are_killed_under_load() {
    let mut cluster = Cluster::of(3).await;
    let load = Load::start(&cluster);
    for _ in 0..3 {
        load.goes_on().await;
        (0..3).for_each(|index| cluster.kill(index));
        (0..3).for_each(|index| cluster.start(index));
    }
    load.assert_none_lost(&cluster, ALL).await;
}

#[tokio::test]
async fn a_request_that_writes_more_than_a_message_holds_is_committed_and_outlives_its_leader() {
    let mut cluster = Cluster::of(3).await;
    let [leader, b, c] = cluster.roles().await;
    // The arguments of `env` are code, so each stage gets a copy of this recipe. The job is nearly as
    // large as one may be, and with all its records it is over 64 MiB.
    let Request::AddRecipe { token, name, mut recipe } = write("large", 0) else { unreachable!() };
    recipe.command = vec!["env".to_owned(), "x".repeat(1_001_400)];
    cluster.call(ALL, Request::AddRecipe { token, name, recipe }).await.unwrap();
    let stage = |number: u32| StageSpec {
        name: format!("{number:0200}"),
        recipe: RecipeRef::Named("large".to_owned()),
        arguments: vec![number.to_string()],
        tasks: None,
        outputs: 1,
        inputs: Vec::new(),
        naming: Naming::Unnamed,
        keep: None,
        limits: Default::default(),
    };
    let stages = (0..65).map(stage);
    let small = (65..4000).map(|number| {
        let command = vec!["true".to_owned()];
        let recipe = RecipeRef::Inline(regrow_core::Recipe { command, ..Default::default() });
        StageSpec { recipe, ..stage(number) }
    });
    let job = JobSpec { name: "large".to_owned(), stages: stages.chain(small).collect() };
    let submitted = cluster.call(ALL, Request::Submit { token: RequestToken(1), job }).await;
    let Ok(Response::Job(job)) = submitted else { panic!("{submitted:?}") };

    cluster.kill(leader);
    let found =
        cluster.call(&[b, c], Request::WatchJob { job: job.id, wait: Duration::ZERO }).await;
    assert!(matches!(found, Ok(Response::Job(found)) if found.stages == job.stages));
}

#[tokio::test]
async fn a_leader_that_was_paused_never_answers_from_old_state() {
    let cluster = Cluster::of(3).await;
    let [old, second, third] = cluster.roles().await;
    let mut client = cluster.client(old);
    assert!(client.call(read("news")).await.unwrap().into_inner().is_err());

    cluster.signal(old, Signal::STOP);
    cluster.write(&[second, third], "news").await;
    // It wakes to a waiting read, with nobody to tell it that it has been deposed.
    cluster.cut_off(old).await;
    let stale = tokio::spawn(async move { client.call(read("news")).await });
    tokio::time::sleep(Duration::from_millis(100)).await;
    cluster.signal(old, Signal::CONT);
    assert_eq!(stale.await.unwrap().unwrap_err().code(), Code::Unavailable);

    cluster.heal();
    let hint = async || {
        let status = cluster.client(old).call(read("news")).await.err()?;
        control::leader_hint(&status).map(str::to_owned)
    };
    let leader = cluster.leader(&[second, third]).await;
    assert_eq!(eventually("a hint", hint).await, cluster.address(leader));
}

#[tokio::test]
async fn a_leader_that_is_cut_off_answers_nothing_and_ends_its_sessions() {
    let cluster = Cluster::of(3).await;
    let [old, second, third] = cluster.roles().await;
    let session = cluster.client(old).session(futures::stream::pending()).await;
    let mut commands = session.unwrap().into_inner();

    // At first it still believes that it leads, and only the missing confirmation stops it.
    cluster.cut_off(old).await;
    let (mut reader, mut writer) = (cluster.client(old), cluster.client(old));
    assert!(reader.call(read("anything")).await.is_err());
    assert!(writer.call(write("unconfirmed", 0)).await.is_err());
    assert_eq!(commands.message().await.unwrap_err().code(), Code::Unavailable);

    cluster.write(&[second, third], "news").await;
    cluster.heal();
    cluster.assert_has(ALL, "news").await;
}

#[tokio::test]
async fn a_leader_carries_on_when_its_only_follower_comes_back() {
    let cluster = Cluster::of(2).await;
    let load = Load::start(&cluster);
    load.goes_on().await;
    let leader = cluster.leader(&[0, 1]).await;
    cluster.signal(1 - leader, Signal::STOP);
    let gave_up = async || (!cluster.describe(leader).await.is_leader).then_some(());
    eventually("the leader to turn calls away", gave_up).await;
    cluster.signal(1 - leader, Signal::CONT);
    load.goes_on().await;
    load.assert_none_lost(&cluster, &[0, 1]).await;
}
