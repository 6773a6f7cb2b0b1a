//! The messages between a [`crate::Sandbox`] and its launcher, and their framing.

use std::{
    io::{self, Read},
    os::unix::net::UnixStream,
    path::PathBuf,
    time::Duration,
};

use regrow_core::ByteCount;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::{Errno, retry_on_intr},
    net::SendFlags,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Exit, Spec};

const MESSAGE_BYTES_MAX: usize = 64 << 20;

/// The part of a [`Spec`] that decides the root folder. It is a launcher's first message, and the
/// launcher then serves only specs of this shape.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub(crate) pinned: bool,
    pub(crate) runtime: Vec<PathBuf>,
    pub(crate) restored_runtime: Option<PathBuf>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Run(Box<Spec>),
    Pause,
    Resume,
    /// Answers [`News::WantsRoom`].
    GrantRoom,
    Kill,
}

/// The answer to a [`Shape`].
pub(crate) type Ready = Result<(), String>;

/// What the launcher says of a task.
#[derive(Serialize, Deserialize)]
pub(crate) enum News {
    /// It is stopped before a write that would take this much.
    WantsRoom(ByteCount),
    /// The answer to [`Request::Run`].
    Ended(Result<Exit, String>),
}

pub(crate) fn send(socket: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    let length = frame.len() - 4;
    if length > MESSAGE_BYTES_MAX {
        return Err(io::Error::other("a message to or from the launcher is too long"));
    }
    frame[..4].copy_from_slice(&(length as u32).to_le_bytes());
    let mut rest = &frame[..];
    while !rest.is_empty() {
        rest = &rest[retry_on_intr(|| rustix::net::send(socket, rest, SendFlags::NOSIGNAL))?..];
    }
    Ok(())
}

pub(crate) fn receive<T: DeserializeOwned>(mut socket: &UnixStream) -> io::Result<T> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > MESSAGE_BYTES_MAX {
        return Err(io::Error::other("a message to or from the launcher is too long"));
    }
    let mut body = vec![0; length];
    socket.read_exact(&mut body)?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}

/// Whether a message, or the end of the stream, arrives within `patience`.
pub(crate) fn is_readable(socket: &UnixStream, patience: Duration) -> io::Result<bool> {
    let patience = Timespec::try_from(patience).ok();
    match poll(&mut [PollFd::new(socket, PollFlags::IN)], patience.as_ref()) {
        Ok(ready) => Ok(ready > 0),
        Err(Errno::INTR) => Ok(false),
        Err(error) => Err(error.into()),
    }
}
