//! The task's threads, what each waits for, and whose turn it is.

use std::{collections::BTreeMap, os::fd::OwnedFd, time::Duration};

use super::{
    Reply, Traced, Tracer,
    futex::Sleeper,
    tracee::{Call, Tracee},
};
use crate::{Cause, Limit, Pins};

/// Trapped calls in a turn. A limit is needed only so that a thread that polls cannot starve the
/// one that it is polling for.
const USUAL_TURN: u32 = 500;
const CONTRARY_TURN: u32 = 3;
/// One contrary turn in this many goes round all threads, so that none starves.
const FAIR_TURN_PERIOD: usize = 32;
/// Lets a thread that yields in a loop outlast another's sleep.
const TIME_OF_A_YIELD: Duration = Duration::from_micros(50);

/// What could let a stopped call finish, beside a signal and its deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wait {
    Nothing,
    Futex,
    /// Any stream being read, written or closed.
    Streams,
    /// Any process ending.
    Child,
    /// This child of `vfork` giving the address space back. Signals do not end this wait.
    Borrower(Tracee),
    /// It is a process's first thread and has exited, but stays until the others have.
    Siblings,
}

pub(super) struct Thread {
    pub(super) process: Tracee,
    /// `None` if it can run.
    pub(super) wait: Option<Wait>,
    /// The call at whose start it is stopped.
    pub(super) call: Option<Call>,
    /// The signal to give it when it is resumed, or 0.
    pub(super) signal: i32,
    /// Whether a signal may have been sent to it since we last looked.
    pub(super) may_be_signalled: bool,
    pub(super) traps_streams: bool,
    /// For borrowing its descriptors.
    pub(super) handle: Option<OwnedFd>,
    /// When `call` gives up, by the task's clock.
    pub(super) deadline: Option<Duration>,
    /// Set while `call` is a wait on a futex.
    pub(super) sleeper: Option<Sleeper>,
    /// How much of `call`, a long write to a stream, is done.
    pub(super) written_bytes: u64,
}

impl Thread {
    pub(super) fn new(process: Tracee, traps_streams: bool) -> Self {
        Self {
            process,
            wait: None,
            call: None,
            signal: 0,
            may_be_signalled: false,
            traps_streams,
            handle: None,
            deadline: None,
            sleeper: None,
            written_bytes: 0,
        }
    }

    pub(super) fn forget_call(&mut self) {
        (self.call, self.deadline, self.sleeper, self.written_bytes) = (None, None, None, 0);
    }
}

pub(super) struct Schedule {
    pub(super) threads: BTreeMap<Tracee, Thread>,
    pub(super) current: Tracee,
    current_process: Tracee,
    calls_left: u32,
    /// Set only in trials.
    contrary: Option<Contrary>,
}

/// The schedule of a trial. Usually a parent runs until it waits, and its children follow, oldest
/// first. Here turns are short, the newest child goes first, and a parent writes after it.
#[derive(Default)]
struct Contrary {
    turns: usize,
    /// The thread that last had a child, unless it has written since.
    parent: Option<Tracee>,
}

impl Schedule {
    pub(super) fn new(first: Tracee, pins: &Pins) -> Self {
        Self {
            threads: BTreeMap::from([(first, Thread::new(first, false))]),
            current: first,
            current_process: first,
            calls_left: 0,
            contrary: pins.changes(Cause::Schedule).then(Contrary::default),
        }
    }

    pub(super) fn current_mut(&mut self) -> &mut Thread {
        self.threads.get_mut(&self.current).expect("a dead thread has no turn")
    }

    /// Still known when the current thread has died.
    pub(super) fn current_process(&self) -> Tracee {
        self.current_process
    }

    pub(super) fn add(&mut self, id: Tracee, thread: Thread) {
        self.threads.insert(id, thread);
        if let Some(contrary) = &mut self.contrary {
            (contrary.parent, self.calls_left) = (Some(self.current), USUAL_TURN);
        }
    }

    /// Notes the call at which the current thread has stopped.
    pub(super) fn stop_at(&mut self, call: Call) {
        self.current_mut().call = Some(call);
        let is_write = matches!(call.number, libc::SYS_write | libc::SYS_writev);
        if let Some(contrary) = self.contrary.as_mut().filter(|_| is_write)
            && contrary.parent.take_if(|parent| *parent == call.thread).is_some()
            && let Some(&newest) = self.able_to_run().last()
        {
            self.give_turn(newest, USUAL_TURN);
        }
    }

    pub(super) fn wake(&mut self, wait: Wait) {
        for thread in self.threads.values_mut().filter(|thread| thread.wait == Some(wait)) {
            thread.wait = None;
        }
    }

    pub(super) fn calls_left(&self) -> u32 {
        self.calls_left
    }

    pub(super) fn count_calls(&mut self, calls: u32) {
        self.calls_left = self.calls_left.saturating_sub(calls);
    }

    /// For a call that will be made again for a reason that may not repeat.
    pub(super) fn do_not_count_call(&mut self) {
        self.calls_left += 1;
    }

    pub(super) fn keeps_turn(&self) -> bool {
        self.calls_left > 0 && self.threads.get(&self.current).is_some_and(|it| it.wait.is_none())
    }

    fn able_to_run(&self) -> Vec<Tracee> {
        self.threads.iter().filter(|(_, thread)| thread.wait.is_none()).map(|(id, _)| *id).collect()
    }

    fn pass_turn(&mut self) -> Option<Tracee> {
        let able = self.able_to_run();
        let (&oldest, &newest) = able.first().zip(able.last())?;
        let Some(contrary) = &mut self.contrary else {
            let next = able.into_iter().find(|&id| id > self.current).unwrap_or(oldest);
            return Some(self.give_turn(next, USUAL_TURN));
        };
        contrary.turns += 1;
        let next = if contrary.turns % FAIR_TURN_PERIOD == 0 {
            able[contrary.turns / FAIR_TURN_PERIOD % able.len()]
        } else {
            // Whoever starts the children has to get ahead of them, or the oldest would be done first.
            contrary.parent.filter(|parent| able.contains(parent)).unwrap_or(newest)
        };
        Some(self.give_turn(next, CONTRARY_TURN))
    }

    fn give_turn(&mut self, id: Tracee, calls: u32) -> Tracee {
        (self.current, self.current_process) = (id, self.threads[&id].process);
        self.calls_left = calls;
        id
    }
}

impl Tracer<'_, '_> {
    /// The thread to run now. When all wait, the clock jumps to the first deadline.
    pub(super) fn next_turn(&mut self) -> Traced<Tracee> {
        if self.schedule.keeps_turn() {
            return Ok(self.schedule.current);
        }
        loop {
            self.ring_alarms();
            let now = self.clock.now();
            for thread in self.schedule.threads.values_mut() {
                if thread.deadline.is_some_and(|deadline| deadline <= now) {
                    thread.wait = None;
                }
            }
            if let Some(thread) = self.schedule.pass_turn() {
                return Ok(thread);
            }
            let deadlines = self.schedule.threads.values().filter_map(|thread| thread.deadline);
            let next = deadlines.chain(self.clock.next_alarm()).min().ok_or(Limit::Deadlock)?;
            self.clock.advance(next - now);
            // A periodic alarm can keep this going without any thread ever running.
            if let Some(event) = self.watch.due()? {
                self.note_event(event, None)?;
            }
        }
    }

    pub(super) fn yield_turn(&mut self) -> Reply {
        self.clock.advance(TIME_OF_A_YIELD);
        self.schedule.calls_left = 0;
        Reply::Return(0)
    }

    /// Waits, or gives `on_timeout` once `timeout` has passed since the call was first served.
    pub(super) fn wait_up_to(
        &mut self,
        wait: Wait,
        timeout: Option<Duration>,
        on_timeout: i32,
    ) -> Reply {
        let Some(timeout) = timeout else { return Reply::Wait(wait) };
        let now = self.clock.now();
        if now < *self.thread().deadline.get_or_insert(now.saturating_add(timeout)) {
            return Reply::Wait(wait);
        }
        if timeout.is_zero() {
            self.yield_turn();
        }
        Reply::Return(on_timeout.into())
    }
}
