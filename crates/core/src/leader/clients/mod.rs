//! What clients ask about paths and bytes. `requests` routes every request, whatever its topic.

pub(super) mod buckets;
pub(super) mod head_starts;
pub(super) mod listing;
pub(super) mod namespace;
pub(super) mod reads;
pub(super) mod requests;
pub(super) mod uploads;
