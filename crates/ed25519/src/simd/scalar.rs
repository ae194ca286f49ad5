//! Arithmetic modulo the group order on little-endian words. Results are not canonical.

use crate::weights::GROUP_ORDER;

/// 2^256, 2^320, 2^384 and 2^448 modulo the group order.
const WORD_WEIGHTS: [[u64; 4]; 4] = [
    [
        0xd6ec_3174_8d98_951d,
        0xc6ef_5bf4_737d_cf70,
        0xffff_ffff_ffff_fffe,
        0x0fff_ffff_ffff_ffff,
    ],
    [
        0x5812_631a_5cf5_d3ed,
        0x93b8_c838_d39a_5e06,
        0xb210_6215_d086_329a,
        0x0fff_ffff_ffff_fffe,
    ],
    [
        0x3982_2129_a02a_6271,
        0xb64a_7f43_5e4f_dd95,
        0x7ed9_ce5a_30a2_c131,
        0x0210_6215_d086_329a,
    ],
    [
        0x79da_f520_a00a_cb65,
        0xe24b_abbe_38d1_d7a9,
        0xb399_411b_7c30_9a3d,
        0x0ed9_ce5a_30a2_c131,
    ],
];

/// Adds `factor * scalar` to `sum`, which must stay below 2^320.
#[inline]
pub(super) fn add_product(sum: &mut [u64; 5], scalar: &[u64; 4], factor: u64) {
    let mut carry = 0;
    for index in 0..4 {
        (sum[index], carry) = scalar[index].carrying_mul_add(factor, sum[index], carry);
    }
    sum[4] += carry;
}

/// Returns a scalar below 2^253 + 2^125 that equals `value`, below 2^316, modulo the group order.
#[inline]
pub(super) fn reduce_scalar(value: &[u64; 5]) -> [u64; 4] {
    // The order is 2^252 + c, with c below 2^125, so 2^252 = -c.
    let quotient = value[3] >> 60 | value[4] << 4;
    let mut excess = [0; 5];
    add_product(
        &mut excess,
        &[GROUP_ORDER[0], GROUP_ORDER[1], 0, 0],
        quotient,
    );
    let mut words = [value[0], value[1], value[2], value[3] & (u64::MAX >> 4)];
    let (mut carry, mut borrow) = (false, false);
    for index in 0..4 {
        (words[index], carry) = words[index].carrying_add(GROUP_ORDER[index], carry);
        (words[index], borrow) = words[index].borrowing_sub(excess[index], borrow);
    }
    words
}

/// Reduces four to eight `words` as [`reduce_scalar`] does.
#[inline(always)]
fn reduce_words(words: &[u64]) -> [u64; 4] {
    let mut sum = [words[0], words[1], words[2], words[3], 0];
    for (&word, weight) in words[4..].iter().zip(&WORD_WEIGHTS) {
        add_product(&mut sum, weight, word);
    }
    // The sum is below 2^319.
    let top_word = std::mem::take(&mut sum[4]);
    add_product(&mut sum, &WORD_WEIGHTS[0], top_word);
    reduce_scalar(&sum)
}

/// Reduces a SHA-512 `digest`.
#[inline]
pub(super) fn reduce_digest(digest: &[u8; 64]) -> [u64; 4] {
    let chunks = digest.as_chunks().0;
    let words: [_; 8] = std::array::from_fn(|index| u64::from_le_bytes(chunks[index]));
    reduce_words(&words)
}

/// Returns the reduced product of `scalar` and `weight`.
#[inline]
pub(super) fn multiply_by_weight(scalar: &[u64; 4], weight: u128) -> [u64; 4] {
    let mut low = [0; 5];
    add_product(&mut low, scalar, weight as u64);
    let mut high = [low[1], low[2], low[3], low[4], 0];
    add_product(&mut high, scalar, (weight >> 64) as u64);
    reduce_words(&[low[0], high[0], high[1], high[2], high[3], high[4]])
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::Scalar;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn extreme_words_reduce_as_dalek_does() {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let mut draw_word = || [0, u64::MAX, u64::MAX, rng.random()][rng.random_range(0..4)];
        let assert_scalar = |words: [u64; 4], expected: Scalar| {
            assert!(words[3] <= 1 << 61);
            let bytes = words.map(u64::to_le_bytes).concat().try_into().unwrap();
            assert_eq!(Scalar::from_bytes_mod_order(bytes), expected);
        };
        for _ in 0..20_000 {
            let digest = [(); 8]
                .map(|()| draw_word().to_le_bytes())
                .concat()
                .try_into()
                .unwrap();
            let weight = u128::from(draw_word()) << 64 | u128::from(draw_word());
            let (challenge, expected) = (
                reduce_digest(&digest),
                Scalar::from_bytes_mod_order_wide(&digest),
            );
            assert_scalar(challenge, expected);
            assert_scalar(
                multiply_by_weight(&challenge, weight),
                expected * Scalar::from(weight),
            );
        }
    }
}
