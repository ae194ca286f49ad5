//! The file operations that a replica needs, on a real or a simulated disk.

mod counting;
mod direct;
mod file_system;
mod memory;
mod ring;

use std::{any::Any, io, sync::Arc, time::Duration};

pub use counting::count_disk_calls;
pub use direct::prepare_read_threads;
pub use file_system::FileDisk;
pub use memory::MemoryDisk;

/// The unit that a power loss is assumed to write wholly or not at all.
pub(crate) const SECTOR_BYTES: usize = 512;

/// One flat directory. Creations, renames and removals are durable only after
/// [`Disk::sync_directory`].
pub trait Disk: Send + Sync + 'static {
    /// Returns the directory's name for error messages.
    fn describe_location(&self) -> String;

    /// Lists the regular files in name order.
    fn list_files(&self) -> io::Result<Vec<String>>;

    /// Opens the file `name` for reading and writing, first creating it if `should_create`.
    fn open_file(&self, name: &str, should_create: bool) -> io::Result<Arc<dyn DiskFile>>;

    /// Opens the file `name`, for which the process may have no write permission.
    fn open_read_only(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_file(name, false)
    }

    /// Opens the synced file `name`, which nothing writes again, for reads that bypass any cache.
    fn open_immutable(&self, name: &str) -> io::Result<Box<dyn ImmutableFile>> {
        Ok(Box::new(self.open_read_only(name)?))
    }

    /// Returns the number of bytes by which the files can grow.
    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }

    /// Returns the number of files that are worth syncing at once. With 1, their order is fixed.
    fn get_sync_concurrency(&self) -> usize {
        1
    }

    /// Renames `from` to `to` atomically, replacing any file `to`.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;

    /// Returns [`DiskFile::get_id`] of the file `name` without opening it; `None` if it is missing.
    fn find_file_id(&self, _name: &str) -> Option<(u64, u64)> {
        None
    }

    /// Removes the file `name`. Open handles stay readable.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// Makes earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;
}

/// An open file. Changes are durable only after [`DiskFile::sync_data`].
pub trait DiskFile: Send + Sync {
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Returns the device and inode numbers; `None` on a disk that has none.
    fn get_id(&self) -> Option<(u64, u64)> {
        None
    }

    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Truncates the file to `length` bytes or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Extends an empty file with `length` zero bytes and reserves their space.
    fn allocate_space(&self, length: u64) -> io::Result<()>;

    /// Makes the contents and the length durable.
    fn sync_data(&self) -> io::Result<()>;

    /// Makes later reads of synced data come from the device instead of a cache.
    fn evict_cache(&self) -> io::Result<()> {
        Ok(())
    }

    /// Makes the time of the last write durable, which [`Self::sync_data`] does not.
    fn sync_write_time(&self) -> io::Result<()> {
        Ok(())
    }

    /// Returns the time since the last write; zero on a disk without a clock.
    fn get_age(&self) -> io::Result<Duration> {
        Ok(Duration::ZERO)
    }
}

/// One range of bytes in a file.
#[derive(Clone, Copy)]
pub struct FileRead<'a> {
    /// The file.
    pub file: &'a dyn ImmutableFile,
    /// Offset of the first byte.
    pub offset: u64,
    /// Number of bytes.
    pub length: usize,
}

/// Receives the index of a read, and its bytes.
pub type ReadVisitor<'a> = dyn FnMut(usize, io::Result<&[u8]>) + 'a;

/// The result of [`Disk::open_immutable`].
pub trait ImmutableFile: Any + Send + Sync {
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Fills `buffer` from `offset`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Calls `visit` once for each of `reads`, in any order. Their files are on this file's disk.
    fn read_many(&self, reads: &[FileRead<'_>], visit: &mut ReadVisitor<'_>) {
        let mut buffer = Vec::new();
        for (index, read) in reads.iter().enumerate() {
            buffer.resize(read.length, 0);
            let result = read.file.read_at(read.offset, &mut buffer);
            visit(index, result.map(|()| &buffer[..]));
        }
    }
}

impl ImmutableFile for Arc<dyn DiskFile> {
    fn get_length(&self) -> io::Result<u64> {
        DiskFile::get_length(&**self)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        DiskFile::read_at(&**self, offset, buffer)
    }
}
