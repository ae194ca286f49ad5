//! Seeded generators of genesis files and signed blocks.
//!
//! A [`Workload`] yields the same bytes for the same [`WorkloadConfig`] on every machine. It needs
//! no executor: it tracks nonces itself.

mod adversarial;
mod adversarial_v2;
mod config;
mod draft;
mod encoding;
mod grinding;
mod prediction;
mod tracked_state;
mod traffic;
mod workload;

pub use adversarial_v2::AdversaryV2;
pub use config::{BlockSeries, WorkloadConfig, WorkloadError, WorkloadKind};
pub use prediction::StatePrediction;
pub use workload::Workload;
