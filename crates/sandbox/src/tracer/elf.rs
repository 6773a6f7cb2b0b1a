//! What the kernel reads of a program in order to start it.

use std::{
    ffi::OsStr,
    fs::File,
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::{Path, PathBuf},
};

const HEAD_BYTES: usize = 256;
const SEGMENT_BYTES: usize = 56;

/// The headers of a 64-bit ELF file.
pub(super) struct Elf {
    pub(super) entry: u64,
    pub(super) segments: Vec<Segment>,
}

pub(super) struct Segment {
    pub(super) kind: u32,
    pub(super) flags: u32,
    pub(super) offset: u64,
    pub(super) address: u64,
    pub(super) file_bytes: u64,
    pub(super) memory_bytes: u64,
}

impl Elf {
    pub(super) fn read(file: &File) -> Option<Self> {
        Self::with_head(file, &read(file, 0, HEAD_BYTES)?)
    }

    fn with_head(file: &File, head: &[u8]) -> Option<Self> {
        if !head.starts_with(b"\x7fELF\x02") {
            return None;
        }
        let word = |bytes: &[u8], index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        let count = usize::from(word(head, 7) as u16);
        let table = read(file, word(head, 4), count * SEGMENT_BYTES)?;
        let segment = |bytes: &[u8]| Segment {
            kind: word(bytes, 0) as u32,
            flags: (word(bytes, 0) >> 32) as u32,
            offset: word(bytes, 1),
            address: word(bytes, 2),
            file_bytes: word(bytes, 4),
            memory_bytes: word(bytes, 5),
        };
        let segments = table.chunks(SEGMENT_BYTES).map(segment).collect();
        Some(Self { entry: word(head, 3), segments })
    }
}

/// The program that the kernel starts in order to run this one: a script's, or an ELF file's.
pub(super) fn interpreter_of(program: &Path) -> Option<PathBuf> {
    let file = File::open(program).ok()?;
    let head = read(&file, 0, HEAD_BYTES)?;
    let text = if let Some(line) = head.strip_prefix(b"#!") {
        line.trim_ascii_start().to_vec()
    } else {
        let segments = Elf::with_head(&file, &head)?.segments;
        let segment = segments.iter().find(|segment| segment.kind == libc::PT_INTERP)?;
        read(&file, segment.offset, libc::PATH_MAX as usize)?
    };
    let path = text.split(|byte| b" \t\n\0".contains(byte)).next()?;
    Some(OsStr::from_bytes(path).into())
}

/// Past the end of the file there are zeros.
fn read(file: &File, offset: u64, count: usize) -> Option<Vec<u8>> {
    let mut bytes = vec![0; count];
    file.read_at(&mut bytes, offset).ok().map(|_| bytes)
}
