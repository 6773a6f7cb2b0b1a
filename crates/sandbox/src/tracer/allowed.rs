//! The allow-list: which calls of a pinned task run untouched, which are trapped, and which get a
//! fixed answer. Any other fails with `ENOSYS`, as on an older kernel.
#![allow(clippy::wildcard_imports, reason = "this is a table of the names of calls")]

use libc::*;

use super::{machine::HUGE_PAGE_BYTES, room::SMALL_WRITE_BYTES_MAX};
use crate::launcher::filter::{ALLOW, Filter, fail_with};

const TRAP: u32 = SECCOMP_RET_TRACE;

/// Their results follow from what the task did before, and they never wait.
#[rustfmt::skip]
const UNTOUCHED: &[i64] = &[
    SYS_mmap, SYS_munmap, SYS_mprotect, SYS_mremap, SYS_brk, SYS_madvise, SYS_msync,
    SYS_lseek, SYS_pread64, SYS_pwrite64, SYS_preadv, SYS_pwritev, SYS_copy_file_range,
    SYS_ftruncate, SYS_truncate, SYS_fallocate, SYS_fsync, SYS_fdatasync, SYS_fadvise64,
    SYS_fcntl, SYS_dup, SYS_creat, SYS_getcwd, SYS_fchdir, SYS_umask, SYS_utimensat,
    SYS_mkdir, SYS_mkdirat, SYS_rmdir, SYS_unlink, SYS_unlinkat, SYS_link, SYS_linkat,
    SYS_rename, SYS_renameat, SYS_renameat2, SYS_symlink, SYS_symlinkat,
    SYS_chmod, SYS_fchmod, SYS_fchmodat, SYS_chown, SYS_fchown, SYS_lchown, SYS_fchownat,
    SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_rt_sigpending, SYS_sigaltstack,
    SYS_getpid, SYS_gettid, SYS_getppid, SYS_getpgrp, SYS_getpgid, SYS_setpgid, SYS_getsid,
    SYS_setsid, SYS_getuid, SYS_geteuid, SYS_getgid, SYS_getegid, SYS_getresuid, SYS_getresgid,
    SYS_setuid, SYS_setgid, SYS_setresuid, SYS_setresgid,
    SYS_prlimit64, SYS_getrlimit, SYS_setrlimit, SYS_sched_get_priority_min,
    SYS_sched_get_priority_max, SYS_arch_prctl, SYS_set_tid_address, SYS_set_robust_list,
    SYS_epoll_create, SYS_epoll_create1, SYS_getsockname, SYS_getpeername, SYS_seccomp,
    SYS_listen, SYS_exit_group,
];

/// On a plain file these too can run untouched. They are trapped only once a process has a stream:
/// a descriptor that can make it wait, or that gives random bytes.
#[rustfmt::skip]
const ON_STREAMS: &[i64] = &[
    SYS_read, SYS_readv, SYS_recvfrom, SYS_recvmsg, SYS_write, SYS_writev, SYS_sendto, SYS_sendmsg,
    SYS_close, SYS_close_range, SYS_dup2, SYS_dup3, SYS_shutdown, SYS_epoll_ctl,
];

/// Each has an arm in [`super::calls`].
#[rustfmt::skip]
const TRAPPED: &[i64] = &[
    SYS_clock_gettime, SYS_clock_getres, SYS_gettimeofday, SYS_time, SYS_times, SYS_getrusage,
    SYS_nanosleep, SYS_clock_nanosleep, SYS_alarm, SYS_setitimer, SYS_sched_yield,
    SYS_getrandom, SYS_uname, SYS_sysinfo, SYS_getcpu, SYS_sched_getaffinity, SYS_getpriority,
    SYS_open, SYS_openat, SYS_stat, SYS_lstat, SYS_fstat, SYS_newfstatat, SYS_statfs, SYS_fstatfs,
    SYS_access, SYS_faccessat, SYS_faccessat2, SYS_readlink, SYS_readlinkat, SYS_chdir,
    SYS_getdents64, SYS_flock, SYS_futex, SYS_rseq,
    SYS_pipe, SYS_pipe2, SYS_socketpair, SYS_eventfd, SYS_eventfd2,
    SYS_bind, SYS_connect, SYS_accept, SYS_accept4,
    SYS_poll, SYS_ppoll, SYS_select, SYS_pselect6, SYS_epoll_wait, SYS_epoll_pwait,
    SYS_clone, SYS_fork, SYS_vfork, SYS_execve, SYS_exit, SYS_wait4, SYS_waitid,
    SYS_kill, SYS_tkill, SYS_tgkill, SYS_pause, SYS_rt_sigsuspend, SYS_rt_sigtimedwait,
];

/// They return 0 and do nothing.
#[rustfmt::skip]
const IGNORED: &[i64] = &[
    SYS_getgroups, SYS_setpriority, SYS_sched_setaffinity, SYS_sched_getscheduler,
    SYS_mlock, SYS_munlock, SYS_sync, SYS_syncfs, SYS_sync_file_range, SYS_readahead,
];

#[rustfmt::skip]
const GET_ATTRIBUTE: &[i64] = &[
    SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr, SYS_listxattr, SYS_llistxattr, SYS_flistxattr,
];

pub(super) fn at_start(filter: Filter) -> Vec<sock_filter> {
    let controls = [TCGETS, FIONREAD, FIONBIO, FIOCLEX, FIONCLEX].map(|request| request as u32);
    let options = [PR_SET_NAME, PR_GET_NAME, PR_SET_NO_NEW_PRIVS].map(|option| option as u32);
    let socket_facts = [SO_TYPE, SO_ERROR, SO_DOMAIN, SO_PROTOCOL].map(|option| option as u32);
    filter
        .call_with_over(SYS_write, 2, SMALL_WRITE_BYTES_MAX, TRAP)
        .call_with_over(SYS_pwrite64, 2, SMALL_WRITE_BYTES_MAX, TRAP)
        .call_with_4_gib_or_more(SYS_write, 2, TRAP)
        .call_with_4_gib_or_more(SYS_pwrite64, 2, TRAP)
        .calls(ON_STREAMS, ALLOW)
        .call_with(SYS_fcntl, 1, &[F_SETLKW as u32, F_OFD_SETLKW as u32], TRAP)
        // Whether a pipe can grow depends on the host's other pipes.
        .call_with(SYS_fcntl, 1, &[F_SETPIPE_SZ as u32], fail_with(EPERM))
        // Whether the kernel grants this much depends on the host's memory.
        .call_with_4_gib_or_more(SYS_mmap, 1, TRAP)
        .call_with_4_gib_or_more(SYS_mremap, 2, TRAP)
        // Where a large file is put depends on the file system that it is in.
        .mapping_of_a_file_of_at_least(HUGE_PAGE_BYTES as u32, TRAP)
        // Where a file has holes depends on how the worker came by it, and on huge pages.
        .call_with(SYS_lseek, 2, &[SEEK_DATA as u32, SEEK_HOLE as u32], fail_with(EINVAL))
        .calls(UNTOUCHED, ALLOW)
        .calls(TRAPPED, TRAP)
        .calls(IGNORED, fail_with(0))
        .call_with(SYS_ioctl, 1, &controls, ALLOW)
        .call_with(SYS_prctl, 0, &options, ALLOW)
        .calls(&[SYS_ioctl], fail_with(ENOTTY))
        // With this error, callers of the last two fall back on `read` and `write`.
        .calls(&[SYS_prctl, SYS_sendfile, SYS_splice], fail_with(EINVAL))
        .calls(GET_ATTRIBUTE, fail_with(EOPNOTSUPP))
        .call_with(SYS_socket, 0, &[AF_UNIX as u32], TRAP)
        .call_with(SYS_getsockopt, 2, &socket_facts, ALLOW)
        .call_with(SYS_setsockopt, 2, &[SO_REUSEADDR as u32], ALLOW)
        .calls(&[SYS_socket], fail_with(EAFNOSUPPORT))
        .otherwise(fail_with(ENOSYS))
}

/// Added to a process when it gets its first stream.
pub(super) fn for_streams() -> Vec<sock_filter> {
    Filter::new().calls(ON_STREAMS, TRAP).otherwise(ALLOW)
}
