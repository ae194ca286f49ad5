//! Selecting the transactions of a block.

use std::collections::BinaryHeap;

use kiroa_ledger::encode_timestamp;
use kiroa_types::{
    Block, BlockContext, encode_batch,
    limits::{MAX_BLOCK_BYTES, MAX_BLOCK_TRANSACTIONS, MAX_SLICES},
};

use crate::{
    Mempool,
    pool::{Entry, Queue},
    projection::Projection,
};

/// Leaves room for the timestamp, and for the fields of the block and of its batches.
const MAX_CONTENT_BYTES: usize = MAX_BLOCK_BYTES - (4 << 10);

/// The size of a block. Values above the limits of the block format are reduced to them.
#[derive(Clone, Copy, Debug)]
pub struct BlockLimits {
    /// Maximum number of transactions.
    pub max_transaction_count: usize,
    /// Maximum size of the transactions with their length fields.
    pub max_bytes: usize,
    /// The number of transactions in a batch, unless the block would then have too many batches
    /// to be preloaded.
    pub batch_transaction_count: usize,
}

impl Default for BlockLimits {
    fn default() -> Self {
        Self {
            max_transaction_count: 50_000,
            max_bytes: 16 << 20,
            batch_transaction_count: 1_000,
        }
    }
}

impl Mempool {
    fn find_includable(&self, queue: &Queue, nonce: u64, height: u64) -> Option<&Entry> {
        let entry = &self.entries[queue.ids.get(&nonce)?];
        (height <= entry.candidate.validity.expiry_height).then_some(entry)
    }

    /// Builds the block of `context`: each sender's transactions in nonce order without a gap, and
    /// among senders the highest fee for each output first, then the earliest arrival. It omits a
    /// transaction that the earlier ones, or `ancestors`, could leave unable to pay.
    ///
    /// `ancestors` are the blocks between [`Self::version`] and this one, oldest first; committed
    /// ones are ignored. The pool does not change, so a proposal that loses needs no call.
    pub fn build_block<'a>(
        &self,
        context: BlockContext,
        ancestors: impl IntoIterator<Item = &'a Block>,
        limits: BlockLimits,
    ) -> Block {
        self.build_block_at(context, None, ancestors, limits)
    }

    /// As [`Self::build_block`], but a block of rules 2 can begin with `timestamp_ms`, its Unix time.
    pub fn build_block_at<'a>(
        &self,
        context: BlockContext,
        timestamp_ms: Option<u64>,
        ancestors: impl IntoIterator<Item = &'a Block>,
        limits: BlockLimits,
    ) -> Block {
        let mut projection = Projection::new(self);
        let nonces = projection.apply_ancestors(ancestors);
        let heads = self.queues.iter().filter_map(|(key, queue)| {
            let nonce = nonces
                .get(key)
                .copied()
                .unwrap_or(Some(queue.committed_nonce))?;
            self.find_includable(queue, nonce, context.height)
        });
        let rank_entry = |entry: &Entry| (entry.priority, entry.candidate.id);
        let mut heap = BinaryHeap::from_iter(heads.map(rank_entry));
        let max_count = limits.max_transaction_count.min(MAX_BLOCK_TRANSACTIONS);
        let mut free_bytes = limits.max_bytes.min(MAX_CONTENT_BYTES);
        let timestamp = timestamp_ms.map(encode_timestamp);
        let mut transactions = Vec::from_iter(timestamp.as_ref().map(|bytes| &bytes[..]));
        while transactions.len() < max_count
            && let Some((_, id)) = heap.pop()
        {
            let entry = &self.entries[&id];
            let candidate = &entry.candidate;
            let remainder = free_bytes.checked_sub(4 + candidate.bytes.len());
            let Some(remainder) = remainder.filter(|_| projection.is_payable(entry)) else {
                continue;
            };
            projection.apply_transaction(candidate.get_envelope(), Some(entry), true, &context);
            free_bytes = remainder;
            transactions.push(candidate.as_bytes());
            let queue = &self.queues[&candidate.validity.nonce_key];
            let next = self.find_includable(queue, candidate.validity.nonce + 1, context.height);
            heap.extend(next.map(rank_entry));
        }
        let batch_length = transactions.len().div_ceil(MAX_SLICES);
        let batch_length = batch_length.max(limits.batch_transaction_count).max(1);
        let batches = Vec::from_iter(transactions.chunks(batch_length).map(encode_batch));
        Block::from_batches(context, &batches).expect("the selection is within a block's limits")
    }
}
