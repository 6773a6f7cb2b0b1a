//! What the kernel knows of this process, under the names that Prometheus's own clients use.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use regrow_core::ByteCount;
use rustix::{
    process::{Resource, getrlimit},
    time::{ClockId, clock_gettime},
};

use crate::Sheet;

/// Fields of `/proc/self/stat`, as proc(5) numbers them.
const FIRST_AFTER_NAME: usize = 3;
const THREADS: usize = 20;
const START_TICKS: usize = 22;
const RESIDENT_PAGES: usize = 24;

pub(crate) fn measure(sheet: &mut Sheet) {
    let cpu = clock(ClockId::ProcessCPUTime);
    sheet.counter("process_cpu_seconds", "CPU time of the node, without its tasks'", cpu);
    if let Some(descriptors) = descriptors() {
        sheet.gauge("process_open_fds", "Open descriptors", descriptors);
    }
    if let Some(limit) = getrlimit(Resource::Nofile).current {
        sheet.gauge("process_max_fds", "The most descriptors that may be open", limit);
    }
    let stat = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let fields = stat.rsplit_once(") ").map_or("", |(_, fields)| fields);
    let field = |number| fields.split(' ').nth(number - FIRST_AFTER_NAME)?.parse::<u64>().ok();
    if let Some(threads) = field(THREADS) {
        sheet.gauge("process_threads", "Threads", threads);
    }
    if let Some(pages) = field(RESIDENT_PAGES) {
        let resident = ByteCount(pages * rustix::param::page_size() as u64);
        sheet.gauge("process_resident_memory_bytes", "Resident memory", resident);
    }
    if let Some(started) = field(START_TICKS).and_then(start_time) {
        sheet.gauge("process_start_time_seconds", "When the node started, since 1970", started);
    }
}

fn clock(id: ClockId) -> Duration {
    clock_gettime(id).try_into().unwrap_or_default()
}

/// Since Linux 6.2 the folder's size is the count, which saves listing a leader's thousands.
fn descriptors() -> Option<u64> {
    match fs::metadata("/proc/self/fd").ok()?.len() {
        0 => Some(fs::read_dir("/proc/self/fd").ok()?.count() as u64),
        count => Some(count),
    }
}

/// Worked out once, so that a change of its value always means a restart.
fn start_time(ticks_after_boot: u64) -> Option<Duration> {
    static STARTED: std::sync::OnceLock<Option<Duration>> = std::sync::OnceLock::new();
    *STARTED.get_or_init(|| {
        let after_boot =
            Duration::from_secs(ticks_after_boot / rustix::param::clock_ticks_per_second());
        let boot = SystemTime::UNIX_EPOCH.elapsed().ok()?.checked_sub(clock(ClockId::Boottime))?;
        Some(boot + after_boot)
    })
}
