//! Point addition and doubling on edwards25519, by the complete formulas of Hisil, Wong, Carter
//! and Dawson (2008).

use std::arch::x86_64::*;

use super::{
    field::{Element, Unreduced},
    lanes::{Vector, ZERO, splat, transpose},
};

/// Eight points in extended coordinates. Each coordinate is at most a product.
#[derive(Clone, Copy)]
pub(super) struct Point {
    pub(super) x: Unreduced,
    pub(super) y: Unreduced,
    pub(super) z: Unreduced,
    pub(super) t: Unreduced,
}

/// Eight affine points, prepared as addends: y + x, y - x and 2dxy.
#[derive(Clone, Copy)]
pub(super) struct Addend {
    sum: Element,
    difference: Element,
    product: Element,
}

/// Eight projective points, prepared as addends.
#[derive(Clone, Copy)]
pub(super) struct ProjectiveAddend {
    numerators: Addend,
    z: Element,
}

/// The 15 limbs of one lane of an [`Addend`], in two cache lines.
pub(super) type AddendRow = [Vector; 2];

impl Addend {
    pub(super) const IDENTITY: Self = Self {
        sum: Element::ONE,
        difference: Element::ONE,
        product: Element::ZERO,
    };

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn from_coordinates(x: &Unreduced, y: &Unreduced, t: &Unreduced) -> Self {
        Self {
            sum: y.add(x).reduce(),
            difference: y.subtract(x).reduce(),
            product: t.reduce().multiply(&Element::TWO_D).reduce(),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn from_affine(x: &Element, y: &Element) -> Self {
        Self::from_coordinates(&x.widen(), &y.widen(), &x.multiply(y))
    }

    /// Builds each lane from its row.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn from_rows(rows: [&AddendRow; 8]) -> Self {
        let (mut first, mut second) = ([ZERO; 8], [ZERO; 8]);
        for lane in 0..8 {
            [first[lane], second[lane]] = *rows[lane];
        }
        let (first, second) = (transpose(first), transpose(second));
        Self {
            sum: Element([first[0], first[1], first[2], first[3], first[4]]),
            difference: Element([first[5], first[6], first[7], second[0], second[1]]),
            product: Element([second[2], second[3], second[4], second[5], second[6]]),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn to_rows(self) -> [AddendRow; 8] {
        let limbs = [self.sum.0, self.difference.0, self.product.0];
        let get_limb = |index: usize| *limbs.as_flattened().get(index).unwrap_or(&ZERO);
        let first = transpose(std::array::from_fn(get_limb));
        let second = transpose(std::array::from_fn(|index| get_limb(index + 8)));
        std::array::from_fn(|lane| [first[lane], second[lane]])
    }
}

impl ProjectiveAddend {
    pub(super) const IDENTITY: Self = Self {
        numerators: Addend::IDENTITY,
        z: Element::ONE,
    };

    /// Returns `multiples[magnitude - 1]` in each lane, or the identity for magnitude 0.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn select(multiples: &[Self], magnitudes: Vector) -> Self {
        let mut selected = Self::IDENTITY;
        for (index, multiple) in multiples.iter().enumerate() {
            let mask = _mm512_cmpeq_epi64_mask(magnitudes, splat(index as u64 + 1));
            let (old, new) = (&selected.numerators, &multiple.numerators);
            selected = Self {
                numerators: Addend {
                    sum: old.sum.blend(mask, &new.sum),
                    difference: old.difference.blend(mask, &new.difference),
                    product: old.product.blend(mask, &new.product),
                },
                z: selected.z.blend(mask, &multiple.z),
            };
        }
        selected
    }
}

impl Point {
    pub(super) const IDENTITY: Self = Self {
        x: Element::ZERO.widen(),
        y: Element::ONE.widen(),
        z: Element::ONE.widen(),
        t: Element::ZERO.widen(),
    };

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn to_addend(self) -> ProjectiveAddend {
        ProjectiveAddend {
            numerators: Addend::from_coordinates(&self.x, &self.y, &self.t),
            z: self.z.reduce(),
        }
    }

    /// Adds `other` in place. `self.z` must hold the product of the two points' z coordinates.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_numerators(&mut self, other: &Addend, negative_mask: u8) {
        let sums = self
            .y
            .add(&self.x)
            .reduce()
            .multiply(&other.sum.blend(negative_mask, &other.difference));
        let differences = self
            .y
            .subtract(&self.x)
            .reduce()
            .multiply(&other.difference.blend(negative_mask, &other.sum));
        let products = self.t.reduce().multiply(&other.product);
        let doubled_z = self.z.add(&self.z);
        let (e, h) = (
            sums.subtract(&differences).reduce(),
            sums.add(&differences).reduce(),
        );
        let (plus, minus) = (
            doubled_z.add(&products).reduce(),
            doubled_z.subtract(&products).reduce(),
        );
        let (f, g) = (
            minus.blend(negative_mask, &plus),
            plus.blend(negative_mask, &minus),
        );
        *self = Self {
            t: e.multiply(&h),
            x: e.multiply(&f),
            y: g.multiply(&h),
            z: f.multiply(&g),
        }
    }

    /// Adds `other`, or subtracts it in the lanes of `negative_mask`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn add_affine(&mut self, other: &Addend, negative_mask: u8) {
        self.add_numerators(other, negative_mask);
    }

    /// Adds `other`, or subtracts it in the lanes of `negative_mask`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn add_projective(&mut self, other: &ProjectiveAddend, negative_mask: u8) {
        self.z = self.z.reduce().multiply(&other.z);
        self.add_numerators(&other.numerators, negative_mask);
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn add(&mut self, other: &Self) {
        self.add_projective(&other.to_addend(), 0);
    }

    /// Multiplies by 2^`exponent`. Only the last doubling computes t, which doubling does not read.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn multiply_by_power_of_two(&mut self, exponent: u32) {
        for remaining_count in (0..exponent).rev() {
            let (xx, yy) = (self.x.reduce().square(), self.y.reduce().square());
            let (sum_squared, zz) = (
                self.x.add(&self.y).reduce().square(),
                self.z.reduce().square(),
            );
            let (g, h) = (yy.subtract(&xx).reduce(), yy.add(&xx).reduce());
            let (e, f) = (
                sum_squared.subtract(&yy.add(&xx)).reduce(),
                zz.add(&zz).add(&xx).subtract(&yy).reduce(),
            );
            (self.y, self.x, self.z) = (g.multiply(&h), e.multiply(&f), f.multiply(&g));
            if remaining_count == 0 {
                self.t = e.multiply(&h);
            }
        }
    }

    /// Returns the mask of the lanes whose order divides the cofactor 8.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn find_small_order_lanes(mut self) -> u8 {
        // Only the points of order 1 and 2 have x = 0.
        self.multiply_by_power_of_two(2);
        self.x.find_zero_lanes()
    }

    /// Overwrites the lanes of `mask` with those of `source`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn copy_lanes(&mut self, mask: u8, source: &Self) {
        for (target, source) in [
            (&mut self.x, &source.x),
            (&mut self.y, &source.y),
            (&mut self.z, &source.z),
            (&mut self.t, &source.t),
        ] {
            for index in 0..5 {
                // SAFETY: the pointer comes from a mutable reference to one aligned vector.
                unsafe {
                    _mm512_mask_store_epi64(
                        (&raw mut target.0[index]).cast(),
                        mask,
                        source.0[index],
                    )
                };
            }
        }
    }

    /// Returns the point whose lane `index` is lane `lane_indexes[index] % 8` of `self`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(super) fn permute_lanes(&self, lane_indexes: Vector) -> Self {
        let mut point = *self;
        for coordinate in [&mut point.x, &mut point.y, &mut point.z, &mut point.t] {
            for limb in &mut coordinate.0 {
                *limb = _mm512_permutexvar_epi64(lane_indexes, *limb);
            }
        }
        point
    }
}

/// Returns the affine x and y of each of `points`, with one inversion in all.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub(super) fn normalize_points(points: &[Point]) -> Vec<(Element, Element)> {
    let mut coordinates = Vec::with_capacity(points.len());
    let mut product = Element::ONE;
    for point in points {
        coordinates.push((product, point.z.reduce()));
        product = product.multiply(&point.z.reduce()).reduce();
    }
    let mut inverse = product.invert();
    for (point, entry) in points.iter().zip(&mut coordinates).rev() {
        let (prefix_product, z) = *entry;
        let z_inverse = inverse.multiply(&prefix_product).reduce();
        inverse = inverse.multiply(&z).reduce();
        *entry = (
            point.x.reduce().multiply(&z_inverse).reduce(),
            point.y.reduce().multiply(&z_inverse).reduce(),
        );
    }
    coordinates
}
