//! Resolution of a block's updates, or of an encoded write set, against a base version.

use kiroa_types::{Key, StateVersion, Update, UpdateList};

use crate::{
    GroupedUpdates, Store, StoreError, WriteSet,
    changes::{REFERENCE_BITS, StripeChanges},
    encoding::{parse_entries, resolve_entries},
    layout::extract_bits,
    record::{Record, RecordRef, add_to_counter, compare_keys},
    shape::PrefixRange,
    stripe::Reader,
    updates::{KeyUpdate, collect_updates},
    view::View,
    workers::run_tasks,
};

/// Finds the base records that share their first [`REFERENCE_BITS`] with ascending prefixes. Each
/// such set is collected once, however many keys fall into it.
pub(crate) struct NeighborCache<'a, 'b> {
    view: &'b View<'a>,
    range: PrefixRange,
    records: Vec<RecordRef<'a>>,
}

impl<'a, 'b> NeighborCache<'a, 'b> {
    pub(crate) fn new(view: &'b View<'a>) -> Self {
        Self {
            view,
            range: PrefixRange::ALL,
            records: Vec::new(),
        }
    }

    #[inline]
    pub(crate) fn list_neighbors(&mut self, prefix: u64) -> &[RecordRef<'a>] {
        let range = PrefixRange::from_prefix(prefix, REFERENCE_BITS);
        if self.range != range {
            self.range = range;
            self.view.collect_records(range, &mut self.records);
        }
        &self.records
    }

    /// Returns the base value of `key`, which belongs in `bucket`, and its rank if it exists.
    #[inline(always)]
    pub(crate) fn find_record(
        &mut self,
        bucket: &'a [Record],
        key: &Key,
    ) -> (&'a [u8], Option<usize>) {
        if self.view.is_isolated(bucket, key) {
            let value = self.view.find_value(bucket, key);
            return (value, (!value.is_empty()).then_some(0));
        }
        self.find_ranked_record(key)
    }

    #[cold]
    fn find_ranked_record(&mut self, key: &Key) -> (&'a [u8], Option<usize>) {
        let neighbors = self.list_neighbors(key.get_prefix());
        let rank = neighbors
            .binary_search_by(|(neighbor, _)| compare_keys(neighbor, key))
            .ok();
        (rank.map_or(&[], |rank| neighbors[rank].1), rank)
    }
}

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
        let update_count = lists.iter().map(GroupedUpdates::count_updates).sum();
        let collect_group = |index, ()| collect_updates(lists, &self.layout, index);
        let inputs = vec![(); self.stripes.len()];
        self.build_write_set(base, inputs, update_count, collect_group, resolve_updates)
    }

    /// Validates and decodes the result of [`WriteSet::encode`] against its `base`.
    pub fn decode_write_set(
        &self,
        base: StateVersion,
        encoded: &[u8],
    ) -> Result<WriteSet, StoreError> {
        let groups = parse_entries(&self.layout, encoded, |_| true)?;
        let entry_count = groups.iter().map(Vec::len).sum();
        self.build_write_set(
            base,
            groups,
            entry_count,
            |_, group| Ok(group),
            resolve_entries,
        )
    }

    /// Each of `inputs` yields the items of one stripe. There are `item_count` in all.
    fn build_write_set<I: Send, T>(
        &self,
        base: StateVersion,
        inputs: Vec<I>,
        item_count: usize,
        collect_group: impl Fn(usize, I) -> Result<Vec<T>, StoreError> + Sync,
        resolve_group: impl Fn(&View<'_>, Vec<T>) -> Result<StripeChanges, StoreError> + Sync,
    ) -> Result<WriteSet, StoreError> {
        let version = self.find_version(base)?;
        let stripes = run_tasks(inputs, item_count, |index, input| {
            let group = collect_group(index, input)?;
            if group.is_empty() {
                return Ok(StripeChanges::default());
            }
            Reader::new(&version)
                .view_records(&self.stripes[index], |view| resolve_group(view, group))?
        })?;
        Ok(WriteSet::new(self.layout, base, stripes))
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
        bin.sort_unstable_by(|left, right| {
            left.prefix
                .cmp(&right.prefix)
                .then_with(|| compare_keys(left.get_key(), right.get_key()))
        });
    }
    sorted
}

fn resolve_updates(
    view: &View<'_>,
    updates: Vec<KeyUpdate<'_>>,
) -> Result<StripeChanges, StoreError> {
    let range = view.table.shape().range;
    let updates = sort_updates(&updates, range.depth);
    let mut keys = Vec::with_capacity(updates.len());
    keys.extend(
        updates.chunk_by(|left, right| {
            left.prefix == right.prefix && left.get_key() == right.get_key()
        }),
    );
    let mut changes = StripeChanges::with_capacity(keys.len());
    let mut neighbors = NeighborCache::new(view);
    view.visit_buckets(
        &keys,
        |key_updates| key_updates[0].prefix,
        |key_updates, bucket| {
            let key = key_updates[0].get_key();
            let (old_value, rank) = neighbors.find_record(bucket, key);
            let (set_value, credit) = fold_updates(key_updates)?;
            let value = set_value.unwrap_or(old_value);
            let mut counter_bytes = [0; 8];
            changes.push_change(
                key,
                old_value,
                add_to_counter(value, credit, &mut counter_bytes).unwrap_or(value),
                rank,
            );
            Ok(())
        },
    )?;
    Ok(changes.finish(range))
}

/// Returns the at most one `Set` of a key, and the sum of its credits.
#[inline(always)]
fn fold_updates<'a>(updates: &[KeyUpdate<'a>]) -> Result<(Option<&'a [u8]>, u64), StoreError> {
    let (mut set_value, mut credit) = (None, 0u64);
    for update in updates {
        match update.get_update() {
            Update::Credit(amount) => credit = credit.wrapping_add(amount),
            Update::Set(value) if set_value.is_none() => set_value = Some(value),
            Update::Set(_) => return Err(StoreError::DuplicateKey(*update.get_key())),
        }
    }
    Ok((set_value, credit))
}
