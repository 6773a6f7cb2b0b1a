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
//! - Treat an [`Error`] as the host's failure, to be retried elsewhere, and a [`Status`] as the
//!   task's.
//!
//! # Making tasks repeatable
//! 1. **At start**, call [`probe`] and log each of [`Probe::missing`]. Without
//!    [`Probe::can_run_tasks`], offer no slots. Without [`Probe::can_pin`], leave [`Spec::pins`] at
//!    `None`, report outputs as having no lineage, and refuse rebuilds.
//! 2. **Pin** every run of a recipe that has lineage: `spec.pins = Some(Pins::new(seed))`, with the
//!    task's recorded seed. A rerun must have the same command, environment, [`Spec::runtime`], and
//!    names under `/in`, `/out` and `/program`. Host paths and limits may differ.
//! 3. **Keep the runtime** after a first run. [`Exit::runtime`] is a [`RuntimeUse`]. For each of its
//!    [`opened`](RuntimeUse::opened) files, [`read`](OpenedFile::read) it, hash it and make it durable.
//!    Then store the [`manifest`](RuntimeUse::manifest), in postcard, and record its hash with the
//!    task. `RuntimeUse` and [`OpenedFile`] are both keys for caches, so that the usual task costs one
//!    look-up. If `read` fails, the host changed under the task: run it again.
//! 4. **For a rerun**, fetch the manifest and
//!    [`restore`](RuntimeManifest::restore) it into a new folder on a file system that allows
//!    execution. Set [`Spec::restored_runtime`] to that. Any number of slots can share the folder,
//!    and each keeps a launcher for it, so keep it under the manifest's hash. A rerun's own
//!    `Exit::runtime` is of no use.
//! 5. **Try an untried recipe** after a first run succeeds and before anything is saved: call [`trial`]
//!    with that run's result, and a closure that runs the same spec in emptied folders with the pins
//!    that it is given, and returns its result. A [`Refusal`]'s text is the message for the user.
//!
//! `tests/pinned.rs` and `tests/corpus.rs` do all of this, and `docs/sandbox.md` has the limits.

mod error;
mod launcher;
mod pins;
mod probe;
mod runtime;
mod sandbox;
mod spec;
mod tracer;
mod trial;
mod wire;

pub use error::Error;
pub use pins::{Cause, Pins};
pub use probe::{Feature, Finding, Loss, Probe, probe};
pub use regrow_core::Limits;
pub use runtime::{OpenedFile, RuntimeManifest, RuntimeUse};
pub use sandbox::{Config, Running, Sandbox};
pub use spec::{Exit, INPUTS, Limit, OUTPUTS, PROGRAM, SCRATCH, Spec, Status};
pub use trial::{Refusal, trial};
