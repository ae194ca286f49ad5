//! Applying many encoded write sets without hashing each. See `journal/catch-up.md`.

use std::sync::Arc;

use kiroa_types::{StateVersion, SubtreeRoot};

use crate::{
    Layout, Store, StoreError,
    encoding::{EMPTY_WRITE_SET, Entry, parse_entries},
    version::{Edge, Version},
    workers::run_tasks,
};

/// Number of write sets that are parsed at once. Parsing expands them about sevenfold.
const PARSED_SET_COUNT: usize = 32;

/// Parses consecutive `write_sets`, and calls `apply` in parallel with each stripe's index and its
/// entries of each write set in turn. `is_selected` receives a write set's index and a prefix.
pub(crate) fn apply_by_stripe<O: Send>(
    layout: &Layout,
    write_sets: &[&[u8]],
    is_selected: impl Fn(usize, u64) -> bool + Sync,
    apply: impl Fn(usize, Vec<Vec<Entry<'_>>>) -> Result<O, StoreError> + Sync,
) -> Result<Vec<O>, StoreError> {
    // An entry for an existing counter has about 8 bytes.
    let entry_count = write_sets.iter().map(|encoded| encoded.len() / 8).sum();
    let parsed_sets = run_tasks(write_sets.to_vec(), entry_count, |index, encoded| {
        parse_entries(layout, encoded, |prefix| is_selected(index, prefix))
    })?;
    let mut stripe_groups: Vec<_> = (0..layout.stripe_count()).map(|_| Vec::new()).collect();
    for (index, entries) in parsed_sets
        .into_iter()
        .flat_map(|groups| groups.into_iter().enumerate())
    {
        stripe_groups[index].push(entries);
    }
    run_tasks(stripe_groups, entry_count, apply)
}

impl Store {
    /// Advances the store from `base` over consecutive results of
    /// [`WriteSet::encode`](crate::WriteSet::encode), and hashes only the result, which becomes
    /// the only retained version, `version`. Returns its root.
    ///
    /// Concurrent reads and proofs are right or fail with [`StoreError::UnknownVersion`]; no other
    /// call may run meanwhile. After an error, drop the store.
    pub fn replay_write_sets(
        &self,
        base: StateVersion,
        version: StateVersion,
        write_sets: &[&[u8]],
    ) -> Result<SubtreeRoot, StoreError> {
        let (base, stripe_count) = (self.find_version(base)?, self.stripes.len());
        let _guard = self.replay_lock.lock();
        if !self.is_resident() {
            return self.replay_paged(base, version, write_sets);
        }
        self.reset_cursors(self.stripes.iter().collect(), 0, &base)?;
        // No path leads from this cursor to a version, so no reader sees a table in between.
        let detached_cursor = Version::new(version, 0, 0, None);
        for stripe in &self.stripes {
            stripe.replace_cursor(&detached_cursor);
        }
        let mut dirty_prefixes = vec![Vec::new(); stripe_count];
        for write_sets in write_sets.chunks(PARSED_SET_COUNT) {
            let results = apply_by_stripe(
                &self.layout,
                write_sets,
                |_, _| true,
                |index, groups| self.stripes[index].apply_entries(groups),
            )?;
            for (prefixes, new_prefixes) in dirty_prefixes.iter_mut().zip(results) {
                prefixes.extend(new_prefixes);
            }
        }
        let record_count = self
            .stripes
            .iter()
            .map(|stripe| stripe.count_replayed_records());
        let result = Version::new(version, record_count.sum(), stripe_count, None);
        let dirty_count = dirty_prefixes.iter().map(Vec::len).sum();
        run_tasks(dirty_prefixes, dirty_count, |index, prefixes| {
            self.stripes[index].finish_replay(&result, prefixes);
            Ok(())
        })?;
        self.replace_versions(result);
        self.compute_root(version)
    }

    /// Hashes each write set, since the next one's buckets are checked against the tree.
    fn replay_paged(
        &self,
        mut base: Arc<Version>,
        id: StateVersion,
        write_sets: &[&[u8]],
    ) -> Result<SubtreeRoot, StoreError> {
        // Without a write set, the version still needs its new id.
        let empty_set = [&EMPTY_WRITE_SET[..]];
        for encoded in if write_sets.is_empty() {
            &empty_set
        } else {
            write_sets
        } {
            let write_set = self.decode_at_version(&base, encoded)?;
            let record_count = base
                .record_count
                .saturating_add_signed(write_set.count_added_records());
            let edge = Edge {
                parent: base,
                write_set,
            };
            base = Version::new(id, record_count, self.stripes.len(), Some(edge));
            self.hash_lineage(&base)?;
            base.cut_edge();
        }
        self.replace_versions(base);
        self.compute_root(id)
    }
}
