//! The forwarding that a coordinator's driver performs while a block arrives.

use kiroa_protocol::{
    ForwardedSlice, ForwardedSliceId, SlicePlacement,
    api::{BlockContent, ForwardedBlock, HashedBlock, Request},
};

use super::Client;
use crate::checker::Checker;

const MAX_SLICE_COUNT: u64 = 6;

impl Client<'_> {
    /// May cut `block` at random and forward the slices to random shards, usable or not.
    pub(super) fn forward_slices(&mut self, block: &mut HashedBlock, checker: &mut Checker) {
        let random = &mut self.forwarding_random;
        let BlockContent::Full(content) = block.content() else {
            return;
        };
        if !random.draw_bool(self.scenario.client.forwarding_probability) {
            return;
        }
        checker.coverage.count_event("client.forwarded_block");
        let transaction_count = content.transaction_count() as u64;
        let mut boundaries = vec![0, transaction_count];
        for _ in 1..random.draw_between(1, MAX_SLICE_COUNT) {
            boundaries.push(random.draw_between(0, transaction_count));
        }
        boundaries.sort_unstable();
        let shard_count = self.scenario.topology.shard_count.into();
        let place_slice = |pair: &[u64]| SlicePlacement {
            shard: random.draw_index(shard_count) as u16,
            first_transaction: pair[0] as u32,
            transaction_count: (pair[1] - pair[0]) as u32,
        };
        let forwarded = ForwardedBlock {
            placements: boundaries.windows(2).map(place_slice).collect(),
            upload_id: self.allocate_request_id().into(),
        };
        let upload_id = forwarded.upload_id;
        for (slice, placement) in (0..).zip(&forwarded.placements) {
            let first = placement.first_transaction as usize;
            let range = first..first + placement.transaction_count as usize;
            let slice = ForwardedSlice {
                id: ForwardedSliceId { upload_id, slice },
                height: content.context().height,
                transactions: content.slice_transactions(range),
            };
            let shard = placement.shard;
            self.send_request(self.coordinator, Request::ForwardSlice { shard, slice });
        }
        block.forwarded = Some(forwarded.into());
    }
}
