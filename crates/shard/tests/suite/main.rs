//! Tests of the planner and the executor together, and of the shard state machine.

mod chains;
mod early_reads;
mod equivalence;
mod fuzzing;
mod machine;
mod preparation;
mod reads;
mod shared_verification;
mod stale_jobs;
mod streaming;
mod support;
mod templates;
mod verification;
