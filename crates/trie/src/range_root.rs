//! The root of a key range's records, without a store.

use kiroa_types::{Hash, SubtreeRoot};

use crate::{
    SegmentRange, StoreError, record::unpack_sorted_records, subtree_hasher::hash_borrowed_subtrees,
};

/// Returns the root of the sorted, packed `records`, which are all those in `range`.
pub fn hash_records(range: SegmentRange, records: &[u8]) -> Result<SubtreeRoot, StoreError> {
    range.check()?;
    Ok(match &unpack_sorted_records(range, records)?[..] {
        [] => SubtreeRoot::Empty,
        [(key, value)] => SubtreeRoot::Leaf {
            key: **key,
            value_hash: Hash::digest(value),
        },
        records => {
            let subtrees = vec![(range.depth, 0..records.len())];
            SubtreeRoot::Internal(hash_borrowed_subtrees(records, subtrees)[0])
        }
    })
}
