//! The complete outputs that are not staged yet. One outlives its attempt if the block is committed.

use std::{collections::BTreeMap, ops::RangeInclusive};

use kiroa_protocol::Tag;
use kiroa_types::{StateVersion, limits::MAX_LIVE_SESSIONS};

use crate::{chain::span_height, contributions::CompleteOutput};

/// The bound is twice the largest output if that is more.
const MAX_COLLECTED_BYTES: usize = 1 << 30;
const MAX_COLLECTED_OUTPUTS: usize = 3 * MAX_LIVE_SESSIONS;

struct Entry {
    tag: Tag,
    byte_count: usize,
    /// `None` while a job has it.
    output: Option<CompleteOutput>,
}

/// The outputs in height order. Those of one version are in order of arrival.
#[derive(Default)]
pub(crate) struct CollectedOutputs {
    by_version: BTreeMap<StateVersion, Vec<Entry>>,
    output_count: usize,
    byte_count: usize,
}

impl CollectedOutputs {
    pub(crate) fn output_count(&self) -> usize {
        self.output_count
    }

    /// Evicts the lowest heights at a limit: those are committed, so a peer can supply them.
    pub(crate) fn insert_output(&mut self, output: CompleteOutput) {
        let (tag, byte_count) = (output.tag, output.byte_count);
        self.output_count += 1;
        self.byte_count += byte_count;
        let entries = self
            .by_version
            .entry(tag.session.derive_version())
            .or_default();
        entries.push(Entry {
            tag,
            byte_count,
            output: Some(output),
        });
        while self.is_above_limit() {
            let (_, entries) = self
                .by_version
                .pop_first()
                .expect("the totals count only entries");
            self.subtract_entries(entries);
        }
    }

    fn is_above_limit(&self) -> bool {
        let mut entries = self.by_version.values().flatten();
        self.output_count > MAX_COLLECTED_OUTPUTS
            || (self.byte_count > MAX_COLLECTED_BYTES
                && entries.all(|entry| self.byte_count > 2 * entry.byte_count))
    }

    fn subtract_entries(&mut self, entries: Vec<Entry>) {
        self.output_count -= entries.len();
        self.byte_count -= entries.iter().map(|entry| entry.byte_count).sum::<usize>();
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
    use crate::testing::{create_complete_output, create_version};

    #[test]
    fn limit_in_bytes_evicts_the_lowest_height() {
        let mut collected = CollectedOutputs::default();
        for height in [2, 1, 3] {
            let byte_count = MAX_COLLECTED_BYTES / 2;
            collected.insert_output(CompleteOutput {
                byte_count,
                ..create_complete_output(height)
            });
        }
        assert!(
            collected
                .iter_versions(0..=9)
                .map(|(version, _)| version.height)
                .eq([2, 3])
        );
        collected.remove_through(3);
        assert_eq!((collected.output_count, collected.byte_count), (0, 0));
    }

    #[test]
    fn output_above_the_limit_in_bytes_stays_beside_a_later_one() {
        let mut collected = CollectedOutputs::default();
        for (height, byte_count) in [(1, 2 * MAX_COLLECTED_BYTES), (2, 1)] {
            collected.insert_output(CompleteOutput {
                byte_count,
                ..create_complete_output(height)
            });
        }
        assert_eq!(collected.output_count, 2);
    }

    #[test]
    fn job_that_outlives_its_entry_does_not_remove_a_later_one() {
        let (mut collected, version) = (CollectedOutputs::default(), create_version(1));
        collected.insert_output(create_complete_output(1));
        let tag = collected.take_output(version).unwrap().tag;
        assert!(collected.take_output(version).is_none());
        collected.retain_outputs(|_| false);
        collected.insert_output(create_complete_output(1));
        assert!(!collected.finish_output(version, &tag, None));
        assert!(collected.contains_output(version, &tag));
    }
}
