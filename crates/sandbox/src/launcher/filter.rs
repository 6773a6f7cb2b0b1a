//! Seccomp filters: a small builder, and the filter that every task has.
//!
//! The builder is our own because a pinned process that gets a stream installs a filter, and the
//! kernel's cost grows with the program's length: this one spends one instruction on a call.

use std::io;

use libc::{sock_filter, sock_fprog};
use rustix::process::Pid;

use crate::error::checked;

const AUDIT_ARCH_X86_64: u32 = 0xc000_003e;
const FIRST_X32_CALL: u32 = 0x4000_0000;
const NUMBER_OFFSET: u32 = 0;
const ARCHITECTURE_OFFSET: u32 = 4;
const ARGUMENTS_OFFSET: u32 = 16;

/// With one of these flags, no file system has a say in where a mapping goes.
pub(crate) const PLACED_ALIKE: i32 =
    libc::MAP_ANONYMOUS | libc::MAP_FIXED | libc::MAP_FIXED_NOREPLACE;

pub(crate) const ALLOW: u32 = libc::SECCOMP_RET_ALLOW;
const NO_SUCH_CALL: u32 = fail_with(libc::ENOSYS);
const NOT_PERMITTED: u32 = fail_with(libc::EPERM);

pub(crate) const fn fail_with(errno: i32) -> u32 {
    libc::SECCOMP_RET_ERRNO | errno as u32
}

/// Calls whose effects outlive a task in the launcher's namespaces, or that open up much of the
/// kernel.
const FORBIDDEN: &[i64] = &[
    libc::SYS_add_key,
    libc::SYS_bpf,
    libc::SYS_io_uring_setup,
    libc::SYS_ioprio_set,
    libc::SYS_keyctl,
    libc::SYS_mq_open,
    libc::SYS_msgget,
    libc::SYS_perf_event_open,
    libc::SYS_request_key,
    libc::SYS_semget,
    libc::SYS_setns,
    libc::SYS_shmget,
    libc::SYS_syslog,
    libc::SYS_unshare,
    libc::SYS_userfaultfd,
];
/// Attributes would stay on the folders that the next task gets.
const SET_ATTRIBUTE: &[i64] =
    &[libc::SYS_setxattr, libc::SYS_lsetxattr, libc::SYS_fsetxattr, SYS_SETXATTRAT];
const SYS_SETXATTRAT: i64 = 463;

/// The launcher installs this on itself, once, and tasks inherit it.
pub(super) fn for_every_task() -> Vec<sock_filter> {
    Filter::new()
        .calls(FORBIDDEN, NO_SUCH_CALL)
        .calls(SET_ATTRIBUTE, fail_with(libc::EOPNOTSUPP))
        // The launcher's resource limits would pass to the next task.
        .call_with(libc::SYS_prlimit64, 0, &[1], NOT_PERMITTED)
        // The one kind of socket that a network namespace does not confine.
        .call_with(libc::SYS_socket, 0, &[libc::AF_VSOCK as u32], NOT_PERMITTED)
        .otherwise(ALLOW)
}

/// How the spawner's filter starts. The rules for its kind of task follow.
pub(super) fn for_the_spawner(thread: Pid, calls: &[i64], pass: u64) -> Filter {
    // The thread's id is one more name for the launcher.
    let thread = thread.as_raw_pid() as u32;
    let filter = Filter::new().call_with(libc::SYS_prlimit64, 0, &[thread], NOT_PERMITTED);
    calls.iter().fold(filter, |filter, &call| filter.call_with_exactly(call, 4, pass, ALLOW))
}

/// The memory of such files would count towards no limit.
pub(super) fn for_an_unpinned_task(filter: Filter) -> Vec<sock_filter> {
    filter.calls(&[libc::SYS_memfd_create, libc::SYS_memfd_secret], NO_SUCH_CALL).otherwise(ALLOW)
}

/// Rules, of which the first that matches decides.
pub(crate) struct Filter(Vec<sock_filter>);

impl Filter {
    pub(crate) fn new() -> Self {
        Self(vec![
            load(ARCHITECTURE_OFFSET),
            jump(libc::BPF_JEQ, AUDIT_ARCH_X86_64, 1, 0),
            decide(libc::SECCOMP_RET_KILL_PROCESS),
            load(NUMBER_OFFSET),
            jump(libc::BPF_JGE, FIRST_X32_CALL, 0, 1),
            decide(NO_SUCH_CALL),
        ])
    }

    pub(crate) fn calls(mut self, calls: &[i64], action: u32) -> Self {
        self.any_of(calls.iter().map(|&call| call as u32), action);
        self
    }

    /// Matches `call` if the low half of the argument at `index` is one of `values`.
    pub(crate) fn call_with(mut self, call: i64, index: u32, values: &[u32], action: u32) -> Self {
        self.0.push(jump(libc::BPF_JEQ, call as u32, 0, values.len() + 3));
        self.0.push(load(ARGUMENTS_OFFSET + 8 * index));
        self.any_of(values.iter().copied(), action);
        self.0.push(load(NUMBER_OFFSET));
        self
    }

    /// Matches `call` if the whole argument at `index` is `value`.
    fn call_with_exactly(mut self, call: i64, index: u32, value: u64, action: u32) -> Self {
        self.0.extend([
            jump(libc::BPF_JEQ, call as u32, 0, 6),
            load(ARGUMENTS_OFFSET + 8 * index),
            jump(libc::BPF_JEQ, value as u32, 0, 3),
            load(ARGUMENTS_OFFSET + 8 * index + 4),
            jump(libc::BPF_JEQ, (value >> 32) as u32, 0, 1),
            decide(action),
            load(NUMBER_OFFSET),
        ]);
        self
    }

    /// Matches `call` if the high half of the argument at `index` is not zero.
    pub(crate) fn call_with_4_gib_or_more(mut self, call: i64, index: u32, action: u32) -> Self {
        self.0.extend([
            jump(libc::BPF_JEQ, call as u32, 0, 4),
            load(ARGUMENTS_OFFSET + 8 * index + 4),
            jump(libc::BPF_JEQ, 0, 1, 0),
            decide(action),
            load(NUMBER_OFFSET),
        ]);
        self
    }

    /// Matches `call` if the low half of the argument at `index` is over `most`.
    pub(crate) fn call_with_over(mut self, call: i64, index: u32, most: u32, action: u32) -> Self {
        self.0.extend([
            jump(libc::BPF_JEQ, call as u32, 0, 4),
            load(ARGUMENTS_OFFSET + 8 * index),
            jump(libc::BPF_JGT, most, 0, 1),
            decide(action),
            load(NUMBER_OFFSET),
        ]);
        self
    }

    /// Matches an `mmap` of a file that leaves the place to the kernel, by the low half of its length.
    pub(crate) fn mapping_of_a_file_of_at_least(mut self, bytes: u32, action: u32) -> Self {
        self.0.extend([
            jump(libc::BPF_JEQ, libc::SYS_mmap as u32, 0, 6),
            load(ARGUMENTS_OFFSET + 8 * 3),
            jump(libc::BPF_JSET, PLACED_ALIKE as u32, 3, 0),
            load(ARGUMENTS_OFFSET + 8),
            jump(libc::BPF_JGE, bytes, 0, 1),
            decide(action),
            load(NUMBER_OFFSET),
        ]);
        self
    }

    pub(crate) fn otherwise(mut self, action: u32) -> Vec<sock_filter> {
        self.0.push(decide(action));
        self.0
    }

    fn any_of(&mut self, values: impl ExactSizeIterator<Item = u32>, action: u32) {
        for (after, value) in (0..values.len()).rev().zip(values) {
            self.0.push(jump(libc::BPF_JEQ, value, after, usize::from(after == 0)));
        }
        self.0.push(decide(action));
    }
}

pub(crate) fn install(filter: &[sock_filter]) -> io::Result<()> {
    let program = sock_fprog { len: filter.len() as u16, filter: filter.as_ptr().cast_mut() };
    // Some kernels would otherwise slow the task down with a mitigation that it natively lacks.
    let flags = libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
    // SAFETY: the kernel only reads the program, which outlives the call.
    checked(unsafe {
        libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &raw const program)
    })
    .map(drop)
}

/// The filter as it lies in memory.
pub(crate) fn to_words(filter: &[sock_filter]) -> Vec<u64> {
    let word = |&sock_filter { code, jt, jf, k }: &sock_filter| {
        u64::from(code) | u64::from(jt) << 16 | u64::from(jf) << 24 | u64::from(k) << 32
    };
    filter.iter().map(word).collect()
}

fn load(offset: u32) -> sock_filter {
    sock_filter {
        code: (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS) as u16,
        jt: 0,
        jf: 0,
        k: offset,
    }
}

fn jump(test: u32, value: u32, if_true: usize, if_false: usize) -> sock_filter {
    let distance = |skipped| u8::try_from(skipped).expect("a rule has at most 255 values");
    let code = (libc::BPF_JMP | test) as u16;
    sock_filter { code, jt: distance(if_true), jf: distance(if_false), k: value }
}

fn decide(action: u32) -> sock_filter {
    sock_filter { code: libc::BPF_RET as u16, jt: 0, jf: 0, k: action }
}
