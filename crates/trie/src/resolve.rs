//! Resolution of a block's updates, or of an encoded write set, against a base version.

use std::sync::Arc;

use kiroa_types::{Key, StateVersion, Update, UpdateList};

use crate::{
    GroupedUpdates, Store, StoreError, WriteSet,
    base_records::{BaseRecord, find_base_records},
    changes::{StripeChanges, find_neighborhood},
    encoding::{Entry, parse_entries, resolve_entries},
    layout::extract_bits,
    paging::ReadPurpose,
    paging::sort_keys,
    record::{add_to_counter, compare_keys},
    shape::PrefixRange,
    updates::{KeyUpdate, collect_updates},
    version::Version,
    view::View,
};

/// A bin with more updates is sorted by counting again.
const MAX_COMPARED_UPDATES: usize = 64;

impl Store {
    /// Resolves one block's updates against `base`, without changing the store. The result does
    /// not depend on the order of the updates or on their division into lists.
    pub fn resolve(
        &self,
        base: StateVersion,
        updates: &[UpdateList],
    ) -> Result<WriteSet, StoreError> {
        let group_list = |list| GroupedUpdates::new(self.layout.partitioning(), list);
        self.resolve_grouped(base, &updates.iter().map(group_list).collect::<Vec<_>>())
    }

    /// Like [`Self::resolve`], for lists that were grouped as they arrived.
    ///
    /// # Panics
    /// If a list was grouped for another partitioning than the store's.
    pub fn resolve_grouped(
        &self,
        base: StateVersion,
        lists: &[GroupedUpdates],
    ) -> Result<WriteSet, StoreError> {
        self.resolve_lists(base, lists.iter())
    }

    pub(crate) fn resolve_lists<'a>(
        &self,
        base: StateVersion,
        lists: impl Iterator<Item = &'a GroupedUpdates> + Clone + Sync,
    ) -> Result<WriteSet, StoreError> {
        let update_count = lists.clone().map(GroupedUpdates::count_updates).sum();
        let collect_group = |index| collect_updates(lists.clone(), &self.layout, index);
        let select_key = |update: &KeyUpdate<'a>| Ok(update.get_key());
        self.build_write_set(
            &self.find_version(base)?,
            update_count,
            collect_group,
            select_key,
            resolve_updates,
        )
    }

    /// Validates and decodes the result of [`WriteSet::encode`] against its `base`.
    pub fn decode_write_set(
        &self,
        base: StateVersion,
        encoded: &[u8],
    ) -> Result<WriteSet, StoreError> {
        self.decode_at_version(&self.find_version(base)?, encoded)
    }

    pub(crate) fn decode_at_version(
        &self,
        base: &Arc<Version>,
        encoded: &[u8],
    ) -> Result<WriteSet, StoreError> {
        self.decode_entries(base, &parse_entries(&self.layout, encoded, |_| true)?)
    }

    /// Resolves the entries of each stripe against `base`.
    pub(crate) fn decode_entries<'a>(
        &self,
        base: &Arc<Version>,
        groups: &[Vec<Entry<'a>>],
    ) -> Result<WriteSet, StoreError> {
        let entry_count = groups.iter().map(Vec::len).sum();
        let select_key =
            |entry: &Entry<'a>| entry.get_key().ok_or(find_neighborhood(entry.prefix()));
        let collect_group = |index: usize| Ok(groups[index].clone());
        self.build_write_set(
            base,
            entry_count,
            collect_group,
            select_key,
            resolve_entries,
        )
    }

    /// `collect_group` yields the items of one stripe; there are `item_count` in all. `select_key`
    /// returns an item's key, or else the range of the records that can identify it.
    fn build_write_set<'a, T>(
        &self,
        base: &Arc<Version>,
        item_count: usize,
        collect_group: impl Fn(usize) -> Result<Vec<T>, StoreError> + Sync,
        select_key: impl Fn(&T) -> Result<&'a Key, PrefixRange> + Sync,
        resolve_group: impl Fn(View<'_>, Vec<T>) -> Result<StripeChanges, StoreError> + Sync,
    ) -> Result<WriteSet, StoreError> {
        let reader = self.create_key_reader(base)?;
        let indexes = (0..self.stripes.len()).collect();
        let stripes = self.run_attempts(
            ReadPurpose::Block,
            indexes,
            item_count,
            |&mut index, reads| {
                let (stripe, mut reader) = (&self.stripes[index], reader.clone());
                let mut group = collect_group(index)?;
                if group.is_empty() {
                    return Ok(StripeChanges::default());
                }
                let resolve = |view: View<'_>| resolve_group(view, std::mem::take(&mut group));
                if let Some(changes) = reader.view_records(stripe, resolve)? {
                    return Ok(changes?);
                }
                let keys = sort_keys(group.iter().filter_map(|item| select_key(item).ok()));
                let mut ranges: Vec<_> = group
                    .iter()
                    .filter_map(|item| select_key(item).err())
                    .collect();
                ranges.dedup();
                let table = reader.copy_paged_records(stripe, &keys, &ranges, reads)?;
                Ok(resolve_group(View::from_table(&table), group)?.mark_paged())
            },
        )?;
        Ok(WriteSet::new(self.layout, base.id, stripes))
    }
}

/// Sorts `updates`, whose keys share `depth` bits, by key. A counting sort on the next bits leaves
/// few keys out of order, so the comparison sorts that follow are short.
fn sort_updates<'a>(updates: &[KeyUpdate<'a>], depth: u32) -> Vec<KeyUpdate<'a>> {
    let bit_count = (updates.len().max(1).ilog2() + 3).min(20);
    let find_bin = |update: &KeyUpdate<'_>| extract_bits(update.prefix, depth, bit_count);
    let mut starts = vec![0u32; 1 << bit_count];
    updates
        .iter()
        .for_each(|update| starts[find_bin(update)] += 1);
    starts
        .iter_mut()
        .fold(0, |start, count| start + std::mem::replace(count, start));
    let mut sorted = updates.to_vec();
    for update in updates {
        let start = &mut starts[find_bin(update)];
        sorted[*start as usize] = *update;
        *start += 1;
    }
    for bin in sorted
        .chunk_by_mut(|left, right| find_bin(left) == find_bin(right))
        .filter(|bin| bin.len() > 1)
    {
        let count_shared_bits =
            |update: &KeyUpdate<'_>| (update.prefix ^ bin[0].prefix).leading_zeros();
        if bin.len() > MAX_COMPARED_UPDATES
            && let Some(depth @ ..64) = bin.iter().map(count_shared_bits).min()
        {
            let sorted_bin = sort_updates(bin, depth);
            bin.copy_from_slice(&sorted_bin);
            continue;
        }
        bin.sort_unstable_by(|left, right| {
            left.prefix
                .cmp(&right.prefix)
                .then_with(|| compare_keys(left.get_key(), right.get_key()))
        });
    }
    sorted
}

fn resolve_updates(
    view: View<'_>,
    updates: Vec<KeyUpdate<'_>>,
) -> Result<StripeChanges, StoreError> {
    let mut changes = StripeChanges::with_capacity(updates.len());
    resolve_keys(view, &updates, |resolved| {
        resolved.append_change(&mut changes);
        Ok(())
    })?;
    Ok(changes.finish(view.table.shape().range))
}

/// Calls `visit` with each key of `updates`, in ascending order.
#[inline(always)]
pub(crate) fn resolve_keys<'a>(
    view: View<'a>,
    updates: &[KeyUpdate<'a>],
    mut visit: impl FnMut(ResolvedKey<'a>) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let updates = sort_updates(updates, view.table.shape().range.depth);
    let mut keys = Vec::with_capacity(updates.len());
    keys.extend(
        updates.chunk_by(|left, right| {
            left.prefix == right.prefix && left.get_key() == right.get_key()
        }),
    );
    let base_records = find_base_records(view, &keys, |key_updates| key_updates[0].get_key());
    for (key_updates, base) in keys.iter().zip(base_records) {
        let mut resolved = ResolvedKey {
            key: key_updates[0].get_key(),
            base,
            set_value: None,
            credit: 0,
        };
        for update in *key_updates {
            match update.get_update() {
                Update::Credit(amount) => resolved.add_updates(None, amount)?,
                Update::Set(value) => resolved.add_updates(Some(value), 0)?,
            }
        }
        visit(resolved)?;
    }
    Ok(())
}

/// A key's base record, its at most one `Set`, and the sum of its credits.
pub(crate) struct ResolvedKey<'a> {
    pub(crate) key: &'a Key,
    pub(crate) base: BaseRecord<'a>,
    pub(crate) set_value: Option<&'a [u8]>,
    pub(crate) credit: u64,
}

impl<'a> ResolvedKey<'a> {
    /// Fails if `set_value` is the key's second.
    #[inline(always)]
    pub(crate) fn add_updates(
        &mut self,
        set_value: Option<&'a [u8]>,
        credit: u64,
    ) -> Result<(), StoreError> {
        if self.set_value.is_some() && set_value.is_some() {
            return Err(StoreError::DuplicateKey(*self.key));
        }
        self.set_value = self.set_value.or(set_value);
        self.credit = self.credit.wrapping_add(credit);
        Ok(())
    }

    #[inline(always)]
    pub(crate) fn append_change(self, changes: &mut StripeChanges) {
        let value = self.set_value.unwrap_or(self.base.value);
        let mut counter_bytes = [0; 8];
        let value = add_to_counter(value, self.credit, &mut counter_bytes).unwrap_or(value);
        changes.push_change(self.key, self.base.value, value, self.base.rank);
    }
}
