//! Stops a node of any role before it takes part in the block at some height.

use std::error::Error;

use crate::{ForeignRules, Message, Phase, RulesClaim};

type StopCause = Box<dyn Error + Send + Sync>;

/// Follows the heights in the heartbeats and statuses that a node sends and receives. No role
/// handles a block before such a message has named it.
#[derive(Default)]
pub(super) struct HeightLimit {
    committed_height: u64,
    /// The highest block that a message has named, committed or not.
    last_height: u64,
    /// The first height that the node must not reach.
    limit: Option<(u64, StopCause)>,
    /// The cause of the last limit, if that was refused. Other nodes may have got it in time.
    refused_cause: Option<StopCause>,
}

/// Returns the committed height and the highest block that `message` names.
fn find_heights(message: &Message) -> Option<(u64, u64)> {
    let claim = match message {
        Message::ShardHeartbeat { live_attempts, .. } => {
            let heights = live_attempts.attempts.iter().map(|it| it.session.height);
            return Some((live_attempts.committed_height, heights.fold(0, u64::max)));
        }
        Message::ReplicaHeartbeat(heartbeat) => match &heartbeat.phase {
            Phase::Lead(leadership) => RulesClaim::from(leadership),
            _ => return None,
        },
        &Message::ChainRules {
            committed_height, ..
        } => return Some((committed_height, 0)),
        Message::ReplicaStatus(status) | Message::DivergentStatus(_, status) => {
            RulesClaim::from(&**status)
        }
        _ => return None,
    };
    Some((claim.committed_height, claim.last_height))
}

impl HeightLimit {
    /// Replaces the limit. Returns false, and keeps the previous one, if a message has named a block
    /// at that height: a replica that has logged it cannot start with other rules for it.
    pub(super) fn set_limit(&mut self, limit: Option<(u64, StopCause)>) -> bool {
        let is_valid = (limit.as_ref()).is_none_or(|&(height, _)| height > self.last_height);
        match is_valid {
            true => (self.limit, self.refused_cause) = (limit, None),
            false => self.refused_cause = limit.map(|(_, cause)| cause),
        }
        is_valid
    }

    /// Returns the limit's cause in place of the machine's `cause`, if that is [`ForeignRules`]. A
    /// replica that was cut off may first learn from a peer that the chain has passed the limit, and
    /// the chain may follow a limit that this node has refused.
    pub(super) fn select_stop_cause(&mut self, cause: StopCause) -> StopCause {
        let first: &(dyn Error + 'static) = &*cause;
        let mut causes = std::iter::successors(Some(first), |&it| it.source());
        let has_foreign_rules = causes.any(|it| it.is::<ForeignRules>());
        let limit_cause = (self.refused_cause.take()).or(self.limit.take().map(|(_, cause)| cause));
        limit_cause.filter(|_| has_foreign_rules).unwrap_or(cause)
    }

    /// Returns the cause of the stop if `message` names a block at the limit, or if that block is
    /// the next one. The node must then neither handle nor send `message`.
    pub(super) fn observe_message(&mut self, message: &Message) -> Option<StopCause> {
        let (committed_height, last_height) = find_heights(message)?;
        self.committed_height = self.committed_height.max(committed_height);
        self.last_height = self.last_height.max(last_height).max(committed_height);
        let reached_height = last_height.max(self.committed_height.saturating_add(1));
        let limit = self.limit.take_if(|(height, _)| *height <= reached_height);
        limit.map(|(_, cause)| cause)
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::{AttemptId, SessionId};

    use super::*;
    use crate::{LiveAttempt, LiveAttempts};

    fn observe_commit(limit: &mut HeightLimit, committed_height: u64) -> bool {
        observe_attempts(limit, committed_height, Vec::new())
    }

    fn observe_attempts(
        limit: &mut HeightLimit,
        committed_height: u64,
        attempts: Vec<LiveAttempt>,
    ) -> bool {
        let message = Message::ShardHeartbeat {
            live_attempts: LiveAttempts {
                committed_height,
                attempts,
                ..LiveAttempts::default()
            },
            partitions: Vec::new(),
            is_status_requested: false,
        };
        limit.observe_message(&message).is_some()
    }

    #[test]
    fn limit_stops_before_its_height_unless_that_is_committed_or_the_limit_is_removed() {
        let limit = &mut HeightLimit::default();
        assert!(!observe_commit(limit, 5));
        assert!(!limit.set_limit(Some((5, "cause".into()))));
        assert!(!observe_commit(limit, 6));
        assert!(limit.set_limit(Some((8, "cause".into()))) && limit.set_limit(None));
        assert!(!observe_commit(limit, 7));
        assert!(limit.set_limit(Some((10, "cause".into()))));
        assert_eq!([8, 9].map(|it| observe_commit(limit, it)), [false, true]);
    }

    #[test]
    fn limit_at_an_uncommitted_block_is_refused() {
        let attempt = LiveAttempt {
            session: SessionId {
                height: 11,
                base_version: Default::default(),
                block_hash: Default::default(),
            },
            attempt: AttemptId {
                epoch: 1,
                sequence: 0,
                plan_hash: Default::default(),
            },
            build: Default::default(),
            rules_version: 1,
            read_version: Default::default(),
            chain_id: None,
            slice_count: 1,
            transaction_count: 0,
            is_final: true,
        };
        let limit = &mut HeightLimit::default();
        assert!(!observe_attempts(limit, 10, vec![attempt]));
        assert!(!limit.set_limit(Some((11, "cause".into()))));
        assert!(!observe_commit(limit, 10));
        assert!(limit.set_limit(Some((12, "cause".into()))));
    }

    #[test]
    fn refused_limit_restarts_the_node_once_the_chain_commits_under_other_rules() {
        let limit = &mut HeightLimit::default();
        assert!(!observe_commit(limit, 11));
        assert!(!limit.set_limit(Some((11, "restart".into()))));
        let claim = RulesClaim {
            rules: &"1,2@11".parse().unwrap(),
            committed_height: 11,
            last_height: 11,
        };
        let mut fence = crate::RulesFence::new(Default::default());
        let error = fence
            .admit_claim(kiroa_types::NodeId::Coordinator(0), claim)
            .unwrap_err();
        assert_eq!(limit.select_stop_cause(error.into()).to_string(), "restart");
    }

    #[test]
    fn refused_limit_keeps_the_previous_one() {
        let limit = &mut HeightLimit::default();
        assert!(!observe_commit(limit, 5));
        assert!(limit.set_limit(Some((8, "cause".into()))));
        assert!(!limit.set_limit(Some((5, "cause".into()))));
        assert_eq!([6, 7].map(|it| observe_commit(limit, it)), [false, true]);
    }
}
