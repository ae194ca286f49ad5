//! The directory or bucket that holds a backup's objects.

use std::{
    collections::BTreeMap,
    fmt, fs, io,
    ops::Range,
    path::{Path, PathBuf},
    str::FromStr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, future, stream};
use kiroa_types::HistoryId;
use object_store::{ObjectStore, ObjectStoreExt, local::LocalFileSystem};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{runtime::Handle, task::JoinHandle};

use crate::{
    BackupError,
    bucket::{LITERAL_PREFIX_PROTOCOL_VERSION, connect_bucket},
    download::download_object,
    error::{MISSING_REASON, Result},
    lock::{FileLock, Lease, LocationLock},
    object::{Object, encode_object, find_index_end, report_damage},
};

/// Number of objects that are downloaded ahead of a sequential reader.
const PREFETCHED_COUNT: usize = 4;
/// The first read of an index takes this many bytes, which usually include all of it.
const INDEX_READ_BYTES: u64 = 32 << 10;

/// Where a backup is: `s3://BUCKET/PREFIX`, or a directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    /// A directory.
    Directory(PathBuf),
    /// A prefix in a bucket of the server that the `AWS_*` environment variables name.
    Bucket {
        /// The bucket.
        name: String,
        /// May be empty.
        prefix: String,
    },
}

impl FromStr for Location {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split_once("://") {
            None if !text.is_empty() => Ok(Self::Directory(text.into())),
            Some(("s3", path)) if !path.is_empty() && !path.starts_with('/') => {
                let (name, prefix) = path.split_once('/').unwrap_or((path, ""));
                Ok(Self::Bucket {
                    name: name.to_owned(),
                    prefix: prefix.trim_matches('/').to_owned(),
                })
            }
            _ => Err("expected a directory or s3://BUCKET/PREFIX".to_owned()),
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => path.display().fmt(formatter),
            Self::Bucket { name, prefix } if prefix.is_empty() => write!(formatter, "s3://{name}"),
            Self::Bucket { name, prefix } => write!(formatter, "s3://{name}/{prefix}"),
        }
    }
}

/// The history of a store's objects, and the object or cluster that showed it first.
#[derive(Clone)]
struct KnownHistory {
    id: HistoryId,
    origin: String,
}

/// The objects of one history.
pub(crate) struct Store {
    pub(crate) location: Location,
    runtime: Handle,
    objects: Arc<dyn ObjectStore>,
    history: OnceLock<KnownHistory>,
    /// Every change verifies it first.
    lock: Option<Box<dyn LocationLock>>,
    downloads: Mutex<BTreeMap<String, JoinHandle<object_store::Result<Bytes>>>>,
    /// The bytes that this reader has received, including those that it does not use.
    pub(crate) received_bytes: Arc<AtomicU64>,
}

/// An object with all its chunks, which are checked.
pub(crate) struct Content<T> {
    pub(crate) body: T,
    pub(crate) chunks: Vec<Bytes>,
}

fn connect_store(
    runtime: &Handle,
    location: &Location,
    protocol_version: u16,
) -> object_store::Result<Arc<dyn ObjectStore>> {
    Ok(match location {
        Location::Directory(path) => {
            let directory = LocalFileSystem::new_with_prefix(path)?;
            Arc::new(directory.with_fsync(true).with_automatic_cleanup(true))
        }
        Location::Bucket { name, prefix } => {
            runtime.block_on(connect_bucket(name, prefix, protocol_version))?
        }
    })
}

/// Removes the files `NAME#NUMBER` below `directory`, which interrupted writes left.
fn remove_staged_files(
    directory: &Path,
    is_object: fn(&str) -> bool,
    prefix: &str,
) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = format!("{prefix}{}", entry.file_name().to_string_lossy());
        if name
            .split_once('#')
            .is_some_and(|(name, _)| is_object(name))
        {
            fs::remove_file(entry.path())?;
        } else if entry.file_type()?.is_dir() && name != "lost+found" {
            remove_staged_files(&entry.path(), is_object, &format!("{name}/"))?;
        }
    }
    Ok(())
}

pub(crate) fn wrap_cause<E: ToString>(
    operation: &'static str,
    path: impl fmt::Display,
) -> impl FnOnce(E) -> BackupError {
    move |cause| BackupError::Store {
        operation,
        path: path.to_string(),
        cause: cause.to_string(),
    }
}

impl Store {
    /// Opens `location`. The first object that is read determines the history.
    pub(crate) fn open(runtime: Handle, location: Location) -> Result<Self> {
        Self::open_with_protocol(runtime, location, LITERAL_PREFIX_PROTOCOL_VERSION)
    }

    /// `protocol_version` selects the form of a prefix that has no objects yet.
    fn open_with_protocol(
        runtime: Handle,
        location: Location,
        protocol_version: u16,
    ) -> Result<Self> {
        if let Location::Directory(path) = &location {
            // The error of `object_store` omits the cause.
            std::fs::metadata(path).map_err(wrap_cause("open", &location))?;
        }
        let objects = connect_store(&runtime, &location, protocol_version);
        Ok(Self {
            objects: objects.map_err(wrap_cause("open", &location))?,
            location,
            runtime,
            history: OnceLock::new(),
            lock: None,
            downloads: Mutex::default(),
            received_bytes: Arc::default(),
        })
    }

    /// Opens or creates `location`, and removes the unfinished objects whose names `is_object` accepts.
    pub(crate) fn create(
        runtime: Handle,
        location: Location,
        is_object: fn(&str) -> bool,
    ) -> Result<Self> {
        if let Location::Directory(path) = &location {
            kiroa_types::create_durable_directory(path)
                .and_then(|()| remove_staged_files(path, is_object, ""))
                .map_err(wrap_cause("prepare", &location))?;
        }
        Self::open(runtime, location)
    }

    /// Like [`Self::create`], but fails if another process has done so and is running.
    pub(crate) fn create_locked(
        runtime: Handle,
        location: Location,
        is_object: fn(&str) -> bool,
        protocol_version: u16,
    ) -> Result<Self> {
        let Location::Directory(path) = &location else {
            let mut store =
                Self::open_with_protocol(runtime.clone(), location.clone(), protocol_version)?;
            let lease = Lease::acquire(runtime, location, store.objects.clone())?;
            store.lock = Some(Box::new(lease));
            return Ok(store);
        };
        kiroa_types::create_durable_directory(path).map_err(wrap_cause("prepare", &location))?;
        Ok(Self {
            // Without the lock, the unfinished objects could be those of a running process.
            lock: Some(Box::new(FileLock::acquire(path)?)),
            ..Self::create(runtime, location, is_object)?
        })
    }

    /// Returns a store of the same objects for another reader.
    pub(crate) fn open_reader(&self) -> Self {
        Self {
            location: self.location.clone(),
            runtime: self.runtime.clone(),
            objects: self.objects.clone(),
            history: self.history.clone(),
            lock: None,
            downloads: Mutex::default(),
            received_bytes: Arc::default(),
        }
    }

    fn verify_lock(&self) -> Result<()> {
        self.lock.iter().try_for_each(|it| it.verify_ownership())
    }

    /// Locks the location again if its lock has disappeared or expires. Its objects may then be others.
    pub(crate) fn restore_lock(&mut self) -> Result<()> {
        (self.lock.iter_mut()).try_for_each(|it| it.restore_ownership())
    }

    pub(crate) fn format_path(&self, name: &str) -> String {
        format!("{}/{name}", self.location)
    }

    /// Fails if an earlier object or cluster had another history than `path`.
    pub(crate) fn check_history(&self, path: &str, id: HistoryId) -> Result<()> {
        let origin = path.to_owned();
        match self.history.get_or_init(|| KnownHistory { id, origin }) {
            known if known.id == id => Ok(()),
            known => Err(BackupError::Foreign {
                path: path.to_owned(),
                found: id,
                origin: known.origin.clone(),
                expected: known.id,
            }),
        }
    }

    /// Lists the names of the objects below `prefix`, in no order.
    pub(crate) fn list_names(&self, prefix: &str) -> Result<Vec<String>> {
        let names = self.objects.list(Some(&prefix.into()));
        let result = self
            .runtime
            .block_on(names.map_ok(|it| it.location.into()).try_collect());
        result.map_err(wrap_cause("list", self.format_path(prefix)))
    }

    /// Requests the object `name` by its name, and returns whether it exists.
    pub(crate) fn has_object(&self, name: &str) -> Result<bool> {
        match self.runtime.block_on(self.objects.head(&name.into())) {
            Ok(_) => Ok(true),
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            Err(error) => Err(self.convert_read_error(name, error)),
        }
    }

    /// Returns the name of the object that `error` reports as damaged or as failing a read.
    pub(crate) fn find_failed_object<'a>(&self, error: &'a BackupError) -> Option<&'a str> {
        match error {
            BackupError::Damaged { path, .. }
            | BackupError::Store {
                operation: "read",
                path,
                ..
            } => path.strip_prefix(&self.format_path("")),
            _ => None,
        }
    }

    /// Durably creates or replaces the object `name`, which appears whole or not at all. Returns its size.
    pub(crate) fn write_object(
        &self,
        name: &str,
        body: &impl Serialize,
        chunks: Vec<Bytes>,
    ) -> Result<usize> {
        let history = self
            .history
            .get()
            .expect("a writer checks its history first");
        let parts = encode_object(history.id, name, body, chunks);
        let (byte_count, path) = (parts.iter().map(Bytes::len).sum(), name.into());
        self.verify_lock()?;
        let result = self
            .runtime
            .block_on(self.objects.put(&path, parts.into_iter().collect()));
        result.map_err(wrap_cause("write", self.format_path(name)))?;
        Ok(byte_count)
    }

    /// Moves the object `name`, which may be missing, to `damaged/NAME`.
    pub(crate) fn quarantine_object(&self, name: &str) -> Result<()> {
        self.verify_lock()?;
        let (path, new_path) = (name.into(), format!("damaged/{name}").into());
        match self.runtime.block_on(self.objects.rename(&path, &new_path)) {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            result => result.map_err(wrap_cause("quarantine", self.format_path(name))),
        }
    }

    /// Deletes the objects `names`, of which some may be missing.
    pub(crate) fn delete_objects(&self, names: Vec<String>) -> Result<()> {
        if names.is_empty() {
            return Ok(());
        }
        self.verify_lock()?;
        let paths = stream::iter(names).map(|name| Ok(name.into())).boxed();
        let results = self
            .objects
            .delete_stream(paths)
            .map(|result| match result {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                result => result.map(drop),
            });
        let result = self.runtime.block_on(results.try_collect());
        result.map_err(wrap_cause("delete objects in", &self.location))
    }

    /// Returns the download of `range` of the object `name`, or else of all of it. It yields the size too.
    fn download_bytes(
        &self,
        name: &str,
        range: Option<Range<u64>>,
    ) -> impl Future<Output = object_store::Result<(u64, Bytes)>> + use<> {
        let (objects, path) = (self.objects.clone(), name.into());
        let received_bytes = self.received_bytes.clone();
        async move {
            let (size, bytes) = download_object(&*objects, &path, range).await?;
            received_bytes.fetch_add(bytes.len() as u64, Relaxed);
            Ok((size, bytes))
        }
    }

    fn convert_read_error(&self, name: &str, error: object_store::Error) -> BackupError {
        match error {
            object_store::Error::NotFound { .. } => {
                report_damage(&self.format_path(name), MISSING_REASON)
            }
            error => wrap_cause("read", self.format_path(name))(error),
        }
    }

    fn decode_object<T: DeserializeOwned>(
        &self,
        name: &str,
        bytes: &[u8],
        length: u64,
    ) -> Result<Object<T>> {
        let path = self.format_path(name);
        let object = Object::decode(&path, name, bytes, length)?;
        self.check_history(&path, object.history_id)?;
        Ok(object)
    }

    /// Reads the whole object `name`.
    pub(crate) fn read_object<T: DeserializeOwned>(&self, name: &str) -> Result<Content<T>> {
        self.read_first_object([name.to_owned()].into_iter())
    }

    /// Reads the object `name` of a listing, and again if it appears damaged. Only the holder of the
    /// lock removes objects, so to that holder a missing one is a failure of the store.
    pub(crate) fn read_listed_object<T: DeserializeOwned>(&self, name: &str) -> Result<Content<T>> {
        let result = match self.read_object(name) {
            Err(BackupError::Damaged { .. }) => self.read_object(name),
            result => result,
        };
        match result {
            Err(error) if error.is_missing_object() && self.lock.is_some() => {
                let wrap_error = wrap_cause("read", self.format_path(name));
                Err(wrap_error("the store lists it, but does not find it"))
            }
            result => result,
        }
    }

    /// Reads the first of `names`, and begins to download the next ones for later calls.
    pub(crate) fn read_first_object<T: DeserializeOwned>(
        &self,
        names: impl Iterator<Item = String>,
    ) -> Result<Content<T>> {
        let names = Vec::from_iter(names.take(1 + PREFETCHED_COUNT));
        let mut downloads = self.downloads.lock();
        let mut previous_downloads = std::mem::take(&mut *downloads);
        for name in &names {
            let download = self.download_bytes(name, None).map_ok(|(_, bytes)| bytes);
            let task = previous_downloads.remove(name);
            downloads.insert(
                name.clone(),
                task.unwrap_or_else(|| self.runtime.spawn(download)),
            );
        }
        previous_downloads.values().for_each(JoinHandle::abort);
        let (name, path) = (&names[0], self.format_path(&names[0]));
        let task = downloads.remove(name).expect("the loop has inserted it");
        let result = self
            .runtime
            .block_on(task)
            .map_err(wrap_cause("read", &path))?;
        let bytes = result.map_err(|error| self.convert_read_error(name, error))?;
        let object = self.decode_object(name, &bytes, bytes.len() as u64)?;
        Ok(Content {
            chunks: object.extract_chunks(&path, &bytes)?,
            body: object.body,
        })
    }

    /// Reads the object `name` without its chunks.
    pub(crate) fn read_index<T: DeserializeOwned>(&self, name: &str) -> Result<Object<T>> {
        let read_prefix = |byte_count: u64| {
            let result = self.runtime.block_on(async {
                let path = name.into();
                match self.download_bytes(name, Some(0..byte_count)).await {
                    // No range of an empty object is valid.
                    Err(_) if self.objects.head(&path).await?.size == 0 => Ok((0, Bytes::new())),
                    result => result,
                }
            });
            result.map_err(|error| self.convert_read_error(name, error))
        };
        let (length, mut bytes) = read_prefix(INDEX_READ_BYTES)?;
        let index_end = find_index_end(&self.format_path(name), &bytes, length)?;
        if index_end > bytes.len() {
            (_, bytes) = read_prefix(index_end as u64)?;
        }
        self.decode_object(name, &bytes, length)
    }

    /// Reads a range of each of some objects concurrently. No range may be empty.
    pub(crate) fn read_ranges(&self, ranges: Vec<(String, Range<u64>)>) -> Result<Vec<Bytes>> {
        let reads = ranges.into_iter().map(async |(name, range)| {
            let result = self.download_bytes(&name, Some(range)).await;
            Ok(result
                .map_err(|error| self.convert_read_error(&name, error))?
                .1)
        });
        self.runtime.block_on(future::try_join_all(reads))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn location_is_a_directory_or_a_bucket_with_a_prefix() {
        for text in [
            "backups",
            "/var/backups/kiroa",
            "s3://bucket",
            "s3://bucket/a/b",
        ] {
            assert_eq!(text.parse::<Location>().unwrap().to_string(), text);
        }
        for text in [
            "",
            "s3://",
            "s3:///prefix",
            "https://host/bucket",
            "gs://bucket",
        ] {
            assert!(text.parse::<Location>().is_err(), "{text}");
        }
    }
}
