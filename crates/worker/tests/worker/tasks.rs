//! Attempts: what a program sees, and what becomes of each way in which it can end.

use std::{sync::Arc, time::Duration};

use regrow_core::{
    BundleFile, ByteCount, Command, ContentHash, FilePath, Follows, Input, Outcome, Report, Source,
    TaskSpec,
};
use rustix::process::Signal;

use crate::rig::{Rig, random_bytes, shell};

#[tokio::test]
async fn placeholders_expand_and_other_braces_stay() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let file = rig.put(&worker, b"", true).await;
    let mut task = shell(r#"printf '%s|' "$@" > {out1}; : > {out0}"#, &[&file, &file]);
    task.inputs.push(vec![Input { source: file, keep: false }]);
    task.outputs = 2;
    let arguments = ["sh", "{in}", "x {in0}", "{in1}", "{task}/{tasks}", "{print {out}}", "{in7}{"];
    task.arguments = arguments.map(String::from).to_vec();
    worker.start(&task);
    let outputs = worker.outputs(&task).await;
    assert_eq!(rig.read(&outputs[0]).await.unwrap(), b"");
    assert_eq!(
        String::from_utf8(rig.read(&outputs[1]).await.unwrap()).unwrap(),
        "/in/000-000000|/in/000-000001|/in/001-000000|x /in/000-000000 /in/000-000001|\
         /in/001-000000|3/5|{print /out/000000 /out/000001}|{in7}{|"
    );
}

#[tokio::test]
async fn a_faulty_program_fails_saying_why_and_leaves_nothing() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let input = worker.make(&shell("echo original > {out}", &[])).await;
    for (script, expected) in [
        ("echo partial > {out}; echo oops >&2; exit 3", "code 3 oops"),
        ("echo litter > /tmp/x; mkdir -m 0 /out/y", "output 0 (/out/000000) was not written"),
        ("ln -s /etc/passwd {out}", "not a regular file"),
        ("mkfifo {out}", "not a regular file"),
        ("echo a > /out/a; ln /out/a {out}", "another name"),
        ("echo changed > {in}", "Read-only"),
    ] {
        let outcome = worker.run(&shell(script, &[&input])).await;
        let Outcome::Failed { why, stderr } = outcome else { panic!("{script}: {outcome:?}") };
        assert!(format!("{why} {stderr}").contains(expected), "{script}: {why} {stderr}");
    }
    let seen = worker.make(&shell("find /in /out /tmp -mindepth 1 > {out}", &[])).await;
    assert_eq!(rig.read(&seen).await.unwrap(), b"/out/000000\n");
    assert_eq!(rig.read(&input).await.unwrap(), b"original\n");
    worker.send([Command::Drop(vec![input.file, seen.file])]);
    worker.until_memory_used(|used| used == ByteCount::ZERO).await;
}

fn following(maker: &TaskSpec, script: &str) -> TaskSpec {
    let follows = Some(Follows { attempt: maker.attempt.id, input: 0 });
    TaskSpec { follows, ..shell(script, &[]) }
}

#[tokio::test]
async fn a_follower_reads_what_its_maker_wrote_and_says_which_bytes_those_were() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let maker = shell("sleep 0.2; echo a > {out}", &[]);
    let (early, late) =
        (following(&maker, "cat {in} {in} > {out}"), following(&maker, ": > {out}"));
    worker.start(&maker);
    worker.start(&early);
    assert_eq!(rig.read(&worker.outputs(&early).await[0]).await.unwrap(), b"a\na\n");
    let Outcome::Succeeded(success) = worker.run(&late).await else { panic!("it did not succeed") };
    assert_eq!(success.unsaved_inputs, [worker.outputs(&maker).await[0].file]);
}

#[tokio::test]
async fn a_follower_is_aborted_if_its_maker_fails_or_is_settled() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    for (script, is_settled) in [("sleep 0.2; exit 1", false), ("sleep 600", true)] {
        let maker = shell(script, &[]);
        let follower = following(&maker, ": > {out}");
        worker.start(&maker);
        worker.start(&follower);
        worker.send(is_settled.then(|| Command::Settle(vec![maker.attempt.id])));
        assert!(matches!(worker.outcome(&follower).await, Outcome::Aborted { .. }));
    }
}

#[tokio::test]
async fn a_runtime_folder_must_be_allowed() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let mut task = shell(": > {out}", &[]);
    Arc::make_mut(&mut task.recipe).runtime.push("/var".to_owned());
    let outcome = worker.run(&task).await;
    assert!(matches!(&outcome, Outcome::Failed { why, .. } if why.contains("`runtime`")));
}

#[tokio::test]
async fn attempts_run_in_the_order_sent_and_are_traced() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let tasks: Vec<_> = (0..12).map(|_| shell("echo 123 > {out}", &[])).collect();
    worker.send(tasks.iter().map(|task| Command::Run(Box::new(task.clone()))));
    for task in &tasks {
        worker.outputs(task).await;
    }
    let mut trace = rig.trace();
    trace.sort_by_key(|line| line["start_us"].as_u64());
    assert_eq!(trace.len(), tasks.len());
    for (line, task) in trace.iter().zip(&tasks) {
        assert_eq!(line["attempt"], task.attempt.id.to_string());
        assert_eq!(line["output_sizes"][0], 4);
    }
    assert!(trace.is_sorted_by(|a, b| a["end_us"].as_u64() <= b["start_us"].as_u64()));
}

#[tokio::test]
async fn settling_ends_an_attempt_without_a_result() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let (running, queued) = (shell("echo a > {out}; sleep 999", &[]), shell(": > {out}", &[]));
    worker.start(&running);
    worker.start(&queued);
    worker.until_memory_used(|used| used > ByteCount::ZERO).await;
    worker.send([Command::Settle(vec![queued.attempt.id, running.attempt.id])]);
    worker.make(&shell(": > {out}", &[])).await;
    worker.until_memory_used(|used| used == ByteCount::ZERO).await;
    assert_eq!(worker.unclaimed, []);
}

#[tokio::test]
async fn only_inputs_that_are_to_be_kept_outlive_their_attempt() {
    let mut rig = Rig::new().await;
    let (holder, mut worker) = (rig.worker(64).await, rig.worker(64).await);
    let bytes = [random_bytes((5 << 20) + 17), random_bytes(4 << 20), random_bytes(1000)];
    let mut sources = Vec::new();
    for bytes in &bytes {
        sources.push(Source { checkpoint: None, ..rig.put(&holder, bytes, true).await });
    }
    let mut task = shell("cat {in} > {out}", &sources.iter().collect::<Vec<_>>());
    task.inputs[0][1].keep = true;
    let output = worker.make(&task).await;
    assert!(rig.read(&output).await.unwrap() == bytes.concat());
    assert_eq!(worker.unclaimed, [Report::Gained(vec![sources[1].file])]);
    assert!(rig.read_from(&output.holders[0], sources[0].file).await.is_none());
    assert!(rig.read_from(&output.holders[0], sources[1].file).await.unwrap() == bytes[1]);
    worker.send([Command::Drop(vec![output.file])]);
    worker.until_memory_used(|used| used == ByteCount::mib(4)).await;
}

#[tokio::test]
async fn two_attempts_share_one_fetch() {
    let mut rig = Rig::new().await;
    let (holder, mut worker) = (rig.worker(64).await, rig.worker(64).await);
    let source = rig.put(&holder, b"shared", true).await;
    let nowhere = Source { file: source.file, holders: Vec::new(), checkpoint: None };
    let first = shell("cat {in} > {out}; sleep 999", &[&source]);
    worker.start(&first);
    worker.until_memory_used(|used| used == ByteCount::kib(8)).await;
    let second = shell("cat {in} > {out}", &[&nowhere]);
    worker.start(&second);
    worker.send([Command::Settle(vec![first.attempt.id])]);
    assert_eq!(rig.read(&worker.outputs(&second).await[0]).await.unwrap(), b"shared");
}

#[tokio::test]
async fn a_silent_holder_is_passed_over_and_a_lost_input_is_named() {
    let mut rig = Rig::new().await;
    let (holder, mut worker) = (rig.worker(64).await, rig.worker(64).await);
    let bytes = random_bytes(3 << 20);
    let (durable, other) =
        (rig.put(&holder, &bytes, true).await, rig.put(&holder, b"x", true).await);
    rig.workers[0].signal(Signal::STOP);
    let output = worker.make(&shell("cat {in} > {out}", &[&durable])).await;
    assert!(rig.read(&output).await.unwrap() == bytes);

    let lost = Source { checkpoint: None, ..other };
    let outcome = worker.run(&shell("cat {in} > {out}", &[&output, &lost])).await;
    assert!(matches!(&outcome, Outcome::InputsMissing { files, .. } if *files == [lost.file]));
}

#[tokio::test]
async fn an_input_survives_a_drop_that_follows_its_attempt() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let input = worker.make(&shell("echo kept > {out}", &[])).await;
    let reader = shell("cat {in} > {out}", &[&input]);
    worker.start(&shell("sleep 0.2; : > {out}", &[]));
    worker.send([Command::Run(Box::new(reader.clone())), Command::Drop(vec![input.file])]);
    assert_eq!(rig.read(&worker.outputs(&reader).await[0]).await.unwrap(), b"kept\n");
    assert_eq!(rig.read(&input).await, None);
}

#[tokio::test]
async fn a_program_runs_only_if_it_has_its_hash() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let script = b"#!/bin/sh\necho bundled > $1\n";
    let source = rig.put(&worker, script, true).await;
    let with_hash = |hash| -> TaskSpec {
        rig.leader.files.lock().insert(FilePath::of_program(hash), source.clone());
        let mut task = shell("/program/bin/tool {out}", &[]);
        let file = BundleFile { hash, executable: true };
        Arc::make_mut(&mut task.recipe).bundle.insert("bin/tool".to_owned(), file);
        task
    };
    let outcome = worker.run(&with_hash(ContentHash::of(b"another"))).await;
    assert!(matches!(&outcome, Outcome::Aborted { why } if why.contains("hash")), "{outcome:?}");
    let output = worker.make(&with_hash(ContentHash::of(script))).await;
    assert_eq!(rig.read(&output).await.unwrap(), b"bundled\n");

    let cached = with_hash(ContentHash::of(script));
    rig.leader.files.lock().clear();
    worker.make(&cached).await;
}

#[tokio::test]
async fn a_program_that_hangs_fails_at_its_time_limit() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(64).await;
    let mut task = shell("sleep 999", &[]);
    task.limits.time = Duration::from_millis(100);
    let outcome = worker.run(&task).await;
    assert!(matches!(&outcome, Outcome::Failed { why, .. } if why.contains("time limit")));
}
