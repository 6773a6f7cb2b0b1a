//! Mapping a copy that a worker on this machine holds, from a descriptor that it passes.

use std::{
    fs,
    io::{self, IoSliceMut},
    mem::MaybeUninit,
    os::fd::OwnedFd,
    sync::Arc,
};

use bytes::Bytes;
use memmap2::Mmap;
use regrow_core::{ChunkDigests, Error, ErrorKind, FileRef, Peer, Result};
use regrow_proto::data::{DataReply, DataRequest};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use tokio::{io::Interest, net::UnixStream};
use tokio_util::either::Either;

use super::{
    chunks::committed,
    connection::{Connections, Pace, Port, fault},
};

impl Connections {
    /// Maps a holder's copy of `file`, which must not be empty. The bytes are **not** verified yet:
    /// the caller checks those that it uses against the digests that come with them. The error is
    /// retryable only if the holder is at fault; after any other, its TCP port is worth a try.
    pub(crate) async fn map(
        &self,
        peer: &Arc<Peer>,
        file: FileRef,
    ) -> Result<(Bytes, Arc<ChunkDigests>)> {
        let request = DataRequest::Map(file);
        let (socket, reply) = self.exchange(peer, Port::Unix, Pace::Memory, &request).await?;
        let (Either::Right(stream), DataReply::Descriptor(digests)) = (&socket, reply) else {
            return Err(fault(peer, "it did not offer a descriptor"));
        };
        let digests = committed(peer, file, Some(digests))?;
        let receive = stream.async_io(Interest::READABLE, || receive_descriptor(stream));
        let descriptor = self.watch(peer, Pace::Memory, receive).await;
        let copy = fs::File::from(descriptor.map_err(|error| unusable(peer, error))?);
        self.give_back(peer, socket);
        // SAFETY: a worker never changes or truncates a copy, and hands out descriptors only through
        // a read-only mount, so no other client can either.
        let mapping = unsafe { Mmap::map(&copy) }.map_err(|error| unusable(peer, error))?;
        if mapping.len() as u64 != file.content.size.0 {
            return Err(fault(peer, format!("its copy of file {} has the wrong size", file.id)));
        }
        Ok((Bytes::from_owner(mapping), digests))
    }
}

fn unusable(peer: &Peer, error: io::Error) -> Error {
    Error { kind: ErrorKind::Failed, ..fault(peer, error) }
}

fn receive_descriptor(stream: &UnixStream) -> io::Result<OwnedFd> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let mut carrier = [0];
    recvmsg(stream, &mut [IoSliceMut::new(&mut carrier)], &mut control, RecvFlags::CMSG_CLOEXEC)?;
    let descriptor = control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
        _ => None,
    });
    descriptor.ok_or_else(|| io::Error::other("no descriptor came"))
}
