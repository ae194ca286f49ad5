//! Snapshots: the whole state at one height, in one file or in one file for each partition.

mod download;
mod export;
mod file;
mod writer;

use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use kiroa_trie::{Layout, Store, StoreBuilder, decode_records, fold_roots, fold_subtree_roots};
use kiroa_types::{
    Hash, Header, Key, Partitioning, Rules, StateVersion, SubtreeRoot, Value,
    limits::MAX_PARTITIONS,
};
use rayon::prelude::*;

pub use download::{ExportTarget, PieceSource};
pub use export::{Export, ExportLayout};
use file::{Chunk, Metadata, SnapshotFile};
use writer::SnapshotWriter;
pub use writer::write_base_snapshot;

use crate::{StorageError, directory::NamedFile, error::Result};

/// The file in a data directory from which a bootstrap loads its partition, and which it then
/// removes. See [`Snapshot::write_partition`].
pub const BASE_SNAPSHOT_NAME: &str = "base.snapshot";

/// The number of 256ths of the state that a verification holds at a time.
const VERIFIED_RANGE_COUNT: usize = 8;

/// Receives the name of a stage, and its completed and total number of steps.
pub type Progress<'a> = dyn Fn(&'static str, u64, u64) + Sync + 'a;

/// The reason that a snapshot cannot be exported or is refused.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    /// A file is damaged or inaccessible.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The snapshot is not the one that the operator trusts.
    #[error("the snapshot has {field} {found}, but the trusted {field} is {expected}")]
    Untrusted {
        /// The field that differs.
        field: &'static str,
        /// The trusted value.
        expected: String,
        /// The snapshot's value.
        found: String,
    },
    /// The records do not have the root of their header.
    #[error("the records have state root {found}, but the header of their height has {expected}")]
    WrongRoot {
        /// The header's root.
        expected: Hash,
        /// The computed root.
        found: Hash,
    },
    /// A node was given the file of another partition.
    #[error(
        "{BASE_SNAPSHOT_NAME} holds partition {partition} of {count}, which is not this node's"
    )]
    WrongPartition {
        /// The file's partition.
        partition: u16,
        /// The file's partition count.
        count: usize,
    },
    /// A node was given a file with the records of other partitions, but not the whole state.
    #[error("{BASE_SNAPSHOT_NAME} holds records of another partition, and is no whole snapshot")]
    ForeignRecords,
    /// The requested height is above the cluster's.
    #[error("height {height} is above the committed height {committed_height}")]
    NotCommitted {
        /// The requested height.
        height: u64,
        /// The cluster's height.
        committed_height: u64,
    },
    /// The source refuses to select a height.
    #[error("{0}")]
    Selection(String),
    /// The path of an export is taken.
    #[error("{} already exists; an export never overwrites a file", .0.display())]
    AlreadyExists(PathBuf),
    /// No replica of a partition supplied valid data.
    #[error("cannot export partition {partition}: {reason}")]
    Partition {
        /// Index of the partition.
        partition: u16,
        /// The cause.
        reason: String,
    },
}

/// An open snapshot. Trust its contents only after [`Snapshot::verify`].
pub struct Snapshot {
    /// In key order, with equal metadata; never empty.
    files: Vec<SnapshotFile>,
    /// The result of [`Self::compute_range_roots`].
    range_roots: OnceLock<Vec<SubtreeRoot>>,
}

fn wrap_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> StorageError {
    let path = path.display().to_string();
    move |cause| StorageError::Io {
        operation,
        path,
        cause,
    }
}

/// Returns the first key bytes that belong to `partition`.
fn list_key_bytes(partitioning: Partitioning, partition: u16) -> Range<usize> {
    let count = MAX_PARTITIONS >> partitioning.prefix_bits();
    usize::from(partition) * count..(usize::from(partition) + 1) * count
}

fn list_fields(header: &Header) -> [(&'static str, String); 5] {
    let Header {
        version: StateVersion { height, lineage },
        block_hash,
        state_root,
        receipts_root,
    } = header;
    [
        ("height", height.to_string()),
        ("lineage", lineage.to_string()),
        ("state root", state_root.to_string()),
        ("block hash", block_hash.to_string()),
        ("receipts root", receipts_root.to_string()),
    ]
}

fn check_root(header: &Header, roots: &[SubtreeRoot]) -> Result<(), SnapshotError> {
    let found = fold_roots(roots).expect("there is one root for each partition");
    match header.state_root {
        expected if expected == found => Ok(()),
        expected => Err(SnapshotError::WrongRoot { expected, found }),
    }
}

fn get_partition_path(directory: &Path, partition: u16) -> PathBuf {
    directory.join(format!("partition-{partition}.snapshot"))
}

impl Snapshot {
    /// Opens the file at `path`, or the files of partitions in the directory `path`, and checks
    /// their indexes.
    pub fn open(path: &Path) -> Result<Self> {
        if !fs::metadata(path).map_err(wrap_io("open", path))?.is_dir() {
            let files = vec![SnapshotFile::open(path)?];
            return Ok(Self::from_files(files));
        }
        let mut files: Vec<SnapshotFile> = Vec::new();
        for partition in 0..MAX_PARTITIONS as u16 {
            let path = get_partition_path(path, partition);
            if !path.exists() {
                continue;
            }
            let file = SnapshotFile::open(&path)?;
            let first = files.first().unwrap_or(&file);
            if file.index.partition != partition {
                let reason = format!("it holds partition {}", file.index.partition);
                return Err(file.file.report_damage(reason));
            }
            if file.index.metadata != first.index.metadata {
                let reason = format!(
                    "it is not of the same snapshot as {}",
                    first.file.get_path()
                );
                return Err(file.file.report_damage(reason));
            }
            files.push(file);
        }
        if files.is_empty() {
            let cause = io::Error::other("it has no file partition-N.snapshot");
            return Err(wrap_io("open", path)(cause));
        }
        Ok(Self::from_files(files))
    }

    fn from_files(files: Vec<SnapshotFile>) -> Self {
        let range_roots = OnceLock::new();
        Self { files, range_roots }
    }

    pub(crate) fn read_index(file: NamedFile) -> Result<Self> {
        Ok(Self::from_files(vec![SnapshotFile::read_index(file)?]))
    }

    fn get_metadata(&self) -> &Metadata {
        &self.files[0].index.metadata
    }

    /// Returns the header of the snapshot's height.
    pub fn get_header(&self) -> Header {
        self.get_metadata().header
    }

    /// Returns the name of the exported cluster's runtime; `None` for format 1. Only the header
    /// hash authenticates it.
    pub fn get_runtime(&self) -> Option<&str> {
        self.get_metadata().runtime.as_deref()
    }

    /// Returns the rules of the blocks up to the snapshot's height; `None` for formats 1 and 2. Only
    /// the header hash authenticates them.
    pub fn get_rules(&self) -> Option<&Rules> {
        self.get_metadata().rules.as_ref()
    }

    /// Returns the partitioning that has one file for each partition.
    pub fn get_partitioning(&self) -> Partitioning {
        self.files[0].partitioning
    }

    /// Lists the partitions of [`Self::get_partitioning`] whose file is absent.
    pub fn list_missing_partitions(&self) -> Vec<u16> {
        let is_present =
            |partition| (self.files.iter()).any(|file| file.index.partition == partition);
        let partitions = 0..self.get_partitioning().partition_count();
        partitions
            .filter(|&partition| !is_present(partition))
            .collect()
    }

    /// Returns the number of records.
    pub fn count_records(&self) -> u64 {
        let chunks = self.iter_chunks(0..MAX_PARTITIONS);
        chunks.map(|(_, chunk)| u64::from(chunk.record_count)).sum()
    }

    /// Returns the value of `key`.
    pub fn read_value(&self, key: &Key) -> Result<Value> {
        let key_byte = usize::from(key.0[0]);
        for (file, chunk) in self.iter_chunks(key_byte..key_byte + 1) {
            let bytes = file.read_chunk(chunk)?;
            let mut records = decode_records(&bytes).flatten();
            if let Some((_, value)) = records.find(|(other_key, _)| *other_key == key) {
                return Ok(Value::new(value).unwrap_or_default());
            }
        }
        Ok(Value::ABSENT)
    }

    fn iter_chunks(
        &self,
        key_bytes: Range<usize>,
    ) -> impl Iterator<Item = (&SnapshotFile, &Chunk)> {
        self.files.iter().flat_map(move |file| {
            let chunks = file.select_chunks(key_bytes.clone());
            chunks.iter().map(move |chunk| (file, chunk))
        })
    }

    /// Loads and hashes the records of the partition that `layout` describes.
    fn load_partition(&self, layout: Layout) -> Result<Store> {
        let builder = StoreBuilder::new(layout);
        let key_bytes = list_key_bytes(layout.partitioning(), layout.partition());
        Vec::from_iter(self.iter_chunks(key_bytes))
            .par_iter()
            .try_for_each(|(file, chunk)| file.load_chunk(chunk, &builder))?;
        let result = builder.finish(self.get_header().version);
        result.map_err(|error| self.files[0].file.report_damage(error))
    }

    /// As [`Self::load_partition`], for a file that an operator may have put in a data directory:
    /// the file of one partition must be that of `layout`, and lead to the header's state root.
    pub(crate) fn load_base_partition(&self, layout: Layout) -> Result<Store, SnapshotError> {
        let (
            Metadata {
                header,
                partition_roots,
                ..
            },
            file,
        ) = (self.get_metadata(), &self.files[0]);
        if partition_roots.is_empty() {
            return self.load_unlisted_partition(layout);
        }
        let (partition, count) = (file.index.partition, partition_roots.len());
        if (file.partitioning, partition) != (layout.partitioning(), layout.partition()) {
            return Err(SnapshotError::WrongPartition { partition, count });
        }
        let (store, mut roots) = (self.load_partition(layout)?, partition_roots.clone());
        roots[usize::from(partition)] =
            (store.compute_root(header.version)).map_err(StorageError::from)?;
        check_root(header, &roots).map(|()| store)
    }

    /// As [`Self::load_base_partition`], for a file that lists no roots: a whole snapshot, or one
    /// partition's file from the import of an earlier release. Only the coordinator can check the
    /// root of the latter.
    fn load_unlisted_partition(&self, layout: Layout) -> Result<Store, SnapshotError> {
        let header = self.get_header();
        let own_chunks =
            self.iter_chunks(list_key_bytes(layout.partitioning(), layout.partition()));
        if own_chunks.count() < self.files[0].index.chunks.len() {
            self.verify(&header, &|_, _, _| {})
                .map_err(|error| match error {
                    SnapshotError::WrongRoot { .. } => SnapshotError::ForeignRecords,
                    error => error,
                })?;
        }
        let store = self.load_partition(layout)?;
        if layout.partitioning().partition_count() == 1 {
            let root = store.compute_root(header.version);
            check_root(&header, &[root.map_err(StorageError::from)?])?;
        }
        Ok(store)
    }

    /// Checks that the snapshot has the `trusted` header and that its records have that header's
    /// state root, together with the listed roots of [missing](Self::list_missing_partitions)
    /// partitions. It holds a few 256ths of the state in memory at a time.
    pub fn verify(
        &self,
        trusted: &Header,
        report_progress: &Progress<'_>,
    ) -> Result<(), SnapshotError> {
        let header = self.get_header();
        let fields = list_fields(trusted).into_iter().zip(list_fields(&header));
        for ((field, expected), (_, found)) in fields {
            if expected != found {
                return Err(SnapshotError::Untrusted {
                    field,
                    expected,
                    found,
                });
            }
        }
        let roots = self.compute_partition_roots(self.get_partitioning(), report_progress)?;
        check_root(&header, &roots)
    }

    /// Returns the root of each 256th of the state that the files cover. It hashes only once.
    fn compute_range_roots(&self, report_progress: &Progress<'_>) -> Result<&[SubtreeRoot]> {
        if let Some(range_roots) = self.range_roots.get() {
            return Ok(range_roots);
        }
        let header = self.get_header();
        let partitioning = Partitioning::new(MAX_PARTITIONS).expect("the limit is a power of two");
        let compute_root = |&partition: &u16| -> Result<_> {
            let store = self.load_partition(Layout::new(partitioning, partition, 1)?)?;
            Ok(store.compute_root(header.version)?)
        };
        let list_ranges =
            |file: &SnapshotFile| list_key_bytes(file.partitioning, file.index.partition);
        let key_bytes = self.files.iter().flat_map(list_ranges);
        let key_bytes: Vec<_> = key_bytes.map(|key_byte| key_byte as u16).collect();
        let mut range_roots = Vec::new();
        for group in key_bytes.chunks(VERIFIED_RANGE_COUNT) {
            range_roots.extend(
                group
                    .par_iter()
                    .map(compute_root)
                    .collect::<Result<Vec<_>>>()?,
            );
            report_progress(
                "verifying",
                range_roots.len() as u64,
                key_bytes.len() as u64,
            );
        }
        Ok(self.range_roots.get_or_init(|| range_roots))
    }

    /// Returns the root of each partition of `partitioning`: computed from its records, or as
    /// listed if its file is missing.
    fn compute_partition_roots(
        &self,
        partitioning: Partitioning,
        report_progress: &Progress<'_>,
    ) -> Result<Vec<SubtreeRoot>> {
        let missing_partitions = self.list_missing_partitions();
        assert!(
            missing_partitions.is_empty() || partitioning == self.get_partitioning(),
            "a snapshot with missing partitions {missing_partitions:?} keeps its partitioning"
        );
        let range_count = list_key_bytes(partitioning, 0).len();
        let mut range_roots = self
            .compute_range_roots(report_progress)?
            .chunks(range_count);
        let compute_root = |partition: u16| match missing_partitions.contains(&partition) {
            true => self.get_metadata().partition_roots[usize::from(partition)],
            false => (range_roots.next())
                .and_then(|roots| fold_subtree_roots(roots).ok())
                .expect("the files cover a power of two of the ranges for each other partition"),
        };
        Ok((0..partitioning.partition_count())
            .map(compute_root)
            .collect())
    }

    /// Writes a new snapshot file at `path` with only the records of `partition`, and with the root
    /// of every partition. If partitions are [missing](Self::list_missing_partitions),
    /// `partitioning` must be the snapshot's.
    pub fn write_partition(
        &self,
        partitioning: Partitioning,
        partition: u16,
        path: &Path,
    ) -> Result<(), SnapshotError> {
        let mut writer = SnapshotWriter::create(path)?;
        for (file, chunk) in self.iter_chunks(list_key_bytes(partitioning, partition)) {
            writer.append_records(&file.read_chunk(chunk)?)?;
        }
        let partition_roots = match partitioning.partition_count() {
            1 => Vec::new(),
            _ => self.compute_partition_roots(partitioning, &|_, _, _| {})?,
        };
        let metadata = Metadata {
            partition_roots,
            ..self.get_metadata().clone()
        };
        Ok(writer.finish(metadata, partition)?)
    }
}
