//! The task's clock. It moves a little each time that it is read, and jumps when all threads wait.

use std::{collections::BTreeMap, time::Duration};

use rustix::io::Errno;

use super::{
    Reply, Traced, Tracer,
    schedule::Wait,
    tracee::{Call, Tracee},
};
use crate::{Cause, Pins};

/// 2020-01-01 00:00:00 UTC.
pub(super) const USUAL_START: Duration = Duration::from_secs(1_577_836_800);
const USUAL_STEP: Duration = Duration::from_micros(10);
/// 2031-08-23 17:41:29 UTC, which differs in every field, the weekday included.
const CHANGED_START: Duration = Duration::new(1_945_273_289, 123_456_789);
const CHANGED_STEP: Duration = Duration::from_nanos(337_331);

pub(super) struct Clock {
    start: Duration,
    step: Duration,
    elapsed: Duration,
    /// By process.
    alarms: BTreeMap<Tracee, Alarm>,
}

struct Alarm {
    due: Duration,
    /// Zero if it rings once.
    period: Duration,
}

impl Clock {
    pub(super) fn new(pins: &Pins) -> Self {
        let changed = pins.changes(Cause::Clock);
        let (start, step) =
            if changed { (CHANGED_START, CHANGED_STEP) } else { (USUAL_START, USUAL_STEP) };
        Self { start, step, elapsed: Duration::ZERO, alarms: BTreeMap::new() }
    }

    pub(super) fn start(&self) -> Duration {
        self.start
    }

    /// How far each reading moves it.
    pub(super) fn step(&self) -> Duration {
        self.step
    }

    /// The time since 1970, which is also what the monotonic clocks show.
    pub(super) fn now(&self) -> Duration {
        self.start.saturating_add(self.elapsed)
    }

    /// The time as the task sees it, which is never the same twice.
    pub(super) fn read(&mut self) -> Duration {
        self.advance(self.step);
        self.now()
    }

    pub(super) fn advance(&mut self, time: Duration) {
        self.elapsed = self.elapsed.saturating_add(time);
    }

    pub(super) fn next_alarm(&self) -> Option<Duration> {
        self.alarms.values().map(|alarm| alarm.due).min()
    }

    pub(super) fn cancel_alarm(&mut self, process: Tracee) {
        self.alarms.remove(&process);
    }
}

/// Reads a `timespec`, or gives `None` for a null pointer.
pub(super) fn read_timespec(thread: Tracee, address: u64) -> Result<Option<Duration>, Errno> {
    read_time(thread, address, 1)
}

/// Reads a `timeval`, or gives `None` for a null pointer.
pub(super) fn read_timeval(thread: Tracee, address: u64) -> Result<Option<Duration>, Errno> {
    read_time(thread, address, 1000)
}

fn read_time(thread: Tracee, address: u64, unit_nanos: i64) -> Result<Option<Duration>, Errno> {
    if address == 0 {
        return Ok(None);
    }
    let [seconds, fraction]: [i64; 2] = thread.read(address)?;
    match (u64::try_from(seconds), fraction.saturating_mul(unit_nanos)) {
        (Ok(seconds), nanos @ 0..1_000_000_000) => Ok(Some(Duration::new(seconds, nanos as u32))),
        _ => Err(Errno::INVAL),
    }
}

pub(super) fn timespec(time: Duration) -> [u64; 2] {
    [time.as_secs(), time.subsec_nanos().into()]
}

fn timeval(time: Duration) -> [u64; 2] {
    [time.as_secs(), time.subsec_micros().into()]
}

impl Tracer<'_, '_> {
    pub(super) fn tell_time(&mut self, call: &Call) -> Traced<Reply> {
        let (thread, [first, second, ..]) = (call.thread, call.arguments);
        let now = self.clock.read();
        let used = self.clock.elapsed;
        let ticks = |time: Duration| (time.as_millis() / 10) as i64;
        let is_cpu_time = matches!(
            first as i32,
            libc::CLOCK_PROCESS_CPUTIME_ID | libc::CLOCK_THREAD_CPUTIME_ID | ..0
        );
        let mut result = 0;
        match call.number {
            libc::SYS_clock_gettime if is_cpu_time => thread.write(second, &timespec(used)),
            libc::SYS_clock_gettime => thread.write(second, &timespec(now)),
            libc::SYS_clock_getres => thread.write_if_wanted(second, &[0u64, 1]),
            libc::SYS_gettimeofday => thread
                .write_if_wanted(first, &timeval(now))
                .and_then(|()| thread.write_if_wanted(second, &0u64)),
            libc::SYS_time => {
                result = now.as_secs() as i64;
                thread.write_if_wanted(first, &result)
            }
            libc::SYS_times => {
                result = ticks(now);
                thread.write_if_wanted(first, &[ticks(used), 0, 0, 0])
            }
            _ => thread.write(second, &resource_usage(used)),
        }?;
        Ok(Reply::Return(result))
    }

    pub(super) fn sleep(&mut self, call: &Call, time: u64, is_absolute: bool) -> Traced<Reply> {
        let now = self.clock.now();
        let time = read_timespec(call.thread, time)?.ok_or(Errno::FAULT)?;
        let time = if is_absolute { time.saturating_sub(now) } else { time };
        let reply = self.wait_up_to(Wait::Nothing, Some(time), 0);
        if !is_absolute && self.is_signalled(call.thread) {
            let left = self.thread().deadline.unwrap_or(now).saturating_sub(now);
            let address = call.arguments[if call.number == libc::SYS_nanosleep { 1 } else { 3 }];
            call.thread.write_if_wanted(address, &timespec(left))?;
        }
        Ok(reply)
    }

    /// Serves `alarm` and `setitimer`. Timers of CPU time are refused.
    pub(super) fn set_alarm(&mut self, call: &Call) -> Traced<Reply> {
        let (thread, [first, new, old, ..]) = (call.thread, call.arguments);
        let (period, delay) = match call.number {
            libc::SYS_alarm => (None, Some(Duration::from_secs(first as u32 as u64))),
            _ if first as i32 != libc::ITIMER_REAL => return Err(Errno::INVAL.into()),
            _ if new == 0 => (None, None),
            _ => (read_timeval(thread, new)?, read_timeval(thread, new + 16)?),
        };
        let (now, process) = (self.clock.now(), self.schedule.current_process());
        let before = self.clock.alarms.remove(&process);
        if let Some(delay) = delay.filter(|delay| !delay.is_zero()) {
            let alarm =
                Alarm { due: now.saturating_add(delay), period: period.unwrap_or_default() };
            self.clock.alarms.insert(process, alarm);
        }
        let (period, left) =
            before.map(|alarm| (alarm.period, alarm.due.saturating_sub(now))).unwrap_or_default();
        if call.number == libc::SYS_alarm {
            return Ok(Reply::Return(left.as_secs_f64().ceil() as i64));
        }
        thread.write_if_wanted(old, &[timeval(period), timeval(left)])?;
        Ok(Reply::Return(0))
    }

    pub(super) fn ring_alarms(&mut self) {
        let now = self.clock.now();
        let due: Vec<_> = self.clock.alarms.extract_if(.., |_, alarm| alarm.due <= now).collect();
        for (process, Alarm { period, .. }) in due {
            // SAFETY: takes plain values.
            unsafe { libc::kill(process.0, libc::SIGALRM) };
            self.expect_signals(|_, thread| thread.process == process);
            if !period.is_zero() && now < Duration::MAX {
                self.clock
                    .alarms
                    .insert(process, Alarm { due: now.saturating_add(period), period });
            }
        }
    }
}

/// A `struct rusage` that has only user time.
pub(super) fn resource_usage(user_time: Duration) -> [u64; 18] {
    let mut usage = [0; 18];
    usage[..2].copy_from_slice(&timeval(user_time));
    usage
}
