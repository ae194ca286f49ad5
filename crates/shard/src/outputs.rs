//! A slice's contributions, packed for each replica.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use kiroa_protocol::{Contribution, KeyIndexes, PackedContribution, PartitionReplicas};
use kiroa_types::{KeyList, NodeId};

/// A list of a slice's keys that a replica retains for the attempt, because it answered a request
/// with them. Of two lists for one partition, the shorter is a prefix of the longer.
#[derive(Clone)]
pub(crate) struct RetainedKeys {
    partition: u16,
    replica: u16,
    keys: KeyList,
    /// The early output builds them, so that the one after the reply does not have to.
    indexes: Arc<OnceLock<KeyIndexes>>,
}

/// Adds to `retained_keys` that `replica` of `partition` retains `keys`.
pub(crate) fn push_retained_keys(
    retained_keys: &mut Vec<RetainedKeys>,
    (partition, replica): (u16, u16),
    keys: &KeyList,
) {
    let is_same = |it: &&RetainedKeys| it.partition == partition && it.keys.len() == keys.len();
    let indexes = retained_keys.iter().find(is_same).map(|it| &it.indexes);
    retained_keys.push(RetainedKeys {
        partition,
        replica,
        keys: keys.clone(),
        indexes: indexes.cloned().unwrap_or_default(),
    });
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
            let retained = (retained_keys.iter())
                .rfind(|it| (it.partition, it.replica) == (partition, replica));
            let pack_output = || {
                let indexes =
                    retained.map(|it| it.indexes.get_or_init(|| KeyIndexes::new(&it.keys)));
                contribution.pack_with_indexes(indexes)
            };
            let output = by_key_count.entry(retained.map(|it| it.keys.len()));
            let output = output.or_insert_with(pack_output).clone();
            outputs.push((NodeId::State { partition, replica }, output));
        }
    }
    outputs
}
