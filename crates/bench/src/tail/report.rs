//! Pools the jobs of many episodes, and prints their percentiles under each fault.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use comfy_table::CellAlignment;
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

use super::{
    Fault, JOBS_WANTED,
    arrivals::LOAD,
    episode::{Episode, Run},
};
use crate::report::{print_table, rounded};

const PERCENTILES: [u8; 8] = [10, 25, 50, 75, 90, 95, 98, 99];
const RESAMPLES: usize = 1000;

/// The least value that this percentage of the values do not exceed.
fn percentile(values: impl Iterator<Item = f64>, percent: u8) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable_by(f64::total_cmp);
    values[(values.len() * usize::from(percent)).div_ceil(100).saturating_sub(1)]
}

fn job_time_s(episodes: &[&Episode], fault: Fault, percent: u8) -> f64 {
    percentile(episodes.iter().flat_map(|episode| episode.job_times_s(fault)), percent)
}

fn p99_over_no_fault(episodes: &[&Episode], fault: Fault) -> f64 {
    job_time_s(episodes, fault, 99) / job_time_s(episodes, Fault::None, 99)
}

/// Where that ratio falls nine times in ten. Whole episodes are drawn, as their jobs wait together.
fn likely_range(episodes: &[&Episode], fault: Fault) -> [f64; 2] {
    let mut random = StdRng::seed_from_u64(0);
    let resample = |_| {
        let drawn = episodes.iter().filter_map(|_| episodes.choose(&mut random).copied());
        p99_over_no_fault(&drawn.collect::<Vec<_>>(), fault)
    };
    let ratios: Vec<_> = (0..RESAMPLES).map(resample).collect();
    [5, 95].map(|percent| percentile(ratios.iter().copied(), percent))
}

/// Each job against itself with no fault. Here long queues cannot hide what a fault cost.
fn p99_slowdown(episodes: &[&Episode], fault: Fault) -> f64 {
    let pairs =
        episodes.iter().flat_map(|it| it.job_times_s(fault).zip(it.job_times_s(Fault::None)));
    percentile(pairs.map(|(with, without)| with / without), 99)
}

fn total(episodes: &[&Episode], fault: Fault, count: fn(&Run) -> usize) -> usize {
    episodes.iter().map(|episode| count(&episode.runs[&fault])).sum()
}

fn jobs_at_peak(episodes: &[&Episode], fault: Fault) -> usize {
    episodes.iter().map(|episode| episode.jobs_at_peak(fault)).sum()
}

/// Prints the table and the line of JSON, in which an infinite figure is `null`.
pub(super) fn conclude(episodes: &[Episode]) -> Result<()> {
    let episodes = &episodes.iter().collect::<Vec<_>>();
    check_poolable(episodes)?;
    let jobs: usize = episodes.iter().map(|episode| episode.arrivals_s.len()).sum();
    print_figures(episodes);
    if jobs < JOBS_WANTED {
        println!("Only {jobs} jobs: the 99th percentile wants {JOBS_WANTED}.");
    }
    let faults = || Fault::value_variants().iter().copied();
    let all = |count| faults().map(|fault| total(episodes, fault, count)).sum::<usize>();
    let (wrong_outputs, failed_jobs) = (all(|run| run.wrong_outputs), all(|run| run.failed_jobs));
    let times = |fault| PERCENTILES.map(|percent| rounded(job_time_s(episodes, fault, percent)));
    let line = json!({
        "episodes": episodes.len(),
        "jobs": jobs,
        "jobs_at_fault": jobs_at_peak(episodes, Fault::Rack),
        "slots": episodes[0].slots,
        "load": LOAD,
        "percentiles": PERCENTILES,
        "job_time_s": faults().map(|fault| (fault.key(), times(fault))).collect::<Value>(),
        "p99_over_no_fault": rounded(p99_over_no_fault(episodes, Fault::Rack)),
        "p99_over_no_fault_leader_too": rounded(p99_over_no_fault(episodes, Fault::RackAndLeader)),
        "p99_slowdown": rounded(p99_slowdown(episodes, Fault::Rack)),
        "p99_slowdown_leader_too": rounded(p99_slowdown(episodes, Fault::RackAndLeader)),
        "wrong_outputs": wrong_outputs,
        "failed_jobs": failed_jobs,
    });
    println!("{line}");
    ensure!(wrong_outputs + failed_jobs == 0, "there were wrong outputs or failed jobs");
    Ok(())
}

fn check_poolable(episodes: &[&Episode]) -> Result<()> {
    ensure!(!episodes.is_empty(), "there are no episodes");
    let mut seeds = BTreeSet::new();
    for Episode { seed, slots, arrivals_s, runs, .. } in episodes {
        ensure!(seeds.insert(seed), "seed {seed} is there twice: give each machine its own seeds");
        ensure!(*slots == episodes[0].slots, "episode {seed} had another number of slots");
        let whole = runs.values().filter(|run| run.ends_s.len() == arrivals_s.len()).count();
        let is_whole = whole == Fault::value_variants().len() && !arrivals_s.is_empty();
        ensure!(is_whole, "episode {seed} lacks a run or a job: remove its line");
    }
    Ok(())
}

fn print_figures(episodes: &[&Episode]) {
    let faults = Fault::value_variants();
    let row = |name: &str, figure: &dyn Fn(Fault) -> String| {
        [name.to_owned()].into_iter().chain(faults.iter().map(|&fault| figure(fault))).collect()
    };
    let time =
        |name, percent| row(name, &|it| format!("{:.1} s", job_time_s(episodes, it, percent)));
    let count = |name, count| row(name, &|fault| total(episodes, fault, count).to_string());
    let rows = vec![
        time("median job", 50),
        time("p90", 90),
        time("p99", 99),
        time("slowest", 100),
        row("p99 over no fault", &|fault| format!("{:.2}", p99_over_no_fault(episodes, fault))),
        row("  nine times in ten", &|fault| format!("{:.2?}", likely_range(episodes, fault))),
        row("p99 of a job over itself", &|fault| format!("{:.2}", p99_slowdown(episodes, fault))),
        row("jobs there at the peak", &|fault| jobs_at_peak(episodes, fault).to_string()),
        count("tasks rebuilt", |run| run.tasks_rebuilt as usize),
        count("failed jobs", |run| run.failed_jobs),
        count("wrong outputs", |run| run.wrong_outputs),
    ];
    let header: Vec<_> = [""].into_iter().chain(faults.iter().map(|it| it.key())).collect();
    print_table(&header, rows, CellAlignment::Right);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Job `n` arrives at second `n` and takes 10 s, but for those that the loss of a rack changes.
    fn episode(seed: u64, changed_ends_s: &[Option<f64>]) -> Episode {
        let arrivals_s: Vec<_> = (0..100).map(f64::from).collect();
        let run = |changed: &[Option<f64>]| {
            let usual = arrivals_s.iter().skip(changed.len()).map(|arrival| Some(arrival + 10.0));
            let ends_s = changed.iter().copied().chain(usual).collect();
            Run { ends_s, failed_jobs: 0, wrong_outputs: 0, tasks_rebuilt: 0 }
        };
        let runs = [
            (Fault::None, run(&[])),
            (Fault::Rack, run(changed_ends_s)),
            (Fault::RackAndLeader, run(&[])),
        ];
        Episode { seed, slots: 2, runs: runs.into(), arrivals_s, peak_s: 50.0 }
    }

    #[test]
    fn jobs_are_pooled_and_timed_from_their_arrival_and_a_failed_one_is_infinite() {
        let (one_failed, two_failed) = (episode(1, &[None, Some(31.0)]), episode(2, &[None, None]));
        assert_eq!(p99_over_no_fault(&[&one_failed], Fault::Rack), 3.0);
        assert_eq!(p99_over_no_fault(&[&one_failed, &two_failed], Fault::Rack), f64::INFINITY);
        assert_eq!(p99_over_no_fault(&[&one_failed, &episode(3, &[])], Fault::Rack), 1.0);
    }

    #[test]
    fn an_episode_cannot_be_counted_twice() {
        assert!(check_poolable(&[&episode(1, &[]), &episode(2, &[])]).is_ok());
        assert!(check_poolable(&[&episode(1, &[]), &episode(1, &[])]).is_err());
    }
}
