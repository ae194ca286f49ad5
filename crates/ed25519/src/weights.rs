//! The weights of the random linear combination.

use curve25519_dalek::Scalar;

use crate::SignedMessage;

/// Two bits below 128, so that signed digits need no extra window.
pub(crate) const WEIGHT_BITS: u32 = 126;

/// The order of the base point, as little-endian words.
pub(crate) const GROUP_ORDER: [u64; 4] = [0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0, 1 << 60];

/// The coefficients of a group's equations.
#[derive(Clone, Copy)]
pub(crate) enum Weighting {
    /// Each signature's weight.
    Plain,
    /// Each signature's weight times its offset in the group. If exactly one signature is invalid,
    /// this sum is the plain sum times that offset.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    ByOffset,
}

impl Weighting {
    #[inline]
    pub(crate) fn get_factor(self, offset: usize) -> u64 {
        match self {
            Self::Plain => 1,
            Self::ByOffset => offset as u64,
        }
    }
}

/// Returns `weight * factor` as little-endian words.
#[inline]
pub(crate) fn split_weight(weight: u128, factor: u64) -> [u64; 3] {
    let (low, carry) = (weight as u64).carrying_mul(factor, 0);
    let (middle, high) = ((weight >> 64) as u64).carrying_mul(factor, carry);
    [low, middle, high]
}

/// Decodes 32 little-endian bytes.
#[inline]
pub(crate) fn decode_words(bytes: &[u8; 32]) -> [u64; 4] {
    let chunks = bytes.as_chunks().0;
    std::array::from_fn(|index| u64::from_le_bytes(chunks[index]))
}

/// Returns whether the signature's scalar is below the group order.
pub(crate) fn has_canonical_response(item: &SignedMessage<'_>) -> bool {
    decode_words(item.get_response())
        .iter()
        .rev()
        .lt(GROUP_ORDER.iter().rev())
}

/// Derives one weight for each item. `digests` are the SHA-512 challenges, which bind the public
/// key, commitment and message, so no input can be chosen after the weights are known.
pub(crate) fn derive_weights(items: &[SignedMessage<'_>], digests: &[[u8; 64]]) -> Vec<u128> {
    let responses: Vec<_> = items.iter().map(|item| *item.get_response()).collect();
    let mut bytes = vec![[0; 16]; items.len()];
    blake3::Hasher::new_derive_key("kiroa/ed25519/batch-weights/v1")
        .update(digests.as_flattened())
        .update(responses.as_flattened())
        .finalize_xof()
        .fill(bytes.as_flattened_mut());
    bytes
        .into_iter()
        .map(|bytes| u128::from_le_bytes(bytes) >> (128 - WEIGHT_BITS))
        .collect()
}

/// Returns the sum of coefficient times response, modulo the group order.
pub(crate) fn sum_responses(
    items: &[SignedMessage<'_>],
    weights: &[u128],
    weighting: Weighting,
) -> Scalar {
    let mut columns = [0u128; 8];
    for (position, (item, weight)) in items.iter().zip(weights).enumerate() {
        let coefficient = split_weight(*weight, weighting.get_factor(position));
        let response = decode_words(item.get_response());
        for (index, word) in response.iter().enumerate() {
            for (offset, part) in coefficient.iter().enumerate() {
                let product = u128::from(*word) * u128::from(*part);
                columns[index + offset] += u128::from(product as u64);
                columns[index + offset + 1] += product >> 64;
            }
        }
    }
    let (mut bytes, mut carry) = ([0; 64], 0);
    for (chunk, column) in bytes.as_chunks_mut().0.iter_mut().zip(columns) {
        carry += column;
        *chunk = (carry as u64).to_le_bytes();
        carry >>= 64;
    }
    Scalar::from_bytes_mod_order_wide(&bytes)
}
