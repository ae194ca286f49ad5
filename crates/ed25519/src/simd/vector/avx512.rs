//! Eight lanes in one AVX-512F register.

use std::arch::x86_64::*;

use super::{Vector, define_intrinsic_methods};
use crate::simd::call_with_target_features;

pub(crate) type Avx512Vector = __m512i;

impl Vector for Avx512Vector {
    define_intrinsic_methods! {
        fn splat(value: u64) = _mm512_set1_epi64(value as i64);
        fn add(self, other: Self) = _mm512_add_epi64(self, other);
        fn subtract(self, other: Self) = _mm512_sub_epi64(self, other);
        fn and(self, other: Self) = _mm512_and_si512(self, other);
        fn or(self, other: Self) = _mm512_or_si512(self, other);
        fn xor(self, other: Self) = _mm512_xor_si512(self, other);
        fn shift_left(self, bit_count: usize) = _mm512_sllv_epi64(self, Self::splat(bit_count as u64));
        fn shift_right(self, bit_count: usize) = _mm512_srlv_epi64(self, Self::splat(bit_count as u64));
        fn add_doubles(self, other: Self) = _mm512_castpd_si512(_mm512_add_pd(
            _mm512_castsi512_pd(self), _mm512_castsi512_pd(other)));
        fn subtract_doubles(self, other: Self) = _mm512_castpd_si512(_mm512_sub_pd(
            _mm512_castsi512_pd(self), _mm512_castsi512_pd(other)));
        fn multiply_doubles(self, other: Self) = _mm512_castpd_si512(_mm512_mul_pd(
            _mm512_castsi512_pd(self), _mm512_castsi512_pd(other)));
        fn multiply_add_doubles(self, factor: Self, addend: Self) = _mm512_castpd_si512(_mm512_fmadd_pd(
            _mm512_castsi512_pd(self), _mm512_castsi512_pd(factor), _mm512_castsi512_pd(addend)));
        fn blend(self, mask: u8, other: Self) = _mm512_mask_mov_epi64(self, mask, other);
    }

    #[inline(always)]
    fn copy_lane(&mut self, lane: usize, source: &Self) {
        // SAFETY: the pointer comes from a mutable reference to one aligned vector.
        unsafe { _mm512_mask_store_epi64(std::ptr::from_mut(self).cast(), 1 << lane, *source) }
    }

    #[inline(always)]
    fn find_equal_lanes(self, other: Self) -> u8 {
        // SAFETY: the callers have the target features; see the `simd` module.
        unsafe { _mm512_cmpeq_epi64_mask(self, other) }
    }

    #[inline(always)]
    fn transpose(rows: &mut [Self]) {
        let [mut pairs, mut quads] = [[rows[0]; 8]; 2];
        // SAFETY: the callers have the target features; see the `simd` module.
        unsafe {
            for index in [0, 2, 4, 6] {
                pairs[index] = _mm512_unpacklo_epi64(rows[index], rows[index + 1]);
                pairs[index + 1] = _mm512_unpackhi_epi64(rows[index], rows[index + 1]);
            }
            for index in [0, 1, 4, 5] {
                quads[index] = _mm512_shuffle_i64x2::<0x88>(pairs[index], pairs[index + 2]);
                quads[index + 2] = _mm512_shuffle_i64x2::<0xdd>(pairs[index], pairs[index + 2]);
            }
            for index in 0..4 {
                rows[index] = _mm512_shuffle_i64x2::<0x88>(quads[index], quads[index + 4]);
                rows[index + 4] = _mm512_shuffle_i64x2::<0xdd>(quads[index], quads[index + 4]);
            }
        }
    }

    #[inline(always)]
    fn call_with_features<T>(function: impl FnOnce() -> T) -> T {
        call_with_target_features!("avx512f", function)
    }
}
