//! Top-down traversal of a paged table, across its segments and their trees.

use kiroa_types::{Hash, SubtreeRoot};

use super::{
    BucketReads, Location, PagedTable, Stall, Stub, bucket_tree::ROOT, sparse::SparseBatch,
};
use crate::{
    node::{hash_parent, is_leaf},
    shape::PrefixRange,
};

/// A node of the trie that is a bucket or above one.
#[derive(Clone, Copy, Debug)]
pub(super) enum Position {
    /// A node above several segments. Its hash is not stored.
    Segments(PrefixRange),
    Node(Location),
}

impl Position {
    pub(super) fn range(self) -> PrefixRange {
        match self {
            Self::Segments(range) | Self::Node(Location { range, .. }) => range,
        }
    }
}

impl PagedTable {
    /// Returns the node that covers `range`, or the bucket above it.
    pub(super) fn find_position(&self, range: PrefixRange) -> Position {
        let segment = self.find_segment(range.first);
        let segment_range = self.segments[segment].header.range();
        if range.depth < segment_range.depth {
            return Position::Segments(range);
        }
        let mut position = Position::Node(Location {
            segment: segment as u32,
            node: ROOT,
            range: segment_range,
        });
        while position.range().depth < range.depth
            && let Ok(children) = self.divide_position(position)
        {
            position = children[position.range().find_side(range.first)];
        }
        position
    }

    /// Returns the children of `position`, or else the bucket that it is.
    pub(super) fn divide_position(&self, position: Position) -> Result<[Position; 2], Location> {
        let location = match position {
            Position::Segments(range) => {
                return Ok(range.to_halves().map(|half| self.find_position(half)));
            }
            Position::Node(location) => location,
        };
        let nodes = self
            .get_tree(location)
            .get_children(location.node)
            .ok_or(location)?;
        let halves = location.range.to_halves();
        Ok([0, 1].map(|side| {
            Position::Node(Location {
                node: nodes[side],
                range: halves[side],
                ..location
            })
        }))
    }

    pub(super) fn hash_position(&self, position: Position) -> Hash {
        match position {
            Position::Segments(range) => {
                hash_parent(&range.to_halves().map(|half| self.hash_range(half)))
            }
            Position::Node(location) => *self.get_tree(location).get_hash(location.node),
        }
    }

    /// Returns the hash of `range`, which is one or more whole buckets.
    pub(crate) fn hash_range(&self, range: PrefixRange) -> Hash {
        let position = self.find_position(range);
        assert_eq!(position.range(), range);
        self.hash_position(position)
    }

    /// Lists, in key order, the buckets that overlap the sorted, disjoint `ranges`.
    pub(super) fn list_buckets(&self, ranges: &[PrefixRange]) -> Vec<Location> {
        let (mut locations, mut pending) = (Vec::new(), Vec::new());
        for &range in ranges {
            pending.push(self.find_position(range));
            while let Some(position) = pending.pop() {
                match self.divide_position(position) {
                    Ok([lower, upper]) => pending.extend([upper, lower]),
                    Err(location) => locations.push(location),
                }
            }
        }
        locations.dedup_by_key(|location| location.range);
        locations
    }

    /// Returns the complete levels of the tree, down to `max_level`, in heap order.
    pub(crate) fn compute_top_nodes(&self, max_level: u32) -> Box<[Hash]> {
        // The loop visits every segment, so it starts all of their cache misses.
        let depths = self.segments.iter().map(|segment| {
            segment.tree.prefetch_hash(ROOT);
            segment.tree.get_complete_depth()
        });
        let level = depths.fold(self.range.depth + max_level, u32::min) - self.range.depth;
        let mut batch = SparseBatch::default();
        for range in (0..1 << level).map(|index| self.range.select_part(level, index)) {
            let mut push_stub = |range, hash| {
                (batch.stubs).extend((hash != Hash::ZERO).then(|| Stub::new(range, hash)))
            };
            match self.select_segments(range) {
                indexes if indexes.len() == 1 => push_stub(range, self.hash_range(range)),
                indexes => (self.segments[indexes].iter())
                    .for_each(|it| push_stub(it.tree.range(), *it.tree.get_hash(ROOT))),
            }
            batch.end_subtree(range);
        }
        let mut nodes = vec![Hash::ZERO; 1 << level];
        nodes.extend(batch.hash_subtrees());
        for node in (1..1 << level).rev() {
            nodes[node] = hash_parent(&nodes.as_chunks().0[node]);
        }
        nodes.into()
    }

    /// Returns the table's root, whose hash is `hash`. A leaf needs its record.
    pub(crate) fn describe_root(
        &self,
        hash: Hash,
        reads: &mut BucketReads,
    ) -> Result<SubtreeRoot, Stall> {
        if hash == Hash::ZERO {
            return Ok(SubtreeRoot::Empty);
        }
        if !is_leaf(&hash) {
            return Ok(SubtreeRoot::Internal(hash));
        }
        let mut position = self.find_position(self.range);
        while let Ok([lower, upper]) = self.divide_position(position) {
            position = if self.hash_position(lower) == hash {
                lower
            } else {
                upper
            };
        }
        let (&key, value) = self.load_ranges(&[position.range()], reads)?[0];
        Ok(SubtreeRoot::Leaf {
            key,
            value_hash: Hash::digest(value),
        })
    }
}
