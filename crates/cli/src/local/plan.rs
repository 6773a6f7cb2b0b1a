//! What a local cluster consists of: the options it was created with, and its nodes.

use std::{fmt, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use regrow_core::{ByteCount, ByteRate, Settings};
use regrow_durable::Target;
use serde::{Deserialize, Serialize};

use super::ports::Ports;

const NODES_MAX: u64 = 1000;
const WORKER_MEMORY_MIN: ByteCount = ByteCount::mib(8);
/// The durable service is in no rack of workers, so that losing a rack never takes it.
const STORAGE_RACK: &str = "storage";
/// Nor is the gateway, since a local cluster has only one.
const GATEWAY_RACK: &str = "gateway";

/// How to create a cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Options {
    /// How many workers: `worker-0`, `worker-1`, ...
    pub workers: u32,
    /// How many racks the workers are dealt into: `rack-0`, `rack-1`, ...
    pub racks: u32,
    /// How many coordinators. `coordinator-N` is in `rack-N`, even if no worker is.
    pub coordinators: u32,
    /// Each worker's memory for files.
    pub memory: ByteCount,
    /// How many tasks each worker runs at once.
    pub slots: u32,
    /// What durable storage absorbs.
    pub durable_rate: ByteRate,
    /// The most exposure that a saved file may have.
    #[serde(with = "regrow_core::duration")]
    pub budget: Duration,
    /// Caps a stage's width. If absent: all the cluster's slots.
    pub budget_slots: Option<u32>,
    /// A worker that is silent for this long is taken for lost.
    #[serde(with = "regrow_core::duration")]
    pub worker_timeout: Duration,
    /// Host folders, beside the system's, that recipes may ask for.
    pub runtime: Vec<PathBuf>,
    /// Whether coordinators and workers write a [`super::Cluster::trace_file`].
    pub trace: bool,
    /// Whether every port speaks only TLS, under an authority that is made for the cluster.
    #[serde(default)]
    pub tls: bool,
    /// An S3 endpoint to use instead of the bundled durable service.
    pub storage: Option<Target>,
}

impl Default for Options {
    fn default() -> Self {
        Self::with_workers(4)
    }
}

impl Options {
    /// The defaults for this many workers, which share this machine's cores and at most half of
    /// its memory.
    pub fn with_workers(workers: u32) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        let machine = rustix::system::sysinfo();
        let share = machine.totalram * u64::from(machine.mem_unit) / 2 / u64::from(workers.max(1));
        Self {
            workers,
            racks: workers.clamp(1, 4),
            coordinators: 3,
            memory: ByteCount::mib(share >> 20).clamp(ByteCount::mib(64), ByteCount::gib(1)),
            slots: (cores / workers.max(1)).max(1),
            durable_rate: ByteRate(100_000_000),
            budget: Duration::from_secs(600),
            budget_slots: None,
            worker_timeout: Settings::default_worker_timeout(),
            runtime: Vec::new(),
            trace: false,
            tls: false,
            storage: None,
        }
    }

    /// The settings that the cluster is created with.
    pub fn settings(&self) -> Settings {
        Settings {
            budget: self.budget,
            budget_slots: self.budget_slots.unwrap_or(self.workers.saturating_mul(self.slots)),
            durable_rate: self.durable_rate,
            worker_timeout: self.worker_timeout,
        }
    }

    /// How many nodes the cluster has, of all roles.
    pub fn nodes(&self) -> u64 {
        let (durable, gateway) = (u64::from(self.storage.is_none()), 1);
        u64::from(self.workers) + u64::from(self.coordinators) + durable + gateway
    }

    /// Says why no cluster can be created with these options, if none can.
    pub fn check(&self) -> Result<()> {
        let nodes = self.nodes();
        ensure!(nodes <= NODES_MAX, "that makes {nodes} nodes; one machine runs up to {NODES_MAX}");
        ensure!(self.workers > 0, "a cluster needs at least one worker");
        ensure!(self.racks > 0, "a cluster needs at least one rack");
        ensure!((1..=7).contains(&self.coordinators), "a cluster has 1 to 7 coordinators");
        ensure!(self.slots > 0, "a worker needs at least one slot");
        ensure!(self.budget_slots != Some(0), "the budget needs at least one slot");
        ensure!(self.memory >= WORKER_MEMORY_MIN, "a worker needs at least {WORKER_MEMORY_MIN}");
        self.storage.iter().try_for_each(|storage| storage.url(self.tls).map(drop))?;
        for folder in &self.runtime {
            ensure!(folder.is_dir(), "the runtime folder {} does not exist", folder.display());
        }
        Ok(())
    }

    /// Nodes are started again later, from other working folders.
    fn with_absolute_paths(&self) -> Result<Self> {
        let mut options = self.clone();
        let secret = options.storage.as_mut().and_then(|storage| storage.secret_key_file.as_mut());
        for path in options.runtime.iter_mut().chain(secret) {
            *path = std::path::absolute(&path)
                .with_context(|| format!("cannot resolve {}", path.display()))?;
        }
        Ok(options)
    }
}

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Holds the namespace, lineage and jobs.
    Coordinator,
    /// Holds files and runs tasks.
    Worker,
    /// The throttled S3 service.
    Durable,
    /// The S3 endpoint.
    Gateway,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Coordinator => "coordinator",
            Self::Worker => "worker",
            Self::Durable => "durable",
            Self::Gateway => "gateway",
        })
    }
}

/// One node of a local cluster, whether it is running or not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Unique in the cluster.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// Its rack.
    pub rack: String,
    /// Where it listens. A worker's port is 0: it takes any, and tells the leader.
    pub address: String,
    /// Where its metrics and health checks are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http: Option<String>,
}

/// All that is needed to start a cluster's nodes again as they were.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Plan {
    pub(super) options: Options,
    pub(super) nodes: Vec<Node>,
    /// The addresses of coordinators that were added later. Whoever added one starts and stops it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) added_coordinators: Vec<String>,
}

impl Plan {
    pub(super) fn new(options: &Options, ports: &mut Ports) -> Result<Self> {
        options.check()?;
        let node = |name, role, rack, port: u16| Node {
            name,
            role,
            rack,
            address: format!("127.0.0.1:{port}"),
            http: None,
        };
        let mut nodes = Vec::new();
        for number in 0..options.coordinators {
            let (name, rack) = (format!("coordinator-{number}"), format!("rack-{number}"));
            nodes.push(node(name, Role::Coordinator, rack, ports.reserve()?));
        }
        if options.storage.is_none() {
            let (name, rack) = ("durable".to_owned(), STORAGE_RACK.to_owned());
            nodes.push(node(name, Role::Durable, rack, ports.reserve()?));
        }
        let (name, rack) = ("gateway".to_owned(), GATEWAY_RACK.to_owned());
        nodes.push(node(name, Role::Gateway, rack, ports.reserve()?));
        for number in 0..options.workers {
            let rack = format!("rack-{}", number % options.racks);
            nodes.push(node(format!("worker-{number}"), Role::Worker, rack, 0));
        }
        for node in &mut nodes {
            node.http = Some(format!("127.0.0.1:{}", ports.reserve()?));
        }
        Ok(Self { options: options.with_absolute_paths()?, nodes, added_coordinators: Vec::new() })
    }

    pub(super) fn coordinators(&self) -> Vec<String> {
        [self.addresses(Role::Coordinator), self.added_coordinators.clone()].concat()
    }

    /// Makes `members` the coordinators, and gives the nodes that are none any more.
    pub(super) fn set_coordinators(&mut self, members: &[String]) -> Vec<Node> {
        let own = self.addresses(Role::Coordinator);
        self.added_coordinators = members.iter().filter(|it| !own.contains(it)).cloned().collect();
        let has_left =
            |node: &mut Node| node.role == Role::Coordinator && !members.contains(&node.address);
        self.nodes.extract_if(.., has_left).collect()
    }

    pub(super) fn s3_endpoint(&self) -> Option<String> {
        let scheme = regrow_proto::http::scheme(self.options.tls);
        self.addresses(Role::Gateway).first().map(|address| format!("{scheme}://{address}"))
    }

    pub(super) fn addresses(&self, role: Role) -> Vec<String> {
        let nodes = self.nodes.iter().filter(|node| node.role == role);
        nodes.map(|node| node.address.clone()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn no_two_coordinators_share_a_rack_even_with_fewer_racks_than_coordinators() {
        let options = Options { racks: 2, coordinators: 5, ..Options::default() };
        let plan = Plan::new(&options, &mut Ports::default()).unwrap();
        let coordinators = plan.nodes.iter().filter(|node| node.role == Role::Coordinator);
        assert_eq!(coordinators.map(|node| &node.rack).collect::<BTreeSet<_>>().len(), 5);
    }

    #[test]
    fn the_limit_counts_every_node_that_is_planned() {
        for storage in [None, Some(Target::bundled("127.0.0.1:9"))] {
            let options = Options { storage, ..Options::default() };
            let plan = Plan::new(&options, &mut Ports::default()).unwrap();
            assert_eq!(plan.nodes.len() as u64, options.nodes());
        }
    }

    #[test]
    fn a_thousand_nodes_are_allowed_and_no_more() {
        assert!(Options::with_workers(995).check().is_ok());
        assert!(Options::with_workers(996).check().is_err());
        assert!(Options::with_workers(u32::MAX).check().is_err());
    }
}
