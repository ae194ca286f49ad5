//! The runs that a shard holds, with their verdicts.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use kiroa_types::Hash;

use crate::verification::Verification;

/// Bound on the memory of the runs that have a height.
const MAX_ORDERED_BYTES: usize = 512 << 20;
/// The height of a preloaded batch that no final block has named.
pub(crate) const UNORDERED_HEIGHT: u64 = u64::MAX;

/// The height of a run, then the order of arrival.
type Rank = (u64, u64);

/// Runs by digest. A verdict depends on no state, so it is the only result that attempts share.
pub(crate) struct RunStore {
    runs: BTreeMap<Hash, (Rank, Arc<Verification>)>,
    digests: BTreeMap<Rank, Hash>,
    /// The runs that [`Self::take_unverified`] has not returned.
    unverified: BTreeSet<Rank>,
    next_sequence: u64,
    ordered_bytes: usize,
    unordered_bytes: usize,
    max_unordered_bytes: usize,
}

impl RunStore {
    pub(crate) fn new(max_unordered_bytes: usize) -> Self {
        Self {
            runs: BTreeMap::new(),
            digests: BTreeMap::new(),
            unverified: BTreeSet::new(),
            next_sequence: 0,
            ordered_bytes: 0,
            unordered_bytes: 0,
            max_unordered_bytes,
        }
    }

    pub(crate) fn find_run(&self, digest: &Hash) -> Option<Arc<Verification>> {
        Some(self.runs.get(digest)?.1.clone())
    }

    /// Keeps `run` until `height` commits. If the store has the run, it keeps that copy, which has
    /// the verdicts, for the higher of both heights. Returns the kept copy.
    pub(crate) fn insert_run(
        &mut self,
        digest: Hash,
        height: u64,
        run: Arc<Verification>,
    ) -> Arc<Verification> {
        let (height, run) = match self.remove_run(&digest) {
            None => (height, run),
            // A sender relies on the room that its height has.
            Some((UNORDERED_HEIGHT, run)) => (height, run),
            Some((previous, run)) if height == UNORDERED_HEIGHT => (previous, run),
            Some((previous, run)) => (previous.max(height), run),
        };
        let rank = (height, self.next_sequence);
        self.next_sequence += 1;
        *self.get_byte_count(height) += run.byte_count;
        self.runs.insert(digest, (rank, run.clone()));
        self.digests.insert(rank, digest);
        self.unverified.insert(rank);
        self.evict_runs(digest);
        run
    }

    /// Keeps the run with `digest` only until `height` commits, if it is an unordered batch.
    pub(crate) fn order_batch(&mut self, digest: Hash, height: u64) {
        if let Some(((UNORDERED_HEIGHT, _), run)) = self.runs.get(&digest) {
            self.insert_run(digest, height, run.clone());
        }
    }

    /// Cancels the verification of the runs of `height` that no attempt holds. They stay stored, and
    /// an assignment starts it again.
    pub(crate) fn cancel_unassigned_runs(&mut self, height: u64) {
        for (rank, digest) in self.digests.range((height, 0)..=(height, u64::MAX)) {
            let run = &self.runs[digest].1;
            if Arc::strong_count(run) == 1 {
                run.cancel_jobs();
                self.unverified.remove(rank);
            }
        }
    }

    /// Evicts the oldest preloaded batches, and the runs of the height that is needed last. Within
    /// a height the oldest run goes first, because abandoned proposals precede the final block.
    /// A run that an attempt holds stays and counts, since evicting it would free nothing.
    fn evict_runs(&mut self, inserted: Hash) {
        let boundary = (UNORDERED_HEIGHT, 0);
        while self.unordered_bytes > self.max_unordered_bytes
            && let Some((_, &digest)) = self.digests.range(boundary..).next()
        {
            self.remove_run(&digest);
        }
        while self.ordered_bytes > MAX_ORDERED_BYTES
            && let Some(digest) = self.select_ordered_run(inserted)
        {
            self.remove_run(&digest);
        }
    }

    /// Returns the oldest run without an attempt at the highest height that has one. The caller of
    /// [`Self::insert_run`] holds the `inserted` one.
    fn select_ordered_run(&self, inserted: Hash) -> Option<Hash> {
        let is_unused = |(_, digest): &(&Rank, &Hash)| {
            Arc::strong_count(&self.runs[*digest].1) <= 1 + usize::from(**digest == inserted)
        };
        let (&(height, _), _) = self
            .digests
            .range(..(UNORDERED_HEIGHT, 0))
            .rfind(is_unused)?;
        Some(*self.digests.range((height, 0)..).find(is_unused)?.1)
    }

    fn get_byte_count(&mut self, height: u64) -> &mut usize {
        match height {
            UNORDERED_HEIGHT => &mut self.unordered_bytes,
            _ => &mut self.ordered_bytes,
        }
    }

    fn remove_run(&mut self, digest: &Hash) -> Option<(u64, Arc<Verification>)> {
        let (rank @ (height, _), run) = self.runs.remove(digest)?;
        self.digests.remove(&rank);
        self.unverified.remove(&rank);
        *self.get_byte_count(height) -= run.byte_count;
        Some((height, run))
    }

    pub(crate) fn remove_committed(&mut self, committed_height: u64) {
        while let Some((&(height, _), &digest)) = self.digests.first_key_value()
            && height <= committed_height
        {
            self.remove_run(&digest);
        }
    }

    /// Returns the lowest run whose verification may not have started, with its height and digest.
    /// That height is at most `max_height`, or [`UNORDERED_HEIGHT`].
    pub(crate) fn take_unverified(
        &mut self,
        max_height: u64,
    ) -> Option<(u64, Hash, Arc<Verification>)> {
        let ordered = self.unverified.first().filter(|rank| rank.0 <= max_height);
        let rank = *ordered.or_else(|| self.unverified.range((UNORDERED_HEIGHT, 0)..).next())?;
        self.unverified.remove(&rank);
        let digest = self.digests[&rank];
        Some((rank.0, digest, self.find_run(&digest)?))
    }

    /// Returns the memory of the runs that have a height.
    pub(crate) fn ordered_bytes(&self) -> usize {
        self.ordered_bytes
    }

    pub(crate) fn unordered_bytes(&self) -> usize {
        self.unordered_bytes
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{Run, encode_batch};

    use super::*;

    #[test]
    fn runs_that_attempts_hold_count_against_the_limit() {
        let run = Run::from_batch(encode_batch(&[[0]]).into()).unwrap();
        let run = run.parse().unwrap();
        let (mut store, mut held_runs, mut all_runs) = (RunStore::new(0), Vec::new(), Vec::new());
        for index in 0..16 {
            let mut verification = Verification::new(&run, 1);
            Arc::get_mut(&mut verification).unwrap().byte_count = MAX_ORDERED_BYTES / 8;
            let kept = store.insert_run(Hash([index; 32]), 1, verification);
            all_runs.push(Arc::downgrade(&kept));
            held_runs.extend((index < 6).then_some(kept));
        }
        let is_allocated = |&index: &usize| all_runs[index].strong_count() > 0;
        assert!((0..16).filter(is_allocated).eq([0, 1, 2, 3, 4, 5, 14, 15]));
        assert_eq!(store.ordered_bytes(), MAX_ORDERED_BYTES);
    }
}
