//! HTTP without TLS, on sockets of our own: they send mapped files without a copy, and unpaced.
//!
//! reqwest lets nobody near its sockets. It still serves TLS, which has to copy every byte anyway.

use std::{
    error::Error,
    io::{self, IoSlice},
    net::SocketAddr,
    pin::Pin,
    task::{Context, Poll, ready},
};

use futures::future::BoxFuture;
use http_body_util::BodyExt;
use hyper::Uri;
use hyper_util::{
    client::legacy::{
        self, Client,
        connect::{Connected, Connection},
    },
    rt::{TokioExecutor, TokioIo, TokioTimer},
};
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpResponseBody,
    HttpService,
};
use rustix::net::sockopt;
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::{TcpSocket, TcpStream, lookup_host},
    time::timeout,
};

use super::{
    link::{CONNECT_MAX, IDLE_CONNECTIONS_MAX, IDLE_MAX, KEEPALIVE_AFTER, KEEPALIVE_INTERVAL},
    mapped,
};

#[derive(Debug)]
pub(super) struct PlainClient(Client<Dialer, HttpRequestBody>);

impl PlainClient {
    pub(super) fn new() -> Self {
        let mut client = Client::builder(TokioExecutor::new());
        client.pool_timer(TokioTimer::new()).pool_idle_timeout(IDLE_MAX);
        Self(client.pool_max_idle_per_host(IDLE_CONNECTIONS_MAX).build(Dialer))
    }
}

#[async_trait::async_trait]
impl HttpService for PlainClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.0.request(request).await;
        let response = response.map_err(|error| HttpError::new(kind_of(&error), error))?;
        let cut_short = |error| HttpError::new(HttpErrorKind::Interrupted, error);
        Ok(response.map(|body| HttpResponseBody::new(body.map_err(cut_short))))
    }
}

/// What object_store makes of reqwest's errors, which decides whether it tries again.
fn kind_of(error: &legacy::Error) -> HttpErrorKind {
    let cause = error.source().and_then(|cause| cause.downcast_ref::<hyper::Error>());
    match cause {
        _ if error.is_connect() => HttpErrorKind::Connect,
        Some(cause) if cause.is_closed() || cause.is_incomplete_message() => HttpErrorKind::Request,
        _ => HttpErrorKind::Interrupted,
    }
}

#[derive(Clone)]
struct Dialer;

impl tower_service::Service<Uri> for Dialer {
    type Response = TokioIo<Socket>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let (host, port) = (uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(80));
        let found = lookup_host(format!("{host}:{port}"));
        Box::pin(async move {
            let mut failure = io::Error::other("its name has no address");
            for address in timeout(CONNECT_MAX, found).await?? {
                match dial(address).await {
                    Ok(stream) => return Ok(TokioIo::new(Socket(stream))),
                    Err(error) => failure = error,
                }
            }
            Err(failure)
        })
    }
}

async fn dial(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    // Pacing, once a connection has begun with it, stays on.
    regrow_proto::data::avoid_pacing(&socket);
    socket.set_nodelay(true)?;
    socket.set_keepalive(true)?;
    sockopt::set_tcp_keepidle(&socket, KEEPALIVE_AFTER)?;
    sockopt::set_tcp_keepintvl(&socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepcnt(&socket, 3)?;
    timeout(CONNECT_MAX, socket.connect(address)).await?
}

struct Socket(TcpStream);

impl Connection for Socket {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    /// Sends the first piece from its file, or else all the pieces before one that has a file.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let Some((file, mut offset)) = pieces.first().and_then(|first| mapped::source_of(first))
        else {
            let count = pieces.iter().take_while(|it| mapped::source_of(it).is_none()).count();
            return Pin::new(&mut self.0).poll_write_vectored(context, &pieces[..count]);
        };
        loop {
            ready!(self.0.poll_write_ready(context))?;
            let send =
                || Ok(rustix::fs::sendfile(&self.0, &file, Some(&mut offset), pieces[0].len())?);
            match self.0.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                sent => return Poll::Ready(sent),
            }
        }
    }

    /// Otherwise hyper would copy the pieces into a buffer of its own.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
