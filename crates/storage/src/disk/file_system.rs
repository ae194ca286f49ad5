//! A directory of the real file system.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use super::{Disk, DiskFile, direct::DirectFile};
use crate::StorageError;

/// A directory that is locked against other processes until this value is dropped.
#[derive(Debug)]
pub struct FileDisk {
    path: PathBuf,
    directory: File,
}

fn get_file_id(metadata: &fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

impl FileDisk {
    /// Locks the directory `path`, first creating it durably if it does not exist.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, StorageError> {
        let path = path.as_ref().to_owned();
        let convert_error = |operation, cause| StorageError::Io {
            operation,
            path: path.display().to_string(),
            cause,
        };
        let directory = kiroa_types::create_durable_directory(&path)
            .and_then(|()| File::open(&path))
            .map_err(|cause| convert_error("open", cause))?;
        match directory.try_lock() {
            Ok(()) => Ok(Self { path, directory }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked {
                path: path.display().to_string(),
            }),
            Err(TryLockError::Error(cause)) => Err(convert_error("lock", cause)),
        }
    }

    /// Returns `path`, unless it now refers to another directory, whose state may be newer.
    fn verify_path(&self) -> io::Result<&Path> {
        let locked = self.directory.metadata()?;
        match fs::metadata(&self.path) {
            Ok(found) if get_file_id(&found) != get_file_id(&locked) => Err(io::Error::other(
                "the data directory was replaced while the node was running",
            )),
            // The caller's operation reports an inaccessible path.
            _ => Ok(&self.path),
        }
    }
}

impl Disk for FileDisk {
    fn describe_location(&self) -> String {
        self.path.display().to_string()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(self.verify_path()?)? {
            let entry = entry?;
            if !entry.file_type()?.is_dir() {
                names.push(entry.file_name().to_string_lossy().into_owned());
            }
        }
        names.sort();
        Ok(names)
    }

    fn open_file(&self, name: &str, should_create: bool) -> io::Result<Arc<dyn DiskFile>> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(should_create)
            .truncate(false)
            .open(self.verify_path()?.join(name))?;
        Ok(Arc::new(file))
    }

    fn open_read_only(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(File::open(self.verify_path()?.join(name))?))
    }

    fn open_immutable(&self, name: &str) -> io::Result<Box<dyn super::ImmutableFile>> {
        Ok(Box::new(DirectFile::open(&self.verify_path()?.join(name))?))
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        let status = rustix::fs::fstatvfs(&self.directory)?;
        Ok(status.f_bavail.saturating_mul(status.f_frsize))
    }

    /// Even a clean file's sync flushes the device, and the kernel combines concurrent flushes.
    fn get_sync_concurrency(&self) -> usize {
        32
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let path = self.verify_path()?;
        fs::rename(path.join(from), path.join(to))
    }

    fn find_file_id(&self, name: &str) -> Option<(u64, u64)> {
        Some(get_file_id(&fs::metadata(self.path.join(name)).ok()?))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.verify_path()?.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }
}

impl DiskFile for File {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn get_id(&self) -> Option<(u64, u64)> {
        Some(get_file_id(&self.metadata().ok()?))
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    fn allocate_space(&self, length: u64) -> io::Result<()> {
        let flags = rustix::fs::FallocateFlags::empty();
        // Unlike the functions of `std`, this one returns `EINTR`, which is no failure of the disk.
        let allocate = || rustix::fs::fallocate(self, flags, 0, length);
        Ok(rustix::io::retry_on_intr(allocate)?)
    }

    fn sync_data(&self) -> io::Result<()> {
        File::sync_data(self)
    }

    fn evict_cache(&self) -> io::Result<()> {
        Ok(rustix::fs::fadvise(
            self,
            0,
            None,
            rustix::fs::Advice::DontNeed,
        )?)
    }

    fn sync_write_time(&self) -> io::Result<()> {
        self.sync_all()
    }

    fn get_age(&self) -> io::Result<Duration> {
        Ok(self.metadata()?.modified()?.elapsed().unwrap_or_default())
    }
}
