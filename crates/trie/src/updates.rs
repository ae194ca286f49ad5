//! One list of updates, grouped so that each stripe finds its own without scanning the others.

use kiroa_types::{Key, Partitioning, Update, UpdateList};

use crate::{
    Layout, StoreError,
    layout::{MAX_STRIPE_BITS, extract_bits},
    record::{Slot, ValuePool},
};

const GROUP_COUNT: usize = 1 << MAX_STRIPE_BITS;

#[derive(Clone, Copy, Debug, Default)]
struct Entry {
    key: Key,
    /// The value, or the amount of a credit.
    slot: Slot,
    is_credit: bool,
}

/// The input of [`Store::resolve_grouped`](crate::Store::resolve_grouped). Creating it costs about
/// as much as parsing the list, and is fastest while that is still in the cache.
#[derive(Debug)]
pub struct GroupedUpdates {
    partitioning: Partitioning,
    /// Ordered by the key bits that can select a stripe.
    entries: Vec<Entry>,
    /// The boundaries of the groups in `entries`.
    group_starts: [usize; GROUP_COUNT + 1],
    pool: ValuePool,
}

impl GroupedUpdates {
    /// Groups `updates` for any store of a partition of `partitioning`.
    pub fn new(partitioning: Partitioning, updates: &UpdateList) -> Self {
        let depth = partitioning.prefix_bits();
        let find_group = |key: &Key| extract_bits(key.get_prefix(), depth, MAX_STRIPE_BITS);
        let mut group_starts = [0; GROUP_COUNT + 1];
        for (key, _) in updates.iter() {
            group_starts[find_group(key) + 1] += 1;
        }
        for group in 0..GROUP_COUNT {
            group_starts[group + 1] += group_starts[group];
        }
        let (mut entries, mut pool) = (vec![Entry::default(); updates.len()], ValuePool::default());
        let mut next_indexes = group_starts;
        for (&key, update) in updates.iter() {
            let (slot, is_credit) = match update {
                Update::Set(value) => (pool.store_value(value), false),
                Update::Credit(amount) => (pool.store_value(&amount.to_le_bytes()), true),
            };
            let next_index = &mut next_indexes[find_group(&key)];
            entries[*next_index] = Entry {
                key,
                slot,
                is_credit,
            };
            *next_index += 1;
        }
        Self {
            partitioning,
            entries,
            group_starts,
            pool,
        }
    }

    pub(crate) fn count_updates(&self) -> usize {
        self.entries.len()
    }

    fn select_entries(&self, layout: &Layout, stripe_index: usize) -> &[Entry] {
        assert_eq!(self.partitioning, layout.partitioning());
        let group_count = GROUP_COUNT / layout.stripe_count();
        let first_group = stripe_index * group_count;
        &self.entries[self.group_starts[first_group]..self.group_starts[first_group + group_count]]
    }
}

/// An update with its key.
#[derive(Clone, Copy)]
pub(crate) struct KeyUpdate<'a> {
    pub(crate) prefix: u64,
    entry: &'a Entry,
    pool: &'a ValuePool,
}

impl<'a> KeyUpdate<'a> {
    #[inline(always)]
    pub(crate) fn get_key(self) -> &'a Key {
        &self.entry.key
    }

    #[inline(always)]
    pub(crate) fn get_update(self) -> Update<'a> {
        match self.entry.is_credit {
            true => Update::Credit(u64::from_le_bytes(self.entry.slot.get_inline_value().0)),
            false => Update::Set(self.pool.get_value(&self.entry.slot)),
        }
    }
}

/// Collects the updates of one stripe from all `lists`.
pub(crate) fn collect_updates<'a>(
    lists: impl Iterator<Item = &'a GroupedUpdates> + Clone,
    layout: &Layout,
    stripe_index: usize,
) -> Result<Vec<KeyUpdate<'a>>, StoreError> {
    let select_entries = |list: &'a GroupedUpdates| list.select_entries(layout, stripe_index);
    let update_count = lists.clone().map(|list| select_entries(list).len()).sum();
    let mut updates = Vec::with_capacity(update_count);
    for list in lists {
        updates.extend(select_entries(list).iter().map(|entry| KeyUpdate {
            prefix: entry.key.get_prefix(),
            entry,
            pool: &list.pool,
        }));
    }
    for update in &updates {
        layout.check_key(update.get_key())?;
    }
    Ok(updates)
}
