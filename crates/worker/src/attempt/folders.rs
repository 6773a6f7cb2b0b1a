//! A bounded cache of read-only folders on the worker's disk, each filled once from the store.

use std::{
    fmt::Display,
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use parking_lot::Mutex;
use regrow_core::{ByteCount, Outcome};
use tokio::{sync::OnceCell, time::timeout};

use super::aborted;

/// Folders that attempts are using stay even beyond these.
const FOLDERS_MAX: usize = 64;
const CACHE_SIZE_MAX: ByteCount = ByteCount::gib(4);
const FILL_PATIENCE: Duration = Duration::from_secs(600);
/// How many files of one folder are moved to or from the store at once.
pub(super) const TRANSFERS_AT_ONCE_MAX: usize = 8;

type Filling = OnceCell<Arc<Folder>>;

/// The cache.
pub(super) struct Folders<Key> {
    parent: PathBuf,
    folders_made: AtomicU64,
    /// The one used last comes last.
    cached: Mutex<Vec<(Key, Arc<Filling>)>>,
}

/// A folder that is removed when neither the cache nor an attempt holds it.
pub(super) struct Folder {
    pub(super) path: PathBuf,
    size: ByteCount,
}

impl<Key: Clone + PartialEq> Folders<Key> {
    /// Starts empty: what an earlier life left on the disk has not been verified by this one.
    pub(super) fn new(parent: PathBuf) -> anyhow::Result<Self> {
        crate::memory::remove(&parent).with_context(|| format!("cannot empty {parent:?}"))?;
        Ok(Self { parent, folders_made: AtomicU64::new(0), cached: Mutex::default() })
    }

    /// The folder for `key`. If there is none, `fill` creates it at a path and gives its size.
    pub(super) async fn get<Filled: Future<Output = anyhow::Result<ByteCount>>>(
        &self,
        key: &Key,
        what: impl Display,
        fill: impl FnOnce(PathBuf) -> Filled,
    ) -> Result<Arc<Folder>, Outcome> {
        let make = async {
            let number = self.folders_made.fetch_add(1, Ordering::Relaxed);
            let path = self.parent.join(number.to_string());
            let mut folder = Folder { path: path.clone(), size: ByteCount::ZERO };
            tokio::fs::create_dir_all(&self.parent).await?;
            folder.size = timeout(FILL_PATIENCE, Box::pin(fill(path))).await??;
            anyhow::Ok(Arc::new(folder))
        };
        let filling = self.look_up(key);
        let folder = filling.get_or_try_init(|| make).await.cloned();
        folder.map_err(|error| aborted(format!("cannot get {what}: {error:#}")))
    }

    fn look_up(&self, key: &Key) -> Arc<Filling> {
        let mut cached = self.cached.lock();
        let wanted = match cached.iter().rposition(|(known, _)| known == key) {
            Some(position) => cached.remove(position),
            None => (key.clone(), Arc::default()),
        };
        let filling = wanted.1.clone();
        cached.push(wanted);
        let size = |cached: &[(Key, Arc<Filling>)]| -> ByteCount {
            cached.iter().filter_map(|(_, filling)| Some(filling.get()?.size)).sum()
        };
        while cached.len() > FOLDERS_MAX || (cached.len() > 1 && size(&cached) > CACHE_SIZE_MAX) {
            cached.remove(0);
        }
        filling
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        let folder = std::mem::take(&mut self.path);
        let remove = move || -> io::Result<()> { crate::memory::remove(&folder) };
        match tokio::runtime::Handle::try_current() {
            Ok(runtime) => drop(runtime.spawn_blocking(remove)),
            Err(_) => drop(remove()),
        }
    }
}
