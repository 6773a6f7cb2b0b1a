//! Writes that are too many for one entry. They arrive in parts, and are applied with the last.
//!
//! Until then the parts lie in the state itself, under keys that no core sees. So a restart finds
//! them, and a snapshot carries them, exactly as it does the position that counts them.

use std::io;

use rocksdb::{DB, WriteBatch};
use serde::{Deserialize, Serialize};

/// The keys of parts sort before this, and the core's do not.
pub(super) const FIRST_KEY_OF_CORE: &[u8] = &[1];

/// How many parts are waiting for their last.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Parts(u32);

impl Parts {
    pub(super) fn are_waiting(self) -> bool {
        self.0 > 0
    }

    pub(super) fn keep(&mut self, part: &[u8], batch: &mut WriteBatch) {
        batch.put(key(self.0), part);
        self.0 += 1;
    }

    /// The parts that were kept and written to `rocks`, and then `last`.
    pub(super) fn join(self, rocks: &DB, last: &[u8]) -> io::Result<Vec<u8>> {
        let mut whole = Vec::new();
        for number in 0..self.0 {
            let part = rocks.get_pinned(key(number)).map_err(io::Error::other)?;
            let part =
                part.ok_or_else(|| io::Error::other("the state lacks a part of a commit"))?;
            whole.extend_from_slice(&part);
        }
        whole.extend_from_slice(last);
        Ok(whole)
    }

    pub(super) fn clear(&mut self, batch: &mut WriteBatch) {
        (0..std::mem::take(&mut self.0)).for_each(|number| batch.delete(key(number)));
    }
}

fn key(number: u32) -> [u8; 5] {
    let mut key = [0; 5];
    key[1..].copy_from_slice(&number.to_be_bytes());
    key
}
