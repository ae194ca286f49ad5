//! The file operations that a replica needs, on a real or a simulated disk.

mod file_system;
mod memory;

use std::{io, sync::Arc, time::Duration};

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
