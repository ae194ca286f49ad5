//! A key-value store as a second [`Runtime`](kiroa_types::Runtime), on the unchanged cluster code.

mod cluster;
mod store;
mod workload;

pub use cluster::LocalCluster;
pub use store::{
    KeyValueStore, STATUS_MALFORMED, STATUS_UNVERIFIED, STATUS_WRONG_NONCE, build_genesis,
    derive_key,
};
pub use workload::{build_block, generate_transactions};
