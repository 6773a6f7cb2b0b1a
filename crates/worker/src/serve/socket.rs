//! What TCP and Unix sockets have in common, and the sends that tokio does not offer.

use std::{
    fs::File,
    future::ready,
    io::{self, IoSlice},
    mem::MaybeUninit,
    ops::Range,
    os::{fd::AsFd, unix::fs::FileExt},
};

use futures::future::BoxFuture;
use regrow_proto::{Tls, tls::Stream};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, Interest},
    net::{TcpListener, TcpStream, UnixListener, UnixStream},
    time::timeout,
};

use super::{Connection, STALL_DEADLINE};

/// Bounds how long one send keeps its thread from other work.
const SEND_BYTES_MAX: u64 = 4 << 20;
/// What is read at once to be encrypted. It is as much as rustls takes at once.
const COPY_BYTES_MAX: u64 = 64 << 10;

/// Gives the socket once its caller may send requests.
type Handshake<S> = BoxFuture<'static, io::Result<S>>;

/// The data port, or the Unix socket.
pub(crate) trait Listener: Send + Sync + 'static {
    type Socket: Socket;

    fn next_caller(&self) -> impl Future<Output = io::Result<Handshake<Self::Socket>>> + Send;
}

/// Where callers from other machines come in.
pub(crate) struct DataPort {
    pub(crate) listener: TcpListener,
    pub(crate) tls: Option<Tls>,
}

impl Listener for DataPort {
    type Socket = Stream;

    async fn next_caller(&self) -> io::Result<Handshake<Stream>> {
        let (socket, _) = self.listener.accept().await?;
        Ok(Box::pin(Stream::accept(socket, self.tls.clone())))
    }
}

impl Listener for UnixListener {
    type Socket = UnixStream;

    async fn next_caller(&self) -> io::Result<Handshake<UnixStream>> {
        Ok(Box::pin(ready(Ok(self.accept().await?.0))))
    }
}

/// A connection to one caller.
pub(crate) trait Socket: AsyncRead + AsyncWrite + Unpin + Send + Sync + 'static {
    const CARRIES_DESCRIPTORS: bool;

    /// The kernel's socket, unless bytes have to be encrypted on their way to it.
    fn plain(&self) -> Option<&impl Plain>;
}

impl Socket for Stream {
    const CARRIES_DESCRIPTORS: bool = false;

    fn plain(&self) -> Option<&impl Plain> {
        Stream::plain(self)
    }
}

impl Socket for UnixStream {
    const CARRIES_DESCRIPTORS: bool = true;

    fn plain(&self) -> Option<&impl Plain> {
        Some(self)
    }
}

/// A connected, non-blocking socket that takes bytes as they are.
pub(crate) trait Plain: AsFd + Sync {
    /// Calls `send` whenever the socket is writable, until it does not fail with `WouldBlock`.
    fn when_writable(
        &self,
        send: impl FnMut() -> io::Result<usize> + Send,
    ) -> impl Future<Output = io::Result<usize>> + Send;
}

impl Plain for TcpStream {
    async fn when_writable(&self, send: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
        self.async_io(Interest::WRITABLE, send).await
    }
}

impl Plain for UnixStream {
    async fn when_writable(&self, send: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
        self.async_io(Interest::WRITABLE, send).await
    }
}

impl<S: Socket> Connection<S> {
    pub(super) async fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        timeout(STALL_DEADLINE, self.socket.write_all(bytes)).await??;
        timeout(STALL_DEADLINE, self.socket.flush()).await?
    }

    /// Sends these bytes of `file`, without copying them unless they have to be encrypted.
    pub(super) async fn send_range(&mut self, file: &File, bytes: Range<u64>) -> io::Result<()> {
        if let Some(socket) = self.socket.get_ref().plain() {
            return send_without_copy(socket, file, bytes).await;
        }
        let mut buffer = vec![0; (bytes.end - bytes.start).min(COPY_BYTES_MAX) as usize];
        for offset in bytes.clone().step_by(COPY_BYTES_MAX as usize) {
            let piece = &mut buffer[..(bytes.end - offset).min(COPY_BYTES_MAX) as usize];
            file.read_exact_at(piece, offset)?;
            self.send(piece).await?;
        }
        Ok(())
    }

    /// Sends one byte that carries `file`.
    pub(super) async fn send_descriptor(&self, file: &File) -> io::Result<()> {
        let socket = self.socket.get_ref().plain().ok_or(io::ErrorKind::Unsupported)?;
        let send = || {
            let descriptors = [file.as_fd()];
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut control = SendAncillaryBuffer::new(&mut space);
            control.push(SendAncillaryMessage::ScmRights(&descriptors));
            Ok(sendmsg(socket, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?)
        };
        timeout(STALL_DEADLINE, socket.when_writable(send)).await?.map(drop)
    }
}

async fn send_without_copy(socket: &impl Plain, file: &File, bytes: Range<u64>) -> io::Result<()> {
    let mut offset = bytes.start;
    while offset < bytes.end {
        let count = (bytes.end - offset).min(SEND_BYTES_MAX) as usize;
        let send = || Ok(rustix::fs::sendfile(socket, file, Some(&mut offset), count)?);
        if timeout(STALL_DEADLINE, socket.when_writable(send)).await?? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}
