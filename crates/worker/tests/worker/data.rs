//! The data port, the Unix socket and durable storage.

use std::{
    fs::{self, File},
    io::{self, IoSliceMut},
    mem::MaybeUninit,
    os::fd::AsRawFd,
};

use regrow_client::data::{Connections, Read};
use regrow_core::{
    ByteCount, CHUNK_SIZE, ChunkDigests, Command, ErrorKind, Report, Result, Source,
};
use regrow_proto::{
    Token, WIRE_VERSION,
    data::{DataReply, DataRequest, Greeting, REPLY_BYTES_MAX, read_frame, write_frame},
};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, Interest},
    net::UnixStream,
};

use crate::{
    leader::Session,
    rig::{Rig, object, random_bytes, shell, soon, ticket, zeros},
};

async fn ask(rig: &Rig, socket: &str, request: DataRequest) -> UnixStream {
    let mut stream = UnixStream::connect(socket).await.unwrap();
    let greeting = Greeting { version: WIRE_VERSION, token: rig.token.clone() };
    write_frame(&mut stream, &greeting).await.unwrap();
    write_frame(&mut stream, &request).await.unwrap();
    stream
}

async fn reply(stream: &mut UnixStream) -> Result<DataReply> {
    soon(read_frame(stream, REPLY_BYTES_MAX)).await.unwrap()
}

pub(crate) async fn descriptor(rig: &Rig, source: &Source) -> File {
    let mut stream = ask(rig, &source.holders[0].socket, DataRequest::Map(source.file)).await;
    assert!(matches!(reply(&mut stream).await, Ok(DataReply::Descriptor(_))));
    let receive = || {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        recvmsg(&stream, &mut [IoSliceMut::new(&mut [0])], &mut control, RecvFlags::CMSG_CLOEXEC)?;
        match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(mut sent)) => Ok(sent.next().unwrap().into()),
            _ => panic!("no descriptor came"),
        }
    };
    stream.async_io(Interest::READABLE, receive).await.unwrap()
}

async fn listed(worker: &mut Session) -> Vec<regrow_core::ObjectId> {
    worker.send([Command::ListObjects]);
    worker
        .claim(|report| if let Report::Objects(all) = report { Some(all.clone()) } else { None })
        .await
}

#[tokio::test]
async fn a_descriptor_cannot_be_made_writable_however_long_the_folders_name() {
    let mut rig = Rig::new().await;
    let mut config = rig.config(16);
    config.dir.push("long".repeat(40));
    let mut worker = rig.worker_with(&config).await;
    let source = worker.make(&shell("echo fixed > {out}", &[])).await;
    let open = descriptor(&rig, &source).await;
    let path = format!("/proc/self/fd/{}", open.as_raw_fd());
    assert_eq!(fs::read(&path).unwrap(), b"fixed\n");
    assert_eq!(fs::write(&path, "").unwrap_err().kind(), io::ErrorKind::ReadOnlyFilesystem);
}

#[tokio::test]
async fn strangers_and_garbage_are_turned_away_and_harm_nothing() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(16).await;
    let source = worker.make(&zeros(1)).await;
    let (peer, file) = (&source.holders[0], source.file);
    let stranger = Connections::new(Token::generate(), None).read(peer, Read::whole(file)).await;
    assert_eq!(stranger.err().unwrap().kind, ErrorKind::Unauthorized);
    let mut sealed = Vec::new();
    write_frame(&mut sealed, &[0xff_u8; 9]).await.unwrap();
    for garbage in [vec![0xff; 64], [&[0, 0, 0, 9][..], &[0xff; 9]].concat(), sealed, Vec::new()] {
        let mut stream = UnixStream::connect(&peer.socket).await.unwrap();
        stream.write_all(&garbage).await.unwrap();
        assert_eq!(soon(stream.read(&mut [0])).await.unwrap_or(0), 0);
    }
    let beyond =
        DataRequest::Read { file, chunks: 2..u64::MAX, with_digests: true, checkpoint: None };
    let refusal = reply(&mut ask(&rig, &peer.socket, beyond).await).await;
    assert_eq!(refusal.unwrap_err().kind, ErrorKind::Invalid);
    assert!(rig.read(&source).await.is_some());
}

#[tokio::test]
async fn a_file_larger_than_the_worker_is_stored_and_relayed() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(8).await;
    let bytes = random_bytes((40 << 20) + 5);
    let Source { file, holders, checkpoint } = rig.put(&worker, &bytes, true).await;
    worker.until_memory_used(|used| used == ByteCount::ZERO).await;
    assert_eq!(worker.unclaimed, []);
    let read = Read { chunks: 7..u64::MAX, checkpoint, ..Read::whole(file) };
    let (mut chunks, mut relayed) =
        (rig.connections.read(&holders[0], read).await.unwrap(), vec![]);
    while let Some(chunk) = chunks.next().await.unwrap() {
        relayed.extend_from_slice(chunk.bytes);
    }
    assert!(relayed == bytes[7 * CHUNK_SIZE..]);
}

#[tokio::test]
async fn a_put_that_breaks_off_or_lies_leaves_nothing() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(16).await;
    let begin = async |worker: &Session| {
        let ticket = ticket(worker);
        let put = DataRequest::Put { file: ticket.file, object: ticket.object, keep: true };
        let mut stream = ask(&rig, &ticket.worker.socket, put).await;
        stream.write_all(b"\0\0\0\x04sent").await.unwrap();
        stream
    };
    let dying = begin(&worker).await;
    worker.until_memory_used(|used| used > ByteCount::ZERO).await;
    drop(dying);
    let mut lying = begin(&worker).await;
    lying.write_u32(0).await.unwrap();
    write_frame(&mut lying, &ChunkDigests::of(b"said").content()).await.unwrap();
    assert!(reply(&mut lying).await.is_err());
    let mut damaged = begin(&worker).await;
    damaged.write_u32(1 << 30).await.unwrap();
    assert!(reply(&mut damaged).await.unwrap_err().is_retryable());
    worker.until_memory_used(|used| used == ByteCount::ZERO).await;
    assert_eq!(worker.unclaimed, []);
    let honest = rig.put(&worker, b"sent", false).await;
    assert_eq!(listed(&mut worker).await, [honest.checkpoint.unwrap().object]);
}

#[tokio::test]
async fn copies_are_uploaded_fetched_back_and_deleted_on_command() {
    let mut rig = Rig::new().await;
    let mut worker = rig.worker(32).await;
    let sources = [worker.make(&zeros(3)).await, worker.make(&shell(": > {out}", &[])).await];
    let (object, files) = (object(), sources.iter().map(|source| source.file).collect::<Vec<_>>());
    let upload = Command::Upload { object, files: files.clone(), compression: Default::default() };
    let uploaded = |report: &Report| match report {
        Report::Uploaded { result, .. } => Some(result.clone()),
        _ => None,
    };
    worker.send([upload.clone(), Command::Drop(files)]);
    let checkpoints = worker.claim(uploaded).await.unwrap();
    worker.send([upload]);
    assert!(worker.claim(uploaded).await.unwrap_err().contains("no copy"));

    for (source, checkpoint) in sources.iter().zip(checkpoints) {
        worker.send([Command::Fetch(source.clone())]);
        worker.claim(|report| matches!(report, Report::FetchFailed { .. }).then_some(())).await;
        for _ in 0..2 {
            worker
                .send([Command::Fetch(Source { checkpoint: Some(checkpoint), ..source.clone() })]);
            worker
                .claim(|report| (*report == Report::Gained(vec![source.file])).then_some(()))
                .await;
        }
        assert!(rig.read(source).await.is_some());
    }
    let stays = rig.put(&worker, b"stays", false).await.checkpoint.unwrap().object;
    assert_eq!(listed(&mut worker).await.len(), 2);
    worker.send([Command::DeleteObjects(vec![object])]);
    soon(async { while listed(&mut worker).await != [stays] {} }).await;
}
