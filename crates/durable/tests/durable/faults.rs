//! Checkpoints when memory, the network, the disk or the service misbehaves.

use std::{net::SocketAddr, time::Duration};

use futures::StreamExt;
use regrow_core::{ByteCount, ByteRate, CHUNK_SIZE, Checkpoint, Error};
use regrow_durable::{Compression, MemoryFile};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::harness::*;

fn assert_retryable_and_named(error: Error) {
    assert!(error.is_retryable() && error.message.contains("checkpoints/7/1-1"), "{error}");
}

/// A proxy that flips one bit, 100,000 bytes into what each connection sends.
async fn corrupting_proxy(service: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (mut requests, mut to_client) = client.into_split();
            let (mut responses, mut to_service) =
                TcpStream::connect(service).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut responses, &mut to_client).await });
            tokio::spawn(async move {
                tokio::io::copy(&mut (&mut requests).take(100_000), &mut to_service).await?;
                to_service.write_u8(requests.read_u8().await? ^ 1).await?;
                tokio::io::copy(&mut requests, &mut to_service).await
            });
        }
    });
    address
}

#[tokio::test]
async fn bytes_corrupted_on_the_way_in_are_refused() {
    let durable = Durable::start(FAST).await;
    for size in [1 << 20, 20 << 20] {
        let checkpoints = durable.checkpoints_at(corrupting_proxy(durable.config.listen).await);
        let write = checkpoints.write(object(1), vec![file(noise(size))], Compression::Never);
        let error = write.await.unwrap_err();
        assert!(error.message.contains("BadDigest"), "{error}");
        assert_retryable_and_named(error);
        assert!(durable.objects_on_disk().is_empty());
    }
}

#[tokio::test]
async fn a_copy_that_was_damaged_in_memory_is_not_checkpointed() {
    let durable = Durable::start(FAST).await;
    let damaged = MemoryFile { bytes: text(1000), ..file(noise(1000)) };
    let files = vec![file(noise(40 << 20)), damaged];
    let written = durable.checkpoints().write(object(1), files, Compression::Never).await;
    assert_retryable_and_named(written.unwrap_err());
    assert!(durable.objects_on_disk().is_empty());
    durable.wait_until_staged(|sizes| sizes.is_empty()).await;
}

#[tokio::test]
async fn a_stream_that_is_dropped_or_not_as_declared_leaves_nothing() {
    let durable = Durable::start(FAST).await;
    for declared in [None, Some(file(noise(5)).digests.content())] {
        let mut writer = durable.checkpoints().stream(object(1), Compression::Never);
        writer.write(noise(20 << 20)).await.unwrap();
        durable.wait_until_staged(|sizes| !sizes.is_empty()).await;
        match declared {
            None => drop(writer),
            Some(declared) => {
                assert_retryable_and_named(writer.finish(declared).await.unwrap_err())
            }
        }
        durable.wait_until_staged(|sizes| sizes.is_empty()).await;
        assert!(durable.objects_on_disk().is_empty());
    }
}

#[tokio::test]
async fn a_damaged_short_or_missing_object_gives_an_error_and_no_wrong_byte() {
    let durable = Durable::start(FAST).await;
    let (checkpoints, file) = (durable.checkpoints(), file(noise(3 * CHUNK_SIZE)));
    let at = checkpoints.write(object(1), vec![file.clone()], Compression::Never).await.unwrap()[0];
    let reader = checkpoints.open(at, file.digests.content()).await.unwrap();
    for (offset, length) in [(1, at.length.0), (0, 3), (u64::MAX, 1000), (0, u64::MAX)] {
        let wrong = Checkpoint { offset, length: ByteCount(length), ..at };
        assert_retryable_and_named(read(&checkpoints, wrong, &file).await.unwrap_err());
    }

    let path = durable.objects_on_disk().remove(0);
    let mut stored = std::fs::read(&path).unwrap();
    stored[CHUNK_SIZE + 5] ^= 1;
    for stored in [&stored[..], &stored[..CHUNK_SIZE + 1]] {
        std::fs::write(&path, stored).unwrap();
        let mut chunks: Vec<_> = reader.read_chunks(0..3).collect().await;
        assert_retryable_and_named(chunks.pop().unwrap().unwrap_err());
        assert!(chunks.len() <= 1);
        assert!(chunks.into_iter().all(|chunk| chunk.unwrap() == file.bytes[..CHUNK_SIZE]));
    }
    checkpoints.delete(&[object(1)]).await.unwrap();
    assert_retryable_and_named(read(&checkpoints, at, &file).await.unwrap_err());
}

#[tokio::test]
async fn a_service_that_is_hung_or_absent_fails_a_write() {
    let durable = Durable::start(FAST).await;
    let hung = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let checkpoints = durable.checkpoints_at(hung.local_addr().unwrap());
    let write = || checkpoints.write(object(1), vec![file(noise(100))], Compression::Never);
    let error = write().await.unwrap_err();
    assert!(error.message.contains("silent for 10 s"), "{error}");
    assert_retryable_and_named(error);
    drop(hung);
    assert_retryable_and_named(write().await.unwrap_err());
}

#[tokio::test]
async fn a_write_that_is_throttled_for_longer_than_the_silence_allowed_succeeds() {
    let durable = Durable::start(ByteRate(100_000)).await;
    let start = std::time::Instant::now();
    let files = vec![file(noise(1_400_000))];
    durable.checkpoints().write(object(1), files, Compression::Never).await.unwrap();
    assert!(start.elapsed() > Duration::from_secs(13), "the write was not throttled");
}

#[tokio::test]
async fn a_cancelled_write_stops_using_the_link_and_leaves_nothing() {
    let durable = Durable::start(ByteRate(1_000_000)).await;
    let (checkpoints, files) = (durable.checkpoints(), vec![file(noise(15 << 20))]);
    tokio::select! {
        _ = checkpoints.write(object(1), files, Compression::Never) => panic!("it ended too soon"),
        () = durable.wait_until_staged(|sizes| sizes.len() == 1) => {}
    }
    durable.wait_until_staged(|sizes| sizes.is_empty()).await;
    assert!(durable.objects_on_disk().is_empty());
}
