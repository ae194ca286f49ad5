//! Fetching the old blocks that a transfer has omitted because a peer was silent. No commit needs them,
//! so the replica votes first. See `journal/k10-copy-omits-blocks-of-silent-peer.md`.

use std::{ops::Range, time::Duration};

use kiroa_protocol::Timestamp;
use kiroa_storage::{BlockRecord, CommittedHeader, TransferPiece, TransferRequest};
use kiroa_types::NodeId;

use crate::deadlines::Deadlines;

/// Time after which the requests that have no answer are repeated.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// Bound on the latest blocks of one gap that are fetched. Each becomes a file.
const MAX_GAP_BLOCKS: u64 = 1 << 14;

#[derive(Default)]
pub(super) struct OmittedBlocks {
    /// Each peer with heights for which it has not answered yet.
    gaps: Vec<(NodeId, Range<u64>)>,
    next_request_at: Timestamp,
    /// The number of answers that a job is storing.
    job_count: usize,
}

impl OmittedBlocks {
    pub(super) fn add_gap(&mut self, heights: &Range<u64>, peers: &[NodeId]) {
        let start = heights
            .start
            .max(heights.end.saturating_sub(MAX_GAP_BLOCKS));
        (self.gaps).extend(peers.iter().map(|&peer| (peer, start..heights.end)));
    }

    /// Returns the requests that are due, and forgets the nodes that are no longer `peers`.
    pub(super) fn poll_requests(
        &mut self,
        deadlines: &mut Deadlines,
        peers: &[NodeId],
    ) -> Vec<(NodeId, TransferRequest)> {
        (self.gaps).retain(|(peer, heights)| peers.contains(peer) && !heights.is_empty());
        if self.gaps.is_empty()
            || self.job_count > 0
            || !deadlines.poll_deadline(self.next_request_at)
        {
            return Vec::new();
        }
        self.next_request_at = deadlines.now() + REQUEST_INTERVAL;
        deadlines.poll_deadline(self.next_request_at);
        let create_request = |&peer: &NodeId| {
            let (_, heights) = self.gaps.iter().find(|gap| gap.0 == peer)?;
            let request = TransferRequest::Blocks {
                first_height: heights.start,
                last_height: heights.end - 1,
                should_hold_log: false,
            };
            Some((peer, request))
        };
        peers.iter().filter_map(create_request).collect()
    }

    /// Returns the blocks for a job to store, if `piece` of `peer` answers a request and has any.
    pub(super) fn accept_piece(
        &mut self,
        peer: NodeId,
        piece: &TransferPiece,
    ) -> Option<Vec<(BlockRecord, CommittedHeader)>> {
        let TransferPiece::Blocks {
            first_height,
            retained_height,
            blocks,
        } = piece
        else {
            return None;
        };
        let mut gaps = self.gaps.iter_mut();
        let (_, heights) = gaps.find(|gap| gap.0 == peer && gap.1.start == *first_height)?;
        // An empty answer without a later height is that of a peer that has not committed the block yet.
        let next_height = match blocks.len() as u64 {
            0 => Some(*retained_height).filter(|height| height > first_height)?,
            count => first_height.saturating_add(count),
        };
        (heights.start, self.next_request_at) = (next_height, Timestamp::ZERO);
        self.job_count += usize::from(!blocks.is_empty());
        (!blocks.is_empty()).then(|| blocks.clone())
    }

    pub(super) fn finish_job(&mut self) {
        self.job_count -= 1;
    }
}
