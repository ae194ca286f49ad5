//! The sans-I/O state machine of one replica of one partition.
//!
//! A [`Replica`] answers reads at named versions, stages and hashes the shards' output, logs final
//! blocks, follows the coordinator's epochs and catches up from its peers. It performs no I/O and
//! no long computation itself: both run in jobs, whose results return as a [`Completion`].
//!
//! Handlers only record what an input says. One pass (`Replica::advance`) then starts all work
//! that has become possible, so no step depends on the order in which its preconditions arrive.
//! Components return their jobs and messages as values, and import only from earlier rows:
//!
//! | modules | job |
//! |---|---|
//! | `memory_pool` | the account of the memory beside the store |
//! | `epochs`, `lease`, `attempts`, `contributions` | what the coordinator and the shards have said |
//! | `output`, `headers`, `chain` | the committed headers and the tree of versions above them |
//! | `opening`, `deferred_buckets`, `preparation`, `store_excess`, `store_retry` | work on keys before their block; the store above its limit; repeating the work that a file failed |
//! | `collected`, `fetched`, `staging`, `hashing`, `log`, `replay` | a block's way from its inputs to the disk |
//! | `pruning`, `checkpoints`, `merges`, `scrubber`, `segment_repair`, `maintenance` | the work that no block waits for |
//! | `survey`, `stop`, `read_failure` | decisions that depend on the peers and need no coordinator |
//! | `recovery_request`, `installation` | what a recovery reads and writes |
//! | `state` | owns `chain` and its pipeline while the replica has state |
//! | `startup`, `slot` | loading the disk; whether the replica has state |
//! | `reads`, `intake` | the shards' messages |
//! | `queries`, `report`, `status`, `store_metrics`, `catch_up` | clients, coordinators and peers |
//! | `replica` | passes inputs to the components and performs their actions |

mod attempts;
mod catch_up;
mod chain;
mod checkpoints;
mod collected;
mod contributions;
mod deadlines;
mod deferred_buckets;
mod disk_meter;
mod disk_progress;
mod disk_reads;
mod early_reads;
mod epochs;
mod error;
mod fetched;
mod hashing;
mod headers;
mod installation;
mod intake;
mod lease;
mod log;
mod maintenance;
mod memory_pool;
mod merges;
mod opening;
mod options;
mod output;
mod preparation;
mod progress;
mod promisees;
mod pruning;
mod queries;
mod read_failure;
mod reads;
mod recovery_request;
mod replay;
mod replica;
mod report;
mod retained_versions;
mod scrubber;
mod segment_repair;
mod sharing;
mod slot;
mod staging;
mod startup;
mod state;
mod status;
mod stop;
mod store_excess;
mod store_metrics;
mod store_retry;
mod survey;
#[cfg(test)]
mod testing;

pub use error::ReplicaError;
pub use memory_pool::{Consumer, MemoryPool, Reservation};
pub use options::ReplicaOptions;
pub use queries::{ReplicaRequest, ReplicaResponse};
pub use recovery_request::{DurableBlock, Installation, RecoveryRequest, ReplicaEvidence};
pub use replica::{Completion, Replica};
pub use startup::ReplicaDisk;
pub use stop::MAX_STOP_DELAY;
