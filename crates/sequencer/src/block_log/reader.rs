//! Reading a [`DiskFile`] as a block file.

use std::{
    io::{self, BufReader, Read, Seek, SeekFrom},
    sync::Arc,
};

use kiroa_storage::DiskFile;
use kiroa_types::{BlockFileError, BlockReader};

pub(super) type LogReader = BlockReader<BufReader<FileCursor>>;

pub(super) struct FileCursor {
    file: Arc<dyn DiskFile>,
    offset: u64,
    length: u64,
}

pub(super) fn open_reader(file: &Arc<dyn DiskFile>) -> Result<LogReader, BlockFileError> {
    BlockReader::new(BufReader::new(FileCursor::new(file)?))
}

impl FileCursor {
    pub(super) fn new(file: &Arc<dyn DiskFile>) -> io::Result<Self> {
        Ok(Self {
            file: file.clone(),
            offset: 0,
            length: file.get_length()?,
        })
    }
}

impl Read for FileCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = (self.length.saturating_sub(self.offset) as usize).min(buffer.len());
        self.file
            .read_at(self.offset.min(self.length), &mut buffer[..byte_count])?;
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}

impl Seek for FileCursor {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        let offset = match position {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::End(distance) => self.length.checked_add_signed(distance),
            SeekFrom::Current(distance) => self.offset.checked_add_signed(distance),
        };
        self.offset = offset.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.offset)
    }
}
