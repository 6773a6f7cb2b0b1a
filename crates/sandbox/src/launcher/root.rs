//! The root folder that tasks see: a read-only skeleton, the runtime, and each task's own folders.

use std::{
    fs::{self, Permissions},
    io,
    os::{
        fd::{AsRawFd, OwnedFd},
        unix::{
            ffi::OsStrExt,
            fs::{MetadataExt, PermissionsExt, symlink},
        },
    },
    path::{Path, PathBuf},
};

use rustix::{
    fs::{AtFlags, CWD, Mode, Stat},
    io::Errno,
    mount::{
        MountFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags, mount,
        mount_change, move_mount, open_tree, unmount,
    },
};

use crate::{
    INPUTS, OUTPUTS, PROGRAM, SCRATCH, Spec,
    error::{Context, checked},
    wire::Shape,
};

/// Where the root is mounted in the launcher's own view, which keeps the host's folders in order
/// to mount them. Every host has this folder, and nothing that tasks need is in it.
pub(crate) const MOUNT_POINT: &str = "/sys";

const SYSTEM_FOLDERS: [&str; 6] = ["usr", "bin", "sbin", "lib", "lib32", "lib64"];
/// What programs under `/usr` need from `/etc`, by the start of its name.
const SYSTEM_SETTINGS: [&str; 3] = ["alternatives", "ld.so.cache", "java"];

const OWN_FILES: [(&str, &str); 4] = [
    ("/etc/passwd", "root:x:0:0::/tmp:/bin/sh\n"),
    ("/etc/group", "root:x:0:\n"),
    ("/etc/hosts", "127.0.0.1 localhost regrow\n"),
    ("/etc/nsswitch.conf", "passwd: files\ngroup: files\nhosts: files\n"),
];
const OWN_LINKS: [(&str, &str); 7] = [
    ("/dev/fd", "/proc/self/fd"),
    ("/dev/stdin", "/proc/self/fd/0"),
    ("/dev/stdout", "/proc/self/fd/1"),
    ("/dev/stderr", "/proc/self/fd/2"),
    ("/dev/random", "urandom"),
    ("/dev/shm", SCRATCH),
    ("/var/tmp", SCRATCH),
];

const WRITABLE: u64 = libc::MOUNT_ATTR_NOSUID | libc::MOUNT_ATTR_NODEV;
const READ_ONLY: u64 = WRITABLE | libc::MOUNT_ATTR_RDONLY;
/// A device on a read-only mount can be written to, but its mode cannot be changed.
const DEVICE: u64 = libc::MOUNT_ATTR_NOSUID | libc::MOUNT_ATTR_RDONLY;

/// The part of the runtime that every task has, as found under `base`.
pub(crate) fn system_runtime(base: &Path) -> Vec<PathBuf> {
    let settings = fs::read_dir(base.join("etc")).into_iter().flatten().flatten();
    let settings = settings
        .filter_map(|entry| entry.file_name().into_string().ok())
        .filter(|name| SYSTEM_SETTINGS.iter().any(|start| name.starts_with(start)))
        .map(|name| format!("etc/{name}"));
    let all = SYSTEM_FOLDERS.map(String::from).into_iter().chain(settings);
    all.filter(|path| base.join(path).symlink_metadata().is_ok())
        .map(|path| Path::new("/").join(path))
        .collect()
}

/// The launcher's path for what a task sees at `path`.
pub(crate) fn outside(path: impl AsRef<Path>) -> PathBuf {
    under(Path::new(MOUNT_POINT), path.as_ref())
}

pub(crate) fn under(base: &Path, path: &Path) -> PathBuf {
    base.join(path.strip_prefix("/").unwrap_or(path))
}

/// Leaves only processes in the launcher's `/proc`, which makes it quick to list.
pub(super) fn narrow_proc() -> io::Result<()> {
    let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC;
    mount("proc", "/proc", "proc", flags, c"subset=pid").context("mount /proc")
}

/// The mounted root.
pub(crate) struct Root {
    top: OwnedFd,
    /// Where the runtime comes from: the host's root, or a restored runtime.
    base: PathBuf,
    /// The runtime's folders, files and links, none inside another.
    runtime: Vec<PathBuf>,
    /// Those of them that are mounted, which is all but the links.
    mounted: Vec<PathBuf>,
    /// The device and inode of what is mounted at each of a task's four folders.
    attached: [Option<(u64, u64)>; 4],
}

impl Root {
    pub(crate) fn build(shape: &Shape) -> io::Result<Self> {
        let hidden = MountFlags::NOSUID | MountFlags::NODEV;
        mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)
            .context("make mounts private")?;
        mount("proc", "/proc", "proc", hidden | MountFlags::NOEXEC, None).context("mount /proc")?;
        mount("root", MOUNT_POINT, "tmpfs", hidden, c"mode=755").context("mount a tmpfs")?;
        rustix::process::umask(Mode::from_raw_mode(0o022));
        build_skeleton(shape.pinned)?;

        let base = shape.restored_runtime.clone().unwrap_or_else(|| "/".into());
        let system = system_runtime(&base);
        // They are compared by their bytes, so `/opt/env/` must become `/opt/env`.
        let mut runtime: Vec<PathBuf> =
            system.iter().chain(&shape.runtime).map(|path| path.components().collect()).collect();
        runtime.sort();
        runtime.dedup_by(|inner, outer| inner.starts_with(outer));
        let mut mounted = Vec::new();
        for path in &runtime {
            match fs::read_link(under(&base, path)) {
                Ok(target) if system.contains(path) => symlink(target, outside(path))?,
                _ => {
                    create_mount_point(&under(&base, path), path)?;
                    mounted.push(path.clone());
                }
            }
        }
        // Last, so that no mount point is created by way of one. A runtime folder may be in the way.
        for (path, target) in OWN_LINKS.into_iter().filter(|(path, _)| !outside(path).exists()) {
            symlink(target, outside(path))?;
        }
        let top = open_tree(CWD, MOUNT_POINT, OpenTreeFlags::OPEN_TREE_CLOEXEC)?;
        restrict(&top, READ_ONLY, 0).context("make the root read-only")?;
        Ok(Self { top, base, runtime, mounted, attached: [None; 4] })
    }

    pub(crate) fn base(&self) -> &Path {
        &self.base
    }

    pub(crate) fn runtime(&self) -> &[PathBuf] {
        &self.runtime
    }

    /// What a task has at `path`, which starts with one `/`. A last link is not followed.
    pub(crate) fn look_at(&self, path: &Path) -> Result<Stat, Errno> {
        let inner = path.as_os_str().as_bytes().strip_prefix(b"/").ok_or(Errno::NOENT)?;
        rustix::fs::statat(&self.top, inner, AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH)
    }

    /// Mounts a task's folders. Unmounting makes every core take part in a grace period, so a
    /// folder that the last task had too is left as it is.
    pub(crate) fn attach(&mut self, spec: &Spec) -> io::Result<()> {
        let folders = [
            (INPUTS, Some(&spec.inputs), READ_ONLY),
            (PROGRAM, spec.program.as_ref(), READ_ONLY),
            (OUTPUTS, Some(&spec.outputs), WRITABLE),
            (SCRATCH, Some(&spec.scratch), WRITABLE),
        ];
        for ((path, source, access), attached) in folders.into_iter().zip(&mut self.attached) {
            let wanted = source.map(|source| identify(source, access)).transpose()?;
            if wanted == *attached {
                continue;
            }
            if attached.take().is_some() {
                unmount(outside(path), UnmountFlags::DETACH).context("unmount a task's folder")?;
            }
            if let Some(source) = source {
                bind(source, Path::new(path), access)?;
            }
            *attached = wanted;
        }
        self.mounted.iter().try_for_each(|path| self.mount_runtime(path))
    }

    /// Mounts a part of the runtime, unless it is mounted and the host has not replaced it since.
    fn mount_runtime(&self, path: &Path) -> io::Result<()> {
        let (source, target) = (under(&self.base, path), outside(path));
        if identify(&target, READ_ONLY).ok() == Some(identify(&source, READ_ONLY)?) {
            return Ok(());
        }
        // Fails if nothing is mounted there yet.
        let _ = unmount(&target, UnmountFlags::DETACH | UnmountFlags::NOFOLLOW);
        if path.starts_with(SCRATCH) {
            create_mount_point(&source, path)?;
        }
        bind(&source, path, READ_ONLY)
    }
}

/// Also undoes the last task's `chmod`, which could lock the folder or mark all that is made in it.
fn identify(folder: &Path, access: u64) -> io::Result<(u64, u64)> {
    let found = fs::metadata(folder).context(format_args!("find {}", folder.display()))?;
    if access == WRITABLE && found.mode() & 0o7700 != 0o700 {
        fs::set_permissions(folder, Permissions::from_mode(0o755))?;
    }
    Ok((found.dev(), found.ino()))
}

fn build_skeleton(pinned: bool) -> io::Result<()> {
    for folder in [INPUTS, OUTPUTS, SCRATCH, PROGRAM, "/etc", "/dev", "/proc", "/var"] {
        fs::create_dir(outside(folder))?;
    }
    for (path, text) in OWN_FILES {
        fs::write(outside(path), text)?;
    }
    // The tracer answers a pinned task's reads. Should it miss one, /dev/full gives zeros.
    let random = if pinned { "/dev/full" } else { "/dev/urandom" };
    for (source, path) in
        [("/dev/null", "/dev/null"), ("/dev/zero", "/dev/zero"), (random, "/dev/urandom")]
    {
        create_mount_point(Path::new(source), Path::new(path))?;
        bind(Path::new(source), Path::new(path), DEVICE)?;
    }
    let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOEXEC | MountFlags::RDONLY;
    mount("proc", outside("/proc"), "proc", flags, c"subset=pid,hidepid=ptraceable")
        .context("mount the task's /proc")
}

fn create_mount_point(source: &Path, path: &Path) -> io::Result<()> {
    let target = outside(path);
    if source.is_dir() {
        return fs::create_dir_all(&target);
    }
    target.parent().map_or(Ok(()), fs::create_dir_all)?;
    fs::write(&target, "")
}

fn bind(source: &Path, path: &Path, access: u64) -> io::Result<()> {
    let attach = || -> io::Result<()> {
        let flags = OpenTreeFlags::OPEN_TREE_CLONE
            | OpenTreeFlags::OPEN_TREE_CLOEXEC
            | OpenTreeFlags::AT_RECURSIVE;
        let tree = open_tree(CWD, source, flags)?;
        restrict(&tree, access, libc::AT_RECURSIVE)?;
        Ok(move_mount(&tree, "", CWD, outside(path), MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
    };
    attach().context(format_args!("mount {} at {}", source.display(), path.display()))
}

fn restrict(tree: &OwnedFd, access: u64, flags: i32) -> io::Result<()> {
    let change = libc::mount_attr { attr_set: access, attr_clr: 0, propagation: 0, userns_fd: 0 };
    let (tree, flags, size) = (tree.as_raw_fd(), flags | libc::AT_EMPTY_PATH, size_of_val(&change));
    // SAFETY: the kernel only reads the path and `change`, which outlive the call.
    checked(unsafe {
        libc::syscall(libc::SYS_mount_setattr, tree, c"".as_ptr(), flags, &raw const change, size)
    })
    .map(drop)
}
