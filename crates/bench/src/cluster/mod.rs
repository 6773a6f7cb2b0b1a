//! Runs a workload on a fresh regrow cluster, with or without a fault, and times it.

mod jobs;
mod testbed;

use std::{
    fmt,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use regrow::local::Options;
use regrow_core::{ByteCount, Totals};

pub(crate) use jobs::Translator;
pub(crate) use testbed::{Nodes, Testbed};

use crate::{
    machine::CpuTime,
    outcome::Outcome,
    usage::{Meter, Usage},
    workload::Plan,
};

/// What goes wrong during a run.
#[derive(Clone, Copy)]
pub(crate) enum Fault {
    None,
    /// Kills the workers of the rack with the most memory in use. They do not come back.
    LoseFullestRack(HalfTime),
}

/// The middle of a run.
#[derive(Clone, Copy)]
pub(crate) enum HalfTime {
    /// Half of what the same run took with no fault.
    At(Duration),
    /// For when there has been no such run.
    HalfOfTasksSaved,
}

pub(crate) struct Run {
    pub(crate) end: Instant,
    pub(crate) outcome: Outcome,
    pub(crate) observed: Observed,
}

/// What the cluster did in a run.
pub(crate) struct Observed {
    /// When the clock stopped.
    pub(crate) totals: Totals,
    pub(crate) usage: Usage,
    pub(crate) loss: Option<RackLoss>,
    pub(crate) read_back_time: Duration,
    /// A lost output that no task reads need not be regrown until it is read back.
    pub(crate) tasks_rebuilt_afterwards: u64,
}

pub(crate) struct RackLoss {
    rack: String,
    memory_used: ByteCount,
    at: Duration,
}

impl fmt::Display for RackLoss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} with {}, at {:.1?}", self.rack, self.memory_used, self.at)
    }
}

/// On a cluster on this machine.
pub(crate) async fn run(
    plan: &Plan,
    options: &Options,
    fault: Fault,
    folder_to_keep: Option<PathBuf>,
) -> Result<Run> {
    let meter = Meter::new()?;
    let testbed = Testbed::start(plan, options, folder_to_keep).await?;
    run_on(&testbed, &meter, plan, fault).await
}

/// The clock starts when the stored files and the program are in the cluster, before the first job
/// is submitted. It stops when the client has heard that the last job has ended.
pub(crate) async fn run_on(
    testbed: &Testbed<impl Nodes>,
    meter: &Meter,
    plan: &Plan,
    fault: Fault,
) -> Result<Run> {
    let cpu_before = CpuTime::since_boot()?;
    let start = Instant::now();
    let jobs = async {
        let jobs = testbed.submit(&plan.workload).await?;
        anyhow::Ok(testbed.await_jobs(&jobs, plan, start).await)
    };
    let mut loss = None;
    let faults = async {
        loss = inject(fault, testbed, plan, start).await?;
        std::future::pending().await
    };
    let (job_times, usage) = tokio::select! {
        metered = meter.during(std::process::id(), jobs) => metered?,
        failed = faults => return failed,
    };
    let (elapsed, cpu) = (start.elapsed(), CpuTime::since_boot()?.since(cpu_before));
    let fault_came = matches!(fault, Fault::None) || loss.is_some();
    ensure!(fault_came || job_times.contains(&None), "the run ended before its rack was lost");

    let totals = testbed.status().await?.totals;
    let reading_starts = Instant::now();
    let outputs = testbed.read_back(plan).await;
    let read_back_time = reading_starts.elapsed();
    let tasks_rebuilt = testbed.status().await?.totals.tasks_rebuilt;
    let tasks_rebuilt_afterwards = tasks_rebuilt.saturating_sub(totals.tasks_rebuilt);
    Ok(Run {
        end: start + elapsed,
        outcome: Outcome { elapsed, cpu, job_times, outputs },
        observed: Observed { totals, usage, loss, read_back_time, tasks_rebuilt_afterwards },
    })
}

/// It has no deadline of its own, because it is dropped when the jobs end.
async fn inject(
    fault: Fault,
    testbed: &Testbed<impl Nodes>,
    plan: &Plan,
    start: Instant,
) -> Result<Option<RackLoss>> {
    match fault {
        Fault::None => return Ok(None),
        Fault::LoseFullestRack(HalfTime::At(time)) => {
            tokio::time::sleep_until((start + time).into()).await;
        }
        Fault::LoseFullestRack(HalfTime::HalfOfTasksSaved) => {
            testbed.await_tasks_saved(plan.workload.task_count() / 2).await?;
        }
    }
    let (rack, memory_used) = testbed.fullest_rack().await?;
    let at = start.elapsed();
    testbed.kill_rack(&rack).await?;
    Ok(Some(RackLoss { rack, memory_used, at }))
}
