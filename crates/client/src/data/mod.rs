//! The caller's side of the data protocol: pooled connections, and verified transfers with one peer.
//!
//! Nothing here chooses a peer or tries another. An error that is the peer's fault is retryable and
//! names the peer.

mod chunks;
mod connection;
mod mapping;
mod upload;
mod verify;

pub use chunks::{Chunk, Chunks, Offer, Read};
pub use connection::Connections;
pub use upload::Upload;
pub(crate) use verify::verifies_on_all_cores;
