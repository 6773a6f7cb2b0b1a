//! Workers, and the copies in their memory.

pub(super) mod copies;
pub(super) mod drain;
pub(super) mod eviction;
pub(super) mod file_set;
pub(super) mod inventory;
pub(super) mod roster;
pub(super) mod sessions;
