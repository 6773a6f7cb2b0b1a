//! The product's own [`regrow_core::Core`] on a simulated cluster, from a seed.
//!
//! A [`World`] is the core with simulated workers, log, network and durable storage, all in virtual
//! time. Whoever drives it plays the clients and causes the faults: [`fuzz`] does so at random, and
//! the tests do so from scripts. Either way an oracle watches every committed batch, and panics as
//! soon as a promise is broken.

mod agenda;
mod durable;
mod faults;
pub mod fuzz;
mod leader;
pub mod marlow;
mod oracle;
pub mod policies;
mod program;
mod script;
mod worker;
mod world;

pub use durable::Health;
pub use oracle::History;
pub use program::{Behaviour, Skew, Work, input, stage};
pub use worker::WorkerId;
pub use world::{Answer, Config, PolicyMaker, World};
