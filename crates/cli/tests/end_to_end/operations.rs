//! Faults of a node's environment, and changes to a running cluster.

mod credentials;
mod deployment;
mod errors;
mod hung_disks;
mod logging;
mod membership;
mod moves;
mod procedures;
mod readiness;
mod reloading;
mod resources;
mod splits;
mod trusted_root;
mod upgrades;
mod versions;
mod zones;
