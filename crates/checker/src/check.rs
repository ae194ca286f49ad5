//! The rules that a history must keep. `docs/testing.md` lists them.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use tokio::fs;

use crate::{
    block::{Block, BlockReader, build_rival},
    feed::{digest_changes, list_changes},
    history::{Entry, Event, Outcome, Partition},
    model::Model,
    trie::compute_proven_root,
};

/// `kiroa status` must fail after pending blocks have made no progress for this long.
const STATUS_LIMIT_MS: f64 = 2000.0;

/// The model's results.
pub(crate) struct Expectation {
    /// Indexed by height.
    outcomes: Vec<Outcome>,
    rivals: BTreeMap<u64, Outcome>,
    /// By height, for the partitions whose feed the history has.
    change_digests: BTreeMap<(u64, Partition), String>,
}

impl Expectation {
    /// Executes `blocks.bin` of `directory` on its `genesis.json`, and the rivals in `history`.
    pub(crate) async fn compute(directory: &Path, history: &[Entry]) -> Result<Self> {
        let get_rival_height = |entry: &Entry| match entry.event {
            Event::Proposal {
                height,
                is_rival: true,
                ..
            } => Some(height),
            _ => None,
        };
        let rival_heights: BTreeSet<_> = history.iter().filter_map(get_rival_height).collect();
        let get_partition = |entry: &Entry| match entry.event {
            Event::Changes { partition, .. } => Some(partition),
            _ => None,
        };
        let partitions: BTreeSet<_> = history.iter().filter_map(get_partition).collect();
        let get_rules = |entry: &Entry| match entry.event {
            Event::Rules { schedule } => Some(schedule),
            _ => None,
        };
        let mut change_digests = BTreeMap::new();
        let genesis = fs::read_to_string(directory.join("genesis.json"))
            .await
            .context("cannot read genesis.json")?;
        let blocks = fs::File::open(directory.join("blocks.bin"))
            .await
            .context("cannot read blocks.bin")?;
        let (mut model, mut reader) = (
            Model::load_genesis(&genesis, history.iter().find_map(get_rules))?,
            BlockReader::open(blocks).await?,
        );
        let (mut outcomes, mut rivals) = (vec![model.get_genesis_outcome()], BTreeMap::new());
        while let Some(bytes) = reader.read_block().await? {
            let height = outcomes.len() as u64;
            let execute_block = |model: &mut Model, bytes: &[u8]| {
                let block = Block::decode(bytes)
                    .with_context(|| format!("block {height} is wrongly framed"))?;
                ensure!(
                    block.height == height,
                    "expected block {height}, found {}",
                    block.height
                );
                Ok(model.execute_block(&block)?.outcome)
            };
            if rival_heights.contains(&height) {
                rivals.insert(
                    height,
                    execute_block(&mut model.clone(), &build_rival(&bytes))?,
                );
            }
            let old_leaves = model.list_leaves();
            outcomes.push(execute_block(&mut model, &bytes)?);
            for &partition in &partitions {
                let changes = list_changes(&old_leaves, &model.list_leaves(), partition);
                change_digests.insert((height, partition), digest_changes(&changes));
            }
        }
        Ok(Self {
            outcomes,
            rivals,
            change_digests,
        })
    }
}

/// The violations of a history, and how often each rule was applied.
#[derive(Debug, Default)]
pub(crate) struct Report {
    pub(crate) check_counts: BTreeMap<&'static str, usize>,
    pub(crate) violations: BTreeMap<&'static str, Vec<String>>,
}

impl Report {
    fn apply_rule(
        &mut self,
        rule: &'static str,
        entry: &Entry,
        is_kept: bool,
        describe: impl FnOnce() -> String,
    ) {
        *self.check_counts.entry(rule).or_default() += 1;
        if !is_kept {
            let description = format!(
                "{:.0} to {:.0} ms: {}",
                entry.start_ms,
                entry.end_ms,
                describe()
            );
            self.violations.entry(rule).or_default().push(description);
        }
    }
}

/// The highest height that has had some property, over time.
#[derive(Default)]
struct Watermark(Vec<(f64, u64)>);

impl Watermark {
    fn raise_height(&mut self, time_ms: f64, height: u64) {
        if height > self.get_height(f64::INFINITY) {
            self.0.push((time_ms, height));
        }
    }

    /// Returns the highest height before `time_ms`.
    fn get_height(&self, time_ms: f64) -> u64 {
        let count = self.0.partition_point(|(time, _)| *time < time_ms);
        self.0[..count].last().map_or(0, |(_, height)| *height)
    }

    /// Returns when `height` was reached; infinity if never.
    fn get_time(&self, height: u64) -> f64 {
        let index = self.0.partition_point(|(_, reached)| *reached < height);
        self.0.get(index).map_or(f64::INFINITY, |(time, _)| *time)
    }
}

/// Returns the header that `event` reports as committed.
fn get_committed_outcome(event: &Event) -> Option<&Outcome> {
    match event {
        Event::Commit { outcome }
        | Event::Result { outcome, .. }
        | Event::Changes { outcome, .. }
        | Event::Records { outcome, .. } => Some(outcome),
        Event::Status { outcome, .. } => outcome.as_ref(),
        _ => None,
    }
}

struct Checker<'a> {
    expectation: &'a Expectation,
    submitted: Watermark,
    /// Results that reached the submitting client.
    acknowledged: Watermark,
    /// Heights that any response reported as committed.
    committed: Watermark,
    last_epoch: u64,
    status_windows: Vec<&'a Entry>,
    last_commit_height: u64,
    report: Report,
}

/// Applies every rule to `history`, whose entries are in the order of `end_ms`.
pub(crate) fn check_history(expectation: &Expectation, history: &[Entry]) -> Report {
    let mut checker = Checker {
        expectation,
        submitted: Watermark::default(),
        acknowledged: Watermark::default(),
        committed: Watermark::default(),
        last_epoch: 0,
        status_windows: Vec::new(),
        last_commit_height: 0,
        report: Report::default(),
    };
    for entry in history {
        match &entry.event {
            Event::Submission { height } => checker.submitted.raise_height(entry.start_ms, *height),
            Event::Commit { outcome } => checker
                .acknowledged
                .raise_height(entry.end_ms, outcome.height),
            Event::Status { epoch, .. } => checker.last_epoch = checker.last_epoch.max(*epoch),
            Event::StatusRequired => checker.status_windows.push(entry),
            _ => {}
        }
        if let Some(outcome) = get_committed_outcome(&entry.event) {
            checker.committed.raise_height(entry.end_ms, outcome.height);
        }
    }
    history.iter().for_each(|entry| checker.check_entry(entry));
    let (submitted, acknowledged) = (
        checker.submitted.get_height(f64::INFINITY),
        checker.last_commit_height,
    );
    if acknowledged < submitted.max(1) {
        let description = format!("{acknowledged} of {submitted} submitted blocks have a result");
        checker
            .report
            .violations
            .entry("recovery")
            .or_default()
            .push(description);
    }
    checker.report
}

impl Checker<'_> {
    fn check_entry(&mut self, entry: &Entry) {
        if let Some(outcome) = get_committed_outcome(&entry.event) {
            self.check_outcome(
                entry,
                outcome,
                self.expectation.outcomes.get(outcome.height as usize),
            );
            let is_submitted = outcome.height <= self.submitted.get_height(entry.end_ms);
            self.report.apply_rule("order", entry, is_submitted, || {
                format!(
                    "height {} is committed before its submission",
                    outcome.height
                )
            });
        }
        match &entry.event {
            Event::Commit { outcome } => {
                let previous = std::mem::replace(&mut self.last_commit_height, outcome.height);
                self.report
                    .apply_rule("order", entry, outcome.height == previous + 1, || {
                        format!(
                            "the result of height {} follows that of {previous}",
                            outcome.height
                        )
                    });
            }
            Event::Proposal {
                height,
                is_rival,
                outcome,
            } => {
                let expected = match is_rival {
                    true => self.expectation.rivals.get(height),
                    false => self.expectation.outcomes.get(*height as usize),
                };
                self.check_outcome(entry, outcome, expected);
            }
            Event::Result { height, outcome } => {
                self.check_query_height(entry, Some(*height), outcome)
            }
            Event::Records {
                height,
                keys,
                outcome,
                records,
            } => {
                self.check_query_height(entry, *height, outcome);
                let has_keys = records.iter().map(|record| &record.key).eq(keys);
                self.report.apply_rule("query", entry, has_keys, || {
                    format!("the records are not those of {keys:?}")
                });
                for record in records {
                    let root = compute_proven_root(record).map(hex::encode);
                    self.report.apply_rule(
                        "proof",
                        entry,
                        root.as_ref() == Some(&outcome.state_root),
                        || {
                            format!(
                                "the proof of key {} at height {} leads to {root:?}",
                                record.key, outcome.height
                            )
                        },
                    );
                }
            }
            Event::Changes {
                height,
                partition,
                outcome,
                digest,
            } => {
                self.check_query_height(entry, Some(*height), outcome);
                let expected = self
                    .expectation
                    .change_digests
                    .get(&(outcome.height, *partition));
                self.report
                    .apply_rule("feed", entry, expected == Some(digest), || {
                        format!(
                            "the changes of block {} in {partition:?} are not the ledger's",
                            outcome.height
                        )
                    });
            }
            // A coordinator of an earlier epoch may be deposed without knowing it.
            Event::Status {
                is_ready: true,
                epoch,
                outcome,
                ..
            } if *epoch == self.last_epoch => {
                self.check_latest_height(
                    entry,
                    outcome.as_ref().map_or(0, |outcome| outcome.height),
                );
            }
            Event::StatusCommand { is_success } => self.check_status_command(entry, *is_success),
            Event::Refusal {
                height,
                kind,
                message,
            } => match (kind.as_str(), height) {
                ("not_committed", Some(height)) => {
                    self.check_latest_height(entry, height.saturating_sub(1))
                }
                _ => {
                    let is_possible =
                        ["not_retained", "unknown_version", "abandoned"].contains(&kind.as_str());
                    self.report.apply_rule("refusal", entry, is_possible, || {
                        format!("{kind} for height {height:?}: {message}")
                    });
                }
            },
            Event::Exit { process, status } => {
                self.report.apply_rule("exit", entry, false, || {
                    format!("{process} ended with {status}")
                });
            }
            Event::Timeout { condition } => {
                self.report.apply_rule("recovery", entry, false, || {
                    format!("timeout before {condition}")
                });
            }
            Event::ProgressRequired { limit_ms } => self.check_progress(entry, *limit_ms),
            Event::Rules { .. }
            | Event::Submission { .. }
            | Event::Status { .. }
            | Event::Fault { .. }
            | Event::StatusRequired => {}
        }
    }

    fn check_outcome(&mut self, entry: &Entry, actual: &Outcome, expected: Option<&Outcome>) {
        // Only some responses carry the optional fields. Genesis has no receipts.
        let expected = expected.map(|expected| Outcome {
            lineage: actual.lineage.as_ref().and(expected.lineage.clone()),
            header_hash: actual
                .header_hash
                .as_ref()
                .and(expected.header_hash.clone()),
            commitment: actual.commitment.as_ref().and(expected.commitment.clone()),
            receipts: actual
                .receipts
                .as_ref()
                .map(|_| expected.receipts.clone().unwrap_or_default()),
            ..expected.clone()
        });
        self.report
            .apply_rule("result", entry, Some(actual) == expected.as_ref(), || {
                format!("expected {expected:?}, found {actual:?}")
            });
    }

    fn check_query_height(&mut self, entry: &Entry, height: Option<u64>, outcome: &Outcome) {
        let Some(height) = height else {
            return self.check_latest_height(entry, outcome.height);
        };
        self.report
            .apply_rule("query", entry, outcome.height == height, || {
                format!(
                    "a query for height {height} is answered at {}",
                    outcome.height
                )
            });
    }

    /// Checks a response which says that no height above `height` is committed.
    fn check_latest_height(&mut self, entry: &Entry, height: u64) {
        let committed = self.committed.get_height(entry.start_ms);
        self.report
            .apply_rule("durability", entry, height >= committed, || {
                format!(
                    "a response denies height {}, after {committed} was reported as committed",
                    height + 1
                )
            });
    }

    fn check_progress(&mut self, window: &Entry, limit_ms: f64) {
        let get_pending_ms = |height| {
            self.acknowledged.get_time(height).min(window.end_ms)
                - self.submitted.get_time(height).max(window.start_ms)
        };
        let heights = self.acknowledged.get_height(window.start_ms) + 1
            ..=self.submitted.get_height(window.end_ms);
        let late_times: Vec<_> = heights
            .clone()
            .map(get_pending_ms)
            .filter(|pending_ms| *pending_ms > limit_ms)
            .collect();
        self.report
            .apply_rule("progress", window, late_times.is_empty(), || {
                let (count, max_ms) = (
                    late_times.len(),
                    late_times.iter().copied().fold(0.0, f64::max),
                );
                format!(
                    "{count} of blocks {heights:?} exceed {limit_ms} ms, with up to {max_ms:.0} ms"
                )
            });
    }

    fn check_status_command(&mut self, entry: &Entry, is_success: bool) {
        let stall_start_ms = entry.start_ms - STATUS_LIMIT_MS;
        let height = self.committed.get_height(stall_start_ms);
        let is_stalled = self.submitted.get_height(stall_start_ms) > height
            && self.committed.get_height(entry.end_ms) == height;
        let contains_stall =
            |window: &&Entry| window.start_ms <= stall_start_ms && entry.end_ms <= window.end_ms;
        if is_stalled && self.status_windows.iter().any(contains_stall) {
            self.report.apply_rule("status", entry, !is_success, || {
                format!("`kiroa status` succeeds after {STATUS_LIMIT_MS} ms without a commit of block {}", height + 1)
            });
        }
    }
}
