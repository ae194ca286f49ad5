//! Fixed-size records in memory, and packed records in segments.

use std::cmp::Ordering;

use kiroa_types::{Key, limits::MAX_VALUE_BYTES};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{StoreError, shape::PrefixRange};

/// A key with a value that is not absent.
pub(crate) type RecordRef<'a> = (&'a Key, &'a [u8]);

/// A value of up to 8 bytes, zero-padded, or the index of a longer one in a [`ValuePool`].
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Slot {
    length: u8,
    payload: [u8; 8],
}

impl Slot {
    #[inline]
    pub(crate) fn is_absent(&self) -> bool {
        self.length == 0
    }

    /// Returns the zero-padded value and its length. Both are meaningless if [`Self::is_pooled`].
    #[inline(always)]
    pub(crate) fn get_inline_value(&self) -> ([u8; 8], u8) {
        (self.payload, self.length)
    }

    /// Returns the value, which must not be pooled.
    #[inline(always)]
    pub(crate) fn as_inline_bytes(&self) -> &[u8] {
        &self.payload[..self.length.into()]
    }

    #[inline(always)]
    pub(crate) fn is_pooled(&self) -> bool {
        self.length > 8
    }

    /// Adds `amount` to a counter, and returns true, unless it is no counter or would become absent.
    #[inline(always)]
    pub(crate) fn try_add(&mut self, amount: u64) -> bool {
        let counter = u64::from_le_bytes(self.payload).wrapping_add(amount);
        let is_valid = self.length == 8 && counter != 0;
        if is_valid {
            self.payload = counter.to_le_bytes();
        }
        is_valid
    }

    #[inline]
    fn get_pool_index(&self) -> Option<usize> {
        self.is_pooled()
            .then(|| u64::from_le_bytes(self.payload) as usize)
    }
}

/// A key and its value in 41 bytes.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Record {
    pub(crate) key: Key,
    pub(crate) slot: Slot,
}

impl Record {
    #[inline(always)]
    pub(crate) fn get_prefix(&self) -> u64 {
        self.key.get_prefix()
    }
}

/// Compares keys, usually by one integer comparison.
#[inline]
pub(crate) fn compare_keys(left: &Key, right: &Key) -> Ordering {
    left.get_prefix().cmp(&right.get_prefix()).then_with(|| {
        let get_words = |key: &Key| {
            let words: [[u8; 16]; 2] = zerocopy::transmute!(key.0);
            words.map(u128::from_be_bytes)
        };
        get_words(left).cmp(&get_words(right))
    })
}

/// Holds the values that do not fit a [`Slot`].
#[derive(Clone, Debug, Default)]
pub(crate) struct ValuePool {
    values: Vec<[u8; MAX_VALUE_BYTES]>,
    free_indexes: Vec<usize>,
}

impl ValuePool {
    /// Stores `value`, which has at most [`MAX_VALUE_BYTES`].
    #[inline]
    pub(crate) fn store_value(&mut self, value: &[u8]) -> Slot {
        let payload = value
            .try_into()
            .unwrap_or_else(|_| self.store_other_length(value));
        Slot {
            length: value.len() as u8,
            payload,
        }
    }

    fn store_other_length(&mut self, value: &[u8]) -> [u8; 8] {
        let mut payload = [0; 8];
        if value.len() <= payload.len() {
            payload[..value.len()].copy_from_slice(value);
            return payload;
        }
        let index = self.free_indexes.pop().unwrap_or_else(|| {
            self.values.push([0; MAX_VALUE_BYTES]);
            self.values.len() - 1
        });
        self.values[index][..value.len()].copy_from_slice(value);
        (index as u64).to_le_bytes()
    }

    #[inline]
    pub(crate) fn get_value<'a>(&'a self, slot: &'a Slot) -> &'a [u8] {
        match slot.get_pool_index() {
            None => slot.as_inline_bytes(),
            Some(index) => &self.values[index][..slot.length.into()],
        }
    }

    #[inline]
    pub(crate) fn borrow_record<'a>(&'a self, record: &'a Record) -> RecordRef<'a> {
        (&record.key, self.get_value(&record.slot))
    }

    pub(crate) fn shrink_to_fit(&mut self) {
        self.values.shrink_to_fit();
    }

    /// Returns the size of the pool's allocation.
    pub(crate) fn count_bytes(&self) -> usize {
        self.values.capacity() * MAX_VALUE_BYTES
    }

    #[inline]
    pub(crate) fn release_value(&mut self, slot: Slot) {
        if let Some(index) = slot.get_pool_index() {
            self.free_indexes.push(index);
        }
    }
}

/// Appends a length byte and `value`.
#[inline]
pub(crate) fn append_value(bytes: &mut Vec<u8>, value: &[u8]) {
    bytes.push(value.len() as u8);
    // A copy of constant size is one instruction instead of a call.
    match <&[u8; 8]>::try_from(value) {
        Ok(counter) => bytes.extend_from_slice(counter),
        Err(_) => bytes.extend_from_slice(value),
    }
}

#[inline]
pub(crate) fn append_record(bytes: &mut Vec<u8>, (key, value): RecordRef<'_>) {
    bytes.extend_from_slice(&key.0);
    append_value(bytes, value);
}

/// Removes a length byte and a value in the normal form of `Value` from the front of `bytes`.
#[inline]
pub(crate) fn take_value<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = *bytes.split_off_first()?;
    let value = bytes.split_off(..usize::from(length))?;
    (value.len() <= MAX_VALUE_BYTES && *value != [0; 8]).then_some(value)
}

#[inline]
pub(crate) fn take_key<'a>(bytes: &mut &'a [u8]) -> Option<&'a Key> {
    Key::ref_from_bytes(bytes.split_off(..size_of::<Key>())?).ok()
}

/// Decodes a counter: 0 if `value` is empty, `None` if it has another length than 8.
#[inline(always)]
pub(crate) fn decode_counter(value: &[u8]) -> Option<u64> {
    if value.is_empty() {
        Some(0)
    } else {
        value.try_into().ok().map(u64::from_le_bytes)
    }
}

/// Applies `Value::apply_credit` without copying a 65-byte `Value`. The result is in `output`, and
/// `None` if `value` is not a counter.
#[inline(always)]
pub(crate) fn add_to_counter<'a>(
    value: &[u8],
    amount: u64,
    output: &'a mut [u8; 8],
) -> Option<&'a [u8]> {
    let counter = decode_counter(value)?.wrapping_add(amount);
    *output = counter.to_le_bytes();
    Some(if counter == 0 { &[] } else { output })
}

/// Iterates over packed records, such as an exported segment. It ends after the first error.
pub fn decode_records(records: &[u8]) -> impl Iterator<Item = Result<(&Key, &[u8]), StoreError>> {
    let mut rest = records;
    std::iter::from_fn(move || {
        if rest.is_empty() {
            return None;
        }
        let offset = records.len() - rest.len();
        let record = take_key(&mut rest).zip(take_value(&mut rest));
        Some(
            record
                .filter(|(_, value)| !value.is_empty())
                .ok_or_else(|| {
                    rest = &[];
                    StoreError::Malformed {
                        offset,
                        reason: "the record is truncated or its value is invalid",
                    }
                }),
        )
    })
}

/// Returns the size that [`append_record`] appends.
#[inline]
pub(crate) fn count_packed_bytes((_, value): RecordRef<'_>) -> usize {
    size_of::<Key>() + 1 + value.len()
}

/// Decodes packed `records`, and checks that they are ascending and in `range`.
pub(crate) fn unpack_sorted_records(
    range: PrefixRange,
    records: &[u8],
) -> Result<Vec<RecordRef<'_>>, StoreError> {
    let mut decoded = Vec::with_capacity(records.len() / size_of::<Record>());
    unpack_records_into(range, records, &mut decoded)?;
    Ok(decoded)
}

/// Like [`unpack_sorted_records`], but replaces the contents of `decoded`.
#[inline]
pub(crate) fn unpack_records_into<'a>(
    range: PrefixRange,
    records: &'a [u8],
    decoded: &mut Vec<RecordRef<'a>>,
) -> Result<(), StoreError> {
    decoded.clear();
    let mut offset = 0;
    for record in decode_records(records) {
        let record @ (key, _) = record?;
        let reject = |reason| Err(StoreError::Malformed { offset, reason });
        if !range.contains(key.get_prefix()) {
            return reject("the key is outside the segment");
        }
        if decoded
            .last()
            .is_some_and(|(previous_key, _)| compare_keys(previous_key, key).is_ge())
        {
            return reject("the keys are not ascending");
        }
        decoded.push(record);
        offset += count_packed_bytes(record);
    }
    Ok(())
}

/// Lists packed `records` up to the first invalid one.
#[inline]
pub(crate) fn list_packed_records(mut records: &[u8]) -> impl Iterator<Item = RecordRef<'_>> {
    std::iter::from_fn(move || Some((take_key(&mut records)?, take_value(&mut records)?)))
}

/// Calls `visit` with the sorted `records` after the sorted `changes`, in which an empty value is a deletion.
#[inline]
pub(crate) fn merge_changes<'a>(
    mut records: impl Iterator<Item = RecordRef<'a>>,
    changes: impl Iterator<Item = RecordRef<'a>>,
    mut visit: impl FnMut(RecordRef<'a>),
) {
    let mut next = records.next();
    for change in changes {
        while let Some(record) = next {
            match compare_keys(record.0, change.0) {
                Ordering::Less => visit(record),
                Ordering::Equal => (),
                Ordering::Greater => break,
            }
            next = records.next();
        }
        if !change.1.is_empty() {
            visit(change);
        }
    }
    next.into_iter().chain(records).for_each(visit);
}
