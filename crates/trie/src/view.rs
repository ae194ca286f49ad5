//! The records of one stripe at any version: a table with the deltas of a path laid over it.

use kiroa_types::Key;

use crate::{
    changes::Delta,
    path::{EMPTY_PATH, Path},
    record::{RecordRef, compare_keys},
    shape::PrefixRange,
    table::{BURST_SIZE, Candidates, Table, locate_candidates},
};

#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub(crate) table: &'a Table,
    /// Starts at the table's version.
    pub(crate) path: &'a Path,
}

impl<'a> View<'a> {
    /// Returns the view of the table's own version.
    pub(crate) fn from_table(table: &'a Table) -> Self {
        Self {
            table,
            path: &EMPTY_PATH,
        }
    }

    /// Lists the stripe's deltas, the last to apply first.
    pub(crate) fn list_deltas(self) -> impl Iterator<Item = Delta<'a>> {
        let prefix = self.table.shape().range.first;
        (self.path.steps().iter()).map(move |step| step.find_delta(prefix))
    }

    /// Replaces `records` with the first `max_count` of those in `range`, in key order.
    #[inline]
    pub(crate) fn collect_records(
        self,
        range: PrefixRange,
        max_count: usize,
        records: &mut Vec<RecordRef<'a>>,
    ) {
        records.clear();
        self.path.append_changes(range, records);
        // Each change may delete one of the table's records.
        let change_count = records.len();
        (self.table).collect_records(range, max_count.saturating_add(2 * change_count), records);
        if change_count > 0 {
            keep_first_entries(records);
            records.truncate(max_count);
        }
    }
}

/// Sorts `changes` by key, and keeps the first entry of each key.
pub(crate) fn keep_first_changes(changes: &mut Vec<RecordRef<'_>>) {
    changes.sort_by(|left, right| compare_keys(left.0, right.0));
    changes.dedup_by_key(|(key, _)| *key);
}

/// Like [`keep_first_changes`], and drops the entries without a value.
pub(crate) fn keep_first_entries(records: &mut Vec<RecordRef<'_>>) {
    keep_first_changes(records);
    records.retain(|(_, value)| !value.is_empty());
}

/// The result of looking up one key.
pub(crate) struct Lookup<'a> {
    /// Empty if the key is absent.
    pub(crate) value: &'a [u8],
    pub(crate) candidates: Candidates<'a>,
    /// Whether the search of the path visited any delta.
    pub(crate) has_visited_delta: bool,
}

/// Looks up at most [`BURST_SIZE`] keys at the target of `path`. `get_request` returns each with
/// its table, which is at the path's source. `visit` receives each key's index and result.
#[inline(always)]
pub(crate) fn look_up_burst<'a, 'k>(
    path: &'a Path,
    key_count: usize,
    get_request: impl Fn(usize) -> (&'a Table, &'k Key),
    mut visit: impl FnMut(usize, Lookup<'a>),
) {
    let mut prefixes = [0; BURST_SIZE];
    let prefixes = &mut prefixes[..key_count];
    for (index, prefix) in prefixes.iter_mut().enumerate() {
        *prefix = get_request(index).1.get_prefix();
    }
    path.prefetch_search(prefixes);
    let located = locate_candidates(key_count, |index| (get_request(index).0, prefixes[index]));
    let (mut changed_values, mut visited_mask) = ([None; BURST_SIZE], 0u64);
    path.search_deltas(prefixes, |index, delta| {
        visited_mask |= 1 << index;
        changed_values[index] = delta.find_value(get_request(index).1);
        changed_values[index].is_some()
    });
    for index in 0..key_count {
        let ((table, key), candidates) = (get_request(index), located[index]);
        let lookup = Lookup {
            value: changed_values[index].unwrap_or_else(|| candidates.find_value(table, key)),
            candidates,
            has_visited_delta: visited_mask >> index & 1 == 1,
        };
        visit(index, lookup);
    }
}
