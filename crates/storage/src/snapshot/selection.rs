//! The election's Select rule, for an export from a cluster that cannot elect a coordinator.

use kiroa_trie::fold_roots;
use kiroa_types::{BuildId, Hash, Header, StateVersion, SubtreeRoot};
use serde::{Deserialize, Serialize};

use super::{PieceSource, SnapshotError};
use crate::{CommittedHeader, TransferPiece, TransferRequest};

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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailBlock {
    /// The version that the block produces.
    pub version: StateVersion,
    /// Hash of the block.
    pub block_hash: Hash,
    /// The partition's root after the block.
    pub subtree_root: SubtreeRoot,
    /// Digest of the partition's receipts. Only partition 0 stores receipts.
    pub receipts_root: Hash,
    /// The builds that the log names as producers of this outcome.
    pub builds: Vec<BuildId>,
}

impl TailBlock {
    fn has_same_outcome(&self, other: &Self) -> bool {
        (self.subtree_root, self.receipts_root) == (other.subtree_root, other.receipts_root)
    }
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

    /// Returns the highest height up to which the log agrees with the chain of `committed`, whose
    /// earlier headers `fetch_header` returns.
    fn find_committed_height(
        &self,
        committed: &Header,
        fetch_header: &HeaderSource<'_>,
    ) -> Result<u64, SnapshotError> {
        for TailBlock { version, .. } in self.blocks.iter().rev() {
            if *version == committed.version
                || (version.height < committed.version.height
                    && fetch_header(version.height)?.version == *version)
            {
                return Ok(version.height);
            }
        }
        Ok(self.committed.version.height)
    }
}

type HeaderSource<'a> = dyn Fn(u64) -> Result<Header, SnapshotError> + 'a;

/// The result of [`select_header`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Selection {
    /// The header of the last block that the best logs of all partitions share.
    pub header: Header,
    /// The highest watermark. If it is above `header`, a partition has lost committed blocks.
    pub committed_height: u64,
    /// Whether the block after `header` may have committed, but equally recent logs of a partition
    /// have different outcomes for it.
    pub is_next_block_disputed: bool,
    /// For each partition, the index of its best log.
    pub best_indices: Vec<usize>,
}

/// Fetches the logged header at `first_height` from `partition`.
pub(super) fn fetch_header(
    source: &dyn PieceSource,
    partition: u16,
    first_height: u64,
) -> Result<CommittedHeader, SnapshotError> {
    let find_header = |piece: &TransferPiece| match piece {
        TransferPiece::Headers { headers, .. } => headers.first().copied(),
        _ => None,
    };
    let request = TransferRequest::Headers { first_height };
    let piece = source.fetch_piece(partition, request, &|piece| find_header(piece).is_some());
    let header = piece.and_then(|piece| find_header(&piece).ok_or("the header is missing".into()));
    header.map_err(|reason| SnapshotError::Partition { partition, reason })
}

/// Returns whether one build produced the outcomes of `version` in all `best_logs`. A commit needs
/// that, and the outcomes of several builds can form a state that no build computes (P1).
fn has_common_build(
    version: StateVersion,
    best_logs: &[&LogTail],
    partitions: &[Vec<LogTail>],
) -> bool {
    let list_builds = |(best, tails): (&&LogTail, &Vec<LogTail>)| {
        let expected = best.find_block(version);
        let blocks = tails.iter().filter_map(|tail| tail.find_block(version));
        let blocks = blocks.filter(|block| expected.is_some_and(|it| it.has_same_outcome(block)));
        Vec::from_iter(blocks.flat_map(|block| block.builds.iter().copied()))
    };
    let build_lists = Vec::from_iter(best_logs.iter().zip(partitions).map(list_builds));
    (build_lists[0].iter()).any(|build| build_lists.iter().all(|list| list.contains(build)))
}

/// Returns whether all `best_logs` have `version`, and another log of the same epoch has another
/// outcome for it. Nothing then shows which of them counted in a commit.
fn is_disputed(version: StateVersion, best_logs: &[&LogTail], partitions: &[Vec<LogTail>]) -> bool {
    let has_dispute = |(best, tails): (&&LogTail, &Vec<LogTail>)| {
        let expected = best.find_block(version)?;
        let peers = tails.iter().filter(|tail| tail.log_epoch >= best.log_epoch);
        let mut blocks = peers.filter_map(|tail| tail.find_block(version));
        Some(blocks.any(|block| !block.has_same_outcome(expected)))
    };
    let disputes: Option<Vec<_>> = best_logs.iter().zip(partitions).map(has_dispute).collect();
    disputes.is_some_and(|disputes| disputes.contains(&true))
}

/// Selects the longest prefix that the best logs of all partitions share. `partitions` lists the
/// tails of each partition's replicas.
///
/// An acknowledged block is durable before any replica logs its header, so the header may exist
/// nowhere. It is then computed from the partitions' roots, as a coordinator does (P3).
pub fn select_header(
    source: &dyn PieceSource,
    partitions: &[Vec<LogTail>],
) -> Result<Selection, SnapshotError> {
    let report_missing_log = |partition| SnapshotError::Partition {
        partition,
        reason: "no replica reported its log".to_owned(),
    };
    let headers = (partitions.iter().zip(0..))
        .flat_map(|(tails, partition)| tails.iter().map(move |tail| (tail.committed, partition)));
    let highest = headers.max_by_key(|(header, _)| header.version.height);
    let (committed, header_partition) = highest.ok_or_else(|| report_missing_log(0))?;
    let fetch_committed = |height| Ok(fetch_header(source, header_partition, height)?.header);
    let committed_height = committed.version.height;
    let (mut best_indices, mut best_logs, mut shared_height) =
        (Vec::new(), Vec::new(), committed_height);
    for (tails, partition) in partitions.iter().zip(0..) {
        let mut best = None;
        for (index, tail) in tails.iter().enumerate() {
            let height = tail.find_committed_height(&committed, &fetch_committed)?;
            best = best.max(Some((
                height,
                tail.log_epoch,
                tail.get_durable_height(),
                index,
            )));
        }
        let (height, _, _, index) = best.ok_or_else(|| report_missing_log(partition))?;
        shared_height = shared_height.min(height);
        best_indices.push(index);
        best_logs.push(&tails[index]);
    }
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
    let (mut header, mut is_next_block_disputed) = (committed, false);
    if shared_height < committed_height {
        header = fetch_committed(shared_height)?;
    } else {
        let blocks = best_logs[0].blocks.iter();
        for block in blocks.filter(|block| block.version.height > committed_height) {
            is_next_block_disputed = is_disputed(block.version, &best_logs, partitions);
            let is_usable =
                !is_next_block_disputed && has_common_build(block.version, &best_logs, partitions);
            match compute_header(block).filter(|_| is_usable) {
                Some(next_header) => header = next_header,
                None => break,
            }
        }
    }
    Ok(Selection {
        header,
        committed_height,
        is_next_block_disputed,
        best_indices,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves the headers of the chain `abcd`.
    struct CommittedChain;

    impl PieceSource for CommittedChain {
        fn fetch_piece(
            &self,
            _: u16,
            request: TransferRequest,
            _: &dyn Fn(&TransferPiece) -> bool,
        ) -> Result<TransferPiece, String> {
            let TransferRequest::Headers { first_height } = request else {
                return Err(format!("unexpected {request:?}"));
            };
            let header = create_tail(0, "abcd", first_height as usize).committed;
            let subtree_root = SubtreeRoot::Empty;
            Ok(TransferPiece::Headers {
                first_height,
                committed_height: 4,
                headers: vec![CommittedHeader {
                    header,
                    subtree_root,
                }],
            })
        }
    }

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
                    builds: vec![BuildId(1)],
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
        let selection = select_header(&CommittedChain, partitions).unwrap();
        let expected_version = create_tail(0, chain, chain.len()).committed.version;
        assert_eq!(selection.header.version, expected_version);
        assert_eq!(selection.best_indices, expected_indices);
    }

    #[test]
    fn prefix_ends_before_a_missing_or_rival_block() {
        for (other_chain, expected) in [("abcd", "abcd"), ("abc", "abc"), ("abxd", "ab")] {
            let tails = [create_tail(1, "abcd", 1), create_tail(1, other_chain, 2)];
            assert_selection(&tails.map(|tail| vec![tail]), expected, [0, 0]);
        }
    }

    /// Returns the log `abc` in which build 2 has given block `b` another outcome.
    fn create_rebuilt_tail(log_epoch: u64) -> LogTail {
        let mut tail = create_tail(log_epoch, "abc", 0);
        tail.blocks[1].builds = vec![BuildId(2)];
        tail.blocks[1].subtree_root = SubtreeRoot::Internal(Hash::digest(b"other"));
        tail
    }

    #[test]
    fn prefix_ends_before_a_block_without_a_common_build_p1() {
        let original = create_tail(1, "abc", 0);
        let mut partitions = [vec![original.clone()], vec![create_rebuilt_tail(1)]];
        assert_selection(&partitions, "a", [0, 0]);
        // An older log shows that build 2 gave partition 0 the same outcome.
        partitions[0].push(LogTail {
            log_epoch: 0,
            ..original
        });
        partitions[0][1].blocks[1].builds.push(BuildId(2));
        assert_selection(&partitions, "abc", [0, 0]);
    }

    #[test]
    fn different_outcomes_are_a_dispute_only_in_logs_of_the_best_epoch_p1() {
        for (log_epoch, expected) in [(1, (3, false)), (2, (1, true))] {
            let tails = vec![create_rebuilt_tail(log_epoch), create_tail(2, "abc", 0)];
            let selection = select_header(&CommittedChain, &[tails]).unwrap();
            let height = selection.header.version.height;
            assert_eq!((height, selection.is_next_block_disputed), expected);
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
    fn stale_partition_ends_the_prefix_at_its_last_committed_block() {
        for (stale_chain, expected) in [("a", "a"), ("abc", "abc"), ("abxyz", "ab")] {
            let tails = [create_tail(2, "abcd", 4), create_tail(1, stale_chain, 1)];
            assert_selection(&tails.map(|tail| vec![tail]), expected, [0, 0]);
        }
    }
}
