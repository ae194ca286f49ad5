//! The first disagreement among records, and the latency of a two-thirds quorum.

use std::{collections::BTreeSet, fmt, time::Duration};

use anyhow::{Result, bail, ensure};
use kiroa_reference::hash_children;
use kiroa_types::Hash;
use serde::Serialize;

use super::{Record, RecordLine};
use crate::{Distribution, convert_to_ms};

/// A partition whose subtree root differs between two records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
struct Partition {
    index: usize,
    /// The smaller of the two records' partition counts.
    count: usize,
}

/// Two records that differ at `height`.
#[derive(Debug, Serialize)]
struct Disagreement {
    height: u64,
    records: [String; 2],
    /// The first of `block_hash`, `state_root`, `receipts_root`, `header_hash` and `partition_roots`
    /// that differs.
    field: &'static str,
    values: [Hash; 2],
    /// The lowest one that differs; `None` if all that both records have are equal.
    partition: Option<Partition>,
    /// Every record that differs from the first of `records` at `height`.
    differing_records: Vec<String>,
}

/// How long after its scheduled time the validators committed one block.
#[derive(Debug, Serialize)]
struct BlockLatency {
    height: u64,
    committed_count: usize,
    first_ms: Option<f64>,
    /// The latency of the quorum's last validator; `None` if fewer committed the block.
    quorum_ms: Option<f64>,
    /// `None` unless every validator committed the block.
    last_ms: Option<f64>,
}

/// A record that lacks heights.
#[derive(Debug, Serialize)]
struct IncompleteRecord {
    name: String,
    first_missing_height: u64,
}

/// The result of `kiroa agreement compare`.
#[derive(Debug, Serialize)]
pub struct Comparison {
    blocks: Vec<BlockLatency>,
    validator_count: usize,
    /// More than two thirds of `validator_count`.
    quorum_size: usize,
    /// The number of heights that the reference has a line for.
    reference_height_count: usize,
    partition_root_count: usize,
    /// The partition roots that validators could not obtain, and that are therefore not compared.
    missing_partition_root_count: usize,
    disagreement: Option<Disagreement>,
    incomplete_records: Vec<IncompleteRecord>,
    /// Over the blocks that a quorum committed.
    quorum_latency_ms: Option<Distribution>,
    /// Over the blocks that every validator committed.
    last_latency_ms: Option<Distribution>,
    slot_ms: f64,
    /// The blocks that no quorum committed within `slot_ms`.
    late_block_count: usize,
}

/// One record's line at one height.
struct Entry<'a> {
    name: &'a str,
    line: &'a RecordLine,
    /// `levels[i]` holds the subtree roots for 2^i partitions, up to the record's own count.
    levels: Vec<Vec<Option<Hash>>>,
}

impl<'a> Entry<'a> {
    fn new(name: &'a str, line: &'a RecordLine) -> Self {
        let fold_level = |level: &Vec<Option<Hash>>| {
            let pairs = level.as_chunks().0.iter();
            let parents = pairs.map(|&[left, right]| Some(hash_children(left?, right?)));
            (level.len() > 1).then(|| parents.collect())
        };
        let roots = Some(line.partition_roots.clone()).filter(|roots| !roots.is_empty());
        let mut levels: Vec<_> = std::iter::successors(roots, fold_level).collect();
        levels.reverse();
        Self { name, line, levels }
    }

    fn find_differing_partition(&self, other: &Self) -> Option<(Partition, [Hash; 2])> {
        let (roots, other_roots) = self.levels.iter().zip(&other.levels).next_back()?;
        (0..roots.len()).find_map(|index| {
            let (values, count) = ([roots[index]?, other_roots[index]?], roots.len());
            (values[0] != values[1]).then_some((Partition { index, count }, values))
        })
    }

    fn find_differing_field(&self, other: &Self) -> Option<(&'static str, [Hash; 2])> {
        let blocks = [self.line.block, other.line.block];
        let fields = [
            ("block_hash", blocks.map(|block| block.block_hash)),
            ("state_root", blocks.map(|block| block.state_root)),
            ("receipts_root", blocks.map(|block| block.receipts_root)),
        ];
        let header_hashes = self.line.header_hash.zip(other.line.header_hash);
        let header_field = header_hashes.map(|hashes| ("header_hash", hashes.into()));
        let mut fields = fields.into_iter().chain(header_field);
        (fields.find(|(_, [left, right])| left != right))
            .or_else(|| Some(("partition_roots", self.find_differing_partition(other)?.1)))
    }
}

/// Compares every pair of `records`, because two validators with many partitions can be compared
/// more finely with each other than with a third.
fn find_disagreement(records: &[&Record], height: u64) -> Option<Disagreement> {
    let entries: Vec<_> = (records.iter())
        .filter_map(|record| Some(Entry::new(&record.name, record.lines.get(&height)?)))
        .collect();
    entries.iter().find_map(|entry| {
        let mut differences = (entries.iter())
            .filter_map(|other| Some((other, entry.find_differing_field(other)?)))
            .peekable();
        let &(other, (field, values)) = differences.peek()?;
        Some(Disagreement {
            height,
            records: [entry.name.into(), other.name.into()],
            field,
            values,
            partition: entry.find_differing_partition(other).map(|found| found.0),
            differing_records: differences.map(|(other, _)| other.name.into()).collect(),
        })
    })
}

fn measure_block(validators: &[Record], quorum_size: usize, height: u64) -> BlockLatency {
    let mut latencies: Vec<_> = (validators.iter())
        .filter_map(|record| Some(record.lines.get(&height)?.latency_ms))
        .collect();
    latencies.sort_by(f64::total_cmp);
    BlockLatency {
        height,
        committed_count: latencies.len(),
        first_ms: latencies.first().copied(),
        quorum_ms: latencies.get(quorum_size - 1).copied(),
        last_ms: latencies.get(validators.len() - 1).copied(),
    }
}

impl Comparison {
    /// Compares every height that any record has. `validators` must not be empty.
    pub fn new(validators: &[Record], reference: Option<&Record>, slot: Duration) -> Self {
        let records: Vec<_> = reference.into_iter().chain(validators).collect();
        let heights: BTreeSet<_> = (records.iter())
            .flat_map(|record| record.lines.keys().copied())
            .collect();
        let (quorum_size, slot_ms) = (validators.len() * 2 / 3 + 1, convert_to_ms(slot));
        let blocks: Vec<_> = (heights.iter())
            .map(|&height| measure_block(validators, quorum_size, height))
            .collect();
        let summarize_latency = |get_latency: fn(&BlockLatency) -> Option<f64>| {
            let mut latencies = blocks.iter().filter_map(get_latency).peekable();
            (latencies.peek().is_some()).then(|| Distribution::new(latencies))
        };
        let roots = (validators.iter())
            .flat_map(|record| record.lines.values())
            .flat_map(|line| &line.partition_roots);
        let find_gap = |record: &Record| {
            let is_missing = |height: &&u64| !record.lines.contains_key(height);
            Some(IncompleteRecord {
                first_missing_height: *heights.iter().find(is_missing)?,
                name: record.name.clone(),
            })
        };
        Self {
            validator_count: validators.len(),
            quorum_size,
            reference_height_count: reference.map_or(0, |record| record.lines.len()),
            partition_root_count: roots.clone().flatten().count(),
            missing_partition_root_count: roots.filter(|root| root.is_none()).count(),
            disagreement: (heights.iter()).find_map(|&height| find_disagreement(&records, height)),
            incomplete_records: validators.iter().filter_map(find_gap).collect(),
            quorum_latency_ms: summarize_latency(|block| block.quorum_ms),
            last_latency_ms: summarize_latency(|block| block.last_ms),
            slot_ms,
            late_block_count: (blocks.iter())
                .filter(|block| block.quorum_ms.is_none_or(|latency| latency > slot_ms))
                .count(),
            blocks,
        }
    }

    /// Fails unless every validator has every height and all records agree.
    pub fn check_agreement(&self) -> Result<()> {
        ensure!(!self.blocks.is_empty(), "the records have no lines");
        if let Some(disagreement) = &self.disagreement {
            bail!("{disagreement}");
        }
        if let Some(record) = self.incomplete_records.first() {
            bail!(
                "{} has no line for height {}; {} of {} records are incomplete",
                record.name,
                record.first_missing_height,
                self.incomplete_records.len(),
                self.validator_count
            );
        }
        Ok(())
    }
}

impl fmt::Display for Disagreement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "first disagreement at height {}", self.height)?;
        if let Some(Partition { index, count }) = self.partition {
            write!(formatter, ", in partition {index} of {count}")?;
        }
        let ([first, second], [first_value, second_value]) = (&self.records, self.values);
        write!(
            formatter,
            ": {} is {first_value} in {first} but {second_value} in {second}; records that differ from the former: {}",
            self.field,
            self.differing_records.join(", ")
        )
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "height  committed  first ms  quorum ms   last ms"
        )?;
        for block in &self.blocks {
            let [first, quorum, last] = [block.first_ms, block.quorum_ms, block.last_ms]
                .map(|latency| latency.map_or("-".into(), |latency| format!("{latency:.1}")));
            writeln!(
                formatter,
                "{:6}  {:9}  {first:>8}  {quorum:>9}  {last:>8}",
                block.height, block.committed_count
            )?;
        }
        for (rank, latency) in [
            (self.quorum_size, self.quorum_latency_ms),
            (self.validator_count, self.last_latency_ms),
        ] {
            let Some(latency) = latency else { continue };
            writeln!(
                formatter,
                "validator {rank} of {}: p50 {:.1} ms, p99 {:.1} ms, maximum {:.1} ms",
                self.validator_count, latency.p50, latency.p99, latency.max
            )?;
        }
        writeln!(
            formatter,
            "{} of {} blocks had no quorum within {} ms",
            self.late_block_count,
            self.blocks.len(),
            self.slot_ms
        )?;
        if self.check_agreement().is_ok() {
            writeln!(
                formatter,
                "all validators agree at {} heights, {} of them checked against the reference; {} partition roots compared, {} missing",
                self.blocks.len(),
                self.reference_height_count,
                self.partition_root_count,
                self.missing_partition_root_count
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BlockLine;

    const SLOT: Duration = Duration::from_millis(300);

    /// Returns 3 heights of a state with 8 key ranges, of which `corrupt_range` is wrong from
    /// height 2 on.
    fn create_record(name: &str, partition_count: usize, corrupt_range: Option<u8>) -> Record {
        let create_line = |height: u64| {
            let hash_range = |range| {
                let is_corrupt = height >= 2 && corrupt_range == Some(range);
                Some(Hash::digest(&[height as u8, range, is_corrupt.into()]))
            };
            let mut line = RecordLine {
                block: BlockLine {
                    height,
                    block_hash: Hash::ZERO,
                    state_root: Hash::ZERO,
                    receipts_root: Hash::ZERO,
                },
                header_hash: Some(Hash::ZERO),
                latency_ms: 10.0,
                partition_roots: (0..8).map(hash_range).collect(),
            };
            let levels = Entry::new(name, &line).levels;
            line.block.state_root = levels[0][0].unwrap();
            line.partition_roots = levels[partition_count.ilog2() as usize].clone();
            (height, line)
        };
        Record {
            name: name.into(),
            lines: (1..=3).map(create_line).collect(),
        }
    }

    #[test]
    fn equal_roots_under_other_rules_are_a_disagreement() {
        let mut validators = ["first", "second"].map(|name| create_record(name, 2, None));
        validators[1].lines.get_mut(&3).unwrap().header_hash = Some(Hash::digest(b"rules 2"));
        let comparison = Comparison::new(&validators, None, SLOT);
        assert!(comparison.check_agreement().is_err());
        let found = comparison.disagreement.unwrap();
        assert_eq!((found.height, found.field), (3, "header_hash"));
    }

    #[test]
    fn a_wrong_key_range_is_located_at_the_smaller_partition_count() {
        let reference = create_record("reference", 8, None);
        for (count, index) in [(1, 0), (2, 1), (4, 2), (8, 5)] {
            let validators = [
                create_record("correct", 2, None),
                create_record("wrong", count, Some(5)),
            ];
            let comparison = Comparison::new(&validators, Some(&reference), SLOT);
            assert!(comparison.check_agreement().is_err());
            let found = comparison.disagreement.unwrap();
            assert_eq!((found.height, found.field), (2, "state_root"));
            assert_eq!(found.partition, Some(Partition { index, count }));
            assert_eq!(found.differing_records, ["wrong"]);
        }
    }

    #[test]
    fn validators_that_agree_only_with_each_other_fail_against_the_reference() {
        let validators = ["a", "b"].map(|name| create_record(name, 4, Some(0)));
        let reference = create_record("reference", 8, None);
        (Comparison::new(&validators, None, SLOT).check_agreement()).unwrap();
        let found = Comparison::new(&validators, Some(&reference), SLOT).disagreement;
        assert_eq!(found.unwrap().differing_records, ["a", "b"]);
    }

    #[test]
    fn a_missing_partition_root_is_counted_and_does_not_hide_a_wrong_one() {
        let mut validators = ["a", "b"].map(|name| create_record(name, 4, None));
        let roots = &mut validators[1].lines.get_mut(&3).unwrap().partition_roots;
        (roots[0], roots[3]) = (None, Some(Hash::ZERO));
        let comparison = Comparison::new(&validators, None, SLOT);
        assert_eq!(comparison.missing_partition_root_count, 1);
        let found = comparison.disagreement.unwrap();
        assert_eq!((found.height, found.field), (3, "partition_roots"));
        assert_eq!(found.partition, Some(Partition { index: 3, count: 4 }));
    }

    #[test]
    fn the_quorum_of_120_waits_for_the_81st_and_a_missing_block_counts_as_late() {
        let create_validator = |rank: u32| {
            let mut record = create_record(&rank.to_string(), 1, None);
            record.lines.get_mut(&1).unwrap().latency_ms = rank.into();
            record.lines.retain(|&height, _| height < 3 || rank <= 80);
            record
        };
        let validators: Vec<_> = (1..=120).rev().map(create_validator).collect();
        let comparison = Comparison::new(&validators, None, SLOT);
        let latencies = comparison.blocks.iter().map(|block| block.quorum_ms);
        assert_eq!(Vec::from_iter(latencies), [Some(81.0), Some(10.0), None]);
        assert_eq!(comparison.late_block_count, 1);
        assert_eq!(
            comparison.check_agreement().unwrap_err().to_string(),
            "120 has no line for height 3; 40 of 120 records are incomplete"
        );
    }
}
