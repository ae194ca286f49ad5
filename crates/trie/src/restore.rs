//! Versions below the oldest retained one, restored from their encoded write sets.
//!
//! A load or a replay leaves one version. The earlier ones form a branch from it, whose edges are the
//! inverse write sets. No cursor enters that branch, so a restoration does not delay the next block.
//! See `journal/n-split-drops-retained-versions.md`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::Poll,
};

use bytes::Bytes;
use kiroa_types::{Hash, StateVersion, SubtreeRoot};
use parking_lot::Mutex;

use crate::{
    Store, StoreError, WriteSet,
    encoding::{Entry, parse_inverse_entries},
    node::{fold_subtrees, hash_parent, is_leaf},
    prove::{describe_node, get_first_key},
    stripe::TOP_LEVEL,
    undo_tree::UndoTree,
    version::{Edge, StripeSummary, Version},
};

/// Bounds the restored versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestoreLimits {
    /// The lowest height.
    pub min_height: u64,
    /// The versions end with the one whose write set reaches this size.
    pub max_bytes: u64,
}

/// A restored version, and the size of the write sets that lead to it.
type RestoredVersion = (Arc<Version>, u64);

/// The right to restore a version. A store has at most one at a time.
#[derive(Debug)]
pub struct Restoration {
    is_restoring: Arc<AtomicBool>,
    /// The height that the previous step has reached.
    lowest_height: u64,
}

impl Drop for Restoration {
    fn drop(&mut self) {
        self.is_restoring.store(false, SeqCst);
    }
}

#[derive(Default)]
pub(crate) struct RestoredVersions {
    /// Whether a [`Restoration`] exists.
    is_restoring: Arc<AtomicBool>,
    /// By descending height, from the parent of the oldest retained version on.
    versions: Mutex<Vec<RestoredVersion>>,
}

impl RestoredVersions {
    fn find_version(&self, id: StateVersion) -> Option<Arc<Version>> {
        let versions = self.versions.lock();
        let entry = versions.iter().find(|(version, _)| version.id == id);
        entry.map(|(version, _)| version.clone())
    }

    /// Returns the version `id` if it has its root, so that no call moves a cursor to it.
    pub(crate) fn find_hashed_version(&self, id: StateVersion) -> Option<Arc<Version>> {
        self.find_version(id).filter(|it| it.root.get().is_some())
    }

    pub(crate) fn clear_versions(&self) {
        let versions = std::mem::take(&mut *self.versions.lock());
        drop(versions);
    }
}

fn create_child(parent: &Arc<Version>, id: StateVersion, write_set: WriteSet) -> Arc<Version> {
    let record_count = (parent.record_count).saturating_add_signed(write_set.count_added_records());
    let (stripe_count, parent) = (write_set.stripes().len(), parent.clone());
    let edge = Edge { parent, write_set };
    Version::new(id, record_count, stripe_count, Some(edge))
}

impl Store {
    /// Returns `None` while another restoration exists.
    pub fn begin_restoration(&self) -> Option<Restoration> {
        let is_restoring = &self.restored.is_restoring;
        (!is_restoring.swap(true, SeqCst)).then(|| Restoration {
            is_restoring: is_restoring.clone(),
            lowest_height: u64::MAX,
        })
    }

    /// Makes `version`, an ancestor of the oldest retained one, available for reads and proofs until
    /// that one is pruned. Each call undoes one block or hashes one stripe. The last returns the root,
    /// or `None` if the version is beyond `limits` or a block is missing.
    ///
    /// `read_block` returns the parent of a version and the encoded write set between them. The root
    /// must be compatible with `expected_root`.
    pub fn step_restoration<E: From<StoreError>>(
        &self,
        restoration: &mut Restoration,
        version: StateVersion,
        expected_root: SubtreeRoot,
        limits: RestoreLimits,
        read_block: impl FnOnce(StateVersion) -> Result<Option<(StateVersion, Bytes)>, E>,
    ) -> Result<Poll<Option<SubtreeRoot>>, E> {
        if version.height < limits.min_height {
            return Ok(Poll::Ready(None));
        }
        let Some(restored) = self.restored.find_version(version) else {
            let (lowest, byte_count) = self.find_lowest_version(&self.restored.versions.lock());
            // Pruning has removed the result of an earlier step, so `limits` are outdated.
            if lowest.id.height > restoration.lowest_height {
                return Err(StoreError::UnknownVersion(version).into());
            }
            if lowest.id.height <= version.height || byte_count >= limits.max_bytes {
                return Ok(Poll::Ready(None));
            }
            let Some((parent_id, encoded)) = read_block(lowest.id)? else {
                return Ok(Poll::Ready(None));
            };
            let write_set = self.decode_inverse(&lowest, &encoded)?;
            let byte_count = byte_count + write_set.count_retained_bytes() as u64;
            let mut versions = self.restored.versions.lock();
            if !Arc::ptr_eq(&self.find_lowest_version(&versions).0, &lowest) {
                return Err(StoreError::UnknownVersion(version).into());
            }
            versions.push((create_child(&lowest, parent_id, write_set), byte_count));
            restoration.lowest_height = parent_id.height;
            return Ok(Poll::Pending);
        };
        restoration.lowest_height = version.height;
        if let Some(index) = (0..self.stripes.len()).find(|&it| restored.get_summary(it).is_none())
        {
            restored.set_summary(index, self.summarize_restored(&restored, index)?);
            return Ok(Poll::Pending);
        }
        if !fold_subtrees(&restored.list_stripe_roots()).is_compatible(expected_root) {
            let reason = "undoing the write sets does not give the version's root";
            return Err(StoreError::Malformed { offset: 0, reason }.into());
        }
        Ok(Poll::Ready(Some(restored.fold_root())))
    }

    /// Removes the restored versions beyond `limits`.
    pub fn trim_restored_versions(&self, limits: RestoreLimits) {
        let mut versions = self.restored.versions.lock();
        let mut previous_bytes = 0;
        let retained = versions.iter().take_while(|(version, byte_count)| {
            version.id.height >= limits.min_height
                && std::mem::replace(&mut previous_bytes, *byte_count) < limits.max_bytes
        });
        let retained_count = retained.count();
        let removed = versions.split_off(retained_count);
        drop((versions, removed));
    }

    fn find_lowest_version(&self, restored: &[RestoredVersion]) -> RestoredVersion {
        (restored.last().cloned()).unwrap_or_else(|| (self.find_oldest_version(), 0))
    }

    /// Returns the changes that lead from `version` to its parent. `encoded` has the reverse ones.
    fn decode_inverse(
        &self,
        version: &Arc<Version>,
        encoded: &[u8],
    ) -> Result<WriteSet, StoreError> {
        let groups = parse_inverse_entries(&self.layout, encoded, |_| true)?;
        let (keyed, ranked): (Vec<Vec<_>>, Vec<_>) = (groups.into_iter())
            .map(|entries| entries.into_iter().partition(Entry::has_key))
            .unzip();
        // The ranks are those of the parent, whose keys result from the entries that have a key.
        let keyed = self.decode_entries(version, &keyed)?;
        let intermediate = create_child(version, version.id, keyed.clone());
        let ranked = self.decode_entries(&intermediate, &ranked)?;
        let stripes = (keyed.stripes().iter().zip(ranked.stripes()))
            .zip(self.layout.list_stripe_ranges())
            .map(|((keyed, ranked), range)| keyed.unite_changes(ranked).finish(range));
        Ok(WriteSet::new(self.layout, version.id, stripes.collect()))
    }

    /// Hashes each top node separately, which bounds the time for which the stripe is locked. They
    /// have the oldest version's level: a node within a bucket would read it even without a change.
    fn summarize_restored(
        &self,
        version: &Arc<Version>,
        stripe_index: usize,
    ) -> Result<StripeSummary, StoreError> {
        let range = self.layout.get_stripe_range(stripe_index);
        let level = (self.find_oldest_version().get_summary(stripe_index))
            .map_or(TOP_LEVEL, |summary| summary.top_nodes.len().ilog2() - 1);
        let ranges = (0..1 << level).map(|index| range.select_part(level, index));
        let mut nodes = vec![Hash::ZERO; 1 << level];
        nodes.extend(self.hash_ranges(version, stripe_index, ranges.collect())?);
        for node in (1..1 << level).rev() {
            nodes[node] = hash_parent(&nodes.as_chunks().0[node]);
        }
        let leaf = match is_leaf(&nodes[1]) {
            true => (self.prove_in_stripe(version, &nodes, &get_first_key(range))?).leaf,
            false => None,
        };
        Ok(StripeSummary {
            root: describe_node(nodes[1], leaf),
            top_nodes: nodes.into(),
            undo_tree: UndoTree::default(),
            node_changes: Box::default(),
        })
    }
}
