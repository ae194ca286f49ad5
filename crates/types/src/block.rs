//! Block framing and hashing.

mod cutter;
mod parser;

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
pub use cutter::RunCutter;
pub use parser::BlockParser;
use serde::{Deserialize, Serialize};

use crate::{
    Hash,
    limits::{MAX_BLOCK_BYTES, MAX_BLOCK_TRANSACTIONS},
};

/// Size of `height`, `fee_recipient` and `batch_count`.
pub const BLOCK_PREFIX_BYTES: usize = 44;

/// The block fields that transactions can observe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockContext {
    /// Height of the block.
    pub height: u64,
    /// The address that receives the fees.
    pub fee_recipient: [u8; 32],
}

/// The reason that a whole block is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// The data ends inside the named field.
    #[error("block is truncated inside {0}")]
    Truncated(&'static str),
    /// Bytes follow the last batch, or the last transaction of a batch.
    #[error("{byte_count} unexpected bytes follow the last {unit}")]
    TrailingBytes {
        /// `batch` or `transaction`.
        unit: &'static str,
        /// Number of extra bytes.
        byte_count: usize,
    },
    /// A count or size is above its limit.
    #[error("block has at least {actual} {unit}, above the limit of {limit}")]
    TooLarge {
        /// `bytes`, `batches`, `transactions` or `accesses`.
        unit: &'static str,
        /// The value found.
        actual: usize,
        /// The largest permitted value.
        limit: usize,
    },
    /// A batch that was parsed as runs has another number of transactions than it declares.
    #[error("a batch has transaction_count {declared}, but {actual} transactions")]
    CountMismatch {
        /// The batch's `transaction_count` field.
        declared: usize,
        /// The number of transactions in its bytes.
        actual: usize,
    },
    /// The runs leave a gap in a batch, or overlap.
    #[error("the runs do not cover each batch exactly once and in order")]
    RunsNotContiguous,
    /// The bytes are not a run descriptor.
    #[error("a run descriptor is malformed")]
    MalformedDescriptor,
}

pub(crate) fn check_limit(
    unit: &'static str,
    actual: usize,
    limit: usize,
) -> Result<(), BlockError> {
    if actual > limit {
        Err(BlockError::TooLarge {
            unit,
            actual,
            limit,
        })
    } else {
        Ok(())
    }
}

#[inline]
pub(crate) fn take_length(rest: &mut &[u8]) -> Option<usize> {
    let (length, tail) = rest.split_first_chunk()?;
    *rest = tail;
    Some(u32::from_le_bytes(*length) as usize)
}

#[inline]
pub(crate) fn take_framed<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_length(rest)?;
    rest.split_off(..length)
}

fn append_framed(bytes: &mut Vec<u8>, items: &[impl AsRef<[u8]>]) {
    bytes.reserve(
        4 + items
            .iter()
            .map(|item| 4 + item.as_ref().len())
            .sum::<usize>(),
    );
    bytes.extend_from_slice(&(items.len() as u32).to_le_bytes());
    for item in items {
        bytes.extend_from_slice(&(item.as_ref().len() as u32).to_le_bytes());
        bytes.extend_from_slice(item.as_ref());
    }
}

/// Appends `transactions` to `bytes` as one batch.
pub fn append_batch(bytes: &mut Vec<u8>, transactions: &[impl AsRef<[u8]>]) {
    append_framed(bytes, transactions);
}

/// Encodes `transactions` as one batch.
pub fn encode_batch(transactions: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_framed(&mut bytes, transactions);
    bytes
}

/// Validates the framing of an encoded batch and returns its transactions.
pub fn split_batch(batch: &Bytes) -> Result<Transactions, BlockError> {
    check_limit("bytes", batch.len(), MAX_BLOCK_BYTES)?;
    let mut rest = &batch[..];
    let count = take_length(&mut rest).ok_or(BlockError::Truncated("transaction_count"))?;
    check_limit("transactions", count, MAX_BLOCK_TRANSACTIONS)?;
    for _ in 0..count {
        take_framed(&mut rest).ok_or(BlockError::Truncated("a transaction"))?;
    }
    check_no_trailing_bytes(rest.len(), "transaction")?;
    Ok(Transactions {
        runs: vec![batch.slice(4..)],
    })
}

fn check_no_trailing_bytes(byte_count: usize, unit: &'static str) -> Result<(), BlockError> {
    match byte_count {
        0 => Ok(()),
        _ => Err(BlockError::TrailingBytes { unit, byte_count }),
    }
}

/// Returns the byte range, within each batch, of the transactions with indexes in `range`. No
/// transaction of `transaction_offsets` extends beyond `end_offset`.
fn list_runs(
    batches: &[Range<usize>],
    transaction_offsets: &[u32],
    end_offset: usize,
    range: Range<usize>,
) -> impl Iterator<Item = Range<usize>> {
    let get_offset =
        |index| (transaction_offsets.get(index)).map_or(end_offset, |&offset| offset as usize);
    let (start, end) = (get_offset(range.start), get_offset(range.end));
    batches[batches.partition_point(|batch| batch.end <= start)..]
        .iter()
        .take_while(move |batch| batch.start < end)
        .map(move |batch| start.max(batch.start + 4)..end.min(batch.end))
        .filter(|run| !run.is_empty())
}

/// Computes `block_hash` from the digests of the block's batches.
pub fn compute_block_hash(context: &BlockContext, batch_digests: &[Hash]) -> Hash {
    let batch_count = (batch_digests.len() as u32).to_le_bytes();
    let digests = zerocopy::IntoBytes::as_bytes(batch_digests);
    Hash::digest_parts(&[
        &context.height.to_le_bytes(),
        &context.fee_recipient,
        &batch_count,
        digests,
    ])
}

/// Consecutive transactions that share a block's buffer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transactions {
    /// Length-prefixed transactions; one run for each batch.
    runs: Vec<Bytes>,
}

impl Transactions {
    /// Iterates over the transactions. A misframed run from a peer ends early, so a receiver
    /// compares the count with the expected one.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.runs.iter().flat_map(|run| {
            let mut rest = &run[..];
            std::iter::from_fn(move || take_framed(&mut rest))
        })
    }

    /// Like [`Self::iter`], but each item shares ownership of the buffer.
    pub fn iter_shared(&self) -> impl Iterator<Item = Bytes> {
        self.runs.iter().flat_map(|run| {
            let mut rest = &run[..];
            std::iter::from_fn(move || take_framed(&mut rest).map(|bytes| run.slice_ref(bytes)))
        })
    }

    /// Returns the encoded size.
    pub fn count_bytes(&self) -> usize {
        self.runs.iter().map(Bytes::len).sum()
    }
}

/// A block whose framing and limits are valid. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct Block {
    bytes: Bytes,
    context: BlockContext,
    batches: Vec<Range<usize>>,
    /// Offset of each transaction's length prefix.
    transaction_offsets: Arc<Vec<u32>>,
    /// One for each batch. Clones share them.
    batch_digests: Arc<[OnceLock<Hash>]>,
}

/// The other fields are derived from the bytes.
impl PartialEq for Block {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Block {}

impl Block {
    /// Validates `bytes`, which must hold exactly one block.
    pub fn parse(bytes: Bytes) -> Result<Self, BlockError> {
        BlockParser::new(bytes.len())?.finish_block(bytes)
    }

    /// Builds a block from batches that [`encode_batch`] produced.
    pub fn from_batches(
        context: BlockContext,
        batches: &[impl AsRef<[u8]>],
    ) -> Result<Self, BlockError> {
        let mut bytes = [&context.height.to_le_bytes()[..], &context.fee_recipient].concat();
        append_framed(&mut bytes, batches);
        Self::parse(bytes.into())
    }

    /// Returns the encoded block.
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the height and fee recipient.
    pub fn context(&self) -> &BlockContext {
        &self.context
    }

    /// Returns the number of transactions.
    pub fn transaction_count(&self) -> usize {
        self.transaction_offsets.len()
    }

    /// Iterates over the encoded batches.
    pub fn iter_batches(&self) -> impl ExactSizeIterator<Item = Bytes> {
        self.batches
            .iter()
            .map(|range| self.bytes.slice(range.clone()))
    }

    /// Iterates over the transactions in block order.
    pub fn iter_transactions(&self) -> impl Iterator<Item = &[u8]> {
        self.transaction_offsets
            .iter()
            .filter_map(|&offset| take_framed(&mut &self.bytes[offset as usize..]))
    }

    /// Returns the byte offset of each transaction, for splitting the block by size.
    pub fn transaction_offsets(&self) -> &[u32] {
        &self.transaction_offsets
    }

    /// Returns the transactions with indexes in `range`, without copying them.
    pub fn slice_transactions(&self, range: Range<usize>) -> Transactions {
        let (offsets, end_offset) = (&self.transaction_offsets, self.bytes.len());
        let runs = list_runs(&self.batches, offsets, end_offset, range);
        Transactions {
            runs: runs.map(|run| self.bytes.slice(run)).collect(),
        }
    }

    /// Computes `block_hash`.
    pub fn compute_hash(&self) -> Hash {
        let digests = Vec::from_iter((0..self.batches.len()).map(|it| self.get_batch_digest(it)));
        compute_block_hash(&self.context, &digests)
    }

    /// Returns whether [`Self::get_batch_digest`] has hashed batch `index`, which must exist.
    pub fn has_batch_digest(&self, index: usize) -> bool {
        self.batch_digests[index].get().is_some()
    }

    /// Returns the digest of batch `index`, which must exist. Only the first call hashes the batch.
    pub fn get_batch_digest(&self, index: usize) -> Hash {
        let hash_batch = || Hash::digest(&self.bytes[self.batches[index].clone()]);
        *self.batch_digests[index].get_or_init(hash_batch)
    }
}
