//! The sequential reference executor.
//!
//! It shares only the [`kiroa_types::Runtime`] with the cluster. Transactions execute one after
//! another, verdicts come from [`kiroa_types::Runtime::verify_for_reference`], and roots come from
//! this crate's own trie code and scalar BLAKE3.
//!
//! [`Reference`] holds the whole state and yields a root for each block. [`StreamingReference`]
//! holds only the keys that the blocks access, for states that exceed memory. [`PagedReference`]
//! yields a root for each block, with the state in a file.

mod bins;
mod execution;
mod in_memory;
mod paged;
mod root;
mod streaming;
mod tree;

pub use execution::{DeclaredBlock, HeightError, RefusedBlock};
pub use in_memory::{BlockResult, Reference};
pub use paged::{PagedError, PagedReference};
pub use root::{hash_children, hash_subtree};
pub use streaming::{
    AccessedKeys, DEFAULT_PASS_RECORD_COUNT, StateChanges, StateRoots, StreamingError,
    StreamingReference, compute_genesis_root, compute_genesis_root_in_passes, compute_state_roots,
};
