//! The tracer: runs a pinned task one thread at a time, and answers every system call and
//! instruction whose result could differ between two runs.
//!
//! Two rules make a run repeat. Turns change only at trapped calls, by counting them. And no
//! thread ever waits in the kernel: a call that would wait is left stopped, and is looked at again
//! when something happens that could let it finish. So the tracer never has to guess whether a
//! thread is blocked, and real time decides nothing.

mod allowed;
mod calls;
mod clock;
mod core;
pub(crate) mod cpu;
mod elf;
mod exec;
mod files;
mod futex;
mod lease;
mod loader;
mod lookup;
mod machine;
mod processes;
mod room;
mod schedule;
mod signals;
mod sockets;
mod spin;
mod streams;
mod tracee;

use std::{collections::BTreeSet, convert::Infallible, io, rc::Rc};

use rustix::io::Errno;

pub(crate) use self::loader::Loaders;
use self::{
    clock::Clock,
    core::SharedCore,
    files::Files,
    lease::Readers,
    loader::Shortcuts,
    lookup::Lookup,
    machine::Randomness,
    schedule::{Schedule, Thread, Wait},
    spin::Silence,
    tracee::{Call, Resume, Stop, Tracee},
};
use crate::{
    Cause, Limit, Pins, RuntimeUse, Spec, Status,
    error::Context,
    launcher::{
        Root,
        child::{self, Child},
        spawner::{Spawner, small_pipe},
        watch::{Event, Halt, Watch},
    },
};

/// What to do with a trapped call.
#[derive(Clone, Copy)]
enum Reply {
    /// Let the kernel run it. It will not wait.
    Proceed,
    /// Give this result without running it.
    Return(i64),
    /// It has been run, and its result is in place.
    Done,
    /// It cannot finish yet.
    Wait(Wait),
}

/// Why serving a call stopped short.
enum Break {
    /// The call fails with this error.
    Fail(Errno),
    /// The thread has died.
    Gone,
    /// The run is over.
    Halt(Halt),
}

type Traced<T> = Result<T, Break>;

impl From<Errno> for Break {
    fn from(errno: Errno) -> Self {
        Self::Fail(errno)
    }
}

impl From<Halt> for Break {
    fn from(halt: Halt) -> Self {
        Self::Halt(halt)
    }
}

impl From<Limit> for Break {
    fn from(limit: Limit) -> Self {
        Self::Halt(limit.into())
    }
}

impl From<io::Error> for Break {
    fn from(error: io::Error) -> Self {
        Self::Halt(error.into())
    }
}

struct Tracer<'run, 'socket> {
    spec: &'run Spec,
    pins: &'run Pins,
    watch: &'run mut Watch<'socket>,
    first: Tracee,
    schedule: Schedule,
    clock: Clock,
    readers: Readers,
    randomness: Randomness,
    lookup: Lookup<'run>,
    files: Files,
    loaders: &'run mut Loaders,
    /// For the loader of the `exec` that is under way.
    shortcuts: Option<Rc<Shortcuts>>,
    core: SharedCore,
    silence: Silence,
    /// New threads whose first stop was reported before their parent's.
    newborn: BTreeSet<Tracee>,
    /// Until the task sends a `SIGKILL`, a death by one is the host's doing.
    has_sent_kill: bool,
}

/// Makes the launcher able to trace, and starts its spawner. Call it once.
pub(crate) fn prepare() -> io::Result<Spawner> {
    cpu::check_features()?;
    child::check_no_limit_is_inherited()?;
    // BLAKE3 asks the CPU for its features on first use, which is about to become impossible.
    Randomness::new(0).fill(&mut [0; 1024]);
    // Tasks inherit both traps. The launcher keeps them on too, since a switch between processes
    // that differ in them costs an exit to the hypervisor.
    cpu::trap_time_stamp_counter().context("trap the time stamp counter")?;
    cpu::trap_cpuid().context("trap CPUID")?;
    Spawner::start_with_pinned_ids(allowed::at_start)
}

/// Runs the task until its first process ends or it is halted. Others may still be alive.
pub(crate) fn run(
    spec: &Spec,
    pins: &Pins,
    root: &Root,
    spawner: &mut Spawner,
    loaders: &mut Loaders,
    watch: &mut Watch,
    runtime: &mut RuntimeUse,
) -> Result<Infallible, Halt> {
    let core = SharedCore::claim(spawner.thread())?;
    watch.tick_soon();
    let first = start(spec, pins, spawner, watch)?;
    let mut tracer = Tracer {
        spec,
        pins,
        watch,
        first,
        schedule: Schedule::new(first, pins),
        clock: Clock::new(pins),
        readers: Readers::default(),
        randomness: Randomness::new(pins.seed()),
        lookup: Lookup::new(root),
        files: Files::default(),
        loaders,
        shortcuts: None,
        core,
        silence: Silence::default(),
        newborn: BTreeSet::new(),
        has_sent_kill: false,
    };
    let halt = tracer.trace();
    *runtime = tracer.lookup.into_runtime_use()?;
    Err(halt)
}

/// Starts the first process, traced and running towards its `exec`.
fn start(spec: &Spec, pins: &Pins, spawner: &mut Spawner, watch: &Watch) -> io::Result<Tracee> {
    spawner.set_next_id(if pins.changes(Cause::Identity) { 1235 } else { 2 })?;
    let (is_traced, mut tell_traced) = small_pipe()?;
    let randomize = pins.changes(Cause::Addresses);
    let personality = if randomize { 0 } else { libc::ADDR_NO_RANDOMIZE as u64 };
    let child = Child::new(spec, watch.stderr())?.traced(personality, is_traced);
    let first = Tracee(spawner.spawn(child)?);
    first.seize().context("trace a process")?;
    io::Write::write_all(&mut tell_traced, &[0])?;
    Ok(first)
}

impl Tracer<'_, '_> {
    fn trace(&mut self) -> Halt {
        let mut outcome = self.wait_for(self.first, Resume::Freely).and_then(|it| self.note(it));
        loop {
            outcome = match outcome {
                Ok(()) => self.next_turn().and_then(|thread| self.step(thread)),
                Err(Break::Gone) => self.finish_dying(self.schedule.current_process()),
                Err(Break::Fail(errno)) => return io::Error::from(errno).into(),
                Err(Break::Halt(halt)) => return halt,
            };
        }
    }

    /// Serves the call at which `thread` is stopped, if any, and lets it run to its next stop.
    fn step(&mut self, thread: Tracee) -> Traced<()> {
        if let Some(call) = self.thread().call {
            let reply = match self.serve(&call) {
                Err(Break::Fail(errno)) => Reply::Return(-i64::from(errno.raw_os_error())),
                other => other?,
            };
            match reply {
                Reply::Proceed | Reply::Done => {}
                Reply::Return(value) => call.finish(value)?,
                Reply::Wait(wait) if self.is_signalled(thread) => self.interrupt(&call, wait)?,
                Reply::Wait(wait) => {
                    self.thread().wait = Some(wait);
                    return Ok(());
                }
            }
            if let Some(state) = self.schedule.threads.get_mut(&thread) {
                state.forget_call();
            }
            self.schedule.count_calls(1);
            // What was decided must take effect before another thread can make it untrue.
            let is_under_way = matches!(reply, Reply::Proceed | Reply::Wait(_));
            if !is_under_way && !self.schedule.keeps_turn() {
                return Ok(());
            }
        }
        let signal = std::mem::take(&mut self.thread().signal);
        let stop = self.resume_with_lease(thread, signal)?;
        self.note(stop)
    }

    /// Deals with the stop that ended the current thread's run.
    fn note(&mut self, stop: Stop) -> Traced<()> {
        let thread = self.schedule.current;
        match stop {
            Stop::Call => self.schedule.stop_at(Call::at(thread)?),
            Stop::Exec => self.after_exec()?,
            Stop::Signal(libc::SIGSEGV) if self.emulate_instruction(thread)? => {}
            Stop::Signal(signal) => self.thread().signal = signals::to_deliver(thread, signal)?,
            Stop::CallEnded | Stop::Spawned | Stop::Interrupted => {}
        }
        Ok(())
    }

    /// The thread whose turn it is.
    fn thread(&mut self) -> &mut Thread {
        self.schedule.current_mut()
    }

    fn resume(&mut self, thread: Tracee, how: Resume, signal: i32) -> Traced<Stop> {
        self.core.before_resuming(thread);
        thread.resume(how, signal)?;
        self.wait_for(thread, how)
    }

    /// Waits for the next stop of the running `thread` that is part of the task's own history.
    /// Those that we cause at arbitrary moments are dealt with here and leave no trace.
    fn wait_for(&mut self, thread: Tracee, how: Resume) -> Traced<Stop> {
        self.silence.start_over();
        loop {
            let running = (how == Resume::Freely).then_some(thread);
            match self.next_stop(running)? {
                // A thread that calls `exec` takes over the id of its process.
                Some((_, Stop::Exec)) => return Ok(Stop::Exec),
                Some((stopped, Stop::Interrupted)) if stopped == thread => {
                    self.complete_read_of_zeros(thread)?;
                    if let Some(stop) = self.look_for_spin_wait(thread)? {
                        return Ok(stop);
                    }
                    thread.resume(how, 0)?;
                }
                Some((stopped, stop)) if stopped == thread => return Ok(stop),
                Some((stopped, _)) => drop(self.newborn.insert(stopped)),
                None if !self.schedule.threads.contains_key(&thread) => return Err(Break::Gone),
                None => {}
            }
        }
    }

    /// Waits for one event, and returns it if it is a stop.
    fn next_stop(&mut self, running: Option<Tracee>) -> Traced<Option<(Tracee, Stop)>> {
        let event = self.watch.next()?;
        self.note_event(event, running)
    }

    fn note_event(
        &mut self,
        event: Event,
        running: Option<Tracee>,
    ) -> Traced<Option<(Tracee, Stop)>> {
        match event {
            Event::Child(id, status) => match Stop::from_wait_status(status) {
                Some(stop) => return Ok(Some((Tracee(id), stop))),
                None => self.note_death(Tracee(id), status)?,
            },
            Event::Pause => {
                running.inspect(|thread| thread.interrupt());
                self.watch.wait_for_resume()?;
            }
            Event::Tick => {
                if self.core.release_if_calm() {
                    self.watch.tick_soon();
                }
                if self.silence.tick() && self.schedule.threads.len() > 1 {
                    running.inspect(|thread| thread.interrupt());
                }
            }
        }
        Ok(None)
    }

    /// Runs call `number` in place of `call`, and returns its result. The thread is left at the
    /// end of `call`: give it a result, or use [`Self::back_to`].
    fn run_instead(&mut self, call: &Call, number: i64, arguments: [u64; 6]) -> Traced<i64> {
        call.replace(number, arguments)?;
        self.resume(call.thread, Resume::ToEndOfCall, 0)?;
        Ok(call.thread.registers()?.rax as i64)
    }

    /// Brings a thread from the end of `call` back to its start.
    fn back_to(&mut self, call: &Call) -> Traced<()> {
        call.rewind()?;
        self.resume_without_signals(call.thread).map(drop)
    }

    /// For a few instructions of our own choosing, during which no handler may run.
    fn resume_without_signals(&mut self, thread: Tracee) -> Traced<Stop> {
        let mask = thread.signal_mask()?;
        thread.set_signal_mask(!signals::bit(libc::SIGTRAP))?;
        let stop = self.resume(thread, Resume::Freely, 0)?;
        thread.set_signal_mask(mask)?;
        Ok(stop)
    }
}

/// Ends the attempt, since the task must not see that the host was short of something.
fn host_is_short_of(what: &str) -> Break {
    io::Error::other(format!("this host is short of {what}")).into()
}

fn ended(status: Status) -> Break {
    Halt::Ended(status).into()
}
