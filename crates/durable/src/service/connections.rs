//! Sockets and HTTP: how many connections there may be, and how long one may do nothing.

use std::{io, net::SocketAddr, time::Duration};

use hyper::{Method, Request, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use s3s::{HttpError, HttpResponse, service::S3Service};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};

/// Further connections wait in the kernel's queue.
const CONNECTIONS_MAX: usize = 4096;
/// How long a connection may sit between requests, or take over a request's head.
const IDLE_MAX: Duration = Duration::from_secs(30);
/// How long a request may take to be answered, unless it carries an object's bytes.
const ANSWER_MAX: Duration = Duration::from_secs(60);
/// How long a client may leave a response unread.
const UNREAD_MAX: Duration = Duration::from_secs(120);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

pub(super) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    regrow_proto::data::avoid_pacing(&socket);
    socket.bind(address)?;
    socket.listen(CONNECTIONS_MAX as u32)
}

/// Serves connections until it is dropped.
pub(super) async fn accept(listener: TcpListener, s3: S3Service) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < CONNECTIONS_MAX => match accepted {
                Ok((socket, peer)) => {
                    let served = serve(socket, s3.clone());
                    connections.spawn(async move {
                        if let Err(error) = served.await {
                            tracing::debug!(%peer, %error, "a connection broke");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_PAUSE).await;
                }
            },
        }
    }
}

async fn serve(socket: TcpStream, s3: S3Service) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    rustix::net::sockopt::set_tcp_user_timeout(&socket, UNREAD_MAX.as_millis() as u32)?;
    http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_MAX)
        .serve_connection(TokioIo::new(socket), service_fn(|request| answer(s3.clone(), request)))
        .await?;
    Ok(())
}

async fn answer(s3: S3Service, request: Request<Incoming>) -> Result<HttpResponse, HttpError> {
    // A throttled PUT may rightly take any time, so intake times each of its pieces instead.
    let is_put = request.method() == Method::PUT;
    let response = s3.call(request.map(s3s::Body::from));
    if is_put {
        return response.await;
    }
    timeout(ANSWER_MAX, response).await.map_err(|elapsed| HttpError::new(elapsed.into()))?
}
