//! The space on the disk that holds a node's folder.

use std::path::Path;

use regrow_core::ByteCount;

use crate::Sheet;

/// With less room than this, the next checkpoint or compaction may well fail.
const ROOM_MIN: ByteCount = ByteCount::mib(64);

/// A file system's size, and what of it the node may still write.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    size: ByteCount,
    free: ByteCount,
}

impl DiskSpace {
    /// Of the file system that holds `dir`. An error is a reason not to be ready.
    pub fn of(dir: &Path) -> Result<Self, String> {
        let usage = rustix::fs::statvfs(dir)
            .map_err(|error| format!("cannot look at the disk of {}: {error}", dir.display()))?;
        let bytes = |blocks: u64| ByteCount(blocks.saturating_mul(usage.f_frsize));
        Ok(Self { size: bytes(usage.f_blocks), free: bytes(usage.f_bavail) })
    }

    /// Says that the disk is full, if it as good as is.
    pub fn has_room(self) -> Result<(), String> {
        if self.free < ROOM_MIN.min(self.size.scaled(0.05)) {
            return Err(format!("its disk is full: {} of {} is free", self.free, self.size));
        }
        Ok(())
    }

    /// Writes both figures down.
    pub fn measure(self, sheet: &mut Sheet) {
        sheet.gauge("regrow_disk_size_bytes", "The disk that holds the node's folder", self.size);
        sheet.gauge("regrow_disk_free_bytes", "What is free of that disk", self.free);
    }
}
