//! Starting a program: notes the files that the kernel opens for it, and takes away what the kernel
//! hands it: random bytes, the real processor's features, and a clock that needs no system call.

use std::{io, ops::Range, sync::LazyLock};

use libc::user_regs_struct as Registers;
use rustix::io::Errno;

use super::{
    Reply, Traced, Tracer, cpu,
    elf::interpreter_of,
    lookup::Place,
    schedule::{Thread, Wait},
    tracee::{Call, PAGE_BYTES, SYSCALL_INSTRUCTION, Stop, Tracee},
};
use crate::{launcher::outside, runtime::Version};

/// A script's interpreter may be a script. This is the kernel's own bound, and one for the loader.
const INTERPRETERS_MAX: usize = 6;
/// Enough for a signal frame on any processor, so that programs size their stacks alike.
const SIGNAL_STACK_BYTES: u64 = 12 << 10;
const AT_MINSIGSTKSZ: u64 = 51;

/// The kernel's time pages and the vDSO, and where the vDSO starts, in the launcher. They lie the
/// same way around each other in every process.
static KERNEL_PAGES: LazyLock<io::Result<(Range<u64>, u64)>> = LazyLock::new(|| {
    let launcher = Tracee(rustix::process::getpid().as_raw_pid());
    let named =
        |names: &[&str]| launcher.mappings(|line| names.iter().any(|it| line.ends_with(it)));
    let all = named(&[" [vvar]", " [vvar_vclock]", " [vdso]"])?;
    Ok(match (all.first(), all.last(), named(&[" [vdso]"])?.first()) {
        (Some(first), Some(last), Some(vdso)) => (first.0..last.1, vdso.0),
        _ => (0..0, 0),
    })
});

/// Where the kernel put a new program's helpers, or 0.
#[derive(Default)]
struct Placed {
    loader: u64,
    vdso: u64,
}

impl Tracer<'_, '_> {
    pub(super) fn before_exec(&mut self, call: &Call) -> Traced<Reply> {
        let process = self.schedule.current_process();
        let mut found = self.find(call, Place::path(call.arguments[0]))?;
        let mut is_interpreter = false;
        for _ in 0..INTERPRETERS_MAX {
            self.lookup.note_opened(&found);
            let is_file = found.stat.st_mode & libc::S_IFMT == libc::S_IFREG;
            let path = found.path.as_ref().filter(|_| is_file);
            let Some(next) = path.and_then(|path| interpreter_of(&outside(path))) else { break };
            found = self.lookup.walk(call.thread, process, libc::AT_FDCWD, &next, true)?;
            is_interpreter = true;
        }
        let loader = found.path.filter(|path| is_interpreter && self.lookup.is_runtime(path));
        let loader = loader.filter(|_| found.stat.st_mode & libc::S_IFMT == libc::S_IFREG);
        let version = Version::of(&found.stat);
        self.shortcuts = loader.map(|path| self.loaders.shortcuts(&path, version)).transpose()?;
        Ok(Reply::Proceed)
    }

    pub(super) fn after_exec(&mut self) -> Traced<()> {
        let (caller, process) = (self.schedule.current, self.schedule.current_process());
        let threads = &mut self.schedule.threads;
        let traps_streams = threads.get(&caller).is_some_and(|thread| thread.traps_streams);
        threads.retain(|_, thread| thread.process != process);
        threads.insert(process, Thread::new(process, traps_streams));
        self.schedule.current = process;
        self.readers.forget(process);
        self.schedule.wake(Wait::Borrower(process));
        self.schedule.wake(Wait::Streams);
        let registers = process.registers()?;
        let placed = self.pin_auxiliary_vector(process, registers.rsp)?;
        if let Some(shortcuts) = self.shortcuts.take().filter(|_| placed.loader != 0) {
            shortcuts.apply(process, placed.loader, registers.rip)?;
        }
        self.run_prologue(process, &registers, placed.vdso)
    }

    fn pin_auxiliary_vector(&mut self, process: Tracee, stack: u64) -> Traced<Placed> {
        let (address, mut vector) = read_auxiliary_vector(process, stack)?;
        let mut placed = Placed::default();
        for entry in &mut vector {
            match *entry {
                [libc::AT_SYSINFO_EHDR, vdso] => {
                    (placed.vdso, *entry) = (vdso, [libc::AT_IGNORE, 0])
                }
                [libc::AT_BASE, loader] => placed.loader = loader,
                [libc::AT_HWCAP, _] => entry[1] = cpu::BASIC_FEATURES.into(),
                [libc::AT_HWCAP2, _] => entry[1] = 0,
                [AT_MINSIGSTKSZ, _] => entry[1] = SIGNAL_STACK_BYTES,
                [libc::AT_RANDOM, bytes] => _ = self.give_random_bytes(process, bytes, 16)?,
                _ => {}
            }
        }
        process.write_all(address, &vector)?;
        Ok(placed)
    }

    /// Has the new program, before its first instruction, make the calls that only it can make:
    /// one to trap `CPUID` again, and one to unmap the kernel's time pages and the vDSO.
    fn run_prologue(&mut self, process: Tracee, registers: &Registers, vdso: u64) -> Traced<()> {
        let mut code = encode_call(libc::SYS_arch_prctl, cpu::ARCH_SET_CPUID.into(), 0);
        if vdso != 0 {
            let (pages, our_vdso) = match &*KERNEL_PAGES {
                Ok(found) if !found.0.is_empty() => found,
                _ => return Err(io::Error::other("cannot find the kernel's time pages").into()),
            };
            let start = vdso.wrapping_sub(our_vdso - pages.start);
            code.extend(encode_call(libc::SYS_munmap, start, pages.end - pages.start));
        }
        let breakpoint = 0xcc;
        code.resize((code.len() + 1).next_multiple_of(8), breakpoint);

        let page = registers.rip & !0xfff;
        let mut original = vec![0u8; code.len()];
        process.read_into(page, &mut original)?;
        process.write_code(page, &code)?;
        process.set_registers(&Registers { rip: page, ..*registers })?;
        if self.resume_without_signals(process)? != Stop::Signal(libc::SIGTRAP) {
            return Err(io::Error::other("a program could not be prepared for pinning").into());
        }
        process.write_code(page, &original)?;
        process.set_registers(&Registers { rax: 0, orig_rax: u64::MAX, ..*registers })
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

/// Its address and its entries. The stack holds a count, the arguments, a null, the environment, a
/// null, and the vector.
fn read_auxiliary_vector(process: Tracee, stack: u64) -> Result<(u64, Vec<[u64; 2]>), Errno> {
    let environment =
        stack.wrapping_add(process.read::<u64>(stack)?.wrapping_add(2).wrapping_mul(8));
    let mut words: Vec<u64> = Vec::new();
    // A page at a time, since the stack may end with the next. A read past its end ends the loop.
    loop {
        let (known, address) = (words.len(), environment + words.len() as u64 * 8);
        words.resize(known + (PAGE_BYTES - address % PAGE_BYTES).div_ceil(8) as usize, 0);
        process.read_into(address, &mut words[known..])?;
        let Some(null) = words.iter().position(|&word| word == 0) else { continue };
        let entries = words[null + 1..].as_chunks().0;
        if let Some(count) = entries.iter().position(|&[key, _]| key == libc::AT_NULL) {
            return Ok((environment + (null as u64 + 1) * 8, entries[..count].to_vec()));
        }
    }
}
