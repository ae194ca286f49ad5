//! AVX-512 and AVX2 lanes. The vector types are private, and only the two functions that follow a
//! feature check instantiate them, which is what makes their intrinsics sound.

use std::arch::x86_64::*;

use zerocopy::transmute;

use super::compress::{Kernel, Lanes, run_kernel};
use crate::Hash;

/// Runs `kernel` and returns true, unless the processor lacks AVX-512.
pub(super) fn try_run_avx512(kernel: &mut impl Kernel) -> bool {
    #[target_feature(enable = "avx512f")]
    fn run(kernel: &mut impl Kernel) {
        run_kernel::<Avx512, 16>(kernel);
    }
    let is_supported = is_x86_feature_detected!("avx512f");
    if is_supported {
        // SAFETY: the processor supports AVX-512F.
        unsafe { run(kernel) };
    }
    is_supported
}

/// Runs `kernel` and returns true, unless the processor lacks AVX2.
pub(super) fn try_run_avx2(kernel: &mut impl Kernel) -> bool {
    #[target_feature(enable = "avx2")]
    fn run(kernel: &mut impl Kernel) {
        run_kernel::<Avx2, 8>(kernel);
    }
    let is_supported = is_x86_feature_detected!("avx2");
    if is_supported {
        // SAFETY: the processor supports AVX2.
        unsafe { run(kernel) };
    }
    is_supported
}

/// Transposes the 4 x 4 words in each 128-bit part of four vectors.
macro_rules! transpose_words {
    ($rows:expr, $low_32:ident, $high_32:ident, $low_64:ident, $high_64:ident) => {{
        let [a, b, c, d] = $rows;
        let (ab_low, ab_high) = ($low_32(a, b), $high_32(a, b));
        let (cd_low, cd_high) = ($low_32(c, d), $high_32(c, d));
        [
            $low_64(ab_low, cd_low),
            $high_64(ab_low, cd_low),
            $low_64(ab_high, cd_high),
            $high_64(ab_high, cd_high),
        ]
    }};
}

#[derive(Clone, Copy)]
struct Avx512(__m512i);

impl Avx512 {
    #[inline(always)]
    fn transpose_words(rows: [__m512i; 4]) -> [__m512i; 4] {
        // SAFETY: see the module comment.
        unsafe {
            transpose_words!(
                rows,
                _mm512_unpacklo_epi32,
                _mm512_unpackhi_epi32,
                _mm512_unpacklo_epi64,
                _mm512_unpackhi_epi64
            )
        }
    }

    /// Returns the even and the odd 128-bit parts of `first` followed by `second`.
    #[inline(always)]
    fn separate_parts(first: __m512i, second: __m512i) -> (__m512i, __m512i) {
        // SAFETY: see the module comment.
        unsafe {
            (
                _mm512_shuffle_i32x4::<0x88>(first, second),
                _mm512_shuffle_i32x4::<0xdd>(first, second),
            )
        }
    }
}

impl Lanes<16> for Avx512 {
    #[inline(always)]
    fn from_words(words: [u32; 16]) -> Self {
        Self(transmute!(words))
    }

    #[inline(always)]
    fn to_words(self) -> [u32; 16] {
        transmute!(self.0)
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        // SAFETY: see the module comment.
        Self(unsafe { _mm512_add_epi32(self.0, other.0) })
    }

    #[inline(always)]
    fn xor_rotate<const BITS: i32>(self, other: Self) -> Self {
        // SAFETY: see the module comment.
        Self(unsafe { _mm512_ror_epi32::<BITS>(_mm512_xor_si512(self.0, other.0)) })
    }

    #[inline(always)]
    fn load_blocks(blocks: &[&[u8; 64]; 16]) -> [Self; 16] {
        let mut words = [Self::from_words([0; 16]); 16];
        let mut groups = [[words[0].0; 4]; 4];
        for (group, &[a, b, c, d]) in groups.iter_mut().zip(blocks.as_chunks().0) {
            *group = Self::transpose_words([
                transmute!(*a),
                transmute!(*b),
                transmute!(*c),
                transmute!(*d),
            ]);
        }
        for word in 0..4 {
            let (low_even, low_odd) = Self::separate_parts(groups[0][word], groups[1][word]);
            let (high_even, high_odd) = Self::separate_parts(groups[2][word], groups[3][word]);
            (words[word].0, words[word + 8].0) = Self::separate_parts(low_even, high_even);
            (words[word + 4].0, words[word + 12].0) = Self::separate_parts(low_odd, high_odd);
        }
        words
    }

    #[inline(always)]
    fn load_digests(digests: &[&Hash; 16]) -> [Self; 8] {
        let mut words = [Self::from_words([0; 16]); 8];
        let mut groups = [[words[0].0; 4]; 2];
        for (half, group) in groups.iter_mut().enumerate() {
            for (row, vector) in group.iter_mut().enumerate() {
                let [low, high]: [__m256i; 2] = [
                    transmute!(*digests[8 * half + row]),
                    transmute!(*digests[8 * half + row + 4]),
                ];
                // SAFETY: see the module comment.
                *vector = unsafe { _mm512_inserti64x4::<1>(_mm512_castsi256_si512(low), high) };
            }
            *group = Self::transpose_words(*group);
        }
        for word in 0..4 {
            (words[word].0, words[word + 4].0) =
                Self::separate_parts(groups[0][word], groups[1][word]);
        }
        words
    }

    #[inline(always)]
    fn store_digests(words: [Self; 8], digests: &mut [Hash; 16]) {
        let [a, b, c, d, e, f, g, h] = words;
        let low = Self::transpose_words([a.0, b.0, c.0, d.0]);
        let high = Self::transpose_words([e.0, f.0, g.0, h.0]);
        let indexes: [__m512i; 2] =
            transmute!([[0u64, 1, 8, 9, 2, 3, 10, 11], [4, 5, 12, 13, 6, 7, 14, 15]]);
        for lane in 0..4 {
            for (half, &index) in indexes.iter().enumerate() {
                // SAFETY: see the module comment.
                let pair = unsafe { _mm512_permutex2var_epi64(low[lane], index, high[lane]) };
                let [first, second]: [Hash; 2] = transmute!(pair);
                (digests[lane + 8 * half], digests[lane + 8 * half + 4]) = (first, second);
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Avx2(__m256i);

impl Avx2 {
    /// Transposes 8 x 8 words.
    #[inline(always)]
    fn transpose(mut rows: [Self; 8]) -> [Self; 8] {
        let mut groups = [[rows[0].0; 4]; 2];
        // SAFETY: see the module comment.
        unsafe {
            for (group, [a, b, c, d]) in groups.iter_mut().zip(rows.as_chunks().0) {
                *group = transpose_words!(
                    [a.0, b.0, c.0, d.0],
                    _mm256_unpacklo_epi32,
                    _mm256_unpackhi_epi32,
                    _mm256_unpacklo_epi64,
                    _mm256_unpackhi_epi64
                );
            }
            for word in 0..4 {
                rows[word].0 = _mm256_permute2x128_si256::<0x20>(groups[0][word], groups[1][word]);
                rows[word + 4].0 =
                    _mm256_permute2x128_si256::<0x31>(groups[0][word], groups[1][word]);
            }
        }
        rows
    }
}

impl Lanes<8> for Avx2 {
    #[inline(always)]
    fn from_words(words: [u32; 8]) -> Self {
        Self(transmute!(words))
    }

    #[inline(always)]
    fn to_words(self) -> [u32; 8] {
        transmute!(self.0)
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        // SAFETY: see the module comment.
        Self(unsafe { _mm256_add_epi32(self.0, other.0) })
    }

    #[inline(always)]
    fn xor_rotate<const BITS: i32>(self, other: Self) -> Self {
        // SAFETY: see the module comment.
        Self(unsafe {
            let value = _mm256_xor_si256(self.0, other.0);
            let low = _mm256_srli_epi32::<BITS>(value);
            _mm256_or_si256(low, _mm256_sllv_epi32(value, _mm256_set1_epi32(32 - BITS)))
        })
    }

    #[inline(always)]
    fn load_blocks(blocks: &[&[u8; 64]; 8]) -> [Self; 16] {
        let mut words = [Self::from_words([0; 8]); 16];
        for (lane, block) in blocks.iter().enumerate() {
            let [low, high]: [__m256i; 2] = transmute!(**block);
            (words[lane].0, words[lane + 8].0) = (low, high);
        }
        for half in words.as_chunks_mut().0 {
            *half = Self::transpose(*half);
        }
        words
    }

    #[inline(always)]
    fn load_digests(digests: &[&Hash; 8]) -> [Self; 8] {
        let mut rows = [Self::from_words([0; 8]); 8];
        for (row, &&digest) in rows.iter_mut().zip(digests) {
            row.0 = transmute!(digest);
        }
        Self::transpose(rows)
    }

    #[inline(always)]
    fn store_digests(words: [Self; 8], digests: &mut [Hash; 8]) {
        for (digest, row) in digests.iter_mut().zip(Self::transpose(words)) {
            *digest = transmute!(row.0);
        }
    }
}
