//! One traced thread: its registers, memory and stops. All use of `ptrace` is here.

use std::{ffi::OsString, io, mem::MaybeUninit, os::unix::ffi::OsStringExt, path::PathBuf, slice};

use libc::user_regs_struct as Registers;
use rustix::io::Errno;

use super::{Break, Traced};
use crate::error::checked;

pub(super) const PAGE_BYTES: u64 = 4096;
pub(super) const SYSCALL_INSTRUCTION: [u8; 2] = [0x0f, 0x05];

/// A thread's id. A process has the id of its first thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Tracee(pub(super) i32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stop {
    /// At the start of a call that the filter traps.
    Call,
    CallEnded,
    Spawned,
    Exec,
    /// About to receive this signal.
    Signal(i32),
    /// Newly born, or stopped by [`Tracee::interrupt`].
    Interrupted,
}

impl Stop {
    /// `None` for a death.
    pub(super) fn from_wait_status(status: i32) -> Option<Self> {
        libc::WIFSTOPPED(status).then(|| match (status >> 16, libc::WSTOPSIG(status)) {
            (libc::PTRACE_EVENT_SECCOMP, _) => Self::Call,
            (libc::PTRACE_EVENT_EXEC, _) => Self::Exec,
            (libc::PTRACE_EVENT_STOP, _) => Self::Interrupted,
            (0, signal) if signal == libc::SIGTRAP | 0x80 => Self::CallEnded,
            (0, signal) => Self::Signal(signal),
            _ => Self::Spawned,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Resume {
    Freely,
    ToEndOfCall,
    OneInstruction,
}

/// A C type for which any bytes are a value, and which has no padding that is not a field.
///
/// # Safety
/// Both must be true.
pub(super) unsafe trait Plain: Copy {
    fn zeroed() -> Self {
        // SAFETY: any bytes are a value.
        unsafe { MaybeUninit::zeroed().assume_init() }
    }
}

macro_rules! plain {
    ($($name:ty),*) => {$(
        // SAFETY: integers, and the kernel's structures of them.
        unsafe impl Plain for $name {}
    )*};
}
plain!(u8, u32, u64, i64, Registers, libc::stat, libc::statfs, libc::pollfd, libc::utsname);
// SAFETY: an array has no padding.
unsafe impl<T: Plain, const N: usize> Plain for [T; N] {}

impl Tracee {
    pub(super) fn seize(self) -> io::Result<()> {
        let options = libc::PTRACE_O_TRACESECCOMP
            | libc::PTRACE_O_TRACEEXEC
            | libc::PTRACE_O_TRACECLONE
            | libc::PTRACE_O_TRACEFORK
            | libc::PTRACE_O_TRACEVFORK
            | libc::PTRACE_O_TRACESYSGOOD
            | libc::PTRACE_O_EXITKILL;
        // SAFETY: takes no pointer.
        checked(unsafe { libc::ptrace(libc::PTRACE_SEIZE, self.0, 0u64, options as u64) }).map(drop)
    }

    pub(super) fn resume(self, how: Resume, signal: i32) -> Traced<()> {
        let request = match how {
            Resume::Freely => libc::PTRACE_CONT,
            Resume::ToEndOfCall => libc::PTRACE_SYSCALL,
            Resume::OneInstruction => libc::PTRACE_SINGLESTEP,
        };
        // SAFETY: takes no pointer.
        unsafe { self.request(request, 0, signal as u64) }
    }

    pub(super) fn interrupt(self) {
        // SAFETY: takes no pointer. If the thread is dead, waiting for it will say so.
        let _ = unsafe { self.request(libc::PTRACE_INTERRUPT, 0, 0) };
    }

    pub(super) fn registers(self) -> Traced<Registers> {
        // SAFETY: the request fills in this type.
        unsafe { self.get(libc::PTRACE_GETREGS, 0) }
    }

    pub(super) fn set_registers(self, registers: &Registers) -> Traced<()> {
        // SAFETY: the request reads this type.
        unsafe { self.request(libc::PTRACE_SETREGS, 0, std::ptr::from_ref(registers) as u64) }
    }

    /// The general and the floating point registers.
    pub(super) fn all_registers(self) -> Traced<([u64; 27], [u64; 64])> {
        // SAFETY: these are the sizes that the requests fill in.
        unsafe { Ok((self.get(libc::PTRACE_GETREGS, 0)?, self.get(libc::PTRACE_GETFPREGS, 0)?)) }
    }

    /// At [`Stop::Spawned`], the new thread.
    pub(super) fn spawned(self) -> Traced<Tracee> {
        // SAFETY: the request fills in one word.
        unsafe { self.get::<u64>(libc::PTRACE_GETEVENTMSG, 0) }.map(|id| Tracee(id as i32))
    }

    pub(super) fn signal_mask(self) -> Traced<u64> {
        // SAFETY: the request fills in as many bytes as it is told.
        unsafe { self.get(libc::PTRACE_GETSIGMASK, 8) }
    }

    pub(super) fn set_signal_mask(self, mask: u64) -> Traced<()> {
        // SAFETY: the request reads as many bytes as it is told.
        unsafe { self.request(libc::PTRACE_SETSIGMASK, 8, &raw const mask as u64) }
    }

    pub(super) fn edit_signal_information(self, edit: impl FnOnce(&mut [u64; 16])) -> Traced<()> {
        // SAFETY: a `siginfo_t` is 128 bytes.
        unsafe {
            let mut information = self.get(libc::PTRACE_GETSIGINFO, 0)?;
            edit(&mut information);
            self.request(libc::PTRACE_SETSIGINFO, 0, &raw const information as u64)
        }
    }

    /// Writes to memory that the thread itself cannot write to.
    pub(super) fn write_code(self, address: u64, code: &[u8]) -> Traced<()> {
        for (word, address) in code.as_chunks().0.iter().zip((address..).step_by(8)) {
            // SAFETY: the address is the thread's, and the data is a value.
            unsafe { self.request(libc::PTRACE_POKETEXT, address, u64::from_ne_bytes(*word)) }?;
        }
        Ok(())
    }

    pub(super) fn read<T: Plain>(self, address: u64) -> Result<T, Errno> {
        let mut value = T::zeroed();
        self.read_into(address, slice::from_mut(&mut value)).map(|()| value)
    }

    pub(super) fn read_into<T: Plain>(self, address: u64, values: &mut [T]) -> Result<(), Errno> {
        let ours =
            libc::iovec { iov_base: values.as_mut_ptr().cast(), iov_len: size_of_val(values) };
        let theirs = libc::iovec { iov_base: address as _, ..ours };
        // SAFETY: writes only within `values`, for which any bytes will do.
        let moved = unsafe { libc::process_vm_readv(self.0, &ours, 1, &theirs, 1, 0) };
        if moved == ours.iov_len as isize { Ok(()) } else { Err(Errno::FAULT) }
    }

    pub(super) fn write<T: Plain>(self, address: u64, value: &T) -> Result<(), Errno> {
        self.write_all(address, slice::from_ref(value))
    }

    /// For the results that a caller can decline with a null pointer.
    pub(super) fn write_if_wanted<T: Plain>(self, address: u64, value: &T) -> Result<(), Errno> {
        if address == 0 { Ok(()) } else { self.write(address, value) }
    }

    pub(super) fn write_all<T: Plain>(self, address: u64, values: &[T]) -> Result<(), Errno> {
        let ours = libc::iovec { iov_base: values.as_ptr() as _, iov_len: size_of_val(values) };
        let theirs = libc::iovec { iov_base: address as _, ..ours };
        // SAFETY: reads only within `values`.
        let moved = unsafe { libc::process_vm_writev(self.0, &ours, 1, &theirs, 1, 0) };
        if moved == ours.iov_len as isize { Ok(()) } else { Err(Errno::FAULT) }
    }

    pub(super) fn read_path(self, mut address: u64) -> Result<PathBuf, Errno> {
        let mut path = Vec::new();
        while path.len() < libc::PATH_MAX as usize {
            // The next page may not be mapped.
            let piece = &mut [0u8; 256][..(PAGE_BYTES - address % PAGE_BYTES).min(256) as usize];
            self.read_into(address, piece)?;
            let length = path.len();
            path.extend(piece.iter().take_while(|&&byte| byte != 0));
            if path.len() - length < piece.len() {
                return Ok(OsString::from_vec(path).into());
            }
            address += piece.len() as u64;
        }
        Err(Errno::NAMETOOLONG)
    }

    /// The address ranges of its mappings whose line in `/proc/ID/maps` is `wanted`.
    pub(super) fn mappings(self, wanted: impl Fn(&str) -> bool) -> io::Result<Vec<(u64, u64)>> {
        let maps = std::fs::read(format!("/proc/{}/maps", self.0))?;
        let range = |line: &str| {
            let (start, end) = line.split_once(' ')?.0.split_once('-')?;
            Some((u64::from_str_radix(start, 16).ok()?, u64::from_str_radix(end, 16).ok()?))
        };
        let maps = String::from_utf8_lossy(&maps);
        Ok(maps.lines().filter(|line| wanted(line)).filter_map(range).collect())
    }

    /// # Safety
    /// `request` must write no more than a `T`.
    unsafe fn get<T: Plain>(self, request: u32, address: u64) -> Traced<T> {
        let mut value = T::zeroed();
        // SAFETY: the caller's promise.
        unsafe { self.request(request, address, &raw mut value as u64) }.map(|()| value)
    }

    /// # Safety
    /// If `request` takes `data` as a pointer, it must be good for that.
    unsafe fn request(self, request: u32, address: u64, data: u64) -> Traced<()> {
        // SAFETY: the caller's promise.
        match checked(unsafe { libc::ptrace(request, self.0, address, data) }) {
            Ok(_) => Ok(()),
            Err(error) if error.raw_os_error() == Some(libc::ESRCH) => Err(Break::Gone),
            Err(error) => Err(error.into()),
        }
    }
}

/// A trapped system call, as the thread made it.
#[derive(Clone, Copy)]
pub(super) struct Call {
    pub(super) thread: Tracee,
    pub(super) number: i64,
    pub(super) arguments: [u64; 6],
    registers: Registers,
}

impl Call {
    pub(super) fn at(thread: Tracee) -> Traced<Self> {
        let registers = thread.registers()?;
        let Registers { orig_rax, rdi, rsi, rdx, r10, r8, r9, .. } = registers;
        Ok(Self {
            thread,
            number: orig_rax as i64,
            arguments: [rdi, rsi, rdx, r10, r8, r9],
            registers,
        })
    }

    pub(super) fn next_instruction(&self) -> u64 {
        self.registers.rip
    }

    pub(super) fn stack_pointer(&self) -> u64 {
        self.registers.rsp
    }

    /// Gives the call its result. At its start, this also keeps the kernel from running it.
    pub(super) fn finish(&self, result: i64) -> Traced<()> {
        let registers = Registers { orig_rax: u64::MAX, rax: result as u64, ..self.registers };
        self.thread.set_registers(&registers)
    }

    /// At the end of the call, gives it one of the kernel's own codes for "a signal came".
    pub(super) fn finish_interrupted(&self, code: i64) -> Traced<()> {
        self.thread.set_registers(&Registers { rax: -code as u64, ..self.registers })
    }

    pub(super) fn replace(
        &self,
        number: i64,
        [rdi, rsi, rdx, r10, r8, r9]: [u64; 6],
    ) -> Traced<()> {
        let orig_rax = number as u64;
        self.thread.set_registers(&Registers {
            orig_rax,
            rdi,
            rsi,
            rdx,
            r10,
            r8,
            r9,
            ..self.registers
        })
    }

    /// At the end of the call, makes the thread's next instruction the same call.
    pub(super) fn rewind(&self) -> Traced<()> {
        let rip = self.registers.rip - SYSCALL_INSTRUCTION.len() as u64;
        self.thread.set_registers(&Registers { rip, rax: self.number as u64, ..self.registers })
    }
}
