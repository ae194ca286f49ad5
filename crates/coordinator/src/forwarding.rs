//! Forwarding of a block's slices while the rest of the block is still arriving.
//!
//! The coordinator keeps nothing about an upload. The driver cuts the slices, and the submitted
//! block lists where they went.

use kiroa_protocol::{
    ForwardedSlice, Message, Outbox, SlicePlacement,
    api::{ApiError, ForwardedBlock, Response},
};
use kiroa_types::{
    Block, NodeId,
    limits::{MAX_LIVE_SESSIONS, MAX_SLICES},
};

use crate::{Coordinator, placement::rotate_shards};

impl Coordinator {
    /// Chooses the shards for a block at `height`; none if the block would start no attempt.
    pub(crate) fn plan_forwarding(&self, height: u64) -> Response {
        let depth = height.saturating_sub(self.get_final_tip().height);
        let is_useful = self.options.is_forwarding_enabled
            && (1..=MAX_LIVE_SESSIONS as u64).contains(&depth)
            && self.find_problem().is_none();
        let shards = match is_useful {
            true => rotate_shards(&self.shards.usable, height).collect(),
            false => Vec::new(),
        };
        Response::ForwardingPlan {
            shards,
            min_slice_transactions: self.options.min_slice_transactions,
        }
    }

    pub(crate) fn forward_slice(
        &mut self,
        shard: u16,
        slice: ForwardedSlice,
        outbox: &mut Outbox<Self>,
    ) -> Result<Response, ApiError> {
        let peer = NodeId::Shard(shard);
        if !self.topology.contains(peer) {
            return Err(ApiError::InvalidRequest(format!("{peer} does not exist")));
        }
        self.counters.forwarded_slices += 1;
        outbox.send_message(peer, Message::ForwardedSlice(slice));
        Ok(Response::Forwarded)
    }
}

/// Returns whether the slices of `forwarded` cover `block` exactly.
pub(crate) fn covers_block(forwarded: &ForwardedBlock, block: &Block) -> bool {
    let append_slice = |end: u32, placement: &SlicePlacement| {
        (end.checked_add(placement.transaction_count))
            .filter(|_| placement.first_transaction == end)
    };
    (1..=MAX_SLICES).contains(&forwarded.placements.len())
        && forwarded.placements.iter().try_fold(0, append_slice)
            == Some(block.transaction_count() as u32)
}
