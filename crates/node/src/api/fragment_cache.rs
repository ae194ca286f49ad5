//! The blocks that feed subscribers are reading in fragments.
//!
//! Reading, encoding and hashing a large block for each fragment would take quadratic time.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use kiroa_api::proto::{ChangesFragment, PartitionChanges};
use kiroa_state_service::{Consumer, MemoryPool, Reservation};
use kiroa_types::Hash;
use parking_lot::Mutex;
use prost::Message;

/// The blocks beside the newest one get this fraction of the pool.
const POOL_DIVISOR: usize = 8;
const ENTRY_LIFETIME: Duration = Duration::from_secs(30);

pub(super) struct EncodedBlock {
    bytes: Vec<u8>,
    digest: Hash,
    _reservation: Reservation,
}

impl EncodedBlock {
    /// Copies the bytes, so that an unread response does not retain the block.
    pub(super) fn copy_fragment(&self, offset: usize, max_bytes: usize) -> ChangesFragment {
        let start = self.bytes.len().min(offset);
        let end = self.bytes.len().min(start.saturating_add(max_bytes));
        ChangesFragment {
            digest: self.digest.0.to_vec().into(),
            data: Bytes::copy_from_slice(&self.bytes[start..end]),
            is_last: end == self.bytes.len(),
        }
    }
}

pub(super) struct FragmentCache {
    pool: MemoryPool,
    /// By height, which identifies a committed block within a history. The newest entry is the first.
    entries: Mutex<VecDeque<(u64, Arc<EncodedBlock>)>>,
}

impl FragmentCache {
    pub(super) fn new(pool: MemoryPool) -> Self {
        let entries = Mutex::default();
        Self { pool, entries }
    }

    pub(super) fn find_block(&self, height: u64) -> Option<Arc<EncodedBlock>> {
        let entries = self.entries.lock();
        Some(entries.iter().find(|entry| entry.0 == height)?.1.clone())
    }

    /// Encodes `changes`, and keeps the result for at most [`ENTRY_LIFETIME`].
    pub(super) fn insert_block(
        self: &Arc<Self>,
        height: u64,
        changes: &PartitionChanges,
    ) -> Arc<EncodedBlock> {
        let bytes = changes.encode_to_vec();
        let digest = Hash::digest(&bytes);
        let block = Arc::new(EncodedBlock {
            _reservation: (self.pool).reserve_bytes(Consumer::FeedCache, bytes.len() as u64),
            bytes,
            digest,
        });
        let (mut entries, mut byte_count) = (self.entries.lock(), 0);
        entries.retain(|entry| entry.0 != height);
        entries.retain(|entry| {
            byte_count += entry.1.bytes.len();
            byte_count <= self.pool.capacity_bytes() as usize / POOL_DIVISOR
        });
        entries.push_front((height, block.clone()));
        drop(entries);
        let (cache, expired_block) = (self.clone(), Arc::downgrade(&block));
        tokio::spawn(async move {
            tokio::time::sleep(ENTRY_LIFETIME).await;
            (cache.entries.lock()).retain(|entry| Arc::as_ptr(&entry.1) != expired_block.as_ptr());
        });
        block
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn block_is_kept_until_its_eviction_or_expiry() {
        let cache = Arc::new(FragmentCache::new(MemoryPool::new(
            1000 * POOL_DIVISOR as u64,
        )));
        let heights = [1, 2, 3];
        let list_hits = || heights.map(|height| cache.find_block(height).is_some());
        for (height, byte_count, expected_hits) in [
            (heights[0], 1000, [true, false, false]),
            (heights[1], 1, [false, true, false]),
            (heights[2], 1, [false, true, true]),
        ] {
            let (result, records) = (None, vec![0; byte_count].into());
            cache.insert_block(height, &PartitionChanges { result, records });
            assert_eq!(list_hits(), expected_hits);
        }
        tokio::time::sleep(ENTRY_LIFETIME * 2).await;
        assert_eq!(list_hits(), [false; 3]);
    }
}
