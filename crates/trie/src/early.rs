//! Work on the updates that arrive before the rest of their block. See `journal/early-hashing.md`.
//!
//! They are resolved once, and hashed as a *provisional* child of the block's base. The block's own
//! version then looks up, applies and hashes only what the other updates change. So does the next
//! provisional version, if more updates arrive early.

use std::sync::{
    Arc, OnceLock, Weak,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use kiroa_types::{Hash, Key, StateVersion};
use parking_lot::Mutex;

use crate::{
    GroupedUpdates, Store, StoreError, WriteSet,
    base_records::BaseRecord,
    changes::{NO_RANK, StripeChanges},
    record::{Slot, ValuePool, compare_keys},
    resolve::{ResolvedKey, resolve_keys},
    stripe::Stripe,
    updates::{KeyUpdate, collect_updates},
    version::Version,
    view::View,
    workers::run_tasks,
};

/// Take the place of a block's hash in provisional versions. They have no known preimage.
const PROVISIONAL_BLOCK_HASHES: [Hash; 2] = [
    Hash(*b"kiroa/provisional-block-hash/v1/"),
    Hash(*b"kiroa/provisional-block-hash/v2/"),
];

/// A provisional version is retained until the cursors are at the next, so two ids alternate.
pub(crate) fn derive_provisional_versions(base: StateVersion) -> [StateVersion; 2] {
    PROVISIONAL_BLOCK_HASHES.map(|hash| base.derive_child(&hash))
}

/// Some of a block's updates, with the work that has been done on them.
#[derive(Default)]
pub struct EarlyUpdates {
    lists: Mutex<Vec<Arc<GroupedUpdates>>>,
    resolution: OnceLock<Resolution>,
    /// Whether the block's own write set has been requested.
    is_overtaken: AtomicBool,
}

struct Resolution {
    /// An id can be staged again with other records, so the version is compared by address.
    base: Weak<Version>,
    /// Each is extended by the first call that needs it, and is locked before its stripe.
    stripes: Vec<Mutex<EarlyKeys>>,
}

/// The sorted, resolved keys of one stripe.
#[derive(Default)]
struct EarlyKeys {
    keys: Vec<EarlyKey>,
    pool: ValuePool,
    /// The number of the first lists whose updates `keys` has.
    list_count: usize,
}

/// A [`ResolvedKey`] that owns its values.
struct EarlyKey {
    key: Key,
    base_slot: Slot,
    rank: u8,
    set_slot: Option<Slot>,
    credit: u64,
}

impl EarlyKeys {
    #[inline(always)]
    fn push_key(&mut self, resolved: ResolvedKey<'_>) {
        let rank = resolved.base.rank.and_then(|rank| rank.try_into().ok());
        self.keys.push(EarlyKey {
            key: *resolved.key,
            base_slot: self.pool.store_value(resolved.base.value),
            rank: rank.unwrap_or(NO_RANK),
            set_slot: resolved.set_value.map(|value| self.pool.store_value(value)),
            credit: resolved.credit,
        });
    }

    #[inline(always)]
    fn borrow_key<'a>(&'a self, early: &'a EarlyKey) -> ResolvedKey<'a> {
        ResolvedKey {
            key: &early.key,
            base: BaseRecord {
                value: self.pool.get_value(&early.base_slot),
                rank: Some(early.rank.into()),
            },
            set_value: (early.set_slot.as_ref()).map(|slot| self.pool.get_value(slot)),
            credit: early.credit,
        }
    }

    /// Calls `visit` with each of these keys and of the keys of `updates`, in ascending order.
    #[inline(always)]
    fn merge_updates<'a>(
        &'a self,
        view: View<'a>,
        updates: &[KeyUpdate<'a>],
        mut visit: impl FnMut(ResolvedKey<'a>),
    ) -> Result<(), StoreError> {
        let mut rest = &self.keys[..];
        resolve_keys(view, updates, |mut later| {
            while let Some((early, tail)) = rest.split_first()
                && let ordering = compare_keys(&early.key, later.key)
                && ordering.is_le()
            {
                let early = self.borrow_key(early);
                rest = tail;
                if ordering.is_eq() {
                    later.add_updates(early.set_value, early.credit)?;
                } else {
                    visit(early);
                }
            }
            visit(later);
            Ok(())
        })?;
        rest.iter().for_each(|early| visit(self.borrow_key(early)));
        Ok(())
    }
}

impl EarlyUpdates {
    /// Takes any subset of a block's `lists`.
    pub fn new(lists: Vec<GroupedUpdates>) -> Self {
        let early = Self::default();
        early.append_lists(lists);
        early
    }

    /// Takes further `lists` of the block.
    pub fn append_lists(&self, lists: Vec<GroupedUpdates>) {
        self.lists.lock().extend(lists.into_iter().map(Arc::new));
    }
}

impl Store {
    /// Does the work on `early` that [`Self::resolve_with_early`] and [`Self::compute_root`] would
    /// otherwise do for a child of `base`, except what an earlier call has done. It changes no
    /// result, and so reports no error.
    ///
    /// It hashes only resident stripes, and only while `base` is the version that was staged last
    /// and hashed last. The next root of a child of `base` frees what it staged.
    pub fn hash_early_updates(&self, base: StateVersion, early: &EarlyUpdates) {
        let (ids, previous) = (derive_provisional_versions(base), self.get_newest_version());
        let Ok(base) = self.find_version(base) else {
            return;
        };
        let is_needed = || !early.is_overtaken.load(Relaxed);
        let Some(write_set) = self.extend_early_keys(&base, early, &[], is_needed) else {
            return;
        };
        let (change_count, is_repeated) = (write_set.len(), ids.contains(&previous.id));
        let id = ids[usize::from(previous.id == ids[0])];
        let source = if is_repeated { &previous } else { &base };
        let Some(version) = self.stage_after_newest(source, &base, id, write_set) else {
            return;
        };
        let hash_stripe = |_, stripe: &Stripe| {
            // Once the block is staged, its own hashing is faster.
            if self.is_newest(&version) {
                stripe.hash_resident_version(source, &version);
            }
            Ok(())
        };
        _ = run_tasks(self.stripes.iter().collect(), change_count, hash_stripe);
        // Pruning would take the cursors of a removed version back to the oldest one.
        if is_repeated && self.is_newest(&version) {
            _ = self.discard(previous.id);
        }
    }

    /// Returns the result of [`Self::resolve_grouped`] for `early` and `later_lists` together.
    pub fn resolve_with_early(
        &self,
        base: StateVersion,
        early: &EarlyUpdates,
        later_lists: &[GroupedUpdates],
    ) -> Result<WriteSet, StoreError> {
        early.is_overtaken.store(true, Relaxed);
        match self.extend_early_keys(&self.find_version(base)?, early, later_lists, || true) {
            Some(write_set) => Ok(write_set),
            None => {
                let lists = early.lists.lock().clone();
                self.resolve_lists(base, lists.iter().map(Arc::as_ref).chain(later_lists))
            }
        }
    }

    /// Returns `None` if a stripe is paged, an update is invalid, `early` has another base, or the
    /// result ceases to be needed.
    fn extend_early_keys(
        &self,
        base: &Arc<Version>,
        early: &EarlyUpdates,
        later_lists: &[GroupedUpdates],
        is_needed: impl Fn() -> bool + Sync,
    ) -> Option<WriteSet> {
        let resolution = early.resolution.get_or_init(|| Resolution {
            base: Arc::downgrade(base),
            stripes: self.stripes.iter().map(|_| Mutex::default()).collect(),
        });
        if resolution.base.as_ptr() != Arc::as_ptr(base) {
            return None;
        }
        let (reader, lists) = (
            self.create_key_reader(base).ok()?,
            early.lists.lock().clone(),
        );
        let resolve_stripe = |index: usize, early_keys: &Mutex<EarlyKeys>| {
            let mut early_keys = is_needed().then(|| early_keys.lock())?;
            let new_lists = lists.get(early_keys.list_count..)?.iter().map(Arc::as_ref);
            let resolve = |view: View<'_>| {
                if new_lists.len() > 0 {
                    let updates = collect_updates(new_lists, &self.layout, index)?;
                    let mut extended = EarlyKeys {
                        keys: Vec::with_capacity(early_keys.keys.len() + updates.len()),
                        pool: ValuePool::default(),
                        list_count: lists.len(),
                    };
                    early_keys.merge_updates(view, &updates, |key| extended.push_key(key))?;
                    *early_keys = extended;
                }
                let updates = collect_updates(later_lists.iter(), &self.layout, index)?;
                let mut changes =
                    StripeChanges::with_capacity(early_keys.keys.len() + updates.len());
                early_keys.merge_updates(view, &updates, |key| key.append_change(&mut changes))?;
                Ok::<_, StoreError>(changes.finish(view.table.shape().range))
            };
            let stripe = &self.stripes[index];
            reader.clone().view_records(stripe, resolve).ok()??.ok()
        };
        let all_lists = lists.iter().map(Arc::as_ref).chain(later_lists);
        let stripes = run_tasks(
            resolution.stripes.iter().collect(),
            all_lists.map(GroupedUpdates::count_updates).sum(),
            |index, early_keys| Ok(resolve_stripe(index, early_keys)),
        );
        let stripes = stripes.ok()?.into_iter().collect::<Option<_>>()?;
        Some(WriteSet::new(self.layout, base.id, stripes))
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{Partitioning, UpdateListBuilder};

    use super::*;
    use crate::{Layout, StoreBuilder};

    #[test]
    fn provisional_version_has_the_cursor_until_its_sibling_is_hashed_and_is_then_freed() {
        let (base, partitioning) = (StateVersion::default(), Partitioning::new(1).unwrap());
        let builder = StoreBuilder::new(Layout::new(partitioning, 0, 1).unwrap());
        let (store, mut updates) = (builder.finish(base).unwrap(), UpdateListBuilder::default());
        updates.push_credit(&Hash::digest(b"key"), 1);
        let (early, updates) = (EarlyUpdates::default(), updates.finish());
        let provisional = derive_provisional_versions(base);
        let get_state = || {
            let cursor = store.stripes[0].lock_contents().cursor.id;
            (cursor, provisional.map(|id| store.contains_version(id)))
        };
        for index in [0, 1, 0] {
            early.append_lists(vec![GroupedUpdates::new(partitioning, &updates)]);
            store.hash_early_updates(base, &early);
            assert_eq!(get_state(), (provisional[index], [index == 0, index == 1]));
        }
        let version = base.derive_child(&Hash::ZERO);
        let write_set = store.resolve_with_early(base, &early, &[]).unwrap();
        store.stage(base, version, write_set).unwrap();
        store.compute_root(version).unwrap();
        assert_eq!(get_state(), (version, [false; 2]));
        // A job that starts too late stages nothing.
        store.hash_early_updates(base, &EarlyUpdates::default());
        assert_eq!(get_state(), (version, [false; 2]));
    }
}
