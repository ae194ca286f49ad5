//! The complete input of a run.

mod draw;
mod draw_backlog;
mod draw_changes;
mod draw_elections;
mod draw_faults;
mod draw_lasting;
mod draw_moves;
mod draw_paging;
mod draw_rules;
mod draw_splits;
mod draw_stalls;
mod options;

use std::time::Duration;

use kiroa_ledger::Genesis;
use kiroa_types::{Block, Topology};
pub use options::NodeOptions;

use crate::{
    Fault,
    random::{micros, millis},
};

/// A cluster, a workload and a schedule of faults.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Determines every random choice during the run.
    pub seed: u64,
    /// The nodes.
    pub topology: Topology,
    /// The tuning parameters of the nodes.
    pub options: NodeOptions,
    /// The genesis and the blocks.
    pub workload: Workload,
    /// Whether the runtime has compact records, without which no block joins a chain.
    pub has_compact_form: bool,
    /// The behaviour of consensus.
    pub client: ClientProfile,
    /// The speed of the machines.
    pub hardware: Hardware,
    /// The one-way latency of a frame without faults is between this and twice this.
    pub latency: Duration,
    /// The usual upper bound on the wait before a job runs, and before its completion arrives.
    pub job_delay: Duration,
    /// The probability that a restarted node receives a sample of its earlier frames again.
    pub replay_probability: f64,
    /// The number of blocks before the snapshot from which the cluster is imported; 0 starts it
    /// from the genesis.
    pub base_height: u64,
    /// Whether every start of a shard has another build.
    pub are_builds_mixed: bool,
    /// Whether every second one of those builds changes the rules, but not the rules version. Each
    /// commit must then be the result of one build.
    pub are_rules_mixed: bool,
    /// Whether a partition may lose more disks than its replica count tolerates. Once it has, the
    /// cluster need not make progress, but must still give no wrong answer.
    pub may_exceed_tolerance: bool,
    /// By this time every node has loaded the current protocol version. Before half of it, all use
    /// the previous one.
    pub finalization_time: Duration,
    /// The simulated time within which required progress must happen.
    pub progress_timeout: Duration,
    /// The periods of faults. After each, all faults end and the cluster must recover.
    pub phases: Vec<Phase>,
}

/// The speed of every node's processor and network interface.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// The rate at which a node sends, and at which it receives.
    pub bits_per_second: u64,
    /// The number of bulk jobs that a host runs at once.
    pub core_count: usize,
    /// Whether all nodes share the cores of one host.
    pub is_host_shared: bool,
    /// The CPU time that verifying one transaction takes.
    pub verification_time: Duration,
    /// The CPU time that executing one transaction takes.
    pub execution_time: Duration,
    /// If set, each shard reports a stolen time of up to this percentage, drawn for every report.
    pub max_stolen_percent: Option<u16>,
}

impl Default for Hardware {
    fn default() -> Self {
        Self {
            bits_per_second: 1_750_000_000,
            core_count: 2,
            is_host_shared: false,
            verification_time: micros(8),
            execution_time: micros(2),
            max_stolen_percent: None,
        }
    }
}

/// A bound on the time from the client's decision of a block to its acknowledgement.
#[derive(Clone, Copy, Debug)]
pub struct LatencyLimit {
    /// The time in the phase from which the bound applies. Older blocks count from then.
    pub start: Duration,
    /// The bound.
    pub max_latency: Duration,
    /// Whether a block counts only from its predecessor's acknowledgement, so that the bound is on
    /// the time between commits while blocks are pending.
    pub is_between_commits: bool,
}

/// A period of faults.
#[derive(Clone, Debug, Default)]
pub struct Phase {
    /// The minimum length.
    pub duration: Duration,
    /// The number of blocks that must commit after `duration`, while the faults continue.
    pub required_block_count: u64,
    /// The bound that blocks must meet during `duration`.
    pub latency_limit: Option<LatencyLimit>,
    /// Text that the problem in the active coordinator's status must contain after `duration`.
    pub expected_problem: Option<&'static str>,
    /// Replaces [`ClientProfile::interval`] until the faults end.
    pub client_interval: Option<Duration>,
    /// Faults that affect every frame independently.
    pub noise: NetworkNoise,
    /// The probability that one job starts 20 ms to 3 s late during `duration`, and that its
    /// completion arrives as late, while the node's other jobs proceed.
    pub long_job_probability: f64,
    /// Scheduled faults.
    pub faults: Vec<Fault>,
}

/// The probability of each fault for each frame.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkNoise {
    /// The frame is lost.
    pub loss: f64,
    /// The frame arrives twice.
    pub duplication: f64,
    /// The frame is up to 100 ms late, and later frames overtake it.
    pub reordering: f64,
    /// The frame is 2 s late.
    pub tail_delay: f64,
    /// A session message is preceded by an altered copy that the receiver must not use.
    pub alteration: f64,
    /// The bytes of a message are mutated; ten times as often for catch-up, which is rare. TLS rules
    /// this out, so the cluster then only has to avoid a panic. [`Scenario::from_seed`] leaves it 0.
    pub corruption: f64,
}

/// The source of blocks.
#[derive(Clone, Debug)]
pub enum Workload {
    /// Random blocks with mock signatures.
    Generated(TrafficProfile),
    /// The given blocks, with Ed25519 signatures. The run continues until all have committed.
    Fixed {
        /// The state at height 0.
        genesis: Genesis,
        /// The blocks from height 1 on.
        blocks: Vec<Block>,
    },
}

/// The parameters of generated blocks.
#[derive(Clone, Copy, Debug)]
pub struct TrafficProfile {
    /// The number of senders and recipients; at least 2.
    pub account_count: usize,
    /// The number of further genesis records.
    pub idle_account_count: u64,
    /// The approximate upper bound on the transactions of a block.
    pub max_transactions: usize,
    /// The chain's minimum fee.
    pub min_fee: u64,
    /// The probability that the sender is the previous transaction's recipient.
    pub chain_probability: f64,
    /// The probability that a payment empties, and thus deletes, the sender's balance.
    pub sweep_probability: f64,
}

/// The behaviour of the simulated consensus.
#[derive(Clone, Copy, Debug)]
pub struct ClientProfile {
    /// The mean time between two actions.
    pub interval: Duration,
    /// The maximum number of unacknowledged final blocks.
    pub window: u64,
    /// The least number of blocks that an action decides.
    pub burst_length: u64,
    /// The time without an answer after which the client resubmits to the next coordinator.
    pub timeout: Duration,
    /// If set, the client asks every coordinator for its status this often, and submits to the
    /// newest leader, as the client libraries do. Otherwise it tries them in turn.
    pub leader_poll_interval: Option<Duration>,
    /// The probability that an action proposes, finalizes or abandons.
    pub speculation_probability: f64,
    /// The probability that an action on a proposal abandons it instead of finalizing it.
    pub abandonment_probability: f64,
    /// The probability that an abandoned block is proposed again.
    pub reproposal_probability: f64,
    /// The probability that a block's batches go to shards ahead of the block.
    pub preload_probability: f64,
    /// The time that shards usually get for a preloaded batch before its block is submitted.
    pub preload_lead: Duration,
    /// The probability of that delay. Without it, a block is submitted together with its batches.
    pub preload_lead_probability: f64,
    /// The probability that a preloaded block is submitted as a manifest, whose batches the client
    /// can supply again.
    pub batch_manifest_probability: f64,
    /// Probability that the runs of a whole block are forwarded ahead of its request.
    pub forwarding_probability: f64,
    /// Probability that the client uploads a block's runs to the shards and submits a manifest.
    pub upload_probability: f64,
    /// Probability that a manifest leaves the choice of a run's shard to the coordinator.
    pub unplaced_run_probability: f64,
    /// The probability that an action is accompanied by a query.
    pub query_probability: f64,
    /// The probability that a failure makes the client replace unacknowledged final blocks.
    pub replacement_probability: f64,
}

impl Scenario {
    /// Returns a scenario without faults, for tests that add their own phases.
    pub fn new(seed: u64, topology: Topology) -> Self {
        Self {
            seed,
            topology,
            options: NodeOptions::default(),
            workload: Workload::Generated(TrafficProfile {
                account_count: 12,
                idle_account_count: 50,
                max_transactions: 32,
                min_fee: 0,
                chain_probability: 0.3,
                sweep_probability: 0.2,
            }),
            has_compact_form: true,
            client: ClientProfile {
                interval: millis(30),
                window: 4,
                burst_length: 1,
                timeout: millis(1000),
                leader_poll_interval: None,
                speculation_probability: 0.0,
                abandonment_probability: 0.2,
                reproposal_probability: 0.3,
                preload_probability: 0.0,
                preload_lead: Duration::ZERO,
                preload_lead_probability: 0.8,
                batch_manifest_probability: 0.0,
                forwarding_probability: 0.0,
                upload_probability: 0.0,
                unplaced_run_probability: 0.05,
                query_probability: 0.5,
                replacement_probability: 0.0,
            },
            hardware: Hardware::default(),
            latency: micros(250),
            job_delay: micros(500),
            replay_probability: 0.0,
            base_height: 0,
            are_builds_mixed: false,
            are_rules_mixed: false,
            may_exceed_tolerance: false,
            finalization_time: Duration::ZERO,
            progress_timeout: Duration::from_secs(30),
            phases: vec![Phase::default()],
        }
    }
}
