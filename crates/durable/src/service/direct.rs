//! Writing a file past the page cache, where the file system allows it.
//!
//! Checkpoints are seldom read, and filling the cache with them takes CPU and memory from the jobs
//! next door.

use std::{
    fs::File,
    io::{self, Write},
};

use memmap2::{Advice, MmapMut};
use parking_lot::Mutex;
use rustix::fs::{OFlags, fcntl_setfl};

/// One huge page, which the kernel pins in one step and hands to the disk in one piece.
const BUFFER_LENGTH: usize = 2 << 20;
/// What `O_DIRECT` asks of addresses, offsets and lengths.
const ALIGNMENT: usize = 4096;
const SPARE_BUFFERS_MAX: usize = 32;

/// Kept for the next file, since the kernel would clear each new one.
static SPARE_BUFFERS: Mutex<Vec<MmapMut>> = Mutex::new(Vec::new());

pub(super) struct DirectFile {
    file: File,
    /// None only while this is dropped.
    buffer: Option<MmapMut>,
    buffered: usize,
}

impl DirectFile {
    pub(super) fn new(file: File) -> io::Result<Self> {
        let spare = SPARE_BUFFERS.lock().pop();
        let buffer = Some(spare.map_or_else(new_buffer, Ok)?);
        // A file system that refuses is written through its cache.
        let _ = fcntl_setfl(&file, OFlags::DIRECT);
        Ok(Self { file, buffer, buffered: 0 })
    }

    /// Takes as much of `bytes` as fits before the next flush, and gives its copy of that.
    pub(super) fn buffer(&mut self, bytes: &[u8]) -> &[u8] {
        let length = bytes.len().min(BUFFER_LENGTH - self.buffered);
        let copy = &mut self.buffer.as_deref_mut().unwrap_or_default()[self.buffered..][..length];
        copy.copy_from_slice(&bytes[..length]);
        self.buffered += length;
        copy
    }

    pub(super) fn flush(&mut self) -> io::Result<()> {
        let bytes = &self.buffer.as_deref().unwrap_or_default()[..self.buffered];
        let written = match self.file.write(&bytes[..bytes.len() / ALIGNMENT * ALIGNMENT]) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => 0,
            result => result?,
        };
        // The file's tail, or what a stricter or a filling disk did not take.
        if written < bytes.len() {
            fcntl_setfl(&self.file, OFlags::empty())?;
            self.file.write_all(&bytes[written..])?;
        }
        self.buffered = 0;
        Ok(())
    }

    /// Writes what is buffered, and makes the whole file durable.
    pub(super) fn sync(mut self) -> io::Result<()> {
        self.flush()?;
        self.file.sync_all()
    }
}

impl Drop for DirectFile {
    fn drop(&mut self) {
        let mut spare = SPARE_BUFFERS.lock();
        if spare.len() < SPARE_BUFFERS_MAX {
            spare.extend(self.buffer.take());
        }
    }
}

fn new_buffer() -> io::Result<MmapMut> {
    let buffer = MmapMut::map_anon(BUFFER_LENGTH)?;
    // Only speed depends on it.
    let _ = buffer.advise(Advice::HugePage);
    Ok(buffer)
}
