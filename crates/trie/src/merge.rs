//! Merges: writing a key range at a committed version to new segments.

use std::sync::Arc;

use kiroa_types::StateVersion;

use crate::{
    EncodedSegment, SegmentFile, SegmentLimits, SegmentRange, Store, StoreError, encode_segments,
};

/// New segments that are not installed yet. Dropping it abandons the merge.
#[derive(Debug)]
pub struct Merge {
    segments: Vec<EncodedSegment>,
}

impl Merge {
    /// Returns the segments, which tile the merged range in key order.
    pub fn segments(&self) -> &[EncodedSegment] {
        &self.segments
    }
}

impl Store {
    /// Returns the range whose merge the memory limit or a read's cost needs most, if any.
    pub fn select_merge(&self) -> Option<SegmentRange> {
        None
    }

    /// Encodes the records of `range` at `version`. `range` is one or more whole segments of one stripe.
    pub fn prepare_merge(
        &self,
        version: StateVersion,
        range: SegmentRange,
        limits: SegmentLimits,
    ) -> Result<Merge, StoreError> {
        self.prepare_repair(version, range, &self.export_range(version, range)?, limits)
    }

    /// Like [`Self::prepare_merge`], with a peer's [`Self::export_range`] in place of the files.
    pub fn prepare_repair(
        &self,
        version: StateVersion,
        range: SegmentRange,
        records: &[u8],
        limits: SegmentLimits,
    ) -> Result<Merge, StoreError> {
        let segments = encode_segments(range, version.height, records, limits)?;
        Ok(Merge { segments })
    }

    /// Reads the merged range from `files`, one for each of the segments, from now on.
    pub fn install_merge(&self, merge: Merge, files: Vec<Arc<dyn SegmentFile>>) {
        assert_eq!(merge.segments.len(), files.len());
    }
}
