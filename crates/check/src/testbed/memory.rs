//! Measures workers' memory for files from outside: asks the kernel how full each one's tmpfs is.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering},
    },
    time::Duration,
};

use super::{Host, MEMORY};

const INTERVAL: Duration = Duration::from_millis(10);

/// Samples workers for as long as it lives.
pub struct MemoryWatch {
    peak_bytes: Arc<AtomicU64>,
}

/// A worker's process, and the way into its tmpfs once that has been found.
struct Watched {
    current_pid: Arc<AtomicU32>,
    found: Option<(u32, String)>,
}

impl MemoryWatch {
    /// Starts to watch `workers`, through all their lives.
    pub fn start(workers: &[&Host]) -> Self {
        let watch = |worker: &&Host| Watched { current_pid: worker.pid.clone(), found: None };
        let mut workers: Vec<_> = workers.iter().map(watch).collect();
        let peak_bytes = Arc::new(AtomicU64::new(0));
        let shared = Arc::downgrade(&peak_bytes);
        std::thread::spawn(move || {
            while let Some(peak) = shared.upgrade() {
                let most = workers.iter_mut().filter_map(Watched::bytes_used).max();
                peak.fetch_max(most.unwrap_or(0), Ordering::Relaxed);
                std::thread::sleep(INTERVAL);
            }
        });
        Self { peak_bytes }
    }

    /// The most that any worker has used, over what it may use. Zero if nothing could be measured.
    pub fn peak_over_limit(&self) -> f64 {
        self.peak_bytes.load(Ordering::Relaxed) as f64 / MEMORY.0 as f64
    }
}

impl Watched {
    fn bytes_used(&mut self) -> Option<u64> {
        let pid = self.current_pid.load(Ordering::Relaxed);
        if self.found.as_ref().is_none_or(|found| found.0 != pid) {
            self.found = Some((pid, find_tmpfs(pid)?));
        }
        let usage = rustix::fs::statvfs(&self.found.as_ref()?.1).ok()?;
        Some((usage.f_blocks - usage.f_bfree) * usage.f_frsize)
    }
}

/// The worker's tmpfs is the one that it has and this process has not.
fn find_tmpfs(pid: u32) -> Option<String> {
    let theirs = fs::read_to_string(format!("/proc/{pid}/mountinfo")).ok()?;
    let ours = fs::read_to_string("/proc/self/mountinfo").ok()?;
    let device = |line: &str| line.split(' ').nth(2).map(str::to_owned);
    let is_private = |line: &&str| !ours.lines().any(|our| device(our) == device(line));
    let mount = theirs.lines().filter(|line| line.contains(" - tmpfs ")).find(is_private)?;
    Some(format!("/proc/{pid}/root{}", mount.split(' ').nth(4)?))
}
