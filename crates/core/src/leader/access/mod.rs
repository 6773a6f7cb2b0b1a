//! What a scoped token may do. The cluster's token may do anything, and only manages the others
//! here.

pub(super) mod clearance;
pub(super) mod scoped;
pub(super) mod scoped_jobs;
pub(super) mod scoped_listing;
pub(super) mod tokens;
