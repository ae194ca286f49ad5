//! Open buckets that one replica has read from disk, in the form that another one verifies and
//! caches. See `journal/cold-keys.md`.
//!
//! ```text
//! bucket:  first prefix u64, depth u8, subtree
//! subtree: 0, length u32, all its packed records | 1, its hash | 2, lower subtree, upper subtree
//! ```

use kiroa_types::Hash;

use super::{
    OpenKeys, PagedTable, Stub,
    cache::OpenBucket,
    open::get_prefix,
    sparse::{Span, SparseBatch},
};
use crate::{
    buckets::MAX_RUN_DEPTH,
    node::is_leaf,
    record::{
        RecordRef, append_record, count_packed_bytes, merge_changes, take_key, unpack_records_into,
    },
    shape::PrefixRange,
    table::BURST_SIZE,
};

const RECORDS_TAG: u8 = 0;
const STUB_TAG: u8 = 1;
const BRANCH_TAG: u8 = 2;
/// About the size of an encoded bucket with one record.
const ENCODED_BUCKET_BYTES: usize = 240;

fn encode_subtree(
    range: PrefixRange,
    stubs: &[Stub],
    records: &[RecordRef<'_>],
    bytes: &mut Vec<u8>,
) {
    match stubs {
        [] => {
            let length: usize = records.iter().copied().map(count_packed_bytes).sum();
            bytes.push(RECORDS_TAG);
            bytes.extend((length as u32).to_le_bytes());
            (records.iter()).for_each(|&record| append_record(bytes, record));
        }
        [stub] if stub.range() == range => {
            bytes.push(STUB_TAG);
            bytes.extend_from_slice(&stub.hash.0);
        }
        _ => {
            bytes.push(BRANCH_TAG);
            let stubs = range.divide_items(stubs, |stub| stub.range().first);
            let records = range.divide_items(records, get_prefix);
            for (side, half) in range.to_halves().into_iter().enumerate() {
                encode_subtree(half, stubs[side], records[side], bytes);
            }
        }
    }
}

/// A peer's buckets, decoded.
#[derive(Default)]
pub(crate) struct SharedBuckets<'a> {
    batch: SparseBatch<'a>,
    scratch: Vec<RecordRef<'a>>,
    /// Whether the current bucket has a branch above fewer than two records. No hash covers such a
    /// branch, so it could present the position of a record as empty (P2).
    has_unhashed_branch: bool,
}

/// One of [`SharedBuckets`], with the hash that its contents have.
pub(crate) struct SharedBucket<'a> {
    pub(crate) range: PrefixRange,
    hash: Hash,
    stubs: &'a [Stub],
    records: &'a [RecordRef<'a>],
}

impl<'a> SharedBuckets<'a> {
    /// Decodes the buckets before the first malformed one.
    pub(crate) fn decode(mut bytes: &'a [u8]) -> Self {
        let mut buckets = Self {
            batch: SparseBatch::with_capacity(bytes.len() / ENCODED_BUCKET_BYTES),
            ..Self::default()
        };
        while buckets.decode_bucket(&mut bytes).is_some() {}
        buckets
    }

    fn decode_bucket(&mut self, bytes: &mut &'a [u8]) -> Option<()> {
        let range = PrefixRange {
            first: u64::from_le_bytes(bytes.split_off(..8)?.try_into().ok()?),
            depth: (*bytes.split_off_first()?).into(),
        };
        if range.depth > MAX_RUN_DEPTH || !range.contains(range.first) {
            return None;
        }
        let (stub_count, record_count) = (self.batch.stubs.len(), self.batch.records.len());
        let is_complete = self.decode_subtree(range, bytes).is_some();
        if std::mem::take(&mut self.has_unhashed_branch) || !is_complete {
            self.batch.stubs.truncate(stub_count);
            self.batch.records.truncate(record_count);
        } else {
            self.batch.end_subtree(range);
        }
        is_complete.then_some(())
    }

    /// Returns a lower bound on the records of the subtree, which is exact below 2.
    fn decode_subtree(&mut self, range: PrefixRange, bytes: &mut &'a [u8]) -> Option<usize> {
        match *bytes.split_off_first()? {
            RECORDS_TAG => {
                let length = u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?);
                let packed_records = bytes.split_off(..length as usize)?;
                unpack_records_into(range, packed_records, &mut self.scratch).ok()?;
                self.batch.records.extend_from_slice(&self.scratch);
                Some(self.scratch.len())
            }
            STUB_TAG => {
                let hash = take_key(bytes).filter(|&hash| *hash != Hash::ZERO)?;
                self.batch.stubs.push(Stub::new(range, *hash));
                Some(if is_leaf(hash) { 1 } else { 2 })
            }
            BRANCH_TAG if range.depth < MAX_RUN_DEPTH => {
                let [lower, upper] = range.to_halves();
                let record_count =
                    self.decode_subtree(lower, bytes)? + self.decode_subtree(upper, bytes)?;
                self.has_unhashed_branch |= record_count < 2;
                Some(record_count)
            }
            _ => None,
        }
    }

    pub(crate) fn hash_buckets(&self) -> Vec<SharedBucket<'_>> {
        let create_bucket = |(span, hash): (&Span, Hash)| SharedBucket {
            range: span.range,
            hash,
            stubs: &self.batch.stubs[span.stubs.clone()],
            records: &self.batch.records[span.records.clone()],
        };
        let spans = self.batch.subtrees.iter();
        (spans.zip(self.batch.hash_subtrees()).map(create_bucket)).collect()
    }
}

/// Appends the stubs of what neither of two views of one bucket has records for.
fn intersect_stubs(mut left: &[Stub], mut right: &[Stub], stubs: &mut Vec<Stub>) {
    while let ([first, ..], [second, ..]) = (left, right) {
        let (left_range, right_range) = (first.range(), second.range());
        let is_left_next = match (
            right_range.covers(left_range),
            left_range.covers(right_range),
        ) {
            (false, false) => left_range.first < right_range.first,
            (is_left_covered, _) => {
                stubs.push(if is_left_covered { *first } else { *second });
                is_left_covered
            }
        };
        match is_left_next {
            true => left = &left[1..],
            false => right = &right[1..],
        }
    }
}

impl PagedTable {
    /// Encodes the buckets that were read in order to open `keys`.
    pub(crate) fn export_buckets(&self, keys: &OpenKeys<'_>) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(ENCODED_BUCKET_BYTES * keys.read_groups.len());
        let mut records = Vec::new();
        for &(location, _) in &keys.read_groups {
            let bucket = self.cache.get_bucket(self.get_bucket(location).slot);
            let bucket = bucket.expect("an open key's bucket is cached");
            records.clear();
            records.extend(bucket.list_records());
            bytes.extend(location.range.first.to_le_bytes());
            bytes.push(location.range.depth as u8);
            encode_subtree(location.range, bucket.stubs, &records, &mut bytes);
        }
        bytes
    }

    /// Adds to the cache each of `buckets`, which begin in the table's range, that has the range and
    /// the hash of one of the table's. Returns their number. The block at `height` needs them.
    pub(crate) fn import_buckets(
        &mut self,
        buckets: &[SharedBucket<'_>],
        height: u64,
        pinned_height: Option<u64>,
    ) -> u64 {
        let (mut stubs, mut packed_records, mut imported_count) = (Vec::new(), Vec::new(), 0);
        for burst in buckets.chunks(BURST_SIZE) {
            let locations = self.locate_buckets(burst, |bucket| bucket.range.first);
            for &location in &locations {
                self.get_tree(location).prefetch_hash(location.node);
                self.cache.prefetch_slot(self.get_bucket(location).slot);
            }
            for (location, shared) in locations.into_iter().zip(burst) {
                let hash = self.get_tree(location).get_hash(location.node);
                if (location.range, hash) != (shared.range, &shared.hash) {
                    continue;
                }
                let mut closed = None;
                let own = self.view_bucket(location, &mut closed);
                stubs.clear();
                packed_records.clear();
                intersect_stubs(own.stubs, shared.stubs, &mut stubs);
                merge_changes(
                    own.list_records(),
                    shared.records.iter().copied(),
                    |record| append_record(&mut packed_records, record),
                );
                let bucket = OpenBucket {
                    stubs: &stubs,
                    packed_records: &packed_records,
                };
                self.cache_bucket(location, bucket);
                (self.cache).mark_slot(self.get_bucket(location).slot, height, pinned_height);
                imported_count += 1;
            }
        }
        imported_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p2_leaf_below_an_unhashed_branch_is_dropped_and_the_next_bucket_is_not() {
        let (range, leaf) = (PrefixRange::ALL, Hash([0xff; 32]));
        let [lower, upper] = range.to_halves().map(|half| Stub::new(half, leaf));
        let mut bytes = Vec::new();
        // The first has the hash `leaf`, and claims that the upper half is empty.
        for stubs in [&[lower][..], &[lower, upper]] {
            bytes.extend([0; 9]);
            encode_subtree(range, stubs, &[], &mut bytes);
        }
        let shared = SharedBuckets::decode(&bytes);
        let buckets = shared.hash_buckets();
        assert!(buckets.iter().map(|bucket| bucket.stubs.len()).eq([2]));
    }
}
