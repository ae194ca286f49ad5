//! The plan of a lone block, from comparisons of its batches that precede their ordering.
//!
//! Which classes two batches share does not depend on their order. Once that is known for each
//! pair, the marks of a slice are the union of two bit strings for each other slice. All strings have
//! the layout of a program: two bits for each entry, and each partition from a whole byte on.

use std::{collections::BTreeMap, iter::zip, sync::Arc};

use bytes::Bytes;

use crate::{
    AccessMarks, BoundSummary, Plan, UnorderedSummary,
    chain_program::{MARKS_PER_BYTE, append_marks, encode_header},
    chain_summary::{ChainSummary, PARTITION_COUNT, get_partition},
    summary::{MODE_MASK, MODIFIES, OBSERVES, get_fingerprint},
};

/// The buckets of a partition's table for each of its entries. Most lookups then find an empty one.
const BUCKETS_PER_ENTRY: usize = 16;
/// The low bit of each entry of a byte.
const LOW_BITS: u8 = 0x55;

const _: () = assert!(OBSERVES == 1 && MODIFIES == 2);
const _: () = assert!(AccessMarks::STALE == 1 && AccessMarks::SHARED == 2);

/// What a batch shares with an older one.
#[derive(Default)]
struct SharedClasses {
    /// For each entry of the newer batch, the modes of its class in the older one.
    modes_in_older: Vec<u8>,
    /// The converse.
    modes_in_newer: Vec<u8>,
}

/// A batch's comparisons with older batches of the same seed.
pub struct BatchComparison {
    own_modes: Vec<u8>,
    /// By the identifier of the older batch.
    shared_classes: BTreeMap<u64, SharedClasses>,
}

fn count_string_bytes(summary: &ChainSummary, partition: usize) -> usize {
    (summary.iter_entries(partition).len()).div_ceil(MARKS_PER_BYTE)
}

#[inline]
fn add_modes(string: &mut [u8], index: usize, entry: u32) {
    string[index / MARKS_PER_BYTE] |= ((entry & MODE_MASK) as u8) << (index % MARKS_PER_BYTE * 2);
}

/// Appends `byte_count` zeros to `string`, and returns them.
fn extend_string(string: &mut Vec<u8>, byte_count: usize) -> &mut [u8] {
    let start = string.len();
    string.resize(start + byte_count, 0);
    &mut string[start..]
}

impl BatchComparison {
    /// Compares `batch` with the `older` batches, each of which has an identifier.
    pub fn new(batch: &UnorderedSummary, older: &[(u64, Arc<UnorderedSummary>)]) -> Self {
        let mut results = Vec::from_iter(older.iter().map(|_| SharedClasses::default()));
        let (mut own_modes, mut entries) = (Vec::new(), Vec::new());
        // A hash table of `entries`, whose links are indexes plus 1.
        let (mut heads, mut links) = (Vec::<u32>::new(), Vec::new());
        for partition in 0..PARTITION_COUNT {
            entries.clear();
            entries.extend(batch.summary.iter_entries(partition));
            append_marks(&entries, &mut own_modes);
            let mask = (entries.len() * BUCKETS_PER_ENTRY).next_power_of_two() - 1;
            let get_bucket = |entry| get_fingerprint(entry) as usize & mask;
            heads.clear();
            heads.resize(mask + 1, 0);
            links.clear();
            for (link, &entry) in zip(1.., &entries) {
                links.push(std::mem::replace(&mut heads[get_bucket(entry)], link));
            }
            for ((_, other), result) in zip(older, &mut results) {
                let [modes_in_older, modes_in_newer] = [
                    (&mut result.modes_in_older, &batch.summary),
                    (&mut result.modes_in_newer, &other.summary),
                ]
                .map(|(string, it)| extend_string(string, count_string_bytes(it, partition)));
                for (other_index, other_entry) in other.summary.iter_entries(partition).enumerate()
                {
                    let mut link = heads[get_bucket(other_entry)];
                    while let Some(index) = (link as usize).checked_sub(1) {
                        if get_fingerprint(entries[index]) == get_fingerprint(other_entry) {
                            add_modes(modes_in_older, index, other_entry);
                            add_modes(modes_in_newer, other_index, entries[index]);
                        }
                        link = links[index];
                    }
                }
            }
        }
        Self {
            own_modes,
            shared_classes: zip(older.iter().map(|it| it.0), results).collect(),
        }
    }

    /// Returns the approximate memory.
    pub fn count_bytes(&self) -> usize {
        let count_pair_bytes = |it: &SharedClasses| {
            size_of_val(it) + it.modes_in_older.capacity() + it.modes_in_newer.capacity()
        };
        self.own_modes.capacity()
            + self
                .shared_classes
                .values()
                .map(count_pair_bytes)
                .sum::<usize>()
    }
}

/// A slice whose batch has been compared.
pub struct ComparedSlice<'a> {
    /// The identifier of the batch in the comparisons of newer ones.
    pub id: u64,
    /// The batch's summary.
    pub batch: &'a UnorderedSummary,
    /// The same, bound to the block.
    pub bound: &'a BoundSummary,
    /// Its comparison with older batches.
    pub comparison: &'a BatchComparison,
}

impl ComparedSlice<'_> {
    /// Returns for each entry the modes of its class in any of `others`, if all were compared.
    fn merge_modes(&self, others: &[Self]) -> Option<Vec<u8>> {
        let mut merged = vec![0; self.comparison.own_modes.len()];
        for other in others {
            let modes = match self.comparison.shared_classes.get(&other.id) {
                Some(shared) => &shared.modes_in_older,
                None => {
                    &other
                        .comparison
                        .shared_classes
                        .get(&self.id)?
                        .modes_in_newer
                }
            };
            assert_eq!(modes.len(), merged.len(), "an identifier names one batch");
            zip(&mut merged, modes).for_each(|(merged, modes)| *merged |= modes);
        }
        Some(merged)
    }

    /// Returns the program with the `marks` of the batch's entries, and none for its placeholders.
    fn encode_program(&self, mut marks: &[u8]) -> Bytes {
        let mut program = encode_header(false).to_vec();
        program.reserve(marks.len() + self.bound.insertions.len());
        let (summary, mut insertions) = (&self.batch.summary, &self.bound.insertions[..]);
        for partition in 0..PARTITION_COUNT {
            let bytes;
            (bytes, marks) = marks.split_at(count_string_bytes(summary, partition));
            let count = insertions.partition_point(|it| get_partition(it.entry) == partition);
            if count == 0 {
                program.extend_from_slice(bytes);
                continue;
            }
            let get_marks =
                |index| u32::from(bytes[index / MARKS_PER_BYTE] >> (index % MARKS_PER_BYTE * 2));
            let mut words =
                Vec::from_iter((0..summary.iter_entries(partition).len()).map(get_marks));
            (insertions[..count].iter().rev()).for_each(|it| words.insert(it.rank as usize, 0));
            append_marks(&words, &mut program);
            insertions = &insertions[count..];
        }
        program.into()
    }
}

/// Plans a block of a chain that reads at its base, and below which no later block reads.
///
/// Returns `None` if two of `slices` were not compared, or if a batch names the class of a key that
/// a placeholder stands for. Otherwise those keys are only credited, and need no marks.
pub fn plan_compared_block(slices: &[ComparedSlice<'_>]) -> Option<Plan> {
    let insertions = slices.iter().flat_map(|slice| &slice.bound.insertions);
    let mut credited = Vec::from_iter(insertions.map(|it| it.entry));
    credited.sort_unstable();
    credited.dedup();
    let is_named = |&entry: &u32| (slices.iter()).any(|it| it.batch.summary.has_class(entry));
    if credited.iter().any(is_named) {
        return None;
    }
    let plan_slice = |(index, slice): (usize, &ComparedSlice<'_>)| {
        let earlier = slice.merge_modes(&slices[..index])?;
        let later = slice.merge_modes(&slices[index + 1..])?;
        let compute_marks = |(&own, (earlier, later)): (&u8, (u8, u8))| {
            let is_stale = earlier >> 1 & LOW_BITS;
            let is_shared = (is_stale & own) | (own >> 1 & later & LOW_BITS);
            is_stale | is_shared << 1
        };
        let modes = zip(&slice.comparison.own_modes, zip(earlier, later));
        Some(slice.encode_program(&Vec::from_iter(modes.map(compute_marks))))
    };
    let programs = slices.iter().enumerate().map(plan_slice);
    Some(Plan::for_chain(programs.collect::<Option<_>>()?))
}

#[cfg(test)]
mod tests {
    use kiroa_types::{AccessMode, Hash, Key};

    use super::*;
    use crate::{
        ChainPlanner, ChainProgram, Fingerprinter, KeyDigest, SliceClasses,
        encode_unordered_summary,
    };

    const PLACEHOLDER_INDEXES: [u32; 3] = [2, 300, 301];

    fn create_key(index: u32) -> Key {
        Hash::digest(&index.to_le_bytes())
    }

    /// Returns about a third of 3,000 keys in random modes, and three placeholders.
    fn create_batch(seed: u32) -> (Vec<Key>, Vec<AccessMode>) {
        let draw_access = |index| {
            let draw = usize::from(create_key(seed << 16 | index).0[0] % 9);
            let mode = [AccessMode::Read, AccessMode::Write, AccessMode::Credit].get(draw)?;
            Some((create_key(index), *mode))
        };
        let mut accesses = Vec::from_iter((0..3000).filter_map(draw_access));
        for index in PLACEHOLDER_INDEXES {
            accesses[index as usize] = (create_key(!index), AccessMode::Credit);
        }
        accesses.into_iter().unzip()
    }

    /// Compares each of six batches with the `window` before it, and plans those in `order` with
    /// both planners. Returns the marks of the keys that are no placeholders.
    fn plan_twice(
        fingerprinter: &Fingerprinter,
        (order, window): (&[usize], usize),
        resolve_placeholder: impl Fn(&Key) -> Key,
    ) -> Option<[Vec<AccessMarks>; 2]> {
        let batches = Vec::from_iter((1..=6).map(create_batch));
        let (mut summaries, mut comparisons) = (Vec::new(), Vec::new());
        for (id, (keys, modes)) in zip(0.., &batches) {
            let totals = (keys.len(), KeyDigest(0));
            let bytes = encode_unordered_summary(
                (keys, modes),
                &PLACEHOLDER_INDEXES,
                totals,
                fingerprinter,
            );
            let summary = UnorderedSummary::parse(&bytes.unwrap()).unwrap();
            let older = &summaries[summaries.len().saturating_sub(window)..];
            comparisons.push(BatchComparison::new(&summary, older));
            summaries.push((id, Arc::new(summary)));
        }
        let bind_batch = |&index: &usize| {
            summaries[index]
                .1
                .bind_placeholders(fingerprinter, &resolve_placeholder)
                .unwrap()
        };
        let bound = Vec::from_iter(order.iter().map(bind_batch));
        let slices = zip(order, &bound).map(|(&index, bound)| ComparedSlice {
            id: summaries[index].0,
            batch: &summaries[index].1,
            bound,
            comparison: &comparisons[index],
        });
        let actual = plan_compared_block(&Vec::from_iter(slices))?;
        let mut planner = ChainPlanner::new();
        let bytes = Vec::from_iter(bound.iter().map(|it| it.summary.clone()));
        planner.push_block(1, 0, &bytes).unwrap();
        let list_marks = |(&index, program): (&usize, Bytes)| {
            let (mut keys, modes) = batches[index].clone();
            for index in PLACEHOLDER_INDEXES {
                keys[index as usize] = resolve_placeholder(&keys[index as usize]);
            }
            let fingerprints = keys
                .iter()
                .map(|key| fingerprinter.compute_fingerprint(key));
            let classes = SliceClasses::new(fingerprints.zip(modes), keys.len());
            let mut program = ChainProgram::parse(&program, &classes).unwrap();
            assert!(!program.is_reply_required);
            for index in PLACEHOLDER_INDEXES.into_iter().rev() {
                assert!(!program.key_marks.remove(index as usize).is_shared());
            }
            program.key_marks
        };
        let plans = [actual, planner.plan_blocks(1).remove(0)];
        Some(plans.map(|plan| zip(order, plan.programs).flat_map(list_marks).collect()))
    }

    #[test]
    fn p2_any_order_of_compared_batches_gets_the_marks_of_the_chain_planner() {
        for seed in 0..20 {
            let fingerprinter = Fingerprinter::new(&create_key(seed));
            for order in [
                &[0, 1, 2, 3, 4, 5][..],
                &[5, 4, 3, 2, 1, 0],
                &[3, 0, 5],
                &[2],
            ] {
                let [actual, expected] =
                    plan_twice(&fingerprinter, (order, 5), |key| Hash::digest(&key.0)).unwrap();
                assert_eq!(actual, expected, "seed {seed}, order {order:?}");
            }
        }
    }

    #[test]
    fn p2_block_needs_every_comparison_and_no_other_access_to_a_resolved_key() {
        let fingerprinter = Fingerprinter::new(&Hash::ZERO);
        assert!(plan_twice(&fingerprinter, (&[0, 4], 4), |key| *key).is_some());
        assert!(plan_twice(&fingerprinter, (&[0, 5], 4), |key| *key).is_none());
        // The second batch lacks this key and credits it through a placeholder; the first has it.
        let [(first, _), (second, _)] = [1, 2].map(create_batch);
        let key = *first.iter().find(|key| !second.contains(key)).unwrap();
        let call_count = std::cell::Cell::new(0);
        let resolve_placeholder = |placeholder: &Key| match call_count.replace(call_count.get() + 1)
        {
            3 => key,
            _ => *placeholder,
        };
        assert!(plan_twice(&fingerprinter, (&[0, 1], 5), resolve_placeholder).is_none());
    }
}
