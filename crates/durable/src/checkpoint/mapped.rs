//! Files that are mapped for an upload, and the way back from their bytes to their descriptors.
//!
//! object_store and hyper pass only bytes along. A socket that recognises them as a file's can have
//! the kernel send that file's pages, without copying them.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use memmap2::{Mmap, MmapOptions};
use parking_lot::Mutex;

/// A smaller file is cheaper to read than to map.
const MAPPED_SIZE_MIN: u64 = 64 << 10;

/// By the address at which each starts: the one at which it ends, and its file.
static MAPPINGS: Mutex<BTreeMap<usize, (usize, Arc<File>)>> = Mutex::new(BTreeMap::new());

/// Is in [`MAPPINGS`] for as long as it lives.
struct Mapping(Mmap);

/// All of `file`.
///
/// # Safety
/// Nothing may write or truncate the file while the bytes live.
pub(super) unsafe fn bytes_of(mut file: File) -> io::Result<Bytes> {
    let size = file.metadata()?.len();
    if size < MAPPED_SIZE_MIN {
        let mut bytes = vec![0; size as usize];
        return file.read_exact(&mut bytes).map(|()| bytes.into());
    }
    // SAFETY: the caller's promise.
    let map = unsafe { MmapOptions::new().populate().map(&file) }?;
    let Range { start, end } = addresses(&map);
    MAPPINGS.lock().insert(start, (end, Arc::new(file)));
    Ok(Bytes::from_owner(Mapping(map)))
}

/// The file that `bytes` are a mapped part of, and their offset in it.
pub(super) fn source_of(bytes: &[u8]) -> Option<(Arc<File>, u64)> {
    let (wanted, mappings) = (addresses(bytes), MAPPINGS.lock());
    let (start, (end, file)) = mappings.range(..=wanted.start).next_back()?;
    (!wanted.is_empty() && wanted.end <= *end)
        .then(|| (file.clone(), (wanted.start - start) as u64))
}

fn addresses(bytes: &[u8]) -> Range<usize> {
    bytes.as_ptr().addr()..bytes.as_ptr().addr() + bytes.len()
}

impl AsRef<[u8]> for Mapping {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Mapping {
    /// This runs before the pages are unmapped, so before anything else can get their addresses.
    fn drop(&mut self) {
        MAPPINGS.lock().remove(&addresses(&self.0).start);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_lead_to_their_file_only_while_it_is_mapped() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(1 << 20).unwrap();
        // SAFETY: nothing else has the file.
        let bytes = unsafe { bytes_of(file) }.unwrap();
        let (file, offset) = source_of(&bytes[5000..]).unwrap();
        assert_eq!(offset, 5000);
        assert!(source_of(&Bytes::copy_from_slice(&bytes)).is_none());
        drop(bytes);
        assert_eq!(Arc::strong_count(&file), 1);
    }
}
