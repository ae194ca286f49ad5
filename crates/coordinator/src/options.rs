//! Tuning parameters.

use std::time::Duration;

/// How consecutive blocks overlap under a backlog. `journal/lookback.md` compares the choices.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overlap {
    /// Each block reads up to `lookback_depth` blocks below its base, so no hop separates two blocks.
    Lookback,
    /// Up to `lookback_depth + 1` blocks read at one version, with a barrier between such windows.
    /// It sends fewer dependent transactions to the serial executor, and is off because the
    /// barrier costs more. Try it if the serial executor's link is the limit.
    Windows,
    /// Each block reads at its base, and its conflict components execute on all shards. It is off
    /// because three hops then separate two blocks. Use it for costly, contended transactions.
    None,
}

/// Tuning parameters of a [`Coordinator`](crate::Coordinator). None of them affects results.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CoordinatorOptions {
    /// Bound on the number of final blocks that execute at once. Proposals are not counted.
    pub pipeline_depth: usize,
    /// Bound on the bytes of those blocks. The lowest block always executes.
    pub pipeline_bytes: usize,
    /// How blocks overlap, if the runtime has compact records.
    pub overlap: Overlap,
    /// The most blocks that lie between a block's read version and its base version.
    pub lookback_depth: u64,
    /// That depth is also at most the unexecuted blocks divided by this. A plan waits for as many
    /// later blocks as they look back, so at a fixed depth a backlog never drains. The simulator
    /// lowers it for its short backlogs.
    pub backlog_per_lookback_block: usize,
    /// While shards prepare batches, this many chains share a fingerprint seed. It is no node setting;
    /// the simulator lowers it for its short runs.
    pub chains_per_seed: usize,
    /// A block is spread over fewer shards if its slices would be smaller than this.
    pub min_slice_transactions: usize,
    /// A block whose runs would be larger gives each shard several runs.
    pub max_run_bytes: usize,
    /// Whether the runs of a whole block go to the shards while the rest is still arriving.
    pub is_forwarding_enabled: bool,
    /// The number of slices of each block under a backlog, if blocks overlap.
    pub backlog_slice_count: u16,
    /// Bound on the chain of dependency messages within a block that has no serial executor.
    pub max_hops: u8,
    /// A request that is still pending after this long gets a retryable error.
    pub request_timeout: Duration,
    /// Lower bound of the adaptive timeout after which an attempt without progress is retried.
    /// Half of it is the lower bound of the delay before a backup slice.
    pub min_attempt_timeout: Duration,
    /// Blocks and proposals above this height are refused. It is off because it stops the chain;
    /// set it to go back from a wrong block (`journal/f70-halted-cluster-blocks-submitters.md`).
    pub halt_height: u64,
    /// Size of the probes that test a shard's bandwidth.
    pub probe_bytes: usize,
    /// Capacity of the token bucket for backups: the slices that one shard holds under a backlog.
    pub backup_burst_bytes: usize,
}

impl Default for CoordinatorOptions {
    fn default() -> Self {
        Self {
            pipeline_depth: 112,
            pipeline_bytes: 448 << 20,
            overlap: Overlap::Lookback,
            lookback_depth: 32,
            backlog_per_lookback_block: 3,
            chains_per_seed: 64,
            min_slice_transactions: 256,
            max_run_bytes: 1 << 20,
            is_forwarding_enabled: true,
            backlog_slice_count: 4,
            max_hops: 1,
            request_timeout: Duration::from_secs(5),
            min_attempt_timeout: Duration::from_millis(120),
            halt_height: u64::MAX,
            probe_bytes: 64 << 10,
            backup_burst_bytes: 16 << 20,
        }
    }
}
