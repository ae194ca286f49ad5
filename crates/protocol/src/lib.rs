//! Messages, the fence and the link layer. Nothing here uses a socket, a clock or a thread.
//!
//! Each role implements [`Machine`]. A driver wraps it in an [`Endpoint`], feeds it frames, job
//! completions, client requests and time, and performs the [`Effect`]s that it returns.

pub mod api;
mod assignment;
mod backlog;
mod commit_lag;
mod control;
mod digest_cache;
mod early_read;
mod endpoint;
mod epoch;
mod fence;
mod frame;
mod generations;
mod handover;
mod limits;
mod link;
mod machine;
mod metrics;
mod packing;
mod rules_fence;
mod scheduler;
mod session;
mod shard_status;
mod shared_verification;
mod timing;
mod trace;
mod voter_answer;

pub use assignment::{
    Assignment, Backup, BatchSummary, ChainAssignment, ChainForecast, SERIAL_SLICE, SlicePlacement,
};
pub use backlog::{Backlogs, MAX_TRANSFER_PAUSE};
pub use commit_lag::CommitLag;
pub use control::{
    AdoptedBuild, HeartbeatId, LEADER_LEASE, Leadership, LiveAttempt, LiveAttempts,
    MAX_MISSING_SLICE_REPORTS, Message, Outcome, PROGRESS_TIMEOUT, Phase, Query, QueryAnswer,
    RECEIPT_PARTITION, RECENT_HEADER_COUNT, ReplicaHeartbeat, ReplicaStatus, SLOW_LEADER_LATENCY,
    VersionReport, VotingStatus,
};
pub use digest_cache::DigestCache;
pub use early_read::{EarlyReadId, EarlyReadKeys, ReadPoint};
pub use endpoint::{Effect, Endpoint};
pub use epoch::{
    CLOCK_EPOCH_ORIGIN, RECOVERY_EPOCH_STEP, compute_clock_epoch, compute_next_epoch,
    get_epoch_owner, may_precede_recovery, precedes_recovery,
};
pub use fence::{Admitted, Envelope, Fence, Tag, Verdict};
pub use frame::{Connection, Fragment, Frame, FrameError, Hop, MAX_FRAME_BYTES};
pub use generations::Generations;
pub use handover::HandoverMessage;
pub use link::{LinkOptions, MAX_MESSAGE_BYTES, are_peers};
pub use machine::{
    DRAIN_TIME, Input, Job, JobClass, Machine, Outbox, RequestId, STOLEN_TIME_INTERVAL, Stage,
    Timestamp,
};
pub use metrics::{MetricKind, Metrics, Sample};
pub use packing::{KeyIndexes, PackedContribution};
pub use rules_fence::{ForeignRules, RulesClaim, RulesFence};
pub use scheduler::RunScheduler;
pub use session::{BlockRun, Body, Contribution, OutputPart, ReadId, ReadRefusal, SliceFailure};
pub use shard_status::{
    Build, PartitionReplicas, PathProbe, ShardStatus, SliceProgress, SliceReport,
};
pub use shared_verification::VerificationStep;
pub use timing::{Backoff, LatencyEstimator, TimerLag};
pub use trace::{BlockEvent, CriticalPath, StageSpan, Step, TraceMessage};
