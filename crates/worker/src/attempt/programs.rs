//! Program bundles, each a folder that tasks see as `/program`.

use std::{
    collections::BTreeMap,
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use regrow_client::Client;
use regrow_core::{BundleFile, ByteCount, FilePath, Outcome};
use tokio::task::spawn_blocking;

use super::folders::{Folder, Folders, TRANSFERS_AT_ONCE_MAX};

type Bundle = BTreeMap<String, BundleFile>;

/// The bundles that this worker has.
pub(super) struct Programs(Folders<Bundle>);

impl Programs {
    pub(super) fn new(parent: PathBuf) -> anyhow::Result<Self> {
        Folders::new(parent).map(Self)
    }

    /// The bundle's folder, or `None` if the bundle is empty.
    pub(super) async fn get(
        &self,
        client: &Client,
        bundle: &Bundle,
    ) -> Result<Option<Arc<Folder>>, Outcome> {
        if bundle.is_empty() {
            return Ok(None);
        }
        if let Some(name) = bundle.keys().find(|name| !is_plain(Path::new(name))) {
            let why = format!("the program's file {name:?} would not be under /program");
            return Err(Outcome::Failed { why, stderr: String::new() });
        }
        let download = |folder: PathBuf| {
            let files = bundle.iter().map(|(name, &file)| (folder.join(name), file));
            stream::iter(files.collect::<Vec<_>>())
                .map(|(path, file)| download_file(client, path, file))
                .buffer_unordered(TRANSFERS_AT_ONCE_MAX)
                .try_fold(ByteCount::ZERO, async |sum, size| Ok(sum + size))
        };
        self.0.get(bundle, "the program", download).await.map(Some)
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
