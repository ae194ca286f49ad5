//! Work on keys whose block is not known yet. See `journal/prepared-keys.md`.

use kiroa_types::{Key, KeyList};

use crate::{Store, workers::run_tasks};

impl Store {
    /// Looks up the keys of `lists` and hashes their buckets, so that one of the next few versions
    /// resolves and hashes their changes faster. It changes no result. Keys of other partitions and
    /// of paged stripes are ignored, as are those beyond `max_bytes` of memory for all calls.
    pub fn prepare_keys(&self, lists: &[KeyList], max_bytes: usize) {
        let key_count = lists.iter().map(KeyList::len).sum();
        let range = self.layout.get_partition_range();
        let keys = (lists.iter().flat_map(KeyList::as_keys))
            .map(|key| (key.get_prefix(), key))
            .filter(|(prefix, _)| range.contains(*prefix))
            .map(|item| Ok((item.0, item)));
        let prepare_stripe = |index: usize, mut keys: Vec<(u64, &Key)>| {
            keys.sort_unstable_by_key(|(prefix, _)| *prefix);
            keys.dedup_by_key(|(prefix, _)| *prefix);
            let keys: Vec<_> = keys.into_iter().map(|(_, key)| key).collect();
            self.stripes[index].prepare_keys(&keys, max_bytes / self.stripes.len());
            Ok(())
        };
        (self.layout.group_by_stripe(key_count, keys))
            .and_then(|groups| run_tasks(groups, key_count, prepare_stripe))
            .expect("no task fails");
    }

    /// Returns the memory that [`Self::prepare_keys`] holds. It waits for no call.
    pub fn count_prepared_bytes(&self) -> u64 {
        self.stripes.iter().map(|it| it.get_prepared_bytes()).sum()
    }
}
