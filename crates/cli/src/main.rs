//! The `regrow` binary: every role of a cluster, and the command line of its clients.

mod allocator;
mod commands;
mod slice;

use std::process::ExitCode;

use clap::Parser;

// No runtime is started here: a worker must enter its namespaces while it still has one thread.
fn main() -> ExitCode {
    commands::Line::parse().run()
}
