//! Runs of one workload, each checked against the first and printed beside it.

use std::time::Duration;

use comfy_table::CellAlignment;
use regrow_core::Totals;

use crate::{
    cluster::{self, Observed},
    no_store,
    outcome::{Outcome, Verdict},
    workload::Workload,
};

pub(crate) struct Results<'a> {
    workload: &'a Workload,
    /// The first is the reference.
    runs: Vec<Checked>,
    clusters: Vec<(&'static str, Observed)>,
}

struct Checked {
    title: &'static str,
    outcome: Outcome,
    verdict: Verdict,
    jobs_per_hour_read_back: f64,
}

impl<'a> Results<'a> {
    pub(crate) fn new(
        workload: &'a Workload,
        title: &'static str,
        reference: &no_store::Run,
    ) -> Self {
        let mut results = Self { workload, runs: Vec::new(), clusters: Vec::new() };
        results.add_no_store(title, reference);
        results
    }

    fn add(&mut self, title: &'static str, outcome: Outcome, read_back_time: Duration) {
        let reference = self.runs.first().map_or(&outcome, |first| &first.outcome);
        let verdict = outcome.check(self.workload, reference);
        eprintln!("{title}: {:.1?}", outcome.elapsed);
        let jobs_per_hour_read_back = outcome.with_read_back(verdict.jobs_per_hour, read_back_time);
        self.runs.push(Checked { title, outcome, verdict, jobs_per_hour_read_back });
    }

    pub(crate) fn add_no_store(&mut self, title: &'static str, run: &no_store::Run) {
        self.add(title, run.outcome.clone(), run.read_back_time);
    }

    pub(crate) fn add_cluster(&mut self, title: &'static str, run: cluster::Run) {
        self.add(title, run.outcome, run.observed.read_back_time);
        self.clusters.push((title, run.observed));
    }

    pub(crate) fn jobs_per_hour(&self, title: &str) -> Option<f64> {
        self.runs.iter().find(|run| run.title == title).map(|run| run.verdict.jobs_per_hour)
    }

    /// With the reading back of every kept output on the clock.
    pub(crate) fn jobs_per_hour_read_back(&self, title: &str) -> Option<f64> {
        self.runs.iter().find(|run| run.title == title).map(|run| run.jobs_per_hour_read_back)
    }

    /// Over all runs.
    pub(crate) fn wrong_outputs(&self) -> usize {
        self.runs.iter().map(|run| run.verdict.wrong_outputs).sum()
    }

    /// Over all runs.
    pub(crate) fn failed_jobs(&self) -> usize {
        self.runs.iter().map(|run| run.verdict.failed_jobs).sum()
    }

    pub(crate) fn print(&self) {
        if !self.clusters.is_empty() {
            self.print_clusters();
        }
        let header = [
            "run",
            "time",
            "jobs an hour",
            "share",
            "with read-back",
            "job p50",
            "job p99",
            "CPU % user / system / idle",
            "wrong",
            "failed",
        ];
        let rows =
            self.runs.iter().map(|Checked { title, outcome, verdict, jobs_per_hour_read_back }| {
                vec![
                    title.to_string(),
                    seconds(Some(outcome.elapsed)),
                    format!("{:.0}", verdict.jobs_per_hour),
                    format!("{:.3}", verdict.jobs_per_hour / self.runs[0].verdict.jobs_per_hour),
                    format!(
                        "{:.3}",
                        jobs_per_hour_read_back / self.runs[0].jobs_per_hour_read_back
                    ),
                    seconds(outcome.job_time_percentile(0.5)),
                    seconds(outcome.job_time_percentile(0.99)),
                    outcome.cpu.to_string(),
                    verdict.wrong_outputs.to_string(),
                    verdict.failed_jobs.to_string(),
                ]
            });
        super::print_table(&header, rows.collect(), CellAlignment::Right);
    }

    fn print_clusters(&self) {
        let row = |name: &str, figure: &dyn Fn(&Observed) -> String| {
            let figures = self.clusters.iter().map(|(_, observed)| figure(observed));
            [name.to_owned()].into_iter().chain(figures).collect()
        };
        let count =
            |name, count: fn(&Totals) -> u64| row(name, &|it| count(&it.totals).to_string());
        let rows = vec![
            count("tasks saved", |totals| totals.tasks_saved),
            count("tasks held at the gate", |totals| totals.tasks_held),
            count("tasks audited", |totals| totals.tasks_audited),
            count("attempts outgrown", |totals| totals.attempts_outgrown),
            row("bytes saved", &|it| it.totals.bytes_saved.to_string()),
            row("bytes checkpointed", &|it| it.totals.bytes_checkpointed.to_string()),
            row("bytes fetched", &|it| it.totals.bytes_fetched.to_string()),
            count("files evicted", |totals| totals.files_evicted),
            row("rack lost", &|it| it.loss.as_ref().map_or("-".to_owned(), ToString::to_string)),
            count("workers lost", |totals| totals.workers_lost),
            count("files lost", |totals| totals.files_lost),
            count("tasks rebuilt", |totals| totals.tasks_rebuilt),
            row("afterwards: time to read back", &|it| seconds(Some(it.read_back_time))),
            row("afterwards: tasks rebuilt", &|it| it.tasks_rebuilt_afterwards.to_string()),
        ];
        let titles = self.clusters.iter().map(|&(title, _)| title);
        let header: Vec<_> = ["cluster"].into_iter().chain(titles).collect();
        super::print_table(&header, rows, CellAlignment::Right);
    }
}

fn seconds(time: Option<Duration>) -> String {
    time.map_or("never".to_owned(), |time| format!("{:.1} s", time.as_secs_f64()))
}
