//! Checking a log against its cluster at a start.
//!
//! Nothing is written or submitted until every uncommitted block has passed, so a refusal leaves
//! both files and the cluster unchanged, and the next start refuses them again.

use std::{collections::BTreeMap, ops::RangeInclusive};

use kiroa_types::{
    BLOCK_FILE_MAGIC, Block, BlockFileError, Hash, Header, HistoryId, Rules, StateVersion,
    limits::MAX_BLOCK_BYTES,
};

use super::{
    BlockLog, BlockLogError,
    checksums::{BlockEntry, ResultEntry},
    contents::{
        begins_with_height, has_damaged_recipient, has_later_block, has_unwritten_sector,
        has_valid_signatures, is_incomplete_block, needs_rules_2, trim_unwritten_sectors,
    },
    reader::{LogReader, open_reader},
    store_copy,
};

const FIRST_OFFSET: u64 = BLOCK_FILE_MAGIC.len() as u64;

/// The cluster that a log must continue.
pub(crate) struct ClusterState {
    pub(crate) history_id: HistoryId,
    pub(crate) committed: Header,
    pub(crate) base: Header,
    pub(crate) rules: Rules,
    /// A version at or below `committed`, from which the log's blocks must lead to its lineage. A
    /// block's hash does not cover its parent, so two chains can have equal empty blocks.
    pub(crate) ancestor: Option<StateVersion>,
    /// The committed blocks' hashes for [`Self::list_disputed_heights`]; empty at the first attempt.
    pub(crate) block_hashes: BTreeMap<u64, Hash>,
}

impl ClusterState {
    /// Returns the heights whose block hashes can show that `error` is only damage to an old block.
    pub(crate) fn list_disputed_heights(
        &self,
        error: &BlockLogError,
    ) -> Option<RangeInclusive<u64>> {
        let committed_height = self.committed.version.height;
        let is_disputed = match *error {
            BlockLogError::OtherLineage { .. }
            | BlockLogError::Damaged(
                BlockFileError::InvalidBlock { .. } | BlockFileError::HeightGap { .. },
            ) => true,
            BlockLogError::ChecksumMismatch(height) => height < committed_height,
            _ => false,
        };
        // A cluster has no header below its base.
        let ancestor = (self.ancestor).filter(|it| it.height >= self.base.version.height)?;
        is_disputed.then_some(ancestor.height + 1..=committed_height)
    }
}

/// The position after the blocks that have passed their checks.
pub(super) struct Scan {
    pub(super) reader: LogReader,
    height: u64,
    pub(super) end_offset: u64,
    last_block: Option<Block>,
    /// The entries that the checksum file lacks, by height.
    pub(super) new_entries: Vec<(u64, BlockEntry)>,
}

impl Scan {
    pub(super) fn accept_block(&mut self, block: Block) {
        (self.height, self.end_offset) = (block.context().height, self.reader.offset());
        self.last_block = Some(block);
    }
}

impl BlockLog {
    /// Checks the log against `cluster`, removes an incomplete last block, and makes every other
    /// block durable with its checksum.
    pub(crate) fn recover(&mut self, cluster: &ClusterState) -> Result<(), BlockLogError> {
        let committed_height = cluster.committed.version.height;
        let mut scan = Scan {
            reader: open_reader(&self.blocks)?,
            height: committed_height,
            end_offset: FIRST_OFFSET,
            last_block: None,
            new_entries: Vec::new(),
        };
        let mut first_height = self.read_first_height()?;
        // The log of a cluster that was created from a snapshot may begin after its base.
        let is_continuation = cluster.committed == cluster.base
            && (committed_height == 0 || !(1..=committed_height).contains(&first_height))
            && self.checksums.read_block(committed_height)?.is_none();
        if is_continuation {
            first_height = committed_height + 1;
        }
        let is_proven =
            is_continuation || self.check_committed(&mut scan, cluster, first_height)?;
        let defect = self.check_uncommitted(&mut scan, cluster, is_proven)?;
        let recorded_height = self.checksums.find_last_height()?;
        if recorded_height > Some(scan.height) {
            return Err(BlockLogError::LostBlock(scan.height + 1));
        }
        if let Some(defect) = defect {
            let loss = self.bound_power_loss(&scan, cluster, recorded_height);
            self.remove_tail(&scan, defect, loss)?;
        }
        if recorded_height.is_none() {
            self.checksums.reset(first_height)?;
        }
        self.checksums.write_header(cluster.history_id)?;
        self.store_entries(&scan, cluster)?;
        self.last_result_height = self.find_recorded_result(0..=u64::MAX)?.unwrap_or(0);
        self.end_offset = scan.end_offset;
        Ok(())
    }

    /// Returns 0 if the log has no block.
    fn read_first_height(&self) -> Result<u64, BlockLogError> {
        let mut bytes = [0; 8];
        if self.blocks.get_length()? >= FIRST_OFFSET + 8 {
            self.blocks.read_at(FIRST_OFFSET, &mut bytes)?;
        }
        Ok(u64::from_le_bytes(bytes))
    }

    /// Reads the remaining blocks up to the end of the file, or up to the returned defect.
    fn check_uncommitted(
        &self,
        scan: &mut Scan,
        cluster: &ClusterState,
        is_proven: bool,
    ) -> Result<Option<Defect>, BlockLogError> {
        loop {
            let height = scan.height + 1;
            let block = match scan.reader.next() {
                None => return Ok(None),
                Some(Err(BlockFileError::Io(cause))) => return Err(cause.into()),
                Some(Err(cause)) => return Ok(Some(Defect::Framing(cause.to_string()))),
                Some(Ok(block)) => block,
            };
            if block.context().height != height {
                let cause = format!("it has height {}", block.context().height);
                return Ok(Some(Defect::Framing(cause)));
            }
            let entry = BlockEntry::new(&block, scan.reader.offset());
            match self.checksums.read_block(height)? {
                Some(recorded) if recorded != entry => {
                    return Err(BlockLogError::ChecksumMismatch(height));
                }
                Some(_) => {}
                None if !has_valid_signatures(&block) => return Ok(Some(Defect::Signature)),
                None if (scan.last_block.iter()).any(|it| has_damaged_recipient(&block, it)) => {
                    let cause = "its fee recipient and its parent's differ in only a part of their bytes; if both are right, commit the file with `kiroa submit` first";
                    return Ok(Some(Defect::Framing(cause.to_owned())));
                }
                None => scan.new_entries.push((height, entry)),
            }
            if !is_proven && block.transaction_count() > 0 {
                return Err(BlockLogError::UnprovenChain(height));
            }
            // No chain has fixed the rules of a block that still awaits its first commit, and the
            // schedule may have changed since its append.
            let is_pending = height == cluster.committed.version.height + 1
                && self.checksums.get_history_id() == Some(cluster.history_id)
                && scan.reader.offset() == self.blocks.get_length()?;
            let version = match self.checksums.read_result(height)? {
                Some(result) => Some(result.rules_version),
                None if is_pending => None,
                None => needs_rules_2(&block).then_some(2),
            };
            if let Some(version) = version.filter(|&it| it != cluster.rules.get_version(height)) {
                return Err(BlockLogError::OtherRules {
                    height,
                    version,
                    rules: cluster.rules.clone(),
                });
            }
            scan.accept_block(block);
        }
    }

    /// Returns which zeros after `scan` can be unwritten sectors. The checksums may be an earlier copy
    /// than the blocks, so they alone prove no interruption. But a block is appended only after its
    /// parent has committed, and is submitted only once it is durable. So a block is uncommitted if
    /// the cluster for which it was appended is at its parent; any other cluster may just lack it.
    fn bound_power_loss(
        &self,
        scan: &Scan,
        cluster: &ClusterState,
        recorded_height: Option<u64>,
    ) -> SectorLoss {
        let committed_height = cluster.committed.version.height;
        let Some(history_id) = self.checksums.get_history_id() else {
            let has_committed_parent =
                scan.height == committed_height && cluster.committed != cluster.base;
            return match has_committed_parent {
                true => SectorLoss::Last,
                false => SectorLoss::None,
            };
        };
        if history_id != cluster.history_id || recorded_height > Some(committed_height) {
            return SectorLoss::None;
        }
        let is_all_recorded = match &scan.last_block {
            // An append that has lost the sector of its batch count begins like an empty block.
            Some(block) if block.transaction_count() == 0 => {
                recorded_height >= Some(scan.height - 1)
            }
            Some(_) => recorded_height == Some(scan.height),
            None => true,
        };
        match is_all_recorded {
            true => SectorLoss::Any,
            false if scan.height == committed_height => SectorLoss::Last,
            false => SectorLoss::None,
        }
    }

    /// Moves the bytes after `scan` to another file if they are only zeros, or one append that was
    /// cut short or has the sectors of `loss` missing.
    fn remove_tail(
        &self,
        scan: &Scan,
        defect: Defect,
        loss: SectorLoss,
    ) -> Result<(), BlockLogError> {
        let (height, offset, length) =
            (scan.height + 1, scan.end_offset, self.blocks.get_length()?);
        let mut tail = vec![0; (length - offset).min(MAX_BLOCK_BYTES as u64) as usize];
        self.blocks.read_at(offset, &mut tail)?;
        let has_successor = matches!(defect, Defect::Signature) && scan.reader.offset() < length;
        let is_torn_block = loss == SectorLoss::Any
            && has_unwritten_sector(&tail, offset)
            && !has_later_block(&tail, height);
        let written = trim_unwritten_sectors(&tail, offset);
        let is_cut_short = match loss {
            SectorLoss::None => written.is_empty() || is_incomplete_block(&tail),
            SectorLoss::Last | SectorLoss::Any => is_incomplete_block(written),
        };
        let is_interrupted_append = tail.len() as u64 == length - offset
            && !has_successor
            && begins_with_height(&tail, height)
            && (is_torn_block || is_cut_short);
        if !is_interrupted_append {
            return Err(match defect {
                Defect::Framing(cause) => BlockLogError::InvalidTail {
                    height,
                    offset,
                    cause,
                },
                Defect::Signature => BlockLogError::InvalidSignature { height, offset },
            });
        }
        let copy_path = store_copy(&tail[..], &self.path, &format!("removed-{offset}"))?;
        let copy = copy_path.display();
        tracing::warn!(offset, %copy, "removing the incomplete last block of the log");
        self.blocks.set_length(offset)?;
        Ok(self.blocks.sync_data()?)
    }

    fn store_entries(&self, scan: &Scan, cluster: &ClusterState) -> Result<(), BlockLogError> {
        // After a failed sync the block stays readable, but no later sync writes it. Only the last
        // block can be affected, and it has no entry then.
        if let Some(block) = &scan.last_block
            && self.checksums.read_block(scan.height)?.is_none()
        {
            let offset = scan.end_offset - block.as_bytes().len() as u64;
            self.blocks.write_at(offset, block.as_bytes())?;
            self.blocks.sync_data()?;
        }
        for &(height, entry) in &scan.new_entries {
            self.checksums.write_block(height, entry)?;
            if height <= cluster.committed.version.height
                && self.checksums.read_result(height)?.is_none()
            {
                let result = ResultEntry {
                    rules_version: cluster.rules.get_version(height),
                    header_hash: None,
                };
                self.checksums.write_result(height, result)?;
            }
        }
        // The same holds for the last entry.
        if let Some(entry) = self.checksums.read_block(scan.height)? {
            self.checksums.write_block(scan.height, entry)?;
        }
        Ok(self.checksums.sync_data()?)
    }
}

/// The reason that the bytes after a block are not the next block.
enum Defect {
    Framing(String),
    Signature,
}

/// The sectors of the last append that a power loss may have left unwritten.
#[derive(Clone, Copy, PartialEq, Eq)]
enum SectorLoss {
    None,
    Last,
    Any,
}
