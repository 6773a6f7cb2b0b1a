//! What is measured, and how. Whatever the kernel can tell is asked of it, and not of the store.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::TryStreamExt;
use regrow::local::{Node, Role};
use regrow_core::ByteCount;
use tokio::time::{MissedTickBehavior, timeout};

use super::{failures::Spared, load::Tally};
use crate::{cluster::Testbed, processes};

/// Gauges that share a unit.
pub(super) struct Group {
    pub(super) key: &'static str,
    pub(super) title: &'static str,
    pub(super) gauges: &'static [&'static str],
    /// A rise of no more than this is noise. What has none is not judged.
    pub(super) noise: Option<f64>,
}

const NODES: &[&str] = &["leader", "spared_coordinator", "spared_worker", "any_worker", "durable"];

pub(super) const GROUPS: [Group; 12] = [
    Group {
        key: "resident_mib",
        title: "Resident memory of a process, MiB",
        gauges: NODES,
        noise: Some(1.0),
    },
    Group {
        key: "files_mib",
        title: "Memory for files, MiB",
        gauges: &["by_kernel", "by_leader"],
        noise: Some(64.0),
    },
    Group {
        key: "descriptors",
        title: "Descriptors of a process",
        gauges: NODES,
        noise: Some(2.0),
    },
    Group { key: "threads", title: "Threads of a process", gauges: NODES, noise: Some(2.0) },
    Group {
        key: "spared_worker",
        title: "A spared worker's",
        gauges: &["mounts", "processes", "files"],
        noise: Some(2.0),
    },
    Group {
        key: "disk_mib",
        title: "The spared coordinator's disk, MiB",
        gauges: &["log", "state"],
        noise: Some(4.0),
    },
    Group { key: "records", title: "Records in the catalog", gauges: RECORDS, noise: Some(10.0) },
    Group { key: "catalog_kib", title: "Their size, KiB", gauges: RECORDS, noise: Some(10.0) },
    Group {
        key: "durable_mib",
        title: "Durable storage, MiB",
        gauges: &["on_disk"],
        noise: Some(64.0),
    },
    Group {
        key: "objects",
        title: "Objects in durable storage",
        gauges: &["on_disk"],
        noise: Some(10.0),
    },
    Group {
        key: "backlog_mib",
        title: "Checkpoint backlog, MiB",
        gauges: &["by_leader"],
        noise: Some(64.0),
    },
    Group { key: "jobs", title: "Jobs", gauges: &["succeeded"], noise: None },
];

const RECORDS: &[&str] = &["lineage_and_paths", "answers", "jobs", "expiries"];

/// A leader that takes longer has failed, and the sample goes without its figures.
const ANSWER_TIME_MAX: Duration = Duration::from_secs(3);

/// The gauges at one moment, by group and name. One that could not be read is absent.
#[derive(Default)]
pub(super) struct Sample {
    pub(super) at: Duration,
    pub(super) values: BTreeMap<(&'static str, &'static str), f64>,
}

impl Sample {
    pub(super) fn get(&self, group: &Group, gauge: &'static str) -> Option<f64> {
        self.values.get(&(group.key, gauge)).copied()
    }

    fn add(&mut self, group: &'static str, gauge: &'static str, value: f64) {
        *self.values.entry((group, gauge)).or_default() += value;
    }

    /// The mean of what could be read of `each`.
    fn add_mean(&mut self, group: &'static str, gauge: &'static str, each: &[Option<f64>]) {
        let count = each.iter().flatten().count() as f64;
        each.iter().flatten().for_each(|value| self.add(group, gauge, value / count));
    }
}

/// Every gauge, with its group.
pub(super) fn all() -> impl Iterator<Item = (&'static Group, &'static str)> {
    GROUPS.iter().flat_map(|group| group.gauges.iter().map(move |&gauge| (group, gauge)))
}

pub(super) struct Gauges<'a> {
    pub(super) testbed: &'a Testbed,
    pub(super) spared: &'a Spared,
    pub(super) tally: &'a Tally,
    pub(super) start: Instant,
}

impl Gauges<'_> {
    /// Each sample is written as it is taken, so that a run can be looked at before it ends.
    pub(super) async fn watch(
        &self,
        duration: Duration,
        period: Duration,
        csv: PathBuf,
    ) -> Result<Vec<Sample>> {
        let mut file =
            File::create(&csv).with_context(|| format!("cannot write {}", csv.display()))?;
        let names: String = all().map(|(group, gauge)| format!(",{}.{gauge}", group.key)).collect();
        writeln!(file, "second{names}")?;
        let (mut ticks, mut samples) = (tokio::time::interval(period), Vec::new());
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while ticks.tick().await < (self.start + duration).into() {
            let sample = self.sample(ANSWER_TIME_MAX).await;
            let cell = |value: f64| ((value * 10.0).round() / 10.0).to_string();
            let cells = all().map(|(group, gauge)| sample.get(group, gauge).map(cell));
            let cells: Vec<_> = cells.map(Option::unwrap_or_default).collect();
            writeln!(file, "{},{}", sample.at.as_secs(), cells.join(","))?;
            samples.push(sample);
        }
        Ok(samples)
    }

    /// Waits for the leader's figures for no longer than `patience`.
    pub(super) async fn sample(&self, patience: Duration) -> Sample {
        let mut sample = Sample { at: self.start.elapsed(), ..Sample::default() };
        sample.add("jobs", "succeeded", self.tally.jobs.get() as f64);
        let leader = timeout(patience, self.ask_leader(&mut sample)).await;
        let (cluster, spared) = (&self.testbed.cluster, self.spared);
        let nodes = [
            leader.ok().and_then(Result::ok).unwrap_or_default(),
            vec![spared.coordinator.clone()],
            spared.workers.clone(),
            cluster.role(Role::Worker),
            cluster.role(Role::Durable),
        ];
        for (gauge, nodes) in NODES.iter().zip(&nodes) {
            sample.add_mean("resident_mib", gauge, &self.each(nodes, |_, pid| resident_mib(pid)));
            sample.add_mean("descriptors", gauge, &self.each(nodes, |_, pid| entries(pid, "fd")));
            sample.add_mean("threads", gauge, &self.each(nodes, |_, pid| entries(pid, "task")));
        }
        self.measure_workers(&mut sample);
        self.measure_disks(&mut sample);
        sample
    }

    /// Gives the leader, as a list of one or none.
    async fn ask_leader(&self, sample: &mut Sample) -> Result<Vec<Node>> {
        let status = self.testbed.status().await?;
        let up = status.workers.iter().filter(|worker| worker.up);
        sample.add("files_mib", "by_leader", mib(up.map(|worker| worker.memory_used).sum()));
        sample.add("backlog_mib", "by_leader", mib(status.checkpoints.backlog));
        for table in self.testbed.client.count_records().try_collect::<Vec<_>>().await? {
            let own = RECORDS.iter().find(|&&gauge| gauge == table.name);
            let gauge = own.unwrap_or(&RECORDS[0]);
            sample.add("records", gauge, table.records as f64);
            sample.add("catalog_kib", gauge, table.size.0 as f64 / 1024.0);
        }
        let cluster = (*self.testbed.cluster).clone();
        Ok(tokio::task::spawn_blocking(move || cluster.leader()).await??.into_iter().collect())
    }

    fn measure_workers(&self, sample: &mut Sample) {
        // A worker's tmpfs is mounted only in its own namespace.
        let files = |node: &Node, pid: u32| {
            let folder = self.testbed.cluster.data_dir(node);
            Tree::at(format!("/proc/{pid}/root{}", folder.display()).as_ref())
        };
        let mounts = |_: &Node, pid| {
            Some(fs::read_to_string(format!("/proc/{pid}/mounts")).ok()?.lines().count() as f64)
        };
        let spared = &self.spared.workers;
        sample.add_mean("spared_worker", "mounts", &self.each(spared, mounts));
        let processes = self.each(spared, |_, pid| Some(descendants(pid) as f64));
        sample.add_mean("spared_worker", "processes", &processes);
        let entries = self.each(spared, |node, pid| Some(files(node, pid).entries() as f64));
        sample.add_mean("spared_worker", "files", &entries);
        // The whole machine's, so that memory which a killed worker left behind is in it.
        if let Ok(shared) = crate::usage::shared_memory() {
            sample.add("files_mib", "by_kernel", mib(shared));
        }
    }

    fn measure_disks(&self, sample: &mut Sample) {
        let cluster = &self.testbed.cluster;
        let folder = cluster.data_dir(&self.spared.coordinator);
        let (log, all) = (Tree::at(&folder.join("log")).size, Tree::at(&folder).size);
        sample.add("disk_mib", "log", mib(log));
        sample.add("disk_mib", "state", mib(all.saturating_sub(log)));
        for durable in cluster.role(Role::Durable) {
            let tree = Tree::at(&cluster.data_dir(&durable));
            sample.add("durable_mib", "on_disk", mib(tree.size));
            sample.add("objects", "on_disk", tree.files as f64);
        }
    }

    fn each(&self, nodes: &[Node], read: impl Fn(&Node, u32) -> Option<f64>) -> Vec<Option<f64>> {
        nodes.iter().map(|node| read(node, self.testbed.cluster.pid(node)?)).collect()
    }
}

/// All that is under a folder. What vanishes meanwhile counts for nothing.
#[derive(Default)]
struct Tree {
    files: u64,
    folders: u64,
    size: ByteCount,
}

impl Tree {
    fn at(folder: &Path) -> Self {
        let (mut tree, mut folders) = (Self::default(), vec![folder.to_owned()]);
        while let Some(folder) = folders.pop() {
            for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
                let Ok(metadata) = entry.metadata() else { continue };
                tree.size += ByteCount(metadata.blocks() * 512);
                if metadata.is_dir() {
                    tree.folders += 1;
                    folders.push(entry.path());
                } else {
                    tree.files += 1;
                }
            }
        }
        tree
    }

    fn entries(&self) -> u64 {
        self.files + self.folders
    }
}

fn mib(bytes: ByteCount) -> f64 {
    bytes.0 as f64 / ByteCount::mib(1).0 as f64
}

/// Without the files that it has mapped from a tmpfs, which are counted as files.
fn resident_mib(pid: u32) -> Option<f64> {
    let field = |field| processes::memory(pid, "status", field).ok();
    Some(mib(field("RssAnon")? + field("RssFile")?))
}

fn entries(pid: u32, folder: &str) -> Option<f64> {
    Some(fs::read_dir(format!("/proc/{pid}/{folder}")).ok()?.count() as f64)
}

/// Zombies included.
fn descendants(pid: u32) -> usize {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists =
        threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    let children = lists.collect::<Vec<_>>().join(" ");
    children.split_whitespace().flat_map(str::parse).map(|child| 1 + descendants(child)).sum()
}
