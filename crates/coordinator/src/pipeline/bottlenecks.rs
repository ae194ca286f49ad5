//! Whether a resource that all shards share explains a delay (journal/f120-overload-feeds-itself.md).
//!
//! A backup or a retry moves work to other shards. If the work waits for the replicas' disks, or for
//! links that every shard uses, its copy joins the same queue. While that queue advances, the only
//! remedy is to start less.

use std::time::Duration;

use kiroa_protocol::{PROGRESS_TIMEOUT, SliceProgress, Timestamp};

use super::stragglers::HostEvidence;
use crate::timing::TIMING;

#[derive(Default)]
pub(super) struct Bottlenecks {
    /// Until this time, the disk of some replica counts as advancing.
    reading_until: Timestamp,
    /// Until this time, the links count as congested.
    congested_until: Timestamp,
    /// Whether the last poll found a transfer that advances.
    has_transfers: bool,
}

impl Bottlenecks {
    pub(super) fn record_disk_progress(&mut self, now: Timestamp) {
        self.reading_until = now + PROGRESS_TIMEOUT;
    }

    /// Records the age of the oldest advancing transfer of each polled shard. Returns the delay of
    /// the queue that most of them wait in, if it is at least `min_age`.
    pub(super) fn record_transfers(
        &mut self,
        now: Timestamp,
        mut ages: Vec<Option<Duration>>,
        min_age: Duration,
        usable_shard_count: usize,
    ) -> Option<Duration> {
        self.has_transfers = ages.iter().any(Option::is_some);
        ages.sort_unstable();
        // One shard alone shows no shared queue, unless a retry would use it again.
        let min_count = usable_shard_count.clamp(1, 2);
        let majority_age = (ages.len() >= min_count).then(|| ages[(ages.len() - 1) / 2])?;
        let delay = majority_age.filter(|&age| age >= min_age)?;
        self.congested_until = now + TIMING.max_backoff;
        Some(delay)
    }

    /// Returns whether most shards have recently waited for links. A shard that seems slower than the
    /// others may then only be the last in their queue.
    pub(super) fn is_congested(&self, now: Timestamp) -> bool {
        now < self.congested_until
    }

    fn is_transferring(&self, now: Timestamp) -> bool {
        self.is_congested(now) && self.has_transfers
    }

    /// Returns whether a block may wait for the replicas' disks or for shared links.
    pub(super) fn is_advancing(&self, now: Timestamp) -> bool {
        now < self.reading_until || self.is_transferring(now)
    }

    /// Returns whether `host` waits in a shared queue that advances. `is_receiving` tells whether this
    /// node's link to it has yet to deliver a message of the block.
    pub(super) fn explains_delay(
        &self,
        now: Timestamp,
        host: &HostEvidence,
        is_receiving: bool,
    ) -> bool {
        match host.progress {
            Some(SliceProgress::AwaitingValues) => self.is_advancing(now),
            Some(
                SliceProgress::AwaitingProgram
                | SliceProgress::AwaitingSlices(_)
                | SliceProgress::Finished,
            ) => self.is_transferring(now),
            // Otherwise the host may have restarted, and no queue holds what it lacks.
            Some(SliceProgress::Unknown | SliceProgress::AwaitingRun) => {
                is_receiving && self.is_congested(now)
            }
            None | Some(SliceProgress::Computing) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIN_AGE: Duration = Duration::from_millis(60);

    fn list_explained(bottlenecks: &Bottlenecks, now: Timestamp) -> [bool; 3] {
        use SliceProgress::{AwaitingValues, Computing, Finished};
        [AwaitingValues, Finished, Computing].map(|progress| {
            let host = HostEvidence {
                shard: 0,
                progress: Some(progress),
                job_count: 0,
            };
            bottlenecks.explains_delay(now, &host, true)
        })
    }

    #[test]
    fn links_explain_a_delay_from_a_poll_in_which_most_shards_transfer_until_none_does() {
        let mut bottlenecks = Bottlenecks::default();
        let explained = [2, 3, 1, 0].map(|transfer_count| {
            let ages = (0..4).map(|shard| (shard < transfer_count).then_some(MIN_AGE));
            bottlenecks.record_transfers(Timestamp::ZERO, ages.collect(), MIN_AGE, 4);
            list_explained(&bottlenecks, Timestamp::ZERO)
        });
        assert_eq!(
            explained,
            [false, true, true, false].map(|it| [it, it, false])
        );
    }

    #[test]
    fn sole_host_of_a_block_shows_congestion_only_if_no_other_shard_is_usable() {
        let mut bottlenecks = Bottlenecks::default();
        bottlenecks.record_transfers(Timestamp::ZERO, vec![Some(MIN_AGE)], MIN_AGE, 2);
        assert!(!bottlenecks.is_congested(Timestamp::ZERO));
        bottlenecks.record_transfers(Timestamp::ZERO, vec![Some(MIN_AGE)], MIN_AGE, 1);
        assert!(bottlenecks.is_congested(Timestamp::ZERO));
    }

    #[test]
    fn disks_explain_only_a_wait_for_values_and_only_while_they_advance() {
        let mut bottlenecks = Bottlenecks::default();
        bottlenecks.record_disk_progress(Timestamp::ZERO);
        assert_eq!(
            list_explained(&bottlenecks, Timestamp::ZERO),
            [true, false, false]
        );
        assert_eq!(list_explained(&bottlenecks, PROGRESS_TIMEOUT), [false; 3]);
    }
}
