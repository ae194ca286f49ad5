//! Proofs at any retained version. Stored nodes are used wherever the version agrees with the
//! cursor, or with the base of a dense delta; the others are recomputed from records.

use std::{convert::Infallible, ops::Range, sync::Arc};

use kiroa_types::{Hash, Key, StateVersion, SubtreeRoot};

use crate::{
    PartialProof, Proof, ProofLeaf, Store, StoreError,
    buffer::prefetch_lines,
    changes::{Change, Delta},
    layout::extract_bits,
    node::{get_bit, is_leaf},
    paged::{hash_paged_range, prove_paged_key},
    paging::ReadPurpose,
    pair_tree::PairTree,
    path::Path,
    record::RecordRef,
    shape::{PrefixRange, Shape},
    stripe::StripeTable,
    subtree::{HashedTable, Subtree},
    subtree_hasher::hash_borrowed_subtrees,
    undo_tree::UndoNode,
    version::Version,
    view::keep_first_entries,
};

/// Number of cache lines prefetched for a run.
const RUN_LINES: usize = 5;

impl Store {
    /// Returns the path from the partition's root towards `key` at `version`, which it hashes if
    /// necessary. The cost grows with the distance from the version hashed last.
    pub fn prove(&self, version: StateVersion, key: &Key) -> Result<PartialProof, StoreError> {
        self.layout.check_key(key)?;
        let version = self.find_version(version)?;
        self.hash_lineage(&version)?;
        let stripe_index = self.layout.find_stripe(key.get_prefix());
        let top_nodes =
            (version.get_summary(stripe_index)).map_or(&[][..], |summary| &summary.top_nodes);
        let mut proof = self.prove_in_stripe(&version, top_nodes, key)?;
        proof.prepend_subtrees(&version.list_stripe_roots(), stripe_index);
        Ok(PartialProof(proof))
    }

    /// Returns the proof of `key` under the root of its stripe, which has `top_nodes` at `version`.
    pub(crate) fn prove_in_stripe(
        &self,
        version: &Arc<Version>,
        top_nodes: &[Hash],
        key: &Key,
    ) -> Result<Proof, StoreError> {
        let stripe_index = self.layout.find_stripe(key.get_prefix());
        let (stripe, reader) = (&self.stripes[stripe_index], self.create_reader(version));
        let mut proofs =
            self.run_attempts(ReadPurpose::Other, vec![reader], 0, |reader, reads| {
                let (tree, contents) = stripe.lock_hashes();
                let path = reader.find_path(&contents.cursor)?;
                let cursor = match &contents.table {
                    StripeTable::Resident(table) => HashedTable { table, tree: &tree },
                    StripeTable::Paged(table) => {
                        return prove_paged_key(table, path, stripe_index, top_nodes, key, reads);
                    }
                };
                let mut prover = Prover {
                    cursor,
                    path,
                    stripe_index,
                    top_nodes,
                    layers: Vec::new(),
                };
                Ok(prover.prove_key(key, 0))
            })?;
        Ok(proofs.remove(0))
    }

    /// Returns the hash of each of one stripe's `ranges` at `version`, without moving the cursor.
    pub(crate) fn hash_ranges(
        &self,
        version: &Arc<Version>,
        stripe_index: usize,
        ranges: Vec<PrefixRange>,
    ) -> Result<Vec<Hash>, StoreError> {
        self.run_attempts(ReadPurpose::Other, ranges, 0, |&mut range, reads| {
            let mut reader = self.create_reader(version);
            let (tree, contents) = self.stripes[stripe_index].lock_hashes();
            let path = reader.find_path(&contents.cursor)?;
            let cursor = match &contents.table {
                StripeTable::Resident(table) => HashedTable { table, tree: &tree },
                StripeTable::Paged(table) => {
                    return hash_paged_range(table, path, stripe_index, range, reads);
                }
            };
            let mut prover = Prover {
                cursor,
                path,
                stripe_index,
                top_nodes: &[],
                layers: Vec::new(),
            };
            let node = prover.find_node(range);
            Ok(prover.hash_nodes(vec![node])[0])
        })
    }
}

/// The changes of one step under one node; there is at least one.
#[derive(Clone, Copy)]
struct Layer<'a> {
    delta: Delta<'a>,
    changes: &'a [Change],
    /// The node as it is after the step.
    undo_node: Option<UndoNode<'a>>,
}

/// A node at the proof's version: a subtree with changes laid over it.
#[derive(Clone)]
struct Node<'a> {
    range: PrefixRange,
    subtree: Subtree<'a>,
    /// Indexes of `Prover::layers`, the last step to apply first.
    layers: Range<usize>,
    /// The node's hash, if it is stored anywhere.
    hash: Option<&'a Hash>,
}

/// Proves keys within one stripe.
struct Prover<'a> {
    cursor: HashedTable<'a>,
    /// From the cursor to the proof's version.
    path: &'a Path,
    stripe_index: usize,
    /// The first entries of the hash tree at the proof's version.
    top_nodes: &'a [Hash],
    layers: Vec<Layer<'a>>,
}

impl<'a> Prover<'a> {
    /// Returns the proof of `key` under the node at `root_depth`, or under the stripe's root.
    fn prove_key(&mut self, key: &Key, root_depth: u32) -> Proof {
        let (stripe_range, prefix) = (self.cursor.table.shape().range, key.get_prefix());
        let (mut siblings, range) = list_top_siblings(stripe_range, self.top_nodes, prefix);
        let mut node = self.find_node(range);
        let mut lower_siblings = Vec::new();
        while self.can_divide(&node) {
            let mut children = self.divide_node(&node);
            children.swap(0, extract_bits(prefix, node.range.depth, 1));
            let [child, sibling] = children;
            node = child;
            lower_siblings.push(sibling);
        }
        let ranges: Vec<_> = lower_siblings.iter().map(|sibling| sibling.range).collect();
        siblings.extend(ranges.into_iter().zip(self.hash_nodes(lower_siblings)));
        let mut records = Vec::new();
        self.collect_records(&node, &mut records);
        let proof = prove_in_records(key, node.range.depth, &records);
        let Ok(proof) = extend_proof(proof, &siblings, root_depth, |range| {
            Ok::<_, Infallible>(self.prove_key(&get_first_key(range), range.depth).leaf)
        });
        proof
    }

    /// Returns the node that covers `range`.
    fn find_node(&mut self, range: PrefixRange) -> Node<'a> {
        let (start, stripe_depth) = (self.layers.len(), self.cursor.table.shape().range.depth);
        let (mut subtree, mut subtree_depth) = (self.cursor.get_subtree(1), stripe_depth);
        for step in self.path.steps() {
            let summary = (step.version.get_summary(self.stripe_index)).filter(|_| step.is_undo);
            let mut undo_node = summary.and_then(|summary| summary.undo_tree.get_root());
            let mut depth = stripe_depth;
            while let Some(parent) =
                undo_node.filter(|node| depth < range.depth && node.get_run().is_none())
            {
                undo_node = parent.get_child(extract_bits(range.first, depth, 1));
                depth += 1;
            }
            if let Some(run) = undo_node.and_then(UndoNode::get_run) {
                (subtree, subtree_depth) = (run, depth);
                break;
            }
            let delta = step.find_delta(range.first);
            let changes = delta.select_changes(range);
            if !changes.is_empty() {
                self.layers.push(Layer {
                    delta,
                    changes,
                    undo_node,
                });
            }
        }
        for depth in subtree_depth..range.depth {
            let (children, _) =
                (self.cursor).divide_subtree(subtree, PrefixRange::from_prefix(range.first, depth));
            subtree = children[extract_bits(range.first, depth, 1)];
        }
        Node {
            range,
            subtree,
            layers: start..self.layers.len(),
            hash: None,
        }
    }

    /// Returns whether a hash is stored for a child of `node`, at any version on the path.
    fn can_divide(&self, node: &Node<'a>) -> bool {
        !matches!(node.subtree, Subtree::Run(..))
            || (self.layers[node.layers.clone()].iter()).any(|layer| layer.undo_node.is_some())
    }

    fn divide_node(&mut self, node: &Node<'a>) -> [Node<'a>; 2] {
        let (subtrees, stored_hashes) = self.cursor.divide_subtree(node.subtree, node.range);
        let halves = node.range.to_halves();
        [0, 1].map(|side| {
            let (start, mut subtree, mut hashes) = (self.layers.len(), subtrees[side], None);
            for index in node.layers.clone() {
                let layer = self.layers[index];
                if self.layers.len() == start {
                    hashes = hashes.or(layer.undo_node.and_then(UndoNode::get_hashes));
                }
                let undo_node = layer.undo_node.and_then(|parent| parent.get_child(side));
                if let Some(run) = undo_node.and_then(UndoNode::get_run) {
                    subtree = run;
                    break;
                }
                let changes = (layer
                    .undo_node
                    .and_then(|parent| parent.divide_changes(layer.changes)))
                .unwrap_or_else(|| node.range.divide_items(layer.changes, Change::get_prefix))
                    [side];
                if !changes.is_empty() {
                    self.layers.push(Layer {
                        changes,
                        undo_node,
                        ..layer
                    });
                }
            }
            // A run that replaces the subtree also sets `hashes`, unless there is a layer above it.
            let hashes = hashes.or(stored_hashes.filter(|_| self.layers.len() == start));
            Node {
                range: halves[side],
                subtree,
                layers: start..self.layers.len(),
                hash: hashes.map(|hashes| &hashes[side]),
            }
        })
    }

    /// Replaces `records` with those of `node`, which cannot be divided.
    fn collect_records(&self, node: &Node<'a>, records: &mut Vec<RecordRef<'a>>) {
        records.clear();
        for layer in &self.layers[node.layers.clone()] {
            records.extend(
                (layer.changes.iter()).map(|change| (&change.key, layer.delta.get_value(change))),
            );
        }
        if let Subtree::Run(run, pool) = node.subtree {
            records.extend(run.iter().map(|record| pool.borrow_record(record)));
        }
        keep_first_entries(records);
    }

    /// Returns the hash of each of `nodes`. Each kind of work is batched across all of them.
    fn hash_nodes(&mut self, nodes: Vec<Node<'a>>) -> Vec<Hash> {
        let (root_count, mut tree) = (nodes.len(), PairTree::new(nodes.len()));
        let mut level: Vec<_> = nodes.into_iter().zip(0..).collect();
        let (mut next_level, mut stored_hashes, mut runs) = (Vec::new(), Vec::new(), Vec::new());
        while !level.is_empty() {
            for (node, _) in level.iter().filter(|(node, _)| node.hash.is_none()) {
                self.cursor.prefetch_children(node.subtree);
            }
            for (node, target) in level.drain(..) {
                match node.hash {
                    Some(hash) => stored_hashes.push((hash, target)),
                    None if self.can_divide(&node) => next_level.extend(
                        self.divide_node(&node)
                            .into_iter()
                            .zip(tree.add_branch(target)),
                    ),
                    None => runs.push((node, target)),
                }
            }
            tree.end_level();
            std::mem::swap(&mut level, &mut next_level);
        }
        tree.allocate_nodes();
        for (hash, target) in stored_hashes {
            tree.as_nodes_mut()[target as usize] = *hash;
        }
        for ((_, target), hash) in runs.iter().zip(self.hash_runs(&runs)) {
            tree.as_nodes_mut()[*target as usize] = hash;
        }
        tree.hash_branches();
        tree.as_nodes_mut()[..root_count].to_vec()
    }

    fn hash_runs(&self, runs: &[(Node<'a>, u32)]) -> Vec<Hash> {
        for (node, _) in runs {
            if let Subtree::Run(run, _) = node.subtree {
                prefetch_lines::<RUN_LINES, _>(run);
            }
        }
        let (mut all_records, mut records, mut subtrees) = (Vec::new(), Vec::new(), Vec::new());
        for (node, _) in runs {
            self.collect_records(node, &mut records);
            subtrees.push((
                node.range.depth,
                all_records.len()..all_records.len() + records.len(),
            ));
            all_records.append(&mut records);
        }
        hash_borrowed_subtrees(&all_records, subtrees)
    }
}

/// Returns the siblings of the path of `prefix` among the `top_nodes` of the stripe that covers
/// `range`, from the top, and the range of the path's last node among them.
pub(crate) fn list_top_siblings(
    range: PrefixRange,
    top_nodes: &[Hash],
    prefix: u64,
) -> (Vec<(PrefixRange, Hash)>, PrefixRange) {
    let top_level = top_nodes.len().max(2).ilog2() - 1;
    let shape = Shape {
        range,
        bucket_count: 1 << top_level,
    };
    let siblings = (1..=top_level)
        .map(|level| shape.find_node(prefix, level) ^ 1)
        .map(|sibling| (shape.get_range(sibling), top_nodes[sibling]));
    (
        siblings.collect(),
        PrefixRange::from_prefix(prefix, range.depth + top_level),
    )
}

pub(crate) fn get_first_key(range: PrefixRange) -> Key {
    let mut key = Hash::ZERO;
    key.0[..8].copy_from_slice(&range.first.to_be_bytes());
    key
}

/// Extends `proof` over those `siblings`, listed from the top, that are below `root_depth`.
/// `find_leaf` returns the only record in a range, at which the path of each key in it ends.
pub(crate) fn extend_proof<E>(
    mut proof: Proof,
    siblings: &[(PrefixRange, Hash)],
    root_depth: u32,
    mut find_leaf: impl FnMut(PrefixRange) -> Result<Option<ProofLeaf>, E>,
) -> Result<Proof, E> {
    for &(range, hash) in siblings
        .iter()
        .rev()
        .take_while(|(range, _)| range.depth > root_depth)
    {
        // Only a sibling that becomes the end of the path needs its record.
        let is_end = is_leaf(&hash) && proof == Proof::default();
        let leaf = is_end.then(|| find_leaf(range)).transpose()?.flatten();
        proof.prepend_sibling(&describe_node(hash, leaf));
    }
    Ok(proof)
}

/// Returns the node with `hash`, which is `leaf` if that is given.
pub(crate) fn describe_node(hash: Hash, leaf: Option<ProofLeaf>) -> SubtreeRoot {
    match leaf {
        Some(ProofLeaf { key, value_hash }) => SubtreeRoot::Leaf { key, value_hash },
        None if hash == Hash::ZERO => SubtreeRoot::Empty,
        None => SubtreeRoot::Internal(hash),
    }
}

/// Returns the proof of `key` under the node at `depth`, whose sorted records are `records`.
pub(crate) fn prove_in_records(key: &Key, mut depth: u32, records: &[RecordRef<'_>]) -> Proof {
    let (mut span, mut siblings) = (0..records.len(), Vec::new());
    while span.len() > 1 {
        let is_left = |(key, _): &RecordRef<'_>| get_bit(key, depth as usize) == 0;
        let middle = span.start + records[span.clone()].partition_point(is_left);
        let children = [span.start..middle, middle..span.end];
        let bit = get_bit(key, depth as usize);
        (span, depth) = (children[bit].clone(), depth + 1);
        siblings.push((depth, children[1 - bit].clone()));
    }
    Proof {
        siblings: hash_borrowed_subtrees(records, siblings),
        leaf: records[span].first().map(|&(&key, value)| ProofLeaf {
            key,
            value_hash: Hash::digest(value),
        }),
    }
}
