//! The order in which a receiver requests segments and blocks.

use super::{TransferPiece, TransferRequest};

/// The position of a transfer after its headers. Advancing a copy over the pieces that are not
/// written yet predicts the next request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferCursor {
    pub(super) next_index: usize,
    /// Unknown until the first segment arrives.
    pub(super) segment_count: Option<usize>,
    /// Whether a source had another segment count, so that requests must name this one.
    pub(super) has_count_conflict: bool,
    pub(super) next_height: u64,
    /// The highest height of a received header or segment.
    pub(super) last_height: u64,
}

impl TransferCursor {
    /// Returns the highest height of a received header or segment, which a source must have committed.
    pub fn last_height(&self) -> u64 {
        self.last_height
    }

    /// Returns the request to send; `None` if everything has arrived. Blocks have priority, so
    /// that the source's log retention does not limit the duration of a transfer.
    pub fn next_request(&self) -> Option<TransferRequest> {
        if self.next_height <= self.last_height {
            return Some(TransferRequest::Blocks {
                first_height: self.next_height,
                last_height: self.last_height,
            });
        }
        let first_index = self.next_index;
        match self.segment_count {
            Some(segment_count) if first_index >= segment_count => None,
            Some(segment_count) if self.has_count_conflict => {
                Some(TransferRequest::SegmentsOfCount {
                    first_index,
                    segment_count,
                })
            }
            _ => Some(TransferRequest::Segments { first_index }),
        }
    }

    /// Returns the position after `piece`; `None` if the piece is empty or answers another request.
    /// The first piece with another segment count only changes the kind of request.
    pub fn advance_over(mut self, piece: &TransferPiece) -> Option<Self> {
        match (self.next_request()?, piece) {
            (
                TransferRequest::Segments { first_index: index }
                | TransferRequest::SegmentsOfCount {
                    first_index: index, ..
                },
                TransferPiece::Segments {
                    first_index,
                    segment_count,
                    segments,
                },
            ) if *first_index == index => {
                if self
                    .segment_count
                    .is_some_and(|count| count != *segment_count)
                {
                    let is_known = std::mem::replace(&mut self.has_count_conflict, true);
                    return (!is_known).then_some(self);
                }
                let highest_height = segments.iter().map(|segment| segment.height).max()?;
                self.last_height = self.last_height.max(highest_height);
                self.next_index += segments.len();
                self.segment_count = Some(*segment_count);
            }
            (
                TransferRequest::Blocks {
                    first_height: height,
                    ..
                },
                TransferPiece::Blocks {
                    first_height,
                    blocks,
                    ..
                },
            ) if *first_height == height && !blocks.is_empty() => {
                self.next_height = height.checked_add(blocks.len() as u64)?;
            }
            _ => return None,
        }
        Some(self)
    }
}
