//! The records of one stripe at any version: a table with deltas laid over it.

use kiroa_types::Key;

use crate::{
    buffer::prefetch_line,
    changes::Delta,
    record::{RecordRef, compare_keys},
    shape::PrefixRange,
    table::{PREFETCH_DISTANCE, Table},
};

#[derive(Debug)]
pub(crate) struct View<'a> {
    pub(crate) table: &'a Table,
    /// In the order in which they would apply to the table.
    pub(crate) deltas: Vec<Delta<'a>>,
}

impl<'a> View<'a> {
    /// Returns the value of `key`; empty if it is absent.
    #[inline]
    pub(crate) fn get_value(&self, key: &Key) -> &'a [u8] {
        let changed_value = self
            .deltas
            .iter()
            .rev()
            .find_map(|delta| delta.find_value(key));
        changed_value.unwrap_or_else(|| self.table.get_value(key))
    }

    /// Returns whether the table may differ from the view in `range`.
    pub(crate) fn has_changes(&self, range: PrefixRange) -> bool {
        self.deltas
            .iter()
            .any(|delta| !delta.select_changes(range).is_empty())
    }

    /// Replaces `records` with those in `range`, in key order.
    #[inline]
    pub(crate) fn collect_records(&self, range: PrefixRange, records: &mut Vec<RecordRef<'a>>) {
        records.clear();
        for &delta in self.deltas.iter().rev() {
            for change in delta.select_changes(range) {
                records.push((&change.key, delta.get_value(change)));
            }
        }
        let has_changes = !records.is_empty();
        self.table.collect_records(range, records);
        if has_changes {
            // The sort is stable, so the first entry of each key is that of the last delta.
            records.sort_by(|left, right| compare_keys(left.0, right.0));
            records.dedup_by_key(|(key, _)| *key);
            records.retain(|(_, value)| !value.is_empty());
        }
    }

    /// Iterates over `items` while prefetching what lookups of later items' prefixes will access.
    #[inline]
    pub(crate) fn iter_prefetched<'b, T>(
        &self,
        items: &'b [T],
        get_prefix: impl Fn(&T) -> u64,
    ) -> impl Iterator<Item = &'b T> {
        (0..items.len() + 2 * PREFETCH_DISTANCE).filter_map(move |index| {
            if let Some(prefix) = items.get(index).map(&get_prefix) {
                self.table.prefetch_run(prefix);
                self.deltas
                    .iter()
                    .for_each(|delta| delta.changes.prefetch_index(prefix));
            }
            if let Some(prefix) = items
                .get(index.wrapping_sub(PREFETCH_DISTANCE))
                .map(&get_prefix)
            {
                self.table.prefetch_bucket(prefix);
                for delta in &self.deltas {
                    for change in delta.changes.find_candidates(prefix).iter().take(4) {
                        prefetch_line(change);
                    }
                }
            }
            items.get(index.wrapping_sub(2 * PREFETCH_DISTANCE))
        })
    }
}
