//! The terms of a group's multiscalar multiplication.

use std::ops::Range;

use crate::weights::{GROUP_ORDER, Weighting, split_weight};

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

/// Adds `factor * scalar` to `sum`, which must stay below 2^320.
#[inline]
fn add_product(sum: &mut [u64; 5], scalar: &[u64; 4], factor: u64) {
    let mut carry = 0;
    for index in 0..4 {
        (sum[index], carry) = scalar[index].carrying_mul_add(factor, sum[index], carry);
    }
    sum[4] += carry;
}

/// Returns a scalar below 2^253 + 2^125 that equals `value`, below 2^316, modulo the group order.
#[inline]
fn reduce_scalar(value: &[u64; 5]) -> [u64; 4] {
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
