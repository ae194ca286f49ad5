//! Batched BLAKE3 of inputs that fit one block, one input in each SIMD lane.

mod compress;
#[cfg(target_arch = "x86_64")]
mod x86;

use crate::Hash;
use compress::{Kernel, Messages, Pairs, Records, run_kernel};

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
    #[inline(always)]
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

/// Inputs of 64 bytes that are hashed where they are. The methods should be inlined.
pub trait PairBatch {
    /// Bits of each digest's first byte that are cleared.
    const CLEARED_BITS: u8 = 0;
    /// Returns the number of inputs.
    fn count_pairs(&self) -> usize;
    /// Returns input `index`. It must not depend on a digest of the same batch.
    fn get_pair(&self, index: usize) -> &[Hash; 2];
    /// Receives the digest of input `index`.
    fn store_digest(&mut self, index: usize, digest: Hash);
}

/// Keys with values of at most 8 bytes. The methods should be inlined.
pub trait RecordBatch {
    /// Bits of each digest's first byte that are set.
    const SET_BITS: u8 = 0;
    /// Returns the number of records.
    fn count_records(&self) -> usize;
    /// Returns the key, the zero-padded value and the value's length of record `index`.
    fn get_record(&self, index: usize) -> (&Hash, [u8; 8], u8);
    /// Receives the digest of record `index`.
    fn store_digest(&mut self, index: usize, digest: Hash);
}

impl PairBatch for (&[[Hash; 2]], &mut [Hash]) {
    #[inline(always)]
    fn count_pairs(&self) -> usize {
        self.0.len()
    }

    #[inline(always)]
    fn get_pair(&self, index: usize) -> &[Hash; 2] {
        &self.0[index]
    }

    #[inline(always)]
    fn store_digest(&mut self, index: usize, digest: Hash) {
        self.1[index] = digest;
    }
}

/// Sets `digests[index]` to the BLAKE3 digest of `inputs[index]`.
///
/// # Panics
/// If the slices differ in length.
pub fn hash_many(inputs: &[HashInput], digests: &mut [Hash]) {
    assert_eq!(inputs.len(), digests.len());
    dispatch_kernel(&mut Messages(inputs, digests));
}

/// Sets `digests[index]` to the BLAKE3 digest of the 64 bytes of `pairs[index]`.
///
/// # Panics
/// If the slices differ in length.
pub fn hash_pairs(pairs: &[[Hash; 2]], digests: &mut [Hash]) {
    assert_eq!(pairs.len(), digests.len());
    hash_pair_batch((pairs, digests));
}

/// Computes the BLAKE3 digest of each pair of `batch`.
pub fn hash_pair_batch(batch: impl PairBatch) {
    dispatch_kernel(&mut Pairs(batch));
}

/// Computes `BLAKE3(key || BLAKE3(value))` for each record of `batch`. The inner digest stays in
/// the vector registers.
pub fn hash_record_batch(batch: impl RecordBatch) {
    dispatch_kernel(&mut Records(batch));
}

fn dispatch_kernel(kernel: &mut impl Kernel) {
    #[cfg(target_arch = "x86_64")]
    if x86::try_run_avx512(kernel) || x86::try_run_avx2(kernel) {
        return;
    }
    run_portable(kernel);
}

fn run_portable(kernel: &mut impl Kernel) -> bool {
    run_kernel::<[u32; 4], 4>(kernel);
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists the implementations. Each returns whether the processor supports it.
    fn list_runners<K: Kernel>() -> Vec<fn(&mut K) -> bool> {
        vec![
            run_portable,
            #[cfg(target_arch = "x86_64")]
            x86::try_run_avx2,
            #[cfg(target_arch = "x86_64")]
            x86::try_run_avx512,
        ]
    }

    fn generate_bytes() -> [u8; 512] {
        let mut bytes = [0; 512];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        bytes
    }

    /// Checks every input length in every lane, and every batch remainder.
    #[test]
    fn every_supported_kernel_matches_blake3() {
        let bytes = generate_bytes();
        for input_count in 0..=130 {
            let get_input = |index: usize| &bytes[index..][..(index + input_count) % 65];
            let inputs: Vec<_> = (0..input_count)
                .map(|index| HashInput::from_parts(&[get_input(index)]))
                .collect();
            let expected: Vec<_> = (0..input_count).map(get_input).map(Hash::digest).collect();
            let mut digests = vec![Hash::ZERO; input_count];
            let mut kernel = Messages(&inputs, &mut digests);
            for run in list_runners() {
                kernel.1.fill(Hash::ZERO);
                assert!(!run(&mut kernel) || kernel.1 == expected);
            }
        }
    }

    /// Each key with its value and its digest.
    impl RecordBatch for Vec<(Hash, &[u8], Hash)> {
        fn count_records(&self) -> usize {
            self.len()
        }

        fn get_record(&self, index: usize) -> (&Hash, [u8; 8], u8) {
            let (key, value, _) = &self[index];
            let mut padded = [0; 8];
            padded[..value.len()].copy_from_slice(value);
            (key, padded, value.len() as u8)
        }

        fn store_digest(&mut self, index: usize, digest: Hash) {
            self[index].2 = digest;
        }
    }

    #[test]
    fn every_supported_kernel_hashes_records_as_key_and_value_digest() {
        let bytes = generate_bytes();
        for (record_count, run) in (0..=40).flat_map(|count| {
            let runners = list_runners().into_iter();
            runners.map(move |run| (count, run))
        }) {
            let create_record = |index: usize| {
                let value = &bytes[index..][..(index + record_count) % 9];
                (Hash::digest(&[index as u8]), value, Hash::ZERO)
            };
            let mut kernel = Records((0..record_count).map(create_record).collect::<Vec<_>>());
            let is_supported = run(&mut kernel);
            for (key, value, digest) in kernel.0.into_iter().filter(|_| is_supported) {
                let expected = Hash::digest_parts(&[&key.0, &Hash::digest(value).0]);
                assert_eq!(digest, expected);
            }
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
