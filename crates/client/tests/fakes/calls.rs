//! Finding the leader, retries, paging and following jobs.

use std::{sync::atomic::Ordering, time::Duration};

use futures::TryStreamExt;
use regrow_client::{Client, ErrorKind, Program, RunOptions, Token};
use regrow_core::{
    ByteCount, Entry, JobFailure, JobId, JobInfo, JobState, Page, Recipe, Request, Response,
};
use regrow_proto::control::not_leader;
use tokio::net::TcpListener;

use crate::{TOKEN, client_of, coordinator::FakeCoordinator, impatient, path};

fn job(state: JobState) -> Response {
    Response::Job(Box::new(JobInfo {
        id: JobId(1),
        name: "job".into(),
        state,
        elapsed: Duration::ZERO,
        tasks: 1,
        tasks_saved: 0,
        waiting_for: Some("a free slot".into()),
        stages: Vec::new(),
    }))
}

#[tokio::test]
async fn a_hint_leads_to_a_leader_that_the_client_was_not_told_of() {
    let leader = FakeCoordinator::leader(|_| Ok(Response::Done)).await;
    let hint = leader.address.clone();
    let follower =
        FakeCoordinator::scripted(move |_| Some(Err(not_leader("no", Some(&hint))))).await;
    let client = client_of(&[&follower]);
    client.remove(&path()).await.unwrap();
    client.remove(&path()).await.unwrap();
    assert_eq!((follower.requests().len(), leader.requests().len()), (1, 2));
}

#[tokio::test]
async fn a_stale_hint_at_a_dead_coordinator_does_not_trap_the_client() {
    const DEAD: &str = "127.0.0.1:1";
    let stale = FakeCoordinator::scripted(|_| Some(Err(not_leader("no", Some(DEAD))))).await;
    let leader = FakeCoordinator::scripted(|_| Some(Ok(Ok(Response::Done)))).await;
    let client = Client::new(vec![DEAD.into(), stale.address, leader.address], TOKEN.clone(), None);
    client.remove(&path()).await.unwrap();
}

#[tokio::test]
async fn a_change_keeps_its_token_across_leaders_and_the_next_change_has_another() {
    let old = FakeCoordinator::scripted(|_| Some(Err(not_leader("deposed", None)))).await;
    let mut answers = [Err(ErrorKind::TryAgain.because("busy"))].into_iter();
    let new = FakeCoordinator::leader(move |_| answers.next().unwrap_or(Ok(Response::Done))).await;
    let client = client_of(&[&old, &new]);
    client.remove(&path()).await.unwrap();
    client.remove(&path()).await.unwrap();
    let (first, later) = (old.requests().remove(0), new.requests());
    assert_eq!(later[..2], [first.clone(), first.clone()]);
    assert_ne!(later.last(), Some(&first));
}

#[tokio::test]
async fn a_long_poll_leaves_a_cut_off_leader_once_another_leads() {
    let old = FakeCoordinator::scripted(|_| None).await;
    old.claims_to_lead.store(true, Ordering::SeqCst);
    let new = FakeCoordinator::scripted(|_| Some(Ok(Ok(job(JobState::Succeeded))))).await;
    let client = client_of(&[&old, &new]);
    let waiting = tokio::spawn(async move { client.wait_job(JobId(1)).await });
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(new.requests().is_empty(), "it left a leader that had no rival");
    new.claims_to_lead.store(true, Ordering::SeqCst);
    assert_eq!(waiting.await.unwrap().unwrap().state, JobState::Succeeded);
}

#[tokio::test]
async fn a_paused_coordinator_is_passed_over() {
    let paused = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let leader = FakeCoordinator::leader(|_| Ok(Response::Done)).await;
    let addresses = vec![paused.local_addr().unwrap().to_string(), leader.address];
    Client::new(addresses, TOKEN.clone(), None).remove(&path()).await.unwrap();
}

#[tokio::test]
async fn a_change_that_gets_no_answer_says_that_it_may_have_happened() {
    let silent = FakeCoordinator::scripted(|_| None).await;
    let error = impatient(client_of(&[&silent])).remove(&path()).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::TryAgain);
    assert!(error.message.contains("/bucket/key") && error.message.contains("may or may not"));
}

#[tokio::test]
async fn a_long_wait_shows_its_reason() {
    let leader = FakeCoordinator::leader(|_| Err(ErrorKind::TryAgain.because("rebuilding"))).await;
    let (reasons, mut heard) = tokio::sync::mpsc::channel(1);
    let client = client_of(&[&leader]).on_wait(move |why| drop(reasons.try_send(why.clone())));
    let path = path();
    tokio::select! {
        reason = heard.recv() => assert_eq!(reason.unwrap().message, "rebuilding"),
        _ = client.stat(&path) => panic!("the wait ended without a word"),
    }
}

#[tokio::test]
async fn a_wrong_token_is_not_retried() {
    let leader = FakeCoordinator::leader(|_| Ok(Response::Done)).await;
    let client = Client::new(vec![leader.address], Token::generate(), None);
    assert_eq!(client.status().await.unwrap_err().kind, ErrorKind::Unauthorized);
}

#[tokio::test]
async fn a_stranger_at_one_address_does_not_fail_a_call_but_a_refusal_by_most_does() {
    let refusal = |_: &Request| Some(Err(tonic::Status::unauthenticated("not my token")));
    let [stranger, other] =
        [FakeCoordinator::scripted(refusal).await, FakeCoordinator::scripted(refusal).await];
    let leader = FakeCoordinator::leader(|_| Ok(Response::Done)).await;
    client_of(&[&stranger, &leader]).remove(&path()).await.unwrap();
    assert_eq!(stranger.requests().len(), 1);

    let addresses = vec![stranger.address, "127.0.0.1:1".into(), other.address];
    let refused = Client::new(addresses, TOKEN.clone(), None).remove(&path()).await;
    assert_eq!(refused.unwrap_err().kind, ErrorKind::Unauthorized);
}

#[tokio::test]
async fn a_listing_goes_on_past_an_empty_page() {
    let leader = FakeCoordinator::leader(|request| {
        let Request::List { after, .. } = request else { panic!("{request:?}") };
        let (count, next) = match after.as_deref() {
            None => (2, Some("a".into())),
            Some("a") => (0, Some("b".into())),
            _ => (1, None),
        };
        let (digest, saved) = (regrow_core::Digest([0; 16]), Default::default());
        let items = vec![Entry { path: path(), size: ByteCount(1), digest, saved }; count];
        Ok(Response::Entries(Page { items, next }))
    })
    .await;
    let entries: Vec<_> = client_of(&[&leader]).list("/").try_collect().await.unwrap();
    assert_eq!(entries.len(), 3);
}

#[tokio::test]
async fn a_wait_for_a_job_ends_and_says_what_holds_the_job_up() {
    let leader = FakeCoordinator::leader(|_| Ok(job(JobState::Running))).await;
    let job = Duration::from_millis(200);
    let patience = regrow_client::Patience { job, ..Default::default() };
    let error = client_of(&[&leader]).with_patience(patience).wait_job(JobId(1)).await.unwrap_err();
    assert!(error.is_retryable() && error.message.contains("a free slot"), "{error}");
}

#[tokio::test]
async fn a_refused_recipe_gives_the_tasks_stderr_and_is_not_named() {
    let leader = FakeCoordinator::leader(|request| match request {
        Request::Submit { .. } => Ok(job(JobState::Running)),
        _ => Ok(job(JobState::Failed(JobFailure {
            error: ErrorKind::Refused.because("it reads the clock"),
            stderr: "tick".into(),
        }))),
    })
    .await;
    let (client, options) = (client_of(&[&leader]), RunOptions::default());
    let failure = client.run(&[], &[path()], &Program::new(["date"]), &options).await.unwrap_err();
    assert_eq!((failure.error.kind, failure.stderr.as_str()), (ErrorKind::Refused, "tick"));
    client.register_recipe("date", Recipe::default(), &[path()], 1, &options).await.unwrap_err();
    assert!(!leader.requests().iter().any(|request| matches!(request, Request::AddRecipe { .. })));
}

/// Checked by the compiler: callers spawn all of these.
#[expect(dead_code)]
fn every_operation_can_be_spawned(client: Client, file: regrow_client::JobFile) {
    tokio::spawn(async move {
        let local = std::path::Path::new("");
        client.put_stream(tokio::io::empty(), None, &path(), |_| {}).await?;
        client.put_file(local, &path(), |_| {}).await?;
        client.get(&path(), local, |_| {}).await?;
        client.read_addressed(&path()).await?;
        let job = client.submit(client.prepare_job(&file).await?).await?;
        client.watch_job(job.id, |_| {}).await?;
        client.coordinators().describe_all(Duration::ZERO).await;
        client.run(&[], &[], &Program::default(), &RunOptions::default()).await
    });
}
