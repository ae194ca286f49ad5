//! Montgomery arithmetic modulo the group order l, in five limbs of radix 2^52, with R = 2^260.

use std::arch::x86_64::*;

use super::ifma::{ZERO, splat};
use crate::simd::vector::{Avx512Vector as Vector, WORD_OFFSETS, convert_radix};

const LIMB_OFFSETS: [usize; 11] = [0, 52, 104, 156, 208, 260, 312, 364, 416, 468, 520];

const ORDER: [u64; 5] = [
    0x2_631a_5cf5_d3ed,
    0xd_ea2f_79cd_6581,
    0x14_def9,
    0x0,
    0x1000_0000_0000,
];
/// -1 / l modulo 2^52.
const ORDER_NEGATED_INVERSE: u64 = 0x5_1da3_1254_7e1b;
const R_SQUARED: [u64; 5] = [
    0x9_d265_e952_d13b,
    0xd_63c7_15be_a69f,
    0x5_be65_cb68_7604,
    0x3_dcee_c73d_217f,
    0x941_1b7c_309a,
];
const R_CUBED: [u64; 5] = [
    0x4_f516_a4e3_0429,
    0xd_71e6_3305_a553,
    0x5_b651_4d3c_593a,
    0x7_8065_dc6c_04ec,
    0xb7_7359_9cec,
];

/// Eight scalars in Montgomery form, each below 4l.
#[derive(Clone, Copy)]
pub(super) struct MontgomeryScalar([Vector; 5]);

/// Moves each limb's excess over 52 bits to the next limb.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn propagate_carries(limbs: &mut [Vector; 5]) {
    for index in 0..4 {
        limbs[index + 1] =
            _mm512_add_epi64(limbs[index + 1], _mm512_srli_epi64::<52>(limbs[index]));
        limbs[index] = _mm512_and_si512(limbs[index], splat((1 << 52) - 1));
    }
}

/// Returns `left * right / R` modulo l, below `l + left * right / R`.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn multiply_limbs(left: &[Vector], right: &[Vector; 5]) -> [Vector; 5] {
    let mut columns = [ZERO; 10];
    for row in 0..5 {
        add_product_row(&mut columns[row..], left[row], right);
        let quotient = _mm512_madd52lo_epu64(ZERO, columns[row], splat(ORDER_NEGATED_INVERSE));
        add_product_row(&mut columns[row..], quotient, &ORDER.map(splat));
        columns[row + 1] =
            _mm512_add_epi64(columns[row + 1], _mm512_srli_epi64::<52>(columns[row]));
    }
    let mut limbs = [columns[5], columns[6], columns[7], columns[8], columns[9]];
    propagate_carries(&mut limbs);
    limbs
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn add_product_row(columns: &mut [Vector], factor: Vector, limbs: &[Vector; 5]) {
    for index in 0..5 {
        columns[index] = _mm512_madd52lo_epu64(columns[index], factor, limbs[index]);
        columns[index + 1] = _mm512_madd52hi_epu64(columns[index + 1], factor, limbs[index]);
    }
}

impl MontgomeryScalar {
    /// Reduces 512-bit integers.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn from_wide_words(words: &[Vector; 8]) -> Self {
        let mut limbs = [ZERO; 10];
        convert_radix(words, &WORD_OFFSETS, &mut limbs, &LIMB_OFFSETS);
        let mut sum = multiply_limbs(&limbs[..5], &R_SQUARED.map(splat));
        let high = multiply_limbs(&limbs[5..], &R_CUBED.map(splat));
        for index in 0..5 {
            sum[index] = _mm512_add_epi64(sum[index], high[index]);
        }
        propagate_carries(&mut sum);
        Self(sum)
    }

    /// Multiplies by 128-bit integers. The result is below 2^253, but not always below l.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn multiply_to_words(&self, factor: [Vector; 2]) -> [Vector; 4] {
        let (mut limbs, mut words) = ([ZERO; 5], [ZERO; 4]);
        convert_radix(&factor, &WORD_OFFSETS, &mut limbs, &LIMB_OFFSETS);
        convert_radix(
            &multiply_limbs(&self.0, &limbs),
            &LIMB_OFFSETS,
            &mut words,
            &WORD_OFFSETS,
        );
        words
    }
}
