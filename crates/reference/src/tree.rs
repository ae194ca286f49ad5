//! A persistent binary tree of small sorted buckets, with a hash at each node.

use std::sync::Arc;

use kiroa_types::{GenesisSource, Hash, Key, Partitioning, SubtreeRoot, Value};

use crate::{
    bins::{Bins, choose_bin_depth, merge_updates},
    root::{
        Record, append_record, get_key_bit, hash_children, hash_records, is_leaf, iter_records,
        split_records, summarize_records,
    },
};

/// A bucket with more records is split. An update hashes its whole bucket again.
const MAX_BUCKET_RECORDS: usize = 8;
/// Subtrees with fewer updates are updated on the calling thread.
const MIN_PARALLEL_UPDATES: usize = 512;

#[derive(Clone)]
enum Content {
    Bucket(Box<[u8]>),
    Branch(Arc<[Tree; 2]>),
}

/// The records under one key prefix. Clones share all unchanged branches.
#[derive(Clone)]
pub(crate) struct Tree {
    hash: Hash,
    content: Content,
}

impl Tree {
    pub(crate) fn from_genesis(genesis: &dyn GenesisSource) -> Self {
        let depth = choose_bin_depth(genesis);
        let whole_space = Partitioning::new(1).expect("1 is a power of two");
        let mut level = Bins::collect(genesis, whole_space, 0, depth)
            .map_sorted(|_, records| Self::from_records(records, depth as usize));
        while level.len() > 1 {
            let mut trees = level.into_iter();
            level =
                std::iter::from_fn(|| Some(Self::from_children([trees.next()?, trees.next()?])))
                    .collect();
        }
        level.remove(0)
    }

    fn from_children(children: [Self; 2]) -> Self {
        Self {
            hash: hash_children(children[0].hash, children[1].hash),
            content: Content::Branch(Arc::new(children)),
        }
    }

    fn from_records(records: &[Record<'_>], depth: usize) -> Self {
        if records.len() > MAX_BUCKET_RECORDS {
            let (left, right) = split_records(records, depth);
            return Self::from_children(
                [left, right].map(|half| Self::from_records(half, depth + 1)),
            );
        }
        let mut bytes = Vec::with_capacity(
            records
                .iter()
                .map(|(key, value)| key.0.len() + 1 + value.len())
                .sum(),
        );
        for record in records {
            append_record(&mut bytes, *record);
        }
        Self {
            hash: hash_records(records, depth),
            content: Content::Bucket(bytes.into()),
        }
    }

    pub(crate) fn get_root(&self) -> Hash {
        self.hash
    }

    /// Looks up `keys` in the tree of the whole key space. All lookups descend one level at a time,
    /// so their cache misses overlap.
    pub(crate) fn get_values(&self, keys: &[Key]) -> Vec<Value> {
        let mut trees = vec![self; keys.len()];
        for depth in 0.. {
            let mut has_descended = false;
            for (tree, key) in trees.iter_mut().zip(keys) {
                if let Content::Branch(children) = &tree.content {
                    *tree = &children[usize::from(get_key_bit(key, depth))];
                    has_descended = true;
                }
            }
            if !has_descended {
                break;
            }
        }
        let find_value = |(tree, key): (&Self, &Key)| {
            let mut value = None;
            tree.visit_records(&mut |record| {
                if record.0 == key {
                    value = Value::new(record.1);
                }
            });
            value.unwrap_or_default()
        };
        trees.into_iter().zip(keys).map(find_value).collect()
    }

    /// Applies sorted `updates` to this tree, whose prefix has `depth` bits.
    pub(crate) fn apply_updates(&mut self, updates: &[Record<'_>], depth: usize) {
        if updates.is_empty() {
            return;
        }
        match &mut self.content {
            Content::Bucket(bytes) => {
                *self = Self::from_records(&merge_updates(iter_records(bytes), updates), depth)
            }
            Content::Branch(children) => {
                let [left, right] = Arc::make_mut(children);
                let (left_updates, right_updates) = split_records(updates, depth);
                let mut update_left = || left.apply_updates(left_updates, depth + 1);
                let mut update_right = || right.apply_updates(right_updates, depth + 1);
                if updates.len() >= MIN_PARALLEL_UPDATES {
                    rayon::join(update_left, update_right);
                } else {
                    update_left();
                    update_right();
                }
                self.hash = hash_children(left.hash, right.hash);
            }
        }
    }

    /// Passes the records to `visit` in key order.
    pub(crate) fn visit_records<'a>(&'a self, visit: &mut impl FnMut(Record<'a>)) {
        match &self.content {
            Content::Bucket(bytes) => iter_records(bytes).for_each(visit),
            Content::Branch(children) => {
                children.iter().for_each(|child| child.visit_records(visit))
            }
        }
    }

    /// Returns the root of `partition` in the tree of the whole key space.
    pub(crate) fn get_partition_root(
        &self,
        partitioning: Partitioning,
        partition: u16,
    ) -> SubtreeRoot {
        let prefix_bits = partitioning.prefix_bits();
        let (mut tree, mut depth) = (self, 0);
        while depth < prefix_bits
            && let Content::Branch(children) = &tree.content
        {
            depth += 1;
            tree = &children[usize::from(partition >> (prefix_bits - depth) & 1)];
        }
        if depth == prefix_bits && tree.hash != Hash::ZERO && !is_leaf(&tree.hash) {
            return SubtreeRoot::Internal(tree.hash);
        }
        let mut records = Vec::new();
        tree.visit_records(&mut |record| records.push(record));
        records.retain(|(key, _)| partitioning.find_partition(key) == partition);
        summarize_records(&records, prefix_bits as usize)
    }
}
