//! What TCP and Unix sockets have in common, and the sends that tokio does not offer.

use std::{
    fs::File,
    io::{self, IoSlice},
    mem::MaybeUninit,
    ops::Range,
    os::fd::AsFd,
};

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest},
    net::{TcpListener, TcpStream, UnixListener, UnixStream},
    time::timeout,
};

use super::{Connection, STALL_DEADLINE};

/// Bounds how long one send keeps its thread from other work.
const SEND_BYTES_MAX: u64 = 4 << 20;

/// The data port, or the Unix socket.
pub(crate) trait Listener: Send + Sync + 'static {
    type Socket: Socket;

    fn next_caller(&self) -> impl Future<Output = io::Result<Self::Socket>> + Send;
}

impl Listener for TcpListener {
    type Socket = TcpStream;

    async fn next_caller(&self) -> io::Result<TcpStream> {
        let (socket, _) = self.accept().await?;
        socket.set_nodelay(true)?;
        Ok(socket)
    }
}

impl Listener for UnixListener {
    type Socket = UnixStream;

    async fn next_caller(&self) -> io::Result<UnixStream> {
        Ok(self.accept().await?.0)
    }
}

/// A connected, non-blocking socket.
pub(crate) trait Socket:
    AsyncRead + AsyncWrite + AsFd + Unpin + Send + Sync + 'static
{
    const CARRIES_DESCRIPTORS: bool;

    /// Calls `send` whenever the socket is writable, until it does not fail with `WouldBlock`.
    fn when_writable(
        &self,
        send: impl FnMut() -> io::Result<usize> + Send,
    ) -> impl Future<Output = io::Result<usize>> + Send;
}

impl Socket for TcpStream {
    const CARRIES_DESCRIPTORS: bool = false;

    async fn when_writable(&self, send: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
        self.async_io(Interest::WRITABLE, send).await
    }
}

impl Socket for UnixStream {
    const CARRIES_DESCRIPTORS: bool = true;

    async fn when_writable(&self, send: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
        self.async_io(Interest::WRITABLE, send).await
    }
}

impl<S: Socket> Connection<S> {
    /// Sends these bytes of `file` without copying them.
    pub(super) async fn send_range(&self, file: &File, bytes: Range<u64>) -> io::Result<()> {
        let (socket, mut offset) = (self.0.get_ref(), bytes.start);
        while offset < bytes.end {
            let count = (bytes.end - offset).min(SEND_BYTES_MAX) as usize;
            let send = || Ok(rustix::fs::sendfile(socket, file, Some(&mut offset), count)?);
            if timeout(STALL_DEADLINE, socket.when_writable(send)).await?? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    /// Sends one byte that carries `file`.
    pub(super) async fn send_descriptor(&self, file: &File) -> io::Result<()> {
        let socket = self.0.get_ref();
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
