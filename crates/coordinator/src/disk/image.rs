//! A whole state on its way from one coordinator to another.
//!
//! No snapshot is kept on disk, where its hard links would pin files that compaction has replaced.
//! A RocksDB checkpoint is made when a follower needs one, and removed once it has been sent.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use rocksdb::checkpoint::Checkpoint;

use super::{blocking, state::Database};

const FOLDER_PREFIX: &str = "state-";

/// The contents of a snapshot.
pub(crate) enum Image {
    /// This coordinator's own state, which is at least as new as the snapshot says.
    Live(Arc<Database>),
    /// Another coordinator's state, fsynced and opened.
    Received(Box<Database>),
}

impl Image {
    /// Fills `folder` with files that never change and that open as a copy of the state. They are
    /// hard links, so this costs little however large the state is.
    pub(crate) async fn into_files(self, folder: Folder) -> io::Result<Folder> {
        blocking(move || {
            let rocks = match &self {
                Self::Live(database) => &database.rocks,
                Self::Received(database) => &database.rocks,
            };
            let made = Checkpoint::new(rocks).and_then(|new| new.create_checkpoint(folder.path()));
            made.map_err(io::Error::other)?;
            Ok(folder)
        })
        .await
    }
}

/// A folder for one copy of the state. Unless it is kept, it is removed when it is dropped.
pub(crate) struct Folder {
    path: PathBuf,
    kept: AtomicBool,
}

impl Folder {
    /// A new name in `dir`. The folder is not made yet.
    pub(super) fn temporary(dir: &Path) -> Self {
        let name = format!("{FOLDER_PREFIX}{:016x}", rand::random::<u64>());
        Self { path: dir.join(name), kept: AtomicBool::new(false) }
    }

    pub(super) fn existing(path: PathBuf) -> Self {
        Self { path, kept: AtomicBool::new(true) }
    }

    /// Removes what a crash left in `dir`.
    pub(super) fn remove_all_but(dir: &Path, current: Option<&str>) -> io::Result<()> {
        for entry in fs::read_dir(dir)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.starts_with(FOLDER_PREFIX) && Some(name.as_str()) != current {
                fs::remove_dir_all(dir.join(name))?;
            }
        }
        Ok(())
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub(super) fn name(&self) -> &[u8] {
        self.path.file_name().unwrap_or_default().as_encoded_bytes()
    }

    pub(super) fn keep(&self, kept: bool) {
        self.kept.store(kept, Ordering::Relaxed);
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        if !*self.kept.get_mut() {
            // It can take seconds, and whatever is left goes at the next start.
            let path = self.path.clone();
            _ = std::thread::Builder::new().spawn(move || fs::remove_dir_all(path));
        }
    }
}
