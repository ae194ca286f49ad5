//! Snapshots: the whole state at one height, in one file or in one file for each partition.

mod download;
mod export;
mod file;
mod ranges;
mod rebuild;
mod staged;
mod writer;

pub(crate) use rebuild::Rebuild;

use std::{
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use kiroa_trie::{
    Layout, SegmentRange, decode_records, fold_roots, fold_subtree_roots, hash_records,
};
use kiroa_types::{
    Hash, Header, Key, Partitioning, Rules, StateVersion, SubtreeRoot, Value,
    limits::MAX_PARTITIONS,
};
use rayon::prelude::*;

pub use download::{ExportTarget, PieceSource, fetch_header, fetch_rules};
pub use export::{Export, ExportLayout};
use file::{Chunk, Metadata, SnapshotFile};
use ranges::{RootFolder, divide_chunks};
pub use staged::StagedSnapshot;
use writer::SnapshotWriter;
pub use writer::write_base_snapshot;

use crate::{StorageError, directory::NamedFile, error::Result};

/// The file in a data directory from which a bootstrap loads its partition, and which it then
/// removes. See [`Snapshot::write_partition`].
pub const BASE_SNAPSHOT_NAME: &str = "base.snapshot";

/// Number of records that one thread of a verification holds, unless their keys were ground.
const HASHED_RECORD_COUNT: u64 = 1 << 16;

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

fn wrap_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> StorageError + use<> {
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

    pub(crate) fn count_partition_records(&self, layout: Layout) -> u64 {
        let chunks = self.iter_chunks(list_key_bytes(layout.partitioning(), layout.partition()));
        chunks.map(|(_, chunk)| u64::from(chunk.record_count)).sum()
    }

    /// Reads the records of each segment of `layout` in turn. Their order is not checked.
    pub(crate) fn iter_ranges(
        &self,
        layout: Layout,
    ) -> impl Iterator<Item = Result<(SegmentRange, Vec<u8>)>> {
        let chunks = self.iter_chunks(list_key_bytes(layout.partitioning(), layout.partition()));
        divide_chunks(
            chunks.map(|(file, chunk)| file.read_chunk(chunk)),
            layout.get_partition_range(),
            layout.segment_count().ilog2(),
        )
    }

    /// Checks a file that an operator may have put in a data directory: it must be that of the
    /// partition of `layout`, or a whole snapshot.
    pub(crate) fn check_base_partition(&self, layout: Layout) -> Result<(), SnapshotError> {
        let (file, count) = (&self.files[0], self.get_metadata().partition_roots.len());
        let partition = file.index.partition;
        if count > 0
            && (file.partitioning, partition) != (layout.partitioning(), layout.partition())
        {
            return Err(SnapshotError::WrongPartition { partition, count });
        }
        let own_chunks =
            self.iter_chunks(list_key_bytes(layout.partitioning(), layout.partition()));
        if own_chunks.count() == file.index.chunks.len() {
            return Ok(());
        }
        self.verify(&self.get_header(), &|_, _, _| {})
            .map_err(|error| match error {
                SnapshotError::WrongRoot { .. } => SnapshotError::ForeignRecords,
                error => error,
            })
    }

    /// Checks that the `root` of the partition of `layout` leads to the header's state root. Only the
    /// coordinator can do so for one partition's file from the import of an earlier release, which
    /// lists no roots.
    pub(crate) fn check_base_root(
        &self,
        layout: Layout,
        root: SubtreeRoot,
    ) -> Result<(), SnapshotError> {
        let mut roots = self.get_metadata().partition_roots.clone();
        match (
            roots.get_mut(usize::from(layout.partition())),
            layout.partitioning().partition_count(),
        ) {
            (Some(own_root), _) => *own_root = root,
            (None, 1) => roots.push(root),
            (None, _) => return Ok(()),
        }
        check_root(&self.get_header(), &roots)
    }

    /// Returns the root of the records whose keys begin with `key_byte`.
    fn hash_key_byte(&self, key_byte: u16) -> Result<SubtreeRoot> {
        let partitioning = Partitioning::new(MAX_PARTITIONS).expect("the limit is a power of two");
        let record_count = self.count_partition_records(Layout::new(partitioning, key_byte, 1)?);
        let range_count = (record_count / HASHED_RECORD_COUNT).next_power_of_two();
        let range_count = kiroa_trie::MAX_SEGMENTS.min(range_count as usize);
        let mut folder = RootFolder::default();
        for result in self.iter_ranges(Layout::new(partitioning, key_byte, range_count)?) {
            let (range, records) = result?;
            let root = hash_records(range, &records);
            folder.push_root(
                range,
                root.map_err(|error| self.files[0].file.report_damage(error))?,
            );
        }
        Ok(folder.finish())
    }

    /// Checks that the snapshot has the `trusted` header and that its records have that header's
    /// state root, together with the listed roots of [missing](Self::list_missing_partitions)
    /// partitions. Each thread holds a few megabytes of records at a time.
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
        let list_ranges =
            |file: &SnapshotFile| list_key_bytes(file.partitioning, file.index.partition);
        let key_bytes = self.files.iter().flat_map(list_ranges);
        let key_bytes: Vec<_> = key_bytes.map(|key_byte| key_byte as u16).collect();
        let mut range_roots = Vec::new();
        for group in key_bytes.chunks(rayon::current_num_threads()) {
            range_roots.extend(
                group
                    .par_iter()
                    .map(|&key_byte| self.hash_key_byte(key_byte))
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
