//! Files in memory: drafts, which nobody can see, and the verified copies that they become.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::Path,
    sync::Arc,
};

use regrow_core::ChunkDigests;
use rustix::fs::FallocateFlags;

use super::{Entry, Tmpfs, allocated, digest};

/// Every copy has this mode, so that a task cannot tell a fetched input from one made here.
const COPY_MODE: u32 = 0o444;
/// Each takes a descriptor and a mapping.
const ADOPTED_AT_ONCE_MAX: usize = 32;

/// A whole file whose bytes have these digests. Its memory is freed when its last user is done.
pub(crate) struct FileCopy {
    entry: Entry,
    pub(crate) digests: Arc<ChunkDigests>,
}

impl FileCopy {
    /// Digests regular files that no process is writing any more, and makes them copies.
    pub(crate) fn adopt_all(entries: Vec<Entry>) -> io::Result<Vec<Arc<Self>>> {
        let (mut copies, mut entries) = (Vec::new(), entries.into_iter());
        while entries.len() > 0 {
            let drafts = entries.by_ref().take(ADOPTED_AT_ONCE_MAX).map(Draft::adopt);
            let drafts: Vec<_> = drafts.collect::<io::Result<_>>()?;
            let digests = digest::of_each(&drafts.iter().map(|it| &it.file).collect::<Vec<_>>())?;
            for (draft, digests) in drafts.into_iter().zip(digests) {
                copies.push(draft.seal(Arc::new(digests))?);
            }
        }
        Ok(copies)
    }

    /// Opens the file through the read-only mount.
    pub(crate) fn open(&self) -> io::Result<File> {
        File::open(self.entry.read_only_path())
    }

    /// Gives the file another name in the tmpfs.
    pub(crate) fn link(&self, path: &Path) -> io::Result<()> {
        fs::hard_link(self.entry.path(), path)
    }
}

/// A file that is still being written or checked. Dropping it leaves nothing.
pub(crate) struct Draft {
    entry: Entry,
    pub(crate) file: File,
}

impl Draft {
    pub(crate) fn create(tmpfs: &Arc<Tmpfs>) -> io::Result<Self> {
        let entry = tmpfs.new_entry();
        Ok(Self { file: File::create_new(entry.path())?, entry })
    }

    /// Takes over a regular file that no process is writing any more. Holes are filled, since a
    /// reader that mapped one would take memory that nobody had reserved.
    fn adopt(entry: Entry) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(entry.path())?;
        let found = file.metadata()?;
        if allocated(&found).0 < found.size() {
            rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, found.size())?;
        }
        Ok(Self { entry, file })
    }

    /// The caller vouches that the draft's bytes have these digests.
    pub(crate) fn seal(self, digests: Arc<ChunkDigests>) -> io::Result<Arc<FileCopy>> {
        self.file.set_permissions(Permissions::from_mode(COPY_MODE))?;
        Ok(Arc::new(FileCopy { entry: self.entry, digests }))
    }
}
