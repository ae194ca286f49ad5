//! Proofs at any retained version. Stored nodes are used wherever the version agrees with the
//! cursor; the others are recomputed from records.

use kiroa_types::{Hash, Key, StateVersion, SubtreeRoot};

use crate::{
    PartialProof, Proof, ProofLeaf, Store, StoreError,
    node::{get_bit, hash_parent, is_leaf},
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
        while node > 1 {
            proof.prepend_sibling(&self.compute_subtree(node ^ 1));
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

    fn compute_subtree(&mut self, node: usize) -> SubtreeRoot {
        let hash = self.compute_hash(node);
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

    fn compute_hash(&mut self, node: usize) -> Hash {
        let shape = self.view.table.shape();
        let range = shape.get_range(node);
        if let Some(hash) = self.top_nodes.get(node) {
            *hash
        } else if !self.view.has_changes(range) {
            self.nodes[node]
        } else if node < shape.bucket_count {
            hash_parent(&[self.compute_hash(2 * node), self.compute_hash(2 * node + 1)])
        } else {
            self.view.collect_records(range, &mut self.records);
            let subtree = std::iter::once((range.depth, 0..self.records.len()));
            self.hasher.hash_borrowed_subtrees(&self.records, subtree)[0]
        }
    }
}
