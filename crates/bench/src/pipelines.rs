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
    /// Make these runs, in this order, after the no-store run on huge pages. End with no-store to
    /// see how far the machine's speed has drifted [default: the other three]
    #[arg(long, value_delimiter = ',', value_name = "RUN")]
    only: Vec<Run>,
    /// Run regrow with TLS on every port
    #[arg(long)]
    tls: bool,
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
    /// By default regrow's two runs change places with the seed, so that neither is always the later.
    fn runs(&self) -> &[Run] {
        match (&self.only[..], self.flags.seed % 2) {
            ([], 0) => &[Run::SystemTmpfs, Run::Regrow, Run::RackLoss],
            ([], _) => &[Run::SystemTmpfs, Run::RackLoss, Run::Regrow],
            (only, _) => only,
        }
    }
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let (flags, slots) = (&arguments.flags, arguments.flags.slots(2));
    flags.introduce("pipelines", slots)?;
    let workload = flags.shape(Shape::for_slots(slots)).draw(flags.seed);
    let mut setup = Setup::measure(workload, slots, flags.deadline).await?;
    setup.options.tls = arguments.tls;
    setup.print_workload()?;
    let Setup { plan, reference, options, .. } = &setup;
    let mut results = Results::new(&plan.workload, Run::NoStore.title(), reference);

    let mut half_time = HalfTime::HalfOfTasksSaved;
    for &run in arguments.runs() {
        report::announce(run.title());
        match run {
            Run::NoStore => {
                results.add_no_store(run.title(), &no_store::run(plan, Medium::HugeTmpfs).await?)
            }
            Run::SystemTmpfs => {
                results.add_no_store(run.title(), &no_store::run(plan, Medium::SystemTmpfs).await?)
            }
            Run::Regrow => {
                let keep = flags.folder_to_keep("regrow");
                let made = cluster::run(plan, options, Fault::None, keep).await?;
                half_time = HalfTime::At(made.outcome.elapsed / 2);
                results.add_cluster(run.title(), made);
            }
            Run::RackLoss => {
                let (fault, keep) =
                    (Fault::LoseFullestRack(half_time), flags.folder_to_keep("rack-loss"));
                results.add_cluster(run.title(), cluster::run(plan, options, fault, keep).await?);
            }
        }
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
