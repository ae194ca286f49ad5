//! Copying a partition from a running replica.
//!
//! The receiver pulls all headers, then each segment at whatever height the source has committed,
//! and after each piece of segments the blocks up to its height. That is a rolling checkpoint with
//! its log, so ordinary recovery finishes the transfer. The source retains no version for it, and
//! keeps no state except a piece that it sends in fragments.

mod cursor;
mod fragments;
mod receiver;

use std::time::Duration;

use kiroa_trie::{Layout, Store};
use kiroa_types::{Hash, Rules};
use serde::{Deserialize, Serialize};

pub use cursor::TransferCursor;
pub(crate) use fragments::FragmentCache;
pub use fragments::{Assembly, Fragment, PieceAssembler};
pub use receiver::{AcceptOutcome, TransferReceiver};

use crate::{
    BlockRecord, CommittedHeader, Options, SegmentData, Storage, checkpoint::export_segments,
    error::Result,
};

/// A receiver's request. Any replica of the partition can answer it, any number of times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferRequest {
    /// Asks for committed headers.
    Headers {
        /// Height of the first header.
        first_height: u64,
    },
    /// Asks for segments at a committed height.
    Segments {
        /// Index of the first segment.
        first_index: usize,
    },
    /// Asks for committed blocks.
    Blocks {
        /// Height of the first block.
        first_height: u64,
        /// Height of the last block.
        last_height: u64,
    },
    /// Asks for the logged block at a height, even if its header is not logged. It may be a rival
    /// of the committed block, so the caller must check the result against a committed root.
    LoggedBlock {
        /// Height of the block.
        height: u64,
    },
    /// As [`Self::Segments`], but from the checkpoint if the watermark is above `max_height`. If
    /// the checkpoint is above it too, the caller must undo the blocks between them, so the answer
    /// is empty unless the first of those is retained.
    SegmentsUpTo {
        /// Index of the first segment.
        first_index: usize,
        /// The height of the state that the caller builds.
        max_height: u64,
    },
    /// Asks the source of a [`TransferPiece::Fragment`] for the next one. See [`PieceAssembler`].
    Fragment {
        /// Digest of the encoded piece.
        digest: Hash,
        /// Number of its bytes that have arrived.
        offset: u64,
    },
    /// As [`Self::Segments`], in the receiver's layout whatever that of the source.
    SegmentsOfCount {
        /// Index of the first segment.
        first_index: usize,
        /// Number of segments in the receiver's layout.
        segment_count: usize,
    },
    /// Asks for the rules of the blocks up to a committed or logged height.
    Rules {
        /// Height of the last block.
        height: u64,
    },
}

/// The answer to a [`TransferRequest`]: a prefix of the requested items, of bounded size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferPiece {
    /// Answers [`TransferRequest::Headers`].
    Headers {
        /// As requested.
        first_height: u64,
        /// The source's commit watermark.
        committed_height: u64,
        /// Consecutive headers.
        headers: Vec<CommittedHeader>,
    },
    /// Answers [`TransferRequest::Segments`] and the other requests for segments.
    Segments {
        /// As requested.
        first_index: usize,
        /// Number of segments in the source's layout, unless the request named one.
        segment_count: usize,
        /// Consecutive segments.
        segments: Vec<SegmentData>,
    },
    /// Answers [`TransferRequest::Blocks`].
    Blocks {
        /// As requested.
        first_height: u64,
        /// The lowest height above `first_height` that a repair has salvaged, or else the start of
        /// the log of the source.
        retained_height: u64,
        /// Consecutive blocks with their headers; empty if the first is not retained or committed.
        blocks: Vec<(BlockRecord, CommittedHeader)>,
    },
    /// Answers [`TransferRequest::LoggedBlock`].
    LoggedBlock(Option<Box<BlockRecord>>),
    /// Answers [`TransferRequest::Fragment`], or a request for segments that are too large for one
    /// message. `None` if the source does not have the piece.
    Fragment(Option<Fragment>),
    /// Answers [`TransferRequest::Rules`]. `None` if the source's log ends below the height.
    Rules(Option<Rules>),
}

impl Storage {
    /// Frees the pieces whose receivers no longer request their fragments, and returns when to call
    /// it again. `now` is the time on any monotonic clock.
    pub fn expire_pieces(&self, now: Duration) -> Option<Duration> {
        self.fragments.expire_pieces(now)
    }

    /// Answers a peer's `request`, whatever its values. `store` is as for [`Self::step_checkpoint`].
    pub fn serve(&self, store: &Store, request: &TransferRequest) -> Result<TransferPiece> {
        let Options {
            step_bytes: max_bytes,
            max_piece_bytes,
            ..
        } = self.context.options;
        let committed = self.get_committed().header.version;
        let export_piece = |layout: Layout, first_index| -> Result<_> {
            let export = |version| export_segments(store, version, layout, first_index, max_bytes);
            Ok(TransferPiece::Segments {
                first_index,
                segment_count: layout.segment_count(),
                segments: self.run_export(store, committed, export)?,
            })
        };
        let piece = match *request {
            TransferRequest::Fragment { digest, offset } => {
                self.fragments
                    .read_fragment(digest, offset, max_piece_bytes)
            }
            TransferRequest::Rules { height } => {
                let is_logged = height <= committed.height || height < self.get_block_heights().end;
                TransferPiece::Rules(is_logged.then(|| self.rules().truncate_above(height)))
            }
            TransferRequest::Headers { first_height } => TransferPiece::Headers {
                first_height,
                committed_height: committed.height,
                headers: self.read_headers(first_height..u64::MAX)?,
            },
            TransferRequest::SegmentsUpTo {
                first_index,
                max_height,
            } if committed.height > max_height => {
                let can_undo = self.find_retained_height(max_height) <= max_height + 1;
                self.read_checkpoint_piece(
                    first_index,
                    if can_undo { u64::MAX } else { max_height },
                )?
            }
            TransferRequest::Segments { first_index }
            | TransferRequest::SegmentsUpTo { first_index, .. } => {
                export_piece(store.layout(), first_index)?
            }
            TransferRequest::SegmentsOfCount {
                first_index,
                segment_count,
            } => {
                let layout = self.context.identity.create_layout(segment_count);
                export_piece(layout.unwrap_or(store.layout()), first_index)?
            }
            TransferRequest::LoggedBlock { height } => {
                let mut records = self.read_blocks(height..height.saturating_add(1), 0)?;
                TransferPiece::LoggedBlock(records.pop().map(Box::new))
            }
            TransferRequest::Blocks {
                first_height,
                last_height,
            } => {
                let end = last_height.min(committed.height).saturating_add(1);
                let records = self.read_blocks(first_height..end, max_bytes)?;
                let headers =
                    self.read_headers(first_height..first_height + records.len() as u64)?;
                TransferPiece::Blocks {
                    first_height,
                    retained_height: self.find_retained_height(first_height),
                    blocks: records.into_iter().zip(headers).collect(),
                }
            }
        };
        Ok(self.fragments.limit_piece(piece, max_piece_bytes))
    }
}
