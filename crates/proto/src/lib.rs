//! Wire formats: the control service that coordinators offer, and the data protocol of workers.
//!
//! This is the only crate that knows how a message becomes bytes. It makes no decisions.

pub mod admin;
mod checksum;
pub mod codec;
pub mod control;
pub mod data;
pub mod http;
pub mod tls;
mod token;

pub use tls::Tls;
pub use token::{Caller, Token};

/// Sent with every connection. Raise it with any change to a message, here or in the core.
pub const WIRE_VERSION: u32 = 7;

/// Names this machine, so that a client can tell which workers' Unix sockets it may reach.
pub fn host_id() -> String {
    let boot_id = std::fs::read_to_string("/proc/sys/kernel/random/boot_id");
    boot_id.map(|id| id.trim().to_owned()).unwrap_or_default()
}
