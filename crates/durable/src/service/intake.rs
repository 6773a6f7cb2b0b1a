//! A request's body on its way to a synced file: throttled, counted and checked.

use std::{
    fs::File,
    io::{self, Write},
    mem,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use hyper::{HeaderMap, header::CONTENT_LENGTH};
use rustix::fs::{OFlags, fcntl_setfl};
use s3s::{
    S3Request, S3Result, StdError, TrailingHeaders,
    dto::{Checksum, StreamingBlob},
    s3_error,
};

use super::{blocking, checksums::Checksums, disk::Staged, disk_error, throttle::Throttle};

/// S3's own limit on one PUT or part.
const BODY_MAX: u64 = 5 << 30;
/// How long a writer may send nothing, and how long the disk may take over one step.
const STALL_MAX: Duration = Duration::from_secs(60);
/// How long the rest of a failed body is read for.
const DISCARD_MAX: Duration = Duration::from_secs(2);
const BUFFER_MAX: usize = 1 << 20;
/// What `O_DIRECT` asks of addresses, offsets and lengths.
const ALIGNMENT: usize = 4096;

/// A body, and what its request says of it.
pub(super) struct Body {
    pieces: BoxStream<'static, Result<Bytes, StdError>>,
    length: u64,
    headers: HeaderMap,
    trailers: Option<TrailingHeaders>,
}

impl Body {
    pub(super) fn new<T>(request: &S3Request<T>, bytes: Option<StreamingBlob>) -> S3Result<Self> {
        let headers = request.headers.clone();
        let length = headers.get("x-amz-decoded-content-length").or(headers.get(CONTENT_LENGTH));
        let length = length.and_then(|length| length.to_str().ok()?.parse().ok());
        let length = length.ok_or_else(|| s3_error!(MissingContentLength))?;
        if length > BODY_MAX {
            return Err(s3_error!(EntityTooLarge, "send more than 5 GiB in parts"));
        }
        let pieces = futures::stream::iter(bytes).flatten().boxed();
        Ok(Self { pieces, length, headers, trailers: request.trailing_headers.clone() })
    }

    /// Writes the whole body to `staged` and syncs it, or fails and leaves nothing.
    pub(super) async fn receive(
        mut self,
        staged: Staged,
        throttle: &Throttle,
    ) -> S3Result<(Staged, Checksum)> {
        let received = self.write_to(staged, throttle).await;
        if received.is_err() {
            // A writer that is still sending would see a broken pipe, and not the reason.
            let rest = self.pieces.try_for_each(|_| async { Ok(()) });
            let _ = tokio::time::timeout(DISCARD_MAX, rest).await;
        }
        received
    }

    async fn write_to(
        &mut self,
        staged: Staged,
        throttle: &Throttle,
    ) -> S3Result<(Staged, Checksum)> {
        let length = self.length;
        let checksums = Checksums::promised_by(mem::take(&mut self.headers), self.trailers.take());
        let mut sink = on_disk(move || {
            let file = File::create_new(staged.path()).map_err(disk_error)?;
            Ok(Sink { file: DirectFile::new(file, length), checksums, staged })
        })
        .await?;

        let mut received = 0;
        while let Some(piece) = within_stall_max(self.pieces.next()).await? {
            let piece = piece.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
            received += piece.len() as u64;
            if received > length {
                break;
            }
            throttle.pass(piece.len()).await;
            let mut rest = sink.file.buffer(&piece);
            while !rest.is_empty() {
                sink = on_disk(move || sink.flush().map(|()| sink)).await?;
                rest = sink.file.buffer(rest);
            }
        }
        if received != length {
            return Err(s3_error!(IncompleteBody, "the body is not the {length} bytes promised"));
        }
        on_disk(move || sink.finish()).await
    }
}

async fn within_stall_max<T>(wait: impl Future<Output = T>) -> S3Result<T> {
    tokio::time::timeout(STALL_MAX, wait).await.map_err(|_| s3_error!(RequestTimeout))
}

async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> S3Result<T> + Send + 'static,
) -> S3Result<T> {
    let done = tokio::time::timeout(STALL_MAX, blocking(work)).await;
    done.map_err(|_| disk_error(io::ErrorKind::TimedOut.into()))?
}

struct Sink {
    file: DirectFile,
    checksums: Checksums,
    staged: Staged,
}

impl Sink {
    /// The checksums are taken from the very buffer that the disk reads.
    fn flush(&mut self) -> S3Result<()> {
        self.checksums.update(self.file.buffered());
        self.file.flush().map_err(disk_error)
    }

    fn finish(mut self) -> S3Result<(Staged, Checksum)> {
        self.flush()?;
        let checksum = self.checksums.verify()?;
        self.file.file.sync_all().map_err(disk_error)?;
        Ok((self.staged, checksum))
    }
}

/// A file that is written past the page cache where the file system allows it. Checkpoints are
/// seldom read, and filling the cache with them takes CPU and memory from the jobs next door.
struct DirectFile {
    file: File,
    /// Never grows, so that `start` stays aligned.
    storage: Vec<u8>,
    start: usize,
    capacity: usize,
}

impl DirectFile {
    fn new(file: File, length: u64) -> Self {
        let capacity = (length.clamp(1, BUFFER_MAX as u64) as usize).next_multiple_of(ALIGNMENT);
        let mut storage = Vec::<u8>::with_capacity(capacity + ALIGNMENT);
        let start = storage.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        storage.resize(start, 0);
        // A file system that refuses is written through its cache.
        let _ = fcntl_setfl(&file, OFlags::DIRECT);
        Self { file, storage, start, capacity }
    }

    fn buffered(&self) -> &[u8] {
        &self.storage[self.start..]
    }

    /// Takes what fits, and returns the rest.
    fn buffer<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        let room = self.capacity - self.buffered().len();
        let (taken, rest) = bytes.split_at(room.min(bytes.len()));
        self.storage.extend_from_slice(taken);
        rest
    }

    fn flush(&mut self) -> io::Result<()> {
        let bytes = &self.storage[self.start..];
        let written = match self.file.write(&bytes[..bytes.len() / ALIGNMENT * ALIGNMENT]) {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => 0,
            result => result?,
        };
        // The file's tail, or what a stricter or a filling disk did not take.
        if written < bytes.len() {
            fcntl_setfl(&self.file, OFlags::empty())?;
            self.file.write_all(&bytes[written..])?;
        }
        self.storage.truncate(self.start);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_is_an_error_that_says_so() {
        let full = File::options().write(true).open("/dev/full").unwrap();
        let mut file = DirectFile::new(full, 10_000);
        file.buffer(&[7; 10_000]);
        let error = disk_error(file.flush().unwrap_err());
        assert_eq!(error.status_code(), Some(hyper::StatusCode::INSUFFICIENT_STORAGE));
    }
}
