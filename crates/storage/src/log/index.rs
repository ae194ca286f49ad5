//! The in-memory summary of the retained log.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
};

use kiroa_types::{BuildId, HistoryId, MembershipRecord, StateVersion};
use serde::{Deserialize, Serialize};

use super::gap::{Gap, is_within_gap_limit};
use crate::{CommittedHeader, LogEntry, Options, directory::Directory, error, headers::HeaderFile};

/// The position of a block record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BlockLocation {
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

    pub(crate) fn count_bytes(&self) -> usize {
        self.range.len()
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
    /// The heights from `dense_height` on whose block is next to records that a truncation has removed.
    truncation_bounds: BTreeSet<u64>,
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
            truncation_bounds: BTreeSet::new(),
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

    fn find_block(&self, height: u64) -> Option<&BlockLocation> {
        let block = self.blocks.get(self.count_blocks_below(height));
        block.filter(|block| block.version.height == height)
    }

    /// Returns the gap that has the block at `height`.
    pub(crate) fn find_gap(&self, height: u64) -> Option<Gap> {
        let index = self.count_blocks_below(height);
        let next = (self.blocks.get(index)).filter(|block| block.version.height > height)?;
        Some(Gap {
            previous: self.blocks[index.checked_sub(1)?].clone(),
            next: next.clone(),
        })
    }

    /// Drops the locations below `checkpoint_height` that a [`Gap`] can supply. No replay needs them.
    pub(crate) fn create_gaps(&mut self, checkpoint_height: u64) {
        let end_height = checkpoint_height.min(self.final_height);
        if end_height <= self.dense_height {
            return;
        }
        let [start, end] = [self.dense_height, end_height].map(|it| self.count_blocks_below(it));
        let (blocks, mut kept_count) = (&mut self.blocks, start);
        for index in start..end {
            let previous = kept_count.checked_sub(1).map(|it| &blocks[it]);
            let is_dropped = blocks[index].added_builds.is_empty()
                && !(self.truncation_bounds).contains(&blocks[index].version.height)
                && (previous.zip(blocks.get(index + 1)))
                    .is_some_and(|(previous, next)| is_within_gap_limit(previous, next));
            if !is_dropped {
                blocks.swap(kept_count, index);
                kept_count += 1;
            }
        }
        blocks.drain(kept_count..end);
        blocks.shrink_to(2 * blocks.len());
        self.dense_height = end_height;
        self.truncation_bounds = self.truncation_bounds.split_off(&end_height);
    }

    /// Lists the blocks in the segments before position `end`. It reads the log of every gap.
    pub(crate) fn list_blocks_before(
        &self,
        end: u64,
        directory: &Directory,
        header_file: &HeaderFile,
    ) -> error::Result<Vec<BlockLocation>> {
        let mut blocks = Vec::new();
        for block in self.blocks.iter().take_while(|block| block.segment < end) {
            blocks.push(block.clone());
            if let Some(gap) = self.find_gap(block.version.height + 1) {
                blocks.extend(gap.list_blocks(directory, header_file)?);
            }
        }
        Ok(blocks)
    }

    /// Lists the retained blocks from `heights.start` on, up to the one that reaches `max_bytes`. They
    /// end at a gap, so only the heights from the checkpoint's on are complete.
    pub(crate) fn select_blocks(
        &self,
        heights: Range<u64>,
        max_bytes: usize,
    ) -> Vec<BlockLocation> {
        let mut byte_count = 0;
        heights
            .map_while(|height| self.find_block(height))
            .take_while(|block| {
                let is_included = byte_count < max_bytes.max(1);
                byte_count += block.range.len();
                is_included
            })
            .cloned()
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
                let next_height = height.saturating_add(1);
                let block_count = self.count_blocks_below(next_height);
                if block_count < self.blocks.len() {
                    self.truncation_bounds.extend([height, next_height]);
                    self.blocks.truncate(block_count);
                }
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
        let header_count = filed_height - self.headers[0].get_height();
        self.headers.drain(..header_count as usize);
    }
}
