//! What the `regrow` binary shares with tests and benchmarks: mainly the launcher of local clusters.

pub mod descriptors;
pub mod local;
