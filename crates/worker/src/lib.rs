//! Memory, data transfer, task running and checkpoint upload.
//!
//! A worker makes no decisions: the leader tells it what to run, fetch, upload and drop. It only
//! sees to it that no unverified byte is kept and that it stays within its memory.
//!
//! The main thread runs the session and nothing that takes long, so heartbeats are on
//! time however busy the worker is. A few data threads move bytes. Programs are waited for and
//! outputs are digested on threads that exist only while there is such work, and one more thread
//! frees memory.

mod attempt;
mod checkpoint;
mod config;
mod copy_trace;
mod fetch;
mod heartbeats;
mod holdings;
mod memory;
mod metrics;
mod outbox;
mod serve;
mod session;
mod start;
mod storage;
mod worker;

pub use config::Config;
pub use start::run;
