//! A TCP connection, inside TLS if the setting is on, and the handshakes that make one.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use rustix::net::sockopt;
use tokio::{
    io::{AsyncRead, AsyncWrite, BufReader, ReadBuf},
    net::TcpStream,
    time::timeout,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use super::{Mismatch, Tls, host_of, refusal};

/// How long a caller may hold a connection without finishing its handshake.
const HANDSHAKE_DEADLINE: Duration = Duration::from_secs(10);
/// When a caller's kernel asks whether a silent connection still exists, and how often again.
const PROBE_AFTER: Duration = Duration::from_secs(4);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// The first byte of a handshake, and of none of our protocols.
const HANDSHAKE_RECORD: u8 = 22;
/// By itself rustls reads 4 KiB for each system call.
const READ_BYTES: usize = 64 << 10;

/// One connection. What is written may wait in a buffer until it is flushed.
#[derive(Debug)]
pub struct Stream(Layer);

#[derive(Debug)]
enum Layer {
    Plain(TcpStream),
    Encrypted(Box<TlsStream<BufReader<TcpStream>>>),
}

impl Stream {
    /// Calls `address` (`host:port`). With `tls`, its certificate must name that host. The caller
    /// supplies the deadline.
    pub async fn connect(address: &str, tls: Option<&Tls>) -> io::Result<Self> {
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        // A host that lost power has told nobody. When it is back, it resets whatever probes it.
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, PROBE_AFTER)?;
        sockopt::set_tcp_keepintvl(&socket, PROBE_INTERVAL)?;
        let Some(tls) = tls else { return Ok(Self(Layer::Plain(socket))) };
        let socket = BufReader::with_capacity(READ_BYTES, socket);
        let handshake = TlsConnector::from(tls.0.caller.clone()).connect(host_of(address)?, socket);
        // Boxed, or every future that may connect would be as large as a handshake.
        let stream = Box::pin(handshake).await.map_err(|error| explain(tls, error))?;
        Ok(Self(Layer::Encrypted(Box::new(stream.into()))))
    }

    /// Takes a call. With `tls` that waits for the caller, so do it apart from the accepting loop.
    pub async fn accept(socket: TcpStream, tls: Option<Tls>) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        let Some(tls) = tls else { return Ok(Self(Layer::Plain(socket))) };
        timeout(HANDSHAKE_DEADLINE, Box::pin(Self::answer_handshake(socket, tls))).await?
    }

    async fn answer_handshake(socket: TcpStream, tls: Tls) -> io::Result<Self> {
        let mut start = [0; 4];
        if socket.peek(&mut start).await? > 0 && start[0] != HANDSHAKE_RECORD {
            return Err(refusal::turn_away(socket, start).await);
        }
        let acceptor = TlsAcceptor::from(tls.identity()?.server.clone());
        let stream = acceptor.accept(BufReader::with_capacity(READ_BYTES, socket)).await?;
        Ok(Self(Layer::Encrypted(Box::new(stream.into()))))
    }

    /// The socket, if bytes may be sent straight to it, as `sendfile` does.
    pub fn plain(&self) -> Option<&TcpStream> {
        match &self.0 {
            Layer::Plain(socket) => Some(socket),
            Layer::Encrypted(_) => None,
        }
    }
}

/// Says what to do about a handshake that failed.
fn explain(tls: &Tls, error: io::Error) -> io::Error {
    let why = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(problem)) => format!(
            "its certificate is refused ({problem}). It must name that host, and come from an \
             authority in {}; check `tls` on both sides",
            tls.0.ca_file.display()
        ),
        Some(rustls::Error::InvalidMessage(_)) => {
            "it does not speak TLS; set `tls` on every node and client, or on none".to_owned()
        }
        // A node that has just been killed does the same as some that lack the setting.
        _ => {
            let why = format!("the TLS handshake broke off ({error}); if it runs, check its `tls`");
            return io::Error::new(error.kind(), why);
        }
    };
    io::Error::new(io::ErrorKind::InvalidData, Mismatch(why))
}

macro_rules! on_either_layer {
    ($stream:ident . $method:ident ( $($argument:expr),* )) => {
        match &mut $stream.get_mut().0 {
            Layer::Plain(inner) => Pin::new(inner).$method($($argument),*),
            Layer::Encrypted(inner) => Pin::new(inner).$method($($argument),*),
        }
    };
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        on_either_layer!(self.poll_read(context, buffer))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        on_either_layer!(self.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        on_either_layer!(self.poll_write_vectored(context, pieces))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        on_either_layer!(self.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        on_either_layer!(self.poll_shutdown(context))
    }
}

impl tonic::transport::server::Connected for Stream {
    type ConnectInfo = ();

    fn connect_info(&self) {}
}
