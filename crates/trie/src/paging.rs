//! The calls of a store that may need buckets from files.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use kiroa_types::{Key, StateVersion};
use zerocopy::IntoBytes;

use crate::{
    Store, StoreError,
    merge::SerialReader,
    paged::{BucketReads, SharedBucket, SharedBuckets, Stall},
    reader::Reader,
    record::{RecordRef, Slot, ValuePool, compare_keys},
    shape::PrefixRange,
    stripe::Stripe,
    table::{BURST_SIZE, Table},
    view::keep_first_entries,
    workers::run_tasks,
};

/// Checking a bucket that was read costs as much as this many lookups in memory.
const LOOKUPS_PER_BUCKET: usize = 16;
/// A round ends with the task whose buckets reach this size. A bucket has 40 times the size of its
/// key, so reading all of a large call's at once would exceed the memory limit.
const ROUND_BYTES: usize = 1 << 20;

/// Whether the reads of a call count in [`Store::count_block_reads`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadPurpose {
    Block,
    Other,
}

/// The values of some keys, in their order.
#[derive(Default)]
pub(crate) struct Values {
    slots: Vec<Slot>,
    pool: ValuePool,
}

impl Values {
    pub(crate) fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.slots.iter().map(|slot| self.pool.get_value(slot))
    }
}

/// Returns `keys` sorted, each with no value.
pub(crate) fn sort_keys<'a>(keys: impl Iterator<Item = &'a Key>) -> Vec<RecordRef<'a>> {
    let mut records: Vec<RecordRef<'_>> = keys.map(|key| (key, &[][..])).collect();
    records.sort_unstable_by(|left, right| compare_keys(left.0, right.0));
    records.dedup_by_key(|(key, _)| *key);
    records
}

impl Store {
    /// Calls `attempt` with each of `tasks`, which involve `record_count` records, in parallel and
    /// until it has a result. Between the rounds, the calling thread reads the buckets that the
    /// attempts requested, so no worker and no lock waits for a file.
    pub(crate) fn run_attempts<T: Send, O: Send>(
        &self,
        purpose: ReadPurpose,
        tasks: Vec<T>,
        record_count: usize,
        attempt: impl Fn(&mut T, &mut BucketReads) -> Result<O, Stall> + Sync,
    ) -> Result<Vec<O>, StoreError> {
        let result = self.run_rounds(purpose, tasks, record_count, attempt);
        self.trim_caches();
        result
    }

    fn run_rounds<T: Send, O: Send>(
        &self,
        purpose: ReadPurpose,
        tasks: Vec<T>,
        mut record_count: usize,
        attempt: impl Fn(&mut T, &mut BucketReads) -> Result<O, Stall> + Sync,
    ) -> Result<Vec<O>, StoreError> {
        let mut results: Vec<_> = tasks.iter().map(|_| None).collect();
        let mut ready: Vec<_> = (tasks.into_iter().zip(&mut results))
            .map(|(task, result)| (task, result, BucketReads::default()))
            .collect();
        let (mut waiting, mut has_read) = (Vec::new(), false);
        loop {
            let round = run_tasks(ready, record_count, |_, (mut task, result, mut reads)| {
                match attempt(&mut task, &mut reads) {
                    Ok(output) => *result = Some(output),
                    Err(Stall::Pending) => return Ok(Some((task, result, reads))),
                    Err(Stall::Failed(error)) => return Err(error),
                }
                Ok(None)
            })?;
            // The tasks that already hold bytes continue first.
            waiting.splice(..0, round.into_iter().flatten());
            if waiting.is_empty() {
                drop(waiting);
                return Ok(results.into_iter().flatten().collect());
            }
            // One call may open more buckets than the cache holds.
            if std::mem::replace(&mut has_read, true) {
                self.trim_caches();
            }
            let (mut task_count, mut byte_count) = (0, 0);
            while task_count < waiting.len() && byte_count < ROUND_BYTES {
                byte_count += waiting[task_count].2.count_requested_bytes();
                task_count += 1;
            }
            ready = waiting.drain(..task_count).collect();
            let mut lists: Vec<_> = ready.iter_mut().map(|(_, _, reads)| reads).collect();
            let reader = self.reader.as_deref().unwrap_or(&SerialReader);
            let counts = BucketReads::complete_requests(&mut lists, reader, || {
                if purpose == ReadPurpose::Block {
                    self.block_read_count.fetch_add(1, Relaxed);
                }
            });
            let mut totals = self.read_counts.lock();
            totals.bucket_count += counts.bucket_count;
            totals.byte_count += counts.byte_count;
            record_count = LOOKUPS_PER_BUCKET * counts.bucket_count as usize;
        }
    }

    /// Reads the buckets of `keys` into the cache, so that later calls probably need no file.
    /// Returns the buckets that it has read, for another replica's [`Self::import_buckets`].
    /// The block at `height` needs them; `u64::MAX` if it is not ordered yet.
    pub fn open_keys(&self, keys: &[Key], height: u64) -> Result<Bytes, StoreError> {
        let check_key = |key| self.layout.check_key(key).map(|()| (key.get_prefix(), key));
        let groups = self
            .layout
            .group_by_stripe(keys.len(), keys.iter().map(check_key))?;
        let tasks = (self.stripes.iter().zip(groups))
            .filter(|(stripe, keys)| !stripe.is_resident() && !keys.is_empty())
            .map(|(stripe, keys)| (stripe, sort_keys(keys.into_iter())));
        let purpose = match height {
            u64::MAX => ReadPurpose::Other,
            _ => ReadPurpose::Block,
        };
        let parts = self.run_attempts(
            purpose,
            tasks.collect(),
            keys.len(),
            |(stripe, keys), reads| {
                stripe.view_open_keys(keys, reads, |_, table, keys| {
                    table.mark_buckets(keys, height, self.get_pinned_height());
                    Ok(table.export_buckets(keys))
                })
            },
        )?;
        Ok(parts.concat().into())
    }

    /// Caches the buckets in a result of [`Self::open_keys`] that have this store's hashes, and
    /// ignores the others. It reads no file, and `bytes` need not be trusted.
    pub fn import_buckets(&self, bytes: &[u8], height: u64) {
        let shared = SharedBuckets::decode(bytes);
        let mut buckets = shared.hash_buckets();
        buckets.retain(|it| self.layout.get_partition_range().covers(it.range));
        let find_stripe = |bucket: &SharedBucket<'_>| self.layout.find_stripe(bucket.range.first);
        let bucket_count: u64 = buckets
            .chunk_by(|left, right| find_stripe(left) == find_stripe(right))
            .map(|buckets| (&self.stripes[find_stripe(&buckets[0])], buckets))
            .filter(|(stripe, _)| !stripe.is_resident())
            .map(|(stripe, buckets)| {
                stripe.import_buckets(buckets, height, self.get_pinned_height())
            })
            .sum();
        self.read_counts.lock().imported_count += bucket_count;
        self.trim_caches();
    }

    /// Returns the hashes of the paged buckets that `version` changed, hashing it if necessary:
    /// for each, `first u64, depth u8, hash [32]`.
    pub fn encode_bucket_hashes(&self, version: StateVersion) -> Result<Bytes, StoreError> {
        let version = self.find_version(version)?;
        self.hash_lineage(&version)?;
        let mut bytes = Vec::new();
        for summary in (0..self.stripes.len()).filter_map(|index| version.get_summary(index)) {
            for change in summary
                .node_changes
                .iter()
                .filter(|change| change.is_bucket)
            {
                bytes.extend_from_slice(change.new.as_bytes());
            }
        }
        Ok(bytes.into())
    }
}

impl Reader<'_> {
    /// Returns the values of the sorted `keys` of the paged `stripe`. It opens each key, also one
    /// whose value a write set has, since hashing will probably need it.
    pub(crate) fn read_paged_values(
        &mut self,
        stripe: &Stripe,
        keys: &[RecordRef<'_>],
        reads: &mut BucketReads,
    ) -> Result<Values, Stall> {
        stripe.view_open_keys(keys, reads, |cursor, table, open_keys| {
            let path = self.find_path(cursor)?;
            let mut values = Vec::with_capacity(keys.len());
            table.visit_values(open_keys, |_, value| values.push(value));
            for (keys, values) in keys.chunks(BURST_SIZE).zip(values.chunks_mut(BURST_SIZE)) {
                let prefixes: [u64; BURST_SIZE] = std::array::from_fn(|index| {
                    keys.get(index).map_or(0, |(key, _)| key.get_prefix())
                });
                path.prefetch_search(&prefixes[..keys.len()]);
                path.search_deltas(&prefixes[..keys.len()], |index, delta| {
                    let value = delta.find_value(keys[index].0);
                    value.inspect(|value| values[index] = value).is_some()
                });
            }
            let mut pool = ValuePool::default();
            let slots = values
                .into_iter()
                .map(|value| pool.store_value(value))
                .collect();
            Ok(Values { slots, pool })
        })
    }

    /// Copies from the paged `stripe` the records of the sorted `keys`, and those in the sorted,
    /// disjoint `ranges`, so that a write set is resolved as against a resident one.
    pub(crate) fn copy_paged_records(
        &mut self,
        stripe: &Stripe,
        keys: &[RecordRef<'_>],
        ranges: &[PrefixRange],
        reads: &mut BucketReads,
    ) -> Result<Table, Stall> {
        let values = self.read_paged_values(stripe, keys, reads)?;
        let mut records: Vec<_> = keys
            .iter()
            .map(|&(key, _)| key)
            .zip(values.iter())
            .collect();
        let contents = stripe.lock_contents();
        let (table, path) = (contents.table.as_paged(), self.find_path(&contents.cursor)?);
        for &range in ranges {
            path.append_changes(range, &mut records);
        }
        let is_selected = |(key, _): &RecordRef<'_>| {
            let index = ranges.partition_point(|range| range.last() < key.get_prefix());
            ranges
                .get(index)
                .is_some_and(|range| range.contains(key.get_prefix()))
        };
        records.extend(
            table
                .load_ranges(ranges, reads)?
                .into_iter()
                .filter(is_selected),
        );
        keep_first_entries(&mut records);
        Ok(Table::from_records(table.range(), &records))
    }
}
