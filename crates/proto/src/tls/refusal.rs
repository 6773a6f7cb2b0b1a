//! Tells a caller without TLS, in its own protocol, that this port needs it. Nothing that the
//! caller sent reaches the node.

use std::{convert::Infallible, future::ready, io, time::Duration};

use hyper::{server::conn::http2, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use regrow_core::{ErrorKind, Result};
use tokio::{io::AsyncWriteExt, net::TcpStream, time::timeout};
use tonic::Status;

use crate::data::{DataReply, write_frame};

const ADVICE: &str = "it speaks only TLS; set `tls` to the folder that holds the cluster's ca.pem";
const HTTP_ADVICE: &str =
    "This port speaks only TLS. Use https://, and trust the cluster's ca.pem.";
/// Closing with unread bytes resets the connection, which may lose the advice.
const LINGER: Duration = Duration::from_secs(2);

/// `start` is the first of what the caller sent.
pub(super) async fn turn_away(socket: TcpStream, start: [u8; 4]) -> io::Error {
    let _ = timeout(LINGER, advise(socket, start)).await;
    io::Error::new(io::ErrorKind::InvalidData, "the caller does not speak TLS")
}

async fn advise(mut socket: TcpStream, start: [u8; 4]) -> io::Result<()> {
    match &start {
        b"PRI " => return refuse_calls(socket).await,
        [0, ..] => {
            let refusal: Result<DataReply> = Err(ErrorKind::Failed.because(ADVICE));
            write_frame(&mut socket, &refusal).await?;
        }
        _ => {
            let head = "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nContent-Type: text/plain";
            socket.write_all(format!("{head}\r\n\r\n{HTTP_ADVICE}\n").as_bytes()).await?;
        }
    }
    socket.shutdown().await?;
    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.map(drop)
}

async fn refuse_calls(socket: TcpStream) -> io::Result<()> {
    let refusal = || Status::failed_precondition(ADVICE).into_http::<String>();
    let refuse = service_fn(|_| ready(Ok::<_, Infallible>(refusal())));
    let server = http2::Builder::new(TokioExecutor::new());
    server.serve_connection(TokioIo::new(socket), refuse).await.map_err(io::Error::other)
}
