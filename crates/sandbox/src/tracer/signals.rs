//! Signals. The kernel delivers them when a thread is resumed; our part is to end the waits that
//! they would have ended.

use std::time::Duration;

use rustix::io::Errno;

use super::{
    Reply, Traced, Tracer,
    clock::read_timespec,
    schedule::{Thread, Wait},
    tracee::{Call, Tracee},
};
use crate::launcher::watch::ProcessStatus;

/// The kernel's own codes for an interrupted call: make it again if the handler asked for that,
/// and make it again only if there was no handler.
const RESTART_IF_ASKED: i64 = 512;
const RESTART_IF_NOT_HANDLED: i64 = 514;

/// Signals that do nothing without a handler. There is no job control, so the stops are among them.
const HARMLESS: u64 = bit(libc::SIGCHLD)
    | bit(libc::SIGURG)
    | bit(libc::SIGWINCH)
    | bit(libc::SIGCONT)
    | bit(libc::SIGSTOP);

pub(super) const fn bit(signal: i32) -> u64 {
    1 << (signal - 1)
}

/// The signal to let through at a stop for `signal`, or 0.
pub(super) fn to_deliver(thread: Tracee, signal: i32) -> Traced<i32> {
    match signal {
        libc::SIGSTOP | libc::SIGTSTP | libc::SIGTTIN | libc::SIGTTOU => Ok(0),
        libc::SIGCHLD => {
            let hide_cpu_times = |words: &mut [u64; 16]| words[4..6].fill(0);
            thread.edit_signal_information(hide_cpu_times).map(|()| signal)
        }
        _ => Ok(signal),
    }
}

/// The signals sent to a thread and not yet delivered.
struct Pending {
    all: u64,
    /// Those that would do something.
    effective: u64,
    blocked: u64,
}

impl Pending {
    fn of(thread: Tracee) -> Self {
        let status = ProcessStatus::read(thread.0);
        let set = |label| status.as_ref().map_or(0, |status| status.number(label, 16));
        let all = set("SigPnd:") | set("ShdPnd:");
        let ignored = set("SigIgn:") | (HARMLESS & !set("SigCgt:"));
        Self { all, effective: all & !ignored, blocked: set("SigBlk:") }
    }
}

impl Tracer<'_, '_> {
    pub(super) fn send_signal(&mut self, call: &Call) -> Traced<Reply> {
        let [first, second, third, ..] = call.arguments.map(|argument| argument as i32);
        let (target, signal) = match call.number {
            libc::SYS_kill => (None, second),
            libc::SYS_tkill => (Some(Tracee(first)), second),
            _ => (Some(Tracee(second)), third),
        };
        self.has_sent_kill |= signal == libc::SIGKILL;
        self.expect_signals(|id, _| target.is_none_or(|target| target == id));
        if signal != libc::SIGKILL {
            return Ok(Reply::Proceed);
        }
        let sent = self.run_instead(call, call.number, call.arguments);
        self.bury_killed()?;
        sent.map(|_| Reply::Done)
    }

    /// Has the chosen threads look for signals before they wait, or wait any longer.
    pub(super) fn expect_signals(&mut self, is_chosen: impl Fn(Tracee, &Thread) -> bool) {
        for (id, thread) in &mut self.schedule.threads {
            if is_chosen(*id, thread) {
                thread.may_be_signalled = true;
                thread.wait.take_if(|wait| !matches!(wait, Wait::Borrower(_) | Wait::Siblings));
            }
        }
    }

    /// Whether the current thread has a signal that would end a wait.
    pub(super) fn is_signalled(&mut self, thread: Tracee) -> bool {
        let state = self.thread();
        if state.may_be_signalled {
            let pending = Pending::of(thread);
            state.may_be_signalled = pending.effective & !pending.blocked != 0;
        }
        state.may_be_signalled
    }

    /// Ends a call that would wait, as the kernel does when a signal comes.
    pub(super) fn interrupt(&mut self, call: &Call, wait: Wait) -> Traced<()> {
        let thread = self.thread();
        if thread.written_bytes > 0 {
            return call.finish(thread.written_bytes as i64);
        }
        let is_poll = matches!(call.number, libc::SYS_poll | libc::SYS_ppoll | libc::SYS_select)
            || matches!(
                call.number,
                libc::SYS_pselect6 | libc::SYS_epoll_wait | libc::SYS_epoll_pwait
            );
        let never_restarts = is_poll || wait == Wait::Nothing || thread.deadline.is_some();
        // Only at the end of a call can it be both kept from running and marked for a restart.
        self.run_instead(call, libc::SYS_getpid, call.arguments)?;
        call.finish_interrupted(if never_restarts {
            RESTART_IF_NOT_HANDLED
        } else {
            RESTART_IF_ASKED
        })
    }

    /// For calls that wait with the signal mask at `mask_address`, if that is not null. When that
    /// mask lets a signal through, the kernel's own call returns at once and delivers it.
    pub(super) fn wait_with_mask(
        &mut self,
        call: &Call,
        mask_address: u64,
        wait: Wait,
        timeout: Option<Duration>,
    ) -> Traced<Reply> {
        if mask_address != 0 && timeout != Some(Duration::ZERO) {
            let mask: u64 = call.thread.read(mask_address)?;
            if Pending::of(call.thread).effective & !mask != 0 {
                return Ok(Reply::Proceed);
            }
            self.thread().may_be_signalled = false;
        }
        Ok(self.wait_up_to(wait, timeout, 0))
    }

    /// Serves `pause`, `sigsuspend` and `sigtimedwait`.
    pub(super) fn wait_for_signal(&mut self, call: &Call) -> Traced<Reply> {
        let [set, information, timeout, ..] = call.arguments;
        match call.number {
            libc::SYS_pause => Ok(Reply::Wait(Wait::Nothing)),
            _ if set == 0 => Err(Errno::FAULT.into()),
            libc::SYS_rt_sigsuspend => self.wait_with_mask(call, set, Wait::Nothing, None),
            _ if Pending::of(call.thread).all & call.thread.read::<u64>(set)? != 0 => {
                let signal = self.run_instead(call, call.number, call.arguments)?;
                if signal == libc::SIGCHLD.into() && information != 0 {
                    call.thread.write(information + 32, &[0u64; 2])?;
                }
                Ok(Reply::Done)
            }
            _ => {
                let timeout = read_timespec(call.thread, timeout)?;
                Ok(self.wait_up_to(Wait::Nothing, timeout, -libc::EAGAIN))
            }
        }
    }
}
