//! What a task learns about files, apart from their bytes: times, inode numbers, owners, and the
//! order of a folder's names.

use std::{
    ffi::OsString,
    fs,
    os::{
        fd::OwnedFd,
        unix::{ffi::OsStrExt, fs::DirEntryExt},
    },
    path::{Path, PathBuf},
    time::Duration,
};

use rustc_hash::FxHashMap;
use rustix::{
    fs::{FileType, SeekFrom, Stat},
    io::Errno,
};

use super::{
    Reply, Traced, Tracer,
    clock::USUAL_START,
    lookup::{Found, Place},
    schedule::Wait,
    streams::is_random_device,
    tracee::{Call, Plain},
};
use crate::{Cause, INPUTS, OUTPUTS, PROGRAM, SCRATCH, launcher::outside};

/// Programs size their buffers by this.
const BLOCK_BYTES: i64 = 64 << 10;
const LISTINGS_KEPT: usize = 1024;
const LISTING_REPLY_BYTES_MAX: u64 = 1 << 20;
/// Nothing tells us when a lock is released, so a waiter tries again this often.
const LOCK_RETRY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Files {
    /// Inodes are numbered in the order in which the task meets them.
    inodes: FxHashMap<Identity, u64>,
    /// Folders as they were when their listing began, since a position in one is an index.
    listings: FxHashMap<PathBuf, Vec<Listed>>,
}

#[derive(PartialEq, Eq, Hash)]
enum Identity {
    /// Of what the task was given, where hard links differ from host to host.
    Path(OsString),
    /// Of what it made, which it may rename.
    Inode { device: u64, inode: u64 },
}

struct Listed {
    name: OsString,
    inode: u64,
    kind: u8,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Origin {
    Runtime,
    /// Inputs and the program.
    Worker,
    /// The rest of the root folder.
    Launcher,
    Task,
}

impl Tracer<'_, '_> {
    pub(super) fn open(&mut self, call: &Call, place: Place, flags: i32) -> Traced<Reply> {
        let place = if flags & libc::O_NOFOLLOW != 0 { place.link_itself() } else { place };
        match self.find(call, place) {
            Ok(found) if is_random_device(found.stat.st_mode, found.stat.st_rdev) => {
                self.trap_streams(call)?;
            }
            Ok(found) if flags & libc::O_PATH == 0 => self.lookup.note_opened(&found),
            Err(errno) if flags & libc::O_CREAT == 0 => return Err(errno.into()),
            Ok(_) | Err(_) => {}
        }
        Ok(Reply::Proceed)
    }

    /// For calls that the kernel can answer, once we have noted what they look at.
    pub(super) fn look_up(&mut self, call: &Call, place: Place) -> Traced<Reply> {
        self.find(call, place)?;
        Ok(Reply::Proceed)
    }

    pub(super) fn read_link(&mut self, call: &Call, place: Place) -> Traced<Reply> {
        let found = self.find(call, place.link_itself())?;
        // The text for a pipe would show its real inode number.
        if found.kind() == FileType::Symlink && found.target.is_none() {
            return Err(Errno::NOENT.into());
        }
        Ok(Reply::Proceed)
    }

    pub(super) fn stat(&mut self, call: &Call, place: Place, address: u64) -> Traced<Reply> {
        let found = self.find(call, place)?;
        let (real, kind, origin) = (&found.stat, found.kind(), self.origin(found.path.as_deref()));
        let is_file = kind == FileType::RegularFile;
        let mut stat = libc::stat::zeroed();
        stat.st_dev = 1;
        stat.st_ino = self.inode_number(found.path.as_deref(), real.st_dev, real.st_ino);
        stat.st_nlink = if origin == Origin::Task && is_file { real.st_nlink } else { 1 };
        stat.st_mode = mode_seen(&found, origin);
        stat.st_rdev = real.st_rdev;
        stat.st_size = if kind == FileType::Directory { 4096 } else { real.st_size };
        stat.st_blksize = BLOCK_BYTES;
        stat.st_blocks = (stat.st_size as u64).div_ceil(512) as i64;
        stat.st_mtime = match origin {
            // Python compiles a module anew if this is not the time noted in its cached form.
            Origin::Runtime if is_file => real.st_mtime,
            Origin::Task => self.clock.start().as_secs() as i64,
            _ => USUAL_START.as_secs() as i64,
        };
        (stat.st_atime, stat.st_ctime) = (stat.st_mtime, stat.st_mtime);
        call.thread.write(address, &stat)?;
        Ok(Reply::Return(0))
    }

    pub(super) fn describe_file_system(&mut self, call: &Call, place: Place) -> Traced<Reply> {
        self.find(call, place)?;
        let mut system = libc::statfs::zeroed();
        (system.f_type, system.f_namelen) = (libc::TMPFS_MAGIC, 255);
        (system.f_bsize, system.f_frsize) = (4096, 4096);
        (system.f_blocks, system.f_bfree, system.f_bavail) = (1 << 24, 1 << 24, 1 << 24);
        (system.f_files, system.f_ffree) = (1 << 24, 1 << 24);
        call.thread.write(call.arguments[1], &system)?;
        Ok(Reply::Return(0))
    }

    pub(super) fn list_folder(&mut self, call: &Call) -> Traced<Reply> {
        let [descriptor, address, room, ..] = call.arguments;
        let found = self.find(call, Place::descriptor(descriptor))?;
        if found.kind() != FileType::Directory {
            return Err(Errno::NOTDIR.into());
        }
        let path = found.path.ok_or(Errno::NOENT)?;
        let folder = self.borrow(descriptor)?;
        let mut position = rustix::fs::tell(&folder)?;
        if position == 0 || !self.files.listings.contains_key(&path) {
            let listing = self.take_listing(&folder, &path, &found.stat)?;
            if self.files.listings.len() >= LISTINGS_KEPT {
                self.files.listings.retain(|kept, _| path.starts_with(kept));
            }
            self.files.listings.insert(path.clone(), listing);
        }
        let room = u64::from(room as u32).min(LISTING_REPLY_BYTES_MAX) as usize;
        let mut records = Vec::new();
        for entry in self.files.listings[&path].iter().skip(position as usize) {
            let record = entry.encode(position + 1);
            match records.len() {
                0 if record.len() > room => return Err(Errno::INVAL.into()),
                used if used + record.len() > room => break,
                _ => records.extend(record),
            }
            position += 1;
        }
        call.thread.write_all(address, &records)?;
        rustix::fs::seek(&folder, SeekFrom::Start(position))?;
        Ok(Reply::Return(records.len() as i64))
    }

    fn take_listing(
        &mut self,
        folder: &OwnedFd,
        path: &Path,
        stat: &Stat,
    ) -> Result<Vec<Listed>, Errno> {
        let (device, inode) = (stat.st_dev, stat.st_ino);
        let entries = fs::read_dir(outside(path)).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let mut entries =
            entries.map_err(|error| Errno::from_io_error(&error).unwrap_or(Errno::IO))?;
        entries.sort_by_cached_key(fs::DirEntry::file_name);
        if self.pins.changes(Cause::DirectoryOrder) {
            entries.reverse();
        }
        let inode = self.inode_number(Some(path), device, inode);
        let dot = |name: &str| Listed { name: name.into(), inode, kind: libc::DT_DIR };
        let mut listing = vec![dot("."), dot("..")];
        for entry in entries {
            let name = entry.file_name();
            let path = path.join(&name);
            let found = self.lookup.listed(folder, &name, &path);
            let kind = found.map_or(0, |found| found.stat.st_mode >> 12) as u8;
            let inode = self.inode_number(Some(&path), device, entry.ino());
            listing.push(Listed { name, inode, kind });
        }
        Ok(listing)
    }

    /// Serves `flock`, and the forms of `fcntl` that wait for a lock.
    pub(super) fn lock_file(&mut self, call: &Call) -> Traced<Reply> {
        let mut arguments = call.arguments;
        arguments[1] = match (call.number, arguments[1] as i32) {
            (libc::SYS_flock, operation) => operation | libc::LOCK_NB,
            (_, libc::F_SETLKW) => libc::F_SETLK,
            _ => libc::F_OFD_SETLK,
        } as u64;
        let result = self.run_instead(call, call.number, arguments)?;
        if result != (-libc::EAGAIN).into() || arguments == call.arguments {
            return Ok(Reply::Return(result));
        }
        self.back_to(call)?;
        self.thread().deadline = None;
        Ok(self.wait_up_to(Wait::Nothing, Some(LOCK_RETRY), -libc::EINTR))
    }

    fn origin(&self, path: Option<&Path>) -> Origin {
        match path {
            None => Origin::Task,
            Some(path) if self.lookup.is_runtime(path) => Origin::Runtime,
            Some(path) if path.starts_with(OUTPUTS) || path.starts_with(SCRATCH) => Origin::Task,
            Some(path) if path.starts_with(INPUTS) || path.starts_with(PROGRAM) => Origin::Worker,
            Some(_) => Origin::Launcher,
        }
    }

    fn inode_number(&mut self, path: Option<&Path>, device: u64, inode: u64) -> u64 {
        let identity = match path {
            Some(path) if self.origin(Some(path)) != Origin::Task => Identity::Path(path.into()),
            _ => Identity::Inode { device, inode },
        };
        let first = if self.pins.changes(Cause::Identity) { 77_777 } else { 100 };
        let next = first + self.files.inodes.len() as u64;
        *self.files.inodes.entry(identity).or_insert(next)
    }
}

/// How a worker happens to keep an input must not show.
fn mode_seen(found: &Found, origin: Origin) -> u32 {
    let mode = found.stat.st_mode;
    let is_program = found.path.as_ref().is_some_and(|path| path.starts_with(PROGRAM));
    let is_top = |path: &Path| path == Path::new(OUTPUTS) || path == Path::new(SCRATCH);
    match (origin, found.kind()) {
        _ if found.path.as_deref().is_some_and(is_top) => libc::S_IFDIR | 0o755,
        (Origin::Worker | Origin::Runtime, FileType::Directory) => libc::S_IFDIR | 0o755,
        (Origin::Worker, FileType::RegularFile) if is_program && mode & 0o100 != 0 => {
            libc::S_IFREG | 0o755
        }
        (Origin::Worker, FileType::RegularFile) => libc::S_IFREG | 0o644,
        (Origin::Runtime, _) => mode & (libc::S_IFMT | 0o777),
        _ => mode,
    }
}

impl Listed {
    /// As a `struct linux_dirent64`.
    fn encode(&self, next_position: u64) -> Vec<u8> {
        let length = (19 + self.name.len() + 1).next_multiple_of(8);
        let mut record = [
            &self.inode.to_ne_bytes()[..],
            &next_position.to_ne_bytes(),
            &(length as u16).to_ne_bytes(),
            &[self.kind],
            self.name.as_bytes(),
        ]
        .concat();
        record.resize(length, 0);
        record
    }
}
