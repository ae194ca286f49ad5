//! Bringing the stored records of one key range to a later height, without the rest of the state.

use std::ops::Range;

use bytes::Bytes;
use kiroa_trie::{SegmentRange, StoreBuilder};

use crate::{
    BlockRecord,
    checkpoint::{Checkpoint, derive_layout},
    error::Result,
    storage::Context,
};

/// Reads consecutive blocks from the first of the heights on; none if that one is not logged.
pub(crate) type BlockReader<'a> = &'a dyn Fn(Range<u64>) -> Result<Vec<BlockRecord>>;

/// The records of a range at a height.
#[derive(Clone, Debug)]
pub struct RangeCopy {
    /// The keys.
    pub range: SegmentRange,
    /// The height of a committed version.
    pub height: u64,
    /// Sorted and packed.
    pub records: Bytes,
}

/// Reads the stored records of `range`. `None` if one of them is damaged, or is above `max_height`.
pub(crate) fn read_stored_copies(
    context: &Context,
    checkpoint: &Checkpoint,
    range: SegmentRange,
    max_height: u64,
) -> Option<Vec<RangeCopy>> {
    let entries = checkpoint.list_overlapping(range).iter();
    entries
        .map(|entry| {
            let part = std::cmp::max_by_key(range, entry.range, |range| range.depth);
            let stored = (entry.height <= max_height)
                .then(|| entry.read_intact_records(&context.directory))
                .filter(|stored| stored.is_intact_in(part))?;
            Some(RangeCopy {
                range: part,
                height: entry.height,
                records: Bytes::copy_from_slice(stored.select_range(part)),
            })
        })
        .collect()
}

/// Returns the records of `range` at `height`; `None` if a block is missing. They are those of the
/// `copies`, none of which is above `height`. A key has the height of the first copy that covers it.
pub(crate) fn replay_range(
    context: &Context,
    range: SegmentRange,
    copies: &[RangeCopy],
    height: u64,
    read_blocks: BlockReader<'_>,
) -> Result<Option<Bytes>> {
    let layout = derive_layout(context.identity.create_layout(1)?, [range].into_iter())?;
    let builder = StoreBuilder::new(layout);
    for copy in copies {
        builder.load_range(copy.range, &copy.records)?;
    }
    let mut replayed_height = copies.iter().map(|it| it.height).min().unwrap_or(height);
    while replayed_height < height {
        let blocks = read_blocks(replayed_height + 1..height.saturating_add(1))?;
        let Some(last) = blocks.last() else {
            return Ok(None);
        };
        let write_sets = Vec::from_iter(blocks.iter().map(|block| &block.write_set[..]));
        builder.apply_to_prefixes(&write_sets, |index, prefix| {
            let copy = copies.iter().find(|copy| copy.range.contains(prefix));
            copy.is_some_and(|copy| copy.height < blocks[index].version.height)
        })?;
        replayed_height = last.version.height;
    }
    // The store has one version, whose name is irrelevant.
    let version = context.identity.base.version;
    Ok(Some(builder.finish(version)?.export_range(version, range)?))
}
