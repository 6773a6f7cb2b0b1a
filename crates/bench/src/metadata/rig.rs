//! Three real coordinators, the stand-ins for their workers, and what can be measured on them.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::{TryStreamExt, future::try_join_all};
use parking_lot::Mutex;
use regrow::local::{Cluster, Guard, Node, Options, Role};
use regrow_client::{Client, Coordinators};
use regrow_core::{ByteCount, ByteRate};
use regrow_proto::admin::AdminRequest;
use tokio::{
    task::{JoinSet, block_in_place},
    time::sleep,
};

use super::{
    jobs,
    load::{Churn, Load, OUTPUTS},
    stand_in::{MEAN_FILE_SIZE, Observed, StandIn, content_of},
    storage::Storage,
};
use crate::{
    machine::{self, Scratch},
    processes::{self, until},
};

/// Half of the rate that the coordinators are meant to sustain.
pub(super) const HALF_LOAD: Churn = Churn { outputs: OUTPUTS, files_per_s: Some(25_000.0) };
/// All the workers' memory: a third of 50 million files, for those that are not durable and a cache.
const MEMORY: ByteCount = ByteCount(16_500_000 * MEAN_FILE_SIZE.0);
/// So high that the stand-in for storage alone sets the pace of checkpoints.
const DURABLE_RATE: ByteRate = ByteRate(60_000_000_000_000);
const WARM_UP: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(180);
const FILES_SAMPLED: u64 = 2000;

pub(super) struct Rig {
    pub(super) load: Load,
    pub(super) observed: Arc<Observed>,
    pub(super) storage: Arc<Storage>,
    client: Client,
    /// How long a steady load is measured for.
    window: Duration,
    peak_memory: Mutex<ByteCount>,
    _stand_ins: JoinSet<()>,
    cluster: Guard,
    _scratch: Scratch,
}

pub(super) struct Throughput {
    pub(super) saved_per_s: f64,
    pub(super) removed_per_s: f64,
    pub(super) commit_p99: Duration,
}

/// The times from a fault to each step of the return to normal.
pub(super) struct Outage {
    /// A task that ended after the fault has been saved.
    pub(super) commit: Duration,
    /// A job has ended.
    pub(super) job: Duration,
    /// The leader knows where the copies are.
    pub(super) locations: Duration,
    pub(super) workers_lost: u64,
}

/// One large listing or removal.
pub(super) struct Bulk {
    pub(super) time: Duration,
    /// The slowest answer that another client got meanwhile.
    pub(super) stall: Duration,
}

impl Rig {
    pub(super) async fn start(workers: u32, window: Duration) -> Result<Self> {
        regrow::descriptors::raise_limit()?;
        let scratch = Scratch::new_in(&std::env::temp_dir())?;
        let options = Options {
            durable_rate: DURABLE_RATE,
            budget_slots: Some(10_000),
            ..Options::with_workers(1)
        };
        let binary = machine::program_beside_this_one("regrow")?;
        let cluster = Guard::up(&binary, &scratch.path().join("cluster"), &options)?;
        cluster.kill(&[cluster.role(Role::Worker), cluster.role(Role::Durable)].concat())?;
        let (addresses, token) = (cluster.coordinators(), cluster.token()?);
        let (storage, observed) = <(Arc<Storage>, Arc<Observed>)>::default();
        let memory = ByteCount(MEMORY.0 / u64::from(workers));
        let mut stand_ins = JoinSet::new();
        for number in 0..workers {
            let coordinators = Coordinators::new(addresses.clone(), token.clone(), None);
            let storage = storage.clone();
            stand_ins
                .spawn(StandIn::new(number, memory, coordinators, storage, observed.clone()).run());
        }
        let client = Client::new(addresses, token, None);
        until("the stand-ins to join", PATIENCE, async || {
            let status = client.status().await?;
            Ok(status.workers.iter().filter(|worker| worker.up).count() == workers as usize)
        })
        .await?;
        Ok(Self {
            load: Load::new(client.clone(), storage.clone()),
            observed,
            storage,
            client,
            window,
            peak_memory: Mutex::default(),
            _stand_ins: stand_ins,
            cluster,
            _scratch: scratch,
        })
    }

    pub(super) async fn throughput(&self, churn: Churn) -> Result<Throughput> {
        let counts = || [&self.load.files_saved, &self.load.files_removed].map(|n| n.load(Relaxed));
        let start = (Instant::now(), counts());
        let measure = async {
            sleep(WARM_UP.min(self.window)).await;
            self.observed.commits.lock().clear();
            sleep(self.window).await;
            Ok(std::mem::take(&mut *self.observed.commits.lock()))
        };
        let commits = self.load.during(churn, measure).await?;
        // From idle to idle, so that no job or removal is counted in part.
        let rate =
            |at: usize| (counts()[at] - start.1[at]) as f64 / start.0.elapsed().as_secs_f64();
        let mut latencies: Vec<_> = commits.iter().map(|&(ended, saved)| saved - ended).collect();
        latencies.sort_unstable();
        let commit_p99 = *latencies.get(latencies.len() * 99 / 100).context("nothing was saved")?;
        Ok(Throughput { saved_per_s: rate(0), removed_per_s: rate(1), commit_p99 })
    }

    /// Kills the leader under load. It stays down.
    pub(super) async fn failover(&self) -> Result<Outage> {
        let leader = self.leader()?;
        self.outage(|cluster| {
            let death = Instant::now();
            cluster.kill(&[leader]).map(|()| death)
        })
        .await
    }

    /// Kills all the coordinators under load, and starts them again.
    pub(super) async fn restart(&self) -> Result<Outage> {
        self.outage(|cluster| {
            cluster.kill(&cluster.role(Role::Coordinator))?;
            let start = Instant::now();
            cluster.start(&cluster.role(Role::Coordinator)).map(|()| start)
        })
        .await
    }

    async fn outage(&self, fault: impl FnOnce(&Cluster) -> Result<Instant>) -> Result<Outage> {
        let measure = async {
            sleep(WARM_UP.min(self.window)).await;
            self.peak_memory()?;
            let start = block_in_place(|| fault(&self.cluster))?;
            let (after, mut saved) = (Instant::now(), None);
            until("a commit", PATIENCE, async || {
                let commits = std::mem::take(&mut *self.observed.commits.lock());
                saved = commits.iter().find(|(ended, _)| *ended > after).map(|&(_, saved)| saved);
                Ok(saved.is_some())
            })
            .await?;
            let tasks = self.load.tasks_saved.load(Relaxed);
            until("a job", PATIENCE, async || Ok(self.load.tasks_saved.load(Relaxed) > tasks))
                .await?;
            let job = start.elapsed();
            until("the copies to be located", PATIENCE, async || {
                sleep(Duration::from_millis(200)).await;
                let held = self.observed.copies.load(Relaxed);
                // Copies come and go all the while, so the two counts are never quite the same.
                Ok(self.copies_located().await? >= held - held / 100)
            })
            .await?;
            Ok(Outage {
                commit: saved.context("no commit")? - start,
                job,
                locations: start.elapsed(),
                workers_lost: self.client.status().await?.totals.workers_lost,
            })
        };
        self.load.during(HALF_LOAD, measure).await
    }

    /// Starts the coordinator that is down with an empty disk, and times it until it may vote.
    pub(super) async fn catch_up(&self) -> Result<Duration> {
        let mut coordinators = self.cluster.role(Role::Coordinator).into_iter();
        let node = coordinators.find(|node| self.cluster.pid(node).is_none());
        let node = node.context("no coordinator is down")?;
        std::fs::remove_dir_all(self.cluster.data_dir(&node))?;
        let measure = async {
            let start = Instant::now();
            self.cluster.start(std::slice::from_ref(&node))?;
            until("an empty coordinator to catch up", PATIENCE, async || {
                let describe = AdminRequest::Describe;
                let status = self.client.coordinators().admin(&node.address, describe, PATIENCE);
                Ok(status.await.is_ok_and(|status| status.waiting_for.is_none()))
            })
            .await?;
            Ok(start.elapsed())
        };
        self.load.during(HALF_LOAD, measure).await
    }

    /// Lists the backfill's `files`, and then removes them, under load.
    pub(super) async fn list_and_remove(&self, files: u64) -> Result<[Bulk; 2]> {
        let measure = async {
            let list = self.beside_another_client(async {
                let listed = self.count(jobs::BACKFILL).await?;
                ensure!(listed == files, "{} lists {listed} files of {files}", jobs::BACKFILL);
                Ok(())
            });
            let remove = self.beside_another_client(self.load.remove(jobs::BACKFILL, files));
            Ok([list.await?, remove.await?])
        };
        self.load.during(HALF_LOAD, measure).await
    }

    async fn beside_another_client(&self, work: impl Future<Output = Result<()>>) -> Result<Bulk> {
        let (start, mut stall) = (Instant::now(), Duration::ZERO);
        let client = self.cluster.client()?;
        let other = async {
            loop {
                let (path, asked) = (self.load.any_live_path().parse()?, Instant::now());
                client.stat(&path).await?;
                stall = stall.max(asked.elapsed());
                sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::select! {
            done = work => done?,
            failed = other => return failed,
        }
        Ok(Bulk { time: start.elapsed(), stall })
    }

    async fn count(&self, prefix: &str) -> Result<u64> {
        Ok(self.client.list(prefix).try_fold(0, async |count, _| Ok(count + 1)).await?)
    }

    /// Lists every path, and checks a sample of the files. Gives the number of paths.
    pub(super) async fn verify(&self) -> Result<u64> {
        let counts = try_join_all(jobs::buckets().map(async |bucket| self.count(&bucket).await));
        let (listed, live) = (counts.await?.into_iter().sum(), self.load.files_live());
        ensure!(listed == live, "{listed} paths are listed, and {live} should be");
        let sample = (0..FILES_SAMPLED).map(async |_| {
            let path = self.load.any_live_path();
            let file = self.client.stat(&path.parse()?).await?;
            ensure!(file.content == content_of(file.id), "{path} has another size or digest");
            Ok(())
        });
        try_join_all(sample).await?;
        Ok(listed)
    }

    pub(super) async fn copies_located(&self) -> Result<u64> {
        Ok(self.client.status().await?.workers.iter().map(|worker| worker.files).sum())
    }

    /// The most that any coordinator has had resident so far.
    pub(super) fn peak_memory(&self) -> Result<ByteCount> {
        let mut peak = self.peak_memory.lock();
        let coordinators = self.cluster.role(Role::Coordinator);
        for pid in coordinators.iter().filter_map(|node| self.cluster.pid(node)) {
            *peak = processes::memory(pid, "status", "VmHWM")?.max(*peak);
        }
        Ok(*peak)
    }

    /// The size of the largest coordinator's folder, log and all.
    pub(super) fn disk_use(&self) -> ByteCount {
        let coordinators = self.cluster.role(Role::Coordinator).into_iter();
        let sizes = coordinators.map(|node| processes::disk_use(&self.cluster.data_dir(&node)));
        sizes.max().unwrap_or_default()
    }

    fn leader(&self) -> Result<Node> {
        self.cluster.leader()?.context("no coordinator leads")
    }
}
