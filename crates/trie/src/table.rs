//! The records of one stripe at one version, in sorted buckets.

use kiroa_types::Key;

use crate::{
    StoreError,
    arena::{Arena, Run},
    buffer::{Buffer, prefetch_line, prefetch_lines},
    changes::{Change, Delta},
    record::{Record, RecordRef, ValuePool, compare_keys},
    shape::{PrefixRange, Shape},
};

/// The mean bucket size. Larger buckets save memory and cost hashes: see `journal/trie-layout.md`.
const RECORDS_PER_BUCKET: usize = 5;

/// Number of lookups by which prefetches run ahead: a memory latency divided by a lookup's time.
const PREFETCH_DISTANCE: usize = 16;
/// Number of cache lines prefetched for a bucket: about eight records.
const PREFETCH_LINES: usize = 6;
/// Longer buckets are searched by bisection.
const MAX_SCAN_RECORDS: usize = 16;

/// Returns the index in `Table::runs` of the bucket at `node`. A left child keeps its parent's
/// index, so the indexes stay dense as buckets split.
#[inline]
fn find_run_index(node: usize) -> usize {
    node >> node.trailing_zeros() >> 1
}

/// Records in any order, before they become a [`Table`].
#[derive(Debug)]
pub(crate) struct UnsortedRecords {
    records: Buffer<Record>,
    pool: ValuePool,
}

impl Default for UnsortedRecords {
    fn default() -> Self {
        Self {
            records: Buffer::new(),
            pool: ValuePool::default(),
        }
    }
}

impl UnsortedRecords {
    pub(crate) fn record_count(&self) -> usize {
        self.records.len()
    }

    pub(crate) fn append_records(&mut self, records: &[RecordRef<'_>]) {
        let start = self.records.len();
        self.records.grow(start + records.len());
        for (record, &(&key, value)) in self.records[start..].iter_mut().zip(records) {
            *record = Record {
                key,
                slot: self.pool.store_value(value),
            };
        }
    }

    /// Sorts the records, which are all in `range`, in place and indexes them.
    pub(crate) fn into_table(mut self, range: PrefixRange) -> Result<Table, StoreError> {
        self.records
            .sort_unstable_by(|left, right| compare_keys(&left.key, &right.key));
        if let Some(pair) = self
            .records
            .windows(2)
            .find(|pair| pair[0].key == pair[1].key)
        {
            return Err(StoreError::DuplicateKey(pair[0].key));
        }
        let record_count = self.records.len();
        let shape = Shape {
            range,
            bucket_count: choose_bucket_count(record_count),
        };
        let mut runs = Buffer::new();
        runs.grow(shape.bucket_count);
        let mut arena = Arena::new(self.records);
        let mut start = 0;
        while start < record_count {
            let rest = arena.get_records(Run::new(start, record_count - start));
            let node = shape.find_bucket(rest[0].key.get_prefix());
            let last = shape.get_range(node).last();
            let count = rest
                .iter()
                .take_while(|record| record.key.get_prefix() <= last)
                .count();
            runs[find_run_index(node)] = arena.adopt_run(start, count);
            start += count;
        }
        Ok(Table {
            shape,
            runs,
            arena,
            pool: self.pool,
            record_count,
            scratch: Vec::new(),
        })
    }
}

fn choose_bucket_count(record_count: usize) -> usize {
    (record_count / RECORDS_PER_BUCKET).max(1)
}

/// An ordered map from the keys of one prefix range to values.
#[derive(Debug)]
pub(crate) struct Table {
    shape: Shape,
    /// The records of each bucket.
    runs: Buffer<Run>,
    arena: Arena,
    pool: ValuePool,
    record_count: usize,
    scratch: Vec<Record>,
}

impl Table {
    #[inline]
    pub(crate) fn shape(&self) -> Shape {
        self.shape
    }

    pub(crate) fn record_count(&self) -> usize {
        self.record_count
    }

    #[inline]
    pub(crate) fn get_bucket(&self, node: usize) -> &[Record] {
        self.arena.get_records(self.runs[find_run_index(node)])
    }

    #[inline]
    pub(crate) fn borrow_record<'a>(&'a self, record: &'a Record) -> RecordRef<'a> {
        (&record.key, self.pool.get_value(&record.slot))
    }

    /// Finds the bucket of each of `prefixes`. The loop is short and has no unpredictable branch,
    /// so that its cache misses overlap.
    #[inline]
    pub(crate) fn locate_buckets(&self, prefixes: impl Iterator<Item = u64>) -> Vec<Run> {
        let (shape, runs) = (self.shape, &self.runs[..]);
        let addresses: Vec<_> = prefixes
            .map(|prefix| &runs[find_run_index(shape.find_bucket(prefix))])
            .inspect(|&run| prefetch_line(run))
            .collect();
        let located: Vec<_> = addresses.into_iter().copied().collect();
        located
            .iter()
            .take(PREFETCH_DISTANCE)
            .for_each(|&run| self.prefetch_bucket(run));
        located
    }

    /// Returns bucket `index` of the result of `locate_buckets`, and prefetches a later one.
    #[inline(always)]
    pub(crate) fn get_located_bucket(&self, located: &[Run], index: usize) -> &[Record] {
        if let Some(&run) = located.get(index + PREFETCH_DISTANCE) {
            self.prefetch_bucket(run);
        }
        self.arena.get_records(located[index])
    }

    #[inline(always)]
    fn prefetch_bucket(&self, run: Run) {
        prefetch_lines::<PREFETCH_LINES, _>(self.arena.get_records(run));
    }

    /// Returns the value of `key`, which belongs in `bucket`; empty if it is absent.
    #[inline(always)]
    pub(crate) fn find_value<'a>(&'a self, bucket: &'a [Record], key: &Key) -> &'a [u8] {
        find_record(bucket, key).map_or(&[], |index| self.pool.get_value(&bucket[index].slot))
    }

    /// Returns the value of `key`; empty if it is absent.
    pub(crate) fn get_value(&self, key: &Key) -> &[u8] {
        self.find_value(
            self.get_bucket(self.shape.find_bucket(key.get_prefix())),
            key,
        )
    }

    /// Appends the records in `range`, in key order.
    #[inline]
    pub(crate) fn collect_records<'a>(
        &'a self,
        range: PrefixRange,
        records: &mut Vec<RecordRef<'a>>,
    ) {
        for node in self.shape.list_buckets(range) {
            let mut bucket = self.get_bucket(node);
            if self.shape.get_range(node).depth < range.depth {
                bucket = range.select_items(bucket, |record| record.key.get_prefix());
            }
            records.extend(bucket.iter().map(|record| self.borrow_record(record)));
        }
    }

    /// Applies `delta`, and appends a prefix in each bucket that changes to `dirty_prefixes`.
    pub(crate) fn apply_delta(&mut self, delta: Delta<'_>, dirty_prefixes: &mut Vec<u64>) {
        // Splitting first keeps buckets small while many records arrive at once.
        let final_count = self
            .record_count
            .saturating_add_signed(delta.count_added_records());
        while self.shape.bucket_count < choose_bucket_count(final_count) {
            self.split_bucket(dirty_prefixes);
        }
        let (shape, changes) = (self.shape, delta.list_changes());
        let find_bucket = |change: &Change| shape.find_bucket(change.key.get_prefix());
        let located = self.locate_buckets(changes.iter().map(|change| change.key.get_prefix()));
        let mut index = 0;
        for bucket_changes in
            changes.chunk_by(|left, right| find_bucket(left) == find_bucket(right))
        {
            for &run in located
                .iter()
                .skip(index + PREFETCH_DISTANCE)
                .take(bucket_changes.len())
            {
                self.prefetch_bucket(run);
            }
            prefetch_line(changes.as_ptr().wrapping_add(index + PREFETCH_DISTANCE));
            dirty_prefixes.push(bucket_changes[0].key.get_prefix());
            self.update_bucket(located[index], delta, bucket_changes);
            index += bucket_changes.len();
        }
        while self.shape.bucket_count > 2 * choose_bucket_count(self.record_count) {
            self.merge_buckets(dirty_prefixes);
        }
    }

    /// Overwrites values in place, until a change adds or removes a record.
    #[inline]
    fn update_bucket(&mut self, run: Run, delta: Delta<'_>, changes: &[Change]) {
        let bucket = self.arena.get_records_mut(run);
        for (change_index, change) in changes.iter().enumerate() {
            let value = delta.get_value(change);
            let Some(index) = find_record(bucket, &change.key).filter(|_| !value.is_empty()) else {
                let node = self.shape.find_bucket(change.key.get_prefix());
                return self.rebuild_bucket(node, delta, &changes[change_index..]);
            };
            self.pool.release_value(bucket[index].slot);
            bucket[index].slot = self.pool.store_value(value);
        }
    }

    /// Merges `changes` into the bucket in one pass.
    fn rebuild_bucket(&mut self, node: usize, delta: Delta<'_>, changes: &[Change]) {
        let run = &mut self.runs[find_run_index(node)];
        let mut rest = self.arena.get_records(*run);
        self.record_count -= rest.len();
        self.scratch.clear();
        for change in changes {
            let lower_count =
                rest.partition_point(|record| compare_keys(&record.key, &change.key).is_lt());
            self.scratch.extend_from_slice(&rest[..lower_count]);
            rest = &rest[lower_count..];
            if let Some(record) = rest.first().filter(|record| record.key == change.key) {
                self.pool.release_value(record.slot);
                rest = &rest[1..];
            }
            let slot = self.pool.store_value(delta.get_value(change));
            if !slot.is_absent() {
                self.scratch.push(Record {
                    key: change.key,
                    slot,
                });
            }
        }
        self.scratch.extend_from_slice(rest);
        self.record_count += self.scratch.len();
        self.arena.free_run(*run);
        *run = self.arena.store_run(&self.scratch);
    }

    /// Moves the records of the buckets at `nodes` to `scratch`.
    fn take_buckets(&mut self, nodes: &[usize]) {
        self.scratch.clear();
        for &node in nodes {
            let run = self.runs[find_run_index(node)];
            self.scratch.extend_from_slice(self.arena.get_records(run));
            self.arena.free_run(run);
        }
    }

    fn split_bucket(&mut self, dirty_prefixes: &mut Vec<u64>) {
        let node = self.shape.bucket_count;
        self.take_buckets(&[node]);
        self.shape.bucket_count += 1;
        self.runs.grow(self.shape.bucket_count);
        for child in [2 * node, 2 * node + 1] {
            let range = self.shape.get_range(child);
            let records = range.select_items(&self.scratch, |record| record.key.get_prefix());
            self.runs[find_run_index(child)] = self.arena.store_run(records);
            dirty_prefixes.push(range.first);
        }
    }

    fn merge_buckets(&mut self, dirty_prefixes: &mut Vec<u64>) {
        let node = self.shape.bucket_count - 1;
        self.take_buckets(&[2 * node, 2 * node + 1]);
        self.shape.bucket_count = node;
        self.runs[find_run_index(node)] = self.arena.store_run(&self.scratch);
        dirty_prefixes.push(self.shape.get_range(node).first);
    }
}

#[inline(always)]
fn find_record(bucket: &[Record], key: &Key) -> Option<usize> {
    if bucket.len() > MAX_SCAN_RECORDS {
        return bucket
            .binary_search_by(|record| compare_keys(&record.key, key))
            .ok();
    }
    bucket
        .iter()
        .position(|record| record.key.0[..8] == key.0[..8] && record.key == *key)
}
