//! Refuses a client that knows a later move of a sole replica than this node does.
//!
//! The node would accept a process of that replica whose directory the move has abandoned (P3).

use kiroa_api::{decode_move_counts, encode_status};
use kiroa_transport::Transport;
use tonic::{Status, metadata::MetadataMap};

/// Fails with a retryable status if `metadata` has a higher `move_count` than `transport` has loaded.
pub(super) fn check_move_counts(
    transport: &Transport,
    metadata: &MetadataMap,
) -> Result<(), Status> {
    for (node, expected) in decode_move_counts(metadata).map_err(encode_status)? {
        let actual = transport.get_credentials().get_node_record(node).move_count;
        if actual < expected {
            return Err(Status::unavailable(format!(
                "its cluster.toml has move_count {actual} for {node}, but the client's has \
                 {expected}; publish that move"
            )));
        }
    }
    Ok(())
}
