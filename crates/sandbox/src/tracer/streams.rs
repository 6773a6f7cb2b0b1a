//! Streams: pipes, local sockets, event counters and `/dev/urandom`.
//!
//! The tracer borrows the thread's descriptor to ask whether a call would wait, and lets the kernel
//! run only those that would not.

use std::{os::fd::OwnedFd, time::Duration};

use rustix::{
    event::{PollFd, PollFlags, Timespec},
    fs::{FileType, OFlags, fcntl_getfl, fcntl_setfl, fstat, makedev},
    io::Errno,
    process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open},
};

use super::{
    Reply, Traced, Tracer, allowed,
    clock::{read_timespec, read_timeval},
    host_is_short_of,
    schedule::Wait,
    tracee::{Call, Plain, Tracee},
};
use crate::launcher::filter;

const PIPE_BYTES: u64 = 64 << 10;
const POLLED_MAX: u64 = 4096;
/// Below the stack pointer, a function may use this much without moving it.
const RED_ZONE_BYTES: u64 = 128;

/// Whether this is the device that stands in for `/dev/urandom`.
pub(super) fn is_random_device(mode: u32, device: u64) -> bool {
    FileType::from_raw_mode(mode) == FileType::CharacterDevice && device == makedev(1, 7)
}

impl Tracer<'_, '_> {
    pub(super) fn create_stream(&mut self, call: &Call) -> Traced<Reply> {
        self.trap_streams(call).map(|()| Reply::Proceed)
    }

    /// Makes the calling process trap reads and writes from now on. Its children inherit that.
    pub(super) fn trap_streams(&mut self, call: &Call) -> Traced<()> {
        if self.thread().traps_streams {
            return Ok(());
        }
        let program = filter::to_words(&allowed::for_streams());
        let length = program.len() as u64;
        let at = call.stack_pointer().wrapping_sub(RED_ZONE_BYTES + (length + 2) * 8) & !7;
        // A goroutine's stack is small, and what lies below it is in use.
        let mut below_stack = vec![0u64; program.len() + 2];
        call.thread.read_into(at, &mut below_stack)?;
        call.thread.write_all(at, &[&[length, at + 16], &program[..]].concat())?;
        let flags = libc::SECCOMP_FILTER_FLAG_TSYNC | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        let arguments = [libc::SECCOMP_SET_MODE_FILTER.into(), flags, at, 0, 0, 0];
        if self.run_instead(call, libc::SYS_seccomp, arguments)? != 0 {
            return Err(host_is_short_of("room for seccomp filters"));
        }
        call.thread.write_all(at, &below_stack)?;
        let process = self.schedule.current_process();
        for thread in self.schedule.threads.values_mut() {
            thread.traps_streams |= thread.process == process;
        }
        self.back_to(call)
    }

    /// The call takes effect before another thread runs, so waking them first is in order.
    pub(super) fn change_streams(&mut self) -> Reply {
        self.schedule.wake(Wait::Streams);
        Reply::Proceed
    }

    pub(super) fn read(&mut self, call: &Call) -> Traced<Reply> {
        let [descriptor, buffer, count, ..] = call.arguments;
        let stream = self.borrow(descriptor)?;
        let stat = fstat(&stream)?;
        if is_random_device(stat.st_mode, stat.st_rdev) {
            let [buffer, count] = match call.number {
                libc::SYS_read => [buffer, count],
                _ => call.thread.read(buffer)?,
            };
            return self.give_random_bytes(call.thread, buffer, count);
        }
        if !can_wait(stat.st_mode) {
            return Ok(Reply::Proceed);
        }
        let wants_nothing = call.number == libc::SYS_read && count == 0;
        if wants_nothing || !readiness(&stream, PollFlags::IN)?.is_empty() {
            return Ok(self.change_streams());
        }
        if may_wait(call, &stream, OFlags::WRONLY)? {
            return Ok(Reply::Wait(Wait::Streams));
        }
        self.yield_turn();
        Ok(Reply::Proceed)
    }

    pub(super) fn write(&mut self, call: &Call) -> Traced<Reply> {
        let [descriptor, _, count, ..] = call.arguments;
        let stream = self.borrow(descriptor)?;
        let mode = fstat(&stream)?.st_mode;
        if !can_wait(mode) {
            return self.write_to_file(call, &stream);
        }
        if !may_wait(call, &stream, OFlags::RDONLY)? {
            return Ok(self.change_streams());
        }
        let is_pipe = FileType::from_raw_mode(mode) == FileType::Fifo;
        if is_pipe && rustix::pipe::fcntl_getpipe_size(&stream)? as u64 != PIPE_BYTES {
            return Err(host_is_short_of("pipe buffers (fs.pipe-user-pages-soft)"));
        }
        if readiness(&stream, PollFlags::OUT)?.is_empty() {
            return Ok(Reply::Wait(Wait::Streams));
        }
        self.change_streams();
        let is_plain = call.number == libc::SYS_write && self.thread().written_bytes == 0;
        let is_empty = || rustix::io::ioctl_fionread(&stream) == Ok(0);
        let fits = count <= libc::PIPE_BUF as u64 || (count <= PIPE_BYTES && is_empty());
        if is_pipe && is_plain && fits {
            Ok(Reply::Proceed)
        } else {
            self.write_part(call, &stream)
        }
    }

    /// Writes what fits, and waits to write the rest.
    fn write_part(&mut self, call: &Call, stream: &OwnedFd) -> Traced<Reply> {
        let written = self.thread().written_bytes;
        let mut arguments = call.arguments;
        arguments[1] = arguments[1].wrapping_add(written);
        arguments[2] -= written;
        // The flag is shared with other processes, but none runs before it is put back.
        let flags = fcntl_getfl(stream)?;
        fcntl_setfl(stream, flags | OFlags::NONBLOCK)?;
        let result = self.run_instead(call, call.number, arguments);
        fcntl_setfl(stream, flags)?;
        let has_one_buffer = matches!(call.number, libc::SYS_write | libc::SYS_sendto);
        match result? {
            error if error == (-libc::EAGAIN).into() => {}
            error if error < 0 && written == 0 => return Ok(Reply::Return(error)),
            more @ 1.. if has_one_buffer && (more as u64) < arguments[2] => {
                self.thread().written_bytes += more as u64;
            }
            more => return Ok(Reply::Return(written as i64 + more.max(0))),
        }
        self.back_to(call)?;
        Ok(Reply::Wait(Wait::Streams))
    }

    pub(super) fn poll(&mut self, call: &Call) -> Traced<Reply> {
        let [address, count, timeout, mask, ..] = call.arguments;
        if count > POLLED_MAX {
            return Err(Errno::INVAL.into());
        }
        let mut entries = vec![libc::pollfd::zeroed(); count as usize];
        call.thread.read_into(address, &mut entries)?;
        for entry in &mut entries {
            let wanted = PollFlags::from_bits_truncate(entry.events as u16);
            entry.revents = match self.borrow(entry.fd as u64) {
                Ok(stream) => readiness(&stream, wanted)?.bits() as i16,
                Err(_) if entry.fd < 0 => 0,
                Err(_) => libc::POLLNVAL,
            };
        }
        call.thread.write_all(address, &entries)?;
        match entries.iter().filter(|entry| entry.revents != 0).count() {
            0 if call.number == libc::SYS_poll => {
                Ok(self.wait_up_to(Wait::Streams, milliseconds(timeout), 0))
            }
            0 => {
                let timeout = read_timespec(call.thread, timeout)?;
                self.wait_with_mask(call, mask, Wait::Streams, timeout)
            }
            ready => Ok(Reply::Return(ready as i64)),
        }
    }

    pub(super) fn select(&mut self, call: &Call) -> Traced<Reply> {
        let [count, readable, writable, urgent, timeout, mask] = call.arguments;
        let count = u64::from(count as u32).min(POLLED_MAX) as usize;
        let mut results = Vec::new();
        for (address, wanted) in [
            (readable, PollFlags::IN | PollFlags::HUP | PollFlags::ERR),
            (writable, PollFlags::OUT | PollFlags::ERR),
            (urgent, PollFlags::PRI),
        ] {
            if address != 0 {
                results.push((address, self.ready_among(call.thread, address, count, wanted)?));
            }
        }
        let ready = results.iter().flat_map(|(_, set)| set).map(|word| word.count_ones()).sum();
        let reply = match ready {
            0u32 if call.number == libc::SYS_select => {
                self.wait_up_to(Wait::Streams, read_timeval(call.thread, timeout)?, 0)
            }
            0 => {
                let mask = if mask == 0 { 0 } else { call.thread.read(mask)? };
                let timeout = read_timespec(call.thread, timeout)?;
                self.wait_with_mask(call, mask, Wait::Streams, timeout)?
            }
            _ => Reply::Return(ready.into()),
        };
        if matches!(reply, Reply::Return(_)) {
            results.iter().try_for_each(|(address, set)| call.thread.write_all(*address, set))?;
        }
        Ok(reply)
    }

    /// Those of the first `count` descriptors in the `fd_set` at `address` that are ready.
    fn ready_among(
        &mut self,
        thread: Tracee,
        address: u64,
        count: usize,
        wanted: PollFlags,
    ) -> Result<Vec<u64>, Errno> {
        let mut asked = vec![0u64; count.div_ceil(64)];
        let mut ready = asked.clone();
        thread.read_into(address, &mut asked)?;
        for index in (0..count).filter(|index| asked[index / 64] >> (index % 64) & 1 != 0) {
            let is_ready = readiness(&self.borrow(index as u64)?, wanted)?.intersects(wanted);
            ready[index / 64] |= u64::from(is_ready) << (index % 64);
        }
        Ok(ready)
    }

    pub(super) fn epoll(&mut self, call: &Call) -> Traced<Reply> {
        let [descriptor, _, _, timeout, mask, _] = call.arguments;
        if !readiness(&self.borrow(descriptor)?, PollFlags::IN)?.is_empty() {
            return Ok(Reply::Proceed);
        }
        let mask = if call.number == libc::SYS_epoll_pwait { mask } else { 0 };
        self.wait_with_mask(call, mask, Wait::Streams, milliseconds(timeout))
    }

    /// `/dev/zero` cuts a read short when we interrupt the thread. The task must not see that.
    pub(super) fn complete_read_of_zeros(&mut self, thread: Tracee) -> Traced<()> {
        let mut registers = thread.registers()?;
        let (done, wanted) = (registers.rax, registers.rdx);
        if registers.orig_rax != libc::SYS_read as u64 || !(1..wanted).contains(&done) {
            return Ok(());
        }
        if self.borrow(registers.rdi).and_then(fstat).is_ok_and(|it| it.st_rdev == makedev(1, 5)) {
            let zeros = [0u8; 4096];
            while registers.rax < wanted {
                let piece = &zeros[..zeros.len().min((wanted - registers.rax) as usize)];
                let Ok(()) = thread.write_all(registers.rsi + registers.rax, piece) else { break };
                registers.rax += piece.len() as u64;
            }
            thread.set_registers(&registers)?;
        }
        Ok(())
    }

    /// A copy of one of the current thread's descriptors.
    pub(super) fn borrow(&mut self, descriptor: u64) -> Result<OwnedFd, Errno> {
        let id = self.schedule.current;
        let thread = self.thread();
        let open = |id: Tracee, flags| pidfd_open(Pid::from_raw(id.0).ok_or(Errno::SRCH)?, flags);
        let handle = match &mut thread.handle {
            Some(handle) => handle,
            // Before Linux 6.9 only a process can be named, which serves while its first thread lives.
            empty => empty.insert(
                open(id, PidfdFlags::from_bits_retain(libc::PIDFD_THREAD))
                    .or_else(|_| open(thread.process, PidfdFlags::empty()))?,
            ),
        };
        pidfd_getfd(handle, descriptor as i32, PidfdGetfdFlags::empty())
    }
}

fn can_wait(mode: u32) -> bool {
    !matches!(mode & libc::S_IFMT, libc::S_IFDIR | libc::S_IFCHR | libc::S_IFREG)
}

/// Whether the caller is willing to wait, and has not got the `wrong_end` of a pipe.
fn may_wait(call: &Call, stream: &OwnedFd, wrong_end: OFlags) -> Result<bool, Errno> {
    let message_flags = match call.number {
        libc::SYS_recvfrom | libc::SYS_sendto => call.arguments[3] as i32,
        libc::SYS_recvmsg | libc::SYS_sendmsg => call.arguments[2] as i32,
        _ => 0,
    };
    let flags = fcntl_getfl(stream)?;
    let is_willing = !flags.contains(OFlags::NONBLOCK) && message_flags & libc::MSG_DONTWAIT == 0;
    Ok(is_willing && flags & OFlags::ACCMODE != wrong_end)
}

pub(super) fn readiness(stream: &OwnedFd, wanted: PollFlags) -> Result<PollFlags, Errno> {
    let mut entries = [PollFd::new(stream, wanted)];
    rustix::event::poll(&mut entries, Some(&Timespec::default()))?;
    Ok(entries[0].revents())
}

/// A negative timeout is none.
fn milliseconds(timeout: u64) -> Option<Duration> {
    u64::try_from(timeout as i32).ok().map(Duration::from_millis)
}
