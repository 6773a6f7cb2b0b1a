//! `pressure`: jobs whose files do not fit in memory, and whether workers stay within theirs.
//!
//! Each scenario first runs with no store and no limit. That gives the right outputs, and the
//! budget and the durable rate at Marlow's ratios.

mod gauge;
mod scenarios;
mod workloads;

use std::{path::PathBuf, time::Duration};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use comfy_table::CellAlignment;
use regrow::local::Options;
use regrow_core::{ByteCount, ByteRate, Totals};

use self::{scenarios::Scenario, workloads::Scale};
use crate::{
    machine,
    no_store::{self, Medium},
    outcome::Verdict,
    ratios::Ratios,
    report,
    setup::RACKS_MAX,
    workload::{self, Plan},
};

/// A worker's files may take this much of its configured memory.
const MEMORY_OVER_LIMIT_MAX: f64 = 1.05;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Repeat the data [default: fresh data]
    #[arg(long)]
    seed: Option<u64>,
    /// How many single-slot workers [default: one for each core, at least 2]
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..))]
    slots: Option<u16>,
    /// Each worker's memory, which the workloads are sized by
    #[arg(long, default_value = "128MiB", value_name = "SIZE")]
    memory: ByteCount,
    /// Shorten the runs, for development [default: 1/17.5 of the write rate, and 1/100 in bursts]
    #[arg(long, value_name = "RATE")]
    durable_rate: Option<ByteRate>,
    /// Run only these scenarios [default: all]
    #[arg(long, value_delimiter = ',', value_name = "SCENARIO")]
    only: Vec<Scenario>,
    /// Jobs that have not ended this long into a run have failed
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    deadline: Duration,
    /// Trace the clusters, and keep their folders in this one
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,
}

struct Findings {
    scenario: Scenario,
    options: Options,
    no_store_time: Duration,
    run: scenarios::Run,
    verdict: Verdict,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let seed = arguments.seed.unwrap_or_else(workload::fresh_seed);
    let workers = arguments.slots.map_or(machine::cores().max(2), usize::from);
    let scale = Scale { seed, workers, memory: arguments.memory };
    machine::warn_if_busy()?;
    let mut findings = Vec::new();
    let wanted = |it: &&Scenario| arguments.only.is_empty() || arguments.only.contains(it);
    for &scenario in Scenario::value_variants().iter().filter(wanted) {
        report::announce(scenario.name());
        findings.push(measure(scenario, scale, &arguments).await?);
    }
    println!("pressure, with --seed {seed}, on {workers} workers of {}", scale.memory);
    print(&findings);

    let total = |count: fn(&Verdict) -> usize| findings.iter().map(|it| count(&it.verdict)).sum();
    let failed_jobs: usize = total(|verdict| verdict.failed_jobs);
    let lost_files: usize = total(|verdict| verdict.wrong_outputs);
    let line = serde_json::json!({
        "seed": seed,
        "failed_jobs": failed_jobs,
        "lost_files": lost_files,
        "peak_memory_over_limit": findings.iter().map(Findings::peak_over_limit).reduce(f64::max),
    });
    println!("{line}");
    ensure!(failed_jobs + lost_files == 0, "there were failed jobs or lost files");
    findings.iter().try_for_each(|it| check_peak(it.scenario, it.peak_over_limit()))
}

fn check_peak(scenario: Scenario, over_limit: f64) -> Result<()> {
    let name = scenario.name();
    ensure!(over_limit > 0.0, "in `{name}` the workers' memory could not be measured");
    ensure!(
        over_limit <= MEMORY_OVER_LIMIT_MAX,
        "in `{name}` a worker used {over_limit:.3} times its memory"
    );
    Ok(())
}

async fn measure(scenario: Scenario, scale: Scale, arguments: &Arguments) -> Result<Findings> {
    let workload = scenario.workload(scale);
    let (plan, _inputs) = Plan::prepare(workload, scale.workers, arguments.deadline).await?;
    let reference = no_store::run(&plan, Medium::HugeTmpfs).await?;
    let ratios = Ratios::of(&reference);
    let options = Options {
        racks: scale.workers.min(RACKS_MAX) as u32,
        slots: 1,
        memory: scale.memory,
        durable_rate: arguments.durable_rate.unwrap_or(scenario.durable_rate(ratios)),
        budget: ratios.budget(),
        ..Options::with_workers(scale.workers as u32)
    };
    let keep = arguments.keep.as_ref().map(|folder| folder.join(scenario.name()));
    let run = scenario.run(&plan, &options, keep).await?;
    let verdict = run.outcome.check(&plan.workload, &reference.outcome);
    Ok(Findings { scenario, options, no_store_time: reference.outcome.elapsed, run, verdict })
}

impl Findings {
    fn peak_over_limit(&self) -> f64 {
        self.run.memory.peak.0 as f64 / self.options.memory.0 as f64
    }
}

fn print(findings: &[Findings]) {
    let row = |name: &str, figure: &dyn Fn(&Findings) -> String| {
        [name.to_owned()].into_iter().chain(findings.iter().map(figure)).collect()
    };
    let time = |name, time: fn(&Findings) -> Duration| {
        row(name, &|it| format!("{:.1} s", time(it).as_secs_f64()))
    };
    let count =
        |name, count: fn(&Totals) -> u64| row(name, &|it| count(&it.run.totals).to_string());
    let rows = vec![
        row("durable rate", &|it| it.options.durable_rate.to_string()),
        time("budget", |it| it.options.budget),
        time("time, no store or limit", |it| it.no_store_time),
        time("time", |it| it.run.outcome.elapsed),
        time("time to read all back", |it| it.run.read_back_time),
        row("bytes saved", &|it| it.run.totals.bytes_saved.to_string()),
        row("bytes checkpointed", &|it| it.run.totals.bytes_checkpointed.to_string()),
        count("tasks saved", |totals| totals.tasks_saved),
        count("tasks rebuilt", |totals| totals.tasks_rebuilt),
        count("attempts outgrown", |totals| totals.attempts_outgrown),
        count("files evicted", |totals| totals.files_evicted),
        count("workers lost", |totals| totals.workers_lost),
        row("memory samples", &|it| it.run.memory.samples.to_string()),
        row("peak memory / limit", &|it| format!("{:.3}", it.peak_over_limit())),
        row("failed jobs", &|it| it.verdict.failed_jobs.to_string()),
        row("lost files", &|it| it.verdict.wrong_outputs.to_string()),
    ];
    let names = findings.iter().map(|it| it.scenario.name());
    let header: Vec<_> = ["scenario"].into_iter().chain(names).collect();
    report::print_table(&header, rows, CellAlignment::Right);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peak_that_is_over_the_limit_or_was_not_measured_fails() {
        let passes = [0.0, 1.05, 1.06].map(|peak| check_peak(Scenario::Live, peak).is_ok());
        assert_eq!(passes, [false, true, false]);
    }
}
