//! The repeatable launcher: runs one command on given input and output folders, shut off from
//! everything else.
//!
//! Keep one [`Sandbox`] for each slot, on a thread that may block. It starts its launcher by
//! running the current executable again; this crate takes that process over before `main`, so no
//! binary or test has to call anything.
//!
//! ```no_run
//! # use std::time::Duration;
//! # use regrow_sandbox::{Config, Sandbox, Spec};
//! let mut sandbox = Sandbox::start(Config::default())?;
//! let command = ["sort", "-o", "/out/0", "/in/0"];
//! let spec = Spec::new(command, "/memory/slot0/in", "/memory/slot0/out", "/memory/slot0/tmp");
//! let mut running = sandbox.spawn(&spec)?;
//! let exit = loop {
//!     match running.wait_for(Duration::from_millis(5))? {
//!         Some(exit) => break exit,
//!         None => { /* look at the outputs' size; pause, resume or kill */ }
//!     }
//! };
//! assert!(exit.status.is_success(), "the task {}: {}", exit.status, exit.stderr);
//! # Ok::<(), regrow_sandbox::Error>(())
//! ```
//!
//! # What the caller must do
//! - **Use the same folders for every task of a slot**, and empty them between tasks. A folder
//!   that is the same as last time stays mounted, and mounting is the dearest part of a launch.
//! - Trust nothing in the outputs folder: open with `O_NOFOLLOW | O_NONBLOCK`, and check that it
//!   is a plain file. When an [`Exit`] is returned, no process of the task is left.
//! - Never let the file system under the outputs and scratch folders fill up: a task would see
//!   that as an error. Watch them, and pause or kill the task first.
//! - Mount that file system before [`Sandbox::start`]. Later mounts are not seen.

mod error;
mod launcher;
mod pins;
mod sandbox;
mod spec;
mod wire;

pub use error::Error;
pub use pins::{Cause, Pins};
pub use regrow_core::Limits;
pub use sandbox::{Config, Running, Sandbox};
pub use spec::{Exit, INPUTS, Limit, OUTPUTS, PROGRAM, SCRATCH, Spec, Status};
