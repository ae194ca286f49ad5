//! The memory of a replica beside its store. See `journal/memory-pool.md`.
//!
//! Each consumer holds a [`Reservation`] for its bytes. One that gets none waits, refuses its request
//! or drops what a peer can supply. Only what the next block needs is granted above the capacity.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use kiroa_protocol::Metrics;

/// A kind of user of a [`MemoryPool`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consumer {
    /// The shards' keys and contributions for live attempts.
    Contributions,
    /// The complete outputs that are not staged yet. They yield to every other consumer.
    Outputs,
    /// The keys and buckets that a paged store opens ahead of their block.
    OpenKeys,
    /// The records and sibling hashes that a resident store keeps for preloaded batches.
    PreparedKeys,
    /// The records from peers, and their replay.
    Records,
    /// The staged versions above the watermark.
    Versions,
    /// What the store has above its own limit, until merges end.
    StoreExcess,
    /// The responses of the feed that a client has not read yet.
    Responses,
    /// The blocks that clients of the feed are reading in fragments.
    FeedCache,
}

const CONSUMER_NAMES: [(Consumer, &str); 9] = [
    (Consumer::Contributions, "contributions"),
    (Consumer::Outputs, "outputs"),
    (Consumer::OpenKeys, "open_keys"),
    (Consumer::PreparedKeys, "prepared_keys"),
    (Consumer::Records, "records"),
    (Consumer::Versions, "versions"),
    (Consumer::StoreExcess, "store_excess"),
    (Consumer::Responses, "responses"),
    (Consumer::FeedCache, "feed_cache"),
];

/// One account of bytes for a replica and its API. Clones share it.
#[derive(Clone, Debug)]
pub struct MemoryPool {
    capacity_bytes: u64,
    reserved_bytes: Arc<[AtomicU64; CONSUMER_NAMES.len()]>,
}

/// Bytes of a [`MemoryPool`]. Dropping it returns them.
#[derive(Debug)]
pub struct Reservation {
    pool: MemoryPool,
    consumer: Consumer,
    byte_count: u64,
}

impl MemoryPool {
    /// Creates a pool without reservations.
    pub fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            reserved_bytes: Arc::default(),
        }
    }

    /// Returns the bound on the sum of the reservations.
    pub fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// Returns the sum of the reservations of `consumer`.
    pub fn get_reserved_bytes(&self, consumer: Consumer) -> u64 {
        self.reserved_bytes[consumer as usize].load(Relaxed)
    }

    pub(crate) fn count_reserved_bytes(&self) -> u64 {
        self.reserved_bytes.iter().map(|it| it.load(Relaxed)).sum()
    }

    /// Returns the bytes that are free once the outputs have yielded. The feed counts with at most half
    /// of the capacity, so that a reader which never frees its bytes cannot stop the blocks.
    pub(crate) fn count_available_bytes(&self) -> u64 {
        let feed_bytes = self.get_reserved_bytes(Consumer::Responses)
            + self.get_reserved_bytes(Consumer::FeedCache);
        let uncounted_bytes = self.get_reserved_bytes(Consumer::Outputs)
            + feed_bytes.saturating_sub(self.capacity_bytes / 2);
        (self.capacity_bytes)
            .saturating_sub(self.count_reserved_bytes().saturating_sub(uncounted_bytes))
    }

    /// Reserves `byte_count` bytes, even above the capacity.
    pub fn reserve_bytes(&self, consumer: Consumer, byte_count: u64) -> Reservation {
        let mut reservation = Reservation {
            pool: self.clone(),
            consumer,
            byte_count: 0,
        };
        reservation.set_bytes(byte_count);
        reservation
    }

    /// Reserves `byte_count` bytes if they are available, and `consumer` stays within `max_bytes`.
    pub fn try_reserve_bytes(
        &self,
        consumer: Consumer,
        byte_count: u64,
        max_bytes: u64,
    ) -> Option<Reservation> {
        // Checking afterwards keeps two threads from taking the same bytes.
        let reservation = self.reserve_bytes(consumer, byte_count);
        (self.count_available_bytes() > 0 && self.get_reserved_bytes(consumer) <= max_bytes)
            .then_some(reservation)
    }

    pub(crate) fn collect_metrics(&self, metrics: &mut Metrics) {
        let help = "The part of storage.memory_bytes that bounds the sum of pool_bytes.";
        metrics.add_gauge("pool_limit_bytes", help, self.capacity_bytes);
        for (consumer, name) in CONSUMER_NAMES {
            let help = "Memory that is reserved beside the store and the retained versions.";
            let byte_count = self.get_reserved_bytes(consumer);
            (metrics.add_gauge("pool_bytes", help, byte_count)).add_label("consumer", name);
        }
    }
}

impl Reservation {
    pub(crate) fn byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Changes the size, even above the capacity.
    pub(crate) fn set_bytes(&mut self, byte_count: u64) {
        let change = byte_count.wrapping_sub(std::mem::replace(&mut self.byte_count, byte_count));
        self.pool.reserved_bytes[self.consumer as usize].fetch_add(change, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_bytes(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unread_response_above_the_capacity_leaves_half_of_it_to_the_blocks() {
        let pool = MemoryPool::new(100);
        let _response = pool.reserve_bytes(Consumer::Responses, 120);
        assert_eq!(pool.count_available_bytes(), 50);
    }

    #[test]
    fn consumers_share_the_capacity_and_only_outputs_yield() {
        let pool = MemoryPool::new(100);
        let _outputs = pool.reserve_bytes(Consumer::Outputs, 90);
        let versions = pool.reserve_bytes(Consumer::Versions, 60);
        let is_granted = |byte_count, max_bytes| {
            (pool.try_reserve_bytes(Consumer::Responses, byte_count, max_bytes)).is_some()
        };
        assert!(is_granted(30, 50) && !is_granted(30, 20) && !is_granted(45, 50));
        drop(versions);
        assert!(is_granted(45, 50));
        assert_eq!(pool.count_reserved_bytes(), 90);
    }
}
