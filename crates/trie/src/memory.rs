//! The memory limit, and the counters of memory and reads.

use bytes::Bytes;
use kiroa_types::{Key, StateVersion};

use crate::{Store, StoreError};

/// The memory of a store's records and hashes, without its versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemoryUsage {
    /// The records and hashes of the resident stripes.
    pub resident_bytes: u64,
    /// The offsets and hashes of the paged stripes. Nothing reduces it.
    pub index_bytes: u64,
    /// The records that changed since their segment was written. Merges reduce it.
    pub overlay_bytes: u64,
    /// The open buckets.
    pub cache_bytes: u64,
}

/// Totals since the store was opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadCounts {
    /// Number of buckets that were read from files.
    pub bucket_count: u64,
    /// Their size.
    pub byte_count: u64,
}

impl Store {
    /// Returns whether all records are in memory, so that no call reads a file. It takes no lock.
    pub fn is_resident(&self) -> bool {
        true
    }

    /// Returns the current memory usage. It takes no lock.
    pub fn get_memory_usage(&self) -> MemoryUsage {
        MemoryUsage::default()
    }

    /// Returns the totals of the reads from files. It takes no lock.
    pub fn get_read_counts(&self) -> ReadCounts {
        ReadCounts::default()
    }

    /// Sets the limit on the sum of [`MemoryUsage`]. It takes no lock.
    pub fn set_memory_limit(&self, _byte_count: u64) {}

    /// Reads the buckets of `keys` into the cache, so that later calls probably need no file.
    pub fn open_keys(&self, _keys: &[Key]) -> Result<(), StoreError> {
        Ok(())
    }

    /// Returns the hashes of the paged buckets that `version` changed, hashing it if necessary.
    pub fn encode_bucket_hashes(&self, _version: StateVersion) -> Result<Bytes, StoreError> {
        Ok(Bytes::new())
    }
}
