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

#[cfg(test)]
mod tests {
    use kiroa_protocol::api::{ApiError, Request, SubmittedBlock};
    use kiroa_types::BlockContext;

    use super::*;
    use crate::checker::messages::tests::create_checker;

    /// Returns whether `checker` accepts `RulesUnavailable` at `height` for a block on `stream`.
    fn is_refusal_accepted(checker: &mut Checker, stream: Option<u64>, height: u64) -> bool {
        let context = BlockContext {
            height,
            fee_recipient: [0; 32],
        };
        let request = Request::Submit {
            block: SubmittedBlock::from_runs(context, vec![Default::default()]).unwrap(),
            acknowledged_height: height - 1,
            stream,
        };
        let received = checker.record_request(0, request);
        let error = ApiError::RulesUnavailable {
            height,
            rules_version: 2,
        };
        checker.check_response(&received, &Err(error)).is_ok()
    }

    #[test]
    fn only_its_own_stream_repeats_a_refusal_after_the_shards_have_the_rules() {
        let mut checker = create_checker(None);
        let height = checker.oracle.schedule_rules(0).unwrap();
        let reports = vec![(Rules::default(), (0, 0))];
        checker.reported_rules = [((0, NodeId::Shard(0)), reports)].into();
        assert!(is_refusal_accepted(&mut checker, Some(1), height));
        checker.reported_rules.clear();
        assert!(is_refusal_accepted(&mut checker, Some(1), height));
        for (stream, height) in [(Some(2), height), (None, height), (Some(1), height + 1)] {
            assert!(!is_refusal_accepted(&mut checker, stream, height));
        }
    }
}
