//! Real worker processes and a real durable service, driven over gRPC by a scripted leader.
#![expect(clippy::unwrap_used, reason = "the rig is test code too")]

mod data;
mod forwarding;
mod leader;
mod memory;
mod rig;
mod session;
mod tasks;
