//! A cluster with a workload's stored files in it, and the steps that runs are made of.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use regrow::local::{Guard, Options, Role};
use regrow_client::{Client, JobError, Program};
use regrow_core::{ByteCount, ClusterStatus, JobId, Recipe};
use regrow_proto::Token;
use tokio::time::timeout_at;

use super::jobs::Translator;
use crate::{
    machine::{self, Scratch},
    outcome::Fingerprint,
    workload::{Plan, Workload, operator_program},
};

/// Few enough that each ends soon, though all share the durable link.
const UPLOADS_AT_ONCE: usize = 8;
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// Where a cluster's processes are: on this machine, or on others.
pub(crate) trait Nodes {
    /// Kills a rack's workers with SIGKILL, and gives their names.
    async fn kill_rack(&self, rack: &str) -> Result<Vec<String>>;

    /// Kills the coordinators, and gives what a leader in this process needs to serve the workers.
    async fn depose(&self) -> Result<(String, Token)>;
}

/// Dropping it takes the cluster down, and then removes its folder.
pub(crate) struct Testbed<Cluster = Guard> {
    pub(crate) client: Client,
    pub(crate) program: Recipe,
    pub(crate) cluster: Cluster,
    _scratch: Option<Scratch>,
}

impl Testbed {
    /// With a `folder_to_keep`, the cluster lives there and writes traces.
    pub(crate) async fn start(
        plan: &Plan,
        options: &Options,
        folder_to_keep: Option<PathBuf>,
    ) -> Result<Self> {
        let scratch = Scratch::new_in(&std::env::temp_dir())?;
        let options =
            Options { trace: options.trace || folder_to_keep.is_some(), ..options.clone() };
        let folder = folder_to_keep.unwrap_or_else(|| scratch.path().join("cluster"));
        ensure!(!folder.exists(), "{} exists: remove it, or choose another", folder.display());
        let cluster = Guard::up(&machine::program_beside_this_one("regrow")?, &folder, &options)?;
        let client = cluster.client()?;
        let testbed = Self::load(cluster, client, plan).await?;
        Ok(Self { _scratch: Some(scratch), ..testbed })
    }
}

impl Nodes for Guard {
    async fn kill_rack(&self, rack: &str) -> Result<Vec<String>> {
        let mut workers = self.rack(rack);
        workers.retain(|node| node.role == Role::Worker);
        let names = workers.iter().map(|worker| worker.name.clone()).collect();
        let cluster = (**self).clone();
        tokio::task::spawn_blocking(move || cluster.kill(&workers)).await??;
        Ok(names)
    }

    async fn depose(&self) -> Result<(String, Token)> {
        self.kill(&self.role(Role::Coordinator))?;
        Ok((self.coordinators().swap_remove(0), self.token()?))
    }
}

impl<Cluster: Nodes> Testbed<Cluster> {
    /// Uploads the program and the stored files.
    pub(crate) async fn load(cluster: Cluster, client: Client, plan: &Plan) -> Result<Self> {
        let program = Program::new([operator_program()?.to_string_lossy()]);
        let program = client.upload_program(&program).await?;
        let uploads = stream::iter(&plan.workload.stored).map(async |file| {
            client.put_file(&plan.inputs.local_path(file), &file.path().parse()?, |_| {}).await?;
            anyhow::Ok(())
        });
        uploads.buffer_unordered(UPLOADS_AT_ONCE).try_collect::<()>().await?;
        Ok(Self { client, program, cluster, _scratch: None })
    }

    /// Submits one job after another, since that sets their ages and a hand-off needs an id.
    pub(crate) async fn submit(&self, workload: &Workload) -> Result<Vec<JobId>> {
        self.submit_more(workload, Vec::new(), workload.jobs.len()).await
    }

    /// Submits the jobs after those `submitted`, until there are `count` in all.
    pub(crate) async fn submit_more(
        &self,
        workload: &Workload,
        submitted: Vec<JobId>,
        count: usize,
    ) -> Result<Vec<JobId>> {
        let mut translator = Translator { workload, program: &self.program, submitted };
        for number in translator.submitted.len()..count {
            let job = self.client.submit(translator.next_job()?).await;
            translator.submitted.push(job.with_context(|| format!("job {number} was refused"))?.id);
        }
        Ok(translator.submitted)
    }

    /// For each job, how long after `start` it succeeded, if it did so by the plan's deadline.
    pub(crate) async fn await_jobs(
        &self,
        jobs: &[JobId],
        plan: &Plan,
        start: Instant,
    ) -> Vec<Option<Duration>> {
        let ends = jobs.iter().map(async |&job| {
            let end = self.await_job(job, start + plan.deadline).await;
            end.inspect_err(|error| eprintln!("job {job} failed: {error:#}")).ok()?;
            Some(start.elapsed())
        });
        join_all(ends).await
    }

    /// Waits for a job to succeed. One that is still running at the deadline is cancelled.
    pub(crate) async fn await_job(&self, job: JobId, deadline: Instant) -> Result<()> {
        if let Ok(ended) = timeout_at(deadline.into(), self.client.wait_job(job)).await {
            return Ok(JobError::check(ended?).map(drop).map_err(JobError::into_error)?);
        }
        let late = self.client.job(job).await?;
        self.client.cancel_job(job).await?;
        let reason = late.waiting_for.as_deref().unwrap_or("nothing that it knows of");
        bail!("{} of {} tasks by the deadline, waiting for: {reason}", late.tasks_saved, late.tasks)
    }

    pub(crate) async fn status(&self) -> Result<ClusterStatus> {
        Ok(self.client.status().await?)
    }

    /// Returns once this many tasks are saved. It has no deadline of its own.
    pub(crate) async fn await_tasks_saved(&self, count: usize) -> Result<()> {
        while self.status().await?.totals.tasks_saved < count as u64 {
            tokio::time::sleep(POLL_PERIOD).await;
        }
        Ok(())
    }

    /// The rack with the most memory in use, and how much that is.
    pub(crate) async fn fullest_rack(&self) -> Result<(String, ByteCount)> {
        let mut racks = BTreeMap::<String, ByteCount>::new();
        for worker in self.status().await?.workers {
            *racks.entry(worker.info.rack).or_default() += worker.memory_used;
        }
        let fullest = racks.into_iter().max_by_key(|&(_, memory_used)| memory_used);
        fullest.context("the cluster has no workers")
    }

    pub(crate) async fn kill_rack(&self, rack: &str) -> Result<Vec<String>> {
        self.cluster.kill_rack(rack).await
    }

    /// Reads every kept output in full. Those that cannot be read in time are left out.
    pub(crate) async fn read_back(&self, plan: &Plan) -> BTreeMap<String, Fingerprint> {
        let deadline = Instant::now() + plan.deadline;
        let reads = stream::iter(plan.workload.kept_paths()).map(|path| {
            let read = tokio::spawn(fingerprint(self.client.clone(), path.clone(), deadline));
            async move { (path, read.await.unwrap_or_else(|panic| Err(panic.into()))) }
        });
        let reads: Vec<_> = reads.buffer_unordered(plan.slots).collect().await;
        let mut failures =
            reads.iter().filter_map(|(path, read)| Some((path, read.as_ref().err()?)));
        if let Some((path, error)) = failures.next() {
            eprintln!("cannot read {path}, nor {} other outputs: {error:#}", failures.count());
        }
        reads.into_iter().filter_map(|(path, read)| Some((path, read.ok()?))).collect()
    }
}

async fn fingerprint(client: Client, path: String, deadline: Instant) -> Result<Fingerprint> {
    let bytes = timeout_at(deadline.into(), client.read(&path.parse()?)).await??;
    Ok(tokio::task::spawn_blocking(move || Fingerprint::of(&bytes)).await?)
}
