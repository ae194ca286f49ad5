//! Each representation against big integers, on the operands that come closest to its bounds.

use num_bigint::BigInt;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{
    Backend,
    simd::vector::{extract_words, gather_words},
};

/// Elements and their expected values.
type Operand<F> = (Element<F>, [BigInt; 8]);

/// Draws digits that are extreme as unsigned or as signed limbs. In half of the lanes all are equal.
fn draw_term<F: Field>(rng: &mut ChaCha8Rng, lane_kinds: [u8; 8]) -> Operand<F> {
    let values = lane_kinds.map(|lane_kind| {
        let draw_digit = |index| {
            let half = 1u64 << (F::get_limb_bits(index) - 1);
            let kind = if lane_kind < 6 {
                lane_kind
            } else {
                rng.random_range(0..6)
            };
            let digit = match kind {
                0 => 0,
                1 => F::get_modulus_digit(index),
                2 => 2 * half - 1,
                3 => half - rng.random_range(1..1024),
                4 => half + rng.random_range(0..1024),
                _ => rng.random_range(0..2 * half),
            };
            BigInt::from(digit) << F::LIMB_OFFSETS[index]
        };
        (0..F::Limbs::LENGTH).map(draw_digit).sum()
    });
    let words = gather_words(|lane| convert_to_words(&values[lane]));
    (Element::from_words(&words), values)
}

fn draw_sum_of_four_terms<F: Field>(rng: &mut ChaCha8Rng) -> Operand<F> {
    let lane_kinds = std::array::from_fn(|_| rng.random_range(0..12));
    let (first, mut values) = draw_term::<F>(rng, lane_kinds);
    let (mut sum, is_difference) = (first.widen(), rng.random_bool(0.25));
    for _ in 1..4 {
        let (term, term_values) = draw_term::<F>(rng, lane_kinds);
        sum = if is_difference {
            sum.subtract(&term.widen())
        } else {
            sum.add(&term.widen())
        };
        for (value, term_value) in values.iter_mut().zip(term_values) {
            *value += if is_difference {
                -term_value
            } else {
                term_value
            };
        }
    }
    (sum.reduce(), values)
}

fn convert_to_words(value: &BigInt) -> [u64; 4] {
    std::array::from_fn(|index| value.iter_u64_digits().nth(index).unwrap_or(0))
}

fn assert_values<F: Field>(actual: Unreduced<F>, get_expected: impl Fn(usize) -> BigInt) {
    let modulus = (BigInt::from(1) << 255) - 19;
    let (words, zero_mask) = (actual.reduce().to_words(), actual.find_zero_lanes());
    for lane in 0..F::LANE_COUNT {
        let expected = convert_to_words(&((get_expected(lane) % &modulus + &modulus) % &modulus));
        assert_eq!(extract_words(&words, lane), expected);
        assert_eq!(zero_mask >> lane & 1 == 1, expected == [0; 4]);
    }
}

fn check_field<F: Field>(backend_name: &str) {
    if backend_name.parse::<Backend>().is_err() {
        return;
    }
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    for _ in 0..3000 {
        let (left, left_values) = draw_sum_of_four_terms::<F>(&mut rng);
        let (right, right_values) = draw_sum_of_four_terms::<F>(&mut rng);
        let (product, square) = (left.multiply(&right), left.square());
        assert_values(left.widen(), |lane| left_values[lane].clone());
        assert_values(product, |lane| &left_values[lane] * &right_values[lane]);
        assert_values(square, |lane| left_values[lane].pow(2));
        let mixed = product
            .add(&product)
            .add(&square)
            .subtract(&product)
            .reduce();
        assert_values(mixed.square(), |lane| {
            (&left_values[lane] * (&left_values[lane] + &right_values[lane])).pow(2)
        });
    }
}

#[test]
fn operands_at_the_limb_bounds_multiply_exactly() {
    check_field::<IfmaField>("avx512-ifma");
    check_field::<Avx512Field>("avx512");
    check_field::<Avx2Field>("avx2");
}
