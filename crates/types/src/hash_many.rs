//! Batched BLAKE3 of inputs that fit one block.

use crate::Hash;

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

/// Sets `digests[index]` to the BLAKE3 digest of `inputs[index]`.
///
/// # Panics
/// If the slices differ in length.
pub fn hash_many(inputs: &[HashInput], digests: &mut [Hash]) {
    assert_eq!(inputs.len(), digests.len());
    for (input, digest) in inputs.iter().zip(digests) {
        *digest = Hash::digest(&input.block[..input.length as usize]);
    }
}
