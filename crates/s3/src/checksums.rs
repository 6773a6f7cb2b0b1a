//! The checksums that a writer sends with a body. Only those that it sends are computed.

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::HeaderMap;
use s3s::{
    S3Result, TrailingHeaders,
    checksum::ChecksumHasher,
    crypto::{Checksum as _, Md5},
    dto::Checksum,
    s3_error,
};

const CRC32: &str = "x-amz-checksum-crc32";
const CRC32C: &str = "x-amz-checksum-crc32c";
const CRC64NVME: &str = "x-amz-checksum-crc64nvme";
const SHA1: &str = "x-amz-checksum-sha1";
const SHA256: &str = "x-amz-checksum-sha256";
const MD5: &str = "content-md5";

/// Computes the checksums of a body as it arrives.
pub struct Checksums {
    hasher: ChecksumHasher,
    md5: Option<Md5>,
    headers: HeaderMap,
    trailers: Option<TrailingHeaders>,
}

impl Checksums {
    /// Those that a request has in its headers, or says that it will have in its trailers.
    pub fn promised_by(headers: HeaderMap, trailers: Option<TrailingHeaders>) -> Self {
        let trailer = headers.get("x-amz-trailer").and_then(|value| value.to_str().ok());
        let promised = |name: &str| {
            headers.contains_key(name) || trailer.is_some_and(|it| it.eq_ignore_ascii_case(name))
        };
        let hasher = ChecksumHasher {
            crc32: promised(CRC32).then(Default::default),
            crc32c: promised(CRC32C).then(Default::default),
            crc64nvme: promised(CRC64NVME).then(Default::default),
            sha1: promised(SHA1).then(Default::default),
            sha256: promised(SHA256).then(Default::default),
        };
        let md5 = promised(MD5).then(Md5::new);
        Self { hasher, md5, headers, trailers }
    }

    /// Takes the next bytes.
    pub fn update(&mut self, bytes: &[u8]) {
        self.hasher.update(bytes);
        if let Some(md5) = &mut self.md5 {
            md5.update(bytes);
        }
    }

    /// Refuses a body that is not the one that was promised.
    pub fn verify(self) -> S3Result<Checksum> {
        let trailers = self.trailers.and_then(|trailers| trailers.take()).unwrap_or_default();
        let found = self.hasher.finalize();
        let md5 = self.md5.map(|md5| BASE64_STANDARD.encode(md5.finalize()));
        for (name, found) in [
            (CRC32, &found.checksum_crc32),
            (CRC32C, &found.checksum_crc32c),
            (CRC64NVME, &found.checksum_crc64nvme),
            (SHA1, &found.checksum_sha1),
            (SHA256, &found.checksum_sha256),
            (MD5, &md5),
        ] {
            let sent = self.headers.get(name).or(trailers.get(name));
            if found.as_ref().is_some_and(|found| sent.is_none_or(|sent| sent != found)) {
                return Err(s3_error!(BadDigest, "the body does not match its {name}: resend it"));
            }
        }
        Ok(found)
    }
}
