//! Asks the kernel to run this process's threads promptly when they wake.
//!
//! A commit passes through a dozen threads, and on a busy machine each waits for a task to use up
//! its slice. One with a shorter slice goes first, and gets no more CPU for it, so it takes no
//! privilege to ask. Kernels before 6.12 ignore the request.

use std::time::Duration;

/// The shortest that the kernel grants.
const SLICE: Duration = Duration::from_micros(100);

/// Which threads get the short slice.
#[derive(PartialEq)]
pub(crate) enum Scope {
    ThisThread,
    /// This one, and the threads and processes that it starts.
    Descendants,
}

/// Only speed depends on it, so it cannot fail.
pub(crate) fn shorten(scope: &Scope) {
    let size = size_of::<libc::sched_attr>();
    // SAFETY: zero is valid for each field, and the kernel touches no more than `size` bytes.
    unsafe {
        let mut wanted: libc::sched_attr = std::mem::zeroed();
        // Read first, to keep the niceness and the policy that an operator chose.
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut wanted, size, 0) == 0
            && wanted.sched_policy == libc::SCHED_OTHER as u32
        {
            wanted.sched_runtime = SLICE.as_nanos() as u64;
            if *scope == Scope::ThisThread {
                wanted.sched_flags |= libc::SCHED_FLAG_RESET_ON_FORK as u64;
            }
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const wanted, 0);
        }
    }
}
