//! Reads give exactly the file's bytes or an error, whatever its holders do.

use std::{fs, sync::Arc};

use futures::TryStreamExt;
use regrow_client::{ErrorKind, data::Connections};
use regrow_core::{CHUNK_SIZE, Located, Request, Response, Source};
use regrow_proto::data::DataRequest;

use crate::{
    CHECKPOINT, FILE, TOKEN, client_of,
    coordinator::FakeCoordinator,
    impatient, path, sample,
    worker::{FakeWorker, Flaw, file_of},
};

const SIZE: usize = 4 * CHUNK_SIZE + 1000;

fn located(
    bytes: &[u8],
    holders: &[&Arc<FakeWorker>],
    relay: Option<&Arc<FakeWorker>>,
) -> Response {
    let holders = holders.iter().map(|holder| holder.peer.clone()).collect();
    let source = Source { file: file_of(bytes), holders, checkpoint: relay.map(|_| CHECKPOINT) };
    Response::Located(Located { source, relay: relay.map(|relay| relay.peer.clone()) })
}

async fn always(response: Response) -> FakeCoordinator {
    FakeCoordinator::leader(move |_| Ok(response.clone())).await
}

#[tokio::test]
async fn any_range_is_right_both_mapped_and_remote() {
    let bytes = sample(SIZE);
    let holder = FakeWorker::start("holder", &bytes, Flaw::None).await;
    let client = client_of(&[&always(located(&bytes, &[&holder], None)).await]);
    let edges = [0, 1, CHUNK_SIZE - 1, CHUNK_SIZE, 3 * CHUNK_SIZE + 5, SIZE, SIZE + CHUNK_SIZE];
    for (client, is_local) in [(client.clone(), true), (client.remote(), false)] {
        let file = client.open(&path()).await.unwrap();
        for (start, end) in edges.into_iter().flat_map(|start| edges.map(|end| (start, end))) {
            let expected = bytes.get(start..end.min(SIZE)).unwrap_or_default();
            let range = start as u64..end as u64;
            assert!(file.read(range.clone()).await.unwrap() == expected, "{range:?}");
            let pieces: Vec<_> = file.reader(range).into_stream().try_collect().await.unwrap();
            assert!(pieces.concat() == expected, "{start}..{end}");
        }
        let (first, second) = (file.map().await.unwrap(), file.map().await.unwrap());
        assert_eq!((file.is_mapped(), first.as_ptr() == second.as_ptr()), (is_local, is_local));
    }
    let log = holder.log.lock();
    let with_digests = |request: &&_| {
        matches!(request, DataRequest::Read { with_digests: true, .. } | DataRequest::Map(_))
    };
    assert_eq!(log.requests.iter().filter(with_digests).count(), 2, "once for each handle");
}

#[tokio::test]
async fn a_read_resumes_at_the_chunk_in_which_a_holder_failed() {
    let bytes = sample(SIZE);
    for flaw in [Flaw::CorruptsChunk(2), Flaw::HangsUpInChunk(2), Flaw::FallsSilentInChunk(2)] {
        let bad = FakeWorker::start("bad", &bytes, flaw).await;
        let good = FakeWorker::start("good", &bytes, Flaw::None).await;
        let client = client_of(&[&always(located(&bytes, &[&bad, &good], None)).await]).remote();
        assert!(client.read(&path()).await.unwrap() == bytes);
        let (file, chunks) = (file_of(&bytes), 2..5);
        let resumed = DataRequest::Read { file, chunks, with_digests: false, checkpoint: None };
        assert_eq!(good.log.lock().requests, [resumed]);
    }
}

#[tokio::test]
async fn a_bad_local_copy_is_never_handed_over() {
    let bytes = sample(SIZE);
    for flaw in [Flaw::CorruptsChunk(2), Flaw::HoldsOtherBytes, Flaw::Paused] {
        let bad = FakeWorker::start("bad", &bytes, flaw).await;
        let good = FakeWorker::start("good", &bytes, Flaw::None).await;
        let client = client_of(&[&always(located(&bytes, &[&bad, &good], None)).await]);
        let file = client.open(&path()).await.unwrap();
        assert!(file.read(5..).await.unwrap() == bytes[5..]);
    }
}

#[tokio::test]
async fn a_holder_whose_socket_is_out_of_reach_is_read_over_tcp() {
    let bytes = sample(SIZE);
    let holder = FakeWorker::start("holder", &bytes, Flaw::None).await;
    fs::remove_file(&holder.peer.socket).unwrap();
    let leader = always(located(&bytes, &[&holder], None)).await;
    assert!(client_of(&[&leader]).read(&path()).await.unwrap() == bytes);
    assert_eq!(leader.requests().len(), 1);
}

#[tokio::test]
async fn a_slow_relay_is_waited_for_and_a_paused_one_is_not() {
    let bytes = sample(SIZE);
    let paused = FakeWorker::start("paused", &bytes, Flaw::Paused).await;
    let slow = FakeWorker::start("slow", &bytes, Flaw::Throttled).await;
    let mut answers = [&paused, &slow].map(|relay| located(&bytes, &[], Some(relay))).into_iter();
    let leader = FakeCoordinator::leader(move |_| Ok(answers.next().unwrap())).await;
    assert!(client_of(&[&leader]).read(&path()).await.unwrap() == bytes);
}

#[tokio::test]
async fn a_holder_that_just_failed_is_not_tried_again_as_the_relay() {
    let bytes = sample(SIZE);
    let bad = FakeWorker::start("bad", &bytes, Flaw::HangsUpInChunk(0)).await;
    let good = FakeWorker::start("good", &bytes, Flaw::None).await;
    let answers = [located(&bytes, &[&bad], Some(&bad)), located(&bytes, &[], Some(&good))];
    let mut answers = answers.into_iter();
    let leader = FakeCoordinator::leader(move |_| Ok(answers.next().unwrap())).await;
    assert!(client_of(&[&leader]).remote().read(&path()).await.unwrap() == bytes);
    assert_eq!(bad.log.lock().requests.len(), 1);
}

#[tokio::test]
async fn a_reader_reports_the_failed_holder_and_waits_for_the_rebuild() {
    let bytes = sample(SIZE);
    let lost = FakeWorker::start("lost", &bytes, Flaw::HangsUpInChunk(1)).await;
    let rebuilt = FakeWorker::start("rebuilt", &bytes, Flaw::None).await;
    let rebuilding = || Err(ErrorKind::TryAgain.because("it is being rebuilt"));
    let at = |holder| Ok(located(&bytes, &[holder], None));
    let mut answers =
        [rebuilding(), at(&lost), rebuilding(), rebuilding(), at(&rebuilt)].into_iter();
    let leader = FakeCoordinator::leader(move |_| answers.next().unwrap()).await;
    assert!(client_of(&[&leader]).remote().read(&path()).await.unwrap() == bytes);
    let Request::Locate { file, failed, .. } = &leader.requests()[2] else { panic!() };
    assert_eq!((*file, &failed[..]), (FILE, &["lost".to_owned()][..]));
}

#[tokio::test]
async fn a_failed_get_leaves_the_local_file_as_it_was() {
    let bytes = sample(SIZE);
    let bad = FakeWorker::start("bad", &bytes, Flaw::CorruptsChunk(3)).await;
    let client = impatient(client_of(&[&always(located(&bytes, &[&bad], None)).await]));
    let folder = tempfile::tempdir().unwrap();
    let local = folder.path().join("copy");
    fs::write(&local, "before").unwrap();
    let error = client.get(&path(), &local, |_| {}).await.unwrap_err();
    assert!(error.is_retryable() && error.message.contains("/bucket/key"), "{error}");
    assert_eq!(fs::read(&local).unwrap(), b"before");
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[tokio::test]
async fn get_writes_through_links_into_folders_and_to_open_descriptors() {
    let bytes = sample(SIZE);
    let holder = FakeWorker::start("holder", &bytes, Flaw::None).await;
    let client = client_of(&[&always(located(&bytes, &[&holder], None)).await]);
    let folder = tempfile::tempdir().unwrap();
    let at = |name| folder.path().join(name);
    std::os::unix::fs::symlink("real", at("link")).unwrap();
    let redirected = fs::File::create(at("redirected")).unwrap();
    let descriptor = format!("/dev/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&redirected));
    for (local, result) in
        [(at("link"), "real"), (at(""), "key"), (descriptor.into(), "redirected")]
    {
        let mut last = None;
        client.get(&path(), &local, |progress| last = Some(progress.done.0)).await.unwrap();
        assert!(fs::read(at(result)).unwrap() == bytes && last == Some(SIZE as u64), "{result}");
    }
    assert_eq!(redirected.metadata().unwrap().len(), SIZE as u64);
}

#[tokio::test]
async fn an_empty_file_needs_no_worker() {
    let client = client_of(&[&always(located(&[], &[], None)).await]);
    assert!(client.read(&path()).await.unwrap().is_empty());
}

#[tokio::test]
async fn fetches_share_a_connection_and_replace_a_stale_one() {
    let bytes = sample(SIZE);
    for (flaw, connections_made) in [(Flaw::None, 1), (Flaw::ClosesAfterEachRequest, 3)] {
        let holder = FakeWorker::start("holder", &bytes, flaw).await;
        let connections = Connections::new(TOKEN.clone(), None);
        for _ in 0..3 {
            let mut copy = Vec::new();
            let sink = |offset, chunk: &[u8]| {
                assert_eq!(offset, copy.len() as u64);
                copy.extend_from_slice(chunk);
                Ok(())
            };
            connections.fetch(&holder.peer, file_of(&bytes), sink).await.unwrap();
            assert!(copy == bytes);
        }
        assert_eq!(holder.log.lock().connections, connections_made);
    }
}
