//! Digests: XXH3-128 over files, by chunk, and BLAKE3 over programs and runtime files.

use std::{fmt, ops::Range, str::FromStr};

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use super::{ByteCount, Content, Seed};

/// Files are verified in chunks of this size, so that a range can be checked without the rest.
pub const CHUNK_SIZE: usize = 256 << 10;

/// An XXH3-128 digest: of one chunk, or of a whole file's size and chunk digests.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// The digest of one chunk.
    pub fn of_chunk(chunk: &[u8]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(hash) = super::xxh3::if_faster(chunk) {
            return Self(hash.to_be_bytes());
        }
        Self(XxHash3_128::oneshot(chunk).to_be_bytes())
    }
}

/// The digests of a file's chunks. They travel beside the data, and are trusted once their
/// [`content`](Self::content) is the committed one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkDigests {
    /// The file's size.
    pub size: ByteCount,
    /// One digest for each [`CHUNK_SIZE`] bytes. The last chunk may be short.
    pub chunks: Vec<Digest>,
}

impl ChunkDigests {
    /// Digests a whole file.
    pub fn of(bytes: &[u8]) -> Self {
        let chunks = bytes.chunks(CHUNK_SIZE).map(Digest::of_chunk).collect();
        Self { size: ByteCount(bytes.len() as u64), chunks }
    }

    /// The size and root digest that identify the file's bytes.
    pub fn content(&self) -> Content {
        let mut root = XxHash3_128::new();
        root.write(&self.size.0.to_be_bytes());
        for chunk in &self.chunks {
            root.write(&chunk.0);
        }
        Content { size: self.size, digest: Digest(root.finish_128().to_be_bytes()) }
    }

    /// Whether `bytes` are exactly chunk number `index`.
    pub fn verifies(&self, index: u64, bytes: &[u8]) -> bool {
        self.chunks.get(index as usize) == Some(&Digest::of_chunk(bytes))
    }

    /// The numbers of the chunks that hold any of `bytes`.
    pub fn covering(bytes: &Range<u64>) -> Range<u64> {
        let first = bytes.start / CHUNK_SIZE as u64;
        if bytes.is_empty() { first..first } else { first..bytes.end.div_ceil(CHUNK_SIZE as u64) }
    }
}

/// Digests a file that arrives in pieces of any size.
#[derive(Default)]
pub struct Digester {
    size: ByteCount,
    chunks: Vec<Digest>,
    partial_chunk: Vec<u8>,
}

impl Digester {
    /// Adds the next bytes of the file.
    pub fn update(&mut self, mut bytes: &[u8]) {
        self.size += ByteCount(bytes.len() as u64);
        while !bytes.is_empty() {
            let room = CHUNK_SIZE - self.partial_chunk.len();
            let (piece, rest) = bytes.split_at(room.min(bytes.len()));
            if piece.len() == CHUNK_SIZE {
                self.chunks.push(Digest::of_chunk(piece));
            } else {
                self.partial_chunk.extend_from_slice(piece);
                if self.partial_chunk.len() == CHUNK_SIZE {
                    self.chunks.push(Digest::of_chunk(&self.partial_chunk));
                    self.partial_chunk.clear();
                }
            }
            bytes = rest;
        }
    }

    /// Ends the file.
    pub fn finish(mut self) -> ChunkDigests {
        if !self.partial_chunk.is_empty() {
            self.chunks.push(Digest::of_chunk(&self.partial_chunk));
        }
        ChunkDigests { size: self.size, chunks: self.chunks }
    }
}

/// A BLAKE3 hash, which names a program, a runtime file or a recipe by what is in it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContentHash(pub [u8; 32]);

impl ContentHash {
    /// The hash of `bytes`.
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

impl From<ContentHash> for Seed {
    fn from(hash: ContentHash) -> Self {
        Self(u64::from_le_bytes(std::array::from_fn(|at| hash.0[at])))
    }
}

macro_rules! written_in_hex {
    ($name:ident) => {
        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{self:.12}")
            }
        }

        impl FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}

written_in_hex!(Digest);
written_in_hex!(ContentHash);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_has_one_digest_however_it_is_split() {
        let bytes: Vec<u8> = (0..3 * CHUNK_SIZE + 17).map(|at| (at % 251) as u8).collect();
        for piece_size in [1000, CHUNK_SIZE, CHUNK_SIZE + 1, bytes.len()] {
            let mut digester = Digester::default();
            bytes.chunks(piece_size).for_each(|piece| digester.update(piece));
            assert_eq!(digester.finish(), ChunkDigests::of(&bytes));
        }
    }

    #[test]
    fn a_changed_or_misplaced_chunk_does_not_verify() {
        let bytes = [vec![1; CHUNK_SIZE], vec![2; 10]].concat();
        let digests = ChunkDigests::of(&bytes);
        assert!(digests.verifies(1, &[2; 10]));
        assert!(!digests.verifies(1, &[2; 9]));
        assert!(!digests.verifies(0, &[2; 10]));
        assert!(!digests.verifies(2, &[]));
    }
}
