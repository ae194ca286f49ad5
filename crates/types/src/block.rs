//! Block framing and hashing.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Hash,
    limits::{MAX_BLOCK_BATCHES, MAX_BLOCK_BYTES, MAX_BLOCK_TRANSACTIONS},
};

/// Size of `height`, `fee_recipient` and `batch_count`.
pub(crate) const BLOCK_PREFIX_BYTES: usize = 44;

/// How far parsing reads ahead of the current transaction.
const PREFETCH_DISTANCE_BYTES: usize = 2048;

/// The block fields that transactions can observe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockContext {
    /// Height of the block.
    pub height: u64,
    /// The address that receives the fees.
    pub fee_recipient: [u8; 32],
}

/// The reason that a whole block is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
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
        /// `bytes`, `batches` or `transactions`.
        unit: &'static str,
        /// The value found.
        actual: usize,
        /// The largest permitted value.
        limit: usize,
    },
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
fn take_length(rest: &mut &[u8]) -> Option<usize> {
    let (length, tail) = rest.split_first_chunk()?;
    *rest = tail;
    Some(u32::from_le_bytes(*length) as usize)
}

#[inline]
fn take_framed<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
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

/// Encodes `transactions` as one batch.
pub fn encode_batch(transactions: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = Vec::new();
    append_framed(&mut bytes, transactions);
    bytes
}

/// Passes each transaction of `batch` to `visit`, after checking that the batch keeps a block
/// with `previous_count` earlier transactions within the limit.
fn visit_batch<'a>(
    mut batch: &'a [u8],
    previous_count: usize,
    mut visit: impl FnMut(&'a [u8]),
) -> Result<(), BlockError> {
    let count = take_length(&mut batch).ok_or(BlockError::Truncated("transaction_count"))?;
    check_limit(
        "transactions",
        previous_count + count,
        MAX_BLOCK_TRANSACTIONS,
    )?;
    for _ in 0..count {
        // Each length depends on the previous one, so their cache misses would be serial. These
        // independent loads of three cache lines overlap them (journal/client.md).
        if let Some(ahead) = batch.get(PREFETCH_DISTANCE_BYTES..PREFETCH_DISTANCE_BYTES + 129) {
            std::hint::black_box(ahead[0] ^ ahead[64] ^ ahead[128]);
        }
        visit(take_framed(&mut batch).ok_or(BlockError::Truncated("a transaction"))?);
    }
    match batch.len() {
        0 => Ok(()),
        byte_count => Err(BlockError::TrailingBytes {
            unit: "transaction",
            byte_count,
        }),
    }
}

/// Validates the framing of an encoded batch and returns its transactions.
pub fn split_batch(batch: &Bytes) -> Result<Transactions, BlockError> {
    check_limit("bytes", batch.len(), MAX_BLOCK_BYTES)?;
    visit_batch(batch, 0, |_| ())?;
    Ok(Transactions {
        runs: vec![batch.slice(4..)],
    })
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

/// A block whose framing and limits are valid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    bytes: Bytes,
    context: BlockContext,
    batches: Vec<Range<usize>>,
    /// Offset of each transaction's length prefix.
    transaction_offsets: Vec<u32>,
}

impl Block {
    /// Validates `bytes`, which must hold exactly one block.
    pub fn parse(bytes: Bytes) -> Result<Self, BlockError> {
        check_limit("bytes", bytes.len(), MAX_BLOCK_BYTES)?;
        let (height, rest) = bytes
            .split_first_chunk()
            .ok_or(BlockError::Truncated("height"))?;
        let (fee_recipient, mut rest) = rest
            .split_first_chunk()
            .ok_or(BlockError::Truncated("fee_recipient"))?;
        let context = BlockContext {
            height: u64::from_le_bytes(*height),
            fee_recipient: *fee_recipient,
        };
        let batch_count = take_length(&mut rest).ok_or(BlockError::Truncated("batch_count"))?;
        check_limit("batches", batch_count, MAX_BLOCK_BATCHES)?;
        let (mut batches, mut transaction_offsets) = (Vec::new(), Vec::new());
        for _ in 0..batch_count {
            let batch = take_framed(&mut rest).ok_or(BlockError::Truncated("a batch"))?;
            let end = bytes.len() - rest.len();
            batches.push(end - batch.len()..end);
            let mut offset = end - batch.len() + 4;
            visit_batch(batch, transaction_offsets.len(), |transaction| {
                transaction_offsets.push(offset as u32);
                offset += 4 + transaction.len();
            })?;
        }
        match rest.len() {
            0 => Ok(Self {
                bytes,
                context,
                batches,
                transaction_offsets,
            }),
            byte_count => Err(BlockError::TrailingBytes {
                unit: "batch",
                byte_count,
            }),
        }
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
        let get_offset = |index| {
            self.transaction_offsets
                .get(index)
                .map_or(self.bytes.len(), |&offset| offset as usize)
        };
        let (start, end) = (get_offset(range.start), get_offset(range.end));
        let first_batch = self.batches.partition_point(|batch| batch.end <= start);
        let runs = self.batches[first_batch..]
            .iter()
            .take_while(|batch| batch.start < end)
            .map(|batch| start.max(batch.start + 4)..end.min(batch.end))
            .filter(|run| !run.is_empty())
            .map(|run| self.bytes.slice(run));
        Transactions {
            runs: runs.collect(),
        }
    }

    /// Computes `block_hash`.
    pub fn compute_hash(&self) -> Hash {
        let digests: Vec<_> = self
            .batches
            .iter()
            .map(|range| Hash::digest(&self.bytes[range.clone()]))
            .collect();
        compute_block_hash(&self.context, &digests)
    }
}
