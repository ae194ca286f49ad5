//! Decoding of a batch, and its group and single tests.

use std::ops::Range;

use super::{
    base_point::add_base_multiples,
    decompression::decompress_points,
    lanes::{ZERO, extract_words, from_array, gather_words, splat},
    multiscalar::{Terms, sum_groups},
    point::{Addend, Point, ProjectiveAddend},
    scalar::{DigitCodec, MontgomeryScalar, SCALAR_BITS},
    sha512::hash_messages,
};
use crate::{
    SignedMessage,
    search::Batch,
    weights::{decode_words, derive_weights, has_canonical_response, sum_responses},
};

/// The window width of the single test.
const WINDOW_BITS: u32 = 4;
const CODEC: DigitCodec = DigitCodec::new(WINDOW_BITS);

/// A decoded batch. Its existence implies that the CPU has the target features.
pub(crate) struct IfmaBatch<'a> {
    items: &'a [SignedMessage<'a>],
    weights: Vec<u128>,
    /// One entry for each eight signatures.
    challenges: Vec<MontgomeryScalar>,
    /// Padded to a multiple of eight signatures.
    terms: Terms,
}

/// Returns `slice[lane]`, or the last entry for the padding lanes.
fn get_lane<T>(slice: &[T], lane: usize) -> &T {
    &slice[lane.min(slice.len() - 1)]
}

impl<'a> IfmaBatch<'a> {
    /// Decodes `items` and sets each verdict to whether its item decoded.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub(crate) fn decode(items: &'a [SignedMessage<'a>], verdicts: &mut [bool]) -> Self {
        let digests = hash_messages(
            &items
                .iter()
                .map(SignedMessage::get_challenge_input)
                .collect::<Vec<_>>(),
        );
        let term_count = 2 * items.len().next_multiple_of(16);
        let mut batch = Self {
            items,
            weights: derive_weights(items, &digests),
            challenges: Vec::with_capacity(items.len().div_ceil(8)),
            terms: Terms {
                points: Vec::with_capacity(term_count),
                scalars: Vec::with_capacity(term_count),
            },
        };
        for (items, verdicts) in items.chunks(16).zip(verdicts.chunks_mut(16)) {
            batch.push_points(items, verdicts);
        }
        for (weight, is_decoded) in batch.weights.iter_mut().zip(verdicts) {
            *weight *= u128::from(*is_decoded);
        }
        for (digests, weights) in digests.chunks(8).zip(batch.weights.chunks(8)) {
            let challenge = MontgomeryScalar::from_wide_words(&gather_words(|lane| {
                let words = get_lane(digests, lane).as_chunks().0;
                std::array::from_fn(|index| u64::from_le_bytes(words[index]))
            }));
            let split_weight = |lane| {
                [
                    *get_lane(weights, lane) as u64,
                    (get_lane(weights, lane) >> 64) as u64,
                ]
            };
            let products = challenge.multiply_to_words(gather_words(split_weight));
            for lane in 0..8 {
                let [low, high] = split_weight(lane);
                batch
                    .terms
                    .scalars
                    .extend([extract_words(&products, lane), [low, high, 0, 0]]);
            }
            batch.challenges.push(challenge);
        }
        batch
    }

    /// Decodes the points of up to 16 `items`: four interleaved square roots.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn push_points(&mut self, items: &[SignedMessage<'_>], verdicts: &mut [bool]) {
        let gather_keys = |first: usize| {
            gather_words(|lane| decode_words(get_lane(items, first + lane).public_key))
        };
        let gather_commitments = |first: usize| {
            gather_words(|lane| decode_words(get_lane(items, first + lane).get_commitment()))
        };
        let points = decompress_points(&[
            gather_keys(0),
            gather_commitments(0),
            gather_keys(8),
            gather_commitments(8),
        ]);
        for (([key, commitment], items), verdicts) in points
            .as_chunks()
            .0
            .iter()
            .zip(items.chunks(8))
            .zip(verdicts.chunks_mut(8))
        {
            let valid_mask = key.valid_mask & commitment.valid_mask & !key.find_small_order_lanes();
            for (lane, item) in items.iter().enumerate() {
                verdicts[lane] = valid_mask >> lane & 1 == 1 && has_canonical_response(item);
            }
            let key_rows = Addend::from_affine(&key.x, &key.y).to_rows();
            let commitment_rows = Addend::from_affine(&commitment.x, &commitment.y).to_rows();
            for lane in 0..8 {
                self.terms
                    .points
                    .extend([key_rows[lane], commitment_rows[lane]]);
            }
        }
    }

    /// Tests that the weighted sum of `R + k A - s B` has small order, for each of `groups`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn test_group_sums(&self, groups: &[Range<usize>]) -> Vec<bool> {
        let mut results = Vec::with_capacity(groups.len());
        for (groups, sum) in groups.chunks(8).zip(sum_groups(&self.terms, groups)) {
            let mut responses = [[0; 4]; 8];
            for (response, group) in responses.iter_mut().zip(groups) {
                *response = decode_words(
                    sum_responses(&self.items[group.clone()], &self.weights[group.clone()])
                        .as_bytes(),
                );
            }
            let valid_mask = add_base_multiples(sum, &responses, u8::MAX).find_small_order_lanes();
            results.extend((0..groups.len()).map(|lane| valid_mask >> lane & 1 == 1));
        }
        results
    }

    /// Returns the mask of the eight signatures from `first` on whose `R + k A - s B` has small order.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn test_lanes(&self, first: usize) -> u8 {
        let rows = &self.terms.points[2 * first..][..16];
        let key = Addend::from_rows(std::array::from_fn(|lane| &rows[2 * lane]));
        let commitment = Addend::from_rows(std::array::from_fn(|lane| &rows[2 * lane + 1]));
        let mut multiples = [ProjectiveAddend::IDENTITY; CODEC.get_max_magnitude()];
        let mut point = Point::IDENTITY;
        for multiple in &mut multiples {
            point.add_affine(&key, 0);
            *multiple = point.to_addend();
        }
        let words = self.challenges[first / 8].multiply_to_words([splat(1), ZERO]);
        let challenges = std::array::from_fn(|lane| CODEC.add_bias(&extract_words(&words, lane)));
        let mut sum = Point::IDENTITY;
        for window in (0..CODEC.count_windows(SCALAR_BITS)).rev() {
            let (magnitudes, negative_mask) = CODEC.get_digits(&challenges, window);
            let addend = ProjectiveAddend::select(&multiples, from_array(magnitudes));
            sum.multiply_by_power_of_two(WINDOW_BITS);
            sum.add_projective(&addend, negative_mask);
        }
        let responses = std::array::from_fn(|lane| {
            decode_words(get_lane(&self.items[first..], lane).get_response())
        });
        sum.add_affine(&commitment, 0);
        add_base_multiples(sum, &responses, u8::MAX).find_small_order_lanes()
    }
}

impl Batch for IfmaBatch<'_> {
    fn test_groups(&mut self, groups: &[Range<usize>]) -> Vec<bool> {
        // SAFETY: `decode`, the only constructor, requires the target features.
        unsafe { self.test_group_sums(groups) }
    }

    fn test_signatures(&self, range: Range<usize>, verdicts: &mut [bool]) {
        for (first, verdicts) in range.clone().step_by(8).zip(verdicts[range].chunks_mut(8)) {
            // SAFETY: `decode`, the only constructor, requires the target features.
            let valid_mask = unsafe { self.test_lanes(first) };
            for (lane, verdict) in verdicts.iter_mut().enumerate() {
                *verdict &= valid_mask >> lane & 1 == 1;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Backend, derive_test_keys, sign_messages, verifier::MAX_BATCH_SIZE};

    /// The search hides a group that fails wrongly, so the verdict tests cannot detect one.
    #[test]
    fn exactly_the_group_with_the_invalid_signature_fails() {
        if Backend::detect() == Backend::PORTABLE {
            return;
        }
        let seeds: Vec<_> = (0..MAX_BATCH_SIZE)
            .map(|index| blake3::hash(&index.to_le_bytes()).into())
            .collect();
        let keys = derive_test_keys(&seeds);
        let message: [&[u8]; 2] = [b"valid", b""];
        let signatures = sign_messages(&keys.iter().map(|key| (key, message)).collect::<Vec<_>>());
        let mut items: Vec<_> = keys
            .iter()
            .zip(&signatures)
            .map(|(key, signature)| SignedMessage {
                public_key: key.public_key(),
                signature,
                message,
            })
            .collect();
        items[MAX_BATCH_SIZE - 1].message[1] = b"invalid";
        // An item that does not decode must not affect its group.
        items[3].public_key = &[0; 32];
        // SAFETY: the detected backend implies the target features.
        let mut batch = unsafe { IfmaBatch::decode(&items, &mut [false; MAX_BATCH_SIZE]) };
        for group_size in [8, 24, 56, 152, 320, 680, 2040] {
            let mut groups: Vec<_> = (0..MAX_BATCH_SIZE)
                .step_by(group_size)
                .map(|start| start..MAX_BATCH_SIZE.min(start + group_size))
                .collect();
            let results = batch.test_groups(&groups);
            assert_eq!(
                results.iter().position(|is_valid| !is_valid),
                Some(groups.len() - 1)
            );
            groups.pop();
            assert!(!batch.test_groups(&groups).contains(&false));
        }
    }
}
