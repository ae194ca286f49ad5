//! Block timestamps, and proofs that a block has executed a transaction.

use kiroa_types::{Block, Hash, HashInput, hash_many, hash_pairs};

use crate::{Status, Transaction, transaction::take_array};

const TIMESTAMP_KIND: u8 = 0xff;
const COMMITMENT_DOMAIN: &[u8] = b"kiroa/commitment/v1";
const PROOF_VERSION: u8 = 1;

/// Encodes the transaction that gives a block of rules 2 its Unix time, if it is the block's first.
pub fn encode_timestamp(timestamp_ms: u64) -> [u8; 9] {
    let mut bytes = [TIMESTAMP_KIND; 9];
    bytes[1..].copy_from_slice(&timestamp_ms.to_le_bytes());
    bytes
}

/// Returns the Unix time in milliseconds if `transaction` is a timestamp.
pub fn decode_timestamp(transaction: &[u8]) -> Option<u64> {
    let bytes = transaction.strip_prefix(&[TIMESTAMP_KIND])?;
    bytes.try_into().ok().map(u64::from_le_bytes)
}

/// The fields that a commitment covers, other than the root of the receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockSummary {
    /// The block's header hash.
    pub header_hash: Hash,
    /// The block's height.
    pub height: u64,
    /// The block's Unix time in milliseconds; 0 if it has none.
    pub timestamp_ms: u64,
    /// The number of the block's transactions, including its timestamp.
    pub transaction_count: u32,
}

impl BlockSummary {
    fn encode(&self) -> Vec<u8> {
        let (height, timestamp) = (self.height.to_le_bytes(), self.timestamp_ms.to_le_bytes());
        let count = self.transaction_count.to_le_bytes();
        [&self.header_hash.0[..], &height, &timestamp, &count].concat()
    }

    fn compute_commitment(&self, root: &Hash) -> Hash {
        Hash::digest_parts(&[COMMITMENT_DOMAIN, &self.encode(), &root.0])
    }
}

/// The Merkle tree over the id and status of each transaction of one block.
#[derive(Clone, Debug)]
pub struct ReceiptTree {
    summary: BlockSummary,
    /// The id is zero unless the transaction has used its nonce.
    receipts: Vec<(Hash, u8)>,
    /// From the leaves to the root.
    levels: Vec<Vec<Hash>>,
}

impl ReceiptTree {
    /// Builds the tree of `block`, whose result has `statuses` and `header_hash`.
    ///
    /// # Panics
    /// If the number of `statuses` is not that of the transactions.
    pub fn new(block: &Block, statuses: &[u8], header_hash: Hash) -> Self {
        assert_eq!(
            statuses.len(),
            block.transaction_count(),
            "each transaction has one status"
        );
        // A forged copy or a failed duplicate says nothing about its id, so it must have no proof.
        let describe_receipt = |(bytes, &status)| {
            let transaction = Transaction::parse(bytes).filter(|_| Status::is_nonce_used(status));
            (transaction.map_or(Hash::ZERO, |it| it.compute_id()), status)
        };
        let receipts = Vec::from_iter(
            block
                .iter_transactions()
                .zip(statuses)
                .map(describe_receipt),
        );
        let encode_leaf = |(id, status): &(Hash, u8)| HashInput::from_parts(&[&id.0, &[*status]]);
        let mut level = vec![Hash::ZERO; receipts.len()];
        hash_many(
            &Vec::from_iter(receipts.iter().map(encode_leaf)),
            &mut level,
        );
        let mut levels = Vec::new();
        while level.len() > 1 {
            let (pairs, unpaired) = level.as_chunks();
            let mut parents = vec![Hash::ZERO; pairs.len()];
            hash_pairs(pairs, &mut parents);
            parents.extend(unpaired);
            levels.push(std::mem::replace(&mut level, parents));
        }
        levels.push(level);
        // Rules 1 give a timestamp the status `malformed`.
        let first = block
            .iter_transactions()
            .next()
            .filter(|_| statuses[0] == 0);
        let summary = BlockSummary {
            header_hash,
            height: block.context().height,
            timestamp_ms: first.and_then(decode_timestamp).unwrap_or(0),
            transaction_count: receipts.len() as u32,
        };
        Self {
            summary,
            receipts,
            levels,
        }
    }

    /// Returns the block's other committed fields.
    pub fn summary(&self) -> &BlockSummary {
        &self.summary
    }

    /// Returns the hash for consensus to sign. It covers the header hash and every receipt.
    pub fn compute_commitment(&self) -> Hash {
        let root = self.levels.last().and_then(|level| level.first());
        self.summary.compute_commitment(root.unwrap_or(&Hash::ZERO))
    }

    /// Returns the proof of transaction `index`, or `None` unless that has used its nonce.
    pub fn create_proof(&self, index: u32) -> Option<ReceiptProof> {
        let &(id, status) = self
            .receipts
            .get(index as usize)
            .filter(|(id, _)| *id != Hash::ZERO)?;
        let levels = self.levels.iter().enumerate();
        let siblings = levels.filter_map(|(depth, level)| level.get((index as usize >> depth) ^ 1));
        Some(ReceiptProof {
            receipt: ProvenReceipt {
                block: self.summary,
                index,
                id,
                status,
            },
            siblings: siblings.copied().collect(),
        })
    }
}

/// What a [`ReceiptProof`] shows: the transaction `id` has used its nonce in `block`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProvenReceipt {
    /// The block.
    pub block: BlockSummary,
    /// The transaction's index in the block.
    pub index: u32,
    /// The hash of the transaction's body.
    pub id: Hash,
    /// Only 0 means that the operation took effect.
    pub status: u8,
}

/// The reason that a proof is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The bytes are not the encoding of a proof.
    #[error("the bytes are not a receipt proof of version {PROOF_VERSION}")]
    Malformed,
    /// The proof is damaged, or of another block.
    #[error(
        "the proof, which names height {height}, does not lead to the trusted commitment {trusted}"
    )]
    OtherCommitment {
        /// The height that the proof claims.
        height: u64,
        /// The expected commitment.
        trusted: Hash,
    },
}

/// The path from one receipt to its block's commitment. It encodes in at most 698 bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReceiptProof {
    receipt: ProvenReceipt,
    siblings: Vec<Hash>,
}

impl ProvenReceipt {
    /// Iterates, from the leaf upwards, over whether each sibling is the left node of its pair.
    fn iter_sides(&self) -> impl Iterator<Item = bool> + use<> {
        let (index, last_index) = (self.index, self.block.transaction_count - 1);
        let depths =
            (0..u32::BITS).filter(move |depth| (index >> depth) ^ 1 <= last_index >> depth);
        depths.map(move |depth| (index >> depth) % 2 == 1)
    }
}

impl ReceiptProof {
    /// Returns the encoding.
    pub fn encode(&self) -> Vec<u8> {
        let ProvenReceipt {
            block,
            index,
            id,
            status,
        } = self.receipt;
        let mut bytes = [
            &[PROOF_VERSION][..],
            &block.encode(),
            &index.to_le_bytes(),
            &id.0,
            &[status],
        ]
        .concat();
        bytes.extend(self.siblings.iter().flat_map(|sibling| sibling.0));
        bytes
    }

    /// Checks the layout of `bytes`, but no hash.
    pub fn parse(bytes: &[u8]) -> Result<Self, ProofError> {
        Self::decode(bytes).ok_or(ProofError::Malformed)
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let rest = &mut bytes.strip_prefix(&[PROOF_VERSION])?;
        let block = BlockSummary {
            header_hash: Hash(*take_array(rest)?),
            height: u64::from_le_bytes(*take_array(rest)?),
            timestamp_ms: u64::from_le_bytes(*take_array(rest)?),
            transaction_count: u32::from_le_bytes(*take_array(rest)?),
        };
        let receipt = ProvenReceipt {
            block,
            index: u32::from_le_bytes(*take_array(rest)?),
            id: Hash(*take_array(rest)?),
            status: *rest.split_off_first()?,
        };
        let is_valid = receipt.index < block.transaction_count
            && receipt.id != Hash::ZERO
            && rest.len() == 32 * receipt.iter_sides().count();
        let siblings = rest.as_chunks().0.iter().copied().map(Hash);
        is_valid.then(|| Self {
            receipt,
            siblings: siblings.collect(),
        })
    }

    /// Returns the receipt if the proof leads to `trusted`, the commitment that consensus has signed.
    pub fn verify(&self, trusted: &Hash) -> Result<ProvenReceipt, ProofError> {
        let receipt = self.receipt;
        let mut node = Hash::digest_parts(&[&receipt.id.0, &[receipt.status]]);
        for (sibling, is_left) in self.siblings.iter().zip(receipt.iter_sides()) {
            let [left, right] = if is_left {
                [*sibling, node]
            } else {
                [node, *sibling]
            };
            node = Hash::digest_parts(&[&left.0, &right.0]);
        }
        match receipt.block.compute_commitment(&node) == *trusted {
            true => Ok(receipt),
            false => Err(ProofError::OtherCommitment {
                height: receipt.block.height,
                trusted: *trusted,
            }),
        }
    }
}
