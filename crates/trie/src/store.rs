//! The store and the life cycle of its versions.

use std::{
    cmp::Reverse,
    fmt,
    sync::{Arc, atomic::AtomicU64},
};

use kiroa_types::{StateVersion, SubtreeRoot};
use parking_lot::{Mutex, RwLock};

use crate::{
    Layout, ReadCounts, SegmentReader, StoreError, WriteSet,
    early::derive_provisional_versions,
    paged::Stall,
    paging::ReadPurpose,
    path::PathCache,
    restore::RestoredVersions,
    stripe::{Stripe, StripeTable},
    version::{Edge, Version},
    workers::run_tasks,
};

/// A tree of versions above an oldest retained one. Share it in an `Arc`.
///
/// A read costs one more cache miss for each 32 versions between its own and the one hashed last.
pub struct Store {
    pub(crate) layout: Layout,
    pub(crate) stripes: Vec<Stripe>,
    pub(crate) paths: PathCache,
    /// The retained versions in staging order, so a parent precedes its children.
    versions: RwLock<Vec<Arc<Version>>>,
    pub(crate) restored: RestoredVersions,
    /// `None` if the store has no files, and therefore stays resident.
    pub(crate) reader: Option<Arc<dyn SegmentReader>>,
    pub(crate) memory_limit: AtomicU64,
    pub(crate) read_counts: Mutex<ReadCounts>,
    pub(crate) block_read_count: AtomicU64,
    /// 0 if no block is pinned.
    pub(crate) pinned_height: AtomicU64,
    /// Keeps a merge from paging a stripe out during a replay. Locked before any stripe.
    pub(crate) replay_lock: Mutex<()>,
}

fn find_position(versions: &[Arc<Version>], id: StateVersion) -> Result<usize, StoreError> {
    versions
        .iter()
        .rposition(|version| version.id == id)
        .ok_or(StoreError::UnknownVersion(id))
}

impl Store {
    /// Hashes `tables`, one for each stripe, which have `record_count` records in all.
    pub(crate) fn from_tables(
        layout: Layout,
        tables: Vec<StripeTable>,
        id: StateVersion,
        record_count: u64,
        reader: Option<Arc<dyn SegmentReader>>,
    ) -> Result<Self, StoreError> {
        let version = Version::new(id, record_count, tables.len(), None);
        let stripes = run_tasks(tables, record_count as usize, |index, table| {
            Ok(Stripe::new(index, table, &version))
        })?;
        let store = Self {
            layout,
            stripes,
            paths: PathCache::default(),
            versions: RwLock::new(vec![version.clone()]),
            restored: RestoredVersions::default(),
            reader,
            memory_limit: u64::MAX.into(),
            read_counts: Mutex::default(),
            block_read_count: AtomicU64::default(),
            pinned_height: AtomicU64::default(),
            replay_lock: Mutex::default(),
        };
        store.hash_lineage(&version)?;
        Ok(store)
    }

    /// Returns the key range and segments.
    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// Returns the oldest retained version.
    pub fn get_oldest_version(&self) -> StateVersion {
        self.versions.read()[0].id
    }

    /// Returns whether `version` is retained.
    pub fn contains_version(&self, version: StateVersion) -> bool {
        find_position(&self.versions.read(), version).is_ok()
    }

    /// Returns the number of records at `version`.
    pub fn count_records(&self, version: StateVersion) -> Result<u64, StoreError> {
        Ok(self.find_version(version)?.record_count)
    }

    pub(crate) fn find_version(&self, id: StateVersion) -> Result<Arc<Version>, StoreError> {
        let versions = self.versions.read();
        let result = find_position(&versions, id).map(|position| versions[position].clone());
        drop(versions);
        result.or_else(|error| self.restored.find_hashed_version(id).ok_or(error))
    }

    pub(crate) fn find_oldest_version(&self) -> Arc<Version> {
        self.versions.read()[0].clone()
    }

    /// Makes `version` the only retained one.
    pub(crate) fn replace_versions(&self, version: Arc<Version>) {
        let removed = std::mem::replace(&mut *self.versions.write(), vec![version]);
        removed.iter().for_each(|version| version.mark_removed());
        self.restored.clear_versions();
        self.paths.clear_paths();
    }

    /// Adds `version` as a child of `base`, in constant time. It serves reads at once.
    pub fn stage(
        &self,
        base: StateVersion,
        version: StateVersion,
        write_set: WriteSet,
    ) -> Result<(), StoreError> {
        self.push_version(&mut self.versions.write(), base, version, write_set)
    }

    /// Like [`Self::stage`], but returns `None` unless `newest`, which is `base` or its child, was
    /// staged last.
    pub(crate) fn stage_after_newest(
        &self,
        newest: &Arc<Version>,
        base: &Arc<Version>,
        version: StateVersion,
        write_set: WriteSet,
    ) -> Option<Arc<Version>> {
        let mut versions = self.versions.write();
        versions
            .last()
            .filter(|last| Arc::ptr_eq(last, newest) && !base.is_removed())?;
        (self.push_version(&mut versions, base.id, version, write_set)).ok()?;
        versions.last().cloned()
    }

    pub(crate) fn get_newest_version(&self) -> Arc<Version> {
        let versions = self.versions.read();
        versions[versions.len() - 1].clone()
    }

    /// Returns whether `version` is the retained one that was staged last.
    pub(crate) fn is_newest(&self, version: &Arc<Version>) -> bool {
        (self.versions.read().last()).is_some_and(|last| Arc::ptr_eq(last, version))
    }

    fn push_version(
        &self,
        versions: &mut Vec<Arc<Version>>,
        base: StateVersion,
        version: StateVersion,
        write_set: WriteSet,
    ) -> Result<(), StoreError> {
        let parent = versions[find_position(versions, base)?].clone();
        if write_set.base() != base || write_set.layout() != self.layout {
            return Err(StoreError::WrongBase(base));
        }
        if find_position(versions, version).is_ok() {
            return Err(StoreError::AlreadyStaged(version));
        }
        let record_count = parent
            .record_count
            .saturating_add_signed(write_set.count_added_records());
        versions.push(Version::new(
            version,
            record_count,
            self.stripes.len(),
            Some(Edge { parent, write_set }),
        ));
        Ok(())
    }

    /// Returns the root at `version`, hashing it and its unhashed ancestors on the first call.
    pub fn compute_root(&self, version: StateVersion) -> Result<SubtreeRoot, StoreError> {
        self.hash_lineage(&self.find_version(version)?)
    }

    /// Returns the roots of the lower and the upper half of the keys, if `version` is retained and
    /// hashed, and the store has several stripes.
    pub fn find_half_roots(&self, version: StateVersion) -> Option<[SubtreeRoot; 2]> {
        let version = self.find_version(version).ok()?;
        version.root.get()?;
        let roots = version.list_stripe_roots();
        let (lower, upper) = roots.split_at(roots.len() / 2);
        (!lower.is_empty()).then(|| [lower, upper].map(crate::node::fold_subtrees))
    }

    pub(crate) fn hash_lineage(&self, version: &Arc<Version>) -> Result<SubtreeRoot, StoreError> {
        if let Some(root) = version.root.get() {
            return Ok(*root);
        }
        // Ancestors go first: hashing one later would move every cursor back and forth.
        let get_unhashed_parent = |child: &Arc<Version>| {
            child
                .get_edge()
                .map(|edge| edge.parent)
                .filter(|parent| parent.root.get().is_none())
        };
        let ancestors: Vec<_> =
            std::iter::successors(get_unhashed_parent(version), get_unhashed_parent).collect();
        let edges = ancestors
            .iter()
            .chain([version])
            .filter_map(|version| version.get_edge());
        let mut stripes: Vec<_> = self.stripes.iter().map(|stripe| (stripe, 0)).collect();
        for edge in edges.clone() {
            for ((_, change_count), changes) in stripes.iter_mut().zip(edge.write_set.stripes()) {
                *change_count += changes.to_delta(false).list_changes().len();
            }
        }
        // The caller claims the first task, so it can divide a very large one among the workers.
        stripes.sort_unstable_by_key(|&(_, change_count)| Reverse(change_count));
        let change_count = stripes.iter().map(|(_, change_count)| change_count).sum();
        // Stripes do not wait for each other between versions.
        self.run_attempts(
            ReadPurpose::Block,
            stripes,
            change_count,
            |(stripe, _), reads| {
                for ancestor in ancestors.iter().rev() {
                    match stripe.hash_version(ancestor, reads) {
                        // The root of an ancestor that was removed is not needed.
                        Err(Stall::Failed(StoreError::UnknownVersion(_))) => (),
                        result => result?,
                    }
                }
                stripe.hash_version(version, reads)
            },
        )?;
        for ancestor in ancestors.iter().filter(|ancestor| !ancestor.is_removed()) {
            ancestor.fold_root();
        }
        for id in edges.flat_map(|edge| derive_provisional_versions(edge.parent.id)) {
            // There usually is none.
            _ = self.discard(id);
        }
        Ok(version.fold_root())
    }

    /// Allocates the pages that the next few blocks may grow into, so that hashing does not wait
    /// for them. It is optional, and belongs between blocks.
    pub fn prefault_growth(&self) {
        self.stripes.iter().for_each(Stripe::prefault_growth);
    }

    /// Removes `version` and its descendants. Cheap.
    pub fn discard(&self, version: StateVersion) -> Result<(), StoreError> {
        let mut versions = self.versions.write();
        match find_position(&versions, version)? {
            0 => return Err(StoreError::OldestVersion(version)),
            position => versions[position].mark_removed(),
        }
        remove_orphans(&mut versions, 0);
        Ok(())
    }

    /// Makes `version` the oldest retained one and removes all that do not descend from it.
    /// Cheap if the version hashed last is `version` or a descendant; otherwise it hashes.
    /// After [`StoreError::Unreadable`] the versions are removed, and a later call frees them.
    pub fn prune(&self, version: StateVersion) -> Result<(), StoreError> {
        let (oldest, position) = {
            let mut versions = self.versions.write();
            let position = find_position(&versions, version)?;
            versions[..position]
                .iter()
                .for_each(|older| older.mark_removed());
            remove_orphans(&mut versions, position);
            (versions[0].clone(), position)
        };
        if position > 0 {
            self.restored.clear_versions();
        }
        let stripes = self
            .stripes
            .iter()
            .filter(|stripe| stripe.has_removed_cursor())
            .collect();
        let change_count = oldest.get_edge().map_or(0, |edge| edge.write_set.len());
        let result = self.reset_cursors(stripes, change_count, &oldest);
        if result.is_ok() {
            oldest.cut_edge();
        }
        self.paths.clear_paths();
        match result {
            // A concurrent call pruned `oldest` as well, and finishes the job.
            Err(StoreError::UnknownVersion(_)) => Ok(()),
            result => result,
        }
    }

    /// Moves the cursors of `stripes` to `version`, over about `change_count` changes.
    pub(crate) fn reset_cursors(
        &self,
        stripes: Vec<&Stripe>,
        change_count: usize,
        version: &Arc<Version>,
    ) -> Result<(), StoreError> {
        self.run_attempts(
            ReadPurpose::Block,
            stripes,
            change_count,
            |stripe, reads| stripe.reset_cursor(version, reads),
        )?;
        Ok(())
    }
}

/// Drops the marked versions from `versions`, with those of their descendants that do not descend
/// from the one at `oldest_position`.
fn remove_orphans(versions: &mut Vec<Arc<Version>>, oldest_position: usize) {
    for version in &versions[oldest_position + 1..] {
        if !version.has_retained_parent() {
            version.mark_removed();
        }
    }
    versions.retain(|version| !version.is_removed());
}

impl fmt::Debug for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Store")
            .field("layout", &self.layout)
            .field("oldest_version", &self.get_oldest_version())
            .finish_non_exhaustive()
    }
}
