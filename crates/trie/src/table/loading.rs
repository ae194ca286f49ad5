//! Building a table from records in any order.

use super::{Table, choose_bucket_count, find_entry_index, weigh_bucket};
use crate::{
    StoreError,
    buckets::Buckets,
    buffer::Buffer,
    record::{Record, RecordRef, ValuePool, compare_keys},
    shape::{PrefixRange, Shape},
};

/// Records in any order, before they become a [`Table`].
#[derive(Debug)]
pub(crate) struct UnsortedRecords {
    records: Buffer<Record>,
    pool: ValuePool,
    records_per_bucket: usize,
}

/// Returns the bucket of the first of sorted `records`, and the number of records in it.
fn measure_first_bucket(shape: Shape, records: &[Record]) -> (usize, usize) {
    let node = shape.find_bucket(records[0].get_prefix());
    let last_prefix = shape.get_range(node).last();
    let is_in_bucket = |record: &&Record| record.get_prefix() <= last_prefix;
    (node, records.iter().take_while(is_in_bucket).count())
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

    /// Returns a shape that fits the weight of the sorted records under it, and that weight.
    fn choose_shape(&self, range: PrefixRange) -> (Shape, usize) {
        let mut bucket_count = choose_bucket_count(self.records.len(), self.records_per_bucket);
        loop {
            let shape = Shape {
                range,
                bucket_count,
            };
            let (mut rest, mut weight) = (&self.records[..], 0);
            while !rest.is_empty() {
                let (_, count) = measure_first_bucket(shape, rest);
                weight += weigh_bucket(count, self.records_per_bucket);
                rest = &rest[count..];
            }
            bucket_count = choose_bucket_count(weight, self.records_per_bucket);
            if bucket_count >= shape.bucket_count - shape.bucket_count / 4 {
                return (shape, weight);
            }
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
        let (record_count, (shape, weight)) = (self.records.len(), self.choose_shape(range));
        // Every lookup starts here, and the array is too small to fill huge pages.
        let mut entries = Buffer::on_huge_pages();
        entries.grow(shape.bucket_count);
        let mut buckets = Buckets::new(self.records, self.pool, self.records_per_bucket);
        let mut start = 0;
        while start < record_count {
            let (node, count) =
                measure_first_bucket(shape, &buckets.get_all_records()[start..record_count]);
            entries[find_entry_index(node)] =
                buckets.adopt_bucket(start..start + count, shape.get_range(node), &mut Vec::new());
            start += count;
        }
        Ok(Table {
            shape,
            entries,
            buckets,
            record_count,
            weight,
            records_per_bucket: self.records_per_bucket,
            prepared: Default::default(),
        })
    }
}
