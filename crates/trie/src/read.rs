//! Reads of keys and of whole segments.

use std::sync::Arc;

use bytes::Bytes;
use kiroa_types::{Key, StateVersion, ValueList};
use parking_lot::RwLockReadGuard;

use crate::{
    SegmentLimits, Store, StoreError,
    buckets::MAX_RUN_DEPTH,
    paging::ReadPurpose,
    reader::Reader,
    record::{Slot, ValuePool, append_record, append_value, compare_keys},
    shape::PrefixRange,
    stripe::{Contents, Stripe},
    table::BURST_SIZE,
    view::look_up_burst,
    workers::run_tasks,
};

/// Keys that one task reads.
const KEYS_PER_TASK: usize = 2048;

/// An export releases its stripe's lock after about this many buckets.
const BUCKETS_PER_LOCK: usize = 256;
/// A range with more records, which lie under branches, is exported in smaller parts.
const MAX_RECORDS_PER_LOCK: usize = 16_384;

pub(crate) fn create_value_list(bytes: Vec<u8>) -> ValueList {
    ValueList::try_from(Bytes::from(bytes)).expect("stored values are valid")
}

impl Store {
    /// Returns the values of `keys` at exactly `version`.
    pub fn read(&self, version: StateVersion, keys: &[Key]) -> Result<ValueList, StoreError> {
        let version = self.find_version(version)?;
        let reader = self.create_key_reader(&version)?;
        // Only the calling thread reads files, and it reads all buckets together.
        let part_size = if self.is_resident() {
            KEYS_PER_TASK
        } else {
            usize::MAX
        };
        let parts = run_tasks(keys.chunks(part_size).collect(), keys.len(), |_, keys| {
            self.read_packed_values(reader.clone(), keys)
        })?;
        let bytes = match <[Vec<u8>; 1]>::try_from(parts) {
            Ok([part]) => part,
            Err(parts) => parts.concat(),
        };
        Ok(create_value_list(bytes))
    }

    fn read_packed_values(
        &self,
        mut reader: Reader<'_>,
        keys: &[Key],
    ) -> Result<Vec<u8>, StoreError> {
        let mut starts = vec![0; self.stripes.len() + 1];
        for key in keys {
            self.layout.check_key(key)?;
            starts[self.layout.find_stripe(key.get_prefix())] += 1;
        }
        (1..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        // The indexes of the keys, ordered by stripe.
        let mut indexes = vec![0; keys.len()];
        for (index, key) in keys.iter().enumerate() {
            let start = &mut starts[self.layout.find_stripe(key.get_prefix())];
            *start -= 1;
            indexes[*start] = index as u32;
        }
        let mut batch = StripeBatch {
            keys,
            stripes: Vec::with_capacity(self.stripes.len()),
            key_count: 0,
            paged_stripes: Vec::new(),
            slots: vec![Slot::default(); keys.len()],
            pool: ValuePool::default(),
        };
        // Stripes that are being updated come last, when they are probably free again.
        let mut busy_stripes = Vec::new();
        let groups = starts
            .windows(2)
            .map(|bounds| &indexes[bounds[0]..bounds[1]]);
        for (stripe, indexes) in self
            .stripes
            .iter()
            .zip(groups)
            .filter(|(_, indexes)| !indexes.is_empty())
        {
            match stripe.try_lock_contents() {
                Some(contents) => batch.add_stripe(&mut reader, stripe, contents, indexes)?,
                None => busy_stripes.push((stripe, indexes)),
            }
        }
        for (stripe, indexes) in busy_stripes {
            // A thread that waits for a lock must hold none.
            batch.read_stripes(&mut reader)?;
            batch.add_stripe(&mut reader, stripe, stripe.lock_contents(), indexes)?;
        }
        batch.read_stripes(&mut reader)?;
        if !batch.paged_stripes.is_empty() {
            self.read_paged_stripes(&reader, &mut batch)?;
        }
        let mut bytes = Vec::with_capacity(size_of_val(&batch.slots[..]));
        for slot in &batch.slots {
            append_value(&mut bytes, batch.pool.get_value(slot));
        }
        Ok(bytes)
    }

    fn read_paged_stripes(
        &self,
        reader: &Reader<'_>,
        batch: &mut StripeBatch<'_>,
    ) -> Result<(), StoreError> {
        let keys = batch.keys;
        let get_key = |index: u32| &keys[index as usize];
        let tasks = batch
            .paged_stripes
            .iter()
            .map(|&(stripe, indexes)| (stripe, indexes.to_vec()));
        let results = self.run_attempts(
            ReadPurpose::Other,
            tasks.collect(),
            keys.len(),
            |(stripe, indexes), reads| {
                indexes
                    .sort_unstable_by(|&left, &right| compare_keys(get_key(left), get_key(right)));
                let keys: Vec<_> = indexes
                    .iter()
                    .map(|&index| (get_key(index), &[][..]))
                    .collect();
                let values = reader.clone().read_paged_values(stripe, &keys, reads)?;
                Ok((std::mem::take(indexes), values))
            },
        )?;
        for (indexes, values) in results {
            for (index, value) in indexes.into_iter().zip(values.iter()) {
                batch.slots[index as usize] = batch.pool.store_value(value);
            }
        }
        Ok(())
    }

    /// Returns a segment's records at exactly `version`: sorted, each `key, length u8, value`.
    /// It holds a lock for microseconds at a time, and may fail if `version` is pruned meanwhile.
    pub fn export_segment(
        &self,
        version: StateVersion,
        segment_index: usize,
    ) -> Result<Bytes, StoreError> {
        self.export_range(version, self.layout.get_segment_range(segment_index)?)
    }

    /// Like [`Self::export_segment`], for any `range` within one stripe.
    pub fn export_range(
        &self,
        version: StateVersion,
        range: PrefixRange,
    ) -> Result<Bytes, StoreError> {
        let version = self.find_version(version)?;
        let stripe = &self.stripes[self.layout.find_range_stripe(range)?];
        let mut reader = self.create_reader(&version);
        let counts = reader.view_records(stripe, |view| {
            let shift = range.depth - view.table.shape().range.depth;
            (
                view.table.shape().bucket_count >> shift,
                view.table.record_count() >> shift,
            )
        })?;
        let Some((bucket_count, record_count)) = counts else {
            return self.export_paged_range(&version, range);
        };
        let part_bits = (bucket_count / BUCKETS_PER_LOCK).max(1).ilog2();
        let mut bytes = Vec::new();
        // Parts are packed into a reused buffer, so that page faults in `bytes` hold no lock.
        let mut part = Vec::new();
        let mut ranges: Vec<_> = (0..1 << part_bits)
            .rev()
            .map(|index| range.select_part(part_bits, index))
            .collect();
        while let Some(part_range) = ranges.pop() {
            let result = reader.view_records(stripe, |view| {
                let mut records =
                    Vec::with_capacity(MAX_RECORDS_PER_LOCK.min(2 * (record_count >> part_bits)));
                let max_count = if part_range.depth < MAX_RUN_DEPTH {
                    MAX_RECORDS_PER_LOCK
                } else {
                    usize::MAX
                };
                view.collect_records(part_range, max_count, &mut records);
                if records.len() == max_count {
                    return ranges
                        .extend((0..8).rev().map(|index| part_range.select_part(3, index)));
                }
                records
                    .into_iter()
                    .for_each(|record| append_record(&mut part, record));
            })?;
            if result.is_none() {
                return self.export_paged_range(&version, range);
            }
            // The count assumes even keys, and most ranges beside a common prefix are empty.
            if bytes.is_empty() && !part.is_empty() {
                bytes.reserve((record_count * 43).min(SegmentLimits::default().max_segment_bytes));
            }
            bytes.append(&mut part);
        }
        Ok(bytes.into())
    }
}

/// Locked stripes with one cursor, whose keys are looked up together. A small read has only a few
/// keys in each stripe, and their cache misses would otherwise not overlap.
struct StripeBatch<'a> {
    keys: &'a [Key],
    /// Each stripe, and the indexes of its keys.
    stripes: Vec<(RwLockReadGuard<'a, Contents>, &'a [u32])>,
    /// The stripes that were found to be paged. They are not locked, and not read here.
    paged_stripes: Vec<(&'a Stripe, &'a [u32])>,
    /// The number of keys in `stripes`.
    key_count: usize,
    /// The value of each of `keys`.
    slots: Vec<Slot>,
    pool: ValuePool,
}

impl<'a> StripeBatch<'a> {
    fn add_stripe(
        &mut self,
        reader: &mut Reader<'_>,
        stripe: &'a Stripe,
        contents: RwLockReadGuard<'a, Contents>,
        indexes: &'a [u32],
    ) -> Result<(), StoreError> {
        if contents.table.get_resident().is_none() {
            self.paged_stripes.push((stripe, indexes));
            return Ok(());
        }
        let has_other_cursor = (self.stripes.first())
            .is_some_and(|(other, _)| !Arc::ptr_eq(&other.cursor, &contents.cursor));
        if has_other_cursor || self.key_count + indexes.len() > BURST_SIZE {
            self.read_stripes(reader)?;
        }
        self.key_count += indexes.len();
        self.stripes.push((contents, indexes));
        Ok(())
    }

    /// Reads the keys of the stripes, and unlocks those.
    fn read_stripes(&mut self, reader: &mut Reader<'_>) -> Result<(), StoreError> {
        let Some((first, _)) = self.stripes.first() else {
            return Ok(());
        };
        let path = reader.find_path(&first.cursor)?;
        let mut requests = Vec::with_capacity(self.key_count);
        for (contents, indexes) in &self.stripes {
            let table = contents
                .table
                .get_resident()
                .expect("only resident stripes are added");
            requests.extend(indexes.iter().map(|&index| (table, index as usize)));
        }
        for burst in requests.chunks(BURST_SIZE) {
            let get_request = |index: usize| (burst[index].0, &self.keys[burst[index].1]);
            look_up_burst(path, burst.len(), get_request, |index, lookup| {
                self.slots[burst[index].1] = self.pool.store_value(lookup.value);
            });
        }
        self.stripes.clear();
        self.key_count = 0;
        Ok(())
    }
}
