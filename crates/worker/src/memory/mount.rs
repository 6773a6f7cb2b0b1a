//! Enters the worker's own user and mount namespaces, and mounts its tmpfs there.

use std::{
    ffi::CString,
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::Context;
use regrow_core::ByteCount;
use rustix::{
    mount::{MountFlags, MountPropagationFlags, mount, mount_bind, mount_change, mount_remount},
    process::{getegid, geteuid},
    thread::{UnshareFlags, unshare_unsafe},
};

use super::janitor;

/// The tmpfs is this much larger than the worker's memory. The worker keeps within its memory by
/// pausing tasks; the tmpfs's own limit only stops a task that nobody is watching. A task must
/// never meet it, because what it wrote next would depend on what else the worker held.
pub(super) const HEADROOM: ByteCount = ByteCount::gib(16);

/// Two views of one tmpfs.
pub(crate) struct Mounts {
    pub(super) writable: PathBuf,
    /// A descriptor that is merely opened read-only can be reopened for writing through `/proc`.
    /// One from this mount cannot.
    pub(super) read_only: PathBuf,
}

impl Mounts {
    /// Mounts the tmpfs under `dir`, unseen by other processes. The process must have one thread.
    pub(crate) fn enter(dir: &Path, memory: ByteCount) -> anyhow::Result<Self> {
        let mounts = Self { writable: dir.join("memory"), read_only: dir.join("memory-read-only") };
        enter_namespaces().context(
            "cannot enter a user namespace, which a worker needs for its memory; allow them with \
             the sysctls user.max_user_namespaces and, on Ubuntu, \
             kernel.apparmor_restrict_unprivileged_userns=0",
        )?;
        mounts.mount(memory + HEADROOM).with_context(|| {
            format!("cannot mount the worker's tmpfs at {}", mounts.writable.display())
        })?;
        janitor::start(&mounts.writable).context("cannot start the worker's janitor")?;
        Ok(mounts)
    }

    fn mount(&self, size: ByteCount) -> io::Result<()> {
        fs::create_dir_all(&self.writable)?;
        fs::create_dir_all(&self.read_only)?;
        let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOATIME;
        let mount_with = |more: &str| -> io::Result<()> {
            let options = CString::new(format!("size={},nr_inodes=0,mode=700{more}", size.0))?;
            Ok(mount("regrow", &self.writable, "tmpfs", flags, &*options)?)
        };
        mount_with(",huge=within_size").or_else(|error| {
            tracing::warn!(%error, "this kernel's tmpfs has no huge pages, so writes will be slow");
            mount_with("")
        })?;
        mount_bind(&self.writable, &self.read_only)?;
        Ok(mount_remount(&self.read_only, flags | MountFlags::BIND | MountFlags::RDONLY, "")?)
    }
}

fn enter_namespaces() -> io::Result<()> {
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    // SAFETY: the flags do not include `FILES`, so every descriptor stays valid.
    unsafe { unshare_unsafe(UnshareFlags::NEWUSER | UnshareFlags::NEWNS) }?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("{group} {group} 1"))?;
    Ok(mount_change("/", MountPropagationFlags::REC | MountPropagationFlags::PRIVATE)?)
}
