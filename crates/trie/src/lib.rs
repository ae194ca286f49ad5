//! The versioned Merkle store of one partition, and state proofs.
//!
//! Every method takes `&self`, may be called from any thread (rayon workers included) and runs
//! large inputs in parallel: in the caller's rayon pool if it is in one, else on threads of this
//! crate, as many as the global rayon pool has. Results do not depend on the scheduling.
//!
//! A partition is divided by key prefix into *stripes*. Each holds one copy of its records, in
//! small sorted buckets under a complete hash tree, at the version named by its *cursor*. Versions
//! are linked by reversible write sets. Hashing a version moves the cursors to it; a read of any
//! other version overlays the write sets between the cursor and that version.
//!
//! A stripe that does not fit the memory limit is *paged*: it keeps an index, its recent changes
//! and a cache, and its records are in segment files. The crate opens no file; any call but
//! `stage`, `discard` and the getters may block in the [`SegmentReader`] or a [`SegmentFile`].
//!
//! | modules | job |
//! |---|---|
//! | `store`, `version`, `path`, `change_filter` | the tree of versions, and searches along it |
//! | `stripe`, `table`, `buckets`, `arena` | the records at a cursor |
//! | `hash_tree`, `branch_hashes`, `subtree_hasher` | the hashes at a cursor |
//! | `paged`, `paging`, `memory` | the records and hashes of a paged stripe, its reads, and the limit |
//! | `segment`, `merge`, `loader` | the format of the files, writing them, and opening them |
//! | `reader`, `view`, `read` | the records at any version |
//! | `resolve`, `base_records`, `write_set`, `digest`, `encoding` | write sets |
//! | `preparation`, `early` | work on a block's keys, and on a part of its updates |
//! | `restore` | versions below the oldest retained one |
//! | `prove`, `undo_tree`, `proof` | proofs |

mod arena;
mod base_records;
mod branch_hashes;
mod bucket;
mod buckets;
mod buffer;
mod builder;
mod change_filter;
mod changes;
mod digest;
mod early;
mod encoding;
mod error;
mod hash_tree;
mod intact_records;
mod layout;
mod loader;
mod memory;
mod merge;
mod node;
mod paged;
mod paging;
mod pair_tree;
mod path;
mod prefetch;
mod preparation;
mod proof;
mod prove;
mod range_root;
mod read;
mod reader;
mod record;
mod replay;
mod resolve;
mod restore;
mod segment;
mod shape;
mod store;
mod stripe;
mod subtree;
mod subtree_hasher;
mod table;
mod undo_tree;
mod updates;
mod version;
mod view;
mod workers;
mod write_set;

pub use builder::StoreBuilder;
pub use early::EarlyUpdates;
pub use encoding::{
    EMPTY_WRITE_SET, divide_write_set, extract_changes, is_reversible, restrict_write_set,
};
pub use error::StoreError;
pub use intact_records::IntactRecords;
pub use layout::{DEFAULT_RECORDS_PER_BUCKET, Layout, MAX_SEGMENTS};
pub use loader::{LoggedBlock, StoreLoader, StoredSegment};
pub use memory::{MemoryUsage, ReadCounts};
pub use merge::{Merge, WrittenMerges};
pub use prefetch::PrefetchedValues;
pub use proof::{
    PartialProof, Proof, ProofError, ProofLeaf, assemble_proof, fold_roots, fold_subtree_roots,
    verify_proof,
};
pub use range_root::hash_records;
pub use record::decode_records;
pub use restore::{Restoration, RestoreLimits};
pub use segment::{
    EncodedSegment, SegmentFile, SegmentHeader, SegmentLimits, SegmentRead, SegmentReader,
    decode_segment, encode_segments, restrict_segment,
};
pub use shape::PrefixRange as SegmentRange;
pub use store::Store;
pub use updates::GroupedUpdates;
pub use write_set::WriteSet;
