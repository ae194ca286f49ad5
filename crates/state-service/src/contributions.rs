//! Collecting the shards' output (P4): a version needs every contribution of one attempt.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use kiroa_protocol::{
    Contribution, LiveAttempt, OutputPart, PackedContribution, RECEIPT_PARTITION, Tag,
};
use kiroa_trie::{EarlyUpdates, GroupedUpdates};
use kiroa_types::{BuildId, Hash, KeyList, Partitioning, limits::MAX_OUTPUT_BYTES};

use crate::{
    error::{ReplicaError, Result},
    memory_pool::{Consumer, MemoryPool, Reservation},
};

/// An output is held as received and also grouped, where an update takes up to twice as much.
pub(crate) const MEMORY_PER_OUTPUT_BYTE: u64 = 2;
/// Bound on the bytes of the lowest attempt, which the pool does not limit: the read keys and the output of the largest block.
const MAX_ATTEMPT_BYTES: usize = 2 * MAX_OUTPUT_BYTES;

/// All contributions of one attempt, in slice order.
pub(crate) struct CompleteOutput {
    pub(crate) tag: Tag,
    pub(crate) build: BuildId,
    /// The updates that a job may have resolved already, and all others.
    pub(crate) early_updates: Option<Arc<EarlyUpdates>>,
    pub(crate) updates: Vec<GroupedUpdates>,
    pub(crate) receipts: Bytes,
    pub(crate) byte_count: usize,
}

/// A slice's output is a function of its session and plan, whichever shard executes it (P1).
fn check_copies(tag: &Tag, first: &Contribution, second: &Contribution) -> Result {
    if first == second {
        return Ok(());
    }
    Err(ReplicaError::Divergence {
        version: tag.session.derive_version(),
        detail: format!(
            "two shards sent different outputs for slice {}",
            first.slice
        ),
    })
}

/// The effect of one contribution.
#[expect(
    clippy::large_enum_variant,
    reason = "it is only returned, never stored"
)]
pub(crate) enum Insertion {
    /// Others are still missing, or it was dropped at the limit in bytes.
    Incomplete,
    Complete(CompleteOutput),
    /// The slice already has an equal contribution.
    Copy,
    /// It refers to the keys of a read that an earlier incarnation answered, or that were dropped
    /// at the limit in bytes.
    UnknownKeys,
    /// It cannot be unpacked, has receipts outside the block, or completes inexact receipts.
    Invalid,
}

/// A slice, and whether the contribution is its last. A whole output thus counts as a copy of a
/// remainder, and is never added to one.
type PartKey = (u16, bool);

#[derive(Default)]
struct AttemptContributions {
    /// The first copy of each part. It stays for comparison with later ones.
    by_part: BTreeMap<PartKey, Contribution>,
    /// Prepared on arrival, so that the last contribution leaves little to do. `None` for a part
    /// that `early_updates` has.
    updates: BTreeMap<PartKey, Option<GroupedUpdates>>,
    early_updates: Option<Arc<EarlyUpdates>>,
    /// The keys that each slice has read here, to which its updates may refer.
    read_keys: BTreeMap<u16, KeyList>,
    /// Likewise the keys that a slice had stored ahead, with their digest.
    stored_keys: BTreeMap<u16, (Hash, KeyList)>,
    /// The size of `by_part` and the keys.
    byte_count: usize,
    is_complete: bool,
}

impl AttemptContributions {
    /// Returns whether `updates` has exactly the parts that make up the output of `slice` (P4).
    fn has_output(&self, slice: u16) -> bool {
        let has_part = |is_last| self.updates.contains_key(&(slice, is_last));
        has_part(true)
            && has_part(false) == (self.by_part[&(slice, true)].part == OutputPart::Remainder)
    }
}

/// The contributions of the live attempts.
pub(crate) struct Contributions {
    partitioning: Partitioning,
    has_receipts: bool,
    /// In height order.
    by_tag: BTreeMap<Tag, AttemptContributions>,
    /// The live attempts that are not final. No commit makes room for them.
    proposals: Vec<Tag>,
    pool: MemoryPool,
    reservation: Reservation,
}

/// Joins the receipt runs, or returns `None` unless they cover `receipt_count` bytes exactly once.
fn assemble_receipts<'a>(
    contributions: impl Iterator<Item = &'a Contribution>,
    receipt_count: usize,
) -> Option<Bytes> {
    let runs = contributions.flat_map(|contribution| &contribution.receipts);
    let mut runs: Vec<_> = runs.filter(|(_, run)| !run.is_empty()).collect();
    runs.sort_unstable_by_key(|(first_index, _)| *first_index);
    let mut receipts = Vec::with_capacity(receipt_count);
    for (first_index, run) in runs {
        if *first_index as usize != receipts.len() {
            return None;
        }
        receipts.extend_from_slice(run);
    }
    (receipts.len() == receipt_count).then(|| receipts.into())
}

impl Contributions {
    pub(crate) fn new(partitioning: Partitioning, partition: u16, pool: &MemoryPool) -> Self {
        Self {
            partitioning,
            has_receipts: partition == RECEIPT_PARTITION,
            by_tag: BTreeMap::new(),
            proposals: Vec::new(),
            pool: pool.clone(),
            reservation: pool.reserve_bytes(Consumer::Contributions, 0),
        }
    }

    fn update_reservation(&mut self) {
        let byte_count: usize = self.by_tag.values().map(|it| it.byte_count).sum();
        (self.reservation).set_bytes(MEMORY_PER_OUTPUT_BYTE * byte_count as u64);
    }

    pub(crate) fn is_complete(&self, tag: &Tag) -> bool {
        self.by_tag
            .get(tag)
            .is_some_and(|attempt| attempt.is_complete)
    }

    /// Lists the slices that the replica needs if it no longer holds a complete output.
    pub(crate) fn list_missing_slices(&self, live: &LiveAttempt) -> Vec<u16> {
        let attempt = self.by_tag.get(&live.get_tag());
        let is_missing = |slice: &u16| attempt.is_none_or(|attempt| !attempt.has_output(*slice));
        (0..live.slice_count).filter(is_missing).collect()
    }

    /// Drops the contributions of the attempts that `is_retained` rejects.
    pub(crate) fn retain_attempts(&mut self, mut is_retained: impl FnMut(&Tag) -> bool) {
        self.by_tag.retain(|tag, _| is_retained(tag));
        self.update_reservation();
    }

    /// Exempts the proposals among `attempts` from the pool. The leader's window bounds them.
    pub(crate) fn set_proposals(&mut self, attempts: &[LiveAttempt]) {
        let proposals = attempts.iter().filter(|it| !it.is_final);
        self.proposals = proposals.map(LiveAttempt::get_tag).collect();
    }

    /// Drops the contributions of `tag`, so that they can be collected again.
    pub(crate) fn reset_attempt(&mut self, tag: &Tag) {
        if let Some(attempt) = self.by_tag.get_mut(tag) {
            let read_keys = std::mem::take(&mut attempt.read_keys);
            let stored_keys = std::mem::take(&mut attempt.stored_keys);
            let lists = read_keys
                .values()
                .chain(stored_keys.values().map(|(_, keys)| keys));
            let byte_count = lists.map(|keys| keys.as_bytes().len()).sum();
            *attempt = AttemptContributions {
                read_keys,
                stored_keys,
                byte_count,
                ..Default::default()
            };
        }
        self.update_reservation();
    }

    /// Returns the entry of `tag` with `byte_count` more bytes, unless that exceeds the limit.
    fn reserve_bytes(&mut self, tag: Tag, byte_count: usize) -> Option<&mut AttemptContributions> {
        let is_lowest = (self.by_tag.keys().next())
            .is_none_or(|lowest| tag.session.height <= lowest.session.height);
        let attempt = self.by_tag.entry(tag).or_default();
        let memory_bytes = MEMORY_PER_OUTPUT_BYTE * byte_count as u64;
        let has_room = match is_lowest || self.proposals.contains(&tag) {
            true => attempt.byte_count + byte_count <= MAX_ATTEMPT_BYTES,
            false => memory_bytes <= self.pool.count_available_bytes(),
        };
        if !has_room {
            return None;
        }
        (self.reservation).set_bytes(self.reservation.byte_count() + memory_bytes);
        attempt.byte_count += byte_count;
        Some(attempt)
    }

    /// Keeps the first `keys` that `slice` reads.
    pub(crate) fn insert_read_keys(&mut self, tag: Tag, slice: u16, keys: &KeyList) {
        if self
            .by_tag
            .get(&tag)
            .is_none_or(|attempt| !attempt.read_keys.contains_key(&slice))
            && let Some(attempt) = self.reserve_bytes(tag, keys.as_bytes().len())
        {
            attempt.read_keys.insert(slice, keys.clone());
        }
    }

    /// Keeps the first stored `keys` of `slice`, which have `digest`. Returns whether it has those.
    pub(crate) fn insert_stored_keys(
        &mut self,
        tag: Tag,
        slice: u16,
        digest: Hash,
        keys: &KeyList,
    ) -> bool {
        if let Some((first, _)) = self
            .by_tag
            .get(&tag)
            .and_then(|it| it.stored_keys.get(&slice))
        {
            return *first == digest;
        }
        let attempt = self.reserve_bytes(tag, keys.as_bytes().len());
        attempt
            .map(|it| it.stored_keys.insert(slice, (digest, keys.clone())))
            .is_some()
    }

    /// Returns all updates of `live` so far, if enough have arrived since the last result. Each round
    /// of hashing has a cost for all of them, so only the wait for the serial executor has small ones.
    pub(crate) fn poll_early_updates(&mut self, live: &LiveAttempt) -> Option<Arc<EarlyUpdates>> {
        let attempt = self.by_tag.get_mut(&live.get_tag())?;
        let has_part = |part| attempt.by_part.values().any(|it| it.part == part);
        let min_eighths = match (&attempt.early_updates, has_part(OutputPart::Remainder)) {
            (None, _) => 6,
            (Some(_), false) => 1,
            (Some(_), true) => 4,
        };
        let new_count = attempt.updates.values().flatten().count();
        let is_due = has_part(OutputPart::Early)
            && 8 * new_count >= min_eighths * usize::from(live.slice_count);
        is_due.then(|| {
            let lists = attempt.updates.values_mut().filter_map(Option::take);
            let early_updates = attempt.early_updates.get_or_insert_default();
            early_updates.append_lists(lists.collect());
            early_updates.clone()
        })
    }

    /// Adds `packed`, whose slice is below the slice count of `live`. Fails if it differs from
    /// another shard's copy.
    pub(crate) fn insert_contribution(
        &mut self,
        live: &LiveAttempt,
        packed: &PackedContribution,
    ) -> Result<Insertion> {
        let tag = live.get_tag();
        let known = self.by_tag.get(&tag);
        let read_keys = known.and_then(|attempt| match attempt.stored_keys.get(&packed.slice) {
            Some((digest, keys)) if packed.keys_digest == Some(*digest) => Some(keys),
            _ => attempt.read_keys.get(&packed.slice),
        });
        if packed.keys_digest.is_some() && read_keys.is_none() {
            return Ok(Insertion::UnknownKeys);
        }
        let Some(contribution) = packed.unpack(read_keys) else {
            return Ok(Insertion::Invalid);
        };
        let receipt_count = if self.has_receipts {
            live.transaction_count as usize
        } else {
            0
        };
        let runs = contribution.receipts.iter();
        if runs
            .clone()
            .any(|(first_index, run)| *first_index as usize + run.len() > receipt_count)
        {
            return Ok(Insertion::Invalid);
        }
        let receipt_bytes: usize = runs.map(|run| size_of_val(run) + run.1.len()).sum();
        let byte_count = contribution.updates.as_bytes().len() + receipt_bytes;
        let key = (contribution.slice, contribution.part != OutputPart::Early);
        if let Some(first) = known.and_then(|attempt| attempt.by_part.get(&key)) {
            return check_copies(&tag, first, &contribution).map(|()| Insertion::Copy);
        }
        let partitioning = self.partitioning;
        let Some(attempt) = self.reserve_bytes(tag, byte_count) else {
            return Ok(Insertion::Incomplete);
        };
        let updates = GroupedUpdates::new(partitioning, &contribution.updates);
        attempt.updates.insert(key, Some(updates));
        attempt.by_part.insert(key, contribution);
        if !(0..live.slice_count).all(|slice| attempt.has_output(slice)) {
            return Ok(Insertion::Incomplete);
        }
        attempt.is_complete = true;
        let updates = std::mem::take(&mut attempt.updates)
            .into_values()
            .flatten()
            .collect();
        let early_updates = attempt.early_updates.take();
        let receipts = assemble_receipts(attempt.by_part.values(), receipt_count);
        Ok(receipts.map_or(Insertion::Invalid, |receipts| {
            Insertion::Complete(CompleteOutput {
                tag,
                build: live.build,
                early_updates,
                updates,
                receipts,
                byte_count: attempt.byte_count,
            })
        }))
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::UpdateListBuilder;

    use super::*;
    use crate::testing::{create_live_attempt, create_pool};

    /// Returns a contribution with one credit and no receipts.
    fn create_contribution(slice: u16) -> Contribution {
        let mut updates = UpdateListBuilder::default();
        updates.push_credit(&Hash([0xff; 32]), 1);
        Contribution {
            slice,
            part: OutputPart::Whole,
            updates: updates.finish(),
            receipts: Vec::new(),
        }
    }

    #[test]
    fn limit_in_bytes_drops_later_attempts_but_never_starves_the_lowest() {
        let byte_count = 2 * create_contribution(0).updates.as_bytes().len() as u64;
        let pool = MemoryPool::new(MEMORY_PER_OUTPUT_BYTE * byte_count);
        let mut contributions = Contributions::new(Partitioning::new(2).unwrap(), 1, &pool);
        let [lowest, second, third] = [1, 2, 3].map(create_live_attempt);
        for (live, slice) in [
            (second, 0),
            (third, 0),
            (third, 1),
            (lowest, 0),
            (lowest, 1),
        ] {
            let packed = create_contribution(slice).pack(None);
            contributions.insert_contribution(&live, &packed).unwrap();
        }
        assert!(contributions.is_complete(&lowest.get_tag()));
        assert_eq!(contributions.list_missing_slices(&third), [1]);
        contributions.retain_attempts(|tag| *tag == third.get_tag());
        let insertion =
            contributions.insert_contribution(&third, &create_contribution(1).pack(None));
        assert!(matches!(insertion, Ok(Insertion::Complete(output)) if output.updates.len() == 2));
        contributions.retain_attempts(|_| false);
        assert_eq!(pool.count_reserved_bytes(), 0);
    }

    #[test]
    fn p4_slice_needs_its_whole_output_or_both_parts_in_any_order() {
        use OutputPart::{Early, Remainder, Whole};
        // The result is the number of collected contributions, or an error for a divergence.
        for (parts, expected) in [
            (&[Early, Early][..], Ok(None)),
            (&[Remainder, Remainder], Ok(None)),
            (&[Early, Whole], Ok(None)),
            (&[Early, Remainder], Ok(Some(3))),
            (&[Remainder, Early], Ok(Some(3))),
            (&[Remainder, Whole], Err(())),
        ] {
            let mut contributions =
                Contributions::new(Partitioning::new(2).unwrap(), 1, &create_pool());
            let live = create_live_attempt(1);
            let create_part = |&part| Contribution {
                part,
                ..create_contribution(1)
            };
            let mut outputs = vec![create_contribution(0)];
            outputs.extend(parts.iter().map(create_part));
            let result = outputs.iter().try_fold(None, |_, output| {
                match contributions.insert_contribution(&live, &output.pack(None)) {
                    Ok(Insertion::Complete(output)) => Ok(Some(output.updates.len())),
                    result => result.map(|_| None).map_err(drop),
                }
            });
            assert_eq!(result, expected, "{parts:?}");
            if result == Ok(None) {
                assert_eq!(contributions.list_missing_slices(&live), [1]);
            }
        }
    }

    #[test]
    fn early_updates_are_offered_in_rounds_and_stay_in_the_output() {
        use OutputPart::{Early, Remainder, Whole};
        // The first parts of slices 0 to 3 in turn, and the indexes of those that make an offer due.
        for (parts, expected_indexes) in [
            (&[Early, Whole, Early, Early][..], &[2, 3, 5][..]),
            (&[Whole, Whole, Whole, Early], &[3]),
            (&[Early, Remainder, Early, Early], &[2, 4, 6]),
            (&[Whole, Whole, Whole, Whole], &[]),
        ] {
            let mut contributions =
                Contributions::new(Partitioning::new(2).unwrap(), 1, &create_pool());
            let live = LiveAttempt {
                slice_count: 4,
                ..create_live_attempt(1)
            };
            let other_parts = (0..).zip(parts).filter_map(|(slice, part)| match part {
                Early => Some((slice, Remainder)),
                Remainder => Some((slice, Early)),
                Whole => None,
            });
            let all_parts = (0..).zip(parts.iter().copied()).chain(other_parts);
            let (all_parts, mut offer_indexes) = (Vec::from_iter(all_parts), Vec::new());
            let mut insertion = Insertion::Incomplete;
            for (index, &(slice, part)) in all_parts.iter().enumerate() {
                let contribution = Contribution {
                    part,
                    ..create_contribution(slice)
                };
                let result = contributions.insert_contribution(&live, &contribution.pack(None));
                insertion = result.unwrap();
                offer_indexes.extend(contributions.poll_early_updates(&live).map(|_| index));
            }
            assert_eq!(offer_indexes, expected_indexes, "{parts:?}");
            let Insertion::Complete(output) = insertion else {
                panic!("the output of {parts:?} is not complete");
            };
            let early_count = expected_indexes.last().map_or(0, |index| index + 1);
            assert_eq!(
                (output.early_updates.is_some(), output.updates.len()),
                (early_count > 0, all_parts.len() - early_count)
            );
        }
    }

    #[test]
    fn lowest_attempt_has_room_for_the_largest_block() {
        let mut contributions =
            Contributions::new(Partitioning::new(2).unwrap(), 1, &create_pool());
        let [lowest, next] = [1, 2].map(|height| create_live_attempt(height).get_tag());
        let is_reserved = [lowest, lowest, next]
            .map(|tag| contributions.reserve_bytes(tag, MAX_OUTPUT_BYTES).is_some());
        assert_eq!(is_reserved, [true, true, false]);
    }

    #[test]
    fn contribution_that_refers_to_a_read_before_a_restart_is_not_invalid() {
        let mut contributions =
            Contributions::new(Partitioning::new(2).unwrap(), 1, &create_pool());
        let (live, keys) = (
            create_live_attempt(1),
            KeyList::from_keys(&[Hash([0xff; 32])]),
        );
        let packed = create_contribution(0).pack(Some(&keys));
        let insertion = contributions.insert_contribution(&live, &packed);
        assert!(matches!(insertion, Ok(Insertion::UnknownKeys)));
        contributions.insert_read_keys(live.get_tag(), 0, &KeyList::default());
        let insertion = contributions.insert_contribution(&live, &packed);
        assert!(matches!(insertion, Ok(Insertion::Invalid)));
    }

    #[test]
    fn receipts_outside_the_receipt_partition_are_invalid() {
        let mut contributions =
            Contributions::new(Partitioning::new(2).unwrap(), 1, &create_pool());
        let (live, mut contribution) = (create_live_attempt(1), create_contribution(0));
        contribution.receipts.push((0, vec![0].into()));
        assert!(matches!(
            contributions.insert_contribution(&live, &contribution.pack(None)),
            Ok(Insertion::Invalid)
        ));
        assert_eq!(contributions.list_missing_slices(&live), [0, 1]);
    }
}
