//! The schedule of a runtime's rules versions.

use std::{collections::BTreeMap, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Hash;

/// The rules version of every height for which a [`Rules`] schedule names no other.
const INITIAL_RULES_VERSION: u32 = 1;

/// The rules version that a [`Runtime`](crate::Runtime) applies at each height. The default is
/// version 1 from height 0. It is serialized as a list of (first height, version).
///
/// ```
/// let rules = kiroa_types::Rules::default().with_version(1000, 2);
/// assert_eq!((rules.get_version(999), rules.get_version(1000)), (1, 2));
/// assert_eq!(rules.to_string(), "1,2@1000");
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u32)>", into = "Vec<(u64, u32)>")]
pub struct Rules {
    by_first_height: BTreeMap<u64, u32>,
}

/// Identifies the rules under which a chain has reached one height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RulesDigest {
    /// The rules version of the block at that height; 0 for genesis.
    pub version: u32,
    /// Covers the runtime's name and the rules version of every block up to that height.
    pub hash: Hash,
}

/// A chain has a block of another rules version than this program applies at its height.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "heights {first_height} to {last_height} were executed under rules version {}, but this program has version {} for them (its rules are {own}, and those of the chain are {chain})",
    chain.get_version(*first_height),
    own.get_version(*first_height)
)]
pub struct RulesMismatch {
    /// The lowest height whose versions differ.
    pub first_height: u64,
    /// The last compared height that has the same two versions.
    pub last_height: u64,
    /// This program's rules.
    pub own: Rules,
    /// The chain's rules up to the last compared height.
    pub chain: Rules,
}

impl Rules {
    /// Applies `version` from `first_height` up to the next scheduled height.
    #[must_use]
    pub fn with_version(mut self, first_height: u64, version: u32) -> Self {
        self.by_first_height.insert(first_height, version);
        self
    }

    /// Returns the version that executes the block at `height`.
    pub fn get_version(&self, height: u64) -> u32 {
        let entry = self.by_first_height.range(..=height).next_back();
        entry.map_or(INITIAL_RULES_VERSION, |(_, &version)| version)
    }

    /// Iterates over (first height, version) in height order, beginning at height 0.
    pub fn iter_schedule(&self) -> impl Iterator<Item = (u64, u32)> {
        let entries = self.by_first_height.iter();
        entries.map(|(&height, &version)| (height, version))
    }

    /// Lists (first height, version) for each run of blocks with one version, from height 1 to
    /// `last_height`. Schedules that agree on those blocks have equal lists.
    fn list_runs(&self, last_height: u64) -> Vec<(u64, u32)> {
        let heights = self.by_first_height.keys().map(|&height| height.max(1));
        let mut runs: Vec<_> = heights
            .take_while(|&height| height <= last_height)
            .map(|height| (height, self.get_version(height)))
            .collect();
        runs.dedup_by_key(|(_, version)| *version);
        runs
    }

    /// Returns the shortest schedule with the same version for every block up to `last_height`.
    #[must_use]
    pub fn truncate_above(&self, last_height: u64) -> Self {
        let mut schedule = self.list_runs(last_height);
        if let Some((first_height, _)) = schedule.first_mut() {
            *first_height = 0;
        }
        schedule.into()
    }

    /// Fails unless these rules equal those of `chain` for every block up to `last_height`.
    pub fn check_against(&self, chain: &Self, last_height: u64) -> Result<(), RulesMismatch> {
        let iter_boundaries = || {
            let entries = self.iter_schedule().chain(chain.iter_schedule());
            let heights = entries.map(|(height, _)| height.max(1));
            heights.filter(|&height| height <= last_height)
        };
        let get_versions = |height| (self.get_version(height), chain.get_version(height));
        let is_different = |&height: &u64| self.get_version(height) != chain.get_version(height);
        let Some(first_height) = iter_boundaries().filter(is_different).min() else {
            return Ok(());
        };
        let end_height = iter_boundaries()
            .filter(|&it| it > first_height && get_versions(it) != get_versions(first_height))
            .min();
        Err(RulesMismatch {
            first_height,
            last_height: end_height.map_or(last_height, |height| height - 1),
            own: self.clone(),
            chain: chain.truncate_above(last_height),
        })
    }

    /// Returns the digest at `height` for the runtime named `runtime`, as docs/ledger.md defines
    /// it. Versions that are scheduled above `height` do not affect it.
    pub fn compute_digest(&self, runtime: &str, height: u64) -> RulesDigest {
        let mut digest = RulesDigest {
            version: 0,
            hash: Hash::digest_parts(&[b"kiroa/runtime/v1", runtime.as_bytes()]),
        };
        for (first_height, version) in self.list_runs(height) {
            let hash = Hash::digest_parts(&[
                b"kiroa/rules/v1",
                &digest.hash.0,
                &first_height.to_le_bytes(),
                &version.to_le_bytes(),
            ]);
            digest = RulesDigest { version, hash };
        }
        digest
    }
}

impl Default for Rules {
    fn default() -> Self {
        Self {
            by_first_height: [(0, INITIAL_RULES_VERSION)].into(),
        }
    }
}

impl fmt::Display for Rules {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.iter_schedule()
            .try_for_each(|(height, version)| match height {
                0 => write!(formatter, "{version}"),
                _ => write!(formatter, ",{version}@{height}"),
            })
    }
}

/// The text is not a rules schedule.
#[derive(Debug, thiserror::Error)]
#[error("expected rules of the form 1 or 1,2@1000, found {0:?}")]
pub struct ParseRulesError(String);

impl FromStr for Rules {
    type Err = ParseRulesError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_entry = |entry: &str| {
            let (version, height) = entry.split_once('@').unwrap_or((entry, "0"));
            Some((height.parse().ok()?, version.parse().ok()?))
        };
        let schedule: Option<Vec<(u64, u32)>> = text.split(',').map(parse_entry).collect();
        schedule
            .filter(|schedule| schedule.is_sorted_by(|first, second| first.0 < second.0))
            .map(Self::from)
            .ok_or_else(|| ParseRulesError(text.to_owned()))
    }
}

impl From<Vec<(u64, u32)>> for Rules {
    fn from(schedule: Vec<(u64, u32)>) -> Self {
        let mut rules = Self::default();
        rules.by_first_height.extend(schedule);
        rules
    }
}

impl From<Rules> for Vec<(u64, u32)> {
    fn from(rules: Rules) -> Self {
        rules.iter_schedule().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists every schedule with no entry, version 1 or version 2 at each of the heights 0 to 3.
    fn list_small_schedules() -> Vec<Rules> {
        let create_schedule = |index: u32| {
            let entries = (0..4).map(|height| (u64::from(height), index / 3u32.pow(height) % 3));
            Rules::from(Vec::from_iter(entries.filter(|&(_, version)| version > 0)))
        };
        (0..81).map(create_schedule).collect()
    }

    #[test]
    fn version_changes_at_each_first_height_whatever_the_order_of_the_schedule() {
        let rules = Rules::from(vec![(9, 3), (5, 2)]);
        let versions = [0, 4, 5, 8, 9, u64::MAX].map(|height| rules.get_version(height));
        assert_eq!(versions, [1, 1, 2, 2, 3, 3]);
        assert_eq!(Vec::from(rules), [(0, 1), (5, 2), (9, 3)]);
    }

    #[test]
    fn check_digest_and_truncation_depend_exactly_on_the_versions_of_the_blocks() {
        let schedules = list_small_schedules();
        for (own, chain) in schedules
            .iter()
            .flat_map(|own| schedules.iter().map(move |it| (own, it)))
        {
            for height in 0..5 {
                let expected =
                    (1..=height).find(|&it| own.get_version(it) != chain.get_version(it));
                let mismatch = own.check_against(chain, height).err();
                assert_eq!(mismatch.map(|it| it.first_height), expected);
                let digests = [own, chain].map(|rules| rules.compute_digest("runtime", height));
                assert_eq!(digests[0].hash == digests[1].hash, expected.is_none());
                let prefixes = [own, chain].map(|rules| rules.truncate_above(height));
                assert_eq!(prefixes[0] == prefixes[1], expected.is_none());
                assert_eq!(own.check_against(&prefixes[0], height), Ok(()));
            }
        }
    }

    #[test]
    fn mismatch_names_the_heights_and_both_versions() {
        let chain: Rules = "1,2@10,3@20".parse().unwrap();
        let describe = |height| {
            Rules::default()
                .check_against(&chain, height)
                .unwrap_err()
                .to_string()
        };
        assert_eq!(
            describe(11),
            "heights 10 to 11 were executed under rules version 2, but this program has version 1 for them (its rules are 1, and those of the chain are 1,2@10)"
        );
        assert!(describe(25).starts_with("heights 10 to 19 "));
    }

    #[test]
    fn text_form_round_trips_and_rejects_malformed_schedules() {
        for rules in list_small_schedules() {
            assert_eq!(rules.to_string().parse::<Rules>().unwrap(), rules);
        }
        for text in ["", "1,2", "1,2@", "1,3@9,2@5", "x", "1,-2@5"] {
            assert!(text.parse::<Rules>().is_err(), "{text:?}");
        }
    }
}
