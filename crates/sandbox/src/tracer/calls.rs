//! Which part of the tracer serves each trapped call.
#![allow(non_upper_case_globals, reason = "the C library's names for calls")]
#![allow(clippy::wildcard_imports, reason = "this is a table of the names of calls")]

use libc::*;
use rustix::io::Errno;

use super::{Reply, Traced, Tracer, lookup::Place, machine, sockets, tracee::Call};

impl Tracer<'_, '_> {
    /// A call that has to wait is served again, from the start, whenever it might finish.
    pub(super) fn serve(&mut self, call: &Call) -> Traced<Reply> {
        let [first, second, third, fourth, ..] = call.arguments;
        match call.number {
            SYS_clock_gettime => self.read_clock(call),
            SYS_clock_getres | SYS_gettimeofday | SYS_time | SYS_times | SYS_getrusage => {
                self.tell_time(call)
            }
            SYS_nanosleep => self.sleep(call, first, false),
            SYS_clock_nanosleep => self.sleep(call, third, second as i32 & TIMER_ABSTIME != 0),
            SYS_alarm | SYS_setitimer => self.set_alarm(call),
            SYS_sched_yield => Ok(self.yield_turn()),

            SYS_getrandom => self.give_random_bytes(call.thread, first, second),
            SYS_uname => self.describe_system(call),
            SYS_sysinfo => machine::describe_memory(call),
            SYS_getcpu | SYS_sched_getaffinity => machine::describe_cores(call),
            SYS_rseq => machine::tell_core_in_memory(call),
            SYS_getpriority => Ok(Reply::Return(machine::DEFAULT_PRIORITY)),
            SYS_mmap | SYS_mremap => self.map_much_memory(call),

            SYS_open => self.open(call, Place::path(first), second as i32),
            SYS_openat => self.open(call, Place::at(first, second, 0), third as i32),
            SYS_stat => self.stat(call, Place::path(first), second),
            SYS_lstat => self.stat(call, Place::path(first).link_itself(), second),
            SYS_fstat => self.stat(call, Place::descriptor(first), second),
            SYS_newfstatat => self.stat(call, Place::at(first, second, fourth), third),
            SYS_statfs => self.describe_file_system(call, Place::path(first)),
            SYS_fstatfs => self.describe_file_system(call, Place::descriptor(first)),
            SYS_access | SYS_chdir => self.look_up(call, Place::path(first)),
            SYS_faccessat => self.look_up(call, Place::at(first, second, 0)),
            SYS_faccessat2 => self.look_up(call, Place::at(first, second, fourth)),
            SYS_readlink => self.read_link(call, Place::path(first)),
            SYS_readlinkat => self.read_link(call, Place::at(first, second, 0)),
            SYS_getdents64 => self.list_folder(call),
            SYS_flock | SYS_fcntl => self.lock_file(call),

            SYS_pipe | SYS_pipe2 | SYS_socketpair | SYS_eventfd | SYS_eventfd2 => {
                self.create_stream(call)
            }
            SYS_socket => self.create_stream(call),
            SYS_bind => sockets::bind(call),
            SYS_connect => self.connect(call),
            SYS_accept | SYS_accept4 => self.accept(call),
            SYS_read | SYS_readv | SYS_recvfrom | SYS_recvmsg => self.read(call),
            SYS_write | SYS_writev | SYS_sendto | SYS_sendmsg => self.write(call),
            SYS_pwrite64 => {
                let file = self.borrow(first)?;
                self.write_to_file(call, &file)
            }
            SYS_close | SYS_close_range | SYS_dup2 | SYS_dup3 | SYS_shutdown | SYS_epoll_ctl => {
                Ok(self.change_streams())
            }
            SYS_poll | SYS_ppoll => self.poll(call),
            SYS_select | SYS_pselect6 => self.select(call),
            SYS_epoll_wait | SYS_epoll_pwait => self.epoll(call),
            SYS_futex => self.futex(call),

            SYS_clone => self.spawn(call, first as i32),
            SYS_fork => self.spawn(call, 0),
            SYS_vfork => self.spawn(call, CLONE_VFORK),
            SYS_execve => self.before_exec(call),
            SYS_exit => self.exit_thread(call),
            SYS_wait4 | SYS_waitid => self.wait_for_child(call),
            SYS_kill | SYS_tkill | SYS_tgkill => self.send_signal(call),
            SYS_pause | SYS_rt_sigsuspend | SYS_rt_sigtimedwait => self.wait_for_signal(call),
            _ => Err(Errno::NOSYS.into()),
        }
    }
}
