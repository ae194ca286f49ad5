//! Decoding of a batch, and its group and single tests.

use std::ops::Range;

use super::{
    base_point::add_base_multiples,
    decompression::decompress_points,
    digits::{DigitCodec, SCALAR_BITS},
    field::Field,
    multiscalar::{Terms, sum_groups},
    point::{Addend, Point, ProjectiveAddend},
    vector::{extract_words, gather_words},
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
pub(super) struct SimdBatch<'a, F: Field> {
    items: &'a [SignedMessage<'a>],
    weights: Vec<u128>,
    /// The SHA-512 challenges.
    digests: Vec<[u8; 64]>,
    /// Padded to a multiple of the lane count.
    terms: Terms<F>,
}

/// Returns `slice[lane]`, or the last entry for the padding lanes.
fn get_lane<T>(slice: &[T], lane: usize) -> &T {
    &slice[lane.min(slice.len() - 1)]
}

impl<'a, F: Field> SimdBatch<'a, F> {
    /// Decodes `items` and sets each verdict to whether its item decoded.
    #[inline(always)]
    pub(super) fn decode(
        items: &'a [SignedMessage<'a>],
        digests: Vec<[u8; 64]>,
        verdicts: &mut [bool],
    ) -> Self {
        let term_count = 2 * items.len().next_multiple_of(2 * F::LANE_COUNT);
        let mut batch = Self {
            items,
            weights: derive_weights(items, &digests),
            digests,
            terms: Terms {
                points: Vec::with_capacity(term_count),
                scalars: Vec::with_capacity(term_count),
            },
        };
        for (items, verdicts) in items
            .chunks(2 * F::LANE_COUNT)
            .zip(verdicts.chunks_mut(2 * F::LANE_COUNT))
        {
            batch.push_points(items, verdicts);
        }
        for (weight, is_decoded) in batch.weights.iter_mut().zip(verdicts) {
            *weight *= u128::from(*is_decoded);
        }
        for first in (0..items.len()).step_by(F::LANE_COUNT) {
            let (digests, weights) = (&batch.digests[first..], &batch.weights[first..]);
            let products =
                F::multiply_challenges(|lane| (get_lane(digests, lane), *get_lane(weights, lane)));
            for lane in 0..F::LANE_COUNT {
                let weight = *get_lane(weights, lane);
                let weight = [weight as u64, (weight >> 64) as u64, 0, 0];
                batch
                    .terms
                    .scalars
                    .extend([extract_words(&products, lane), weight]);
            }
        }
        batch
    }

    /// Decodes the points of up to two vectors of `items`: four interleaved square roots.
    #[inline(always)]
    fn push_points(&mut self, items: &[SignedMessage<'_>], verdicts: &mut [bool]) {
        let gather_keys = |first: usize| {
            gather_words(|lane| decode_words(get_lane(items, first + lane).public_key))
        };
        let gather_commitments = |first: usize| {
            gather_words(|lane| decode_words(get_lane(items, first + lane).get_commitment()))
        };
        let points = decompress_points::<F, 4>(&[
            gather_keys(0),
            gather_commitments(0),
            gather_keys(F::LANE_COUNT),
            gather_commitments(F::LANE_COUNT),
        ]);
        for (([key, commitment], items), verdicts) in points
            .as_chunks()
            .0
            .iter()
            .zip(items.chunks(F::LANE_COUNT))
            .zip(verdicts.chunks_mut(F::LANE_COUNT))
        {
            let valid_mask = key.valid_mask & commitment.valid_mask & !key.find_small_order_lanes();
            for (lane, item) in items.iter().enumerate() {
                verdicts[lane] = valid_mask >> lane & 1 == 1 && has_canonical_response(item);
            }
            let key_rows = Addend::from_affine(&key.x, &key.y).to_rows();
            let commitment_rows = Addend::from_affine(&commitment.x, &commitment.y).to_rows();
            for lane in 0..F::LANE_COUNT {
                self.terms
                    .points
                    .extend([key_rows[lane], commitment_rows[lane]]);
            }
        }
    }

    /// Tests that the weighted sum of `R + k A - s B` has small order, for each of `groups`.
    #[inline(always)]
    fn test_group_sums(&self, groups: &[Range<usize>]) -> Vec<bool> {
        let mut results = Vec::with_capacity(groups.len());
        for (groups, sum) in groups
            .chunks(F::LANE_COUNT)
            .zip(sum_groups(&self.terms, groups))
        {
            let responses = gather_words(|lane| {
                groups.get(lane).map_or([0; 4], |group| {
                    let sum =
                        sum_responses(&self.items[group.clone()], &self.weights[group.clone()]);
                    decode_words(sum.as_bytes())
                })
            });
            let valid_mask = add_base_multiples(sum, &responses, u8::MAX).find_small_order_lanes();
            results.extend((0..groups.len()).map(|lane| valid_mask >> lane & 1 == 1));
        }
        results
    }

    /// Returns the mask of the signatures from `first` on whose `R + k A - s B` has small order.
    #[inline(always)]
    fn test_lanes(&self, first: usize) -> u8 {
        let rows = &self.terms.points[2 * first..];
        let key = Addend::<F>::from_rows(|lane| &rows[2 * lane]);
        let commitment = Addend::from_rows(|lane| &rows[2 * lane + 1]);
        let mut multiples = [ProjectiveAddend::identity(); CODEC.get_max_magnitude()];
        let mut point = Point::identity();
        for multiple in &mut multiples {
            point.add_affine(&key, 0);
            *multiple = point.to_addend();
        }
        let challenges = F::multiply_challenges(|lane| (get_lane(&self.digests[first..], lane), 1));
        let challenges = CODEC.bias_lanes(&challenges);
        let mut sum = Point::identity();
        for window in (0..CODEC.count_windows(SCALAR_BITS)).rev() {
            let (magnitudes, negative_mask) = CODEC.get_digits(&challenges, window);
            let addend = ProjectiveAddend::select(&multiples, magnitudes);
            sum.multiply_by_power_of_two(WINDOW_BITS);
            sum.add_projective(&addend, negative_mask);
        }
        let responses =
            gather_words(|lane| decode_words(get_lane(&self.items[first..], lane).get_response()));
        sum.add_affine(&commitment, 0);
        add_base_multiples(sum, &responses, u8::MAX).find_small_order_lanes()
    }
}

impl<F: Field> Batch for SimdBatch<'_, F> {
    fn test_groups(&mut self, groups: &[Range<usize>]) -> Vec<bool> {
        F::call_with_features(
            #[inline(always)]
            || self.test_group_sums(groups),
        )
    }

    fn test_signatures(&self, range: Range<usize>, verdicts: &mut [bool]) {
        for (first, verdicts) in range
            .clone()
            .step_by(F::LANE_COUNT)
            .zip(verdicts[range].chunks_mut(F::LANE_COUNT))
        {
            let valid_mask = F::call_with_features(
                #[inline(always)]
                || self.test_lanes(first),
            );
            for (lane, verdict) in verdicts.iter_mut().enumerate() {
                *verdict &= valid_mask >> lane & 1 == 1;
            }
        }
    }
}
