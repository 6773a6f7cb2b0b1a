//! A bounded cache of program bundles on the worker's disk, each a folder that tasks see as
//! `/program`.

use std::{
    collections::BTreeMap,
    fs::{self, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::{Component, Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use regrow_client::Client;
use regrow_core::{BundleFile, ByteCount, FilePath, Outcome};
use tokio::{sync::OnceCell, task::spawn_blocking, time::timeout};

use super::aborted;

/// Bundles that attempts are using stay even beyond these.
const BUNDLES_MAX: usize = 64;
const CACHE_SIZE_MAX: ByteCount = ByteCount::gib(4);
const DOWNLOADS_AT_ONCE_MAX: usize = 8;
const DOWNLOAD_PATIENCE: Duration = Duration::from_secs(600);

type Bundle = BTreeMap<String, BundleFile>;
type Download = OnceCell<Arc<Program>>;

/// The cache.
pub(super) struct Programs {
    folder: PathBuf,
    folders_made: AtomicU64,
    /// The one used last comes last.
    cached: Mutex<Vec<(Bundle, Arc<Download>)>>,
}

/// A bundle's folder, which is removed when neither the cache nor an attempt holds it.
pub(super) struct Program {
    pub(super) folder: PathBuf,
    size: ByteCount,
}

impl Programs {
    /// Starts empty: what an earlier life left on the disk has not been verified by this one.
    pub(super) fn new(folder: PathBuf) -> anyhow::Result<Self> {
        crate::memory::remove(&folder).with_context(|| format!("cannot empty {folder:?}"))?;
        Ok(Self { folder, folders_made: AtomicU64::new(0), cached: Mutex::default() })
    }

    /// The bundle's folder, or `None` if the bundle is empty.
    pub(super) async fn get(
        &self,
        client: &Client,
        bundle: &Bundle,
    ) -> Result<Option<Arc<Program>>, Outcome> {
        if bundle.is_empty() {
            return Ok(None);
        }
        let download = self.look_up(bundle);
        let program = download.get_or_try_init(|| Box::pin(self.download(client, bundle))).await?;
        Ok(Some(program.clone()))
    }

    fn look_up(&self, bundle: &Bundle) -> Arc<Download> {
        let mut cached = self.cached.lock();
        let wanted = match cached.iter().rposition(|(known, _)| known == bundle) {
            Some(position) => cached.remove(position),
            None => (bundle.clone(), Arc::default()),
        };
        let download = wanted.1.clone();
        cached.push(wanted);
        let size = |cached: &[(Bundle, Arc<Download>)]| -> ByteCount {
            cached.iter().filter_map(|(_, download)| Some(download.get()?.size)).sum()
        };
        while cached.len() > BUNDLES_MAX || (cached.len() > 1 && size(&cached) > CACHE_SIZE_MAX) {
            cached.remove(0);
        }
        download
    }

    async fn download(&self, client: &Client, bundle: &Bundle) -> Result<Arc<Program>, Outcome> {
        if let Some(name) = bundle.keys().find(|name| !is_plain(Path::new(name))) {
            let why = format!("the program's file {name:?} would not be under /program");
            return Err(Outcome::Failed { why, stderr: String::new() });
        }
        let number = self.folders_made.fetch_add(1, Ordering::Relaxed);
        let mut program =
            Program { folder: self.folder.join(number.to_string()), size: ByteCount::ZERO };
        let files = bundle.iter().map(|(name, &file)| (program.folder.join(name), file));
        let downloads = stream::iter(files.collect::<Vec<_>>())
            .map(|(path, file)| download_file(client, path, file))
            .buffer_unordered(DOWNLOADS_AT_ONCE_MAX)
            .try_fold(ByteCount::ZERO, async |sum, size| Ok(sum + size));
        program.size = async { timeout(DOWNLOAD_PATIENCE, downloads).await? }
            .await
            .map_err(|error| aborted(format!("cannot get the program: {error:#}")))?;
        Ok(Arc::new(program))
    }
}

fn is_plain(name: &Path) -> bool {
    name.file_name().is_some() && name.components().all(|part| matches!(part, Component::Normal(_)))
}

async fn download_file(
    client: &Client,
    path: PathBuf,
    file: BundleFile,
) -> anyhow::Result<ByteCount> {
    let folder = path.parent().context("a program's file has no folder")?;
    tokio::fs::create_dir_all(folder).await?;
    let size = client.get(&FilePath::of_program(file.hash), &path, |_| {}).await?;
    spawn_blocking(move || {
        let found = regrow_client::hash_file(&path)?;
        anyhow::ensure!(found == file.hash, "its file {} has the hash {found}", file.hash);
        let mode = if file.executable { 0o555 } else { 0o444 };
        fs::set_permissions(&path, Permissions::from_mode(mode))?;
        Ok(size)
    })
    .await?
}

impl Drop for Program {
    fn drop(&mut self) {
        let folder = std::mem::take(&mut self.folder);
        let remove = move || -> io::Result<()> { crate::memory::remove(&folder) };
        match tokio::runtime::Handle::try_current() {
            Ok(runtime) => drop(runtime.spawn_blocking(remove)),
            Err(_) => drop(remove()),
        }
    }
}
