//! A port that serves HTTP, inside TLS if the setting is on: how many connections there may be, and
//! how long one may do nothing.

use std::{error::Error, io, net::SocketAddr, time::Duration};

use hyper::{
    Request, Response,
    body::{Body, Incoming},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinSet,
    time::sleep,
};

use crate::{Tls, tls::Stream};

/// Further connections wait in the kernel's queue.
const CONNECTIONS_MAX: usize = 4096;
/// How long a connection may sit between requests, or take over a request's head.
const IDLE_MAX: Duration = Duration::from_secs(30);
/// How long a client may leave a response unread.
const UNREAD_MAX: Duration = Duration::from_secs(120);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

type Cause = Box<dyn Error + Send + Sync>;

/// A port that is listening.
#[derive(Debug)]
pub struct Port {
    listener: TcpListener,
    address: SocketAddr,
    tls: Option<Tls>,
}

impl Port {
    /// Listens. Call it inside the runtime that will serve, with the `tls` of [`Tls::of_node`].
    pub fn bind(address: SocketAddr, tls: Option<Tls>) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        crate::data::avoid_pacing(&socket);
        socket.bind(address)?;
        let listener = socket.listen(CONNECTIONS_MAX as u32)?;
        Ok(Self { address: listener.local_addr()?, listener, tls })
    }

    /// The address that was bound.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Gives each request to `answer`, which sets its own deadline, until this future is dropped.
    /// That closes every connection.
    pub async fn serve<Answer, Content, Failure>(
        self,
        answer: impl Fn(Request<Incoming>) -> Answer + Clone + Send + 'static,
    ) where
        Answer: Future<Output = Result<Response<Content>, Failure>> + Send + 'static,
        Content: Body<Data: Send, Error: Into<Cause>> + Send + 'static,
        Failure: Into<Cause> + 'static,
    {
        let mut connections = JoinSet::new();
        loop {
            let accepted = tokio::select! {
                Some(_) = connections.join_next() => continue,
                accepted = self.listener.accept(), if connections.len() < CONNECTIONS_MAX => accepted,
            };
            let Ok((socket, peer)) = accepted.inspect_err(|error| {
                tracing::warn!(%error, "cannot accept a connection");
            }) else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let (tls, service) = (self.tls.clone(), service_fn(answer.clone()));
            connections.spawn(async move {
                let served = match open(socket, tls).await {
                    Ok(stream) => {
                        server().serve_connection(stream, service).await.map_err(io::Error::other)
                    }
                    Err(error) => Err(error),
                };
                if let Err(error) = served {
                    tracing::debug!(%peer, %error, "a connection broke");
                }
            });
        }
    }
}

/// `https` or `http`.
pub fn scheme(has_tls: bool) -> &'static str {
    if has_tls { "https" } else { "http" }
}

async fn open(socket: TcpStream, tls: Option<Tls>) -> io::Result<TokioIo<Stream>> {
    rustix::net::sockopt::set_tcp_user_timeout(&socket, UNREAD_MAX.as_millis() as u32)?;
    Stream::accept(socket, tls).await.map(TokioIo::new)
}

fn server() -> http1::Builder {
    let mut server = http1::Builder::new();
    server.timer(TokioTimer::new()).header_read_timeout(IDLE_MAX);
    server
}
