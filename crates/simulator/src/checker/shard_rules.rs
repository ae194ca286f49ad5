//! The rules that a coordinator may believe its shards to have.

use std::collections::BTreeMap;

use kiroa_protocol::{Frame, Hop, Message};
use kiroa_types::{NodeId, Rules};

use super::Checker;

/// By coordinator and shard, each reported schedule with the epoch and the revision of its status.
pub(super) type ReportedRules = BTreeMap<(usize, NodeId), Vec<(Rules, (u64, u64))>>;

impl Checker {
    /// Records a shard's status in a `frame` from `sender` that reaches the node at `index`. A status of
    /// the epoch that this node leads replaces the earlier ones.
    pub(crate) fn record_shard_rules(&mut self, index: usize, sender: NodeId, frame: &Frame) {
        let (shard, status) = match (frame.hop, &frame.message) {
            (Hop::Direct, Some(Message::ShardStatus(status))) => (sender, status),
            (Hop::FromRelay { origin }, Some(Message::ShardStatus(status))) => (origin, status),
            _ => return,
        };
        let (rules, stamp) = (&status.build.rules, (status.epoch, status.revision));
        let is_led = self.led_epochs.get(index) == Some(&status.epoch);
        let reports = self.reported_rules.entry((index, shard)).or_default();
        reports.retain(|it| it.1 > stamp || (!is_led && it.0 != *rules));
        reports.push((rules.clone(), stamp));
    }

    /// Returns whether a shard has told `coordinator` of other rules than `rules_version` at `height`, and
    /// no later status has replaced that.
    pub(super) fn has_outdated_shard(
        &self,
        coordinator: usize,
        height: u64,
        rules_version: u32,
    ) -> bool {
        let shards = self
            .reported_rules
            .iter()
            .filter(|(key, _)| key.0 == coordinator);
        (shards.flat_map(|(_, reports)| reports))
            .any(|it| it.0.get_version(height) != rules_version)
    }
}
