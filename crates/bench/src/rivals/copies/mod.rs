//! The rivals that protect a file by copying it: to other racks' memory, or to durable storage.
//!
//! An ordinary cluster is started and given the stored files. Then its coordinator is killed, and a
//! [`Leader`] in this process takes its port. So the workers, their data path, their sandbox (with
//! no tracer) and the durable service are regrow's own, and only the policy differs.

mod files;
mod leader;
mod placement;
mod service;
mod uploads;

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use regrow::local::Options;
use regrow_core::{ByteRate, FilePath, Request, Response, Source};

use self::leader::{Leader, Phase};
use super::Run;
use crate::{
    cluster::{Nodes, Testbed},
    machine::CpuTime,
    outcome::Outcome,
    processes::until,
    usage::Meter,
    workload::{Plan, Workload},
};

const TAKEOVER_PATIENCE: Duration = Duration::from_secs(60);
const TICK: Duration = Duration::from_millis(20);

/// What a task's outputs need before it is saved.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Protection {
    /// So many copies in memory, each on another rack.
    Copies(usize),
    /// A checkpoint. Readers use the copy in memory for as long as there is one.
    WriteThrough,
}

/// On a cluster on this machine.
pub(super) async fn run(plan: &Plan, options: &Options, protection: Protection) -> Result<Run> {
    let meter = Meter::new()?;
    let testbed =
        Testbed::start(plan, &Options { coordinators: 1, ..options.clone() }, None).await?;
    run_on(&testbed, &meter, plan, protection).await
}

/// Runs the plan, and kills the fullest rack when half of its tasks are saved.
pub(crate) async fn run_on(
    testbed: &Testbed<impl Nodes>,
    meter: &Meter,
    plan: &Plan,
    protection: Protection,
) -> Result<Run> {
    let leader = Arc::new(Mutex::new(successor(testbed, &plan.workload, protection).await?));
    let (address, token) = testbed.cluster.depose().await?;
    let _server = service::serve(&address, token, leader.clone()).await?;
    let all_are_up = async || Ok(leader.lock().workers_up().count() == plan.slots);
    until("the workers to join the rival", TAKEOVER_PATIENCE, all_are_up).await?;

    let (cpu_before, start) = (CpuTime::since_boot()?, Instant::now());
    leader.lock().phase = Phase::Running;
    leader.lock().act();
    let jobs = async {
        tokio::try_join!(await_jobs(&leader, plan, start), lose_rack(&leader, testbed, plan))
    };
    let (_, usage) = meter.during(std::process::id(), jobs).await?;
    let cpu = CpuTime::since_boot()?.since(cpu_before);

    let job_times: Vec<_> =
        leader.lock().job_ends.iter().map(|end| Some((*end)? - start)).collect();
    let elapsed = job_times.iter().map(|time| time.unwrap_or(plan.deadline)).max();
    let elapsed = elapsed.context("there are no jobs")?;
    let written = leader.lock().uploads.bytes_written;
    let limits = format!(
        "{:.1} slots busy, {} to durable storage",
        leader.lock().run_time.div_duration_f64(elapsed),
        ByteRate::of(written, elapsed),
    );
    let reading_starts = Instant::now();
    let outputs = testbed.read_back(plan).await;
    let outcome = Outcome { elapsed, cpu, job_times, outputs };
    Ok(Run {
        end: start + elapsed,
        outcome,
        usage,
        read_back_time: reading_starts.elapsed(),
        limits: Some(limits),
    })
}

/// A leader that knows where the cluster has put the program and the stored files.
async fn successor(
    testbed: &Testbed<impl Nodes>,
    workload: &Workload,
    protection: Protection,
) -> Result<Leader> {
    let open = async |path: FilePath| -> Result<Source> {
        match testbed.client.call(Request::Open { path, wait: TAKEOVER_PATIENCE }).await? {
            Response::Located(located) => Ok(located.source),
            other => bail!("opening a stored file gave {other:?}"),
        }
    };
    let (mut program, mut stored) = (BTreeMap::new(), Vec::new());
    for path in testbed.program.bundle.values().map(|file| FilePath::of_program(file.hash)) {
        program.insert(path.clone(), open(path).await?);
    }
    for file in &workload.stored {
        stored.push(open(file.path().parse()?).await?);
    }
    Ok(Leader::new(protection, workload, testbed.program.clone(), program, &stored))
}

async fn await_jobs(leader: &Mutex<Leader>, plan: &Plan, start: Instant) -> Result<()> {
    loop {
        tokio::time::sleep(TICK).await;
        let mut leader = leader.lock();
        if let Phase::Failed(why) = &leader.phase {
            bail!("the rival failed: {why}");
        }
        if !leader.job_ends.contains(&None) || start.elapsed() > plan.deadline {
            leader.phase = Phase::Ended;
            return Ok(());
        }
        leader.relieve_idle_workers();
    }
}

async fn lose_rack(
    leader: &Mutex<Leader>,
    testbed: &Testbed<impl Nodes>,
    plan: &Plan,
) -> Result<()> {
    let half = plan.workload.task_count() / 2;
    until("half of the tasks", plan.deadline, async || Ok(leader.lock().tasks_saved >= half))
        .await?;
    let rack = leader.lock().fullest_rack().context("the cluster has no workers")?;
    ensure!(leader.lock().phase == Phase::Running, "the run ended before its rack was lost");
    testbed.kill_rack(&rack).await.map(drop)
}
