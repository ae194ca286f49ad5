//! Everything that a state replica keeps on disk: its segment files, log and headers.
//!
//! [`open`] turns a [`Disk`] into either a recovered [`Storage`] with its store, or a
//! [`TransferReceiver`] that fetches the state from a peer. Calls block unless documented
//! otherwise. The crate has no clock, and threads only to overlap reads and syncs; recovery uses the ambient rayon
//! pool. `docs/storage.md` describes the formats.

mod base_state;
mod checkpoint;
mod config;
mod damaged_directory;
mod directory;
mod disk;
mod divergence;
mod error;
mod genesis;
mod headers;
mod identity;
mod log;
mod manifest;
mod migration;
mod new_file;
mod options;
mod ownership;
mod range_replay;
mod recovery;
mod replacement;
mod rollback;
mod sealed;
mod segment_file;
mod snapshot;
mod startup;
mod storage;
mod transfer;

pub use base_state::RangeRecords;
pub use checkpoint::CheckpointProgress;
pub use config::ReplicaConfig;
pub use damaged_directory::{DamagedDirectory, LostRange};
pub use disk::{
    Disk, DiskFile, FileDisk, FileRead, ImmutableFile, MemoryDisk, ReadVisitor, count_disk_calls,
    prepare_read_threads,
};
pub use divergence::{read_divergence, store_divergence};
pub use error::StorageError;
pub use headers::{CommittedHeader, MAX_HEADER_RANGE};
pub use identity::{DIRECTORY_VERSION, Identity};
pub use log::{BlockRecord, LogEntry};
pub use new_file::NewFile;
pub use options::Options;
pub use range_replay::RangeCopy;
pub use recovery::{RECOVERED_HEADER_COUNT, REQUIRED_HEADER_COUNT, Recovered, UncommittedBlock};
pub use snapshot::{
    BASE_SNAPSHOT_NAME, Export, ExportLayout, ExportTarget, PieceSource, Progress, Snapshot,
    SnapshotError, StagedSnapshot, fetch_header, fetch_rules, write_base_snapshot,
};
pub use startup::{
    Opened, count_quarantined_files, has_bootstrap_marker, is_genesis_needed, may_be_sole_voter,
    open, open_without_base, quarantine_damaged_files, write_bootstrap_marker,
};
pub use storage::{ScrubCursor, Storage};
pub use transfer::{
    AcceptOutcome, ChildFilter, TransferCursor, TransferPiece, TransferReceiver, TransferRequest,
    decode_headers,
};
