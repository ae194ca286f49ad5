//! Proofs in a paged stripe. One reads the key's bucket; the hashes beside it are those of the
//! cursor, or those that the versions in between kept when they changed them.

use kiroa_types::{Hash, Key};

use super::{
    BucketReads, Location, PagedTable, Stall, Stub, position::Position, sparse::SparseBatch,
};
use crate::{
    Proof,
    changes::Change,
    path::{Path, Step},
    prove::{extend_proof, get_first_key, list_top_siblings, prove_in_records},
    record::RecordRef,
    shape::PrefixRange,
    view::keep_first_entries,
};

/// The changes of one step under one node; there is at least one.
#[derive(Clone, Copy)]
struct Layer<'a> {
    step: &'a Step,
    changes: &'a [Change],
}

/// Returns the parts of `layers` in `range`.
fn select_layers<'a>(layers: &[Layer<'a>], range: PrefixRange) -> Vec<Layer<'a>> {
    let select_layer = |layer: &Layer<'a>| Layer {
        changes: range.select_items(layer.changes, Change::get_prefix),
        ..*layer
    };
    let layers = layers.iter().map(select_layer);
    layers.filter(|layer| !layer.changes.is_empty()).collect()
}

/// Appends the records in `range` that result from `layers` over the sorted `stored` ones.
fn apply_layers<'a>(
    range: PrefixRange,
    layers: &[Layer<'a>],
    stored: &[RecordRef<'a>],
) -> Vec<RecordRef<'a>> {
    let mut records = Vec::new();
    for layer in layers {
        let delta = layer.step.find_delta(range.first);
        records.extend(
            layer
                .changes
                .iter()
                .map(|change| (&change.key, delta.get_value(change))),
        );
    }
    records.extend_from_slice(range.select_items(stored, |(key, _)| key.get_prefix()));
    keep_first_entries(&mut records);
    records
}

/// A part of a sibling at the proof's version.
enum Part<'a> {
    Stub(Stub),
    /// A bucket whose hash at that version is not kept, with the steps' changes in it.
    Bucket(Location, Vec<Layer<'a>>),
}

struct Prover<'a> {
    table: &'a PagedTable,
    /// From the cursor to the proof's version.
    path: &'a Path,
    stripe_index: usize,
    /// The first entries of the hash tree at the proof's version.
    top_nodes: &'a [Hash],
}

/// Returns the proof of `key` under the root of `table`, at the target of `path`.
pub(crate) fn prove_paged_key(
    table: &PagedTable,
    path: &Path,
    stripe_index: usize,
    top_nodes: &[Hash],
    key: &Key,
    reads: &mut BucketReads,
) -> Result<Proof, Stall> {
    let prover = Prover {
        table,
        path,
        stripe_index,
        top_nodes,
    };
    prover.prove_key(key, 0, reads)
}

/// Returns the hash of `range` in `table`, at the target of `path`.
pub(crate) fn hash_paged_range(
    table: &PagedTable,
    path: &Path,
    stripe_index: usize,
    range: PrefixRange,
    reads: &mut BucketReads,
) -> Result<Hash, Stall> {
    let prover = Prover {
        table,
        path,
        stripe_index,
        top_nodes: &[],
    };
    let (layers, mut parts) = (prover.list_layers(range), Vec::new());
    match table.find_position(range) {
        Position::Node(location) if location.range != range => {
            parts.push(Part::Bucket(location, layers))
        }
        position => prover.collect_parts(position, &layers, &mut parts),
    }
    let loaded = table.load_buckets(&Vec::from_iter(iter_locations(&parts)), reads)?;
    let mut buckets = (loaded.subtrees.iter()).map(|span| &loaded.records[span.records.clone()]);
    let mut batch = SparseBatch::default();
    append_subtree(&mut batch, range, &parts, &mut buckets);
    Ok(batch.hash_subtrees()[0])
}

fn iter_locations(parts: &[Part<'_>]) -> impl Iterator<Item = Location> {
    parts.iter().filter_map(|part| match part {
        Part::Stub(_) => None,
        Part::Bucket(location, _) => Some(*location),
    })
}

/// Appends the subtree at `range`, which consists of `parts`. `buckets` yields their stored records.
fn append_subtree<'a, 'b: 'a>(
    batch: &mut SparseBatch<'a>,
    range: PrefixRange,
    parts: &[Part<'a>],
    buckets: &mut impl Iterator<Item = &'a [RecordRef<'b>]>,
) {
    for part in parts {
        match part {
            Part::Stub(stub) => batch.stubs.push(*stub),
            Part::Bucket(location, layers) => {
                let stored = buckets.next().expect("each location has a subtree");
                let range = std::cmp::max_by_key(range, location.range, |it| it.depth);
                batch.records.extend(apply_layers(range, layers, stored));
            }
        }
    }
    batch.end_subtree(range);
}

impl<'a> Prover<'a> {
    /// Returns the changes of each step in `range`.
    fn list_layers(&self, range: PrefixRange) -> Vec<Layer<'a>> {
        let create_layer = |step: &'a Step| Layer {
            step,
            changes: step.find_delta(range.first).list_changes(),
        };
        let layers: Vec<_> = self.path.steps().iter().map(create_layer).collect();
        select_layers(&layers, range)
    }

    /// Returns the proof of `key` under the node at `root_depth`, or under the stripe's root.
    fn prove_key(
        &self,
        key: &Key,
        root_depth: u32,
        reads: &mut BucketReads,
    ) -> Result<Proof, Stall> {
        let prefix = key.get_prefix();
        let (mut siblings, mut range) = list_top_siblings(self.table.range, self.top_nodes, prefix);
        let mut layers = self.list_layers(range);
        let (mut position, mut sibling_parts) = (self.table.find_position(range), Vec::new());
        let own_bucket = loop {
            let mut children = match self.table.divide_position(position) {
                Ok(children) => children,
                Err(location) => break location,
            };
            children.swap(0, range.find_side(prefix));
            let ([child, sibling], mut parts) = (children, Vec::new());
            self.collect_parts(sibling, &layers, &mut parts);
            sibling_parts.push((sibling.range(), parts));
            (position, range) = (child, child.range());
            layers = select_layers(&layers, range);
        };
        let mut locations = vec![own_bucket];
        locations.extend((sibling_parts.iter()).flat_map(|(_, parts)| iter_locations(parts)));
        let loaded = self.table.load_buckets(&locations, reads)?;
        let mut buckets = loaded
            .subtrees
            .iter()
            .map(|span| &loaded.records[span.records.clone()]);
        let stored = buckets.next().expect("each location has a subtree");
        let proof = prove_in_records(key, range.depth, &apply_layers(range, &layers, stored));
        let mut batch = SparseBatch::default();
        for (range, parts) in &sibling_parts {
            append_subtree(&mut batch, *range, parts, &mut buckets);
        }
        siblings.extend(
            sibling_parts
                .iter()
                .map(|(range, _)| *range)
                .zip(batch.hash_subtrees()),
        );
        extend_proof(proof, &siblings, root_depth, |range| {
            Ok(self
                .prove_key(&get_first_key(range), range.depth, reads)?
                .leaf)
        })
    }

    /// Appends the parts of `position` in key order. `layers` are those of its parent.
    fn collect_parts(&self, position: Position, layers: &[Layer<'a>], parts: &mut Vec<Part<'a>>) {
        let range = position.range();
        let has_change = |layer: &&Layer<'a>| {
            !range
                .select_items(layer.changes, Change::get_prefix)
                .is_empty()
        };
        // No step between this one and the proof's version changes the node.
        let hash = match layers.iter().find(has_change) {
            Some(layer) => self.find_kept_hash(layer.step, range),
            None => Some(self.table.hash_position(position)),
        };
        if let Some(hash) = hash {
            return parts.extend((hash != Hash::ZERO).then(|| Part::Stub(Stub::new(range, hash))));
        }
        let layers = select_layers(layers, range);
        match self.table.divide_position(position) {
            Ok(children) => children
                .into_iter()
                .for_each(|child| self.collect_parts(child, &layers, parts)),
            Err(location) => parts.push(Part::Bucket(location, layers)),
        }
    }

    /// Returns the hash of `range` after `step`, if its version kept it.
    fn find_kept_hash(&self, step: &Step, range: PrefixRange) -> Option<Hash> {
        let changes = &step.version.get_summary(self.stripe_index)?.node_changes;
        let index = changes
            .binary_search_by_key(&range, |change| change.new.range())
            .ok()?;
        match step.is_undo {
            true => Some(changes[index].old_hash).filter(|&hash| hash != Hash::ZERO),
            false => Some(changes[index].new.hash),
        }
    }
}
