//! The clients' side of the load: jobs that add files, and jobs that take the place of old ones.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use regrow_client::{Client, JobError};
use tokio::time::{Instant, sleep_until, timeout};

use super::{jobs::Job, storage::Storage};

/// How many jobs run at once, at most.
const LANES: usize = 96;
const JOB_PATIENCE: Duration = Duration::from_secs(180);
/// At most this share of the live files get a checkpoint.
const DURABLE_SHARE: f64 = 0.79;
pub(super) const OUTPUTS: u32 = 8;

pub(super) struct Load {
    client: Client,
    storage: Arc<Storage>,
    jobs_made: AtomicUsize,
    /// The jobs whose files are live and may be replaced, oldest first.
    kept: Mutex<VecDeque<Job>>,
    // All three count only what the client has been told of.
    pub(super) files_saved: AtomicU64,
    pub(super) files_removed: AtomicU64,
    pub(super) tasks_saved: AtomicU64,
}

/// A load that leaves the number of live files as it is.
#[derive(Clone, Copy)]
pub(super) struct Churn {
    pub(super) outputs: u32,
    /// If none: as fast as the cluster goes.
    pub(super) files_per_s: Option<f64>,
}

impl Load {
    pub(super) fn new(client: Client, storage: Arc<Storage>) -> Self {
        let (jobs_made, kept, files_saved, files_removed, tasks_saved) = Default::default();
        Self { client, storage, jobs_made, kept, files_saved, files_removed, tasks_saved }
    }

    pub(super) fn files_live(&self) -> u64 {
        let removed = self.files_removed.load(Relaxed);
        self.files_saved.load(Relaxed) - removed
    }

    pub(super) fn any_live_path(&self) -> String {
        let kept = self.kept.lock();
        // Not of the oldest jobs, which are about to go.
        kept[rand::random_range(kept.len() / 2..kept.len())].any_path()
    }

    /// Runs jobs until at least `files` are live.
    pub(super) async fn grow_to(&self, files: u64, is_backfill: bool) -> Result<()> {
        let files_per_job = Job::new(0, OUTPUTS, is_backfill).files_kept();
        let jobs = files.saturating_sub(self.files_live()).div_ceil(files_per_job);
        let runs = stream::iter(0..jobs).map(async |_| {
            let job = self.run_job(OUTPUTS, is_backfill).await?;
            self.kept.lock().extend((!is_backfill).then_some(job));
            self.limit_storage();
            anyhow::Ok(())
        });
        runs.buffer_unordered(LANES).try_collect().await
    }

    /// Gives what `measure` does, having kept up `churn` all the while.
    pub(super) async fn during<T>(
        &self,
        churn: Churn,
        measure: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (is_over, next_start) = (AtomicBool::new(false), Mutex::new(Instant::now()));
        let files = Job::new(0, churn.outputs, false).files_saved() as f64;
        let gap = Duration::from_secs_f64(churn.files_per_s.map_or(0.0, |rate| files / rate));
        let turns = tokio::sync::Mutex::new(());
        let lane = async || loop {
            {
                let _turn = turns.lock().await;
                if is_over.load(Relaxed) {
                    return anyhow::Ok(());
                }
                // After an outage the pace is the same as before it, with no burst to catch up.
                let start = Instant::now().max(*next_start.lock());
                *next_start.lock() = start + gap;
                if !gap.is_zero() {
                    sleep_until(start).await;
                }
            }
            self.replace_oldest(churn.outputs).await?;
        };
        let measured = async {
            let outcome = measure.await;
            is_over.store(true, Relaxed);
            outcome
        };
        Ok(tokio::try_join!(measured, try_join_all((0..LANES).map(|_| lane())))?.0)
    }

    /// A job of another shape than the kept ones removes its own files instead.
    async fn replace_oldest(&self, outputs: u32) -> Result<()> {
        let mut job = self.run_job(outputs, false).await?;
        if outputs == OUTPUTS {
            let mut kept = self.kept.lock();
            kept.push_back(job);
            job = kept.pop_front().context("a job was just added")?;
        }
        self.remove(&job.prefix, job.files_kept()).await
    }

    pub(super) async fn remove(&self, prefix: &str, files: u64) -> Result<()> {
        let removed = self.client.remove_prefix(prefix).await?;
        ensure!(removed == files, "{prefix} had {removed} files, and should have had {files}");
        self.files_removed.fetch_add(removed, Relaxed);
        Ok(())
    }

    fn limit_storage(&self) {
        self.storage.allow((self.files_live() as f64 * DURABLE_SHARE) as u64);
    }

    async fn run_job(&self, outputs: u32, is_backfill: bool) -> Result<Job> {
        let job = Job::new(self.jobs_made.fetch_add(1, Relaxed), outputs, is_backfill);
        let ended = timeout(JOB_PATIENCE, self.client.run_job(job.spec())).await;
        ended.with_context(|| format!("{} is stuck", job.prefix))?.map_err(JobError::into_error)?;
        self.tasks_saved.fetch_add(job.tasks(), Relaxed);
        self.files_saved.fetch_add(job.files_saved(), Relaxed);
        self.files_removed.fetch_add(job.files_saved() - job.files_kept(), Relaxed);
        Ok(job)
    }
}
