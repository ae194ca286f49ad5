//! Copying a partition from a running replica.
//!
//! The receiver pulls all headers, then each segment file merged to whatever height the source has
//! committed, and after each piece of segments the blocks up to its height. That is a checkpoint with
//! its log, so ordinary recovery finishes the transfer. The source retains no version for it, and
//! only holds its log.

mod child;
mod cursor;
mod receiver;
mod serve;

use bytes::Bytes;
use kiroa_trie::SegmentRange;
use kiroa_types::{Rules, StateVersion};
use serde::{Deserialize, Serialize};

pub use child::ChildFilter;
pub use cursor::{TransferCursor, decode_headers};
pub use receiver::{AcceptOutcome, TransferReceiver};

use crate::{BlockRecord, CommittedHeader};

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
        /// The first 64 bits of the lowest key that is needed.
        first_prefix: u64,
    },
    /// Asks for committed blocks.
    Blocks {
        /// Height of the first block.
        first_height: u64,
        /// Height of the last block.
        last_height: u64,
        /// Whether the source should retain the blocks from `first_height` on for some time.
        should_hold_log: bool,
    },
    /// Asks for the logged block at a height, even if its header is not logged. It may be a rival
    /// of the committed block, so the caller must check the result against a committed root.
    LoggedBlock {
        /// Height of the block.
        height: u64,
    },
    /// As [`Self::Segments`], but as stored if the watermark is above `max_height`. If
    /// a stored segment is above it too, the caller must undo the blocks between them, so the answer
    /// is empty unless the first of those is retained.
    SegmentsUpTo {
        /// The first 64 bits of the lowest key that is needed.
        first_prefix: u64,
        /// The height of the state that the caller builds.
        max_height: u64,
    },
    /// Asks for the records of one segment at a version, for a repair.
    Range {
        /// The keys of the segment.
        range: SegmentRange,
        /// A committed version.
        version: StateVersion,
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
        first_prefix: u64,
        /// No later piece of this source has a segment below this height.
        lowest_height: u64,
        /// The files of consecutive segments.
        segments: Vec<Bytes>,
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
    /// Answers [`TransferRequest::Range`].
    Range {
        /// As requested.
        range: SegmentRange,
        /// As requested.
        version: StateVersion,
        /// The packed records; `None` if the source does not retain the version.
        records: Option<Bytes>,
    },
    /// Answers [`TransferRequest::Rules`]. `None` if the source's log ends below the height.
    Rules(Option<Rules>),
}

impl TransferPiece {
    /// Returns whether the source had none of the requested items.
    pub fn is_empty(&self) -> bool {
        match self {
            Self::Headers { headers, .. } => headers.is_empty(),
            Self::Segments { segments, .. } => segments.is_empty(),
            Self::Blocks { blocks, .. } => blocks.is_empty(),
            Self::LoggedBlock(record) => record.is_none(),
            Self::Range { records, .. } => records.is_none(),
            Self::Rules(rules) => rules.is_none(),
        }
    }
}
