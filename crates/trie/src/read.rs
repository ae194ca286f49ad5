//! Reads of keys and of whole segments.

use bytes::Bytes;
use kiroa_types::{Key, StateVersion, ValueList};

use crate::{
    Store, StoreError,
    record::{Slot, ValuePool, append_record, append_value},
    stripe::Reader,
    view::View,
    workers::run_tasks,
};

/// Keys that one task reads.
const KEYS_PER_TASK: usize = 2048;

/// An export releases its stripe's lock after about this many buckets.
const BUCKETS_PER_LOCK: usize = 256;

pub(crate) fn create_value_list(bytes: Vec<u8>) -> ValueList {
    ValueList::try_from(Bytes::from(bytes)).expect("stored values are valid")
}

impl Store {
    /// Returns the values of `keys` at exactly `version`.
    pub fn read(&self, version: StateVersion, keys: &[Key]) -> Result<ValueList, StoreError> {
        let version = self.find_version(version)?;
        let parts = run_tasks(
            keys.chunks(KEYS_PER_TASK).collect(),
            keys.len(),
            |_, keys| self.read_packed_values(Reader::new(&version), keys),
        )?;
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
        let requests = keys.iter().enumerate().map(|(index, key)| {
            self.layout.check_key(key)?;
            Ok((key.get_prefix(), (key.get_prefix(), index)))
        });
        let groups = self.layout.group_by_stripe(keys.len(), requests)?;
        let (mut slots, mut pool) = (vec![Slot::default(); keys.len()], ValuePool::default());
        let mut read_stripe = |view: &View<'_>, requests: &[(u64, usize)]| {
            view.visit_buckets(
                requests,
                |&(prefix, _)| prefix,
                |&(_, index), bucket| {
                    slots[index] = pool.store_value(view.find_value(bucket, &keys[index]));
                    Ok(())
                },
            )
        };
        // Stripes that are being updated come last, when they are probably free again.
        let mut locked_stripes = Vec::new();
        let stripes = self.stripes.iter().zip(&groups);
        for (stripe, requests) in stripes.filter(|(_, requests)| !requests.is_empty()) {
            match reader.try_view_records(stripe, |view| read_stripe(view, requests)) {
                Some(result) => result??,
                None => locked_stripes.push((stripe, requests)),
            }
        }
        for (stripe, requests) in locked_stripes {
            reader.view_records(stripe, |view| read_stripe(view, requests))??;
        }
        let mut bytes = Vec::with_capacity(size_of_val(&slots[..]));
        slots
            .iter()
            .for_each(|slot| append_value(&mut bytes, pool.get_value(slot)));
        Ok(bytes)
    }

    /// Returns a segment's records at exactly `version`: sorted, each `key, length u8, value`.
    /// It holds a lock for microseconds at a time, and may fail if `version` is pruned meanwhile.
    pub fn export_segment(
        &self,
        version: StateVersion,
        segment_index: usize,
    ) -> Result<Bytes, StoreError> {
        let range = self.layout.get_segment_range(segment_index)?;
        let version = self.find_version(version)?;
        let stripe = &self.stripes[self.layout.find_stripe(range.first)];
        let mut reader = Reader::new(&version);
        let (bucket_count, record_count) = reader.view_records(stripe, |view| {
            let shift = range.depth - view.table.shape().range.depth;
            (
                view.table.shape().bucket_count >> shift,
                view.table.record_count() >> shift,
            )
        })?;
        let part_bits = (bucket_count / BUCKETS_PER_LOCK).max(1).ilog2();
        let mut bytes = Vec::with_capacity(record_count * 43);
        // Parts are packed into a reused buffer, so that page faults in `bytes` hold no lock.
        let mut part = Vec::new();
        for part_index in 0..1 << part_bits {
            reader.view_records(stripe, |view| {
                let mut records = Vec::with_capacity(2 * (record_count >> part_bits));
                view.collect_records(range.select_part(part_bits, part_index), &mut records);
                records
                    .into_iter()
                    .for_each(|record| append_record(&mut part, record));
            })?;
            bytes.append(&mut part);
        }
        Ok(bytes.into())
    }
}
