//! A node's disk: a tmpfs of its own, which can be filled, emptied and rolled back.

use std::{
    ffi::CString,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, bail};
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_remount, unmount};

use super::run;

const SIZE: &str = "size=4g";

/// A node's disk.
pub struct Disk(PathBuf);

impl Disk {
    pub(super) fn mount(path: PathBuf) -> Result<Self> {
        fs::create_dir_all(&path)?;
        let options = CString::new(format!("{SIZE},mode=700"))?;
        mount("tmpfs", &path, "tmpfs", MountFlags::empty(), &*options)
            .with_context(|| format!("cannot mount a tmpfs on {path:?}"))?;
        Ok(Self(path))
    }

    pub(super) fn path(&self) -> &Path {
        &self.0
    }

    /// Shrinks it to what it holds.
    pub fn fill(&self) -> Result<()> {
        // That fails if the node has just written more, so each try leaves more room.
        for spare in (0..20).map(|doublings| 1 << doublings) {
            let usage = rustix::fs::statvfs(&self.0)?;
            let size = (usage.f_blocks - usage.f_bfree) * usage.f_frsize + spare;
            if mount_remount(&self.0, MountFlags::empty(), format!("size={size}")).is_ok() {
                return Ok(());
            }
        }
        bail!("cannot shrink {:?}", self.0)
    }

    /// Undoes [`Self::fill`].
    pub fn make_room(&self) -> Result<()> {
        Ok(mount_remount(&self.0, MountFlags::empty(), SIZE)?)
    }

    /// Removes all that it holds. The node must be down.
    pub fn empty(&self) -> Result<()> {
        run(Command::new("find").arg(&self.0).args(["-mindepth", "1", "-delete"]))
    }

    /// Makes the new folder `copy`. The node must be down.
    pub fn copy_to(&self, copy: &Path) -> Result<()> {
        run(Command::new("cp").arg("-aT").args([&self.0, copy]))
    }

    /// Goes back to `copy`, and removes that. The node must be down.
    pub fn roll_back(&self, copy: &Path) -> Result<()> {
        self.empty()?;
        run(Command::new("cp").arg("-aT").args([copy, &self.0]))?;
        Ok(fs::remove_dir_all(copy)?)
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = unmount(&self.0, UnmountFlags::DETACH);
    }
}
