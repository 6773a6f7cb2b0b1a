//! What the files of `io` hold: bytes that cost next to nothing to write or to check exactly, so
//! that neither hides what a store costs.
//!
//! A file is pieces of 64-bit words. The first word of each says which piece of which file it is,
//! and word `n` of the rest is `n * STEP`. `alluxio/Driver.java` has the same pattern.

use std::{
    fs::File,
    io::{self, Write},
    path::Path,
};

use memmap2::{Advice, MmapMut, MmapOptions};

pub(crate) const PIECE_BYTES: usize = 256 << 10;
/// One huge page: a tmpfs can use huge pages only for writes that fill them.
pub(crate) const BLOCK_BYTES: usize = 2 << 20;
const STEP: u64 = 0x9e37_79b9_7f4a_7c15;

fn stamp(label: u32, piece: usize) -> [u8; 8] {
    (u64::from(label) << 32 | piece as u64).to_le_bytes()
}

/// Writes files of `size` bytes, which must be whole blocks, with labels that count up.
pub(crate) fn write_files(
    paths: &[impl AsRef<Path>],
    first_label: u32,
    size: usize,
) -> io::Result<()> {
    let mut block = MmapMut::map_anon(BLOCK_BYTES)?;
    // Only a hint, which saves 511 page faults where it is taken.
    let _ = block.advise(Advice::HugePage);
    for (word, number) in block[..PIECE_BYTES].as_chunks_mut().0.iter_mut().zip(0..) {
        *word = STEP.wrapping_mul(number).to_le_bytes();
    }
    for start in (PIECE_BYTES..BLOCK_BYTES).step_by(PIECE_BYTES) {
        block.copy_within(..PIECE_BYTES, start);
    }
    for (path, label) in paths.iter().zip(first_label..) {
        let mut file = File::create(path)?;
        for start in (0..size).step_by(BLOCK_BYTES) {
            for (piece, number) in block.chunks_mut(PIECE_BYTES).zip(start / PIECE_BYTES..) {
                piece[..8].copy_from_slice(&stamp(label, number));
            }
            file.write_all(&block)?;
        }
    }
    Ok(())
}

/// Maps a file and checks it.
pub(crate) fn check_file(path: &Path, label: u32, size: usize) -> io::Result<()> {
    // SAFETY: nothing changes the file while it is read.
    let mapping = unsafe { MmapOptions::new().populate().map(&File::open(path)?) }?;
    let mut check = Check::new(label, size);
    check.next(&mapping)?;
    check.finish()
}

/// Checks one file as it comes.
pub(crate) struct Check {
    label: u32,
    size: usize,
    checked: usize,
}

impl Check {
    pub(crate) fn new(label: u32, size: usize) -> Self {
        Self { label, size, checked: 0 }
    }

    /// Takes any number of whole pieces.
    pub(crate) fn next(&mut self, bytes: &[u8]) -> io::Result<()> {
        for piece in bytes.chunks(PIECE_BYTES) {
            let first = stamp(self.label, self.checked / PIECE_BYTES);
            if piece.len() != PIECE_BYTES || piece[..8] != first || !counts_up(&piece[8..]) {
                return Err(self.flaw("is wrong in the piece"));
            }
            self.checked += PIECE_BYTES;
        }
        Ok(())
    }

    pub(crate) fn finish(self) -> io::Result<()> {
        if self.checked == self.size { Ok(()) } else { Err(self.flaw("ends")) }
    }

    fn flaw(&self, what: &str) -> io::Error {
        io::Error::other(format!("file {} {what} at byte {}", self.label, self.checked))
    }
}

/// A slow check would be most of both sides' time, and so flatter every share.
fn counts_up(words: &[u8]) -> bool {
    #[inline(always)]
    fn plain(words: &[u8]) -> bool {
        let (mut difference, mut expected) = (0, 0_u64);
        for word in words.as_chunks().0 {
            expected = expected.wrapping_add(STEP);
            difference |= u64::from_le_bytes(*word) ^ expected;
        }
        difference == 0
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn wide(words: &[u8]) -> bool {
            plain(words)
        }
        // SAFETY: the processor has the instructions.
        return unsafe { wide(words) };
    }
    plain(words)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_changed_byte_another_label_or_a_short_file_fails_the_check() {
        let file = tempfile::NamedTempFile::new().unwrap();
        write_files(&[file.path()], 7, BLOCK_BYTES).unwrap();
        check_file(file.path(), 7, BLOCK_BYTES).unwrap();
        assert!(check_file(file.path(), 8, BLOCK_BYTES).is_err());
        assert!(check_file(file.path(), 7, 2 * BLOCK_BYTES).is_err());
        for at in [0, 8, PIECE_BYTES + 1001, BLOCK_BYTES - 1] {
            let mut bytes = std::fs::read(file.path()).unwrap();
            bytes[at] ^= 1;
            assert!(Check::new(7, BLOCK_BYTES).next(&bytes).is_err(), "byte {at}");
        }
    }
}
