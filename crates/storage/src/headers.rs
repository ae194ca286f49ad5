//! The file of committed headers: one fixed-size slot for each height from the base on.

use std::ops::Range;

use kiroa_types::{Header, SubtreeRoot};
use serde::{Deserialize, Serialize};

use crate::{
    directory::{Directory, NamedFile},
    error::Result,
    sealed::{append_checksum, append_encoding, strip_checksum},
};

/// Maximum number of headers that one call returns.
pub const MAX_HEADER_RANGE: u64 = 8192;

pub(crate) const HEADER_FILE_NAME: &str = "headers";

/// Divides the sector size, so that a torn write cannot damage an earlier slot.
const SLOT_BYTES: usize = 256;

/// A committed block's header, and this partition's root after the block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommittedHeader {
    /// The header.
    pub header: Header,
    /// The partition's root at `header.version`.
    pub subtree_root: SubtreeRoot,
}

impl CommittedHeader {
    /// Returns the block's height.
    pub fn get_height(&self) -> u64 {
        self.header.version.height
    }

    pub(crate) fn is_child_of(&self, parent: &Self) -> bool {
        let parent_version = parent.header.version;
        self.header.version == parent_version.derive_child(&self.header.block_hash)
    }
}

pub(crate) struct HeaderFile {
    file: NamedFile,
    base_height: u64,
}

impl HeaderFile {
    pub(crate) fn create(directory: &Directory, base_height: u64) -> Result<Self> {
        let file = directory.create_file(HEADER_FILE_NAME)?;
        Ok(Self { file, base_height })
    }

    pub(crate) fn open(directory: &Directory, base_height: u64) -> Result<Self> {
        let file = directory.open_file(HEADER_FILE_NAME)?;
        Ok(Self { file, base_height })
    }

    fn compute_offset(&self, height: u64) -> u64 {
        (height - self.base_height).saturating_mul(SLOT_BYTES as u64)
    }

    /// Durably writes consecutive `headers`, none of them below the base height.
    pub(crate) fn write_headers(&self, headers: &[CommittedHeader]) -> Result<()> {
        for chunk in headers.chunks(MAX_HEADER_RANGE as usize) {
            let bytes: Vec<_> = chunk.iter().flat_map(encode_slot).collect();
            let offset = self.compute_offset(chunk[0].get_height());
            self.file.write_at(offset, &bytes)?;
            self.file.sync_data()?;
        }
        Ok(())
    }

    /// Reads the written headers at `heights`.
    pub(crate) fn read_headers(&self, heights: Range<u64>) -> Result<Vec<CommittedHeader>> {
        if heights.is_empty() {
            return Ok(Vec::new());
        }
        let offset = self.compute_offset(heights.start);
        let length = (heights.end - heights.start) * SLOT_BYTES as u64;
        let bytes = self.file.read_range(offset, length)?;
        let decode_slot = |(slot, height)| {
            strip_checksum(slot)
                .and_then(|body| postcard::from_bytes::<CommittedHeader>(body).ok())
                .filter(|header| header.get_height() == height)
                .ok_or_else(|| {
                    let reason = format!("the header of height {height} is invalid");
                    self.file.report_damage(reason)
                })
        };
        let slots = bytes.chunks(SLOT_BYTES).zip(heights);
        slots.map(decode_slot).collect()
    }
}

fn encode_slot(header: &CommittedHeader) -> Vec<u8> {
    let mut slot = Vec::with_capacity(SLOT_BYTES);
    append_encoding(header, &mut slot);
    slot.resize(SLOT_BYTES - size_of::<u32>(), 0);
    append_checksum(&mut slot);
    slot
}
