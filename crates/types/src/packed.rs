//! Lists of keys, values and updates in one buffer each. Deserialization validates the buffer,
//! so iteration cannot fail.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use crate::{Hash, Key, Value, limits::MAX_VALUE_BYTES};

const CREDIT_TAG: u8 = 0xff;

/// A packed list ends inside an entry or has an invalid length byte.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed packed list entry at byte offset {0}")]
pub struct PackedError(pub usize);

/// Applies `split_entry` to the whole of `bytes` and returns the entry count.
fn count_entries(
    bytes: &[u8],
    split_entry: impl Fn(&[u8]) -> Option<&[u8]>,
) -> Result<usize, PackedError> {
    let (mut rest, mut count) = (bytes, 0);
    while !rest.is_empty() {
        rest = split_entry(rest).ok_or(PackedError(bytes.len() - rest.len()))?;
        count += 1;
    }
    Ok(count)
}

macro_rules! define_packed_list {
    ($(#[$documentation:meta])* $name:ident, $split_entry:expr $(, $field:ident: $type:ty)?) => {
        $(#[$documentation])*
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(try_from = "Bytes", into = "Bytes")]
        pub struct $name {
            bytes: Bytes,
            count: usize,
            $($field: $type,)?
        }

        impl $name {
            /// Returns the number of entries.
            pub fn len(&self) -> usize {
                self.count
            }

            /// Returns whether the list has no entry.
            pub fn is_empty(&self) -> bool {
                self.count == 0
            }

            /// Returns the encoded list.
            pub fn as_bytes(&self) -> &Bytes {
                &self.bytes
            }
        }

        impl TryFrom<Bytes> for $name {
            type Error = PackedError;

            fn try_from(bytes: Bytes) -> Result<Self, PackedError> {
                let count = count_entries(&bytes, $split_entry)?;
                Ok(Self { count, bytes, $($field: <$type>::default())? })
            }
        }

        impl From<$name> for Bytes {
            fn from(list: $name) -> Self {
                list.bytes
            }
        }
    };
}

/// The digest of a list, which its clones share. The list determines it, so it affects no comparison.
#[derive(Clone, Debug, Default, Eq)]
struct DigestCell(Arc<OnceLock<Hash>>);

impl PartialEq for DigestCell {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

define_packed_list!(
    /// Keys, 32 bytes each.
    KeyList,
    |bytes| bytes.get(size_of::<Key>()..),
    digest: DigestCell
);
define_packed_list!(
    /// Values, each a length byte and that many bytes. Length 0 means absent.
    ValueList,
    |bytes| split_value(bytes).map(|(_, rest)| rest)
);
define_packed_list!(
    /// Updates, each a key followed by a value, or by `0xff` and a `u64` credit.
    UpdateList,
    |bytes| split_update(bytes).map(|(_, rest)| rest)
);

impl KeyList {
    /// Copies `keys`.
    pub fn from_keys(keys: &[Key]) -> Self {
        Self {
            bytes: Bytes::copy_from_slice(keys.as_bytes()),
            count: keys.len(),
            digest: DigestCell::default(),
        }
    }

    /// Returns the digest of the encoded list. Only the first call among its clones computes it.
    pub fn get_digest(&self) -> Hash {
        *self.digest.0.get_or_init(|| Hash::digest(&self.bytes))
    }

    /// Returns the first `count` keys without copying them, if there are as many.
    pub fn get_prefix(&self, count: usize) -> Option<Self> {
        (count <= self.count).then(|| Self {
            bytes: self.bytes.slice(..count * size_of::<Key>()),
            count,
            digest: DigestCell::default(),
        })
    }

    /// Returns the keys.
    pub fn as_keys(&self) -> &[Key] {
        <[Key]>::ref_from_bytes(&self.bytes).expect("construction validates the length")
    }
}

#[inline]
fn split_value(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (&length, rest) = bytes.split_first()?;
    rest.split_at_checked(length.into())
        .filter(|(value, _)| value.len() <= MAX_VALUE_BYTES && *value != [0; 8])
}

#[inline]
fn append_value(bytes: &mut Vec<u8>, value: &Value) {
    bytes.push(value.as_bytes().len() as u8);
    // A copy of constant length needs no call.
    match value.as_bytes().as_array::<8>() {
        Some(counter) => bytes.extend_from_slice(counter),
        None if value.is_absent() => {}
        None => bytes.extend_from_slice(value.as_bytes()),
    }
}

impl ValueList {
    /// Iterates over the values' bytes, each of which [`Value::new`] accepts unchanged.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let value;
            (value, rest) = split_value(rest)?;
            Some(value)
        })
    }

    /// Appends the counter of each value to `counters`. A value that is neither absent nor a counter
    /// gives 0, and is appended to `other_values` with its index in `counters`.
    pub fn append_counters<'a>(
        &'a self,
        counters: &mut Vec<u64>,
        other_values: &mut Vec<(usize, &'a [u8])>,
    ) {
        let (start, mut rest) = (counters.len(), &self.bytes[..]);
        counters.extend((start..start + self.count).map(|index| {
            // Absent values and counters alternate unpredictably, so they share a branch.
            if let Some(&[length, ref word @ ..]) = rest.first_chunk::<9>()
                && length & !8 == 0
            {
                rest = &rest[1 + usize::from(length)..];
                return u64::from_le_bytes(*word) * u64::from(length / 8);
            }
            let value;
            (value, rest) = split_value(rest).expect("construction validates the entries");
            other_values.extend((value.len() & !8 != 0).then_some((index, value)));
            value.as_array().copied().map_or(0, u64::from_le_bytes)
        }));
    }
}

/// Builds a [`ValueList`].
#[derive(Clone, Debug, Default)]
pub struct ValueListBuilder {
    bytes: Vec<u8>,
    count: usize,
}

impl ValueListBuilder {
    /// Reserves space for `count` counters.
    pub fn with_capacity(count: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(count * 9),
            count: 0,
        }
    }

    /// Appends `value`.
    #[inline]
    pub fn push(&mut self, value: &Value) {
        append_value(&mut self.bytes, value);
        self.count += 1;
    }

    /// Returns the list.
    pub fn finish(self) -> ValueList {
        ValueList {
            bytes: self.bytes.into(),
            count: self.count,
        }
    }
}

/// A change to one key. A block's output has at most one `Set` for a key; its credits apply after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Update<'a> {
    /// Replaces the value; empty deletes the record.
    Set(&'a [u8]),
    /// Applies [`Value::apply_credit`].
    Credit(u64),
}

#[inline]
fn split_update(bytes: &[u8]) -> Option<((&Key, Update<'_>), &[u8])> {
    let (key, rest) = Key::ref_from_prefix(bytes).ok()?;
    if let Some(rest) = rest.strip_prefix(&[CREDIT_TAG]) {
        let (amount, rest) = rest.split_first_chunk()?;
        return Some(((key, Update::Credit(u64::from_le_bytes(*amount))), rest));
    }
    split_value(rest).map(|(value, rest)| ((key, Update::Set(value)), rest))
}

impl UpdateList {
    /// Iterates over the updates in insertion order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&Key, Update<'_>)> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let entry;
            (entry, rest) = split_update(rest)?;
            Some(entry)
        })
    }
}

/// Builds an [`UpdateList`].
#[derive(Clone, Debug, Default)]
pub struct UpdateListBuilder {
    bytes: Vec<u8>,
    count: usize,
}

impl UpdateListBuilder {
    /// Reserves space for `count` counter updates.
    pub fn with_capacity(count: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(count * 41),
            count: 0,
        }
    }

    /// Appends an [`Update::Set`].
    #[inline]
    pub fn push_set(&mut self, key: &Key, value: &Value) {
        self.bytes.extend_from_slice(&key.0);
        append_value(&mut self.bytes, value);
        self.count += 1;
    }

    /// Appends an [`Update::Credit`].
    #[inline]
    pub fn push_credit(&mut self, key: &Key, amount: u64) {
        self.bytes.extend_from_slice(&key.0);
        self.bytes.push(CREDIT_TAG);
        self.bytes.extend_from_slice(&amount.to_le_bytes());
        self.count += 1;
    }

    /// Returns the list.
    pub fn finish(self) -> UpdateList {
        UpdateList {
            bytes: self.bytes.into(),
            count: self.count,
        }
    }
}
