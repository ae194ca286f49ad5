//! The immutable files that hold the records. [`kiroa_trie::encode_segments`] defines their bytes.

use std::{any::Any, fmt, io, sync::Arc};

use kiroa_trie::{
    EncodedSegment, IntactRecords, SegmentFile, SegmentHeader, SegmentRead, SegmentReader,
    decode_segment,
};
use parking_lot::Mutex;

use crate::{
    StorageError,
    checkpoint::SegmentEntry,
    directory::{Directory, NamedFile, convert_error, report_damage},
    disk::{FileRead, ImmutableFile, ReadVisitor},
    error::Result,
};

const NAME_PREFIX: &str = "segment-";

pub(crate) fn format_name(generation: u64) -> String {
    format!("{NAME_PREFIX}{generation:016x}")
}

/// Returns the generation of the segment file `name`, or `None` for another kind of file.
pub(crate) fn parse_name(name: &str) -> Option<u64> {
    let generation = u64::from_str_radix(name.strip_prefix(NAME_PREFIX)?, 16).ok()?;
    (format_name(generation) == name).then_some(generation)
}

/// Writes the file of `generation`, syncing at least every `sync_bytes` and at the end.
pub(crate) fn write_file(
    directory: &Directory,
    generation: u64,
    bytes: &[u8],
    sync_bytes: usize,
) -> Result<()> {
    let file = directory.create_file(&format_name(generation))?;
    // An interrupted write may have left a longer file of this generation.
    if file.get_length()? > bytes.len() as u64 {
        file.set_length(0)?;
    }
    let mut offset = 0;
    for chunk in bytes.chunks(sync_bytes.max(1)) {
        file.write_at(offset, chunk)?;
        file.sync_data()?;
        offset += chunk.len() as u64;
    }
    // No read uses the cached pages.
    file.evict_cache()
}

impl SegmentEntry {
    pub(crate) fn format_name(&self) -> String {
        format_name(self.generation)
    }

    /// Opens the file, which is damaged unless it has the listed length.
    pub(crate) fn open_file(&self, directory: &Directory) -> Result<NamedFile> {
        let file = directory.open_read_only(&self.format_name())?;
        let length = file.get_length()?;
        self.check_length(length)
            .map_err(|reason| file.report_damage(reason))?;
        Ok(file)
    }

    fn check_length(&self, length: u64) -> Result<(), String> {
        match length == self.byte_count {
            true => Ok(()),
            false => Err(format!(
                "it has {length} bytes, expected {}",
                self.byte_count
            )),
        }
    }

    fn check_header(&self, header: &SegmentHeader) -> Result<(), String> {
        let (range, height) = (header.range(), header.height());
        match (range, height) == (self.range, self.height) {
            true => Ok(()),
            false => Err(format!(
                "it has range {range} at height {height}, expected {} at {}",
                self.range, self.height
            )),
        }
    }

    /// Reads the whole file from the device, and checks it.
    pub(crate) fn read_segment(&self, directory: &Directory) -> Result<EncodedSegment> {
        let handle = self.open_handle(directory)?;
        let mut bytes = vec![0; self.byte_count as usize];
        let result = handle.file.read_at(0, &mut bytes);
        result.map_err(|cause| handle.convert_error(cause))?;
        let (header, _) = decode_segment(&bytes).map_err(|error| handle.report_damage(error))?;
        let bytes = bytes.into();
        Ok(EncodedSegment { header, bytes })
    }

    /// Reads the buckets of the file that are intact.
    pub(crate) fn read_intact_records(&self, directory: &Directory) -> IntactRecords {
        match self.open_handle(directory) {
            Ok(handle) => IntactRecords::read_from(&handle.header, &*handle),
            Err(_) => IntactRecords::create_lost(self.range),
        }
    }

    /// Opens the file for the store, and checks its length and header.
    pub(crate) fn open_handle(&self, directory: &Directory) -> Result<Arc<SegmentHandle>> {
        let name = self.format_name();
        let (path, file) = (
            directory.format_path(&name),
            directory.open_immutable(&name)?,
        );
        let mut bytes = [0; SegmentHeader::LENGTH];
        let length = file.read_at(0, &mut bytes).and_then(|()| file.get_length());
        let length = length.map_err(|cause| convert_error("read", path.clone(), cause))?;
        let header =
            SegmentHeader::decode(&bytes).map_err(|error| report_damage(path.clone(), error))?;
        self.check_header(&header)
            .and_then(|()| self.check_length(length))
            .map_err(|reason| report_damage(path.clone(), reason))?;
        Ok(Arc::new(SegmentHandle {
            path,
            header,
            file,
            read_error: Mutex::default(),
        }))
    }
}

/// A segment file as the store reads it.
pub(crate) struct SegmentHandle {
    path: String,
    header: SegmentHeader,
    file: Box<dyn ImmutableFile>,
    /// The last failed read. The store reports it like damage, but a start must tell them apart.
    read_error: Mutex<Option<StorageError>>,
}

impl fmt::Debug for SegmentHandle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SegmentHandle({})", self.path)
    }
}

impl SegmentHandle {
    fn from_read<'a>(read: &SegmentRead<'a>) -> &'a Self {
        let file: &dyn Any = read.file;
        file.downcast_ref()
            .expect("the store has only files of this crate")
    }

    pub(crate) fn header(&self) -> SegmentHeader {
        self.header
    }

    pub(crate) fn report_damage(&self, reason: impl fmt::Display) -> StorageError {
        report_damage(self.path.clone(), reason)
    }

    fn convert_error(&self, cause: io::Error) -> StorageError {
        convert_error("read", self.path.clone(), cause)
    }

    /// Remembers `cause`, and returns an error that names the file.
    fn record_error(&self, cause: io::Error) -> io::Error {
        let (kind, error) = (cause.kind(), self.convert_error(cause));
        let description = error.to_string();
        *self.read_error.lock() = Some(error);
        io::Error::new(kind, description)
    }

    pub(crate) fn take_read_error(&self) -> Option<StorageError> {
        self.read_error.lock().take()
    }
}

impl SegmentFile for SegmentHandle {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let result = self.file.read_at(offset, buffer);
        result.map_err(|cause| self.record_error(cause))
    }
}

/// Reads [`SegmentHandle`]s.
#[derive(Debug)]
pub(crate) struct HandleReader;

impl SegmentReader for HandleReader {
    fn read_many(&self, reads: &[SegmentRead<'_>], visit: &mut ReadVisitor<'_>) {
        let file_reads = Vec::from_iter(reads.iter().map(|read| FileRead {
            file: &*SegmentHandle::from_read(read).file,
            offset: read.offset,
            length: read.length,
        }));
        let Some(first) = file_reads.first() else {
            return;
        };
        first.file.read_many(&file_reads, &mut |index, result| {
            let record_error = |cause| SegmentHandle::from_read(&reads[index]).record_error(cause);
            visit(index, result.map_err(record_error));
        });
    }
}
