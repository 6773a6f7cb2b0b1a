//! `regrow-check`: the command line of the checks in `docs/promises.md`.

use std::{path::PathBuf, process::ExitCode};

use anyhow::Result;
use clap::Parser;
use regrow_check::{
    clients::{self, Load, Place},
    faults::Run,
    fuzz::Fuzz,
    planted::Planted,
    testbed,
    verify::{self, Verdict},
};

/// Checks regrow's promises from outside. See docs/promises.md.
#[derive(Parser)]
enum Command {
    /// Start a cluster, load it, break it, and check all that its clients saw
    Faults(Run),
    /// Show that the check can fail: run it on copies of the store with one bug planted in each
    Planted(Planted),
    /// Feed hostile input to everything that parses outside bytes
    Fuzz(Fuzz),
    /// Put one client's load on any cluster, and record it in a history
    Record(Load),
    /// Once the faults and the clients have ended: wait for a history's jobs and read all its files
    Settle {
        #[command(flatten)]
        place: Place,
        /// Tells this pass from the history's others
        #[arg(long, default_value = "settle")]
        name: String,
    },
    /// Check a history, and the nodes' trace files if they are in its folder as NAME.trace
    Verify {
        /// The history's folder
        history: PathBuf,
    },
}

fn main() -> Result<ExitCode> {
    let command = Command::parse();
    if matches!(command, Command::Faults(_)) {
        testbed::enter_namespaces()?;
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let has_passed = match command {
        Command::Faults(run) => {
            let outcome = runtime.block_on(run.run())?;
            conclude(&outcome.verdict, &outcome)?
        }
        Command::Planted(planted) => planted.run()?,
        Command::Fuzz(fuzz) => fuzz.run(&runtime)?,
        Command::Record(load) => runtime.block_on(load.run()).map(|()| true)?,
        Command::Settle { place, name } => runtime.block_on(clients::settle(&place, &name))?,
        Command::Verify { history } => {
            let verdict = verify::verify(&history)?;
            conclude(&verdict, &verdict)?
        }
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Prints what broke, the figures as a table, and the same as one line of JSON.
fn conclude(verdict: &Verdict, figures: &impl serde::Serialize) -> Result<bool> {
    verdict.print_violations();
    let figures = serde_json::to_value(figures)?;
    for (name, value) in figures.as_object().into_iter().flatten() {
        println!("{name:<28}{value}");
    }
    println!("{figures}");
    Ok(verdict.violations.is_empty())
}
