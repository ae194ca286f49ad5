//! Arithmetic modulo p = 2^255 - 19, in five limbs of radix 2^51.
//!
//! IFMA reads only the low 52 bits of a limb. Products and sums therefore stay [`Unreduced`], and
//! one carry pass yields the [`Element`] that the next multiplication takes.

use std::arch::x86_64::*;

use super::lanes::{Vector, ZERO, convert_radix, splat};

const LIMB_MASK: u64 = (1 << 51) - 1;

/// Eight field elements whose limbs are below 2^51 + 2^18.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(super) struct Element(pub(super) [Vector; 5]);

/// Eight field elements with 64-bit limbs. The limbs of a product are below 2^59.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(super) struct Unreduced(pub(super) [Vector; 5]);

impl Element {
    pub(super) const ZERO: Self = Self::from_limbs([0; 5]);
    pub(super) const ONE: Self = Self::from_limbs([1, 0, 0, 0, 0]);
    /// The curve constant d = -121665 / 121666.
    pub(super) const D: Self = Self::from_limbs([
        0x3_4dca_1359_78a3,
        0x1_a828_3b15_6ebd,
        0x5_e7a2_6001_c029,
        0x7_39c6_63a0_3cbb,
        0x5_2036_cee2_b6ff,
    ]);
    pub(super) const TWO_D: Self = Self::from_limbs([
        0x6_9b94_26b2_f159,
        0x3_5050_762a_dd7a,
        0x3_cf44_c003_8052,
        0x6_738c_c740_7977,
        0x2_406d_9dc5_6dff,
    ]);
    pub(super) const SQRT_MINUS_ONE: Self = Self::from_limbs([
        0x6_1b27_4a0e_a0b0,
        0xd5a5_fc8f_189d,
        0x7_ef5e_9cbd_0c60,
        0x7_8595_a680_4c9e,
        0x2_b832_4804_fc1d,
    ]);

    const fn from_limbs(limbs: [u64; 5]) -> Self {
        Self([
            splat(limbs[0]),
            splat(limbs[1]),
            splat(limbs[2]),
            splat(limbs[3]),
            splat(limbs[4]),
        ])
    }

    /// Decodes the low 255 bits of four words; values from p on are accepted.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn from_words(words: &[Vector; 4]) -> Self {
        Self(convert_radix(words, 64, 51))
    }

    #[inline(always)]
    pub(super) const fn widen(self) -> Unreduced {
        Unreduced(self.0)
    }

    /// The high half of a limb product has weight 2^52, twice that of the next column.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn multiply(&self, other: &Self) -> Unreduced {
        let mut columns = [ZERO; 10];
        for left in 0..5 {
            for right in 0..5 {
                let column = &mut columns[left + right + 1];
                *column = _mm512_madd52hi_epu64(*column, self.0[left], other.0[right]);
            }
        }
        double_columns(&mut columns);
        for left in 0..5 {
            for right in 0..5 {
                let column = &mut columns[left + right];
                *column = _mm512_madd52lo_epu64(*column, self.0[left], other.0[right]);
            }
        }
        fold_columns(columns)
    }

    /// Accumulates the terms with factor 4, doubles, adds those with factor 2, doubles, adds the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn square(&self) -> Unreduced {
        const CROSS_TERMS: [(usize, usize); 10] = [
            (0, 4),
            (1, 4),
            (2, 4),
            (3, 4),
            (0, 3),
            (1, 3),
            (2, 3),
            (0, 2),
            (1, 2),
            (0, 1),
        ];
        let (limbs, mut columns) = (self.0, [ZERO; 10]);
        for (left, right) in CROSS_TERMS {
            let column = &mut columns[left + right + 1];
            *column = _mm512_madd52hi_epu64(*column, limbs[left], limbs[right]);
        }
        double_columns(&mut columns);
        for (left, right) in CROSS_TERMS {
            let column = &mut columns[left + right];
            *column = _mm512_madd52lo_epu64(*column, limbs[left], limbs[right]);
        }
        for index in 0..5 {
            let column = &mut columns[2 * index + 1];
            *column = _mm512_madd52hi_epu64(*column, limbs[index], limbs[index]);
        }
        double_columns(&mut columns);
        for index in 0..5 {
            let column = &mut columns[2 * index];
            *column = _mm512_madd52lo_epu64(*column, limbs[index], limbs[index]);
        }
        fold_columns(columns)
    }

    /// Returns `other` in the lanes of `mask`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn blend(&self, mask: u8, other: &Self) -> Self {
        let mut limbs = self.0;
        for index in 0..5 {
            limbs[index] = _mm512_mask_mov_epi64(limbs[index], mask, other.0[index]);
        }
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn negate(&self) -> Self {
        Self::ZERO.widen().subtract(&self.widen()).reduce()
    }

    /// Returns the canonical value, below p, as four words.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn to_words(self) -> [Vector; 4] {
        // The value is below 2p, and it is at least p exactly if adding 19 carries into bit 255.
        let mut quotient = splat(19);
        for limb in self.0 {
            quotient = _mm512_srli_epi64::<51>(_mm512_add_epi64(limb, quotient));
        }
        let (mut limbs, mut carry) = (self.0, _mm512_mullo_epi64(quotient, splat(19)));
        for limb in &mut limbs {
            let sum = _mm512_add_epi64(*limb, carry);
            (*limb, carry) = (
                _mm512_and_si512(sum, splat(LIMB_MASK)),
                _mm512_srli_epi64::<51>(sum),
            );
        }
        convert_radix(&limbs, 51, 64)
    }

    /// Returns the mask of the lanes whose canonical value is odd.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn find_odd_lanes(&self) -> u8 {
        _mm512_test_epi64_mask(self.to_words()[0], splat(1))
    }

    /// Returns the inverse, or 0 for 0.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn invert(&self) -> Self {
        // p - 2 = 8 * (p - 5) / 8 + 3
        let cube = self.square().reduce().multiply(self).reduce();
        square_and_multiply(&raise_to_root_exponent(&[*self]), 3, &[cube])[0]
    }
}

impl Unreduced {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for index in 0..5 {
            limbs[index] = _mm512_add_epi64(limbs[index], other.0[index]);
        }
        Self(limbs)
    }

    /// Adds 2^10 * p and subtracts `other`, which must be a sum of at most three products.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn subtract(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for index in 0..5 {
            let bias = splat((LIMB_MASK - if index == 0 { 18 } else { 0 }) << 10);
            limbs[index] = _mm512_sub_epi64(_mm512_add_epi64(limbs[index], bias), other.0[index]);
        }
        Self(limbs)
    }

    /// Moves each limb's excess, at most 13 bits, to the next limb.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn reduce(&self) -> Element {
        let mut limbs = [ZERO; 5];
        for index in 0..5 {
            let low = _mm512_and_si512(self.0[index], splat(LIMB_MASK));
            let carry = _mm512_srli_epi64::<51>(self.0[(index + 4) % 5]);
            limbs[index] = if index == 0 {
                _mm512_madd52lo_epu64(low, carry, splat(19))
            } else {
                _mm512_add_epi64(low, carry)
            };
        }
        Element(limbs)
    }

    /// Returns the mask of the lanes that are 0 modulo p.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn find_zero_lanes(&self) -> u8 {
        let mut mask = u8::MAX;
        for word in self.reduce().to_words() {
            mask &= _mm512_testn_epi64_mask(word, word);
        }
        mask
    }
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn double_columns(columns: &mut [Vector; 10]) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

/// Applies 2^255 = 19 to the upper five columns.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn fold_columns(columns: [Vector; 10]) -> Unreduced {
    let mut limbs = [ZERO; 5];
    for index in 0..5 {
        limbs[index] = _mm512_add_epi64(
            columns[index],
            _mm512_mullo_epi64(columns[index + 5], splat(19)),
        );
    }
    Unreduced(limbs)
}

/// Returns `bases[index]^(2^square_count) * factors[index]`. The independent chains are interleaved
/// because one alone is bound by latency.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn square_and_multiply<const COUNT: usize>(
    bases: &[Element; COUNT],
    square_count: u32,
    factors: &[Element; COUNT],
) -> [Element; COUNT] {
    let mut powers = *bases;
    for _ in 0..square_count {
        for power in &mut powers {
            *power = power.square().reduce();
        }
    }
    for index in 0..COUNT {
        powers[index] = powers[index].multiply(&factors[index]).reduce();
    }
    powers
}

/// Raises each of `bases` to (p - 5) / 8 = 2^252 - 3.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn raise_to_root_exponent<const COUNT: usize>(
    bases: &[Element; COUNT],
) -> [Element; COUNT] {
    // `ones_N` has the exponent 2^N - 1.
    let ones_2 = square_and_multiply(bases, 1, bases);
    let ones_4 = square_and_multiply(&ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply(&ones_4, 1, bases);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply(&ones_10, 10, &ones_10);
    let ones_40 = square_and_multiply(&ones_20, 20, &ones_20);
    let ones_50 = square_and_multiply(&ones_40, 10, &ones_10);
    let ones_100 = square_and_multiply(&ones_50, 50, &ones_50);
    let ones_200 = square_and_multiply(&ones_100, 100, &ones_100);
    let ones_250 = square_and_multiply(&ones_200, 50, &ones_50);
    square_and_multiply(&ones_250, 2, bases)
}
