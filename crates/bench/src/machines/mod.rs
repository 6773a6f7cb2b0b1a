//! `machines`: the main job with a machine for each node, and two jobs for each worker.
//!
//! Nothing here reaches into another machine. Each node is started by hand, on a [`tether`], from
//! the command that [`layout`] prints for it. docs/performance.md has the steps.

mod fleet;
mod layout;
mod reference;
mod report;
mod tether;

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::ValueEnum;
use regrow::local::Options;

use self::{fleet::Fleet, layout::Layout, reference::Reference, report::Standings};
use crate::{
    cluster::{self, Fault, HalfTime},
    rivals::{self, Protection, Run},
    usage::Meter,
    workload::Plan,
};

#[derive(clap::Subcommand)]
pub(crate) enum Step {
    /// On one machine with cores as fast as the workers': run the workload with no store, and save the results
    Reference(reference::Arguments),
    /// Print the command that each machine is to run
    Commands(Site),
    /// On a machine of its own, once those run: make each run once
    Run(Arguments),
    /// Keep a node running for as long as each run lasts. The printed commands begin with this
    Tether(tether::Arguments),
}

#[derive(clap::Args)]
pub(crate) struct Site {
    /// What `reference` saved
    reference: PathBuf,
    #[command(flatten)]
    layout: Layout,
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    site: Site,
    /// Make these runs, in this order
    #[arg(long, value_delimiter = ',', default_value = "regrow,rack-loss,two-copies")]
    only: Vec<Contender>,
    /// Jobs that have not ended this long into a run have failed
    #[arg(long, default_value = "15m", value_parser = humantime::parse_duration)]
    deadline: Duration,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Contender {
    /// With no fault
    Regrow,
    /// regrow, losing its fullest rack when half of the tasks are saved
    RackLoss,
    /// Two copies in memory, losing a rack in the same way
    TwoCopies,
}

pub(crate) async fn run(step: Step) -> Result<()> {
    match step {
        Step::Reference(arguments) => reference::save(arguments).await,
        Step::Commands(site) => {
            let (_, options) = site.settle()?;
            for (address, command) in site.layout.commands(&options)? {
                println!("{address} {command}");
            }
            Ok(())
        }
        Step::Run(arguments) => measure(arguments).await,
        Step::Tether(arguments) => tether::hold(arguments).await,
    }
}

impl Site {
    fn settle(&self) -> Result<(Reference, Options)> {
        let reference = Reference::read(&self.reference, self.layout.workers())?;
        let options = reference.cluster_options();
        Ok((reference, options))
    }
}

async fn measure(Arguments { site, only, deadline }: Arguments) -> Result<()> {
    let (reference, options) = site.settle()?;
    println!(
        "machines, with --seed {}: {} jobs on {} workers with {} each, a budget of {:.2?}, and \
         durable storage of {}",
        reference.seed,
        reference.workload.jobs.len(),
        options.workers,
        options.memory,
        options.budget,
        options.durable_rate
    );
    let (plan, _inputs) =
        Plan::prepare(reference.workload.clone(), site.layout.workers(), deadline).await?;
    let mut standings = Standings::new(&reference);
    for contender in only {
        crate::report::announce(contender.key());
        let meter = Meter::new()?;
        let testbed = Fleet::gather(&site.layout, &options).await?.load(&plan, &options).await?;
        let run: Run = match contender {
            Contender::Regrow => {
                cluster::run_on(&testbed, &meter, &plan, Fault::None).await?.into()
            }
            Contender::RackLoss => {
                let fault = Fault::LoseFullestRack(HalfTime::HalfOfTasksSaved);
                cluster::run_on(&testbed, &meter, &plan, fault).await?.into()
            }
            Contender::TwoCopies => {
                rivals::run_copies_on(&testbed, &meter, &plan, Protection::Copies(2)).await?
            }
        };
        standings.add(
            contender,
            &run,
            &testbed.cluster.loads(run.end - run.outcome.elapsed, run.end),
        );
        testbed.cluster.disband().await?;
    }
    standings.conclude(&options)
}

impl Contender {
    fn key(self) -> &'static str {
        match self {
            Self::Regrow => "regrow",
            Self::RackLoss => "rack_loss",
            Self::TwoCopies => "two_copies",
        }
    }
}
