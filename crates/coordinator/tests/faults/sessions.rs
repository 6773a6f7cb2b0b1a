//! Workers' sessions.

use std::{fs, io::Write, os::unix::fs::OpenOptionsExt, sync::Arc, time::Duration};

use regrow_core::{ByteCount, Command, Epoch, Hello, Incarnation, Peer, Report, WorkerInfo};
use tokio::{sync::mpsc, time::timeout};
use tokio_stream::wrappers::ReceiverStream;

use crate::cluster::{Cluster, eventually};

pub(crate) fn hello() -> Report {
    let (address, host, socket) = ("127.0.0.1:1".to_owned(), String::new(), String::new());
    let worker = WorkerInfo {
        peer: Arc::new(Peer { name: "w0".to_owned(), address, host, socket }),
        incarnation: Incarnation(7),
        rack: "rack0".to_owned(),
        pid: 1,
        dir: String::new(),
        memory: ByteCount::mib(64),
        slots: 1,
        can_pin: true,
        warnings: Vec::new(),
    };
    Report::Hello(Box::new(Hello { worker, cluster: None, running: vec![], finished: vec![] }))
}

/// Joins as a worker and waits for the answer to a heartbeat. Gives the leader's epoch.
async fn join(cluster: &Cluster, leader: usize) -> Epoch {
    let alive = Report::Alive { memory_used: ByteCount::ZERO };
    let (reports, queue) = mpsc::channel(1);
    reports.send(vec![hello(), Report::InventoryDone, alive]).await.unwrap();
    let session = cluster.client(leader).session(ReceiverStream::new(queue)).await;
    let mut messages = session.unwrap().into_inner();
    let mut commands = Vec::new();
    while !commands.contains(&Command::Alive) {
        commands.extend(messages.message().await.unwrap().unwrap());
    }
    match commands[0] {
        Command::Welcome { epoch, .. } => epoch,
        _ => panic!("the welcome was overtaken: {commands:?}"),
    }
}

#[tokio::test]
async fn every_core_welcomes_workers_with_a_higher_epoch_even_after_a_rollback() {
    let mut cluster = Cluster::of(2).await;
    let copy = cluster.back_up(0).await;
    let mut epochs = Vec::new();
    for round in 0..4 {
        epochs.push(join(&cluster, cluster.leader(&[0, 1]).await).await);
        (0..2).for_each(|index| cluster.kill(index));
        if round == 2 {
            cluster.restore(0, copy.clone());
        }
        (0..2).for_each(|index| cluster.start(index));
    }
    assert!(epochs.is_sorted_by(|earlier, later| earlier < later), "{epochs:?}");
}

#[tokio::test]
async fn facts_are_traced_as_lines_of_json_with_the_time() {
    let mut cluster = Cluster::prepare(1).await;
    let trace_file = cluster.configs[0].dir.with_extension("trace");
    cluster.configs[0].trace_file = Some(trace_file.clone());
    cluster.create(1).await;
    join(&cluster, 0).await;
    let read = async || fs::read_to_string(&trace_file).ok()?.lines().next().map(str::to_owned);
    let line: serde_json::Value = eventually("a fact", read).await.parse().unwrap();
    assert_eq!((&line["fact"], &line["name"]), (&"worker_joined".into(), &"w0".into()));
    assert!(line["at_us"].as_u64().unwrap() > 1_000_000_000_000_000);
}

/// A core that has a fact to trace hangs for as long as its pipe is full.
fn trace_into_pipes(cluster: &mut Cluster) -> Vec<fs::File> {
    let mut pipes = Vec::new();
    for config in &mut cluster.configs {
        let path = config.trace_file.insert(config.dir.with_extension("trace"));
        rustix::fs::mkfifoat(rustix::fs::CWD, &*path, 0o600.into()).unwrap();
        let mut options = fs::File::options();
        pipes.push(
            options.read(true).write(true).custom_flags(libc::O_NONBLOCK).open(path).unwrap(),
        );
    }
    pipes
}

#[tokio::test]
async fn a_worker_keeps_hearing_from_a_leader_whose_core_hangs_until_it_is_replaced() {
    let mut cluster = Cluster::prepare(3).await;
    let mut pipes = trace_into_pipes(&mut cluster);
    cluster.create(3).await;
    let [stuck, ..] = cluster.roles().await;
    while pipes[stuck].write(b"\n").is_ok() {}
    let (reports, queue) = mpsc::channel(1);
    reports.send(vec![hello()]).await.unwrap();
    let session = cluster.client(stuck).session(ReceiverStream::new(queue)).await;
    let mut messages = session.unwrap().into_inner();
    let mut next = async |patience| timeout(patience, messages.message()).await;

    let welcome = next(Duration::from_secs(60)).await.unwrap().unwrap().unwrap();
    assert!(matches!(welcome[..], [Command::Welcome { .. }]));
    let mut answers = 0;
    while let Ok(message) = next(Duration::from_secs(5)).await {
        assert_eq!(message.unwrap().unwrap(), [Command::Alive]);
        answers += 1;
        assert!(answers < 200, "it still answers, and should have been replaced long ago");
    }
    assert!(answers > 0);
}

#[tokio::test]
async fn a_leader_whose_core_hangs_is_replaced_and_can_lead_again_when_it_wakes() {
    let mut cluster = Cluster::prepare(3).await;
    let mut pipes = trace_into_pipes(&mut cluster);
    cluster.create(3).await;
    cluster.write(&[0, 1, 2], "before").await;
    let [stuck, second, third] = cluster.roles().await;
    while pipes[stuck].write(b"\n").is_ok() {}
    let _session = cluster.client(stuck).session(futures::stream::iter([vec![hello()]])).await;

    cluster.assert_has(&[second, third], "before").await;
    cluster.write(&[second, third], "after").await;
    let stood_down = async || (!cluster.describe(stuck).await.is_leader).then_some(());
    eventually("the stuck leader to turn calls away", stood_down).await;

    _ = std::io::copy(&mut pipes[stuck], &mut std::io::sink());
    for other in [second, third] {
        let removal = regrow_proto::admin::AdminRequest::Remove { address: cluster.address(other) };
        cluster.admin_done(stuck, removal).await;
    }
    cluster.assert_has(&[stuck], "after").await;
}
