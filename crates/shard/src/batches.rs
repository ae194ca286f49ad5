//! Batches that consensus gave to the shard ahead of ordering.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use kiroa_types::{Hash, split_batch};

use crate::{PreloadError, ShardOptions, verification::Verification};

/// Validates and hashes an encoded batch.
pub(crate) fn parse_batch(
    batch: &Bytes,
    options: &ShardOptions,
) -> Result<(Hash, Arc<Verification>), PreloadError> {
    let transactions = split_batch(batch)?.iter_shared().collect();
    let verification = Verification::new(transactions, options.verification_chunk_transactions);
    check_batch_size(verification.byte_count, options)?;
    Ok((Hash::digest(batch), verification))
}

/// Checks that a batch of `byte_count` fits an empty store.
pub(crate) fn check_batch_size(
    byte_count: usize,
    options: &ShardOptions,
) -> Result<(), PreloadError> {
    let limit = options.max_preloaded_bytes;
    if byte_count > limit {
        return Err(PreloadError::TooLarge { byte_count, limit });
    }
    Ok(())
}

/// Preloaded batches by digest. An attempt keeps its batch alive after eviction.
#[derive(Default)]
pub(crate) struct BatchStore {
    /// Each batch with its key in `eviction_order`.
    batches: BTreeMap<Hash, (u64, Arc<Verification>)>,
    eviction_order: BTreeMap<u64, Hash>,
    next_sequence: u64,
    byte_count: usize,
}

impl BatchStore {
    pub(crate) fn find_batch(&self, digest: &Hash) -> Option<Arc<Verification>> {
        Some(self.batches.get(digest)?.1.clone())
    }

    /// Makes `batch` the newest, and evicts the oldest ones beyond `max_bytes`.
    pub(crate) fn insert_batch(
        &mut self,
        digest: Hash,
        batch: Arc<Verification>,
        max_bytes: usize,
    ) {
        self.remove_batch(&digest);
        self.byte_count += batch.byte_count;
        self.batches.insert(digest, (self.next_sequence, batch));
        self.eviction_order.insert(self.next_sequence, digest);
        self.next_sequence += 1;
        while self.byte_count > max_bytes
            && let Some((_, oldest)) = self.eviction_order.pop_first()
        {
            self.remove_batch(&oldest);
        }
    }

    fn remove_batch(&mut self, digest: &Hash) {
        if let Some((sequence, batch)) = self.batches.remove(digest) {
            self.eviction_order.remove(&sequence);
            self.byte_count -= batch.byte_count;
        }
    }

    pub(crate) fn byte_count(&self) -> usize {
        self.byte_count
    }
}
