//! The order-preserving block planner.
//!
//! A shard describes each slice with [`SliceClasses`] or [`encode_summary`]. The coordinator passes
//! the summaries to a [`ChainPlanner`] or to [`plan_block`], and sends each slice its
//! [`ChainProgram`] or [`Program`]. `docs/planner.md` explains the model.

mod batch_comparison;
mod chain;
mod chain_program;
mod chain_summary;
mod class_partition;
mod components;
mod contention;
mod fingerprint;
mod key_digest;
mod ownership;
mod plan;
mod program;
mod summary;
mod unordered_summary;
mod window_buffer;
mod window_index;

pub use batch_comparison::{BatchComparison, ComparedSlice, plan_compared_block};
pub use chain::ChainPlanner;
pub use chain_program::{AccessMarks, ChainProgram};
pub use chain_summary::SliceClasses;
pub use fingerprint::{CellIdentity, FINGERPRINT_BITS, Fingerprinter};
pub use key_digest::{KEY_DIGEST_PROTOCOL_VERSION, KeyDigest, attach_key_digest, split_key_digest};
pub use plan::{Plan, PlanError, plan_block};
pub use program::{Deferral, Export, Program, ProgramError, RELOCATION_ROUND, TaskId};
pub use summary::{check_access_count, encode_oversized_summary, encode_summary, is_valid_summary};
pub use unordered_summary::{BoundSummary, UnorderedSummary, encode_unordered_summary};
pub use window_buffer::{WindowQueue, ZeroedArray};
pub use window_index::MAX_WINDOW_ENTRIES;
