//! The process's allocator: the system's, until a coordinator switches to mimalloc.
//!
//! A leader's threads free what the others allocate, which with glibc's allocator took 40% of the
//! core's time. A worker gains nothing from mimalloc, and would keep 5 MiB more while idle
//! (journal/metadata-scale.md).

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Switch = Switch;
static USES_MIMALLOC: AtomicBool = AtomicBool::new(false);

struct Switch;

/// There is no way back. Blocks from before still go back to the system's allocator.
pub(crate) fn use_mimalloc() {
    USES_MIMALLOC.store(true, Relaxed);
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
