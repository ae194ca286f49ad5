//! Whether a resource that all shards share explains a delay (journal/f120-overload-feeds-itself.md).
//!
//! A backup or a retry moves work to other shards. If the work waits for the replicas' disks, or for
//! links that every shard uses, its copy joins the same queue. While that queue advances, the only
//! remedy is to start less.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use kiroa_protocol::{PROGRESS_TIMEOUT, SliceProgress, Timestamp};

use kiroa_types::{NodeId, SessionId};

use super::stragglers::HostEvidence;
use crate::{
    commits::has_logged,
    replicas::{Partition, Replica, Replicas, get_watermark},
    timing::TIMING,
};

/// How the disks that one block needs advance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum DiskActivity {
    /// No replica that the block may wait for reads its disk.
    Idle,
    /// One does in some partition, so a slice may wait for its values.
    InSomePartition,
    /// One does in every partition that has not logged the block, so the commit may wait for them.
    InEveryPartition,
}

#[derive(Default)]
pub(super) struct Bottlenecks {
    /// For each replica, the time until which its disk counts as advancing.
    reading_until: BTreeMap<NodeId, Timestamp>,
    /// Until this time, the links count as congested.
    congested_until: Timestamp,
    /// Whether the last poll found a transfer that advances.
    has_transfers: bool,
}

impl Bottlenecks {
    pub(super) fn record_disk_progress(&mut self, now: Timestamp, replica: NodeId) {
        self.reading_until.retain(|_, until| now < *until);
        self.reading_until.insert(replica, now + PROGRESS_TIMEOUT);
    }

    /// Returns the activity of the disks that `session` may wait for. A learner's does not count, and
    /// neither does that of a voter which is behind a majority: it reads for earlier blocks.
    pub(super) fn classify_disks(
        &self,
        now: Timestamp,
        (epoch, replicas): (u64, &Replicas),
        session: &SessionId,
    ) -> DiskActivity {
        let is_reading = |partition: &Partition| {
            let get_rank = |replica: &Replica| {
                let status = replica.status().filter(|_| replica.is_usable(now, epoch));
                status.map(|it| Reverse(get_watermark(it)))
            };
            let last_rank = partition
                .select_majorities(get_rank)
                .map(|(rank, _)| rank)
                .max();
            partition.iter_voters().any(|replica| {
                self.reading_until
                    .get(&replica.node())
                    .is_some_and(|&until| now < until)
                    && get_rank(replica).is_some_and(|rank| Some(rank) <= last_rank)
            })
        };
        let mut awaited = (replicas.iter_partitions())
            .filter(|partition| !partition.has_majority(|it| has_logged(it, epoch, session)));
        match (awaited.clone().any(is_reading), awaited.all(is_reading)) {
            (false, _) => DiskActivity::Idle,
            (true, false) => DiskActivity::InSomePartition,
            (true, true) => DiskActivity::InEveryPartition,
        }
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

    /// Returns whether a block whose slices have finished may wait for `disks` or for shared links.
    pub(super) fn is_advancing(&self, now: Timestamp, disks: DiskActivity) -> bool {
        disks == DiskActivity::InEveryPartition || self.is_transferring(now)
    }

    /// Returns whether `host` waits in a shared queue that advances. `is_receiving` tells whether this
    /// node's link to it has yet to deliver a message of the block.
    pub(super) fn explains_delay(
        &self,
        now: Timestamp,
        host: &HostEvidence,
        disks: DiskActivity,
        is_receiving: bool,
    ) -> bool {
        match host.progress {
            Some(SliceProgress::AwaitingValues) => {
                disks > DiskActivity::Idle || self.is_transferring(now)
            }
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
    use crate::test_support::{
        EPOCH, create_replicas, create_report, create_session, create_status,
    };

    fn get_node(partition: u16, replica: u16) -> NodeId {
        NodeId::State { partition, replica }
    }

    const MIN_AGE: Duration = Duration::from_millis(60);

    fn list_explained(bottlenecks: &Bottlenecks, now: Timestamp) -> [bool; 3] {
        use SliceProgress::{AwaitingValues, Computing, Finished};
        let replicas = create_replicas(Default::default());
        let disks = bottlenecks.classify_disks(now, (EPOCH, &replicas), &create_session());
        [AwaitingValues, Finished, Computing].map(|progress| {
            let host = HostEvidence {
                shard: 0,
                progress: Some(progress),
                job_count: 0,
            };
            bottlenecks.explains_delay(now, &host, disks, true)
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
        bottlenecks.record_disk_progress(Timestamp::ZERO, get_node(0, 0));
        assert_eq!(
            list_explained(&bottlenecks, Timestamp::ZERO),
            [true, false, false]
        );
        assert_eq!(list_explained(&bottlenecks, PROGRESS_TIMEOUT), [false; 3]);
    }

    #[test]
    fn only_the_disks_that_a_block_needs_explain_its_delay() {
        use DiskActivity::{Idle, InEveryPartition, InSomePartition};
        // Replica 2 of partition 0 is behind its peers.
        for (readers, is_second_logged, expected) in [
            (&[(0, 2)][..], false, Idle),
            (&[(0, 1)], false, InSomePartition),
            (&[(0, 2), (1, 2)], false, InSomePartition),
            (&[(0, 1), (1, 2)], false, InEveryPartition),
            (&[(0, 1)], true, InEveryPartition),
            (&[(1, 2)], true, Idle),
        ] {
            let report = is_second_logged.then(|| create_report(&[1]));
            let mut replicas = create_replicas([None, None, None, report.clone(), report, None]);
            for index in 0..2 {
                let mut status = create_status(None);
                (status.sequence, status.headers[0].version.height) = (2, 5);
                replicas.record_status(get_node(0, index), status, 0, 5);
            }
            let mut bottlenecks = Bottlenecks::default();
            for &(partition, replica) in readers {
                bottlenecks.record_disk_progress(Timestamp::ZERO, get_node(partition, replica));
            }
            let disks =
                bottlenecks.classify_disks(Timestamp::ZERO, (EPOCH, &replicas), &create_session());
            assert_eq!(disks, expected, "{readers:?} {is_second_logged}");
        }
    }
}
