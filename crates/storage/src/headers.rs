//! The file of committed headers: one fixed-size slot for each height from the base on.

use std::ops::Range;

use kiroa_types::{Header, SubtreeRoot};
use serde::{Deserialize, Serialize};

use crate::{
    directory::Directory,
    error::Result,
    sealed::{append_checksum, append_encoding, strip_checksum},
};

/// Maximum number of headers that one call returns.
pub const MAX_HEADER_RANGE: u64 = 8192;

pub(crate) const HEADER_FILE_NAME: &str = "headers";

/// Divides the sector size, so that a torn write cannot damage an earlier slot.
pub(crate) const SLOT_BYTES: usize = 256;

/// A committed block's header, and this partition's root after the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedHeader {
    /// The header.
    pub header: Header,
    /// The partition's root at `header.version`, or [`SubtreeRoot::UNKNOWN`].
    pub subtree_root: SubtreeRoot,
}

impl CommittedHeader {
    /// Returns the block's height.
    pub fn get_height(&self) -> u64 {
        self.header.version.height
    }

    /// Returns whether two replicas of one partition can have these entries for one height.
    pub(crate) fn is_compatible(&self, other: &Self) -> bool {
        self.header == other.header && self.subtree_root.is_compatible(other.subtree_root)
    }

    pub(crate) fn is_child_of(&self, parent: &Self) -> bool {
        let parent_version = parent.header.version;
        self.header.version == parent_version.derive_child(&self.header.block_hash)
    }
}

/// Each call opens the file by its name, so that a file which was deleted is found and restored.
pub(crate) struct HeaderFile {
    directory: Directory,
    base_height: u64,
}

impl HeaderFile {
    pub(crate) fn new(directory: &Directory, base_height: u64) -> Self {
        let directory = directory.clone();
        Self {
            directory,
            base_height,
        }
    }

    fn compute_offset(&self, height: u64) -> u64 {
        (height - self.base_height).saturating_mul(SLOT_BYTES as u64)
    }

    /// Durably writes consecutive `headers`, none of them below the base height. It creates the
    /// file if necessary, and the caller syncs the directory.
    pub(crate) fn write_headers(&self, headers: &[CommittedHeader]) -> Result<()> {
        let file = self.directory.create_file(HEADER_FILE_NAME)?;
        for chunk in headers.chunks(MAX_HEADER_RANGE as usize) {
            let bytes: Vec<_> = chunk.iter().flat_map(encode_slot).collect();
            let offset = self.compute_offset(chunk[0].get_height());
            file.write_at(offset, &bytes)?;
            file.sync_data()?;
        }
        Ok(())
    }

    /// Reads the header in the first slot, whatever its height.
    pub(crate) fn read_first_header(&self) -> Result<CommittedHeader> {
        let file = self.directory.open_file(HEADER_FILE_NAME)?;
        decode_slot(&file.read_range(0, SLOT_BYTES as u64)?)
            .ok_or_else(|| file.report_damage("the first header is invalid"))
    }

    /// Reads the written headers at `heights`.
    pub(crate) fn read_headers(&self, heights: Range<u64>) -> Result<Vec<CommittedHeader>> {
        self.read_slots(heights)?.into_iter().collect()
    }

    /// Reads the written headers at `heights`, each of which may be damaged.
    pub(crate) fn read_slots(&self, heights: Range<u64>) -> Result<Vec<Result<CommittedHeader>>> {
        if heights.is_empty() {
            return Ok(Vec::new());
        }
        let file = self.directory.open_file(HEADER_FILE_NAME)?;
        let file_length = file.get_length()?;
        let [start, end] =
            [heights.start, heights.end].map(|height| self.compute_offset(height).min(file_length));
        let parse_slot = |height, slot: Option<&[u8]>| {
            (slot.and_then(decode_slot))
                .filter(|header| header.get_height() == height)
                .ok_or_else(|| {
                    file.report_damage(format!("the header of height {height} is invalid"))
                })
        };
        match file.read_range(start, end - start) {
            Ok(bytes) => {
                let mut slots = bytes.chunks_exact(SLOT_BYTES);
                Ok(heights
                    .map(|height| parse_slot(height, slots.next()))
                    .collect())
            }
            // One unreadable sector fails the whole read.
            Err(error) if error.is_unreadable() => {
                let read_slot = |height| {
                    let slot = file.read_range(self.compute_offset(height), SLOT_BYTES as u64)?;
                    parse_slot(height, Some(&slot))
                };
                Ok(heights.map(read_slot).collect())
            }
            Err(error) => Err(error),
        }
    }
}

fn decode_slot(slot: &[u8]) -> Option<CommittedHeader> {
    postcard::from_bytes(strip_checksum(slot)?).ok()
}

fn encode_slot(header: &CommittedHeader) -> Vec<u8> {
    let mut slot = Vec::with_capacity(SLOT_BYTES);
    append_encoding(header, &mut slot);
    slot.resize(SLOT_BYTES - size_of::<u32>(), 0);
    append_checksum(&mut slot);
    slot
}
