//! The baseline: the same programs and slots on plain memory files, with no store at all.
//!
//! A run is a child process, because only a process with one thread can enter the user namespace
//! in which a huge-page tmpfs can be mounted without root, and that mount then ends with it.

mod graph;
mod replay;
mod slots;

use std::{
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use regrow_core::ByteCount;
use rustix::{
    mount::{MountFlags, mount},
    process::{self, Pid, Signal},
    thread::{UnshareFlags, unshare_unsafe},
};
use serde::{Deserialize, Serialize};
use tokio::{io::AsyncWriteExt, process::Command};

pub(crate) use graph::Graph;
pub(crate) use replay::replay;
pub(crate) use slots::read_back;

use crate::{
    machine::Scratch,
    outcome::Outcome,
    workload::{Plan, StageIndex},
};

/// The hidden subcommand that [`serve`] answers.
pub(crate) const SUBCOMMAND: &str = "no-store-child";

/// Where the files are.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Medium {
    /// A private tmpfs with huge pages, as a worker has.
    HugeTmpfs,
    /// `/dev/shm`.
    SystemTmpfs,
}

/// A run in which every job succeeded.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub(crate) outcome: Outcome,
    /// Every task, with those of a stage together.
    pub(crate) tasks: Vec<TaskRecord>,
    pub(crate) read_back_time: Duration,
}

/// A task as it ran. Its times are since the clock started.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TaskRecord {
    pub(crate) stage: StageIndex,
    pub(crate) start: Duration,
    pub(crate) end: Duration,
    pub(crate) written: ByteCount,
}

impl TaskRecord {
    pub(crate) fn time(&self) -> Duration {
        self.end - self.start
    }
}

#[derive(Serialize, Deserialize)]
struct Order {
    plan: Plan,
    medium: Medium,
    folder: PathBuf,
}

/// Kills a process group when dropped, so that an interrupted run leaves no operator running.
struct Group(Option<Pid>);

impl Drop for Group {
    fn drop(&mut self) {
        if let Some(leader) = self.0 {
            let _ = process::kill_process_group(leader, Signal::KILL);
        }
    }
}

pub(crate) async fn run(plan: &Plan, medium: Medium) -> Result<Run> {
    let scratch = Scratch::new_in(&match medium {
        Medium::HugeTmpfs => std::env::temp_dir(),
        Medium::SystemTmpfs => "/dev/shm".into(),
    })?;
    let order = Order { plan: plan.clone(), medium, folder: scratch.path().to_owned() };
    let mut child = Command::new(std::env::current_exe()?)
        .arg(SUBCOMMAND)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .process_group(0)
        .spawn()?;
    let mut group = Group(child.id().and_then(|id| Pid::from_raw(id as i32)));
    let mut stdin = child.stdin.take().expect("it is piped");
    stdin.write_all(&serde_json::to_vec(&order)?).await?;
    drop(stdin);
    let output = tokio::time::timeout(plan.deadline, child.wait_with_output())
        .await
        .context("the run with no store passed its deadline: raise --deadline")??;
    // The id is free for another process now.
    group.0 = None;
    ensure!(output.status.success(), "the run with no store failed: {}", output.status);
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// The child's side of [`run`]. It must be called while the process has one thread.
pub(crate) fn serve() -> Result<()> {
    let order: Order = serde_json::from_reader(std::io::stdin().lock())?;
    if let Medium::HugeTmpfs = order.medium {
        mount_huge_tmpfs(&order.folder)
            .context("cannot mount a private tmpfs: allow unprivileged user namespaces")?;
    }
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    std::env::set_current_dir(&order.folder)?;
    let run = slots::run(&order.plan)?;
    println!("{}", serde_json::to_string(&run)?);
    Ok(())
}

pub(crate) fn mount_huge_tmpfs(folder: &Path) -> Result<()> {
    let (user, group) = (process::getuid().as_raw(), process::getgid().as_raw());
    // SAFETY: the flags do not unshare the table of descriptors.
    unsafe { unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNS) }?;
    std::fs::write("/proc/self/setgroups", "deny")?;
    std::fs::write("/proc/self/uid_map", format!("0 {user} 1"))?;
    std::fs::write("/proc/self/gid_map", format!("0 {group} 1"))?;
    Ok(mount("tmpfs", folder, "tmpfs", MountFlags::empty(), c"huge=within_size,size=90%")?)
}
