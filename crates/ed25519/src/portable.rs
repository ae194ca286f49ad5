//! The backend for every CPU, on `curve25519-dalek`.

use std::ops::Range;

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, edwards::CompressedEdwardsY,
    traits::VartimeMultiscalarMul,
};
use sha2::{Digest, Sha512};

use crate::{
    SignedMessage,
    kernel::Kernel,
    search::{Batch, GroupVerdict},
    weights::{Weighting, derive_weights, has_canonical_response, sum_responses},
};

pub(crate) struct PortableKernel;

impl Kernel for PortableKernel {
    fn decode_batch<'a>(
        &self,
        items: &'a [SignedMessage<'a>],
        verdicts: &mut [bool],
    ) -> Box<dyn Batch + 'a> {
        Box::new(PortableBatch::decode(items, verdicts))
    }

    fn hash_messages(&self, inputs: &[[&[u8]; 4]]) -> Vec<[u8; 64]> {
        inputs.iter().map(hash_message).collect()
    }

    fn encode_base_multiples(&self, scalars: &[Scalar]) -> Vec<[u8; 32]> {
        let encode = |scalar| EdwardsPoint::mul_base(scalar).compress().0;
        scalars.iter().map(encode).collect()
    }
}

fn hash_message(parts: &[&[u8]; 4]) -> [u8; 64] {
    parts
        .iter()
        .fold(Sha512::new(), Digest::chain_update)
        .finalize()
        .into()
}

struct Equation {
    public_key: EdwardsPoint,
    commitment: EdwardsPoint,
    challenge: Scalar,
}

impl Equation {
    fn decode(item: &SignedMessage<'_>, digest: &[u8; 64]) -> Option<Self> {
        has_canonical_response(item).then_some(())?;
        Some(Self {
            public_key: CompressedEdwardsY(*item.public_key)
                .decompress()
                .filter(|point| !point.is_small_order())?,
            commitment: CompressedEdwardsY(*item.get_commitment()).decompress()?,
            challenge: Scalar::from_bytes_mod_order_wide(digest),
        })
    }
}

struct PortableBatch<'a> {
    items: &'a [SignedMessage<'a>],
    equations: Vec<Option<Equation>>,
    weights: Vec<u128>,
}

impl<'a> PortableBatch<'a> {
    /// Decodes `items` and sets each verdict to whether its item decoded.
    fn decode(items: &'a [SignedMessage<'a>], verdicts: &mut [bool]) -> Self {
        let digests: Vec<_> = items
            .iter()
            .map(|item| hash_message(&item.get_challenge_input()))
            .collect();
        let equations: Vec<_> = items
            .iter()
            .zip(&digests)
            .map(|(item, digest)| Equation::decode(item, digest))
            .collect();
        let mut weights = derive_weights(items, &digests);
        for (index, equation) in equations.iter().enumerate() {
            verdicts[index] = equation.is_some();
            weights[index] *= u128::from(verdicts[index]);
        }
        Self {
            items,
            equations,
            weights,
        }
    }

    fn test_group(&self, group: Range<usize>) -> bool {
        let weights = &self.weights[group.clone()];
        let mut scalars = vec![-sum_responses(
            &self.items[group.clone()],
            weights,
            Weighting::Plain,
        )];
        let mut points = vec![ED25519_BASEPOINT_POINT];
        for (equation, weight) in self.equations[group].iter().zip(weights) {
            if let Some(equation) = equation {
                let weight = Scalar::from(*weight);
                scalars.extend([weight, weight * equation.challenge]);
                points.extend([equation.commitment, equation.public_key]);
            }
        }
        EdwardsPoint::vartime_multiscalar_mul(scalars, points).is_small_order()
    }
}

impl Batch for PortableBatch<'_> {
    fn test_groups(&mut self, groups: &[Range<usize>]) -> Vec<GroupVerdict> {
        groups
            .iter()
            .map(|group| {
                if self.test_group(group.clone()) {
                    GroupVerdict::Valid
                } else {
                    GroupVerdict::Invalid
                }
            })
            .collect()
    }

    fn test_signatures(&self, range: Range<usize>, verdicts: &mut [bool]) {
        for index in range {
            verdicts[index] = self.equations[index].as_ref().is_some_and(|equation| {
                let response = Scalar::from_bytes_mod_order(*self.items[index].get_response());
                let product = EdwardsPoint::vartime_double_scalar_mul_basepoint(
                    &equation.challenge,
                    &equation.public_key,
                    &-response,
                );
                (product + equation.commitment).is_small_order()
            });
        }
    }
}
