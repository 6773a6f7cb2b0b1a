//! The processor that a task sees: one x86-64-v3 core, the same on every host.
//!
//! It calls itself an AMD Zen 2 because the C library learns that vendor's cache sizes in a few
//! `CPUID`s, where it takes hundreds for Intel's, and each is a trap.

use std::io;

use super::{Traced, Tracer, tracee::Tracee};
use crate::error::checked;

pub(super) const ARCH_SET_CPUID: u32 = 0x1012;

/// x87 to SSE2, without hyper-threading. Linux also passes it as `AT_HWCAP`.
pub(super) const BASIC_FEATURES: u32 = 0x078b_fbff;
/// SSE3, PCLMUL, SSSE3, FMA, CX16, SSE4.1, SSE4.2, MOVBE, POPCNT, AES, XSAVE, OSXSAVE, AVX, F16C.
const NEWER_FEATURES: u32 = bits(&[0, 1, 9, 12, 13, 19, 20, 22, 23, 25, 26, 27, 28, 29]);
/// BMI1, AVX2, BMI2, and fast string moves.
const NEWEST_FEATURES: u32 = bits(&[3, 5, 8, 9]);
/// `XSAVE` saves the real processor's registers, so this is the room that the largest needs.
const SAVED_STATE_BYTES: u32 = 11_008;
const BRAND: &[u8; 48] = b"regrow baseline processor (x86-64-v3)\0\0\0\0\0\0\0\0\0\0\0";

const fn bits(positions: &[u32]) -> u32 {
    match positions {
        [] => 0,
        [first, rest @ ..] => 1 << *first | bits(rest),
    }
}

/// Fails if this host lacks any of the features that tasks are told they have.
pub(crate) fn check_features() -> io::Result<()> {
    macro_rules! missing {
        ($($name:tt),*) => { [$((!is_x86_feature_detected!($name)).then_some($name)),*] };
    }
    let missing = missing!(
        "sse3",
        "pclmulqdq",
        "ssse3",
        "fma",
        "cmpxchg16b",
        "sse4.1",
        "sse4.2",
        "movbe",
        "popcnt",
        "aes",
        "xsave",
        "avx",
        "f16c",
        "bmi1",
        "avx2",
        "bmi2",
        "lzcnt"
    );
    match missing.into_iter().flatten().collect::<Vec<_>>().join(", ") {
        none if none.is_empty() => Ok(()),
        names => Err(io::Error::other(format!("this processor lacks {names}"))),
    }
}

/// Makes `RDTSC` fault in this thread and its descendants.
pub(crate) fn trap_time_stamp_counter() -> io::Result<()> {
    // SAFETY: takes plain values.
    checked(unsafe { libc::prctl(libc::PR_SET_TSC, libc::PR_TSC_SIGSEGV) }).map(drop)
}

/// Makes `CPUID` fault in this thread and its descendants, until `exec`.
pub(crate) fn trap_cpuid() -> io::Result<()> {
    // SAFETY: takes plain values.
    checked(unsafe { libc::syscall(libc::SYS_arch_prctl, ARCH_SET_CPUID, 0) }).map(drop)
}

/// Whether the answer for `leaf` depends on ECX.
pub(super) fn has_subleaves(leaf: u32) -> bool {
    matches!(leaf, 7 | 0xd)
}

/// EAX, EBX, ECX and EDX.
pub(super) fn cpuid(leaf: u32, subleaf: u32) -> [u32; 4] {
    let text = u32::from_le_bytes;
    let with_vendor = |last_leaf| [last_leaf, text(*b"Auth"), text(*b"cAMD"), text(*b"enti")];
    let model = 0x0083_0f10;
    match (leaf, if has_subleaves(leaf) { subleaf } else { 0 }) {
        (0, _) => with_vendor(0xd),
        // One logical processor, with cache lines of 64 bytes.
        (1, _) => [model, 0x0001_0800, NEWER_FEATURES, BASIC_FEATURES],
        (7, 0) => [0, NEWEST_FEATURES, 0, 0],
        (0xd, 0) => [0b111, SAVED_STATE_BYTES, SAVED_STATE_BYTES, 0],
        (0xd, 2) => [256, 576, 0, 0],
        (0x8000_0000, _) => with_vendor(0x8000_0008),
        // LAHF and LZCNT; SYSCALL, NX, RDTSCP and long mode.
        (0x8000_0001, _) => [model, 0, bits(&[0, 5]), bits(&[11, 20, 27, 29])],
        (0x8000_0002..=0x8000_0004, _) => {
            let words = &BRAND.as_chunks().0[(leaf - 0x8000_0002) as usize * 4..];
            std::array::from_fn(|index| text(words[index]))
        }
        // Caches of 32 KiB, 32 KiB, 512 KiB and 16 MiB.
        (0x8000_0005, _) => [0xff40_ff40, 0xff40_ff40, 0x2008_0140, 0x2008_0140],
        (0x8000_0006, _) => [0x4800_6400, 0x6800_6400, 0x0200_6140, 0x0080_8140],
        // Addresses of 48 bits.
        (0x8000_0008, _) => [0x3030, 0, 0, 0],
        _ => [0; 4],
    }
}

impl Tracer<'_, '_> {
    /// After a fault, carries out the instruction if it is one that we trap, and says if it was.
    pub(super) fn emulate_instruction(&mut self, thread: Tracee) -> Traced<bool> {
        let mut registers = thread.registers()?;
        let length = match thread.read::<[u8; 2]>(registers.rip) {
            Ok([0x0f, 0xa2]) => {
                let answer = cpuid(registers.rax as u32, registers.rcx as u32);
                [registers.rax, registers.rbx, registers.rcx, registers.rdx] =
                    answer.map(u64::from);
                registers.rip += 2;
                return thread.set_registers(&registers).map(|()| true);
            }
            Ok([0x0f, 0x31]) => 2,
            // RDTSCP also tells the core's number.
            Ok([0x0f, 0x01]) if thread.read(registers.rip + 2) == Ok(0xf9u8) => {
                registers.rcx = 0;
                3
            }
            _ => return Ok(false),
        };
        let counter = self.clock.read().as_nanos() as u64;
        (registers.rax, registers.rdx) = (counter & 0xffff_ffff, counter >> 32);
        registers.rip += length;
        // So that a thread that waits for the counter to move lets the others run.
        self.schedule.count_calls(1);
        thread.set_registers(&registers).map(|()| true)
    }
}
