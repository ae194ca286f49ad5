//! The terms of a group's multiscalar multiplication.

use std::ops::Range;

use super::scalar::{add_product, reduce_scalar};
use crate::weights::{Weighting, split_weight};

/// A point, as an index of the batch's rows, and its scalar.
#[derive(Clone, Copy)]
pub(super) struct Term<Scalar = [u64; 4]> {
    pub(super) point: u16,
    pub(super) scalar: Scalar,
}

/// The terms of one group. No point occurs twice.
pub(super) struct GroupTerms {
    /// One for each distinct public key, with a full scalar.
    pub(super) keys: Vec<Term>,
    /// One for each signature, with a weight.
    pub(super) commitments: Vec<Term>,
}

/// The scalars of a batch. The rows of its points hold the distinct keys, then the commitments.
pub(super) struct BatchScalars {
    pub(super) key_count: usize,
    /// For each signature, the index of its public key.
    pub(super) key_indexes: Vec<u16>,
    pub(super) weights: Vec<u128>,
    /// For each signature, its weight times its challenge.
    pub(super) products: Vec<[u64; 4]>,
}

impl BatchScalars {
    /// Returns the terms of `group`. The signatures of one public key share a term.
    pub(super) fn collect_terms(&self, group: Range<usize>, weighting: Weighting) -> GroupTerms {
        let mut positions = vec![u16::MAX; self.key_count];
        let mut sums: Vec<Term<[u64; 5]>> = Vec::with_capacity(group.len());
        let mut commitments = Vec::with_capacity(group.len());
        for (offset, index) in group.enumerate() {
            let (point, factor) = (self.key_indexes[index], weighting.get_factor(offset));
            let position = &mut positions[usize::from(point)];
            if *position == u16::MAX {
                *position = sums.len() as u16;
                sums.push(Term {
                    point,
                    scalar: [0; 5],
                });
            }
            add_product(
                &mut sums[usize::from(*position)].scalar,
                &self.products[index],
                factor,
            );
            let [low, middle, high] = split_weight(self.weights[index], factor);
            commitments.push(Term {
                point: (self.key_count + index) as u16,
                scalar: [low, middle, high, 0],
            });
        }
        let keys = sums.iter().map(|sum| Term {
            point: sum.point,
            scalar: reduce_scalar(&sum.scalar),
        });
        GroupTerms {
            keys: keys.collect(),
            commitments,
        }
    }
}
