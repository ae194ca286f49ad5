//! The BLAKE3 compression function over any vector of 32-bit lanes.

use std::array::from_fn;

use super::{HashInput, PairBatch, RecordBatch};
use crate::Hash;

const IV: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];
/// `CHUNK_START | CHUNK_END | ROOT`: the block is the whole input.
const FLAGS: u32 = 1 | 2 | 8;
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];

/// The order of the message words in each round.
const SCHEDULE: [[usize; 16]; 7] = {
    let mut schedule = [[0; 16]; 7];
    let mut position = 0;
    while position < 7 * 16 {
        let (round, index) = (position / 16, position % 16);
        schedule[round][index] = match round {
            0 => index,
            _ => schedule[round - 1][PERMUTATION[index]],
        };
        position += 1;
    }
    schedule
};

/// Inputs that are hashed one in each lane.
pub(super) trait Kernel {
    fn count_inputs(&self) -> usize;
    /// Returns the digests of the inputs at `indexes`, transposed.
    fn hash_inputs<V: Lanes<N>, const N: usize>(&self, indexes: &[usize; N]) -> [V; 8];
    fn store_digest(&mut self, index: usize, digest: Hash);
}

/// A vector of `N` words.
pub(super) trait Lanes<const N: usize>: Copy {
    fn from_words(words: [u32; N]) -> Self;
    fn to_words(self) -> [u32; N];
    fn add(self, other: Self) -> Self;
    /// Computes `(self ^ other).rotate_right(BITS)`.
    fn xor_rotate<const BITS: i32>(self, other: Self) -> Self;
    /// Transposes `blocks`, so that vector `i` holds word `i` of each.
    fn load_blocks(blocks: &[&[u8; 64]; N]) -> [Self; 16];
    /// The same for the 8 words of each of `digests`.
    fn load_digests(digests: &[&Hash; N]) -> [Self; 8];
    /// The inverse transposition, for the 8 words of a digest.
    fn store_digests(words: [Self; 8], digests: &mut [Hash; N]);
}

/// Applies one half of the `G` function to four columns or diagonals. Going step by step across
/// the four keeps independent instructions adjacent.
#[inline(always)]
fn mix<V: Lanes<N>, const N: usize, const FIRST_BITS: i32, const SECOND_BITS: i32>(
    state: &mut [[V; 4]; 4],
    words: [V; 4],
    shift: usize,
) {
    macro_rules! for_each_column {
        (|$a:ident, $b:ident, $c:ident, $d:ident| $body:expr) => {
            for_each_column!($a, $b, $c, $d, $body, 0 1 2 3)
        };
        ($a:ident, $b:ident, $c:ident, $d:ident, $body:expr, $($column:literal)*) => {$({
            let $a: usize = $column;
            let ($b, $c, $d) = (($a + shift) % 4, ($a + 2 * shift) % 4, ($a + 3 * shift) % 4);
            $body
        })*};
    }
    let [s0, s1, s2, s3] = state;
    for_each_column!(|a, b, _c, _d| s0[a] = s0[a].add(words[a]).add(s1[b]));
    for_each_column!(|a, _b, _c, d| s3[d] = s3[d].xor_rotate::<FIRST_BITS>(s0[a]));
    for_each_column!(|a, _b, c, d| s2[c] = s2[c].add(s3[d]));
    for_each_column!(|a, b, c, _d| s1[b] = s1[b].xor_rotate::<SECOND_BITS>(s2[c]));
}

#[inline(always)]
fn apply_round<V: Lanes<N>, const N: usize, const ROUND: usize>(
    state: &mut [[V; 4]; 4],
    message: &[V; 16],
) {
    let order = const { SCHEDULE[ROUND] };
    let select_words = |first: usize| {
        [
            message[order[first]],
            message[order[first + 2]],
            message[order[first + 4]],
            message[order[first + 6]],
        ]
    };
    mix::<V, N, 16, 12>(state, select_words(0), 0);
    mix::<V, N, 8, 7>(state, select_words(1), 0);
    mix::<V, N, 16, 12>(state, select_words(8), 1);
    mix::<V, N, 8, 7>(state, select_words(9), 1);
}

/// Hashes one block in each lane. `lengths` are in bytes.
#[inline(always)]
fn compress_blocks<V: Lanes<N>, const N: usize>(message: [V; 16], lengths: [u32; N]) -> [V; 8] {
    let mut state = [[V::from_words([0; N]); 4]; 4];
    for index in 0..12 {
        state[index / 4][index % 4] = V::from_words([IV[index % 8]; N]);
    }
    state[3][2] = V::from_words(lengths);
    state[3][3] = V::from_words([FLAGS; N]);
    apply_round::<V, N, 0>(&mut state, &message);
    apply_round::<V, N, 1>(&mut state, &message);
    apply_round::<V, N, 2>(&mut state, &message);
    apply_round::<V, N, 3>(&mut state, &message);
    apply_round::<V, N, 4>(&mut state, &message);
    apply_round::<V, N, 5>(&mut state, &message);
    apply_round::<V, N, 6>(&mut state, &message);
    let mut words = [state[0][0]; 8];
    for (index, word) in words.iter_mut().enumerate() {
        *word = state[index / 4][index % 4].xor_rotate::<0>(state[index / 4 + 2][index % 4]);
    }
    words
}

/// Clears and sets bits of each digest's first byte, while that is one operation for all.
#[inline(always)]
fn change_first_bytes<V: Lanes<N>, const N: usize>(
    mut digests: [V; 8],
    cleared_bits: u8,
    set_bits: u8,
) -> [V; 8] {
    let mut words = digests[0].to_words();
    for word in &mut words {
        *word = *word & !u32::from(cleared_bits) | u32::from(set_bits);
    }
    digests[0] = V::from_words(words);
    digests
}

/// Hashes the inputs of `kernel`, `N` at a time. The last one fills the unused lanes.
#[inline(always)]
pub(super) fn run_kernel<V: Lanes<N>, const N: usize>(kernel: &mut impl Kernel) {
    let (input_count, mut digests) = (kernel.count_inputs(), [Hash::ZERO; N]);
    let mut start = 0;
    while start < input_count {
        let mut indexes = [0; N];
        for (lane, index) in indexes.iter_mut().enumerate() {
            *index = (start + lane).min(input_count - 1);
        }
        V::store_digests(kernel.hash_inputs::<V, N>(&indexes), &mut digests);
        for lane in 0..N {
            kernel.store_digest(indexes[lane], digests[lane]);
        }
        start += N;
    }
}

/// Inputs, and as many digests.
pub(super) struct Messages<'a>(pub(super) &'a [HashInput], pub(super) &'a mut [Hash]);

impl Kernel for Messages<'_> {
    #[inline(always)]
    fn count_inputs(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    fn hash_inputs<V: Lanes<N>, const N: usize>(&self, indexes: &[usize; N]) -> [V; 8] {
        let (mut blocks, mut lengths) = ([&[0; 64]; N], [0; N]);
        for lane in 0..N {
            let input = &self.0[indexes[lane]];
            (blocks[lane], lengths[lane]) = (&input.block, input.length);
        }
        compress_blocks(V::load_blocks(&blocks), lengths)
    }

    #[inline(always)]
    fn store_digest(&mut self, index: usize, digest: Hash) {
        self.1[index] = digest;
    }
}

pub(super) struct Pairs<B>(pub(super) B);

impl<B: PairBatch> Kernel for Pairs<B> {
    #[inline(always)]
    fn count_inputs(&self) -> usize {
        self.0.count_pairs()
    }

    #[inline(always)]
    fn hash_inputs<V: Lanes<N>, const N: usize>(&self, indexes: &[usize; N]) -> [V; 8] {
        let mut blocks = [&[0; 64]; N];
        for lane in 0..N {
            blocks[lane] = zerocopy::transmute_ref!(self.0.get_pair(indexes[lane]));
        }
        let digests = compress_blocks(V::load_blocks(&blocks), [64; N]);
        change_first_bytes(digests, B::CLEARED_BITS, 0)
    }

    #[inline(always)]
    fn store_digest(&mut self, index: usize, digest: Hash) {
        self.0.store_digest(index, digest);
    }
}

pub(super) struct Records<B>(pub(super) B);

impl<B: RecordBatch> Kernel for Records<B> {
    #[inline(always)]
    fn count_inputs(&self) -> usize {
        self.0.count_records()
    }

    #[inline(always)]
    fn hash_inputs<V: Lanes<N>, const N: usize>(&self, indexes: &[usize; N]) -> [V; 8] {
        let mut keys = [&Hash::ZERO; N];
        let (mut low_words, mut high_words, mut lengths) = ([0; N], [0; N], [0; N]);
        for lane in 0..N {
            let (key, value, length) = self.0.get_record(indexes[lane]);
            let value = u64::from_le_bytes(value);
            (keys[lane], lengths[lane]) = (key, length.into());
            (low_words[lane], high_words[lane]) = (value as u32, (value >> 32) as u32);
        }
        let mut message = [V::from_words([0; N]); 16];
        (message[0], message[1]) = (V::from_words(low_words), V::from_words(high_words));
        let value_digests = compress_blocks(message, lengths);
        message[..8].copy_from_slice(&V::load_digests(&keys));
        message[8..].copy_from_slice(&value_digests);
        change_first_bytes(compress_blocks(message, [64; N]), 0, B::SET_BITS)
    }

    #[inline(always)]
    fn store_digest(&mut self, index: usize, digest: Hash) {
        self.0.store_digest(index, digest);
    }
}

/// Plain arrays, which the compiler vectorizes for the target's baseline instruction set.
impl<const N: usize> Lanes<N> for [u32; N] {
    #[inline(always)]
    fn from_words(words: [u32; N]) -> Self {
        words
    }

    #[inline(always)]
    fn to_words(self) -> [u32; N] {
        self
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        from_fn(|lane| self[lane].wrapping_add(other[lane]))
    }

    #[inline(always)]
    fn xor_rotate<const BITS: i32>(self, other: Self) -> Self {
        from_fn(|lane| (self[lane] ^ other[lane]).rotate_right(BITS as u32))
    }

    #[inline(always)]
    fn load_blocks(blocks: &[&[u8; 64]; N]) -> [Self; 16] {
        from_fn(|word| from_fn(|lane| u32::from_le_bytes(blocks[lane].as_chunks().0[word])))
    }

    #[inline(always)]
    fn load_digests(digests: &[&Hash; N]) -> [Self; 8] {
        from_fn(|word| from_fn(|lane| u32::from_le_bytes(digests[lane].0.as_chunks().0[word])))
    }

    #[inline(always)]
    fn store_digests(words: [Self; 8], digests: &mut [Hash; N]) {
        for (lane, digest) in digests.iter_mut().enumerate() {
            for (bytes, word) in digest.0.as_chunks_mut().0.iter_mut().zip(&words) {
                *bytes = word[lane].to_le_bytes();
            }
        }
    }
}
