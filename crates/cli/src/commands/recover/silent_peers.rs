//! The peers that must be stopped, not merely unreachable, before a disk is trusted.

use kiroa_client::Client;
use kiroa_node::is_node_stopped;
use kiroa_types::NodeId;

use super::Replica;

/// Returns whether `node` is removed, or its host refuses connections to its port.
pub(super) async fn is_stopped(client: &Client, node: NodeId) -> bool {
    match client.get_config().nodes.get(&node) {
        Some(address) => is_node_stopped(address).await,
        None => true,
    }
}

/// Describes each peer in `partition` that may be running and makes the vote of `node` unsafe.
pub(super) async fn list_objections(
    client: &Client,
    (node, evidence): &Replica,
    partition: &[Replica],
) -> Vec<String> {
    let (config, mut objections) = (client.get_config(), Vec::new());
    for (index, &(peer, _)) in (0..).zip(partition) {
        let hazard = if evidence.token_holders.contains(&index) {
            format!("may hold a token with which an old copy of {node} could vote")
        } else if evidence.uninformed_peers.contains(&index) {
            format!("may accept a process of {node} from before its move or revocation")
        } else {
            continue;
        };
        // If only one side has a move of `peer`, the port may be that of its other process.
        let minimum = config
            .get_credential_record(&peer.to_string())
            .min_generation;
        let is_same_process = evidence.min_generations.get(index as usize) == Some(&minimum);
        if !(is_same_process && is_stopped(client, peer).await) {
            objections.push(format!("{peer} is not known to be stopped, and {hazard}"));
        }
    }
    objections
}
