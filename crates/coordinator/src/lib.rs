//! The coordinator: it wins an epoch, runs attempts on the shards and commits their results.
//!
//! It has no disk and does not know the transaction format. Each component owns its state:
//!
//! | component | job |
//! |---|---|
//! | `election` | epochs, adoption, admission, the lease |
//! | `health` | evidence in; usable shards and read advice out |
//! | `load` | how late this node and the replicas run |
//! | `membership` | each partition's next record |
//! | `pipeline` | sessions, attempts, chains and backups |
//! | `requests` | admission, stream order, waiters and queries |
//! | `replicas`, `commits`, `heartbeats` | statuses and quorums; the commit rule; heartbeat rounds |

mod commits;
mod coordinator;
mod election;
mod health;
mod heartbeats;
mod history;
mod load;
mod membership;
mod options;
mod pipeline;
mod receipt_requests;
mod replicas;
mod requests;
mod status;
#[cfg(test)]
mod test_support;
mod timing;

pub use coordinator::{Completion, Coordinator};
pub use options::{CoordinatorOptions, Overlap};
