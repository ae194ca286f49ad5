//! A snapshot that is assembled from one file for each first key byte, in any order, and over any
//! number of processes.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use kiroa_trie::Layout;
use kiroa_types::{Header, Partitioning, Rules, StateVersion, SubtreeRoot, limits::MAX_PARTITIONS};

use super::{
    Metadata, Snapshot, SnapshotError, check_root, get_partition_path, rebuild::Rebuild, wrap_io,
    writer::SnapshotWriter,
};
use crate::{RangeRecords, StorageError};

/// The records of one key byte are rebuilt in this many stripes.
const STRIPE_COUNT: usize = 32;

/// The files of a snapshot that is not complete yet.
pub struct StagedSnapshot {
    directory: PathBuf,
    metadata: Metadata,
    /// The root of the file of each key byte that has one.
    roots: Vec<Option<SubtreeRoot>>,
}

fn create_layout(key_byte: u8) -> Layout {
    let partitioning = Partitioning::new(MAX_PARTITIONS).expect("the limit is a power of two");
    Layout::new(partitioning, key_byte.into(), STRIPE_COUNT).expect("each key byte is a partition")
}

fn remove_existing_file(path: &Path) -> Result<(), StorageError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(wrap_io("remove", path)),
    }
}

fn create_rebuild<F>(key_byte: u8, version: StateVersion, read_write_set: F) -> Rebuild<F> {
    Rebuild {
        layout: create_layout(key_byte),
        version,
        read_write_set,
        should_check_values: false,
    }
}

impl StagedSnapshot {
    /// A segment for [`Self::write_file`] has at least this depth.
    pub const SEGMENT_DEPTH: u32 = (MAX_PARTITIONS * STRIPE_COUNT).ilog2();

    /// Opens or creates `directory`. It keeps and hashes the intact files of this snapshot. Those
    /// of another become *outdated* files, from which [`Self::update_file`] can start.
    pub fn open(
        directory: PathBuf,
        header: Header,
        runtime: String,
        rules: Rules,
    ) -> Result<Self, StorageError> {
        kiroa_types::create_durable_directory(&directory).map_err(wrap_io("create", &directory))?;
        let metadata = Metadata {
            header,
            runtime: Some(runtime),
            rules: Some(rules),
            // They are unknown until the last file is written, and only a missing file needs them.
            partition_roots: vec![SubtreeRoot::Empty; MAX_PARTITIONS],
        };
        let mut staged = Self {
            directory,
            metadata,
            roots: vec![None; MAX_PARTITIONS],
        };
        for key_byte in 0..=u8::MAX {
            let path = staged.get_path(key_byte);
            let root = match Snapshot::open(&path) {
                Ok(file) if *file.get_metadata() != staged.metadata => {
                    let result = fs::rename(&path, staged.get_outdated_path(key_byte));
                    result.map_err(wrap_io("rename", &path))?;
                    None
                }
                result => result.and_then(|it| it.hash_key_byte(key_byte.into())).ok(),
            };
            match root {
                Some(root) => staged.roots[usize::from(key_byte)] = Some(root),
                None => staged.remove_file(key_byte)?,
            }
        }
        Ok(staged)
    }

    fn get_path(&self, key_byte: u8) -> PathBuf {
        get_partition_path(&self.directory, key_byte.into())
    }

    fn get_outdated_path(&self, key_byte: u8) -> PathBuf {
        self.get_path(key_byte).with_extension("outdated")
    }

    /// Returns the header of the outdated file of `key_byte`, if there is one.
    pub fn read_outdated_header(&self, key_byte: u8) -> Option<Header> {
        Some(
            Snapshot::open(&self.get_outdated_path(key_byte))
                .ok()?
                .get_header(),
        )
    }

    /// Returns the root of the records in the file of `key_byte`, if there is one.
    pub fn get_root(&self, key_byte: u8) -> Option<SubtreeRoot> {
        self.roots[usize::from(key_byte)]
    }

    /// Removes the file of `key_byte`, if there is one.
    pub fn remove_file(&mut self, key_byte: u8) -> Result<(), StorageError> {
        self.roots[usize::from(key_byte)] = None;
        remove_existing_file(&self.get_path(key_byte))
    }

    /// Writes the missing file of `key_byte` from `segments`, which must cover its keys in order.
    /// `read_write_set` returns the changes of those keys at a height between a segment's and the
    /// snapshot's. Memory holds about 128 MiB of records, or one stripe if that is larger.
    pub fn write_file<E: From<StorageError> + From<SnapshotError>>(
        &mut self,
        key_byte: u8,
        segments: impl Iterator<Item = Result<RangeRecords, E>>,
        read_write_set: impl FnMut(u64) -> Result<Bytes, E>,
    ) -> Result<(), E> {
        let rebuild = create_rebuild(key_byte, self.metadata.header.version, read_write_set);
        let mut writer = SnapshotWriter::create(&self.get_path(key_byte))?;
        let root = rebuild.write_records(segments, &mut |it| writer.append_records(it))?;
        writer.finish(self.metadata.clone(), key_byte.into())?;
        self.roots[usize::from(key_byte)] = Some(root);
        Ok(remove_existing_file(&self.get_outdated_path(key_byte))?)
    }

    /// Like [`Self::write_file`], with the records of the outdated file of `key_byte` as the segments.
    pub fn update_file<E: From<StorageError> + From<SnapshotError>>(
        &mut self,
        key_byte: u8,
        read_write_set: impl FnMut(u64) -> Result<Bytes, E>,
    ) -> Result<(), E> {
        let outdated = Snapshot::open(&self.get_outdated_path(key_byte))?;
        let height = outdated.get_header().version.height;
        let segments = outdated.iter_ranges(create_layout(key_byte)).map(|result| {
            let (range, records) = result?;
            Ok(RangeRecords {
                range,
                height,
                records,
            })
        });
        self.write_file(key_byte, segments, read_write_set)
    }

    /// Returns the root that [`Self::write_file`] would get at `version`, but writes nothing. It also
    /// refuses a wrong change that a later one replaces, so a right root holds for the heights in between.
    pub fn hash_segments<E: From<StorageError>>(
        key_byte: u8,
        version: StateVersion,
        segments: impl Iterator<Item = Result<RangeRecords, E>>,
        read_write_set: impl FnMut(u64) -> Result<Bytes, E>,
    ) -> Result<SubtreeRoot, E> {
        let rebuild = Rebuild {
            should_check_values: true,
            ..create_rebuild(key_byte, version, read_write_set)
        };
        rebuild.write_records(segments, &mut |_| Ok(()))
    }

    /// Returns the snapshot, whose records have its header's state root. Every file must exist.
    pub fn finish(self) -> Result<Snapshot, SnapshotError> {
        let roots: Option<Vec<_>> = self.roots.into_iter().collect();
        let roots = roots.expect("every key byte has a file");
        check_root(&self.metadata.header, &roots)?;
        let snapshot = Snapshot::open(&self.directory)?;
        snapshot.range_roots.get_or_init(|| roots);
        Ok(snapshot)
    }
}
