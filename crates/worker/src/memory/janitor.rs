//! A process that sleeps until the worker dies, and then empties its tmpfs.
//!
//! A tmpfs lives as long as any descriptor or mapping of any of its files, so one client could keep
//! all of a dead worker's memory. Once the files are unlinked it keeps only the one that it reads.

use std::{
    fs, io,
    os::fd::{AsRawFd, OwnedFd},
    path::Path,
};

use rustix::{
    event::{PollFd, PollFlags, poll},
    io::Errno,
    process::{PidfdFlags, getpid, pidfd_open, setsid},
};

use super::tmpfs::remove;

/// Forks the janitor. The process must have one thread.
pub(super) fn start(tmpfs: &Path) -> io::Result<()> {
    let worker = pidfd_open(getpid(), PidfdFlags::empty())?;
    // SAFETY: with one thread, the child inherits no lock that another thread holds.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        0 => {
            stand_apart(&worker);
            while poll(&mut [PollFd::new(&worker, PollFlags::IN)], None) == Err(Errno::INTR) {}
            for entry in fs::read_dir(tmpfs).into_iter().flatten().flatten() {
                let _ = remove(&entry.path());
            }
            // SAFETY: ends the process without running the worker's exit handlers.
            unsafe { libc::_exit(0) }
        }
        _ => Ok(()),
    }
}

/// Outlives a signal to the worker's process group, and holds on to neither its lock nor its log.
fn stand_apart(worker: &OwnedFd) {
    let _ = setsid();
    let _ = rustix::thread::set_name(c"regrow-janitor");
    let kept = worker.as_raw_fd() as u32;
    // SAFETY: the janitor never returns to the code that owns the other descriptors.
    unsafe {
        libc::signal(libc::SIGTERM, libc::SIG_IGN);
        libc::syscall(libc::SYS_close_range, 0, kept.saturating_sub(1), 0);
        libc::syscall(libc::SYS_close_range, kept + 1, u32::MAX, 0);
    }
}
