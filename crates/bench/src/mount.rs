//! Measures a worker's memory from outside: the kernel's count of its tmpfs.
//!
//! That count has unfinished outputs, huge pages in full, and deleted files that a client maps.

use std::path::PathBuf;

use anyhow::{Context, Result};
use regrow::local::{Cluster, Role};
use regrow_core::ByteCount;
use rustix::fs::statvfs;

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
