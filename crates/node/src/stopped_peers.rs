//! Distinguishes a stopped peer, which remembers nothing, from a silent one, which may know a later
//! block or hold a shutdown token.

use std::{io::ErrorKind, sync::Arc, time::Duration};

use futures::future::join_all;
use kiroa_config::NodeAddress;
use kiroa_coordinator::Coordinator;
use kiroa_protocol::{
    VotingStatus,
    api::{Request, Response},
};
use kiroa_state_service::{Replica, ReplicaRequest, ReplicaResponse};
use kiroa_transport::Transport;
use kiroa_types::NodeId;
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::driver::Driver;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A replica logs the peers that delay its trust once in this many polls.
const POLLS_PER_WARNING: u32 = 50;

/// Returns whether the host refuses connections to the port of `address`.
pub async fn is_node_stopped(address: &NodeAddress) -> bool {
    let connection = TcpStream::connect((address.host.as_str(), address.port));
    matches!(
        timeout(CONNECT_TIMEOUT, connection).await,
        Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused
    )
}

async fn select_stopped_peers(transport: &Transport, peers: &[NodeId]) -> Vec<NodeId> {
    let probe_peer = async |&peer: &NodeId| {
        let address = transport.get_peer_address(peer)?;
        is_node_stopped(&address).await.then_some(peer)
    };
    Vec::from_iter(
        join_all(peers.iter().map(probe_peer))
            .await
            .into_iter()
            .flatten(),
    )
}

/// Tells the coordinator which of the nodes that it waits for are stopped.
pub(crate) async fn report_stopped_nodes(driver: Arc<Driver<Coordinator>>) {
    while let Ok(Ok(Response::Status(status))) = driver.send_request(Request::GetStatus, None).await
    {
        let nodes = select_stopped_peers(&driver.resources.transport, &status.awaited_nodes).await;
        if !nodes.is_empty() {
            drop(driver.send_request(Request::ReportStopped { nodes }, None));
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Trusts the disk of a replica of `partition` once the peers that it waits for are stopped.
pub(crate) async fn trust_beside_stopped_peers(driver: Arc<Driver<Replica>>, partition: u16) {
    let mut poll_count = 0;
    while let Ok(Ok(ReplicaResponse::Evidence(evidence))) =
        (driver.send_request(ReplicaRequest::GetEvidence, None)).await
        && evidence.voting_status != VotingStatus::Voting
    {
        if evidence.voting_status != VotingStatus::Loading {
            if !evidence.has_initial_disk || evidence.is_incomplete_copy {
                return tracing::warn!(
                    "ignoring --trust-disk: the disk is empty, or a peer's copy that has not caught up"
                );
            }
            let indexes = evidence
                .token_holders
                .iter()
                .chain(&evidence.uninformed_peers);
            let peers =
                Vec::from_iter(indexes.map(|&replica| NodeId::State { partition, replica }));
            poll_count += 1;
            if select_stopped_peers(&driver.resources.transport, &peers).await == peers {
                let incarnation = evidence.incarnation;
                drop(driver.send_request(ReplicaRequest::TrustDisk { incarnation }, None));
            } else if poll_count % POLLS_PER_WARNING == 0 {
                tracing::warn!(
                    peers = Vec::from_iter(peers.iter().map(NodeId::to_string)).join(", "),
                    "--trust-disk waits for silent peers that could vote with an old copy or process of this replica; stop them or run `kiroa recover`"
                );
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}
