//! State values and the credit operation.

use std::fmt;

use crate::limits::MAX_VALUE_BYTES;

/// A state value of at most [`MAX_VALUE_BYTES`], stored inline.
///
/// The empty value means "absent". A value of 8 bytes is a little-endian *counter*; a counter of
/// zero is normalized to absent, which makes credits commute.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Value {
    length: u8,
    bytes: [u8; MAX_VALUE_BYTES],
}

impl Value {
    /// The value of a key without a record.
    pub const ABSENT: Self = Self {
        length: 0,
        bytes: [0; MAX_VALUE_BYTES],
    };

    /// Copies `bytes`, or returns `None` if they exceed [`MAX_VALUE_BYTES`].
    #[inline]
    pub fn new(bytes: &[u8]) -> Option<Self> {
        if let Ok(counter) = bytes.try_into() {
            return Some(Self::from_counter(u64::from_le_bytes(counter)));
        }
        let mut value = Self::ABSENT;
        value.bytes.get_mut(..bytes.len())?.copy_from_slice(bytes);
        value.length = bytes.len() as u8;
        Some(value)
    }

    /// Encodes a counter; zero is absent.
    #[inline]
    pub fn from_counter(counter: u64) -> Self {
        let mut value = Self::ABSENT;
        value.bytes[..8].copy_from_slice(&counter.to_le_bytes());
        value.length = if counter == 0 { 0 } else { 8 };
        value
    }

    /// Returns the bytes; empty if absent.
    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }

    /// Returns whether the key has no record.
    #[inline]
    pub fn is_absent(&self) -> bool {
        self.length == 0
    }

    /// Decodes a counter: 0 if absent, `None` if the value has another length than 8.
    #[inline]
    pub fn to_counter(&self) -> Option<u64> {
        matches!(self.length, 0 | 8)
            .then(|| u64::from_le_bytes(std::array::from_fn(|index| self.bytes[index])))
    }

    /// Adds `amount` modulo 2^64 to a counter. Any other value is returned unchanged.
    #[inline]
    #[must_use]
    pub fn apply_credit(self, amount: u64) -> Self {
        self.to_counter().map_or(self, |counter| {
            Self::from_counter(counter.wrapping_add(amount))
        })
    }
}

impl Default for Value {
    fn default() -> Self {
        Self::ABSENT
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Value({})", hex::encode(self.as_bytes()))
    }
}
