//! The directories, ports and keys of the validators.

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::Result;
use commonware_cryptography::{Signer, ed25519::PrivateKey};
use kiroa_config::{Cluster, ClusterSpec, PortReservation, build_topology};
use kiroa_ledger::Ledger;
use kiroa_reference::compute_genesis_root;
use kiroa_types::NodeId;

use crate::payments::build_genesis;

pub(crate) const VALIDATOR_COUNT: u16 = 4;

pub(crate) fn get_validator_directory(directory: &Path, index: u16) -> PathBuf {
    directory.join(format!("validator-{index}"))
}

/// Anyone can derive these keys; a real validator generates and stores its own.
pub(crate) fn derive_private_key(index: u16) -> PrivateKey {
    PrivateKey::from_seed(index.into())
}

/// A validator's consensus port precedes the first port of its cluster.
pub(crate) fn read_consensus_address(directory: &Path, index: u16) -> Result<SocketAddr> {
    let cluster = Cluster::open(get_validator_directory(directory, index))?;
    let port = cluster.get_address(NodeId::Coordinator(0))?.port;
    Ok((Ipv4Addr::LOCALHOST, port - 1).into())
}

/// Creates each validator's cluster. Their layouts differ, which does not affect the roots.
pub(crate) fn create_clusters(directory: &Path) -> Result<Vec<PortReservation>> {
    let genesis_root = compute_genesis_root(&build_genesis()?);
    let create_cluster = |index: u16| {
        let (shard_count, partition_count) = (1 + index % 2, 1 + index / 2);
        let topology = build_topology(1, shard_count, partition_count, 1)?;
        let ports = PortReservation::new(1 + topology.list_nodes().count())?;
        let spec = ClusterSpec::new(&Ledger, topology, ports.base_port + 1, genesis_root);
        kiroa_node::create_cluster(&get_validator_directory(directory, index), &spec)?;
        Ok(ports)
    };
    (0..VALIDATOR_COUNT).map(create_cluster).collect()
}
