//! The launcher: process 1 of its own namespaces, which runs one task after another in them.
//!
//! Namespaces and the root folder are made once, since making them costs more than a small task.
//! Between tasks every other process is killed, and what else a task could leave behind in a
//! namespace is forbidden by [`filter`].

pub(crate) mod child;
pub(crate) mod filter;
mod root;
pub(crate) mod spawner;
mod usage;
pub(crate) mod watch;

use std::{
    convert::Infallible,
    ffi::{CStr, OsStr, c_char, c_int},
    fs, io,
    os::{
        fd::FromRawFd,
        unix::{ffi::OsStrExt, net::UnixStream},
    },
};

use rustix::{
    process::{Signal, WaitOptions},
    thread::UnshareFlags,
};

pub(crate) use self::root::{MOUNT_POINT, Root, outside, system_runtime, under};
use self::{
    child::Child,
    spawner::Spawner,
    watch::{Event, Halt, Watch},
};
use crate::{
    Exit, RuntimeUse, Spec,
    error::{Context, checked},
    tracer::{self, Loaders},
    wire::{self, News, Ready, Request, Shape},
};

const NAME: &CStr = c"regrow-launcher";

/// The C library calls this before `main`, in every program that links this crate.
#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn(c_int, *const *const c_char) = take_over_if_launcher;

/// The `argv[0]` that makes this executable a launcher.
pub(crate) fn name() -> &'static OsStr {
    std::hint::black_box(&BEFORE_MAIN);
    OsStr::from_bytes(NAME.to_bytes())
}

extern "C" fn take_over_if_launcher(count: c_int, arguments: *const *const c_char) {
    // SAFETY: glibc passes `argc` and `argv`, so there is one string to read.
    if count != 1 || unsafe { CStr::from_ptr(*arguments) } != NAME {
        return;
    }
    // SAFETY: nothing has run that could own a descriptor, and standard input is our socket.
    let socket = unsafe {
        libc::syscall(libc::SYS_close_range, 3, u32::MAX, 0);
        UnixStream::from_raw_fd(0)
    };
    let code = i32::from(serve(&socket).is_err());
    // SAFETY: ends the process without running a `main` that is not ours.
    unsafe { libc::_exit(code) }
}

/// What is kept from one task to the next. No task can change any of it.
struct Kept {
    root: Root,
    spawner: Spawner,
    loaders: Loaders,
}

/// Serves until the worker closes the socket, by choice or by dying.
fn serve(socket: &UnixStream) -> io::Result<()> {
    let shape: Shape = wire::receive(socket)?;
    let prepared = prepare(socket, &shape);
    let ready: Ready = prepared.as_ref().map(drop).map_err(ToString::to_string);
    wire::send(socket, &ready)?;
    let mut kept = prepared?;
    loop {
        // Any other request was meant for a task that has ended meanwhile.
        if let Request::Run(spec) = wire::receive(socket)? {
            let ended = run(socket, &mut kept, &spec).map_err(|error| error.to_string());
            wire::send(socket, &News::Ended(ended))?;
        }
    }
}

fn prepare(socket: &UnixStream, shape: &Shape) -> io::Result<Kept> {
    rustix::thread::set_name(NAME)?;
    enter_namespaces()?;
    let root = Root::build(shape)?;
    child::prepare_inheritance()?;
    filter::install(&filter::for_every_task()).context("install a seccomp filter")?;
    watch::prepare(socket)?;
    let spawner = match shape.pinned {
        true => tracer::prepare()?,
        false => Spawner::start(filter::for_an_unpinned_task)?,
    };
    root::narrow_proc()?;
    Ok(Kept { root, spawner, loaders: Loaders::default() })
}

/// Returns in a new process, which is process 1. The calling process only waits for that one.
fn enter_namespaces() -> io::Result<()> {
    let (user, group) = (rustix::process::geteuid(), rustix::process::getegid());
    let namespaces = UnshareFlags::NEWUSER
        | UnshareFlags::NEWNS
        | UnshareFlags::NEWPID
        | UnshareFlags::NEWNET
        | UnshareFlags::NEWIPC
        | UnshareFlags::NEWUTS;
    // SAFETY: the descriptor table is not among them.
    unsafe { rustix::thread::unshare_unsafe(namespaces) }.context("create user namespaces")?;
    fs::write("/proc/self/setgroups", "deny")
        .and_then(|()| fs::write("/proc/self/uid_map", format!("0 {} 1", user.as_raw())))
        .and_then(|()| fs::write("/proc/self/gid_map", format!("0 {} 1", group.as_raw())))
        .context("map the user into a user namespace")?;
    // SAFETY: this process has one thread.
    if checked(unsafe { libc::fork() }).context("start process 1")? != 0 {
        let _ = rustix::io::retry_on_intr(|| rustix::process::wait(WaitOptions::empty()));
        // SAFETY: there is nothing to clean up.
        unsafe { libc::_exit(0) }
    }
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    rustix::system::sethostname(b"regrow").context("set the host name")
}

fn run(socket: &UnixStream, kept: &mut Kept, spec: &Spec) -> io::Result<Exit> {
    let Kept { root, spawner, loaders } = kept;
    root.attach(spec)?;
    let mut watch = Watch::start(socket, spec.limits, spec.room)?;
    let mut runtime = RuntimeUse::default();
    let Err(halt) = match &spec.pins {
        Some(pins) => tracer::run(spec, pins, root, spawner, loaders, &mut watch, &mut runtime),
        None => run_unpinned(spec, spawner, &mut watch),
    };
    let run_time = watch.run_time();
    watch::kill_all();
    spawner.finish(watch.stderr());
    match halt {
        Halt::Ended(status) => Ok(Exit { status, run_time, stderr: watch.stderr_tail()?, runtime }),
        Halt::Failed(error) => Err(error),
    }
}

fn run_unpinned(spec: &Spec, spawner: &mut Spawner, watch: &mut Watch) -> Result<Infallible, Halt> {
    let first = spawner.spawn(Child::new(spec, watch.stderr())?)?;
    loop {
        match watch.next()? {
            Event::Child(process, status) if process == first => {
                return Err(Halt::Ended(watch::status_of(status)));
            }
            Event::Pause => {
                watch::signal_all(libc::SIGSTOP);
                watch.wait_for_resume()?;
                watch::signal_all(libc::SIGCONT);
            }
            Event::Child(..) | Event::Tick => {}
        }
    }
}
