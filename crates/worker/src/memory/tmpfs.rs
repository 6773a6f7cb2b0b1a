//! The mounted tmpfs: names in it, its true usage, and the thread that frees its files.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
};

use regrow_core::ByteCount;
use tokio::sync::Notify;

use super::{Mounts, mount::HEADROOM};

const PAGE_SIZE: u64 = 4096;
pub(crate) const HUGE_PAGE_SIZE: u64 = 2 << 20;
/// Removing a folder recurses as deep as a task cared to nest it.
const SWEEPER_STACK_BYTES: usize = 64 << 20;

/// The memory that a file of this size takes. `huge=within_size` rounds up to small pages only.
pub(crate) fn footprint(size: ByteCount) -> ByteCount {
    ByteCount(size.0.div_ceil(PAGE_SIZE).saturating_mul(PAGE_SIZE))
}

/// The memory that a file has now. It differs from its footprint if the file has holes.
pub(crate) fn allocated(file: &fs::Metadata) -> ByteCount {
    ByteCount(file.blocks().saturating_mul(512))
}

/// The worker's tmpfs.
pub(crate) struct Tmpfs {
    mounts: Mounts,
    root: File,
    entries_made: AtomicU64,
    /// No longer than the tmpfs has entries.
    to_sweep: mpsc::Sender<PathBuf>,
    /// Wakes those who wait for room.
    pub(super) changed: Arc<Notify>,
}

impl Tmpfs {
    pub(crate) fn open(mounts: Mounts) -> io::Result<Arc<Self>> {
        let root = File::open(&mounts.writable)?;
        let (to_sweep, unwanted) = mpsc::channel();
        let changed = Arc::new(Notify::new());
        let swept = changed.clone();
        let sweeper = thread::Builder::new().name("sweeper".into()).stack_size(SWEEPER_STACK_BYTES);
        sweeper.spawn(move || sweep(&unwanted, &swept))?;
        Ok(Arc::new(Self { mounts, root, entries_made: AtomicU64::new(0), to_sweep, changed }))
    }

    /// Every page in use, those of unlinked files that are still open or mapped included.
    pub(crate) fn used(&self) -> ByteCount {
        let usage = rustix::fs::fstatvfs(&self.root).expect("a tmpfs always answers statfs");
        ByteCount((usage.f_blocks - usage.f_bfree) * usage.f_frsize)
    }

    /// Whether a write may have failed for lack of space, in a worker of this much `memory`.
    pub(super) fn is_nearly_full(&self, memory: ByteCount) -> bool {
        self.used() > memory + HEADROOM.scaled(0.5)
    }

    /// A name that has never been used, so a file on its way out is in no other's way.
    pub(crate) fn new_entry(self: &Arc<Self>) -> Entry {
        Entry { tmpfs: self.clone(), number: self.entries_made.fetch_add(1, Ordering::Relaxed) }
    }
}

/// Owns a name at the top of the tmpfs. Dropping it removes the file or folder, without blocking.
pub(crate) struct Entry {
    tmpfs: Arc<Tmpfs>,
    number: u64,
}

impl Entry {
    pub(crate) fn path(&self) -> PathBuf {
        self.tmpfs.mounts.writable.join(self.number.to_string())
    }

    pub(crate) fn read_only_path(&self) -> PathBuf {
        self.tmpfs.mounts.read_only.join(self.number.to_string())
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let _ = self.tmpfs.to_sweep.send(self.path());
    }
}

fn sweep(unwanted: &mpsc::Receiver<PathBuf>, swept: &Notify) {
    const BATCH_MAX: usize = 256;
    while let Ok(first) = unwanted.recv() {
        for path in [first].into_iter().chain(unwanted.try_iter().take(BATCH_MAX)) {
            if let Err(error) = remove(&path) {
                tracing::warn!(path = %path.display(), %error, "cannot free memory");
            }
        }
        swept.notify_waiters();
    }
}

/// Unlinks a file or a folder. Nothing is truncated, so a reader's mapping stays whole.
pub(crate) fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::IsADirectory => fs::remove_dir_all(path),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
