//! The birth and death of threads and processes. Each is complete before anyone else runs.

use rustix::io::Errno;

use super::{
    Break, Reply, Traced, Tracer,
    clock::resource_usage,
    ended, host_is_short_of,
    schedule::{Thread, Wait},
    tracee::{Call, Resume, Stop, Tracee},
};
use crate::{
    Cause, Limit, Status,
    launcher::watch::{ProcessStatus, status_of},
};

/// The kernel's own code for "take this signal, then make the call again".
const RESTART_ALWAYS: i64 = 513;
/// Where `siginfo_t` has a child's id, and its user and system times.
const CHILD_ID_OFFSET: u64 = 16;
const CHILD_TIMES_OFFSET: u64 = 32;

impl Tracer<'_, '_> {
    pub(super) fn spawn(&mut self, call: &Call, flags: i32) -> Traced<Reply> {
        if flags & libc::CLONE_UNTRACED != 0 {
            return Err(Errno::INVAL.into());
        }
        if self.schedule.threads.len() >= self.spec.limits.processes as usize {
            return Err(Limit::Processes.into());
        }
        if self.pins.changes(Cause::Schedule) {
            // Makes every write a point at which turns can change.
            self.trap_streams(call)?;
        }
        if self.resume(call.thread, Resume::ToEndOfCall, 0)? != Stop::Spawned {
            match -(call.thread.registers()?.rax as i64) {
                RESTART_ALWAYS => self.schedule.do_not_count_call(),
                error if error == libc::EAGAIN.into() => return Err(host_is_short_of("processes")),
                error if error == libc::ENOMEM.into() => return Err(Limit::Heap.into()),
                _ => {}
            }
            return Ok(Reply::Done);
        }
        let child = call.thread.spawned()?;
        while !self.newborn.remove(&child) {
            let stopped = self.next_stop(None)?;
            self.newborn.extend(stopped.map(|(thread, _)| thread));
        }
        let parent = self.thread();
        if flags & libc::CLONE_VFORK != 0 {
            parent.wait = Some(Wait::Borrower(child));
        }
        let process = if flags & libc::CLONE_THREAD != 0 { parent.process } else { child };
        let thread = Thread::new(process, parent.traps_streams);
        self.readers.inherit(self.schedule.current_process(), process);
        self.schedule.add(child, thread);
        Ok(Reply::Done)
    }

    /// Serves `exit`, which ends one thread.
    pub(super) fn exit_thread(&mut self, call: &Call) -> Traced<Reply> {
        let (thread, process) = (call.thread, self.schedule.current_process());
        let mut others = self.schedule.threads.iter().filter(|(id, _)| **id != thread);
        if !others.any(|(_, other)| other.process == process && other.wait != Some(Wait::Siblings))
        {
            return Ok(Reply::Proceed);
        }
        thread.resume(Resume::Freely, 0)?;
        if thread == process {
            // The kernel reports this death only with the last of the process.
            self.thread().wait = Some(Wait::Siblings);
            while ProcessStatus::read(thread.0).is_some_and(|it| it.word("State:") != Some("Z")) {
                std::thread::yield_now();
            }
        } else {
            self.wait_until_dead(|id, _| id == thread)?;
        }
        self.wake_joiners();
        Ok(Reply::Done)
    }

    /// Waits for the rest of a process of which one thread has been killed or has ended it.
    pub(super) fn finish_dying(&mut self, process: Tracee) -> Traced<()> {
        self.wait_until_dead(|_, thread| thread.process == process)
    }

    fn wait_until_dead(&mut self, is_dying: impl Fn(Tracee, &Thread) -> bool) -> Traced<()> {
        while self.schedule.threads.iter().any(|(id, thread)| is_dying(*id, thread)) {
            self.next_stop(None)?;
        }
        Ok(())
    }

    pub(super) fn note_death(&mut self, id: Tracee, wait_status: i32) -> Traced<()> {
        // An orphan is reported twice: to its tracer, and to the process 1 that adopts it.
        let Some(thread) = self.schedule.threads.remove(&id) else { return Ok(()) };
        let status = status_of(wait_status);
        if status == Status::Signalled(libc::SIGKILL) && !self.has_sent_kill {
            return Err(host_is_short_of("memory, it seems: it killed a process of the task"));
        }
        if id == self.first {
            return Err(ended(status));
        }
        if id == thread.process {
            self.clock.cancel_alarm(id);
            self.readers.forget(id);
            for wait in [Wait::Child, Wait::Streams, Wait::Borrower(id)] {
                self.schedule.wake(wait);
            }
            self.expect_signals(|_, _| true);
        }
        Ok(())
    }

    /// Serves `wait4` and `waitid`, hiding how much CPU time the child used.
    pub(super) fn wait_for_child(&mut self, call: &Call) -> Traced<Reply> {
        let is_wait4 = call.number == libc::SYS_wait4;
        let options_index = if is_wait4 { 2 } else { 3 };
        let mut arguments = call.arguments;
        arguments[options_index] |= libc::WNOHANG as u64;
        let result = self.run_instead(call, call.number, arguments)?;
        let information = arguments[2];
        let found = match result {
            ..0 => return Ok(Reply::Return(result)),
            _ if is_wait4 => result > 0,
            _ => call.thread.read::<u32>(information.wrapping_add(CHILD_ID_OFFSET))? != 0,
        };
        if found {
            let usage = resource_usage(self.clock.now() - self.clock.start());
            call.thread.write_if_wanted(arguments[options_index + 1], &usage)?;
            if !is_wait4 {
                call.thread.write(information + CHILD_TIMES_OFFSET, &[0u64; 2])?;
            }
        } else if arguments == call.arguments {
            self.yield_turn();
        } else {
            self.back_to(call)?;
            return Ok(Reply::Wait(Wait::Child));
        }
        Ok(Reply::Return(result))
    }

    /// After a `SIGKILL`, which acts at once even on a stopped thread, waits for its victims.
    pub(super) fn bury_killed(&mut self) -> Traced<()> {
        let is_killed = |(id, thread): &(&Tracee, &Thread)| {
            thread.wait != Some(Wait::Siblings) && matches!(id.registers(), Err(Break::Gone))
        };
        let killed = self.schedule.threads.iter().filter(is_killed);
        let killed: Vec<_> = killed.map(|(_, thread)| thread.process).collect();
        self.wait_until_dead(|_, thread| killed.contains(&thread.process))
    }
}
