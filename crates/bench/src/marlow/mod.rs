//! `marlow`: Marlow's day (see [`crate::ratios`]) in the simulator, under each checkpoint policy.
//!
//! Slowdown is a job's time from submission to end, over the same job's on the same cluster with no
//! budget and no failure. So it counts the gate, queueing and recovery, but not fetches.

mod plot;

use std::{
    path::PathBuf,
    sync::atomic::{AtomicUsize, Ordering},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use comfy_table::CellAlignment;
use parking_lot::Mutex;
use regrow_core::{ByteCount, policy};
use regrow_sim::{
    PolicyMaker,
    marlow::{Outcome, Scenario},
    policies::{AdaptiveLead, Edge, OldestFirst},
};
use serde_json::json;

use crate::report::{announce, print_table};

/// The shipped policy is first.
const POLICIES: [(&str, PolicyMaker); 4] = [
    ("cheapest cut (shipped)", policy::shipped),
    ("cheapest cut, adaptive lead", || Box::new(AdaptiveLead)),
    ("Edge", || Box::new(Edge)),
    ("oldest first", || Box::new(OldestFirst)),
];

/// How long the variations on the day are. Each has one rush.
const VARIATION_HOURS: u32 = 2;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The seed of the workload
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Run only this case: day, no_loss, plain, stages_60s, equal_sizes, impossible or one_machine
    #[arg(long)]
    only: Option<String>,
    /// Run only this many of the policies, the shipped one first
    #[arg(long, default_value_t = POLICIES.len() as u8, value_parser = clap::value_parser!(u8).range(1..))]
    policies: u8,
    /// The folder to draw marlow.svg in
    #[arg(long, default_value = "target/marlow")]
    plots: PathBuf,
    /// How many simulations run at once
    #[arg(long, default_value_t = thread::available_parallelism().map_or(1, usize::from).min(16))]
    threads: usize,
}

/// One scenario, under the first few policies.
struct Case {
    key: &'static str,
    title: &'static str,
    scenario: Scenario,
    policies: usize,
}

/// What came of one policy in one case.
struct Figures {
    /// In order. That of a job which did not end is infinite.
    slowdowns: Vec<f64>,
    worst_exposure_over_budget: f64,
    bytes_over_optimum: f64,
    held_share: f64,
}

fn cases(seed: u64) -> Vec<Case> {
    let day = Scenario::day(seed);
    let calm = Scenario { rack_loss: None, ..day.clone() };
    let mut plain = Scenario { has_shuffles: false, ..calm.clone() };
    plain.config.uses_spare_bandwidth = false;
    let short = calm.clone().shortened(VARIATION_HOURS);
    let short = Scenario { overtime: Duration::from_secs(12 * 3600), ..short };
    let stages_of =
        |seconds| Scenario { stage_time: Duration::from_secs(seconds), ..short.clone() };
    let equal = Scenario { size_sigma: 0.0, ..short.clone() };
    let case = |key, title, scenario, policies| Case { key, title, scenario, policies };
    vec![
        case("day", "The day, with a rack lost in the first rush", day, 4),
        case("no_loss", "The day, with no failure", calm, 2),
        case("plain", "The day as plain chains, with no spare-bandwidth saves", plain, 2),
        case("stages_60s", "Two hours of 60 s stages", stages_of(60), 2),
        case("equal_sizes", "Two hours of stages of equal size", equal, 2),
        case("impossible", "Two hours of an impossible load: 120 s stages", stages_of(120), 1),
        case("one_machine", "The scale of `pipelines`", Scenario::one_machine(seed), 4),
    ]
}

pub(crate) fn run(arguments: &Arguments) -> Result<()> {
    let mut cases = cases(arguments.seed);
    cases.retain(|case| arguments.only.as_ref().is_none_or(|only| only == case.key));
    ensure!(!cases.is_empty(), "there is no such case; see --help");
    cases.iter_mut().for_each(|case| case.policies = case.policies.min(arguments.policies.into()));
    let mut scenarios = Vec::new();
    for case in &cases {
        scenarios.push(case.scenario.unprotected());
        scenarios.extend(POLICIES[..case.policies].iter().map(|&(_, it)| case.scenario.under(it)));
    }
    announce(&format!("{} simulations, {} at a time", scenarios.len(), arguments.threads));
    let mut outcomes = run_all(&scenarios, arguments.threads).into_iter();

    let mut results = json!({});
    let mut failed_jobs = 0;
    for case in &cases {
        let own: Vec<_> = outcomes.by_ref().take(1 + case.policies).collect();
        let (unprotected, protected) = (&own[0], &own[1..]);
        let figures: Vec<_> =
            protected.iter().map(|it| Figures::of(case, it, unprotected)).collect();
        print_case(case, protected, &figures);
        if case.key == "day" {
            let named: Vec<_> = POLICIES.iter().map(|(name, _)| *name).zip(protected).collect();
            let path = plot::draw(&arguments.plots, &case.scenario, &named)?;
            println!("Exposure, backlog and memory over the day are drawn in {}.", path.display());
        }
        // A job that never ends counts too. However bad a policy is, it may cost only time.
        let times = own.iter().flat_map(|outcome| &outcome.job_times);
        failed_jobs += times.filter(|time| time.is_none()).count();
        let exposure = figures.iter().map(|it| it.worst_exposure_over_budget).fold(0.0, f64::max);
        ensure!(exposure <= 1.0, "exposure reached {exposure} budgets in {}", case.key);
        results[case.key] = figures[0].to_json();
    }
    let headline = json!({
        "worst_exposure_over_budget": results["day"]["worst_exposure_over_budget"],
        "slowdown_p99": results["day"]["slowdown_p99"],
        "slowdown_p99_without_rack_loss": results["no_loss"]["slowdown_p99"],
        "bytes_over_optimum": results["plain"]["bytes_over_optimum"],
        "failed_jobs": failed_jobs,
        "cases": results,
    });
    println!("{headline}");
    ensure!(failed_jobs == 0, "{failed_jobs} simulated jobs failed or did not end");
    Ok(())
}

fn run_all(scenarios: &[Scenario], threads: usize) -> Vec<Outcome> {
    let (next, outcomes) = (AtomicUsize::new(0), Mutex::new(vec![None; scenarios.len()]));
    let run_some = || {
        while let index = next.fetch_add(1, Ordering::Relaxed)
            && let Some(scenario) = scenarios.get(index)
        {
            let outcome = scenario.run();
            outcomes.lock()[index] = Some(outcome);
        }
    };
    thread::scope(|scope| (0..threads.max(1)).for_each(|_| _ = scope.spawn(run_some)));
    outcomes.into_inner().into_iter().flatten().collect()
}

fn print_case(case: &Case, outcomes: &[Outcome], figures: &[Figures]) {
    let (jobs, written) = (outcomes[0].job_times.len(), outcomes[0].totals.bytes_saved);
    println!("\n{}: {jobs} jobs write {}.", case.title, decimal(written));
    let row = |(((name, _), outcome), figures): ((&(&str, _), &Outcome), &Figures)| {
        let queued = outcome.samples.iter().map(|sample| sample.jobs_queued).max();
        vec![
            (*name).to_owned(),
            format!("{:.3}", figures.worst_exposure_over_budget),
            format!("{:.2}", figures.slowdown(0.5)),
            format!("{:.2}", figures.slowdown(0.99)),
            format!("{:.2}", figures.slowdown(1.0)),
            decimal(outcome.history.bytes_written),
            format!("{:.2}", figures.bytes_over_optimum),
            format!("{:.2}%", 100.0 * figures.held_share),
            queued.unwrap_or(0).to_string(),
            outcome.job_times.iter().filter(|time| time.is_none()).count().to_string(),
            outcome.history.rebuilds.len().to_string(),
        ]
    };
    let header = [
        "policy",
        "exposure / budget",
        "slowdown p50",
        "p99",
        "worst",
        "saved",
        "/ optimum",
        "tasks held",
        "most queued",
        "unfinished",
        "reruns",
    ];
    let rows = POLICIES.iter().zip(outcomes).zip(figures).map(row).collect();
    print_table(&header, rows, CellAlignment::Right);
    outcomes[0]
        .warnings
        .iter()
        .for_each(|warning| println!("At its worst, status said: {warning}"));
}

/// In the units of Marlow's figures.
fn decimal(bytes: ByteCount) -> String {
    bytesize::ByteSize(bytes.0).display().si().to_string()
}

impl Figures {
    fn of(case: &Case, outcome: &Outcome, unprotected: &Outcome) -> Self {
        let times = outcome.job_times.iter().zip(&unprotected.job_times);
        let mut slowdowns: Vec<_> = times
            .map(|(time, base)| Some((*time)?.div_duration_f64((*base)?)))
            .map(|it| it.unwrap_or(f64::INFINITY))
            .collect();
        slowdowns.sort_by(f64::total_cmp);
        let exposure = outcome.samples.iter().map(|sample| sample.exposure).max();
        let (history, budget) = (&outcome.history, case.scenario.config.settings.budget);
        Self {
            slowdowns,
            worst_exposure_over_budget: exposure.unwrap_or_default().div_duration_f64(budget),
            bytes_over_optimum: history.bytes_written.0 as f64 / outcome.optimum.0 as f64,
            held_share: history.tasks_held as f64 / history.tasks_saved as f64,
        }
    }

    fn slowdown(&self, quantile: f64) -> f64 {
        let rank = (self.slowdowns.len() as f64 * quantile).ceil() as usize;
        self.slowdowns.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }

    fn to_json(&self) -> serde_json::Value {
        json!({
            "worst_exposure_over_budget": self.worst_exposure_over_budget,
            "slowdown_p50": self.slowdown(0.5),
            "slowdown_p99": self.slowdown(0.99),
            "bytes_over_optimum": self.bytes_over_optimum,
            "held_share": self.held_share,
        })
    }
}
