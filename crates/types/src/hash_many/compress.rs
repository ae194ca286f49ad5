//! The BLAKE3 compression function over any vector of 32-bit lanes.

use std::array::from_fn;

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

/// An input of one block.
pub(super) trait Message {
    /// Returns the zero-padded block and the input's length.
    fn get_block(&self) -> (&[u8; 64], u32);
}

/// A vector of `N` words.
pub(super) trait Lanes<const N: usize>: Copy {
    fn from_words(words: [u32; N]) -> Self;
    fn add(self, other: Self) -> Self;
    /// Computes `(self ^ other).rotate_right(BITS)`.
    fn xor_rotate<const BITS: i32>(self, other: Self) -> Self;
    /// Transposes `blocks`, so that vector `i` holds word `i` of each.
    fn load_blocks(blocks: &[&[u8; 64]; N]) -> [Self; 16];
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

/// Hashes 1 to `N` messages; the last one fills the unused lanes.
#[inline(always)]
fn hash_batch<V: Lanes<N>, M: Message, const N: usize>(messages: &[M], digests: &mut [Hash; N]) {
    let (mut blocks, mut lengths) = ([&[0; 64]; N], [0; N]);
    for lane in 0..N {
        (blocks[lane], lengths[lane]) = messages[lane.min(messages.len() - 1)].get_block();
    }
    let message = V::load_blocks(&blocks);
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
    V::store_digests(words, digests);
}

/// Hashes `messages` into `digests`, which has the same length, `N` at a time.
#[inline(always)]
pub(super) fn hash_with_lanes<V: Lanes<N>, M: Message, const N: usize>(
    messages: &[M],
    digests: &mut [Hash],
) {
    let (batches, last_messages) = messages.as_chunks::<N>();
    let (outputs, last_digests) = digests.as_chunks_mut::<N>();
    for (batch, output) in batches.iter().zip(outputs) {
        hash_batch::<V, M, N>(batch, output);
    }
    if !last_messages.is_empty() {
        let mut output = [Hash::ZERO; N];
        hash_batch::<V, M, N>(last_messages, &mut output);
        last_digests.copy_from_slice(&output[..last_messages.len()]);
    }
}

/// Plain arrays, which the compiler vectorizes for the target's baseline instruction set.
impl<const N: usize> Lanes<N> for [u32; N] {
    #[inline(always)]
    fn from_words(words: [u32; N]) -> Self {
        words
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
    fn store_digests(words: [Self; 8], digests: &mut [Hash; N]) {
        for (lane, digest) in digests.iter_mut().enumerate() {
            for (bytes, word) in digest.0.as_chunks_mut().0.iter_mut().zip(&words) {
                *bytes = word[lane].to_le_bytes();
            }
        }
    }
}
