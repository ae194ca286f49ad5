//! The records of one stripe at one version, in sorted buckets.

use kiroa_types::Key;

use crate::{
    StoreError,
    arena::{Arena, Run},
    buffer::{Buffer, prefetch, prefetch_line},
    changes::{Change, Delta},
    record::{Record, RecordRef, ValuePool, compare_keys},
    shape::{PrefixRange, Shape},
};

/// The mean bucket size. Larger buckets save memory and cost hashes: see `journal/trie-layout.md`.
const RECORDS_PER_BUCKET: usize = 5;

/// Number of items between the stages of a prefetch pipeline.
pub(crate) const PREFETCH_DISTANCE: usize = 12;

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

    /// The first stage of a lookup of `prefix`.
    #[inline]
    pub(crate) fn prefetch_run(&self, prefix: u64) {
        prefetch_line(&self.runs[find_run_index(self.shape.find_bucket(prefix))]);
    }

    /// The second stage of a lookup of `prefix`.
    #[inline]
    pub(crate) fn prefetch_bucket(&self, prefix: u64) {
        let bucket = self.get_bucket(self.shape.find_bucket(prefix));
        prefetch(&bucket[..bucket.len().min(16)]);
    }

    /// Returns the value of `key`; empty if it is absent.
    #[inline]
    pub(crate) fn get_value(&self, key: &Key) -> &[u8] {
        let bucket = self.get_bucket(self.shape.find_bucket(key.get_prefix()));
        find_record(bucket, key).map_or(&[], |index| self.pool.get_value(&bucket[index].slot))
    }

    /// Appends the records in `range`, in key order.
    #[inline]
    pub(crate) fn collect_records<'a>(
        &'a self,
        range: PrefixRange,
        records: &mut Vec<RecordRef<'a>>,
    ) {
        for node in self.shape.list_buckets(range) {
            for record in
                range.select_items(self.get_bucket(node), |record| record.key.get_prefix())
            {
                records.push(self.borrow_record(record));
            }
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
        let (mut applied_count, mut prefetched_count) = (0, 0);
        for bucket_changes in
            changes.chunk_by(|left, right| find_bucket(left) == find_bucket(right))
        {
            applied_count += bucket_changes.len();
            while prefetched_count < applied_count + 2 * PREFETCH_DISTANCE {
                let get_prefix =
                    |index: usize| changes.get(index).map(|change| change.key.get_prefix());
                get_prefix(prefetched_count).inspect(|&prefix| self.prefetch_run(prefix));
                get_prefix(prefetched_count.wrapping_sub(PREFETCH_DISTANCE))
                    .inspect(|&prefix| self.prefetch_bucket(prefix));
                prefetched_count += 1;
            }
            dirty_prefixes.push(bucket_changes[0].key.get_prefix());
            self.update_bucket(find_bucket(&bucket_changes[0]), delta, bucket_changes);
        }
        while self.shape.bucket_count > 2 * choose_bucket_count(self.record_count) {
            self.merge_buckets(dirty_prefixes);
        }
    }

    /// Overwrites values in place, until a change adds or removes a record.
    #[inline]
    fn update_bucket(&mut self, node: usize, delta: Delta<'_>, changes: &[Change]) {
        let bucket = self.arena.get_records_mut(self.runs[find_run_index(node)]);
        for (change_index, change) in changes.iter().enumerate() {
            let value = delta.get_value(change);
            let Some(index) = find_record(bucket, &change.key).filter(|_| !value.is_empty()) else {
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

#[inline]
fn find_record(bucket: &[Record], key: &Key) -> Option<usize> {
    bucket
        .binary_search_by(|record| compare_keys(&record.key, key))
        .ok()
}
