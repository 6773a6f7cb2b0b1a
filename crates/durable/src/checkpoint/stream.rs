//! Writing one file whose length is not known beforehand.

use std::mem;

use bytes::{Bytes, BytesMut};
use regrow_core::{CHUNK_SIZE, Checkpoint, ChunkDigests, Content, ObjectId, Result};

use super::{
    Checkpoints, Compression,
    compression::Compressor,
    format::Encoder,
    link::Cause,
    object::{ObjectWriter, Parts},
};

const PARTS: Parts = Parts { length: 8 << 20, in_flight_max: 2 };
/// How many chunks are encoded in one visit to a blocking thread.
const BATCH_CHUNKS: usize = 8;

/// Writes one file of up to 78 GiB, holding about 26 MiB. Dropping it aborts the object.
pub struct StreamWriter {
    checkpoints: Checkpoints,
    object: ObjectId,
    /// Taken for the length of each call, so that one that fails or is cancelled ends the object.
    open: Option<Open>,
}

struct Open {
    compression: Compression,
    partial_chunk: BytesMut,
    chunks: Vec<Bytes>,
    encoder: Encoder,
    writer: ObjectWriter,
}

impl StreamWriter {
    pub(super) fn new(
        checkpoints: Checkpoints,
        object: ObjectId,
        compression: Compression,
    ) -> Self {
        let writer = ObjectWriter::new(checkpoints.link.clone(), checkpoints.key(object), PARTS);
        let (partial_chunk, chunks, encoder) = Default::default();
        let open = Some(Open { compression, partial_chunk, chunks, encoder, writer });
        Self { checkpoints, object, open }
    }

    /// Adds the next bytes, in pieces of any size. Waits while the link is behind.
    pub async fn write(&mut self, bytes: Bytes) -> Result<()> {
        let written = self.try_write(bytes).await;
        written.map_err(|cause| self.checkpoints.error("write", self.object, cause))
    }

    /// Makes the file durable if `declared` is what was written, and aborts if not.
    pub async fn finish(mut self, declared: Content) -> Result<(Checkpoint, ChunkDigests)> {
        let finished = self.try_finish(declared).await;
        finished.map_err(|cause| self.checkpoints.error("write", self.object, cause))
    }

    fn take_open(&mut self) -> Result<Open, Cause> {
        self.open.take().ok_or_else(|| "an earlier write to it did not succeed".into())
    }

    async fn try_write(&mut self, mut bytes: Bytes) -> Result<(), Cause> {
        let mut open = self.take_open()?;
        while !bytes.is_empty() {
            let piece = bytes.split_to(bytes.len().min(CHUNK_SIZE - open.partial_chunk.len()));
            if piece.len() == CHUNK_SIZE {
                open.chunks.push(piece);
            } else {
                open.partial_chunk.reserve(CHUNK_SIZE - open.partial_chunk.len());
                open.partial_chunk.extend_from_slice(&piece);
                if open.partial_chunk.len() == CHUNK_SIZE {
                    open.chunks.push(mem::take(&mut open.partial_chunk).freeze());
                }
            }
            if open.chunks.len() == BATCH_CHUNKS {
                self.encode_chunks(&mut open).await?;
            }
        }
        self.open = Some(open);
        Ok(())
    }

    async fn encode_chunks(&mut self, open: &mut Open) -> Result<(), Cause> {
        let compressor = Compressor::new(open.compression, self.checkpoints.link.rate());
        let (chunks, mut encoder) = (mem::take(&mut open.chunks), mem::take(&mut open.encoder));
        let stored;
        (stored, open.encoder) = tokio::task::spawn_blocking(move || {
            (chunks.into_iter().map(|chunk| encoder.chunk(chunk, compressor)).collect(), encoder)
        })
        .await?;
        open.writer.append(stored).await
    }

    async fn try_finish(&mut self, declared: Content) -> Result<(Checkpoint, ChunkDigests), Cause> {
        let mut open = self.take_open()?;
        if !open.partial_chunk.is_empty() {
            open.chunks.push(mem::take(&mut open.partial_chunk).freeze());
        }
        self.encode_chunks(&mut open).await?;
        let ended = open.encoder.finish();
        let seen = ended.digests.content();
        if seen != declared {
            let describe =
                |file: Content| format!("{} bytes with digest {}", file.size.0, file.digest);
            return Err(format!(
                "{} were declared, but {} arrived",
                describe(declared),
                describe(seen)
            )
            .into());
        }
        open.writer.append(vec![ended.trailer]).await?;
        open.writer.finish().await?;
        Ok((Checkpoint { object: self.object, offset: 0, length: ended.length }, ended.digests))
    }
}
