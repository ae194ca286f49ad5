//! Field arithmetic on AVX-512 IFMA, in five limbs of radix 2^51.
//!
//! IFMA reads only the low 52 bits of a limb. The limbs of a product are below 2^59, and one carry
//! pass brings a sum of products below 2^51 + 2^18.

use std::{arch::x86_64::*, sync::OnceLock};

use super::Field;
use crate::simd::{
    base_point::BaseTable,
    call_with_target_features,
    vector::{Avx512Vector, Vector as _},
};

type Vector = Avx512Vector;
type Limbs = [Vector; 5];

const ZERO: Vector = splat(0);

const fn splat(value: u64) -> Vector {
    // SAFETY: both types are 64 bytes of plain integers.
    unsafe { std::mem::transmute([value; 8]) }
}

#[derive(Clone, Copy)]
pub(crate) struct IfmaField;

impl Field for IfmaField {
    type Vector = Vector;
    type Limbs = Limbs;
    type AddendRow = [Vector; 2];

    const LIMB_OFFSETS: &[usize] = &[0, 51, 102, 153, 204, 255];
    const HAS_SHORT_PRODUCTS: bool = true;

    #[inline(always)]
    fn call_with_features<T>(function: impl FnOnce() -> T) -> T {
        call_with_target_features!("avx512ifma,avx512dq", function)
    }

    fn get_base_table() -> &'static OnceLock<BaseTable<Self>> {
        static TABLE: OnceLock<BaseTable<IfmaField>> = OnceLock::new();
        &TABLE
    }

    #[inline(always)]
    fn from_digits(digits: &Limbs) -> Limbs {
        *digits
    }

    #[inline(always)]
    fn to_digits(limbs: &Limbs) -> Limbs {
        *limbs
    }

    #[inline(always)]
    fn add(left: &Limbs, right: &Limbs) -> Limbs {
        let mut limbs = *left;
        for index in 0..5 {
            limbs[index] = left[index].add(right[index]);
        }
        limbs
    }

    /// Adds 2^10 * p, which exceeds a sum of three products in every limb.
    #[inline(always)]
    fn subtract(left: &Limbs, right: &Limbs) -> Limbs {
        let mut limbs = *left;
        for index in 0..5 {
            let bias = splat(Self::get_modulus_digit(index) << 10);
            limbs[index] = left[index].add(bias).subtract(right[index]);
        }
        limbs
    }

    /// Moves each limb's excess, at most 13 bits, to the next limb.
    #[inline(always)]
    fn reduce(unreduced: &Limbs) -> Limbs {
        let mut limbs = [ZERO; 5];
        for index in 0..5 {
            let low = unreduced[index].truncate_bits(51);
            let carry = unreduced[(index + 4) % 5].shift_right(51);
            limbs[index] = if index == 0 {
                // SAFETY: the callers have the target features; see the `simd` module.
                unsafe { _mm512_madd52lo_epu64(low, carry, splat(19)) }
            } else {
                low.add(carry)
            };
        }
        limbs
    }

    #[inline(always)]
    fn multiply(left: &Limbs, right: &Limbs) -> Limbs {
        // SAFETY: the callers have the target features; see the `simd` module.
        unsafe { multiply_limbs(left, right) }
    }

    #[inline(always)]
    fn square(limbs: &Limbs) -> Limbs {
        // SAFETY: the callers have the target features; see the `simd` module.
        unsafe { square_limbs(limbs) }
    }
}

/// The high half of a limb product has weight 2^52, twice that of the next column.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn multiply_limbs(limbs: &Limbs, other: &Limbs) -> Limbs {
    let mut columns = [ZERO; 10];
    for left in 0..5 {
        for right in 0..5 {
            let column = &mut columns[left + right + 1];
            *column = _mm512_madd52hi_epu64(*column, limbs[left], other[right]);
        }
    }
    double_columns(&mut columns);
    for left in 0..5 {
        for right in 0..5 {
            let column = &mut columns[left + right];
            *column = _mm512_madd52lo_epu64(*column, limbs[left], other[right]);
        }
    }
    fold_columns(columns)
}

/// Accumulates the terms with factor 4, doubles, adds those with factor 2, doubles, adds the rest.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn square_limbs(limbs: &Limbs) -> Limbs {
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
    let mut columns = [ZERO; 10];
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
fn fold_columns(columns: [Vector; 10]) -> Limbs {
    let mut limbs = [ZERO; 5];
    for index in 0..5 {
        limbs[index] = _mm512_add_epi64(
            columns[index],
            _mm512_mullo_epi64(columns[index + 5], splat(19)),
        );
    }
    limbs
}
