//! Answers for operators and tools. Nothing here decides anything.

pub(super) mod activity;
pub(super) mod explain;
pub(super) mod records;
pub(super) mod status;
