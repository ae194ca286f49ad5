//! Point decoding by the ZIP-215 rules: y may be p or above, and x = 0 may carry a sign bit.

use std::arch::x86_64::*;

use super::{
    field::{Element, raise_to_root_exponent},
    lanes::{Vector, splat},
};

/// Eight decoded points. The lanes outside `valid_mask` hold arbitrary field elements.
#[derive(Clone, Copy)]
pub(super) struct DecodedPoint {
    pub(super) x: Element,
    pub(super) y: Element,
    pub(super) valid_mask: u8,
}

impl DecodedPoint {
    /// Returns the mask of the lanes of order 1 or 2 (x = 0), 4 (y = 0) or 8 (x^2 + y^2 = 0).
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn find_small_order_lanes(&self) -> u8 {
        let norm = self.x.square().add(&self.y.square()).reduce();
        self.x
            .multiply(&self.y)
            .reduce()
            .multiply(&norm)
            .find_zero_lanes()
    }
}

/// Solves x^2 = u / v, with u = y^2 - 1 and v = d y^2 + 1, by the candidate u (u v)^((p - 5) / 8).
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn decompress_points<const COUNT: usize>(
    encodings: &[[Vector; 4]; COUNT],
) -> [DecodedPoint; COUNT] {
    let mut points = [DecodedPoint {
        x: Element::ZERO,
        y: Element::ZERO,
        valid_mask: 0,
    }; COUNT];
    let [mut numerators, mut denominators, mut products] = [[Element::ZERO; COUNT]; 3];
    for index in 0..COUNT {
        points[index].y = Element::from_words(&encodings[index]);
        let y_squared = points[index].y.square();
        numerators[index] = y_squared.subtract(&Element::ONE.widen()).reduce();
        denominators[index] = y_squared
            .reduce()
            .multiply(&Element::D)
            .add(&Element::ONE.widen())
            .reduce();
        products[index] = numerators[index].multiply(&denominators[index]).reduce();
    }
    let powers = raise_to_root_exponent(&products);
    for index in 0..COUNT {
        let numerator = numerators[index].widen();
        let candidate = numerators[index].multiply(&powers[index]).reduce();
        let check = candidate.square().reduce().multiply(&denominators[index]);
        let root_mask = check.subtract(&numerator).find_zero_lanes();
        let negated_root_mask = check.add(&numerator).find_zero_lanes();
        let x = candidate.blend(
            !root_mask,
            &candidate.multiply(&Element::SQRT_MINUS_ONE).reduce(),
        );
        let sign_mask = _mm512_test_epi64_mask(encodings[index][3], splat(1 << 63));
        points[index].x = x.blend(x.find_odd_lanes() ^ sign_mask, &x.negate());
        points[index].valid_mask = root_mask | negated_root_mask;
    }
    points
}
