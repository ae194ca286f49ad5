//! The verdict on a history, and its figures by kind of fault.

use std::{collections::BTreeMap, fmt};

use anyhow::{Result, bail};
use serde::Serialize;

use super::{
    FaultKind,
    checker::{Rule, Violation, check_history},
    history::{Event, History},
};
use crate::{Distribution, Section};

/// An error message lists at most this many violations.
const MAX_LISTED_VIOLATIONS: usize = 10;

/// One fault, from its injection to the recovery.
struct FaultWindow {
    kind: FaultKind,
    start_us: u64,
    end_us: u64,
    rejoins_us: Vec<u64>,
}

/// One block, from its scheduled time to its result.
struct BlockWindow {
    height: u64,
    start_us: u64,
    end_us: u64,
}

/// The cost of the faults of one kind.
#[derive(Debug, Serialize)]
pub(crate) struct KindFigures {
    kind: FaultKind,
    count: usize,
    /// The faults that began between a block's scheduled time and its result.
    mid_block_count: usize,
    /// Over the faults, the latency of the slowest block that each overlaps.
    worst_latency_ms: Distribution,
    worst_height: u64,
    /// The longest time from each repair of the fault's script until every node took part.
    rejoin_ms: Vec<f64>,
}

/// What the checker found.
#[derive(Debug, Serialize)]
pub struct Findings {
    pub(crate) violations: Vec<Violation>,
    kinds: Vec<KindFigures>,
    /// The number of entries of each checked type.
    entry_counts: BTreeMap<&'static str, usize>,
    /// The resident memory of all nodes before the first fault and after the last.
    resident_bytes: Vec<u64>,
    #[serde(skip)]
    pub(super) verified_block_count: usize,
}

fn summarize_kind(kind: FaultKind, faults: &[&FaultWindow], blocks: &[BlockWindow]) -> KindFigures {
    let get_latency_us = |block: &&BlockWindow| block.end_us.saturating_sub(block.start_us);
    let list_overlapping = |start_us: u64, end_us: u64| {
        (blocks.iter()).filter(move |block| block.start_us <= end_us && start_us <= block.end_us)
    };
    let slowest: Vec<_> = (faults.iter())
        .filter_map(|fault| {
            list_overlapping(fault.start_us, fault.end_us).max_by_key(get_latency_us)
        })
        .collect();
    let is_mid_block =
        |fault: &&&FaultWindow| (list_overlapping(fault.start_us, fault.start_us).next()).is_some();
    let mut rejoin_ms = Vec::<f64>::new();
    for fault in faults {
        rejoin_ms.resize(rejoin_ms.len().max(fault.rejoins_us.len()), 0.0);
        for (longest_ms, &duration_us) in rejoin_ms.iter_mut().zip(&fault.rejoins_us) {
            *longest_ms = longest_ms.max(duration_us as f64 / 1e3);
        }
    }
    KindFigures {
        kind,
        count: faults.len(),
        mid_block_count: faults.iter().filter(is_mid_block).count(),
        worst_latency_ms: Distribution::new(
            (slowest.iter()).map(|block| get_latency_us(block) as f64 / 1e3),
        ),
        worst_height: (slowest.into_iter().max_by_key(get_latency_us))
            .map_or(0, |block| block.height),
        rejoin_ms,
    }
}

fn summarize_faults(history: &History) -> Vec<KindFigures> {
    let (mut faults, mut blocks) = (Vec::<FaultWindow>::new(), Vec::new());
    for entry in &history.entries {
        match (&entry.event, faults.last_mut()) {
            (&Event::Fault { kind, .. }, _) => faults.push(FaultWindow {
                kind,
                start_us: entry.time_us,
                end_us: u64::MAX,
                rejoins_us: Vec::new(),
            }),
            (&Event::Rejoin { duration_us }, Some(fault)) => fault.rejoins_us.push(duration_us),
            (Event::Recovery, Some(fault)) => fault.end_us = entry.time_us,
            (
                &Event::Result {
                    scheduled_us,
                    header,
                    ..
                },
                _,
            ) => blocks.push(BlockWindow {
                height: header.height,
                start_us: scheduled_us,
                end_us: entry.time_us,
            }),
            _ => {}
        }
    }
    let mut by_kind = BTreeMap::<_, Vec<_>>::new();
    for fault in &faults {
        by_kind.entry(fault.kind).or_default().push(fault);
    }
    (by_kind.into_iter())
        .map(|(kind, faults)| summarize_kind(kind, &faults, &blocks))
        .collect()
}

impl Findings {
    /// Checks `history` and computes its figures.
    pub fn new(history: &History) -> Self {
        let (mut entry_counts, mut resident_bytes) = (BTreeMap::new(), Vec::new());
        for entry in &history.entries {
            let (name, count) = match &entry.event {
                Event::Result { .. } => ("results", 1),
                Event::Status { .. } => ("statuses", 1),
                Event::Answer { records, .. } if !records.is_empty() => ("proofs", records.len()),
                Event::Answer { .. } => ("queried_results", 1),
                Event::Error { .. } => ("errors", 1),
                Event::Memory {
                    resident_bytes: nodes,
                } => {
                    resident_bytes.push(nodes.values().copied().fold(0, u64::saturating_add));
                    continue;
                }
                _ => continue,
            };
            *entry_counts.entry(name).or_default() += count;
        }
        let violations = check_history(history);
        let has_wrong_root = (violations.iter()).any(|violation| violation.rule == Rule::Reference);
        let result_count = entry_counts.get("results").copied().unwrap_or(0);
        Self {
            kinds: summarize_faults(history),
            verified_block_count: if has_wrong_root { 0 } else { result_count },
            violations,
            entry_counts,
            resident_bytes,
        }
    }

    /// Fails with the first violations, if there are any.
    pub fn check_promises(&self) -> Result<()> {
        if self.violations.is_empty() {
            return Ok(());
        }
        let listed = self.violations.iter().take(MAX_LISTED_VIOLATIONS);
        let lines: Vec<_> = listed.map(Violation::to_string).collect();
        let count = self.violations.len();
        bail!("the history has {count} violations:\n{}", lines.join("\n"))
    }

    /// Returns the verdict as labelled lines.
    pub(crate) fn list_headlines(&self) -> [(&'static str, String); 2] {
        let counts = (self.entry_counts.iter())
            .map(|(name, count)| format!("{count} {}", name.replace('_', " ")));
        let counts = counts.collect::<Vec<_>>().join(", ");
        let levels = (self.resident_bytes.iter().zip(["before", "after"]))
            .map(|(&bytes, time)| format!("{} {time} the faults", indicatif::DecimalBytes(bytes)));
        [
            ("memory", levels.collect::<Vec<_>>().join(", ")),
            (
                "history",
                format!("{} violations in {counts}", self.violations.len()),
            ),
        ]
    }

    pub(crate) fn describe_faults(&self) -> Section {
        let rows = self.kinds.iter().map(|figures| {
            let rejoins = figures.rejoin_ms.iter();
            let rejoins: Vec<_> = rejoins.map(|time| format!("{:.1}", time / 1e3)).collect();
            vec![
                figures.kind.to_string(),
                figures.count.to_string(),
                figures.mid_block_count.to_string(),
                format!("{:.1}", figures.worst_latency_ms.p50),
                format!("{:.1}", figures.worst_latency_ms.max),
                figures.worst_height.to_string(),
                rejoins.join(", "),
            ]
        });
        Section {
            title: "Slowest block of each fault, in ms".into(),
            header: &[
                "fault",
                "count",
                "in mid-block",
                "p50",
                "maximum",
                "at height",
                "longest rejoin in s",
            ],
            rows: rows.collect(),
        }
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.describe_faults())?;
        (self.list_headlines().iter())
            .try_for_each(|(label, text)| writeln!(formatter, "{label:12}{text}"))
    }
}
