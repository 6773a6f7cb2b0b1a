//! `pipelines`, the main benchmark: verified jobs an hour, as a share of having no store at all.
//!
//! The no-store run on huge pages comes first. It is the reference for every other run's outputs,
//! and the cluster's settings are derived from it.

use anyhow::{Result, ensure};
use clap::ValueEnum;

use crate::{
    cluster::{self, Fault, HalfTime},
    no_store::{self, Medium},
    report::{self, Results},
    setup::{Flags, Setup},
    workload::Shape,
};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    flags: Flags,
    /// Make only these runs, after the no-store run on huge pages [default: all]
    #[arg(long, value_delimiter = ',', value_name = "RUN")]
    only: Vec<Run>,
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
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let (flags, slots) = (&arguments.flags, arguments.flags.slots(2));
    flags.introduce("pipelines", slots)?;
    let workload = flags.shape(Shape::for_slots(slots)).draw(flags.seed);
    let setup = Setup::measure(workload, slots, flags.deadline).await?;
    setup.print_workload()?;
    let Setup { plan, reference, options, .. } = &setup;
    let mut results = Results::new(&plan.workload, Run::NoStore.title(), reference);

    if arguments.wants(Run::SystemTmpfs) {
        report::announce(Run::SystemTmpfs.title());
        let run = no_store::run(plan, Medium::SystemTmpfs).await?;
        results.add_no_store(Run::SystemTmpfs.title(), &run);
    }
    let mut half_time = HalfTime::HalfOfTasksSaved;
    if arguments.wants(Run::Regrow) {
        report::announce(Run::Regrow.title());
        let keep = flags.folder_to_keep("regrow");
        let run = cluster::run(plan, options, Fault::None, keep).await?;
        half_time = HalfTime::At(run.outcome.elapsed / 2);
        results.add_cluster(Run::Regrow.title(), run);
    }
    if arguments.wants(Run::RackLoss) {
        report::announce(Run::RackLoss.title());
        let keep = flags.folder_to_keep("rack-loss");
        let run = cluster::run(plan, options, Fault::LoseFullestRack(half_time), keep).await?;
        results.add_cluster(Run::RackLoss.title(), run);
    }
    conclude(&results, flags.seed, slots)
}

/// Prints the tables and the line of JSON, in which a run that was not made gives `null`.
fn conclude(results: &Results, seed: u64, slots: usize) -> Result<()> {
    results.print();
    let rate = |run: Run| results.jobs_per_hour(run.title());
    let share = |run, of| Some(rate(run)? / rate(of)?);
    let rate_read_back = |run: Run| results.jobs_per_hour_read_back(run.title());
    let share_read_back = |run, of| Some(rate_read_back(run)? / rate_read_back(of)?);
    let (wrong_outputs, failed_jobs) = (results.wrong_outputs(), results.failed_jobs());
    let line = serde_json::json!({
        "seed": seed,
        "slots": slots,
        "jobs_per_hour": rate(Run::Regrow),
        "jobs_per_hour_rack_loss": rate(Run::RackLoss),
        "jobs_per_hour_no_store": rate(Run::NoStore),
        "jobs_per_hour_system_tmpfs": rate(Run::SystemTmpfs),
        "share": share(Run::Regrow, Run::NoStore),
        "share_rack_loss": share(Run::RackLoss, Run::NoStore),
        "share_of_system_tmpfs": share(Run::Regrow, Run::SystemTmpfs),
        "with_read_back": {
            "share": share_read_back(Run::Regrow, Run::NoStore),
            "share_rack_loss": share_read_back(Run::RackLoss, Run::NoStore),
            "share_of_system_tmpfs": share_read_back(Run::Regrow, Run::SystemTmpfs),
        },
        "wrong_outputs": wrong_outputs,
        "failed_jobs": failed_jobs,
    });
    println!("{line}");
    ensure!(wrong_outputs + failed_jobs == 0, "there were wrong outputs or failed jobs");
    Ok(())
}
