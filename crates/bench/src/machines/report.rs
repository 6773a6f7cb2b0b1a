//! Each run beside the reference, with what its machines used, and the line of JSON.

use anyhow::{Result, ensure};
use comfy_table::CellAlignment;
use regrow::local::{Options, Role};
use regrow_core::{ByteCount, ByteRate};
use serde_json::{Map, Value, json};

use super::{Contender, fleet::Load, reference::Reference};
use crate::{
    outcome::Verdict,
    report::{print_table, rounded},
    rivals::Run,
};

pub(super) struct Standings<'a> {
    reference: &'a Reference,
    entries: Vec<Entry>,
}

struct Entry {
    contender: Contender,
    verdict: Verdict,
    jobs_per_hour_read_back: f64,
    loads: Map<String, Value>,
}

impl<'a> Standings<'a> {
    pub(super) fn new(reference: &'a Reference) -> Self {
        Self { reference, entries: Vec::new() }
    }

    pub(super) fn add(&mut self, contender: Contender, run: &Run, loads: &[Load]) {
        let verdict = run.outcome.check(&self.reference.workload, &self.reference.run.outcome);
        println!(
            "{}: {:.0} jobs an hour, in {:.1?}, and {:.1?} to read back. {}",
            contender.key(),
            verdict.jobs_per_hour,
            run.outcome.elapsed,
            run.read_back_time,
            run.limits.as_deref().unwrap_or_default()
        );
        let jobs_per_hour_read_back =
            run.outcome.with_read_back(verdict.jobs_per_hour, run.read_back_time);
        self.entries.push(Entry {
            contender,
            verdict,
            jobs_per_hour_read_back,
            loads: show(loads),
        });
    }

    /// A run that was not made gives `null`.
    pub(super) fn conclude(&self, options: &Options) -> Result<()> {
        let entry = |contender| self.entries.iter().find(|entry| entry.contender == contender);
        let rate = |contender| Some(entry(contender)?.verdict.jobs_per_hour.round());
        let over_two_copies = |figure: fn(&Entry) -> f64| {
            let (own, rival) = (entry(Contender::RackLoss)?, entry(Contender::TwoCopies)?);
            Some(rounded(figure(own) / figure(rival)))
        };
        let Reference { seed, workload, run, .. } = self.reference;
        let no_store = run.outcome.check(workload, &run.outcome).jobs_per_hour;
        let written: ByteCount = run.tasks.iter().map(|task| task.written).sum();
        let verdicts = self.entries.iter().map(|entry| entry.verdict);
        let wrong_outputs: usize = verdicts.clone().map(|it| it.wrong_outputs).sum();
        let failed_jobs: usize = verdicts.map(|it| it.failed_jobs).sum();
        let loads = self.entries.iter().map(|it| (it.contender.key(), it.loads.clone()));
        let line = json!({
            "seed": seed,
            "workers": options.workers,
            "bytes_per_job": written.0 / workload.jobs.len() as u64,
            "durable_rate": options.durable_rate.0,
            "jobs_per_hour": rate(Contender::Regrow),
            "jobs_per_hour_rack_loss": rate(Contender::RackLoss),
            "jobs_per_hour_two_copies": rate(Contender::TwoCopies),
            "jobs_per_hour_no_store_replayed": no_store.round(),
            "over_two_copies": over_two_copies(|entry| entry.verdict.jobs_per_hour),
            "with_read_back": {
                "over_two_copies": over_two_copies(|entry| entry.jobs_per_hour_read_back),
            },
            "loads": loads.collect::<Value>(),
            "wrong_outputs": wrong_outputs,
            "failed_jobs": failed_jobs,
        });
        println!("{line}");
        ensure!(wrong_outputs + failed_jobs == 0, "there were wrong outputs or failed jobs");
        Ok(())
    }
}

/// Prints what the mean machine of each role used, and gives the same for the line of JSON.
fn show(loads: &[Load]) -> Map<String, Value> {
    let (mut rows, mut by_role) = (Vec::new(), Map::new());
    for role in [Role::Worker, Role::Coordinator, Role::Durable] {
        let loads = || loads.iter().filter(|load| load.role == role);
        let count = loads().count();
        if count == 0 {
            continue;
        }
        let mean = |figure: fn(&Load) -> f64| loads().map(figure).sum::<f64>() / count as f64;
        let (cores, busy) = (mean(|it| it.cores as f64), mean(|it| it.cores_busy));
        let (received, sent) = (mean(|it| it.received.0 as f64), mean(|it| it.sent.0 as f64));
        let [received, sent] = [received, sent].map(|rate| ByteRate(rate as u64));
        let cores_busy = format!("{busy:.2} of {cores:.0}");
        let cells = [role.to_string(), cores_busy, received.to_string(), sent.to_string()];
        rows.push(cells.into());
        let figures = json!({"cores_busy": rounded(busy), "received": received.0, "sent": sent.0});
        by_role.insert(role.to_string(), figures);
    }
    print_table(&["mean machine", "cores busy", "received", "sent"], rows, CellAlignment::Right);
    by_role
}
