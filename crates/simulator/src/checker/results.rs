//! The results of committed blocks when builds have different rules.
//!
//! A version then has several possible results until it commits. The first header that is reported
//! for a height must follow from the committed result before it under the rules of one build, and
//! from then on it is the only correct one.

use std::collections::BTreeMap;

use kiroa_types::{Header, StateVersion};

use super::Checker;
use crate::report::{CheckResult, require};

/// The committed headers that were compared with the reference.
pub(super) struct ConfirmedResults {
    /// The oracle has the committed result of every height up to this one.
    height: u64,
    /// The higher headers, which wait for the headers below them.
    pending_headers: BTreeMap<u64, Header>,
}

impl ConfirmedResults {
    pub(super) fn new(base_height: u64) -> Self {
        Self {
            height: base_height,
            pending_headers: BTreeMap::new(),
        }
    }
}

impl Checker {
    /// Returns whether the oracle's result for `version` is the only correct one.
    pub(super) fn is_result_known(&self, version: StateVersion) -> bool {
        self.confirmed_results.as_ref().is_none_or(|confirmed| {
            version.height <= confirmed.height
                && self.commits[version.height as usize].header.version == version
        })
    }

    /// Discards the results that are no longer committed, or that a recovery replaces by `headers`.
    pub(super) fn truncate_results(&mut self, headers: &[Header]) {
        let height = self.get_committed_version().height;
        let base_height = self.oracle.base().version.height;
        if let Some(confirmed) = &mut self.confirmed_results {
            let height = height
                .min(headers[0].version.height.saturating_sub(1))
                .max(base_height);
            confirmed.height = confirmed.height.min(height);
            confirmed
                .pending_headers
                .retain(|&pending_height, _| pending_height <= height);
        }
    }

    /// P1: checks the result in `header`, whose version is committed.
    pub(super) fn check_committed_result(&mut self, header: &Header) -> CheckResult {
        let height = header.version.height;
        let Some(confirmed) = (self.confirmed_results.as_mut()).filter(|it| height > it.height)
        else {
            return self.check_header(header);
        };
        let first = confirmed.pending_headers.entry(height).or_insert(*header);
        require!(
            first == header,
            "P1",
            "{header:?} is reported as committed, but {first:?} was"
        );
        while let Some(header) = confirmed.pending_headers.remove(&(confirmed.height + 1)) {
            confirmed.height += 1;
            self.commits[confirmed.height as usize].header = header;
            self.coverage
                .count_event(match self.oracle.adopt_result(&header)? {
                    true => "check.result_of_changed_rules",
                    false => "check.result_of_original_rules",
                });
        }
        Ok(())
    }
}
