//! Parts of multipart uploads, on the gateway's own disk until they are joined into a file.
//!
//! A part is not saved, so it is not synced and does not outlive the process. It is checked against
//! its digest as it is read back (rule 5). journal/s3-gateway.md has the alternatives.

use std::{
    fs, io, mem,
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use regrow_core::{ByteCount, Content};
use regrow_s3::errors;
use s3s::{S3Error, S3Result, s3_error};
use tokio::io::{AsyncWriteExt, BufWriter};
use tokio_util::io::ReaderStream;

use crate::intake::{Intake, Pieces};

/// How much is written or read at a time.
const STEP: ByteCount = ByteCount::kib(512);
/// What parts leave free, on a large disk. A coordinator may be on the same one.
const RESERVE: ByteCount = ByteCount::gib(1);
const RESERVE_SHARE_MAX: f64 = 0.05;

pub(crate) struct Staging {
    folder: PathBuf,
    _lock: fs::File,
}

/// A part that has arrived whole.
pub(crate) struct Part {
    file: Scratch,
    pub(crate) content: Content,
    pub(crate) arrived: SystemTime,
}

/// A file that goes when this does.
struct Scratch(PathBuf);

impl Drop for Scratch {
    fn drop(&mut self) {
        let path = mem::take(&mut self.0);
        // Without a runtime the process is ending, and the next clears the folder.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn_blocking(|| fs::remove_file(path));
        }
    }
}

impl Staging {
    /// Takes `dir`, and clears what an earlier gateway left there.
    pub(crate) fn open(dir: &Path) -> anyhow::Result<Self> {
        fs::create_dir_all(dir)?;
        let lock = fs::File::create(dir.join("gateway.lock"))?;
        lock.try_lock().context("another gateway uses it")?;
        let folder = dir.join("gateway-parts");
        if folder.exists() {
            fs::remove_dir_all(&folder)?;
        }
        std::os::unix::fs::DirBuilderExt::mode(&mut fs::DirBuilder::new(), 0o700)
            .create(&folder)?;
        Ok(Self { folder, _lock: lock })
    }

    pub(crate) async fn receive(&self, intake: &mut Intake) -> S3Result<Part> {
        self.check_room(intake.size.unwrap_or_default()).map_err(disk_error)?;
        let file = Scratch(self.folder.join(format!("{:032x}", rand::random::<u128>())));
        let opened = fs::File::create_new(&file.0).map_err(disk_error)?;
        let mut writer = BufWriter::with_capacity(STEP.0 as usize, tokio::fs::File::from(opened));
        while let Some(piece) = intake.next().await? {
            writer.write_all(&piece).await.map_err(disk_error)?;
        }
        writer.flush().await.map_err(disk_error)?;
        Ok(Part { file, content: intake.finish().await?, arrived: SystemTime::now() })
    }

    fn check_room(&self, size: ByteCount) -> io::Result<()> {
        let disk = rustix::fs::statvfs(&self.folder)?;
        let bytes = |blocks: u64| ByteCount(blocks.saturating_mul(disk.f_frsize));
        let reserve = RESERVE.min(bytes(disk.f_blocks).scaled(RESERVE_SHARE_MAX));
        let has_room = bytes(disk.f_bavail).0.saturating_sub(reserve.0) >= size.0;
        if has_room { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }
}

/// The bytes of all the parts, in order.
pub(crate) fn join(parts: Vec<Arc<Part>>) -> Intake {
    let size = parts.iter().map(|part| part.content.size).sum();
    Intake::new(stream::iter(parts).then(read_back).try_flatten().boxed(), Some(size))
}

async fn read_back(part: Arc<Part>) -> S3Result<Pieces> {
    let lost = |why: &dyn std::fmt::Display| {
        tracing::warn!(%why, "a part cannot be read back");
        s3_error!(InvalidPart, "the gateway's disk has lost a part ({why}); upload the key again")
    };
    let file = tokio::fs::File::open(&part.file.0).await.map_err(|error| lost(&error))?;
    let pieces = ReaderStream::with_capacity(file, STEP.0 as usize).map_err(move |it| lost(&it));
    let step = move |(mut intake, part): (Intake, Arc<Part>)| async move {
        match intake.next().await? {
            Some(piece) => Ok(Some((piece, (intake, part)))),
            None if intake.finish().await? == part.content => Ok(None),
            None => Err(lost(&"its bytes have changed")),
        }
    };
    Ok(stream::try_unfold((Intake::new(pieces.boxed(), None), part), step).boxed())
}

fn disk_error(error: io::Error) -> S3Error {
    tracing::warn!(%error, "a part cannot be staged");
    let advice = "the gateway's disk has no room for this part; abort other uploads, or make room";
    errors::if_disk_is_full(&error, advice)
        .unwrap_or_else(|| s3_error!(InternalError, "the gateway's disk failed: {error}"))
}
