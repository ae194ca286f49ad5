//! Applying a delta to a table, and fitting its number of buckets.

use super::{
    BUCKET_LINES, BURST_SIZE, PreparedChange, Table, choose_bucket_count, find_entry_index,
    lookup::{find_record, locate_runs},
    weigh_bucket,
};
use crate::{
    bucket::BucketEntry,
    buckets::MAX_RUN_DEPTH,
    buffer::prefetch_lines,
    changes::{Change, Delta},
    shape::PrefixRange,
};

impl Table {
    /// Applies `delta`, whose old values are the table's, and appends a prefix in each run that
    /// changes to `dirty_prefixes`.
    pub(crate) fn apply_delta(&mut self, delta: Delta<'_>, dirty_prefixes: &mut Vec<u64>) {
        for change in self.apply_last_delta(delta, dirty_prefixes) {
            dirty_prefixes.push(self.prepared.get_prefix(change));
        }
    }

    /// Like [`Self::apply_delta`], but returns the changes of prepared keys in place of their
    /// prefixes. They must be hashed before the table changes again.
    pub(crate) fn apply_last_delta(
        &mut self,
        delta: Delta<'_>,
        dirty_prefixes: &mut Vec<u64>,
    ) -> Vec<PreparedChange> {
        let (mut prepared_changes, changes) = self.apply_prepared_changes(delta);
        let first_dirty_index = dirty_prefixes.len();
        dirty_prefixes.extend(changes.iter().map(|change| change.get_prefix()));
        let mut resizing_changes = Vec::new();
        for burst in changes.chunks(BURST_SIZE) {
            // A run that cannot be divided may be long, so it is rebuilt only once.
            let first_run = PrefixRange::from_prefix(burst[0].get_prefix(), MAX_RUN_DEPTH);
            if !(resizing_changes.last())
                .is_some_and(|change: &&Change| first_run.contains(change.get_prefix()))
            {
                self.rebuild_buckets(delta, &mut resizing_changes, dirty_prefixes);
            }
            self.replace_values(delta, burst, &mut resizing_changes);
        }
        self.rebuild_buckets(delta, &mut resizing_changes, dirty_prefixes);
        self.record_count = (self.record_count).saturating_add_signed(delta.count_added_records());
        // A split can raise the weight, so the limit keeps the work in proportion to the delta.
        for _ in delta.list_changes() {
            let bucket_count = choose_bucket_count(self.weight, self.records_per_bucket);
            if self.shape.bucket_count < bucket_count {
                self.split_bucket(dirty_prefixes);
            } else if self.shape.bucket_count > 2 * bucket_count {
                self.merge_buckets(dirty_prefixes);
            } else {
                break;
            }
        }
        let dirty_prefixes = &mut dirty_prefixes[first_dirty_index..];
        (self.prepared).finish_delta(self.shape, dirty_prefixes, &mut prepared_changes);
        prepared_changes
    }

    /// Applies the changes of `burst` that keep their record, and appends the others to
    /// `resizing_changes`.
    #[inline]
    fn replace_values<'a>(
        &mut self,
        delta: Delta<'_>,
        burst: &[&'a Change],
        resizing_changes: &mut Vec<&'a Change>,
    ) {
        let locations = locate_runs(burst.len(), |index| (&*self, burst[index].get_prefix()));
        // Hashing reads the whole of each run next.
        let records = self.buckets.get_all_records();
        for location in &locations[..burst.len()] {
            prefetch_lines::<BUCKET_LINES, _>(&records[location.entry.to_range()]);
        }
        for (change, location) in burst.iter().zip(locations) {
            let part = location.select_part(change.get_prefix());
            let candidates = &self.buckets.get_all_records()[part.clone()];
            let keeps_record = change.count_added_records() == 0;
            match keeps_record
                .then(|| find_record(candidates, &change.key))
                .flatten()
            {
                Some(offset) => {
                    (self.buckets).replace_value(part.start + offset, delta.get_value(change))
                }
                None => resizing_changes.push(change),
            }
        }
    }

    /// Applies and removes `changes`.
    fn rebuild_buckets(
        &mut self,
        delta: Delta<'_>,
        changes: &mut Vec<&Change>,
        dirty_prefixes: &mut Vec<u64>,
    ) {
        let mut rest = &changes[..];
        while let Some(change) = rest.first() {
            let node = self.shape.find_bucket(change.get_prefix());
            let bucket = (self.take_entry(node), self.shape.get_range(node));
            let entry = self
                .buckets
                .update_run(bucket, delta, &mut rest, dirty_prefixes);
            self.insert_entry(node, entry);
        }
        changes.clear();
    }

    /// Returns the entry of `node`, which the caller replaces or removes.
    fn take_entry(&mut self, node: usize) -> BucketEntry {
        let entry = self.get_entry(node);
        self.weight -= weigh_bucket(entry.count_records(), self.records_per_bucket);
        entry
    }

    fn insert_entry(&mut self, node: usize, entry: BucketEntry) {
        self.weight += weigh_bucket(entry.count_records(), self.records_per_bucket);
        self.entries[find_entry_index(node)] = entry;
    }

    fn split_bucket(&mut self, dirty_prefixes: &mut Vec<u64>) {
        let node = self.shape.bucket_count;
        let (entry, range) = (self.take_entry(node), self.shape.get_range(node));
        let [lower, upper] = self.buckets.split_bucket(entry, range);
        self.shape.bucket_count += 1;
        self.entries.grow(self.shape.bucket_count);
        self.insert_entry(2 * node, lower);
        self.insert_entry(2 * node + 1, upper);
        dirty_prefixes.extend(range.to_halves().map(|half| half.first));
    }

    fn merge_buckets(&mut self, dirty_prefixes: &mut Vec<u64>) {
        let node = self.shape.bucket_count - 1;
        let children = [2 * node, 2 * node + 1].map(|child| self.take_entry(child));
        let range = self.shape.get_range(node);
        let entry = self.buckets.merge_buckets(children, range, dirty_prefixes);
        self.shape.bucket_count = node;
        self.insert_entry(node, entry);
        dirty_prefixes.push(range.first);
    }
}
