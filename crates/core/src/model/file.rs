//! What identifies a file's bytes, and where they can be had.

use serde::{Deserialize, Serialize};

use super::{ByteCount, Digest, FileId, ObjectId};

/// Identifies a file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Content {
    /// How many there are.
    pub size: ByteCount,
    /// Their root digest.
    pub digest: Digest,
}

/// A file and its bytes. Workers know copies only by this, never by id alone, so the output of a
/// losing or diverging attempt can never be taken for the committed file (rule 5).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileRef {
    /// The file.
    pub id: FileId,
    /// Its bytes.
    pub content: Content,
}

/// Where in durable storage a file is. The bytes of that range describe themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The object, which may hold other files too.
    pub object: ObjectId,
    /// Where in the object the file's range starts.
    pub offset: u64,
    /// The length of the range, after compression.
    pub length: ByteCount,
}

/// Whether to compress a checkpoint. Chunks that do not shrink are never compressed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Compression {
    /// Compress when the link has been seen to be slow enough to repay the CPU.
    #[default]
    WhenItPays,
    /// The link is short: compress whatever shrinks.
    LinkIsShort,
    /// The CPU is short.
    Never,
}

/// How to reach a worker's data port.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    /// The worker's name.
    pub name: String,
    /// Its advertised `host:port`.
    pub address: String,
    /// Names the machine, so that a client can tell whether `socket` is within its reach.
    pub host: String,
    /// The Unix socket at which clients on that machine get descriptors.
    pub socket: String,
}

/// A saved file, and where its bytes can be had now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// The file.
    pub file: FileRef,
    /// Some of the workers that hold a copy, best first.
    pub holders: Vec<std::sync::Arc<Peer>>,
    /// Its checkpoint, if it is durable.
    pub checkpoint: Option<Checkpoint>,
}
