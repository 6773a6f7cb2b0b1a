//! S3's names for the store's things: keys for paths, and ETags for digests.

use std::time::UNIX_EPOCH;

use regrow_core::{BucketName, Digest, FilePath, WallTime};
use s3s::{
    S3Result,
    dto::{ETag, Timestamp},
    s3_error,
    validation::NameValidation,
};

use crate::errors;

/// Clients check 32 bare hex digits against the MD5 of the bytes. With this they take the ETag for
/// that of a multipart upload, which is no MD5 in S3 either.
const ETAG_SUFFIX: &str = "-1";

/// What a key stands for.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Target {
    File(FilePath),
    /// The key ends with a slash, and this is the folder without it.
    Marker(FilePath),
}

impl Target {
    pub(crate) fn of(bucket: &str, key: &str) -> S3Result<Self> {
        let bucket = bucket_name(bucket)?;
        let path = |key| format!("/{bucket}/{key}").parse().map_err(errors::of_file);
        match key.strip_suffix('/') {
            Some(folder) => path(folder).map(Self::Marker),
            None => path(key).map(Self::File),
        }
    }
}

/// The path of a key that is to have bytes.
pub(crate) fn file_path(bucket: &str, key: &str) -> S3Result<FilePath> {
    match Target::of(bucket, key)? {
        Target::File(path) => Ok(path),
        Target::Marker(_) => Err(s3_error!(InvalidArgument, "{key} is a folder, and has no bytes")),
    }
}

pub(crate) fn bucket_name(bucket: &str) -> S3Result<BucketName> {
    bucket.parse().map_err(|error| s3_error!(InvalidBucketName, "{error}"))
}

/// Lets in every bucket that the store can have, where S3 wants three or more in lower case.
pub(crate) struct BucketNames;

impl NameValidation for BucketNames {
    fn validate_bucket_name(&self, name: &str) -> bool {
        bucket_name(name).is_ok()
    }
}

pub(crate) fn etag(digest: Digest) -> ETag {
    ETag::Strong(format!("{digest}{ETAG_SUFFIX}"))
}

/// The digest in an ETag, if a gateway made it.
pub(crate) fn digest_in(etag: &ETag) -> Option<Digest> {
    etag.value().strip_suffix(ETAG_SUFFIX)?.parse().ok()
}

/// In whole seconds, so that a listing and a header, which has no more, agree.
pub(crate) fn timestamp(time: WallTime) -> Timestamp {
    (UNIX_EPOCH + std::time::Duration::from_secs(time.since_unix_epoch().as_secs())).into()
}
