//! The committed versions that running nodes know, and the nodes that may know more.

use futures::future::join_all;
use kiroa_api::proto::DiskEvidence;
use kiroa_client::{ApiError, Client};
use kiroa_protocol::precedes_recovery;
use kiroa_types::{NodeId, StateVersion, Topology};

use super::silent_peers::is_stopped;

/// A version that `node` knows to be committed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Witness {
    pub(crate) height: u64,
    pub(crate) node: NodeId,
    /// `None` for a height from a refusal.
    lineage_prefix: Option<u64>,
}

fn find_version(evidence: &DiskEvidence, height: u64) -> Option<StateVersion> {
    let version = evidence.versions.iter().find(|it| it.height == height)?;
    version.clone().try_into().ok()
}

impl Witness {
    fn new(node: NodeId, version: StateVersion) -> Self {
        Self {
            height: version.height,
            node,
            lineage_prefix: Some(version.get_lineage_prefix()),
        }
    }

    /// Returns the watermark of a replica that has state.
    pub(crate) fn from_evidence(node: NodeId, evidence: &DiskEvidence) -> Option<Self> {
        find_version(evidence, evidence.committed_height).map(|it| Self::new(node, it))
    }

    /// Returns whether the disk has this version, or is too far ahead of it for a comparison.
    pub(crate) fn is_held_by(&self, evidence: &DiskEvidence) -> bool {
        match find_version(evidence, self.height) {
            Some(version) => {
                (self.lineage_prefix).is_none_or(|it| it == version.get_lineage_prefix())
            }
            None => self.height < evidence.committed_height,
        }
    }
}

/// Lists the replicas of `partition` whose log precedes a recovery that a peer's log follows. That
/// peer has every block of theirs that the recovery did not give up.
pub(crate) fn list_superseded_replicas(partition: &[(NodeId, DiskEvidence)]) -> Vec<NodeId> {
    let latest_epoch = partition
        .iter()
        .map(|(_, it)| it.log_epoch)
        .max()
        .unwrap_or(0);
    let superseded =
        (partition.iter()).filter(|(_, it)| precedes_recovery(it.log_epoch, latest_epoch));
    superseded.map(|(node, _)| *node).collect()
}

pub(crate) fn describe_silence(node: &NodeId) -> String {
    format!("{node} is not known to be stopped, and may know later blocks")
}

/// Returns whether a majority of every partition has logged a recovery after `epoch`. Those `disks`
/// have every block of `epoch` that the recovery did not give up.
fn is_epoch_superseded(epoch: u64, topology: &Topology, disks: &[(NodeId, DiskEvidence)]) -> bool {
    let has_recovered = |node: &&NodeId| {
        (disks.iter()).any(|(other, it)| other == *node && precedes_recovery(epoch, it.log_epoch))
    };
    Vec::from_iter(topology.list_state_nodes())
        .chunks(topology.replica_count.into())
        .all(|nodes| nodes.iter().filter(has_recovered).count() >= topology.majority())
}

async fn ask_node(
    client: &Client,
    node: NodeId,
    disks: &[(NodeId, DiskEvidence)],
) -> Option<Witness> {
    if let NodeId::Coordinator(index) = node {
        let status = client.get_coordinator_status(index).await.ok()?;
        // A coordinator keeps the version of a node that has become unreachable since.
        return Some(match status.problem {
            Some(ApiError::StalePartition {
                committed_height, ..
            }) if committed_height > status.committed.version.height => Witness {
                height: committed_height,
                node,
                lineage_prefix: None,
            },
            _ => Witness::new(node, status.committed.version),
        });
    }
    let diagnostics = client.get_diagnostics(node, None).await.ok()?;
    let epoch = diagnostics.sum_values("announced_epoch");
    if is_epoch_superseded(epoch, &client.topology(), disks) {
        return Some(Witness::new(node, StateVersion::default()));
    }
    Some(Witness {
        height: diagnostics.sum_values("announced_height"),
        node,
        lineage_prefix: Some(diagnostics.sum_values("announced_lineage")),
    })
}

/// Asks every node. Returns the versions above height 0 that no recovery on `disks` has superseded,
/// and the coordinators and shards that neither answer nor are stopped.
pub(crate) async fn collect_witnesses(
    client: &Client,
    disks: &[(NodeId, DiskEvidence)],
) -> (Vec<Witness>, Vec<NodeId>) {
    let nodes = client.get_config().list_nodes();
    let inspect_node = async |node| {
        let witness = ask_node(client, node, disks).await;
        let is_silent = witness.is_none()
            && !matches!(node, NodeId::State { .. })
            && !is_stopped(client, node).await;
        (
            witness.filter(|it| it.height > 0),
            is_silent.then_some(node),
        )
    };
    let answers = join_all(nodes.into_iter().map(inspect_node)).await;
    (
        answers.iter().filter_map(|it| it.0).collect(),
        answers.iter().filter_map(|it| it.1).collect(),
    )
}

#[cfg(test)]
mod tests {
    use kiroa_protocol::RECOVERY_EPOCH_STEP;
    use kiroa_types::{Hash, Partitioning};

    use super::*;

    #[test]
    fn epoch_is_superseded_only_by_a_recovery_on_a_majority_of_every_partition() {
        let topology = Topology {
            coordinator_count: 1,
            shard_count: 1,
            partitioning: Partitioning::new(2).unwrap(),
            replica_count: 3,
        };
        for (step_counts, expected) in [([1, 1, 0, 0, 1, 1], true), ([1, 1, 1, 0, 0, 1], false)] {
            let evidence = step_counts.map(|step_count| DiskEvidence {
                log_epoch: 9 + step_count * RECOVERY_EPOCH_STEP,
                ..DiskEvidence::default()
            });
            let disks = Vec::from_iter(topology.list_state_nodes().zip(evidence));
            assert_eq!(is_epoch_superseded(1, &topology, &disks), expected);
            // A node of an earlier release reports no epoch.
            assert!(!is_epoch_superseded(0, &topology, &disks));
        }
    }

    #[test]
    fn disk_with_a_rival_block_does_not_hold_the_known_version() {
        let [known, rival] =
            [1, 2].map(|byte| StateVersion::default().derive_child(&Hash([byte; 32])));
        for logged in [known, rival] {
            let evidence = DiskEvidence {
                durable_height: 1,
                versions: vec![StateVersion::default().into(), logged.into()],
                ..DiskEvidence::default()
            };
            let witness = Witness::new(NodeId::Shard(0), known);
            assert_eq!(witness.is_held_by(&evidence), logged == known);
        }
    }
}
