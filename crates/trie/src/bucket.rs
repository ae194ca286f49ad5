//! The directory entry of a bucket, which locates a key to within a record or two.

use std::ops::Range;

use zerocopy::{FromBytes, IntoBytes};

use crate::{arena::Run, layout::extract_bits, record::Record};

/// The key bits below a bucket's node that select one of its eight *parts*.
pub(crate) const PART_BITS: u32 = 3;

/// `part_ends` from this value on hold only a record count, in the remaining bits.
const UNDIVIDED: u32 = 0xf000_0000;
const MAX_DIVIDED_COUNT: usize = 14;

/// A bucket's run, and the boundaries of its parts. All zeros is an empty bucket.
#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes)]
#[repr(C)]
pub(crate) struct BucketEntry {
    start: u32,
    /// Nibble `i` is the number of records in parts `0..=i`.
    part_ends: u32,
}

impl BucketEntry {
    /// Describes `run`, whose sorted `records` share `depth` bits.
    #[inline]
    pub(crate) fn new(run: Run, records: &[Record], depth: u32) -> Self {
        let count_record = |record: &Record| {
            0x1111_1111 << (4 * extract_bits(record.key.get_prefix(), depth, PART_BITS))
        };
        let part_ends = match records.len() {
            0..=MAX_DIVIDED_COUNT => records.iter().map(count_record).sum(),
            count => {
                (UNDIVIDED.checked_add(count as u32)).expect("a bucket has under 2^28 records")
            }
        };
        let start = run.to_range().start as u32;
        Self { start, part_ends }
    }

    #[inline(always)]
    pub(crate) fn to_range(self) -> Range<usize> {
        let count = match self.part_ends {
            ..UNDIVIDED => self.part_ends >> 28,
            part_ends => part_ends - UNDIVIDED,
        };
        self.start as usize..self.start as usize + count as usize
    }

    #[inline]
    pub(crate) fn to_run(self) -> Run {
        Run::new(self.start as usize, self.to_range().len())
    }

    /// Returns the indexes of a set of records that includes those of `part`.
    #[inline(always)]
    pub(crate) fn select_part(self, part: usize) -> Range<usize> {
        if self.part_ends >= UNDIVIDED {
            return self.to_range();
        }
        let bounds = (u64::from(self.part_ends) << 4 >> (4 * part)) as usize;
        self.start as usize + (bounds & 15)..self.start as usize + (bounds >> 4 & 15)
    }
}
