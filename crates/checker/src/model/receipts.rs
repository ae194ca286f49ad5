//! A block's commitment and its receipt proofs.

use super::Status;
use crate::trie::{Hash, hash_parts};

pub(crate) struct ReceiptTree {
    summary: Vec<u8>,
    /// The id is zero unless the transaction used its nonce.
    pub(crate) receipts: Vec<(Hash, Status)>,
    /// From the leaves to the root.
    levels: Vec<Vec<Hash>>,
}

impl ReceiptTree {
    pub(super) fn new(
        header_hash: &Hash,
        height: u64,
        timestamp_ms: u64,
        receipts: Vec<(Hash, Status)>,
    ) -> Self {
        let count = (receipts.len() as u32).to_le_bytes();
        let leaves = receipts
            .iter()
            .map(|(id, status)| hash_parts(&[id, &[*status as u8]]));
        let hash_pair = |pair: &[Hash]| match pair {
            [node] => *node,
            _ => hash_parts(&[pair.as_flattened()]),
        };
        let levels = std::iter::successors(Some(Vec::from_iter(leaves)), |level| {
            (level.len() > 1).then(|| level.chunks(2).map(hash_pair).collect())
        });
        Self {
            summary: [
                &header_hash[..],
                &height.to_le_bytes(),
                &timestamp_ms.to_le_bytes(),
                &count,
            ]
            .concat(),
            levels: levels.collect(),
            receipts,
        }
    }

    pub(super) fn compute_commitment(&self) -> Hash {
        let root = self.levels.last().and_then(|level| level.first());
        hash_parts(&[
            b"kiroa/commitment/v1",
            &self.summary,
            root.unwrap_or(&[0; 32]),
        ])
    }

    pub(crate) fn build_proof(&self, index: usize) -> Vec<u8> {
        let (id, status) = self.receipts[index];
        let mut proof = [
            &[1],
            &self.summary[..],
            &(index as u32).to_le_bytes(),
            &id,
            &[status as u8],
        ]
        .concat();
        for (depth, level) in self.levels.iter().enumerate() {
            proof.extend(level.get((index >> depth) ^ 1).into_iter().flatten());
        }
        proof
    }
}
