//! Digests a file that a task wrote, at the least cost (journal/memory-tier.md).

use std::{fs::File, io, os::unix::fs::FileExt, sync::LazyLock, thread};

use memmap2::MmapOptions;
use regrow_core::{ByteCount, CHUNK_SIZE, ChunkDigests, Digest};

use super::HUGE_PAGE_SIZE;

/// Starting a thread costs about a fiftieth of hashing this much.
const BYTES_A_THREAD_MIN: usize = 16 << 20;
/// A few cores take all of a machine's memory bandwidth.
const THREADS_MAX: usize = 8;

/// Nothing may write or truncate `file` any more. Its whole huge pages are cheapest to map, and the
/// small pages after them to read.
pub(super) fn of(file: &File) -> io::Result<ChunkDigests> {
    let size = file.metadata()?.len();
    let huge_part = size - size % HUGE_PAGE_SIZE;
    let mut chunks = match huge_part as usize {
        0 => Vec::new(),
        // SAFETY: the file does not change.
        length => on_idle_cores(&unsafe { MmapOptions::new().len(length).populate().map(file) }?)?,
    };
    let length_at = |offset: u64| (size - offset).min(CHUNK_SIZE as u64) as usize;
    let mut buffer = vec![0; length_at(huge_part)];
    for offset in (huge_part..size).step_by(CHUNK_SIZE) {
        let chunk = &mut buffer[..length_at(offset)];
        file.read_exact_at(chunk, offset)?;
        chunks.push(Digest::of_chunk(chunk));
    }
    Ok(ChunkDigests { size: ByteCount(size), chunks })
}

/// On a busy machine more threads would only wait for each other.
fn on_idle_cores(bytes: &[u8]) -> io::Result<Vec<Digest>> {
    let threads = match (bytes.len() / BYTES_A_THREAD_MIN).min(THREADS_MAX) {
        0 | 1 => 1,
        worthwhile => worthwhile.min(1 + idle_cores().unwrap_or(0)),
    };
    on_threads(bytes, threads)
}

fn on_threads(bytes: &[u8], threads: usize) -> io::Result<Vec<Digest>> {
    let mut parts = bytes.chunks(bytes.len().div_ceil(threads).next_multiple_of(CHUNK_SIZE));
    let own = parts.next().unwrap_or_default();
    thread::scope(|scope| {
        let start =
            |part| thread::Builder::new().spawn_scoped(scope, move || ChunkDigests::of(part));
        let others: Vec<_> = parts.map(start).collect::<io::Result<_>>()?;
        let mut chunks = ChunkDigests::of(own).chunks;
        for other in others {
            chunks.extend(other.join().expect("hashing does not panic").chunks);
        }
        Ok(chunks)
    })
}

/// At this instant, by the kernel's count of the threads that want a core.
fn idle_cores() -> Option<usize> {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
    let load = std::fs::read_to_string("/proc/loadavg").ok()?;
    let (running, _) = load.split(' ').nth(3)?.split_once('/')?;
    CORES.checked_sub(running.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_file_has_the_same_digests_however_it_is_read() {
        let mut bytes = vec![0; 2 * HUGE_PAGE_SIZE as usize + CHUNK_SIZE + 9];
        rand::fill(&mut bytes[..]);
        for size in [0, 9, CHUNK_SIZE, HUGE_PAGE_SIZE as usize, bytes.len()] {
            let mut file = tempfile::tempfile().unwrap();
            file.write_all(&bytes[..size]).unwrap();
            assert_eq!(of(&file).unwrap(), ChunkDigests::of(&bytes[..size]));
        }
        for threads in 1..=THREADS_MAX {
            assert_eq!(on_threads(&bytes, threads).unwrap(), ChunkDigests::of(&bytes).chunks);
        }
    }
}
