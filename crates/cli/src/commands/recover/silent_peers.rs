//! The peers that must be stopped, not merely unreachable, before a disk is trusted.

use std::{io::ErrorKind, time::Duration};

use kiroa_client::Client;
use kiroa_types::NodeId;
use tokio::{net::TcpStream, time::timeout};

use super::Replica;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns whether the host of `node` refuses connections to its port.
async fn is_stopped(client: &Client, node: NodeId) -> bool {
    let address = client.get_config().nodes[&node].clone();
    let connection = TcpStream::connect((address.host.as_str(), address.port));
    matches!(
        timeout(CONNECT_TIMEOUT, connection).await,
        Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused
    )
}

/// Lists the peers in `partition` with which another disk or process of `trusted` could vote.
fn list_hazards(trusted: &Replica, partition: &[Replica]) -> Vec<(NodeId, String)> {
    let (node, evidence) = trusted;
    let own_index = partition.iter().position(|(other, _)| other == node);
    let get_generation = |(_, evidence): &Replica| {
        own_index.map_or(0, |it| {
            evidence.min_generations.get(it).copied().unwrap_or(0)
        })
    };
    let describe_hazard = |(index, peer): (u32, &Replica)| {
        let hazard = if evidence.token_holders.contains(&index) {
            format!("may hold a token with which an old copy of {node} could vote")
        } else if get_generation(peer) < get_generation(trusted) {
            format!("may accept a process of {node} from before its move or revocation")
        } else {
            return None;
        };
        Some((peer.0, hazard))
    };
    (0..).zip(partition).filter_map(describe_hazard).collect()
}

/// Describes each peer in `partition` that may be running and makes the vote of `trusted` unsafe.
pub(super) async fn list_objections(
    client: &Client,
    trusted: &Replica,
    partition: &[Replica],
) -> Vec<String> {
    let mut objections = Vec::new();
    for (peer, hazard) in list_hazards(trusted, partition) {
        if !is_stopped(client, peer).await {
            objections.push(format!("{peer} is not known to be stopped, and {hazard}"));
        }
    }
    objections
}
