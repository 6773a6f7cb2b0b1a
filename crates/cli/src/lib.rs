//! What the `regrow` binary shares with tests and benchmarks: the launcher of local clusters.

pub mod local;
