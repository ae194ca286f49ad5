//! A lower bound on the log, by which a sole voter tells a lost end of its log from a torn tail.
//!
//! A bound is written only after the sync that makes it true, so every value that a crash can
//! leave in the file holds. See `journal/n-partial-copy-without-a-move.md`.

use serde::{Deserialize, Serialize};

use crate::{
    directory::{Directory, NamedFile},
    error::Result,
    sealed::{SealedFile, seal_value},
};

/// Its encoding has a fixed length below a sector, so an overwrite is atomic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogExtent {
    /// Position of the last segment.
    #[serde(with = "postcard::fixint::le")]
    pub(super) segment: u64,
    /// Length of that segment's file.
    #[serde(with = "postcard::fixint::le")]
    pub(super) file_length: u64,
    /// Position after the last complete frame.
    #[serde(with = "postcard::fixint::le")]
    pub(super) end: u64,
}

impl SealedFile for LogExtent {
    const NAME: &'static str = "extent";
    const MAGIC: &'static [u8; 8] = b"KIROAEXT";
}

impl LogExtent {
    fn encode(&self) -> Vec<u8> {
        seal_value(Self::MAGIC, Self::VERSION, self)
    }

    /// Returns the stored bound. A missing or short file is damage. Any other invalid one gives
    /// `None`, because it is no sign of an incomplete copy, and the state may be intact.
    pub(crate) fn load_from(directory: &Directory) -> Result<Option<Self>> {
        let file = directory.open_read_only(Self::NAME)?;
        if file.get_length()? < Self::default().encode().len() as u64 {
            return Err(file.report_damage("the file is truncated"));
        }
        Self::read_if_valid(directory)
    }

    /// Returns the stored bound; `None` if its file is missing, damaged or unreadable.
    pub(crate) fn read_if_valid(directory: &Directory) -> Result<Option<Self>> {
        match Self::read_from(directory) {
            Err(error) if error.is_unreadable() => Ok(None),
            result => result,
        }
    }

    fn has_longer_files(&self, other: &Self) -> bool {
        (self.segment, self.file_length) > (other.segment, other.file_length)
    }

    /// Reports damage if the log in `directory`, which has the extent `found`, is below this bound.
    pub(super) fn check_log(&self, directory: &Directory, found: &Self) -> Result<()> {
        if !self.has_longer_files(found) && self.end <= found.end {
            return Ok(());
        }
        Err(directory.report_damage(format!(
            "the log ends {found}, but was synced up to its end {self}; if this directory is a \
             copy, the copy is incomplete"
        )))
    }
}

impl std::fmt::Display for LogExtent {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let name = super::format_segment_name(self.segment);
        let (end, length) = (self.end, self.file_length);
        write!(formatter, "at position {end} in {name} of {length} bytes")
    }
}

/// The open file of a [`LogExtent`].
pub(super) struct ExtentFile {
    file: NamedFile,
    extent: LogExtent,
}

impl ExtentFile {
    /// Durably replaces the stored bound with `extent`.
    pub(super) fn create(directory: &Directory, extent: LogExtent) -> Result<Self> {
        extent.write_to(directory)?;
        let file = directory.open_file(LogExtent::NAME)?;
        Ok(Self { file, extent })
    }

    pub(super) fn get_extent(&self) -> LogExtent {
        self.extent
    }

    /// Raises the bound to `extent`, which is durable. Only a change of the files costs a sync.
    pub(super) fn record_extent(&mut self, extent: LogExtent) -> Result<()> {
        self.file.write_at(0, &extent.encode())?;
        if extent.has_longer_files(&self.extent) {
            self.file.sync_data()?;
        }
        self.extent = extent;
        Ok(())
    }
}
