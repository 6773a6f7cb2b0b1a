//! The folder: how an object appears and disappears whole, and stays so through a power cut.
//!
//! `buckets/BUCKET/KEY` is an object: a file, or a folder of the parts it was uploaded in, which
//! saves writing them a second time. It is built and synced in `staging/`, which every start
//! empties, and then renamed into place. Every call here blocks.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use s3s::{S3Result, dto::ETag, s3_error};

use super::disk_error;

/// With `/` and `.` escaped, a name cannot be anything but one entry of its own folder.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
const FILE_NAME_MAX: usize = 255;

/// A bucket's objects by key.
pub(super) type Objects = BTreeMap<String, Arc<Stored>>;

/// Which object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Name {
    pub(super) bucket: String,
    pub(super) key: String,
}

/// Whether a write may take the place of an object.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Overwrite {
    Allowed,
    Refused,
}

/// What is known of an object without opening it.
pub(super) struct Stored {
    pub(super) size: u64,
    pub(super) modified: SystemTime,
    inode: u64,
    /// Where each part ends. Empty for an object that is a plain file.
    pub(super) part_ends: Vec<u64>,
}

impl Stored {
    pub(super) fn describe(path: &Path) -> io::Result<Self> {
        let metadata = fs::metadata(path)?;
        let mut part_ends = Vec::new();
        let mut size = metadata.len();
        if metadata.is_dir() {
            size = 0;
            for index in 0..fs::read_dir(path)?.count() {
                size += fs::metadata(path.join(part_name(index)))?.len();
                part_ends.push(size);
            }
        }
        Ok(Self { size, modified: metadata.modified()?, inode: metadata.ino(), part_ends })
    }

    /// Not an MD5, which would cost more than all else that is done to a byte. The dashes tell
    /// clients so.
    pub(super) fn etag(&self) -> ETag {
        let age = self.modified.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        ETag::Strong(format!("{:x}-{:x}-{}", self.inode, age.as_nanos(), self.size))
    }
}

pub(super) fn part_name(index: usize) -> String {
    format!("{index:05}")
}

/// A path in `staging/`. Whatever is there when this is dropped is removed.
pub(super) struct Staged(PathBuf);

impl Staged {
    pub(super) fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        // What cannot be removed now is removed at the next start.
        let _ = fs::remove_file(&self.0).or_else(|_| fs::remove_dir_all(&self.0));
    }
}

pub(super) struct Disk {
    buckets_dir: PathBuf,
    staging_dir: PathBuf,
    /// Held over each rename and open, so that it agrees with the folder. Never over an object's
    /// sync.
    buckets: Mutex<BTreeMap<String, Objects>>,
    _exclusive: File,
}

impl Disk {
    pub(super) fn open(dir: &Path, first_bucket: &str) -> io::Result<Self> {
        let dir = std::path::absolute(dir)?;
        let (buckets_dir, staging_dir) = (dir.join("buckets"), dir.join("staging"));
        create_synced(&buckets_dir.join(escape(first_bucket)))?;
        let exclusive = File::open(&buckets_dir)?;
        exclusive.try_lock().map_err(|error| {
            io::Error::other(format!("another durable service may be using it: {error}"))
        })?;

        let mut buckets = BTreeMap::new();
        for (bucket, path) in entries(&buckets_dir)? {
            // The last process may have died between a rename and its sync.
            sync_dir(&path)?;
            buckets.insert(bucket, load_bucket(&path)?);
        }
        if staging_dir.exists() {
            fs::remove_dir_all(&staging_dir)?;
        }
        create_synced(&staging_dir)?;
        Ok(Self { buckets_dir, staging_dir, buckets: Mutex::new(buckets), _exclusive: exclusive })
    }

    pub(super) fn create_bucket(&self, bucket: &str) -> S3Result<()> {
        let mut buckets = self.buckets.lock();
        create_synced(&self.buckets_dir.join(escape(bucket))).map_err(disk_error)?;
        buckets.entry(bucket.to_owned()).or_default();
        Ok(())
    }

    pub(super) fn with_bucket<T>(
        &self,
        bucket: &str,
        work: impl FnOnce(&mut Objects) -> S3Result<T>,
    ) -> S3Result<T> {
        let mut buckets = self.buckets.lock();
        work(buckets.get_mut(bucket).ok_or_else(|| s3_error!(NoSuchBucket, "no bucket {bucket}"))?)
    }

    /// Refuses a name that no object could be given, before any bytes are taken for it.
    pub(super) fn check(&self, name: &Name) -> S3Result<()> {
        if !(1..=FILE_NAME_MAX).contains(&escape(&name.key).len()) {
            return Err(s3_error!(
                KeyTooLongError,
                "a key may have {FILE_NAME_MAX} bytes, where all but letters, digits, - and _ \
                 count as three"
            ));
        }
        self.with_bucket(&name.bucket, |_| Ok(()))
    }

    pub(super) fn stage(&self) -> Staged {
        Staged(self.staging_dir.join(format!("{:032x}", rand::random::<u128>())))
    }

    /// Gathers synced parts into a synced folder.
    pub(super) fn join(&self, parts: &[Staged]) -> io::Result<Staged> {
        let whole = self.stage();
        fs::create_dir(whole.path())?;
        for (index, part) in parts.iter().enumerate() {
            fs::rename(part.path(), whole.path().join(part_name(index)))?;
        }
        sync_dir(whole.path())?;
        Ok(whole)
    }

    /// Makes `staged`, which is synced, the object `name`. It is durable when this returns.
    pub(super) fn publish(
        &self,
        staged: Staged,
        name: &Name,
        overwrite: Overwrite,
    ) -> S3Result<ETag> {
        let stored = Arc::new(Stored::describe(staged.path()).map_err(disk_error)?);
        let path = self.path(&name.bucket, &name.key);
        self.with_bucket(&name.bucket, |objects| {
            let moved = match objects.get(&name.key) {
                Some(_) if overwrite == Overwrite::Refused => {
                    return Err(s3_error!(PreconditionFailed, "{} exists", name.key));
                }
                // A plain rename cannot replace a folder, nor put one in a file's place.
                Some(old) if !(old.part_ends.is_empty() && stored.part_ends.is_empty()) => {
                    renameat_with(CWD, staged.path(), CWD, &path, RenameFlags::EXCHANGE)
                        .map_err(io::Error::from)
                }
                _ => fs::rename(staged.path(), &path),
            };
            moved.map_err(disk_error)?;
            objects.insert(name.key.clone(), stored.clone());
            Ok(())
        })?;
        self.sync_then_remove(&name.bucket, vec![staged])?;
        Ok(stored.etag())
    }

    /// Opens an object's file or folder.
    pub(super) fn open_object(&self, name: &Name) -> S3Result<(File, Arc<Stored>)> {
        self.with_bucket(&name.bucket, |objects| {
            let stored = objects.get(&name.key).ok_or_else(|| s3_error!(NoSuchKey))?;
            let file = File::open(self.path(&name.bucket, &name.key)).map_err(disk_error)?;
            Ok((file, stored.clone()))
        })
    }

    /// Deletes those of `keys` that exist.
    pub(super) fn delete(&self, bucket: &str, keys: &[String]) -> S3Result<()> {
        let mut deleted = Vec::new();
        let moved = keys.iter().try_for_each(|key| {
            self.with_bucket(bucket, |objects| {
                if !objects.contains_key(key) {
                    return Ok(());
                }
                let path = self.path(bucket, key);
                // A file is unlinked, since that works on a disk too full for a rename.
                let gone = if path.is_dir() {
                    let staged = self.stage();
                    fs::rename(&path, staged.path()).map(|()| deleted.push(staged))
                } else {
                    fs::remove_file(&path)
                };
                if let Err(error) = gone
                    && error.kind() != io::ErrorKind::NotFound
                {
                    return Err(disk_error(error));
                }
                objects.remove(key);
                Ok(())
            })
        });
        let synced = self.sync_then_remove(bucket, deleted);
        moved.and(synced)
    }

    /// A power cut must not bring back a folder that has lost some of its parts, so they are
    /// removed only once the folder has durably left its bucket.
    fn sync_then_remove(&self, bucket: &str, displaced: Vec<Staged>) -> S3Result<()> {
        let synced = sync_dir(&self.buckets_dir.join(escape(bucket)));
        if synced.is_err() {
            std::mem::forget(displaced);
        }
        synced.map_err(disk_error)
    }

    fn path(&self, bucket: &str, key: &str) -> PathBuf {
        self.buckets_dir.join(escape(bucket)).join(escape(key))
    }
}

fn escape(name: &str) -> String {
    utf8_percent_encode(name, ESCAPED).to_string()
}

/// The entries of `dir` that this service could have made, under their unescaped names.
fn entries(dir: &Path) -> io::Result<Vec<(String, PathBuf)>> {
    let mut entries = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let escaped = entry.file_name().to_string_lossy().into_owned();
        let name = percent_decode_str(&escaped).decode_utf8_lossy();
        if escape(&name) == escaped {
            entries.push((name.into_owned(), entry.path()));
        }
    }
    Ok(entries)
}

fn load_bucket(dir: &Path) -> io::Result<Objects> {
    let mut objects = Objects::new();
    for (key, path) in entries(dir)? {
        match Stored::describe(&path) {
            Ok(stored) => drop(objects.insert(key, Arc::new(stored))),
            // One damaged object must not keep all the others from being served.
            Err(error) => tracing::error!(path = %path.display(), %error, "an object is damaged"),
        }
    }
    Ok(objects)
}

fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// Creates `dir`, and syncs its ancestors, any of which may be new too.
fn create_synced(dir: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    let device = fs::metadata(dir)?.dev();
    let same_device = |path: &&Path| fs::metadata(path).is_ok_and(|found| found.dev() == device);
    dir.ancestors().take_while(same_device).try_for_each(|ancestor| match sync_dir(ancestor) {
        // One that may not be read was not made by this service.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        result => result,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_key_reaches_outside_its_bucket() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::open(dir.path(), "bucket").unwrap();
        let keys = [".", "..", "../../out", "/etc/out", "a/../..", "%2E%2E", "nul\0"];
        for key in keys {
            let (name, staged) = (Name { bucket: "bucket".into(), key: key.into() }, disk.stage());
            fs::write(staged.path(), key).unwrap();
            disk.publish(staged, &name, Overwrite::Refused).unwrap();
        }
        let found = entries(&dir.path().join("buckets/bucket")).unwrap();
        assert_eq!(found.len(), keys.len());
        assert!(found.iter().all(|(key, path)| fs::read_to_string(path).unwrap() == *key));
    }
}
