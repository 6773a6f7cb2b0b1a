//! Makes a large write wait until the worker has room for it.
//!
//! Nothing but a kill interrupts a write to a tmpfs, so pausing a task that has begun one comes too
//! late by all of its length.

use std::os::fd::OwnedFd;

use regrow_core::ByteCount;
use rustix::fs::{FileType, OFlags, fcntl_getfl, fstat, tell};

use super::{Reply, Traced, Tracer, tracee::Call};

/// A task can write this much between two of the worker's looks anyway. A longer write is trapped.
pub(super) const SMALL_WRITE_BYTES_MAX: u32 = 2 << 20;
/// The most that the kernel writes in one call.
const WRITE_BYTES_MAX: u64 = 0x7fff_f000;
const BLOCK_BYTES: u64 = 512;

impl Tracer<'_, '_> {
    /// The task cannot tell whether it waited.
    pub(super) fn write_to_file(&mut self, call: &Call, file: &OwnedFd) -> Traced<Reply> {
        let has_one_buffer = matches!(call.number, libc::SYS_write | libc::SYS_pwrite64);
        if has_one_buffer && call.arguments[2] > SMALL_WRITE_BYTES_MAX.into() {
            let bytes = self.growth(call, file).unwrap_or_default();
            self.watch.take_room(bytes)?;
        }
        Ok(Reply::Proceed)
    }

    /// The most memory that the write can take. None for bytes that it only replaces.
    fn growth(&self, call: &Call, file: &OwnedFd) -> rustix::io::Result<ByteCount> {
        let [_, _, count, offset, ..] = call.arguments;
        let (count, found) = (count.min(WRITE_BYTES_MAX), fstat(file)?);
        let is_stderr = found.st_dev == fstat(self.watch.stderr())?.st_dev;
        if is_stderr || FileType::from_raw_mode(found.st_mode) != FileType::RegularFile {
            return Ok(ByteCount::ZERO);
        }
        let size = found.st_size as u64;
        let start = match call.number {
            _ if fcntl_getfl(file)?.contains(OFlags::APPEND) => size,
            libc::SYS_pwrite64 => offset,
            _ => tell(file)?,
        };
        let end = start.saturating_add(count).max(size);
        Ok(ByteCount(end.saturating_sub(found.st_blocks as u64 * BLOCK_BYTES).min(count)))
    }
}
