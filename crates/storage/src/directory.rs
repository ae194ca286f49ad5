//! A [`Disk`] whose errors name the operation and the file.

use std::{fmt::Display, fs::File, io, path::Path, sync::Arc, time::Duration};

use crate::{Disk, DiskFile, StorageError, error::Result};

/// Fewer syncs are not worth the start of a thread.
const MIN_FILES_PER_THREAD: usize = 16;

#[derive(Clone)]
pub(crate) struct Directory {
    disk: Arc<dyn Disk>,
    /// Precedes every file name on the disk.
    prefix: &'static str,
}

pub(crate) struct NamedFile {
    path: String,
    file: Arc<dyn DiskFile>,
}

/// A file or a range that should exist and does not is damage; other errors are the system's.
pub(crate) fn convert_error(
    operation: &'static str,
    path: String,
    cause: io::Error,
) -> StorageError {
    match (operation, cause.kind()) {
        ("open", io::ErrorKind::NotFound) => report_damage(path, "the file is missing"),
        ("read", io::ErrorKind::UnexpectedEof) => report_damage(path, "the file is truncated"),
        _ => StorageError::Io {
            operation,
            path,
            cause,
        },
    }
}

pub(crate) fn report_damage(path: String, reason: impl Display) -> StorageError {
    StorageError::Damaged {
        path,
        reason: reason.to_string(),
    }
}

impl Directory {
    pub(crate) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, prefix: "" }
    }

    /// Returns the directory of the files whose names begin with `prefix`, named without it.
    pub(crate) fn with_prefix(&self, prefix: &'static str) -> Self {
        let disk = self.disk.clone();
        Self { disk, prefix }
    }

    /// Returns the name that the file `name` has on the disk.
    pub(crate) fn qualify_name(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    pub(crate) fn get_path(&self) -> String {
        self.disk.describe_location()
    }

    pub(crate) fn format_path(&self, name: &str) -> String {
        format!("{}/{}", self.get_path(), self.qualify_name(name))
    }

    pub(crate) fn report_damage(&self, reason: impl Display) -> StorageError {
        report_damage(self.get_path(), reason)
    }

    pub(crate) fn list_files(&self) -> Result<Vec<String>> {
        let result = self.disk.list_files();
        let names = result.map_err(|cause| convert_error("list", self.get_path(), cause))?;
        let names = names
            .iter()
            .filter_map(|name| name.strip_prefix(self.prefix));
        Ok(names.map(str::to_owned).collect())
    }

    pub(crate) fn contains_file(&self, name: &str) -> Result<bool> {
        Ok(self.list_files()?.iter().any(|other| other == name))
    }

    pub(crate) fn open_file(&self, name: &str) -> Result<NamedFile> {
        self.open_or_create(name, false)
    }

    /// Opens `name`; `None` if it is missing.
    pub(crate) fn find_file(&self, name: &str) -> Result<Option<NamedFile>> {
        match self.open_file(name) {
            Err(error) if error.is_damage() => Ok(None),
            result => result.map(Some),
        }
    }

    /// Makes the next read of `name` use the device. That read reports a missing file.
    pub(crate) fn evict_file(&self, name: &str) -> Result<()> {
        self.find_file(name)?
            .map_or(Ok(()), |file| file.evict_cache())
    }

    /// Opens `name`, creating it if necessary. Existing contents are kept.
    pub(crate) fn create_file(&self, name: &str) -> Result<NamedFile> {
        self.open_or_create(name, true)
    }

    pub(crate) fn open_read_only(&self, name: &str) -> Result<NamedFile> {
        self.name_file(
            "open",
            name,
            self.disk.open_read_only(&self.qualify_name(name)),
        )
    }

    pub(crate) fn open_immutable(&self, name: &str) -> Result<Box<dyn crate::ImmutableFile>> {
        let result = self.disk.open_immutable(&self.qualify_name(name));
        result.map_err(|cause| convert_error("open", self.format_path(name), cause))
    }

    pub(crate) fn get_free_bytes(&self) -> Result<u64> {
        let result = self.disk.get_free_bytes();
        result.map_err(|cause| convert_error("inspect", self.get_path(), cause))
    }

    fn open_or_create(&self, name: &str, should_create: bool) -> Result<NamedFile> {
        let operation = if should_create { "create" } else { "open" };
        self.name_file(
            operation,
            name,
            self.disk.open_file(&self.qualify_name(name), should_create),
        )
    }

    fn name_file(
        &self,
        operation: &'static str,
        name: &str,
        result: io::Result<Arc<dyn DiskFile>>,
    ) -> Result<NamedFile> {
        let path = self.format_path(name);
        match result {
            Ok(file) => Ok(NamedFile { path, file }),
            Err(cause) => Err(convert_error(operation, path, cause)),
        }
    }

    pub(crate) fn rename_file(&self, from: &str, to: &str) -> Result<()> {
        let result = self
            .disk
            .rename_file(&self.qualify_name(from), &self.qualify_name(to));
        result.map_err(|cause| convert_error("rename", self.format_path(from), cause))
    }

    /// Durably replaces the file `name` with `bytes`. After a crash it is the old or the new one.
    pub(crate) fn replace_file(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let temporary_name = format!("{name}.tmp");
        let file = self.create_file(&temporary_name)?;
        file.write_at(0, bytes)?;
        file.set_length(bytes.len() as u64)?;
        file.sync_data()?;
        self.rename_file(&temporary_name, name)?;
        self.sync_entries()
    }

    /// Returns whether `file`, which was opened as `name`, has been deleted or replaced.
    pub(crate) fn is_unlinked(&self, name: &str, file: &NamedFile) -> bool {
        self.disk.find_file_id(&self.qualify_name(name)) != file.file.get_id()
    }

    /// Removes the file `name`, if it exists.
    pub(crate) fn remove_file(&self, name: &str) -> Result<()> {
        match self.disk.remove_file(&self.qualify_name(name)) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
                Err(convert_error("remove", self.format_path(name), cause))
            }
            _ => Ok(()),
        }
    }

    /// Durably removes the files whose name `is_selected` accepts.
    pub(crate) fn remove_files(&self, is_selected: impl Fn(&str) -> bool) -> Result<()> {
        for name in self.list_files()?.iter().filter(|name| is_selected(name)) {
            self.remove_file(name)?;
        }
        self.sync_entries()
    }

    /// Syncs those of the files `names` that can be opened. A reader reports the others.
    pub(crate) fn sync_files(&self, names: &[String]) -> Result<()> {
        let sync_chunk = |names: &[String]| {
            names
                .iter()
                .try_for_each(|name| match self.open_file(name) {
                    Err(error) if error.is_unreadable() => Ok(()),
                    file => file?.sync_data(),
                })
        };
        let chunk_size = names.len().div_ceil(self.disk.get_sync_concurrency());
        let mut chunks = names.chunks(chunk_size.max(MIN_FILES_PER_THREAD));
        let own_chunk = chunks.next().unwrap_or_default();
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(chunks.map(|names| scope.spawn(|| sync_chunk(names))));
            sync_chunk(own_chunk)?;
            (threads.into_iter())
                .try_for_each(|thread| thread.join().expect("a sync does not panic"))
        })
    }

    pub(crate) fn sync_entries(&self) -> Result<()> {
        let result = self.disk.sync_directory();
        result.map_err(|cause| convert_error("sync", self.get_path(), cause))
    }
}

impl NamedFile {
    pub(crate) fn new(path: &Path, file: File) -> Self {
        Self {
            path: path.display().to_string(),
            file: Arc::new(file),
        }
    }

    pub(crate) fn get_path(&self) -> String {
        self.path.clone()
    }

    pub(crate) fn report_damage(&self, reason: impl Display) -> StorageError {
        report_damage(self.path.clone(), reason)
    }

    fn convert<T>(&self, operation: &'static str, result: io::Result<T>) -> Result<T> {
        result.map_err(|cause| convert_error(operation, self.path.clone(), cause))
    }

    pub(crate) fn get_length(&self) -> Result<u64> {
        self.convert("inspect", self.file.get_length())
    }

    /// Reads `length` bytes at `offset`. The file's length bounds the allocation.
    pub(crate) fn read_range(&self, offset: u64, length: u64) -> Result<Vec<u8>> {
        let file_length = self.get_length()?;
        if offset.saturating_add(length) > file_length {
            return Err(self.report_damage(format!(
                "expected {length} bytes at offset {offset}, but the file has {file_length}"
            )));
        }
        let mut buffer = vec![0; length as usize];
        self.convert("read", self.file.read_at(offset, &mut buffer))?;
        Ok(buffer)
    }

    pub(crate) fn read_all(&self) -> Result<Vec<u8>> {
        self.read_range(0, self.get_length()?)
    }

    pub(crate) fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.convert("write", self.file.write_at(offset, bytes))
    }

    pub(crate) fn set_length(&self, length: u64) -> Result<()> {
        self.convert("resize", self.file.set_length(length))
    }

    pub(crate) fn allocate_space(&self, length: u64) -> Result<()> {
        self.convert("allocate", self.file.allocate_space(length))
    }

    pub(crate) fn evict_cache(&self) -> Result<()> {
        self.convert("evict", self.file.evict_cache())
    }

    pub(crate) fn sync_write_time(&self) -> Result<()> {
        self.convert("sync", self.file.sync_write_time())
    }

    pub(crate) fn get_age(&self) -> Result<Duration> {
        self.convert("inspect", self.file.get_age())
    }

    pub(crate) fn sync_data(&self) -> Result<()> {
        self.convert("sync", self.file.sync_data())
    }
}
