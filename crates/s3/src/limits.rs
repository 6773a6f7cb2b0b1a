//! How large a request may be.

use hyper::{HeaderMap, header::CONTENT_LENGTH};
use regrow_core::ByteCount;
use s3s::{S3Result, config::S3Config, dto::PartNumber, s3_error};

/// S3's own limit on one PUT or part.
pub const BODY_MAX: ByteCount = ByteCount::gib(5);
const PARTS_MAX: PartNumber = 10_000;

/// How many bytes a request says that its body has, without the framing of `aws-chunked`.
pub fn declared_length(headers: &HeaderMap) -> Option<ByteCount> {
    let length = headers.get("x-amz-decoded-content-length").or(headers.get(CONTENT_LENGTH))?;
    length.to_str().ok()?.parse().ok().map(ByteCount)
}

/// Refuses a number that no part of an upload can have.
pub fn check_part_number(number: PartNumber) -> S3Result<()> {
    if !(1..=PARTS_MAX).contains(&number) {
        return Err(s3_error!(InvalidArgument, "parts are numbered from 1 to {PARTS_MAX}"));
    }
    Ok(())
}

/// Bounds the bodies that s3s holds in memory. It reads a form before it checks the signature.
pub fn of_held_bodies() -> S3Config {
    let mut limits = S3Config::default();
    limits.xml_max_body_size = 4 << 20;
    limits.post_object_max_file_size = 1 << 20;
    limits.form_max_field_size = 16 << 10;
    limits.form_max_fields_size = 64 << 10;
    limits
}
