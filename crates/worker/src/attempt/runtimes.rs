//! Keeps the runtime files that a first run opened, and gives them back to a rerun (rule 2).
//!
//! Each file, and the manifest that lists them, is stored once for the whole cluster under its
//! hash. Runs of one program mostly open the same files, so the usual task costs one look-up.

use std::{
    collections::HashMap,
    fs::{self, File},
    hash::Hash,
    io::{self, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use regrow_client::Client;
use regrow_core::{ByteCount, ClusterId, ContentHash, FilePath, Outcome};
use regrow_sandbox::{OpenedFile, RuntimeManifest, RuntimeUse};
use tokio::{runtime::Handle, sync::OnceCell, task::spawn_blocking};

use super::{
    aborted,
    folders::{Folder, Folders, TRANSFERS_AT_ONCE_MAX},
};

/// Manifests outlive the build that wrote them. Raise this with any change to what one holds.
const MANIFEST_FORMAT: u32 = 1;
const MANIFESTS_REMEMBERED_MAX: usize = 64;
const FILES_REMEMBERED_MAX: usize = 32_768;

/// What this worker knows to be kept, and the runtimes that it has restored.
pub(super) struct Runtimes {
    manifests: Kept<RuntimeUse>,
    files: Kept<OpenedFile>,
    restored: Folders<ContentHash>,
}

type Keeping = Arc<OnceCell<ContentHash>>;

/// The hashes under which things are known to be durable, in the cluster that they were put in.
struct Kept<Thing> {
    known: Mutex<HashMap<(Option<ClusterId>, Thing), Keeping>>,
    capacity: usize,
}

impl<Thing: Eq + Hash> Kept<Thing> {
    fn new(capacity: usize) -> Self {
        Self { known: Mutex::default(), capacity }
    }

    fn entry(&self, cluster: Option<ClusterId>, thing: Thing) -> Keeping {
        let mut known = self.known.lock();
        if known.len() > self.capacity {
            known.clear();
        }
        known.entry((cluster, thing)).or_default().clone()
    }
}

impl Runtimes {
    pub(super) fn new(parent: PathBuf) -> anyhow::Result<Self> {
        Ok(Self {
            manifests: Kept::new(MANIFESTS_REMEMBERED_MAX),
            files: Kept::new(FILES_REMEMBERED_MAX),
            restored: Folders::new(parent)?,
        })
    }

    /// Makes all that a run saw of its runtime durable, and gives the hash of its manifest.
    pub(super) async fn keep(
        &self,
        client: &Client,
        cluster: Option<ClusterId>,
        seen: RuntimeUse,
    ) -> Result<ContentHash, Outcome> {
        let keep_file = async |file: OpenedFile| {
            let keep = async || {
                let file = file.clone();
                put(client, spawn_blocking(move || file.read()).await??).await
            };
            let hash = *self.files.entry(cluster, file.clone()).get_or_try_init(keep).await?;
            anyhow::Ok((file, hash))
        };
        let keep_all = async || {
            let kept = stream::iter(seen.opened()).map(keep_file);
            let hashes: HashMap<_, _> =
                kept.buffer_unordered(TRANSFERS_AT_ONCE_MAX).try_collect().await?;
            let manifest = seen.manifest(|file| anyhow::Ok(hashes[file]))?;
            put(client, postcard::to_stdvec(&(MANIFEST_FORMAT, manifest))?).await
        };
        let entry = self.manifests.entry(cluster, seen.clone());
        let hash = entry.get_or_try_init(keep_all).await.copied();
        hash.map_err(|error| aborted(format!("cannot keep the task's runtime: {error:#}")))
    }

    /// A folder that holds what the run with this manifest saw of its runtime, and nothing else.
    pub(super) async fn restore(
        &self,
        client: &Client,
        manifest: ContentHash,
    ) -> Result<Arc<Folder>, Outcome> {
        let fill = async |folder: PathBuf| {
            let bytes = client.read_addressed(&FilePath::of_runtime(manifest)).await?;
            let (format, rest) = postcard::take_from_bytes::<u32>(&bytes)?;
            anyhow::ensure!(
                format == MANIFEST_FORMAT,
                "its manifest has format {format}, not {MANIFEST_FORMAT}; use the regrow that made it"
            );
            let manifest: RuntimeManifest = postcard::from_bytes(rest)?;
            let client = client.clone();
            let restore = move || {
                let mut size = ByteCount::ZERO;
                manifest.restore(&folder, |path, hash, file| {
                    write_version(&client, path, hash, file).map(|written| size += written)
                })?;
                Ok(size)
            };
            spawn_blocking(restore).await?
        };
        self.restored.get(&manifest, "the runtime of the task's first run", fill).await
    }
}

async fn put(client: &Client, bytes: Vec<u8>) -> anyhow::Result<ContentHash> {
    let (hash, bytes) = spawn_blocking(move || (ContentHash::of(&bytes), bytes)).await?;
    client.put_addressed_bytes(&bytes, &FilePath::of_runtime(hash)).await?;
    Ok(hash)
}

/// Hosts are seldom upgraded, and the link is most wanted just when rebuilds start, so the store is
/// asked only if the host's own file has other bytes. This blocks.
fn write_version(
    client: &Client,
    host_path: &Path,
    hash: ContentHash,
    file: &mut File,
) -> io::Result<ByteCount> {
    let on_host = host_path.is_file().then(|| fs::read(host_path).ok()).flatten();
    let bytes = match on_host.filter(|bytes| ContentHash::of(bytes) == hash) {
        Some(bytes) => bytes.into(),
        None => Handle::current()
            .block_on(client.read_addressed(&FilePath::of_runtime(hash)))
            .map_err(io::Error::other)?,
    };
    file.write_all(&bytes)?;
    Ok(ByteCount(bytes.len() as u64))
}
