//! Whether a chunk is worth compressing.

use std::time::{Duration, Instant};

use bytes::Bytes;
use regrow_core::{ByteCount, ByteRate, Compression};

/// A sample of this length from the middle of each chunk speaks for the chunk.
const SAMPLE_LENGTH: usize = 4 << 10;
/// A sample must lose at least one byte in this many.
const SAVING_MIN_ONE_IN: usize = 10;
/// The CPU is the jobs' too, so a second of it has to save this many seconds of the link.
const LINK_SECONDS_PER_CPU_SECOND: u32 = 2;

/// A [`Compression`], together with what is known of the link just now.
#[derive(Clone, Copy)]
pub(super) enum Compressor {
    Off,
    WhateverShrinks,
    IfFasterThan(ByteRate),
}

impl Compressor {
    pub(super) fn new(compression: Compression, link_rate: Option<ByteRate>) -> Self {
        match (compression, link_rate) {
            (Compression::LinkIsShort, _) => Self::WhateverShrinks,
            (Compression::WhenItPays, Some(rate)) => Self::IfFasterThan(rate),
            (Compression::WhenItPays, None) | (Compression::Never, _) => Self::Off,
        }
    }

    /// The chunk as a strictly shorter LZ4 block, if that pays.
    pub(super) fn shrink(self, chunk: &[u8]) -> Option<Bytes> {
        if matches!(self, Self::Off) {
            return None;
        }
        let length = chunk.len().min(SAMPLE_LENGTH);
        let sample = &chunk[(chunk.len() - length) / 2..][..length];
        let start = Instant::now();
        let saved = length.saturating_sub(lz4_flex::block::compress(sample).len());
        if !self.pays(length, saved, start.elapsed()) {
            return None;
        }
        let block = lz4_flex::block::compress(chunk);
        // Boxing gives back the room that was reserved for the worst case.
        (block.len() < chunk.len()).then(|| block.into_boxed_slice().into())
    }

    fn pays(self, sampled: usize, saved: usize, cpu_time: Duration) -> bool {
        let link_time = match self {
            Self::Off => return false,
            Self::WhateverShrinks => Duration::MAX,
            Self::IfFasterThan(rate) => rate.time_for(ByteCount(saved as u64)),
        };
        saved * SAVING_MIN_ONE_IN >= sampled && link_time > cpu_time * LINK_SECONDS_PER_CPU_SECOND
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compression_pays_only_for_data_that_shrinks_on_a_link_that_is_slow() {
        let cpu_time = Duration::from_micros(10);
        let link = |rate| Compressor::new(Compression::WhenItPays, Some(ByteRate(rate)));
        assert!(link(10_000_000).pays(4096, 2000, cpu_time));
        assert!(!link(1_000_000_000).pays(4096, 2000, cpu_time));
        assert!(!link(1000).pays(4096, 100, cpu_time));
    }
}
