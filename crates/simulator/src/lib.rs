//! Deterministic simulation of a whole cluster.
//!
//! The production state machines, link layer and storage code run on a simulated network, clock
//! and disks. A [`Scenario`] is the complete input of a run; [`run_scenario`] executes it and checks
//! every frame and response against the reference executor. `docs/testing.md` lists the checks.

mod checker;
mod client;
mod fault;
mod network;
mod node_log;
mod oracle;
mod process;
mod queue;
mod random;
mod report;
mod runner;
mod runtime;
mod scenario;
mod unexpected;
mod workload;
mod world;

pub use fault::{
    DiskError, DiskOutcome, Fault, FaultKind, FrameAction, FrameFilter, NodeSet, Trigger,
};
pub use random::mutate_bytes;
pub use report::{Coverage, Report, Violation};
pub use runner::{Summary, run_scenario, run_seeds, trace_scenario};
pub use scenario::{
    ClientProfile, Hardware, LatencyLimit, NetworkNoise, NodeOptions, Phase, Scenario,
    TrafficProfile, Workload,
};
