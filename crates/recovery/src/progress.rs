//! What the replicas' evidence says about the installations in progress.

use kiroa_state_service::{Installation, ReplicaEvidence};
use kiroa_types::NodeId;

/// A replica that has not finished its installation, while every voter that has finished has a damaged segment.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{receiver} cannot copy its partition: {source_node} cannot read {file_name}, and no other source is \
     intact. Make that file readable or start another replica with these blocks, and run this command \
     again; otherwise restore a backup (see docs/operations.md)"
)]
pub struct BlockedCopy {
    receiver: NodeId,
    source_node: NodeId,
    file_name: String,
}

/// Returns whether the replica with `evidence` has finished `installation`.
pub fn is_installed(installation: &Installation, evidence: &ReplicaEvidence) -> bool {
    evidence.history_id == installation.history_id
        && evidence.record.as_ref() == Some(&installation.record)
}

/// Returns one of `installations` that cannot finish unless a damaged segment is repaired.
pub fn find_blocked_copy<'a>(
    installations: &[(NodeId, Installation)],
    get_evidence: impl Fn(NodeId) -> Option<&'a ReplicaEvidence>,
) -> Option<BlockedCopy> {
    installations
        .iter()
        .find_map(|&(receiver, ref installation)| {
            let NodeId::State { partition, .. } = receiver else {
                return None;
            };
            if is_installed(installation, get_evidence(receiver)?) {
                return None;
            }
            let is_holder = |replica: &&u16| {
                let evidence = get_evidence(NodeId::State {
                    partition,
                    replica: **replica,
                });
                installation.sources.contains(replica)
                    || evidence.is_some_and(|evidence| is_installed(installation, evidence))
            };
            let holders = installation.record.set.voters.iter().filter(is_holder);
            let describe_source = |&replica: &u16| {
                let source_node = NodeId::State { partition, replica };
                let file_name = get_evidence(source_node)?.unreadable_segment.clone()?;
                (source_node != receiver).then_some(BlockedCopy {
                    receiver,
                    source_node,
                    file_name,
                })
            };
            let causes: Option<Vec<_>> = holders.map(describe_source).collect();
            causes?.pop()
        })
}
