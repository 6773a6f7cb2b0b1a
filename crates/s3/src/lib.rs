//! What both of regrow's S3 servers, the gateway and the durable service, need of the protocol and
//! s3s leaves to them: S3's limits, checksums, pages, and errors that it has no code for.

mod checksums;
pub mod errors;
pub mod limits;
pub mod pages;

pub use checksums::Checksums;
