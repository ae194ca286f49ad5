//! Identifiers, blocks, values and the [`Runtime`] trait that every other Kiroa crate shares.

mod block;
mod block_file;
mod build;
mod cache;
mod cells;
mod cluster_members;
mod decoding;
mod directory;
mod divergence;
mod hash;
mod hash_many;
mod history_id;
mod ids;
pub mod limits;
mod membership;
mod packed;
mod quorum;
mod rules;
mod run;
mod runtime;
mod runtime_panic;
mod value;
mod varint;
mod versions;
mod workers;

pub use block::{
    BLOCK_PREFIX_BYTES, Block, BlockContext, BlockError, BlockParser, RunCutter, Transactions,
    append_batch, compute_block_hash, encode_batch, split_batch,
};
pub use block_file::{BLOCK_FILE_MAGIC, BlockFileError, BlockReader};
pub use build::BuildId;
pub use cache::{prefetch_ahead, prefetch_line};
pub use cells::{CellChange, Cells};
pub use cluster_members::{ClusterMembers, PartitionTarget};
pub use decoding::decode_bounded;
pub use directory::create_durable_directory;
pub use divergence::Divergence;
pub use hash::{Hash, Key, ParseHashError};
pub use hash_many::{
    HashInput, PairBatch, RecordBatch, hash_many, hash_pair_batch, hash_pairs, hash_record_batch,
};
pub use history_id::HistoryId;
pub use ids::{
    AttemptId, Header, NodeId, ParseNodeIdError, PartitionId, Partitioning, SessionId,
    StateVersion, SubtreeRoot, Topology,
};
pub use membership::{LayoutPhase, MembershipRecord, RecordPosition, VoterSet};
pub use packed::{
    KeyList, PackedError, Update, UpdateList, UpdateListBuilder, ValueList, ValueListBuilder,
};
pub use quorum::{QuorumBasis, VoterAnswer};
pub use rules::{ParseRulesError, Rules, RulesDigest, RulesMismatch};
pub use run::{ParsedRun, Run, RunDescriptor, compose_batch_digests};
pub use runtime::{
    Access, AccessMode, AccessSets, CompactRuntime, GenesisSource, RecordSink, Runtime,
    RuntimeDescription, STATUS_UNDECLARED_ACCESS, SlotState, TransactionState,
};
pub use runtime_panic::{RuntimePanic, catch_runtime_panic};
pub use value::Value;
pub use varint::{append_varint, take_varint};
pub use versions::{
    DEFAULT_PROTOCOL_VERSION, PROTOCOL_VERSION, SUPPORTED_PROTOCOL_VERSIONS, get_directory_version,
};
pub use workers::map_in_parallel;
