//! The checksum that follows every message, of control and of data.
//!
//! TCP's own lets some damage through, and whatever parses is believed: a damaged path would name
//! another file, and a damaged index would panic a follower. Refused, a message is only a lost one.

use twox_hash::XxHash3_128;

pub(crate) fn of(message: &[u8]) -> [u8; 16] {
    XxHash3_128::oneshot(message).to_le_bytes()
}

/// The message in `bytes`, if they end with its checksum.
pub(crate) fn verified(bytes: &[u8]) -> Result<&[u8], &'static str> {
    match bytes.split_last_chunk() {
        Some((message, checksum)) if of(message) == *checksum => Ok(message),
        _ => Err("a message was damaged on its way; check the network"),
    }
}
