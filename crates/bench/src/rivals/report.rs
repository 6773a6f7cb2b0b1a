//! Checks each contender's run against the no-store run, and prints them side by side.

use anyhow::{Result, ensure};
use clap::ValueEnum;
use regrow::local::Options;
use regrow_core::ByteCount;
use serde_json::{Map, Value, json};

use super::{Contender, Run};
use crate::{no_store, outcome::Verdict, report::rounded, workload::Workload};

pub(super) struct Standings<'a> {
    workload: &'a Workload,
    reference: &'a no_store::Run,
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

impl Row {
    fn rate(&self) -> f64 {
        self.verdict.jobs_per_hour
    }

    fn rate_read_back(&self) -> f64 {
        self.run.outcome.with_read_back(self.rate(), self.run.read_back_time)
    }
}

impl<'a> Standings<'a> {
    pub(super) fn new(workload: &'a Workload, reference: &'a no_store::Run) -> Self {
        Self { workload, reference, rows: Vec::new(), broken: Vec::new() }
    }

    pub(super) fn add(&mut self, contender: Contender, part: &Workload, run: Result<Run>) {
        let mut run = match run {
            Ok(run) => run,
            Err(error) => {
                eprintln!("{} broke off: {error:#}", contender.key());
                return self.broken.push(format!("{}: {error:#}", contender.key()));
            }
        };
        let bytes =
            |of: &Workload| of.stages().map(|(_, it)| it.size()).sum::<ByteCount>().0 as f64;
        let share_of_bytes = bytes(part) / bytes(self.workload);
        let share_of_jobs = part.jobs.len() as f64 / self.workload.jobs.len() as f64;
        let mut verdict = run.outcome.check(part, &self.reference.outcome);
        verdict.jobs_per_hour *= share_of_bytes / share_of_jobs;
        run.usage.network = run.usage.network.scaled(1.0 / share_of_bytes);
        let row = Row { contender, run, verdict };
        // All the runs take a quarter of an hour, and one that is cut off should leave its figures.
        self.print_rows(std::slice::from_ref(&row));
        self.rows.push(row);
    }

    fn row(&self, contender: Contender) -> Option<&Row> {
        self.rows.iter().find(|row| row.contender == contender)
    }

    fn no_store_rate(&self) -> f64 {
        self.reference.outcome.check(self.workload, &self.reference.outcome).jobs_per_hour
    }

    fn no_store_rate_read_back(&self) -> f64 {
        self.reference.outcome.with_read_back(self.no_store_rate(), self.reference.read_back_time)
    }

    /// Prints the table and the line of JSON, in which a run that was not made gives `null`.
    pub(super) fn conclude(&self, seed: u64, options: &Options) -> Result<()> {
        let Options { workers, racks, memory, durable_rate, .. } = options;
        println!(
            "\n{workers} workers of {memory} in {racks} racks, one lost; durable {durable_rate}; \
             no store {:.1?}",
            self.reference.outcome.elapsed
        );
        self.print_rows(&self.rows);
        println!("+read is the share with the reading back of every kept output on the clock");
        if self.row(Contender::WriteThrough).is_some() {
            println!("write_through's jobs/h and net GB are scaled to all jobs by bytes written");
        }
        let count = |count: fn(&Verdict) -> usize| -> usize {
            self.rows.iter().map(|row| count(&row.verdict)).sum()
        };
        let (wrong_outputs, failed_jobs) =
            (count(|it| it.wrong_outputs), count(|it| it.failed_jobs));
        let mut line = self.figures();
        line.insert("seed".to_owned(), seed.into());
        line.insert("slots".to_owned(), (*workers).into());
        line.insert("wrong_outputs".to_owned(), wrong_outputs.into());
        line.insert("failed_jobs".to_owned(), failed_jobs.into());
        println!("{}", Value::from(line));
        ensure!(self.broken.is_empty(), "{}", self.broken.join("\n"));
        ensure!(wrong_outputs + failed_jobs == 0, "there were wrong outputs or failed jobs");
        Ok(())
    }

    /// Narrow, so that they and the JSON fit in a short tail of the output.
    fn print_rows(&self, rows: &[Row]) {
        let print = |name: &str, cells: [String; 8], cpu: &str| {
            println!("{name:<13}{}  {cpu}", cells.map(|cell| format!("{cell:>8}")).concat());
        };
        let header =
            ["jobs", "seconds", "jobs/h", "share", "+read", "peak GB", "mean GB", "net GB"];
        print("", header.map(String::from), "CPU % user / system / idle");
        let gigabytes = |bytes: ByteCount| format!("{:.1}", bytes.0 as f64 / 1e9);
        for row in rows {
            let Run { outcome, usage, .. } = &row.run;
            let jobs = outcome.job_times.len();
            let cells = [
                format!("{}/{jobs}", jobs - row.verdict.failed_jobs),
                format!("{:.1}", outcome.elapsed.as_secs_f64()),
                format!("{:.0}", row.rate()),
                format!("{:.3}", row.rate() / self.no_store_rate()),
                format!("{:.3}", row.rate_read_back() / self.no_store_rate_read_back()),
                gigabytes(usage.memory_peak),
                gigabytes(usage.memory_mean),
                gigabytes(usage.network),
            ];
            print(row.contender.key(), cells, &outcome.cpu.to_string());
        }
        for Row { contender, run, .. } in rows {
            run.limits.iter().for_each(|limits| println!("{}: {limits}", contender.key()));
        }
    }

    fn figures(&self) -> Map<String, Value> {
        let each = |figure: fn(&Row) -> u64| -> Value {
            let contenders = Contender::value_variants().iter();
            contenders.map(|&it| (it.key(), json!(self.row(it).map(figure)))).collect()
        };
        let figures = [
            ("jobs_per_hour", each(|row| row.rate().round() as u64)),
            ("jobs_per_hour_no_store", json!(self.no_store_rate().round())),
            ("memory_bytes", each(|row| row.run.usage.memory_peak.0)),
            ("network_bytes", each(|row| row.run.usage.network.0)),
            ("with_read_back", self.over_rivals(Row::rate_read_back).collect()),
        ];
        let figures = figures.into_iter().map(|(key, figure)| (key.to_owned(), figure));
        figures.chain(self.over_rivals(Row::rate)).collect()
    }

    fn over_rivals(&self, rate: fn(&Row) -> f64) -> impl Iterator<Item = (String, Value)> {
        let over =
            move |rival| Some(rounded(rate(self.row(Contender::Regrow)?) / rate(self.row(rival)?)));
        let rivals = Contender::value_variants().iter().filter(|&&it| it != Contender::Regrow);
        rivals.map(move |&rival| (format!("over_{}", rival.key()), json!(over(rival))))
    }
}
