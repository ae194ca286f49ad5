//! Downloading partitions from a cluster that keeps committing.
//!
//! A partition's segments, each at its own height, and the blocks between those heights and the
//! snapshot's are spooled to a temporary file. The blocks then advance or revert each segment.

use std::{ops::Range, path::Path};

use kiroa_trie::{Layout, SegmentRange, decode_segment};
use kiroa_types::{Header, Rules, StateVersion, SubtreeRoot};
use rayon::prelude::*;

use super::{
    Progress, SnapshotError,
    rebuild::{Rebuild, RecordSink},
    wrap_io,
};
use crate::{
    CommittedHeader, RangeRecords, StorageError, TransferPiece, TransferRequest,
    checkpoint::{derive_layout, find_next_prefix},
    directory::NamedFile,
    error::Result,
    transfer::decode_headers,
};

/// Bounds the block requests between two segment requests, so that segments always advance.
const MAX_BLOCK_REQUESTS: usize = 16;

/// The progress of one partition is reported in this many steps.
const PROGRESS_BITS: u32 = 10;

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
    fn find_target(&self) -> Result<ExportTarget, SnapshotError>;
}

/// The height that a snapshot must reach. A replica serves committed blocks only up to its last
/// logged header, which follows the acknowledgement of that block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExportTarget {
    /// An active coordinator's committed height, whose header the replicas are about to log.
    Committed(u64),
    /// A header that was selected from the logs of the replicas. It need not be logged itself.
    Selected(Header),
    /// Exactly this committed height. The replicas must retain every later block.
    Exact(u64),
}

/// Fetches the logged header at `first_height` from `partition`.
pub fn fetch_header(
    source: &dyn PieceSource,
    partition: u16,
    first_height: u64,
) -> Result<CommittedHeader, SnapshotError> {
    let find_header = |piece: &TransferPiece| match piece {
        TransferPiece::Headers { headers, .. } => headers
            .first()
            .copied()
            .filter(|it| it.get_height() == first_height),
        _ => None,
    };
    let request = TransferRequest::Headers { first_height };
    let piece = source.fetch_piece(partition, request, &|piece| find_header(piece).is_some());
    let header = piece.and_then(|piece| find_header(&piece).ok_or("the header is missing".into()));
    header.map_err(|reason| SnapshotError::Partition { partition, reason })
}

/// Fetches the rules of the blocks up to `height` from `partition`.
pub fn fetch_rules(
    source: &dyn PieceSource,
    partition: u16,
    height: u64,
) -> Result<Rules, SnapshotError> {
    let find_rules = |piece: &TransferPiece| match piece {
        TransferPiece::Rules(rules) => rules.clone(),
        _ => None,
    };
    let request = TransferRequest::Rules { height };
    let piece = source.fetch_piece(partition, request, &|piece| find_rules(piece).is_some());
    let rules = piece.and_then(|piece| find_rules(&piece).ok_or("the rules are missing".into()));
    rules.map_err(|reason| SnapshotError::Partition { partition, reason })
}

/// A segment or a write set in the spool file.
struct SpoolEntry {
    height: u64,
    range: Range<u64>,
}

/// The download of one partition.
pub(super) struct Spool<'a> {
    source: &'a dyn PieceSource,
    target: ExportTarget,
    /// The partition, as one segment.
    layout: Layout,
    file: NamedFile,
    length: u64,
    /// The first piece's bound on the heights of the segments.
    lowest_segment_height: Option<u64>,
    /// The snapshot's height, if segments must come from a checkpoint, which has fewer blocks to undo.
    max_checkpoint_height: Option<u64>,
    /// The packed records of consecutive ranges.
    segments: Vec<(SegmentRange, SpoolEntry)>,
    /// The blocks that follow [`Self::get_lowest_height`].
    blocks: Vec<SpoolEntry>,
}

impl<'a> Spool<'a> {
    pub(super) fn create(
        source: &'a dyn PieceSource,
        target: ExportTarget,
        layout: Layout,
        directory: &Path,
    ) -> Result<Self> {
        let file =
            tempfile::tempfile_in(directory).map_err(wrap_io("create a file in", directory))?;
        Ok(Self {
            source,
            target,
            layout,
            file: NamedFile::new(directory, file),
            length: 0,
            lowest_segment_height: None,
            max_checkpoint_height: None,
            segments: Vec::new(),
            blocks: Vec::new(),
        })
    }

    fn report_failure(&self, reason: impl ToString) -> SnapshotError {
        SnapshotError::Partition {
            partition: self.layout.partition(),
            reason: reason.to_string(),
        }
    }

    fn fetch_piece(
        &self,
        request: TransferRequest,
        is_usable: impl Fn(&TransferPiece) -> bool,
    ) -> Result<TransferPiece, SnapshotError> {
        let result = (self.source).fetch_piece(self.layout.partition(), request, &is_usable);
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

    fn find_next_prefix(&self) -> Option<u64> {
        let last_range = self.segments.last().map(|(range, _)| *range);
        find_next_prefix(self.layout.get_partition_range(), last_range)
    }

    fn has_all_segments(&self) -> bool {
        self.find_next_prefix().is_none()
    }

    /// Returns the downloaded share of the partition's keys, in units of `2^-PROGRESS_BITS`.
    fn measure_progress(&self) -> u64 {
        let depth = self.layout.get_partition_range().depth;
        (self.find_next_prefix()).map_or(1 << PROGRESS_BITS, |prefix| {
            prefix << depth >> (u64::BITS - PROGRESS_BITS)
        })
    }

    /// Returns the height up to which all blocks are spooled.
    fn get_block_height(&self) -> u64 {
        (self.blocks.last()).map_or(self.get_lowest_height(), |block| block.height)
    }

    /// Returns the height that a replica must have committed to supply the first segment. The
    /// blocks after a lagging replica's height may be retained nowhere.
    fn get_start_height(&self) -> u64 {
        match self.target {
            ExportTarget::Committed(height) | ExportTarget::Exact(height) => height,
            ExportTarget::Selected(_) => 0,
        }
    }

    /// Returns the height below which no segment is accepted.
    fn get_lowest_height(&self) -> u64 {
        match (self.target, self.lowest_segment_height) {
            (_, None) if self.max_checkpoint_height.is_some() => 0,
            (_, None) => self.get_start_height(),
            (ExportTarget::Exact(height), Some(lowest)) => lowest.min(height),
            (ExportTarget::Selected(header), Some(lowest)) => lowest.min(header.version.height),
            (_, Some(lowest)) => lowest,
        }
    }

    /// Waits until the source has a replica at [`Self::get_start_height`], without moving segments.
    fn wait_for_replica(&self) -> Result<(), SnapshotError> {
        let request = TransferRequest::Headers {
            first_height: u64::MAX,
        };
        let is_current = |piece: &TransferPiece| {
            matches!(piece, TransferPiece::Headers { committed_height, .. }
                if *committed_height >= self.get_start_height())
        };
        self.fetch_piece(request, is_current).map(drop)
    }

    /// Sets `max_checkpoint_height` if the blocks above the target may be missing or irreversible.
    fn select_segment_source(&mut self) -> Result<(), SnapshotError> {
        self.max_checkpoint_height = match self.target {
            ExportTarget::Selected(header) => Some(header.version.height),
            ExportTarget::Exact(height) => {
                let is_irreversible = self.fetch_blocks(false)?
                    && !kiroa_trie::is_reversible(&self.read_entry(&self.blocks[0])?);
                is_irreversible.then_some(height)
            }
            _ => None,
        };
        if self.max_checkpoint_height.is_some() {
            self.blocks.clear();
        }
        Ok(())
    }

    fn get_highest_segment_height(&self) -> u64 {
        let heights = self.segments.iter().map(|(_, segment)| segment.height);
        heights.max().unwrap_or(0)
    }

    fn fetch_blocks_through(&mut self, height: u64) -> Result<(), SnapshotError> {
        while self.get_block_height() < height {
            self.fetch_blocks(true)?;
        }
        Ok(())
    }

    fn fetch_segments(&mut self, first_prefix: u64) -> Result<(), SnapshotError> {
        let request = match self.max_checkpoint_height {
            Some(max_height) => TransferRequest::SegmentsUpTo {
                first_prefix,
                max_height,
            },
            None => TransferRequest::Segments { first_prefix },
        };
        let (partition, min_height) = (self.layout.get_partition_range(), self.get_lowest_height());
        let is_usable = |piece: &TransferPiece| match piece {
            TransferPiece::Segments {
                segments,
                lowest_height,
                ..
            } => {
                let min_height = min_height.max(*lowest_height);
                decode_headers(partition, first_prefix, segments)
                    .is_some_and(|headers| headers.iter().all(|it| it.height() >= min_height))
            }
            _ => false,
        };
        if let TransferPiece::Segments {
            lowest_height,
            segments,
            ..
        } = self.fetch_piece(request, is_usable)?
        {
            self.lowest_segment_height
                .get_or_insert(lowest_height.max(min_height));
            for bytes in segments {
                let (header, records) =
                    decode_segment(&bytes).map_err(|error| self.report_failure(error))?;
                let entry = self.write_entry(header.height(), records)?;
                self.segments.push((header.range(), entry));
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
            should_hold_log: true,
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
        if let Some(first_prefix) = self.find_next_prefix() {
            self.fetch_segments(first_prefix)?;
        }
        for _ in 0..MAX_BLOCK_REQUESTS {
            if !self.fetch_blocks(false)? {
                break;
            }
        }
        Ok(())
    }

    fn fetch_header(&self, first_height: u64) -> Result<Header, SnapshotError> {
        Ok(fetch_header(self.source, self.layout.partition(), first_height)?.header)
    }

    /// Passes the records at `header`, the result of [`download_partitions`], to `append_records`, and
    /// returns their root.
    pub(super) fn write_records(
        &self,
        header: &Header,
        append_records: &mut RecordSink<'_>,
    ) -> Result<SubtreeRoot, SnapshotError> {
        let read_write_set = |height: u64| {
            let index = self.blocks.binary_search_by_key(&height, |it| it.height);
            let index = index.map_err(|_| {
                StorageError::InvalidTransfer(format!("the block of height {height} is missing"))
            })?;
            Ok(self.read_entry(&self.blocks[index])?.into())
        };
        let segments = self.segments.iter().map(|(range, segment)| {
            Ok(RangeRecords {
                range: *range,
                height: segment.height,
                records: self.read_entry(segment)?,
            })
        });
        let layout = derive_layout(self.layout, self.segments.iter().map(|(range, _)| *range));
        let rebuild = Rebuild {
            layout: layout.map_err(|error| self.report_failure(error))?,
            version: header.version,
            read_write_set,
            should_check_values: false,
        };
        let result: Result<_> = rebuild.write_records(segments, append_records);
        result.map_err(|error| self.report_failure(error))
    }
}

/// Downloads all partitions up to a common height that reaches `target`, and returns its header.
pub(super) fn download_partitions(
    spools: &mut [Spool<'_>],
    target: ExportTarget,
    report_progress: &Progress<'_>,
) -> Result<Header, SnapshotError> {
    let get_highest_height = |spools: &[Spool<'_>]| {
        let heights = spools.iter().map(Spool::get_highest_segment_height);
        heights.max().unwrap_or(0)
    };
    spools.par_iter().try_for_each(Spool::wait_for_replica)?;
    (spools.par_iter_mut()).try_for_each(Spool::select_segment_source)?;
    while !spools.iter().all(Spool::has_all_segments) {
        let height = get_highest_height(spools);
        spools.par_iter_mut().try_for_each(|spool| {
            // This leaves a replica that has begun to lag, while its peers retain its next block.
            if let ExportTarget::Committed(_) = target {
                spool.fetch_blocks_through(height)?;
            }
            spool.advance_download()
        })?;
        let done_count = spools.iter().map(Spool::measure_progress).sum();
        report_progress(
            "downloading",
            done_count,
            (spools.len() as u64) << PROGRESS_BITS,
        );
    }
    let height = get_highest_height(spools);
    let header = match target {
        ExportTarget::Committed(committed_height) => {
            let height = height.max(committed_height);
            for spool in &mut *spools {
                spool.fetch_blocks_through(height)?;
            }
            spools[0].fetch_header(height)?
        }
        ExportTarget::Exact(height) => spools[0].fetch_header(height)?,
        ExportTarget::Selected(header) => header,
    };
    for spool in spools {
        let segment_height = spool.get_highest_segment_height();
        if segment_height > header.version.height {
            spool.fetch_blocks_through(segment_height)?;
        }
        spool.fetch_logged_blocks(header.version)?;
    }
    Ok(header)
}

#[cfg(test)]
mod tests {
    use kiroa_types::Hash;

    use super::*;

    /// Answers every request with the header of height 0.
    struct GenesisSource;

    impl PieceSource for GenesisSource {
        fn fetch_piece(
            &self,
            _: u16,
            _: TransferRequest,
            is_usable: &dyn Fn(&TransferPiece) -> bool,
        ) -> Result<TransferPiece, String> {
            let piece = TransferPiece::Headers {
                first_height: 0,
                committed_height: 9,
                headers: vec![CommittedHeader {
                    header: Header::from_genesis_root(Hash::ZERO),
                    subtree_root: SubtreeRoot::Empty,
                }],
            };
            Some(piece).filter(is_usable).ok_or("unusable".to_owned())
        }

        fn find_target(&self) -> Result<ExportTarget, SnapshotError> {
            Ok(ExportTarget::Committed(9))
        }
    }

    #[test]
    fn header_of_another_height_is_refused() {
        assert!(fetch_header(&GenesisSource, 0, 0).is_ok());
        assert!(fetch_header(&GenesisSource, 0, 1).is_err());
    }
}
