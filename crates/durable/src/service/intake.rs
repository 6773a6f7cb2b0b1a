//! A request's body on its way to a synced file: throttled, counted and checked.

use std::{fs::File, io, mem, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use hyper::HeaderMap;
use regrow_core::ByteCount;
use regrow_s3::{
    Checksums,
    limits::{BODY_MAX, declared_length},
};
use s3s::{
    S3Request, S3Result, StdError, TrailingHeaders,
    dto::{Checksum, StreamingBlob},
    s3_error,
};

use super::{blocking, direct::DirectFile, disk::Staged, disk_error, throttle::Throttle};

/// How long a writer may send nothing, and how long the disk may take over one step.
const STALL_MAX: Duration = Duration::from_secs(60);
/// How long the rest of a failed body is read for.
const DISCARD_MAX: Duration = Duration::from_secs(2);

/// A body, and what its request says of it.
pub(super) struct Body {
    pieces: BoxStream<'static, Result<Bytes, StdError>>,
    length: ByteCount,
    headers: HeaderMap,
    trailers: Option<TrailingHeaders>,
}

impl Body {
    pub(super) fn new<T>(request: &S3Request<T>, bytes: Option<StreamingBlob>) -> S3Result<Self> {
        let headers = request.headers.clone();
        let length = declared_length(&headers).ok_or_else(|| s3_error!(MissingContentLength))?;
        if length > BODY_MAX {
            return Err(s3_error!(EntityTooLarge, "send more than {BODY_MAX} in parts"));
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
        let ByteCount(length) = self.length;
        let checksums = Checksums::promised_by(mem::take(&mut self.headers), self.trailers.take());
        let mut sink = on_disk(move || {
            let file = File::create_new(staged.path()).and_then(DirectFile::new);
            Ok(Sink { file: file.map_err(disk_error)?, checksums, staged })
        })
        .await?;

        let mut received = 0;
        while let Some(piece) = within_stall_max(self.pieces.next()).await? {
            let piece = piece.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
            received += piece.len() as u64;
            if received > length {
                break;
            }
            // Copied before the wait, after which it would have left the cache. No byte goes to the
            // disk before its turn.
            let mut rest = sink.buffer(&piece);
            throttle.pass(piece.len()).await;
            while !rest.is_empty() {
                sink = on_disk(move || sink.flush()).await?;
                rest = sink.buffer(rest);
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
    /// Takes what fits, and returns the rest. The checksums are taken from the very buffer that the
    /// disk reads, and at once, while those bytes are in this core's cache.
    fn buffer<'a>(&mut self, bytes: &'a [u8]) -> &'a [u8] {
        let buffered = self.file.buffer(bytes);
        self.checksums.update(buffered);
        &bytes[buffered.len()..]
    }

    fn flush(mut self) -> S3Result<Self> {
        self.file.flush().map_err(disk_error)?;
        Ok(self)
    }

    fn finish(self) -> S3Result<(Staged, Checksum)> {
        let checksum = self.checksums.verify()?;
        self.file.sync().map_err(disk_error)?;
        Ok((self.staged, checksum))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_is_an_error_that_says_so() {
        let full = File::options().write(true).open("/dev/full").unwrap();
        let mut file = DirectFile::new(full).unwrap();
        file.buffer(&[7; 10_000]);
        let error = disk_error(file.flush().unwrap_err());
        assert_eq!(error.status_code(), Some(hyper::StatusCode::INSUFFICIENT_STORAGE));
    }
}
