//! `soak`: an hour of the main job on one cluster, with failures, to see whether anything grows.
//!
//! `load` keeps the cluster busy and deletes what is old, `failures` hurts it, `gauges` measures it,
//! and `verdict` says of each gauge whether it levelled off.

mod failures;
mod gauges;
mod load;
mod plot;
mod verdict;

use std::{
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use regrow::local::Options;

use self::{
    failures::{Failures, Spared},
    gauges::{Gauges, Sample},
    load::{Load, Tally},
};
use crate::{
    cluster::Testbed,
    report,
    setup::{Flags, RACKS_MAX, Setup},
    workload::{Plan, Shape, Workload},
};

/// All other times are shares of the run's, so that a short run has the shape of a long one.
const SAMPLES: u32 = 720;
const SAMPLE_PERIOD_MIN: Duration = Duration::from_millis(250);
const RESULT_LIVES: u32 = 20;
/// For the collector. In a full run this is more than an idle stage or a suspected orphan stays.
const SETTLING_TIMES: u32 = 120;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    flags: Flags,
    /// How long new jobs keep coming
    #[arg(long, default_value = "1h", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The mean time from one failure to the next
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    failure_period: Duration,
    /// How many different workloads take turns
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    workloads: u64,
    /// Do not fail if something grows. A short run ends before most things can level off
    #[arg(long)]
    allow_growth: bool,
    /// Where to write soak.svg and soak.csv
    #[arg(long, default_value = "target/soak", value_name = "FOLDER")]
    out: PathBuf,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { flags, duration, failure_period, out, .. } = &arguments;
    let slots = flags.slots(4);
    flags.introduce("soak", slots)?;
    fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
    let pool = measure_pool(&arguments, slots).await?;
    let testbed = start_cluster(&pool, flags).await?;

    report::announce("regrow, with failures");
    let spared = Spared::choose(&testbed.cluster)?;
    let (start, tally) = (Instant::now(), Tally::default());
    let gauges = Gauges { testbed: &testbed, spared: &spared, tally: &tally, start };
    let load =
        Load { testbed: &testbed, pool: &pool, tally: &tally, life: *duration / RESULT_LIVES };
    let failures = Failures { cluster: &testbed.cluster, spared: &spared, start };
    let (_, struck, samples) = tokio::try_join!(
        load.run(start + *duration),
        failures.run(flags.seed, *duration, *failure_period),
        gauges.watch(*duration, (*duration / SAMPLES).max(SAMPLE_PERIOD_MIN), out.join("soak.csv")),
    )?;
    tokio::time::sleep(*duration / SETTLING_TIMES).await;
    let remains = gauges.sample(flags.deadline).await;

    plot::draw(&out.join("soak.svg"), &samples, &struck, *duration)?;
    println!("the plot and the samples are in {}", out.display());
    conclude(&arguments, &tally, struck.len(), &samples, &remains)?;
    spared.check(&testbed.cluster)
}

/// Runs each workload with no store.
async fn measure_pool(arguments: &Arguments, slots: usize) -> Result<Vec<Setup>> {
    let Arguments { flags, workloads, .. } = arguments;
    let mut pool = Vec::new();
    for number in 0..*workloads {
        let workload = flags.shape(Shape::for_slots(slots)).draw(flags.seed.wrapping_add(number));
        pool.push(Setup::measure(workload, slots, flags.deadline).await?);
    }
    pool[0].print_workload()?;
    Ok(pool)
}

/// An empty cluster at the first workload's ratios, with memory enough for any of them.
async fn start_cluster(pool: &[Setup], flags: &Flags) -> Result<Testbed> {
    let Setup { plan, options, .. } = &pool[0];
    let options = Options {
        memory: pool.iter().map(|setup| setup.options.memory).max().unwrap_or(options.memory),
        // So that losing a rack is more than losing a worker.
        racks: (plan.slots / 2).clamp(2, RACKS_MAX) as u32,
        ..options.clone()
    };
    println!("in this run: {} racks, and {} for each worker", options.racks, options.memory);
    let empty = Plan { workload: Workload::default(), ..plan.clone() };
    Testbed::start(&empty, &options, flags.folder_to_keep("soak")).await
}

/// Prints the table and the line of JSON. A wrong or missing result is an error, and so is growth.
fn conclude(
    arguments: &Arguments,
    tally: &Tally,
    failures: usize,
    samples: &[Sample],
    remains: &Sample,
) -> Result<()> {
    let trends = verdict::judge(samples, arguments.duration);
    verdict::print(&trends, remains);
    let (wrong_outputs, failed_jobs) = (tally.wrong_outputs.get(), tally.failed_jobs.get());
    let growing = verdict::growing(&trends);
    let line = serde_json::json!({
        "seed": arguments.flags.seed,
        "slots": arguments.flags.slots(4),
        "duration_s": arguments.duration.as_secs(),
        "failures": failures,
        "jobs": tally.jobs.get(),
        "reads_verified": tally.reads_verified.get(),
        "wrong_outputs": wrong_outputs,
        "failed_jobs": failed_jobs,
        "growing": growing,
        "third_quarter_last_quarter_remains": verdict::json(&trends, remains),
    });
    println!("{line}");
    ensure!(wrong_outputs + failed_jobs == 0, "there were wrong outputs or failed jobs");
    ensure!(
        growing.is_empty() || arguments.allow_growth,
        "these did not level off: {}. If the run is too short for that, pass --allow-growth",
        growing.join(", ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::Command;

    #[test]
    fn growth_fails_a_run_unless_it_is_allowed() {
        let passes = |command: &str, value_at_minute: fn(u32) -> f64| {
            let Command::Soak(arguments) = Command::parse_from(command.split(' ')) else {
                panic!("`{command}` is no soak");
            };
            let sample = |minute| Sample {
                at: Duration::from_secs(60) * minute,
                values: gauges::all()
                    .map(|(group, gauge)| ((group.key, gauge), value_at_minute(minute)))
                    .collect(),
            };
            let samples: Vec<_> = (0..60).map(sample).collect();
            conclude(&arguments, &Tally::default(), 0, &samples, &samples[0]).is_ok()
        };
        assert!(passes("bench soak", |_| 50.0));
        assert!(!passes("bench soak", f64::from));
        assert!(passes("bench soak --allow-growth", f64::from));
    }
}
