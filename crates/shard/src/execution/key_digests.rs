//! Digests of declared keys, which hosts compare before they exchange data by position.

use std::hash::{BuildHasher, Hasher};

use foldhash::quality::FixedState;
use kiroa_planner::KeyDigest;
use kiroa_types::AccessSets;
use zerocopy::IntoBytes;

use super::slice::{DeclaredTransactions, ReadLayout};

/// Digests every access of a slice. A host executes only a program with its own digest, so all
/// hosts also number the cells of the serial executor's request and reply alike.
pub(super) fn digest_slice(sets: &AccessSets, layout: &ReadLayout) -> KeyDigest {
    let modes = Vec::from_iter(layout.access_modes.iter().map(|&mode| mode as u8));
    let mut hasher = FixedState::default().build_hasher();
    hasher.write(layout.key_indexes.as_bytes());
    hasher.write(&modes);
    hasher.write(sets.ends.as_bytes());
    let mut digest = KeyDigest(hasher.finish());
    for (index, key) in (0..).zip(&layout.keys) {
        digest.toggle_key(index, key);
    }
    digest
}

/// Digests the accesses of the transactions with `indexes` by their fingerprints.
pub(super) fn digest_transactions(
    declared: &DeclaredTransactions,
    indexes: impl Iterator<Item = usize>,
) -> KeyDigest {
    let mut entries = Vec::new();
    for range in indexes.map(|index| declared.sets.get_range(index)) {
        entries.push(range.len() as u32);
        let modes = declared.sets.accesses[range.clone()].iter();
        let accesses = modes.zip(&declared.fingerprints[range]);
        entries.extend(accesses.map(|(access, fingerprint)| fingerprint << 2 | access.mode as u32));
    }
    KeyDigest(FixedState::default().hash_one(entries.as_bytes()))
}
