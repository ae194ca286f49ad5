//! A cache of work that was done ahead of its use.

use std::collections::BTreeMap;

use kiroa_types::Hash;

/// Memory charged for each entry beyond its value, which also bounds their number.
const OVERHEAD_BYTES: usize = 1 << 10;

struct Entry<T> {
    sequence: u64,
    byte_count: usize,
    value: T,
}

/// Values by the digest of their content, within a limit in bytes. The oldest is evicted first.
pub struct DigestCache<T> {
    entries: BTreeMap<Hash, Entry<T>>,
    /// By sequence.
    digests: BTreeMap<u64, Hash>,
    byte_count: usize,
    max_bytes: usize,
}

impl<T> DigestCache<T> {
    /// Creates a cache of up to `max_bytes`.
    pub fn new(max_bytes: usize) -> Self {
        Self {
            entries: BTreeMap::new(),
            digests: BTreeMap::new(),
            byte_count: 0,
            max_bytes,
        }
    }

    /// Returns the memory of the entries.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Removes every value.
    pub fn clear_values(&mut self) {
        *self = Self::new(self.max_bytes);
    }

    /// Adds `value`, which has `byte_count` bytes, as the newest entry. Returns the evicted values.
    pub fn insert_value(&mut self, digest: Hash, value: T, byte_count: usize) -> Vec<T> {
        self.take_value(&digest);
        let entry = Entry {
            sequence: (self.digests.last_key_value()).map_or(0, |(last, _)| last + 1),
            byte_count: byte_count + OVERHEAD_BYTES,
            value,
        };
        self.byte_count += entry.byte_count;
        self.digests.insert(entry.sequence, digest);
        self.entries.insert(digest, entry);
        self.evict_values()
    }

    /// Records that the value of `digest` now has `byte_count` bytes.
    pub fn resize_value(&mut self, digest: &Hash, byte_count: usize) {
        if let Some(entry) = self.entries.get_mut(digest) {
            self.byte_count -= entry.byte_count;
            entry.byte_count = byte_count + OVERHEAD_BYTES;
            self.byte_count += entry.byte_count;
            self.evict_values();
        }
    }

    fn evict_values(&mut self) -> Vec<T> {
        let mut evicted = Vec::new();
        while self.byte_count > self.max_bytes
            && let Some((_, &oldest)) = self.digests.first_key_value()
        {
            evicted.extend(self.take_value(&oldest));
        }
        evicted
    }

    /// Returns the value of `digest`.
    pub fn get_mut(&mut self, digest: &Hash) -> Option<&mut T> {
        Some(&mut self.entries.get_mut(digest)?.value)
    }

    /// Iterates over the digests and values, oldest first.
    pub fn iter_values(&self) -> impl DoubleEndedIterator<Item = (Hash, &T)> {
        (self.digests.values()).map(|digest| (*digest, &self.entries[digest].value))
    }

    /// Removes and returns the value of `digest`.
    pub fn take_value(&mut self, digest: &Hash) -> Option<T> {
        let entry = self.entries.remove(digest)?;
        self.digests.remove(&entry.sequence);
        self.byte_count -= entry.byte_count;
        Some(entry.value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_entries_are_evicted_and_a_repeated_one_counts_once() {
        let mut cache = DigestCache::new(3 * (OVERHEAD_BYTES + 10));
        for index in [0, 1, 2, 0, 3] {
            cache.insert_value(Hash([index; 32]), index, 10);
        }
        let values = [0, 1, 2, 3].map(|index| cache.take_value(&Hash([index; 32])));
        assert_eq!(values, [Some(0), None, Some(2), Some(3)]);
        assert_eq!(cache.byte_count(), 0);
    }
}
