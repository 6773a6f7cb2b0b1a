//! XXH3-128 of a long input with AVX-512, which no crate chooses at run time.
//!
//! Every byte that a task writes or a worker fetches is hashed. This gives the same digests as
//! `twox_hash`, about twice as fast (journal/memory-tier.md). The names are the specification's.

use std::arch::x86_64::*;

const STRIPE_BYTES: usize = 64;
const BLOCK_BYTES: usize = 16 * STRIPE_BYTES;
/// The processor's own prefetching stops at the end of each small page.
const PREFETCH_BYTES: usize = 4096;

const PRIME32: [u64; 3] = [0x9e37_79b1, 0x85eb_ca77, 0xc2b2_ae3d];
const PRIME64: [u64; 5] = [
    0x9e37_79b1_85eb_ca87,
    0xc2b2_ae3d_27d4_eb4f,
    0x1656_67b1_9e37_79f9,
    0x85eb_ca77_c2b2_ae63,
    0x27d4_eb2f_1656_67c5,
];
const START: [u64; 8] = [
    PRIME32[2], PRIME64[0], PRIME64[1], PRIME64[2], PRIME64[3], PRIME32[1], PRIME64[4], PRIME32[0],
];
static SECRET: [u8; 192] = [
    0xb8, 0xfe, 0x6c, 0x39, 0x23, 0xa4, 0x4b, 0xbe, 0x7c, 0x01, 0x81, 0x2c, 0xf7, 0x21, 0xad, 0x1c,
    0xde, 0xd4, 0x6d, 0xe9, 0x83, 0x90, 0x97, 0xdb, 0x72, 0x40, 0xa4, 0xa4, 0xb7, 0xb3, 0x67, 0x1f,
    0xcb, 0x79, 0xe6, 0x4e, 0xcc, 0xc0, 0xe5, 0x78, 0x82, 0x5a, 0xd0, 0x7d, 0xcc, 0xff, 0x72, 0x21,
    0xb8, 0x08, 0x46, 0x74, 0xf7, 0x43, 0x24, 0x8e, 0xe0, 0x35, 0x90, 0xe6, 0x81, 0x3a, 0x26, 0x4c,
    0x3c, 0x28, 0x52, 0xbb, 0x91, 0xc3, 0x00, 0xcb, 0x88, 0xd0, 0x65, 0x8b, 0x1b, 0x53, 0x2e, 0xa3,
    0x71, 0x64, 0x48, 0x97, 0xa2, 0x0d, 0xf9, 0x4e, 0x38, 0x19, 0xef, 0x46, 0xa9, 0xde, 0xac, 0xd8,
    0xa8, 0xfa, 0x76, 0x3f, 0xe3, 0x9c, 0x34, 0x3f, 0xf9, 0xdc, 0xbb, 0xc7, 0xc7, 0x0b, 0x4f, 0x1d,
    0x8a, 0x51, 0xe0, 0x4b, 0xcd, 0xb4, 0x59, 0x31, 0xc8, 0x9f, 0x7e, 0xc9, 0xd9, 0x78, 0x73, 0x64,
    0xea, 0xc5, 0xac, 0x83, 0x34, 0xd3, 0xeb, 0xc3, 0xc5, 0x81, 0xa0, 0xff, 0xfa, 0x13, 0x63, 0xeb,
    0x17, 0x0d, 0xdd, 0x51, 0xb7, 0xf0, 0xda, 0x49, 0xd3, 0x16, 0x55, 0x26, 0x29, 0xd4, 0x68, 0x9e,
    0x2b, 0x16, 0xbe, 0x58, 0x7d, 0x47, 0xa1, 0xfc, 0x8f, 0xf8, 0xb8, 0xd1, 0x7a, 0xd0, 0x31, 0xce,
    0x45, 0xcb, 0x3a, 0x8f, 0x95, 0x16, 0x04, 0x28, 0xaf, 0xd7, 0xfb, 0xca, 0xbb, 0x4b, 0x40, 0x7e,
];
/// Where in the secret each step's key starts.
const SCRAMBLE_KEY: usize = 128;
const LAST_STRIPE_KEY: usize = 121;
const LOW_HALF_KEY: usize = 11;
const HIGH_HALF_KEY: usize = 117;

type Stripe = [u8; STRIPE_BYTES];

/// The hash of `bytes`, unless they are few or the processor cannot do it this way.
pub(super) fn if_faster(bytes: &[u8]) -> Option<u128> {
    // The first processors with AVX-512, which lack VBMI2, slow the whole core down to run it.
    let is_fast = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512vbmi2");
    // SAFETY: the processor has the instructions.
    (is_fast && bytes.len() > BLOCK_BYTES).then(|| unsafe { hash(bytes) })
}

#[target_feature(enable = "avx512f")]
fn hash(bytes: &[u8]) -> u128 {
    let (blocks, rest) = bytes[..bytes.len() - 1].as_chunks::<BLOCK_BYTES>();
    // SAFETY: both types are 64 bytes, any of which may have any value.
    let mut lanes = unsafe { std::mem::transmute::<[u64; 8], __m512i>(START) };
    for block in blocks {
        lanes = scramble(_mm512_add_epi64(lanes, accumulate(block.as_chunks().0, 0)));
    }
    let last = bytes[bytes.len() - STRIPE_BYTES..].as_chunks().0;
    lanes = _mm512_add_epi64(lanes, accumulate(rest.as_chunks().0, 0));
    lanes = _mm512_add_epi64(lanes, accumulate(last, LAST_STRIPE_KEY));
    // SAFETY: as above.
    let lanes = unsafe { std::mem::transmute::<__m512i, [u64; 8]>(lanes) };
    let length = bytes.len() as u64;
    let low = merge(lanes, LOW_HALF_KEY, length.wrapping_mul(PRIME64[0]));
    let high = merge(lanes, HIGH_HALF_KEY, !length.wrapping_mul(PRIME64[1]));
    u128::from(high) << 64 | u128::from(low)
}

/// What these stripes add to the lanes. Neighbouring words are swapped once, in their sum.
#[inline]
#[target_feature(enable = "avx512f")]
fn accumulate(stripes: &[Stripe], first_key: usize) -> __m512i {
    let (mut products, mut words) = (_mm512_setzero_si512(), _mm512_setzero_si512());
    for (number, stripe) in stripes.iter().enumerate() {
        _mm_prefetch::<_MM_HINT_T0>(stripe.as_ptr().wrapping_add(PREFETCH_BYTES).cast());
        let keyed = _mm512_xor_si512(load(stripe), key(first_key + 8 * number));
        let product = _mm512_mul_epu32(keyed, _mm512_srli_epi64::<32>(keyed));
        products = _mm512_add_epi64(products, product);
        words = _mm512_add_epi64(words, load(stripe));
    }
    _mm512_add_epi64(products, _mm512_shuffle_epi32::<_MM_PERM_BADC>(words))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn scramble(lanes: __m512i) -> __m512i {
    let shifted = _mm512_xor_si512(lanes, _mm512_srli_epi64::<47>(lanes));
    let keyed = _mm512_xor_si512(shifted, key(SCRAMBLE_KEY));
    _mm512_mullox_epi64(keyed, _mm512_set1_epi64(PRIME32[0] as i64))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn key(offset: usize) -> __m512i {
    load(SECRET[offset..].first_chunk().expect("every key is within the secret"))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn load(stripe: &Stripe) -> __m512i {
    // SAFETY: it reads 64 bytes, at any alignment.
    unsafe { _mm512_loadu_si512(stripe.as_ptr().cast()) }
}

fn merge(lanes: [u64; 8], first_key: usize, start: u64) -> u64 {
    let keys = SECRET[first_key..].as_chunks().0;
    let keyed = |lane: usize| u128::from(lanes[lane] ^ u64::from_le_bytes(keys[lane]));
    let sum = (0..4).fold(start, |sum, pair| {
        let product = keyed(2 * pair) * keyed(2 * pair + 1);
        sum.wrapping_add(product as u64 ^ (product >> 64) as u64)
    });
    let mixed = (sum ^ (sum >> 37)).wrapping_mul(0x1656_6791_9e37_79f9);
    mixed ^ (mixed >> 32)
}

#[cfg(test)]
mod tests {
    use twox_hash::XxHash3_128;

    use crate::{CHUNK_SIZE, Digest};

    #[test]
    fn a_chunk_of_any_length_and_alignment_has_the_librarys_digest() {
        let word = |at: u32| XxHash3_128::oneshot(&at.to_le_bytes()).to_le_bytes();
        let bytes: Vec<u8> = (0..CHUNK_SIZE as u32 / 16 + 4).flat_map(word).collect();
        for length in (0..4200).chain(CHUNK_SIZE - 1100..=CHUNK_SIZE) {
            let chunk = &bytes[length % 61..][..length];
            let expected = XxHash3_128::oneshot(chunk).to_be_bytes();
            assert_eq!(Digest::of_chunk(chunk), Digest(expected), "{length} bytes");
        }
    }
}
