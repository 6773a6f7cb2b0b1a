//! Runs each of `pressure`'s workloads on a cluster, with what happens around its jobs.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use regrow::local::Options;
use regrow_core::{ByteRate, Totals};

use super::{
    gauge::{Gauge, Reading},
    workloads::{BURSTS, Scale},
};
use crate::{
    cluster::Testbed,
    machine::CpuTime,
    outcome::{Fingerprint, Outcome},
    ratios::Ratios,
    workload::{Plan, StageIndex, Workload},
};

const BURST_RATE_OVER_DURABLE_RATE: u64 = 100;
const PAUSE_BETWEEN_BURSTS: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub(super) enum Scenario {
    /// Live data of three times memory, while a client maps deleted files
    Live,
    /// Bursts of a hundred times the durable rate
    Bursts,
    /// One shuffle of twice memory, which loses a rack
    Shuffle,
}

pub(super) struct Run {
    pub(super) outcome: Outcome,
    pub(super) read_back_time: Duration,
    /// When the jobs had ended.
    pub(super) totals: Totals,
    pub(super) memory: Reading,
}

type JobTimes = Vec<Option<Duration>>;

impl Scenario {
    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Live => "live",
            Self::Bursts => "bursts",
            Self::Shuffle => "shuffle",
        }
    }

    pub(super) fn workload(self, scale: Scale) -> Workload {
        match self {
            Self::Live => scale.live_data(),
            Self::Bursts => scale.bursts(),
            Self::Shuffle => scale.shuffle(),
        }
    }

    pub(super) fn durable_rate(self, ratios: Ratios) -> ByteRate {
        match self {
            Self::Bursts => ByteRate(ratios.write_rate.0 / BURST_RATE_OVER_DURABLE_RATE),
            Self::Live | Self::Shuffle => ratios.durable_rate(),
        }
    }

    pub(super) async fn run(
        self,
        plan: &Plan,
        options: &Options,
        folder_to_keep: Option<PathBuf>,
    ) -> Result<Run> {
        let testbed = Testbed::start(plan, options, folder_to_keep).await?;
        let gauge = Gauge::start(&testbed.cluster)?;
        let (cpu_before, start) = (CpuTime::since_boot()?, Instant::now());
        let mut outputs = BTreeMap::new();
        let job_times = match self {
            Self::Live => beside_deleted_mappings(&testbed, plan, start, &mut outputs).await?,
            Self::Bursts => in_bursts(&testbed, plan, start).await?,
            Self::Shuffle => losing_a_rack(&testbed, plan, start).await?,
        };
        let (elapsed, cpu) = (start.elapsed(), CpuTime::since_boot()?.since(cpu_before));
        let totals = testbed.status().await?.totals;

        let mut still_named = plan.clone();
        still_named.workload.jobs[0].stages[0].kept &= outputs.is_empty();
        outputs.extend(testbed.read_back(&still_named).await);
        Ok(Run {
            outcome: Outcome { elapsed, cpu, job_times, outputs },
            read_back_time: start.elapsed() - elapsed,
            totals,
            memory: gauge.read(),
        })
    }
}

/// Maps and deletes the first job's outputs, and reads the mappings when all other jobs have ended.
async fn beside_deleted_mappings(
    testbed: &Testbed,
    plan: &Plan,
    start: Instant,
    outputs: &mut BTreeMap<String, Fingerprint>,
) -> Result<JobTimes> {
    let (workload, stage) = (&plan.workload, StageIndex { job: 0, stage: 0 });
    let first = testbed.submit_more(workload, Vec::new(), 1).await?;
    testbed.await_job(first[0], start + plan.deadline).await?;
    let mut mappings = Vec::new();
    for path in (0..workload.stage(stage).tasks()).map(|task| stage.path(task)) {
        let file = testbed.client.open(&path.parse()?).await?;
        let bytes = file.map().await?;
        ensure!(file.is_mapped(), "{path} was copied to the client, not mapped");
        testbed.client.remove(file.path()).await?;
        mappings.push((path, bytes));
    }
    let jobs = testbed.submit_more(workload, first, workload.jobs.len()).await?;
    let job_times = testbed.await_jobs(&jobs, plan, start).await;
    outputs.extend(mappings.into_iter().map(|(path, bytes)| (path, Fingerprint::of(&bytes))));
    Ok(job_times)
}

async fn in_bursts(testbed: &Testbed, plan: &Plan, start: Instant) -> Result<JobTimes> {
    let (mut jobs, mut job_times) = (Vec::new(), Vec::new());
    for burst in 1..=BURSTS {
        let count = plan.workload.jobs.len() * burst / BURSTS;
        jobs = testbed.submit_more(&plan.workload, jobs, count).await?;
        job_times.extend(testbed.await_jobs(&jobs[job_times.len()..], plan, start).await);
        tokio::time::sleep(PAUSE_BETWEEN_BURSTS).await;
    }
    Ok(job_times)
}

/// The rack dies when the shuffle is written and memory is full, and does not come back.
async fn losing_a_rack(testbed: &Testbed, plan: &Plan, start: Instant) -> Result<JobTimes> {
    let jobs = testbed.submit(&plan.workload).await?;
    let mut was_lost = false;
    let loss = async {
        testbed.await_tasks_saved(plan.workload.task_count() * 2 / 3).await?;
        testbed.kill_rack(&testbed.fullest_rack().await?.0).await?;
        was_lost = true;
        std::future::pending().await
    };
    let job_times = tokio::select! {
        job_times = testbed.await_jobs(&jobs, plan, start) => job_times,
        failed = loss => return failed,
    };
    ensure!(was_lost || job_times.contains(&None), "the shuffle ended before its rack was lost");
    Ok(job_times)
}
