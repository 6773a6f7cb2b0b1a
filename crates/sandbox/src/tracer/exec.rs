//! Starting a program: notes the files that the kernel opens for it, and takes away what the kernel
//! hands it: random bytes, the real processor's features, and a clock that needs no system call.

use std::{
    ffi::OsStr,
    fs::File,
    io,
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::{Path, PathBuf},
};

use super::{
    Reply, Traced, Tracer, cpu,
    lookup::Place,
    schedule::{Thread, Wait},
    tracee::{Call, SYSCALL_INSTRUCTION, Stop, Tracee},
};
use crate::launcher::outside;

/// A script's interpreter may be a script. This is the kernel's own bound, and one for the loader.
const LONGEST_INTERPRETER_CHAIN: usize = 6;
/// Enough for a signal frame on any processor, so that programs size their stacks alike.
const SIGNAL_STACK_BYTES: u64 = 12 << 10;
const AT_MINSIGSTKSZ: u64 = 51;

impl Tracer<'_, '_> {
    pub(super) fn before_exec(&mut self, call: &Call) -> Traced<Reply> {
        let process = self.schedule.current_process();
        let mut found = self.find(call, Place::path(call.arguments[0]))?;
        for _ in 0..LONGEST_INTERPRETER_CHAIN {
            self.lookup.note_opened(&found);
            let is_file = found.stat.st_mode & libc::S_IFMT == libc::S_IFREG;
            let path = found.path.filter(|_| is_file);
            let Some(next) = path.and_then(|path| interpreter_of(&outside(path))) else { break };
            found = self.lookup.walk(call.thread, process, libc::AT_FDCWD, &next, true)?;
        }
        Ok(Reply::Proceed)
    }

    pub(super) fn after_exec(&mut self) -> Traced<()> {
        let (caller, process) = (self.schedule.current, self.schedule.current_process());
        let threads = &mut self.schedule.threads;
        let traps_streams = threads.get(&caller).is_some_and(|thread| thread.traps_streams);
        threads.retain(|_, thread| thread.process != process);
        threads.insert(process, Thread::new(process, traps_streams));
        self.schedule.current = process;
        self.schedule.wake(Wait::Borrower(process));
        self.schedule.wake(Wait::Streams);
        self.pin_auxiliary_vector(process)?;
        self.run_prologue(process)
    }

    fn pin_auxiliary_vector(&mut self, process: Tracee) -> Traced<()> {
        // The stack holds a count, the arguments, a null, the environment, a null, and the vector.
        let stack = process.registers()?.rsp;
        let mut address = stack + (process.read::<u64>(stack)? + 2) * 8;
        while process.read::<u64>(address)? != 0 {
            address += 8;
        }
        for address in (address + 8..).step_by(16) {
            let [key, value]: [u64; 2] = process.read(address)?;
            match key {
                libc::AT_NULL => break,
                libc::AT_SYSINFO_EHDR => process.write(address, &[libc::AT_IGNORE, 0])?,
                libc::AT_HWCAP => process.write(address, &[key, cpu::BASIC_FEATURES.into()])?,
                libc::AT_HWCAP2 => process.write(address, &[key, 0])?,
                AT_MINSIGSTKSZ => process.write(address, &[key, SIGNAL_STACK_BYTES])?,
                libc::AT_RANDOM => _ = self.give_random_bytes(process, value, 16)?,
                _ => {}
            }
        }
        Ok(())
    }

    /// Has the new program, before its first instruction, make the calls that only it can make:
    /// one to trap `CPUID` again, and one to unmap the kernel's time pages and the vDSO.
    fn run_prologue(&mut self, process: Tracee) -> Traced<()> {
        let kernel_pages = process.mappings(|line| {
            [" [vvar]", " [vvar_vclock]", " [vdso]"].iter().any(|name| line.ends_with(name))
        })?;
        let mut code = encode_call(libc::SYS_arch_prctl, cpu::ARCH_SET_CPUID.into(), 0);
        if let (Some((start, _)), Some((_, end))) = (kernel_pages.first(), kernel_pages.last()) {
            code.extend(encode_call(libc::SYS_munmap, *start, end - start));
        }
        let breakpoint = 0xcc;
        code.resize((code.len() + 1).next_multiple_of(8), breakpoint);

        let registers = process.registers()?;
        let page = registers.rip & !0xfff;
        let mut original = vec![0u8; code.len()];
        process.read_into(page, &mut original)?;
        process.write_code(page, &code)?;
        process.set_registers(&libc::user_regs_struct { rip: page, ..registers })?;
        if self.resume_without_signals(process)? != Stop::Signal(libc::SIGTRAP) {
            return Err(io::Error::other("a program could not be prepared for pinning").into());
        }
        process.write_code(page, &original)?;
        process.set_registers(&libc::user_regs_struct { rax: 0, orig_rax: u64::MAX, ..registers })
    }
}

/// Machine code for a system call with two arguments.
fn encode_call(number: i64, first: u64, second: u64) -> Vec<u8> {
    let (load_eax, load_rdi, load_rsi) = ([0xb8], [0x48, 0xbf], [0x48, 0xbe]);
    [
        &load_eax[..],
        &(number as u32).to_le_bytes(),
        &load_rdi,
        &first.to_le_bytes(),
        &load_rsi,
        &second.to_le_bytes(),
        &SYSCALL_INSTRUCTION,
    ]
    .concat()
}

/// The program that the kernel starts in order to run this one: a script's, or an ELF file's.
fn interpreter_of(program: &Path) -> Option<PathBuf> {
    let file = File::open(program).ok()?;
    let read = |offset: u64, count: usize| {
        let mut bytes = vec![0; count];
        file.read_at(&mut bytes, offset).ok().map(|_| bytes)
    };
    let word = |bytes: &[u8], at: usize| Some(u64::from_le_bytes(*bytes[at..].first_chunk()?));
    let head = read(0, 256)?;
    let text = if let Some(line) = head.strip_prefix(b"#!") {
        line.trim_ascii_start().to_vec()
    } else if head.starts_with(b"\x7fELF\x02") {
        const SEGMENT_BYTES: usize = 56;
        let count = usize::from(u16::from_le_bytes([head[56], head[57]]));
        let segments = read(word(&head, 32)?, count * SEGMENT_BYTES)?;
        let is_interpreter = |segment: &&[u8]| segment.starts_with(&libc::PT_INTERP.to_le_bytes());
        let segment = segments.chunks(SEGMENT_BYTES).find(is_interpreter)?;
        read(word(segment, 8)?, libc::PATH_MAX as usize)?
    } else {
        return None;
    };
    let path = text.split(|byte| b" \t\n\0".contains(byte)).next()?;
    Some(OsStr::from_bytes(path).into())
}
