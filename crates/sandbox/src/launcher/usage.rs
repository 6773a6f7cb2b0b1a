//! How many threads a task has, and how much memory that is in no file of the worker's.

use std::{fs, io};

use super::watch::ProcessStatus;

/// How the kernel names shared memory that has no file.
const SHARED_ANONYMOUS: &str = "/dev/zero (deleted)";
const KCMP_VM: i32 = 1;

/// What the kernel's counters say, which are cheap to read.
#[derive(Default)]
pub(super) struct Usage {
    pub(super) threads: u64,
    /// It includes mapped inputs, and counts a page once for each process that shares it.
    pub(super) heap_bytes_at_most: u64,
    /// Each process, and its parent.
    processes: Vec<(i32, i32)>,
}

impl Usage {
    pub(super) fn read() -> io::Result<Self> {
        let mut usage = Self::default();
        for entry in fs::read_dir("/proc")? {
            let id = entry?.file_name().to_str().and_then(|name| name.parse::<i32>().ok());
            let Some(id) = id.filter(|&id| id != 1) else { continue };
            let Some(status) = ProcessStatus::read(id) else { continue };
            let bytes = ["RssAnon:", "RssShmem:", "VmSwap:"].map(|it| status.number(it, 10) << 10);
            usage.threads += status.number("Threads:", 10);
            usage.heap_bytes_at_most += bytes.iter().sum::<u64>();
            usage.processes.push((id, status.number("PPid:", 10) as i32));
        }
        Ok(usage)
    }

    /// Counts each page once. The kernel walks page tables for this, which is slow.
    pub(super) fn count_heap_bytes(&self) -> u64 {
        let owners = self.processes.iter().filter(|(id, parent)| !has_same_memory(*id, *parent));
        owners.map(|&(id, _)| private_bytes(id) + shared_anonymous_bytes(id)).sum()
    }
}

/// True of a child of `vfork` until its `exec`.
fn has_same_memory(one: i32, other: i32) -> bool {
    // SAFETY: takes plain values.
    unsafe { libc::syscall(libc::SYS_kcmp, one, other, KCMP_VM, 0, 0) == 0 }
}

fn private_bytes(id: i32) -> u64 {
    let summary = read(id, "smaps_rollup");
    summary
        .lines()
        .flat_map(|line| bytes_in(line, "Pss_Anon:").or(bytes_in(line, "SwapPss:")))
        .sum()
}

fn shared_anonymous_bytes(id: i32) -> u64 {
    if !read(id, "maps").contains(SHARED_ANONYMOUS) {
        return 0;
    }
    let mappings = read(id, "smaps");
    let first_share = |rest: &str| rest.lines().find_map(|line| bytes_in(line, "Pss:"));
    mappings.split(SHARED_ANONYMOUS).skip(1).filter_map(first_share).sum()
}

/// Empty if the process is gone.
fn read(id: i32, name: &str) -> String {
    String::from_utf8_lossy(&fs::read(format!("/proc/{id}/{name}")).unwrap_or_default())
        .into_owned()
}

fn bytes_in(line: &str, label: &str) -> Option<u64> {
    Some(line.strip_prefix(label)?.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
