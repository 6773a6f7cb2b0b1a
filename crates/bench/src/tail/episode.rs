//! Runs one episode: its workload with no store, and then its arrivals once for each fault.

use std::{
    collections::BTreeMap,
    fmt,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::ValueEnum;
use futures::{StreamExt, stream};
use regrow::local::Role;
use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;

use super::{Fault, arrivals::Arrivals};
use crate::{
    cluster::Testbed,
    machine::CpuTime,
    no_store,
    outcome::Outcome,
    report,
    setup::{Flags, Setup},
    workload::{Plan, Shape},
};

/// All that is saved of an episode. Times are in seconds since its clock started.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Episode {
    pub(super) seed: u64,
    pub(super) slots: usize,
    pub(super) arrivals_s: Vec<f64>,
    pub(super) peak_s: f64,
    pub(super) runs: BTreeMap<Fault, Run>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Run {
    /// For each job. One that failed, or has an output that is not right, has none.
    pub(super) ends_s: Vec<Option<f64>>,
    pub(super) failed_jobs: usize,
    pub(super) wrong_outputs: usize,
    /// Before the last job ended.
    pub(super) tasks_rebuilt: u64,
}

impl Episode {
    pub(super) async fn run(flags: &Flags, shape: Shape, slots: usize, seed: u64) -> Result<Self> {
        let setup = Setup::measure(shape.draw(seed), slots, flags.deadline).await?;
        let arrivals = Arrivals::draw(&work_of_jobs(&setup.reference), seed);
        // Each comes first as often as the others, so that none gains from its place.
        let mut faults = Fault::value_variants().to_vec();
        faults.rotate_left(seed as usize % Fault::value_variants().len());
        let mut runs = BTreeMap::new();
        for fault in faults {
            report::announce(fault.key());
            let keep = flags.folder_to_keep(&format!("{seed}-{}", fault.key()));
            runs.insert(fault, run_with(fault, &setup, &arrivals, keep).await?);
        }
        let arrivals_s = arrivals.times.iter().map(Duration::as_secs_f64).collect();
        Ok(Self { seed, slots, arrivals_s, peak_s: arrivals.peak.as_secs_f64(), runs })
    }

    /// For each job, the seconds from its planned arrival to its end, which may be infinite.
    pub(super) fn job_times_s(&self, fault: Fault) -> impl Iterator<Item = f64> {
        let ends = self.runs[&fault].ends_s.iter().map(|end| end.unwrap_or(f64::INFINITY));
        ends.zip(&self.arrivals_s).map(|(end, arrival)| end - arrival)
    }

    /// How many jobs had arrived and not ended at the peak.
    pub(super) fn jobs_at_peak(&self, fault: Fault) -> usize {
        let jobs = self.arrivals_s.iter().zip(self.job_times_s(fault));
        jobs.filter(|&(&arrival, time)| (arrival..arrival + time).contains(&self.peak_s)).count()
    }
}

impl fmt::Display for Episode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "seed {}, slowest job", self.seed)?;
        self.runs.keys().try_for_each(|&fault| {
            let slowest = self.job_times_s(fault).fold(0.0, f64::max);
            write!(formatter, "  {} {slowest:.1} s", fault.key())
        })
    }
}

/// The time that the no-store run took, shared among its jobs by the time that their tasks took.
fn work_of_jobs(reference: &no_store::Run) -> Vec<Duration> {
    let mut work = vec![Duration::ZERO; reference.outcome.job_times.len()];
    reference.tasks.iter().for_each(|task| work[task.stage.job] += task.time());
    let scale = reference.outcome.elapsed.div_duration_f64(work.iter().sum());
    work.iter().map(|work| work.mul_f64(scale)).collect()
}

async fn run_with(
    fault: Fault,
    Setup { plan, reference, options, .. }: &Setup,
    arrivals: &Arrivals,
    folder_to_keep: Option<PathBuf>,
) -> Result<Run> {
    let testbed = Testbed::start(plan, options, folder_to_keep).await?;
    let (cpu_before, start) = (CpuTime::since_boot()?, Instant::now());
    let (job_times, struck) = tokio::join!(
        await_arrivals(&testbed, plan, &arrivals.times, start),
        strike(fault, &testbed, start + arrivals.peak),
    );
    struck?;
    let (elapsed, cpu) = (start.elapsed(), CpuTime::since_boot()?.since(cpu_before));
    let tasks_rebuilt = testbed.status().await?.totals.tasks_rebuilt;
    let outputs = testbed.read_back(plan).await;
    let outcome = Outcome { elapsed, cpu, job_times, outputs };

    let verdict = outcome.check(&plan.workload, &reference.outcome);
    let ends = outcome.verified_job_times(&plan.workload, &reference.outcome);
    Ok(Run {
        ends_s: ends.iter().map(|end| end.map(|end| end.as_secs_f64())).collect(),
        failed_jobs: verdict.failed_jobs,
        wrong_outputs: verdict.wrong_outputs,
        tasks_rebuilt,
    })
}

/// Submits each job when it is due, and gives for each how long after `start` it succeeded. A job
/// that is refused fails, and so do all after it, which may need its id.
async fn await_arrivals(
    testbed: &Testbed,
    plan: &Plan,
    arrivals: &[Duration],
    start: Instant,
) -> Vec<Option<Duration>> {
    let submissions = stream::unfold(Vec::new(), async |submitted| {
        let number = submitted.len();
        sleep_until((start + *arrivals.get(number)?).into()).await;
        let submitted = testbed.submit_more(&plan.workload, submitted, number + 1).await;
        let submitted = submitted.inspect_err(|error| eprintln!("{error:#}")).ok()?;
        Some((submitted[number], submitted))
    });
    let ends = submissions.map(async |job| testbed.await_jobs(&[job], plan, start).await);
    let mut ends = ends.buffered(arrivals.len()).concat().await;
    ends.resize(arrivals.len(), None);
    ends
}

async fn strike(fault: Fault, testbed: &Testbed, moment: Instant) -> Result<()> {
    if fault == Fault::None {
        return Ok(());
    }
    sleep_until(moment.into()).await;
    let (rack, _) = testbed.fullest_rack().await?;
    let cluster = testbed.cluster.clone();
    let kill = move || {
        let mut victims = cluster.rack(&rack);
        victims.retain(|node| node.role == Role::Worker);
        if fault == Fault::RackAndLeader {
            victims.push(cluster.leader()?.context("no coordinator led at the peak")?);
        }
        cluster.kill(&victims)
    };
    tokio::task::spawn_blocking(kill).await?
}
