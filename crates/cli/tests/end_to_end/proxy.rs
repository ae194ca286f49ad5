//! A TCP proxy between a client and some nodes.

use std::path::PathBuf;

use kiroa_types::NodeId;
use tokio::net::{TcpListener, TcpStream};

use crate::{
    fixture::Fixture,
    uploads::{create_cut_off_bundle, create_listener},
};

/// Returns a client bundle that reaches `nodes` through proxies in the current runtime.
/// `forward_bytes` serves each pair of an inbound and an outbound connection.
pub(crate) fn create_proxied_bundle<F: Future<Output: Send> + Send + 'static>(
    fixture: &Fixture,
    nodes: &[NodeId],
    forward_bytes: impl Fn(TcpStream, TcpStream) -> F + Clone + Send + 'static,
) -> PathBuf {
    let listeners = Vec::from_iter(nodes.iter().copied().map(create_listener));
    let bundle = create_cut_off_bundle(fixture, &listeners);
    for (node, listener) in listeners {
        let address = fixture.cluster.config.nodes[&node].to_string();
        listener.set_nonblocking(true).unwrap();
        let listener = TcpListener::from_std(listener).unwrap();
        let forward_bytes = forward_bytes.clone();
        tokio::spawn(async move {
            while let Ok((inbound, _)) = listener.accept().await {
                if let Ok(outbound) = TcpStream::connect(&address).await {
                    tokio::spawn(forward_bytes(inbound, outbound));
                }
            }
        });
    }
    bundle
}
