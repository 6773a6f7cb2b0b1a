//! The worker's side of the data protocol: accepting connections and reading their requests.

mod clearance;
mod forward;
mod put;
mod read;
mod socket;

use std::{io, sync::Arc, time::Duration};

use regrow_core::{ErrorKind, Result};
use regrow_proto::{
    Caller, WIRE_VERSION,
    data::{DataReply, DataRequest, Greeting, REQUEST_BYTES_MAX, read_frame, write_frame},
};
use regrow_web::RequestTimer;
use tokio::{
    io::{AsyncWriteExt, BufReader},
    sync::{Semaphore, SemaphorePermit},
    time::{sleep, timeout},
};

pub(crate) use self::socket::DataPort;
use self::{
    clearance::ClearedReads,
    forward::Recipients,
    socket::{Listener, Socket},
};
use crate::worker::Worker;

/// For each listener. More callers wait in the kernel's queue.
const CONNECTIONS_MAX: usize = 4096;
/// Uploads and relays each hold buffers for durable storage, so fewer of them run at once.
const STREAMS_MAX: usize = 32;
const GREETING_DEADLINE: Duration = Duration::from_secs(5);
/// For how long a caller may keep a connection that it does not use.
const IDLE_DEADLINE: Duration = Duration::from_secs(120);
/// For how long a caller may neither send nor take bytes in the middle of a request. It is long,
/// because the caller may be one end of a shell pipeline.
const STALL_DEADLINE: Duration = Duration::from_secs(600);
const STREAM_PATIENCE: Duration = Duration::from_secs(20);
const LINGER: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
const REQUEST_BUFFER_BYTES: usize = 256;

/// Answers callers, on any number of listeners.
pub(crate) struct Server {
    worker: Arc<Worker>,
    streams: Semaphore,
    recipients: Recipients,
    cleared: ClearedReads,
}

/// One caller.
struct Connection<S> {
    socket: BufReader<S>,
    /// Whether the last reply was a success.
    has_replied_ok: bool,
}

impl Server {
    pub(crate) fn new(worker: Arc<Worker>) -> Arc<Self> {
        Arc::new(Self {
            worker,
            streams: Semaphore::new(STREAMS_MAX),
            recipients: Recipients::default(),
            cleared: ClearedReads::default(),
        })
    }

    /// Serves each connection to `listener`, for ever.
    pub(crate) async fn listen(self: Arc<Self>, listener: impl Listener) {
        let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
        while let Ok(place) = places.clone().acquire_owned().await {
            let handshake = match listener.next_caller().await {
                Ok(handshake) => handshake,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_RETRY_INTERVAL).await;
                    continue;
                }
            };
            let server = self.clone();
            tokio::spawn(async move {
                let Ok(socket) = handshake.await else { return };
                let socket = BufReader::with_capacity(REQUEST_BUFFER_BYTES, socket);
                let mut caller = Connection { socket, has_replied_ok: false };
                if let Err(error) = server.converse(&mut caller).await {
                    tracing::trace!(%error, "a data connection ended");
                }
                drop(place);
            });
        }
    }

    async fn converse<S: Socket>(&self, caller: &mut Connection<S>) -> io::Result<()> {
        let greeting =
            timeout(GREETING_DEADLINE, read_frame(&mut caller.socket, REQUEST_BYTES_MAX));
        let who = match self.check(&greeting.await??) {
            Ok(who) => who,
            Err(error) => return caller.turn_away(error).await,
        };
        loop {
            let request =
                timeout(IDLE_DEADLINE, read_frame(&mut caller.socket, REQUEST_BYTES_MAX)).await??;
            let timer = RequestTimer::start(crate::metrics::kind_of(&request));
            if let Err(error) = self.clear_request(who, &request).await {
                timer.finish(false);
                return caller.turn_away(error).await;
            }
            match request {
                DataRequest::Read { file, chunks, with_digests, checkpoint } => {
                    self.read(caller, file, chunks, with_digests, checkpoint).await?;
                }
                DataRequest::ReadToForward { file, fetcher } => {
                    self.forward(caller, file, fetcher).await?;
                }
                DataRequest::Map(file) => self.map(caller, file).await?,
                DataRequest::Put { file, object, keep } => {
                    // Boxed, so that an idle connection is not as large as an upload.
                    match Box::pin(self.put(caller, who, file, object, keep)).await {
                        Ok(stored) => caller.reply(Ok(stored)).await?,
                        Err(error) => {
                            timer.finish(false);
                            return caller.turn_away(error).await;
                        }
                    }
                }
            }
            timer.finish(caller.has_replied_ok);
        }
    }

    fn check(&self, greeting: &Greeting) -> Result<Caller> {
        let who = self.worker.token.identify(greeting.token.expose().as_bytes());
        let who = who.ok_or_else(|| ErrorKind::Unauthorized.because("the token is wrong"))?;
        if greeting.version != WIRE_VERSION {
            let why =
                format!("this worker speaks wire version {WIRE_VERSION}; use the same regrow");
            return Err(ErrorKind::Invalid.because(why));
        }
        Ok(who)
    }

    async fn stream_place(&self) -> Result<SemaphorePermit<'_>> {
        let place = timeout(STREAM_PATIENCE, self.streams.acquire()).await;
        place.ok().and_then(Result::ok).ok_or_else(|| {
            let name = &self.worker.config.name;
            let why = format!("worker {name} is busy with durable storage; try again");
            ErrorKind::TryAgain.because(why)
        })
    }
}

impl<S: Socket> Connection<S> {
    async fn reply(&mut self, reply: Result<DataReply>) -> io::Result<()> {
        self.has_replied_ok = reply.is_ok();
        timeout(STALL_DEADLINE, write_frame(&mut self.socket, &reply)).await?
    }

    /// Sends an error and ends the connection. What the caller still sends is read for a moment,
    /// because closing with unread bytes resets the connection and may lose the error.
    async fn turn_away(&mut self, error: regrow_core::Error) -> io::Result<()> {
        self.reply(Err(error)).await?;
        self.socket.shutdown().await?;
        timeout(LINGER, tokio::io::copy(&mut self.socket, &mut tokio::io::sink())).await?.map(drop)
    }
}
