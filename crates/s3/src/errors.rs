//! Errors that S3 has no code for.

use std::io::{self, ErrorKind};

use hyper::StatusCode;
use s3s::{S3Error, S3ErrorCode};

/// One with a code of our own.
pub fn custom(code: &'static str, status: StatusCode, message: String) -> S3Error {
    let mut error = S3Error::with_message(S3ErrorCode::Custom(code.into()), message);
    error.set_status_code(status);
    error
}

/// A 507 with this `advice`, if `error` says that a disk is full.
pub fn if_disk_is_full(error: &io::Error, advice: &str) -> Option<S3Error> {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
        .then(|| custom("InsufficientStorage", StatusCode::INSUFFICIENT_STORAGE, advice.to_owned()))
}
