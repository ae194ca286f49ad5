//! The retained blocks in the segments that a repair has removed from the log.
//!
//! Recovery needs a log without a gap, so a repair moves its start past the damage. The files
//! before it stay, with a list of their committed blocks, until the retention policy ends them.
//! No start depends on those files. A block that cannot be read is not retained until a peer has
//! supplied it, and is then in a file of its own. The blocks that a transfer has omitted and a peer
//! supplies later are in *pack files*, and their locations are empty ranges.

use std::{collections::BTreeMap, ops::Range};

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
const PACK_PREFIX: &str = "blocks-";
const RESTORED_MAGIC: &[u8; 8] = b"KIROABLK";
const RESTORED_VERSION: u32 = 1;

fn format_name(prefix: &str, height: u64) -> String {
    format!("{prefix}{height:016x}")
}

fn parse_name(prefix: &str, name: &str) -> Option<u64> {
    let height = u64::from_str_radix(name.strip_prefix(prefix)?, 16).ok()?;
    (format_name(prefix, height) == name).then_some(height)
}

/// Returns whether `name` is that of a restored block or of a pack file.
pub(crate) fn is_block_file(name: &str) -> bool {
    ([RESTORED_PREFIX, PACK_PREFIX].iter()).any(|prefix| parse_name(prefix, name).is_some())
}

/// Replaces the contents of the file `name`. A crash may leave it damaged.
fn write_file(directory: &Directory, name: &str, bytes: &[u8]) -> Result<()> {
    let file = directory.create_file(name)?;
    file.write_at(0, bytes)?;
    file.set_length(bytes.len() as u64)?;
    file.sync_data()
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
    /// By the height of their first block, the offsets of the pack files' consecutive blocks and of
    /// their end.
    packs: BTreeMap<u64, Vec<u64>>,
    /// The heights that a transfer has skipped, and for which some peer has not answered since.
    omitted_heights: Vec<Range<u64>>,
}

impl SealedFile for Salvage {
    const NAME: &'static str = "salvage";
    const MAGIC: &'static [u8; 8] = b"KIROASLV";
    const VERSION: u32 = 2;

    /// Uses version 1, which directory format 4 requires, if that can hold the list.
    fn encode_file(&self) -> Vec<u8> {
        match self.packs.is_empty() && self.omitted_heights.is_empty() {
            true => seal_value(Self::MAGIC, 1, &self.blocks),
            false => seal_value(Self::MAGIC, Self::VERSION, self),
        }
    }

    fn decode_body(version: u32, body: &[u8]) -> postcard::Result<Self> {
        match version {
            1 => postcard::from_bytes(body).map(|blocks| Self {
                blocks,
                ..Self::default()
            }),
            _ => postcard::from_bytes(body),
        }
    }
}

impl Salvage {
    /// The first directory format with omitted heights, and so with pack files.
    pub(crate) const OMITTED_HEIGHTS_DIRECTORY_VERSION: u32 = 5;

    /// Returns the stored list; an empty one if its file is missing or damaged. A read error is
    /// returned: it may be transient, and a start removes the segments that the list does not name.
    pub(crate) fn load_from(directory: &Directory) -> Result<Self> {
        match Self::read_from(directory) {
            Err(error) if error.is_damage() => Ok(Self::default()),
            result => result.map(Option::unwrap_or_default),
        }
    }

    /// Replaces the stored list. An empty one has no file.
    pub(crate) fn store_in(&self, directory: &Directory) -> Result<()> {
        match self.is_empty() {
            true => directory.remove_file(Self::NAME),
            false => self.write_to(directory),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.blocks.is_empty() && self.omitted_heights.is_empty()
    }

    /// Lists the omitted heights, each range from its first one that is not retained.
    pub(crate) fn list_omitted_heights(&self) -> Vec<Range<u64>> {
        let find_gap = |heights: &Range<u64>| {
            Some(heights.clone().find(|&it| !self.contains_height(it))?..heights.end)
        };
        self.omitted_heights.iter().filter_map(find_gap).collect()
    }

    /// Records that a transfer has skipped `heights`. A resumed one may repeat that.
    pub(crate) fn add_omitted_heights(&mut self, heights: Range<u64>) {
        (self.omitted_heights).retain(|other| other.start < heights.start);
        self.omitted_heights.push(heights);
    }

    pub(crate) fn clear_omitted_heights(&mut self) {
        self.omitted_heights.clear();
    }

    /// Returns the name of the pack file with the block of `height`, and the block's bytes in it.
    fn locate_packed_block(&self, height: u64) -> Option<(String, Range<u64>)> {
        let (&first_height, offsets) = self.packs.range(..=height).next_back()?;
        let &[start, end] = offsets
            .get((height - first_height) as usize..)?
            .first_chunk()?;
        Some((format_name(PACK_PREFIX, first_height), start..end))
    }

    /// Reads `block` from its segment or pack file, or else from its own file; `None` if neither is intact.
    fn read_intact_block(
        &self,
        directory: &Directory,
        block: &BlockLocation,
    ) -> Result<Option<BlockRecord>> {
        let height = block.version.height;
        let read_sealed = |name: &str, range: Option<Range<u64>>| {
            let file = directory.open_file(name)?;
            let bytes = match range {
                Some(range) => file.read_range(range.start, range.end - range.start)?,
                None => file.read_all()?,
            };
            unseal_value(RESTORED_MAGIC, RESTORED_VERSION, &bytes, &file)
        };
        let listed = match block.range.is_empty() {
            true => (self.locate_packed_block(height))
                .map(|(name, range)| read_sealed(&name, Some(range))),
            false => Some(read_block(directory, block)),
        };
        let result = (listed.filter(|result| !result.as_ref().is_err_and(|it| it.is_unreadable())))
            .unwrap_or_else(|| read_sealed(&format_name(RESTORED_PREFIX, height), None));
        match result {
            Err(error) if error.is_unreadable() => Ok(None),
            result => Ok(Some(result?).filter(|record| block.matches_version(record.version))),
        }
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

    /// Returns whether `name` is a restored block or a pack file that is not listed.
    pub(crate) fn is_expired_file(&self, name: &str) -> bool {
        parse_name(RESTORED_PREFIX, name).is_some_and(|height| !self.contains_height(height))
            || parse_name(PACK_PREFIX, name).is_some_and(|height| !self.packs.contains_key(&height))
    }

    pub(crate) fn contains_segment(&self, segment: u64) -> bool {
        let start = (self.blocks).partition_point(|block| block.segment < segment);
        let mut blocks = (self.blocks[start..].iter()).take_while(|it| it.segment == segment);
        blocks.any(|block| !block.range.is_empty())
    }

    /// Writes a pack file with the consecutive, unlisted `records`, and lists them. They expire with
    /// their predecessor in the list, or else with the first log segment.
    pub(crate) fn add_pack(
        &mut self,
        directory: &Directory,
        records: &[&BlockRecord],
    ) -> Result<()> {
        let (first_height, mut bytes, mut offsets) =
            (records[0].version.height, Vec::new(), vec![0]);
        for record in records {
            bytes.extend(seal_value(RESTORED_MAGIC, RESTORED_VERSION, record));
            offsets.push(bytes.len() as u64);
        }
        write_file(directory, &format_name(PACK_PREFIX, first_height), &bytes)?;
        self.packs.insert(first_height, offsets);
        let index = self.blocks.len() - self.list_blocks_from(first_height).len();
        let (segment, frame) =
            (self.blocks[..index].last()).map_or((0, 0), |it| (it.segment, it.frame));
        let locate_record = |record: &&BlockRecord| BlockLocation {
            version: record.version,
            base_version: record.base_version,
            added_builds: Vec::new(),
            format_version: 0,
            segment,
            frame,
            range: 0..0,
            bucket_hashes: None,
        };
        self.blocks
            .splice(index..index, records.iter().map(locate_record));
        Ok(())
    }

    /// Returns the list with only `blocks`. All blocks of a pack file expire together.
    fn replace_blocks(&self, blocks: Vec<BlockLocation>) -> Self {
        let omitted_heights = self.omitted_heights.clone();
        let mut salvage = Self {
            blocks,
            omitted_heights,
            packs: BTreeMap::new(),
        };
        let mut packs = self.packs.clone();
        packs.retain(|&first_height, _| salvage.contains_height(first_height));
        salvage.packs = packs;
        salvage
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
        self.replace_blocks(blocks)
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
        Ok(self.replace_blocks(self.blocks[expired_count..].to_vec()))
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
            let Some(record) = self.read_intact_block(directory, block)? else {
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
            directory.evict_file(&format_name(RESTORED_PREFIX, height))?;
            if self.packs.contains_key(&height) {
                directory.evict_file(&format_name(PACK_PREFIX, height))?;
            }
            let record = self.read_intact_block(directory, block)?;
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
        write_file(
            directory,
            &format_name(RESTORED_PREFIX, record.version.height),
            &bytes,
        )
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
