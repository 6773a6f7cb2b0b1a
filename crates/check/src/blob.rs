//! The bytes of every file in a run. Any range of a file follows from two numbers, so a history can
//! say exactly what was written without holding it.

use std::ops::Range;

use regrow_core::{CHUNK_SIZE, ChunkDigests, Content};
use serde::{Deserialize, Serialize};

const WORD: u64 = 8;

/// A file's bytes: its seed, and then noise that follows from the seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Blob {
    /// Tells this file from every other.
    pub seed: u64,
    /// Its size in bytes, which is at least [`Blob::SIZE_MIN`].
    pub size: u64,
}

impl Blob {
    /// Room for the seed.
    pub const SIZE_MIN: u64 = WORD;

    /// The blob that `bytes` are, unless any of them is wrong.
    pub fn recognize(bytes: &[u8]) -> Option<Self> {
        let blob =
            Self { seed: u64::from_le_bytes(*bytes.first_chunk()?), size: bytes.len() as u64 };
        (blob.bytes() == bytes).then_some(blob)
    }

    /// Output number `output` of a task that was given `salt` and read `inputs`, in that order. Its
    /// size is between half of `size_max` and all of it.
    pub fn derive(salt: u64, task: u32, output: u32, inputs: &[Self], size_max: u64) -> Self {
        let start = mix(mix(salt) ^ (u64::from(task) << 32 | u64::from(output)));
        let seed =
            inputs.iter().fold(start, |seed, input| mix(mix(seed ^ input.seed) ^ input.size));
        Self { seed, size: (size_max - mix(seed) % (size_max / 2 + 1)).max(Self::SIZE_MIN) }
    }

    /// All its bytes.
    pub fn bytes(&self) -> Vec<u8> {
        self.range(0..self.size)
    }

    /// Its size and digest.
    pub fn content(&self) -> Content {
        content_of(&self.bytes())
    }

    /// The bytes in `range`, which is cut at the end.
    pub fn range(&self, range: Range<u64>) -> Vec<u8> {
        let end = range.end.min(self.size);
        let start = range.start.min(end);
        let words = start / WORD..end.div_ceil(WORD);
        let mut bytes = vec![0; ((words.end - words.start) * WORD) as usize];
        for (slot, index) in bytes.chunks_exact_mut(WORD as usize).zip(words) {
            slot.copy_from_slice(&self.word(index).to_le_bytes());
        }
        bytes.drain(..(start % WORD) as usize);
        bytes.truncate((end - start) as usize);
        bytes
    }

    fn word(&self, index: u64) -> u64 {
        // One file in four repeats its words, so that compression is exercised too. Half of those
        // do so only in every other chunk, so that a checkpoint holds chunks of both kinds.
        let is_even_chunk = (index * WORD / CHUNK_SIZE as u64).is_multiple_of(2);
        let repeats = self.seed.is_multiple_of(8) || self.seed.is_multiple_of(4) && is_even_chunk;
        let run = if repeats { index / 4 } else { index };
        if index == 0 { self.seed } else { mix(self.seed.wrapping_add(run)) }
    }
}

/// The size and digest of `bytes`.
pub fn content_of(bytes: &[u8]) -> Content {
    ChunkDigests::of(bytes).content()
}

/// SplitMix64's scrambler.
pub fn mix(value: u64) -> u64 {
    let value = value.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_is_that_part_of_the_whole() {
        let blob = Blob { seed: 5, size: 43 };
        for (start, end) in (0..50).flat_map(|start| (start..50).map(move |end| (start, end))) {
            let expected = &blob.bytes()[start.min(43)..end.min(43)];
            assert_eq!(blob.range(start as u64..end as u64), expected);
        }
    }

    #[test]
    fn one_wrong_bit_anywhere_is_noticed() {
        let blob = Blob { seed: 8, size: 100 };
        assert_eq!(Blob::recognize(&blob.bytes()), Some(blob));
        for at in 0..100 {
            let mut bytes = blob.bytes();
            bytes[at] ^= 1;
            assert_eq!(Blob::recognize(&bytes), None);
            assert_ne!(content_of(&bytes), blob.content());
        }
    }
}
