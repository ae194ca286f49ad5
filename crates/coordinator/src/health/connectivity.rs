//! The choice among shards that lack paths to each other.

use std::collections::BTreeMap;

use kiroa_types::NodeId;

/// Takes ascending shards, each with the peers to which it has no path. Returns those that remain
/// after the shard with the most missing paths is removed, repeatedly.
pub(super) fn select_connected<'a>(
    reports: impl Iterator<Item = (u16, &'a [NodeId])> + Clone,
) -> Vec<u16> {
    let mut shards: Vec<_> = reports.clone().map(|(shard, _)| shard).collect();
    loop {
        let mut counts = BTreeMap::<u16, usize>::new();
        for (sender, peers) in reports.clone() {
            for peer in peers {
                if let NodeId::Shard(receiver) = *peer
                    && sender != receiver
                    && [sender, receiver]
                        .iter()
                        .all(|it| shards.binary_search(it).is_ok())
                {
                    // A dead shard reports nothing, so the receiver loses a tie.
                    *counts.entry(sender).or_default() += 2;
                    *counts.entry(receiver).or_default() += 3;
                }
            }
        }
        match counts.into_iter().max_by_key(|&(_, count)| count) {
            Some((worst, _)) => shards.retain(|&shard| shard != worst),
            None => return shards,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selected_shards_have_paths_to_each_other() {
        let reports = [vec![1, 2], vec![], vec![], vec![4], vec![]]
            .map(|peers| Vec::from_iter(peers.into_iter().map(NodeId::Shard)));
        let reports = (0..).zip(reports.iter().map(Vec::as_slice));
        assert_eq!(select_connected(reports), [1, 2, 3]);
    }
}
