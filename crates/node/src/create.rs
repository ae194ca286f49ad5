//! Creation of a cluster.

use std::{io, path::Path, sync::Arc};

use kiroa_config::{Cluster, ClusterConfig, ClusterSpec, ConfigError, Tuning};
use kiroa_storage::{FileDisk, Identity};
use kiroa_types::NodeId;

use crate::settings::Settings;

/// Writes `cluster.toml`, credentials and bundles to `directory`, and permits each state node one
/// load of the base state. It never overwrites a cluster.
pub fn create_cluster(directory: &Path, spec: &ClusterSpec) -> Result<Cluster, ConfigError> {
    check_tuning(&spec.tuning)?;
    kiroa_config::write_cluster(directory, spec, &|cluster, node| {
        let NodeId::State { partition, replica } = node else {
            return Ok(());
        };
        let identity = get_storage_identity(&cluster.config, partition, replica);
        FileDisk::open(cluster.get_data_directory(node))
            .and_then(|disk| kiroa_storage::write_bootstrap_marker(Arc::new(disk), &identity))
            .map_err(io::Error::other)
    })
}

/// Fails if `tuning` has an unknown name or an invalid value.
pub fn check_tuning(tuning: &Tuning) -> Result<(), ConfigError> {
    Settings::parse(tuning).map(drop)
}

/// Returns the identity that the data directory of a state node must have.
pub fn get_storage_identity(config: &ClusterConfig, partition: u16, replica: u16) -> Identity {
    Identity {
        cluster_id: config.cluster_id,
        partition,
        replica,
        partition_count: config
            .count_partitions(replica / kiroa_types::limits::REPLICAS_PER_LAYOUT),
        base: config.base,
    }
}
