//! Recovery of a cluster that cannot elect a coordinator, as a new history.

mod error;
mod plan;
mod selection;
mod survey;

pub use error::{Objection, PlanError};
pub use plan::{PartitionPlan, Plan, plan_recovery};
pub use selection::get_durable_height;
pub use survey::{KnownVersion, Survey};
