//! Measures the workers' memory from outside: the kernel's count of each one's tmpfs.
//!
//! That count has unfinished outputs, huge pages in full, and deleted files that a client maps.

use std::{
    path::PathBuf,
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result};
use regrow::local::{Cluster, Role};
use regrow_core::ByteCount;
use rustix::fs::statvfs;

const SAMPLE_PERIOD: Duration = Duration::from_millis(1);

/// Samples until it is read or dropped.
pub(super) struct Gauge {
    stop: mpsc::Sender<()>,
    sampler: JoinHandle<Reading>,
}

#[derive(Default)]
pub(super) struct Reading {
    /// The most that any one worker had in use.
    pub(super) peak: ByteCount,
    /// How often all workers were sampled.
    pub(super) samples: u64,
}

impl Gauge {
    pub(super) fn start(cluster: &Cluster) -> Result<Self> {
        let mounts = Mount::all_of(cluster)?;
        let (stop, stopped) = mpsc::channel();
        let sampler = thread::spawn(move || {
            let mut reading = Reading::default();
            while stopped.recv_timeout(SAMPLE_PERIOD) == Err(RecvTimeoutError::Timeout) {
                let living = mounts.iter().filter_map(Mount::used);
                reading.peak = living.fold(reading.peak, ByteCount::max);
                reading.samples += 1;
            }
            reading
        });
        Ok(Self { stop, sampler })
    }

    pub(super) fn read(self) -> Reading {
        drop(self.stop);
        self.sampler.join().expect("the sampler does not panic")
    }
}

/// A worker's tmpfs, seen from outside.
pub(crate) struct Mount {
    path: PathBuf,
    /// Its size. While a killed worker's mounts are torn down, the path leads to the disk below.
    blocks: u64,
}

impl Mount {
    pub(crate) fn all_of(cluster: &Cluster) -> Result<Vec<Self>> {
        let mut mounts = Vec::new();
        for worker in cluster.role(Role::Worker) {
            let pid = cluster.pid(&worker).with_context(|| format!("{} is down", worker.name))?;
            let mount = cluster.data_dir(&worker).canonicalize()?.join("memory");
            // By path each time, since a descriptor would keep a killed worker's tmpfs alive.
            let mount = PathBuf::from(format!("/proc/{pid}/root{}", mount.display()));
            let usage = statvfs(&mount).with_context(|| format!("cannot measure {mount:?}"))?;
            mounts.push(Self { path: mount, blocks: usage.f_blocks });
        }
        Ok(mounts)
    }

    pub(crate) fn used(&self) -> Option<ByteCount> {
        let usage = statvfs(&self.path).ok().filter(|usage| usage.f_blocks == self.blocks)?;
        Some(ByteCount((usage.f_blocks - usage.f_bfree) * usage.f_frsize))
    }
}
