//! The locations of old blocks, at about five bytes each (journal/n-retained-blocks-exceed-memory-limit.md).
//!
//! A location never depends on the contents of the log, so damage costs only the blocks in its sectors.

use kiroa_types::{Hash, StateVersion};

use super::{
    BlockLocation,
    frame::{FRAME_ALIGNMENT, find_sectors},
};
use crate::sealed::append_encoding;

/// Bound on the log that a gap spans, and so on the locations that a lookup decodes.
const MAX_GAP_BYTES: u64 = 512 << 10;

/// The lineage in the location of a gap's block.
pub(super) const UNKNOWN_LINEAGE: Hash = Hash::ZERO;

/// The blocks between two indexed ones, with the segment and the format of the first of those.
///
/// For each block it has three varints: the distance from its predecessor's frame in units of
/// [`FRAME_ALIGNMENT`], the offset from the predecessor's end or in a new frame, and the length.
#[derive(Clone, Default)]
pub(super) struct Gap(Vec<u8>);

/// Returns whether `block`, whose successor is `next`, may be in the gap after `first`.
pub(super) fn can_join_gap(
    first: &BlockLocation,
    block: &BlockLocation,
    next: &BlockLocation,
) -> bool {
    let [start, end] = [first, next].map(|it| find_sectors(it.frame, &it.range).0.start);
    block.added_builds.is_empty()
        && block.format_version == first.format_version
        && first.segment == next.segment
        && end - start <= MAX_GAP_BYTES
}

/// Returns the offset from which that of the successor of `previous` counts, if it is in `frame`.
fn get_base_offset(previous: &BlockLocation, frame: u64) -> usize {
    match frame == previous.frame {
        true => previous.range.end,
        false => 0,
    }
}

impl Gap {
    /// Appends `block`, which is the successor of `previous`.
    pub(super) fn append_block(&mut self, previous: &BlockLocation, block: &BlockLocation) {
        let distance = block.frame - previous.frame;
        assert!(distance.is_multiple_of(FRAME_ALIGNMENT as u64));
        let offset = block.range.start - get_base_offset(previous, block.frame);
        let fields = (distance / FRAME_ALIGNMENT as u64, offset, block.range.len());
        append_encoding(&fields, &mut self.0);
    }

    pub(super) fn shrink_to_fit(&mut self) {
        self.0.shrink_to_fit();
    }

    /// Iterates over the blocks of this gap, which follows the indexed block `first`.
    pub(super) fn iterate_blocks(
        &self,
        first: &BlockLocation,
    ) -> impl Iterator<Item = BlockLocation> + use<'_> {
        let (mut previous, mut rest) = (first.clone(), &self.0[..]);
        std::iter::from_fn(move || {
            let ((distance, offset, length), remainder): ((u64, usize, usize), _) =
                postcard::take_from_bytes(rest).ok()?;
            let frame = previous.frame + distance * FRAME_ALIGNMENT as u64;
            let start = get_base_offset(&previous, frame) + offset;
            rest = remainder;
            previous = BlockLocation {
                version: StateVersion {
                    height: previous.version.height + 1,
                    lineage: UNKNOWN_LINEAGE,
                },
                base_version: previous.version,
                added_builds: Vec::new(),
                frame,
                range: start..start + length,
                bucket_hashes: None,
                ..previous
            };
            Some(previous.clone())
        })
    }
}
