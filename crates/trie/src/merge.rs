//! Merges: writing a key range at a committed version to new segments, while the cursor is ahead.
//!
//! The new segments become a table of their own, which is at the merged version. The write sets
//! from there to the cursor are applied to it like any others, which gives it its overlay, and its
//! root must then equal that of the old segments. So a merge needs nothing from the versions but
//! their write sets, and it verifies all that it read.

mod page_out;

use std::{fmt, io, sync::Arc};

use bytes::Bytes;
use kiroa_types::StateVersion;

use self::page_out::Part;
pub(crate) use self::page_out::divide_range;
use crate::{
    EncodedSegment, SegmentFile, SegmentLimits, SegmentRange, SegmentRead, SegmentReader, Store,
    StoreError, encode_segments,
    intact_records::locate_range,
    paged::{LoadingTable, PagedSegment, PagedTable, Snapshot, complete_attempt},
    path::Path,
    stripe::{CursorMoves, StripeTable},
    version::Version,
};

/// A segment that is not written yet.
#[derive(Debug)]
struct MemoryFile(Bytes);

impl SegmentFile for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(&self.0[offset as usize..][..buffer.len()]);
        Ok(())
    }
}

/// Reads one range after another.
#[derive(Debug)]
pub(crate) struct SerialReader;

impl SegmentReader for SerialReader {
    fn read_many(
        &self,
        reads: &[SegmentRead<'_>],
        visit: &mut dyn FnMut(usize, io::Result<&[u8]>),
    ) {
        let mut buffer = Vec::new();
        for (index, read) in reads.iter().enumerate() {
            buffer.resize(read.length, 0);
            let result = read.file.read_at(read.offset, &mut buffer);
            visit(index, result.map(|()| &buffer[..]));
        }
    }
}

/// The table of the new segments, which follows its stripe's cursor.
struct Successor {
    table: PagedTable,
    /// The moves that `table` still lacks.
    moves: CursorMoves,
}

/// Indexes `segments`, which tile `range` and are read from `files`.
fn index_segments(
    range: SegmentRange,
    segments: &[EncodedSegment],
    files: impl Iterator<Item = Arc<dyn SegmentFile>>,
) -> Result<PagedTable, StoreError> {
    let index_segment = |(EncodedSegment { header, bytes }, file): (&EncodedSegment, _)| {
        let index = header.check_index(&bytes[header.locate_index()])?;
        PagedSegment::new(*header, index, file)
    };
    let segments = segments.iter().zip(files).map(index_segment);
    let table = PagedTable::new(range, segments.collect::<Result<_, _>>()?);
    LoadingTable::new(table).finish(&SerialReader)
}

impl Successor {
    fn new(
        range: SegmentRange,
        segments: &[EncodedSegment],
        moves: CursorMoves,
    ) -> Result<Self, StoreError> {
        let files = (segments.iter()).map(|it| Arc::new(MemoryFile(it.bytes.clone())) as _);
        let table = index_segments(range, segments, files)?;
        Ok(Self { table, moves })
    }

    fn apply_paths(&mut self, paths: &[Arc<Path>]) {
        let table = &mut self.table;
        let changes = Path::collect_changes(paths.iter().rev().map(|path| &**path), table.range());
        complete_attempt(&SerialReader, |reads| {
            table.apply_changes(&changes, u32::MAX, reads)
        })
        .expect("segments in memory match their own index");
        table.trim_cache(0, None);
    }

    fn follow_cursor(&mut self) {
        self.apply_paths(&self.moves.take_paths());
    }
}

/// New segments that are not installed yet. Dropping it abandons the merge. Until then it keeps
/// the write sets of all versions that are hashed meanwhile.
pub struct Merge {
    segments: Vec<EncodedSegment>,
    effect: Effect,
}

/// What the installation of a [`Merge`] does.
enum Effect {
    KeepResident,
    PageOut(SegmentRange, Box<Input>),
    ReplacePaged(Box<Successor>),
}

/// Merges whose files are written. Of a resident range it keeps only the index, and that only while
/// the store is above its limit.
#[derive(Default)]
pub struct WrittenMerges {
    successors: Vec<(Successor, Vec<Arc<dyn SegmentFile>>)>,
    parts: Vec<Part>,
}

impl WrittenMerges {
    /// Adds `merge` with its `files`, one for each of the segments.
    pub fn push_merge(&mut self, merge: Merge, files: Vec<Arc<dyn SegmentFile>>) {
        assert_eq!(merge.segments.len(), files.len());
        match merge.effect {
            Effect::KeepResident => {}
            Effect::PageOut(range, input) => {
                let table = index_segments(range, &merge.segments, files.into_iter());
                let table = table.expect("new segments match their own index");
                (self.parts).push(Part::new(table, input.return_path, input.moves));
            }
            Effect::ReplacePaged(successor) => self.successors.push((*successor, files)),
        }
        self.parts.iter_mut().for_each(Part::follow_cursor);
    }
}

impl fmt::Debug for WrittenMerges {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("WrittenMerges")
            .finish_non_exhaustive()
    }
}

impl Merge {
    /// Returns the segments, which tile the merged range in key order.
    pub fn segments(&self) -> &[EncodedSegment] {
        &self.segments
    }
}

impl fmt::Debug for Merge {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ranges = self.segments.iter().map(|segment| segment.header.range());
        formatter.debug_list().entries(ranges).finish()
    }
}

/// What a merge takes from its stripe under the lock.
struct Input {
    /// `None` if the stripe is resident.
    snapshot: Option<Snapshot>,
    /// From the cursor to the merged version.
    path: Path,
    /// From the merged version to the cursor.
    return_path: Arc<Path>,
    moves: CursorMoves,
}

impl Store {
    /// Encodes the records of `range` at `version`. `range` is within one stripe and, if that is paged,
    /// one or more whole segments. See [`Self::iter_merge_ranges`].
    pub fn prepare_merge(
        &self,
        version: StateVersion,
        range: SegmentRange,
        limits: SegmentLimits,
    ) -> Result<Merge, StoreError> {
        self.prepare_repair(version, range, &[], limits)
    }

    /// Like [`Self::prepare_merge`], with peers' results of [`Self::export_range`] in place of the stored
    /// records of their ranges. Each may be of any version from that of its file to `version`. Records
    /// that contradict the tree are [`StoreError::Unreadable`].
    pub fn prepare_repair(
        &self,
        version: StateVersion,
        range: SegmentRange,
        peer_records: &[(SegmentRange, Bytes)],
        limits: SegmentLimits,
    ) -> Result<Merge, StoreError> {
        let input = self.collect_input(&self.find_version(version)?, range)?;
        match &input.snapshot {
            Some(snapshot) if snapshot.range != range => {
                return Err(StoreError::InvalidRange(range));
            }
            Some(_) => return merge_paged_range(input, version, peer_records, limits),
            None => (),
        }
        let segments = encode_segments(
            range,
            version.height,
            &self.export_range(version, range)?,
            limits,
        )?;
        let effect = match self.has_excess_resident_bytes() {
            true => Effect::PageOut(range, input.into()),
            false => Effect::KeepResident,
        };
        Ok(Merge { segments, effect })
    }

    fn collect_input(
        &self,
        version: &Arc<Version>,
        range: SegmentRange,
    ) -> Result<Input, StoreError> {
        let contents = self.stripes[self.layout.find_range_stripe(range)?].lock_contents();
        let path = Path::find(&contents.cursor, version)?;
        Ok(Input {
            snapshot: match &contents.table {
                StripeTable::Resident(_) => None,
                StripeTable::Paged(table) => Some(table.take_snapshot(range)),
            },
            return_path: Arc::new(path.to_inverse()),
            path,
            moves: contents.record_moves(),
        })
    }

    /// As [`Self::export_range`], for a paged stripe.
    pub(crate) fn export_paged_range(
        &self,
        version: &Arc<Version>,
        range: SegmentRange,
    ) -> Result<Bytes, StoreError> {
        let input = self.collect_input(version, range)?;
        let merge = merge_paged_range(input, version.id, &[], SegmentLimits::default())?;
        let mut records = Vec::new();
        for EncodedSegment { header, bytes } in &merge.segments {
            let bytes = &bytes[header.locate_records()];
            records.extend_from_slice(&bytes[locate_range(bytes, range)]);
        }
        Ok(records.into())
    }

    /// As [`Self::export_range`], but damage in other buckets of a paged segment is no error. Only the
    /// file's index verifies the records, so their receiver must compare them with its own tree.
    pub fn export_intact_range(
        &self,
        version: StateVersion,
        range: SegmentRange,
    ) -> Result<Bytes, StoreError> {
        let input = self.collect_input(&self.find_version(version)?, range)?;
        let Some(snapshot) = input.snapshot else {
            return self.export_range(version, range);
        };
        let changes = Path::collect_changes([&input.path], snapshot.range);
        let records = snapshot.read_records(range, &[], &changes)?;
        Ok(Bytes::copy_from_slice(
            &records[locate_range(&records, range)],
        ))
    }

    /// Reads the paged segments that overlap `range`, and lists the ranges that a repair needs.
    pub fn list_damaged_ranges(&self, range: SegmentRange) -> Vec<SegmentRange> {
        let index = self.layout.find_stripe(range.first);
        let snapshot = match &self.stripes[index].lock_contents().table {
            StripeTable::Resident(_) => return Vec::new(),
            StripeTable::Paged(table) => table.take_snapshot(range),
        };
        snapshot.list_damaged_ranges()
    }

    /// Reads the merged ranges from their files from now on. Consecutive merges of a whole resident
    /// stripe free its memory, if the store was above its limit.
    pub fn install_merges(&self, merges: WrittenMerges) {
        let _replay_guard = self.replay_lock.lock();
        for (mut successor, files) in merges.successors {
            let (range, moves) = (successor.table.range(), successor.moves.clone());
            // Most moves are applied before the lock is taken.
            successor.follow_cursor();
            self.stripes[self.layout.find_stripe(range.first)].install_table(range, &moves, || {
                successor.follow_cursor();
                successor.table.replace_files(files);
                successor.table
            });
        }
        self.install_parts(merges.parts);
    }
}

/// Merges the snapshot of `input`, with `peer_records` in place of its damaged ranges.
fn merge_paged_range(
    input: Input,
    version: StateVersion,
    peer_records: &[(SegmentRange, Bytes)],
    limits: SegmentLimits,
) -> Result<Merge, StoreError> {
    let snapshot = input
        .snapshot
        .expect("a paged stripe never becomes resident");
    let range = snapshot.range;
    // The root at the cursor cannot verify these keys, so their values never come from the input.
    let changes = Path::collect_changes([&input.path], range);
    let records = snapshot.read_records(range, peer_records, &changes)?;
    let segments = encode_segments(range, version.height, &records, limits)?;
    drop(records);
    let mut successor = Successor::new(range, &segments, input.moves)?;
    successor.apply_paths(&[input.return_path]);
    if successor.table.hash_range(range) != snapshot.hash {
        return Err(range.report_unreadable("the records do not match the tree"));
    }
    Ok(Merge {
        segments,
        effect: Effect::ReplacePaged(successor.into()),
    })
}
