//! Every threshold of the coordinator that is neither measured nor an option.

use std::time::Duration;

use kiroa_protocol::LEADER_LEASE;

/// The thresholds. They are no settings: a slower cluster extends them by its measured lag.
pub(crate) struct TimingConfig {
    /// Delay of an extra heartbeat, which lets concurrent causes share it.
    pub(crate) batch_delay: Duration,
    /// Differences between peers below this are noise.
    pub(crate) noise_floor: Duration,
    /// The time that healthy nodes get to answer a poll, a query or an election.
    pub(crate) answer_timeout: Duration,
    /// Interval of heartbeats to replicas, and the longest wait of a placement poll.
    pub(crate) heartbeat_interval: Duration,
    /// A higher sustained lag is overload.
    pub(crate) overload_lag: Duration,
    /// Interval of heartbeats to shards, and the length of a first suspicion.
    pub(crate) probe_interval: Duration,
    /// The delay of a leader's messages at the saturation threshold: 16 MiB at 1 Gbit/s.
    pub(crate) saturation_delay: Duration,
    /// A leader must be slower than a standby for this long, less twice the difference.
    pub(crate) slow_leader_timeout: Duration,
    /// Mean time between two probes of shards that show no sign of a fault.
    pub(crate) routine_probe_interval: Duration,
    /// Bound on the time that lag adds to a wait, such as that before a takeover.
    pub(crate) max_margin: Duration,
    /// The majority of a new set must have the blocks that were committed this long ago, which
    /// bounds the delay that a membership change adds to a block.
    pub(crate) max_voter_lag: Duration,
    /// A node that has answered nothing for this long is unresponsive, and an adoption or a planning
    /// job that has not advanced for this long is stuck.
    pub(crate) response_timeout: Duration,
    /// Pending blocks without progress for this long make the status fail.
    pub(crate) stall_timeout: Duration,
    /// A quorum of restarted replicas waits this long for the versions that other nodes know.
    pub(crate) height_report_timeout: Duration,
    /// A voter that is silent for this long becomes a learner.
    pub(crate) demotion_timeout: Duration,
    /// Upper bound of every backoff, and the time for which evidence is kept.
    pub(crate) max_backoff: Duration,
    /// A member that is silent for this long is replaced by a spare.
    pub(crate) replacement_timeout: Duration,
}

pub(crate) const TIMING: TimingConfig = TimingConfig {
    batch_delay: Duration::from_millis(1),
    noise_floor: Duration::from_millis(8),
    answer_timeout: Duration::from_millis(20),
    heartbeat_interval: Duration::from_millis(50),
    overload_lag: Duration::from_millis(50),
    probe_interval: Duration::from_millis(100),
    saturation_delay: Duration::from_millis(125),
    slow_leader_timeout: Duration::from_millis(250),
    routine_probe_interval: Duration::from_millis(300),
    max_margin: Duration::from_secs(1),
    max_voter_lag: Duration::from_millis(100),
    response_timeout: Duration::from_secs(1),
    stall_timeout: Duration::from_millis(1500),
    height_report_timeout: Duration::from_secs(2),
    demotion_timeout: Duration::from_secs(2),
    max_backoff: Duration::from_secs(8),
    replacement_timeout: Duration::from_secs(60),
}
.validate();

const fn is_ascending(durations: &[Duration]) -> bool {
    match durations {
        [first, rest @ ..] if !rest.is_empty() => {
            first.as_nanos() < rest[0].as_nanos() && is_ascending(rest)
        }
        _ => true,
    }
}

impl TimingConfig {
    /// Fails the compilation if a timeout can expire before the event that it waits for.
    const fn validate(self) -> Self {
        assert!(
            is_ascending(&[
                self.batch_delay,
                self.noise_floor,
                self.answer_timeout,
                self.heartbeat_interval,
            ]),
            "a poll must outlast the noise and end within heartbeat_interval"
        );
        assert!(
            is_ascending(&[self.heartbeat_interval.saturating_mul(4), LEADER_LEASE]),
            "the lease must survive three lost heartbeats"
        );
        assert!(
            is_ascending(&[LEADER_LEASE, self.response_timeout, self.stall_timeout]),
            "a takeover must precede the loss of a majority, and that the report of a stall"
        );
        assert!(
            is_ascending(&[
                self.response_timeout,
                self.demotion_timeout,
                self.replacement_timeout,
            ]),
            "a silent voter must be unresponsive, then demoted, and then replaced"
        );
        assert!(
            is_ascending(&[
                self.heartbeat_interval,
                self.probe_interval,
                self.slow_leader_timeout
            ]),
            "a verdict on a shard or a leader needs several rounds"
        );
        assert!(
            is_ascending(&[
                self.max_margin.saturating_add(LEADER_LEASE),
                self.stall_timeout
            ]),
            "a takeover under lag must precede the report of a stall"
        );
        self
    }
}
