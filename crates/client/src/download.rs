//! Copying a stored file to a writer or to a local file.

use std::{
    fs::{self, Permissions},
    io,
    ops::RangeBounds,
    os::unix::fs::PermissionsExt,
    path::{self, Path, PathBuf},
};

use regrow_core::{ByteCount, ErrorKind, FilePath, Result};
use tempfile::NamedTempFile;
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::{Client, File, Progress, local_failure};

/// As many as the kernel follows.
const LINKS_MAX: usize = 40;

impl Client {
    /// Copies a file to `local`, and gives its size. See [`File::save`].
    pub async fn get(
        &self,
        path: &FilePath,
        local: &Path,
        progress: impl FnMut(Progress),
    ) -> Result<ByteCount> {
        self.open(path).await?.save(.., local, progress).await
    }
}

impl File {
    /// Writes `range` to `writer` and flushes it. Gives the number of bytes written.
    pub async fn copy_to(
        &self,
        range: impl RangeBounds<u64>,
        writer: &mut (impl AsyncWrite + Unpin + ?Sized),
        mut progress: impl FnMut(Progress),
    ) -> Result<ByteCount> {
        let failure = |error: io::Error| {
            ErrorKind::Failed.because(format!("cannot write the copy of {}: {error}", self.path()))
        };
        let mut reader = self.reader(range);
        let total = Some(ByteCount(reader.remaining().end - reader.remaining().start));
        let mut done = ByteCount::ZERO;
        progress(Progress { done, total });
        while let Some(piece) = reader.next().await? {
            writer.write_all(piece).await.map_err(failure)?;
            done += ByteCount(piece.len() as u64);
            progress(Progress { done, total });
        }
        writer.flush().await.map_err(failure)?;
        Ok(done)
    }

    /// Copies `range` to `local`, which holds either all of it or what it held before. If `local` is
    /// a folder, the copy goes into it. A pipe, a device or `/dev/stdout` is simply written to.
    pub async fn save(
        &self,
        range: impl RangeBounds<u64>,
        local: &Path,
        progress: impl FnMut(Progress),
    ) -> Result<ByteCount> {
        let local = if local.is_dir() { &local.join(self.path().file_name()) } else { local };
        let failure = |error| local_failure("write", local, error);
        let Some(target) = replaceable(local).map_err(failure)? else {
            let mut options = tokio::fs::OpenOptions::new();
            let mut stream = options.append(true).open(local).await.map_err(failure)?;
            return self.copy_to(range, &mut stream, progress).await;
        };
        let draft = draft_in(target.parent().unwrap_or(&target)).map_err(failure)?;
        let (file, name) = draft.into_parts();
        if let Ok(old) = fs::metadata(&target) {
            file.set_permissions(old.permissions()).map_err(failure)?;
        }
        let size = self.copy_to(range, &mut tokio::fs::File::from_std(file), progress).await?;
        name.persist(&target).map_err(|error| failure(error.error))?;
        Ok(size)
    }
}

/// A hidden file in `folder` that is removed unless it is given a name.
pub(crate) fn draft_in(folder: &Path) -> io::Result<NamedTempFile> {
    let as_any_new_file = Permissions::from_mode(0o666);
    tempfile::Builder::new().prefix(".regrow-").permissions(as_any_new_file).tempfile_in(folder)
}

/// The name that a finished draft should take, or none if `local` has to be written in place.
fn replaceable(local: &Path) -> io::Result<Option<PathBuf>> {
    let mut path = path::absolute(local)?;
    for _ in 0..LINKS_MAX {
        let folder = path.parent().unwrap_or(&path).canonicalize()?;
        // `/dev/stdout` leads here, and then perhaps to a regular file that a shell holds open.
        if folder.starts_with("/proc") {
            return Ok(None);
        }
        match fs::symlink_metadata(&path) {
            Ok(found) if found.is_symlink() => path = folder.join(fs::read_link(&path)?),
            Ok(found) => return Ok(found.is_file().then_some(path)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Some(path)),
            Err(error) => return Err(error),
        }
    }
    Err(rustix::io::Errno::LOOP.into())
}
