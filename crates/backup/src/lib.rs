//! Continuous backups of a cluster, and the assembly of a state from backups or validators.
//!
//! A backup has *bases* and a *log*. A base is the state's segments, each at whatever height a
//! replica had when it was read. The log has every block's write set, divided by the first key byte.
//! The log advances or reverts each segment of a base to any height, so nothing in a backup depends
//! on the number of partitions. `docs/backup.md` describes the objects.
//!
//! | module | job |
//! |---|---|
//! | `object`, `store` | the encoding of an object, and the directory or bucket that holds it |
//! | `log`, `base`, `catalog` | the kinds of object, and the heights that they cover |
//! | `cluster` | reading segments and blocks from a running cluster |
//! | `writer`, `metrics` | `kiroa backup` |
//! | `source`, `log_cache`, `assembly` | `kiroa restore` and `kiroa join` |
//!
//! Every call blocks, on a multi-threaded tokio runtime that the caller supplies.

mod assembly;
mod base;
mod catalog;
mod cluster;
mod error;
mod log;
mod log_cache;
mod metrics;
mod object;
mod source;
mod store;
mod writer;

pub use assembly::{Assembly, Selector};
pub use cluster::ClusterReader;
pub use error::BackupError;
pub use metrics::BackupMetrics;
pub use source::{Backup, Source, Target};
pub use store::Location;
pub use writer::{BackupOptions, BackupWriter};
