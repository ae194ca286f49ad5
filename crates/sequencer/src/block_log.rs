//! The sequencer's durable log: a block file, and a checksum file beside it.

mod checksums;
mod committed;
mod contents;
mod reader;
mod recovery;
#[cfg(test)]
mod tests;

use std::{
    fs::{self, File, TryLockError},
    io::{self, Read, Seek, Write},
    ops::RangeInclusive,
    os::unix::fs::MetadataExt,
    path::{self, Path, PathBuf},
    sync::Arc,
};

use kiroa_client::BlockResult;
use kiroa_storage::DiskFile;
use kiroa_types::{BLOCK_FILE_MAGIC, Block, BlockFileError, Hash, Rules};

pub(crate) use self::recovery::ClusterState;
use self::{
    checksums::{BlockEntry, ChecksumFile, ResultEntry},
    contents::needs_rules_2,
    reader::{LogReader, open_reader},
};

const CHECKSUM_EXTENSION: &str = "checksums";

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
    /// Another process has changed a file of the open log.
    #[error(
        "{0} was deleted, moved or overwritten while the sequencer was running; a deleted file is saved beside it as .deleted-LENGTH"
    )]
    Replaced(PathBuf),
    /// The file does not exist, although the cluster is above its genesis.
    #[error(
        "it does not exist, but the cluster is at height {0}; copy the chain's block file there. For a cluster that is still at its snapshot, an empty file begins a new log, from which no gateway can build an index"
    )]
    MissingFile(u64),
    /// The log lacks the cluster's last block.
    #[error("the cluster has committed height {0}, but the log has no such block")]
    MissingBlock(u64),
    /// The log lacks a block that its checksum file has.
    #[error(
        "its block of height {0} is missing or damaged, but its .checksums file shows that the block was synced; use a complete copy"
    )]
    LostBlock(u64),
    /// A block differs from the one that was written.
    #[error("its block of height {0} differs from its .checksums file; use an undamaged copy")]
    ChecksumMismatch(u64),
    /// The bytes after a block are neither the next block nor an interrupted append.
    #[error(
        "its block of height {height}, at byte offset {offset}, is damaged ({cause}); use an undamaged copy. Truncating it to {offset} bytes would give up that block and all later ones"
    )]
    InvalidTail {
        /// The height that the block should have.
        height: u64,
        /// The file offset of the block.
        offset: u64,
        /// The violated rule.
        cause: String,
    },
    /// A block without a checksum has a transaction that no mempool admits.
    #[error(
        "its block of height {height}, at byte offset {offset}, has no checksum, and a transaction that is malformed or has an invalid signature; use an undamaged copy. If no sequencer wrote the file, commit it with `kiroa submit` first"
    )]
    InvalidSignature {
        /// The block's height.
        height: u64,
        /// The file offset of the block.
        offset: u64,
    },
    /// The log is of another chain.
    #[error("its block of height {0} is not the one that the cluster committed")]
    OtherChain(u64),
    /// The log is of another chain or genesis, or has a damaged block.
    #[error(
        "its blocks of heights {first_height} to {last_height} do not give the cluster's lineage: one is damaged, or the file or the genesis is of another chain"
    )]
    OtherLineage {
        /// The first compared height.
        first_height: u64,
        /// The cluster's height.
        last_height: u64,
    },
    /// Nothing shows that the log is of the chain of a cluster that was created from a snapshot.
    #[error(
        "its block of height {0} would be committed, but nothing shows that the file is of this restored cluster's chain; copy its .checksums file beside it, or the chain's genesis.json into the cluster directory"
    )]
    UnprovenChain(u64),
    /// The cluster would execute a block under other rules than the chain did.
    #[error(
        "its block of height {height} is of rules {version}, but the cluster's schedule is {rules}; create the cluster with the chain's --rules"
    )]
    OtherRules {
        /// The block's height.
        height: u64,
        /// The rules version of the block.
        version: u32,
        /// The cluster's schedule.
        rules: Rules,
    },
    /// The cluster's result of a block differs from the chain's.
    #[error(
        "its .checksums file has the header hash {recorded} for height {height}, but the cluster has {actual}: it has another genesis, chain or rules schedule"
    )]
    OtherResult {
        /// The block's height.
        height: u64,
        /// The header hash in the checksum file.
        recorded: Hash,
        /// The cluster's header hash.
        actual: Hash,
    },
}

/// The first block of rules 2 in a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RulesChange {
    /// The block's height.
    pub height: u64,
    /// Whether the checksum file says so. Otherwise the block is the first whose contents need
    /// rules 2, and they may have begun earlier.
    pub is_recorded: bool,
}

/// Each block is synced, and then its checksum, before it is submitted and before the next one is
/// written. So only the last block can be incomplete, and no cluster has seen it then.
pub(crate) struct BlockLog {
    path: PathBuf,
    blocks: Arc<dyn DiskFile>,
    checksums: ChecksumFile,
    /// 0 until [`Self::recover`] has succeeded.
    end_offset: u64,
    /// The highest height that had a header hash before [`Self::recover`]; 0 if there was none.
    last_result_height: u64,
    /// The block file and the checksum file with their paths; none on a memory disk.
    named_files: Vec<(PathBuf, Arc<File>)>,
}

fn append_extension(path: &Path, extension: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(format!(".{extension}"));
    name.into()
}

/// Stores `contents` durably beside `path`, with `extension` and a number if that name is taken.
/// Returns the new path. A failure leaves no file.
fn store_copy(mut contents: impl Read, path: &Path, extension: &str) -> io::Result<PathBuf> {
    let partial_path = append_extension(path, "partial");
    let mut partial = tempfile::NamedTempFile::from_parts(
        File::create(&partial_path)?,
        tempfile::TempPath::try_from_path(partial_path)?,
    );
    io::copy(&mut contents, &mut partial)?;
    partial.as_file().sync_all()?;
    let mut copy_path = append_extension(path, extension);
    for number in 2.. {
        if !copy_path.try_exists()? {
            break;
        }
        copy_path = append_extension(path, &format!("{extension}.{number}"));
    }
    partial.persist(&copy_path)?;
    sync_parent(path)?;
    Ok(copy_path)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(path::absolute(path)?.with_file_name("."))?.sync_all()
}

/// Finds the change to rules 2 in the log at `path`, for a new cluster that will replay it.
pub fn find_rules_change(path: &Path) -> Result<Option<RulesChange>, BlockLogError> {
    BlockLog::open(path)?.find_rules_change()
}

impl BlockLog {
    /// Opens or creates the log at `path`, and locks it.
    pub(crate) fn open(path: &Path) -> Result<Self, BlockLogError> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        let mut file = options.open(path)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => BlockLogError::Locked,
            TryLockError::Error(cause) => cause.into(),
        })?;
        if file.metadata()?.len() == 0 {
            file.write_all(BLOCK_FILE_MAGIC)?;
        }
        // The file may have just been copied here.
        file.sync_all()?;
        let checksum_path = append_extension(path, CHECKSUM_EXTENSION);
        let (file, checksum_file) = (Arc::new(file), Arc::new(options.open(&checksum_path)?));
        sync_parent(path)?;
        let mut log = Self::from_files(path, file.clone(), checksum_file.clone())?;
        log.named_files = vec![(path.to_owned(), file), (checksum_path, checksum_file)];
        Ok(log)
    }

    fn from_files(
        path: &Path,
        blocks: Arc<dyn DiskFile>,
        checksum_file: Arc<dyn DiskFile>,
    ) -> Result<Self, BlockLogError> {
        Ok(Self {
            path: path.to_owned(),
            blocks,
            checksums: ChecksumFile::open(checksum_file)?,
            end_offset: 0,
            last_result_height: 0,
            named_files: Vec::new(),
        })
    }

    /// It ends at a damaged block, which [`Self::recover`] reports.
    fn find_rules_change(&self) -> Result<Option<RulesChange>, BlockLogError> {
        for block in open_reader(&self.blocks)?.map_while(Result::ok) {
            let height = block.context().height;
            let result = self.checksums.read_result(height)?;
            if result.map_or_else(|| needs_rules_2(&block), |it| it.rules_version == 2) {
                return Ok(Some(RulesChange {
                    height,
                    is_recorded: result.is_some(),
                }));
            }
        }
        Ok(None)
    }

    /// Returns the highest of `heights` whose header hash is recorded.
    pub(crate) fn find_recorded_result(
        &self,
        heights: RangeInclusive<u64>,
    ) -> Result<Option<u64>, BlockLogError> {
        for height in (self.checksums.list_heights()?).filter(|it| heights.contains(it)) {
            let entry = self.checksums.read_result(height)?;
            if entry.is_some_and(|it| it.header_hash.is_some()) {
                return Ok(Some(height));
            }
        }
        Ok(None)
    }

    /// Fails if the chain had another result at the height of `result`.
    pub(crate) fn check_result(&self, result: &BlockResult) -> Result<(), BlockLogError> {
        let (height, actual) = (result.header.version.height, result.compute_header_hash());
        let entry = self.checksums.read_result(height)?;
        match entry.and_then(|it| it.header_hash) {
            Some(recorded) if recorded != actual => Err(BlockLogError::OtherResult {
                height,
                recorded,
                actual,
            }),
            _ => Ok(()),
        }
    }

    /// Checks the `result` of a logged block, and stores it. The next append syncs it.
    pub(crate) fn record_result(&self, result: &BlockResult) -> Result<(), BlockLogError> {
        self.check_result(result)?;
        let height = result.header.version.height;
        // A later header hash may still show that the cluster is of another genesis.
        if height < self.last_result_height {
            return Ok(());
        }
        let entry = ResultEntry {
            rules_version: result.rules.version,
            header_hash: Some(result.compute_header_hash()),
        };
        Ok(self.checksums.write_result(height, entry)?)
    }

    /// Moves `reader` past the block of `height` if its end is recorded, so that damage up to there
    /// has no effect.
    fn skip_recorded(&self, reader: &mut LogReader, height: u64) -> io::Result<()> {
        let entry = self.checksums.read_block(height)?;
        entry.map_or(Ok(()), |it| reader.seek_to_block(it.end_offset))
    }

    /// Returns the blocks above `height` of the recovered log, each checked against its checksum.
    pub(crate) fn read_blocks_above(
        &self,
        height: u64,
    ) -> Result<impl Iterator<Item = Result<Block, BlockLogError>>, BlockLogError> {
        let mut reader = open_reader(&self.blocks)?;
        self.skip_recorded(&mut reader, height)?;
        let mut read_block = move || {
            let Some(block) = reader.find_block(|it| it > height)? else {
                return Ok(None);
            };
            let (height, entry) = (
                block.context().height,
                BlockEntry::new(&block, reader.offset()),
            );
            match self.checksums.read_block(height)? == Some(entry) {
                true => Ok(Some(block)),
                false => Err(BlockLogError::ChecksumMismatch(height)),
            }
        };
        Ok(std::iter::from_fn(move || read_block().transpose()))
    }

    /// Fails unless the paths still name the open files. It copies a file that has no name left,
    /// because the end of this process would delete it.
    fn check_paths(&self) -> Result<(), BlockLogError> {
        let mut result = Ok(());
        for (path, file) in &self.named_files {
            let opened = file.metadata()?;
            if fs::metadata(path)
                .is_ok_and(|it| (it.dev(), it.ino()) == (opened.dev(), opened.ino()))
            {
                continue;
            }
            if opened.nlink() == 0 {
                (&**file).rewind()?;
                let copy_path = store_copy(&**file, path, &format!("deleted-{}", opened.len()))?;
                tracing::error!(copy = %copy_path.display(), "saved a deleted file of the log");
            }
            result = result.and(Err(BlockLogError::Replaced(path.clone())));
        }
        result
    }

    /// Returns once `block` is durable. After a failure, the log must be opened again.
    pub(crate) fn append_block(&mut self, block: &Block) -> Result<(), BlockLogError> {
        assert!(self.end_offset > 0, "the log is recovered before an append");
        if self.blocks.get_length()? != self.end_offset {
            return Err(BlockLogError::Replaced(self.path.clone()));
        }
        let is_first = self.end_offset == BLOCK_FILE_MAGIC.len() as u64;
        self.blocks.write_at(self.end_offset, block.as_bytes())?;
        self.blocks.sync_data()?;
        self.end_offset += block.as_bytes().len() as u64;
        // An entry must not name a block that only a replaced file has.
        self.check_paths()?;
        let entry = BlockEntry::new(block, self.end_offset);
        self.checksums.write_block(block.context().height, entry)?;
        self.checksums.sync_data()?;
        // An overwrite in place keeps the path and the inode.
        let is_parent_lost = !is_first
            && self
                .checksums
                .read_block(block.context().height - 1)?
                .is_none();
        if is_parent_lost || !self.checksums.is_header_intact()? {
            let path = append_extension(&self.path, CHECKSUM_EXTENSION);
            return Err(BlockLogError::Replaced(path));
        }
        self.check_paths()
    }
}
