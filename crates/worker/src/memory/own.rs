//! Keeps the worker's own memory small, as distinct from its files'.
//!
//! One binary plays every role, and the kernel maps its pages sixteen at a time, so parsing flags
//! and running RocksDB's initializers leave megabytes resident that a worker never touches again.

use std::{ffi::c_void, ops::Range};

use rustix::mm::{Advice, madvise};

/// By default each thread gets a heap of its own, whose free end [`return_free_heap`] cannot reach.
pub(crate) fn limit_heaps(slots: u32) {
    // SAFETY: it takes no pointer, and only changes what later threads are given.
    unsafe { libc::mallopt(libc::M_ARENA_MAX, slots.clamp(1, 64) as i32) };
}

/// The allocator keeps what a burst of work has freed, unless it is asked not to.
pub(crate) fn return_free_heap() {
    // SAFETY: it takes no pointer, and may be called from any thread.
    unsafe { libc::malloc_trim(0) };
}

/// Whatever is used again is mapped again, from the page cache.
pub(crate) fn unmap_start_up_code() {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    for range in maps.lines().filter_map(never_written) {
        // SAFETY: these pages are the same as their file's, so they read the same afterwards.
        let _ = unsafe { madvise(range.start as *mut c_void, range.len(), Advice::LinuxDontNeed) };
    }
}

/// The addresses of a file's code, or of the constants at its start. Its other read-only mappings
/// may hold relocations.
fn never_written(line: &str) -> Option<Range<usize>> {
    let [range, access, offset, _, _, path, ..] = line.split_whitespace().collect::<Vec<_>>()[..]
    else {
        return None;
    };
    let is_as_in_file = access == "r-xp" || access == "r--p" && offset == "00000000";
    let (start, end) = range.split_once('-').filter(|_| is_as_in_file && path.starts_with('/'))?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}
