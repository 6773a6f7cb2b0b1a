//! One run of `recovery`: the jobs, the failures during them, and the readers of what is lost.
//!
//! The workers come back once the readers have their bytes, so a run can hold several failures.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::{TryStreamExt, future::join_all};
use regrow::local::{Cluster, Node, Options, Role};
use regrow_client::Client;
use regrow_core::{ErrorKind, FileId, FilePath, Totals};
use tokio::{sync::watch, task::spawn_blocking, time::timeout};

use crate::{
    audit::{Failure, FileName, Micros, Trace},
    cluster::Testbed,
    machine::CpuTime,
    outcome::Outcome,
    workload::{Plan, SCRATCH},
};

const POLL_PERIOD: Duration = Duration::from_millis(50);

/// How workers are lost.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Death {
    /// The fullest rack gets SIGKILL, which resets its connections. It comes back empty.
    RackKilled,
    /// The fullest rack gets SIGSTOP, and says nothing. It comes back with what it held.
    RackFrozen,
    /// All workers get SIGKILL, and are started again at once, empty.
    AllKilled,
}

pub(super) struct Run {
    pub(super) outcome: Outcome,
    pub(super) totals: Totals,
    pub(super) trace: Trace,
    pub(super) failures: Vec<Failure>,
    /// For each reader of a lost file, the time from the failure until it had all the bytes.
    pub(super) waits: Vec<Duration>,
    pub(super) failed_reads: usize,
}

#[derive(Default)]
struct Losses {
    failures: Vec<Failure>,
    waits: Vec<Duration>,
    failed_reads: usize,
}

/// Spreads up to `count` failures evenly over the plan's tasks.
pub(super) async fn run(
    plan: &Plan,
    options: &Options,
    (death, count): (Death, usize),
    folder_to_keep: Option<PathBuf>,
) -> Result<Run> {
    let options = Options { trace: true, ..options.clone() };
    let testbed = Testbed::start(plan, &options, folder_to_keep).await?;
    let (cpu_before, start) = (CpuTime::since_boot()?, Instant::now());
    let (jobs_ended, mut have_ended) = watch::channel(false);
    let jobs = async {
        let jobs = testbed.submit(&plan.workload).await?;
        let job_times = testbed.await_jobs(&jobs, plan, start).await;
        jobs_ended.send_replace(true);
        anyhow::Ok((job_times, start.elapsed(), CpuTime::since_boot()?.since(cpu_before)))
    };
    let mut losses = Losses::default();
    let failures = async {
        for number in 1..=count {
            let due = plan.workload.task_count() * number / (count + 1);
            tokio::select! {
                biased;
                _ = have_ended.wait_for(|&ended| ended) => break,
                saved = testbed.await_tasks_saved(due) => saved?,
            }
            timeout(plan.deadline, losses.suffer(&testbed, death)).await??;
        }
        Ok(())
    };
    let ((job_times, elapsed, cpu), ()) = tokio::try_join!(jobs, failures)?;
    let Losses { mut failures, waits, failed_reads } = losses;
    ensure!(!failures.is_empty() || job_times.contains(&None), "the run ended before it failed");

    let totals = testbed.status().await?.totals;
    let outputs = testbed.read_back(plan).await;
    if let Some(last) = failures.last_mut() {
        for path in outputs.keys() {
            last.read.push(name_of(testbed.client.stat(&path.parse()?).await?.id));
        }
    }
    let outcome = Outcome { elapsed, cpu, job_times, outputs };
    Ok(Run { outcome, totals, trace: trace_of(&testbed.cluster)?, failures, waits, failed_reads })
}

impl Losses {
    async fn suffer(&mut self, testbed: &Testbed, death: Death) -> Result<()> {
        let mut victims = testbed.cluster.role(Role::Worker);
        if death != Death::AllKilled {
            let (rack, _) = testbed.fullest_rack().await?;
            victims.retain(|node| node.rack == rack);
        }
        let workers: Vec<_> = victims.iter().map(|node| node.name.clone()).collect();
        let lost_before = testbed.status().await?.totals.workers_lost;
        let (cluster, nodes) = (testbed.cluster.clone(), victims.clone());

        let at = Micros::now();
        let strike = spawn_blocking(move || match death {
            Death::RackKilled => cluster.kill(&nodes),
            Death::RackFrozen => cluster.pause(&nodes),
            Death::AllKilled => cluster.restart(&nodes),
        });
        let read = self.read_what_is_lost(&testbed.client, &workers, at).await?;
        strike.await??;

        while testbed.status().await?.totals.workers_lost < lost_before + victims.len() as u64 {
            tokio::time::sleep(POLL_PERIOD).await;
        }
        self.failures.push(Failure { at, workers, read });
        bring_back(testbed.cluster.clone(), victims).await
    }

    /// Starts a reader for every live file that is lost, all at once. Finding them counts as part
    /// of their wait.
    async fn read_what_is_lost(
        &mut self,
        client: &Client,
        victims: &[String],
        at: Micros,
    ) -> Result<Vec<FileName>> {
        let list = |prefix| client.list(prefix).try_collect::<Vec<_>>();
        let (scratch, results) = tokio::try_join!(list(SCRATCH), list("/results"))?;
        let readers = scratch.into_iter().chain(results).map(|entry| {
            let (client, victims) = (client.clone(), victims.to_vec());
            tokio::spawn(async move {
                let read = read_if_lost(&client, &entry.path, &victims).await;
                (entry.path, read, Micros::now())
            })
        });
        let mut read = Vec::new();
        for reader in join_all(readers).await {
            match reader? {
                (_, Ok(None), _) => {}
                (_, Ok(Some(file)), end) => {
                    read.push(name_of(file));
                    self.waits.push(end.since(at));
                }
                // Its job has consumed it meanwhile.
                (path, Err(error), _)
                    if error.kind == ErrorKind::NotFound && path.as_str().starts_with(SCRATCH) => {}
                (path, Err(error), _) => {
                    eprintln!("cannot read {path}: {error}");
                    self.failed_reads += 1;
                }
            }
        }
        Ok(read)
    }
}

/// The client checks every byte against the digest with which the file was saved.
async fn read_if_lost(
    client: &Client,
    path: &FilePath,
    victims: &[String],
) -> regrow_core::Result<Option<FileId>> {
    let file = client.stat(path).await?;
    if file.durable || file.holders.iter().any(|holder| !victims.contains(holder)) {
        return Ok(None);
    }
    client.read(path).await?;
    Ok(Some(file.id))
}

async fn bring_back(cluster: Cluster, victims: Vec<Node>) -> Result<()> {
    spawn_blocking(move || cluster.resume(&victims).and_then(|()| cluster.heal())).await?
}

fn name_of(file: FileId) -> FileName {
    FileName { stage: file.stage.0, task: file.task, output: file.output }
}

fn trace_of(cluster: &Cluster) -> Result<Trace> {
    let mut trace = Trace::default();
    // The facts come first, so every attempt that they name is in what the workers have written.
    for node in cluster.role(Role::Coordinator) {
        trace.add_coordinator(&cluster.trace_file(&node))?;
    }
    for node in cluster.role(Role::Worker) {
        trace.add_worker(&node.name, &cluster.trace_file(&node))?;
    }
    Ok(trace)
}
