//! Files of fixed-size rows: mapping them to read, and buffering them to write.

use std::{
    fs::File,
    io::{self, Write},
};

use memmap2::{Advice, Mmap, MmapMut, MmapOptions};

pub(crate) const ROW_BYTES: usize = 128;
pub(crate) const KEY_BYTES: usize = 8;
pub(crate) const PAYLOAD_BYTES: usize = ROW_BYTES - KEY_BYTES;

/// A big-endian key, then a payload.
pub(crate) type Row = [u8; ROW_BYTES];
pub(crate) type Payload = [u8; PAYLOAD_BYTES];

pub(crate) fn key(row: &Row) -> u64 {
    u64::from_be_bytes(*row.first_chunk().expect("a row starts with a key"))
}

pub(crate) fn payload(row: &Row) -> &Payload {
    row.last_chunk().expect("a row ends with a payload")
}

fn about(path: &str) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{path}: {error}"))
}

/// A file that is being read.
pub(crate) struct Input(Mmap);

impl Input {
    pub(crate) fn open(path: &str) -> io::Result<Self> {
        let file = File::open(path).map_err(about(path))?;
        // SAFETY: a task's inputs do not change while it runs.
        let bytes = unsafe { MmapOptions::new().populate().map(&file) }.map_err(about(path))?;
        if !bytes.len().is_multiple_of(ROW_BYTES) {
            return Err(about(path)(io::Error::other("it ends in the middle of a row")));
        }
        Ok(Self(bytes))
    }

    pub(crate) fn rows(&self) -> &[Row] {
        self.0.as_chunks().0
    }
}

/// Writes one file after another through one buffer.
pub(crate) struct Output {
    file: File,
    buffer: MmapMut,
    filled: usize,
}

impl Output {
    /// One huge page: a tmpfs can use huge pages only for writes that fill them.
    const BUFFER_BYTES: usize = 2 << 20;

    pub(crate) fn create(path: &str) -> io::Result<Self> {
        let buffer = MmapMut::map_anon(Self::BUFFER_BYTES)?;
        // Only a hint, which saves 511 page faults where it is taken.
        let _ = buffer.advise(Advice::HugePage);
        Ok(Self { file: File::create(path).map_err(about(path))?, buffer, filled: 0 })
    }

    /// Adds a row with this key, and gives its payload to be filled in.
    pub(crate) fn push(&mut self, key: u64) -> io::Result<&mut Payload> {
        if self.filled == self.buffer.len() {
            self.flush()?;
        }
        let row = &mut self.buffer[self.filled..][..ROW_BYTES];
        self.filled += ROW_BYTES;
        row[..KEY_BYTES].copy_from_slice(&key.to_be_bytes());
        Ok(row.last_chunk_mut().expect("a row ends with a payload"))
    }

    /// Ends this file and starts another.
    pub(crate) fn switch_to(&mut self, path: &str) -> io::Result<()> {
        self.flush()?;
        self.file = File::create(path).map_err(about(path))?;
        Ok(())
    }

    pub(crate) fn flush(&mut self) -> io::Result<()> {
        let filled = std::mem::take(&mut self.filled);
        self.file.write_all(&self.buffer[..filled])
    }
}
