//! The real binary on real clusters. Each test has a cluster of its own.
//!
//! This is one test binary because each would link RocksDB again.

#![expect(clippy::unwrap_used, reason = "a helper that panics fails its test")]

mod bad_input;
mod by_hand;
mod check;
mod corpus;
mod failures;
mod files;
mod full_disk;
mod harness;
mod interface;
mod isolation;
mod jobs;
mod launcher;
mod limits;
mod lineage_only;
mod mistakes;
mod pipeline;
mod quarantine;
mod readme;
mod recipes;
mod reruns;
mod storage;
mod tls;
mod tokens;
mod unpinned;
mod wrong_storage;
