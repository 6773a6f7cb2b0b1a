//! `recovery`: what losing workers costs under the load of `pipelines`, as an [auditor] finds it.
//!
//! Intermediate files have paths here, so that a client can wait for every file that is lost.
//!
//! [auditor]: crate::audit

mod findings;
mod losses;

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::ValueEnum;
use regrow::local::Options;
use regrow_core::ByteCount;

use self::{findings::Findings, losses::Death};
use crate::{
    machine,
    no_store::{self, Medium},
    pipelines::cluster_options,
    ratios::Ratios,
    report,
    workload::{self, Plan, Shape, Workload},
};

/// With `budget_slots` 1 the link sets the pace, so that run has only this share of the jobs.
const JOBS_OVER_ONE_SLOT_JOBS: usize = 4;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Repeat a workload and its data [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Shorten the runs, for development [default: one for each slot, at least 4]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: Option<u16>,
    /// How many single-slot workers [default: one for each core, at least 2]
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
    slots: Option<u16>,
    /// What the median task writes [default: 10MiB]
    #[arg(long, value_name = "SIZE")]
    task_size: Option<ByteCount>,
    /// Make only these runs, after the no-store run [default: all]
    #[arg(long, value_delimiter = ',', value_name = "RUN")]
    only: Vec<Run>,
    /// Jobs that have not ended this long into a run have failed
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    deadline: Duration,
    /// Keep the clusters' folders, with their traces, in this one
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Run {
    /// A rack is killed, several times over
    Rack,
    /// A rack falls silent
    Silent,
    /// All workers are killed
    All,
    /// A rack is killed, with `budget_slots` 1
    OneSlot,
}

impl Run {
    fn name(self) -> &'static str {
        match self {
            Self::Rack => "rack",
            Self::Silent => "silent",
            Self::All => "all",
            Self::OneSlot => "one-slot",
        }
    }

    /// One rack holds too few live files for a 99th percentile, so racks are lost several times.
    fn failures(self) -> (Death, usize) {
        match self {
            Self::Rack => (Death::RackKilled, 8),
            Self::Silent => (Death::RackFrozen, 2),
            Self::All => (Death::AllKilled, 1),
            Self::OneSlot => (Death::RackKilled, 3),
        }
    }
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let seed = arguments.seed.unwrap_or_else(workload::fresh_seed);
    let slots = arguments.slots.map_or(machine::cores().max(2), usize::from);
    println!("recovery, with --seed {seed}, on {slots} slots and {} cores", machine::cores());
    machine::warn_if_busy()?;
    let shape = Shape {
        jobs: arguments.jobs.map_or(slots.max(4), usize::from),
        task_size: arguments.task_size.unwrap_or(Shape::for_slots(slots).task_size),
    };
    let workload = Workload { names_scratch: true, ..shape.draw(seed) };
    let (plan, _inputs) = Plan::prepare(workload, slots, arguments.deadline).await?;

    report::announce("no store");
    let reference = no_store::run(&plan, Medium::HugeTmpfs).await?;
    let ratios = Ratios::of(&reference);
    let options = cluster_options(&plan, ratios);
    report::print_workload(&plan, &reference, ratios, &options)?;

    let mut findings = Vec::new();
    let wanted = |run: &&Run| arguments.only.is_empty() || arguments.only.contains(run);
    for &run in Run::value_variants().iter().filter(wanted) {
        report::announce(run.name());
        let (mut plan, mut options) = (plan.clone(), options.clone());
        if run == Run::OneSlot {
            plan.workload.jobs.truncate(shape.jobs.div_ceil(JOBS_OVER_ONE_SLOT_JOBS));
            options = Options { budget_slots: Some(1), ..options };
        }
        let keep = arguments.keep.as_ref().map(|folder| folder.join(run.name()));
        let made = losses::run(&plan, &options, run.failures(), keep).await?;
        findings.push(Findings::of(run, made, &plan.workload, &options, &reference)?);
    }
    findings::conclude(&findings, seed, options.budget)
}
