//! Four lanes in one AVX2 register.

use std::arch::x86_64::*;

use super::{Vector, define_intrinsic_methods};
use crate::simd::call_with_target_features;

pub(crate) type Avx2Vector = __m256i;

impl Vector for Avx2Vector {
    define_intrinsic_methods! {
        fn splat(value: u64) = _mm256_set1_epi64x(value as i64);
        fn add(self, other: Self) = _mm256_add_epi64(self, other);
        fn subtract(self, other: Self) = _mm256_sub_epi64(self, other);
        fn and(self, other: Self) = _mm256_and_si256(self, other);
        fn or(self, other: Self) = _mm256_or_si256(self, other);
        fn xor(self, other: Self) = _mm256_xor_si256(self, other);
        fn shift_left(self, bit_count: usize) = _mm256_sllv_epi64(self, Self::splat(bit_count as u64));
        fn shift_right(self, bit_count: usize) = _mm256_srlv_epi64(self, Self::splat(bit_count as u64));
        fn add_doubles(self, other: Self) = _mm256_castpd_si256(_mm256_add_pd(
            _mm256_castsi256_pd(self), _mm256_castsi256_pd(other)));
        fn subtract_doubles(self, other: Self) = _mm256_castpd_si256(_mm256_sub_pd(
            _mm256_castsi256_pd(self), _mm256_castsi256_pd(other)));
        fn multiply_doubles(self, other: Self) = _mm256_castpd_si256(_mm256_mul_pd(
            _mm256_castsi256_pd(self), _mm256_castsi256_pd(other)));
        fn multiply_add_doubles(self, factor: Self, addend: Self) = _mm256_castpd_si256(_mm256_fmadd_pd(
            _mm256_castsi256_pd(self), _mm256_castsi256_pd(factor), _mm256_castsi256_pd(addend)));
    }

    #[inline(always)]
    fn blend(self, mask: u8, other: Self) -> Self {
        // SAFETY: the callers have the target features; see the `simd` module.
        unsafe {
            // Moves bit `lane` of `mask` to the sign bit of lane `lane`.
            let signs =
                _mm256_sllv_epi64(Self::splat(mask.into()), _mm256_setr_epi64x(63, 62, 61, 60));
            _mm256_castpd_si256(_mm256_blendv_pd(
                _mm256_castsi256_pd(self),
                _mm256_castsi256_pd(other),
                _mm256_castsi256_pd(signs),
            ))
        }
    }

    #[inline(always)]
    fn find_equal_lanes(self, other: Self) -> u8 {
        // SAFETY: the callers have the target features; see the `simd` module.
        unsafe { _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(self, other))) as u8 }
    }

    #[inline(always)]
    fn transpose(rows: &mut [Self]) {
        // SAFETY: the callers have the target features; see the `simd` module.
        unsafe {
            let low_even = _mm256_permute2x128_si256::<0x20>(rows[0], rows[2]);
            let low_odd = _mm256_permute2x128_si256::<0x20>(rows[1], rows[3]);
            let high_even = _mm256_permute2x128_si256::<0x31>(rows[0], rows[2]);
            let high_odd = _mm256_permute2x128_si256::<0x31>(rows[1], rows[3]);
            rows[0] = _mm256_unpacklo_epi64(low_even, low_odd);
            rows[1] = _mm256_unpackhi_epi64(low_even, low_odd);
            rows[2] = _mm256_unpacklo_epi64(high_even, high_odd);
            rows[3] = _mm256_unpackhi_epi64(high_even, high_odd);
        }
    }

    #[inline(always)]
    fn call_with_features<T>(function: impl FnOnce() -> T) -> T {
        call_with_target_features!("avx2,fma", function)
    }
}
