//! Bytes on their way to being saved: counted, digested, and checked against what was promised.
//!
//! A flaw shows as an error in place of the end, so a flawed body is never committed.

use std::{io, mem, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use regrow_core::{ByteCount, Content, Digester};
use regrow_s3::{
    Checksums,
    limits::{BODY_MAX, declared_length},
};
use s3s::{
    S3Error, S3Request, S3Result,
    dto::{Checksum, StreamingBlob},
    s3_error,
};
use tokio::{io::AsyncRead, time::timeout};
use tokio_util::io::StreamReader;

/// How long a writer may send nothing.
const STALL_MAX: Duration = Duration::from_secs(60);

pub(crate) type Pieces = BoxStream<'static, S3Result<Bytes>>;

pub(crate) struct Intake {
    pieces: Pieces,
    /// How many bytes were promised.
    pub(crate) size: Option<ByteCount>,
    taken: ByteCount,
    digester: Digester,
    /// Only a request's own body has them.
    checksums: Option<Checksums>,
    end: Option<Content>,
    /// The checksums that the writer asked for, once they are verified.
    pub(crate) checksum: Checksum,
    /// Why [`Self::reader`] failed.
    pub(crate) failure: Option<S3Error>,
}

impl Intake {
    pub(crate) fn new(pieces: Pieces, size: Option<ByteCount>) -> Self {
        let (taken, digester, checksums, end, checksum, failure) = Default::default();
        Self { pieces, size, taken, digester, checksums, end, checksum, failure }
    }

    pub(crate) fn of_request<T>(request: &S3Request<T>, body: Option<StreamingBlob>) -> Self {
        let pieces = stream::try_unfold(stream::iter(body).flatten(), |mut body| async move {
            let piece = timeout(STALL_MAX, body.try_next()).await;
            let piece = piece.map_err(|_| s3_error!(RequestTimeout))?;
            let piece = piece.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
            Ok(piece.map(|piece| (piece, body)))
        });
        let (headers, trailers) = (&request.headers, request.trailing_headers.clone());
        Self {
            checksums: Some(Checksums::promised_by(headers.clone(), trailers)),
            ..Self::new(pieces.fuse().boxed(), declared_length(headers))
        }
    }

    /// The next bytes, or none once all have come and are right.
    pub(crate) async fn next(&mut self) -> S3Result<Option<Bytes>> {
        if self.end.is_some() {
            return Ok(None);
        }
        if self.checksums.is_some() && self.size.unwrap_or(self.taken) > BODY_MAX {
            return Err(s3_error!(EntityTooLarge, "send more than {BODY_MAX} in parts"));
        }
        let piece = self.pieces.try_next().await?;
        self.taken += ByteCount(piece.as_ref().map_or(0, Bytes::len) as u64);
        let is_off = |size: &ByteCount| self.taken > *size || piece.is_none() && self.taken < *size;
        if let Some(ByteCount(size)) = self.size.filter(is_off) {
            return Err(s3_error!(IncompleteBody, "the body is not the {size} bytes promised"));
        }
        match &piece {
            Some(piece) => {
                self.digester.update(piece);
                self.checksums.iter_mut().for_each(|checksums| checksums.update(piece));
            }
            None => {
                let checksum = self.checksums.take().map(Checksums::verify).transpose()?;
                self.checksum = checksum.unwrap_or_default();
                self.end = Some(mem::take(&mut self.digester).finish().content());
            }
        }
        Ok(piece)
    }

    /// Takes whatever is left, and describes the whole.
    pub(crate) async fn finish(&mut self) -> S3Result<Content> {
        loop {
            match self.end {
                Some(content) => return Ok(content),
                None => drop(self.next().await?),
            }
        }
    }

    pub(crate) fn reader(&mut self) -> impl AsyncRead + Send + Unpin + '_ {
        let pieces = stream::try_unfold(self, |intake| async move {
            match intake.next().await {
                Ok(piece) => Ok(piece.map(|piece| (piece, intake))),
                Err(error) => Err(io::Error::other(intake.failure.insert(error).to_string())),
            }
        });
        StreamReader::new(pieces.boxed())
    }
}
