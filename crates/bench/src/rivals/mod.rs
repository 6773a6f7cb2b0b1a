//! `rivals`: the main job with its rack loss, on regrow and on each other way to survive that.
//!
//! All get the same operators, slots, memory and durable rate, which a no-store run sets, and all
//! lose their fullest rack when half of their tasks are saved. journal/rivals.md says how each was
//! made fast, and where it is given more than regrow.

mod copies;
mod ray;
mod report;

use std::time::Duration;

use anyhow::Result;
use clap::ValueEnum;
use regrow::local::Options;
use regrow_core::ByteCount;

use self::{copies::Protection, report::Standings};
use crate::{
    cluster::{self, Fault, HalfTime},
    machine,
    no_store::{self, Medium},
    outcome::Outcome,
    pipelines::cluster_options,
    ratios::Ratios,
    usage::Usage,
    workload::{self, Input, Plan, Shape, Workload},
};

/// Write-through runs one job in this many. All of them would take it a quarter of an hour.
const JOBS_PER_WRITE_THROUGH_JOB: usize = 8;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Repeat a workload and its data [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Shorten the runs, for development [default: two for each slot]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: Option<u16>,
    /// How many single-slot workers [default: one for each core, at least 4]
    #[arg(long, value_parser = clap::value_parser!(u16).range(4..))]
    slots: Option<u16>,
    /// What the median task writes [default: 10MiB]
    #[arg(long, value_name = "SIZE")]
    task_size: Option<ByteCount>,
    /// Make only these runs, after the no-store run [default: all]
    #[arg(long, value_delimiter = ',', value_name = "RUN")]
    only: Vec<Contender>,
    /// Jobs that have not ended this long into a run have failed
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    deadline: Duration,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Contender {
    Regrow,
    TwoCopies,
    ThreeCopies,
    WriteThrough,
    Ray,
}

/// One contender's run.
struct Run {
    outcome: Outcome,
    usage: Usage,
    /// Shows whether a rival was held back by what it must be: the slots, or else the link.
    limits: Option<String>,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let seed = arguments.seed.unwrap_or_else(workload::fresh_seed);
    let slots = arguments.slots.map_or(machine::cores().max(4), usize::from);
    println!("rivals, with --seed {seed}, on {slots} slots and {} cores", machine::cores());
    machine::warn_if_busy()?;
    let full = Shape::for_slots(slots);
    let jobs = arguments.jobs.map_or(full.jobs, usize::from);
    let workload =
        Shape { jobs, task_size: arguments.task_size.unwrap_or(full.task_size) }.draw(seed);
    let (plan, _inputs) = Plan::prepare(workload, slots, arguments.deadline).await?;

    crate::report::announce("no store");
    let reference = no_store::run(&plan, Medium::HugeTmpfs).await?;
    let ratios = Ratios::of(&reference);
    let options = cluster_options(&plan, ratios);
    crate::report::print_workload(&plan, &reference, ratios, &options)?;

    let mut standings = Standings::new(&plan.workload, reference.outcome);
    for &contender in Contender::value_variants() {
        if arguments.only.is_empty() || arguments.only.contains(&contender) {
            crate::report::announce(contender.key());
            let plan = Plan { workload: contender.part_of(&plan.workload), ..plan.clone() };
            standings.add(contender, &plan.workload, contender.run(&plan, &options).await);
        }
    }
    standings.conclude(seed, &options)
}

impl Contender {
    fn key(self) -> &'static str {
        match self {
            Self::Regrow => "regrow",
            Self::TwoCopies => "two_copies",
            Self::ThreeCopies => "three_copies",
            Self::WriteThrough => "write_through",
            Self::Ray => "ray",
        }
    }

    fn part_of(self, workload: &Workload) -> Workload {
        let mut part = workload.clone();
        if self == Self::WriteThrough {
            // Two jobs have both formats. A job reads only those before it.
            part.jobs.truncate((workload.jobs.len() / JOBS_PER_WRITE_THROUGH_JOB).max(2));
            let last_read = part.stages().map(|(_, stage)| match &stage.input {
                Input::Stored(files) => files.last().copied().max(stage.table()),
                _ => stage.table(),
            });
            part.stored.truncate(last_read.flatten().max().map_or(0, |last| last + 1));
        }
        part
    }

    async fn run(self, plan: &Plan, options: &Options) -> Result<Run> {
        match self {
            Self::Regrow => {
                let fault = Fault::LoseFullestRack(HalfTime::HalfOfTasksSaved);
                let run = cluster::run(plan, options, fault, None).await?;
                Ok(Run { outcome: run.outcome, usage: run.observed.usage, limits: None })
            }
            Self::TwoCopies => copies::run(plan, options, Protection::Copies(2)).await,
            Self::ThreeCopies => copies::run(plan, options, Protection::Copies(3)).await,
            Self::WriteThrough => copies::run(plan, options, Protection::WriteThrough).await,
            Self::Ray => ray::run(plan, options).await,
        }
    }
}
