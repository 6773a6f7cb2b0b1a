//! Whether a chunk is worth compressing, and how hard.

use std::time::{Duration, Instant};

use bytes::Bytes;
use regrow_core::{ByteCount, ByteRate, Compression};
use zstd::zstd_safe::{CCtx, CParameter, ParamSwitch, compress_bound};

/// A sample of this length from the middle of each chunk speaks for the chunk.
const SAMPLE_LENGTH: usize = 8 << 10;
/// A sample must lose at least one byte in this many.
const SAVING_MIN_ONE_IN: usize = 10;
/// The CPU is the jobs' too, so a second of it has to save this many seconds of the link.
const LINK_SECONDS_PER_CPU_SECOND: u32 = 2;
/// zstd's levels: the one that saves a byte for about the least CPU, and one for when there is CPU
/// to spare (journal/background-cost.md).
const THRIFTY_LEVEL: i32 = -8;
const THOROUGH_LEVEL: i32 = -1;

/// zstd's tables, which are made when first needed and serve one chunk after another.
#[derive(Default)]
pub(super) struct Scratch(Option<CCtx<'static>>);

impl Scratch {
    /// `bytes` as a strictly shorter zstd frame, if there is one.
    fn compress(&mut self, bytes: &[u8], level: i32) -> Option<Vec<u8>> {
        let context = self.0.get_or_insert_with(CCtx::create);
        context.set_parameter(CParameter::CompressionLevel(level)).ok()?;
        // Fast levels turn Huffman coding off, though it saves more for its time than matching does.
        context.set_parameter(CParameter::LiteralCompressionMode(ParamSwitch::Enable)).ok()?;
        context.set_parameter(CParameter::MinMatch(7)).ok()?;
        let mut frame = Vec::with_capacity(compress_bound(bytes.len()));
        context.compress2(&mut frame, bytes).ok()?;
        (frame.len() < bytes.len()).then_some(frame)
    }
}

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

    /// The chunk as a strictly shorter zstd frame, if that pays.
    pub(super) fn shrink(self, chunk: &[u8], scratch: &mut Scratch) -> Option<Bytes> {
        let level = match self {
            Self::Off => return None,
            Self::WhateverShrinks => THOROUGH_LEVEL,
            Self::IfFasterThan(_) => THRIFTY_LEVEL,
        };
        let length = chunk.len().min(SAMPLE_LENGTH);
        let sample = &chunk[(chunk.len() - length) / 2..][..length];
        let start = Instant::now();
        let saved = length - scratch.compress(sample, level)?.len();
        if !self.pays(length, saved, start.elapsed()) {
            return None;
        }
        // Boxing gives back the room that was reserved for the worst case.
        scratch.compress(chunk, level).map(|frame| frame.into_boxed_slice().into())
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
