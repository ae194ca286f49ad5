//! A slice's contributions, packed for each replica.

use std::collections::BTreeMap;

use kiroa_protocol::{Contribution, PackedContribution, PartitionReplicas};
use kiroa_types::{KeyList, NodeId};

/// A list of a slice's keys that a replica retains for the attempt, because it answered a request
/// with them. Of two lists for one partition, the shorter is a prefix of the longer.
#[derive(Clone)]
pub(crate) struct RetainedKeys {
    pub(crate) partition: u16,
    pub(crate) replica: u16,
    pub(crate) keys: KeyList,
}

/// Returns the message for every replica. One that retains keys gets indexes in their place.
/// `contributions` and `partitions` have one element for each partition.
pub(crate) fn pack_outputs(
    contributions: &[Contribution],
    retained_keys: &[RetainedKeys],
    partitions: &[PartitionReplicas],
) -> Vec<(NodeId, PackedContribution)> {
    let mut outputs = Vec::new();
    for (partition, contribution) in (0..).zip(contributions) {
        let mut by_key_count = BTreeMap::new();
        for replica in partitions[usize::from(partition)].iter_replicas() {
            let keys = (retained_keys.iter())
                .rfind(|it| (it.partition, it.replica) == (partition, replica))
                .map(|it| &it.keys);
            let output = by_key_count.entry(keys.map(KeyList::len));
            let output = output.or_insert_with(|| contribution.pack(keys)).clone();
            outputs.push((NodeId::State { partition, replica }, output));
        }
    }
    outputs
}
