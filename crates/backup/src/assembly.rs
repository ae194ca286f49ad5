//! Assembling a verified snapshot from sources that are not trusted.
//!
//! The target's roots divide the state into *pieces*. Each piece is rebuilt from one supplier and
//! compared with its root before the next is fetched; after a failure, another supplier is asked.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    fs,
    ops::RangeInclusive,
    path::{Path, PathBuf},
};

use kiroa_storage::{Progress, Snapshot, SnapshotError, StagedSnapshot, StorageError};
use kiroa_trie::fold_roots;
use kiroa_types::{Hash, Header, SubtreeRoot};
use tokio::runtime::Handle;

use crate::{
    BackupError, Location, Source, Target,
    catalog::separate_damage,
    cursor::SegmentCursor,
    error::Result,
    log::KEY_BYTE_COUNT,
    log_cache::{LogCache, create_local_store},
    source::compute_header_hash,
    store::Store,
};

/// The object that keeps the target for a resumed assembly, when no validator may retain it.
const TARGET_NAME: &str = "target";

/// Which state to assemble. Without either value, it is a backup's latest.
#[derive(Clone, Copy, Debug, Default)]
pub struct Selector {
    /// Its height.
    pub height: Option<u64>,
    /// Its trusted header hash. Without it, the first source is trusted for the header.
    pub header_hash: Option<Hash>,
}

impl Selector {
    fn check_target(self, target: Target) -> Result<Target> {
        let (header, height) = (&target.rooted.header, target.rooted.get_height());
        let found = compute_header_hash(header, &target.runtime, &target.rules);
        let reason = match self {
            Self {
                height: Some(expected),
                ..
            } if expected != height => {
                format!("its header has height {height} instead of {expected}")
            }
            Self {
                header_hash: Some(expected),
                ..
            } if expected != found => {
                format!(
                    "height {height} has header hash {found}, but the trusted header hash is {expected}"
                )
            }
            _ if !target.rooted.has_valid_roots() => {
                format!("the roots of its pieces do not lead to the state root of height {height}")
            }
            _ => return Ok(target),
        };
        Err(BackupError::Invalid(reason))
    }
}

/// A key range whose root the trusted header covers.
struct Piece {
    key_bytes: RangeInclusive<u8>,
    root: SubtreeRoot,
}

impl Piece {
    fn describe_keys(&self) -> String {
        let (first, last) = (self.key_bytes.start(), self.key_bytes.end());
        format!("the keys that begin with {first:02x} to {last:02x}")
    }

    fn is_staged(&self, staged: &StagedSnapshot) -> bool {
        let roots: Option<Vec<_>> = self
            .key_bytes
            .clone()
            .map(|it| staged.get_root(it))
            .collect();
        roots.is_some_and(|roots| fold_roots(&roots) == fold_roots(&[self.root]))
    }
}

fn list_pieces(roots: &[SubtreeRoot]) -> impl Iterator<Item = Piece> {
    let count = KEY_BYTE_COUNT / roots.len();
    roots.iter().enumerate().map(move |(index, &root)| Piece {
        key_bytes: (index * count) as u8..=((index + 1) * count - 1) as u8,
        root,
    })
}

/// Returns whether `error` is one of the local files, so that no other source can help.
fn is_local_error(error: &BackupError) -> bool {
    matches!(
        error,
        BackupError::Snapshot(SnapshotError::Storage(StorageError::Io { .. }))
    )
}

/// A state that is being assembled in a directory. A later assembly there resumes it, also at another height.
pub struct Assembly<'a> {
    sources: &'a [Source],
    target: Target,
    staged: StagedSnapshot,
    /// The key bytes whose outdated files the log can bring to the target's height.
    reusable_key_bytes: BTreeSet<u8>,
    /// One for each source.
    log_caches: Vec<LogCache>,
    /// Each with the index of its source and log cache. The first is asked first.
    cursors: VecDeque<(usize, SegmentCursor<'a>)>,
    /// Why some sources have no cursor.
    refusals: Vec<String>,
}

/// Returns the directory of the copy of the log of `source`, for the chain of `header`.
fn get_log_directory(directory: &Path, source: &Source, header: &Header) -> PathBuf {
    let name = Hash::digest_parts(&[&header.version.lineage.0, source.format_name().as_bytes()]);
    directory.join(format!("{name:.16}"))
}

/// Lists the key bytes whose outdated files in `staged` one of `sources` can bring to `height`.
fn list_reusable_key_bytes(
    staged: &StagedSnapshot,
    sources: &[Source],
    height: u64,
) -> BTreeSet<u8> {
    let mut results = HashMap::new();
    BTreeSet::from_iter((0..=u8::MAX).filter(|&key_byte| {
        staged.read_outdated_header(key_byte).is_some_and(|header| {
            *results
                .entry(header.version)
                .or_insert_with(|| sources.iter().any(|it| it.can_reuse_state(&header, height)))
        })
    }))
}

impl Target {
    /// Finds the header that `selector` names, in the `directory` of an interrupted assembly or in
    /// the first of `sources` that has it. It creates no file.
    pub fn find(
        runtime: &Handle,
        sources: &[Source],
        selector: Selector,
        directory: &Path,
    ) -> Result<Self> {
        if selector.header_hash.is_some() && directory.exists() {
            let store = Store::open(runtime.clone(), Location::Directory(directory.to_owned()))?;
            if let Ok(stored) = separate_damage(store.read_object(TARGET_NAME))?
                && let Ok(target) = selector.check_target(stored.body)
            {
                return Ok(Self {
                    failed_source_names: stored.chunks,
                    ..target
                });
            }
        }
        let mut causes = Vec::new();
        for source in sources {
            match source
                .find_target(selector)
                .and_then(|it| selector.check_target(it))
            {
                Ok(target) => {
                    let failed_sources = sources[..causes.len()].iter();
                    return Ok(Self {
                        failed_source_names: failed_sources
                            .map(|it| it.format_name().into())
                            .collect(),
                        ..target
                    });
                }
                Err(error) => causes.push(format!("{}: {error}", source.format_name())),
            }
        }
        let subject = "the header".to_owned();
        Err(BackupError::NoSource { subject, causes })
    }
}

impl<'a> Assembly<'a> {
    /// Creates `directory`, or resumes the assembly in it. Only one process may use it at a time.
    /// A thread for each validator may use `runtime` for a while after the assembly has ended.
    pub fn open(
        runtime: &Handle,
        sources: &'a [Source],
        target: Target,
        directory: &Path,
    ) -> Result<Self> {
        let store = create_local_store(runtime.clone(), directory.to_owned())?;
        if let Ok(stored) = separate_damage(store.read_object::<Target>(TARGET_NAME))? {
            let (old_header, header) = (stored.body.rooted.header, target.rooted.header);
            for source in sources {
                if old_header != header && source.can_reuse_state(&old_header, target.get_height())
                {
                    let [old_path, path] =
                        [old_header, header].map(|it| get_log_directory(directory, source, &it));
                    // After a failure, that log is fetched again.
                    fs::rename(old_path, path).ok();
                }
            }
        }
        store.write_object(TARGET_NAME, &target, target.failed_source_names.clone())?;
        let Target {
            rooted,
            runtime: runtime_name,
            rules,
            failed_source_names,
        } = target.clone();
        let staged =
            StagedSnapshot::open(directory.join("state"), rooted.header, runtime_name, rules)?;
        let mut assembly = Self {
            sources,
            reusable_key_bytes: list_reusable_key_bytes(&staged, sources, target.get_height()),
            target,
            staged,
            log_caches: Vec::new(),
            cursors: VecDeque::new(),
            refusals: Vec::new(),
        };
        for (source_index, source) in sources.iter().enumerate() {
            let (name, path) = (
                source.format_name(),
                get_log_directory(directory, source, &rooted.header),
            );
            assembly.log_caches.push(LogCache::open(
                runtime.clone(),
                path,
                source,
                rooted.get_height(),
            )?);
            let create_cursor = |supplier| (source_index, SegmentCursor::new(supplier));
            match source.list_suppliers(rooted.get_height()) {
                Ok(suppliers) => assembly
                    .cursors
                    .extend(suppliers.into_iter().map(create_cursor)),
                Err(error) => assembly.refusals.push(format!("{name}: {error}")),
            }
        }
        // A validator that is silent or below the height would fail only after its timeout.
        let cursors = assembly.cursors.make_contiguous();
        cursors.sort_by_key(|&(index, _)| {
            failed_source_names.contains(&sources[index].format_name().into())
        });
        Ok(assembly)
    }

    /// Returns whether `key_byte` has a file, which may be outdated.
    fn has_file(&self, key_byte: u8) -> bool {
        self.staged.get_root(key_byte).is_some() || self.reusable_key_bytes.contains(&key_byte)
    }

    /// Writes the missing files of `piece` from the first cursor.
    fn write_missing_files(&mut self, piece: &Piece, report_progress: &Progress<'_>) -> Result<()> {
        let (source_index, cursor) = &mut self.cursors[0];
        let (source, log_cache) = (
            &self.sources[*source_index],
            &self.log_caches[*source_index],
        );
        for key_byte in piece.key_bytes.clone() {
            report_progress("rebuilding", key_byte.into(), KEY_BYTE_COUNT as u64);
            if self.staged.get_root(key_byte).is_none() {
                let read_write_set = |height| log_cache.read_write_set(source, key_byte, height);
                if self.reusable_key_bytes.remove(&key_byte) {
                    let Err(error) = self.staged.update_file(key_byte, read_write_set) else {
                        continue;
                    };
                    // A base may need other blocks of the log.
                    tracing::warn!(%error, "cannot update the key ranges of the earlier run");
                    self.reusable_key_bytes.clear();
                }
                self.staged
                    .write_file(key_byte, cursor.iter_segments(key_byte), read_write_set)?;
            }
        }
        Ok(())
    }

    /// Completes `piece` from the first cursor. If its root is wrong, it keeps none of its files.
    fn fetch_piece(&mut self, piece: &Piece, report_progress: &Progress<'_>) -> Result<()> {
        loop {
            let has_earlier_files = piece.key_bytes.clone().any(|it| self.has_file(it));
            self.write_missing_files(piece, report_progress)?;
            if piece.is_staged(&self.staged) {
                return Ok(());
            }
            piece
                .key_bytes
                .clone()
                .try_for_each(|it| self.staged.remove_file(it))?;
            // The wrong records may have come from another supplier.
            if !has_earlier_files {
                self.log_caches[self.cursors[0].0].clear()?;
                return Err(BackupError::Invalid(format!(
                    "its records do not have their root at height {}",
                    self.target.rooted.get_height()
                )));
            }
        }
    }

    /// Asks each supplier for `piece` until one succeeds, which then stays the first.
    fn fetch_from_any_supplier(
        &mut self,
        piece: &Piece,
        report_progress: &Progress<'_>,
    ) -> Result<()> {
        let mut causes = self.refusals.clone();
        for _ in 0..self.cursors.len() {
            let error = match self.fetch_piece(piece, report_progress) {
                Err(error) if !is_local_error(&error) => error,
                result => return result,
            };
            let (source_index, cursor) = &mut self.cursors[0];
            let source = self.sources[*source_index].format_name();
            tracing::warn!(source, %error, "cannot get {}", piece.describe_keys());
            causes.push(format!("{source}: {error}"));
            cursor.clear_queue();
            self.cursors.rotate_left(1);
        }
        causes.dedup();
        let subject = piece.describe_keys();
        Err(BackupError::NoSource { subject, causes })
    }

    /// Fetches the missing pieces, and returns the snapshot, whose records have the header's state root.
    pub fn fetch_snapshot(mut self, report_progress: &Progress<'_>) -> Result<Snapshot> {
        let kept_count = (0..=u8::MAX).filter(|&it| self.has_file(it)).count();
        if kept_count > 0 {
            tracing::info!("resuming with {kept_count} of {KEY_BYTE_COUNT} key ranges");
        }
        for piece in list_pieces(&self.target.rooted.roots.clone()) {
            if !piece.is_staged(&self.staged) {
                self.fetch_from_any_supplier(&piece, report_progress)?;
            }
        }
        // The import needs their space.
        self.log_caches.into_iter().try_for_each(LogCache::close)?;
        Ok(self.staged.finish()?)
    }
}
