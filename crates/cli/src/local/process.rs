//! Finds and signals processes without ever mistaking a recycled pid for one of ours.

use std::{
    collections::HashSet,
    ffi::OsStr,
    fs, io,
    os::{
        fd::{AsFd, OwnedFd},
        unix::{ffi::OsStrExt, fs::MetadataExt, process::CommandExt},
    },
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
    process::{
        Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, pidfd_open, pidfd_send_signal, waitid,
    },
    thread::{CpuSet, sched_setaffinity},
};
use serde::{Deserialize, Serialize};

/// One process, for all time: a pid is recycled, but not with the same start in the same boot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Process {
    pub(super) pid: u32,
    start_ticks: u64,
    boot: String,
}

/// What `/proc/PID/stat` says.
struct Stat {
    is_stopped: bool,
    session: u32,
    start_ticks: u64,
}

impl Stat {
    fn of(pid: u32) -> Option<Self> {
        let text = fs::read(format!("/proc/{pid}/stat")).ok()?;
        let text = String::from_utf8_lossy(&text);
        // The process's name comes before these fields, and may itself hold spaces and brackets.
        let fields: Vec<&str> = text.rsplit_once(')')?.1.split_whitespace().collect();
        Some(Self {
            is_stopped: *fields.first()? == "T",
            session: fields.get(3)?.parse().ok()?,
            start_ticks: fields.get(19)?.parse().ok()?,
        })
    }
}

impl Process {
    /// Starts a process that shares no session, terminal or stray descriptor with the caller.
    pub(super) fn spawn(command: &mut Command, cores: Option<CpuSet>) -> io::Result<Self> {
        let detach = move || {
            rustix::process::setsid()?;
            cores.iter().try_for_each(|cores| sched_setaffinity(None, cores))?;
            // SAFETY: only sets a flag on descriptors. A kernel that lacks the call leaves them.
            unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_CLOEXEC) };
            Ok(())
        };
        // SAFETY: `detach` only makes system calls, and neither allocates nor takes a lock.
        let pid = unsafe { command.pre_exec(detach) }.spawn()?.id();
        let stat = Stat::of(pid).ok_or_else(|| io::Error::other("it is not in /proc"))?;
        Ok(Self { pid, start_ticks: stat.start_ticks, boot: regrow_proto::host_id() })
    }

    /// Every process in the sessions that `leaders` lead, the leaders included.
    pub(super) fn in_sessions_of(leaders: &[Self]) -> Vec<Self> {
        let sessions: HashSet<u32> = leaders.iter().map(|leader| leader.pid).collect();
        Self::all(|_, stat| sessions.contains(&stat.session))
    }

    /// The nodes that were started from a file under `nodes`, and whose log has been deleted since.
    pub(super) fn orphans_of(nodes: &Path) -> Vec<Self> {
        Self::all(|pid, stat| {
            let line = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
            let words: Vec<_> = line.split(|byte| *byte == 0).map(OsStr::from_bytes).collect();
            let [_program, _role, flag, config, ..] = words[..] else { return false };
            stat.session == pid
                && flag == "--config"
                && Path::new(config).starts_with(nodes)
                && fs::metadata(format!("/proc/{pid}/fd/1")).is_ok_and(|log| log.nlink() == 0)
        })
    }

    fn all(is_wanted: impl Fn(u32, &Stat) -> bool) -> Vec<Self> {
        let boot = regrow_proto::host_id();
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
        pids.filter_map(|pid| Some((pid, Stat::of(pid)?)))
            .filter(|(pid, stat)| is_wanted(*pid, stat))
            .map(|(pid, stat)| Self { pid, start_ticks: stat.start_ticks, boot: boot.clone() })
            .collect()
    }

    /// A descriptor that can only ever mean this process. It is opened first and checked after,
    /// so the pid cannot be recycled in between unnoticed.
    fn open(&self) -> Option<OwnedFd> {
        let pid = Pid::from_raw(self.pid.try_into().ok()?)?;
        let descriptor = pidfd_open(pid, PidfdFlags::empty()).ok()?;
        let is_same = Stat::of(self.pid)?.start_ticks == self.start_ticks;
        (is_same && self.boot == regrow_proto::host_id()).then_some(descriptor)
    }

    pub(super) fn is_running(&self) -> bool {
        !self.exits_by(Instant::now())
    }

    pub(super) fn is_paused(&self) -> bool {
        Stat::of(self.pid)
            .is_some_and(|stat| stat.start_ticks == self.start_ticks && stat.is_stopped)
    }

    /// Does nothing if the process is gone.
    pub(super) fn signal(&self, signal: Signal) -> io::Result<()> {
        match self.open().map(|descriptor| pidfd_send_signal(descriptor, signal)) {
            None | Some(Ok(()) | Err(Errno::SRCH)) => Ok(()),
            Some(Err(error)) => Err(error.into()),
        }
    }

    /// Waits until the last of its threads is gone, and with it its ports and locks. (`/proc`
    /// shows a zombie as soon as the first one is.)
    pub(super) fn exits_by(&self, deadline: Instant) -> bool {
        let Some(descriptor) = self.open() else { return true };
        loop {
            let left = deadline.saturating_duration_since(Instant::now());
            let slice = Timespec::try_from(left.min(Duration::from_secs(1))).ok();
            if poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], slice.as_ref()) == Ok(1) {
                // Reaps it if it is our child, and fails harmlessly if it is not.
                let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
                let _ = waitid(WaitId::PidFd(descriptor.as_fd()), options);
                return true;
            }
            if left.is_zero() {
                return false;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_of_an_earlier_process_with_the_same_pid_signals_nothing() {
        let process = Process::spawn(Command::new("sleep").arg("60"), None).unwrap();
        let earlier = Process { start_ticks: process.start_ticks - 1, ..process.clone() };
        let earlier_boot = Process { boot: "another".to_owned(), ..process.clone() };
        for stale in [earlier, earlier_boot] {
            assert!(!stale.is_running());
            stale.signal(Signal::KILL).unwrap();
        }
        assert!(!process.exits_by(Instant::now() + Duration::from_millis(100)));

        process.signal(Signal::KILL).unwrap();
        assert!(process.exits_by(Instant::now() + Duration::from_secs(30)));
    }
}
