//! Faults of a node's environment, and changes to a running cluster.

mod credentials;
mod deployment;
mod errors;
mod logging;
mod membership;
mod reloading;
mod trusted_root;
mod versions;
