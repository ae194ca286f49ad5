//! Signed digits of scalars.

use super::vector::{MAX_LANE_COUNT, Vector, extract_words};

/// The bit length of a reduced scalar. [`DigitCodec`] has room for 1.5 times its range.
pub(super) const SCALAR_BITS: u32 = 253;

/// Reads scalars as signed digits from -2^(window_bits - 1) to 2^(window_bits - 1) - 1.
///
/// Adding 2^(window_bits - 1) at every window makes the digits independent of each other.
#[derive(Clone, Copy)]
pub(super) struct DigitCodec {
    window_bits: u32,
    bias: [u64; 5],
}

/// A scalar plus the bias of a [`DigitCodec`], in little-endian bytes.
pub(super) type BiasedScalar = [u8; 40];

impl DigitCodec {
    /// `window_bits` is 2 to 9.
    pub(super) const fn new(window_bits: u32) -> Self {
        let (mut bias, mut bit) = ([0; 5], window_bits as usize - 1);
        while bit < 320 {
            bias[bit / 64] |= 1 << (bit % 64);
            bit += window_bits as usize;
        }
        Self { window_bits, bias }
    }

    /// Returns the number of digits of a scalar below 2^`scalar_bits`.
    pub(super) const fn count_windows(&self, scalar_bits: u32) -> usize {
        (scalar_bits + 2).div_ceil(self.window_bits) as usize
    }

    /// Returns the largest magnitude of a digit.
    pub(super) const fn get_max_magnitude(&self) -> usize {
        1 << (self.window_bits - 1)
    }

    #[inline]
    pub(super) fn add_bias(&self, words: &[u64; 4]) -> BiasedScalar {
        let (mut bytes, mut carry) = ([0; 40], false);
        for (index, chunk) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            let sum;
            (sum, carry) = self.bias[index].carrying_add(*words.get(index).unwrap_or(&0), carry);
            *chunk = sum.to_le_bytes();
        }
        bytes
    }

    #[inline]
    pub(super) fn get_digit(&self, scalar: &BiasedScalar, window: usize) -> i32 {
        let bit = window * self.window_bits as usize;
        let byte = bit / 8 % 32;
        let bits = i32::from(u16::from_le_bytes([scalar[byte], scalar[byte + 1]])) >> (bit % 8);
        (bits & ((1 << self.window_bits) - 1)) - self.get_max_magnitude() as i32
    }

    /// Adds the bias to the scalar of each lane.
    #[inline(always)]
    pub(super) fn bias_lanes<V: Vector>(&self, words: &[V; 4]) -> [BiasedScalar; MAX_LANE_COUNT] {
        std::array::from_fn(|lane| self.add_bias(&extract_words(words, lane % V::LANE_COUNT)))
    }

    /// Returns the digit magnitude of each lane, and the mask of the negative digits.
    #[inline(always)]
    pub(super) fn get_digits<V: Vector>(
        &self,
        scalars: &[BiasedScalar; MAX_LANE_COUNT],
        window: usize,
    ) -> (V, u8) {
        let (mut magnitudes, mut negative_mask) = (V::splat(0), 0);
        for lane in 0..V::LANE_COUNT {
            let digit = self.get_digit(&scalars[lane], window);
            magnitudes.get_lanes_mut()[lane] = digit.unsigned_abs().into();
            negative_mask |= u8::from(digit < 0) << lane;
        }
        (magnitudes, negative_mask)
    }
}
