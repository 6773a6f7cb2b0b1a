//! Sessions: what carries over from one to the next, whom the worker refuses, and how it exits.

use std::{collections::BTreeSet, sync::atomic::Ordering};

use regrow_core::{ByteCount, ClusterId, Command, Report};
use rustix::process::Signal;

use crate::{
    leader::CLUSTER,
    rig::{Process, Rig, shell, zeros},
};

#[tokio::test]
async fn a_new_session_hears_of_every_copy_attempt_and_unsettled_result() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let mut many = shell("for out in {out}; do : > $out; done", &[]);
    many.outputs = 2500;
    worker.start(&many);
    let settled = worker.outputs(&many).await;
    let (unsettled, running) = (zeros(1), shell("echo a > {out}; sleep 999", &[]));
    let outcome = worker.run(&unsettled).await;
    worker.start(&running);
    worker.until_memory_used(|used| used > ByteCount::mib(1)).await;

    worker.is_silent.store(true, Ordering::SeqCst);
    let mut next = rig.leader.next_session().await;
    assert_eq!((&next.hello.worker, next.hello.cluster), (&worker.hello.worker, Some(CLUSTER)));
    assert_eq!(next.hello.running, [running.attempt]);
    assert_eq!(
        next.hello.finished.iter().map(|result| &result.outcome).collect::<Vec<_>>(),
        [&outcome]
    );
    let inventory: BTreeSet<_> = next.welcome(CLUSTER, 2).await.unwrap().into_iter().collect();
    assert_eq!(inventory.len(), 2501);
    assert!(settled.iter().all(|source| inventory.contains(&source.file)));
}

#[tokio::test]
async fn no_result_falls_between_sessions() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(256).await;
    let tasks: Vec<_> = (0..100).map(|_| shell("sleep 0.01; echo a > {out}", &[])).collect();
    worker.send(tasks.iter().map(|task| Command::Run(Box::new(task.clone()))));
    worker.until_memory_used(|used| used > ByteCount::ZERO).await;
    for epoch in 2.. {
        drop(worker);
        worker = rig.leader.next_session().await;
        let inventory = worker.welcome(CLUSTER, epoch).await.unwrap();
        let (running, finished) = (worker.hello.running.clone(), worker.hello.finished.len());
        assert_eq!((running.len() + finished, inventory.len()), (tasks.len(), finished));
        let Some(&next) = running.first() else { break };
        let is_next =
            |report: &Report| matches!(report, Report::Finished(result) if result.attempt == next);
        worker.claim(|report| is_next(report).then_some(())).await;
    }
}

#[tokio::test]
async fn a_deposed_leader_is_refused_and_another_cluster_gets_nothing() {
    let mut rig = Rig::new().await;
    let source = rig.worker(16).await.make(&zeros(1)).await;
    assert_eq!(rig.leader.next_session().await.welcome(CLUSTER, 5).await, Some(vec![source.file]));
    assert_eq!(rig.leader.next_session().await.welcome(CLUSTER, 4).await, None);
    assert!(rig.read(&source).await.is_some());

    assert_eq!(rig.leader.next_session().await.welcome(ClusterId(2), 1).await, None);
    let mut worker = rig.leader.next_session().await;
    assert_eq!(worker.welcome(ClusterId(2), 1).await, Some(Vec::new()));
    worker.until_memory_used(|used| used == ByteCount::ZERO).await;
}

#[tokio::test]
async fn a_busy_worker_exits_cleanly_and_only_then_frees_its_folder() {
    let mut rig = Rig::new().await;
    let config = rig.config(16);
    for is_retired in [true, false] {
        let mut worker = rig.worker_with(&config).await;
        assert!(!Process::start(&config).exit().await.success());
        worker.start(&shell("echo a > {out}; sleep 999", &[]));
        worker.until_memory_used(|used| used > ByteCount::ZERO).await;
        let mut process = rig.workers.remove(0);
        match is_retired {
            true => worker.send([Command::Retire { why: "drained".to_owned() }]),
            false => process.signal(Signal::TERM),
        }
        assert!(process.exit().await.success());
    }
}
