//! Top-down traversal of a stripe's trie, across the table's tree, its branches and its runs.

use kiroa_types::Hash;

use crate::{
    bucket::BucketEntry,
    hash_tree::HashTree,
    record::{Record, ValuePool},
    shape::PrefixRange,
    subtree_hasher::hash_borrowed_subtrees,
    table::Table,
};

/// The records under one node of the trie.
#[derive(Clone, Copy)]
pub(crate) enum Subtree<'a> {
    /// A node of the table's shape that is above the buckets.
    Node(usize),
    Branch(usize),
    /// Sorted records, under which no hash is stored.
    Run(&'a [Record], &'a ValuePool),
}

/// A table with its current hashes.
#[derive(Clone, Copy)]
pub(crate) struct HashedTable<'a> {
    pub(crate) table: &'a Table,
    pub(crate) tree: &'a HashTree,
}

impl<'a> HashedTable<'a> {
    /// Returns the subtree at `node` of the table's shape.
    #[inline]
    pub(crate) fn get_subtree(self, node: usize) -> Subtree<'a> {
        match node < self.table.shape().bucket_count {
            true => Subtree::Node(node),
            false => self.convert_entry(self.table.get_entry(node)),
        }
    }

    #[inline]
    fn convert_entry(self, entry: BucketEntry) -> Subtree<'a> {
        let buckets = self.table.buckets();
        match entry.get_branch() {
            Some(branch) => Subtree::Branch(branch),
            None => Subtree::Run(&buckets.get_all_records()[entry.to_range()], buckets.pool()),
        }
    }

    /// Returns the hash of `range`, which is within the table's.
    pub(crate) fn hash_range(self, range: PrefixRange) -> Hash {
        let (mut subtree, mut hash) = (self.get_subtree(1), self.tree.as_nodes()[1]);
        for depth in self.table.shape().range.depth..range.depth {
            let parent = PrefixRange::from_prefix(range.first, depth);
            let (children, Some(hashes)) = self.divide_subtree(subtree, parent) else {
                let mut records = Vec::new();
                self.table.collect_records(range, usize::MAX, &mut records);
                return hash_borrowed_subtrees(&records, vec![(range.depth, 0..records.len())])[0];
            };
            let side = parent.find_side(range.first);
            (subtree, hash) = (children[side], hashes[side]);
        }
        hash
    }

    /// Starts to load what [`Self::divide_subtree`] reads.
    #[inline]
    pub(crate) fn prefetch_children(self, subtree: Subtree<'a>) {
        match subtree {
            Subtree::Node(node) if 2 * node + 1 >= self.table.shape().bucket_count => {
                self.table.prefetch_entry(2 * node);
                self.table.prefetch_entry(2 * node + 1);
            }
            Subtree::Branch(branch) => self.table.buckets().prefetch_children(branch),
            _ => (),
        }
    }

    /// Returns the children of `subtree`, which covers `range`, and their hashes if those are stored.
    #[inline]
    pub(crate) fn divide_subtree(
        self,
        subtree: Subtree<'a>,
        range: PrefixRange,
    ) -> ([Subtree<'a>; 2], Option<&'a [Hash; 2]>) {
        match subtree {
            Subtree::Node(node) => (
                [2 * node, 2 * node + 1].map(|child| self.get_subtree(child)),
                Some(&self.tree.as_nodes().as_chunks().0[node]),
            ),
            Subtree::Branch(branch) => (
                (self.table.buckets().get_children(branch)).map(|entry| self.convert_entry(entry)),
                Some(self.tree.branches().get_children(branch)),
            ),
            Subtree::Run(records, pool) => {
                let halves = range.divide_items(records, Record::get_prefix);
                (halves.map(|records| Subtree::Run(records, pool)), None)
            }
        }
    }
}
