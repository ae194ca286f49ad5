//! Streaming reader of block files.

use std::io::{self, Read};

use crate::{
    Block, BlockError,
    block::{BLOCK_PREFIX_BYTES, check_limit},
    limits::{MAX_BLOCK_BATCHES, MAX_BLOCK_BYTES},
};

/// The first bytes of a block file. Encoded blocks follow in height order.
pub const BLOCK_FILE_MAGIC: &[u8; 8] = b"KIROABK1";

/// The reason that a block file cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum BlockFileError {
    /// The underlying reader failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The file does not start with [`BLOCK_FILE_MAGIC`].
    #[error("not a block file: it does not start with KIROABK1")]
    WrongMagic,
    /// A block is truncated, misframed or above a limit.
    #[error("invalid block at byte offset {offset}: {cause}")]
    InvalidBlock {
        /// File offset of the block's first byte.
        offset: u64,
        /// The violated rule.
        cause: BlockError,
    },
    /// A block does not directly follow its predecessor.
    #[error("height gap: the block after height {previous_height} has height {height}")]
    HeightGap {
        /// Height of the preceding block.
        previous_height: u64,
        /// Height of the offending block.
        height: u64,
    },
}

/// Iterates over the blocks of a block file, one in memory at a time.
#[derive(Debug)]
pub struct BlockReader<R> {
    reader: R,
    offset: u64,
    previous_height: Option<u64>,
}

impl<R: Read> BlockReader<R> {
    /// Reads and checks the magic bytes.
    pub fn new(mut reader: R) -> Result<Self, BlockFileError> {
        let mut magic = Vec::new();
        reader.by_ref().take(8).read_to_end(&mut magic)?;
        if magic != BLOCK_FILE_MAGIC {
            return Err(BlockFileError::WrongMagic);
        }
        Ok(Self {
            reader,
            offset: 8,
            previous_height: None,
        })
    }

    /// Appends up to `length` bytes and returns whether all of them were present.
    fn append_bytes(&mut self, bytes: &mut Vec<u8>, length: usize) -> io::Result<bool> {
        bytes.reserve(length);
        Ok(self
            .reader
            .by_ref()
            .take(length as u64)
            .read_to_end(bytes)?
            == length)
    }

    fn read_block(&mut self) -> Result<Option<Block>, BlockFileError> {
        let offset = self.offset;
        let add_offset = |cause| BlockFileError::InvalidBlock { offset, cause };
        let get_last_length = |bytes: &[u8]| {
            bytes
                .last_chunk()
                .map_or(0, |length| u32::from_le_bytes(*length) as usize)
        };
        let mut bytes = Vec::new();
        if self.append_bytes(&mut bytes, BLOCK_PREFIX_BYTES)? {
            let batch_count = get_last_length(&bytes);
            check_limit("batches", batch_count, MAX_BLOCK_BATCHES).map_err(add_offset)?;
            // On a short read the loop ends and `Block::parse` names the truncated field.
            for _ in 0..batch_count {
                if !self.append_bytes(&mut bytes, 4)? {
                    break;
                }
                let length = get_last_length(&bytes);
                check_limit("bytes", bytes.len() + length, MAX_BLOCK_BYTES).map_err(add_offset)?;
                self.append_bytes(&mut bytes, length)?;
            }
        } else if bytes.is_empty() {
            return Ok(None);
        }
        self.offset += bytes.len() as u64;
        let block = Block::parse(bytes.into()).map_err(add_offset)?;
        let height = block.context().height;
        match self.previous_height.replace(height) {
            Some(previous_height) if previous_height.checked_add(1) != Some(height) => {
                Err(BlockFileError::HeightGap {
                    previous_height,
                    height,
                })
            }
            _ => Ok(Some(block)),
        }
    }
}

impl<R: Read> Iterator for BlockReader<R> {
    type Item = Result<Block, BlockFileError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_block().transpose()
    }
}
