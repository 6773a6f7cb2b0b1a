//! What an S3 client is told when the cluster says no. Whatever may work later is a 503.

use hyper::StatusCode;
use regrow_core::{Error, ErrorKind};
use regrow_s3::errors::custom;
use s3s::{S3Error, S3ErrorCode};

/// For an error about a file.
pub(crate) fn of_file(error: Error) -> S3Error {
    let code = match error.kind {
        ErrorKind::NotFound => S3ErrorCode::NoSuchKey,
        ErrorKind::Exists => return custom("KeyExists", StatusCode::CONFLICT, error.message),
        ErrorKind::Invalid => S3ErrorCode::InvalidArgument,
        ErrorKind::Unauthorized => S3ErrorCode::AccessDenied,
        ErrorKind::TryAgain | ErrorKind::Failed | ErrorKind::Refused => {
            S3ErrorCode::ServiceUnavailable
        }
    };
    S3Error::with_message(code, error.message)
}

/// For an error about a bucket.
pub(crate) fn of_bucket(error: Error) -> S3Error {
    match error.kind {
        ErrorKind::NotFound => S3Error::with_message(S3ErrorCode::NoSuchBucket, error.message),
        ErrorKind::Exists => S3Error::with_message(S3ErrorCode::BucketNotEmpty, error.message),
        _ => of_file(error),
    }
}
