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
}

impl Bottlenecks {
    pub(super) fn record_disk_progress(&mut self, now: Timestamp) {
        self.reading_until = now + PROGRESS_TIMEOUT;
    }

    /// Records the age of the oldest advancing transfer of each shard in a poll. Returns the delay of
    /// the queue that most of them wait in, if it is at least `min_age`.
    pub(super) fn record_transfers(
        &mut self,
        now: Timestamp,
        mut ages: Vec<Option<Duration>>,
        min_age: Duration,
    ) -> Option<Duration> {
        ages.sort_unstable();
        let majority_age = *ages.get(ages.len().checked_sub(1)? / 2)?;
        let delay = majority_age.filter(|&age| age >= min_age);
        if delay.is_some() {
            self.congested_until = now + TIMING.max_backoff;
        } else if ages.iter().all(Option::is_none) {
            // The last shards in a shared queue are not slower than the first, so only an empty queue
            // ends a congestion early.
            self.congested_until = now;
        }
        delay
    }

    pub(super) fn is_congested(&self, now: Timestamp) -> bool {
        now < self.congested_until
    }

    /// Returns whether a block without stragglers may wait for the replicas' disks or links.
    pub(super) fn is_advancing(&self, now: Timestamp) -> bool {
        now < self.reading_until || self.is_congested(now)
    }

    /// Returns whether `host` waits in a shared queue that advances.
    pub(super) fn explains_delay(&self, now: Timestamp, host: &HostEvidence) -> bool {
        match host.progress {
            Some(SliceProgress::AwaitingValues) => self.is_advancing(now),
            Some(
                SliceProgress::AwaitingProgram
                | SliceProgress::AwaitingSlices(_)
                | SliceProgress::Finished,
            ) => self.is_congested(now),
            None
            | Some(
                SliceProgress::Unknown | SliceProgress::AwaitingRun | SliceProgress::Computing,
            ) => false,
        }
    }
}
