//! The shard: signature verification and execution of slices of blocks.
//!
//! [`Shard`] is the sans-I/O state machine. [`SliceExecutor`] is its computational core, which
//! also runs without a network. `docs/planner.md` explains how slices cooperate.

mod attempt;
mod counters;
mod early_reads;
mod early_records;
mod exchange;
mod execution;
mod intake;
mod options;
mod outputs;
mod path_probes;
mod prefetch;
mod preparation;
mod request;
mod runs;
mod serial_host;
mod serial_work;
mod shard;
mod shared_verification;
mod templates;
mod verification;
mod verification_meter;

pub use execution::{
    DependencyMessage, ExecutionError, ExecutorInput, ParsedTemplate, Progress, RequestTemplate,
    SERIAL_SLICE, SerialExecutor, SliceContext, SliceExecutor, UnorderedClasses,
    UnorderedDeclaration,
};
pub use options::ShardOptions;
pub use request::{BatchTooLarge, ShardRequest, ShardResponse};
pub use shard::{Shard, ShardCompletion};
