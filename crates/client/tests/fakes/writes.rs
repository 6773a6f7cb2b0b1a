//! Uploads commit whole files, and start over only when that is safe.

use std::{sync::Arc, time::Duration};

use regrow_client::ErrorKind;
use regrow_core::{
    ByteCount, ContentHash, FileInfo, FilePath, Located, Request, Response, Source, UploadTicket,
};

use crate::{
    CHECKPOINT, FILE, client_of,
    coordinator::FakeCoordinator,
    path, sample,
    worker::{FakeWorker, Flaw, file_of},
};

const SIZE: usize = (3 << 20) + 17;

/// Gives tickets for `workers` in turn, and turns down the first `void_tickets` commits.
async fn leader_of(workers: &[&Arc<FakeWorker>], mut void_tickets: u32) -> FakeCoordinator {
    let peers: Vec<_> = workers.iter().map(|worker| worker.peer.clone()).collect();
    let mut peers = peers.into_iter().cycle();
    FakeCoordinator::leader(move |request| match request {
        Request::BeginUpload { .. } => {
            let worker = peers.next().unwrap();
            Ok(Response::Upload(UploadTicket { file: FILE, object: CHECKPOINT.object, worker }))
        }
        Request::CommitUpload { .. } if void_tickets > 0 => {
            void_tickets -= 1;
            Err(ErrorKind::TryAgain.because("the ticket is from an old leader"))
        }
        &Request::CommitUpload { content, .. } => {
            let (exposure, holders) = (Duration::ZERO, Vec::new());
            Ok(Response::File(FileInfo { id: FILE, content, durable: true, exposure, holders }))
        }
        other => panic!("{other:?}"),
    })
    .await
}

fn commits(leader: &FakeCoordinator) -> usize {
    leader.requests().iter().filter(|sent| matches!(sent, Request::CommitUpload { .. })).count()
}

#[tokio::test]
async fn a_file_starts_over_after_a_dead_worker_a_paused_one_and_a_void_ticket() {
    let bytes = sample(SIZE);
    let local = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&local, &bytes).unwrap();
    let dead = FakeWorker::start("dead", &[], Flaw::HangsUpInUpload).await;
    let paused = FakeWorker::start("paused", &[], Flaw::Paused).await;
    let good = FakeWorker::start("good", &[], Flaw::None).await;
    let leader = leader_of(&[&dead, &paused, &good, &good], 1).await;
    let saved = client_of(&[&leader]).put_file(local.path(), &path(), |_| {}).await.unwrap();
    assert_eq!((saved.content, commits(&leader)), (file_of(&bytes).content, 2));
    assert!(good.log.lock().uploads == [bytes.clone(), bytes]);
}

#[tokio::test]
async fn empty_and_large_uploads_arrive_whole_from_bytes_and_from_streams() {
    for bytes in [Vec::new(), sample(SIZE)] {
        let worker = FakeWorker::start("worker", &[], Flaw::None).await;
        let client = client_of(&[&leader_of(&[&worker], 0).await]);
        client.put_bytes(&bytes, &path()).await.unwrap();
        client.put_stream(&bytes[..], None, &path(), |_| {}).await.unwrap();
        assert!(worker.log.lock().uploads == [bytes.clone(), bytes]);
    }
}

#[tokio::test]
async fn a_stream_that_was_partly_sent_is_not_continued_elsewhere() {
    let dead = FakeWorker::start("dead", &[], Flaw::HangsUpInUpload).await;
    let good = FakeWorker::start("good", &[], Flaw::None).await;
    let leader = leader_of(&[&dead, &good], 0).await;
    let put = client_of(&[&leader]).put_stream(&sample(SIZE)[..], None, &path(), |_| {}).await;
    assert_eq!((put.unwrap_err().kind, commits(&leader)), (ErrorKind::TryAgain, 0));
}

#[tokio::test]
async fn a_short_stream_or_a_wrong_hash_saves_nothing() {
    let worker = FakeWorker::start("worker", &[], Flaw::None).await;
    let leader = leader_of(&[&worker], 0).await;
    let client = client_of(&[&leader]);
    client.put_stream(&b"abc"[..], Some(ByteCount(4)), &path(), |_| {}).await.unwrap_err();
    let program = FilePath::of_program(ContentHash::of(b"right"));
    client.put_addressed_bytes(b"wrong", &program).await.unwrap_err();
    client.put_bytes(b"wrong", &program).await.unwrap_err();
    assert_eq!(commits(&leader), 0);
    client.put_addressed_bytes(b"right", &program).await.unwrap();
    assert_eq!(commits(&leader), 1);
}

#[tokio::test]
async fn a_program_that_exists_is_not_sent_again_and_is_checked_on_the_way_back() {
    let holders = vec![FakeWorker::start("holder", b"bytes", Flaw::None).await.peer.clone()];
    let source = Source { file: file_of(b"bytes"), holders, checkpoint: None };
    let leader = FakeCoordinator::leader(move |request| match request {
        Request::Open { .. } => {
            Ok(Response::Located(Located { source: source.clone(), relay: None }))
        }
        _ => Err(ErrorKind::Exists.because("it exists")),
    })
    .await;
    let client = client_of(&[&leader]);
    let named = |bytes| FilePath::of_program(ContentHash::of(bytes));
    client.put_addressed_bytes(b"bytes", &named(b"bytes")).await.unwrap();
    assert_eq!(client.read_addressed(&named(b"bytes")).await.unwrap(), "bytes");
    assert_eq!(client.read_addressed(&named(b"other")).await.unwrap_err().kind, ErrorKind::Failed);
}
