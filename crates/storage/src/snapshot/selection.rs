//! The election's Select rule, for an export from a cluster that cannot elect a coordinator.

use kiroa_trie::fold_roots;
use kiroa_types::{Hash, Header, StateVersion, SubtreeRoot};
use serde::{Deserialize, Serialize};

use super::SnapshotError;

/// The end of a replica's durable log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogTail {
    /// The epoch with which the log was last aligned.
    pub log_epoch: u64,
    /// The header at the replica's watermark.
    pub committed: Header,
    /// The consecutive durable blocks above the watermark.
    pub blocks: Vec<TailBlock>,
}

/// One partition's part of the header of a durable block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailBlock {
    /// The version that the block produces.
    pub version: StateVersion,
    /// Hash of the block.
    pub block_hash: Hash,
    /// The partition's root after the block.
    pub subtree_root: SubtreeRoot,
    /// Digest of the partition's receipts. Only partition 0 stores receipts.
    pub receipts_root: Hash,
}

impl LogTail {
    /// Returns the height of the last durable block.
    pub fn get_durable_height(&self) -> u64 {
        let last = self.blocks.last();
        last.map_or(self.committed.version.height, |block| block.version.height)
    }

    fn find_block(&self, version: StateVersion) -> Option<&TailBlock> {
        self.blocks.iter().find(|block| block.version == version)
    }

    fn holds_version(&self, version: StateVersion) -> bool {
        self.committed.version == version || self.find_block(version).is_some()
    }
}

/// Returns the header of the last block that the best logs of all partitions share, and the index
/// of each partition's best log. `partitions` lists the tails of each partition's replicas.
///
/// An acknowledged block is durable before any replica logs its header, so the header may exist
/// nowhere. It is then computed from the partitions' roots, as a coordinator does (P3).
pub fn select_header(partitions: &[Vec<LogTail>]) -> Result<(Header, Vec<usize>), SnapshotError> {
    let headers = partitions.iter().flatten().map(|tail| tail.committed);
    let committed = headers.max_by_key(|header| header.version.height);
    let committed = committed.ok_or_else(|| SnapshotError::Partition {
        partition: 0,
        reason: "no replica reported its log".to_owned(),
    })?;
    let mut indices = Vec::new();
    let mut best_logs = Vec::new();
    for (tails, partition) in partitions.iter().zip(0..) {
        let best = (tails.iter().enumerate())
            .filter(|(_, tail)| tail.holds_version(committed.version))
            .max_by_key(|(_, tail)| (tail.log_epoch, tail.get_durable_height()));
        let (index, tail) = best.ok_or_else(|| {
            let heights: Vec<_> = tails.iter().map(LogTail::get_durable_height).collect();
            let reason = format!(
                "its trusted replicas end at heights {heights:?} and lack committed version {}",
                committed.version
            );
            SnapshotError::Partition { partition, reason }
        })?;
        indices.push(index);
        best_logs.push(tail);
    }
    // A version's lineage covers its ancestors, so the last shared version ends a shared prefix.
    let compute_header = |block: &TailBlock| {
        let find_root = |tail: &&LogTail| Some(tail.find_block(block.version)?.subtree_root);
        let roots: Vec<_> = best_logs.iter().map(find_root).collect::<Option<_>>()?;
        Some(Header {
            version: block.version,
            block_hash: block.block_hash,
            state_root: fold_roots(&roots).ok()?,
            receipts_root: block.receipts_root,
        })
    };
    let header = (best_logs[0].blocks.iter().rev())
        .take_while(|block| block.version.height > committed.version.height)
        .find_map(compute_header);
    Ok((header.unwrap_or(committed), indices))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a log with one block for each byte of `chain`, of which `committed_count` have headers.
    fn create_tail(log_epoch: u64, chain: &str, committed_count: usize) -> LogTail {
        let mut committed = Header::from_genesis_root(Hash::ZERO);
        let (mut version, mut blocks) = (committed.version, Vec::new());
        for (index, byte) in chain.bytes().enumerate() {
            let block_hash = Hash::digest(&[byte]);
            version = version.derive_child(&block_hash);
            if index < committed_count {
                committed.version = version;
            } else {
                blocks.push(TailBlock {
                    version,
                    block_hash,
                    subtree_root: SubtreeRoot::Empty,
                    receipts_root: Hash::ZERO,
                });
            }
        }
        LogTail {
            log_epoch,
            committed,
            blocks,
        }
    }

    #[track_caller]
    fn assert_selection(partitions: &[Vec<LogTail>], chain: &str, expected_indices: [usize; 2]) {
        let (header, indices) = select_header(partitions).unwrap();
        let expected_version = create_tail(0, chain, chain.len()).committed.version;
        assert_eq!(header.version, expected_version);
        assert_eq!(indices, expected_indices);
    }

    #[test]
    fn prefix_ends_before_a_missing_or_rival_block() {
        for (other_chain, expected) in [("abcd", "abcd"), ("abc", "abc"), ("abxd", "ab")] {
            let tails = [create_tail(1, "abcd", 1), create_tail(1, other_chain, 2)];
            assert_selection(&tails.map(|tail| vec![tail]), expected, [0, 0]);
        }
    }

    #[test]
    fn best_log_has_the_highest_epoch_and_then_the_highest_height() {
        let tails = [(1, "axyz"), (2, "abc"), (2, "ab")];
        let tails = tails.map(|(epoch, chain)| create_tail(epoch, chain, 1));
        let partitions = [tails.to_vec(), vec![create_tail(2, "abcd", 0)]];
        assert_selection(&partitions, "abc", [1, 0]);
    }

    #[test]
    fn partition_without_a_committed_block_is_refused() {
        let tails = [create_tail(1, "abc", 3), create_tail(1, "ab", 1)];
        let error = select_header(&tails.map(|tail| vec![tail])).unwrap_err();
        let message = error.to_string();
        assert!(message.contains("partition 1") && message.contains("heights [2]"));
    }
}
