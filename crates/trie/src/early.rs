//! Work on the updates that arrive before the rest of their block. See `journal/early-hashing.md`.
//!
//! They are resolved once, and hashed as a *provisional* child of the block's base. The block's own
//! version then looks up, applies and hashes only what the other updates change.

use std::sync::{Arc, OnceLock, Weak};

use kiroa_types::{Hash, Key, StateVersion};

use crate::{
    GroupedUpdates, Store, StoreError, WriteSet,
    base_records::BaseRecord,
    changes::{NO_RANK, StripeChanges},
    record::{Slot, ValuePool, compare_keys},
    resolve::{ResolvedKey, resolve_keys},
    stripe::Stripe,
    updates::collect_updates,
    version::Version,
    view::View,
    workers::run_tasks,
};

/// Takes the place of a block's hash in a provisional version. It has no known preimage.
const PROVISIONAL_BLOCK_HASH: Hash = Hash(*b"kiroa/provisional-block-hash/v1/");

pub(crate) fn derive_provisional_version(base: StateVersion) -> StateVersion {
    base.derive_child(&PROVISIONAL_BLOCK_HASH)
}

/// Some of a block's updates, with the work that has been done on them.
pub struct EarlyUpdates {
    lists: Vec<GroupedUpdates>,
    resolution: OnceLock<Resolution>,
}

struct Resolution {
    /// An id can be staged again with other records, so the version is compared by address.
    base: Weak<Version>,
    /// Each is set by the first call that needs it; `None` if that failed.
    stripes: Vec<OnceLock<Option<EarlyKeys>>>,
}

/// The sorted, resolved keys of one stripe.
struct EarlyKeys {
    keys: Vec<EarlyKey>,
    pool: ValuePool,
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
}

impl EarlyUpdates {
    /// Takes any subset of a block's `lists`.
    pub fn new(lists: Vec<GroupedUpdates>) -> Self {
        Self {
            lists,
            resolution: OnceLock::new(),
        }
    }
}

impl Store {
    /// Does the work on `early` that [`Self::resolve_with_early`] and [`Self::compute_root`] would
    /// otherwise do for a child of `base`. It changes no result, and so reports no error.
    ///
    /// It hashes only resident stripes, and only while `base` is the version that was staged last
    /// and hashed last. The next root of a child of `base` frees what it staged.
    pub fn hash_early_updates(&self, base: StateVersion, early: &EarlyUpdates) {
        let id = derive_provisional_version(base);
        let Ok(base) = self.find_version(base) else {
            return;
        };
        let Some(write_set) = self.extend_early_keys(&base, early, &[]) else {
            return;
        };
        let change_count = write_set.len();
        let Some(version) = self.stage_after_newest(&base, id, write_set) else {
            return;
        };
        let hash_stripe = |_, stripe: &Stripe| {
            // Once the block is staged, its own hashing is faster.
            if self.is_newest(&version) {
                stripe.hash_resident_child(&base, &version);
            }
            Ok(())
        };
        _ = run_tasks(self.stripes.iter().collect(), change_count, hash_stripe);
    }

    /// Returns the result of [`Self::resolve_grouped`] for `early` and `later_lists` together.
    pub fn resolve_with_early(
        &self,
        base: StateVersion,
        early: &EarlyUpdates,
        later_lists: &[GroupedUpdates],
    ) -> Result<WriteSet, StoreError> {
        match self.extend_early_keys(&self.find_version(base)?, early, later_lists) {
            Some(write_set) => Ok(write_set),
            None => self.resolve_lists(base, early.lists.iter().chain(later_lists)),
        }
    }

    /// Returns `None` if a stripe is paged, an update is invalid, or `early` has another base.
    fn extend_early_keys(
        &self,
        base: &Arc<Version>,
        early: &EarlyUpdates,
        later_lists: &[GroupedUpdates],
    ) -> Option<WriteSet> {
        let resolution = early.resolution.get_or_init(|| Resolution {
            base: Arc::downgrade(base),
            stripes: self.stripes.iter().map(|_| OnceLock::new()).collect(),
        });
        if resolution.base.as_ptr() != Arc::as_ptr(base) {
            return None;
        }
        let reader = self.create_key_reader(base).ok()?;
        let resolve_stripe = |index: usize, early_keys: &OnceLock<Option<EarlyKeys>>| {
            let (stripe, mut reader) = (&self.stripes[index], reader.clone());
            // No lock is held while this waits for another call.
            let early_keys = early_keys.get_or_init(|| {
                let resolve = |view: View<'_>| self.resolve_early_keys(view, index, &early.lists);
                reader.view_records(stripe, resolve).ok()??.ok()
            });
            let early_keys = early_keys.as_ref()?;
            let resolve = |view: View<'_>| self.merge_keys(view, index, early_keys, later_lists);
            reader.view_records(stripe, resolve).ok()??.ok()
        };
        let lists = early.lists.iter().chain(later_lists);
        let stripes = run_tasks(
            resolution.stripes.iter().collect(),
            lists.map(GroupedUpdates::count_updates).sum(),
            |index, early_keys| Ok(resolve_stripe(index, early_keys)),
        );
        let stripes = stripes.ok()?.into_iter().collect::<Option<_>>()?;
        Some(WriteSet::new(self.layout, base.id, stripes))
    }

    fn resolve_early_keys(
        &self,
        view: View<'_>,
        stripe_index: usize,
        lists: &[GroupedUpdates],
    ) -> Result<EarlyKeys, StoreError> {
        let updates = collect_updates(lists.iter(), &self.layout, stripe_index)?;
        let mut early_keys = EarlyKeys {
            keys: Vec::with_capacity(updates.len()),
            pool: ValuePool::default(),
        };
        resolve_keys(view, &updates, |resolved| {
            early_keys.push_key(resolved);
            Ok(())
        })?;
        Ok(early_keys)
    }

    /// Returns the changes of `early_keys` and `later_lists` in one stripe.
    fn merge_keys(
        &self,
        view: View<'_>,
        stripe_index: usize,
        early_keys: &EarlyKeys,
        later_lists: &[GroupedUpdates],
    ) -> Result<StripeChanges, StoreError> {
        let updates = collect_updates(later_lists.iter(), &self.layout, stripe_index)?;
        let mut changes = StripeChanges::with_capacity(early_keys.keys.len() + updates.len());
        let mut rest = &early_keys.keys[..];
        resolve_keys(view, &updates, |mut later| {
            while let Some((early, tail)) = rest.split_first()
                && let ordering = compare_keys(&early.key, later.key)
                && ordering.is_le()
            {
                let early = early_keys.borrow_key(early);
                rest = tail;
                if ordering.is_eq() {
                    later.add_updates(early.set_value, early.credit)?;
                } else {
                    early.append_change(&mut changes);
                }
            }
            later.append_change(&mut changes);
            Ok(())
        })?;
        for early in rest {
            early_keys.borrow_key(early).append_change(&mut changes);
        }
        Ok(changes.finish(view.table.shape().range))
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
        let early = EarlyUpdates::new(vec![GroupedUpdates::new(partitioning, &updates.finish())]);
        let provisional = derive_provisional_version(base);
        let get_state = || {
            let cursor = store.stripes[0].lock_contents().cursor.id;
            (cursor, store.contains_version(provisional))
        };
        store.hash_early_updates(base, &early);
        assert_eq!(get_state(), (provisional, true));
        let version = base.derive_child(&Hash::ZERO);
        let write_set = store.resolve_with_early(base, &early, &[]).unwrap();
        store.stage(base, version, write_set).unwrap();
        store.compute_root(version).unwrap();
        assert_eq!(get_state(), (version, false));
        // A job that starts too late stages nothing.
        store.hash_early_updates(base, &early);
        assert_eq!(get_state(), (version, false));
    }
}
