//! The worker stays within its memory, and no task notices.

use std::{fs, os::fd::AsRawFd, sync::Arc};

use regrow_core::{ByteCount, Command, Outcome, Report, TaskSpec};
use rustix::process::Signal;

use crate::{
    data::descriptor,
    rig::{Rig, shell, until, zeros},
};

#[tokio::test]
async fn attempts_wait_for_memory_in_the_order_of_arrival() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(32).await;
    let filler = worker.make(&zeros(20)).await;
    let (large, small) = (zeros(16), zeros(1));
    worker.start(&large);
    worker.start(&small);
    for _ in 0..3 {
        assert_eq!(worker.shortage().await, ByteCount::mib(4));
    }
    assert_eq!(rig.trace().len(), 1, "the small one went first");
    worker.send([Command::Drop(vec![filler.file])]);
    worker.outputs(&large).await;
    worker.outputs(&small).await;
}

#[tokio::test]
async fn a_waiting_attempt_that_is_settled_frees_its_inputs() {
    let mut rig = Rig::new().await;
    let (mut holder, mut worker) = (rig.worker(32).await, rig.worker(32).await);
    let waiting = shell(": > {out}", &[&holder.make(&zeros(8)).await]);
    worker.start(&shell("sleep 999", &[]));
    worker.start(&waiting);
    worker.until_memory_used(|used| used == ByteCount::mib(8)).await;
    worker.send([Command::Settle(vec![waiting.attempt.id])]);
    worker.until_memory_used(|used| used == ByteCount::ZERO).await;
}

#[tokio::test]
async fn a_task_that_outgrows_its_estimate_is_paused_until_there_is_room() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let filler = worker.make(&zeros(56)).await;
    let task = shell("for i in $(seq 50); do head -c 1M /dev/zero; sleep 0.02; done > {out}", &[]);
    worker.start(&task);
    // Had it gone on, it would have ended by now.
    for _ in 0..15 {
        worker.shortage().await;
    }
    worker.until_memory_used(|used| used < ByteCount::mib(56 + 50)).await;
    worker.send([Command::Drop(vec![filler.file])]);
    assert!(rig.read(&worker.outputs(&task).await[0]).await.unwrap() == vec![0; 50 << 20]);
}

#[tokio::test]
async fn one_large_write_does_not_begin_until_there_is_room_for_all_of_it() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let filler = worker.make(&zeros(56)).await;
    let mut task = shell("dd if=/dev/zero of={out} bs=40M count=1; while :; do :; done", &[]);
    Arc::make_mut(&mut task.recipe).no_lineage = false;
    worker.start(&task);
    let used_when_short = |report: &Report| match report {
        Report::Short { memory_used, .. } => Some(*memory_used),
        _ => None,
    };
    for _ in 0..5 {
        assert_eq!(worker.claim(used_when_short).await, ByteCount::mib(56));
    }
    worker.send([Command::Drop(vec![filler.file])]);
    worker.until_memory_used(|used| used == ByteCount::mib(40)).await;
}

#[tokio::test]
async fn a_task_that_cannot_get_room_has_outgrown_and_leaves_nothing() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(32).await;
    worker.make(&zeros(24)).await;
    for (script, at_least_mib) in [
        ("cat /dev/zero > {out}", 8),
        ("truncate -s 1T {out}", 1 << 20),
        ("head -c 16M /dev/zero > {out}", 8),
        ("exec 3> /tmp/hidden; rm /tmp/hidden; cat /dev/zero >&3", 8),
    ] {
        let outcome = worker.run(&shell(script, &[])).await;
        let Outcome::Outgrew { wanted } = outcome else { panic!("{script}: {outcome:?}") };
        assert!(wanted >= ByteCount::mib(at_least_mib), "{script}: {wanted}");
        worker.until_memory_used(|used| used == ByteCount::mib(24)).await;
    }
}

#[tokio::test]
async fn a_dropped_file_counts_while_a_client_has_it_open() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(32).await;
    let source = worker.make(&zeros(24)).await;
    let open = descriptor(&rig, &source).await;
    worker.send([Command::Drop(vec![source.file])]);
    let outcome = worker.run(&zeros(16)).await;
    assert!(matches!(&outcome, Outcome::Aborted { why } if why.contains("no room")), "{outcome:?}");

    let task = zeros(16);
    worker.start(&task);
    drop(open);
    worker.outputs(&task).await;
}

#[tokio::test]
async fn a_second_copy_of_a_file_is_discarded_and_a_dropped_one_can_come_back() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(32).await;
    let first = zeros(4);
    let again = || {
        let attempt = regrow_core::AttemptKey { task: first.attempt.task, ..zeros(4).attempt };
        TaskSpec { attempt, ..first.clone() }
    };
    let source = worker.make(&first).await;
    assert_eq!(worker.make(&again()).await, source);
    worker.until_memory_used(|used| used == ByteCount::mib(4)).await;
    worker.send([Command::Drop(vec![source.file])]);
    assert_eq!(worker.make(&again()).await, source);
    assert!(rig.read(&source).await.unwrap() == vec![0; 4 << 20]);

    let diverged = worker.make(&TaskSpec { recipe: zeros(2).recipe, ..again() }).await;
    assert_eq!(rig.read(&diverged).await.unwrap().len(), 2 << 20);
    assert_eq!(rig.read(&source).await.unwrap().len(), 4 << 20);
}

#[tokio::test]
async fn a_client_keeps_only_its_own_file_of_a_killed_worker() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let source = worker.make(&zeros(2)).await;
    worker.make(&zeros(20)).await;
    worker.start(&shell("head -c 8M /dev/zero > {out}; sleep 999", &[]));
    worker.until_memory_used(|used| used == ByteCount::mib(30)).await;
    let open = descriptor(&rig, &source).await;
    rig.workers[0].signal(Signal::KILL);
    until(|| {
        let tmpfs = rustix::fs::fstatvfs(&open).unwrap();
        (tmpfs.f_blocks - tmpfs.f_bfree) * tmpfs.f_frsize == 2 << 20
    })
    .await;
    assert!(fs::read(format!("/proc/self/fd/{}", open.as_raw_fd())).unwrap() == vec![0; 2 << 20]);
}

#[tokio::test]
async fn a_drop_that_crosses_a_result_leaves_the_copy_that_the_result_reports() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let first = zeros(1);
    let source = worker.make(&first).await;
    let attempt = regrow_core::AttemptKey { task: first.attempt.task, ..zeros(1).attempt };
    worker.run(&TaskSpec { attempt, ..first }).await;
    worker.send([Command::Drop(vec![source.file]), Command::Settle(vec![attempt.id])]);
    worker.make(&zeros(1)).await;
    assert!(rig.read(&source).await.is_some());
}
