//! The machine that a benchmark runs on: its cores, its CPU time, its scratch space and signals.

use std::{
    fmt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Other work that slows only the no-store run raises every share, even past 1.
pub(crate) fn warn_if_busy() -> Result<()> {
    let loads = std::fs::read_to_string("/proc/loadavg")?;
    let load: f64 = loads.split(' ').next().unwrap_or_default().parse()?;
    if load > cores() as f64 / 4.0 {
        println!(
            "The load average is {load}. If other work is still running, do not trust the shares."
        );
    }
    Ok(())
}

pub(crate) fn program_beside_this_one(name: &str) -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name(name);
    ensure!(path.exists(), "{} is missing: run `./dev build`", path.display());
    Ok(path)
}

/// Runs `work` until it ends or the user interrupts. It is then dropped, and everything that it
/// started or created is owned by a value that cleans up when dropped.
pub(crate) fn until_interrupted(work: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        let mut hangup = signal(SignalKind::hangup())?;
        tokio::select! {
            biased;
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
            _ = hangup.recv() => bail!("hung up"),
            outcome = work => outcome,
        }
    })
}

/// A folder that is removed when this is dropped.
pub(crate) struct Scratch(PathBuf);

impl Scratch {
    pub(crate) fn new_in(parent: &Path) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("regrow-bench-").tempdir_in(parent);
        Ok(Self(folder.with_context(|| format!("cannot write in {}", parent.display()))?.keep()))
    }

    pub(crate) fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // A process that was only just killed may still add a file.
        for _ in 0..20 {
            if std::fs::remove_dir_all(&self.0).is_ok() || !self.0.exists() {
                return;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        eprintln!("cannot remove {}: remove it by hand", self.0.display());
    }
}

/// How all the machine's cores spent their time, in clock ticks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CpuTime {
    user: u64,
    system: u64,
    idle: u64,
}

impl CpuTime {
    pub(crate) fn since_boot() -> Result<Self> {
        let stat = std::fs::read_to_string("/proc/stat")?;
        let ticks: Vec<u64> =
            stat.split_whitespace().skip(1).map_while(|word| word.parse().ok()).collect();
        let [user, nice, system, idle, io_wait, interrupts, soft_interrupts, ..] = ticks[..] else {
            bail!("/proc/stat does not start with the CPU's times");
        };
        let system = system + interrupts + soft_interrupts;
        Ok(Self { user: user + nice, system, idle: idle + io_wait })
    }

    pub(crate) fn busy_share(self) -> f64 {
        (self.user + self.system) as f64 / (self.user + self.system + self.idle).max(1) as f64
    }

    pub(crate) fn since(self, earlier: Self) -> Self {
        Self {
            user: self.user.saturating_sub(earlier.user),
            system: self.system.saturating_sub(earlier.system),
            idle: self.idle.saturating_sub(earlier.idle),
        }
    }
}

impl fmt::Display for CpuTime {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let total = (self.user + self.system + self.idle).max(1) as f64;
        let [user, system, idle] =
            [self.user, self.system, self.idle].map(|ticks| 100.0 * ticks as f64 / total);
        write!(formatter, "{user:.0} / {system:.0} / {idle:.0}")
    }
}
