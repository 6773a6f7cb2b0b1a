//! Tells a spin-wait from honest computing.
//!
//! Both run for long without a system call. But while one thread runs nothing else changes its
//! memory, so if its registers and memory come back to the very same state it will loop for ever.
//! That is a proof, and no computation that gets anywhere can be mistaken for it.

use std::hash::{DefaultHasher, Hasher};

use super::{
    Traced, Tracer,
    tracee::{Resume, SYSCALL_INSTRUCTION, Stop, Tracee},
};
use crate::Limit;

/// The first look comes after this many ticks without a trap, and then at each doubling.
const TICKS_BEFORE_FIRST_LOOK: u32 = 32;
const LOOP_INSTRUCTIONS_MAX: usize = 1000;
const COMPARED_BYTES_MAX: u64 = 4 << 30;

/// How long the running thread has gone without a trap.
#[derive(Default)]
pub(super) struct Silence {
    ticks: u32,
    is_suspect: bool,
}

impl Silence {
    pub(super) fn start_over(&mut self) {
        *self = Self::default();
    }

    /// Says whether it is time for a look.
    pub(super) fn tick(&mut self) -> bool {
        self.ticks = self.ticks.saturating_add(1);
        let is_time = self.ticks >= TICKS_BEFORE_FIRST_LOOK && self.ticks.is_power_of_two();
        self.is_suspect |= is_time;
        is_time
    }
}

enum Lap {
    SameRegisters,
    Progress,
    /// The thread came to a stop of its own.
    Stopped(Stop),
}

impl Tracer<'_, '_> {
    /// Steps an interrupted thread if it is suspect. Returns any stop that it came to meanwhile.
    pub(super) fn look_for_spin_wait(&mut self, thread: Tracee) -> Traced<Option<Stop>> {
        let is_in_call = (thread.registers()?.orig_rax as i64) >= 0;
        if !std::mem::take(&mut self.silence.is_suspect) || is_in_call {
            return Ok(None);
        }
        // Stepping unblocks SIGTRAP.
        let mask = thread.signal_mask()?;
        let ticks = self.silence.ticks;
        let mut lap = self.run_one_lap(thread)?;
        if matches!(lap, Lap::SameRegisters) {
            let before = memory_digest(thread);
            lap = self.run_one_lap(thread)?;
            if matches!(lap, Lap::SameRegisters)
                && before.is_some()
                && memory_digest(thread) == before
            {
                return Err(Limit::SpinWait.into());
            }
        }
        self.silence.ticks = ticks;
        thread.set_signal_mask(mask)?;
        Ok(if let Lap::Stopped(stop) = lap { Some(stop) } else { None })
    }

    fn run_one_lap(&mut self, thread: Tracee) -> Traced<Lap> {
        let start = thread.all_registers()?;
        for _ in 0..LOOP_INSTRUCTIONS_MAX {
            if thread.read(thread.registers()?.rip) == Ok(SYSCALL_INSTRUCTION) {
                break;
            }
            match self.resume(thread, Resume::OneInstruction, 0)? {
                Stop::Signal(libc::SIGTRAP) => {}
                stop => return Ok(Lap::Stopped(stop)),
            }
            if thread.all_registers()? == start {
                return Ok(Lap::SameRegisters);
            }
        }
        Ok(Lap::Progress)
    }
}

/// A digest of all that the thread can write to, unless that is too much.
fn memory_digest(thread: Tracee) -> Option<u64> {
    const PIECE_BYTES: u64 = 1 << 20;
    let is_writable =
        |line: &str| line.split(' ').nth(1).is_some_and(|mode| mode.starts_with("rw"));
    let ranges = thread.mappings(is_writable).ok()?;
    if ranges.iter().map(|(start, end)| end - start).sum::<u64>() > COMPARED_BYTES_MAX {
        return None;
    }
    let (mut hasher, mut buffer) = (DefaultHasher::new(), vec![0u8; PIECE_BYTES as usize]);
    for (start, end) in ranges {
        for address in (start..end).step_by(PIECE_BYTES as usize) {
            let piece = &mut buffer[..(end - address).min(PIECE_BYTES) as usize];
            thread.read_into(address, piece).ok()?;
            hasher.write(piece);
        }
    }
    Some(hasher.finish())
}
