//! The buckets that peers have read for blocks which this lagging replica has not reached.
//! See `journal/f126-restarted-paged-replica-lags.md`.
//!
//! Imported on arrival, they would be the oldest entries of the cache when their block needs them, and
//! those that an earlier block changes would not match. No result depends on them.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::memory_pool::{Consumer, MemoryPool, Reservation};

/// The buckets get at most this fraction of the pool.
const POOL_BYTES_PER_BYTE: u64 = 8;
/// The memory of one message's entry in the map, without its buckets.
const ENTRY_BYTES: u64 = 128;

pub(crate) struct DeferredBuckets {
    messages_by_height: BTreeMap<u64, Vec<Bytes>>,
    max_bytes: u64,
    reservation: Reservation,
}

impl DeferredBuckets {
    pub(crate) fn new(pool: &MemoryPool) -> Self {
        Self {
            messages_by_height: BTreeMap::new(),
            max_bytes: pool.capacity_bytes() / POOL_BYTES_PER_BYTE,
            reservation: pool.reserve_bytes(Consumer::OpenKeys, 0),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.messages_by_height.is_empty()
    }

    /// Drops `buckets` if they do not fit, since the retained ones are needed sooner.
    pub(crate) fn insert_buckets(&mut self, height: u64, buckets: &[u8]) {
        let byte_count = self.reservation.byte_count() + ENTRY_BYTES + buckets.len() as u64;
        if byte_count <= self.max_bytes {
            self.reservation.set_bytes(byte_count);
            // A slice of a connection's receive buffer would retain all of it.
            let buckets = Bytes::copy_from_slice(buckets);
            (self.messages_by_height.entry(height).or_default()).push(buckets);
        }
    }

    /// Removes and returns the lowest height with its messages, unless it exceeds `max_height`.
    pub(crate) fn pop_messages(&mut self, max_height: u64) -> Option<(u64, Vec<Bytes>)> {
        let entry = self.messages_by_height.first_entry()?;
        let (height, messages) = (*entry.key() <= max_height).then(|| entry.remove_entry())?;
        let sizes = messages.iter().map(|it| ENTRY_BYTES + it.len() as u64);
        (self.reservation).set_bytes(self.reservation.byte_count() - sizes.sum::<u64>());
        Some((height, messages))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earliest_messages_are_retained_within_the_limit_and_leave_in_height_order() {
        let pool = MemoryPool::new(POOL_BYTES_PER_BYTE * 3 * (ENTRY_BYTES + 100));
        let mut deferred = DeferredBuckets::new(&pool);
        for height in [6, 5, 6, 7] {
            deferred.insert_buckets(height, &[0; 100]);
        }
        let results = [4, 5, 5, 9, 9].map(|max_height| {
            (deferred.pop_messages(max_height)).map(|(height, messages)| (height, messages.len()))
        });
        assert_eq!(results, [None, Some((5, 1)), None, Some((6, 2)), None]);
        assert_eq!(pool.count_reserved_bytes(), 0);
    }
}
