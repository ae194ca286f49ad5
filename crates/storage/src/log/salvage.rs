//! The retained blocks in the segments that a repair has removed from the log.
//!
//! Recovery needs a log without a gap, so a repair moves its start past the damage. The files
//! before it stay, with a list of their committed blocks, until the retention policy ends them.
//! No start depends on those files. A block that cannot be read is not retained until a peer has
//! supplied it, and is then in a file of its own. So is a block that a transfer has omitted, whose
//! location is an empty range.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{
    BlockLocation, BlockRecord, LogIndex, format_segment_name, frame::FRAME_ALIGNMENT,
    list_segments, read_block,
};
use crate::{
    Options,
    directory::Directory,
    error::Result,
    headers::HeaderFile,
    sealed::{SealedFile, seal_value, unseal_value},
};

const RESTORED_PREFIX: &str = "block-";
const RESTORED_MAGIC: &[u8; 8] = b"KIROABLK";
const RESTORED_VERSION: u32 = 1;

fn format_restored_name(height: u64) -> String {
    format!("{RESTORED_PREFIX}{height:016x}")
}

/// Returns the height of the restored block in the file `name`, or `None` for another kind of file.
pub(crate) fn parse_restored_name(name: &str) -> Option<u64> {
    let height = u64::from_str_radix(name.strip_prefix(RESTORED_PREFIX)?, 16).ok()?;
    (format_restored_name(height) == name).then_some(height)
}

/// Reads `block` from its segment, or else from its own file; `None` if neither is intact.
fn read_intact_block(directory: &Directory, block: &BlockLocation) -> Result<Option<BlockRecord>> {
    let read_restored = || {
        let file = directory.open_file(&format_restored_name(block.version.height))?;
        unseal_value(RESTORED_MAGIC, RESTORED_VERSION, &file.read_all()?, &file)
    };
    let result = match (!block.range.is_empty()).then(|| read_block(directory, block)) {
        Some(Err(error)) if error.is_unreadable() => read_restored(),
        Some(result) => result,
        None => read_restored(),
    };
    match result {
        Err(error) if error.is_unreadable() => Ok(None),
        result => Ok(Some(result?).filter(|record| record.version == block.version)),
    }
}

/// Returns about the stored size of `record`, which is listed as `block`.
fn count_bytes(block: &BlockLocation, record: &BlockRecord) -> usize {
    match block.range.len() {
        0 => size_of::<BlockRecord>() + record.write_set.len() + record.receipts.len(),
        length => length,
    }
}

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
        let blocks = self.list_blocks_from(height.checked_add(1)?);
        blocks.first().map(|block| block.version.height)
    }

    fn list_blocks_from(&self, height: u64) -> &[BlockLocation] {
        &self.blocks[(self.blocks).partition_point(|block| block.version.height < height)..]
    }

    pub(crate) fn find_block(&self, height: u64) -> Option<&BlockLocation> {
        let block = self.list_blocks_from(height).first();
        block.filter(|block| block.version.height == height)
    }

    pub(crate) fn contains_height(&self, height: u64) -> bool {
        self.find_block(height).is_some()
    }

    /// Returns whether `name` is the file of a restored block that is not listed.
    pub(crate) fn is_expired_file(&self, name: &str) -> bool {
        parse_restored_name(name).is_some_and(|height| !self.contains_height(height))
    }

    pub(crate) fn contains_segment(&self, segment: u64) -> bool {
        let start = (self.blocks).partition_point(|block| block.segment < segment);
        let mut blocks = (self.blocks[start..].iter()).take_while(|it| it.segment == segment);
        blocks.any(|block| !block.range.is_empty())
    }

    /// Lists the block of `record`, which is only in its own file. It expires with its predecessor in
    /// the list, or else with the first log segment.
    pub(crate) fn insert_restored(&mut self, record: &BlockRecord) {
        let index = self.blocks.len() - self.list_blocks_from(record.version.height).len();
        let (segment, frame) =
            (self.blocks[..index].last()).map_or((0, 0), |it| (it.segment, it.frame));
        let location = BlockLocation {
            version: record.version,
            base_version: record.base_version,
            added_builds: Vec::new(),
            format_version: 0,
            segment,
            frame,
            range: 0..0,
            bucket_hashes: None,
        };
        self.blocks.insert(index, location);
    }

    /// Returns the list with the blocks of `index` before position `log_start`. They replace any
    /// listed ones of the same heights, which an interrupted repair leaves.
    pub(crate) fn add_blocks(
        &self,
        index: &LogIndex,
        log_start: u64,
        directory: &Directory,
        header_file: &HeaderFile,
    ) -> Result<Self> {
        let salvaged = index.list_blocks_before(log_start, directory, header_file)?;
        Ok(self.append_blocks(index.get_block_heights().start, salvaged))
    }

    fn append_blocks(&self, first_height: u64, salvaged: Vec<BlockLocation>) -> Self {
        let is_older = |block: &&BlockLocation| block.version.height < first_height;
        let mut blocks: Vec<_> = self.blocks.iter().take_while(is_older).cloned().collect();
        // The scrubber compares the file with this list, so it has only what the file stores.
        blocks.extend(salvaged.into_iter().map(|block| BlockLocation {
            bucket_hashes: None,
            ..block
        }));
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
            // A missing segment is at least as old as the next one, and peers may have its blocks.
            if let Some(&segment) = list_segments(directory, last.segment)?.first()
                && let Some(file) = directory.find_file(&format_segment_name(segment))?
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
    /// They end before a block that is not listed or not intact; the height of the latter is returned too.
    pub(crate) fn read_blocks(
        &self,
        directory: &Directory,
        heights: Range<u64>,
        max_bytes: usize,
    ) -> Result<(Vec<BlockRecord>, Option<u64>)> {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        for (block, height) in self.list_blocks_from(heights.start).iter().zip(heights) {
            if block.version.height != height || byte_count >= max_bytes.max(1) {
                break;
            }
            let Some(record) = read_intact_block(directory, block)? else {
                return Ok((records, Some(height)));
            };
            byte_count += count_bytes(block, &record);
            records.push(record);
        }
        Ok((records, None))
    }

    /// Reads about `max_bytes` of the listed blocks from `first_height` on from the device, and
    /// returns each height with whether its block is intact.
    pub(crate) fn check_blocks(
        &self,
        directory: &Directory,
        first_height: u64,
        max_bytes: usize,
    ) -> Result<Vec<(u64, bool)>> {
        let (mut results, mut byte_count) = (Vec::new(), 0);
        let blocks = self.list_blocks_from(first_height);
        let segment_blocks = blocks.chunk_by(|left, right| left.segment == right.segment);
        for block in segment_blocks.take(1).flatten() {
            if byte_count >= max_bytes.max(1) {
                break;
            } else if results.is_empty() {
                directory.evict_file(&format_segment_name(block.segment))?;
            }
            let height = block.version.height;
            directory.evict_file(&format_restored_name(height))?;
            let record = read_intact_block(directory, block)?;
            results.push((height, record.is_some()));
            let length = record.map_or(block.range.len(), |record| count_bytes(block, &record));
            byte_count += length.max(1).next_multiple_of(FRAME_ALIGNMENT);
        }
        Ok(results)
    }

    /// Writes the file that replaces the listed block of the version of `record`. A crash may leave
    /// it damaged, which the next check finds.
    pub(crate) fn write_block(directory: &Directory, record: &BlockRecord) -> Result<()> {
        let bytes = seal_value(RESTORED_MAGIC, RESTORED_VERSION, record);
        let file = directory.create_file(&format_restored_name(record.version.height))?;
        file.write_at(0, &bytes)?;
        file.set_length(bytes.len() as u64)?;
        file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{Hash, Header, StateVersion, SubtreeRoot};

    use super::*;
    use crate::{CommittedHeader, LogEntry, log::index::IndexEntry};

    #[test]
    fn salvaged_block_with_bucket_hashes_equals_its_stored_form() {
        let header = Header {
            version: StateVersion::default(),
            block_hash: Hash::ZERO,
            state_root: Hash::ZERO,
            receipts_root: Hash::ZERO,
        };
        let version = header.version.derive_child(&Hash::ZERO);
        let subtree_root = SubtreeRoot::UNKNOWN;
        let mut index = LogIndex::new(CommittedHeader {
            header,
            subtree_root,
        });
        let block = BlockLocation {
            version,
            base_version: header.version,
            added_builds: Vec::new(),
            format_version: 3,
            segment: 0,
            frame: 0,
            range: 0..1,
            bucket_hashes: None,
        };
        let hashes = LogEntry::BucketHashes(version, Default::default());
        for entry in [
            IndexEntry::Block(block),
            IndexEntry::new(&hashes, 3, 0, 0, 1..2),
        ] {
            index.apply_entry(entry).unwrap();
        }
        let salvage = Salvage::default().append_blocks(1, index.select_blocks(1..2, usize::MAX));
        let stored: Salvage =
            postcard::from_bytes(&postcard::to_stdvec(&salvage).unwrap()).unwrap();
        assert!(salvage.blocks.len() == 1 && stored == salvage);
    }
}
