//! Batched BLAKE3 of inputs that fit one block, one input in each SIMD lane.

mod compress;
#[cfg(target_arch = "x86_64")]
mod x86;

use crate::Hash;
use compress::{Message, hash_with_lanes};

/// An input of at most 64 bytes, zero-padded to one BLAKE3 block.
#[derive(Clone, Copy, Debug)]
pub struct HashInput {
    block: [u8; 64],
    length: u32,
}

impl HashInput {
    /// Concatenates `parts`.
    ///
    /// # Panics
    /// If `parts` total more than 64 bytes.
    #[inline]
    pub fn from_parts(parts: &[&[u8]]) -> Self {
        let mut block = [0; 64];
        let mut length = 0;
        for part in parts {
            block[length..length + part.len()].copy_from_slice(part);
            length += part.len();
        }
        Self {
            block,
            length: length as u32,
        }
    }
}

impl Message for HashInput {
    #[inline(always)]
    fn get_block(&self) -> (&[u8; 64], u32) {
        (&self.block, self.length)
    }
}

impl Message for [Hash; 2] {
    #[inline(always)]
    fn get_block(&self) -> (&[u8; 64], u32) {
        (zerocopy::transmute_ref!(self), 64)
    }
}

/// Sets `digests[index]` to the BLAKE3 digest of `inputs[index]`.
///
/// # Panics
/// If the slices differ in length.
pub fn hash_many(inputs: &[HashInput], digests: &mut [Hash]) {
    hash_messages(inputs, digests);
}

/// Sets `digests[index]` to the BLAKE3 digest of the 64 bytes of `pairs[index]`.
///
/// # Panics
/// If the slices differ in length.
pub fn hash_pairs(pairs: &[[Hash; 2]], digests: &mut [Hash]) {
    hash_messages(pairs, digests);
}

fn hash_messages<M: Message>(messages: &[M], digests: &mut [Hash]) {
    assert_eq!(messages.len(), digests.len());
    #[cfg(target_arch = "x86_64")]
    if x86::try_hash_avx512(messages, digests) || x86::try_hash_avx2(messages, digests) {
        return;
    }
    hash_portable(messages, digests);
}

fn hash_portable<M: Message>(messages: &[M], digests: &mut [Hash]) {
    hash_with_lanes::<[u32; 4], M, 4>(messages, digests);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks every input length in every lane, and every batch remainder.
    fn check_against_blake3(hash: impl Fn(&[HashInput], &mut [Hash]) -> bool) {
        let mut bytes = [0; 512];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        for input_count in 0..=130 {
            let get_input = |index: usize| &bytes[index..][..(index + input_count) % 65];
            let inputs: Vec<_> = (0..input_count)
                .map(|index| HashInput::from_parts(&[get_input(index)]))
                .collect();
            let mut digests = vec![Hash::ZERO; input_count];
            let is_supported = hash(&inputs, &mut digests);
            for (index, digest) in digests.iter().enumerate().filter(|_| is_supported) {
                assert_eq!(*digest, Hash::digest(get_input(index)));
            }
        }
    }

    #[test]
    fn every_supported_kernel_matches_blake3() {
        check_against_blake3(|inputs, digests| {
            hash_portable(inputs, digests);
            true
        });
        #[cfg(target_arch = "x86_64")]
        {
            check_against_blake3(x86::try_hash_avx2);
            check_against_blake3(x86::try_hash_avx512);
        }
    }

    #[test]
    fn pairs_hash_as_their_concatenation() {
        let pairs: Vec<_> = (0..50)
            .map(|index| [Hash::digest(&[index]), Hash::digest(&[index, 1])])
            .collect();
        let mut digests = vec![Hash::ZERO; pairs.len()];
        hash_pairs(&pairs, &mut digests);
        for ([left, right], digest) in pairs.iter().zip(digests) {
            assert_eq!(digest, Hash::digest_parts(&[&left.0, &right.0]));
        }
    }
}
