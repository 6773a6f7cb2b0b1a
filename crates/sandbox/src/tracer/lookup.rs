//! Follows a task's paths as the kernel will, and remembers every part of the runtime on the way.

use std::{
    ffi::{OsStr, OsString},
    fs, io,
    os::{fd::AsFd, unix::ffi::OsStrExt},
    path::{Component, Path, PathBuf},
};

use rustc_hash::FxHashMap;
use rustix::{
    fs::{Access, AtFlags, FileType, Stat},
    io::Errno,
};

use super::{
    Tracer,
    tracee::{Call, Tracee},
};
use crate::{
    INPUTS, OUTPUTS, PROGRAM, RuntimeUse, SCRATCH,
    launcher::{MOUNT_POINT, Root, outside},
    runtime::Version,
};

/// The kernel's own bound.
const LINKS_MAX: u32 = 40;
const FOLDERS_KEPT: usize = 4096;

/// How a call names a file.
#[derive(Clone, Copy)]
pub(super) struct Place {
    folder: i32,
    /// Where the path is in the thread's memory.
    path: Option<u64>,
    flags: i32,
}

impl Place {
    pub(super) fn path(address: u64) -> Self {
        Self { folder: libc::AT_FDCWD, path: Some(address), flags: 0 }
    }

    pub(super) fn at(folder: u64, address: u64, flags: u64) -> Self {
        let means_folder = address == 0 && flags as i32 & libc::AT_EMPTY_PATH != 0;
        Self {
            folder: folder as i32,
            path: (!means_folder).then_some(address),
            flags: flags as i32,
        }
    }

    pub(super) fn descriptor(descriptor: u64) -> Self {
        Self::at(descriptor, 0, libc::AT_EMPTY_PATH as u64)
    }

    pub(super) fn link_itself(self) -> Self {
        Self { flags: self.flags | libc::AT_SYMLINK_NOFOLLOW, ..self }
    }
}

#[derive(Clone)]
pub(super) struct Found {
    /// As the task sees it, with no links. A pipe or a deleted file has none.
    pub(super) path: Option<PathBuf>,
    pub(super) stat: Stat,
    /// If it is a link to something with a path.
    pub(super) target: Option<PathBuf>,
}

impl Found {
    pub(super) fn kind(&self) -> FileType {
        FileType::from_raw_mode(self.stat.st_mode)
    }
}

pub(super) struct Lookup<'root> {
    root: &'root Root,
    /// The runtime as far as the task has seen it, and whether it opened each part.
    seen: FxHashMap<OsString, (Found, bool)>,
    /// Where folders lead, as the task spelt them, if nothing on the way can change.
    folders: FxHashMap<Vec<u8>, Position>,
}

/// How far a walk has come.
#[derive(Clone)]
struct Position {
    at: PathBuf,
    links: u32,
    /// Whether the same walk would come here again, whatever the task does.
    is_fixed: bool,
}

impl Tracer<'_, '_> {
    pub(super) fn find(&mut self, call: &Call, place: Place) -> Result<Found, Errno> {
        let path = place.path.map(|address| call.thread.read_path(address)).transpose()?;
        match path.filter(|path| !path.as_os_str().is_empty()) {
            Some(path) => {
                let follow = place.flags & libc::AT_SYMLINK_NOFOLLOW == 0;
                let process = self.schedule.current_process();
                self.lookup.walk(call.thread, process, place.folder, &path, follow)
            }
            None if place.flags & libc::AT_EMPTY_PATH != 0 => descriptor(call.thread, place.folder),
            None => Err(Errno::NOENT),
        }
    }
}

impl<'root> Lookup<'root> {
    pub(super) fn new(root: &'root Root) -> Self {
        let mut lookup = Self { root, seen: FxHashMap::default(), folders: FxHashMap::default() };
        // A restored runtime needs all of these, if only to be mounted.
        for path in root.runtime() {
            let _ = lookup.entry(path);
        }
        lookup
    }

    pub(super) fn is_runtime(&self, path: &Path) -> bool {
        self.root.runtime().iter().any(|top| matches!(after(top, path), Some([] | [b'/', ..])))
    }

    pub(super) fn walk(
        &mut self,
        thread: Tracee,
        process: Tracee,
        folder: i32,
        path: &Path,
        follow: bool,
    ) -> Result<Found, Errno> {
        let bytes = path.as_os_str().as_bytes();
        let wants_folder = matches!(bytes, [.., b'/'] | [.., b'/', b'.']);
        let (mut position, rest) = match bytes.iter().rposition(|&byte| byte == b'/') {
            Some(last) if path.is_absolute() && !wants_folder => {
                let (parent, name) = bytes.split_at(last + 1);
                (self.enter(process, parent)?, Path::new(OsStr::from_bytes(name)))
            }
            _ => {
                let at = match path.is_absolute() {
                    true => PathBuf::from("/"),
                    false => descriptor(thread, folder)?.path.ok_or(Errno::NOENT)?,
                };
                (Position { at, links: 0, is_fixed: false }, path)
            }
        };
        self.advance(process, &mut position, rest, follow || wants_folder, wants_folder)
    }

    /// Walks to a folder from the root. Most of a program's paths are in a few of them.
    fn enter(&mut self, process: Tracee, folder: &[u8]) -> Result<Position, Errno> {
        if let Some(known) = self.folders.get(folder) {
            return Ok(known.clone());
        }
        let mut position = Position { at: "/".into(), links: 0, is_fixed: true };
        let rest = Path::new(OsStr::from_bytes(&folder[1..]));
        self.advance(process, &mut position, rest, true, true)?;
        if position.is_fixed && self.folders.len() < FOLDERS_KEPT {
            self.folders.insert(folder.into(), position.clone());
        }
        Ok(position)
    }

    fn advance(
        &mut self,
        process: Tracee,
        Position { at, links, is_fixed }: &mut Position,
        path: &Path,
        follow: bool,
        wants_folder: bool,
    ) -> Result<Found, Errno> {
        let mut left = steps(path);
        while let Some(name) = left.pop() {
            if name == ".." {
                at.pop();
                continue;
            }
            at.push(name);
            *is_fixed = *is_fixed && (!may_change(at) || self.is_runtime(at));
            let mut found = match at.strip_prefix("/proc") {
                Ok(inner) => in_proc(process, inner)?,
                Err(_) => self.entry(at)?,
            };
            if found.kind() == FileType::Symlink && (follow || !left.is_empty()) {
                *links += 1;
                match found.target {
                    _ if *links > LINKS_MAX => return Err(Errno::LOOP),
                    Some(target) => {
                        at.pop();
                        left.extend(steps(&target));
                        continue;
                    }
                    None => found = through(at)?,
                }
            }
            if found.kind() != FileType::Directory && (wants_folder || !left.is_empty()) {
                return Err(Errno::NOTDIR);
            }
            if left.is_empty() {
                return Ok(found);
            }
        }
        self.entry(at)
    }

    /// What is at `path`, in which only the last name may be a link.
    pub(super) fn entry(&mut self, path: &Path) -> Result<Found, Errno> {
        if let Some((found, _)) = self.seen.get(path.as_os_str()) {
            return Ok(found.clone());
        }
        let stat = self.root.look_at(path)?;
        self.note(path, stat)
    }

    /// The same, for a `name` that was listed in `folder`, which is at `path`'s parent.
    pub(super) fn listed(
        &mut self,
        folder: impl AsFd,
        name: &OsStr,
        path: &Path,
    ) -> Result<Found, Errno> {
        if let Some((found, _)) = self.seen.get(path.as_os_str()) {
            return Ok(found.clone());
        }
        self.note(path, rustix::fs::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW)?)
    }

    fn note(&mut self, path: &Path, stat: Stat) -> Result<Found, Errno> {
        let mut found = Found { path: Some(path.into()), stat, target: None };
        if found.kind() == FileType::Symlink {
            found.target = Some(fs::read_link(outside(path)).map_err(|_| Errno::NOENT)?);
        }
        if self.is_runtime(path) {
            self.seen.insert(path.into(), (found.clone(), false));
        }
        Ok(found)
    }

    pub(super) fn note_opened(&mut self, found: &Found) {
        if let Some(path) = &found.path
            && let Some((_, opened @ false)) = self.seen.get_mut(path.as_os_str())
        {
            *opened = rustix::fs::access(outside(path), Access::READ_OK).is_ok();
        }
    }

    /// Fails if an opened file has changed meanwhile, as then we cannot tell what the task read.
    pub(super) fn into_runtime_use(self) -> io::Result<RuntimeUse> {
        let mut used = RuntimeUse::new(self.root.base());
        for (path, (found, opened)) in self.seen {
            let path = PathBuf::from(path);
            let version_now = || self.root.look_at(&path).map(|stat| Version::of(&stat));
            let is_read = opened && found.kind() == FileType::RegularFile;
            if is_read && version_now() != Ok(Version::of(&found.stat)) {
                return Err(io::Error::other(format!(
                    "{} changed during the task",
                    path.display()
                )));
            }
            used.add(path, &found.stat, found.target, opened);
        }
        Ok(used)
    }
}

/// The bytes of `path` after those of `top`. It is several times as quick as comparing names.
fn after<'path>(top: &Path, path: &'path Path) -> Option<&'path [u8]> {
    path.as_os_str().as_bytes().strip_prefix(top.as_os_str().as_bytes())
}

/// All else is read-only, and either the launcher's own or the runtime.
fn may_change(path: &Path) -> bool {
    let is_in = |top| matches!(after(Path::new(top), path), Some([b'/', ..]));
    [INPUTS, OUTPUTS, PROGRAM, SCRATCH, "/proc"].into_iter().any(is_in)
}

/// The names in `path`, last first. A leading `/` counts as one, and pushing it starts afresh.
fn steps(path: &Path) -> Vec<OsString> {
    let parts = path.components().rev().filter(|part| *part != Component::CurDir);
    parts.map(|part| part.as_os_str().to_owned()).collect()
}

fn descriptor(thread: Tracee, descriptor: i32) -> Result<Found, Errno> {
    let link = match descriptor {
        libc::AT_FDCWD => format!("/proc/{}/cwd", thread.0),
        _ => format!("/proc/{}/fd/{descriptor}", thread.0),
    };
    through(Path::new(&link)).map_err(|_| Errno::BADF)
}

/// What one of the links in the launcher's `/proc` stands for.
fn through(link: &Path) -> Result<Found, Errno> {
    let stat = rustix::fs::stat(link)?;
    let path = fs::read_link(link).ok().filter(|_| stat.st_nlink > 0);
    let path =
        path.and_then(|path| Some(Path::new("/").join(path.strip_prefix(MOUNT_POINT).ok()?)));
    Ok(Found { path, stat, target: None })
}

/// Of `/proc`, a pinned task sees only its own program, folder and descriptors. The rest tells of
/// the host and of real time.
fn in_proc(process: Tracee, inner: &Path) -> Result<Found, Errno> {
    let (id, path) = (process.0.to_string(), Path::new("/proc").join(inner));
    let names: Vec<_> = inner.iter().map(OsStr::as_bytes).collect();
    let target = match names[..] {
        [] => None,
        [b"self"] => Some(id.into()),
        [first, ..] if first != id.as_bytes() => return Err(Errno::NOENT),
        [_] | [_, b"fd"] => None,
        [_, b"exe" | b"cwd"] | [_, b"fd", _] => through(&path)?.path,
        _ => return Err(Errno::NOENT),
    };
    Ok(Found { stat: rustix::fs::lstat(&path)?, path: Some(path), target })
}
