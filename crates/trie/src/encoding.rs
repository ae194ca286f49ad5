//! The compact encoding of a write set, relative to its base version.
//!
//! A format byte is followed by one entry for each change, in key order. Numbers are LEB128.
//!
//! ```text
//! entry:  gap << 3 | is_difference << 2 | key_form,  key part,  value part
//! ```
//!
//! `gap` is the difference between the first 40 bits of the key and of the previous key (or 0).
//!
//! | `key_form` | key part | the key is |
//! |---|---|---|
//! | 0 | nothing | the base version's first key with those 40 bits |
//! | 1 | `rank u8` | the base version's key number `rank` among those |
//! | 2 | the 32-byte key | given; `gap` must match it |
//! | 3 | the 32-byte key, then the old value as a length byte and the bytes | as for 2 |
//!
//! If `is_difference` is set, the value part is the zigzag-encoded amount to add to the base
//! version's counter. Otherwise it is a length byte and the value, with length 0 for a deletion.
//!
//! In format 2 every entry has a difference or form 3, so a write set can be undone. Format 1 has
//! no form 3, and is only decoded. A *self-contained* write set has only form 3, without differences.
//! So do the entries of a paged stripe, which a restart then applies without reading their buckets.

use kiroa_types::{Key, map_in_parallel, prefetch_ahead};

use crate::{
    Layout, StoreError,
    base_records::find_base_records,
    changes::{Change, NO_RANK, REFERENCE_BITS, StripeChanges, find_neighborhood},
    record::{
        RecordRef, add_to_counter, append_record, append_value, compare_keys, decode_counter,
        take_key, take_value,
    },
    shape::PrefixRange,
    table::{BURST_SIZE, Table, locate_candidates},
    view::View,
};

const FORMAT_VERSION: u8 = 2;
/// The encoding of a write set without changes.
pub const EMPTY_WRITE_SET: [u8; 1] = [FORMAT_VERSION];
const PREFIX_SHIFT: u32 = 64 - REFERENCE_BITS;
const FIRST_KEY: u64 = 0;
const RANKED_KEY: u64 = 1;
const FULL_KEY: u64 = 2;
const KEY_AND_OLD_VALUE: u64 = 3;
const KEY_FORM_MASK: u64 = 3;
const DIFFERENCE_FLAG: u64 = 4;
const GAP_SHIFT: u32 = 3;
/// Encoding this many changes takes several times as long as waking a thread.
const ENCODED_CHANGES_PER_THREAD: usize = 8192;

#[derive(Clone, Copy)]
enum KeyPart<'a> {
    Rank(u8),
    Full(&'a Key),
}

#[derive(Clone, Copy)]
enum ValuePart<'a> {
    Difference(u64),
    Full(&'a [u8]),
}

/// One parsed entry, not yet compared with the base version.
#[derive(Clone, Copy)]
pub(crate) struct Entry<'a> {
    offset: usize,
    /// The key's first `REFERENCE_BITS`, followed by zeros.
    prefix: u64,
    key: KeyPart<'a>,
    value: ValuePart<'a>,
    /// Whether the base version has the key, if the entry has its old value.
    was_present: Option<bool>,
}

impl<'a> Entry<'a> {
    pub(crate) fn prefix(&self) -> u64 {
        self.prefix
    }

    /// Returns the key, unless the entry names it by a rank.
    pub(crate) fn get_key(&self) -> Option<&'a Key> {
        match self.key {
            KeyPart::Full(key) => Some(key),
            KeyPart::Rank(_) => None,
        }
    }

    /// Returns the key and its new value, if the entry needs nothing from the base version.
    pub(crate) fn get_self_contained_change(&self) -> Option<RecordRef<'a>> {
        match (self.value, self.was_present) {
            (ValuePart::Full(value), Some(_)) => Some((self.get_key()?, value)),
            _ => None,
        }
    }

    /// Returns 1 if a self-contained entry creates its record, -1 if it deletes it, and otherwise 0.
    pub(crate) fn count_added_records(&self) -> i64 {
        let is_present = !matches!(self.value, ValuePart::Full([]));
        i64::from(is_present) - i64::from(self.was_present == Some(true))
    }

    fn reject(&self, reason: &'static str) -> StoreError {
        StoreError::Malformed {
            offset: self.offset,
            reason,
        }
    }

    /// Returns whether the entry names its key without a rank. Only such an entry inserts a record
    /// or, in format 2, deletes one.
    pub(crate) fn has_key(&self) -> bool {
        matches!(self.key, KeyPart::Full(_))
    }
}

/// Appends `number`, which is below 2^56. Its length is unpredictable, so this does not branch.
#[inline(always)]
fn append_number(bytes: &mut Vec<u8>, number: u64) {
    debug_assert_eq!(number >> 56, 0);
    // Spreads 8 groups of 7 bits over 8 bytes.
    let mut groups = number & 0x0fff_ffff | number >> 28 << 32;
    groups = groups & 0x0000_3fff_0000_3fff | (groups & 0x0fff_c000_0fff_c000) << 2;
    groups = groups & 0x007f_007f_007f_007f | (groups & 0x3f80_3f80_3f80_3f80) << 1;
    let last_index = (groups | 1).ilog2() as usize / 8;
    let continuation_bits = 0x8080_8080_8080_8080 & ((1 << (8 * last_index)) - 1);
    bytes.extend_from_slice(&(groups | continuation_bits).to_le_bytes());
    bytes.truncate(bytes.len() - 7 + last_index);
}

/// Removes a number from the front of `bytes`, without a branch on its length if it has at most 8 bytes.
#[inline(always)]
fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let word = bytes
        .first_chunk()
        .map_or(!0, |word| u64::from_le_bytes(*word));
    let end_bits = !word & 0x8080_8080_8080_8080;
    if end_bits == 0 {
        return take_number_bytewise(bytes);
    }
    *bytes = &bytes[end_bits.trailing_zeros() as usize / 8 + 1..];
    // Gathers 8 groups of 7 bits.
    let mut groups = word & (end_bits ^ (end_bits - 1));
    groups = groups & 0x007f_007f_007f_007f | (groups & 0x7f00_7f00_7f00_7f00) >> 1;
    groups = groups & 0x0000_3fff_0000_3fff | (groups & 0x3fff_0000_3fff_0000) >> 2;
    Some(groups & 0x0fff_ffff | groups >> 32 << 28)
}

#[cold]
fn take_number_bytewise(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f).checked_mul(1 << shift)?;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// Returns the zigzag-encoded difference between two counters, if it is shorter than a counter.
#[inline]
fn encode_difference(old_value: &[u8], new_value: &[u8]) -> Option<u64> {
    let old_counter = decode_counter(old_value)?;
    let difference =
        u64::from_le_bytes(new_value.try_into().ok()?).wrapping_sub(old_counter) as i64;
    Some((difference << 1 ^ difference >> 63) as u64).filter(|zigzag| zigzag >> 56 == 0)
}

pub(crate) fn encode_changes<'a>(
    stripes: &'a [StripeChanges],
    change_count: usize,
    is_self_contained: bool,
) -> Vec<u8> {
    let mut previous_prefix = 0;
    let pair_with_previous = |stripe: &'a StripeChanges| {
        let last_change = stripe.to_delta(false).list_changes().last();
        let last_prefix = last_change.map_or(previous_prefix, Change::get_prefix);
        (stripe, std::mem::replace(&mut previous_prefix, last_prefix))
    };
    let parts: Vec<_> = map_in_parallel(
        stripes.iter().map(pair_with_previous).collect(),
        change_count / ENCODED_CHANGES_PER_THREAD,
        |_, (stripe, previous_prefix)| {
            encode_stripe(
                stripe,
                previous_prefix,
                is_self_contained || stripe.is_paged(),
            )
        },
    );
    let mut bytes = Vec::with_capacity(1 + parts.iter().map(Vec::len).sum::<usize>());
    bytes.push(FORMAT_VERSION);
    parts.iter().for_each(|part| bytes.extend_from_slice(part));
    bytes
}

/// Returns the entries of `stripe`, which follow that of a key with `previous_prefix`.
fn encode_stripe(stripe: &StripeChanges, previous_prefix: u64, is_self_contained: bool) -> Vec<u8> {
    let (redo, undo) = (stripe.to_delta(false), stripe.to_delta(true));
    let entry_bytes = if is_self_contained { 56 } else { 10 };
    let mut bytes = Vec::with_capacity(entry_bytes * redo.list_changes().len());
    let mut previous_reference = previous_prefix >> PREFIX_SHIFT;
    for change in redo.list_changes() {
        prefetch_ahead(change);
        let reference = change.key.get_prefix() >> PREFIX_SHIFT;
        let gap = reference - std::mem::replace(&mut previous_reference, reference);
        let (old_value, new_value) = (undo.get_value(change), redo.get_value(change));
        let difference = encode_difference(old_value, new_value).filter(|_| !is_self_contained);
        let Some(zigzag) = difference else {
            append_number(&mut bytes, gap << GAP_SHIFT | KEY_AND_OLD_VALUE);
            append_record(&mut bytes, (&change.key, old_value));
            append_value(&mut bytes, new_value);
            continue;
        };
        let header = gap << GAP_SHIFT | DIFFERENCE_FLAG;
        match change.rank {
            0 => append_number(&mut bytes, header | FIRST_KEY),
            NO_RANK => {
                append_number(&mut bytes, header | FULL_KEY);
                bytes.extend_from_slice(&change.key.0);
            }
            rank => {
                append_number(&mut bytes, header | RANKED_KEY);
                bytes.push(rank);
            }
        }
        append_number(&mut bytes, zigzag);
    }
    bytes
}

/// Removes an entry from the front of `bytes`, and returns it with its old value if it has one.
#[inline(always)]
fn take_entry<'a>(
    bytes: &mut &'a [u8],
    offset: usize,
    previous_prefix: u64,
) -> Option<(Entry<'a>, Option<&'a [u8]>)> {
    let header = take_number(bytes)?;
    let prefix =
        previous_prefix.checked_add((header >> GAP_SHIFT).checked_mul(1 << PREFIX_SHIFT)?)?;
    let key = match header & KEY_FORM_MASK {
        FIRST_KEY => KeyPart::Rank(0),
        RANKED_KEY => KeyPart::Rank(*bytes.split_off_first()?),
        _ => KeyPart::Full(
            take_key(bytes).filter(|key| (key.get_prefix() ^ prefix) >> PREFIX_SHIFT == 0)?,
        ),
    };
    let old_value = match header & KEY_FORM_MASK {
        KEY_AND_OLD_VALUE => Some(take_value(bytes)?),
        _ => None,
    };
    let value = if header & DIFFERENCE_FLAG == 0 {
        ValuePart::Full(take_value(bytes)?)
    } else {
        let zigzag = take_number(bytes)?;
        ValuePart::Difference(zigzag >> 1 ^ (zigzag & 1).wrapping_neg())
    };
    let entry = Entry {
        offset,
        prefix,
        key,
        value,
        was_present: old_value.map(|value| !value.is_empty()),
    };
    Some((entry, old_value))
}

/// Calls `visit` with each entry of `encoded` and its old value. An error of `visit` is the reason
/// that the entry is unusable.
#[inline(always)]
fn visit_entries<'a>(
    encoded: &'a [u8],
    mut visit: impl FnMut(Entry<'a>, Option<&'a [u8]>) -> Result<(), &'static str>,
) -> Result<(), StoreError> {
    let Some((1..=FORMAT_VERSION, mut rest)) = encoded.split_first() else {
        return Err(StoreError::Malformed {
            offset: 0,
            reason: "the write set's format version is not 1 or 2",
        });
    };
    let mut prefix = 0;
    while !rest.is_empty() {
        let offset = encoded.len() - rest.len();
        let reject = |reason| StoreError::Malformed { offset, reason };
        let (entry, old_value) = take_entry(&mut rest, offset, prefix)
            .ok_or_else(|| reject("the entry is truncated or invalid"))?;
        prefix = entry.prefix;
        visit(entry, old_value).map_err(reject)?;
    }
    Ok(())
}

/// Compares the selected entries of `encoded` that have an old value with a version: the base version,
/// or the resulting one if `is_applied`. `has_record` tells whether it has a record, which may be empty.
pub(crate) fn check_values(
    encoded: &[u8],
    is_applied: bool,
    is_selected: impl Fn(u64) -> bool,
    has_record: impl Fn(RecordRef<'_>) -> bool,
) -> Result<(), StoreError> {
    visit_entries(encoded, |entry, old_value| {
        match entry.get_self_contained_change().zip(old_value) {
            Some(((key, new_value), old_value))
                if is_selected(entry.prefix)
                    && !has_record((key, if is_applied { new_value } else { old_value })) =>
            {
                Err("the key has another value than the entry states")
            }
            _ => Ok(()),
        }
    })
}

/// Parses `encoded`, and returns for each stripe the entries with the selected prefixes.
pub(crate) fn parse_entries<'a>(
    layout: &Layout,
    encoded: &'a [u8],
    is_selected: impl Fn(u64) -> bool,
) -> Result<Vec<Vec<Entry<'a>>>, StoreError> {
    convert_entries(layout, encoded, is_selected, |entry, _| Ok(entry))
}

/// As [`parse_entries`], but returns the entries that undo `encoded`. Their ranks are those of the
/// base version, so the entries that [have a key](Entry::has_key) must be applied first.
pub(crate) fn parse_inverse_entries<'a>(
    layout: &Layout,
    encoded: &'a [u8],
    is_selected: impl Fn(u64) -> bool,
) -> Result<Vec<Vec<Entry<'a>>>, StoreError> {
    convert_entries(layout, encoded, is_selected, |entry, old_value| {
        let value = match (old_value, entry.value) {
            (Some(old_value), _) => ValuePart::Full(old_value),
            (None, ValuePart::Difference(amount)) => ValuePart::Difference(amount.wrapping_neg()),
            (None, ValuePart::Full(_)) => return Err("format 1 has no old value to restore"),
        };
        Ok(Entry { value, ..entry })
    })
}

#[inline(always)]
fn convert_entries<'a>(
    layout: &Layout,
    encoded: &'a [u8],
    is_selected: impl Fn(u64) -> bool,
    convert: impl Fn(Entry<'a>, Option<&'a [u8]>) -> Result<Entry<'a>, &'static str>,
) -> Result<Vec<Vec<Entry<'a>>>, StoreError> {
    let partition_range = layout.get_partition_range();
    // An entry for an existing counter has at least about 6 bytes.
    let create_group = |_| Vec::with_capacity(encoded.len() / 6 / layout.stripe_count());
    let mut groups: Vec<_> = (0..layout.stripe_count()).map(create_group).collect();
    visit_entries(encoded, |entry, old_value| {
        if !partition_range.contains(entry.prefix) {
            return Err("the key is outside the partition");
        }
        if is_selected(entry.prefix) {
            groups[layout.find_stripe(entry.prefix)].push(convert(entry, old_value)?);
        }
        Ok(())
    })?;
    Ok(groups)
}

/// Returns whether the format of the write set `encoded` guarantees that it can be undone.
pub fn is_reversible(encoded: &[u8]) -> bool {
    encoded.first() == Some(&FORMAT_VERSION)
}

/// Converts the result of [`WriteSet::encode_self_contained`](crate::WriteSet::encode_self_contained)
/// to the preimage of its digest: each change as `key, length u8, new value`. Fails for a write set
/// that depends on its base version.
pub fn extract_changes(encoded: &[u8]) -> Result<Vec<u8>, StoreError> {
    let mut changes = Vec::with_capacity(encoded.len());
    visit_entries(encoded, |entry, _| {
        let (KeyPart::Full(key), ValuePart::Full(value)) = (entry.key, entry.value) else {
            return Err("the write set is not self-contained");
        };
        append_record(&mut changes, (key, value));
        Ok(())
    })?;
    Ok(changes)
}

/// Divides the write set `encoded` into one for each first key byte. A part without changes has no
/// bytes at all.
pub fn divide_write_set(encoded: &[u8]) -> Result<Vec<Vec<u8>>, StoreError> {
    let (mut parts, mut starts) = (vec![Vec::new(); 256], Vec::<Entry<'_>>::new());
    let get_key_byte = |entry: &Entry<'_>| usize::from(entry.prefix.to_be_bytes()[0]);
    visit_entries(encoded, |entry, _| {
        if starts.last().map(get_key_byte) != Some(get_key_byte(&entry)) {
            starts.push(entry);
        }
        Ok(())
    })?;
    for (index, entry) in starts.iter().enumerate() {
        let end = starts.get(index + 1).map_or(encoded.len(), |it| it.offset);
        parts[get_key_byte(entry)] = extract_entries(encoded, entry, end);
    }
    Ok(parts)
}

/// Returns the write set that has the entries of `encoded` in the valid `range`. A rank refers only
/// to keys in such a range, so it needs no base version.
pub fn restrict_write_set(encoded: &[u8], range: PrefixRange) -> Result<Vec<u8>, StoreError> {
    let (mut first, mut end) = (None, encoded.len());
    visit_entries(encoded, |entry, _| {
        if entry.prefix > range.last() {
            end = end.min(entry.offset);
        } else if entry.prefix >= range.first {
            first.get_or_insert(entry);
        }
        Ok(())
    })?;
    Ok(first.map_or(vec![encoded[0]], |it| extract_entries(encoded, &it, end)))
}

/// Returns the write set that has the entries of `encoded` from `first` up to the offset `end`.
fn extract_entries(encoded: &[u8], first: &Entry<'_>, end: usize) -> Vec<u8> {
    // Only the first entry has another predecessor.
    let (mut bytes, mut rest) = (vec![encoded[0]], &encoded[first.offset..end]);
    let header = take_number(&mut rest).expect("the entry was parsed");
    let gap = first.prefix >> PREFIX_SHIFT;
    append_number(
        &mut bytes,
        gap << GAP_SHIFT | header & ((1 << GAP_SHIFT) - 1),
    );
    bytes.extend_from_slice(rest);
    bytes
}

/// Applies one stripe's `entries` to `table`, which holds their base version, and appends a prefix
/// in each changed bucket to `dirty_prefixes`. A key that is repeated may go undetected, so the
/// caller must verify the resulting root.
pub(crate) fn apply_entries(
    table: &mut Table,
    entries: &[Entry<'_>],
    dirty_prefixes: &mut Vec<u64>,
) -> Result<(), StoreError> {
    // Most entries add to a counter. That changes no rank, so it can precede the other entries.
    let mut other_entries = Vec::new();
    table.visit_neighbors_mut(
        entries,
        |entry| entry.prefix,
        |entry, candidates| {
            if let (KeyPart::Rank(rank), ValuePart::Difference(amount)) = (entry.key, entry.value)
                && let Some(record) = (candidates.iter_mut())
                    .filter(|record| (record.key.get_prefix() ^ entry.prefix) >> PREFIX_SHIFT == 0)
                    .nth(rank.into())
                && record.slot.try_add(amount)
            {
                dirty_prefixes.push(record.key.get_prefix());
            } else {
                other_entries.push(*entry);
            }
        },
    );
    if !other_entries.is_empty() {
        let changes = resolve_entries(View::from_table(table), other_entries)?;
        table.apply_delta(changes.to_delta(false), dirty_prefixes);
    }
    Ok(())
}

/// Returns the key of each of one stripe's `entries`, whose base version is in `view`.
fn resolve_keys<'a>(view: View<'a>, entries: &[Entry<'a>]) -> Result<Vec<&'a Key>, StoreError> {
    let mut keys: Vec<&Key> = Vec::with_capacity(entries.len());
    // The records that a rank can name in `neighborhood`. Entries are sorted, so each is listed once.
    let (mut neighborhood, mut neighbors) = (PrefixRange::ALL, Vec::new());
    for burst in entries.chunks(BURST_SIZE) {
        // The call only prefetches.
        locate_candidates(burst.len(), |index| (view.table, burst[index].prefix));
        for entry in burst {
            let key = match entry.key {
                KeyPart::Full(key) => key,
                KeyPart::Rank(rank) => {
                    if neighborhood != find_neighborhood(entry.prefix) {
                        neighborhood = find_neighborhood(entry.prefix);
                        view.collect_records(neighborhood, 1 << u8::BITS, &mut neighbors);
                    }
                    let neighbor = neighbors.get(usize::from(rank));
                    neighbor
                        .ok_or(entry.reject("the base version lacks the referenced key"))?
                        .0
                }
            };
            if keys
                .last()
                .is_some_and(|previous_key| compare_keys(previous_key, key).is_ge())
            {
                return Err(entry.reject("the keys are not ascending"));
            }
            keys.push(key);
        }
    }
    Ok(keys)
}

/// Resolves one stripe's `entries` against the base version in `view`.
pub(crate) fn resolve_entries(
    view: View<'_>,
    entries: Vec<Entry<'_>>,
) -> Result<StripeChanges, StoreError> {
    let keys = resolve_keys(view, &entries)?;
    let mut changes = StripeChanges::with_capacity(entries.len());
    for ((entry, key), base) in
        entries
            .iter()
            .zip(&keys)
            .zip(find_base_records(view, &keys, |key| *key))
    {
        let mut counter_bytes = [0; 8];
        let new_value = match entry.value {
            ValuePart::Full(value) => value,
            ValuePart::Difference(difference) => {
                add_to_counter(base.value, difference, &mut counter_bytes)
                    .ok_or(entry.reject("the base version's value is not a counter"))?
            }
        };
        changes.push_change(key, base.value, new_value, base.rank);
    }
    Ok(changes.finish(view.table.shape().range))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_length_have_their_shortest_encoding() {
        for bit_count in 0..=56u32 {
            for pattern in [u64::MAX, 1 << 63, 0xb6d3_95a7_c1e4_82f9] {
                let (number, mut bytes) = (pattern.unbounded_shr(64 - bit_count), Vec::new());
                append_number(&mut bytes, number);
                assert_eq!(bytes.len() as u32, bit_count.div_ceil(7).max(1));
                assert_eq!(take_number(&mut &bytes[..]), Some(number));
            }
        }
    }
}
