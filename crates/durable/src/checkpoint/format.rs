//! The bytes of one checkpoint.
//!
//! ```text
//! chunks    each as it is, or as a zstd frame if that is shorter
//! table     for each chunk: its digest (16 bytes) and its stored length (4)
//! footer    the file's size (8), the format's version (4), "RGRW"
//! ```
//!
//! Numbers are big-endian. Nothing here is trusted: the table's length follows from the committed
//! size, its digests must give the committed root, and every chunk must give its digest.

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use regrow_core::{ByteCount, CHUNK_SIZE, ChunkDigests, Content, Digest};

use super::compression::{Compressor, Scratch};

const MAGIC: [u8; 4] = *b"RGRW";
/// The version of the format of checkpoints.
pub const VERSION: u32 = 2;
const ENTRY_LENGTH: u64 = 20;
const FOOTER_LENGTH: u64 = 16;

/// Why stored bytes are not the committed file.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Damage {
    #[error("its range is too short for the file")]
    Short,
    #[error("its range does not end as a checkpoint does")]
    Magic,
    #[error("it has format version {0}, and this build reads version {VERSION}")]
    Version(u32),
    #[error("its digests are not the committed ones")]
    Digests,
    #[error("its chunks' lengths do not add up")]
    Lengths,
    #[error("chunk {0} does not match its digest")]
    Chunk(u64),
}

/// Turns a file's chunks into stored chunks, and then gives the trailer.
#[derive(Default)]
pub(super) struct Encoder {
    size: ByteCount,
    digests: Vec<Digest>,
    stored_lengths: Vec<u32>,
    scratch: Scratch,
}

impl Encoder {
    pub(super) fn chunk(&mut self, chunk: Bytes, compressor: Compressor) -> Bytes {
        self.size += ByteCount(chunk.len() as u64);
        self.digests.push(Digest::of_chunk(&chunk));
        let stored = compressor.shrink(&chunk, &mut self.scratch).unwrap_or(chunk);
        self.stored_lengths.push(stored.len() as u32);
        stored
    }

    pub(super) fn finish(self) -> Encoded {
        let mut trailer = Vec::with_capacity(trailer_length(self.size) as usize);
        let mut length = 0;
        for (digest, &stored_length) in self.digests.iter().zip(&self.stored_lengths) {
            trailer.put_slice(&digest.0);
            trailer.put_u32(stored_length);
            length += u64::from(stored_length);
        }
        trailer.put_u64(self.size.0);
        trailer.put_u32(VERSION);
        trailer.put_slice(&MAGIC);
        Encoded {
            length: ByteCount(length + trailer.len() as u64),
            trailer: trailer.into(),
            digests: ChunkDigests { size: self.size, chunks: self.digests },
        }
    }
}

pub(super) struct Encoded {
    /// The table and the footer.
    pub(super) trailer: Bytes,
    /// The length of the whole checkpoint.
    pub(super) length: ByteCount,
    /// Of the bytes that the encoder really saw.
    pub(super) digests: ChunkDigests,
}

pub(super) fn trailer_length(size: ByteCount) -> u64 {
    size.0.div_ceil(CHUNK_SIZE as u64) * ENTRY_LENGTH + FOOTER_LENGTH
}

/// A verified trailer.
pub(super) struct Table {
    pub(super) digests: std::sync::Arc<ChunkDigests>,
    /// Where each stored chunk starts in the checkpoint, and where the last one ends.
    offsets: Vec<u64>,
}

impl Table {
    /// Reads the trailer at the end of `tail`, which is the end of a checkpoint of `length`.
    pub(super) fn parse(tail: &[u8], length: ByteCount, content: Content) -> Result<Self, Damage> {
        let trailer_length = trailer_length(content.size);
        let start = (tail.len() as u64).checked_sub(trailer_length).ok_or(Damage::Short)?;
        let (mut entries, mut footer) =
            tail[start as usize..].split_at((trailer_length - FOOTER_LENGTH) as usize);
        let (size, version) = (ByteCount(footer.get_u64()), footer.get_u32());
        if footer != MAGIC {
            return Err(Damage::Magic);
        }
        if version != VERSION {
            return Err(Damage::Version(version));
        }

        let (mut chunks, mut offsets, mut end) = (Vec::new(), vec![0], 0);
        while entries.has_remaining() {
            let length_max = chunk_length(content.size, chunks.len() as u64);
            chunks.push(Digest(entries.get_u128().to_be_bytes()));
            let stored_length = entries.get_u32() as usize;
            if !(1..=length_max).contains(&stored_length) {
                return Err(Damage::Lengths);
            }
            end += stored_length as u64;
            offsets.push(end);
        }
        let digests = ChunkDigests { size, chunks };
        if digests.content() != content {
            return Err(Damage::Digests);
        }
        if end + trailer_length != length.0 {
            return Err(Damage::Lengths);
        }
        Ok(Self { digests: digests.into(), offsets })
    }

    /// Where in the checkpoint these chunks are. They must be among the file's.
    pub(super) fn locate(&self, chunks: Range<u64>) -> Range<u64> {
        self.offsets[chunks.start as usize]..self.offsets[chunks.end as usize]
    }

    pub(super) fn stored_length(&self, index: u64) -> usize {
        let stored = self.locate(index..index + 1);
        (stored.end - stored.start) as usize
    }

    pub(super) fn is_compressed(&self, index: u64) -> bool {
        self.stored_length(index) < chunk_length(self.digests.size, index)
    }

    /// The verified bytes of chunk `index`.
    pub(super) fn decode(&self, index: u64, stored: Bytes) -> Result<Bytes, Damage> {
        let chunk = if self.is_compressed(index) {
            let length = chunk_length(self.digests.size, index);
            zstd::bulk::decompress(&stored, length).map_err(|_| Damage::Chunk(index))?.into()
        } else {
            stored
        };
        if self.digests.verifies(index, &chunk) { Ok(chunk) } else { Err(Damage::Chunk(index)) }
    }
}

fn chunk_length(size: ByteCount, index: u64) -> usize {
    (size.0 - index * CHUNK_SIZE as u64).min(CHUNK_SIZE as u64) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode(file: &[u8], compressor: Compressor) -> Vec<u8> {
        let mut encoder = Encoder::default();
        let mut stored = Vec::new();
        for chunk in file.chunks(CHUNK_SIZE) {
            stored.extend(encoder.chunk(Bytes::copy_from_slice(chunk), compressor));
        }
        [stored, encoder.finish().trailer.into()].concat()
    }

    fn decode(stored: &[u8], content: Content) -> Result<Vec<u8>, Damage> {
        let table = Table::parse(stored, ByteCount(stored.len() as u64), content)?;
        let mut file = Vec::new();
        for index in 0..table.digests.chunks.len() as u64 {
            let at = table.locate(index..index + 1);
            let chunk = Bytes::copy_from_slice(&stored[at.start as usize..at.end as usize]);
            file.extend_from_slice(&table.decode(index, chunk)?);
        }
        Ok(file)
    }

    #[test]
    fn version_two_is_laid_out_as_documented() {
        let digest = Digest::of_chunk(b"abc").0;
        let parts: [&[u8]; 5] =
            [b"abc", &digest, &[0, 0, 0, 3], &3u64.to_be_bytes(), b"\0\0\0\x02RGRW"];
        assert_eq!(encode(b"abc", Compressor::Off), parts.concat());
    }

    #[test]
    fn no_changed_byte_or_cut_gives_other_bytes() {
        let file = b"the quick brown fox ".repeat(CHUNK_SIZE / 16);
        let content = ChunkDigests::of(&file).content();
        let stored = encode(&file, Compressor::WhateverShrinks);
        assert!(stored.len() < file.len() / 10);
        assert!(decode(&stored, content).unwrap() == file);
        for at in 0..stored.len() {
            assert!(decode(&stored[..at], content).is_err());
            assert!(decode(&stored[at + 1..], content).is_err());
            for flip in [0x01, 0xff] {
                let mut changed = stored.clone();
                changed[at] ^= flip;
                // A frame has bits that mean nothing, so a change may be harmless.
                assert!(decode(&changed, content).ok().is_none_or(|read| read == file));
            }
        }
    }

    #[test]
    fn a_sound_checkpoint_of_another_file_is_refused() {
        let stored = encode(b"abd", Compressor::Off);
        let content = ChunkDigests::of(b"abc").content();
        assert_eq!(decode(&stored, content), Err(Damage::Digests));
        let huge = Content { size: ByteCount(u64::MAX), ..content };
        assert_eq!(decode(&stored, huge), Err(Damage::Short));
    }
}
