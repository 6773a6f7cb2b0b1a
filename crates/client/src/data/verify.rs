//! Verifying a run of a mapping's chunks on several cores.

use std::{
    ops::Range,
    sync::atomic::{AtomicU64, Ordering},
    thread,
};

use regrow_core::{CHUNK_SIZE, ChunkDigests};

/// One huge page, so that no two threads wait for the same fault.
const CHUNKS_PER_STEP: u64 = 8;
/// Starting a thread costs about as much as hashing a tenth of this.
const CHUNKS_PER_THREAD_MIN: u64 = 32;
/// Memory is the limit beyond this.
const THREADS_MAX: u64 = 8;

/// Whether these `chunks` of a whole file's bytes all have their digests. Threads take steps as they
/// come to them, so one that starts late, or not at all, leaves its share to the others.
pub(crate) fn verifies_on_all_cores(
    file: &[u8],
    digests: &ChunkDigests,
    chunks: Range<u64>,
) -> bool {
    let next = AtomicU64::new(chunks.start);
    let verifies = |index: u64| {
        let start = index as usize * CHUNK_SIZE;
        digests.verifies(index, &file[start..file.len().min(start + CHUNK_SIZE)])
    };
    let work = || {
        let steps = std::iter::repeat_with(|| next.fetch_add(CHUNKS_PER_STEP, Ordering::Relaxed));
        steps
            .take_while(|first| *first < chunks.end)
            .all(|first| (first..chunks.end.min(first + CHUNKS_PER_STEP)).all(verifies))
    };
    let cores = rustix::thread::sched_getaffinity(None).map_or(1, |cores| cores.count().into());
    let threads = ((chunks.end - chunks.start) / CHUNKS_PER_THREAD_MIN).min(THREADS_MAX).min(cores);
    thread::scope(|scope| {
        let start = |_| thread::Builder::new().spawn_scoped(scope, work).ok();
        let others: Vec<_> = (1..threads).filter_map(start).collect();
        work() && others.into_iter().all(|other| other.join().unwrap_or(false))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_byte_is_found_in_whichever_chunk_it_is() {
        let count = 3 * CHUNKS_PER_THREAD_MIN + 3;
        let mut file = vec![7; count as usize * CHUNK_SIZE - 5];
        let digests = ChunkDigests::of(&file);
        assert!(verifies_on_all_cores(&file, &digests, 0..count));
        for index in 0..count {
            file[index as usize * CHUNK_SIZE] ^= 1;
            assert!(!verifies_on_all_cores(&file, &digests, 0..count), "chunk {index}");
            assert!(verifies_on_all_cores(&file, &digests, index + 1..count));
            file[index as usize * CHUNK_SIZE] ^= 1;
        }
    }
}
