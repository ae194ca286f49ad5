//! The nonces that the last blocks used, in memory. Requests that wait for a commit read these, so
//! they neither wait for the databases nor load them (journal/gateway.md).

use std::{collections::VecDeque, sync::Arc};

use foldhash::HashMap;
use kiroa_types::{Hash, Key};

use super::Receipt;

/// Covers the blocks that wait to be written, and a few more.
const RECENT_BLOCK_COUNT: usize = super::MAX_UNWRITTEN_BLOCKS + 8;
/// About 150 MB. The last block stays even if it has more.
const RECENT_RECEIPT_COUNT: usize = 1_000_000;

#[derive(Debug, Default)]
pub(crate) struct RecentBlock {
    pub(crate) height: u64,
    /// By id.
    pub(crate) receipts: HashMap<Hash, Receipt>,
    /// The highest nonce that was used, by the key of its counter.
    pub(crate) used_nonces: HashMap<Key, u64>,
}

#[derive(Debug, Default)]
pub(super) struct RecentBlocks(VecDeque<Arc<RecentBlock>>);

impl RecentBlocks {
    pub(super) fn push_block(&mut self, block: RecentBlock) {
        self.0.push_front(Arc::new(block));
        let mut receipt_count = 0;
        let is_within_limit = |block: &&Arc<RecentBlock>| {
            receipt_count += block.receipts.capacity();
            receipt_count <= RECENT_RECEIPT_COUNT
        };
        let block_count = self.0.iter().take_while(is_within_limit).count();
        self.0.truncate(block_count.clamp(1, RECENT_BLOCK_COUNT));
    }

    pub(super) fn find_receipt(&self, id: &Hash) -> Option<Receipt> {
        self.0.iter().find_map(|it| it.receipts.get(id)).copied()
    }

    /// Returns every block above `start_height` and up to `end_height`, unless one is missing.
    pub(super) fn list_blocks(
        &self,
        start_height: u64,
        end_height: u64,
    ) -> Option<Vec<Arc<RecentBlock>>> {
        let is_selected =
            |it: &&Arc<RecentBlock>| start_height < it.height && it.height <= end_height;
        let blocks = Vec::from_iter(self.0.iter().filter(is_selected).cloned());
        (start_height + blocks.len() as u64 == end_height).then_some(blocks)
    }
}
