//! The division of a block into slices, and their shards.

use kiroa_protocol::{
    SlicePlacement,
    api::{ApiError, BatchReference},
};
use kiroa_types::{Block, Hash};

/// Iterates over `usable_shards` from a start that depends on `height`, so blocks with few slices
/// use all shards in turn.
pub(crate) fn rotate_shards(usable_shards: &[u16], height: u64) -> impl Iterator<Item = u16> {
    let start = height % usable_shards.len().max(1) as u64;
    let (head, tail) = usable_shards.split_at(start as usize);
    tail.iter().chain(head).copied()
}

/// Divides `block` evenly among `usable_shards`, which must not be empty.
pub(crate) fn split_block(
    block: &Block,
    usable_shards: &[u16],
    min_slice_transactions: usize,
) -> Vec<SlicePlacement> {
    let transaction_count = block.transaction_count();
    let slice_count =
        (transaction_count / min_slice_transactions.max(1)).clamp(1, usable_shards.len());
    let get_boundary = |slice: usize| (transaction_count * slice / slice_count) as u32;
    (0..slice_count)
        .zip(rotate_shards(
            usable_shards,
            block.context().height.wrapping_mul(slice_count as u64),
        ))
        .map(|(slice, shard)| SlicePlacement {
            shard,
            first_transaction: get_boundary(slice),
            transaction_count: get_boundary(slice + 1) - get_boundary(slice),
        })
        .collect()
}

/// Moves the slices of unusable shards to the least loaded of `usable_shards`, which must not be
/// empty. The other slices stay, because their shards have verified the signatures.
pub(crate) fn reassign_slices(
    previous: &[SlicePlacement],
    usable_shards: &[u16],
) -> Vec<SlicePlacement> {
    let mut placements = previous.to_vec();
    for index in 0..placements.len() {
        if !usable_shards.contains(&placements[index].shard) {
            let count_slices = |shard: &&u16| {
                placements
                    .iter()
                    .filter(|placement| placement.shard == **shard)
                    .count()
            };
            placements[index].shard = *usable_shards
                .iter()
                .min_by_key(count_slices)
                .expect("usable_shards is not empty");
        }
    }
    placements
}

/// Makes each preloaded batch a slice on the shard that holds it.
pub(crate) fn place_batches(
    batches: &[BatchReference],
    usable_shards: &[u16],
) -> Result<Vec<SlicePlacement>, ApiError> {
    let mut end = 0;
    let place_batch = |&BatchReference {
                           digest,
                           transaction_count,
                           shard,
                       }| {
        end += transaction_count;
        let placement = SlicePlacement {
            shard,
            first_transaction: end - transaction_count,
            transaction_count,
        };
        usable_shards
            .contains(&shard)
            .then_some(placement)
            .ok_or(ApiError::BatchUnavailable { shard, digest })
    };
    batches.iter().map(place_batch).collect()
}

/// Digests everything that, with the block, determines an attempt's messages.
pub(crate) fn compute_plan_hash(placements: &[SlicePlacement], max_hops: u8) -> Hash {
    Hash::digest(
        &postcard::to_stdvec(&(placements, max_hops)).expect("serializing integers cannot fail"),
    )
}
