//! The records that remain of a damaged segment file. Its index has the hash of each bucket, so a
//! bucket is the smallest unit that can be verified.

use std::ops::Range;

use kiroa_types::Hash;

use crate::{
    SegmentFile, SegmentHeader, SegmentRange, StoreError,
    changes::REFERENCE_BITS,
    record::unpack_sorted_records,
    segment::{measure_below, read_bytes},
    subtree_hasher::hash_borrowed_subtrees,
};

/// With more damaged buckets, one request for the whole segment costs a peer less than one for each.
const MAX_DAMAGED_RANGES: usize = 64;

/// The records of a segment, without those of its damaged ranges.
#[derive(Clone, Debug)]
pub struct IntactRecords {
    /// Sorted and packed. Those of a damaged range are missing or incomplete.
    pub records: Vec<u8>,
    /// Valid and disjoint ranges in key order.
    pub damaged_ranges: Vec<SegmentRange>,
}

/// Returns the offsets of the records of `range` among the sorted, packed `records`.
pub(crate) fn locate_range(records: &[u8], range: SegmentRange) -> Range<usize> {
    let end_prefix = range.last().checked_add(1);
    let end = end_prefix.map_or(records.len(), |prefix| measure_below(records, prefix));
    measure_below(records, range.first)..end
}

fn has_hash(range: SegmentRange, bytes: &[u8], expected: Hash) -> bool {
    unpack_sorted_records(range, bytes).is_ok_and(|records| {
        hash_borrowed_subtrees(&records, vec![(range.depth, 0..records.len())]) == [expected]
    })
}

impl IntactRecords {
    /// Returns what remains of a segment of `range` whose file has no readable index.
    pub fn create_lost(range: SegmentRange) -> Self {
        Self {
            records: Vec::new(),
            damaged_ranges: vec![range],
        }
    }

    /// Reads `file`, which has `header`.
    pub fn read_from(header: &SegmentHeader, file: &dyn SegmentFile) -> Self {
        match header.read_records(file) {
            Ok(records) => Self {
                records,
                damaged_ranges: Vec::new(),
            },
            Err(_) => Self::read_buckets(header, file)
                .unwrap_or_else(|| Self::create_lost(header.range())),
        }
    }

    /// Returns `None` if the index is damaged or there are too many damaged buckets.
    fn read_buckets(header: &SegmentHeader, file: &dyn SegmentFile) -> Option<Self> {
        let read_range = |offsets| read_bytes(file, header.range(), offsets).ok();
        let index = read_range(header.locate_index())?;
        let (mut records, mut damaged_ranges) = (Vec::new(), Vec::new());
        let file_bytes = read_range(0..header.count_bytes());
        let read_range = |offsets: Range<usize>| match &file_bytes {
            Some(bytes) => bytes.get(offsets).map(<[u8]>::to_vec),
            None => read_range(offsets),
        };
        let (mut first, mut offset) = (header.range().first, header.locate_records().start);
        for entry in header.check_index(&index).ok()? {
            let depth = Some(u32::from(entry.depth)).filter(|&depth| depth < u64::BITS)?;
            let bucket = SegmentRange { first, depth };
            let offsets = offset..offset + entry.length.get() as usize;
            (first, offset) = (bucket.last().wrapping_add(1), offsets.end);
            match read_range(offsets).filter(|bytes| has_hash(bucket, bytes, entry.hash)) {
                Some(bytes) => records.extend(bytes),
                None => {
                    let range = SegmentRange::from_prefix(bucket.first, depth.min(REFERENCE_BITS));
                    damaged_ranges.push(range);
                    damaged_ranges.dedup();
                }
            }
            if damaged_ranges.len() > MAX_DAMAGED_RANGES {
                return None;
            }
        }
        Some(Self {
            records,
            damaged_ranges,
        })
    }

    /// Returns whether no key of `range` is in a damaged range.
    pub fn is_intact_in(&self, range: SegmentRange) -> bool {
        let is_overlapping =
            |damaged: &SegmentRange| damaged.covers(range) || range.covers(*damaged);
        !self.damaged_ranges.iter().any(is_overlapping)
    }

    /// Returns the packed records of `range`.
    pub fn select_range(&self, range: SegmentRange) -> &[u8] {
        &self.records[locate_range(&self.records, range)]
    }

    /// Replaces the records of `range` with the packed `records`, which the caller must verify.
    pub fn replace_range(&mut self, range: SegmentRange, records: &[u8]) -> Result<(), StoreError> {
        unpack_sorted_records(range, records)?;
        let offsets = locate_range(&self.records, range);
        self.records.splice(offsets, records.iter().copied());
        (self.damaged_ranges).retain(|damaged| !range.covers(*damaged));
        Ok(())
    }
}
