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
//! | `bucket`, `http`, `lock` | the connection to a bucket, and the lock of a writer |
//! | `log`, `base`, `catalog` | the kinds of object, and the heights that they cover |
//! | `cluster`, `schedule` | reading segments, blocks and the rules schedule from a running cluster |
//! | `writer`, `metrics` | `kiroa backup` |
//! | `base_check`, `log_progress`, `scrubber` | its checks of the stored objects |
//! | `cursor`, `log_reader` | reading the segments and write sets of one key byte |
//! | `source`, `log_cache`, `assembly` | `kiroa restore` and `kiroa join` |
//!
//! Every call blocks, on a multi-threaded tokio runtime that the caller supplies.

mod assembly;
mod base;
mod base_check;
mod bucket;
mod catalog;
mod cluster;
mod cursor;
mod download;
mod error;
mod http;
mod lock;
mod log;
mod log_cache;
mod log_progress;
mod log_reader;
mod metrics;
mod object;
mod schedule;
mod scrubber;
mod source;
mod store;
mod writer;

pub use assembly::{Assembly, Selector};
pub use cluster::ClusterReader;
pub use error::BackupError;
pub use metrics::BackupMetrics;
pub use schedule::{RunningConfig, query_running_config};
pub use source::{Backup, Source, Target};
pub use store::Location;
pub use writer::{BackupOptions, BackupWriter};
