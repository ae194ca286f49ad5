//! The in-memory summary of the retained log.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use kiroa_types::{BuildId, HistoryId, MembershipRecord, StateVersion};
use serde::{Deserialize, Serialize};

use super::{
    gap::{Gap, UNKNOWN_LINEAGE, can_join_gap},
    read_block,
};
use crate::{CommittedHeader, LogEntry, Options, directory::Directory, error, headers::HeaderFile};

/// The position of a block record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BlockLocation {
    /// Its lineage may be [unknown](UNKNOWN_LINEAGE) below the checkpoint.
    pub(crate) version: StateVersion,
    pub(super) base_version: StateVersion,
    /// The builds of later [`LogEntry::Build`] entries.
    pub(super) added_builds: Vec<BuildId>,
    pub(super) format_version: u32,
    pub(super) segment: u64,
    pub(super) frame: u64,
    /// The entry's range in the frame's contents.
    pub(super) range: Range<usize>,
    /// The block's [`LogEntry::BucketHashes`]. A salvaged block is never replayed.
    #[serde(skip)]
    pub(super) bucket_hashes: Option<EntryLocation>,
}

impl BlockLocation {
    /// Returns the position of the block's frame.
    pub(crate) fn get_position(&self) -> u64 {
        self.frame
    }

    /// Returns whether `version` is the block's, as far as that is known.
    pub(super) fn matches_version(&self, version: StateVersion) -> bool {
        self.version.height == version.height
            && [version.lineage, UNKNOWN_LINEAGE].contains(&self.version.lineage)
    }

    /// Reads the block's version from its record, or else from its header; `None` if both are damaged.
    fn read_version(
        &self,
        directory: &Directory,
        header_file: &HeaderFile,
    ) -> error::Result<Option<StateVersion>> {
        match read_block(directory, self) {
            Err(error) if error.is_unreadable() => {}
            result => return Ok(Some(result?.version)),
        }
        let height = self.version.height;
        match header_file.read_slots(height..height + 1) {
            Err(error) if error.is_unreadable() => Ok(None),
            slots => Ok(slots?
                .into_iter()
                .flatten()
                .next()
                .map(|it| it.header.version)),
        }
    }
}

/// The position of an entry, as in a [`BlockLocation`].
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct EntryLocation {
    pub(super) format_version: u32,
    pub(super) segment: u64,
    pub(super) frame: u64,
    pub(super) range: Range<usize>,
}

/// A [`LogEntry`] with a block's location in place of its data.
pub(crate) enum IndexEntry {
    Block(BlockLocation),
    BucketHashes(StateVersion, EntryLocation),
    Other(LogEntry),
}

impl IndexEntry {
    pub(super) fn new(
        entry: &LogEntry,
        format_version: u32,
        segment: u64,
        frame: u64,
        range: Range<usize>,
    ) -> Self {
        match entry {
            LogEntry::Block(record) => Self::Block(BlockLocation {
                version: record.version,
                base_version: record.base_version,
                added_builds: Vec::new(),
                format_version,
                segment,
                frame,
                range,
                bucket_hashes: None,
            }),
            LogEntry::BucketHashes(version, _) => {
                let location = EntryLocation {
                    format_version,
                    segment,
                    frame,
                    range,
                };
                Self::BucketHashes(*version, location)
            }
            _ => Self::Other(entry.clone()),
        }
    }
}

#[derive(Clone)]
pub(crate) struct LogIndex {
    /// A chain of blocks. Below `dense_height` it has [gaps](Gap), but the first and the last block of
    /// each segment.
    blocks: VecDeque<BlockLocation>,
    dense_height: u64,
    /// By the height of the indexed block that precedes them.
    gaps: BTreeMap<u64, Gap>,
    /// The highest height whose commit has been applied. No later entry removes a block up to it.
    final_height: u64,
    /// The last header in the header file, then those that are only in the log.
    headers: VecDeque<CommittedHeader>,
    pub(crate) promised_epoch: u64,
    pub(crate) record: Option<MembershipRecord>,
    /// As in the manifest.
    pub(crate) history_id: Option<HistoryId>,
    /// The position after the last indexed frame.
    pub(crate) end: u64,
}

impl LogIndex {
    pub(crate) fn new(last_filed_header: CommittedHeader) -> Self {
        Self {
            blocks: VecDeque::new(),
            dense_height: 0,
            gaps: BTreeMap::new(),
            final_height: 0,
            headers: [last_filed_header].into(),
            promised_epoch: 0,
            record: None,
            history_id: None,
            end: 0,
        }
    }

    pub(crate) fn get_committed(&self) -> CommittedHeader {
        self.headers[self.headers.len() - 1]
    }

    /// Returns the last header in the header file, then all later ones.
    pub(crate) fn get_headers(&self) -> &VecDeque<CommittedHeader> {
        &self.headers
    }

    /// Returns the heights of the retained blocks, the uncommitted ones included.
    pub(crate) fn get_block_heights(&self) -> Range<u64> {
        let next_height = self.get_committed().get_height().saturating_add(1);
        (self.blocks.front().zip(self.blocks.back()))
            .map_or(next_height..next_height, |(first, last)| {
                first.version.height..last.version.height.saturating_add(1)
            })
    }

    fn count_blocks_below(&self, height: u64) -> usize {
        (self.blocks).partition_point(|block| block.version.height < height)
    }

    /// Returns the block at `height`, unless it is in a gap.
    pub(crate) fn find_block(&self, height: u64) -> Option<&BlockLocation> {
        let block = self.blocks.get(self.count_blocks_below(height));
        block.filter(|block| block.version.height == height)
    }

    /// Iterates over the blocks of the gap that follows the indexed `block`.
    fn iterate_gap(&self, block: &BlockLocation) -> impl Iterator<Item = BlockLocation> {
        let gap = self.gaps.get(&block.version.height);
        gap.into_iter().flat_map(|gap| gap.iterate_blocks(block))
    }

    /// Moves locations below `checkpoint_height` to [gaps](Gap). No replay needs them.
    pub(crate) fn create_gaps(&mut self, checkpoint_height: u64) {
        let end_height = checkpoint_height.min(self.final_height);
        if end_height <= self.dense_height {
            return;
        }
        let [start, end] = [self.dense_height, end_height].map(|it| self.count_blocks_below(it));
        let last_kept = start.checked_sub(1).map(|index| &self.blocks[index]);
        let mut last_in_gap = last_kept.and_then(|block| self.iterate_gap(block).last());
        let (blocks, mut kept_count) = (&mut self.blocks, start);
        for index in start..end {
            let (first, block) = (
                kept_count.checked_sub(1).map(|it| &blocks[it]),
                &blocks[index],
            );
            if let Some((first, next)) = first.zip(blocks.get(index + 1))
                && can_join_gap(first, block, next)
            {
                let gap = self.gaps.entry(first.version.height).or_default();
                gap.append_block(last_in_gap.as_ref().unwrap_or(first), block);
                last_in_gap = Some(block.clone());
                continue;
            }
            if let Some(gap) = first.and_then(|it| self.gaps.get_mut(&it.version.height)) {
                gap.shrink_to_fit();
            }
            blocks.swap(kept_count, index);
            (kept_count, last_in_gap) = (kept_count + 1, None);
        }
        blocks.drain(kept_count..end);
        blocks.shrink_to(2 * blocks.len());
        self.dense_height = end_height;
    }

    /// Lists the blocks in the segments before position `end`. It reads the versions of those in gaps.
    pub(crate) fn list_blocks_before(
        &self,
        end: u64,
        directory: &Directory,
        header_file: &HeaderFile,
    ) -> error::Result<Vec<BlockLocation>> {
        let mut blocks = Vec::new();
        for block in self.blocks.iter().take_while(|block| block.segment < end) {
            blocks.push(block.clone());
            for mut block in self.iterate_gap(block) {
                block.base_version = blocks[blocks.len() - 1].version;
                block.version =
                    (block.read_version(directory, header_file)?).unwrap_or(block.version);
                blocks.push(block);
            }
        }
        Ok(blocks)
    }

    /// Lists the retained blocks from `heights.start` on, up to the one that reaches `max_bytes`.
    pub(crate) fn select_blocks(
        &self,
        heights: Range<u64>,
        max_bytes: usize,
    ) -> Vec<BlockLocation> {
        let mut byte_count = 0;
        let Some(first_index) =
            (self.count_blocks_below(heights.start.saturating_add(1))).checked_sub(1)
        else {
            return Vec::new();
        };
        (self.blocks.range(first_index..))
            .flat_map(|block| std::iter::once(block.clone()).chain(self.iterate_gap(block)))
            .skip_while(|block| block.version.height < heights.start)
            .take_while(|block| block.version.height < heights.end)
            .take_while(|block| {
                let is_included = byte_count < max_bytes.max(1);
                byte_count += block.range.len();
                is_included
            })
            .collect()
    }

    /// Checks that `entries` continue the log.
    pub(crate) fn check_entries(&self, entries: &[LogEntry]) -> Result<(), String> {
        let mut committed = self.get_committed().header.version;
        let mut uncommitted: VecDeque<_> = (committed.height.saturating_add(1)..u64::MAX)
            .map_while(|height| Some(self.find_block(height)?.version))
            .collect();
        for entry in entries {
            match entry {
                LogEntry::Block(record) => {
                    let last = *uncommitted.back().unwrap_or(&committed);
                    let expected = (last, last.derive_child(&record.block_hash));
                    if (record.base_version, record.version) != expected {
                        return Err(format!(
                            "block {} with base {} is not a child of the last logged version {last}",
                            record.version, record.base_version
                        ));
                    }
                    uncommitted.push_back(record.version);
                }
                LogEntry::Commit(CommittedHeader { header, .. }) => {
                    if uncommitted.pop_front() != Some(header.version)
                        || committed.derive_child(&header.block_hash) != header.version
                    {
                        return Err(format!(
                            "header {} is not that of the logged block after committed version {committed}",
                            header.version
                        ));
                    }
                    committed = header.version;
                }
                LogEntry::TruncateAbove(height) if *height < committed.height => {
                    return Err(format!(
                        "truncation above height {height} would remove committed version {committed}"
                    ));
                }
                LogEntry::TruncateAbove(height) => {
                    uncommitted.retain(|version| version.height <= *height);
                }
                LogEntry::PromisedEpoch(_)
                | LogEntry::Record(_)
                | LogEntry::History(_)
                | LogEntry::Build(..)
                | LogEntry::BucketHashes(..) => {}
            }
        }
        Ok(())
    }

    /// Applies the next entry. The retained log may begin at any frame, so this accepts a first
    /// block of any height and ignores headers that are already filed.
    pub(crate) fn apply_entry(&mut self, entry: IndexEntry) -> Result<(), String> {
        if let IndexEntry::Other(LogEntry::Commit(header)) = &entry {
            self.final_height = self.final_height.max(header.get_height());
        }
        match entry {
            IndexEntry::Block(block) => {
                let last = self.blocks.back().map(|last| last.version);
                if last.is_some_and(|last| last != block.base_version)
                    || block.base_version.height.checked_add(1) != Some(block.version.height)
                {
                    return Err(format!("block {} breaks the chain", block.version));
                }
                self.blocks.push_back(block);
            }
            IndexEntry::Other(LogEntry::Commit(header))
                if header.get_height() > self.headers[0].get_height() =>
            {
                if !header.is_child_of(&self.get_committed()) {
                    return Err(format!("header {} breaks the chain", header.header.version));
                }
                self.headers.push_back(header);
            }
            IndexEntry::Other(LogEntry::PromisedEpoch(epoch)) => {
                self.promised_epoch = self.promised_epoch.max(epoch);
            }
            IndexEntry::Other(LogEntry::Record(record)) => self.record = Some(record),
            IndexEntry::Other(LogEntry::History(history_id)) => {
                (self.history_id, self.record) = (Some(history_id), None);
            }
            IndexEntry::Other(LogEntry::TruncateAbove(height)) => {
                let block_count = self.count_blocks_below(height.saturating_add(1));
                self.blocks.truncate(block_count);
            }
            IndexEntry::Other(LogEntry::Build(version, build)) => {
                let mut blocks = self.blocks.iter_mut();
                if let Some(block) = blocks.rfind(|block| block.version == version) {
                    block.added_builds.push(build);
                }
            }
            IndexEntry::BucketHashes(version, location) => {
                let mut blocks = self.blocks.iter_mut();
                if let Some(block) = blocks.rfind(|block| block.version == version) {
                    block.bucket_hashes = Some(location);
                }
            }
            IndexEntry::Other(
                LogEntry::Block(_) | LogEntry::Commit(_) | LogEntry::BucketHashes(..),
            ) => {}
        }
        Ok(())
    }

    /// Checks that the blocks lead from `checkpoint_height` to the committed version.
    pub(crate) fn check_coverage(&self, checkpoint_height: u64) -> Result<(), String> {
        let committed = self.get_committed().header.version;
        let heights = self.get_block_heights();
        let committed_block = self.find_block(committed.height);
        if heights.start > checkpoint_height.saturating_add(1)
            || heights.end <= committed.height
            || committed_block.is_some_and(|block| block.version != committed)
        {
            return Err(format!(
                "the logged heights {heights:?} do not lead from checkpoint height \
                 {checkpoint_height} to committed version {committed}"
            ));
        }
        Ok(())
    }

    /// Returns the first segment that a replay from `checkpoint_height` or the retention policy
    /// needs; `None` if they need no block. The policy keeps the segments from position
    /// `first_recent_segment` on, but none before position `min_segment`.
    pub(crate) fn find_first_needed_segment(
        &self,
        checkpoint_height: u64,
        first_recent_segment: u64,
        min_segment: u64,
        options: &Options,
    ) -> Option<u64> {
        let committed_height = self.get_committed().get_height();
        let expired_height = committed_height.saturating_sub(options.retained_block_count);
        let is_obsolete = |block: &BlockLocation| {
            let is_expired = (block.version.height <= expired_height
                && block.segment < first_recent_segment)
                || block.segment < min_segment
                || self.end - block.frame > options.max_retained_bytes;
            is_expired && block.version.height <= checkpoint_height
        };
        let first_needed = self.blocks.get(self.blocks.partition_point(is_obsolete));
        first_needed.map(|block| block.segment)
    }

    /// Returns the first segment after `position` that has a block, and the height before that block.
    /// `None` unless that height is committed, so that a checkpoint can replace the log before it.
    pub(crate) fn find_log_start_after(&self, position: u64) -> Option<(u64, u64)> {
        let index = (self.blocks).partition_point(|block| block.segment <= position);
        let block = self.blocks.get(index)?;
        let height = block.base_version.height;
        (height <= self.get_committed().get_height()).then_some((block.segment, height))
    }

    /// Returns the lowest indexed height from which on the log has at most `max_bytes`.
    pub(crate) fn find_first_height_within(&self, max_bytes: u64) -> u64 {
        let is_beyond = |block: &BlockLocation| self.end - block.frame > max_bytes;
        (self.blocks.get(self.blocks.partition_point(is_beyond)))
            .map_or(self.get_block_heights().end, |block| block.version.height)
    }

    /// Forgets the blocks before position `log_start` and the headers below `filed_height`.
    pub(crate) fn remove_prefix(&mut self, log_start: u64, filed_height: u64) {
        let block_count = self.blocks.partition_point(|block| block.frame < log_start);
        self.blocks.drain(..block_count);
        self.gaps = self.gaps.split_off(&self.get_block_heights().start);
        let header_count = filed_height - self.headers[0].get_height();
        self.headers.drain(..header_count as usize);
    }
}
