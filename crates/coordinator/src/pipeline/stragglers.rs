//! Finds the slices at the root of an attempt's delay.

use std::collections::{BTreeMap, BTreeSet};

use kiroa_protocol::{SERIAL_SLICE, SliceProgress};

/// What a poll showed about one host of a slice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct HostEvidence {
    pub(super) shard: u16,
    /// The host's answer, if it gave one.
    pub(super) progress: Option<SliceProgress>,
    /// The `job_count` of the host's report, if it is computing.
    pub(super) job_count: u64,
}

impl HostEvidence {
    fn get_awaited_slices(&self) -> Option<&[u16]> {
        match &self.progress {
            Some(SliceProgress::AwaitingSlices(slices)) => Some(slices),
            _ => None,
        }
    }

    pub(super) fn is_silent(&self) -> bool {
        self.progress.is_none()
    }

    pub(super) fn is_computing(&self) -> bool {
        self.progress == Some(SliceProgress::Computing)
    }

    pub(super) fn awaits_run(&self) -> bool {
        self.progress == Some(SliceProgress::AwaitingRun)
    }

    pub(super) fn lacks_assignment(&self) -> bool {
        self.progress == Some(SliceProgress::Unknown)
    }

    /// Returns whether the host lacks its assignment or its run, so that a backup repeats no work.
    pub(super) fn is_unstarted(&self) -> bool {
        self.awaits_run() || self.lacks_assignment()
    }

    pub(super) fn is_finished(&self) -> bool {
        self.progress == Some(SliceProgress::Finished)
    }
}

/// What a poll showed about one slice, or about the serial executor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct SliceEvidence {
    /// The host that is expected to finish the slice, and is blamed if it does not.
    pub(super) newest: HostEvidence,
    /// The hosts that already have a backup. Any of them may still finish first.
    pub(super) earlier: Vec<HostEvidence>,
    /// Whether the planner or a majority of some partition lacks what the slice sends.
    pub(super) is_undelivered: bool,
}

impl SliceEvidence {
    pub(super) fn iter_hosts(&self) -> impl Iterator<Item = &HostEvidence> {
        self.earlier.iter().chain([&self.newest])
    }

    pub(super) fn count_backups(&self) -> usize {
        self.earlier.len()
    }
}

/// Returns the slices that should get a backup next, which may include [`SERIAL_SLICE`].
///
/// A *root* is awaited by some host but waits for no slice. Any other wait of a newest host is for a
/// message that was sent, so either end may be at fault, and the end with the most such waits is
/// taken. The group that has had fewer backups goes first, so a wrong guess is not repeated.
pub(super) fn find_stragglers(slices: &BTreeMap<u16, SliceEvidence>) -> Vec<u16> {
    let waiters = (slices.iter())
        .filter(|&(&slice, evidence)| evidence.is_undelivered || slice == SERIAL_SLICE);
    let awaited: BTreeSet<_> = (waiters.clone())
        .flat_map(|(_, evidence)| evidence.iter_hosts())
        .filter_map(HostEvidence::get_awaited_slices)
        .flatten()
        .collect();
    let waits = waiters
        .filter_map(|(&slice, evidence)| Some((slice, evidence.newest.get_awaited_slices()?)))
        .flat_map(|(waiter, senders)| senders.iter().map(move |&sender| (waiter, sender)))
        .filter(|(_, sender)| slices.contains_key(sender));
    let is_root = |slice: &u16| {
        let evidence = &slices[slice];
        let is_awaited = awaited.contains(slice) && !evidence.newest.is_finished();
        evidence.newest.get_awaited_slices().is_none() && (evidence.is_undelivered || is_awaited)
    };
    let mut wait_counts = BTreeMap::<u16, usize>::new();
    for (waiter, sender) in waits {
        let is_unsent = sender == SERIAL_SLICE && !slices[&sender].newest.is_finished();
        if !is_root(&sender) && !is_unsent {
            *wait_counts.entry(waiter).or_default() += 1;
            *wait_counts.entry(sender).or_default() += 1;
        }
    }
    let count_backups = |slice: &u16| slices[slice].count_backups();
    // The serial executor may need a retry instead of a backup, so it loses a tie.
    let endpoint = (wait_counts.into_iter())
        .min_by_key(|&(slice, count)| (count_backups(&slice), usize::MAX - count, slice))
        .map(|(slice, _)| slice);
    let mut roots: Vec<_> = slices.keys().copied().filter(is_root).collect();
    let min_backup_count = roots.iter().map(count_backups).min().unwrap_or(usize::MAX);
    roots.retain(|slice| count_backups(slice) == min_backup_count);
    match endpoint {
        Some(slice) if count_backups(&slice) < min_backup_count => vec![slice],
        _ => roots,
    }
}

#[cfg(test)]
mod tests {
    use SliceProgress::{AwaitingSlices, Computing, Finished};

    use super::*;

    fn describe_host(shard: u16, progress: Option<SliceProgress>) -> HostEvidence {
        HostEvidence {
            shard,
            progress,
            job_count: 0,
        }
    }

    /// Slices 0 to 3 are finished and delivered, except for the `undelivered` ones.
    fn create_evidence(
        undelivered: &[(u16, Option<SliceProgress>)],
    ) -> BTreeMap<u16, SliceEvidence> {
        let describe = |slice: u16, progress, is_undelivered| {
            let evidence = SliceEvidence {
                newest: describe_host(slice, progress),
                earlier: Vec::new(),
                is_undelivered: is_undelivered && slice != SERIAL_SLICE,
            };
            (slice, evidence)
        };
        let delivered = (0..4).map(|slice| describe(slice, Some(Finished), false));
        let undelivered = undelivered.iter().cloned();
        (delivered.chain(undelivered.map(|(slice, progress)| describe(slice, progress, true))))
            .collect()
    }

    fn await_slices(slices: &[u16]) -> Option<SliceProgress> {
        Some(AwaitingSlices(slices.to_vec()))
    }

    #[test]
    fn slice_that_others_await_is_the_straggler() {
        for progress in [None, Some(Computing), Some(Finished)] {
            let evidence = create_evidence(&[(0, await_slices(&[2])), (2, progress)]);
            assert_eq!(find_stragglers(&evidence), [2]);
        }
    }

    #[test]
    fn receiver_of_many_late_messages_is_the_straggler() {
        let evidence = create_evidence(&[(3, await_slices(&[0, 1, 2]))]);
        assert_eq!(find_stragglers(&evidence), [3]);
    }

    #[test]
    fn other_end_of_one_late_message_follows_a_wrong_guess() {
        let mut evidence = create_evidence(&[(3, await_slices(&[1]))]);
        assert_eq!(find_stragglers(&evidence), [1]);
        evidence.get_mut(&1).unwrap().earlier = vec![describe_host(4, Some(Finished))];
        assert_eq!(find_stragglers(&evidence), [3]);
    }

    #[test]
    fn wait_of_an_earlier_host_finds_a_root_but_blames_no_sender() {
        let find = |earlier, executor| {
            let mut evidence = create_evidence(&[(0, Some(Computing)), (SERIAL_SLICE, executor)]);
            evidence.get_mut(&0).unwrap().earlier = vec![describe_host(4, earlier)];
            find_stragglers(&evidence)
        };
        let wait = await_slices(&[SERIAL_SLICE]);
        assert_eq!(find(Some(Computing), Some(Computing)), [0]);
        assert_eq!(find(wait.clone(), Some(Computing)), [SERIAL_SLICE]);
        assert_eq!(find(wait, Some(Finished)), [0]);
    }

    #[test]
    fn serial_executor_is_blamed_only_for_its_own_delay() {
        let find = |executor| {
            let mut slices = Vec::from_iter((0..4).map(|it| (it, await_slices(&[SERIAL_SLICE]))));
            slices.push((SERIAL_SLICE, executor));
            find_stragglers(&create_evidence(&slices))
        };
        assert_eq!(find(await_slices(&[2])), [2]);
        assert_eq!(find(await_slices(&[0, 1, 2])), [SERIAL_SLICE]);
        assert_eq!(find(Some(Finished)), [SERIAL_SLICE]);
        assert_eq!(find(None), [SERIAL_SLICE]);
    }
}
