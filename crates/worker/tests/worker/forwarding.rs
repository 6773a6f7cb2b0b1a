//! A hot file on its way down a tree of workers.

use std::sync::Arc;

use regrow_client::data::{Chunks, Offer};
use regrow_core::{CHUNK_SIZE, ChunkDigests, Command, FileRef, Peer, Report, Result, Source};
use regrow_proto::data::{
    DataReply, DataRequest, Greeting, REQUEST_BYTES_MAX, read_frame, write_frame,
};
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
};

use crate::{
    leader::Session,
    rig::{Rig, random_bytes, soon, ticket, zeros},
};

/// A worker whose every move the test makes.
struct Puppet(TcpListener, Arc<Peer>);

impl Puppet {
    async fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (name, none) = (format!("puppet at {address}"), String::new());
        Self(listener, Arc::new(Peer { name, address, host: none.clone(), socket: none }))
    }

    /// Takes one request to forward `bytes`, and says that they follow.
    async fn offer(&self, bytes: &[u8]) -> TcpStream {
        let (mut caller, _) = soon(self.0.accept()).await.unwrap();
        read_frame::<Greeting>(&mut caller, REQUEST_BYTES_MAX).await.unwrap();
        let request = read_frame(&mut caller, REQUEST_BYTES_MAX).await.unwrap();
        assert!(matches!(request, DataRequest::ReadToForward { .. }), "{request:?}");
        let reply: Result<_> = Ok(DataReply::Chunks(Some(ChunkDigests::of(bytes))));
        write_frame(&mut caller, &reply).await.unwrap();
        caller
    }

    async fn start_reading(&self, rig: &Rig, peer: &Arc<Peer>, file: FileRef) -> Chunks {
        match rig.connections.read_to_forward(peer, file, self.1.clone()).await.unwrap() {
            Offer::Chunks(chunks) => chunks,
            Offer::Referral(other) => panic!("it was referred to {other:?}"),
        }
    }
}

async fn until_kept(worker: &mut Session, file: FileRef) {
    worker.claim(|report| (*report == Report::Gained(vec![file])).then_some(())).await;
}

#[tokio::test]
async fn a_chunk_is_forwarded_as_soon_as_it_is_verified_and_a_wrong_one_never() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(16).await;
    let (holder, bytes) = (Puppet::new().await, random_bytes(3 << 20));
    let file = FileRef { id: ticket(&worker).file, content: ChunkDigests::of(&bytes).content() };
    let source = Source { file, holders: vec![holder.1.clone()], checkpoint: None };
    worker.send([Command::Fetch(source)]);
    let mut upstream = holder.offer(&bytes).await;
    let mut forwarded = holder.start_reading(&rig, &worker.hello.worker.peer, file).await;

    upstream.write_all(&bytes[..CHUNK_SIZE]).await.unwrap();
    assert!(forwarded.next().await.unwrap().unwrap().bytes == &bytes[..CHUNK_SIZE]);
    upstream.write_all(&[0; CHUNK_SIZE]).await.unwrap();
    let error = forwarded.next().await.unwrap_err();
    assert!(error.message.contains("hung up"), "{error}");
    worker.claim(|report| matches!(report, Report::FetchFailed { .. }).then_some(())).await;
}

#[tokio::test]
async fn a_third_fetcher_is_referred_and_returns_to_the_holder_if_that_fails() {
    let mut rig = Rig::new().await;
    let (mut holder, mut fetcher) = (rig.worker(256).await, rig.worker(256).await);
    // More than a connection buffers, so the holder is busy for as long as the puppet does not read.
    let source = holder.make(&zeros(96)).await;
    let (puppet, bytes) = (Puppet::new().await, vec![0; 96 << 20]);
    let _first = puppet.start_reading(&rig, &source.holders[0], source.file).await;
    let _second = puppet.start_reading(&rig, &source.holders[0], source.file).await;

    fetcher.send([Command::Fetch(source.clone())]);
    puppet.offer(&bytes).await.write_all(&bytes[..3 * CHUNK_SIZE + 5]).await.unwrap();
    until_kept(&mut fetcher, source.file).await;
    assert!(rig.read_from(&fetcher.hello.worker.peer, source.file).await == Some(bytes));
}

#[tokio::test]
async fn workers_that_fetch_a_file_at_once_all_get_it() {
    let mut rig = Rig::new().await;
    let (holder, bytes) = (rig.worker(64).await, random_bytes((17 << 20) + 3));
    let source = Source { checkpoint: None, ..rig.put(&holder, &bytes, true).await };
    let mut fetchers = Vec::new();
    for _ in 0..8 {
        fetchers.push(rig.worker(32).await);
    }
    fetchers.iter().for_each(|fetcher| fetcher.send([Command::Fetch(source.clone())]));
    for fetcher in &mut fetchers {
        until_kept(fetcher, source.file).await;
        let copy = rig.read_from(&fetcher.hello.worker.peer, source.file).await;
        assert!(copy.as_ref() == Some(&bytes));
    }
}
