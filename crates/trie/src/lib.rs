//! The in-memory versioned Merkle store of one partition, and state proofs.
//!
//! Every method takes `&self`, may be called from any thread (rayon workers included) and runs
//! large inputs on the ambient rayon pool. Results do not depend on the scheduling.
#![allow(unused_variables, dead_code)]

mod error;
mod layout;

use bytes::Bytes;
use kiroa_types::{
    GenesisSource, Hash, Key, StateVersion, SubtreeRoot, UpdateList, Value, ValueList,
};
use serde::{Deserialize, Serialize};

pub use error::StoreError;
pub use layout::{Layout, MAX_SEGMENTS};

impl Layout {
    fn check_key(&self, key: &Key) -> Result<(), StoreError> {
        todo!()
    }
    fn find_prefix_segment(&self, prefix: u64) -> usize {
        todo!()
    }
}

/// A tree of versions above an oldest retained one. Share it in an `Arc`.
#[derive(Debug)]
pub struct Store {}

impl Store {
    /// Returns the key range and segments.
    pub fn layout(&self) -> Layout {
        todo!()
    }
    /// Returns the oldest retained version.
    pub fn get_oldest_version(&self) -> StateVersion {
        todo!()
    }
    /// Returns whether `version` is retained.
    pub fn contains_version(&self, version: StateVersion) -> bool {
        todo!()
    }
    /// Returns the number of records at `version`.
    pub fn count_records(&self, version: StateVersion) -> Result<u64, StoreError> {
        todo!()
    }
    /// Returns the values of `keys` at exactly `version`.
    pub fn read(&self, version: StateVersion, keys: &[Key]) -> Result<ValueList, StoreError> {
        todo!()
    }
    /// Resolves one block's updates against `base`, without changing the store.
    pub fn resolve(
        &self,
        base: StateVersion,
        updates: &[UpdateList],
    ) -> Result<WriteSet, StoreError> {
        todo!()
    }
    /// Validates and decodes the result of [`WriteSet::encode`] against its `base`.
    pub fn decode_write_set(
        &self,
        base: StateVersion,
        encoded: &[u8],
    ) -> Result<WriteSet, StoreError> {
        todo!()
    }
    /// Adds `version` as a child of `base`, in constant time. It serves reads at once.
    pub fn stage(
        &self,
        base: StateVersion,
        version: StateVersion,
        write_set: WriteSet,
    ) -> Result<(), StoreError> {
        todo!()
    }
    /// Returns the root at `version`, hashing it and its unhashed ancestors on the first call.
    pub fn compute_root(&self, version: StateVersion) -> Result<SubtreeRoot, StoreError> {
        todo!()
    }
    /// Removes `version` and its descendants. Cheap.
    pub fn discard(&self, version: StateVersion) -> Result<(), StoreError> {
        todo!()
    }
    /// Makes `version` the oldest retained one and removes all that do not descend from it.
    /// Cheap if `version` is hashed; otherwise it hashes.
    pub fn prune(&self, version: StateVersion) -> Result<(), StoreError> {
        todo!()
    }
    /// Returns the path from the partition's root towards `key` at `version`.
    pub fn prove(&self, version: StateVersion, key: &Key) -> Result<PartialProof, StoreError> {
        todo!()
    }
    /// Returns a segment's records at exactly `version`: sorted, each `key, length u8, value`.
    pub fn export_segment(
        &self,
        version: StateVersion,
        segment_index: usize,
    ) -> Result<Bytes, StoreError> {
        todo!()
    }
}

/// The canonical changes of one block in one partition. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct WriteSet {}

impl WriteSet {
    /// Returns the version that the changes apply to.
    pub fn base(&self) -> StateVersion {
        todo!()
    }
    /// Returns the number of changed keys.
    pub fn len(&self) -> usize {
        todo!()
    }
    /// Returns whether no key changes.
    pub fn is_empty(&self) -> bool {
        todo!()
    }
    /// Iterates over the changed keys, ascending, with their new values; empty means deleted.
    pub fn iter(&self) -> impl Iterator<Item = (&Key, &[u8])> {
        std::iter::empty()
    }
    /// Computes the digest of the keys and new values.
    pub fn digest(&self) -> Hash {
        todo!()
    }
    /// Encodes the changes relative to the base version, in about 7 bytes for an existing counter.
    pub fn encode(&self) -> Bytes {
        todo!()
    }
}

/// Loads records, then becomes a [`Store`]. Drop it after an error.
#[derive(Debug)]
pub struct StoreBuilder {}

impl StoreBuilder {
    /// Creates a builder without records.
    pub fn new(layout: Layout) -> Self {
        todo!()
    }
    /// Adds the partition's genesis records.
    pub fn load_genesis(&self, source: &dyn GenesisSource) -> Result<(), StoreError> {
        todo!()
    }
    /// Adds records of the partition in any order, from any thread.
    pub fn load_records(&self, records: &[(Key, Value)]) -> Result<(), StoreError> {
        todo!()
    }
    /// Validates and adds the result of [`Store::export_segment`], in any order, from any thread.
    pub fn load_segment(&self, segment_index: usize, records: &[u8]) -> Result<(), StoreError> {
        todo!()
    }
    /// Applies the result of [`WriteSet::encode`], without hashing, to the segments whose index
    /// `is_selected` accepts. Those segments must be at the write set's base version.
    pub fn apply_write_set(
        &self,
        encoded: &[u8],
        is_selected: impl Fn(usize) -> bool,
    ) -> Result<(), StoreError> {
        todo!()
    }
    /// Hashes all records and returns a store whose only version is `version`.
    pub fn finish(self, version: StateVersion) -> Result<Store, StoreError> {
        todo!()
    }
}

/// Iterates over packed records, such as an exported segment. It ends after the first error.
pub fn decode_records(records: &[u8]) -> impl Iterator<Item = Result<(&Key, &[u8]), StoreError>> {
    std::iter::empty()
}

/// The record at the end of a proof's path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProofLeaf {
    /// Key of the record.
    pub key: Key,
    /// Digest of the record's value.
    pub value_hash: Hash,
}

/// An inclusion or exclusion proof under the state root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// The sibling of each node on the key's path, from the root downwards.
    pub siblings: Vec<Hash>,
    /// The record at the end of the path; `None` if the path ends in an empty subtree.
    pub leaf: Option<ProofLeaf>,
}

/// The part of a proof below the root of the key's partition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartialProof(pub Proof);

/// The reason that a root or proof is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The number of partition roots is not a power of two up to 256.
    #[error("expected a power of two up to 256 of partition roots, found {0}")]
    InvalidPartitionCount(usize),
}

/// Folds the roots of all partitions, in partition order, into the state root.
pub fn fold_roots(partition_roots: &[SubtreeRoot]) -> Result<Hash, ProofError> {
    todo!()
}

/// Extends the proof from the partition of `key` to the state root.
pub fn assemble_proof(
    partition_roots: &[SubtreeRoot],
    key: &Key,
    partial_proof: &PartialProof,
) -> Result<Proof, ProofError> {
    todo!()
}

/// Checks that `key` has `value`, possibly [`Value::ABSENT`], in the state with `state_root`.
pub fn verify_proof(
    state_root: &Hash,
    key: &Key,
    value: &Value,
    proof: &Proof,
) -> Result<(), ProofError> {
    todo!()
}
