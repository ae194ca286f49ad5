//! Subtrees of which only some records are known, with a hash in place of the others.

use std::ops::Range;

use kiroa_types::Hash;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, little_endian::U64};

use crate::{
    pair_tree::PairTree, record::RecordRef, shape::PrefixRange,
    subtree_hasher::hash_borrowed_subtrees,
};

/// The stubs that an open bucket with one requested record usually has at most.
pub(super) const STUBS_PER_BUCKET: usize = 7;

/// The hash of the records in a range. The log stores it in this form.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Stub {
    first: U64,
    depth: u8,
    pub(super) hash: Hash,
}

impl Stub {
    #[inline(always)]
    pub(crate) fn new(range: PrefixRange, hash: Hash) -> Self {
        Self {
            first: range.first.into(),
            depth: range.depth as u8,
            hash,
        }
    }

    #[inline(always)]
    pub(super) fn range(&self) -> PrefixRange {
        PrefixRange {
            first: self.first.get(),
            depth: self.depth.into(),
        }
    }
}

/// The part of a [`SparseBatch`] under one node.
#[derive(Clone, Debug)]
pub(super) struct Span {
    pub(super) range: PrefixRange,
    pub(super) records: Range<usize>,
    pub(super) stubs: Range<usize>,
}

/// Sparse subtrees that are hashed together. Within one, records and stubs are each sorted, no
/// record is under a stub, and a key that is under no stub and has no record is absent.
#[derive(Default)]
pub(super) struct SparseBatch<'a> {
    pub(super) records: Vec<RecordRef<'a>>,
    pub(super) stubs: Vec<Stub>,
    pub(super) subtrees: Vec<Span>,
}

impl SparseBatch<'_> {
    /// Makes room for `bucket_count` usual open buckets.
    pub(super) fn with_capacity(bucket_count: usize) -> Self {
        Self {
            records: Vec::with_capacity(2 * bucket_count),
            stubs: Vec::with_capacity(STUBS_PER_BUCKET * bucket_count),
            subtrees: Vec::with_capacity(bucket_count),
        }
    }

    /// Makes the records and stubs that were appended since the last call the subtree at `range`.
    #[inline]
    pub(super) fn end_subtree(&mut self, range: PrefixRange) {
        let last = self.subtrees.last();
        let (first_record, first_stub) =
            last.map_or((0, 0), |span| (span.records.end, span.stubs.end));
        self.subtrees.push(Span {
            range,
            records: first_record..self.records.len(),
            stubs: first_stub..self.stubs.len(),
        });
    }

    /// Returns the root of each subtree.
    pub(super) fn hash_subtrees(&self) -> Vec<Hash> {
        let mut tree = PairTree::new(self.subtrees.len());
        tree.reserve_branches(self.stubs.len() + self.subtrees.len());
        let [mut level, mut next_level] =
            [(); 2].map(|()| Vec::with_capacity(3 * self.subtrees.len()));
        level.extend(self.subtrees.iter().cloned().zip(0..));
        let mut stub_targets = vec![0; self.stubs.len()];
        let run_count = self.records.len().min(2 * self.subtrees.len());
        let (mut runs, mut run_targets) =
            (Vec::with_capacity(run_count), Vec::with_capacity(run_count));
        while !level.is_empty() {
            for (span, target) in level.drain(..) {
                match &self.stubs[span.stubs.clone()] {
                    [] if span.records.is_empty() => (),
                    [] => {
                        runs.push((span.range.depth, span.records));
                        run_targets.push(target);
                    }
                    [stub] if stub.range() == span.range => stub_targets[span.stubs.start] = target,
                    _ => next_level.extend(
                        self.divide_span(&span)
                            .into_iter()
                            .zip(tree.add_branch(target)),
                    ),
                }
            }
            tree.end_level();
            std::mem::swap(&mut level, &mut next_level);
        }
        tree.allocate_nodes();
        let stub_hashes = self.stubs.iter().map(|stub| stub.hash);
        let run_hashes = hash_borrowed_subtrees(&self.records, runs);
        for (target, hash) in (stub_targets.into_iter().zip(stub_hashes))
            .chain(run_targets.into_iter().zip(run_hashes))
        {
            tree.as_nodes_mut()[target as usize] = hash;
        }
        tree.hash_branches();
        tree.as_nodes_mut()[..self.subtrees.len()].to_vec()
    }

    #[inline]
    fn divide_span(&self, span: &Span) -> [Span; 2] {
        let [lower, upper] = span.range.to_halves();
        let record_end = span.records.start
            + self.records[span.records.clone()]
                .partition_point(|(key, _)| key.get_prefix() < upper.first);
        let stub_end = span.stubs.start
            + self.stubs[span.stubs.clone()].partition_point(|stub| stub.first.get() < upper.first);
        [
            Span {
                range: lower,
                records: span.records.start..record_end,
                stubs: span.stubs.start..stub_end,
            },
            Span {
                range: upper,
                records: record_end..span.records.end,
                stubs: stub_end..span.stubs.end,
            },
        ]
    }
}
