//! The model, and every decision: lineage, exposure, cuts, recovery, placement and eviction.
//!
//! [`Event`]s go into a [`Core`] and [`Batch`]es come out. This crate has no I/O, clock, threads or
//! ambient randomness, and knows no wire format, so the coordinator and the simulator drive the
//! very same code.

mod catalog;
mod event;
mod graph;
mod leader;
mod message;
mod model;
pub mod policy;
mod store;

pub use event::{Action, Batch, Event, Fact, RequestId, SessionId};
pub use leader::Core;
pub use message::*;
pub use model::*;
pub use store::{MemoryStore, Store, Write};
