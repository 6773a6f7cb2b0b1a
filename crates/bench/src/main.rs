//! `regrow-bench`: the benchmarks and the demo, which `./dev` runs.
//!
//! A benchmark draws a [`workload`], hands it to runners ([`no_store`], [`cluster`]) that each give
//! an [`outcome`], checks those against the no-store run's, and prints a [`report`].

mod audit;
mod cluster;
mod demo;
mod io;
mod machine;
mod machines;
mod marlow;
mod metadata;
mod model;
mod mount;
mod no_store;
mod outcome;
mod pipelines;
mod plots;
mod pressure;
mod processes;
mod ratios;
mod recovery;
mod report;
mod rivals;
mod sandbox;
mod scale;
mod setup;
mod soak;
mod tail;
mod usage;
mod workload;

use std::process::ExitCode;

use clap::Parser;

/// Measures regrow on this machine. Run it through `./dev bench NAME` or `./dev demo`.
#[derive(Parser)]
enum Command {
    /// The main job: many pipelines with no store, on regrow, and on regrow losing a rack
    Pipelines(pipelines::Arguments),
    /// The main job losing a rack: regrow against memory copies, write-through and Ray
    Rivals(rivals::Arguments),
    /// The slowest 1% of jobs, as they arrive unevenly and a rack is killed at the peak
    Tail(tail::Arguments),
    /// Writing and reading large files, against no store and Alluxio, and a file that all read
    Io(io::Arguments),
    /// The main job with a machine for each node: how it scales, and against two copies
    #[command(subcommand)]
    Machines(machines::Step),
    /// What the sandbox costs, against the same programs run natively
    Sandbox(sandbox::Arguments),
    /// Lose racks, and all workers, under the main job's load, and audit the budget and the reruns
    Recovery(recovery::Arguments),
    /// More live data than memory, bursts, and a shuffle that does not fit and loses a rack
    Pressure(pressure::Arguments),
    /// A day of 400 workers in the simulator, under each policy for choosing checkpoints
    Marlow(marlow::Arguments),
    /// The main job in the simulator, to compare ways of scheduling it in seconds
    Model(model::Arguments),
    /// The coordinators as they fill with 50 million files: rate, latency, size and failover
    Metadata(metadata::Arguments),
    /// Up to a thousand real nodes, which then lose 12% of their workers and their leader
    Scale(scale::Arguments),
    /// An hour of the main job with failures and deletions, in which nothing may keep growing
    Soak(soak::Arguments),
    /// Draw the plots and tables of docs/performance.md from the results saved beside it
    Plots(plots::Arguments),
    /// Run a 40-stage pipeline, kill a rack in the middle, and check the result
    Demo,
    #[command(name = no_store::SUBCOMMAND, hide = true)]
    NoStoreChild,
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Pipelines(arguments) => machine::until_interrupted(pipelines::run(arguments)),
        Command::Rivals(arguments) => machine::until_interrupted(rivals::run(arguments)),
        Command::Tail(arguments) => machine::until_interrupted(tail::run(arguments)),
        Command::Io(arguments) => io::run(&arguments),
        Command::Machines(step) => machine::until_interrupted(machines::run(step)),
        Command::Sandbox(arguments) => sandbox::run(&arguments),
        Command::Recovery(arguments) => machine::until_interrupted(recovery::run(arguments)),
        Command::Pressure(arguments) => machine::until_interrupted(pressure::run(arguments)),
        Command::Marlow(arguments) => marlow::run(&arguments),
        Command::Model(arguments) => model::run(&arguments),
        Command::Metadata(arguments) => machine::until_interrupted(metadata::run(arguments)),
        Command::Scale(arguments) => machine::until_interrupted(scale::run(arguments)),
        Command::Soak(arguments) => machine::until_interrupted(soak::run(arguments)),
        Command::Plots(arguments) => plots::run(&arguments),
        Command::Demo => machine::until_interrupted(demo::run()),
        Command::NoStoreChild => no_store::serve(),
    };
    if let Err(error) = outcome {
        eprintln!("regrow-bench: {error:#}");
        return ExitCode::FAILURE;
    }
    ExitCode::SUCCESS
}
