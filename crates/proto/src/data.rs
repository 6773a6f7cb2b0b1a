//! The data protocol: file bytes between a worker and its clients or peers, over TCP or a Unix socket.
//!
//! A frame is a big-endian `u32` length and that many bytes: postcard, and then its checksum. The
//! caller sends a [`Greeting`], and then any number of [`DataRequest`]s, one at a time. A wrong
//! greeting is answered with an error in place of the first reply. Any failure after a reply ends the
//! connection.

use std::{io, ops::Range, os::fd::AsFd, sync::Arc};

use regrow_core::{Checkpoint, ChunkDigests, Content, FileId, FileRef, ObjectId, Peer};
use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{Token, checksum};

/// The most that a worker reads for a [`Greeting`] or a [`DataRequest`].
pub const REQUEST_BYTES_MAX: usize = 4 << 10;
/// The most that a caller reads for a [`DataReply`]: the chunk digests of a 1 TiB file.
pub const REPLY_BYTES_MAX: usize = 65 << 20;
/// The most bytes in one piece of a [`DataRequest::Put`].
pub const PIECE_BYTES_MAX: usize = 1 << 20;

/// Opens a connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Greeting {
    /// The caller's [`crate::WIRE_VERSION`].
    pub version: u32,
    /// The cluster's token, or a scoped one.
    pub token: Token,
}

/// A request to a worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DataRequest {
    /// Gives [`DataReply::Chunks`], followed by the bytes of those chunks, unframed.
    Read {
        /// The file.
        file: FileRef,
        /// The numbers of the chunks.
        chunks: Range<u64>,
        /// Whether to send the file's chunk digests, which a caller needs once.
        with_digests: bool,
        /// Where to read the file if the worker has no copy.
        checkpoint: Option<Checkpoint>,
    },
    /// On the Unix socket only. Gives [`DataReply::Descriptor`], and then one byte that carries a
    /// descriptor from a read-only mount.
    Map(FileRef),
    /// Followed by the file in pieces, each a `u32` length and that many bytes, then a length of zero,
    /// then a frame with the file's [`Content`]. Gives [`DataReply::Stored`] once it is durable.
    Put {
        /// The file, from the upload's ticket.
        file: FileId,
        /// The object to write, from the ticket.
        object: ObjectId,
        /// Whether the worker should keep a copy in memory, if it has room.
        keep: bool,
    },
    /// As a [`Self::Read`] of a whole file and its digests, but the caller is a worker that will
    /// forward the file to others who ask in this way. May give [`DataReply::Referral`] instead.
    ReadToForward {
        /// The file. The worker that is asked may itself still be fetching it.
        file: FileRef,
        /// The caller.
        fetcher: Arc<Peer>,
    },
}

/// A worker's reply, sent as a `regrow_core::Result<DataReply>`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DataReply {
    /// The chunks follow. These are the file's digests, if they were asked for.
    Chunks(Option<ChunkDigests>),
    /// The descriptor follows. These are the file's digests.
    Descriptor(ChunkDigests),
    /// The upload is durable, and has the content that the caller declared.
    Stored(Content, Checkpoint),
    /// The worker is busy sending the file to this one, which should be asked instead.
    Referral(Arc<Peer>),
}

/// Gives a listener's connections another congestion control if the host's is BBR. BBR sets a timer
/// for each packet, which within a cluster doubles the CPU that a transfer takes
/// (journal/client-fetch-path.md). Any other choice of the host's stands.
pub fn avoid_pacing(listener: impl AsFd) {
    if tcp_congestion(&listener).is_ok_and(|name| name.starts_with("bbr")) {
        // Without root, only the second may be allowed.
        let _ = set_tcp_congestion(&listener, "cubic")
            .or_else(|_| set_tcp_congestion(&listener, "reno"));
    }
}

/// Sends one frame.
pub async fn write_frame<T: Serialize>(
    writer: &mut (impl AsyncWrite + Unpin),
    message: &T,
) -> io::Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    frame.extend(checksum::of(&frame[4..]));
    let length = u32::try_from(frame.len() - 4).map_err(io::Error::other)?;
    frame[..4].copy_from_slice(&length.to_be_bytes());
    writer.write_all(&frame).await?;
    writer.flush().await
}

/// Receives one frame of at most `bytes_max`.
pub async fn read_frame<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
    bytes_max: usize,
) -> io::Result<T> {
    let length = reader.read_u32().await? as usize;
    if length > bytes_max {
        let why = format!("a frame of {length} bytes is over the limit of {bytes_max}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, why));
    }
    let mut frame = vec![0; length];
    reader.read_exact(&mut frame).await?;
    let message = checksum::verified(&frame)
        .map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))?;
    postcard::from_bytes(message).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}
