//! Resolution of a block's updates, or of an encoded write set, against a base version.

use kiroa_types::{Key, StateVersion, Update, UpdateList, Value};

use crate::{
    Store, StoreError, WriteSet,
    changes::{REFERENCE_BITS, StripeChanges},
    encoding::{parse_entries, resolve_entries},
    layout::run_tasks,
    record::{RecordRef, compare_keys, copy_value},
    shape::PrefixRange,
    stripe::Reader,
    view::View,
};

#[derive(Clone, Copy)]
struct KeyUpdate<'a> {
    prefix: u64,
    key: &'a Key,
    update: Update<'a>,
}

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

    /// Returns the base value of `key`, and its rank if it exists.
    #[inline]
    pub(crate) fn find_record(&mut self, key: &Key) -> (&'a [u8], Option<usize>) {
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
        let update_count = updates.iter().map(UpdateList::len).sum();
        let updates = updates
            .iter()
            .flat_map(UpdateList::iter)
            .map(|(key, update)| {
                self.layout.check_key(key)?;
                let prefix = key.get_prefix();
                Ok((
                    prefix,
                    KeyUpdate {
                        prefix,
                        key,
                        update,
                    },
                ))
            });
        let groups = self.layout.group_by_stripe(update_count, updates)?;
        self.build_write_set(base, groups, resolve_updates)
    }

    /// Validates and decodes the result of [`WriteSet::encode`] against its `base`.
    pub fn decode_write_set(
        &self,
        base: StateVersion,
        encoded: &[u8],
    ) -> Result<WriteSet, StoreError> {
        self.build_write_set(
            base,
            parse_entries(&self.layout, encoded, |_| true)?,
            resolve_entries,
        )
    }

    fn build_write_set<T: Send>(
        &self,
        base: StateVersion,
        groups: Vec<Vec<T>>,
        resolve_group: impl Fn(&View<'_>, Vec<T>) -> Result<StripeChanges, StoreError> + Sync,
    ) -> Result<WriteSet, StoreError> {
        let version = self.find_version(base)?;
        let item_count = groups.iter().map(Vec::len).sum();
        let stripes = run_tasks(groups, item_count, |index, group| {
            if group.is_empty() {
                return Ok(StripeChanges::default());
            }
            Reader::new(&version)
                .view_records(&self.stripes[index], |view| resolve_group(view, group))?
        })?;
        Ok(WriteSet::new(self.layout, base, stripes))
    }
}

fn resolve_updates(
    view: &View<'_>,
    mut updates: Vec<KeyUpdate<'_>>,
) -> Result<StripeChanges, StoreError> {
    updates.sort_unstable_by(|left, right| {
        left.prefix
            .cmp(&right.prefix)
            .then_with(|| left.key.cmp(right.key))
    });
    let keys: Vec<_> = updates
        .chunk_by(|left, right| left.prefix == right.prefix && left.key == right.key)
        .collect();
    let mut changes = StripeChanges::with_capacity(keys.len());
    let mut neighbors = NeighborCache::new(view);
    for key_updates in view.iter_prefetched(&keys, |key_updates| key_updates[0].prefix) {
        let key = key_updates[0].key;
        let (old_value, rank) = neighbors.find_record(key);
        changes.push_change(
            key,
            old_value,
            fold_updates(old_value, key_updates)?.as_bytes(),
            rank,
        );
    }
    Ok(changes.finish(view.table.shape().range))
}

/// Applies the at most one `Set` of a key, then its credits.
#[inline]
fn fold_updates(old_value: &[u8], updates: &[KeyUpdate<'_>]) -> Result<Value, StoreError> {
    let (mut set_value, mut credit) = (None, 0u64);
    for KeyUpdate { key, update, .. } in updates {
        match *update {
            Update::Credit(amount) => credit = credit.wrapping_add(amount),
            Update::Set(value) if set_value.is_none() => set_value = Some(value),
            Update::Set(_) => return Err(StoreError::DuplicateKey(**key)),
        }
    }
    Ok(copy_value(set_value.unwrap_or(old_value)).apply_credit(credit))
}
