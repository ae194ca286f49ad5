//! The contents of a stripe's buckets: a run of records or, if overfull, a binary tree of runs.
//!
//! Hashed keys fill the buckets evenly, so branches are rare. They exist for keys that were chosen
//! to share a prefix, whose cost they keep logarithmic. See `journal/trie-ground-keys.md`.

use std::ops::Range;

use kiroa_types::Key;

use crate::{
    arena::{Arena, Run},
    bucket::{BucketEntry, MAX_DIVIDED_COUNT},
    buffer::{Buffer, Growth, prefetch_line},
    changes::{Change, Delta},
    layout::extract_bits,
    record::{Record, RecordRef, ValuePool, compare_keys},
    shape::PrefixRange,
};

/// A run at this depth is never divided. Filling such runs takes about 2^60 hashes a record.
pub(crate) const MAX_RUN_DEPTH: u32 = 60;

/// The array that holds the records of a new subtree.
#[derive(Clone, Copy)]
enum Source {
    /// The records stay where they are.
    Arena,
    Scratch,
}

/// The runs, branches and long values of one stripe. A branch has at least two records.
///
/// A method that takes `dirty_prefixes` appends one for each child of each branch that it creates.
#[derive(Debug)]
pub(crate) struct Buckets {
    arena: Arena,
    /// The children of each branch.
    branches: Buffer<[BucketEntry; 2]>,
    free_branches: Vec<u32>,
    pool: ValuePool,
    records_per_bucket: usize,
    scratch: Vec<Record>,
}

/// Returns the size from which a bucket of a table becomes a branch. Few reach it by chance.
pub(crate) fn get_max_bucket_size(records_per_bucket: usize) -> usize {
    MAX_DIVIDED_COUNT.max(4 * records_per_bucket)
}

impl Buckets {
    /// Takes sorted `records`, to be divided by [`Self::adopt_bucket`].
    pub(crate) fn new(records: Buffer<Record>, pool: ValuePool, records_per_bucket: usize) -> Self {
        Self {
            arena: Arena::new(records),
            branches: Buffer::new(),
            free_branches: Vec::new(),
            pool,
            records_per_bucket,
            scratch: Vec::new(),
        }
    }

    /// Returns the array that every run indexes.
    #[inline(always)]
    pub(crate) fn get_all_records(&self) -> &[Record] {
        self.arena.get_all_records()
    }

    #[inline(always)]
    pub(crate) fn get_records_mut(&mut self, indexes: Range<usize>) -> &mut [Record] {
        self.arena.get_records_mut(indexes)
    }

    #[inline(always)]
    pub(crate) fn pool(&self) -> &ValuePool {
        &self.pool
    }

    pub(crate) fn count_bytes(&self) -> usize {
        size_of_val(self.get_all_records())
            + size_of_val(&self.branches[..])
            + self.pool.count_bytes()
    }

    /// Returns a bound on the indexes of the branches.
    pub(crate) fn count_branches(&self) -> usize {
        self.branches.len()
    }

    #[inline(always)]
    pub(crate) fn get_children(&self, branch: usize) -> &[BucketEntry; 2] {
        &self.branches[branch]
    }

    #[inline(always)]
    pub(crate) fn prefetch_children(&self, branch: usize) {
        prefetch_line(self.branches.as_ptr().wrapping_add(branch));
    }

    pub(crate) fn list_growths(&self) -> [Option<Growth>; 2] {
        [
            self.arena.get_all_records().predict_growth(),
            self.branches.predict_growth(),
        ]
    }

    /// Replaces the value of the record at `index`.
    #[inline(always)]
    pub(crate) fn replace_value(&mut self, index: usize, value: &[u8]) {
        let slot = &mut self.arena.get_records_mut(index..index + 1)[0].slot;
        self.pool.release_value(*slot);
        *slot = self.pool.store_value(value);
    }

    /// Appends, in key order, the records in `range` of `entry`, which covers `entry_range`. It
    /// stops when `records` has `max_length` entries.
    #[inline]
    pub(crate) fn collect_records<'a>(
        &'a self,
        (entry, entry_range): (BucketEntry, PrefixRange),
        range: PrefixRange,
        max_length: usize,
        records: &mut Vec<RecordRef<'a>>,
    ) {
        let Some(branch) = entry.get_branch() else {
            let mut run = &self.get_all_records()[entry.to_range()];
            if entry_range.depth < range.depth {
                run = range.select_items(run, Record::get_prefix);
            }
            let run = run.iter().take(max_length.saturating_sub(records.len()));
            return records.extend(run.map(|record| self.pool.borrow_record(record)));
        };
        for (child, half) in self.branches[branch]
            .into_iter()
            .zip(entry_range.to_halves())
        {
            if records.len() < max_length
                && half.first <= range.last()
                && range.first <= half.last()
            {
                self.collect_records((child, half), range, max_length, records);
            }
        }
    }

    /// Counts the records of `entry`, which covers `range`, from `first_prefix` on and below `key`.
    pub(crate) fn count_records_below(
        &self,
        (entry, range): (BucketEntry, PrefixRange),
        first_prefix: u64,
        key: &Key,
    ) -> usize {
        if range.last() < first_prefix || range.first > key.get_prefix() {
            return 0;
        }
        if range.first >= first_prefix && range.last() < key.get_prefix() {
            return entry.count_records();
        }
        let Some(branch) = entry.get_branch() else {
            let run = &self.get_all_records()[entry.to_range()];
            return run.partition_point(|record| compare_keys(&record.key, key).is_lt())
                - run.partition_point(|record| record.get_prefix() < first_prefix);
        };
        let children = self.branches[branch].into_iter().zip(range.to_halves());
        (children.map(|child| self.count_records_below(child, first_prefix, key))).sum()
    }

    /// Turns the initial records at `indexes`, which are those in `range`, into a bucket.
    pub(crate) fn adopt_bucket(
        &mut self,
        indexes: Range<usize>,
        range: PrefixRange,
        dirty_prefixes: &mut Vec<u64>,
    ) -> BucketEntry {
        let max_size = get_max_bucket_size(self.records_per_bucket);
        self.build_subtree(Source::Arena, indexes, range, max_size, dirty_prefixes)
    }

    /// Applies those leading `changes` of `delta` that share a run with the first one, and removes
    /// them. The run is under the bucket `entry`, which covers `bucket_range`. Returns the new entry.
    pub(crate) fn update_run(
        &mut self,
        (mut entry, bucket_range): (BucketEntry, PrefixRange),
        delta: Delta<'_>,
        changes: &mut &[&Change],
        dirty_prefixes: &mut Vec<u64>,
    ) -> BucketEntry {
        let (prefix, mut depth) = (changes[0].get_prefix(), bucket_range.depth);
        let mut ancestors = [0; MAX_RUN_DEPTH as usize];
        while let Some(branch) = entry.get_branch() {
            ancestors[depth as usize] = branch as u32;
            entry = self.branches[branch][extract_bits(prefix, depth, 1)];
            depth += 1;
        }
        let range = PrefixRange::from_prefix(prefix, depth);
        let run_changes = changes
            .iter()
            .take_while(|change| range.contains(change.get_prefix()));
        let (run_changes, rest) = changes.split_at(run_changes.count());
        *changes = rest;
        self.merge_changes(entry.to_run(), delta, run_changes);
        let max_size = match depth == bucket_range.depth {
            true => get_max_bucket_size(self.records_per_bucket),
            false => self.get_max_run_size(),
        };
        entry = self.store_scratch(range, max_size, dirty_prefixes);
        for depth in (bucket_range.depth..depth).rev() {
            let branch = ancestors[depth as usize] as usize;
            let (children, side) = (&mut self.branches[branch], extract_bits(prefix, depth, 1));
            let record_count = entry.count_records() + children[1 - side].count_records();
            children[side] = entry;
            entry = BucketEntry::from_branch(branch, record_count);
            if record_count <= self.records_per_bucket {
                // A branch has more records than that, so both children are runs.
                let children = *children;
                self.free_branches.push(branch as u32);
                entry = self.merge_buckets(
                    children,
                    PrefixRange::from_prefix(prefix, depth),
                    dirty_prefixes,
                );
            }
        }
        entry
    }

    /// Divides the bucket `entry`, which covers `range`, in two.
    pub(crate) fn split_bucket(
        &mut self,
        entry: BucketEntry,
        range: PrefixRange,
    ) -> [BucketEntry; 2] {
        if let Some(branch) = entry.get_branch() {
            self.free_branches.push(branch as u32);
            return self.branches[branch];
        }
        self.take_runs(&[entry]);
        let [lower, upper] = range.divide_items(&self.scratch, Record::get_prefix);
        [lower, upper].map(|records| {
            let run = self.arena.store_run(records);
            BucketEntry::new(run, records, range.depth + 1)
        })
    }

    /// Joins the buckets that cover the halves of `range`.
    pub(crate) fn merge_buckets(
        &mut self,
        children: [BucketEntry; 2],
        range: PrefixRange,
        dirty_prefixes: &mut Vec<u64>,
    ) -> BucketEntry {
        if children.iter().any(|child| child.get_branch().is_some()) {
            return self.create_branch(children, range, dirty_prefixes);
        }
        self.take_runs(&children);
        self.store_scratch(
            range,
            get_max_bucket_size(self.records_per_bucket),
            dirty_prefixes,
        )
    }

    /// Returns the size from which a run under a branch is divided. Runs then have about the size
    /// of the table's buckets.
    fn get_max_run_size(&self) -> usize {
        2 * self.records_per_bucket
    }

    /// Moves the records of `run` to `scratch`, with `changes` applied.
    fn merge_changes(&mut self, run: Run, delta: Delta<'_>, changes: &[&Change]) {
        let mut rest = self.arena.get_records(run);
        self.scratch.clear();
        for change in changes {
            let lower_count =
                rest.partition_point(|record| compare_keys(&record.key, &change.key).is_lt());
            self.scratch.extend_from_slice(&rest[..lower_count]);
            rest = &rest[lower_count..];
            if let Some(record) = rest.first().filter(|record| record.key == change.key) {
                self.pool.release_value(record.slot);
                rest = &rest[1..];
            }
            let slot = self.pool.store_value(delta.get_value(change));
            if !slot.is_absent() {
                self.scratch.push(Record {
                    key: change.key,
                    slot,
                });
            }
        }
        self.scratch.extend_from_slice(rest);
        self.arena.free_run(run);
    }

    /// Moves the records of `entries`, which are runs, to `scratch`.
    fn take_runs(&mut self, entries: &[BucketEntry]) {
        self.scratch.clear();
        for run in entries.iter().map(|entry| entry.to_run()) {
            self.scratch.extend_from_slice(self.arena.get_records(run));
            self.arena.free_run(run);
        }
    }

    fn store_scratch(
        &mut self,
        range: PrefixRange,
        max_size: usize,
        dirty_prefixes: &mut Vec<u64>,
    ) -> BucketEntry {
        let indexes = 0..self.scratch.len();
        self.build_subtree(Source::Scratch, indexes, range, max_size, dirty_prefixes)
    }

    /// Stores the records at `indexes` of `source` as a run or, above `max_size`, as a branch.
    fn build_subtree(
        &mut self,
        source: Source,
        indexes: Range<usize>,
        range: PrefixRange,
        max_size: usize,
        dirty_prefixes: &mut Vec<u64>,
    ) -> BucketEntry {
        if indexes.len() <= max_size || range.depth >= MAX_RUN_DEPTH {
            let run = match source {
                Source::Arena => self.arena.adopt_run(indexes.start, indexes.len()),
                Source::Scratch => self.arena.store_run(&self.scratch[indexes]),
            };
            return BucketEntry::new(run, self.arena.get_records(run), range.depth);
        }
        let records = match source {
            Source::Arena => &self.get_all_records()[indexes.clone()],
            Source::Scratch => &self.scratch[indexes.clone()],
        };
        let middle = indexes.start + range.divide_items(records, Record::get_prefix)[0].len();
        let ([lower, upper], max_size) = (range.to_halves(), self.get_max_run_size());
        let children = [(indexes.start..middle, lower), (middle..indexes.end, upper)].map(
            |(indexes, half)| self.build_subtree(source, indexes, half, max_size, dirty_prefixes),
        );
        self.create_branch(children, range, dirty_prefixes)
    }

    fn create_branch(
        &mut self,
        children: [BucketEntry; 2],
        range: PrefixRange,
        dirty_prefixes: &mut Vec<u64>,
    ) -> BucketEntry {
        let branch =
            (self.free_branches.pop()).map_or(self.branches.len(), |branch| branch as usize);
        self.branches.grow(branch + 1);
        self.branches[branch] = children;
        dirty_prefixes.extend(range.to_halves().map(|half| half.first));
        BucketEntry::from_branch(
            branch,
            children[0].count_records() + children[1].count_records(),
        )
    }
}
