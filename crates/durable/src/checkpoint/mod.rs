//! Writing and reading checkpoints. Every error of storage is retryable and names the object.
#![expect(unused_variables, reason = "only the interface is here so far")]

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use regrow_core::{Checkpoint, ChunkDigests, ClusterId, Content, ErrorKind, ObjectId, Result};
use regrow_proto::Token;

use crate::Target;

fn unwritten<T>() -> Result<T> {
    Err(ErrorKind::TryAgain.because("checkpoints are not written yet"))
}

/// Whether to compress.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compression {
    /// Compress when the link has been seen to be slower than the compressor.
    #[default]
    WhenItPays,
    /// The link is short: compress whatever shrinks.
    LinkIsShort,
    /// The CPU is short.
    Never,
}

/// A file to write. Its bytes are checked against its digests on the way.
#[derive(Clone, Debug)]
pub struct MemoryFile {
    /// The whole file. `Bytes::from_owner` wraps a mapping.
    pub bytes: Bytes,
    /// The digests that it was committed with.
    pub digests: Arc<ChunkDigests>,
}

/// One cluster's checkpoints. Cheap to clone. Every call has a deadline of its own.
#[derive(Clone)]
pub struct Checkpoints {}

impl Checkpoints {
    /// Checks the settings. No connection is made until one is needed.
    pub fn connect(target: &Target, token: &Token, cluster: ClusterId) -> Result<Self> {
        Ok(Self {})
    }

    /// Writes `files` as one object, and gives a checkpoint for each, in order.
    pub async fn write(
        &self,
        object: ObjectId,
        files: Vec<MemoryFile>,
        compression: Compression,
    ) -> Result<Vec<Checkpoint>> {
        unwritten()
    }

    /// Starts an object that holds one file of unknown length.
    pub fn stream(&self, object: ObjectId, compression: Compression) -> StreamWriter {
        StreamWriter {}
    }

    /// Reads a checkpoint's chunk digests, and verifies them against `content`.
    pub async fn open(&self, checkpoint: Checkpoint, content: Content) -> Result<CheckpointReader> {
        unwritten()
    }

    /// Deletes objects. One that is not there counts as deleted.
    pub async fn delete(&self, objects: &[ObjectId]) -> Result<()> {
        unwritten()
    }

    /// The cluster's objects, a page of at most 1,000 at a time.
    pub fn list(&self) -> BoxStream<'static, Result<Vec<ObjectId>>> {
        futures::stream::iter([unwritten()]).boxed()
    }
}

/// Writes one file in bounded memory. Dropping it aborts the object.
pub struct StreamWriter {}

impl StreamWriter {
    /// Adds the next bytes, in pieces of any size. Waits while the link is behind.
    pub async fn write(&mut self, bytes: Bytes) -> Result<()> {
        unwritten()
    }

    /// Makes the file durable if `declared` is what was written, and aborts if not.
    pub async fn finish(self, declared: Content) -> Result<(Checkpoint, ChunkDigests)> {
        unwritten()
    }
}

/// An open checkpoint. Cheap to clone.
#[derive(Clone)]
pub struct CheckpointReader {
    digests: Arc<ChunkDigests>,
}

impl CheckpointReader {
    /// The file's chunk digests, verified.
    pub fn digests(&self) -> &Arc<ChunkDigests> {
        &self.digests
    }

    /// These chunks in order, one an item, each verified. The stream ends at its first error.
    pub fn read_chunks(&self, chunks: Range<u64>) -> BoxStream<'static, Result<Bytes>> {
        futures::stream::iter([unwritten()]).boxed()
    }
}
