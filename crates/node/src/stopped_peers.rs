//! Distinguishes a stopped peer, which remembers nothing, from a silent one, which may know a later
//! block.

use std::{io::ErrorKind, sync::Arc, time::Duration};

use futures::future::join_all;
use kiroa_config::NodeAddress;
use kiroa_coordinator::Coordinator;
use kiroa_protocol::api::{Request, Response};
use kiroa_transport::Transport;
use kiroa_types::NodeId;
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::driver::Driver;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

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
