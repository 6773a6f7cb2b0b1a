//! The process's allocator: the system's, until a coordinator switches to mimalloc.
//!
//! A leader's threads free what the others allocate, which with glibc's allocator took 40% of the
//! core's time. A worker gains nothing from mimalloc, and would keep 5 MiB more while idle
//! (journal/metadata-scale.md).

use std::{
    alloc::{GlobalAlloc, Layout, System},
    ptr::null_mut,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use libmimalloc_sys::mi_manage_os_memory_ex;
use mimalloc::MiMalloc;

/// Address space only. A heap that outgrows it goes on in small pages.
const ARENA_BYTES: usize = 12 << 30;
/// A heap stays in small pages up to this size, so that a small cluster takes no more memory.
const SMALL_HEAP_BYTES: usize = 128 << 20;

#[global_allocator]
static ALLOCATOR: Switch = Switch;
static USES_MIMALLOC: AtomicBool = AtomicBool::new(false);

struct Switch;

/// There is no way back. Blocks from before still go back to the system's allocator.
pub(crate) fn use_mimalloc() {
    use_huge_pages_when_large();
    USES_MIMALLOC.store(true, Relaxed);
}

/// A leader with millions of copies reaches all over its heap, and mostly waits for page tables.
/// If the host refuses any of this, it is only slower.
fn use_huge_pages_when_large() {
    let access = libc::PROT_READ | libc::PROT_WRITE;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: the mapping is new, and is given to mimalloc for good, as committed and zeroed.
    unsafe {
        let arena = libc::mmap(null_mut(), ARENA_BYTES, access, flags, -1, 0);
        if arena != libc::MAP_FAILED {
            let large = arena.byte_add(SMALL_HEAP_BYTES);
            libc::madvise(large, ARENA_BYTES - SMALL_HEAP_BYTES, libc::MADV_HUGEPAGE);
            mi_manage_os_memory_ex(arena, ARENA_BYTES, true, false, true, -1, false, null_mut());
        }
    }
}

fn is_mimallocs(block: *mut u8) -> bool {
    // SAFETY: it only looks the address up, and may be given any.
    USES_MIMALLOC.load(Relaxed) && unsafe { libmimalloc_sys::mi_is_in_heap_region(block.cast()) }
}

/// Calls the same method on one allocator or the other.
macro_rules! either {
    ($is_mimalloc:expr, $($call:tt)*) => {
        // SAFETY: the caller's promises are passed on, and a block goes to the allocator that made it.
        unsafe { if $is_mimalloc { MiMalloc.$($call)* } else { System.$($call)* } }
    };
}

// SAFETY: each call is passed to an allocator that keeps the contract.
unsafe impl GlobalAlloc for Switch {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        either!(USES_MIMALLOC.load(Relaxed), alloc(layout))
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        either!(USES_MIMALLOC.load(Relaxed), alloc_zeroed(layout))
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        either!(is_mimallocs(block), realloc(block, layout, size))
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        either!(is_mimallocs(block), dealloc(block, layout))
    }
}
