//! The `regrow` binary: every role of a cluster, and the command line of its clients.

mod commands;

use std::process::ExitCode;

use clap::Parser;

/// A leader's threads free what the others allocate, which cost the system's allocator 40% of the
/// core's time (journal/metadata-scale.md).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

// No runtime is started here: a worker must enter its namespaces while it still has one thread.
fn main() -> ExitCode {
    commands::Line::parse().run()
}
