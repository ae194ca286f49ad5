//! The records of one stripe at one version, in sorted buckets.

use std::ops::Range;

use kiroa_types::Key;

use crate::{
    StoreError,
    arena::{Arena, Run},
    bucket::BucketEntry,
    buffer::{Buffer, Growth, prefetch_lines},
    changes::{Change, Delta},
    record::{Record, RecordRef, ValuePool, compare_keys},
    shape::{PrefixRange, Shape},
};

/// Number of buckets that are prefetched together. Their cache lines fit the L1 cache.
pub(crate) const BURST_SIZE: usize = 64;
/// Number of cache lines prefetched for a bucket: about ten records.
const BUCKET_LINES: usize = 7;
/// Number of cache lines prefetched for a part of a bucket: about three records.
const PART_LINES: usize = 3;
/// Longer buckets are searched by bisection.
const MAX_SCAN_RECORDS: usize = 16;

/// Returns the index in `Table::entries` of the bucket at `node`. A left child keeps its parent's
/// index, so the indexes stay dense as buckets split.
#[inline]
fn find_entry_index(node: usize) -> usize {
    node >> node.trailing_zeros() >> 1
}

/// Records in any order, before they become a [`Table`].
#[derive(Debug)]
pub(crate) struct UnsortedRecords {
    records: Buffer<Record>,
    pool: ValuePool,
    records_per_bucket: usize,
}

impl UnsortedRecords {
    pub(crate) fn new(records_per_bucket: usize) -> Self {
        Self {
            records: Buffer::new(),
            pool: ValuePool::default(),
            records_per_bucket,
        }
    }

    pub(crate) fn record_count(&self) -> usize {
        self.records.len()
    }

    pub(crate) fn append_records(&mut self, records: &[RecordRef<'_>]) {
        let start = self.records.len();
        self.records.grow_for_loading(start + records.len());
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
            bucket_count: choose_bucket_count(record_count, self.records_per_bucket),
        };
        let mut entries = Buffer::new();
        entries.grow(shape.bucket_count);
        let mut arena = Arena::new(self.records);
        let mut start = 0;
        while start < record_count {
            let rest = arena.get_records(Run::new(start, record_count - start));
            let node = shape.find_bucket(rest[0].key.get_prefix());
            let range = shape.get_range(node);
            let count = rest
                .iter()
                .take_while(|record| record.key.get_prefix() <= range.last())
                .count();
            let run = arena.adopt_run(start, count);
            entries[find_entry_index(node)] =
                BucketEntry::new(run, arena.get_records(run), range.depth);
            start += count;
        }
        Ok(Table {
            shape,
            entries,
            arena,
            pool: self.pool,
            record_count,
            records_per_bucket: self.records_per_bucket,
            scratch: Vec::new(),
        })
    }
}

fn choose_bucket_count(record_count: usize, records_per_bucket: usize) -> usize {
    (record_count / records_per_bucket).max(1)
}

/// An ordered map from the keys of one prefix range to values.
#[derive(Debug)]
pub(crate) struct Table {
    shape: Shape,
    /// The records of each bucket.
    entries: Buffer<BucketEntry>,
    arena: Arena,
    pool: ValuePool,
    record_count: usize,
    records_per_bucket: usize,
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
    pub(crate) fn get_entry(&self, node: usize) -> BucketEntry {
        self.entries[find_entry_index(node)]
    }

    #[inline]
    fn get_bucket(&self, node: usize) -> &[Record] {
        &self.get_all_records()[self.get_entry(node).to_range()]
    }

    #[inline]
    pub(crate) fn prefetch_bucket(&self, node: usize) {
        prefetch_lines::<BUCKET_LINES, _>(self.get_bucket(node));
    }

    #[inline]
    pub(crate) fn borrow_record<'a>(&'a self, record: &'a Record) -> RecordRef<'a> {
        (&record.key, self.pool.get_value(&record.slot))
    }

    /// Returns the bucket and the part of each of up to [`BURST_SIZE`] `prefixes`.
    ///
    /// An access that misses the TLB retires only after its page walk, so walks overlap only if
    /// few instructions lie between them. Hence the short loops: see `journal/trie-lookups.md`.
    #[inline(always)]
    fn locate_parts(
        &self,
        prefixes: impl Iterator<Item = u64>,
    ) -> ([BucketEntry; BURST_SIZE], [u8; BURST_SIZE]) {
        let (mut indexes, mut parts, mut count) = ([0; BURST_SIZE], [0; BURST_SIZE], 0);
        for prefix in prefixes.take(BURST_SIZE) {
            let (node, part) = self.shape.find_bucket_part(prefix);
            (indexes[count], parts[count]) = (find_entry_index(node), part as u8);
            count += 1;
        }
        let (entries, mut located) = (&self.entries[..], [BucketEntry::default(); BURST_SIZE]);
        for (entry, &index) in located.iter_mut().zip(&indexes[..count]) {
            *entry = entries[index];
        }
        (located, parts)
    }

    /// Returns and prefetches, for each of up to [`BURST_SIZE`] `prefixes`, a few records that
    /// include all with the same first 40 bits.
    #[inline]
    pub(crate) fn locate_candidates(
        &self,
        prefixes: impl ExactSizeIterator<Item = u64>,
    ) -> [&[Record]; BURST_SIZE] {
        let (count, records) = (prefixes.len(), self.get_all_records());
        let (entries, parts) = self.locate_parts(prefixes);
        let mut located = [&records[..0]; BURST_SIZE];
        for index in 0..count {
            let candidates = &records[entries[index].select_part(parts[index].into())];
            // An empty part must not cause a cache miss.
            located[index] =
                std::hint::select_unpredictable(candidates.is_empty(), located[index], candidates);
        }
        for candidates in &located[..count] {
            prefetch_lines::<PART_LINES, _>(candidates);
        }
        located
    }

    pub(crate) fn list_growths(&self) -> [Option<Growth>; 2] {
        [
            self.entries.predict_growth(),
            self.arena.get_all_records().predict_growth(),
        ]
    }

    /// Returns the array that every [`BucketEntry`] indexes.
    #[inline]
    pub(crate) fn get_all_records(&self) -> &[Record] {
        self.arena.get_all_records()
    }

    pub(crate) fn pool(&self) -> &ValuePool {
        &self.pool
    }

    /// Returns the value of `key`, which can only be in `bucket`; empty if it is absent.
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

    /// Calls `visit` with each of `items` and, mutably, a few records that include all with the
    /// item's first 40 bits. It may change only values that are stored in their record.
    #[inline]
    pub(crate) fn visit_candidates_mut<T>(
        &mut self,
        items: &[T],
        get_prefix: impl Fn(&T) -> u64,
        mut visit: impl FnMut(&T, &mut [Record]),
    ) {
        for burst in items.chunks(BURST_SIZE) {
            let (entries, parts) = self.locate_parts(burst.iter().map(&get_prefix));
            let get_range = |index: usize| entries[index].select_part(parts[index].into());
            for index in 0..burst.len() {
                prefetch_lines::<PART_LINES, _>(&self.get_all_records()[get_range(index)]);
            }
            for (index, item) in burst.iter().enumerate() {
                visit(item, self.arena.get_records_mut(get_range(index)));
            }
        }
    }

    /// Applies `delta`, and appends a prefix in each bucket that changes to `dirty_prefixes`.
    pub(crate) fn apply_delta(&mut self, delta: Delta<'_>, dirty_prefixes: &mut Vec<u64>) {
        // Splitting first keeps buckets small while many records arrive at once.
        let final_count = self
            .record_count
            .saturating_add_signed(delta.count_added_records());
        while self.shape.bucket_count < choose_bucket_count(final_count, self.records_per_bucket) {
            self.split_bucket(dirty_prefixes);
        }
        let (shape, changes) = (self.shape, delta.list_changes());
        let find_bucket = |change: &Change| shape.find_bucket(change.key.get_prefix());
        let mut groups = changes.chunk_by(|left, right| find_bucket(left) == find_bucket(right));
        let mut burst = Vec::with_capacity(BURST_SIZE);
        loop {
            burst.extend(groups.by_ref().take(BURST_SIZE));
            if burst.is_empty() {
                break;
            }
            let first_index = dirty_prefixes.len();
            dirty_prefixes.extend(burst.iter().map(|changes| changes[0].key.get_prefix()));
            let (entries, parts) = self.locate_parts(dirty_prefixes[first_index..].iter().copied());
            // Hashing reads the whole of each bucket next.
            for entry in &entries[..burst.len()] {
                prefetch_lines::<BUCKET_LINES, _>(&self.get_all_records()[entry.to_range()]);
            }
            for (index, bucket_changes) in burst.drain(..).enumerate() {
                let range = match bucket_changes {
                    [_] => entries[index].select_part(parts[index].into()),
                    _ => entries[index].to_range(),
                };
                self.update_bucket(range, delta, bucket_changes);
            }
        }
        while self.shape.bucket_count
            > 2 * choose_bucket_count(self.record_count, self.records_per_bucket)
        {
            self.merge_buckets(dirty_prefixes);
        }
    }

    /// Overwrites values among the records at `range`, until a change adds or removes a record.
    #[inline]
    fn update_bucket(&mut self, range: Range<usize>, delta: Delta<'_>, changes: &[Change]) {
        let bucket = self.arena.get_records_mut(range);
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
        let run = self.get_entry(node).to_run();
        let mut rest = self.arena.get_records(run);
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
        self.arena.free_run(run);
        self.store_bucket(node);
    }

    /// Makes those records of `scratch` that are under `node` its bucket.
    fn store_bucket(&mut self, node: usize) {
        let range = self.shape.get_range(node);
        let records = range.select_items(&self.scratch, |record| record.key.get_prefix());
        let run = self.arena.store_run(records);
        self.entries[find_entry_index(node)] = BucketEntry::new(run, records, range.depth);
    }

    /// Moves the records of the buckets at `nodes` to `scratch`.
    fn take_buckets(&mut self, nodes: &[usize]) {
        self.scratch.clear();
        for &node in nodes {
            let run = self.get_entry(node).to_run();
            self.scratch.extend_from_slice(self.arena.get_records(run));
            self.arena.free_run(run);
        }
    }

    fn split_bucket(&mut self, dirty_prefixes: &mut Vec<u64>) {
        let node = self.shape.bucket_count;
        self.take_buckets(&[node]);
        self.shape.bucket_count += 1;
        self.entries.grow(self.shape.bucket_count);
        for child in [2 * node, 2 * node + 1] {
            self.store_bucket(child);
            dirty_prefixes.push(self.shape.get_range(child).first);
        }
    }

    fn merge_buckets(&mut self, dirty_prefixes: &mut Vec<u64>) {
        let node = self.shape.bucket_count - 1;
        self.take_buckets(&[2 * node, 2 * node + 1]);
        self.shape.bucket_count = node;
        self.store_bucket(node);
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
