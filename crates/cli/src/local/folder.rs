//! A cluster's folder: where each file is, and how it is read and written.

use std::{
    fs::{self, DirBuilder, File, Permissions, TryLockError},
    io::{Read, Seek, SeekFrom, Write},
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use serde::{Serialize, de::DeserializeOwned};

use super::{Node, process::Process};

const PRIVATE: u32 = 0o700;
const LOG_TAIL_BYTES: u64 = 4096;
const LOG_TAIL_LINES: usize = 15;

#[derive(Clone, Debug)]
pub(super) struct Folder(pub(super) PathBuf);

impl Folder {
    pub(super) fn at(dir: &Path) -> Result<Self> {
        let absolute = dir.canonicalize().or_else(|_| std::path::absolute(dir));
        Ok(Self(absolute.with_context(|| format!("cannot resolve {}", dir.display()))?))
    }

    pub(super) fn create(dir: &Path) -> Result<Self> {
        create_private(dir)?;
        // A folder that holds other things, or is someone else's, is not ours to close: it could
        // be /tmp. What is secret in it is private by itself.
        if fs::read_dir(dir).is_ok_and(|mut entries| entries.next().is_none()) {
            let _ = fs::set_permissions(dir, Permissions::from_mode(PRIVATE));
        }
        Self::at(dir)
    }

    pub(super) fn plan(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    /// Exists from when the cluster is planned until it has been created, and never again: a
    /// cluster whose coordinators have all lost their disks must not quietly start over.
    pub(super) fn creating(&self) -> PathBuf {
        self.0.join("creating")
    }

    pub(super) fn client_config(&self) -> PathBuf {
        self.0.join("client.toml")
    }

    pub(super) fn token(&self) -> PathBuf {
        self.0.join("token")
    }

    pub(super) fn tls(&self) -> PathBuf {
        self.0.join("tls")
    }

    pub(super) fn nodes(&self) -> PathBuf {
        self.0.join("nodes")
    }

    pub(super) fn of_node(&self, node: &Node) -> PathBuf {
        self.nodes().join(&node.name)
    }

    pub(super) fn data(&self, node: &Node) -> PathBuf {
        self.of_node(node).join("data")
    }

    pub(super) fn log(&self, node: &Node) -> PathBuf {
        self.of_node(node).join("log")
    }

    pub(super) fn trace(&self, node: &Node) -> PathBuf {
        self.of_node(node).join("trace")
    }

    /// The process that the node last was. It may be gone.
    pub(super) fn process(&self, node: &Node) -> Option<Process> {
        read_toml(&self.0.join("processes").join(&node.name)).ok()
    }

    /// Not synced: no process outlives a power cut.
    pub(super) fn record_process(&self, node: &Node, process: &Process) -> Result<()> {
        let records = self.0.join("processes");
        create_private(&records)?;
        let (draft, record) = (records.join(".draft"), records.join(&node.name));
        fs::write(&draft, toml::to_string(process)?)
            .and_then(|()| fs::rename(&draft, &record))
            .with_context(|| format!("cannot write {}", record.display()))
    }

    /// Keeps other launchers from starting or stopping this cluster's nodes until it is dropped.
    pub(super) fn lock(&self, patience: Duration) -> Result<File> {
        let path = self.0.join("lock");
        let file =
            File::create(&path).with_context(|| format!("cannot write {}", path.display()))?;
        let deadline = Instant::now() + patience;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(file),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(20));
                }
                Err(TryLockError::WouldBlock) => {
                    bail!("another `regrow up` or `down` is still at work in {}", self.0.display())
                }
                Err(TryLockError::Error(error)) => bail!("cannot lock {}: {error}", path.display()),
            }
        }
    }

    pub(super) fn log_tail(&self, node: &Node) -> String {
        let mut bytes = Vec::new();
        let read = File::open(self.log(node)).and_then(|mut file| {
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            file.take(LOG_TAIL_BYTES).read_to_end(&mut bytes)
        });
        if let Err(error) = read {
            return format!("(cannot be read: {error})");
        }
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<&str> = text.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    }
}

pub(super) fn create_private(dir: &Path) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(PRIVATE).create(dir);
    created.with_context(|| format!("cannot create the folder {}", dir.display()))
}

pub(super) fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let context = || format!("cannot read {}", path.display());
    toml::from_str(&fs::read_to_string(path).with_context(context)?).with_context(context)
}

/// Replaces the file whole and syncs it, so that neither a reader nor a power cut finds half.
pub(super) fn write_toml(path: &Path, value: &impl Serialize) -> Result<()> {
    let write = || -> Result<()> {
        let draft = path.with_extension("draft");
        let mut file = File::create(&draft)?;
        file.write_all(toml::to_string(value)?.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        Ok(File::open(path.parent().unwrap_or(path))?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
