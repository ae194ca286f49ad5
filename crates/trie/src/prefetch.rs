//! Values that are read before the version that needs them exists.

use kiroa_types::{Key, KeyList, StateVersion, ValueList};

use crate::{
    Store, StoreError, changes::Delta, read::create_value_list, record::append_value, version::Path,
};

/// The values of some keys at one version, in a form that is quick to bring to another.
#[derive(Debug)]
pub struct PrefetchedValues {
    version: StateVersion,
    keys: KeyList,
    /// A quarter of the size of `keys`, and enough to rule out nearly every change.
    prefixes: Vec<u64>,
    values: ValueList,
    /// The boundaries of the entries in the bytes of `values`.
    offsets: Vec<usize>,
}

impl Store {
    /// Reads `keys` at `version`, for [`Self::update_values`].
    pub fn prefetch_values(
        &self,
        version: StateVersion,
        keys: &KeyList,
    ) -> Result<PrefetchedValues, StoreError> {
        let values = self.read(version, keys.as_keys())?;
        let mut offsets = Vec::with_capacity(keys.len() + 1);
        let end = values.iter().fold(0, |offset, value| {
            offsets.push(offset);
            offset + 1 + value.len()
        });
        offsets.push(end);
        Ok(PrefetchedValues {
            version,
            keys: keys.clone(),
            prefixes: keys.as_keys().iter().map(Key::get_prefix).collect(),
            values,
            offsets,
        })
    }

    /// Returns the values of the prefetched keys at exactly `version`, which may be on another
    /// branch. It consults only the write sets in between, so it takes no stripe's lock. It fails
    /// if either version is not retained.
    pub fn update_values(
        &self,
        version: StateVersion,
        prefetched: &PrefetchedValues,
    ) -> Result<ValueList, StoreError> {
        let source = self.find_version(prefetched.version)?;
        let path = Path::find(&source, &self.find_version(version)?)?;
        let mut changes = Vec::new();
        for deltas in path.list_steps().rev() {
            self.find_changes(prefetched, &deltas, &mut changes);
        }
        // The sort is stable, so the last step's change to a key is the one that stays.
        changes.sort_by_key(|&(index, _)| index);
        changes.dedup_by_key(|&mut (index, _)| index);
        Ok(prefetched.replace_values(&changes))
    }

    /// Appends the index and new value of each key that `deltas`, one for each stripe, change.
    fn find_changes<'a>(
        &self,
        prefetched: &PrefetchedValues,
        deltas: &[Delta<'a>],
        changes: &mut Vec<(usize, &'a [u8])>,
    ) {
        let find_delta = |prefix| deltas[self.layout.find_stripe(prefix)];
        // This loop has no unpredictable branch, so its cache misses overlap.
        let (mut indexes, mut index_count) = (vec![0; prefetched.prefixes.len()], 0);
        for (index, &prefix) in prefetched.prefixes.iter().enumerate() {
            indexes[index_count] = index;
            index_count += usize::from(find_delta(prefix).changes.may_contain(prefix));
        }
        let keys = prefetched.keys.as_keys();
        let candidates = (indexes[..index_count].iter()).map(|&index| (index, &keys[index]));
        for (_, key) in candidates.clone() {
            let prefix = key.get_prefix();
            find_delta(prefix).changes.prefetch_candidates(prefix);
        }
        for (index, key) in candidates {
            let value = find_delta(key.get_prefix()).find_value(key);
            changes.extend(value.map(|value| (index, value)));
        }
    }
}

impl PrefetchedValues {
    /// Returns the values with those at the ascending indexes of `changes` replaced.
    fn replace_values(&self, changes: &[(usize, &[u8])]) -> ValueList {
        if changes.is_empty() {
            return self.values.clone();
        }
        let old_bytes = self.values.as_bytes();
        let (mut bytes, mut start) = (Vec::with_capacity(old_bytes.len() + 8 * changes.len()), 0);
        for &(index, value) in changes {
            bytes.extend_from_slice(&old_bytes[start..self.offsets[index]]);
            append_value(&mut bytes, value);
            start = self.offsets[index + 1];
        }
        bytes.extend_from_slice(&old_bytes[start..]);
        create_value_list(bytes)
    }
}
