//! How every benchmark of the main job begins: its flags choose a workload, which runs with no
//! store. That run is the reference for all outputs, and the cluster's settings follow from it.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use regrow::local::Options;
use regrow_core::ByteCount;

use crate::{
    machine::{self, Scratch},
    no_store::{self, Medium},
    ratios::Ratios,
    report,
    workload::{self, Plan, Shape, Workload},
};

pub(crate) const RACKS_MAX: usize = 8;

/// The flags that those benchmarks share.
#[derive(clap::Args)]
pub(crate) struct Flags {
    /// Repeat a workload and its data [default: a fresh one]
    #[arg(long, default_value_t = workload::fresh_seed(), hide_default_value = true)]
    pub(crate) seed: u64,
    /// Shorten the runs, for development [default: in proportion to the slots]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: Option<u16>,
    /// How many single-slot workers [default: one for each core]
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
    slots: Option<u16>,
    /// What the median task writes [default: 10MiB]
    #[arg(long, value_name = "SIZE")]
    task_size: Option<ByteCount>,
    /// Jobs that have not ended this long into a run have failed
    #[arg(long, default_value = "15m", value_parser = humantime::parse_duration)]
    pub(crate) deadline: Duration,
    /// Trace regrow's clusters, and keep their folders in this one
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,
}

impl Flags {
    /// A machine with fewer cores than `least` still gets that many.
    pub(crate) fn slots(&self, least: usize) -> usize {
        self.slots.map_or(machine::cores().max(least), usize::from)
    }

    /// The benchmark's `full` size, but for what the flags change.
    pub(crate) fn shape(&self, full: Shape) -> Shape {
        let jobs = self.jobs.map_or(full.jobs, usize::from);
        Shape { jobs, task_size: self.task_size.unwrap_or(full.task_size) }
    }

    pub(crate) fn folder_to_keep(&self, run: &str) -> Option<PathBuf> {
        self.keep.as_ref().map(|folder| folder.join(run))
    }

    /// The first line of a benchmark's output, which says how to repeat it.
    pub(crate) fn introduce(&self, benchmark: &str, slots: usize) -> Result<()> {
        let (seed, cores) = (self.seed, machine::cores());
        println!("{benchmark}, with --seed {seed}, on {slots} slots and {cores} cores");
        machine::warn_if_busy()
    }
}

/// A workload that has run with no store, and the cluster that it is to run on.
pub(crate) struct Setup {
    pub(crate) plan: Plan,
    pub(crate) reference: no_store::Run,
    pub(crate) options: Options,
    _inputs: Scratch,
}

impl Setup {
    pub(crate) async fn measure(
        workload: Workload,
        slots: usize,
        deadline: Duration,
    ) -> Result<Self> {
        let (plan, _inputs) = Plan::prepare(workload, slots, deadline).await?;
        report::announce("no store, huge pages");
        let reference = no_store::run(&plan, Medium::HugeTmpfs).await?;
        let options = cluster_options(&plan.workload, slots, Ratios::of(&reference));
        Ok(Self { plan, reference, options, _inputs })
    }

    pub(crate) fn print_workload(&self) -> Result<()> {
        let ratios = Ratios::of(&self.reference);
        report::print_workload(&self.plan, &self.reference, ratios, &self.options)
    }
}

/// One single-slot worker for each slot, at Marlow's ratios.
pub(crate) fn cluster_options(workload: &Workload, slots: usize, ratios: Ratios) -> Options {
    let mut memory = ratios.memory().scaled(1.0 / slots as f64);
    // A run of a few jobs leaves slots idle, and so derives less memory than its tasks need.
    let least = workload.largest_task().scaled(2.0).max(ByteCount::mib(64));
    if memory < least {
        println!("NOT AT MARLOW'S RATIOS: {memory} a worker is too little, so each has {least}");
        memory = least;
    }
    Options {
        racks: slots.min(RACKS_MAX) as u32,
        coordinators: 3,
        slots: 1,
        memory,
        durable_rate: ratios.durable_rate(),
        budget: ratios.budget(),
        ..Options::with_workers(slots as u32)
    }
}
