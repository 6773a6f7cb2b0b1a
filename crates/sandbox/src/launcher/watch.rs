//! The launcher's one place of waiting: for the task's processes, the worker's requests, and the
//! tick at which limits are checked.

use std::{
    fs::File,
    io::{self, Read},
    os::{
        fd::AsRawFd,
        unix::{fs::FileExt, net::UnixStream},
    },
    ptr,
    time::Duration,
};

use regrow_core::ByteCount;
use rustix::fs::{FallocateFlags, MemfdFlags, OFlags};

use super::usage::Usage;
use crate::{
    Limit, Limits, Status,
    error::checked,
    wire::{self, News, Request},
};

const TICK: Duration = Duration::from_millis(20);
/// For while the tracer shares the task's core, which it lets go of only at a tick.
const SHORT_TICK: Duration = Duration::from_millis(3);
/// Counting pages holds up a pinned task, so it is given this many times as long to itself.
const REST_PER_COUNT: u32 = 8;
const STDERR_KEPT_BYTES: u64 = 8 << 10;

pub(crate) enum Event {
    /// A process or thread, and its status from `waitpid`.
    Child(i32, i32),
    /// The worker wants the task stopped. Stop it, then call [`Watch::wait_for_resume`].
    Pause,
    Tick,
}

/// Why the launcher stops following a task.
pub(crate) enum Halt {
    Ended(Status),
    Failed(io::Error),
}

impl From<io::Error> for Halt {
    fn from(error: io::Error) -> Self {
        Self::Failed(error)
    }
}

impl From<Limit> for Halt {
    fn from(limit: Limit) -> Self {
        Self::Ended(Status::Limit(limit))
    }
}

/// Watches one task.
pub(crate) struct Watch<'socket> {
    socket: &'socket UnixStream,
    limits: Limits,
    /// What is left of [`crate::Spec::room`].
    room: Option<ByteCount>,
    /// A file, since a pipe would make the task wait for us at moments that do not repeat.
    stderr: File,
    /// Moved forward by each pause.
    started: Duration,
    next_tick: Duration,
    /// Limits are not checked at every short tick.
    next_check: Duration,
    /// When the task's pages may be counted again.
    next_count: Duration,
    may_have_request: bool,
}

impl<'socket> Watch<'socket> {
    pub(super) fn start(
        socket: &'socket UnixStream,
        limits: Limits,
        room: Option<ByteCount>,
    ) -> io::Result<Self> {
        let stderr = File::from(rustix::fs::memfd_create("stderr", MemfdFlags::CLOEXEC)?);
        rustix::fs::fcntl_setfl(&stderr, OFlags::APPEND)?;
        let started = now();
        let next_tick = started + TICK;
        set_timer(TICK);
        Ok(Self {
            socket,
            limits,
            room,
            stderr,
            started,
            next_tick,
            next_check: next_tick,
            next_count: started,
            may_have_request: true,
        })
    }

    pub(crate) fn stderr(&self) -> &File {
        &self.stderr
    }

    pub(crate) fn run_time(&self) -> Duration {
        now().saturating_sub(self.started)
    }

    pub(crate) fn next(&mut self) -> Result<Event, Halt> {
        loop {
            if let Some(event) = self.due()? {
                return Ok(event);
            }
            if let Some((child, status)) = reap(libc::WNOHANG)? {
                return Ok(Event::Child(child, status));
            }
            self.may_have_request = wait_for_signal() == libc::SIGIO;
        }
    }

    pub(crate) fn tick_soon(&mut self) {
        self.next_tick = now() + SHORT_TICK;
        set_timer(SHORT_TICK);
    }

    /// A tick or a request, if there is one now.
    pub(crate) fn due(&mut self) -> Result<Option<Event>, Halt> {
        let now = now();
        if now >= self.next_tick {
            let is_check_due = now >= self.next_check;
            if is_check_due {
                self.next_check = now + TICK;
            }
            self.next_tick = self.next_check;
            set_timer(self.next_tick - now);
            self.may_have_request = true;
            if is_check_due {
                self.check_limits()?;
            }
            return Ok(Some(Event::Tick));
        }
        while self.may_have_request && wire::is_readable(self.socket, Duration::ZERO)? {
            match wire::receive(self.socket)? {
                Request::Kill => return Err(Halt::Ended(Status::Killed)),
                Request::Pause => return Ok(Some(Event::Pause)),
                Request::Resume | Request::GrantRoom | Request::Run(_) => {}
            }
        }
        self.may_have_request = false;
        Ok(None)
    }

    /// The worker bounds this wait: it resumes or kills the task, or dies.
    pub(crate) fn wait_for_resume(&mut self) -> Result<(), Halt> {
        self.wait_until(|request| matches!(request, Request::Resume))
    }

    /// Returns when the task may write `bytes` more. It must be stopped.
    pub(crate) fn take_room(&mut self, bytes: ByteCount) -> Result<(), Halt> {
        let Some(room) = self.room else { return Ok(()) };
        self.room = Some(room.saturating_sub(bytes));
        if bytes <= room {
            return Ok(());
        }
        wire::send(self.socket, &News::WantsRoom(bytes))?;
        self.wait_until(|request| matches!(request, Request::GrantRoom))
    }

    fn wait_until(&mut self, is_awaited: fn(&Request) -> bool) -> Result<(), Halt> {
        let paused = now();
        let request = loop {
            let request = wire::receive(self.socket)?;
            if is_awaited(&request) || matches!(request, Request::Kill) {
                break request;
            }
        };
        self.started += now() - paused;
        if matches!(request, Request::Kill) { Err(Halt::Ended(Status::Killed)) } else { Ok(()) }
    }

    pub(super) fn stderr_tail(&self) -> io::Result<String> {
        let size = self.stderr.metadata()?.len();
        let mut tail = vec![0; size.min(STDERR_KEPT_BYTES) as usize];
        self.stderr.read_exact_at(&mut tail, size.saturating_sub(STDERR_KEPT_BYTES))?;
        Ok(String::from_utf8_lossy(&tail).into_owned())
    }

    fn check_limits(&mut self) -> Result<(), Halt> {
        if self.run_time() > self.limits.time {
            return Err(Limit::Time.into());
        }
        let usage = Usage::read()?;
        if usage.threads > u64::from(self.limits.processes) {
            return Err(Limit::Processes.into());
        }
        if usage.heap_bytes_at_most > self.limits.heap.0 && now() >= self.next_count {
            let began = now();
            if usage.count_heap_bytes() > self.limits.heap.0 {
                return Err(Limit::Heap.into());
            }
            self.next_count = now() + (now() - began) * REST_PER_COUNT;
        }
        let unwanted = self.stderr.metadata()?.len().saturating_sub(STDERR_KEPT_BYTES);
        if unwanted > 0 {
            let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            rustix::fs::fallocate(&self.stderr, punch, 0, unwanted).map_err(io::Error::from)?;
        }
        Ok(())
    }
}

/// What the kernel says of a process or thread.
pub(crate) struct ProcessStatus(String);

impl ProcessStatus {
    /// `None` if it is gone.
    pub(crate) fn read(id: i32) -> Option<Self> {
        // The file claims to be empty, so `fs::read` would take it in eight small pieces.
        let mut bytes = Vec::with_capacity(4096);
        File::open(format!("/proc/{id}/status"))
            .ok()?
            .take(u64::MAX)
            .read_to_end(&mut bytes)
            .ok()?;
        Some(Self(String::from_utf8_lossy(&bytes).into_owned()))
    }

    pub(crate) fn word(&self, label: &str) -> Option<&str> {
        self.0.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()
    }

    pub(crate) fn number(&self, label: &str, radix: u32) -> u64 {
        self.word(label).and_then(|word| u64::from_str_radix(word, radix).ok()).unwrap_or(0)
    }
}

/// Turns requests, ticks and children's news into signals that [`wait_for_signal`] collects.
pub(super) fn prepare(socket: &UnixStream) -> io::Result<()> {
    // SAFETY: these calls take plain values, and a set that outlives them.
    unsafe {
        checked(libc::sigprocmask(libc::SIG_SETMASK, &awaited_signals(), ptr::null_mut()))?;
        checked(libc::fcntl(socket.as_raw_fd(), libc::F_SETOWN, libc::getpid()))?;
        checked(libc::fcntl(socket.as_raw_fd(), libc::F_SETFL, libc::O_ASYNC)).map(drop)
    }
}

pub(super) fn unblock_signals() -> io::Result<()> {
    // SAFETY: the set outlives the call.
    checked(unsafe { libc::sigprocmask(libc::SIG_UNBLOCK, &awaited_signals(), ptr::null_mut()) })
        .map(drop)
}

fn awaited_signals() -> libc::sigset_t {
    // SAFETY: all zeros is the empty set.
    unsafe {
        let mut set = std::mem::zeroed();
        libc::sigaddset(&raw mut set, libc::SIGCHLD);
        libc::sigaddset(&raw mut set, libc::SIGIO);
        libc::sigaddset(&raw mut set, libc::SIGALRM);
        set
    }
}

fn wait_for_signal() -> i32 {
    // SAFETY: the set outlives the call.
    unsafe { libc::sigwaitinfo(&awaited_signals(), ptr::null_mut()) }
}

/// One timer for each tick, since a timeout on each wait would reprogram the hardware's each time.
fn set_timer(delay: Duration) {
    let once = libc::timeval { tv_sec: 0, tv_usec: 0 };
    // Rounded up, since it must not ring early, and since 0 would turn it off.
    let it_value = libc::timeval { tv_sec: 0, tv_usec: i64::from(delay.subsec_micros()) + 1 };
    let timer = libc::itimerval { it_interval: once, it_value };
    // SAFETY: `timer` outlives the call.
    unsafe { libc::syscall(libc::SYS_setitimer, libc::ITIMER_REAL, &raw const timer, 0u64) };
}

fn reap(flags: i32) -> io::Result<Option<(i32, i32)>> {
    let mut status = 0;
    // SAFETY: `status` outlives the call.
    let child = checked(unsafe { libc::waitpid(-1, &raw mut status, flags | libc::__WALL) })?;
    Ok((child != 0).then_some((child as i32, status)))
}

/// Signals every process of the task, and nothing else: the launcher is process 1 of a namespace
/// that holds only them.
pub(super) fn signal_all(signal: i32) {
    assert!(rustix::process::getpid().is_init(), "the launcher is outside its namespace");
    // SAFETY: takes plain values.
    unsafe { libc::kill(-1, signal) };
}

/// Returns when no process of the task is left.
pub(super) fn kill_all() {
    // Signalling all walks every process of the host, so it is skipped when there is no child.
    if reap(libc::WNOHANG).is_ok() {
        signal_all(libc::SIGKILL);
        while reap(0).is_ok() {}
    }
}

pub(crate) fn status_of(wait_status: i32) -> Status {
    if libc::WIFEXITED(wait_status) {
        Status::Exited(libc::WEXITSTATUS(wait_status))
    } else {
        Status::Signalled(libc::WTERMSIG(wait_status))
    }
}

/// Monotonic time by a real system call. `Instant` reads the time stamp counter, which a launcher
/// of pinned tasks has turned off.
fn now() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` outlives the call.
    unsafe { libc::syscall(libc::SYS_clock_gettime, libc::CLOCK_MONOTONIC, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
