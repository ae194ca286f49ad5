//! The messages with which a leader that is short of processor time finds a successor.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::HeartbeatId;

/// A message between the active coordinator and a standby, from protocol 7 on. None affects a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HandoverMessage {
    /// Leader to standby: run the job that the leader has just started, and report its duration.
    Probe {
        /// Identifies the comparison.
        id: HeartbeatId,
        /// The size of the job. The receiver limits it.
        hash_count: u32,
    },
    /// Answers [`Self::Probe`].
    Reply {
        /// The probe's identifier.
        id: HeartbeatId,
        /// The time from the job's submission to its completion.
        job_duration: Duration,
        /// The time of the standby's exchanges with the replicas and shards, with its recent lag.
        latency: Duration,
    },
    /// Leader to standby: start an election.
    Request {
        /// The sender's epoch.
        epoch: u64,
    },
}
