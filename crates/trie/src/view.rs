//! The records of one stripe at any version: a table with deltas laid over it.

use std::convert::Infallible;

use kiroa_types::Key;

use crate::{
    changes::{Delta, REFERENCE_BITS, StripeChanges},
    record::{Record, RecordRef, compare_keys},
    shape::PrefixRange,
    table::{BURST_SIZE, Table},
};

#[derive(Debug)]
pub(crate) struct View<'a> {
    pub(crate) table: &'a Table,
    /// In the order in which they would apply to the table.
    pub(crate) deltas: Vec<Delta<'a>>,
}

impl<'a> View<'a> {
    /// Returns the value of `key`, which belongs in `bucket`; empty if it is absent.
    #[inline(always)]
    pub(crate) fn find_value(&self, bucket: &'a [Record], key: &Key) -> &'a [u8] {
        for delta in self.deltas.iter().rev() {
            if let Some(value) = delta.find_value(key) {
                return value;
            }
        }
        self.table.find_value(bucket, key)
    }

    /// Returns whether no record of `bucket`, the bucket of `key`, and no change has another key
    /// with the same [`REFERENCE_BITS`]. It answers false for long buckets instead of scanning them.
    #[inline(always)]
    pub(crate) fn is_isolated(&self, bucket: &[Record], key: &Key) -> bool {
        let range = PrefixRange::from_prefix(key.get_prefix(), REFERENCE_BITS);
        let is_neighbor = |other: &Key| range.contains(other.get_prefix()) && other != key;
        bucket.len() <= 32
            && !bucket.iter().any(|record| is_neighbor(&record.key))
            && self.deltas.iter().all(|delta| {
                !delta
                    .select_changes(range)
                    .iter()
                    .any(|change| is_neighbor(&change.key))
            })
    }

    /// Returns the net changes of all deltas in `range`.
    pub(crate) fn merge_deltas(&self, range: PrefixRange) -> StripeChanges {
        let mut changes = Vec::new();
        self.append_changes(range, &mut changes);
        keep_first_entries(&mut changes);
        let mut merged = StripeChanges::with_capacity(changes.len());
        let table_view = View {
            table: self.table,
            deltas: Vec::new(),
        };
        let Ok(()) = table_view.visit_buckets::<_, Infallible>(
            &changes,
            |(key, _)| key.get_prefix(),
            |&(key, value), bucket| {
                merged.push_change(key, self.table.find_value(bucket, key), value, None);
                Ok(())
            },
        );
        merged.finish(self.table.shape().range)
    }

    /// Appends the changes in `range`, the last delta's first.
    #[inline]
    fn append_changes(&self, range: PrefixRange, records: &mut Vec<RecordRef<'a>>) {
        for &delta in self.deltas.iter().rev() {
            for change in delta.select_changes(range) {
                records.push((&change.key, delta.get_value(change)));
            }
        }
    }

    /// Replaces `records` with those in `range`, in key order.
    #[inline]
    pub(crate) fn collect_records(&self, range: PrefixRange, records: &mut Vec<RecordRef<'a>>) {
        records.clear();
        self.append_changes(range, records);
        let has_changes = !records.is_empty();
        self.table.collect_records(range, records);
        if has_changes {
            keep_first_entries(records);
            records.retain(|(_, value)| !value.is_empty());
        }
    }

    /// Calls `visit` with each of `items` and the part of a bucket that covers its prefix.
    #[inline(always)]
    pub(crate) fn visit_buckets<T, E>(
        &self,
        items: &[T],
        get_prefix: impl Fn(&T) -> u64,
        mut visit: impl FnMut(&T, &'a [Record]) -> Result<(), E>,
    ) -> Result<(), E> {
        for burst in items.chunks(BURST_SIZE) {
            let prefixes = burst.iter().map(&get_prefix);
            for delta in &self.deltas {
                (prefixes.clone()).for_each(|prefix| delta.changes.prefetch_index(prefix));
            }
            let located = self.table.locate_candidates(prefixes.clone());
            for delta in &self.deltas {
                (prefixes.clone()).for_each(|prefix| delta.changes.prefetch_candidates(prefix));
            }
            for (item, candidates) in burst.iter().zip(&located) {
                visit(item, candidates)?;
            }
        }
        Ok(())
    }
}

/// Sorts `records` by key and keeps the first entry of each key.
fn keep_first_entries(records: &mut Vec<RecordRef<'_>>) {
    records.sort_by(|left, right| compare_keys(left.0, right.0));
    records.dedup_by_key(|(key, _)| *key);
}
