//! Answers the dynamic loader's `CPUID`s without a trap.
//!
//! They are half of all the traps of a small program. Nearly each follows an instruction that loads
//! a constant leaf. In the task's private copy of the loader, that instruction becomes a jump to a
//! stub which loads the tracer's answer and comes back after the `CPUID`. The `CPUID` itself stays,
//! so any other way to it still traps, and a stub changes nothing that a trap would not.

use std::{
    collections::{BTreeSet, HashMap},
    fs::{File, OpenOptions},
    io,
    os::unix::fs::FileExt,
    path::Path,
    rc::Rc,
};

use super::{
    Traced, cpu,
    elf::{Elf, Segment},
    tracee::{PAGE_BYTES, Tracee},
};
use crate::{launcher::outside, runtime::Version};

const LOADERS_KEPT: usize = 16;
/// Several times that of any real loader.
const CODE_BYTES_MAX: u64 = 4 << 20;

const CPUID: [u8; 2] = [0x0f, 0xa2];
const CLEAR_ECX: [u8; 2] = [0x31, 0xc9];
/// Each of these is followed by four bytes.
const LOAD_EAX: u8 = 0xb8;
const LOAD_EBX: u8 = 0xbb;
const LOAD_ECX: u8 = 0xb9;
const LOAD_EDX: u8 = 0xba;
const JUMP: u8 = 0xe9;
pub(super) const JUMP_BYTES: usize = 5;

/// The loaders that this launcher has looked at.
#[derive(Default)]
pub(crate) struct Loaders(HashMap<Version, Rc<Shortcuts>>);

/// What to change in one loader. Addresses are relative to where it is loaded.
#[derive(Default)]
pub(super) struct Shortcuts {
    entry: u64,
    pages: Vec<(u64, Vec<u8>)>,
}

impl Loaders {
    /// `path` must be in the runtime, where a change of `version` under a task ends the attempt.
    pub(super) fn shortcuts(&mut self, path: &Path, version: Version) -> io::Result<Rc<Shortcuts>> {
        if let Some(known) = self.0.get(&version) {
            return Ok(known.clone());
        }
        let file = match File::open(outside(path)) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                return Ok(Rc::default());
            }
            file => file?,
        };
        let shortcuts = Rc::new(Shortcuts::find(&file).unwrap_or_default());
        if Version::of(&rustix::fs::fstat(&file)?) != version {
            return Err(io::Error::other(format!("{} changed during the task", path.display())));
        }
        if self.0.len() >= LOADERS_KEPT {
            self.0.clear();
        }
        self.0.insert(version, shortcuts.clone());
        Ok(shortcuts)
    }
}

impl Shortcuts {
    fn find(loader: &File) -> Option<Self> {
        let elf = Elf::read(loader)?;
        let is_code = |it: &&Segment| it.kind == libc::PT_LOAD && it.flags & libc::PF_X != 0;
        let segment = elf.segments.iter().find(is_code)?;
        let end = segment.address.checked_add(segment.file_bytes)?;
        let mapped_end = end.checked_next_multiple_of(PAGE_BYTES)?;
        let follows_closely =
            |it: &Segment| it.kind == libc::PT_LOAD && (end..mapped_end).contains(&it.address);
        if segment.file_bytes > CODE_BYTES_MAX
            || segment.memory_bytes != segment.file_bytes
            || elf.segments.iter().any(follows_closely)
        {
            return None;
        }
        let lead = segment.address % PAGE_BYTES;
        let start = segment.address - lead;
        let mut code = vec![0; (mapped_end - start) as usize];
        loader.read_exact_at(&mut code, segment.offset.checked_sub(lead)?).ok()?;
        let changed = add_stubs(&mut code, lead as usize..(end - start) as usize);
        let page = |index: usize| {
            let at = index * PAGE_BYTES as usize;
            (start + at as u64, code[at..][..PAGE_BYTES as usize].to_vec())
        };
        Some(Self { entry: elf.entry, pages: changed.into_iter().map(page).collect() })
    }

    /// Changes a process that is about to run its first instruction, at `entry`.
    pub(super) fn apply(&self, process: Tracee, base: u64, entry: u64) -> Traced<()> {
        if self.pages.is_empty() || base.wrapping_add(self.entry) != entry {
            return Ok(());
        }
        let memory = OpenOptions::new().write(true).open(format!("/proc/{}/mem", process.0));
        for (address, page) in &self.pages {
            let address = base.wrapping_add(*address);
            // Some hosts forbid the quick way, and their tasks must see the same.
            if !memory.as_ref().is_ok_and(|memory| memory.write_all_at(page, address).is_ok()) {
                process.write_code(address, page)?;
            }
        }
        Ok(())
    }
}

/// Puts stubs in the spare bytes after `used`, as many as fit, and gives the pages that changed.
fn add_stubs(code: &mut [u8], used: std::ops::Range<usize>) -> BTreeSet<usize> {
    let (mut changed, mut free) = (BTreeSet::new(), used.end);
    for site in used.start + 1..used.end {
        let Some((mut stub, length)) = stub_for(code[site - 1], &code[site..used.end]) else {
            continue;
        };
        stub.extend(jump(free + stub.len(), site + length));
        let Some(room) = code.get_mut(free..free + stub.len()) else { break };
        room.copy_from_slice(&stub);
        code[site..][..JUMP_BYTES].copy_from_slice(&jump(site, free));
        changed.extend([site, site + JUMP_BYTES - 1, free].map(|at| at / PAGE_BYTES as usize));
        free += stub.len();
    }
    changed
}

/// If `code` starts by asking for a constant leaf: code that does the same, and the length of what
/// it stands for. Seven or more such bytes in a row are never the middle of other instructions.
fn stub_for(byte_before: u8, code: &[u8]) -> Option<(Vec<u8>, usize)> {
    let constant = |code: &[u8], load: u8| {
        Some(u32::from_le_bytes(*code.strip_prefix(&[load])?.first_chunk()?))
    };
    let leaf = constant(code, LOAD_EAX).filter(|leaf| leaf & 0x7fff_ff80 == 0)?;
    if is_prefix(byte_before) {
        return None;
    }
    let rest = &code[JUMP_BYTES..];
    let (subleaf, between) = match constant(rest, LOAD_ECX) {
        Some(subleaf) => (subleaf, &rest[..JUMP_BYTES]),
        None if rest.starts_with(&CLEAR_ECX) => (0, &rest[..CLEAR_ECX.len()]),
        None if cpu::has_subleaves(leaf) => return None,
        None => (0, &rest[..0]),
    };
    if !rest[between.len()..].starts_with(&CPUID) {
        return None;
    }
    // What lies between is kept, since it may set flags.
    let mut stub = between.to_vec();
    for (load, value) in
        [LOAD_EAX, LOAD_EBX, LOAD_ECX, LOAD_EDX].into_iter().zip(cpu::cpuid(leaf, subleaf))
    {
        stub.push(load);
        stub.extend(value.to_le_bytes());
    }
    Some((stub, JUMP_BYTES + between.len() + CPUID.len()))
}

/// Whether an assembler could have put this byte before a load, to make it one of another register.
pub(super) fn is_prefix(byte: u8) -> bool {
    matches!(byte, 0x41 | 0x48 | 0x49 | 0x66)
}

pub(super) fn jump(from: usize, to: usize) -> [u8; JUMP_BYTES] {
    let [a, b, c, d] = (to as i32 - (from + JUMP_BYTES) as i32).to_le_bytes();
    [JUMP, a, b, c, d]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One page with `instructions` at its start, and room for `spare` bytes of stubs.
    fn stubbed(instructions: &[u8], spare: usize) -> Vec<u8> {
        let mut code = [&[0x90], instructions].concat();
        code.resize(PAGE_BYTES as usize, 0x90);
        add_stubs(&mut code, 0..PAGE_BYTES as usize - spare);
        code[1..][..instructions.len()].to_vec()
    }

    #[test]
    fn only_the_load_of_the_leaf_is_replaced() {
        let asking = [0xb8, 7, 0, 0, 0, 0x31, 0xc9, 0x0f, 0xa2];
        let after = stubbed(&asking, 100);
        assert_eq!((after[0], &after[5..]), (JUMP, &asking[5..]));
    }

    #[test]
    fn a_cpuid_whose_question_is_not_known_is_left_to_trap() {
        let any_subleaf = [0xb8, 7, 0, 0, 0, 0x0f, 0xa2];
        let other_register = [0x41, 0xb8, 1, 0, 0, 0, 0x0f, 0xa2];
        assert_eq!(stubbed(&any_subleaf, 100), any_subleaf);
        assert_eq!(stubbed(&other_register, 100), other_register);
    }

    #[test]
    fn a_cpuid_with_no_room_for_its_stub_is_left_to_trap() {
        let twice = [[0xb8, 1, 0, 0, 0, 0x0f, 0xa2]; 2].concat();
        let after = stubbed(&twice, 40);
        assert_eq!((after[0], &after[7..]), (JUMP, &twice[7..]));
    }
}
