//! `rivals`: the main job with its rack loss, on regrow and on each other way to survive that.
//!
//! All get the same operators, slots, memory and durable rate, which a no-store run sets, and all
//! lose their fullest rack when half of their tasks are saved. journal/rivals.md says how each was
//! made fast, and where it is given more than regrow.

mod copies;
mod ray;
mod report;

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use regrow::local::Options;

pub(crate) use self::copies::{Protection, run_on as run_copies_on};
use self::report::Standings;
use crate::{
    cluster::{self, Fault, HalfTime, Observed},
    outcome::Outcome,
    setup::{Flags, Setup},
    usage::Usage,
    workload::{Input, Plan, Shape, Workload},
};

/// Three copies need three racks after one is lost.
const SLOTS_MIN: usize = 4;
/// Write-through runs one job in this many. All of them would take it a quarter of an hour.
const JOBS_PER_WRITE_THROUGH_JOB: usize = 8;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    flags: Flags,
    /// Make only these runs, after the no-store run [default: all]
    #[arg(long, value_delimiter = ',', value_name = "RUN")]
    only: Vec<Contender>,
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
pub(crate) struct Run {
    pub(crate) end: Instant,
    pub(crate) outcome: Outcome,
    usage: Usage,
    pub(crate) read_back_time: Duration,
    /// Shows whether it was held back by what it must be: the slots, or else the link.
    pub(crate) limits: Option<String>,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let (flags, slots) = (&arguments.flags, arguments.flags.slots(SLOTS_MIN));
    ensure!(slots >= SLOTS_MIN, "the rivals need at least {SLOTS_MIN} slots: raise --slots");
    flags.introduce("rivals", slots)?;
    let workload = flags.shape(Shape::for_slots(slots)).draw(flags.seed);
    let setup = Setup::measure(workload, slots, flags.deadline).await?;
    setup.print_workload()?;
    let Setup { plan, reference, options, .. } = &setup;

    let mut standings = Standings::new(&plan.workload, reference);
    // The closest race is run back to back, and the seed says who goes first.
    let mut contenders = Contender::value_variants().to_vec();
    contenders.swap(0, (flags.seed % 2) as usize);
    for contender in contenders {
        if arguments.only.is_empty() || arguments.only.contains(&contender) {
            crate::report::announce(contender.key());
            let plan = Plan { workload: contender.part_of(&plan.workload), ..plan.clone() };
            standings.add(contender, &plan.workload, contender.run(&plan, options, flags).await);
        }
    }
    standings.conclude(flags.seed, options)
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

    async fn run(self, plan: &Plan, options: &Options, flags: &Flags) -> Result<Run> {
        match self {
            Self::Regrow => {
                let fault = Fault::LoseFullestRack(HalfTime::HalfOfTasksSaved);
                Ok(cluster::run(plan, options, fault, flags.folder_to_keep(self.key()))
                    .await?
                    .into())
            }
            Self::TwoCopies => copies::run(plan, options, Protection::Copies(2)).await,
            Self::ThreeCopies => copies::run(plan, options, Protection::Copies(3)).await,
            Self::WriteThrough => copies::run(plan, options, Protection::WriteThrough).await,
            Self::Ray => ray::run(plan, options).await,
        }
    }
}

impl From<cluster::Run> for Run {
    fn from(cluster::Run { end, outcome, observed }: cluster::Run) -> Self {
        let Observed { totals, usage, read_back_time, tasks_rebuilt_afterwards, .. } = observed;
        let limits = format!(
            "{} tasks held at the gate, {} rebuilt, and {tasks_rebuilt_afterwards} on read-back",
            totals.tasks_held, totals.tasks_rebuilt,
        );
        Self { end, outcome, usage, read_back_time, limits: Some(limits) }
    }
}
