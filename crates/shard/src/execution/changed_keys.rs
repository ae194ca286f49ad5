//! The keys that a slice may change, for the replicas that must read them from disk.

use kiroa_types::{AccessMode, KeyList, Partitioning};

use super::slice::ReadLayout;

/// The keys that a slice may change in one partition.
#[derive(Clone, Debug)]
pub(crate) struct ChangedKeys {
    /// Those that it only credits, then those that it also reads.
    keys: KeyList,
    credited_count: usize,
}

impl ChangedKeys {
    /// Returns one list for each partition.
    pub(super) fn list_partitions(layout: &ReadLayout, partitioning: Partitioning) -> Vec<Self> {
        let mut lists = vec![Vec::new(); partitioning.partition_count().into()];
        let mut append_keys = |selected_mode| {
            for (key, &mode) in layout.keys.iter().zip(&layout.key_modes) {
                if mode == selected_mode {
                    lists[usize::from(partitioning.find_partition(key))].push(*key);
                }
            }
            Vec::from_iter(lists.iter().map(Vec::len))
        };
        let credited_counts = append_keys(AccessMode::Credit);
        append_keys(AccessMode::Write);
        (lists.iter().zip(credited_counts))
            .map(|(keys, credited_count)| Self {
                keys: KeyList::from_keys(keys),
                credited_count,
            })
            .collect()
    }

    /// Returns the keys for one replica, if there are any. The one that answers the slice's read,
    /// which `is_reader`, opens the others for that.
    pub(crate) fn select_keys(&self, is_reader: bool) -> Option<KeyList> {
        let key_count = match is_reader {
            true => self.credited_count,
            false => self.keys.len(),
        };
        self.keys
            .get_prefix(key_count)
            .filter(|keys| !keys.is_empty())
    }
}
