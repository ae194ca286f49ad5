//! The values and ranks that the keys of a write set have at its base version.

use kiroa_types::Key;

use crate::{
    changes::{NO_RANK, find_neighborhood},
    record::compare_keys,
    shape::PrefixRange,
    table::BURST_SIZE,
    view::{View, look_up_burst},
    workers::run_locked_tasks,
};

/// A stripe with more keys than this, which only a large or crafted block has, uses several threads.
const KEYS_PER_TASK: usize = 2048;

/// A key's record at the base version.
#[derive(Clone, Copy)]
pub(crate) struct BaseRecord<'a> {
    /// Empty if the record is absent.
    pub(crate) value: &'a [u8],
    /// The number of lower neighbors, if the record exists. From [`NO_RANK`] on it is a lower bound.
    pub(crate) rank: Option<usize>,
}

/// Returns the record in `view` of the key of each of `items`, which are sorted by key.
pub(crate) fn find_base_records<'a, 'k, T: Sync>(
    view: View<'a>,
    items: &[T],
    get_key: impl Fn(&T) -> &'k Key + Sync,
) -> Vec<BaseRecord<'a>> {
    // A long path has no cheap test for a key's neighbors, and arises only under a backlog.
    if view.table.prepared().is_empty() || view.path.is_filtered() {
        return look_up_records(view, items, get_key);
    }
    let deltas: Vec<_> = view.list_deltas().collect();
    let (mut records, mut misses) = (Vec::with_capacity(items.len()), Vec::new());
    let get_item_key = |index: usize| get_key(&items[index]);
    (view.table.prepared()).visit_values(items.len(), get_item_key, |index, value| {
        let prefix = get_item_key(index).get_prefix();
        let value = value.filter(|_| !deltas.iter().any(|it| it.changes.may_contain(prefix)));
        if value.is_none() {
            misses.push(index);
        }
        let value = value.unwrap_or_default();
        let rank = (!value.is_empty()).then_some(0);
        records.push(BaseRecord { value, rank });
    });
    let found = look_up_records(view, &misses, |&index| get_key(&items[index]));
    for (&index, record) in misses.iter().zip(found) {
        records[index] = record;
    }
    records
}

/// Like [`find_base_records`], without the prepared keys.
fn look_up_records<'a, 'k, T: Sync>(
    view: View<'a>,
    items: &[T],
    get_key: impl Fn(&T) -> &'k Key + Sync,
) -> Vec<BaseRecord<'a>> {
    let parts = run_locked_tasks(
        items.chunks(KEYS_PER_TASK).collect(),
        items.len(),
        |items| {
            let mut finder = Finder {
                view,
                neighborhood: PrefixRange::ALL,
                added_counts: Vec::new(),
                first_unranked_key: None,
                records: Vec::with_capacity(items.len()),
            };
            for burst in items.chunks(BURST_SIZE) {
                finder.append_burst(burst.len(), |index| get_key(&burst[index]));
            }
            finder.records
        },
    );
    parts.concat()
}

struct Finder<'a> {
    view: View<'a>,
    /// The range that `added_counts` describes.
    neighborhood: PrefixRange,
    /// The ascending keys that the deltas create or delete, each with the net number of records
    /// that they add up to and including it.
    added_counts: Vec<(&'a Key, isize)>,
    /// A key of `neighborhood` with at least [`NO_RANK`] lower neighbors.
    first_unranked_key: Option<Key>,
    records: Vec<BaseRecord<'a>>,
}

impl<'a> Finder<'a> {
    #[inline(always)]
    fn append_burst<'k>(&mut self, key_count: usize, get_key: impl Fn(usize) -> &'k Key) {
        let View { table, path } = self.view;
        let start = self.records.len();
        // The existing keys that have no neighbor in the table but may have one in a delta.
        let (mut indexes, mut first_prefixes, mut count) = ([0; BURST_SIZE], [0; BURST_SIZE], 0);
        look_up_burst(
            path,
            key_count,
            |index| (table, get_key(index)),
            |index, lookup| {
                let (key, value) = (get_key(index), lookup.value);
                let neighborhood = find_neighborhood(key.get_prefix());
                let records = lookup.candidates.records.iter();
                let is_isolated = lookup.candidates.has_all_neighbors
                    && records
                        .filter(|record| neighborhood.contains(record.get_prefix()))
                        .all(|record| record.key == *key);
                let rank = match (value.is_empty(), is_isolated) {
                    (true, _) => None,
                    (false, true) => Some(0),
                    (false, false) => Some(self.count_lower_neighbors(key)),
                };
                (indexes[count], first_prefixes[count]) = (index, neighborhood.first);
                count += usize::from(
                    !value.is_empty()
                        & is_isolated
                        & (lookup.has_visited_delta | path.is_filtered()),
                );
                self.records.push(BaseRecord { value, rank });
            },
        );
        path.prefetch_search(&first_prefixes[..count]);
        path.search_deltas(&first_prefixes[..count], |position, delta| {
            let (index, neighborhood) = (
                indexes[position],
                find_neighborhood(first_prefixes[position]),
            );
            let has_neighbor = (delta.select_changes(neighborhood).iter())
                .any(|change| change.key != *get_key(index));
            if has_neighbor {
                self.records[start + index].rank = Some(self.count_lower_neighbors(get_key(index)));
            }
            has_neighbor
        });
    }

    #[cold]
    fn count_lower_neighbors(&mut self, key: &Key) -> usize {
        let neighborhood = find_neighborhood(key.get_prefix());
        if self.neighborhood != neighborhood {
            self.collect_added_counts(neighborhood);
        }
        // Counting takes a second descent, which most keys with a long common prefix thus avoid.
        if (self.first_unranked_key).is_some_and(|first| compare_keys(&first, key).is_le()) {
            return NO_RANK.into();
        }
        let lower_count =
            (self.added_counts).partition_point(|(other, _)| compare_keys(other, key).is_lt());
        let added_count = self.added_counts[..lower_count]
            .last()
            .map_or(0, |(_, count)| *count);
        let rank = (self.view.table.count_lower_neighbors(key)).saturating_add_signed(added_count);
        if rank >= NO_RANK.into() {
            self.first_unranked_key = Some(*key);
        }
        rank
    }

    fn collect_added_counts(&mut self, neighborhood: PrefixRange) {
        (self.neighborhood, self.first_unranked_key) = (neighborhood, None);
        self.added_counts.clear();
        for delta in self.view.list_deltas() {
            let counts = (delta.select_changes(neighborhood).iter())
                .map(|change| (&change.key, change.count_added_records() * delta.get_sign()));
            self.added_counts
                .extend(counts.filter(|(_, count)| *count != 0));
        }
        (self.added_counts).sort_by(|left, right| compare_keys(left.0, right.0));
        for index in 1..self.added_counts.len() {
            self.added_counts[index].1 += self.added_counts[index - 1].1;
        }
    }
}
