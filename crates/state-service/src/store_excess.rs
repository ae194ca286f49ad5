//! The memory that the store has above its limit, which it borrows from the pool.

use kiroa_trie::Store;

use crate::memory_pool::{Consumer, MemoryPool, Reservation};

pub(crate) struct StoreExcess {
    limit_bytes: u64,
    pool_bytes: u64,
    reservation: Reservation,
}

impl StoreExcess {
    pub(crate) fn new(limit_bytes: u64, pool: &MemoryPool) -> Self {
        Self {
            limit_bytes,
            pool_bytes: pool.capacity_bytes(),
            reservation: pool.reserve_bytes(Consumer::StoreExcess, 0),
        }
    }

    /// Reserves the excess of `store`, and returns whether staging must wait for the merges. Up to a
    /// quarter of the limit and of the pool is tolerated, so that no block waits for a routine merge.
    pub(crate) fn update_reservation(&mut self, store: &Store) -> bool {
        let usage = store.get_memory_usage();
        let required_bytes = usage.count_required_bytes();
        let excess_bytes = (required_bytes + usage.cache_bytes).saturating_sub(self.limit_bytes);
        // No merge reduces an index, so a large one must not take the memory of the blocks for good.
        self.reservation
            .set_bytes(excess_bytes.min(self.pool_bytes / 2));
        required_bytes.saturating_sub(self.limit_bytes) > self.limit_bytes.min(self.pool_bytes) / 4
    }
}
