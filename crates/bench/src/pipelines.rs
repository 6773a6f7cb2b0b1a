//! `pipelines`, the main benchmark: verified jobs an hour, as a share of having no store at all.
//!
//! The no-store run on huge pages comes first. It is the reference for every other run's outputs,
//! and the cluster's settings are derived from it.

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use regrow::local::Options;
use regrow_core::ByteCount;

use crate::{
    cluster::{self, Fault, HalfTime},
    machine,
    no_store::{self, Medium},
    ratios::Ratios,
    report::{self, Results},
    workload::{self, Plan, Shape},
};

pub(crate) const RACKS_MAX: usize = 8;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Repeat a workload and its data [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Shorten the runs, for development [default: two for each slot, at least 4]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: Option<u16>,
    /// How many single-slot workers [default: one for each core, at least 2]
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
    slots: Option<u16>,
    /// What the median task writes [default: 10MiB]
    #[arg(long, value_name = "SIZE")]
    task_size: Option<ByteCount>,
    /// Make only these runs, after the no-store run on huge pages [default: all]
    #[arg(long, value_delimiter = ',', value_name = "RUN")]
    only: Vec<Run>,
    /// Jobs that have not ended this long into a run have failed
    #[arg(long, default_value = "15m", value_parser = humantime::parse_duration)]
    deadline: Duration,
    /// Trace the clusters, and keep their folders in this one
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Run {
    NoStore,
    SystemTmpfs,
    Regrow,
    RackLoss,
}

impl Run {
    fn title(self) -> &'static str {
        match self {
            Self::NoStore => "no store, huge pages",
            Self::SystemTmpfs => "no store, system tmpfs",
            Self::Regrow => "regrow",
            Self::RackLoss => "regrow, rack lost",
        }
    }
}

impl Arguments {
    fn wants(&self, run: Run) -> bool {
        self.only.is_empty() || self.only.contains(&run)
    }

    fn folder_to_keep(&self, name: &str) -> Option<PathBuf> {
        self.keep.as_ref().map(|folder| folder.join(name))
    }

    fn shape(&self, slots: usize) -> Shape {
        let full = Shape::for_slots(slots);
        let jobs = self.jobs.map_or(full.jobs, usize::from);
        Shape { jobs, task_size: self.task_size.unwrap_or(full.task_size) }
    }
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let seed = arguments.seed.unwrap_or_else(workload::fresh_seed);
    let slots = arguments.slots.map_or(machine::cores().max(2), usize::from);
    println!("pipelines, with --seed {seed}, on {slots} slots and {} cores", machine::cores());
    machine::warn_if_busy()?;
    let workload = arguments.shape(slots).draw(seed);
    let (plan, _inputs) = Plan::prepare(workload, slots, arguments.deadline).await?;

    report::announce(Run::NoStore.title());
    let reference = no_store::run(&plan, Medium::HugeTmpfs).await?;
    let ratios = Ratios::of(&reference);
    let options = cluster_options(&plan, ratios);
    report::print_workload(&plan, &reference, ratios, &options)?;
    let mut results = Results::new(&plan.workload, Run::NoStore.title(), reference.outcome);

    if arguments.wants(Run::SystemTmpfs) {
        report::announce(Run::SystemTmpfs.title());
        let run = no_store::run(&plan, Medium::SystemTmpfs).await?;
        results.add(Run::SystemTmpfs.title(), run.outcome);
    }
    let mut half_time = HalfTime::HalfOfTasksSaved;
    if arguments.wants(Run::Regrow) {
        report::announce(Run::Regrow.title());
        let keep = arguments.folder_to_keep("regrow");
        let run = cluster::run(&plan, &options, Fault::None, keep).await?;
        half_time = HalfTime::At(run.outcome.elapsed / 2);
        results.add_cluster(Run::Regrow.title(), run);
    }
    if arguments.wants(Run::RackLoss) {
        report::announce(Run::RackLoss.title());
        let keep = arguments.folder_to_keep("rack-loss");
        let run = cluster::run(&plan, &options, Fault::LoseFullestRack(half_time), keep).await?;
        results.add_cluster(Run::RackLoss.title(), run);
    }
    conclude(&results, seed)
}

/// One single-slot worker for each slot, at Marlow's ratios.
pub(crate) fn cluster_options(plan: &Plan, ratios: Ratios) -> Options {
    let mut memory = ratios.memory().scaled(1.0 / plan.slots as f64);
    // A run of a few jobs leaves slots idle, and so derives less memory than its tasks need.
    let least = plan.workload.largest_task().scaled(2.0).max(ByteCount::mib(64));
    if memory < least {
        println!("NOT AT MARLOW'S RATIOS: {memory} a worker is too little, so each has {least}");
        memory = least;
    }
    Options {
        racks: plan.slots.min(RACKS_MAX) as u32,
        coordinators: 3,
        slots: 1,
        memory,
        durable_rate: ratios.durable_rate(),
        budget: ratios.budget(),
        ..Options::with_workers(plan.slots as u32)
    }
}

/// Prints the tables and the line of JSON, in which a run that was not made gives `null`.
fn conclude(results: &Results, seed: u64) -> Result<()> {
    results.print();
    let rate = |run: Run| results.jobs_per_hour(run.title());
    let share = |run, of| Some(rate(run)? / rate(of)?);
    let (wrong_outputs, failed_jobs) = (results.wrong_outputs(), results.failed_jobs());
    let line = serde_json::json!({
        "seed": seed,
        "jobs_per_hour": rate(Run::Regrow),
        "jobs_per_hour_rack_loss": rate(Run::RackLoss),
        "jobs_per_hour_no_store": rate(Run::NoStore),
        "jobs_per_hour_system_tmpfs": rate(Run::SystemTmpfs),
        "share": share(Run::Regrow, Run::NoStore),
        "share_rack_loss": share(Run::RackLoss, Run::NoStore),
        "share_of_system_tmpfs": share(Run::Regrow, Run::SystemTmpfs),
        "wrong_outputs": wrong_outputs,
        "failed_jobs": failed_jobs,
    });
    println!("{line}");
    ensure!(wrong_outputs + failed_jobs == 0, "there were wrong outputs or failed jobs");
    Ok(())
}
