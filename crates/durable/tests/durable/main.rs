//! The service and the checkpoints, tested over real sockets and disks.
#![allow(clippy::unwrap_used, reason = "a helper that fails should fail its test")]

mod checkpoints;
mod faults;
mod harness;
mod service;
