//! The outcome of a run.

use std::{borrow::Cow, collections::BTreeMap, time::Duration};

use kiroa_types::{Hash, Header};

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{rule}: {detail}")]
pub struct Violation {
    /// `P1` to `P5`, or the name of another rule in `docs/testing.md`.
    pub rule: &'static str,
    /// The observed and expected values.
    pub detail: String,
}

pub(crate) type CheckResult<T = ()> = Result<T, Violation>;

/// Builds a [`Violation`] from a rule and format arguments.
macro_rules! violation {
    ($rule:expr, $($detail:tt)+) => {
        $crate::Violation { rule: $rule, detail: format!($($detail)+) }
    };
}

/// Returns a [`Violation`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $($violation:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err($crate::report::violation!($($violation)+));
        }
    };
}

pub(crate) use {require, violation};

/// Counts of the faults, checks and code paths that runs exercised.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    counts: BTreeMap<Cow<'static, str>, u64>,
}

impl Coverage {
    pub(crate) fn add_count(&mut self, name: impl Into<Cow<'static, str>>, count: u64) {
        *self.counts.entry(name.into()).or_default() += count;
    }

    pub(crate) fn count_event(&mut self, name: &'static str) {
        self.add_count(name, 1);
    }

    /// Returns the counter `name`, or 0 if its event never occurred.
    pub fn get_count(&self, name: &str) -> u64 {
        self.counts.get(name).copied().unwrap_or(0)
    }

    /// Iterates over the counters in name order.
    pub fn iter_counts(&self) -> impl Iterator<Item = (&str, u64)> {
        self.counts.iter().map(|(name, &count)| (&**name, count))
    }

    /// Adds the counters of `other`.
    pub fn merge_counts(&mut self, other: Self) {
        for (name, count) in other.counts {
            self.add_count(name, count);
        }
    }
}

/// The outcome of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The first broken promise, which ended the run.
    pub violation: Option<Violation>,
    /// Digest of every frame with its time. Equal scenarios give equal digests.
    pub digest: Hash,
    /// The simulated time at the end.
    pub simulated_time: Duration,
    /// The committed headers, from genesis on.
    pub headers: Vec<Header>,
    /// The latency of each block that was acknowledged under a phase's latency limit.
    pub block_latencies: Vec<Duration>,
    /// What the run exercised.
    pub coverage: Coverage,
}
