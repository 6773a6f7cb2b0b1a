//! The part of the runtime that a run saw, and how to show the same to a rerun.
//!
//! A rerun is not given the host's runtime with some files replaced. It is given a folder that
//! holds what the first run saw and nothing else. So a lookup that failed fails again, and a folder
//! lists the same names, whatever has been installed since.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File, Permissions},
    io,
    os::unix::fs::{PermissionsExt, symlink},
    path::{Component, Path, PathBuf},
    time::{Duration, SystemTime},
};

use regrow_core::ContentHash;
use rustix::fs::{FileType, Stat};
use serde::{Deserialize, Serialize};

use crate::{error::Context, launcher::under};

/// What one pinned run saw of its runtime, on this host. Runs of one program mostly give equal
/// values, so this can be the key of a cache of manifests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RuntimeUse {
    base: OsString,
    entries: BTreeMap<OsString, Entry<Version>>,
}

/// A [`RuntimeUse`] with files named by their contents, so that it means the same on any host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RuntimeManifest {
    entries: BTreeMap<OsString, Entry<ContentHash>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Entry<Contents> {
    Folder,
    Link { target: OsString },
    File { attributes: Attributes, contents: Option<Contents> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Attributes {
    size_bytes: u64,
    mode: u32,
    modified_seconds: u64,
}

/// Changes whenever a file is written to or replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Version {
    device: u64,
    inode: u64,
    size_bytes: i64,
    changed: (i64, u64),
}

impl Version {
    pub(crate) fn of(stat: &Stat) -> Self {
        let changed = (stat.st_ctime, stat.st_ctime_nsec);
        Self { device: stat.st_dev, inode: stat.st_ino, size_bytes: stat.st_size, changed }
    }
}

/// One version of a host file that a run opened. It can be the key of a cache of hashes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct OpenedFile {
    path: PathBuf,
    version: Version,
}

impl OpenedFile {
    /// Where it is on the host.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Its bytes. Fails if it has changed since the run saw it: discard that attempt, and retry.
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let read = || {
            let mut bytes = Vec::new();
            let mut file = File::open(&self.path)?;
            io::Read::read_to_end(&mut file, &mut bytes)?;
            if Version::of(&rustix::fs::fstat(&file)?) != self.version {
                return Err(io::Error::other("it changed after the task opened it"));
            }
            Ok(bytes)
        };
        read().context(format_args!("keep the runtime file {}", self.path.display()))
    }
}

impl RuntimeUse {
    pub(crate) fn new(base: &Path) -> Self {
        Self { base: base.into(), entries: BTreeMap::new() }
    }

    pub(crate) fn add(
        &mut self,
        path: PathBuf,
        stat: &Stat,
        target: Option<PathBuf>,
        opened: bool,
    ) {
        let entry = match (FileType::from_raw_mode(stat.st_mode), target) {
            (FileType::Directory, _) => Entry::Folder,
            (_, Some(target)) => Entry::Link { target: target.into() },
            (kind, None) => Entry::File {
                attributes: Attributes {
                    size_bytes: stat.st_size as u64,
                    mode: stat.st_mode & 0o777,
                    modified_seconds: stat.st_mtime.max(0) as u64,
                },
                contents: (opened && kind == FileType::RegularFile).then(|| Version::of(stat)),
            },
        };
        self.entries.insert(path.into(), entry);
    }

    /// The files whose bytes a rerun needs.
    pub fn opened(&self) -> impl Iterator<Item = OpenedFile> {
        self.entries.iter().filter_map(|(path, entry)| match entry {
            Entry::File { contents: Some(version), .. } => Some(self.opened_file(path, *version)),
            _ => None,
        })
    }

    /// Names each of [`Self::opened`] by what `hash` gives for it.
    pub fn manifest<E>(
        &self,
        mut hash: impl FnMut(&OpenedFile) -> Result<ContentHash, E>,
    ) -> Result<RuntimeManifest, E> {
        let mut entries = BTreeMap::new();
        for (path, entry) in &self.entries {
            let entry = match entry {
                Entry::Folder => Entry::Folder,
                Entry::Link { target } => Entry::Link { target: target.clone() },
                &Entry::File { attributes, contents } => {
                    let contents = contents.map(|version| hash(&self.opened_file(path, version)));
                    Entry::File { attributes, contents: contents.transpose()? }
                }
            };
            entries.insert(path.clone(), entry);
        }
        Ok(RuntimeManifest { entries })
    }

    fn opened_file(&self, path: &OsString, version: Version) -> OpenedFile {
        OpenedFile { path: under(Path::new(&self.base), Path::new(path)), version }
    }
}

impl RuntimeManifest {
    /// Creates `folder` for [`crate::Spec::restored_runtime`]. `write` puts the bytes with a given
    /// hash, which the run saw at a given path, into an empty file. Files that were only
    /// looked at take no room.
    pub fn restore(
        &self,
        folder: &Path,
        mut write: impl FnMut(&Path, ContentHash, &mut File) -> io::Result<()>,
    ) -> io::Result<()> {
        fs::create_dir(folder).context(format_args!("create {}", folder.display()))?;
        // All folders come first, so that nothing is ever created by way of a link.
        for (path, entry) in &self.entries {
            let path = Path::new(path);
            if !path.is_absolute() || path.components().any(|part| part == Component::ParentDir) {
                return Err(io::Error::other(format!("{} is not a plain path", path.display())));
            }
            let needed = if *entry == Entry::Folder { Some(path) } else { path.parent() };
            needed.map_or(Ok(()), |needed| fs::create_dir_all(under(folder, needed)))?;
        }
        for (seen_at, entry) in &self.entries {
            let (seen_at, path) = (Path::new(seen_at), under(folder, Path::new(seen_at)));
            match entry {
                Entry::Folder => Ok(()),
                Entry::Link { target } => symlink(target, &path),
                Entry::File { attributes, contents } => {
                    File::create_new(&path).and_then(|mut file| {
                        contents.map_or(Ok(()), |hash| write(seen_at, hash, &mut file))?;
                        attributes.apply(&file)
                    })
                }
            }
            .context(format_args!("restore {}", path.display()))?;
        }
        Ok(())
    }
}

impl Attributes {
    fn apply(self, file: &File) -> io::Result<()> {
        let modified =
            SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(self.modified_seconds));
        file.set_len(self.size_bytes)?;
        file.set_modified(modified.ok_or(io::ErrorKind::InvalidData)?)?;
        file.set_permissions(Permissions::from_mode(self.mode & 0o777))
    }
}
