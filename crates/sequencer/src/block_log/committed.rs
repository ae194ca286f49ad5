//! Comparing the committed blocks of a log with its cluster.

use std::io::{BufReader, Read, Seek, SeekFrom};

use kiroa_types::{Block, BlockFileError, limits::MAX_BLOCK_BYTES};

use super::{
    BlockLog, BlockLogError, ClusterState,
    checksums::BlockEntry,
    contents::{EMPTY_BLOCK_BYTES, has_damaged_recipient, has_valid_signatures},
    reader::FileCursor,
    recovery::Scan,
};

/// Blocks that differ from the cluster's. Only a later equal block with transactions shows that the
/// file is of the cluster's chain, because two chains can have equal empty blocks.
struct Difference {
    height: u64,
    /// Whether no sequencer can have written those bytes, for any chain.
    is_damage: bool,
}

impl BlockLog {
    /// Reads up to the cluster's last block. Returns whether the lineage proves the log's chain.
    pub(super) fn check_committed(
        &self,
        scan: &mut Scan,
        cluster: &ClusterState,
        first_height: u64,
    ) -> Result<bool, BlockLogError> {
        let committed = &cluster.committed;
        let committed_height = committed.version.height;
        let mut version = cluster.ancestor.filter(|it| it.height + 1 >= first_height);
        let start_height = version.map_or(committed_height, |it| it.height + 1);
        let mut next_height = start_height.min(committed_height);
        self.skip_recorded(&mut scan.reader, next_height.saturating_sub(1))?;
        scan.end_offset = scan.reader.offset();
        let mut differences = Vec::new();
        while next_height <= committed_height {
            let (block, difference) = match version {
                Some(_) => self.read_equal_block(scan, cluster, next_height)?,
                None => (read_required_block(scan, cluster, next_height)?, None),
            };
            differences.extend(difference);
            let (block_height, end_offset) = (block.context().height, scan.reader.offset());
            for height in next_height..=block_height {
                let is_intact = height == block_height;
                let entry = match is_intact {
                    true => BlockEntry::new(&block, end_offset),
                    // With the cluster's hash as its checksum, a rebuild refuses the block.
                    false => BlockEntry {
                        end_offset: end_offset - block.as_bytes().len() as u64,
                        block_hash: cluster.block_hashes[&height],
                    },
                };
                match self.checksums.read_block(height)? {
                    None => scan.new_entries.push((height, entry)),
                    Some(recorded) if recorded == entry => {}
                    Some(recorded) if !is_intact && recorded.block_hash == entry.block_hash => {}
                    Some(_) => return Err(BlockLogError::ChecksumMismatch(height)),
                }
                if height == committed_height && entry.block_hash != committed.block_hash {
                    return Err(BlockLogError::OtherChain(height));
                }
                if let Some(version) = version.as_mut().filter(|it| it.height < height) {
                    *version = version.derive_child(&entry.block_hash);
                }
            }
            if block.transaction_count() > 0 {
                differences.clear();
            }
            scan.accept_block(block);
            next_height = block_height + 1;
        }
        if let Some(difference) = differences.iter().rfind(|it| !it.is_damage) {
            return Err(BlockLogError::OtherChain(difference.height));
        }
        match version {
            Some(version) if version != committed.version => Err(BlockLogError::OtherLineage {
                first_height: start_height,
                last_height: committed_height,
            }),
            _ => Ok(version.is_some() && differences.is_empty()),
        }
    }

    /// Reads the block of `height`. If `cluster.block_hashes` shows that the file lacks it, reads the
    /// next block that equals the cluster's instead.
    fn read_equal_block(
        &self,
        scan: &mut Scan,
        cluster: &ClusterState,
        height: u64,
    ) -> Result<(Block, Option<Difference>), BlockLogError> {
        let result = read_required_block(scan, cluster, height);
        let Some(&block_hash) = cluster.block_hashes.get(&height) else {
            return Ok((result?, None));
        };
        let differing = match result {
            Ok(block) if block.compute_hash() == block_hash => return Ok((block, None)),
            Err(error @ BlockLogError::Damaged(BlockFileError::Io(_))) => return Err(error),
            result => result,
        };
        let Some(block) = self.search_equal_block(scan, cluster, height)? else {
            return Err(differing.err().unwrap_or(BlockLogError::OtherChain(height)));
        };
        tracing::warn!(height, "a block of the log differs from the committed one");
        let distance = scan.reader.offset() - block.as_bytes().len() as u64 - scan.end_offset;
        let is_plausible = |it: Block| {
            (block.context().height > height + 1 || it.as_bytes().len() as u64 == distance)
                && has_valid_signatures(&it)
                && !has_damaged_recipient(&it, &block)
        };
        let is_damage = !differing.is_ok_and(is_plausible);
        Ok((block, Some(Difference { height, is_damage })))
    }

    /// Moves `scan.reader` past the first block from `min_height` on that has the cluster's hash, and
    /// starts within the largest block's size. It tries every offset, because damage can hide the
    /// boundaries.
    fn search_equal_block(
        &self,
        scan: &mut Scan,
        cluster: &ClusterState,
        min_height: u64,
    ) -> Result<Option<Block>, BlockLogError> {
        let mut cursor = FileCursor::new(&self.blocks)?;
        cursor.seek(SeekFrom::Start(scan.end_offset))?;
        let bytes = BufReader::new(cursor).bytes().take(MAX_BLOCK_BYTES + 8);
        // The little-endian value of the last 8 bytes.
        let mut height = 0u64;
        for (index, byte) in (0u64..).zip(bytes) {
            height = height >> 8 | u64::from(byte?) << 56;
            let Some(distance) = index.checked_sub(7) else {
                continue;
            };
            let heights = min_height..=min_height + distance / EMPTY_BLOCK_BYTES as u64;
            let hash = heights
                .contains(&height)
                .then(|| cluster.block_hashes.get(&height));
            let Some(&block_hash) = hash.flatten() else {
                continue;
            };
            scan.reader.seek_to_block(scan.end_offset + distance)?;
            match scan.reader.next() {
                Some(Ok(block)) if block.compute_hash() == block_hash => return Ok(Some(block)),
                Some(Err(BlockFileError::Io(cause))) => return Err(cause.into()),
                _ => {}
            }
        }
        Ok(None)
    }
}

fn read_required_block(
    scan: &mut Scan,
    cluster: &ClusterState,
    height: u64,
) -> Result<Block, BlockLogError> {
    let block = scan.reader.find_block(|it| it == height)?;
    block.ok_or(BlockLogError::MissingBlock(
        cluster.committed.version.height,
    ))
}
