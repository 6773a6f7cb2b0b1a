//! Verifies the chunks of a mapping for one reader, on a second core too if one is idle.
//!
//! One core hashes no faster than it reads memory, so alone it takes about as long again as a
//! reader that does little (journal/io.md). The reader never waits for the other thread.

use std::{
    ops::Range,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use regrow_core::{CHUNK_SIZE, ChunkDigests};
use tokio::runtime::Handle;

/// How many chunks the second thread may be ahead, which is all that is wasted if the reader stops.
const LEAD_MAX: usize = 128;
/// With fewer chunks left, the reader is done before another thread has woken.
const CHUNKS_WORTH_A_THREAD: usize = 32;

/// One reader's way through a run of chunks. Nothing is remembered for the next reader.
pub(crate) struct Verifier {
    shared: Arc<Shared>,
    /// The position from which a second thread is next considered.
    next_look: usize,
}

/// Positions count from the first chunk. The bytes never change, so no ordering is needed.
struct Shared {
    bytes: Bytes,
    digests: Arc<ChunkDigests>,
    first_chunk: u64,
    verified: Vec<AtomicBool>,
    /// The first position that neither thread has begun.
    unclaimed: AtomicUsize,
    reader_at: AtomicUsize,
    has_second_thread: AtomicBool,
}

impl Verifier {
    pub(crate) fn new(bytes: Bytes, digests: Arc<ChunkDigests>, chunks: Range<u64>) -> Self {
        let shared = Shared {
            bytes,
            digests,
            first_chunk: chunks.start,
            verified: chunks.map(|_| AtomicBool::new(false)).collect(),
            unclaimed: AtomicUsize::new(0),
            reader_at: AtomicUsize::new(0),
            has_second_thread: AtomicBool::new(false),
        };
        Self { shared: Arc::new(shared), next_look: 0 }
    }

    /// The whole mapping.
    pub(crate) fn bytes(&self) -> &Bytes {
        &self.shared.bytes
    }

    /// Whether chunk number `index` is right. Chunks are asked for in order.
    pub(crate) fn verifies(&mut self, index: u64) -> bool {
        let position = (index - self.shared.first_chunk) as usize;
        self.shared.reader_at.store(position, Relaxed);
        if position >= self.next_look {
            self.next_look = position + LEAD_MAX / 2;
            self.share_if_it_pays(position);
        }
        // If the other thread is at this chunk, the reader takes a later one meanwhile.
        let is_verified = || self.shared.verified[position].load(Relaxed);
        if !is_verified() {
            self.shared.verify_next();
        }
        is_verified() || self.shared.verify(position)
    }

    fn share_if_it_pays(&self, position: usize) {
        if self.shared.verified.len() - position >= CHUNKS_WORTH_A_THREAD
            && !self.shared.has_second_thread.load(Relaxed)
            && idle_cores() > 0
            && let Ok(runtime) = Handle::try_current()
        {
            self.shared.has_second_thread.store(true, Relaxed);
            let shared = self.shared.clone();
            runtime.spawn_blocking(move || shared.run_ahead());
        }
    }
}

impl Drop for Verifier {
    fn drop(&mut self) {
        self.shared.unclaimed.store(self.shared.verified.len(), Relaxed);
    }
}

impl Shared {
    fn run_ahead(&self) {
        let is_near = || self.unclaimed.load(Relaxed) < self.reader_at.load(Relaxed) + LEAD_MAX;
        while is_near() && self.verify_next() {}
        self.has_second_thread.store(false, Relaxed);
    }

    /// False if there is none left, or it is wrong, which the reader then finds for itself.
    fn verify_next(&self) -> bool {
        let position = self.unclaimed.fetch_add(1, Relaxed);
        position < self.verified.len() && self.verify(position)
    }

    fn verify(&self, position: usize) -> bool {
        let index = self.first_chunk + position as u64;
        let rest = &self.bytes[index as usize * CHUNK_SIZE..];
        let is_right = self.digests.verifies(index, &rest[..rest.len().min(CHUNK_SIZE)]);
        self.verified[position].store(is_right, Relaxed);
        is_right
    }
}

/// How many of this process's cores no thread wants at this instant, or zero if that is not known.
pub fn idle_cores() -> usize {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    let load = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let running = load.split([' ', '/']).nth(3).and_then(|count| count.parse().ok());
    running.map_or(0, |running| CORES.saturating_sub(running))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_chunk_is_found_whichever_thread_comes_to_it() {
        let mut bytes = vec![1; 9 * CHUNK_SIZE + 5];
        let digests = Arc::new(ChunkDigests::of(&bytes));
        bytes[6 * CHUNK_SIZE + 1] = 2;
        let bytes = Bytes::from(bytes);
        for second_thread_starts_at in 2..10 {
            let mut verifier = Verifier::new(bytes.clone(), digests.clone(), 2..10);
            for index in 2..10 {
                if index == second_thread_starts_at {
                    verifier.shared.run_ahead();
                }
                assert_eq!(verifier.verifies(index), index != 6);
            }
        }
    }
}
