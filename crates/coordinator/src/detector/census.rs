//! Which nodes a coordinator has lost before it leads (journal/zone-takeover.md).
//!
//! A standby sends the shards and the leader nothing, so its links neither report their loss nor
//! have a current round trip. It asks all of them at once instead, and compares the answers.

use std::{collections::BTreeSet, time::Duration};

use kiroa_protocol::Timestamp;
use kiroa_types::NodeId;

use crate::timing::TIMING;

/// An answer is overdue after this multiple of the time that a majority of the shards took.
const LATENCY_FACTOR: u32 = 3;

/// One request to every shard, and possibly to the leader.
#[derive(Default)]
pub(crate) struct Census {
    started_at: Timestamp,
    unanswered: BTreeSet<NodeId>,
    /// The further answers of shards that complete a majority.
    missing_answer_count: usize,
    majority_latency: Option<Duration>,
}

impl Census {
    pub(crate) fn start(now: Timestamp, nodes: BTreeSet<NodeId>) -> Self {
        let shards = nodes.iter().filter(|it| matches!(it, NodeId::Shard(_)));
        Self {
            started_at: now,
            missing_answer_count: shards.count() / 2 + 1,
            unanswered: nodes,
            majority_latency: None,
        }
    }

    pub(crate) fn get_start_time(&self) -> Timestamp {
        self.started_at
    }

    /// Records any message from `node`.
    pub(crate) fn record_message(&mut self, now: Timestamp, node: NodeId) {
        if self.unanswered.remove(&node) && matches!(node, NodeId::Shard(_)) {
            self.missing_answer_count = self.missing_answer_count.saturating_sub(1);
            if self.missing_answer_count == 0 {
                self.majority_latency.get_or_insert(now - self.started_at);
            }
        }
    }

    /// Returns for how long `node` has been asked without an answer.
    pub(crate) fn measure_wait(&self, now: Timestamp, node: NodeId) -> Option<Duration> {
        (self.unanswered.contains(&node)).then(|| now - self.started_at)
    }

    /// Returns whether the answer of `node` is overdue by `margin`. Without the answers of most
    /// shards none is, because this coordinator may be the one that is slow or cut off.
    pub(crate) fn is_silent(&self, now: Timestamp, node: NodeId, margin: Duration) -> bool {
        (self.measure_wait(now, node).zip(self.majority_latency)).is_some_and(|(wait, latency)| {
            wait >= latency * LATENCY_FACTOR + TIMING.answer_timeout + margin
        })
    }

    /// Lists the shards for which [`Self::is_silent`] holds.
    pub(super) fn list_silent_shards(&self, now: Timestamp, margin: Duration) -> Vec<u16> {
        let find_silent_shard = |&node| match node {
            NodeId::Shard(id) if self.is_silent(now, node, margin) => Some(id),
            _ => None,
        };
        Vec::from_iter(self.unanswered.iter().filter_map(find_silent_shard))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when shard 4 becomes silent, if the first shards answer after `latencies_ms`.
    fn find_silence_time(latencies_ms: &[u64]) -> Option<u64> {
        let mut census = Census::start(Timestamp::ZERO, (0..5).map(NodeId::Shard).collect());
        for (shard, &latency) in (0..).zip(latencies_ms) {
            census.record_message(Duration::from_millis(latency), NodeId::Shard(shard));
        }
        (0..1000).find(|&time| {
            (census.list_silent_shards(Duration::from_millis(time), Duration::ZERO)).contains(&4)
        })
    }

    #[test]
    fn shard_is_silent_only_in_comparison_with_a_majority() {
        assert_eq!(find_silence_time(&[2, 2]), None);
        assert_eq!(find_silence_time(&[2, 2, 3]), Some(29));
        assert_eq!(find_silence_time(&[2, 2, 100, 150]), Some(320));
        assert_eq!(find_silence_time(&[2; 5]), None);
    }
}
