//! Streaming reader of block files.

use std::io::{self, Read, Seek, SeekFrom};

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

    /// Returns the number of bytes that were read or skipped.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// Returns the height of the last block that was read or skipped.
    pub fn last_height(&self) -> Option<u64> {
        self.previous_height
    }

    fn locate_error(&self, cause: BlockError) -> BlockFileError {
        let offset = self.offset;
        BlockFileError::InvalidBlock { offset, cause }
    }

    /// Reads the next block's fields before its batches; fewer bytes at the end of the file.
    fn read_prefix(&mut self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.append_bytes(&mut bytes, BLOCK_PREFIX_BYTES)?;
        Ok(bytes)
    }

    /// Appends each batch's length to the complete prefix in `bytes`, and lets `pass_batch` consume
    /// the batch. Returns the size of the block; `None` if the file ends inside it.
    fn visit_batches(
        &mut self,
        bytes: &mut Vec<u8>,
        pass_batch: impl Fn(&mut Self, &mut Vec<u8>, usize) -> io::Result<bool>,
    ) -> Result<Option<usize>, BlockFileError> {
        let get_last_length = |bytes: &[u8]| {
            bytes
                .last_chunk()
                .map_or(0, |length| u32::from_le_bytes(*length) as usize)
        };
        let (batch_count, mut byte_count) = (get_last_length(bytes), bytes.len());
        check_limit("batches", batch_count, MAX_BLOCK_BATCHES)
            .map_err(|it| self.locate_error(it))?;
        for _ in 0..batch_count {
            if !self.append_bytes(bytes, 4)? {
                return Ok(None);
            }
            let length = get_last_length(bytes);
            byte_count += 4 + length;
            check_limit("bytes", byte_count, MAX_BLOCK_BYTES)
                .map_err(|it| self.locate_error(it))?;
            if !pass_batch(self, bytes, length)? {
                return Ok(None);
            }
        }
        Ok(Some(byte_count))
    }

    fn record_block(&mut self, height: u64, byte_count: usize) -> Result<(), BlockFileError> {
        self.offset += byte_count as u64;
        match self.previous_height.replace(height) {
            Some(previous_height) if previous_height.checked_add(1) != Some(height) => {
                Err(BlockFileError::HeightGap {
                    previous_height,
                    height,
                })
            }
            _ => Ok(()),
        }
    }

    /// Reads the rest of the block whose prefix is `bytes`.
    fn finish_block(&mut self, mut bytes: Vec<u8>) -> Result<Option<Block>, BlockFileError> {
        match bytes.len() {
            0 => return Ok(None),
            // After a short read, `Block::parse` names the truncated field.
            BLOCK_PREFIX_BYTES => drop(self.visit_batches(&mut bytes, Self::append_bytes)?),
            _ => {}
        }
        let block = Block::parse(bytes.into()).map_err(|it| self.locate_error(it))?;
        self.record_block(block.context().height, block.as_bytes().len())?;
        Ok(Some(block))
    }

    fn read_block(&mut self) -> Result<Option<Block>, BlockFileError> {
        let prefix = self.read_prefix()?;
        self.finish_block(prefix)
    }
}

impl<R: Read + Seek> BlockReader<R> {
    /// Continues with the block at the file's `offset`, which may have any height.
    pub fn seek_to_block(&mut self, offset: u64) -> io::Result<()> {
        self.offset = self.reader.seek(SeekFrom::Start(offset))?;
        self.previous_height = None;
        Ok(())
    }

    /// Returns the next block whose height `is_selected`. It seeks over the transactions of the
    /// others, and checks only their heights and sizes.
    pub fn find_block(
        &mut self,
        is_selected: impl Fn(u64) -> bool,
    ) -> Result<Option<Block>, BlockFileError> {
        // A seek succeeds beyond the end of a file, so the last byte of a batch is read.
        let skip_batch = |this: &mut Self, bytes: &mut Vec<u8>, length: usize| {
            this.reader.seek_relative(length.saturating_sub(1) as i64)?;
            this.append_bytes(bytes, length.min(1))
        };
        loop {
            let mut prefix = self.read_prefix()?;
            let height = match prefix.first_chunk().copied().map(u64::from_le_bytes) {
                Some(height) if prefix.len() == BLOCK_PREFIX_BYTES && !is_selected(height) => {
                    height
                }
                _ => return self.finish_block(prefix),
            };
            let byte_count = (self.visit_batches(&mut prefix, skip_batch)?)
                .ok_or_else(|| self.locate_error(BlockError::Truncated("a batch")))?;
            self.record_block(height, byte_count)?;
        }
    }
}

impl<R: Read> Iterator for BlockReader<R> {
    type Item = Result<Block, BlockFileError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_block().transpose()
    }
}
