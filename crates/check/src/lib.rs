//! Checks the promises in `docs/promises.md` from outside, under load, while nodes fail.
//!
//! [`clients`] put load on a cluster and write a [`history`] of all that they sent and got, and
//! [`verify`] holds that history against the promises. Neither knows who runs the cluster. On one
//! machine, a [`testbed`] runs it and [`faults`] break it.
//!
//! This crate knows the store's documents, its Rust, Python and S3 interfaces, its configuration files
//! and its trace files. It must not know how the store works, except in [`planted`], which checks the
//! checker, and in [`fuzz`], which calls the parsers and the core directly.

pub mod blob;
pub mod clients;
pub mod faults;
pub mod fuzz;
pub mod history;
pub mod plan;
pub mod planted;
pub mod testbed;
pub mod verify;
