//! The checkpoint format, and the throttled S3 service.
//!
//! [`Checkpoints`] writes and reads checkpoints at any S3 endpoint. [`service`] is the endpoint
//! that comes with regrow. Neither needs the other, and neither decides what is checkpointed.

mod checkpoint;
pub mod service;
mod target;

pub use checkpoint::{
    CheckpointReader, Checkpoints, Compression, FORMAT, MemoryFile, StreamWriter,
};
pub use target::Target;
