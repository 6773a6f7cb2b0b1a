//! Checks each contender's run against the no-store run, and prints them side by side.

use anyhow::{Result, ensure};
use clap::ValueEnum;
use regrow::local::Options;
use regrow_core::ByteCount;
use serde_json::{Map, Value, json};

use super::{Contender, Run};
use crate::{
    outcome::{Outcome, Verdict},
    workload::Workload,
};

pub(super) struct Standings<'a> {
    workload: &'a Workload,
    reference: Outcome,
    rows: Vec<Row>,
    /// Contenders whose runs broke off. The others' figures are still worth printing.
    broken: Vec<String>,
}

/// Of a run of only some jobs, the rate and the network bytes are scaled to the whole workload by
/// the bytes that the jobs write.
struct Row {
    contender: Contender,
    run: Run,
    verdict: Verdict,
}

impl<'a> Standings<'a> {
    pub(super) fn new(workload: &'a Workload, reference: Outcome) -> Self {
        Self { workload, reference, rows: Vec::new(), broken: Vec::new() }
    }

    pub(super) fn add(&mut self, contender: Contender, part: &Workload, run: Result<Run>) {
        let mut run = match run {
            Ok(run) => run,
            Err(error) => return self.broken.push(format!("{}: {error:#}", contender.key())),
        };
        eprintln!("{}: {:.1?}", contender.key(), run.outcome.elapsed);
        let bytes =
            |of: &Workload| of.stages().map(|(_, it)| it.size()).sum::<ByteCount>().0 as f64;
        let share_of_bytes = bytes(part) / bytes(self.workload);
        let share_of_jobs = part.jobs.len() as f64 / self.workload.jobs.len() as f64;
        let mut verdict = run.outcome.check(part, &self.reference);
        verdict.jobs_per_hour *= share_of_bytes / share_of_jobs;
        run.usage.network = run.usage.network.scaled(1.0 / share_of_bytes);
        self.rows.push(Row { contender, run, verdict });
    }

    fn row(&self, contender: Contender) -> Option<&Row> {
        self.rows.iter().find(|row| row.contender == contender)
    }

    fn no_store_rate(&self) -> f64 {
        self.reference.check(self.workload, &self.reference).jobs_per_hour
    }

    /// Prints the table and the line of JSON, in which a run that was not made gives `null`.
    pub(super) fn conclude(&self, seed: u64, options: &Options) -> Result<()> {
        let Options { workers, racks, memory, durable_rate, .. } = options;
        println!(
            "\n{workers} workers of {memory} in {racks} racks, one lost; durable {durable_rate}; \
             no store {:.1?}",
            self.reference.elapsed
        );
        self.print_table();
        let count = |count: fn(&Verdict) -> usize| -> usize {
            self.rows.iter().map(|row| count(&row.verdict)).sum()
        };
        let (wrong_outputs, failed_jobs) =
            (count(|it| it.wrong_outputs), count(|it| it.failed_jobs));
        let mut line = self.figures();
        line.insert("seed".to_owned(), seed.into());
        line.insert("wrong_outputs".to_owned(), wrong_outputs.into());
        line.insert("failed_jobs".to_owned(), failed_jobs.into());
        println!("{}", Value::from(line));
        ensure!(self.broken.is_empty(), "{}", self.broken.join("\n"));
        ensure!(wrong_outputs + failed_jobs == 0, "there were wrong outputs or failed jobs");
        Ok(())
    }

    /// Narrow, so that it and the JSON fit in a short tail of the output.
    fn print_table(&self) {
        let print = |name: &str, cells: [String; 7], cpu: &str| {
            println!("{name:<13}{}  {cpu}", cells.map(|cell| format!("{cell:>9}")).concat());
        };
        let header = ["jobs", "seconds", "jobs/h", "share", "peak GB", "mean GB", "net GB"];
        print("", header.map(String::from), "CPU % user / system / idle");
        let gigabytes = |bytes: ByteCount| format!("{:.1}", bytes.0 as f64 / 1e9);
        for Row { contender, run: Run { outcome, usage, .. }, verdict } in &self.rows {
            let jobs = outcome.job_times.len();
            let cells = [
                format!("{}/{jobs}", jobs - verdict.failed_jobs),
                format!("{:.1}", outcome.elapsed.as_secs_f64()),
                format!("{:.0}", verdict.jobs_per_hour),
                format!("{:.3}", verdict.jobs_per_hour / self.no_store_rate()),
                gigabytes(usage.memory_peak),
                gigabytes(usage.memory_mean),
                gigabytes(usage.network),
            ];
            print(contender.key(), cells, &outcome.cpu.to_string());
        }
        for Row { contender, run, .. } in &self.rows {
            run.limits.iter().for_each(|limits| println!("{}: {limits}", contender.key()));
        }
        if self.row(Contender::WriteThrough).is_some() {
            println!("write_through's jobs/h and net GB are scaled to all jobs by bytes written");
        }
    }

    fn figures(&self) -> Map<String, Value> {
        let each = |figure: fn(&Row) -> u64| -> Value {
            let contenders = Contender::value_variants().iter();
            contenders.map(|&it| (it.key(), json!(self.row(it).map(figure)))).collect()
        };
        let mut figures = Map::from_iter(
            [
                ("jobs_per_hour", each(|row| row.verdict.jobs_per_hour.round() as u64)),
                ("jobs_per_hour_no_store", json!(self.no_store_rate().round())),
                ("memory_bytes", each(|row| row.run.usage.memory_peak.0)),
                ("network_bytes", each(|row| row.run.usage.network.0)),
            ]
            .map(|(key, figure)| (key.to_owned(), figure)),
        );
        let rate = |contender| Some(self.row(contender)?.verdict.jobs_per_hour);
        for &rival in Contender::value_variants().iter().filter(|&&it| it != Contender::Regrow) {
            let over = rate(Contender::Regrow).zip(rate(rival)).map(|(ours, theirs)| ours / theirs);
            let over = over.map(|over| (over * 1000.0).round() / 1000.0);
            figures.insert(format!("over_{}", rival.key()), json!(over));
        }
        figures
    }
}
