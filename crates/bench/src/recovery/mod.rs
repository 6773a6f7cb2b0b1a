//! `recovery`: what losing workers costs under the load of `pipelines`, as an [auditor] finds it.
//!
//! Intermediate files have paths here, so that a client can wait for every file that is lost.
//!
//! [auditor]: crate::audit

mod findings;
mod losses;

use anyhow::Result;
use clap::ValueEnum;
use regrow::local::Options;

use self::{findings::Findings, losses::Death};
use crate::{
    report,
    setup::{Flags, Setup},
    workload::{Shape, Workload},
};

/// With `budget_slots` 1 the link sets the pace, so that run has only this share of the jobs.
const JOBS_OVER_ONE_SLOT_JOBS: usize = 4;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    flags: Flags,
    /// Make only these runs, after the no-store run [default: all]
    #[arg(long, value_delimiter = ',', value_name = "RUN")]
    only: Vec<Run>,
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
    let (flags, slots) = (&arguments.flags, arguments.flags.slots(2));
    flags.introduce("recovery", slots)?;
    let shape = flags.shape(Shape { jobs: slots.max(4), ..Shape::for_slots(slots) });
    let workload = Workload { names_scratch: true, ..shape.draw(flags.seed) };
    let setup = Setup::measure(workload, slots, flags.deadline).await?;
    setup.print_workload()?;
    let Setup { plan, reference, options, .. } = &setup;

    let mut findings = Vec::new();
    let wanted = |run: &&Run| arguments.only.is_empty() || arguments.only.contains(run);
    for &run in Run::value_variants().iter().filter(wanted) {
        report::announce(run.name());
        let (mut plan, mut options) = (plan.clone(), options.clone());
        if run == Run::OneSlot {
            plan.workload.jobs.truncate(shape.jobs.div_ceil(JOBS_OVER_ONE_SLOT_JOBS));
            options = Options { budget_slots: Some(1), ..options };
        }
        let keep = flags.folder_to_keep(run.name());
        let made = losses::run(&plan, &options, run.failures(), keep).await?;
        findings.push(Findings::of(run, made, &plan.workload, &options, reference)?);
    }
    findings::conclude(&findings, flags.seed, options.budget)
}
