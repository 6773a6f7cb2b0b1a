//! Digests the files that a task wrote, at the least cost (journal/memory-tier.md).

use std::{fs::File, io, os::unix::fs::FileExt, sync::LazyLock, thread};

use memmap2::{Mmap, MmapOptions};
use regrow_core::{ByteCount, CHUNK_SIZE, ChunkDigests, Digest};

use super::HUGE_PAGE_SIZE;

/// Starting a thread costs about a fiftieth of hashing this much.
const BYTES_A_THREAD_MIN: usize = 16 << 20;
/// A few cores take all of a machine's memory bandwidth.
const THREADS_MAX: usize = 8;

/// Nothing may write or truncate `files` any more. The whole huge pages of each are cheapest to map,
/// and the small pages after them to read.
pub(super) fn of_each(files: &[&File]) -> io::Result<Vec<ChunkDigests>> {
    let huge_parts: Vec<_> = files.iter().map(|file| huge_part(file)).collect::<io::Result<_>>()?;
    let mapped: Vec<_> = huge_parts.iter().flat_map(|(_, part)| chunks_of(part)).collect();
    let mut digests = on_threads(&mapped, threads_for(mapped.len() * CHUNK_SIZE))?.into_iter();
    let mut buffer = Vec::new();
    let complete = |(file, (size, part)): (&&File, &(u64, Option<Mmap>))| {
        let mut chunks: Vec<_> = digests.by_ref().take(chunks_of(part).len()).collect();
        for offset in ((chunks.len() * CHUNK_SIZE) as u64..*size).step_by(CHUNK_SIZE) {
            let length = (size - offset).min(CHUNK_SIZE as u64) as usize;
            buffer.resize(length.max(buffer.len()), 0);
            file.read_exact_at(&mut buffer[..length], offset)?;
            chunks.push(Digest::of_chunk(&buffer[..length]));
        }
        Ok(ChunkDigests { size: ByteCount(*size), chunks })
    };
    files.iter().zip(&huge_parts).map(complete).collect()
}

/// A file's size, and a mapping of its whole huge pages if it has any.
fn huge_part(file: &File) -> io::Result<(u64, Option<Mmap>)> {
    let size = file.metadata()?.len();
    let length = (size - size % HUGE_PAGE_SIZE) as usize;
    // SAFETY: the file does not change.
    let map = || unsafe { MmapOptions::new().len(length).populate().map(file) };
    Ok((size, (length > 0).then(map).transpose()?))
}

fn chunks_of(part: &Option<Mmap>) -> std::slice::Chunks<'_, u8> {
    part.as_deref().unwrap_or_default().chunks(CHUNK_SIZE)
}

/// On a busy machine more threads would only wait for each other.
fn threads_for(bytes: usize) -> usize {
    match (bytes / BYTES_A_THREAD_MIN).min(THREADS_MAX) {
        0 | 1 => 1,
        worthwhile => worthwhile.min(1 + idle_cores().unwrap_or(0)),
    }
}

fn on_threads(chunks: &[&[u8]], threads: usize) -> io::Result<Vec<Digest>> {
    let hash = |part: &[&[u8]]| part.iter().map(|it| Digest::of_chunk(it)).collect::<Vec<_>>();
    let mut parts = chunks.chunks(chunks.len().div_ceil(threads).max(1));
    let own = parts.next().unwrap_or_default();
    thread::scope(|scope| {
        let start = |part| thread::Builder::new().spawn_scoped(scope, move || hash(part));
        let others: Vec<_> = parts.map(start).collect::<io::Result<_>>()?;
        let mut digests = hash(own);
        digests.extend(others.into_iter().flat_map(|it| it.join().expect("hashing cannot panic")));
        Ok(digests)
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
        let sizes = [9, bytes.len(), 0, HUGE_PAGE_SIZE as usize, CHUNK_SIZE, bytes.len() - 1];
        let files = sizes.map(|size| {
            let mut file = tempfile::tempfile().unwrap();
            file.write_all(&bytes[..size]).unwrap();
            file
        });
        let expected = sizes.map(|size| ChunkDigests::of(&bytes[..size]));
        assert_eq!(of_each(&files.each_ref()).unwrap(), expected);
        let chunks: Vec<_> = bytes.chunks(CHUNK_SIZE).collect();
        for threads in 1..=THREADS_MAX {
            assert_eq!(on_threads(&chunks, threads).unwrap(), ChunkDigests::of(&bytes).chunks);
        }
    }
}
