//! Key prefix ranges, and the shape of the complete binary tree above a stripe's buckets.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{StoreError, changes::REFERENCE_BITS, layout::extract_bits};

/// The keys that share their first `depth` bits, with `depth` below 64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PrefixRange {
    /// The lowest 64-bit prefix in the range.
    pub first: u64,
    /// Number of leading bits that the keys share.
    pub depth: u32,
}

impl fmt::Display for PrefixRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}/{}", self.first, self.depth)
    }
}

impl PrefixRange {
    pub(crate) const ALL: Self = Self { first: 0, depth: 0 };

    /// Returns the range at `depth` that contains `prefix`.
    #[inline]
    pub(crate) fn from_prefix(prefix: u64, depth: u32) -> Self {
        Self {
            first: prefix & !(u64::MAX >> depth),
            depth,
        }
    }

    /// Returns the highest 64-bit prefix in the range.
    #[inline]
    pub fn last(self) -> u64 {
        self.first | u64::MAX >> self.depth
    }

    /// Returns whether a key that starts with `prefix` is in the range.
    #[inline]
    pub fn contains(self, prefix: u64) -> bool {
        Self::from_prefix(prefix, self.depth) == self
    }

    /// Returns whether every key of `other` is in the range.
    #[inline]
    pub fn covers(self, other: Self) -> bool {
        self.depth <= other.depth && self.contains(other.first)
    }

    /// Returns whether a segment can have this range. A log entry may name only the first 40 bits
    /// of its key, so a segment never divides the keys that share them.
    pub fn is_valid(self) -> bool {
        self.depth <= REFERENCE_BITS && self.contains(self.first)
    }

    pub(crate) fn check(self) -> Result<(), StoreError> {
        match self.is_valid() {
            true => Ok(()),
            false => Err(StoreError::InvalidRange(self)),
        }
    }

    pub(crate) fn report_unreadable(self, reason: impl fmt::Display) -> StoreError {
        StoreError::Unreadable {
            range: self,
            reason: reason.to_string(),
        }
    }

    /// Returns part `index` of `2^bit_count` equal parts.
    #[inline]
    pub fn select_part(self, bit_count: u32, index: usize) -> Self {
        let depth = self.depth + bit_count;
        Self {
            first: self.first | (index as u64) << 1 << (63 - depth),
            depth,
        }
    }

    /// Returns whether `parts` cover the range exactly, in key order.
    pub(crate) fn is_tiled_by(self, mut parts: impl Iterator<Item = Self>) -> bool {
        let end = parts.try_fold(u128::from(self.first), |first, part| {
            (u128::from(part.first) == first).then(|| u128::from(part.last()) + 1)
        });
        end == Some(u128::from(self.last()) + 1)
    }

    /// Returns the index of the half that covers `prefix`.
    #[inline(always)]
    pub(crate) fn find_side(self, prefix: u64) -> usize {
        extract_bits(prefix, self.depth, 1)
    }

    /// Returns the lower and the upper half.
    #[inline]
    pub(crate) fn to_halves(self) -> [Self; 2] {
        [self.select_part(1, 0), self.select_part(1, 1)]
    }

    /// Divides `items`, which are sorted by prefix and in the range, between its halves.
    #[inline]
    pub(crate) fn divide_items<T>(self, items: &[T], get_prefix: impl Fn(&T) -> u64) -> [&[T]; 2] {
        let middle = self.select_part(1, 1).first;
        items
            .split_at(items.partition_point(|item| get_prefix(item) < middle))
            .into()
    }

    /// Returns the items of `items`, which are sorted by prefix, that are in the range.
    #[inline]
    pub(crate) fn select_items<T>(self, items: &[T], get_prefix: impl Fn(&T) -> u64) -> &[T] {
        let items = &items[items.partition_point(|item| get_prefix(item) < self.first)..];
        &items[..items.partition_point(|item| get_prefix(item) <= self.last())]
    }
}

/// A complete binary tree in heap order: node 1 covers `range`, node `i` has children `2i` and
/// `2i + 1`, and nodes `bucket_count..2 * bucket_count` are buckets. Splitting the first bucket adds
/// one, so the tree grows one bucket at a time, as in linear hashing.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shape {
    pub(crate) range: PrefixRange,
    pub(crate) bucket_count: usize,
}

impl Shape {
    /// Returns the node `level` levels below the root that covers `prefix`.
    #[inline]
    pub(crate) fn find_node(self, prefix: u64, level: u32) -> usize {
        1 << level | extract_bits(prefix, self.range.depth, level)
    }

    /// Returns the node of the bucket that covers `prefix`.
    #[inline]
    pub(crate) fn find_bucket(self, prefix: u64) -> usize {
        let node = self.find_node(prefix, self.bucket_count.ilog2() + 1);
        node >> usize::from(node >= 2 * self.bucket_count)
    }

    #[inline]
    pub(crate) fn get_range(self, node: usize) -> PrefixRange {
        let level = node.ilog2();
        self.range.select_part(level, node - (1 << level))
    }

    /// Lists, in key order, the buckets that overlap `range`, which is within the tree's range.
    pub(crate) fn list_buckets(self, range: PrefixRange) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(self.find_bucket(range.first)), move |&node| {
            let last = self.get_range(node).last();
            (last < range.last()).then(|| self.find_bucket(last + 1))
        })
    }
}
