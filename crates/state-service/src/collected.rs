//! The complete outputs that are not staged yet. One outlives its attempt if the block is committed.

use std::{collections::BTreeMap, ops::RangeInclusive};

use kiroa_protocol::Tag;
use kiroa_types::{StateVersion, limits::MAX_LIVE_SESSIONS};

use crate::{
    chain::span_height,
    contributions::{CompleteOutput, MEMORY_PER_OUTPUT_BYTE},
    memory_pool::{Consumer, MemoryPool, Reservation},
};

const MAX_COLLECTED_OUTPUTS: usize = 3 * MAX_LIVE_SESSIONS;

struct Entry {
    tag: Tag,
    _reservation: Reservation,
    /// `None` while a job has it.
    output: Option<CompleteOutput>,
}

/// The outputs in height order. Those of one version are in order of arrival.
pub(crate) struct CollectedOutputs {
    by_version: BTreeMap<StateVersion, Vec<Entry>>,
    output_count: usize,
    pool: MemoryPool,
}

impl CollectedOutputs {
    pub(crate) fn new(pool: MemoryPool) -> Self {
        Self {
            by_version: BTreeMap::new(),
            output_count: 0,
            pool,
        }
    }

    pub(crate) fn output_count(&self) -> usize {
        self.output_count
    }

    /// Evicts the lowest heights at the limit in number: those are committed, so a peer can supply them.
    pub(crate) fn insert_output(&mut self, output: CompleteOutput) {
        let (tag, byte_count) = (
            output.tag,
            MEMORY_PER_OUTPUT_BYTE * output.byte_count as u64,
        );
        self.output_count += 1;
        let entries = self
            .by_version
            .entry(tag.session.derive_version())
            .or_default();
        entries.push(Entry {
            tag,
            _reservation: self.pool.reserve_bytes(Consumer::Outputs, byte_count),
            output: Some(output),
        });
        while self.output_count > MAX_COLLECTED_OUTPUTS {
            let (_, entries) = self
                .by_version
                .pop_first()
                .expect("the totals count only entries");
            self.subtract_entries(entries);
        }
    }

    /// Evicts the lowest outputs above `kept_height` while the pool is above its capacity. It keeps
    /// those above `committed_height`, which no peer can supply and the leader's window bounds.
    pub(crate) fn evict_outputs(&mut self, kept_height: u64, committed_height: u64) {
        let start = *span_height(kept_height.saturating_add(1)).start();
        while self.pool.count_reserved_bytes() > self.pool.capacity_bytes()
            && let Some((&version, _)) = self.by_version.range(start..).next()
            && version.height <= committed_height
        {
            let entries = self.by_version.remove(&version).unwrap_or_default();
            self.subtract_entries(entries);
        }
    }

    fn subtract_entries(&mut self, entries: Vec<Entry>) {
        self.output_count -= entries.len();
    }

    pub(crate) fn contains_output(&self, version: StateVersion, tag: &Tag) -> bool {
        self.by_version
            .get(&version)
            .is_some_and(|entries| entries.iter().any(|entry| entry.tag == *tag))
    }

    /// Returns the parent of `version`, if an output produces that version.
    pub(crate) fn find_base(&self, version: StateVersion) -> Option<StateVersion> {
        Some(
            self.by_version
                .get(&version)?
                .first()?
                .tag
                .session
                .base_version,
        )
    }

    /// Iterates over the versions at `heights` that an output produces, each with its parent.
    pub(crate) fn iter_versions(
        &self,
        heights: RangeInclusive<u64>,
    ) -> impl Iterator<Item = (StateVersion, StateVersion)> {
        let range = *span_height(*heights.start()).start()..=*span_height(*heights.end()).end();
        let entries = self.by_version.range(range);
        entries.map(|(&version, entries)| (version, entries[0].tag.session.base_version))
    }

    /// Lends the first output of `version` to a job, unless a job has it.
    pub(crate) fn take_output(&mut self, version: StateVersion) -> Option<CompleteOutput> {
        self.by_version
            .get_mut(&version)?
            .first_mut()?
            .output
            .take()
    }

    /// Ends the loan of the output of `tag`: returns `unused` to its entry, or else removes the
    /// entry. Returns false if the job outlived the entry.
    pub(crate) fn finish_output(
        &mut self,
        version: StateVersion,
        tag: &Tag,
        unused: Option<CompleteOutput>,
    ) -> bool {
        let entries = self.by_version.get_mut(&version);
        let Some(entries) =
            entries.filter(|entries| entries[0].tag == *tag && entries[0].output.is_none())
        else {
            return false;
        };
        if unused.is_some() {
            entries[0].output = unused;
            return true;
        }
        let removed = entries.remove(0);
        if entries.is_empty() {
            self.by_version.remove(&version);
        }
        self.subtract_entries(vec![removed]);
        true
    }

    pub(crate) fn remove_through(&mut self, height: u64) {
        while let Some(entry) = self
            .by_version
            .first_entry()
            .filter(|entry| entry.key().height <= height)
        {
            let entries = entry.remove();
            self.subtract_entries(entries);
        }
    }

    pub(crate) fn retain_outputs(&mut self, is_retained: impl Fn(StateVersion) -> bool) {
        let removed = self
            .by_version
            .extract_if(.., |&version, _| !is_retained(version));
        let entries = removed.flat_map(|(_, entries)| entries).collect();
        self.subtract_entries(entries);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{create_complete_output, create_pool, create_version};

    #[test]
    fn committed_outputs_yield_to_other_consumers_from_the_lowest_height_on() {
        let pool = MemoryPool::new(50 * MEMORY_PER_OUTPUT_BYTE);
        let mut collected = CollectedOutputs::new(pool.clone());
        for height in 1..=6 {
            collected.insert_output(CompleteOutput {
                byte_count: 10,
                ..create_complete_output(height)
            });
        }
        let mut list_kept_heights = || {
            collected.evict_outputs(1, 4);
            Vec::from_iter(collected.iter_versions(0..=9).map(|it| it.0.height))
        };
        assert_eq!(list_kept_heights(), [1, 3, 4, 5, 6]);
        let versions = pool.reserve_bytes(Consumer::Versions, pool.capacity_bytes());
        assert_eq!(list_kept_heights(), [1, 5, 6]);
        drop(versions);
        collected.remove_through(6);
        assert_eq!(
            (collected.output_count, pool.count_reserved_bytes()),
            (0, 0)
        );
    }

    #[test]
    fn output_above_the_capacity_of_the_pool_stays_beside_a_later_one() {
        for (kept_height, committed_height) in [(0, 0), (1, 1)] {
            let mut collected = CollectedOutputs::new(MemoryPool::new(50 * MEMORY_PER_OUTPUT_BYTE));
            for (height, byte_count) in [(1, 100), (2, 1)] {
                collected.insert_output(CompleteOutput {
                    byte_count,
                    ..create_complete_output(height)
                });
                collected.evict_outputs(kept_height, committed_height);
            }
            assert_eq!(collected.output_count, 2);
        }
    }

    #[test]
    fn job_that_outlives_its_entry_does_not_remove_a_later_one() {
        let (mut collected, version) = (CollectedOutputs::new(create_pool()), create_version(1));
        collected.insert_output(create_complete_output(1));
        let tag = collected.take_output(version).unwrap().tag;
        assert!(collected.take_output(version).is_none());
        collected.retain_outputs(|_| false);
        collected.insert_output(create_complete_output(1));
        assert!(!collected.finish_output(version, &tag, None));
        assert!(collected.contains_output(version, &tag));
    }
}
