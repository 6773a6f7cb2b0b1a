//! Keeps the tracer and the running thread on one core while traps are frequent.
//!
//! Only one of them runs at a time, and waking the other on an idle core costs several times the
//! trap itself. But a thread that is computing must be free to move, so a tick that finds few
//! traps lets go.

use std::{collections::BTreeSet, io};

use rustix::{
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity},
};

use super::tracee::Tracee;

/// This many traps since the last tick make it worth sharing a core again.
const FREQUENT_TRAPS: u32 = 16;
/// With fewer than this, the thread is taken to be computing.
const CALM_TRAPS: u32 = 2;

pub(super) struct SharedCore {
    all_cores: CpuSet,
    core: Option<CpuSet>,
    /// Threads known to be bound to `core`, or to be free if there is none.
    placed: BTreeSet<Tracee>,
    running: Option<Tracee>,
    traps: u32,
}

impl SharedCore {
    /// Starts out bound, since a program's start is mostly traps.
    pub(super) fn claim(spawner: Pid) -> io::Result<Self> {
        let all_cores = sched_getaffinity(None)?;
        let mut shared =
            Self { all_cores, core: None, placed: BTreeSet::new(), running: None, traps: 0 };
        shared.bind();
        place(Some(Tracee(spawner.as_raw_pid())), shared.core.as_ref().unwrap_or(&all_cores));
        Ok(shared)
    }

    pub(super) fn before_resuming(&mut self, thread: Tracee) {
        self.running = Some(thread);
        self.traps = self.traps.saturating_add(1);
        if self.core.is_none() && self.traps >= FREQUENT_TRAPS {
            self.bind();
        }
        if self.placed.insert(thread) {
            place(Some(thread), self.core.as_ref().unwrap_or(&self.all_cores));
        }
    }

    /// Says whether the core is still shared, and so whether to look again soon.
    pub(super) fn release_if_calm(&mut self) -> bool {
        if std::mem::take(&mut self.traps) >= CALM_TRAPS && self.core.is_some() {
            return true;
        }
        if self.core.take().is_some() {
            self.placed.clear();
            place(None, &self.all_cores);
            place(self.running, &self.all_cores);
        }
        false
    }

    fn bind(&mut self) {
        let mut core = CpuSet::new();
        core.set(sched_getcpu().min(CpuSet::MAX_CPU - 1));
        place(None, &core);
        self.core = Some(core);
        self.placed.clear();
    }
}

impl Drop for SharedCore {
    fn drop(&mut self) {
        place(None, &self.all_cores);
    }
}

/// `None` is the tracer. Only speed depends on this, so a failure is ignored.
fn place(thread: Option<Tracee>, cores: &CpuSet) {
    let _ = sched_setaffinity(thread.and_then(|thread| Pid::from_raw(thread.0)), cores);
}
