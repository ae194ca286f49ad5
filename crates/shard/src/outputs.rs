//! A slice's contributions, packed for each replica.

use kiroa_protocol::{Contribution, PackedContribution, PartitionReplicas};
use kiroa_types::{KeyList, NodeId};

/// The keys that a slice read from one partition, and the replica that answered.
pub(crate) type AnsweredRead = Option<(u16, KeyList)>;

/// Returns the message for every replica. The one that answered the slice's read holds its keys, so
/// it gets indexes in their place. Each argument has one element for each partition.
pub(crate) fn pack_outputs(
    contributions: &[Contribution],
    reads: &[AnsweredRead],
    partitions: &[PartitionReplicas],
) -> Vec<(NodeId, PackedContribution)> {
    let mut outputs = Vec::new();
    for (partition, contribution) in (0..).zip(contributions) {
        let read = reads.get(usize::from(partition)).and_then(Option::as_ref);
        let mut unindexed = None;
        for replica in partitions[usize::from(partition)].iter_replicas() {
            let output = match read.filter(|(source, _)| *source == replica) {
                Some((_, keys)) => contribution.pack(Some(keys)),
                None => unindexed
                    .get_or_insert_with(|| contribution.pack(None))
                    .clone(),
            };
            outputs.push((NodeId::State { partition, replica }, output));
        }
    }
    outputs
}
