//! The coordinator: it wins an epoch, runs attempts on the shards and commits their results.
//!
//! It has no disk and does not know the transaction format. Each component owns its state:
//!
//! | component | job |
//! |---|---|
//! | `election` | epochs, adoption, admission, the lease |
//! | `handover` | the durations of one job on every coordinator in; a successor out |
//! | `detector` | latency samples and timer lag in; each shard's state and the load level out |
//! | `health` | those states, builds and missing paths in; usable shards and read advice out |
//! | `membership` | each partition's next record |
//! | `pipeline` | sessions, attempts, chains and backups |
//! | `requests` | admission, stream order, waiters and queries |
//! | `replicas`, `commits`, `heartbeats` | statuses and quorums; the commit rule; heartbeat rounds |

mod commits;
mod coordinator;
mod detector;
mod divergence;
mod election;
mod handover;
mod health;
mod heartbeats;
mod history;
mod membership;
mod options;
mod pipeline;
mod receipt_requests;
mod replicas;
mod requests;
mod split;
mod status;
#[cfg(test)]
mod test_support;
mod timing;

pub use coordinator::{Completion, Coordinator};
pub use options::{CoordinatorOptions, Overlap};
