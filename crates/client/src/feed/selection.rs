//! The choice of the fastest replica for a subscriber that stays behind the committed height.

use std::{collections::BTreeMap, time::Duration};

use kiroa_types::NodeId;
use tokio::time::Instant;

/// A subscriber that lags by at most this many blocks keeps its replica.
const MAX_LAG_BLOCKS: u64 = 4;
/// The total wait for a replica that completes its measurement.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(2);
/// Each value for a replica lasts longer by this much, so that one stall does not exclude it for long.
const LIFETIME_STEP: Duration = Duration::from_secs(5);
const MAX_LIFETIME: Duration = Duration::from_secs(60);

struct Measurement {
    replica: NodeId,
    wait_time: Duration,
    block_count: u32,
}

#[derive(Default)]
pub(super) struct ReplicaSelection {
    measurement: Option<Measurement>,
    /// Each replica's wait time for one block, and when that value expires.
    block_times: BTreeMap<NodeId, (Duration, Instant)>,
    lifetimes: BTreeMap<NodeId, Duration>,
}

impl ReplicaSelection {
    /// Records that `replica` supplied `block_count` blocks after `wait_time`, and that `lag` later
    /// ones are committed. Returns whether that completes a measurement.
    pub(super) fn record_answer(
        &mut self,
        replica: NodeId,
        wait_time: Duration,
        block_count: u32,
        lag: u64,
    ) -> bool {
        let previous = self.measurement.take();
        if lag <= MAX_LAG_BLOCKS {
            return false;
        }
        let mut measurement = previous
            .filter(|it| it.replica == replica)
            .unwrap_or(Measurement {
                replica,
                wait_time: Duration::ZERO,
                block_count: 0,
            });
        measurement.wait_time += wait_time;
        measurement.block_count += block_count;
        if measurement.wait_time < MEASUREMENT_DURATION {
            self.measurement = Some(measurement);
            return false;
        }
        self.set_block_time(replica, measurement.wait_time / measurement.block_count);
        true
    }

    pub(super) fn set_block_time(&mut self, replica: NodeId, block_time: Duration) {
        let lifetime = self.lifetimes.entry(replica).or_default();
        *lifetime = MAX_LIFETIME.min(*lifetime + LIFETIME_STEP);
        self.block_times
            .insert(replica, (block_time, Instant::now() + *lifetime));
    }

    /// Returns one of `replicas` without a recent measurement, or else the fastest.
    pub(super) fn select_replica(&self, replicas: &[NodeId]) -> Option<NodeId> {
        let now = Instant::now();
        replicas.iter().copied().min_by_key(|replica| {
            (self.block_times.get(replica)).filter(|(_, expires_at)| now < *expires_at)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lagging_subscriber_measures_each_replica_and_selects_the_fastest() {
        let mut selection = ReplicaSelection::default();
        let replicas = [1, 4, 5].map(|replica| NodeId::State {
            partition: 0,
            replica,
        });
        for (index, seconds, block_count) in [(0, 2, 1), (1, 3, 10), (2, 1, 1)] {
            let replica = replicas[index];
            assert_eq!(selection.select_replica(&replicas), Some(replica));
            let wait_time = Duration::from_secs(seconds);
            assert!(!selection.record_answer(replica, wait_time, block_count, 0));
            assert!(!selection.record_answer(replica, Duration::from_secs(1), block_count, 100));
            assert!(selection.record_answer(replica, wait_time, block_count, 100));
        }
        assert_eq!(selection.select_replica(&replicas), Some(replicas[1]));
    }
}
