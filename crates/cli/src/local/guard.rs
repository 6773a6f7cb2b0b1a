//! A cluster that does not outlive its owner.

use std::{
    io::{self, PipeWriter},
    ops::Deref,
    path::Path,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};

use super::{Cluster, Options, process::Process};

/// A [`Cluster`] that is taken down when this is dropped, or when its process dies in any way.
///
/// Drop it before removing the cluster's folder, which is how the nodes are found.
#[derive(Debug)]
pub struct Guard {
    cluster: Cluster,
    _watchdog: Watchdog,
}

impl Guard {
    /// As [`Cluster::up`].
    pub fn up(binary: &Path, dir: &Path, options: &Options) -> Result<Self> {
        let watchdog = Watchdog::start(binary, dir)?;
        Ok(Self { cluster: Cluster::up(binary, dir, options)?, _watchdog: watchdog })
    }
}

impl Deref for Guard {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

/// The part of a [`Guard`] that takes the cluster down, for a cluster that something else starts.
///
/// It is a `regrow down` that waits for the end of a pipe which only the owner holds. Unlike a
/// parent-death signal, that survives the owner's threads and covers nodes that others restarted.
#[derive(Debug)]
pub struct Watchdog {
    process: Process,
    lifeline: Option<PipeWriter>,
}

impl Watchdog {
    const PATIENCE: Duration = Duration::from_secs(180);

    /// Watches over `dir`, which need not hold a cluster yet.
    pub fn start(binary: &Path, dir: &Path) -> Result<Self> {
        let (end, lifeline) = io::pipe()?;
        let mut command = Command::new(binary);
        command.args(["down", "--when-stdin-ends", "--dir"]).arg(dir);
        command.stdin(end).stdout(Stdio::null()).stderr(Stdio::null());
        let process = Process::spawn(&mut command, None)
            .with_context(|| format!("cannot run {}", binary.display()))?;
        Ok(Self { process, lifeline: Some(lifeline) })
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        self.lifeline = None;
        self.process.exits_by(Instant::now() + Self::PATIENCE);
    }
}
