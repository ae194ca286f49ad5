//! Reading buckets: each is checked against the tree, and the requested part of it is cached.

use std::sync::Arc;

use kiroa_types::{Hash, Key};

use super::{
    BucketReads, Location, PagedTable, Stall, Stub,
    cache::{NO_SLOT, OpenBucket},
    overlay::Chain,
    sparse::{STUBS_PER_BUCKET, SparseBatch},
};
use crate::{
    StoreError,
    buckets::MAX_RUN_DEPTH,
    buffer::prefetch_line,
    record::{
        RecordRef, append_record, compare_keys, count_packed_bytes, merge_changes,
        unpack_records_into,
    },
    shape::PrefixRange,
    subtree_hasher::hash_borrowed_subtrees,
    table::BURST_SIZE,
};

/// Buckets hashed together: enough to fill the lanes, few enough to stay in cache.
pub(super) const HASHED_BUCKET_COUNT: usize = 32;
/// The records that a bucket usually has at most, with those of the overlay.
const BUCKET_RECORDS: usize = 48;

/// A bucket, and the sorted records in it whose keys a call needs. Their values do not matter here.
pub(super) type Group<'a> = (Location, &'a [RecordRef<'a>]);

pub(super) fn get_prefix((key, _): &RecordRef<'_>) -> u64 {
    key.get_prefix()
}

/// Stubs that are being replaced by the records under them.
struct Expansion<'a> {
    /// One subtree for each replaced stub.
    batch: SparseBatch<'a>,
    /// The records of the buckets.
    records: Vec<RecordRef<'a>>,
    /// For each new stub, its depth and its part of `records`.
    runs: Vec<(u32, std::ops::Range<usize>)>,
}

impl Expansion<'_> {
    /// Appends the subtree at `range`, whose records are at `indexes`, with every key of `keys` known.
    fn expand_range(
        &mut self,
        range: PrefixRange,
        indexes: std::ops::Range<usize>,
        keys: &[RecordRef<'_>],
    ) {
        let records = &self.records[indexes.clone()];
        if keys.is_empty() && !records.is_empty() {
            self.batch.stubs.push(Stub::new(range, Hash::ZERO));
            return self.runs.push((range.depth, indexes));
        }
        if records.len() <= 1 || range.depth >= MAX_RUN_DEPTH {
            return self.batch.records.extend_from_slice(records);
        }
        let middle = indexes.start + range.divide_items(records, get_prefix)[0].len();
        let ([lower, upper], keys) = (range.to_halves(), range.divide_items(keys, get_prefix));
        self.expand_range(lower, indexes.start..middle, keys[0]);
        self.expand_range(upper, middle..indexes.end, keys[1]);
    }
}

/// Consecutive open buckets that are not cached yet.
struct ExpandedBuckets {
    stubs: Vec<Stub>,
    packed_records: Vec<u8>,
    /// The end of each bucket in `stubs` and in `packed_records`.
    ends: Vec<(usize, usize)>,
}

impl ExpandedBuckets {
    fn list_buckets(&self) -> impl Iterator<Item = OpenBucket<'_>> {
        let starts = [(0, 0)].into_iter().chain(self.ends.iter().copied());
        starts.zip(&self.ends).map(|(start, end)| OpenBucket {
            stubs: &self.stubs[start.0..end.0],
            packed_records: &self.packed_records[start.1..end.1],
        })
    }
}

impl PagedTable {
    /// Returns the bucket at `location` as the cache has it, or else as the one stub in `closed`.
    #[inline]
    pub(super) fn view_bucket<'a>(
        &'a self,
        location: Location,
        closed: &'a mut Option<Stub>,
    ) -> OpenBucket<'a> {
        self.cache
            .get_bucket(self.get_bucket(location).slot)
            .unwrap_or_else(|| {
                let hash = *self.get_tree(location).get_hash(location.node);
                *closed = (hash != Hash::ZERO).then(|| Stub::new(location.range, hash));
                OpenBucket {
                    stubs: closed.as_slice(),
                    packed_records: &[],
                }
            })
    }

    /// Starts to load what [`Self::view_bucket`] reads for a burst of `groups`.
    pub(super) fn prefetch_buckets(&self, groups: &[Group<'_>]) {
        for &(location, _) in groups {
            match self.get_bucket(location).slot {
                NO_SLOT => self.get_tree(location).prefetch_hash(location.node),
                slot => self.cache.prefetch_slot(slot),
            }
        }
        for &(location, _) in groups {
            self.cache.prefetch_bytes(self.get_bucket(location).slot);
        }
    }

    /// Loads the overlay's entries of a burst of `groups`, so that their cache misses overlap.
    pub(super) fn prefetch_chains(&self, groups: &[Group<'_>]) {
        let mut chains = [Chain::EMPTY; BURST_SIZE];
        for (chain, &(location, _)) in chains.iter_mut().zip(groups) {
            *chain = self.get_bucket(location).chain;
        }
        let get_overlay = |location: Location| &self.segments[location.segment as usize].overlay;
        loop {
            let mut has_entry = false;
            for (&chain, &(location, _)) in chains.iter().zip(groups) {
                has_entry |= get_overlay(location).prefetch_entry(chain);
            }
            if !has_entry {
                return;
            }
            for (chain, &(location, _)) in chains.iter_mut().zip(groups) {
                *chain = get_overlay(location).skip_entry(*chain);
            }
        }
    }

    fn request_bucket(&self, location: Location, reads: &mut BucketReads) {
        let segment = &self.segments[location.segment as usize];
        reads.request_bucket(segment, self.get_bucket(location));
    }

    /// Returns the `groups` that have a key under a stub, once their buckets are read.
    fn select_closed_groups<'a>(
        &self,
        groups: &[Group<'a>],
        reads: &mut BucketReads,
    ) -> Result<Vec<Group<'a>>, Stall> {
        let mut closed_groups = Vec::new();
        for burst in groups.chunks(BURST_SIZE) {
            self.prefetch_buckets(burst);
            for &(location, keys) in burst {
                let has_key = |stub: &Stub| !stub.range().select_items(keys, get_prefix).is_empty();
                if self
                    .view_bucket(location, &mut None)
                    .stubs
                    .iter()
                    .any(has_key)
                {
                    if closed_groups.is_empty() {
                        closed_groups.reserve(groups.len());
                    }
                    // A request counts a reference to the file.
                    prefetch_line(
                        Arc::as_ptr(&self.segments[location.segment as usize].file).cast::<u8>(),
                    );
                    closed_groups.push((location, keys));
                }
            }
        }
        reads.reserve_requests(closed_groups.len());
        for &(location, _) in &closed_groups {
            self.request_bucket(location, reads);
        }
        reads.check_completed()?;
        Ok(closed_groups)
    }

    /// Returns the buckets of the keys of sorted `records`, if no key is under a stub. It returns
    /// `None` if [`Self::open_keys`] can change that without a further read.
    pub(crate) fn find_open_keys<'a>(
        &self,
        records: &'a [RecordRef<'a>],
        reads: &mut BucketReads,
    ) -> Result<Option<OpenKeys<'a>>, Stall> {
        let groups = self.group_by_bucket(records, get_prefix);
        let is_open = self.select_closed_groups(&groups, reads)?.is_empty();
        Ok(is_open.then_some(OpenKeys {
            groups,
            read_groups: Vec::new(),
        }))
    }

    /// Caches the keys of sorted `records`, and returns their buckets. It evicts nothing.
    pub(crate) fn open_keys<'a>(
        &mut self,
        records: &'a [RecordRef<'a>],
        reads: &mut BucketReads,
    ) -> Result<OpenKeys<'a>, Stall> {
        let groups = self.group_by_bucket(records, get_prefix);
        let read_groups = self.select_closed_groups(&groups, reads)?;
        for batch in read_groups.chunks(HASHED_BUCKET_COUNT) {
            let buckets = self.expand_stubs(batch, reads)?;
            for (&(location, _), bucket) in batch.iter().zip(buckets.list_buckets()) {
                self.cache_bucket(location, bucket);
            }
        }
        Ok(OpenKeys {
            groups,
            read_groups,
        })
    }

    pub(super) fn cache_bucket(&mut self, location: Location, bucket: OpenBucket<'_>) {
        let slot = self.get_bucket(location).slot;
        self.get_bucket_mut(location).slot =
            self.cache.store_bucket(slot, location.range.first, bucket);
    }

    /// Returns the buckets of `groups` with the stubs above their keys expanded and verified.
    fn expand_stubs(
        &self,
        groups: &[Group<'_>],
        reads: &BucketReads,
    ) -> Result<ExpandedBuckets, StoreError> {
        self.prefetch_chains(groups);
        let mut expansion = Expansion {
            batch: SparseBatch::with_capacity(groups.len()),
            records: Vec::with_capacity(BUCKET_RECORDS * groups.len()),
            runs: Vec::with_capacity(STUBS_PER_BUCKET * groups.len()),
        };
        let mut scratch = Vec::with_capacity(BUCKET_RECORDS);
        for &(location, keys) in groups {
            let start = expansion.records.len();
            self.collect_bucket(location, reads, &mut scratch, &mut expansion.records)?;
            for stub in self.view_bucket(location, &mut None).stubs {
                let (range, records) = (stub.range(), &expansion.records[start..]);
                let keys = range.select_items(keys, get_prefix);
                if !keys.is_empty() {
                    let first =
                        start + records.partition_point(|record| get_prefix(record) < range.first);
                    let end = first + range.select_items(records, get_prefix).len();
                    expansion.expand_range(range, first..end, keys);
                    expansion.batch.end_subtree(range);
                }
            }
        }
        let Expansion {
            mut batch,
            records,
            runs,
        } = expansion;
        for (stub, hash) in batch
            .stubs
            .iter_mut()
            .zip(hash_borrowed_subtrees(&records, runs))
        {
            stub.hash = hash;
        }
        let mut subtrees = batch.subtrees.iter().zip(batch.hash_subtrees()).peekable();
        let mut stubs = Vec::with_capacity(batch.stubs.len());
        let record_bytes = batch.records.iter().copied().map(count_packed_bytes).sum();
        let mut packed_records = Vec::with_capacity(record_bytes);
        let mut ends = Vec::with_capacity(groups.len());
        for &(location, _) in groups {
            let mut closed = None;
            let bucket = self.view_bucket(location, &mut closed);
            scratch.clear();
            for stub in bucket.stubs {
                let Some((span, hash)) = subtrees.next_if(|(span, _)| span.range == stub.range())
                else {
                    stubs.push(*stub);
                    continue;
                };
                if hash != stub.hash {
                    return Err(self.report_mismatch(location));
                }
                stubs.extend_from_slice(&batch.stubs[span.stubs.clone()]);
                scratch.extend_from_slice(&batch.records[span.records.clone()]);
            }
            merge_changes(bucket.list_records(), scratch.iter().copied(), |record| {
                append_record(&mut packed_records, record)
            });
            ends.push((stubs.len(), packed_records.len()));
        }
        Ok(ExpandedBuckets {
            stubs,
            packed_records,
            ends,
        })
    }

    fn report_mismatch(&self, location: Location) -> StoreError {
        let reason = format_args!("bucket {} does not match its hash", location.range);
        self.get_tree(location).range().report_unreadable(reason)
    }

    /// Appends the unverified records of the bucket at `location`, which was read.
    fn collect_bucket<'a>(
        &'a self,
        location: Location,
        reads: &'a BucketReads,
        scratch: &mut Vec<RecordRef<'a>>,
        records: &mut Vec<RecordRef<'a>>,
    ) -> Result<(), StoreError> {
        let (segment, bucket) = (
            &self.segments[location.segment as usize],
            self.get_bucket(location),
        );
        let segment_range = segment.header.range();
        scratch.clear();
        unpack_records_into(segment_range, reads.get_bytes(segment, bucket)?, scratch).map_err(
            |error| {
                segment_range.report_unreadable(format_args!("bucket {}: {error}", location.range))
            },
        )?;
        let stored = location
            .range
            .select_items(scratch, get_prefix)
            .iter()
            .copied();
        merge_changes(stored, segment.overlay.list_chain(bucket.chain), |record| {
            records.push(record)
        });
        Ok(())
    }

    /// Returns the unverified records of the buckets at `locations`, each as one subtree.
    pub(super) fn load_unverified_buckets<'a>(
        &'a self,
        locations: &[Location],
        reads: &'a mut BucketReads,
    ) -> Result<SparseBatch<'a>, Stall> {
        locations
            .iter()
            .for_each(|&location| self.request_bucket(location, reads));
        reads.check_completed()?;
        let (mut batch, mut scratch) = (SparseBatch::default(), Vec::new());
        for &location in locations {
            self.collect_bucket(location, reads, &mut scratch, &mut batch.records)?;
            batch.end_subtree(location.range);
        }
        Ok(batch)
    }

    /// Returns the records of the buckets at `locations`, each as one subtree. It caches nothing.
    pub(super) fn load_buckets<'a>(
        &'a self,
        locations: &[Location],
        reads: &'a mut BucketReads,
    ) -> Result<SparseBatch<'a>, Stall> {
        let batch = self.load_unverified_buckets(locations, reads)?;
        for (&location, hash) in locations.iter().zip(batch.hash_subtrees()) {
            if hash != *self.get_tree(location).get_hash(location.node) {
                return Err(self.report_mismatch(location).into());
            }
        }
        Ok(batch)
    }

    /// Returns the records of the buckets that overlap the sorted, disjoint `ranges`.
    pub(crate) fn load_ranges<'a>(
        &'a self,
        ranges: &[PrefixRange],
        reads: &'a mut BucketReads,
    ) -> Result<Vec<RecordRef<'a>>, Stall> {
        Ok(self
            .load_buckets(&self.list_buckets(ranges), reads)?
            .records)
    }

    /// Calls `visit` with each of `keys` and its value, which is empty if it is absent.
    pub(crate) fn visit_values<'a>(
        &'a self,
        keys: &OpenKeys<'_>,
        mut visit: impl FnMut(&Key, &'a [u8]),
    ) {
        for &(location, keys) in &keys.groups {
            let bucket = self.cache.get_bucket(self.get_bucket(location).slot);
            let mut records = bucket.unwrap_or_default().list_records().peekable();
            for &(key, _) in keys {
                while records
                    .next_if(|(other, _)| compare_keys(other, key).is_lt())
                    .is_some()
                {}
                let record = records.peek().filter(|(other, _)| *other == key);
                visit(key, record.map_or(&[], |(_, value)| value));
            }
        }
    }

    /// Records that the block at `height` needs the buckets of `keys`.
    pub(crate) fn mark_buckets(
        &self,
        keys: &OpenKeys<'_>,
        height: u64,
        pinned_height: Option<u64>,
    ) {
        for &(location, _) in &keys.groups {
            (self.cache).mark_slot(self.get_bucket(location).slot, height, pinned_height);
        }
    }

    /// Evicts buckets until the cache takes at most `limit_bytes`, or has only those of
    /// `pinned_height`.
    pub(crate) fn trim_cache(&mut self, limit_bytes: usize, pinned_height: Option<u64>) {
        let prefixes = self.cache.evict_buckets(limit_bytes, pinned_height);
        for prefixes in prefixes.chunks(BURST_SIZE) {
            for location in self.locate_buckets(prefixes, |&prefix| prefix) {
                self.get_bucket_mut(location).slot = NO_SLOT;
            }
        }
    }
}

/// Keys that are under no stub, for as long as the table's lock is held and nothing is evicted.
pub(crate) struct OpenKeys<'a> {
    pub(super) groups: Vec<Group<'a>>,
    /// Those of `groups` whose bucket this call has read from its file.
    pub(super) read_groups: Vec<Group<'a>>,
}
