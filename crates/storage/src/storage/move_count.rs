//! Scrubbing of the file `move_count`, which the node writes and which has no checksum.

use crate::{
    directory::{Directory, NamedFile},
    error::Result,
};

const MOVE_COUNT_NAME: &str = "move_count";

/// The file stays open, so that a repair changes no file that has replaced it.
pub(super) struct MoveCountFile {
    file: NamedFile,
    expected_bytes: Vec<u8>,
}

impl MoveCountFile {
    /// Returns `None` if `directory` has no such file, or the process cannot write it.
    pub(super) fn open(directory: &Directory) -> Option<Self> {
        let file = directory.open_file(MOVE_COUNT_NAME).ok()?;
        Some(Self {
            expected_bytes: file.read_all().ok()?,
            file,
        })
    }

    /// Durably restores the content that the file was opened with. Returns whether it differed.
    pub(super) fn restore_content(&self) -> Result<bool> {
        self.file.evict_cache()?;
        if (self.file.read_all()).is_ok_and(|bytes| bytes == self.expected_bytes) {
            return Ok(false);
        }
        self.file.write_at(0, &self.expected_bytes)?;
        self.file.set_length(self.expected_bytes.len() as u64)?;
        self.file.sync_data()?;
        Ok(true)
    }
}
