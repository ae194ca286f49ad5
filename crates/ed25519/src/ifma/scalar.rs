//! Montgomery arithmetic modulo the group order l, in five limbs of radix 2^52, with R = 2^260.

use std::arch::x86_64::*;

use super::lanes::{Vector, ZERO, convert_radix, splat};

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
        let limbs: [Vector; 10] = convert_radix(words, 64, 52);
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
        let factor = convert_radix(&[factor[0], factor[1], ZERO, ZERO], 64, 52);
        convert_radix(&multiply_limbs(&self.0, &factor), 52, 64)
    }
}

/// An upper bound on the bit length of a reduced scalar.
pub(super) const SCALAR_BITS: u32 = 253;

/// Reads scalars as signed digits from -2^(window_bits - 1) to 2^(window_bits - 1) - 1.
///
/// Adding 2^(window_bits - 1) at every window makes the digits independent of each other.
#[derive(Clone, Copy)]
pub(super) struct DigitCodec {
    window_bits: u32,
    bias: [u64; 5],
}

/// A scalar plus the bias of a [`DigitCodec`], in little-endian bytes.
pub(super) type BiasedScalar = [u8; 40];

impl DigitCodec {
    /// `window_bits` is 2 to 9.
    pub(super) const fn new(window_bits: u32) -> Self {
        let (mut bias, mut bit) = ([0; 5], window_bits as usize - 1);
        while bit < 320 {
            bias[bit / 64] |= 1 << (bit % 64);
            bit += window_bits as usize;
        }
        Self { window_bits, bias }
    }

    /// Returns the number of digits of a scalar below 2^`scalar_bits`.
    pub(super) const fn count_windows(&self, scalar_bits: u32) -> usize {
        (scalar_bits + 2).div_ceil(self.window_bits) as usize
    }

    /// Returns the largest magnitude of a digit.
    pub(super) const fn get_max_magnitude(&self) -> usize {
        1 << (self.window_bits - 1)
    }

    #[inline]
    pub(super) fn add_bias(&self, words: &[u64; 4]) -> BiasedScalar {
        let (mut bytes, mut carry) = ([0; 40], false);
        for (index, chunk) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            let sum;
            (sum, carry) = self.bias[index].carrying_add(*words.get(index).unwrap_or(&0), carry);
            *chunk = sum.to_le_bytes();
        }
        bytes
    }

    #[inline]
    pub(super) fn get_digit(&self, scalar: &BiasedScalar, window: usize) -> i32 {
        let bit = window * self.window_bits as usize;
        let byte = bit / 8 % 32;
        let bits = i32::from(u16::from_le_bytes([scalar[byte], scalar[byte + 1]])) >> (bit % 8);
        (bits & ((1 << self.window_bits) - 1)) - self.get_max_magnitude() as i32
    }

    /// Returns the digit magnitudes of eight scalars, and the mask of the negative digits.
    #[inline]
    pub(super) fn get_digits(&self, scalars: &[BiasedScalar; 8], window: usize) -> ([u64; 8], u8) {
        let (mut magnitudes, mut negative_mask) = ([0; 8], 0);
        for lane in 0..8 {
            let digit = self.get_digit(&scalars[lane], window);
            magnitudes[lane] = digit.unsigned_abs().into();
            negative_mask |= u8::from(digit < 0) << lane;
        }
        (magnitudes, negative_mask)
    }
}
