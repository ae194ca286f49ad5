//! Every duration of the coordinator that is neither measured nor an option.

use std::time::Duration;

/// Interval of heartbeats and probes, and the longest wait of a placement poll.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);
/// Delay of an extra heartbeat, which lets concurrent causes share it.
pub(crate) const BATCH_DELAY: Duration = Duration::from_millis(1);
/// Differences between peers below this are noise.
pub(crate) const MIN_LAG: Duration = Duration::from_millis(8);
/// The time that healthy nodes get to answer a poll, a query or an election.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_millis(20);
/// A node that has answered nothing for this long is unresponsive, and an adoption or a planning
/// job that has not advanced for this long is stuck.
pub(crate) const RESPONSE_WINDOW: Duration = Duration::from_secs(1);
/// A quorum of restarted replicas waits this long for the versions that other nodes know.
pub(crate) const HEIGHT_REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// A voter that is silent for this long becomes a learner.
pub(crate) const DEMOTION_TIMEOUT: Duration = Duration::from_secs(2);
/// A member that is silent for this long is replaced by a spare.
pub(crate) const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// The majority of a new set must have the blocks that were committed this long ago, which bounds
/// the delay that a membership change adds to a block.
pub(crate) const MAX_VOTER_LAG: Duration = Duration::from_millis(100);
/// Pending blocks without progress for this long make the status fail.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_millis(1500);
/// Upper bound of every backoff, and the time after which a suspicion is forgotten.
pub(crate) const MAX_BACKOFF: Duration = Duration::from_secs(8);
