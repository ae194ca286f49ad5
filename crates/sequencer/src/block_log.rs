//! The sequencer's durable log, which is a block file.

use std::{
    fs::{File, TryLockError},
    io::{self, Seek, Write},
    path::{self, Path},
};

use kiroa_types::{BLOCK_FILE_MAGIC, Block, BlockError, BlockFileError, BlockReader, Header};

/// The reason that a block log cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum BlockLogError {
    /// The disk failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The file is damaged, or is no block file.
    #[error(transparent)]
    Damaged(#[from] BlockFileError),
    /// Another process has the file open.
    #[error("another sequencer is using it")]
    Locked,
    /// The log lacks the cluster's last block.
    #[error("the cluster has committed height {0}, but the log has no such block")]
    MissingBlock(u64),
    /// The log is of another chain.
    #[error("its block of height {0} is not the one that the cluster committed")]
    OtherChain(u64),
}

/// Each block is synced before it is submitted and before the next one is written. So only the
/// last block can be incomplete, and no cluster has seen an incomplete one.
#[derive(Debug)]
pub(crate) struct BlockLog {
    file: File,
}

impl BlockLog {
    /// Opens or creates the log at `path`, and locks it.
    pub(crate) fn open(path: &Path) -> Result<Self, BlockLogError> {
        let mut options = File::options();
        let mut file = options.read(true).append(true).create(true).open(path)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => BlockLogError::Locked,
            TryLockError::Error(cause) => cause.into(),
        })?;
        if file.metadata()?.len() == 0 {
            file.write_all(BLOCK_FILE_MAGIC)?;
        }
        // The previous process may have ended between a write and its sync.
        file.sync_all()?;
        File::open(path::absolute(path)?.with_file_name("."))?.sync_all()?;
        Ok(Self { file })
    }

    /// Returns a reader of the blocks after `committed`, which must be in the log unless it is the
    /// cluster's `base`. It removes an incomplete last block.
    pub(crate) fn read_uncommitted(
        &self,
        committed: &Header,
        base: &Header,
    ) -> Result<impl Iterator<Item = Result<Block, BlockLogError>> + use<>, BlockLogError> {
        let height = committed.version.height;
        let mut file = self.file.try_clone()?;
        file.rewind()?;
        let mut reader = BlockReader::new(file)?;
        if committed != base {
            let block = reader.find_block(|it| it == height)?;
            if block
                .ok_or(BlockLogError::MissingBlock(height))?
                .compute_hash()
                != committed.block_hash
            {
                return Err(BlockLogError::OtherChain(height));
            }
        }
        let mut file = self.file.try_clone()?;
        let mut read_block = move || match reader.find_block(|it| it > height) {
            // The two descriptors share their position. A block that is invalid before the end of
            // the file is damage, and the blocks after it may be all that is left of the chain.
            Err(BlockFileError::InvalidBlock {
                offset,
                cause: BlockError::Truncated(_),
            }) if file.stream_position()? >= file.metadata()?.len() => {
                tracing::warn!(offset, "removing the incomplete last block of the log");
                file.set_len(offset)?;
                file.sync_all()?;
                Ok(None)
            }
            result => Ok(result?),
        };
        Ok(std::iter::from_fn(move || read_block().transpose()))
    }

    /// Returns once `block` is durable. After a failure, the log must be opened again.
    pub(crate) fn append_block(&mut self, block: &Block) -> io::Result<()> {
        self.file.write_all(block.as_bytes())?;
        self.file.sync_data()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use kiroa_types::{BlockContext, Hash, encode_batch};

    use super::*;

    fn create_block(height: u64) -> Block {
        let context = BlockContext {
            height,
            fee_recipient: [0; 32],
        };
        Block::from_batches(context, &[encode_batch(&[[7; 20]])]).unwrap()
    }

    /// Returns the blocks that a sequencer would submit after the `committed` one.
    fn recover_log(path: &Path, committed: Option<&Block>) -> Result<Vec<Block>, BlockLogError> {
        let base = Header::from_genesis_root(Hash::ZERO);
        let mut header = base;
        if let Some(block) = committed {
            header.version.height = block.context().height;
            header.block_hash = block.compute_hash();
        }
        let log = BlockLog::open(path)?;
        log.read_uncommitted(&header, &base)?.collect()
    }

    fn write_log(path: &Path, blocks: &[Block]) -> Vec<u8> {
        let mut log = BlockLog::open(path).unwrap();
        blocks.iter().for_each(|it| log.append_block(it).unwrap());
        fs::read(path).unwrap()
    }

    #[test]
    fn incomplete_last_block_is_removed_unless_it_is_committed() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (path, blocks) = (file.path(), [1, 2, 3].map(create_block));
        let bytes = write_log(path, &blocks);
        for length in bytes.len() - blocks[2].as_bytes().len()..bytes.len() {
            fs::write(path, &bytes[..length]).unwrap();
            assert!(recover_log(path, Some(&blocks[2])).is_err());
            assert_eq!(fs::read(path).unwrap().len(), length);
            assert_eq!(recover_log(path, Some(&blocks[0])).unwrap(), blocks[1..2]);
            assert_eq!(write_log(path, &blocks[2..]), bytes);
        }
    }

    #[test]
    fn damaged_foreign_or_locked_log_is_refused_and_unchanged() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (path, blocks) = (file.path(), [1, 2, 3].map(create_block));
        let mut bytes = write_log(path, &blocks);
        let rival = Block::from_batches(*blocks[1].context(), &[] as &[Vec<u8>]).unwrap();
        let result = recover_log(path, Some(&rival));
        assert!(matches!(result, Err(BlockLogError::OtherChain(2))));
        // The first block now declares more transactions than it has.
        bytes[BLOCK_FILE_MAGIC.len() + 48] += 1;
        fs::write(path, &bytes).unwrap();
        let result = recover_log(path, None);
        assert!(matches!(result, Err(BlockLogError::Damaged(_))));
        assert_eq!(fs::read(path).unwrap(), bytes);
        let _log = BlockLog::open(path).unwrap();
        assert!(matches!(BlockLog::open(path), Err(BlockLogError::Locked)));
    }
}
