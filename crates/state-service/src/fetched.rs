//! Consecutive fetched records that are not staged yet. The next request overlaps their staging.

use std::collections::VecDeque;

use kiroa_storage::BlockRecord;
use kiroa_types::StateVersion;

use crate::{
    memory_pool::{Consumer, MemoryPool, Reservation},
    output::count_record_bytes,
};

/// No request is sent while this many records, or this many of their bytes, wait to be staged.
pub(crate) const MAX_QUEUED_RECORDS: usize = 1024;
const MAX_QUEUED_BYTES: u64 = 64 << 20;

pub(crate) struct FetchedRecords {
    records: VecDeque<BlockRecord>,
    max_bytes: u64,
    reservation: Reservation,
}

impl FetchedRecords {
    /// The records get up to a quarter of `pool`, whatever else is reserved: commits may need them.
    pub(crate) fn new(pool: &MemoryPool) -> Self {
        Self {
            records: VecDeque::new(),
            max_bytes: (pool.capacity_bytes() / 4).clamp(1, MAX_QUEUED_BYTES),
            reservation: pool.reserve_bytes(Consumer::Records, 0),
        }
    }

    pub(crate) fn max_bytes(&self) -> u64 {
        self.max_bytes
    }

    pub(crate) fn iter_records(&self) -> impl Iterator<Item = &BlockRecord> {
        self.records.iter()
    }

    pub(crate) fn get_last_version(&self) -> Option<StateVersion> {
        self.records.back().map(|record| record.version)
    }

    pub(crate) fn contains_version(&self, version: StateVersion) -> bool {
        self.records
            .binary_search_by_key(&version, |record| record.version)
            .is_ok()
    }

    pub(crate) fn is_full(&self) -> bool {
        self.records.len() >= MAX_QUEUED_RECORDS || self.reservation.byte_count() >= self.max_bytes
    }

    /// Appends the consecutive `records`. They replace the queued ones unless they continue them.
    pub(crate) fn push_records(&mut self, records: Vec<BlockRecord>) {
        if records
            .first()
            .is_some_and(|first| self.get_last_version() != Some(first.base_version))
        {
            self.clear_records();
        }
        let byte_count: usize = records.iter().map(count_record_bytes).sum();
        (self.reservation).set_bytes(self.reservation.byte_count() + byte_count as u64);
        self.records.extend(records);
    }

    pub(crate) fn remove_through(&mut self, height: u64) {
        let count = self
            .records
            .partition_point(|record| record.version.height <= height);
        let removed = self.records.drain(..count);
        let byte_count: usize = removed.map(|record| count_record_bytes(&record)).sum();
        (self.reservation).set_bytes(self.reservation.byte_count() - byte_count as u64);
    }

    pub(crate) fn clear_records(&mut self) {
        self.remove_through(u64::MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{create_record, create_version};

    #[test]
    fn records_stay_consecutive_and_their_bytes_are_counted() {
        check_records(&MemoryPool::new(4 << 20), 1 << 20);
        check_records(&MemoryPool::new(1 << 30), MAX_QUEUED_BYTES as usize);
    }

    /// Queues consecutive records, and then one of `max_bytes` after a gap.
    fn check_records(pool: &MemoryPool, max_bytes: usize) {
        let mut fetched = FetchedRecords::new(pool);
        fetched.push_records(vec![create_record(1), create_record(2)]);
        fetched.push_records(vec![create_record(3)]);
        fetched.remove_through(1);
        assert_eq!(
            [1, 2, 3].map(|height| fetched.contains_version(create_version(height))),
            [false, true, true]
        );
        let write_set = vec![0; max_bytes].into();
        fetched.push_records(vec![BlockRecord {
            write_set,
            ..create_record(5)
        }]);
        assert!(fetched.is_full() && !fetched.contains_version(create_version(3)));
        fetched.remove_through(5);
        assert!(!fetched.is_full());
    }
}
