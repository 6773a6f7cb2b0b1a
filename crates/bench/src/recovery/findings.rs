//! What the auditor and the readers found in each run, as a table and a line of JSON.

use std::time::Duration;

use anyhow::{Result, ensure};
use comfy_table::CellAlignment;
use regrow::local::Options;

use super::{Run, losses};
use crate::{
    audit::{Exposures, Reruns},
    no_store,
    outcome::percentile,
    report::{self, rounded},
    workload::Workload,
};

pub(super) struct Findings {
    run: Run,
    failures: usize,
    /// Tasks a second, as a share of the no-store run's.
    share: f64,
    checkpointed_share: f64,
    exposures: Exposures,
    reruns: Reruns,
    /// The slowest of the run's.
    detection: Option<Duration>,
    waits: Vec<Duration>,
    /// Kept outputs that are missing or have other bytes than with no store, and failed reads.
    lost_files: usize,
    failed_jobs: usize,
}

impl Findings {
    pub(super) fn of(
        run: Run,
        made: losses::Run,
        workload: &Workload,
        options: &Options,
        reference: &no_store::Run,
    ) -> Result<Self> {
        let losses::Run { outcome, totals, trace, failures, waits, failed_reads } = made;
        let verdict = outcome.check(workload, &reference.outcome);
        let rate = |tasks: usize, time: Duration| tasks as f64 / time.as_secs_f64();
        let settings = options.settings();
        Ok(Self {
            run,
            failures: failures.len(),
            share: rate(totals.tasks_saved as usize, outcome.elapsed)
                / rate(reference.tasks.len(), reference.outcome.elapsed),
            checkpointed_share: totals.bytes_checkpointed.0 as f64 / totals.bytes_saved.0 as f64,
            exposures: Exposures::audit(&trace, settings.budget, settings.budget_slots)?,
            reruns: Reruns::audit(&trace, &failures)?,
            detection: failures.iter().filter_map(|failure| failure.detection_time(&trace)).max(),
            waits,
            lost_files: verdict.wrong_outputs + failed_reads,
            failed_jobs: verdict.failed_jobs,
        })
    }

    fn wait_over(&self, budget: Duration, share: f64) -> Option<f64> {
        let wait = percentile(self.waits.iter().copied(), share);
        (!self.waits.is_empty()).then(|| rounded(wait.div_duration_f64(budget)))
    }

    fn detection_s(&self) -> Option<f64> {
        self.detection.map(|time| rounded(time.as_secs_f64()))
    }
}

/// The first read is that of the `rack` run, and includes detection. The reruns are the worst
/// run's, and the counts are over all runs. A run that was not made gives `null`.
pub(super) fn conclude(findings: &[Findings], seed: u64, budget: Duration) -> Result<()> {
    print(findings, budget);
    let of = |run| findings.iter().find(|it| it.run == run);
    let p99 = |run| of(run)?.wait_over(budget, 0.99);
    let total = |count: fn(&Findings) -> usize| findings.iter().map(count).sum::<usize>();
    let violations = total(|it| it.exposures.violations);
    let (lost_files, failed_jobs) = (total(|it| it.lost_files), total(|it| it.failed_jobs));
    let reruns = findings.iter().map(|it| it.reruns.over_minimum()).reduce(f64::max);
    let kills = findings.iter().filter(|it| it.run != Run::Silent);
    let reruns_after_kills = kills.map(|it| it.reruns.over_minimum()).reduce(f64::max);
    let one_slot_cost = of(Run::Rack).zip(of(Run::OneSlot)).map(|(all, one)| all.share / one.share);
    let line = serde_json::json!({
        "seed": seed,
        "budget_s": rounded(budget.as_secs_f64()),
        "budget_violations": violations,
        "lost_files": lost_files,
        "failed_jobs": failed_jobs,
        "first_read_p99_over_budget": p99(Run::Rack),
        "detection_s": of(Run::Rack).and_then(Findings::detection_s),
        "rerun_over_minimum": reruns.map(rounded),
        "killed_rerun_over_minimum": reruns_after_kills.map(rounded),
        "silent_first_read_p99_over_budget": p99(Run::Silent),
        "silent_detection_s": of(Run::Silent).and_then(Findings::detection_s),
        "all_first_read_p99_over_budget": p99(Run::All),
        "one_slot_first_read_p99_over_budget": p99(Run::OneSlot),
        "one_slot_slowdown": one_slot_cost.map(rounded),
    });
    println!("{line}");
    ensure!(violations + lost_files + failed_jobs == 0, "a promise was broken");
    for Findings { run, exposures, .. } in findings {
        ensure!(
            exposures.files > 0,
            "the traces of the run `{}` show no file to audit",
            run.name()
        );
    }
    Ok(())
}

fn print(findings: &[Findings], budget: Duration) {
    let row = |name: &str, figure: &dyn Fn(&Findings) -> String| {
        [name.to_owned()].into_iter().chain(findings.iter().map(figure)).collect()
    };
    let count = |name, count: fn(&Findings) -> usize| row(name, &|it| count(it).to_string());
    let ratio = |name, ratio: &dyn Fn(&Findings) -> Option<f64>| {
        row(name, &|it| ratio(it).map_or("-".to_owned(), |ratio| format!("{ratio:.3}")))
    };
    let rows = vec![
        count("failures", |it| it.failures),
        ratio("share of no store", &|it| Some(it.share)),
        ratio("checkpointed / saved", &|it| Some(it.checkpointed_share)),
        count("files audited", |it| it.exposures.files),
        ratio("worst exposure / budget", &|it| Some(it.exposures.worst.div_duration_f64(budget))),
        count("budget violations", |it| it.exposures.violations),
        count("lost files", |it| it.lost_files),
        ratio("detection, s", &Findings::detection_s),
        count("waiting readers", |it| it.waits.len()),
        ratio("first read p50 / budget", &|it| it.wait_over(budget, 0.5)),
        ratio("first read p99 / budget", &|it| it.wait_over(budget, 0.99)),
        count("tasks rerun", |it| it.reruns.made),
        count("tasks that had to be", |it| it.reruns.minimum),
    ];
    let names = findings.iter().map(|it| it.run.name());
    let header: Vec<_> = ["run"].into_iter().chain(names).collect();
    report::print_table(&header, rows, CellAlignment::Right);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_in_which_no_file_was_audited_fails() {
        let audited = |files| Findings {
            run: Run::Rack,
            failures: 1,
            share: 1.0,
            checkpointed_share: 0.0,
            exposures: Exposures { files, worst: Duration::ZERO, violations: 0 },
            reruns: Reruns { made: 0, minimum: 0 },
            detection: None,
            waits: Vec::new(),
            lost_files: 0,
            failed_jobs: 0,
        };
        assert!(conclude(&[audited(1)], 0, Duration::from_secs(1)).is_ok());
        assert!(conclude(&[audited(1), audited(0)], 0, Duration::from_secs(1)).is_err());
    }
}
