//! The pages of a listing: how long each is, and the token that leads to the next.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use s3s::{S3Result, s3_error};

const SIZE_MAX: i32 = 1000;

/// How many items a page has at most, for a client that `asked` for so many.
pub fn size(asked: Option<i32>) -> i32 {
    asked.unwrap_or(SIZE_MAX).clamp(0, SIZE_MAX)
}

/// A continuation token that holds `key`.
pub fn token_of(key: &str) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(key)
}

/// Undoes [`token_of`].
pub fn key_in(token: &str) -> S3Result<String> {
    let key = BASE64_URL_SAFE_NO_PAD.decode(token).ok().and_then(|key| String::from_utf8(key).ok());
    key.ok_or_else(|| s3_error!(InvalidArgument, "the continuation token is not from a listing"))
}
