//! Short stories of one thing going wrong. The oracle checks every promise all through each, so a
//! story asserts only what is particular to it.
//!
//! Unless a story says otherwise there are four workers in two racks, the budget is ten seconds, and
//! a task takes a second and writes a mebibyte.

#![expect(clippy::unwrap_used, reason = "this is a test")]

mod activity;
mod admission;
mod gate;
mod lanes;
mod leader;
mod lifetimes;
mod memory;
mod metadata;
mod names;
mod recipes;
mod recovery;
mod rig;
mod runtimes;
mod silence;
