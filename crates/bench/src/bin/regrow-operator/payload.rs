//! The work done on every row that is written, which is most of a task's time.
//!
//! Text is split into words, and each is replaced from a dictionary. Sealed rows are decrypted,
//! changed and encrypted again. Both are plain scalar code, so they cost the same whichever CPU
//! features a sandbox hides.

use crate::{
    arguments::Format,
    files::{PAYLOAD_BYTES, Payload},
};

/// Fills `to` from `from`. A different `salt` gives unrelated bytes.
pub(crate) fn rewrite(format: Format, from: &Payload, salt: u64, to: &mut Payload) {
    match format {
        Format::Text => translate(from, salt, to),
        Format::Sealed => reseal(from, salt, to),
    }
}

/// The finaliser of SplitMix64.
pub(crate) const fn mix(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

/// The dictionary has 2 to this power words.
const DICTIONARY_BITS: u64 = 12;
/// Room for a word and the space after it.
const WORD_BYTES_MAX: usize = 16;

#[derive(Clone, Copy)]
struct Word {
    letters: [u8; WORD_BYTES_MAX],
    length: usize,
}

static DICTIONARY: [Word; 1 << DICTIONARY_BITS] = dictionary();

const fn dictionary() -> [Word; 1 << DICTIONARY_BITS] {
    const LETTERS: &[u8; 32] = b"eeeetttaaooiinnsshrrdlcumwfgypbv";
    let mut words = [Word { letters: [b' '; WORD_BYTES_MAX], length: 0 }; 1 << DICTIONARY_BITS];
    let mut rank = 1;
    while rank < words.len() {
        let random = mix(rank as u64);
        let letters = 3 + (random >> 60) as usize % 8;
        let mut at = 0;
        while at < letters {
            words[rank].letters[at] = LETTERS[(random >> (5 * at)) as usize % LETTERS.len()];
            at += 1;
        }
        words[rank].length = letters + 1;
        rank += 1;
    }
    words
}

/// Picks a word by Zipf's law: each doubling of the rank is as likely as any other.
fn word_for(hash: u64) -> &'static Word {
    let octave = 1 << (((hash >> 32) * DICTIONARY_BITS) >> 32);
    &DICTIONARY[octave | (hash as usize & (octave - 1))]
}

/// Replaces each word by one that depends on it and on all before it, until the row is full. So
/// the text compresses as well after 60 stages as it did at the start.
fn translate(from: &Payload, salt: u64, to: &mut Payload) {
    let mut line = [0; PAYLOAD_BYTES + WORD_BYTES_MAX];
    let mut letters = from.iter().cycle();
    let (mut hash, mut filled) = (salt, 0);
    while filled < PAYLOAD_BYTES {
        for &letter in letters.by_ref().take(WORD_BYTES_MAX).take_while(|&&byte| byte != b' ') {
            hash = (hash ^ u64::from(letter)).wrapping_mul(0x0100_0000_01b3);
        }
        hash = mix(hash.wrapping_add(1));
        let word = word_for(hash);
        line[filled..][..WORD_BYTES_MAX].copy_from_slice(&word.letters);
        filled += word.length;
    }
    line[PAYLOAD_BYTES - 1] = b'\n';
    to.copy_from_slice(&line[..PAYLOAD_BYTES]);
}

const NONCE_BYTES: usize = 8;

/// A sealed payload is a nonce, then ChaCha20 ciphertext that starts with a running total.
fn reseal(from: &Payload, salt: u64, to: &mut Payload) {
    let old_nonce = u64::from_le_bytes(*from.first_chunk().expect("a payload has a nonce"));
    let new_nonce = mix(salt ^ old_nonce);
    *to = *from;
    let (nonce, body) = to.split_at_mut(NONCE_BYTES);
    apply_keystream(old_nonce, body);
    let total = body.first_chunk_mut().expect("a payload has a total");
    *total = u64::from_le_bytes(*total).wrapping_add(salt).to_le_bytes();
    apply_keystream(new_nonce, body);
    nonce.copy_from_slice(&new_nonce.to_le_bytes());
}

fn apply_keystream(nonce: u64, body: &mut [u8]) {
    for (counter, block) in body.chunks_mut(64).enumerate() {
        for (bytes, word) in block.as_chunks_mut().0.iter_mut().zip(chacha20(nonce, counter)) {
            *bytes = (u32::from_le_bytes(*bytes) ^ word).to_le_bytes();
        }
    }
}

/// One block under a key of zeros: the rows have to be incompressible, not secret.
fn chacha20(nonce: u64, counter: usize) -> [u32; 16] {
    let mut start = [0; 16];
    start[..4].copy_from_slice(&[0x6170_7865, 0x3320_646e, 0x7962_2d32, 0x6b20_6574]);
    start[12..].copy_from_slice(&[counter as u32, 0, nonce as u32, (nonce >> 32) as u32]);
    let mut state = start;
    for _ in 0..10 {
        for column in 0..4 {
            quarter_round(&mut state, [column, column + 4, column + 8, column + 12]);
        }
        for at in 0..4 {
            quarter_round(&mut state, [at, 4 + (at + 1) % 4, 8 + (at + 2) % 4, 12 + (at + 3) % 4]);
        }
    }
    std::array::from_fn(|at| state[at].wrapping_add(start[at]))
}

#[inline(always)]
fn quarter_round(state: &mut [u32; 16], [a, b, c, d]: [usize; 4]) {
    for (sum, addend, rotated, bits) in [(a, b, d, 16), (c, d, b, 12), (a, b, d, 8), (c, d, b, 7)] {
        state[sum] = state[sum].wrapping_add(state[addend]);
        state[rotated] = (state[rotated] ^ state[sum]).rotate_left(bits);
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_cipher_gives_the_published_keystream_for_a_zero_key() {
        assert_eq!(super::chacha20(0, 0)[..2], [0xade0_b876, 0x903d_f1a0]);
    }
}
