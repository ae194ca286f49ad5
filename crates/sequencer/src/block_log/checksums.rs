//! The checksum file, which has what the format of a block file has no room for.
//!
//! It is an array of entries of 64 bytes, so that none spans two sectors: a header, and then a
//! [`BlockEntry`] and a [`ResultEntry`] for each height. An entry that is missing or fails its own
//! checksum is unknown, so damage to this file only weakens the checks of the blocks.

use std::{io, sync::Arc};

use kiroa_storage::DiskFile;
use kiroa_types::{Block, Hash, HistoryId};

const ENTRY_BYTES: usize = 64;
/// An entry is a number, a hash, and the first bytes of their checksum.
const CONTENT_BYTES: usize = 8 + 32;

/// Written once the block is synced, and synced before the block is submitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct BlockEntry {
    /// The length of the block file up to the end of the block.
    pub(super) end_offset: u64,
    pub(super) block_hash: Hash,
}

impl BlockEntry {
    pub(super) fn new(block: &Block, end_offset: u64) -> Self {
        Self {
            end_offset,
            block_hash: block.compute_hash(),
        }
    }
}

/// Written once the block has committed, and synced with the next [`BlockEntry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ResultEntry {
    pub(super) rules_version: u32,
    /// `None` for a block that had committed before the checksum file was created.
    pub(super) header_hash: Option<Hash>,
}

#[derive(Clone, Copy)]
enum EntryKind {
    Header,
    Block(u64),
    Result(u64),
}

pub(super) struct ChecksumFile {
    file: Arc<dyn DiskFile>,
    /// `None` while the file has no valid header.
    first_height: Option<u64>,
    /// Of the cluster for which the log was last recovered.
    history_id: Option<HistoryId>,
}

fn encode_entry(kind: EntryKind, number: u64, hash: Hash) -> Vec<u8> {
    let (tag, height) = match kind {
        EntryKind::Header => (0, 0),
        EntryKind::Block(height) => (1, height),
        EntryKind::Result(height) => (2, height),
    };
    let content = [&number.to_le_bytes()[..], &hash.0].concat();
    let domain = b"kiroa/block-checksums/v1";
    let checksum = Hash::digest_parts(&[domain, &[tag], &height.to_le_bytes(), &content]);
    [&content, &checksum.0[..ENTRY_BYTES - CONTENT_BYTES]].concat()
}

impl ChecksumFile {
    pub(super) fn open(file: Arc<dyn DiskFile>) -> io::Result<Self> {
        let mut checksums = Self {
            file,
            first_height: None,
            history_id: None,
        };
        let header = checksums.read_entry(EntryKind::Header)?;
        checksums.first_height = header.map(|it| it.0);
        checksums.history_id = header.map(|it| HistoryId(it.1));
        Ok(checksums)
    }

    /// Returns `None` while the file has no valid header.
    pub(super) fn get_history_id(&self) -> Option<HistoryId> {
        self.history_id
    }

    /// Returns whether the file still has the header that was last read or written.
    pub(super) fn is_header_intact(&self) -> io::Result<bool> {
        let header = self.first_height.zip(self.history_id.map(|it| it.0));
        Ok(self.read_entry(EntryKind::Header)? == header)
    }

    /// Removes every entry. After [`Self::write_header`], the file covers the heights from
    /// `first_height` on.
    pub(super) fn reset(&mut self, first_height: u64) -> io::Result<()> {
        (self.first_height, self.history_id) = (Some(first_height), None);
        self.file.set_length(0)
    }

    pub(super) fn write_header(&mut self, history_id: HistoryId) -> io::Result<()> {
        let first_height = self
            .first_height
            .expect("a file without a header was reset");
        self.history_id = Some(history_id);
        self.write_entry(EntryKind::Header, first_height, history_id.0)
    }

    fn find_offset(&self, kind: EntryKind) -> Option<u64> {
        let find_index = |height: u64| height.checked_sub(self.first_height?)?.checked_mul(2);
        let index = match kind {
            EntryKind::Header => 0,
            EntryKind::Block(height) => find_index(height)? + 1,
            EntryKind::Result(height) => find_index(height)?.checked_add(2)?,
        };
        let offset = index.checked_mul(ENTRY_BYTES as u64);
        offset.filter(|&it| i64::try_from(it).is_ok())
    }

    fn read_entry(&self, kind: EntryKind) -> io::Result<Option<(u64, Hash)>> {
        let (Some(offset), mut bytes) = (self.find_offset(kind), [0; ENTRY_BYTES]) else {
            return Ok(None);
        };
        match self.file.read_at(offset, &mut bytes) {
            Err(cause) if cause.kind() == io::ErrorKind::UnexpectedEof => return Ok(None),
            result => result?,
        }
        let number = u64::from_le_bytes(bytes[..8].try_into().expect("8 bytes"));
        let hash = Hash(bytes[8..CONTENT_BYTES].try_into().expect("32 bytes"));
        Ok((encode_entry(kind, number, hash) == bytes).then_some((number, hash)))
    }

    /// Ignores a height below the first one.
    fn write_entry(&self, kind: EntryKind, number: u64, hash: Hash) -> io::Result<()> {
        self.find_offset(kind).map_or(Ok(()), |offset| {
            self.file
                .write_at(offset, &encode_entry(kind, number, hash))
        })
    }

    pub(super) fn read_block(&self, height: u64) -> io::Result<Option<BlockEntry>> {
        let entry = self.read_entry(EntryKind::Block(height))?;
        Ok(entry.map(|(end_offset, block_hash)| BlockEntry {
            end_offset,
            block_hash,
        }))
    }

    pub(super) fn write_block(&self, height: u64, entry: BlockEntry) -> io::Result<()> {
        self.write_entry(EntryKind::Block(height), entry.end_offset, entry.block_hash)
    }

    pub(super) fn read_result(&self, height: u64) -> io::Result<Option<ResultEntry>> {
        let entry = self.read_entry(EntryKind::Result(height))?;
        Ok(entry.map(|(rules_version, hash)| ResultEntry {
            rules_version: rules_version as u32,
            header_hash: (hash != Hash::ZERO).then_some(hash),
        }))
    }

    pub(super) fn write_result(&self, height: u64, entry: ResultEntry) -> io::Result<()> {
        let hash = entry.header_hash.unwrap_or(Hash::ZERO);
        self.write_entry(EntryKind::Result(height), entry.rules_version.into(), hash)
    }

    /// Lists the heights that may have entries, highest first.
    pub(super) fn list_heights(&self) -> io::Result<impl Iterator<Item = u64> + use<>> {
        let height_count = self.file.get_length()? / (2 * ENTRY_BYTES as u64);
        let heights = self.first_height.map_or(0..0, |it| it..it + height_count);
        Ok(heights.rev())
    }

    /// Returns the highest height that has a [`BlockEntry`].
    pub(super) fn find_last_height(&self) -> io::Result<Option<u64>> {
        for height in self.list_heights()? {
            if self.read_block(height)?.is_some() {
                return Ok(Some(height));
            }
        }
        Ok(None)
    }

    pub(super) fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
