//! Recovery of a cluster that cannot elect a coordinator, as a new history.
//!
//! A [`Survey`] holds what the nodes know. [`plan_recovery`] and [`plan_export`] decide from it
//! without I/O. The `cluster` feature adds the calls that collect a survey and carry out a plan.

#[cfg(feature = "cluster")]
mod cluster;
mod error;
mod export_plan;
mod plan;
mod progress;
mod selection;
mod survey;

#[cfg(feature = "cluster")]
pub use cluster::{
    ExportOptions, ExportSource, Recovery, RecoveryError, StartedHistory, is_elected,
    wait_for_leader,
};
pub use error::{Objection, PlanError};
pub use export_plan::{ExportPlan, plan_export};
pub use plan::{Consent, PartitionPlan, Plan, find_rollback_height, plan_recovery};
pub use progress::{BlockedCopy, CopyProgress, StalledCopy, find_blocked_copy, is_installed};
pub use selection::get_durable_height;
pub use survey::{KnownVersion, Survey};
