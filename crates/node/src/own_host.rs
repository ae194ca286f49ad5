//! Whether a node is started on the host that `cluster.toml` gives it.

use std::{
    collections::BTreeMap,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use kiroa_config::{Cluster, is_local_host};
use kiroa_types::NodeId;

use crate::NodeError;

/// A host whose lookup takes longer is treated like one behind NAT.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns whether each of `hosts` is this machine, except those whose lookup fails or times out.
fn classify_hosts(hosts: Vec<String>) -> Result<BTreeMap<String, bool>, NodeError> {
    let (sender, results) = mpsc::channel();
    let resolve_hosts = move || {
        let mut results =
            (hosts.into_iter()).filter_map(|host| Some((host.clone(), is_local_host(&host).ok()?)));
        results.try_for_each(|result| sender.send(result))
    };
    (thread::Builder::new().spawn(resolve_hosts)).map_err(NodeError::Resource)?;
    let deadline = Instant::now() + LOOKUP_TIMEOUT;
    let receive_result = || results.recv_timeout(deadline - Instant::now()).ok();
    Ok(std::iter::from_fn(receive_result).collect())
}

/// Returns whether the host of `node` is an address of this machine. Fails if this machine is
/// instead another host of which the directory has keys or a bundle.
pub(crate) fn check_own_host(cluster: &Cluster, node: NodeId) -> Result<bool, NodeError> {
    let address = cluster.get_address(node)?;
    // The node binds exactly that address.
    if address.get_loopback_ip().is_some() {
        return Ok(true);
    }
    let expected = address.host.clone();
    let is_local = classify_hosts(vec![expected.clone()])?.remove(&expected);
    if is_local == Some(false) {
        let mut others = [cluster.list_keyed_hosts(), cluster.list_bundle_hosts()].concat();
        others.sort();
        others.dedup();
        if let Some((actual, _)) = classify_hosts(others)?.into_iter().find(|it| it.1) {
            return Err(NodeError::WrongHost { expected, actual });
        }
    }
    Ok(is_local == Some(true))
}
