//! Program and runtime files, whose paths end in the BLAKE3 hash of their bytes.

use std::path::Path;

use bytes::Bytes;
use regrow_core::{ContentHash, ErrorKind, FilePath, Result};

use crate::{Client, blocking, local_failure, write::Put};

/// The hash that names a local file's bytes. This blocks.
pub fn hash_file(local: &Path) -> Result<ContentHash> {
    let mut hasher = blake3::Hasher::new();
    let hashed = std::fs::File::open(local).and_then(|file| hasher.update_reader(file).map(drop));
    hashed.map_err(|error| local_failure("read", local, error))?;
    Ok(ContentHash(hasher.finalize().into()))
}

impl Client {
    /// Makes sure that `path`, from [`FilePath::of_program`] or [`FilePath::of_runtime`], is saved,
    /// uploading `bytes` if it is not. Bytes with another hash are never saved there.
    pub async fn put_addressed_bytes(&self, bytes: &[u8], path: &FilePath) -> Result<()> {
        self.put_if_absent(Put::of_bytes(bytes, path), path).await
    }

    /// Like [`Self::put_addressed_bytes`], from a local file.
    pub async fn put_addressed_file(&self, local: &Path, path: &FilePath) -> Result<()> {
        self.put_if_absent(Put::of_file(local, path).await?, path).await
    }

    /// The bytes of a program or runtime file, checked against the hash in its path.
    pub async fn read_addressed(&self, path: &FilePath) -> Result<Bytes> {
        let (hash, bytes) = (hash_in(path)?, self.read(path).await?);
        let why = format!("{path} does not hold the bytes that its name promises");
        blocking(move || match ContentHash::of(&bytes) == hash {
            true => Ok(bytes),
            false => Err(ErrorKind::Failed.because(why)),
        })
        .await
    }

    async fn put_if_absent(&self, put: Put<'_>, path: &FilePath) -> Result<()> {
        // The leader refuses a ticket for a path that exists, so nothing is sent twice.
        match self.put(put.with_hash(hash_in(path)?), |_| {}).await {
            Err(error) if error.kind != ErrorKind::Exists => Err(error),
            _ => Ok(()),
        }
    }
}

fn hash_in(path: &FilePath) -> Result<ContentHash> {
    let hash = path.file_name().parse().ok().filter(|_| path.is_internal());
    hash.ok_or_else(|| ErrorKind::Invalid.because(format!("{path} is not named by a hash")))
}
