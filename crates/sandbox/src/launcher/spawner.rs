//! The spawner: a thread of the launcher that wears the tasks' seccomp filter, and does nothing but
//! start their first processes.
//!
//! Installing a filter compiles it and interrupts every core, which costs as much as a small
//! program does. Inheriting one costs nothing. Being a thread of process 1, the spawner is as far
//! out of a task's reach as the launcher is, and its children have that parent.

use std::{
    ffi::{c_int, c_void},
    fs::File,
    io::{self, PipeReader, PipeWriter, Read, Write},
    os::unix::fs::FileExt,
    ptr,
    sync::mpsc,
    thread,
};

use libc::sock_filter;
use rustix::{process::Pid, rand::GetRandomFlags};

use super::{
    child::Child,
    filter::{self, Filter},
};
use crate::error::{Context, checked};

/// The highest that every host has, which leaves the low ones to tasks.
const PINNED_THREAD_ID: u32 = 32_767;
/// For a child until its `exec`.
const STACK_BYTES: usize = 256 << 10;

/// A secret that lets the few calls that start a task through the task's own filter. `exec` clears
/// the registers and the memory that it was in.
#[derive(Clone, Copy)]
pub(super) struct Pass(u64);

impl Pass {
    /// None of them uses its fifth argument, which carries the pass.
    const CALLS: [i64; 4] =
        [libc::SYS_clone, libc::SYS_chroot, libc::SYS_chdir, libc::SYS_personality];

    fn draw() -> io::Result<Self> {
        let mut bytes = [0; 8];
        rustix::rand::getrandom(&mut bytes, GetRandomFlags::empty())?;
        Ok(Self(u64::from_ne_bytes(bytes)))
    }

    /// # Safety
    /// If `call` takes `argument` as a pointer, it must be good for that.
    pub(super) unsafe fn call(self, call: i64, argument: u64) -> io::Result<()> {
        // SAFETY: the caller's promise.
        checked(unsafe { libc::syscall(call, argument, 0u64, 0u64, 0u64, self.0) }).map(drop)
    }
}

struct ProcessIds(File);

impl ProcessIds {
    fn open() -> io::Result<Self> {
        let file = File::options().write(true).open("/proc/sys/kernel/ns_last_pid");
        file.map(Self).context("reset process ids")
    }

    fn set_next(&self, id: u32) -> io::Result<()> {
        self.0.write_all_at((id - 1).to_string().as_bytes(), 0).context("reset process ids")
    }
}

pub(crate) struct Spawner {
    thread: Pid,
    /// Each is the address of a [`Child`].
    orders: PipeWriter,
    /// Each is a process's id, or an error's number negated.
    answers: PipeReader,
    /// Where the next process's id is chosen, if ids are pinned.
    ids: Option<ProcessIds>,
    /// The last one ordered, which its process reads until its `exec`.
    child: Option<Box<Child>>,
}

impl Spawner {
    /// Starts one that can choose its children's ids.
    pub(crate) fn start_with_pinned_ids(rules: fn(Filter) -> Vec<sock_filter>) -> io::Result<Self> {
        let ids = ProcessIds::open()?;
        ids.set_next(PINNED_THREAD_ID)?;
        Ok(Self { ids: Some(ids), ..Self::start(rules)? })
    }

    /// `rules` completes the tasks' filter. It must allow `read`, `write` and `exit_group`.
    pub(super) fn start(rules: fn(Filter) -> Vec<sock_filter>) -> io::Result<Self> {
        let ((mut their_orders, orders), (answers, mut their_answers)) =
            (small_pipe()?, small_pipe()?);
        let (pass, (tell_ready, is_ready)) = (Pass::draw()?, mpsc::channel());
        let serve = move || {
            let (thread, mut stack) = (rustix::thread::gettid(), vec![0; STACK_BYTES]);
            let filter = rules(filter::for_the_spawner(thread, &Pass::CALLS, pass.0));
            let _ = tell_ready.send(thread);
            // From here on nothing may allocate or take a lock, since `futex` may be refused.
            let mut answer = outcome(filter::install(&filter).map(|()| 0));
            let mut order = [0; size_of::<usize>()];
            while their_answers.write_all(&answer.to_ne_bytes()).is_ok()
                && their_orders.read_exact(&mut order).is_ok()
            {
                answer = outcome(start_process(usize::from_ne_bytes(order), &mut stack, pass));
            }
            // SAFETY: the launcher is ending anyway.
            unsafe { libc::_exit(0) }
        };
        thread::Builder::new().spawn(serve).context("start a thread")?;
        let thread = is_ready.recv().map_err(io::Error::other)?;
        let mut spawner = Self { thread, orders, answers, ids: None, child: None };
        spawner.answer().context("install a seccomp filter")?;
        Ok(spawner)
    }

    /// Its children inherit its cores.
    pub(crate) fn thread(&self) -> Pid {
        self.thread
    }

    pub(crate) fn set_next_id(&self, id: u32) -> io::Result<()> {
        self.ids.as_ref().ok_or(io::ErrorKind::Unsupported)?.set_next(id)
    }

    /// Starts a task's first process, and returns its id. The last task's must be gone.
    pub(crate) fn spawn(&mut self, child: Child) -> io::Result<i32> {
        let child = self.child.insert(Box::new(child));
        self.orders.write_all(&(&raw const **child).expose_provenance().to_ne_bytes())?;
        self.answer().context("start a process")
    }

    /// Once the task is gone, tells `stderr` if its program could not be started.
    pub(super) fn finish(&mut self, stderr: &File) {
        if let Some(child) = self.child.take() {
            child.explain_failure(stderr);
        }
    }

    fn answer(&mut self) -> io::Result<i32> {
        let mut answer = [0; size_of::<i32>()];
        self.answers.read_exact(&mut answer)?;
        match i32::from_ne_bytes(answer) {
            errno @ ..0 => Err(io::Error::from_raw_os_error(-errno)),
            process => Ok(process),
        }
    }
}

/// A user's pipes share one allowance, of about a thousand at the usual size, and a pinned task
/// whose own pipe comes out smaller has to be ended.
pub(crate) fn small_pipe() -> io::Result<(PipeReader, PipeWriter)> {
    let (reader, writer) = io::pipe()?;
    rustix::pipe::fcntl_setpipe_size(&reader, libc::PIPE_BUF)?;
    Ok((reader, writer))
}

fn outcome(result: io::Result<i64>) -> i32 {
    result.map_or_else(|error| -error.raw_os_error().unwrap_or(libc::EIO), |value| value as i32)
}

/// The process shares our memory until its `exec`, so no page table is copied or torn down.
fn start_process(child: usize, stack: &mut [u8], pass: Pass) -> io::Result<i64> {
    type Start = (*const Child, Pass);
    extern "C" fn enter(start: *mut c_void) -> c_int {
        // SAFETY: it is the `Start` below, and the launcher keeps the child while its process lives.
        let (child, pass) = unsafe { start.cast::<Start>().read_unaligned() };
        // SAFETY: as above.
        unsafe { &*child }.become_program(pass)
    }
    let (stack, start) = stack.split_at_mut(stack.len() - size_of::<Start>());
    let (top, start) = (stack.as_mut_ptr_range().end.cast(), start.as_mut_ptr().cast::<Start>());
    let (flags, unused) = (libc::CLONE_VM | libc::SIGCHLD, ptr::null_mut::<c_void>());
    // SAFETY: `start` has room, and no earlier process uses the stack. The C library makes the place
    // for thread-local storage the call's fifth argument, and without its flag that is not used.
    checked(unsafe {
        start.write_unaligned((ptr::with_exposed_provenance(child), pass));
        libc::clone(enter, top, flags, start.cast(), unused, pass.0, unused)
    })
}
