//! Parsing of a block whose bytes are still arriving.

use std::ops::Range;

use bytes::Bytes;

use super::{
    BLOCK_PREFIX_BYTES, Block, BlockContext, BlockError, check_limit, check_no_trailing_bytes,
    take_length,
};
use crate::limits::{MAX_BLOCK_BATCHES, MAX_BLOCK_BYTES, MAX_BLOCK_TRANSACTIONS};

/// How far parsing reads ahead of the current transaction.
const PREFETCH_DISTANCE_BYTES: usize = 2048;

/// Validates a block of a known size from ever longer prefixes of its encoding.
#[derive(Debug)]
pub struct BlockParser {
    byte_count: usize,
    /// Offset of the first field that is not parsed.
    offset: usize,
    context: Option<BlockContext>,
    /// The number of batches that are not in `batches`.
    remaining_batch_count: usize,
    /// The number of unparsed transactions in the last of `batches`.
    remaining_transaction_count: usize,
    batches: Vec<Range<usize>>,
    transaction_offsets: Vec<u32>,
}

/// Returns the length field at `offset`, if `prefix` has it.
#[inline]
fn read_length(prefix: &[u8], offset: usize) -> Option<usize> {
    take_length(&mut prefix.get(offset..)?)
}

#[inline]
fn check_end(end: usize, limit: usize, field: &'static str) -> Result<(), BlockError> {
    match end <= limit {
        true => Ok(()),
        false => Err(BlockError::Truncated(field)),
    }
}

impl BlockParser {
    /// Starts to parse a block of `byte_count` bytes.
    pub fn new(byte_count: usize) -> Result<Self, BlockError> {
        check_limit("bytes", byte_count, MAX_BLOCK_BYTES)?;
        check_end(8, byte_count, "height")?;
        check_end(40, byte_count, "fee_recipient")?;
        check_end(BLOCK_PREFIX_BYTES, byte_count, "batch_count")?;
        Ok(Self {
            byte_count,
            offset: BLOCK_PREFIX_BYTES,
            context: None,
            remaining_batch_count: 0,
            remaining_transaction_count: 0,
            batches: Vec::new(),
            transaction_offsets: Vec::new(),
        })
    }

    /// Parses what `prefix` adds to the prefix of the previous call.
    pub fn parse_prefix(&mut self, prefix: &[u8]) -> Result<(), BlockError> {
        if self.context.is_none() && !self.parse_header(prefix)? {
            return Ok(());
        }
        while self.parse_transactions(prefix)? {
            if self.remaining_batch_count == 0 {
                return check_no_trailing_bytes(self.byte_count - self.offset, "batch");
            }
            if !self.parse_batch_header(prefix)? {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether `prefix` has the whole header.
    fn parse_header(&mut self, prefix: &[u8]) -> Result<bool, BlockError> {
        let split_header = || {
            let (height, rest) = prefix.split_first_chunk()?;
            let (&fee_recipient, mut rest) = rest.split_first_chunk()?;
            let context = BlockContext {
                height: u64::from_le_bytes(*height),
                fee_recipient,
            };
            Some((context, take_length(&mut rest)?))
        };
        let Some((context, batch_count)) = split_header() else {
            return Ok(false);
        };
        check_limit("batches", batch_count, MAX_BLOCK_BATCHES)?;
        (self.context, self.remaining_batch_count) = (Some(context), batch_count);
        Ok(true)
    }

    /// Returns whether `prefix` has the next batch's length and transaction count.
    fn parse_batch_header(&mut self, prefix: &[u8]) -> Result<bool, BlockError> {
        let start = self.offset + 4;
        check_end(start, self.byte_count, "a batch")?;
        let Some(length) = read_length(prefix, self.offset) else {
            return Ok(false);
        };
        check_end(start + length, self.byte_count, "a batch")?;
        check_end(4, length, "transaction_count")?;
        let Some(count) = read_length(prefix, start) else {
            return Ok(false);
        };
        let total_count = self.transaction_offsets.len() + count;
        check_limit("transactions", total_count, MAX_BLOCK_TRANSACTIONS)?;
        self.transaction_offsets.reserve(count.min(length / 4));
        self.batches.push(start..start + length);
        self.remaining_batch_count -= 1;
        (self.offset, self.remaining_transaction_count) = (start + 4, count);
        Ok(true)
    }

    /// Returns whether `prefix` has every transaction of the current batch.
    fn parse_transactions(&mut self, prefix: &[u8]) -> Result<bool, BlockError> {
        let batch_end = self.batches.last().map_or(self.offset, |batch| batch.end);
        while self.remaining_transaction_count > 0 {
            // Each length depends on the previous one, so their cache misses would be serial. These
            // independent loads of three cache lines overlap them (journal/client.md).
            let ahead = self.offset + PREFETCH_DISTANCE_BYTES;
            if let Some(ahead) = prefix.get(ahead..ahead + 129) {
                std::hint::black_box(ahead[0] ^ ahead[64] ^ ahead[128]);
            }
            let end = self.offset + 4 + read_length(prefix, self.offset).unwrap_or(0);
            check_end(end, batch_end, "a transaction")?;
            if end > prefix.len() {
                return Ok(false);
            }
            self.transaction_offsets.push(self.offset as u32);
            self.remaining_transaction_count -= 1;
            self.offset = end;
        }
        check_no_trailing_bytes(batch_end - self.offset, "transaction").map(|()| true)
    }

    /// Returns the height and fee recipient, once they are parsed.
    pub fn context(&self) -> Option<&BlockContext> {
        self.context.as_ref()
    }

    /// Returns the byte range of each batch that has started. The last may end beyond the prefix.
    pub fn batch_ranges(&self) -> &[Range<usize>] {
        &self.batches
    }

    /// Returns the byte offset of each complete transaction.
    pub fn transaction_offsets(&self) -> &[u32] {
        &self.transaction_offsets
    }

    /// Returns the size of the whole block.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Parses the rest of `bytes`, which is the whole block.
    ///
    /// # Panics
    ///
    /// If `bytes` does not have the size that [`Self::new`] was given.
    pub fn finish_block(mut self, bytes: Bytes) -> Result<Block, BlockError> {
        assert_eq!(bytes.len(), self.byte_count, "the size of the block");
        self.parse_prefix(&bytes)?;
        Ok(Block {
            bytes,
            context: self.context.expect("`new` checked that the header fits"),
            batch_digests: self.batches.iter().map(|_| Default::default()).collect(),
            batches: self.batches,
            transaction_offsets: self.transaction_offsets.into(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encode_batch;

    fn create_block() -> Block {
        let context = BlockContext {
            height: 7,
            fee_recipient: [2; 32],
        };
        let batches = [&[3, 0, 9][..], &[], &[1, 20]].map(|lengths| {
            let create_transaction = |&length: &u8| vec![length; length.into()];
            encode_batch(&lengths.iter().map(create_transaction).collect::<Vec<_>>())
        });
        Block::from_batches(context, &batches).unwrap()
    }

    fn parse_bytewise(bytes: Bytes) -> Result<Block, BlockError> {
        let mut parser = BlockParser::new(bytes.len())?;
        (0..bytes.len()).try_for_each(|length| parser.parse_prefix(&bytes[..length]))?;
        parser.finish_block(bytes)
    }

    #[test]
    fn corrupt_blocks_get_the_same_result_bytewise_and_whole() {
        let block = create_block();
        for index in 0..block.as_bytes().len() {
            for value in [0, 1, 5, 255] {
                let mut bytes = block.as_bytes().to_vec();
                bytes[index] = value;
                let bytes = Bytes::from(bytes);
                assert_eq!(parse_bytewise(bytes.clone()), Block::parse(bytes));
            }
            assert!(parse_bytewise(block.as_bytes().slice(..index)).is_err());
        }
    }
}
