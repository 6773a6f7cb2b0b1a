//! A worker that holds one file, and misbehaves in one chosen way.

use std::{
    fs,
    io::{self, IoSlice},
    mem::MaybeUninit,
    os::fd::AsFd,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use regrow_core::{CHUNK_SIZE, ChunkDigests, Content, ErrorKind, FileRef, Peer, Result};
use regrow_proto::data::{DataReply, DataRequest, Greeting, read_frame, write_frame};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, UnixListener, UnixStream},
};
use tokio_util::either::Either;

use crate::{CHECKPOINT, FILE, TOKEN};

type Socket = Either<TcpStream, UnixStream>;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Flaw {
    None,
    CorruptsChunk(u64),
    HangsUpInChunk(u64),
    FallsSilentInChunk(u64),
    /// Has other bytes, with digests that match those.
    HoldsOtherBytes,
    /// Accepts connections and reads nothing.
    Paused,
    /// Takes longer to start a read than a holder may.
    Throttled,
    ClosesAfterEachRequest,
    HangsUpInUpload,
}

pub(crate) struct FakeWorker {
    pub(crate) peer: Arc<Peer>,
    pub(crate) log: Mutex<Log>,
    flaw: Flaw,
    bytes: Vec<u8>,
    digests: ChunkDigests,
    folder: TempDir,
}

#[derive(Default)]
pub(crate) struct Log {
    pub(crate) connections: usize,
    pub(crate) requests: Vec<DataRequest>,
    pub(crate) uploads: Vec<Vec<u8>>,
}

pub(crate) fn file_of(bytes: &[u8]) -> FileRef {
    FileRef { id: FILE, content: ChunkDigests::of(bytes).content() }
}

impl FakeWorker {
    pub(crate) async fn start(name: &str, bytes: &[u8], flaw: Flaw) -> Arc<Self> {
        let mut bytes = bytes.to_vec();
        if flaw == Flaw::HoldsOtherBytes {
            bytes.reverse();
        }
        let digests = ChunkDigests::of(&bytes);
        if let Flaw::CorruptsChunk(index) = flaw {
            bytes[index as usize * CHUNK_SIZE + 3] ^= 1;
        }
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("copy"), &bytes).unwrap();
        let socket = folder.path().join("socket").display().to_string();
        let tcp = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let unix = UnixListener::bind(&socket).unwrap();
        let address = tcp.local_addr().unwrap().to_string();
        let peer =
            Arc::new(Peer { name: name.into(), address, host: regrow_proto::host_id(), socket });
        let worker = Arc::new(Self { peer, log: Mutex::default(), flaw, bytes, digests, folder });
        tokio::spawn(worker.clone().listen(tcp, unix));
        worker
    }

    async fn listen(self: Arc<Self>, tcp: TcpListener, unix: UnixListener) {
        loop {
            let socket = tokio::select! {
                accepted = tcp.accept() => Either::Left(accepted.unwrap().0),
                accepted = unix.accept() => Either::Right(accepted.unwrap().0),
            };
            self.log.lock().connections += 1;
            tokio::spawn(self.clone().serve(socket));
        }
    }

    async fn serve(self: Arc<Self>, mut socket: Socket) -> io::Result<()> {
        if self.flaw == Flaw::Paused {
            std::future::pending::<()>().await;
        }
        let greeting: Greeting = read_frame(&mut socket, 4096).await?;
        assert!(TOKEN.admits(greeting.token.expose().as_bytes()));
        loop {
            let request: DataRequest = read_frame(&mut socket, 4096).await?;
            self.log.lock().requests.push(request.clone());
            match request {
                DataRequest::Read { file, .. } if file.id != FILE => {
                    reply(&mut socket, Err(ErrorKind::NotFound.because("no such copy"))).await?;
                }
                DataRequest::Read { chunks, with_digests, .. } => {
                    if self.flaw == Flaw::Throttled {
                        tokio::time::sleep(Duration::from_secs(5)).await;
                    }
                    let digests = with_digests.then(|| self.digests.clone());
                    reply(&mut socket, Ok(DataReply::Chunks(digests))).await?;
                    for index in chunks {
                        self.send_chunk(&mut socket, index).await?;
                    }
                }
                DataRequest::ReadToForward { .. } => unreachable!("only workers forward"),
                DataRequest::Map(_) => self.send_descriptor(&mut socket).await?,
                DataRequest::Put { .. } => self.take_upload(&mut socket).await?,
            }
            if self.flaw == Flaw::ClosesAfterEachRequest {
                return Ok(());
            }
        }
    }

    async fn send_chunk(&self, socket: &mut Socket, index: u64) -> io::Result<()> {
        let chunk = self.bytes.chunks(CHUNK_SIZE).nth(index as usize).unwrap();
        socket.write_all(&chunk[..chunk.len() / 2]).await?;
        if self.flaw == Flaw::FallsSilentInChunk(index) {
            std::future::pending::<()>().await;
        }
        if self.flaw == Flaw::HangsUpInChunk(index) {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        socket.write_all(&chunk[chunk.len() / 2..]).await
    }

    async fn send_descriptor(&self, socket: &mut Socket) -> io::Result<()> {
        reply(socket, Ok(DataReply::Descriptor(self.digests.clone()))).await?;
        let Either::Right(stream) = socket else { panic!("a map was asked for over TCP") };
        let copy = fs::File::open(self.folder.path().join("copy"))?;
        let descriptors = [copy.as_fd()];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        sendmsg(stream, &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
        Ok(())
    }

    async fn take_upload(&self, socket: &mut Socket) -> io::Result<()> {
        let mut bytes = Vec::new();
        while let length @ 1.. = socket.read_u32().await? {
            socket.take(length.into()).read_to_end(&mut bytes).await?;
            if self.flaw == Flaw::HangsUpInUpload {
                return Err(io::ErrorKind::ConnectionAborted.into());
            }
        }
        let content: Content = read_frame(socket, 4096).await?;
        assert_eq!(content, ChunkDigests::of(&bytes).content());
        self.log.lock().uploads.push(bytes);
        reply(socket, Ok(DataReply::Stored(content, CHECKPOINT))).await
    }
}

async fn reply(socket: &mut Socket, reply: Result<DataReply>) -> io::Result<()> {
    write_frame(socket, &reply).await
}
