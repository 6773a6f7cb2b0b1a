//! The hot files that are on their way in, so that their verified chunks can be forwarded at once.

use std::{collections::HashMap, fs::File, sync::Arc};

use parking_lot::Mutex;
use regrow_core::{ChunkDigests, FileRef};
use tokio::sync::watch;

/// No more than there are fetches under way.
#[derive(Default)]
pub(crate) struct Landings(Mutex<HashMap<FileRef, watch::Receiver<Progress>>>);

/// How far a file has come.
#[derive(Default)]
pub(crate) struct Progress {
    /// Where it is landing, once its digests have come and are the committed ones.
    pub(crate) target: Option<(Arc<File>, Arc<ChunkDigests>)>,
    /// So many bytes are verified, and will not be written again.
    pub(crate) landed: u64,
}

/// Lists a file for as long as it lives.
pub(super) struct Notice<'a> {
    landings: &'a Landings,
    file: FileRef,
    pub(super) progress: watch::Sender<Progress>,
}

impl Landings {
    pub(super) fn announce(&self, file: FileRef) -> Notice<'_> {
        let (progress, follower) = watch::channel(Progress::default());
        self.0.lock().insert(file, follower);
        Notice { landings: self, file, progress }
    }

    /// The channel closes when the fetch ends in any way.
    pub(crate) fn follow(&self, file: &FileRef) -> Option<watch::Receiver<Progress>> {
        self.0.lock().get(file).cloned()
    }
}

impl Drop for Notice<'_> {
    fn drop(&mut self) {
        // After a failure, another attempt may have started the same file again.
        let (mut listed, own) = (self.landings.0.lock(), self.progress.subscribe());
        if listed.get(&self.file).is_some_and(|listed| listed.same_channel(&own)) {
            listed.remove(&self.file);
        }
    }
}
