//! Loading of genesis, checkpoints and snapshots.

use std::sync::OnceLock;

use kiroa_types::{GenesisSource, Key, StateVersion, Value};
use parking_lot::Mutex;

use crate::{
    Layout, Store, StoreError,
    changes::StripeChanges,
    encoding::{Entry, apply_entries, check_values, parse_inverse_entries},
    record::{RecordRef, compare_keys, unpack_sorted_records},
    replay::apply_by_stripe,
    shape::PrefixRange,
    stripe::StripeTable,
    table::{Table, UnsortedRecords},
    workers::run_tasks,
};

/// A stripe's records: unsorted until the first write set needs to find them.
#[derive(Debug)]
enum Loader {
    Unsorted(UnsortedRecords),
    Sorted(Box<Table>),
    /// Records were lost to this error, so the stripe must never become part of a store.
    Failed(StoreError),
}

impl Loader {
    fn count_records(&self) -> usize {
        match self {
            Self::Unsorted(records) => records.record_count(),
            Self::Sorted(table) => table.record_count(),
            Self::Failed(_) => 0,
        }
    }

    fn into_table(self, range: PrefixRange) -> Result<Table, StoreError> {
        match self {
            Self::Unsorted(records) => records.into_table(range),
            Self::Sorted(table) => Ok(*table),
            Self::Failed(error) => Err(error),
        }
    }

    /// Sorts the records if necessary, and calls `update` with them.
    fn update_table(
        &mut self,
        range: PrefixRange,
        update: impl FnOnce(&mut Table) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let loader = std::mem::replace(self, Self::Unsorted(UnsortedRecords::new(1)));
        let result = loader
            .into_table(range)
            .and_then(|mut table| update(&mut table).map(|()| Box::new(table)));
        *self = Self::Sorted(result.inspect_err(|error| *self = Self::Failed(error.clone()))?);
        Ok(())
    }

    fn add_records(
        &mut self,
        range: PrefixRange,
        mut records: Vec<RecordRef<'_>>,
    ) -> Result<(), StoreError> {
        if let Self::Unsorted(unsorted) = self {
            unsorted.append_records(&records);
            return Ok(());
        }
        records.sort_unstable_by(|left, right| compare_keys(left.0, right.0));
        self.update_table(range, |table| {
            let (mut changes, mut previous_key) =
                (StripeChanges::with_capacity(records.len()), None);
            for &(key, value) in &records {
                if previous_key.replace(key) == Some(key) || !table.get_value(key).is_empty() {
                    return Err(StoreError::DuplicateKey(*key));
                }
                changes.push_change(key, &[], value, None);
            }
            table.apply_delta(changes.finish(range).to_delta(false), &mut Vec::new());
            Ok(())
        })
    }
}

/// Loads records, then becomes a [`Store`]. A key that is loaded twice is an error, at the latest
/// from [`Self::finish`]. A refused `load_segment` input changes nothing; after any other error,
/// drop the builder.
#[derive(Debug)]
pub struct StoreBuilder {
    layout: Layout,
    stripes: Vec<Mutex<Loader>>,
}

impl StoreBuilder {
    /// Creates a builder without records.
    pub fn new(layout: Layout) -> Self {
        let create_loader = |_| {
            let records = UnsortedRecords::new(layout.records_per_bucket());
            Mutex::new(Loader::Unsorted(records))
        };
        Self {
            layout,
            stripes: (0..layout.stripe_count()).map(create_loader).collect(),
        }
    }

    /// Adds the partition's genesis records.
    pub fn load_genesis(&self, source: &dyn GenesisSource) -> Result<(), StoreError> {
        let first_error = OnceLock::new();
        source.emit_records(
            self.layout.partitioning(),
            self.layout.partition(),
            &|records| {
                if let Err(error) = self.load_records(records) {
                    first_error.get_or_init(|| error);
                }
            },
        );
        first_error.into_inner().map_or(Ok(()), Err)
    }

    /// Adds records of the partition in any order, from any thread. Absent values are skipped.
    pub fn load_records(&self, records: &[(Key, Value)]) -> Result<(), StoreError> {
        let present_records =
            records
                .iter()
                .filter(|(_, value)| !value.is_absent())
                .map(|(key, value)| {
                    self.layout.check_key(key)?;
                    Ok((key.get_prefix(), (key, value.as_bytes())))
                });
        let mut groups = self
            .layout
            .group_by_stripe(records.len(), present_records)?;
        // Starting at a stripe that depends on the batch keeps threads from queueing on one lock.
        let first_index = records.first().map_or(0, |(key, _)| usize::from(key.0[31]));
        for index in (0..groups.len()).map(|offset| (first_index + offset) % self.stripes.len()) {
            self.add_records(index, std::mem::take(&mut groups[index]))?;
        }
        Ok(())
    }

    fn add_records(
        &self,
        stripe_index: usize,
        records: Vec<RecordRef<'_>>,
    ) -> Result<(), StoreError> {
        if records.is_empty() {
            return Ok(());
        }
        self.stripes[stripe_index]
            .lock()
            .add_records(self.layout.get_stripe_range(stripe_index), records)
    }

    /// Validates and adds the result of [`Store::export_segment`], in any order, from any thread.
    pub fn load_segment(&self, segment_index: usize, records: &[u8]) -> Result<(), StoreError> {
        self.load_range(self.layout.get_segment_range(segment_index)?, records)
    }

    /// Like [`Self::load_segment`], for the result of [`Store::export_range`].
    pub fn load_range(&self, range: PrefixRange, records: &[u8]) -> Result<(), StoreError> {
        let stripe_index = self.layout.find_range_stripe(range)?;
        self.add_records(stripe_index, unpack_sorted_records(range, records)?)
    }

    /// Applies the result of [`WriteSet::encode`](crate::WriteSet::encode), without hashing, to the
    /// segments whose index `is_selected` accepts. Those must be at the write set's base version.
    pub fn apply_write_set(
        &self,
        encoded: &[u8],
        is_selected: impl Fn(usize) -> bool + Sync,
    ) -> Result<(), StoreError> {
        self.apply_write_sets(&[encoded], |_, segment_index| is_selected(segment_index))
    }

    /// Applies consecutive write sets as [`Self::apply_write_set`] does, but the stripes do not wait
    /// for each other between them. `is_selected` receives a write set's index and a segment's.
    pub fn apply_write_sets(
        &self,
        write_sets: &[&[u8]],
        is_selected: impl Fn(usize, usize) -> bool + Sync,
    ) -> Result<(), StoreError> {
        self.apply_to_prefixes(write_sets, |index, prefix| {
            is_selected(index, self.layout.find_prefix_segment(prefix))
        })
    }

    /// Like [`Self::apply_write_sets`], but `is_selected` receives a key's first 40 bits, followed by zeros.
    pub fn apply_to_prefixes(
        &self,
        write_sets: &[&[u8]],
        is_selected: impl Fn(usize, u64) -> bool + Sync,
    ) -> Result<(), StoreError> {
        apply_by_stripe(&self.layout, write_sets, is_selected, |index, groups| {
            self.apply_groups(index, groups)
        })?;
        Ok(())
    }

    /// Reverts [`Self::apply_write_set`]: the selected segments must be at the version that the
    /// write set produces, and return to its base version.
    pub fn undo_write_set(
        &self,
        encoded: &[u8],
        is_selected: impl Fn(usize) -> bool,
    ) -> Result<(), StoreError> {
        self.undo_at_prefixes(encoded, |prefix| {
            is_selected(self.layout.find_prefix_segment(prefix))
        })
    }

    /// Like [`Self::undo_write_set`], but `is_selected` receives a key's first 40 bits, followed by zeros.
    pub fn undo_at_prefixes(
        &self,
        encoded: &[u8],
        is_selected: impl Fn(u64) -> bool,
    ) -> Result<(), StoreError> {
        let groups = parse_inverse_entries(&self.layout, encoded, is_selected)?;
        let entry_count = groups.iter().map(Vec::len).sum();
        run_tasks(groups, entry_count, |index, entries| {
            let (keyed, ranked) = entries.into_iter().partition(Entry::has_key);
            self.apply_groups(index, vec![keyed, ranked])
        })?;
        Ok(())
    }

    /// Fails unless the selected keys have the values that `encoded` states for them: the new ones if
    /// `is_applied`, and else the old ones. Applying or reverting it would replace wrong values silently.
    pub fn check_values(
        &self,
        encoded: &[u8],
        is_applied: bool,
        is_selected: impl Fn(u64) -> bool,
    ) -> Result<(), StoreError> {
        check_values(encoded, is_applied, is_selected, |(key, value)| {
            let index = self.layout.find_stripe(key.get_prefix());
            let mut loader = self.stripes[index].lock();
            if matches!(*loader, Loader::Unsorted(_)) {
                let range = self.layout.get_stripe_range(index);
                // The loader keeps an error, and then has no record.
                loader.update_table(range, |_| Ok(())).ok();
            }
            matches!(&*loader, Loader::Sorted(table) if table.get_value(key) == value)
        })
    }

    pub(crate) fn apply_groups(
        &self,
        stripe_index: usize,
        groups: Vec<Vec<Entry<'_>>>,
    ) -> Result<(), StoreError> {
        let range = self.layout.get_stripe_range(stripe_index);
        let mut dirty_prefixes = Vec::new();
        groups
            .iter()
            .filter(|entries| !entries.is_empty())
            .try_for_each(|entries| {
                dirty_prefixes.clear();
                let update = |table: &mut Table| apply_entries(table, entries, &mut dirty_prefixes);
                self.stripes[stripe_index]
                    .lock()
                    .update_table(range, update)
            })
    }

    /// Hashes all records and returns a store whose only version is `version`.
    pub fn finish(self, version: StateVersion) -> Result<Store, StoreError> {
        let (layout, tables) = (self.layout, self.finish_tables()?);
        let record_count = tables.iter().map(|table| table.record_count() as u64).sum();
        let tables = tables.into_iter().map(StripeTable::Resident).collect();
        Store::from_tables(layout, tables, version, record_count, None)
    }

    /// Calls `visit` with the stripe's table, if a write set has changed it.
    pub(crate) fn view_changed_table<R>(
        &self,
        stripe_index: usize,
        visit: impl FnOnce(&Table) -> R,
    ) -> Option<R> {
        match &*self.stripes[stripe_index].lock() {
            Loader::Sorted(table) => Some(visit(table)),
            Loader::Unsorted(_) | Loader::Failed(_) => None,
        }
    }

    pub(crate) fn clear_stripe(&self, stripe_index: usize) {
        let records = UnsortedRecords::new(self.layout.records_per_bucket());
        *self.stripes[stripe_index].lock() = Loader::Unsorted(records);
    }

    pub(crate) fn finish_tables(self) -> Result<Vec<Table>, StoreError> {
        let loaders: Vec<_> = self.stripes.into_iter().map(Mutex::into_inner).collect();
        let record_count = loaders.iter().map(Loader::count_records).sum();
        run_tasks(loaders, record_count, |index, loader| {
            loader.into_table(self.layout.get_stripe_range(index))
        })
    }
}
