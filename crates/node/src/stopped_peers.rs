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
    net::{TcpStream, lookup_host},
    time::{sleep, timeout},
};

use crate::driver::Driver;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns whether the host refuses connections to the port of `address`.
pub async fn is_node_stopped(address: &NodeAddress) -> bool {
    let probe_address = async |address| {
        let error = TcpStream::connect(address).await.err()?;
        Some(match error.raw_os_error() {
            // A kernel without IPv6 has no route either.
            Some(libc::EAFNOSUPPORT) => ErrorKind::NetworkUnreachable,
            _ => error.kind(),
        })
    };
    let probe_host = async {
        let addresses = lookup_host((address.host.as_str(), address.port)).await;
        join_all(addresses.into_iter().flatten().map(probe_address)).await
    };
    (timeout(CONNECT_TIMEOUT, probe_host).await).is_ok_and(|errors| is_refused(&errors))
}

/// Returns whether the `errors` of connections to each address of a host show that no node listens.
/// A node listens on every address of its name, so one to which there is no route does not count.
fn is_refused(errors: &[Option<ErrorKind>]) -> bool {
    use ErrorKind::{AddrNotAvailable, ConnectionRefused, NetworkUnreachable};
    errors.contains(&Some(ConnectionRefused))
        && (errors.iter()).all(|it| {
            matches!(
                it,
                Some(ConnectionRefused | NetworkUnreachable | AddrNotAvailable)
            )
        })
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

#[cfg(test)]
mod tests {
    use ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable};

    use super::*;

    #[test]
    fn order_of_the_addresses_does_not_decide_whether_a_node_is_stopped() {
        for (other_error, is_expected) in [
            (Some(ConnectionRefused), true),
            (Some(NetworkUnreachable), true),
            (Some(HostUnreachable), false),
            (None, false),
        ] {
            let errors = [Some(ConnectionRefused), other_error];
            assert_eq!(is_refused(&errors), is_expected, "{errors:?}");
            assert_eq!(is_refused(&[errors[1], errors[0]]), is_expected);
        }
        assert!(!is_refused(&[Some(NetworkUnreachable)]) && !is_refused(&[]));
    }
}
