//! Hashes many small subtrees together, level by level, so that every SIMD lane has work.

use std::{cell::RefCell, ops::Range};

use kiroa_types::{
    Hash, HashInput, PairBatch, RecordBatch, hash_many, hash_pair_batch, hash_pairs,
    hash_record_batch,
};

use crate::{
    node::{LEAF_BIT, get_bit, tag_digest},
    record::{Record, RecordRef, ValuePool},
};

/// Number of records whose next key bit one integer operation tests.
const WINDOW_RECORDS: usize = 8;

/// The records under one node.
#[derive(Clone, Copy, Debug, Default)]
struct Span {
    /// Index of the first record in `SubtreeHasher::record_indexes`.
    start: u32,
    count: u32,
    /// The depth of the subtree's root.
    root_depth: u32,
    /// Index in `SubtreeHasher::nodes` that receives the node.
    target: u32,
}

/// Reusable buffers.
#[derive(Debug, Default)]
pub(crate) struct SubtreeHasher {
    subtrees: Vec<Span>,
    /// For each record of the subtrees, its index in the caller's array.
    record_indexes: Vec<u32>,
    /// For each record, the 16 key bits below its subtree's root, as far as they are in the first 64.
    paths: Vec<u16>,
    /// For each record, the index in `nodes` that receives its leaf.
    leaf_targets: Vec<u32>,
    /// The internal nodes, in breadth-first order.
    branches: Vec<Span>,
    /// The boundaries of the levels in `branches`.
    level_ends: Vec<usize>,
    /// The roots, followed by the two children of each branch.
    nodes: Vec<Hash>,
}

struct LeafBatch<'a> {
    records: &'a [Record],
    record_indexes: &'a [u32],
    targets: &'a [u32],
    nodes: &'a mut [Hash],
}

impl RecordBatch for LeafBatch<'_> {
    const SET_BITS: u8 = LEAF_BIT;

    #[inline(always)]
    fn count_records(&self) -> usize {
        self.record_indexes.len()
    }

    #[inline(always)]
    fn get_record(&self, index: usize) -> (&Hash, [u8; 8], u8) {
        let record = &self.records[self.record_indexes[index] as usize];
        let (value, length) = record.slot.get_inline_value();
        (&record.key, value, length)
    }

    #[inline(always)]
    fn store_digest(&mut self, index: usize, digest: Hash) {
        self.nodes[self.targets[index] as usize] = digest;
    }
}

/// One level of branches. Their targets are in `upper_nodes`.
struct BranchBatch<'a> {
    branches: &'a [Span],
    children: &'a [[Hash; 2]],
    upper_nodes: &'a mut [Hash],
}

impl PairBatch for BranchBatch<'_> {
    const CLEARED_BITS: u8 = LEAF_BIT;

    #[inline(always)]
    fn count_pairs(&self) -> usize {
        self.branches.len()
    }

    #[inline(always)]
    fn get_pair(&self, index: usize) -> &[Hash; 2] {
        &self.children[index]
    }

    #[inline(always)]
    fn store_digest(&mut self, index: usize, digest: Hash) {
        self.upper_nodes[self.branches[index].target as usize] = digest;
    }
}

/// Like [`SubtreeHasher::hash_subtrees`], for records that are not in one array.
pub(crate) fn hash_borrowed_subtrees(
    records: &[RecordRef<'_>],
    subtrees: Vec<(u32, Range<usize>)>,
) -> Vec<Hash> {
    let mut pool = ValuePool::default();
    let copy_record = |&(&key, value): &RecordRef<'_>| Record {
        key,
        slot: pool.store_value(value),
    };
    let records: Vec<_> = records.iter().map(copy_record).collect();
    SubtreeHasher::with_thread_local(|hasher| {
        hasher
            .hash_subtrees(&records, &pool, subtrees.into_iter())
            .to_vec()
    })
}

impl SubtreeHasher {
    /// Calls `visit`, which must not call this function, with the thread's buffers.
    pub(crate) fn with_thread_local<R>(visit: impl FnOnce(&mut Self) -> R) -> R {
        thread_local! {
            static HASHER: RefCell<SubtreeHasher> = RefCell::default();
        }
        HASHER.with_borrow_mut(visit)
    }

    /// Returns the root of each of `subtrees`: a depth, and a range of sorted, distinct `records`.
    pub(crate) fn hash_subtrees(
        &mut self,
        records: &[Record],
        pool: &ValuePool,
        subtrees: impl Iterator<Item = (u32, Range<usize>)>,
    ) -> &[Hash] {
        let has_pooled_values = self.collect_subtrees(records, subtrees);
        self.list_branches(records);
        let root_count = self.subtrees.len();
        let branch_count = self.level_ends.last().copied().unwrap_or(0);
        self.nodes.clear();
        self.nodes.resize(root_count + 2 * branch_count, Hash::ZERO);
        hash_record_batch(LeafBatch {
            records,
            record_indexes: &self.record_indexes,
            targets: &self.leaf_targets,
            nodes: &mut self.nodes,
        });
        if has_pooled_values {
            self.rehash_pooled_leaves(records, pool);
        }
        for level in self.level_ends.windows(2).rev() {
            let (upper_nodes, children) = self.nodes.split_at_mut(root_count + 2 * level[0]);
            hash_pair_batch(BranchBatch {
                branches: &self.branches[level[0]..level[1]],
                children: children.as_chunks().0,
                upper_nodes,
            });
        }
        &self.nodes[..root_count]
    }

    /// Iterates upwards over the siblings of the path to record `offset` of subtree `subtree_index`
    /// of the last call of [`Self::hash_subtrees`].
    #[inline]
    pub(crate) fn iter_siblings(
        &self,
        subtree_index: usize,
        offset: usize,
    ) -> impl Iterator<Item = &Hash> {
        let root_count = self.subtrees.len();
        let mut node = self.leaf_targets[self.subtrees[subtree_index].start as usize + offset];
        std::iter::from_fn(move || {
            let child_index = (node as usize).checked_sub(root_count)?;
            node = self.branches[child_index / 2].target;
            Some(&self.nodes[root_count + (child_index ^ 1)])
        })
    }

    /// Fills `subtrees`, `record_indexes` and `paths`. Returns whether a value is in the pool.
    fn collect_subtrees(
        &mut self,
        records: &[Record],
        subtrees: impl Iterator<Item = (u32, Range<usize>)>,
    ) -> bool {
        self.subtrees.clear();
        self.record_indexes.clear();
        for (root_depth, range) in subtrees {
            let start = self.record_indexes.len();
            self.subtrees.push(Span {
                start: start as u32,
                count: range.len() as u32,
                root_depth,
                target: self.subtrees.len() as u32,
            });
            // A fixed count that usually suffices avoids a mispredicted loop exit.
            let first_indexes: [u32; 16] = std::array::from_fn(|lane| (range.start + lane) as u32);
            self.record_indexes.extend_from_slice(&first_indexes);
            (self.record_indexes).extend((range.start + 16..range.end).map(|index| index as u32));
            self.record_indexes.truncate(start + range.len());
        }
        // `paths` first holds each subtree's depth at its first record, which keeps the next loop flat.
        self.paths.clear();
        self.paths
            .resize(self.record_indexes.len() + WINDOW_RECORDS, u16::MAX);
        for span in &self.subtrees {
            self.paths[span.start as usize] = span.root_depth as u16;
        }
        let (mut depth, mut has_pooled_values) = (0, false);
        for (path, &index) in self.paths.iter_mut().zip(&self.record_indexes) {
            let record = &records[index as usize];
            depth = std::hint::select_unpredictable(*path == u16::MAX, depth, (*path).into());
            *path = (record.key.get_prefix().unbounded_shl(depth) >> 48) as u16;
            has_pooled_values |= record.slot.is_pooled();
        }
        has_pooled_values
    }

    /// Replaces the leaves of values above 8 bytes, which `LeafBatch` cannot supply.
    #[cold]
    fn rehash_pooled_leaves(&mut self, records: &[Record], pool: &ValuePool) {
        let leaves: Vec<_> = (self.record_indexes.iter().zip(&self.leaf_targets))
            .map(|(&index, &target)| (&records[index as usize], target as usize))
            .filter(|(record, _)| record.slot.is_pooled())
            .collect();
        let values: Vec<_> = (leaves.iter())
            .map(|(record, _)| HashInput::from_parts(&[pool.get_value(&record.slot)]))
            .collect();
        let mut digests = vec![Hash::ZERO; leaves.len()];
        hash_many(&values, &mut digests);
        let pairs: Vec<_> = (leaves.iter().zip(&digests))
            .map(|((record, _), digest)| [record.key, *digest])
            .collect();
        hash_pairs(&pairs, &mut digests);
        for ((_, target), digest) in leaves.into_iter().zip(digests) {
            self.nodes[target] = tag_digest(digest, true);
        }
    }

    /// Fills `branches`, `level_ends` and `leaf_targets`.
    fn list_branches(&mut self, records: &[Record]) {
        let (root_count, record_count) = (self.subtrees.len(), self.record_indexes.len());
        self.leaf_targets.resize(record_count + 1, 0);
        self.level_ends.clear();
        self.level_ends.push(0);
        let mut level_size = 0;
        for level in 0.. {
            let start = self.level_ends[level];
            // Each branch of a level has two records or more; the last entry is a spare.
            let length = start + record_count / 2 + 1;
            if self.branches.len() < length {
                self.branches.resize(length, Span::default());
            }
            let (upper_branches, branches) = self.branches.split_at_mut(start);
            let mut writer = LevelWriter {
                branches,
                branch_count: 0,
                leaf_targets: &mut self.leaf_targets,
            };
            if level == 0 {
                self.subtrees.iter().for_each(|&span| writer.add_span(span));
            }
            let mut target = (root_count + 2 * (start - level_size)) as u32;
            for &parent in &upper_branches[start - level_size..] {
                let left_count = count_left_in_window(&self.paths, parent, level - 1)
                    .unwrap_or_else(|| {
                        count_left_by_search(records, &self.record_indexes, parent, level - 1)
                    });
                writer.add_children(parent, left_count, target);
                target += 2;
            }
            level_size = writer.branch_count;
            if level_size == 0 {
                break;
            }
            self.level_ends.push(start + level_size);
        }
    }
}

/// Collects the branches and leaves of one level.
struct LevelWriter<'a> {
    branches: &'a mut [Span],
    branch_count: usize,
    leaf_targets: &'a mut [u32],
}

impl LevelWriter<'_> {
    /// Records `span` as a branch or a leaf. Its kind is unpredictable, so this does not branch.
    /// A branch's first record gets its real target later, and an empty span uses the spare entry.
    #[inline(always)]
    fn add_span(&mut self, span: Span) {
        self.branches[self.branch_count] = span;
        self.branch_count += usize::from(span.count > 1);
        let spare_index = self.leaf_targets.len() - 1;
        let index =
            std::hint::select_unpredictable(span.count == 0, spare_index, span.start as usize);
        self.leaf_targets[index] = span.target;
    }

    #[inline(always)]
    fn add_children(&mut self, parent: Span, left_count: u32, target: u32) {
        self.add_span(Span {
            count: left_count,
            target,
            ..parent
        });
        self.add_span(Span {
            start: parent.start + left_count,
            count: parent.count - left_count,
            target: target + 1,
            ..parent
        });
    }
}

/// Counts the records of `span`, `level` levels below its root, whose next key bit is 0, if
/// one window of `paths` shows it.
#[inline(always)]
fn count_left_in_window(paths: &[u16], span: Span, level: usize) -> Option<u32> {
    if level >= 16 || span.root_depth as usize + level >= 64 {
        return None;
    }
    let window = paths[span.start as usize..].first_chunk::<WINDOW_RECORDS>()?;
    let bytes: [u8; 16] = zerocopy::transmute!(*window);
    let mask: [u8; 16] = zerocopy::transmute!([0x8000u16 >> level; WINDOW_RECORDS]);
    let zero_count = (u128::from_le_bytes(bytes) & u128::from_le_bytes(mask)).trailing_zeros() / 16;
    let left_count = zero_count.min(span.count);
    (left_count < WINDOW_RECORDS as u32).then_some(left_count)
}

#[cold]
fn count_left_by_search(records: &[Record], indexes: &[u32], span: Span, level: usize) -> u32 {
    let depth = span.root_depth as usize + level;
    indexes[span.start as usize..][..span.count as usize]
        .partition_point(|&index| get_bit(&records[index as usize].key, depth) == 0) as u32
}
