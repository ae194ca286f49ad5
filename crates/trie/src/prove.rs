//! Proofs at any retained version. Stored nodes are used wherever the version agrees with the
//! cursor; the others are recomputed from records.

use kiroa_types::{Hash, Key, StateVersion, SubtreeRoot, hash_pairs};

use crate::{
    PartialProof, Proof, ProofLeaf, Store, StoreError,
    node::{find_trivial_parent, get_bit, is_leaf, tag_digest},
    record::RecordRef,
    store::list_stripe_roots,
    stripe::Reader,
    subtree_hasher::SubtreeHasher,
    view::View,
};

impl Store {
    /// Returns the path from the partition's root towards `key` at `version`, which it hashes if
    /// necessary. The cost grows with the distance from the version hashed last.
    pub fn prove(&self, version: StateVersion, key: &Key) -> Result<PartialProof, StoreError> {
        self.layout.check_key(key)?;
        let version = self.find_version(version)?;
        self.hash_lineage(&version)?;
        let stripe_index = self.layout.find_stripe(key.get_prefix());
        let top_nodes = version.summaries[stripe_index]
            .get()
            .map_or(&[][..], |summary| &summary.top_nodes);
        let mut proof =
            Reader::new(&version).view_nodes(&self.stripes[stripe_index], |full_view, nodes| {
                // `top_nodes` has every sibling outside this range.
                let shape = full_view.table.shape();
                let range = shape.get_range(
                    shape.find_node(key.get_prefix(), top_nodes.len().max(2).ilog2() - 1),
                );
                let changes = full_view.merge_deltas(range);
                let view = &View {
                    table: full_view.table,
                    deltas: vec![changes.to_delta(false)],
                };
                let (hasher, records) = (SubtreeHasher::default(), Vec::new());
                Prover {
                    full_view,
                    view,
                    nodes,
                    top_nodes,
                    hasher,
                    records,
                }
                .prove_key(key)
            })?;
        proof.prepend_subtrees(&list_stripe_roots(&version), stripe_index);
        Ok(PartialProof(proof))
    }
}

/// Proves a key within one stripe.
struct Prover<'a> {
    full_view: &'a View<'a>,
    /// Faster than `full_view`, and equal to it under the lowest of `top_nodes` on the key's path.
    view: &'a View<'a>,
    /// The hash tree at the cursor.
    nodes: &'a [Hash],
    /// The first entries of the hash tree at the proof's version.
    top_nodes: &'a [Hash],
    hasher: SubtreeHasher,
    records: Vec<RecordRef<'a>>,
}

impl Prover<'_> {
    fn prove_key(mut self, key: &Key) -> Proof {
        let shape = self.view.table.shape();
        let mut node = shape.find_bucket(key.get_prefix());
        let mut proof = self.prove_in_bucket(key, node);
        let changed_siblings = self.rehash_changes(node);
        while node > 1 {
            let sibling = node ^ 1;
            let changed = changed_siblings.iter().find(|(other, _)| *other == sibling);
            let hash = (self.top_nodes.get(sibling))
                .or(changed.map(|(_, hash)| hash))
                .unwrap_or_else(|| &self.nodes[sibling]);
            proof.prepend_sibling(&self.describe_subtree(sibling, *hash));
            node /= 2;
        }
        proof
    }

    fn prove_in_bucket(&mut self, key: &Key, node: usize) -> Proof {
        let range = self.view.table.shape().get_range(node);
        self.full_view.collect_records(range, &mut self.records);
        let (mut span, mut depth) = (0..self.records.len(), range.depth);
        let mut siblings = Vec::new();
        while span.len() > 1 {
            let is_left = |(key, _): &RecordRef<'_>| get_bit(key, depth as usize) == 0;
            let middle = span.start + self.records[span.clone()].partition_point(is_left);
            let children = [span.start..middle, middle..span.end];
            let bit = get_bit(key, depth as usize);
            (span, depth) = (children[bit].clone(), depth + 1);
            siblings.push((depth, children[1 - bit].clone()));
        }
        let hashes = (self.hasher).hash_borrowed_subtrees(&self.records, siblings.into_iter());
        Proof {
            siblings: hashes.to_vec(),
            leaf: self.records[span].first().map(|&(&key, value)| ProofLeaf {
                key,
                value_hash: Hash::digest(value),
            }),
        }
    }

    fn describe_subtree(&mut self, node: usize, hash: Hash) -> SubtreeRoot {
        if is_leaf(&hash) {
            self.full_view
                .collect_records(self.view.table.shape().get_range(node), &mut self.records);
            let (&key, value) = self.records[0];
            SubtreeRoot::Leaf {
                key,
                value_hash: Hash::digest(value),
            }
        } else if hash == Hash::ZERO {
            SubtreeRoot::Empty
        } else {
            SubtreeRoot::Internal(hash)
        }
    }

    /// Rehashes, level by level, the nodes below `top_nodes` that the view's changes affect. Returns
    /// those that are siblings of the path to `key_bucket`.
    fn rehash_changes(&mut self, key_bucket: usize) -> Vec<(usize, Hash)> {
        let mut upper_buckets = self.hash_changed_buckets();
        let first_deep_node = 2 << self.view.table.shape().bucket_count.ilog2();
        let upper_count = upper_buckets.partition_point(|&(node, _)| node < first_deep_node);
        let mut level = upper_buckets.split_off(upper_count);
        let is_sibling = |&&(node, _): &&(usize, Hash)| {
            let distance = key_bucket.ilog2().checked_sub(node.ilog2());
            distance.is_some_and(|distance| key_bucket >> distance == node ^ 1)
        };
        let mut siblings = Vec::new();
        while !(level.is_empty() && upper_buckets.is_empty()) {
            siblings.extend(level.iter().filter(is_sibling));
            level = self.hash_parents(&level);
            // The parents of the deeper buckets precede the other buckets.
            level.append(&mut upper_buckets);
            level.retain(|&(node, _)| node >= self.top_nodes.len().max(2));
        }
        siblings
    }

    /// Returns the ascending nodes of the buckets that the view changes, with their new hashes.
    fn hash_changed_buckets(&mut self) -> Vec<(usize, Hash)> {
        let (table, shape) = (self.view.table, self.view.table.shape());
        let changes = self
            .view
            .deltas
            .iter()
            .flat_map(|delta| delta.list_changes());
        let mut buckets: Vec<_> =
            (changes.map(|change| shape.find_bucket(change.key.get_prefix()))).collect();
        buckets.sort();
        buckets.dedup();
        buckets.iter().for_each(|&node| table.prefetch_bucket(node));
        let (mut records, mut subtrees) = (Vec::new(), Vec::new());
        for &node in &buckets {
            let range = shape.get_range(node);
            self.view.collect_records(range, &mut self.records);
            subtrees.push((
                range.depth,
                records.len()..records.len() + self.records.len(),
            ));
            records.append(&mut self.records);
        }
        let hashes = (self.hasher).hash_borrowed_subtrees(&records, subtrees.into_iter());
        buckets.into_iter().zip(hashes.iter().copied()).collect()
    }

    /// Returns the parents of the ascending nodes of `level`. Other children are the stored ones.
    fn hash_parents(&self, level: &[(usize, Hash)]) -> Vec<(usize, Hash)> {
        let families = level.chunk_by(|left, right| left.0 / 2 == right.0 / 2);
        let (parents, pairs): (Vec<_>, Vec<_>) = families
            .map(|children| {
                let parent = children[0].0 / 2;
                let mut pair: [Hash; 2] = self.nodes.as_chunks().0[parent];
                children
                    .iter()
                    .for_each(|&(node, hash)| pair[node % 2] = hash);
                (parent, pair)
            })
            .unzip();
        let mut digests = vec![Hash::ZERO; pairs.len()];
        hash_pairs(&pairs, &mut digests);
        let hashes = (pairs.iter().zip(digests))
            .map(|(pair, digest)| find_trivial_parent(pair).unwrap_or(tag_digest(digest, false)));
        parents.into_iter().zip(hashes).collect()
    }
}
