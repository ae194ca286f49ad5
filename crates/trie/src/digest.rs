//! The digest of a write set, computed as several BLAKE3 subtrees in parallel.

use blake3::{
    Hasher,
    hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root},
};
use kiroa_types::{Hash, map_in_parallel};

use crate::{
    changes::StripeChanges,
    record::{Record, append_record, count_packed_bytes},
};

/// A buffer for all changes would take megabytes of fresh pages from the path to the commit. BLAKE3
/// fills its SIMD lanes only with inputs that are aligned to their size.
const BUFFER_BYTES: usize = 64 << 10;
/// Hashing this much takes several times as long as waking a thread.
const MIN_SUBTREE_BYTES: usize = 4 * BUFFER_BYTES;
/// Each subtree skips the start of a stripe, which may hold all changes.
const MAX_SUBTREE_COUNT: usize = 16;

/// Returns the digest of the changes of `stripes`, each as `key, length u8, new value`.
pub(crate) fn digest_changes(stripes: &[StripeChanges]) -> Hash {
    let byte_count: usize = stripes.iter().map(StripeChanges::packed_bytes).sum();
    let subtree_bytes =
        (byte_count.div_ceil(MAX_SUBTREE_COUNT).next_power_of_two()).max(MIN_SUBTREE_BYTES);
    if byte_count <= subtree_bytes {
        return Hash(hash_range(stripes, 0, byte_count).finalize().into());
    }
    let offsets = (0..byte_count).step_by(subtree_bytes).collect();
    let subtrees: Vec<_> = map_in_parallel(offsets, usize::MAX, |_, offset| {
        hash_range(stripes, offset, subtree_bytes).finalize_non_root()
    });
    let [left, right] = merge_halves(&subtrees);
    Hash(merge_subtrees_root(&left, &right, Mode::Hash).into())
}

/// Returns the children of the node above two or more `subtrees`, of which only the last may be short.
fn merge_halves(subtrees: &[ChainingValue]) -> [ChainingValue; 2] {
    let halves = subtrees.split_at(subtrees.len().next_power_of_two() / 2);
    <[_; 2]>::from(halves).map(|half| match half {
        [subtree] => *subtree,
        _ => {
            let [left, right] = merge_halves(half);
            merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    })
}

/// Hashes up to `max_bytes` of the packed changes, from `offset` on.
fn hash_range(mut stripes: &[StripeChanges], offset: usize, max_bytes: usize) -> Hasher {
    let (mut hasher, mut skipped_bytes) = (Hasher::new(), offset);
    hasher.set_input_offset(offset as u64);
    while let Some(stripe) = stripes
        .first()
        .filter(|it| it.packed_bytes() <= skipped_bytes)
    {
        skipped_bytes -= stripe.packed_bytes();
        stripes = &stripes[1..];
    }
    let mut bytes = Vec::with_capacity(max_bytes.min(BUFFER_BYTES) + 3 * size_of::<Record>());
    let mut remaining_bytes = max_bytes;
    'stripes: for stripe in stripes {
        for record in stripe.iter_new_records() {
            if skipped_bytes >= count_packed_bytes(record) {
                skipped_bytes -= count_packed_bytes(record);
                continue;
            }
            append_record(&mut bytes, record);
            if skipped_bytes > 0 {
                bytes.drain(..std::mem::take(&mut skipped_bytes));
            }
            if bytes.len() >= remaining_bytes {
                break 'stripes;
            }
            if bytes.len() >= BUFFER_BYTES {
                hasher.update(bytes.drain(..BUFFER_BYTES).as_slice());
                remaining_bytes -= BUFFER_BYTES;
            }
        }
    }
    hasher.update(&bytes[..bytes.len().min(remaining_bytes)]);
    hasher
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn digest_is_that_of_the_concatenated_changes_wherever_the_subtrees_end() {
        // With values of 31 bytes, records end exactly where a subtree does.
        for (change_count, stripe_count, lengths) in [
            (0, 1, 0..65),
            (4096, 2, 31..32),
            (4097, 32, 31..32),
            (8192, 2, 31..32),
            (14_000, 1, 0..65),
            (30_000, 32, 8..9),
            (40_000, 5, 0..65),
        ] {
            let mut stripes = Vec::from_iter((0..stripe_count).map(|_| StripeChanges::default()));
            let mut expected = Vec::new();
            for (index, length) in (0..change_count).zip(lengths.cycle()) {
                let key = Hash::digest(&usize::to_le_bytes(index));
                let value = &[index as u8 | 1; 64][..length];
                let stripe = &mut stripes[index * stripe_count / change_count];
                stripe.push_change(&key, &[0], value, None);
                append_record(&mut expected, (&key, value));
            }
            assert_eq!(digest_changes(&stripes), Hash::digest(&expected));
        }
    }
}
