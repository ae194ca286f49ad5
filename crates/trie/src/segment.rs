//! The format of a segment: the records of one key range at one height, with an index of buckets.
//!
//! ```text
//! header:  "KIROASEG", version u32, depth u32, first u64, height u64, record_count u64,
//!          bucket_count u32, records_length u32, index_crc u32, records_crc u32, crc u32
//! index:   for each bucket in key order: depth u8, length u32, hash [32]
//! records: for each record in key order: key [32], value_length u8, value
//! ```

use std::{any::Any, fmt, io, ops::Range};

use bytes::Bytes;
use kiroa_types::{Hash, Key};
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout,
    little_endian::{U32, U64},
};

use crate::{
    SegmentRange, StoreError,
    buckets::MAX_RUN_DEPTH,
    changes::REFERENCE_BITS,
    record::{count_packed_bytes, unpack_sorted_records},
    subtree_hasher::hash_borrowed_subtrees,
};

const MAGIC: [u8; 8] = *b"KIROASEG";
const FORMAT_VERSION: u32 = 1;
/// Buckets hashed together: enough to fill the lanes, few enough to stay in cache.
const HASHED_BUCKET_COUNT: usize = 64;

/// An open, immutable segment file. It stays readable after it is replaced or deleted.
pub trait SegmentFile: Any + Send + Sync + fmt::Debug {
    /// Fills `buffer` with the bytes from `offset` on.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}

/// One range of bytes in a segment file.
#[derive(Clone, Copy, Debug)]
pub struct SegmentRead<'a> {
    /// A file that was given to the store.
    pub file: &'a dyn SegmentFile,
    /// Offset of the first byte.
    pub offset: u64,
    /// Number of bytes; not 0.
    pub length: usize,
}

/// Reads many small ranges of segment files concurrently.
pub trait SegmentReader: Send + Sync + fmt::Debug {
    /// Calls `visit` once for each of `reads`, in any order, with its index and its bytes.
    fn read_many(&self, reads: &[SegmentRead<'_>], visit: &mut dyn FnMut(usize, io::Result<&[u8]>));
}

/// The sizes at which new segments and their buckets are divided. They affect no root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentLimits {
    /// Maximum size of a segment's records.
    pub max_segment_bytes: usize,
    /// Maximum number of records that are read together. The mean is about 0.7 times this.
    pub max_bucket_records: usize,
}

impl Default for SegmentLimits {
    fn default() -> Self {
        Self {
            max_segment_bytes: 8 << 20,
            max_bucket_records: 40,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct StoredHeader {
    magic: [u8; 8],
    version: U32,
    depth: U32,
    first: U64,
    height: U64,
    record_count: U64,
    bucket_count: U32,
    records_length: U32,
    index_checksum: U32,
    records_checksum: U32,
    checksum: U32,
}

impl StoredHeader {
    fn compute_checksum(&self) -> u32 {
        crc32fast::hash(&self.as_bytes()[..size_of::<Self>() - size_of::<U32>()])
    }
}

/// One bucket in a segment's index.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct IndexEntry {
    pub(crate) depth: u8,
    /// Size of the bucket's records.
    pub(crate) length: U32,
    pub(crate) hash: Hash,
}

/// The checked header of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentHeader(StoredHeader);

fn reject(offset: usize, reason: &'static str) -> StoreError {
    StoreError::Malformed { offset, reason }
}

impl SegmentHeader {
    /// Size of an encoded header, which starts its segment.
    pub const LENGTH: usize = size_of::<StoredHeader>();

    /// Checks and decodes the header at the start of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, StoreError> {
        let (header, _) = StoredHeader::read_from_prefix(bytes)
            .map_err(|_| reject(0, "the segment's header is truncated"))?;
        if header.magic != MAGIC || header.checksum != header.compute_checksum() {
            return Err(reject(0, "the segment's header has a wrong checksum"));
        }
        if header.version != FORMAT_VERSION {
            return Err(reject(0, "the segment's format version is not 1"));
        }
        let header = Self(header);
        if !header.range().is_valid() {
            return Err(reject(0, "the segment's key range is invalid"));
        }
        if header.record_count() > (header.count_record_bytes() / size_of::<Key>()) as u64 {
            return Err(reject(0, "the segment's record count exceeds its size"));
        }
        Ok(header)
    }

    /// Returns the keys that the segment covers.
    pub fn range(&self) -> SegmentRange {
        SegmentRange {
            first: self.0.first.get(),
            depth: self.0.depth.get(),
        }
    }

    /// Returns the height of the version whose records the segment holds.
    pub fn height(&self) -> u64 {
        self.0.height.get()
    }

    /// Returns the number of records.
    pub fn record_count(&self) -> u64 {
        self.0.record_count.get()
    }

    /// Returns the size of the whole segment.
    pub fn count_bytes(&self) -> usize {
        self.locate_records().end
    }

    /// Returns the size of the packed records.
    pub fn count_record_bytes(&self) -> usize {
        self.locate_records().len()
    }

    pub(crate) fn bucket_count(&self) -> usize {
        self.0.bucket_count.get() as usize
    }

    pub(crate) fn locate_index(&self) -> Range<usize> {
        Self::LENGTH..Self::LENGTH + self.bucket_count() * size_of::<IndexEntry>()
    }

    pub(crate) fn locate_records(&self) -> Range<usize> {
        let start = self.locate_index().end;
        start..start + self.0.records_length.get() as usize
    }

    /// Checks `bytes`, which were read at [`Self::locate_index`].
    pub(crate) fn check_index<'a>(&self, bytes: &'a [u8]) -> Result<&'a [IndexEntry], StoreError> {
        let entries = <[IndexEntry]>::ref_from_bytes(bytes).ok();
        entries
            .filter(|_| self.0.index_checksum == crc32fast::hash(bytes))
            .ok_or(reject(Self::LENGTH, "the index has a wrong checksum"))
    }

    /// Reads and checks the records of `file`, which has this header.
    pub(crate) fn read_records(&self, file: &dyn SegmentFile) -> Result<Vec<u8>, StoreError> {
        let bytes = read_bytes(file, self.range(), self.locate_records())?;
        let result = self.check_records(&bytes);
        result.map_err(|error| self.range().report_unreadable(error))?;
        Ok(bytes)
    }

    fn check_records(&self, bytes: &[u8]) -> Result<(), StoreError> {
        if self.0.records_checksum != crc32fast::hash(bytes) {
            let offset = self.locate_records().start;
            return Err(reject(offset, "the records have a wrong checksum"));
        }
        Ok(())
    }
}

/// Reads the bytes at `offsets` of `file`, which is the segment of `range`.
pub(crate) fn read_bytes(
    file: &dyn SegmentFile,
    range: SegmentRange,
    offsets: Range<usize>,
) -> Result<Vec<u8>, StoreError> {
    let mut bytes = vec![0; offsets.len()];
    if !bytes.is_empty() {
        let result = file.read_at(offsets.start as u64, &mut bytes);
        result.map_err(|error| range.report_unreadable(error))?;
    }
    Ok(bytes)
}

/// The contents of a new segment file.
#[derive(Clone, Debug)]
pub struct EncodedSegment {
    /// The header at the start of `bytes`.
    pub header: SegmentHeader,
    /// The whole segment.
    pub bytes: Bytes,
}

/// Checks every checksum of the segment at the start of `bytes`, and returns its packed records.
pub fn decode_segment(bytes: &[u8]) -> Result<(SegmentHeader, &[u8]), StoreError> {
    let header = SegmentHeader::decode(bytes)?;
    let records = bytes.get(header.locate_records());
    let records = records.ok_or(reject(bytes.len(), "the segment is truncated"))?;
    header.check_index(&bytes[header.locate_index()])?;
    header.check_records(records)?;
    Ok((header, records))
}

/// Encodes the sorted, packed `records`, which are all those in `range` at `height`, as segments
/// that tile `range` in key order.
pub fn encode_segments(
    range: SegmentRange,
    height: u64,
    records: &[u8],
    limits: SegmentLimits,
) -> Result<Vec<EncodedSegment>, StoreError> {
    range.check()?;
    let mut segments = Vec::new();
    let mut pending = vec![(range, records)];
    while let Some((range, records)) = pending.pop() {
        if records.len() <= limits.max_segment_bytes || range.depth >= REFERENCE_BITS {
            segments.push(encode_segment(range, height, records, limits)?);
            continue;
        }
        let [lower, upper] = range.to_halves();
        let (lower_records, upper_records) = records.split_at(measure_below(records, upper.first));
        pending.extend([(upper, upper_records), (lower, lower_records)]);
    }
    Ok(segments)
}

/// Returns the segments of at least `min_depth` that have the keys of `segment` in `range`, which is
/// not deeper than that.
pub fn restrict_segment(
    segment: Bytes,
    range: SegmentRange,
    min_depth: u32,
    limits: SegmentLimits,
) -> Result<Vec<Bytes>, StoreError> {
    let header = SegmentHeader::decode(&segment)?;
    let Some(bit_count @ 1..) = min_depth.checked_sub(header.range().depth) else {
        return Ok(Vec::from_iter(
            range.covers(header.range()).then_some(segment),
        ));
    };
    let (_, records) = decode_segment(&segment)?;
    let parts = (0..1 << bit_count).map(|index| header.range().select_part(bit_count, index));
    let mut segments = Vec::new();
    for part in parts.filter(|&part| range.covers(part)) {
        let records = &records[measure_below(records, part.first)..];
        let end_prefix = part.last().checked_add(1);
        let length = end_prefix.map_or(records.len(), |end| measure_below(records, end));
        let encoded = encode_segments(part, header.height(), &records[..length], limits)?;
        segments.extend(encoded.into_iter().map(|segment| segment.bytes));
    }
    Ok(segments)
}

/// Returns the size of the leading packed `records` whose prefixes are below `prefix`.
pub(crate) fn measure_below(records: &[u8], prefix: u64) -> usize {
    let mut offset = 0;
    while let Some(start) = records[offset..].first_chunk::<{ size_of::<Key>() + 1 }>()
        && start[..8] < prefix.to_be_bytes()[..]
    {
        offset = records
            .len()
            .min(offset + start.len() + usize::from(start[size_of::<Key>()]));
    }
    offset
}

fn encode_segment(
    range: SegmentRange,
    height: u64,
    packed_records: &[u8],
    limits: SegmentLimits,
) -> Result<EncodedSegment, StoreError> {
    let records = unpack_sorted_records(range, packed_records)?;
    let records_length = u32::try_from(packed_records.len())
        .map_err(|_| reject(0, "over 4 GiB of records share 40 key bits"))?;
    let mut buckets = Vec::new();
    // A search among the records themselves would miss the cache at every step.
    let prefixes = Vec::from_iter(records.iter().map(|(key, _)| key.get_prefix()));
    list_buckets(range, &prefixes, limits.max_bucket_records, &mut buckets);
    let (mut index, mut rest) = (Vec::with_capacity(buckets.len()), &records[..]);
    for batch in buckets.chunks(HASHED_BUCKET_COUNT) {
        let (mut subtrees, mut end) = (Vec::with_capacity(batch.len()), 0);
        for &(depth, record_count) in batch {
            subtrees.push((depth, end..end + record_count));
            end += record_count;
        }
        let hashes = hash_borrowed_subtrees(&rest[..end], subtrees.clone());
        for ((depth, indexes), hash) in subtrees.into_iter().zip(hashes) {
            let length: usize = rest[indexes].iter().copied().map(count_packed_bytes).sum();
            index.push(IndexEntry {
                depth: depth as u8,
                length: (length as u32).into(),
                hash,
            });
        }
        rest = &rest[end..];
    }
    let mut header = StoredHeader {
        magic: MAGIC,
        version: FORMAT_VERSION.into(),
        depth: range.depth.into(),
        first: range.first.into(),
        height: height.into(),
        record_count: (records.len() as u64).into(),
        bucket_count: (index.len() as u32).into(),
        records_length: records_length.into(),
        index_checksum: crc32fast::hash(index.as_bytes()).into(),
        records_checksum: crc32fast::hash(packed_records).into(),
        checksum: 0.into(),
    };
    header.checksum = header.compute_checksum().into();
    Ok(EncodedSegment {
        header: SegmentHeader(header),
        bytes: [header.as_bytes(), index.as_bytes(), packed_records]
            .concat()
            .into(),
    })
}

/// Appends the depth and record count of each bucket of the sorted `prefixes`, which are those in `range`.
fn list_buckets(
    range: SegmentRange,
    prefixes: &[u64],
    max_count: usize,
    buckets: &mut Vec<(u32, usize)>,
) {
    if prefixes.len() <= max_count.max(1) || range.depth >= MAX_RUN_DEPTH {
        return buckets.push((range.depth, prefixes.len()));
    }
    let parts = range.divide_items(prefixes, |&prefix| prefix);
    for (half, part) in range.to_halves().into_iter().zip(parts) {
        list_buckets(half, part, max_count, buckets);
    }
}
