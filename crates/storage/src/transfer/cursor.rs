//! The order in which a receiver requests segments and blocks.

use std::ops::RangeInclusive;

use bytes::Bytes;
use kiroa_trie::{SegmentHeader, SegmentRange};

use super::{TransferPiece, TransferRequest};
use crate::checkpoint::{find_next_prefix, is_contiguous};

/// Returns the headers of `segments`, if there are any and they continue `partition` at `first_prefix`.
pub fn decode_headers(
    partition: SegmentRange,
    first_prefix: u64,
    segments: &[Bytes],
) -> Option<Vec<SegmentHeader>> {
    let headers = segments
        .iter()
        .map(|bytes| SegmentHeader::decode(bytes).ok());
    headers.collect::<Option<Vec<_>>>().filter(|headers| {
        let ranges = headers.iter().map(SegmentHeader::range);
        !headers.is_empty() && is_contiguous(partition, first_prefix, ranges)
    })
}

/// The position of a transfer after its headers. Advancing a copy over the pieces that are not
/// written yet predicts the next request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferCursor {
    pub(super) partition: SegmentRange,
    /// The range of the last received segment.
    pub(super) last_range: Option<SegmentRange>,
    pub(super) next_height: u64,
    /// The highest height of a received header or segment.
    pub(super) last_height: u64,
}

impl TransferCursor {
    /// Returns the highest height of a received header or segment, which a source must have committed.
    pub fn last_height(&self) -> u64 {
        self.last_height
    }

    /// Returns the key prefixes for which no segment has arrived; `None` if there are none.
    pub fn get_missing_prefixes(&self) -> Option<RangeInclusive<u64>> {
        Some(find_next_prefix(self.partition, self.last_range)?..=self.partition.last())
    }

    /// Returns the request to send; `None` if everything has arrived. Blocks have priority, so
    /// that the source has to hold little of its log.
    pub fn next_request(&self) -> Option<TransferRequest> {
        if self.next_height <= self.last_height {
            return Some(TransferRequest::Blocks {
                first_height: self.next_height,
                last_height: self.last_height,
                should_hold_log: true,
            });
        }
        let first_prefix = find_next_prefix(self.partition, self.last_range)?;
        Some(TransferRequest::Segments { first_prefix })
    }

    /// Returns the position after `piece`; `None` if the piece is empty or answers another request.
    pub fn advance_over(mut self, piece: &TransferPiece) -> Option<Self> {
        match (self.next_request()?, piece) {
            (
                TransferRequest::Segments { first_prefix },
                TransferPiece::Segments { segments, .. },
            ) => {
                for header in decode_headers(self.partition, first_prefix, segments)? {
                    self.last_height = self.last_height.max(header.height());
                    self.last_range = Some(header.range());
                }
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
