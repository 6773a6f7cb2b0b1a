//! Packing files that are in memory into one object.

use std::{collections::VecDeque, fs::File, io, mem, sync::Arc};

use bytes::Bytes;
use regrow_core::{CHUNK_SIZE, Checkpoint, ChunkDigests, ObjectId};

use super::{
    Checkpoints, Compression,
    compression::Compressor,
    format::Encoder,
    link::Cause,
    mapped,
    object::{ObjectWriter, PARTS_MAX, Parts},
};

const PART_LENGTH_MIN: usize = 16 << 20;
const PARTS_IN_FLIGHT_MAX: usize = 4;
/// How much is encoded in one visit to a blocking thread.
const BATCH_LENGTH: usize = 16 << 20;

/// A file to write. Its bytes are checked against its digests on the way.
#[derive(Clone, Debug)]
pub struct MemoryFile {
    /// The whole file.
    pub bytes: Bytes,
    /// The digests that it was committed with.
    pub digests: Arc<ChunkDigests>,
}

impl MemoryFile {
    /// A file in a tmpfs. Without TLS, its pages go to the socket without being copied.
    ///
    /// # Safety
    /// Nothing may write or truncate the file while this, or any part of its bytes, lives.
    pub unsafe fn map(file: File, digests: Arc<ChunkDigests>) -> io::Result<Self> {
        // SAFETY: the caller's promise.
        Ok(Self { bytes: unsafe { mapped::bytes_of(file) }?, digests })
    }
}

pub(super) async fn write(
    checkpoints: &Checkpoints,
    object: ObjectId,
    files: Vec<MemoryFile>,
    compression: Compression,
) -> Result<Vec<Checkpoint>, Cause> {
    let total: usize = files.iter().map(|file| file.bytes.len()).sum();
    // Half of the parts allowed, which leaves room for the trailers.
    let length = PART_LENGTH_MIN.max(total / (PARTS_MAX / 2));
    let parts = Parts { length, in_flight_max: PARTS_IN_FLIGHT_MAX };
    let mut writer = ObjectWriter::new(checkpoints.link.clone(), checkpoints.key(object), parts);
    let mut packer =
        Packer { object, waiting: files.into(), encoder: Encoder::default(), packed: Vec::new() };
    while !packer.waiting.is_empty() {
        let compressor = Compressor::new(compression, checkpoints.link.rate());
        let batch;
        (batch, packer) =
            tokio::task::spawn_blocking(move || (packer.next_batch(compressor), packer)).await?;
        writer.append(batch?).await?;
    }
    writer.finish().await?;
    Ok(packer.packed)
}

struct Packer {
    object: ObjectId,
    /// The first has lost the bytes that `encoder` has seen.
    waiting: VecDeque<MemoryFile>,
    encoder: Encoder,
    packed: Vec<Checkpoint>,
}

impl Packer {
    /// The next stored bytes. Chunks that are not compressed are slices of their files.
    fn next_batch(&mut self, compressor: Compressor) -> Result<Vec<Bytes>, Cause> {
        let (mut batch, mut encoded) = (Vec::new(), 0);
        while encoded < BATCH_LENGTH
            && let Some(file) = self.waiting.front_mut()
        {
            if !file.bytes.is_empty() {
                let chunk = file.bytes.split_to(file.bytes.len().min(CHUNK_SIZE));
                encoded += chunk.len();
                batch.push(self.encoder.chunk(chunk, compressor));
                continue;
            }
            let ended = mem::take(&mut self.encoder).finish();
            // A checkpoint may outlive its file's lineage, so a bad copy must not become one.
            if ended.digests != *file.digests {
                let digest = file.digests.content().digest;
                return Err(format!("the copy in memory of the file {digest} is damaged").into());
            }
            let offset = self.packed.last().map_or(0, |last| last.offset + last.length.0);
            self.packed.push(Checkpoint { object: self.object, offset, length: ended.length });
            batch.push(ended.trailer);
            self.waiting.pop_front();
        }
        Ok(batch)
    }
}
