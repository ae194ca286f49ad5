//! Keeps a node from handling a block whose rules are not those of its own program.
//!
//! A replica therefore holds only blocks of its own rules, which its directory records, and a
//! coordinator adopts only such blocks. Nodes whose schedules differ only at later heights cooperate.

use std::collections::BTreeSet;

use kiroa_types::{Header, NodeId, Rules, RulesMismatch};

use crate::{Leadership, ReplicaStatus};

/// The rules of a message's sender, and the blocks that the message covers.
#[derive(Clone, Copy, Debug)]
pub struct RulesClaim<'a> {
    /// The sender's schedule.
    pub rules: &'a Rules,
    /// The sender's commit watermark.
    pub committed_height: u64,
    /// The highest block, committed or not.
    pub last_height: u64,
}

impl<'a> RulesClaim<'a> {
    fn new(rules: &'a Rules, headers: &[Header], heights: impl Iterator<Item = u64>) -> Self {
        let committed_height = headers.last().map_or(0, |header| header.version.height);
        Self {
            rules,
            committed_height,
            last_height: heights.fold(committed_height, u64::max),
        }
    }
}

impl<'a> From<&'a Leadership> for RulesClaim<'a> {
    fn from(leadership: &'a Leadership) -> Self {
        let attempts = leadership.live_attempts.attempts.iter();
        let heights = attempts
            .map(|live| live.session.height)
            .chain([leadership.start.height]);
        Self::new(&leadership.rules, &leadership.headers, heights)
    }
}

impl<'a> From<&'a ReplicaStatus> for RulesClaim<'a> {
    fn from(status: &'a ReplicaStatus) -> Self {
        let heights = status.versions.iter().map(|report| report.session.height);
        Self::new(&status.rules, &status.headers, heights)
    }
}

/// The cluster has committed a block under other rules than this node's. The node must stop.
#[derive(Debug, thiserror::Error)]
#[error(
    "{sender} reports that {mismatch}; start this node with a program that has the chain's rules"
)]
pub struct ForeignRules {
    sender: NodeId,
    mismatch: Box<RulesMismatch>,
}

/// Compares the rules of each sender with this node's.
#[derive(Debug)]
pub struct RulesFence {
    rules: Rules,
    /// The highest height that a sender with these rules has reported as committed.
    confirmed_height: u64,
    /// The senders whose last message was dropped. Only the first drop of a series is logged.
    fenced_senders: BTreeSet<NodeId>,
}

impl RulesFence {
    /// Creates the fence of a node whose program has `rules`.
    pub fn new(rules: Rules) -> Self {
        Self {
            rules,
            confirmed_height: 0,
            fenced_senders: BTreeSet::new(),
        }
    }

    /// Returns this node's rules.
    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// Returns whether the message of `sender` with `claim` may be handled (P1).
    pub fn admit_claim(
        &mut self,
        sender: NodeId,
        claim: RulesClaim<'_>,
    ) -> Result<bool, ForeignRules> {
        let Err(mismatch) = self.rules.check_against(claim.rules, claim.last_height) else {
            self.confirmed_height = self.confirmed_height.max(claim.committed_height);
            self.fenced_senders.remove(&sender);
            return Ok(true);
        };
        // Until the height commits, either program may be the outdated one. If it is known to be
        // committed under this node's rules, the sender is.
        if (self.confirmed_height + 1..=claim.committed_height).contains(&mismatch.first_height) {
            let mismatch = mismatch.into();
            return Err(ForeignRules { sender, mismatch });
        }
        if self.fenced_senders.insert(sender) {
            tracing::error!(
                %sender,
                height = mismatch.first_height,
                sender_rules = %claim.rules,
                own_rules = %self.rules,
                "ignoring a node with another rules version for a block; replace the outdated program"
            );
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `None` if the node must stop.
    fn admit_heights(
        fence: &mut RulesFence,
        rules: &str,
        committed_height: u64,
        last_height: u64,
    ) -> Option<bool> {
        let claim = RulesClaim {
            rules: &rules.parse().unwrap(),
            committed_height,
            last_height,
        };
        fence.admit_claim(NodeId::Coordinator(0), claim).ok()
    }

    #[test]
    fn other_rules_pass_below_their_height_are_dropped_at_it_and_are_fatal_once_committed_p1() {
        let fence = &mut RulesFence::new(Rules::default());
        assert_eq!(admit_heights(fence, "1,2@10", 9, 9), Some(true));
        assert_eq!(admit_heights(fence, "1,2@10", 9, 10), Some(false));
        assert_eq!(admit_heights(fence, "1,2@10", 10, 10), None);
    }

    #[test]
    fn sender_that_contradicts_a_confirmed_commit_does_not_stop_the_node() {
        let fence = &mut RulesFence::new(Rules::default());
        assert_eq!(admit_heights(fence, "1", 10, 10), Some(true));
        assert_eq!(admit_heights(fence, "1,2@10", 12, 12), Some(false));
    }
}
