//! The trie nodes that a dense delta replaced. With them, a proof at an earlier version rehashes
//! only a few of the delta's changes, however many share its key's prefix.

use std::{num::NonZeroU32, ops::Range, sync::Arc};

use kiroa_types::Hash;

use crate::{
    buffer::prefetch_line,
    changes::Change,
    record::{Record, ValuePool},
    shape::PrefixRange,
    subtree::{HashedTable, Subtree},
};

/// Nodes with at most this many changes under them are not kept.
const MAX_SPARSE_CHANGES: usize = 8;
/// An even block rarely has more changes under a version's lowest top node.
const MAX_EVEN_CHANGES: usize = 16;
/// Only a run that cannot be divided is longer, and it is not copied.
const MAX_COPIED_RECORDS: usize = 256;

enum Node {
    Branch {
        hashes: [Hash; 2],
        children: [Option<NonZeroU32>; 2],
        /// The number of the delta's changes under the first child.
        lower_change_count: u32,
    },
    /// Indexes of `TrieCopy::records`.
    Run(Range<usize>),
}

/// Part of one stripe's trie at the delta's base version. It is empty for an even delta.
#[derive(Default)]
pub(crate) struct UndoTree {
    copy: Option<Arc<TrieCopy>>,
    /// Whether the copy was made for this delta, so that its change counts apply.
    has_change_counts: bool,
}

#[derive(Default)]
struct TrieCopy {
    /// The root is first.
    nodes: Vec<Node>,
    records: Vec<Record>,
    pool: ValuePool,
}

/// A node of an [`UndoTree`].
#[derive(Clone, Copy)]
pub(crate) struct UndoNode<'a> {
    tree: &'a TrieCopy,
    node: &'a Node,
    has_change_counts: bool,
}

/// Returns whether more than [`MAX_EVEN_CHANGES`] of sorted `changes` share `depth` bits, or
/// possibly false if fewer than twice as many do.
pub(crate) fn is_dense(changes: &[Change], depth: u32) -> bool {
    let mut windows = changes
        .windows(MAX_EVEN_CHANGES + 1)
        .step_by(MAX_EVEN_CHANGES);
    windows.any(|window| {
        PrefixRange::from_prefix(window[0].get_prefix(), depth)
            .contains(window[MAX_EVEN_CHANGES].get_prefix())
    })
}

impl UndoTree {
    /// Copies the nodes of `base` that have many of `changes` under them.
    pub(crate) fn new(base: HashedTable<'_>, changes: &[Change]) -> Self {
        // Each step of the descent depends on the last, so it must not wait for memory. Another
        // core has usually written the changes, and an even delta has the top nodes copied.
        let nodes = base.tree.as_nodes();
        let top_nodes = &nodes[..nodes.len().min(4 * changes.len() / MAX_SPARSE_CHANGES)];
        (top_nodes.iter().step_by(2)).for_each(|node| prefetch_line(node));
        let prefixes: Vec<_> = changes.iter().map(Change::get_prefix).collect();
        let mut tree = TrieCopy::default();
        tree.copy_subtree(
            base,
            base.get_subtree(1),
            base.table.shape().range,
            &prefixes,
        );
        tree.nodes.shrink_to_fit();
        Self {
            copy: Some(tree.into()),
            has_change_counts: true,
        }
    }

    /// Returns the same nodes for another delta with the same base.
    pub(crate) fn share_with_sibling(&self) -> Self {
        Self {
            copy: self.copy.clone(),
            has_change_counts: false,
        }
    }

    pub(crate) fn get_root(&self) -> Option<UndoNode<'_>> {
        let tree = self.copy.as_deref()?;
        Some(UndoNode {
            tree,
            node: tree.nodes.first()?,
            has_change_counts: self.has_change_counts,
        })
    }
}

impl TrieCopy {
    /// Returns the index of the copy, if there is one that is not the root.
    fn copy_subtree<'a>(
        &mut self,
        base: HashedTable<'a>,
        subtree: Subtree<'a>,
        range: PrefixRange,
        prefixes: &[u64],
    ) -> Option<NonZeroU32> {
        let index = self.nodes.len();
        match subtree {
            _ if prefixes.len() <= MAX_SPARSE_CHANGES => return None,
            Subtree::Run(records, _) if records.len() > MAX_COPIED_RECORDS => return None,
            Subtree::Run(records, pool) => {
                let start = self.records.len();
                self.records.extend(records.iter().map(|record| Record {
                    key: record.key,
                    slot: self.pool.store_value(pool.get_value(&record.slot)),
                }));
                self.nodes.push(Node::Run(start..self.records.len()));
            }
            Subtree::Node(_) | Subtree::Branch(_) => {
                let (subtrees, hashes) = base.divide_subtree(subtree, range);
                let hashes = hashes?;
                // The entry is reserved now, so that the root is first.
                self.nodes.push(Node::Run(0..0));
                let (halves, parts) = (
                    range.to_halves(),
                    range.divide_items(prefixes, |prefix| *prefix),
                );
                let children = [0, 1]
                    .map(|side| self.copy_subtree(base, subtrees[side], halves[side], parts[side]));
                self.nodes[index] = Node::Branch {
                    hashes: *hashes,
                    children,
                    lower_change_count: parts[0].len() as u32,
                };
            }
        }
        NonZeroU32::new(index as u32)
    }
}

impl<'a> UndoNode<'a> {
    /// Returns the hashes of the children, unless the node is a run.
    pub(crate) fn get_hashes(self) -> Option<&'a [Hash; 2]> {
        match self.node {
            Node::Branch { hashes, .. } => Some(hashes),
            Node::Run(_) => None,
        }
    }

    /// Divides `changes`, the delta's under the node, between its children, if it has their counts.
    pub(crate) fn divide_changes(self, changes: &[Change]) -> Option<[&[Change]; 2]> {
        match self.node {
            Node::Branch {
                lower_change_count, ..
            } if self.has_change_counts => {
                Some(changes.split_at(*lower_change_count as usize).into())
            }
            _ => None,
        }
    }

    /// Returns the child on `side`, if it was copied.
    pub(crate) fn get_child(self, side: usize) -> Option<Self> {
        let Node::Branch { children, .. } = self.node else {
            return None;
        };
        let node = &self.tree.nodes[children[side]?.get() as usize];
        Some(Self { node, ..self })
    }

    /// Returns all records under the node, if it is a run.
    pub(crate) fn get_run(self) -> Option<Subtree<'a>> {
        let Node::Run(indexes) = self.node else {
            return None;
        };
        Some(Subtree::Run(
            &self.tree.records[indexes.clone()],
            &self.tree.pool,
        ))
    }
}
