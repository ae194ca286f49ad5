//! The retained blocks in the segments that a repair has removed from the log.
//!
//! Recovery needs a log without a gap, so a repair moves its start past the damage. The files
//! before it stay, with a list of their committed blocks, until the retention policy ends them.
//! No start depends on those files, and a block that cannot be read is not retained.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{BlockLocation, BlockRecord, LogIndex, format_segment_name, read_block};
use crate::{Options, directory::Directory, error::Result, sealed::SealedFile};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Salvage {
    /// In height order, and so in the order of their segments.
    blocks: Vec<BlockLocation>,
}

impl SealedFile for Salvage {
    const NAME: &'static str = "salvage";
    const MAGIC: &'static [u8; 8] = b"KIROASLV";
}

impl Salvage {
    /// Returns the stored list; an empty one if its file is missing or damaged. A read error is
    /// returned: it may be transient, and a start removes the segments that the list does not name.
    pub(crate) fn load_from(directory: &Directory) -> Result<Self> {
        match Self::read_from(directory) {
            Err(error) if error.is_damage() => Ok(Self::default()),
            result => result.map(Option::unwrap_or_default),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// Returns the lowest listed height above `height`.
    pub(crate) fn find_next_height(&self, height: u64) -> Option<u64> {
        let index = (self.blocks).partition_point(|block| block.version.height <= height);
        self.blocks.get(index).map(|block| block.version.height)
    }

    pub(crate) fn contains_segment(&self, segment: u64) -> bool {
        (self
            .blocks
            .binary_search_by_key(&segment, |block| block.segment))
        .is_ok()
    }

    /// Returns the list with the blocks of `index` before position `log_start`. They replace any
    /// listed ones of the same heights, which an interrupted repair leaves.
    pub(crate) fn add_blocks(&self, index: &LogIndex, log_start: u64) -> Self {
        let heights = index.get_block_heights();
        let is_older = |block: &&BlockLocation| block.version.height < heights.start;
        let mut blocks: Vec<_> = self.blocks.iter().take_while(is_older).cloned().collect();
        let logged = index.select_blocks(heights, usize::MAX).into_iter();
        blocks.extend(logged.take_while(|block| block.segment < log_start));
        Self { blocks }
    }

    /// Returns the list without its first segments whose blocks the policy no longer retains, in a
    /// log that ends at position `log_end` and at `committed_height`.
    pub(crate) fn remove_expired(
        &self,
        directory: &Directory,
        options: &Options,
        committed_height: u64,
        log_end: u64,
    ) -> Result<Self> {
        let expired_height = committed_height.saturating_sub(options.retained_block_count);
        let mut expired_count = 0;
        for blocks in (self.blocks).chunk_by(|left, right| left.segment == right.segment) {
            let last = &blocks[blocks.len() - 1];
            if let Some(file) = directory.find_file(&format_segment_name(last.segment))?
                && log_end.saturating_sub(last.frame) <= options.max_retained_bytes
                && (last.version.height > expired_height
                    || file.get_age()? < options.retained_duration)
            {
                break;
            }
            expired_count += blocks.len();
        }
        let blocks = self.blocks[expired_count..].to_vec();
        Ok(Self { blocks })
    }

    /// Reads consecutive blocks from `heights.start` on, up to the one that reaches `max_bytes`.
    /// The result ends before a block that is not listed or not intact.
    pub(crate) fn read_blocks(
        &self,
        directory: &Directory,
        heights: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<BlockRecord>> {
        let first_index =
            (self.blocks).partition_point(|block| block.version.height < heights.start);
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for (block, height) in self.blocks[first_index..].iter().zip(heights) {
            if block.version.height != height || byte_count >= max_bytes.max(1) {
                break;
            }
            match read_block(directory, block) {
                Err(error) if error.is_unreadable() => break,
                result => records.push(result?),
            }
            byte_count += block.range.len();
        }
        Ok(records)
    }
}
