//! The heights that each replica can export.

use std::collections::BTreeMap;

/// For each replica that answered, by partition and replica index.
#[derive(Default)]
pub(super) struct ReplicaHeights(pub(super) BTreeMap<(u16, u16), HeightRange>);

#[derive(Clone, Copy, Debug)]
pub(super) struct HeightRange {
    /// The height below the oldest retained block.
    pub(super) lowest_height: u64,
    /// The height of the last logged header.
    pub(super) committed_height: u64,
}

impl ReplicaHeights {
    fn iter_replicas(&self, partition: u16) -> impl DoubleEndedIterator<Item = (u16, HeightRange)> {
        let replicas = self.0.range((partition, 0)..=(partition, u16::MAX));
        replicas.map(|(&(_, replica), &range)| (replica, range))
    }

    /// Returns the height of the highest logged header.
    pub(super) fn find_highest_height(&self) -> Option<u64> {
        self.0.values().map(|range| range.committed_height).max()
    }

    /// Returns the height of the highest header that a replica of each of `partitions` has logged.
    pub(super) fn find_common_height(&self, partitions: &[u16]) -> Option<u64> {
        let find_in_partition = |&partition: &u16| {
            let replicas = self.iter_replicas(partition);
            replicas.map(|(_, range)| range.committed_height).max()
        };
        partitions.iter().map(find_in_partition).min()?
    }

    /// Returns the most current replica of `partition`, among those that have `height` if any does.
    pub(super) fn select_replica(&self, partition: u16, height: Option<u64>) -> Option<u16> {
        let rank_replica = |(_, range): &(u16, HeightRange)| {
            let heights = range.lowest_height..=range.committed_height;
            (
                height.map(|it| heights.contains(&it)),
                range.committed_height,
            )
        };
        let best = self.iter_replicas(partition).rev().max_by_key(rank_replica);
        best.map(|(replica, _)| replica)
    }

    /// Returns the lowest height from `min_height` on that all `partitions` retain.
    pub(super) fn find_lowest_height(&self, partitions: &[u16], min_height: u64) -> u64 {
        // The old blocks of a replica that lags below `min_height` are of no use.
        let find_in_partition = |&partition: &u16| {
            (self.iter_replicas(partition))
                .filter(|(_, range)| range.committed_height >= min_height)
                .map(|(_, range)| range.lowest_height)
                .min()
        };
        match partitions.iter().filter_map(find_in_partition).max() {
            Some(height) if height > min_height => self.find_lowest_height(partitions, height),
            _ => min_height,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_height_is_retained_by_every_exported_partition() {
        let ranges = [
            ((0, 0), 0, 10),
            ((0, 1), 361, 500),
            ((1, 0), 343, 500),
            ((1, 1), 350, 499),
        ];
        let heights = ReplicaHeights(BTreeMap::from(ranges.map(
            |(node, lowest_height, committed_height)| {
                (
                    node,
                    HeightRange {
                        lowest_height,
                        committed_height,
                    },
                )
            },
        )));
        assert_eq!(heights.find_lowest_height(&[0, 1], 1), 361);
        assert_eq!(heights.find_lowest_height(&[1], 1), 343);
        assert_eq!(heights.find_lowest_height(&[0], 5), 5);
        assert_eq!(heights.find_lowest_height(&[0], 11), 361);
        let replicas = [Some(5), Some(400), None].map(|it| heights.select_replica(0, it));
        assert_eq!(replicas, [0, 1, 1].map(Some));
    }
}
