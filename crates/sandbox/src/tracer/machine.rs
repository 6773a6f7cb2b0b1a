//! The machine that a task sees: its name, its one core, its memory and its random numbers.

use rustix::io::Errno;

use super::{
    Reply, Traced, Tracer,
    tracee::{Call, Plain, Tracee},
};
use crate::{Cause, Limit, launcher::filter::PLACED_ALIKE};

pub(super) const HUGE_PAGE_BYTES: u64 = 2 << 20;

/// How the kernel writes a niceness of 0.
pub(super) const DEFAULT_PRIORITY: i64 = 20;
/// Not the heap limit, since a retry with a higher limit must give the same bytes.
const MEMORY_BYTES: u64 = 8 << 30;
const RANDOM_PIECE_BYTES: u64 = 64 << 10;
/// The most that the kernel moves in one call.
const READ_BYTES_MAX: u64 = 0x7fff_f000;

/// One endless stream for the whole task. BLAKE3's output is specified, so no upgrade changes it.
pub(super) struct Randomness(blake3::OutputReader);

impl Randomness {
    pub(super) fn new(seed: u64) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("regrow: a task's random numbers");
        Self(hasher.update(&seed.to_le_bytes()).finalize_xof())
    }

    pub(super) fn fill(&mut self, bytes: &mut [u8]) {
        self.0.fill(bytes);
    }
}

impl Tracer<'_, '_> {
    pub(super) fn give_random_bytes(&mut self, to: Tracee, at: u64, count: u64) -> Traced<Reply> {
        let count = count.min(READ_BYTES_MAX);
        let mut piece = vec![0; count.min(RANDOM_PIECE_BYTES) as usize];
        for done in (0..count).step_by(RANDOM_PIECE_BYTES as usize) {
            piece.truncate((count - done) as usize);
            self.randomness.fill(&mut piece);
            to.write_all(at.wrapping_add(done), &piece)?;
        }
        Ok(Reply::Return(count as i64))
    }

    pub(super) fn describe_system(&self, call: &Call) -> Traced<Reply> {
        let host = if self.pins.changes(Cause::Identity) { "localhost" } else { "regrow" };
        let mut system = libc::utsname::zeroed();
        for (field, text) in [
            (&mut system.sysname, "Linux"),
            (&mut system.nodename, host),
            (&mut system.release, "5.15.0"),
            (&mut system.version, "#1"),
            (&mut system.machine, "x86_64"),
        ] {
            field.iter_mut().zip(text.bytes()).for_each(|(place, byte)| *place = byte as i8);
        }
        call.thread.write(call.arguments[0], &system)?;
        Ok(Reply::Return(0))
    }

    /// Ends the attempt if the host refuses, since another host might not.
    pub(super) fn map_much_memory(&mut self, call: &Call) -> Traced<Reply> {
        let is_ours_to_place =
            call.number == libc::SYS_mmap && call.arguments[3] as i32 & PLACED_ALIKE == 0;
        let result = match is_ours_to_place {
            true => self.map_large_file(call)?,
            false => self.run_instead(call, call.number, call.arguments)?,
        };
        let only_reserves = call.number == libc::SYS_mmap && call.arguments[2] == 0;
        if result == -i64::from(libc::ENOMEM) && !only_reserves {
            return Err(Limit::Heap.into());
        }
        Ok(Reply::Return(result))
    }

    /// Some file systems start such a mapping at a huge page and others do not, and a restored
    /// runtime need not be in the same as the host's. So it always starts at one.
    fn map_large_file(&mut self, call: &Call) -> Traced<i64> {
        let [hint, length, protection, flags, file, offset] = call.arguments;
        let room = length.saturating_add(HUGE_PAGE_BYTES);
        let anonymous = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS) as u64;
        let found =
            self.run_instead(call, libc::SYS_mmap, [hint, room, 0, anonymous, u64::MAX, 0])?;
        let Ok(free) = u64::try_from(found) else { return Ok(found) };
        self.back_to(call)?;
        self.run_instead(call, libc::SYS_munmap, [free, room, 0, 0, 0, 0])?;
        self.back_to(call)?;
        let start = free + offset.wrapping_sub(free) % HUGE_PAGE_BYTES;
        let flags = flags | libc::MAP_FIXED as u64;
        self.run_instead(call, libc::SYS_mmap, [start, length, protection, flags, file, offset])
    }
}

pub(super) fn describe_memory(call: &Call) -> Traced<Reply> {
    // The words of a `struct sysinfo`.
    let mut words = [0u64; 14];
    let [uptime, _, _, _, total, free, .., processes, _, _, unit] = &mut words;
    (*uptime, *total, *free, *processes, *unit) = (1, MEMORY_BYTES, MEMORY_BYTES, 1, 1);
    call.thread.write(call.arguments[0], &words)?;
    Ok(Reply::Return(0))
}

pub(super) fn describe_cores(call: &Call) -> Traced<Reply> {
    let [first, second, third, ..] = call.arguments;
    if call.number == libc::SYS_getcpu {
        call.thread.write_if_wanted(first, &0u32)?;
        call.thread.write_if_wanted(second, &0u32)?;
        return Ok(Reply::Return(0));
    }
    if second < 8 {
        return Err(Errno::INVAL.into());
    }
    call.thread.write(third, &1u64)?;
    Ok(Reply::Return(8))
}

/// Serves `rseq`, so that the C library finds the thread's core in memory, where it would otherwise
/// trap on `getcpu`, as allocators do all the time. The kernel is not told: the core never changes,
/// and no restartable sequence needs restarting, since turns change only at calls.
pub(super) fn tell_core_in_memory(call: &Call) -> Traced<Reply> {
    const UNREGISTER: u32 = 1;
    const NO_CORE: u32 = u32::MAX;
    let [area, _, flags, ..] = call.arguments;
    let core = match flags as u32 {
        0 => 0,
        UNREGISTER => NO_CORE,
        _ => return Err(Errno::INVAL.into()),
    };
    call.thread.write(area, &[0, core])?;
    Ok(Reply::Return(0))
}
