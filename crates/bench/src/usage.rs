//! The memory and the network that a run uses, as the kernel counts them.
//!
//! No store is asked, so all are measured alike. Other work on the machine is counted too.

use std::{fs, time::Duration};

use anyhow::{Context, Result};
use regrow_core::ByteCount;

const SAMPLE_PERIOD: Duration = Duration::from_millis(100);

/// What a run used while its clock ran.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Usage {
    /// Shared memory, which is where every store keeps its files.
    pub(crate) memory_peak: ByteCount,
    pub(crate) memory_mean: ByteCount,
    /// All that crossed loopback: copies, durable storage and control messages.
    pub(crate) network: ByteCount,
}

/// Made before a store starts, so that its stored files count.
pub(crate) struct Meter {
    memory_before: ByteCount,
}

impl Meter {
    pub(crate) fn new() -> Result<Self> {
        Ok(Self { memory_before: shared_memory()? })
    }

    /// Watches for as long as `work` lasts, on the network that process `pid` is in.
    pub(crate) async fn during<T>(
        &self,
        pid: u32,
        work: impl Future<Output = Result<T>>,
    ) -> Result<(T, Usage)> {
        let sent_before = loopback_bytes(pid)?;
        let (mut memory_peak, mut sum, mut samples) = (ByteCount::ZERO, ByteCount::ZERO, 0);
        let mut work = std::pin::pin!(work);
        let mut ticks = tokio::time::interval(SAMPLE_PERIOD);
        let result = loop {
            tokio::select! {
                result = &mut work => break result?,
                _ = ticks.tick() => {
                    let used = shared_memory()?.saturating_sub(self.memory_before);
                    (memory_peak, sum, samples) = (memory_peak.max(used), sum + used, samples + 1);
                }
            }
        };
        let network = loopback_bytes(pid)?.saturating_sub(sent_before);
        let memory_mean = ByteCount(sum.0 / samples.max(1));
        Ok((result, Usage { memory_peak, memory_mean, network }))
    }
}

pub(crate) fn shared_memory() -> Result<ByteCount> {
    Ok(ByteCount::kib(number_after("/proc/meminfo", "Shmem:")?))
}

fn loopback_bytes(pid: u32) -> Result<ByteCount> {
    Ok(ByteCount(number_after(&format!("/proc/{pid}/net/dev"), "lo:")?))
}

fn number_after(file: &str, label: &str) -> Result<u64> {
    let text = fs::read_to_string(file)?;
    let rest = text.lines().find_map(|line| line.trim_start().strip_prefix(label));
    let number = rest.and_then(|rest| rest.split_whitespace().next()?.parse().ok());
    number.with_context(|| format!("{file} has no {label}"))
}
