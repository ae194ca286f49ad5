//! Downloading partitions from a cluster that keeps committing.
//!
//! A partition's segments, each at its own height, and the blocks between those heights and the
//! snapshot's are spooled to a temporary file. The blocks then advance or revert each segment.

use std::{ops::Range, path::Path};

use kiroa_trie::{Layout, Store, StoreBuilder};
use kiroa_types::{Header, Partitioning, StateVersion};
use rayon::prelude::*;

use super::{Progress, SnapshotError, wrap_io};
use crate::{
    Assembly, CommittedHeader, PieceAssembler, StorageError, TransferPiece, TransferRequest,
    directory::NamedFile, error::Result,
};

/// Bounds the block requests between two segment requests, so that segments always advance.
const MAX_BLOCK_REQUESTS: usize = 16;

/// Bound on the attempts to receive one piece in fragments.
const MAX_ASSEMBLY_COUNT: usize = 16;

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

    /// Makes the next request for `partition` go to another replica first.
    fn skip_replica(&self, _partition: u16) {}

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
pub(super) fn fetch_header(
    source: &dyn PieceSource,
    partition: u16,
    first_height: u64,
) -> Result<CommittedHeader, SnapshotError> {
    let find_header = |piece: &TransferPiece| match piece {
        TransferPiece::Headers { headers, .. } => headers.first().copied(),
        _ => None,
    };
    let request = TransferRequest::Headers { first_height };
    let piece = source.fetch_piece(partition, request, &|piece| find_header(piece).is_some());
    let header = piece.and_then(|piece| find_header(&piece).ok_or("the header is missing".into()));
    header.map_err(|reason| SnapshotError::Partition { partition, reason })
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
    partition: u16,
    file: NamedFile,
    length: u64,
    /// Unknown until the first piece arrives.
    segment_count: Option<usize>,
    /// Whether a replica had another segment count, so that requests must name this one. Nodes of
    /// earlier releases do not know that request.
    has_count_conflict: bool,
    /// The snapshot's height, if segments must come from a checkpoint, which has fewer blocks to undo.
    max_checkpoint_height: Option<u64>,
    segments: Vec<SpoolEntry>,
    /// The blocks that follow [`Self::get_lowest_height`].
    blocks: Vec<SpoolEntry>,
}

impl<'a> Spool<'a> {
    pub(super) fn create(
        source: &'a dyn PieceSource,
        target: ExportTarget,
        partition: u16,
        directory: &Path,
    ) -> Result<Self> {
        let file =
            tempfile::tempfile_in(directory).map_err(wrap_io("create a file in", directory))?;
        Ok(Self {
            source,
            target,
            partition,
            file: NamedFile::new(directory, file),
            length: 0,
            segment_count: None,
            has_count_conflict: false,
            max_checkpoint_height: None,
            segments: Vec::new(),
            blocks: Vec::new(),
        })
    }

    pub(super) fn report_failure(&self, reason: impl ToString) -> SnapshotError {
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
        let mut assembler = PieceAssembler::default();
        let is_usable_part =
            |piece: &TransferPiece| matches!(piece, TransferPiece::Fragment(_)) || is_usable(piece);
        for _ in 0..MAX_ASSEMBLY_COUNT {
            let mut assembly = Assembly::Incomplete;
            while assembly == Assembly::Incomplete {
                let request = assembler.adapt_request(request);
                let result = self
                    .source
                    .fetch_piece(self.partition, request, &is_usable_part);
                assembly =
                    assembler.accept_piece(result.map_err(|reason| self.report_failure(reason))?);
            }
            match assembly {
                Assembly::Complete(piece) if is_usable(&piece) => return Ok(piece),
                Assembly::Complete(_) => self.source.skip_replica(self.partition),
                _ => {}
            }
        }
        Err(self.report_failure(format!(
            "no replica sent all fragments of a usable answer to {request:?}"
        )))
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

    fn is_other_count(&self, segment_count: usize) -> bool {
        self.segment_count
            .is_some_and(|count| count != segment_count)
    }

    fn has_all_segments(&self) -> bool {
        self.segment_count
            .is_some_and(|count| self.segments.len() >= count)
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
        match (self.target, self.segments.first()) {
            (_, None) if self.max_checkpoint_height.is_some() => 0,
            (_, None) => self.get_start_height(),
            (ExportTarget::Exact(height), Some(segment)) => segment.height.min(height),
            (ExportTarget::Selected(header), Some(segment)) => {
                segment.height.min(header.version.height)
            }
            (_, Some(segment)) => segment.height,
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
        let heights = self.segments.iter().map(|segment| segment.height);
        heights.max().unwrap_or(0)
    }

    fn fetch_blocks_through(&mut self, height: u64) -> Result<(), SnapshotError> {
        while self.get_block_height() < height {
            self.fetch_blocks(true)?;
        }
        Ok(())
    }

    fn fetch_segments(&mut self) -> Result<(), SnapshotError> {
        let first_index = self.segments.len();
        let lowest_height = self.get_lowest_height();
        let request = match (self.max_checkpoint_height, self.segment_count) {
            (_, Some(segment_count)) if self.has_count_conflict => {
                TransferRequest::SegmentsOfCount {
                    first_index,
                    segment_count,
                }
            }
            (Some(max_height), _) => TransferRequest::SegmentsUpTo {
                first_index,
                max_height,
            },
            _ => TransferRequest::Segments { first_index },
        };
        let piece = self.fetch_piece(request, |piece| match piece {
            TransferPiece::Segments { segment_count, .. }
                if self.is_other_count(*segment_count) =>
            {
                !self.has_count_conflict
            }
            TransferPiece::Segments { segments, .. } => {
                (segments.first()).is_some_and(|segment| segment.height >= lowest_height)
            }
            _ => false,
        })?;
        if let TransferPiece::Segments {
            segment_count,
            segments,
            ..
        } = piece
        {
            if self.is_other_count(segment_count) {
                self.has_count_conflict = true;
                return Ok(());
            }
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
        Ok(fetch_header(self.source, self.partition, first_height)?.header)
    }

    /// Returns the partition at `header`, the result of [`download_partitions`].
    pub(super) fn build_store(&self, partitioning: Partitioning, header: &Header) -> Result<Store> {
        let layout = Layout::new(partitioning, self.partition, self.segments.len())?;
        let builder = StoreBuilder::new(layout);
        self.segments
            .par_iter()
            .enumerate()
            .try_for_each(|(index, segment)| {
                let result = builder.load_segment(index, &self.read_entry(segment)?);
                result.map_err(StorageError::from)
            })?;
        let count = (self.blocks).partition_point(|block| block.height <= header.version.height);
        let (earlier_blocks, later_blocks) = self.blocks.split_at(count);
        let highest_height = self.get_highest_segment_height();
        for block in later_blocks
            .iter()
            .rev()
            .filter(|block| block.height <= highest_height)
        {
            let is_ahead = |index: usize| self.segments[index].height >= block.height;
            let write_set = self.read_entry(block)?;
            let result = builder.undo_write_set(&write_set, is_ahead);
            result.map_err(|error| match kiroa_trie::is_reversible(&write_set) {
                true => error.into(),
                false => StorageError::IrreversibleBlock(block.height),
            })?;
        }
        for block in earlier_blocks {
            let is_behind = |index: usize| self.segments[index].height < block.height;
            builder.apply_write_set(&self.read_entry(block)?, is_behind)?;
        }
        Ok(builder.finish(header.version)?)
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
        let done_count: usize = spools.iter().map(|spool| spool.segments.len()).sum();
        let total_count: usize = spools.iter().filter_map(|spool| spool.segment_count).sum();
        report_progress("downloading", done_count as u64, total_count as u64);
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
