//! Exporting a snapshot from a cluster that keeps committing.
//!
//! Every partition's segments, each at its own height, and the blocks since are spooled to
//! temporary files. Then one partition at a time is advanced to the highest of those heights.

use std::{ops::Range, path::Path};

use kiroa_trie::{Layout, Store, StoreBuilder};
use kiroa_types::{Header, Partitioning, StateVersion};
use rayon::prelude::*;

use super::{
    Progress, SnapshotError, check_root,
    selection::fetch_header,
    wrap_io,
    writer::{SnapshotWriter, get_parent},
};
use crate::{StorageError, TransferPiece, TransferRequest, directory::NamedFile, error::Result};

/// Bounds the block requests between two segment requests, so that segments always advance.
const MAX_BLOCK_REQUESTS: usize = 16;

/// The replicas of a cluster.
pub trait PieceSource: Sync {
    /// Sends `request` to the replicas of `partition` until `is_usable` accepts an answer.
    /// After a timeout, returns a description of the last failure.
    fn fetch_piece(
        &self,
        partition: u16,
        request: TransferRequest,
        is_usable: &dyn Fn(&TransferPiece) -> bool,
    ) -> Result<TransferPiece, String>;

    /// Returns what the snapshot must reach. It is called once, before any `fetch_piece`.
    fn find_target(&self) -> Result<ExportTarget, SnapshotError> {
        Ok(ExportTarget::Unknown)
    }
}

/// The height that a snapshot must reach. A replica serves committed blocks only up to its last
/// logged header, which follows the acknowledgement of that block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExportTarget {
    /// An active coordinator's committed height, whose header the replicas are about to log.
    Committed(u64),
    /// The result of [`select_header`](super::select_header).
    Selected(Header),
    /// The snapshot ends at the highest logged header.
    Unknown,
}

/// A segment or a write set in the spool file.
struct SpoolEntry {
    height: u64,
    range: Range<u64>,
}

struct Spool<'a> {
    source: &'a dyn PieceSource,
    target: ExportTarget,
    partition: u16,
    file: NamedFile,
    length: u64,
    /// Unknown until the first piece arrives.
    segment_count: Option<usize>,
    segments: Vec<SpoolEntry>,
    /// The blocks that follow the first segment's height, which is the lowest.
    blocks: Vec<SpoolEntry>,
}

impl Spool<'_> {
    fn report_failure(&self, reason: impl ToString) -> SnapshotError {
        SnapshotError::Partition {
            partition: self.partition,
            reason: reason.to_string(),
        }
    }

    fn fetch_piece(
        &self,
        request: TransferRequest,
        is_usable: impl Fn(&TransferPiece) -> bool,
    ) -> Result<TransferPiece, SnapshotError> {
        let result = self.source.fetch_piece(self.partition, request, &is_usable);
        result.map_err(|reason| self.report_failure(reason))
    }

    fn write_entry(&mut self, height: u64, bytes: &[u8]) -> Result<SpoolEntry> {
        self.file.write_at(self.length, bytes)?;
        let range = self.length..self.length + bytes.len() as u64;
        self.length = range.end;
        Ok(SpoolEntry { height, range })
    }

    fn read_entry(&self, SpoolEntry { range, .. }: &SpoolEntry) -> Result<Vec<u8>> {
        self.file.read_range(range.start, range.end - range.start)
    }

    fn has_all_segments(&self) -> bool {
        self.segment_count
            .is_some_and(|count| self.segments.len() >= count)
    }

    /// Returns the height up to which all blocks are spooled.
    fn get_block_height(&self) -> u64 {
        let last = self.blocks.last().or(self.segments.first());
        last.map_or(0, |entry| entry.height)
    }

    fn fetch_segments(&mut self) -> Result<(), SnapshotError> {
        let first_index = self.segments.len();
        let lowest_height = self.segments.first().map_or(0, |segment| segment.height);
        let request = match self.target {
            ExportTarget::Selected(header) => TransferRequest::SegmentsUpTo {
                first_index,
                max_height: header.version.height,
            },
            _ => TransferRequest::Segments { first_index },
        };
        let piece = self.fetch_piece(request, |piece| {
            matches!(piece, TransferPiece::Segments { segment_count, segments, .. }
                if self.segment_count.is_none_or(|count| count == *segment_count)
                    && segments.first().is_some_and(|segment| segment.height >= lowest_height))
        })?;
        if let TransferPiece::Segments {
            segment_count,
            segments,
            ..
        } = piece
        {
            self.segment_count = Some(segment_count);
            for segment in segments {
                let entry = self.write_entry(segment.height, &segment.records)?;
                self.segments.push(entry);
            }
        }
        Ok(())
    }

    /// Fetches the next blocks, waiting for one if `is_required`. Returns whether there were any.
    fn fetch_blocks(&mut self, is_required: bool) -> Result<bool, SnapshotError> {
        let first_height = self.get_block_height().saturating_add(1);
        let request = TransferRequest::Blocks {
            first_height,
            last_height: u64::MAX,
        };
        let piece = self.fetch_piece(request, |piece| match piece {
            TransferPiece::Blocks {
                blocks,
                retained_height,
                ..
            } => match blocks.first() {
                Some((record, _)) => record.version.height == first_height,
                None => !is_required && *retained_height <= first_height,
            },
            _ => false,
        })?;
        if let TransferPiece::Blocks { blocks, .. } = piece {
            for (record, _) in blocks {
                let entry = self.write_entry(record.version.height, &record.write_set)?;
                self.blocks.push(entry);
            }
        }
        Ok(self.get_block_height() >= first_height)
    }

    /// Fetches the missing blocks up to `version` without waiting for their headers. It goes from
    /// child to parent, because a replica may hold a rival block at any of those heights.
    fn fetch_logged_blocks(&mut self, mut version: StateVersion) -> Result<(), SnapshotError> {
        let mut entries = Vec::new();
        while version.height > self.get_block_height() {
            let height = version.height;
            let piece = self.fetch_piece(TransferRequest::LoggedBlock { height }, |piece| {
                matches!(piece, TransferPiece::LoggedBlock(Some(record))
                    if record.version == version && record.base_version.height == height - 1)
            })?;
            let TransferPiece::LoggedBlock(Some(record)) = piece else {
                return Err(self.report_failure(format!("block {version} is missing")));
            };
            entries.push(self.write_entry(height, &record.write_set)?);
            version = record.base_version;
        }
        self.blocks.extend(entries.into_iter().rev());
        Ok(())
    }

    /// Fetches one piece of segments, and the new blocks before the source's log drops them.
    fn advance_download(&mut self) -> Result<(), SnapshotError> {
        if !self.has_all_segments() {
            self.fetch_segments()?;
        }
        for _ in 0..MAX_BLOCK_REQUESTS {
            if !self.fetch_blocks(false)? {
                break;
            }
        }
        Ok(())
    }

    fn fetch_header(&self, first_height: u64) -> Result<Header, SnapshotError> {
        fetch_header(self.source, self.partition, first_height)
    }

    fn build_store(&self, partitioning: Partitioning, header: &Header) -> Result<Store> {
        let layout = Layout::new(partitioning, self.partition, self.segments.len())?;
        let builder = StoreBuilder::new(layout);
        self.segments
            .par_iter()
            .enumerate()
            .try_for_each(|(index, segment)| {
                let result = builder.load_segment(index, &self.read_entry(segment)?);
                result.map_err(StorageError::from)
            })?;
        let blocks = self.blocks.iter();
        for block in blocks.take_while(|block| block.height <= header.version.height) {
            let is_behind = |index: usize| self.segments[index].height < block.height;
            builder.apply_write_set(&self.read_entry(block)?, is_behind)?;
        }
        Ok(builder.finish(header.version)?)
    }
}

/// Downloads all partitions up to a common height that reaches `target`, and returns its header.
fn download_partitions(
    spools: &mut [Spool<'_>],
    target: ExportTarget,
    report_progress: &Progress<'_>,
) -> Result<Header, SnapshotError> {
    while !spools.iter().all(Spool::has_all_segments) {
        spools
            .par_iter_mut()
            .try_for_each(Spool::advance_download)?;
        let done_count: usize = spools.iter().map(|spool| spool.segments.len()).sum();
        let total_count: usize = spools.iter().filter_map(|spool| spool.segment_count).sum();
        report_progress("downloading", done_count as u64, total_count as u64);
    }
    let segments = spools.iter().flat_map(|spool| &spool.segments);
    let height = segments.map(|segment| segment.height).max().unwrap_or(0);
    let header = match target {
        ExportTarget::Committed(committed_height) => {
            let height = height.max(committed_height);
            for spool in &mut *spools {
                while spool.get_block_height() < height {
                    spool.fetch_blocks(true)?;
                }
            }
            spools[0].fetch_header(height)?
        }
        ExportTarget::Selected(header) => header,
        // Without a coordinator, a partition never learns a header that only another logged.
        ExportTarget::Unknown => {
            let holder = spools
                .iter()
                .find(|spool| spool.get_block_height() >= height);
            holder.unwrap_or(&spools[0]).fetch_header(height)?
        }
    };
    for spool in spools {
        spool.fetch_logged_blocks(header.version)?;
    }
    Ok(header)
}

/// Writes a snapshot that reaches the target of `source` to the new file `path`, verified against
/// its height's state root, and returns its header. It needs memory for one partition, and space
/// beside `path` for twice the snapshot.
pub fn export_snapshot(
    source: &dyn PieceSource,
    partitioning: Partitioning,
    path: &Path,
    report_progress: &Progress<'_>,
) -> Result<Header, SnapshotError> {
    let mut writer = SnapshotWriter::create(path)?;
    let directory = get_parent(path);
    let target = source.find_target()?;
    let create_spool = |partition| {
        let file =
            tempfile::tempfile_in(directory).map_err(wrap_io("create a file in", directory))?;
        Ok(Spool {
            source,
            target,
            partition,
            file: NamedFile::new(directory, file),
            length: 0,
            segment_count: None,
            segments: Vec::new(),
            blocks: Vec::new(),
        })
    };
    let partition_count = partitioning.partition_count();
    let mut spools = (0..partition_count)
        .map(create_spool)
        .collect::<Result<Vec<_>>>()?;
    let header = download_partitions(&mut spools, target, report_progress)?;

    let mut roots = Vec::new();
    for spool in spools {
        report_progress("writing", roots.len() as u64, partition_count.into());
        let mut write_partition = || -> Result<_> {
            let store = spool.build_store(partitioning, &header)?;
            for index in 0..spool.segments.len() {
                writer.append_records(&store.export_segment(header.version, index)?)?;
            }
            Ok(store.compute_root(header.version)?)
        };
        roots.push(write_partition().map_err(|error| spool.report_failure(error))?);
    }
    check_root(&header, &roots)?;
    writer.finish(header)?;
    Ok(header)
}
