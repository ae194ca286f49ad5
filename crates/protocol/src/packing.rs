//! The form in which a slice's output crosses the network. See `journal/output-bytes.md`.
//!
//! ```text
//! update: tag u8,  key [32] or index u16,  value bytes
//! tag:    0x80 if the key is an index,  plus
//!         n       a value of n bytes, up to 64
//!         65 + n  a counter without its leading zero bytes, in n bytes, up to 8
//!         74 + n  a credit, likewise
//! ```
//!
//! An index names a key of the slice's read request, so only a replica that answered the request
//! gets indexes.

use std::{hash::BuildHasher, hint::select_unpredictable};

use bytes::Bytes;
use kiroa_types::{
    Hash, Key, KeyList, Update, UpdateListBuilder, Value,
    limits::{MAX_BLOCK_ACCESSES, MAX_VALUE_BYTES},
    prefetch_line,
};
use serde::{Deserialize, Serialize};

use crate::{Contribution, OutputPart};

const INDEX_FLAG: u8 = 0x80;
const FIRST_COUNTER_TAG: u8 = MAX_VALUE_BYTES as u8 + 1;
const FIRST_CREDIT_TAG: u8 = FIRST_COUNTER_TAG + 9;
const LAST_CREDIT_TAG: u8 = FIRST_CREDIT_TAG + 8;

/// A [`Contribution`] with packed updates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedContribution {
    /// Index of the slice.
    pub slice: u16,
    /// The part of its output.
    pub part: OutputPart,
    /// Digest of the key list that indexes refer to; `None` if there is no index.
    pub keys_digest: Option<Hash>,
    /// The packed updates, which are not validated.
    pub updates: Bytes,
    /// See [`Contribution::receipts`].
    pub receipts: Vec<(u32, Bytes)>,
}

/// Finds the indexes of the first 65,535 keys of a list, by linear probing. A slot has two bytes, so
/// the table stays in the cache.
pub struct KeyIndexes {
    keys: KeyList,
    /// An index plus 1, or 0 if free. At most a quarter is used, so most searches visit one slot.
    slots: Vec<u16>,
    /// Has a random seed, because senders can grind keys. It affects no result.
    hasher: foldhash::fast::RandomState,
}

impl KeyIndexes {
    /// Indexes `list`.
    pub fn new(list: &KeyList) -> Self {
        let keys = &list.as_keys()[..list.len().min(u16::MAX.into())];
        let mut table = Self {
            keys: list.clone(),
            slots: vec![0; (4 * keys.len()).next_power_of_two()],
            hasher: Default::default(),
        };
        for (key, number) in keys.iter().zip(1..=u16::MAX) {
            let position = table.find_slot(keys, key);
            table.slots[position] = number;
        }
        table
    }

    /// Returns the position of the slot of `key`, which is free if the table lacks it. `keys` are
    /// those of the table.
    #[inline(always)]
    fn find_slot(&self, keys: &[Key], key: &Key) -> usize {
        let mask = self.slots.len() - 1;
        let mut position = self.hasher.hash_one(key.get_prefix()) as usize & mask;
        while let Some(index) = self.slots[position].checked_sub(1)
            && keys[usize::from(index)] != *key
        {
            position = (position + 1) & mask;
        }
        position
    }

    #[inline(always)]
    fn find_index(&self, keys: &[Key], key: &Key) -> Option<u16> {
        self.slots[self.find_slot(keys, key)].checked_sub(1)
    }
}

impl Contribution {
    /// Packs the updates for a replica that holds `read_keys`, or for any replica.
    pub fn pack(&self, read_keys: Option<&KeyList>) -> PackedContribution {
        self.pack_with_indexes(read_keys.map(KeyIndexes::new).as_ref())
    }

    /// Like [`Self::pack`], given the `indexes` of those keys.
    pub fn pack_with_indexes(&self, indexes: Option<&KeyIndexes>) -> PackedContribution {
        let read_keys = indexes.map(|indexes| &indexes.keys);
        let keys = read_keys.map_or(&[][..], KeyList::as_keys);
        let mut bytes = Vec::with_capacity(self.updates.as_bytes().len());
        for (key, update) in self.updates.iter() {
            let credit_bytes;
            let (first_tag, value) = match update {
                Update::Set(value) if value.len() == 8 => (FIRST_COUNTER_TAG, value),
                Update::Set(value) => (0, value),
                Update::Credit(amount) => {
                    credit_bytes = amount.to_le_bytes();
                    (FIRST_CREDIT_TAG, &credit_bytes[..])
                }
            };
            let counter = value.as_array::<8>();
            let length = counter.map_or(value.len(), |&counter| {
                8 - u64::from_le_bytes(counter).leading_zeros() as usize / 8
            });
            let tag = first_tag + length as u8;
            if let Some(index) = indexes.and_then(|it| it.find_index(keys, key)) {
                let [low, high] = index.to_le_bytes();
                bytes.extend_from_slice(&[tag | INDEX_FLAG, low, high]);
            } else {
                bytes.push(tag);
                bytes.extend_from_slice(&key.0);
            }
            // A copy of constant length needs no call.
            match counter {
                Some(counter) => bytes.extend_from_slice(counter),
                None => bytes.extend_from_slice(value),
            }
            bytes.truncate(bytes.len() - (value.len() - length));
        }
        PackedContribution {
            slice: self.slice,
            part: self.part,
            keys_digest: read_keys.map(KeyList::get_digest),
            updates: bytes.into(),
            receipts: self.receipts.clone(),
        }
    }
}

/// Removes a little-endian number of `length` bytes, at most 8, from the front of `rest`.
#[inline]
fn take_number(rest: &mut &[u8], length: u8) -> Option<u64> {
    let word = rest.first_chunk().map(|&word| u64::from_le_bytes(word));
    let bytes = rest.split_off(..usize::from(length))?;
    Some(match word {
        Some(word) => word & u64::MAX.unbounded_shr(64 - 8 * u32::from(length)),
        None => (bytes.iter()).rfold(0, |number, &byte| number << 8 | u64::from(byte)),
    })
}

/// Returns the number of value bytes of an update with `tag`, which has no `INDEX_FLAG`.
#[inline(always)]
fn get_value_length(tag: u8) -> u8 {
    let first_number_tag =
        select_unpredictable(tag < FIRST_CREDIT_TAG, FIRST_COUNTER_TAG, FIRST_CREDIT_TAG);
    select_unpredictable(
        tag < FIRST_COUNTER_TAG,
        tag,
        tag.wrapping_sub(first_number_tag),
    )
}

/// Removes an update from the front of `rest`. Returns its key, its tag without `INDEX_FLAG`, and
/// the bytes from its value on.
#[inline(always)]
fn take_update<'a>(rest: &mut &'a [u8], keys: &'a [Key]) -> Option<(&'a [u8; 32], u8, &'a [u8])> {
    let tag = *rest.split_off_first()?;
    let key = match tag & INDEX_FLAG {
        0 => rest.split_off(..size_of::<Key>())?.as_array()?,
        _ => &keys.get(take_number(rest, 2)? as usize)?.0,
    };
    let (tag, value) = (tag & !INDEX_FLAG, *rest);
    *rest = rest.get(get_value_length(tag).into()..)?;
    (tag <= LAST_CREDIT_TAG).then_some((key, tag, value))
}

impl PackedContribution {
    /// Returns the contribution; `None` if the updates are malformed, or refer to another key list
    /// than `read_keys`.
    pub fn unpack(&self, read_keys: Option<&KeyList>) -> Option<Contribution> {
        let keys = match self.keys_digest {
            Some(digest) => read_keys
                .filter(|keys| keys.get_digest() == digest)?
                .as_keys(),
            None => &[],
        };
        // The keys arrived long ago, so the first pass prefetches them. It also sizes the result.
        let (mut rest, mut update_count) = (&self.updates[..], 0);
        while !rest.is_empty() {
            let (key, ..) = take_update(&mut rest, keys)?;
            prefetch_line(&key[0]);
            prefetch_line(&key[key.len() - 1]);
            update_count += 1;
        }
        // Indexes expand, so the size of the message does not bound that of the result.
        let update_count = Some(update_count).filter(|&count| count <= MAX_BLOCK_ACCESSES)?;
        let mut builder = UpdateListBuilder::with_capacity(update_count);
        rest = &self.updates[..];
        while let Some((key, tag, mut value)) = take_update(&mut rest, keys) {
            let (key, length) = (&Hash(*key), get_value_length(tag));
            match tag {
                ..FIRST_COUNTER_TAG => builder.push_set(key, &Value::new(&value[..length.into()])?),
                FIRST_COUNTER_TAG..FIRST_CREDIT_TAG => {
                    builder.push_set(key, &Value::from_counter(take_number(&mut value, length)?))
                }
                _ => builder.push_credit(key, take_number(&mut value, length)?),
            }
        }
        Some(Contribution {
            slice: self.slice,
            part: self.part,
            updates: builder.finish(),
            receipts: self.receipts.clone(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(index: usize) -> Key {
        Hash::digest(&index.to_le_bytes())
    }

    /// Returns values of every length, and counters and credits of every width, under distinct keys.
    fn create_contribution() -> Contribution {
        let (mut builder, mut keys) = (UpdateListBuilder::default(), (0..).map(create_key));
        for (length, key) in (0..=MAX_VALUE_BYTES).zip(&mut keys) {
            builder.push_set(
                &key,
                &Value::new(&[0xab; MAX_VALUE_BYTES][..length]).unwrap(),
            );
        }
        for shift in (0..=64).rev() {
            let number = 0x81ff_0203_0405_0607_u64.unbounded_shr(shift);
            builder.push_set(&keys.next().unwrap(), &Value::from_counter(number));
            builder.push_credit(&keys.next().unwrap(), number);
        }
        builder.push_credit(&create_key(0), 0x0102);
        Contribution {
            slice: 3,
            part: OutputPart::Remainder,
            updates: builder.finish(),
            receipts: vec![(7, vec![1, 2].into())],
        }
    }

    fn create_key_list(count: usize) -> KeyList {
        KeyList::from_keys(
            &(0..count)
                .rev()
                .map(|index| create_key(2 * index))
                .collect::<Vec<_>>(),
        )
    }

    #[test]
    fn unpacking_restores_the_contribution_with_any_key_list() {
        let contribution = create_contribution();
        for keys in [None, Some(0), Some(50), Some(65_560)].map(|count| count.map(create_key_list))
        {
            assert_eq!(
                contribution
                    .pack(keys.as_ref())
                    .unpack(keys.as_ref())
                    .as_ref(),
                Some(&contribution)
            );
        }
    }

    #[test]
    fn small_counter_of_a_read_key_takes_four_bytes() {
        let mut builder = UpdateListBuilder::default();
        builder.push_set(&create_key(0), &Value::from_counter(200));
        let contribution = Contribution {
            updates: builder.finish(),
            ..create_contribution()
        };
        assert_eq!(
            contribution.pack(Some(&create_key_list(9))).updates[..],
            [INDEX_FLAG | 66, 8, 0, 200]
        );
        assert_eq!(contribution.pack(None).updates.len(), 34);
    }

    #[test]
    fn p4_indexes_are_refused_without_their_key_list() {
        let packed = create_contribution().pack(Some(&create_key_list(50)));
        assert_eq!(
            (
                packed.unpack(None),
                packed.unpack(Some(&create_key_list(51)))
            ),
            (None, None)
        );
        assert_eq!(
            PackedContribution {
                keys_digest: None,
                ..packed
            }
            .unpack(Some(&create_key_list(50))),
            None
        );
    }

    #[test]
    fn p4_prefix_of_a_key_list_does_not_inherit_its_digest() {
        let keys = create_key_list(50);
        let packed = create_contribution().pack(Some(&keys));
        let prefix = keys.get_prefix(49).unwrap();
        assert_eq!(packed.keys_digest, Some(Hash::digest(keys.as_bytes())));
        assert_eq!(prefix.get_digest(), Hash::digest(prefix.as_bytes()));
    }

    #[test]
    fn p5_truncated_or_altered_updates_never_unpack_to_the_original() {
        let (contribution, keys) = (create_contribution(), create_key_list(50));
        let packed = contribution.pack(Some(&keys));
        for offset in 0..packed.updates.len() {
            let mut altered = packed.updates.to_vec();
            altered[offset] ^= 0x44;
            for updates in [altered.into(), packed.updates.slice(..offset)] {
                let unpacked = PackedContribution {
                    updates,
                    ..packed.clone()
                }
                .unpack(Some(&keys));
                assert_ne!(unpacked.as_ref(), Some(&contribution));
            }
        }
    }
}
