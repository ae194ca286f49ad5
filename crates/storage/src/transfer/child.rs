//! What a partition's replica sends to a replica of one of its children.
//!
//! The child gets the answers that a replica of its own partition would give, so it uses the
//! ordinary transfer and catch-up. Only the digests that would need the child's past states are
//! unknown.

use kiroa_trie::{SegmentLimits, SegmentRange, Store, restrict_segment, restrict_write_set};
use kiroa_types::SubtreeRoot;

use super::TransferPiece;
use crate::{BlockRecord, CommittedHeader, Storage, error::Result};

/// Restricts the data of a store's partition to one child.
#[derive(Debug)]
pub struct ChildFilter<'a> {
    store: &'a Store,
    /// Index of the child in its layout.
    partition: u16,
    limits: SegmentLimits,
}

impl<'a> ChildFilter<'a> {
    /// Returns the filter for the child with index `partition` of the partition in `store`.
    pub fn new(storage: &Storage, store: &'a Store, partition: u16) -> Self {
        assert_eq!(partition / 2, store.layout().partition(), "not a child");
        Self {
            store,
            partition,
            limits: storage.options().get_segment_limits(),
        }
    }

    fn get_side(&self) -> usize {
        usize::from(self.partition % 2)
    }

    fn get_range(&self) -> SegmentRange {
        let parent_range = self.store.layout().get_partition_range();
        parent_range.select_part(1, self.get_side())
    }

    /// Replaces the root of `header` by the child's, which is known only for a retained version.
    pub fn restrict_header(&self, header: &mut CommittedHeader) {
        let roots = self.store.find_half_roots(header.header.version);
        header.subtree_root = roots.map_or(SubtreeRoot::UNKNOWN, |roots| roots[self.get_side()]);
    }

    /// Removes the changes and receipts of `record` that belong to the other child.
    pub fn restrict_block(&self, record: &mut BlockRecord) -> Result<()> {
        record.write_set = restrict_write_set(&record.write_set, self.get_range())?.into();
        record.write_set_digest = BlockRecord::UNKNOWN_DIGEST;
        if self.partition != 0 {
            record.receipts.clear();
        }
        Ok(())
    }

    /// Restricts the headers, blocks or segments of `piece`.
    pub fn restrict_piece(&self, piece: &mut TransferPiece) -> Result<()> {
        match piece {
            TransferPiece::Headers { headers, .. } => {
                headers.iter_mut().for_each(|it| self.restrict_header(it));
            }
            TransferPiece::Blocks { blocks, .. } => {
                for (record, header) in blocks {
                    self.restrict_block(record)?;
                    self.restrict_header(header);
                }
            }
            TransferPiece::LoggedBlock(Some(record)) => self.restrict_block(record)?,
            TransferPiece::Segments { segments, .. } => {
                // The largest segment decides the number of stripes, which the child must keep.
                let layout = self.store.layout();
                let stripe = layout.list_stripe_ranges().next();
                let min_depth = stripe.expect("a store has a stripe").depth + 1;
                for segment in std::mem::take(segments) {
                    let range = self.get_range();
                    segments.extend(restrict_segment(segment, range, min_depth, self.limits)?);
                }
            }
            TransferPiece::LoggedBlock(None)
            | TransferPiece::Range { .. }
            | TransferPiece::Rules(_) => {}
        }
        Ok(())
    }
}
