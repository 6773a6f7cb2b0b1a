//! Connections to workers: the idle pool, one request and its reply, and when a peer counts as silent.

use std::{collections::VecDeque, fmt, io, sync::Arc, time::Duration};

use parking_lot::Mutex;
use regrow_core::{
    CHUNK_SIZE, ChunkDigests, Error, ErrorKind, FileId, FileRef, Peer, Result, StageId,
};
use regrow_proto::{
    Tls, Token, WIRE_VERSION,
    data::{DataReply, DataRequest, Greeting, REPLY_BYTES_MAX, read_frame, write_frame},
    tls::Stream,
};
use tokio::{
    net::UnixStream,
    time::{Instant, sleep, timeout},
};
use tokio_util::either::Either;

/// A holder that makes no progress for this long is passed over.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// The same for a worker that waits for durable storage, as long as it shows that it is alive.
const THROTTLED_SILENCE_MAX: Duration = Duration::from_secs(300);
const IDLE_CONNECTIONS_MAX: usize = 128;
const IDLE_CONNECTIONS_PER_PEER_MAX: usize = 8;
/// An older connection may have been dropped without a word by something on the way.
const IDLE_TIME_MAX: Duration = Duration::from_secs(30);
const IDLE_BUFFERS_MAX: usize = 16;

pub(super) type Socket = Either<Stream, UnixStream>;

/// Connections to workers. Clones share one bounded pool of idle ones.
#[derive(Clone)]
pub struct Connections(Arc<Shared>);

struct Shared {
    token: Token,
    tls: Option<Tls>,
    /// Oldest first.
    idle: Mutex<VecDeque<Idle>>,
    /// Apart from the connections, so that the next read gets the one most likely to be in cache.
    buffers: Mutex<Vec<Vec<u8>>>,
}

struct Idle {
    endpoint: String,
    socket: Socket,
    since: Instant,
}

/// Which of a peer's two ports.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Port {
    Tcp,
    Unix,
}

/// What bounds the speed of a transfer, and so how long it may stall.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Pace {
    Memory,
    DurableStorage,
}

impl Port {
    fn of(self, peer: &Peer) -> &str {
        match self {
            Self::Tcp => &peer.address,
            Self::Unix => &peer.socket,
        }
    }
}

impl Connections {
    /// An empty pool, whose connections will present `token`.
    pub fn new(token: Token, tls: Option<Tls>) -> Self {
        Self(Arc::new(Shared { token, tls, idle: Mutex::default(), buffers: Mutex::default() }))
    }

    /// An empty pool like this one, under another token.
    pub(crate) fn with_token(&self, token: Token) -> Self {
        Self::new(token, self.0.tls.clone())
    }

    /// Sends `request` and reads its reply. The socket is the caller's until it is given back.
    pub(super) async fn exchange(
        &self,
        peer: &Peer,
        port: Port,
        pace: Pace,
        request: &DataRequest,
    ) -> Result<(Socket, DataReply)> {
        let mut pooled = self.take(port.of(peer));
        loop {
            let was_pooled = pooled.is_some();
            let mut socket = match pooled.take() {
                Some(socket) => socket,
                None => self.connect(peer, port).await.map_err(|error| match port {
                    Port::Tcp => fault(peer, error),
                    // It may be in another container, say, and asking again would not help.
                    Port::Unix => Error { kind: ErrorKind::Failed, ..fault(peer, error) },
                })?,
            };
            match self.watch(peer, pace, round_trip(&mut socket, request)).await {
                Ok(Ok(reply)) => return Ok((socket, reply)),
                Ok(Err(refusal)) => return Err(refused(peer, &refusal)),
                // The peer may have restarted, or closed an idle connection. Silence is not that.
                Err(error) if was_pooled && error.kind() != io::ErrorKind::TimedOut => {}
                Err(error) => return Err(fault(peer, error)),
            }
        }
    }

    /// A new connection that has sent its greeting.
    pub(super) async fn connect(&self, peer: &Peer, port: Port) -> io::Result<Socket> {
        let greet = async {
            let mut socket = match port {
                Port::Tcp => {
                    Either::Left(Stream::connect(&peer.address, self.0.tls.as_ref()).await?)
                }
                Port::Unix => Either::Right(UnixStream::connect(&peer.socket).await?),
            };
            let greeting = Greeting { version: WIRE_VERSION, token: self.0.token.clone() };
            write_frame(&mut socket, &greeting).await?;
            Ok(socket)
        };
        timeout(SILENCE_MAX, greet).await.unwrap_or_else(|_| Err(silent(SILENCE_MAX)))
    }

    /// Waits for one step of a transfer, unless the peer falls silent.
    pub(super) async fn watch<T>(
        &self,
        peer: &Peer,
        pace: Pace,
        step: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let mut step = std::pin::pin!(step);
        if let Ok(outcome) = timeout(SILENCE_MAX, &mut step).await {
            return outcome;
        }
        if pace == Pace::Memory {
            return Err(silent(SILENCE_MAX));
        }
        // No one deadline suits both a paused worker and one that queues for a slow link.
        let stays_alive = async {
            while self.is_alive(peer).await {
                sleep(SILENCE_MAX).await;
            }
        };
        let started = Instant::now();
        tokio::select! {
            biased;
            outcome = step => outcome,
            _ = timeout(THROTTLED_SILENCE_MAX, Box::pin(stays_alive)) => {
                Err(silent(SILENCE_MAX + started.elapsed()))
            }
        }
    }

    /// Whether the peer replies at all to a read of a file that does not exist.
    async fn is_alive(&self, peer: &Peer) -> bool {
        let id = FileId { stage: StageId(u64::MAX), task: 0, output: 0 };
        let file = FileRef { id, content: ChunkDigests::of(&[]).content() };
        let request =
            DataRequest::Read { file, chunks: 0..0, with_digests: false, checkpoint: None };
        let Ok(mut socket) = self.connect(peer, Port::Tcp).await else { return false };
        matches!(timeout(SILENCE_MAX, round_trip(&mut socket, &request)).await, Ok(Ok(_)))
    }

    fn take(&self, endpoint: &str) -> Option<Socket> {
        let mut idle = self.0.idle.lock();
        while idle.front().is_some_and(|oldest| oldest.since.elapsed() > IDLE_TIME_MAX) {
            idle.pop_front();
        }
        let newest = idle.iter().rposition(|idle| idle.endpoint == endpoint)?;
        idle.remove(newest).map(|idle| idle.socket)
    }

    /// Keeps a socket on which nothing is outstanding for the next request.
    pub(super) fn give_back(&self, peer: &Peer, socket: Socket) {
        let port = if matches!(socket, Either::Left(_)) { Port::Tcp } else { Port::Unix };
        let endpoint = port.of(peer).to_owned();
        let mut idle = self.0.idle.lock();
        let to_peer = idle.iter().filter(|idle| idle.endpoint == endpoint).count();
        if to_peer < IDLE_CONNECTIONS_PER_PEER_MAX {
            if idle.len() == IDLE_CONNECTIONS_MAX {
                idle.pop_front();
            }
            idle.push_back(Idle { endpoint, socket, since: Instant::now() });
        }
    }

    pub(super) fn take_buffer(&self) -> Vec<u8> {
        let pooled = self.0.buffers.lock().pop();
        pooled.unwrap_or_else(|| vec![0; CHUNK_SIZE])
    }

    pub(super) fn give_back_buffer(&self, buffer: Vec<u8>) {
        let mut buffers = self.0.buffers.lock();
        if buffer.len() == CHUNK_SIZE && buffers.len() < IDLE_BUFFERS_MAX {
            buffers.push(buffer);
        }
    }
}

async fn round_trip(socket: &mut Socket, request: &DataRequest) -> io::Result<Result<DataReply>> {
    write_frame(socket, request).await?;
    read_frame(socket, REPLY_BYTES_MAX).await
}

fn silent(time: Duration) -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("silent for {time:.0?}"))
}

/// The error for something that `peer` did or failed to do.
pub(super) fn fault(peer: &Peer, what: impl fmt::Display) -> Error {
    ErrorKind::TryAgain.because(format!("worker {} at {}: {what}", peer.name, peer.address))
}

/// The error for a refusal that `peer` sent. It keeps its kind.
pub(super) fn refused(peer: &Peer, refusal: &Error) -> Error {
    Error { kind: refusal.kind, ..fault(peer, refusal) }
}
