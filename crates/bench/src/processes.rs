//! What a node's process uses, as the kernel counts it, and waiting for a cluster to get somewhere.

use std::{fs, os::unix::fs::MetadataExt, path::Path, time::Duration};

use anyhow::{Context, Result};
use regrow_core::ByteCount;

const POLL_PERIOD: Duration = Duration::from_millis(20);

/// A field of `/proc/PID/FILE` that is given in KiB.
pub(crate) fn memory(pid: u32, file: &str, field: &str) -> Result<ByteCount> {
    let text = fs::read_to_string(format!("/proc/{pid}/{file}"))?;
    let line = text.lines().find_map(|line| line.strip_prefix(field)?.strip_prefix(':'));
    let kib = line.and_then(|line| line.split_whitespace().next()?.parse().ok());
    Ok(ByteCount::kib(kib.with_context(|| format!("/proc/{pid}/{file} has no {field}"))?))
}

/// The CPU time of all of a process's threads, in user space and in the kernel.
pub(crate) fn cpu_time(pid: u32) -> Result<Duration> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let (_, fields) = stat.rsplit_once(')').context("a process's stat has no name")?;
    let ticks: Result<u64, _> =
        fields.split_whitespace().skip(11).take(2).map(str::parse::<u64>).sum();
    Ok(Duration::from_secs(ticks?) / rustix::param::clock_ticks_per_second() as u32)
}

/// The blocks that a folder's files take. Those that vanish meanwhile count for nothing.
pub(crate) fn disk_use(folder: &Path) -> ByteCount {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => disk_use(&entry.path()),
        Ok(metadata) => ByteCount(metadata.blocks() * 512),
        Err(_) => ByteCount::ZERO,
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

/// Asks until `has_happened` says yes.
pub(crate) async fn until(
    what: &str,
    patience: Duration,
    mut has_happened: impl AsyncFnMut() -> Result<bool>,
) -> Result<()> {
    let poll = async {
        while !has_happened().await? {
            tokio::time::sleep(POLL_PERIOD).await;
        }
        Ok(())
    };
    let outcome = tokio::time::timeout(patience, poll).await;
    outcome.with_context(|| format!("waited {patience:?} for {what}"))?
}
