//! The order-preserving block planner.
//!
//! A shard describes each slice with [`encode_summary`]. The coordinator passes the summaries to
//! [`plan_block`] and sends each slice its [`Program`]. `docs/planner.md` explains the model.

mod components;
mod contention;
mod fingerprint;
mod ownership;
mod plan;
mod program;
mod summary;

pub use fingerprint::{FINGERPRINT_BITS, Fingerprinter};
pub use plan::{Plan, PlanError, plan_block};
pub use program::{Deferral, Export, Program, ProgramError, RELOCATION_ROUND, TaskId};
pub use summary::encode_summary;
