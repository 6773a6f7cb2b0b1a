//! The failures, drawn from the seed, and the nodes that are spared.
//!
//! A restart hides a leak. So one rack's workers and one coordinator are never killed, and after
//! the first third of the run neither are the leader and the durable service.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use regrow::local::{Cluster, Node, Role};

/// How long a failure lasts, as a share of the period: from less than a worker's timeout to more.
const OUTAGE_SHARES: std::ops::Range<f64> = 0.03..0.25;

/// The nodes that keep their processes for the whole run.
pub(super) struct Spared {
    pub(super) coordinator: Node,
    pub(super) workers: Vec<Node>,
    pids: Vec<Option<u32>>,
}

impl Spared {
    pub(super) fn choose(cluster: &Cluster) -> Result<Self> {
        let coordinator = cluster.role(Role::Coordinator).pop().context("no coordinator")?;
        let workers = workers_of(cluster, "rack-0");
        let mut spared = Self { coordinator, workers, pids: Vec::new() };
        spared.pids = spared.pids_now(cluster);
        Ok(spared)
    }

    pub(super) fn check(&self, cluster: &Cluster) -> Result<()> {
        ensure!(self.pids_now(cluster) == self.pids, "a node that was never killed has ended");
        Ok(())
    }

    fn pids_now(&self, cluster: &Cluster) -> Vec<Option<u32>> {
        self.workers.iter().chain([&self.coordinator]).map(|node| cluster.pid(node)).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Victim {
    Worker,
    Rack,
    Leader,
    Durable,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Killed,
    Frozen,
}

/// These are dealt in a random order, again and again, so that each stretch has its share of each.
const LATE_FAILURES: [(Victim, Harm); 5] = [
    (Victim::Worker, Harm::Killed),
    (Victim::Worker, Harm::Frozen),
    (Victim::Rack, Harm::Killed),
    (Victim::Rack, Harm::Frozen),
    (Victim::Durable, Harm::Frozen),
];
/// In the first third, these are dealt among them.
const EARLY_FAILURES: [(Victim, Harm); 4] = [
    (Victim::Leader, Harm::Killed),
    (Victim::Leader, Harm::Killed),
    (Victim::Leader, Harm::Frozen),
    (Victim::Durable, Harm::Killed),
];

pub(super) struct Failures<'a> {
    pub(super) cluster: &'a Cluster,
    pub(super) spared: &'a Spared,
    pub(super) start: Instant,
}

impl Failures<'_> {
    /// Gives the times at which it struck.
    pub(super) async fn run(
        &self,
        seed: u64,
        duration: Duration,
        period: Duration,
    ) -> Result<Vec<Duration>> {
        let (mut random, mut deck) = (StdRng::seed_from_u64(seed), Vec::new());
        let (mut due, mut struck) = (period / 2, Vec::new());
        while due < duration {
            let is_early = due < duration / 3;
            deck.retain(|failure| is_early || LATE_FAILURES.contains(failure));
            if deck.is_empty() {
                deck.extend(LATE_FAILURES);
                deck.extend(EARLY_FAILURES.iter().filter(|_| is_early));
                deck.shuffle(&mut random);
            }
            let (victim, harm) = deck.swap_remove(0);
            tokio::time::sleep_until((self.start + due).into()).await;
            struck.push(self.start.elapsed());
            let outage = period.mul_f64(random.random_range(OUTAGE_SHARES));
            self.strike(self.nodes(victim, &mut random).await?, harm, outage).await?;
            due += period.mul_f64(random.random_range(0.5..1.5));
        }
        Ok(struck)
    }

    async fn nodes(&self, victim: Victim, random: &mut StdRng) -> Result<Vec<Node>> {
        let mut workers = self.cluster.role(Role::Worker);
        workers.retain(|worker| !self.spared.workers.contains(worker));
        let worker = workers.choose(random).context("every worker is spared")?;
        Ok(match victim {
            Victim::Worker => vec![worker.clone()],
            Victim::Rack => workers_of(self.cluster, &worker.rack),
            Victim::Leader => self.blocking(Cluster::leader).await?.into_iter().collect(),
            Victim::Durable => self.cluster.role(Role::Durable),
        })
    }

    /// Returns when the nodes are back.
    async fn strike(&self, nodes: Vec<Node>, harm: Harm, outage: Duration) -> Result<()> {
        let harm = if nodes.contains(&self.spared.coordinator) { Harm::Frozen } else { harm };
        let names: Vec<_> = nodes.iter().map(|node| &*node.name).collect();
        println!("{:5.0?}: {harm:?} for {outage:.1?}: {}", self.start.elapsed(), names.join(", "));
        let victims = nodes.clone();
        self.blocking(move |cluster| match harm {
            Harm::Killed => cluster.kill(&victims),
            Harm::Frozen => cluster.pause(&victims),
        })
        .await?;
        tokio::time::sleep(outage).await;
        self.blocking(move |cluster| cluster.resume(&nodes).and_then(|()| cluster.heal())).await
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Cluster) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let cluster = self.cluster.clone();
        tokio::task::spawn_blocking(move || work(&cluster)).await?
    }
}

fn workers_of(cluster: &Cluster, rack: &str) -> Vec<Node> {
    cluster.rack(rack).into_iter().filter(|node| node.role == Role::Worker).collect()
}
