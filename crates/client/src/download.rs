//! Copying a stored file to a writer or to a local file.

use std::{
    fs::{self, Permissions},
    io,
    ops::RangeBounds,
    os::{fd::AsRawFd, unix::fs::PermissionsExt},
    path::{self, Path, PathBuf},
};

use regrow_core::{ByteCount, ErrorKind, FilePath, Result};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, linkat};
use tempfile::{NamedTempFile, TempPath};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::{Client, File, Progress, local_failure};

/// As many as the kernel follows.
const LINKS_MAX: usize = 40;
/// Less the umask, as for any new file.
const NEW_FILE_MODE: u32 = 0o666;
const DRAFT_PREFIX: &str = ".regrow-";
const DESCRIPTORS: &str = "/proc/self/fd";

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
        let folder = target.parent().unwrap_or(&target);
        let (file, name) = match nameless_in(folder) {
            Some(file) => (file, None),
            None => {
                let (file, name) = draft_in(folder).map_err(failure)?.into_parts();
                (file, Some(name))
            }
        };
        if let Ok(old) = fs::metadata(&target) {
            file.set_permissions(old.permissions()).map_err(failure)?;
        }
        let mut file = tokio::fs::File::from_std(file);
        let size = self.copy_to(range, &mut file, progress).await?;
        let name = name.map_or_else(|| name_as_draft(&file, folder), Ok).map_err(failure)?;
        name.persist(&target).map_err(|error| failure(error.error))?;
        Ok(size)
    }
}

/// A file that leaves nothing behind even if the process is killed, where the system has those.
fn nameless_in(folder: &Path) -> Option<fs::File> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    let file = rustix::fs::open(folder, flags, Mode::from(NEW_FILE_MODE)).ok()?;
    Path::new(DESCRIPTORS).is_dir().then(|| file.into())
}

/// A link cannot replace a file, so a nameless one takes a hidden name first.
fn name_as_draft(file: &impl AsRawFd, folder: &Path) -> io::Result<TempPath> {
    let source = format!("{DESCRIPTORS}/{}", file.as_raw_fd());
    let link = |name: &Path| Ok(linkat(CWD, &source, CWD, name, AtFlags::SYMLINK_FOLLOW)?);
    Ok(tempfile::Builder::new().prefix(DRAFT_PREFIX).make_in(folder, link)?.into_temp_path())
}

/// A hidden file in `folder` that is removed unless it is given a name.
pub(crate) fn draft_in(folder: &Path) -> io::Result<NamedTempFile> {
    let permissions = Permissions::from_mode(NEW_FILE_MODE);
    tempfile::Builder::new().prefix(DRAFT_PREFIX).permissions(permissions).tempfile_in(folder)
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
