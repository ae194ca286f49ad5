//! Fetching the old blocks that a transfer has omitted, perhaps because a peer was silent. No commit
//! needs them, so the replica votes first. See `journal/k10-copy-omits-blocks-of-silent-peer.md`.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use kiroa_protocol::Timestamp;
use kiroa_storage::{BlockRecord, CommittedHeader, TransferPiece, TransferRequest};
use kiroa_types::NodeId;

use crate::deadlines::Deadlines;

/// Time after which the requests that have no answer are repeated.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct OmittedBlocks {
    /// Ascending. Empty once every peer has answered for all of them.
    gaps: Vec<Range<u64>>,
    /// For each peer, the height below which it has answered.
    next_heights: BTreeMap<NodeId, u64>,
    next_request_at: Timestamp,
    /// The number of jobs that store an answer or the completion.
    job_count: usize,
}

impl OmittedBlocks {
    /// Begins again with the `gaps` of a loaded state.
    pub(super) fn set_gaps(&mut self, gaps: Vec<Range<u64>>) {
        self.gaps = gaps;
        self.next_heights.clear();
    }

    /// Returns the first heights for which `peer` has not answered.
    fn find_gap(&self, peer: NodeId) -> Option<Range<u64>> {
        let next_height = self.next_heights.get(&peer).copied().unwrap_or(0);
        let gap = self.gaps.iter().find(|gap| gap.end > next_height)?;
        Some(gap.start.max(next_height)..gap.end)
    }

    /// Returns true once, when the answers of all `peers` are stored. A job must then record that.
    pub(super) fn poll_completion(&mut self, mut peers: impl Iterator<Item = NodeId>) -> bool {
        let is_complete = !self.gaps.is_empty()
            && self.job_count == 0
            && peers.all(|peer| self.find_gap(peer).is_none());
        if is_complete {
            self.gaps.clear();
            self.job_count += 1;
        }
        is_complete
    }

    /// Returns the requests to `peers` that are due.
    pub(super) fn poll_requests(
        &mut self,
        deadlines: &mut Deadlines,
        peers: impl Iterator<Item = NodeId>,
    ) -> Vec<(NodeId, TransferRequest)> {
        if self.gaps.is_empty()
            || self.job_count > 0
            || !deadlines.poll_deadline(self.next_request_at)
        {
            return Vec::new();
        }
        self.next_request_at = deadlines.now() + REQUEST_INTERVAL;
        deadlines.poll_deadline(self.next_request_at);
        let create_request = |peer| {
            let heights = self.find_gap(peer)?;
            let request = TransferRequest::Blocks {
                first_height: heights.start,
                last_height: heights.end - 1,
                should_hold_log: false,
            };
            Some((peer, request))
        };
        peers.filter_map(create_request).collect()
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
        self.find_gap(peer)
            .filter(|gap| gap.start == *first_height)?;
        // An empty answer without a later height is that of a peer that has not committed the block yet.
        let next_height = match blocks.len() as u64 {
            0 => Some(*retained_height).filter(|height| height > first_height)?,
            count => first_height.saturating_add(count),
        };
        self.next_heights.insert(peer, next_height);
        self.next_request_at = Timestamp::ZERO;
        self.job_count += usize::from(!blocks.is_empty());
        (!blocks.is_empty()).then(|| blocks.clone())
    }

    pub(super) fn finish_job(&mut self) {
        self.job_count -= 1;
    }
}
