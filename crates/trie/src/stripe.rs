//! One stripe: its table, hash tree, cursor and locks.
//!
//! A parallel section under a lock must use `run_locked_tasks`.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use kiroa_types::{Hash, Key, SubtreeRoot};
use parking_lot::{
    Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockUpgradableReadGuard, RwLockWriteGuard,
};

use crate::{
    MemoryUsage, StoreError,
    buffer::Growth,
    encoding::{Entry, apply_entries},
    hash_tree::HashTree,
    node::is_leaf,
    paged::{BucketReads, NodeChange, OpenKeys, PagedTable, SharedBucket, Stall},
    path::Path,
    record::RecordRef,
    shape::PrefixRange,
    subtree::HashedTable,
    table::{PreparedChange, Table},
    undo_tree::{UndoTree, is_dense},
    version::{StripeSummary, Version},
};

/// Each version keeps the hash tree down to this level.
pub(crate) const TOP_LEVEL: u32 = 6;
pub(crate) const TOP_NODE_BYTES: usize = size_of::<Hash>() << (TOP_LEVEL + 1);

/// The records at the cursor. A resident stripe may become paged, but not the reverse.
#[expect(
    clippy::large_enum_variant,
    reason = "each stripe has one, and lookups should not follow a box"
)]
pub(crate) enum StripeTable {
    Resident(Table),
    Paged(PagedTable),
}

impl StripeTable {
    #[inline(always)]
    pub(crate) fn get_resident(&self) -> Option<&Table> {
        match self {
            Self::Resident(table) => Some(table),
            Self::Paged(_) => None,
        }
    }

    /// Returns the table of a stripe that was found to be paged.
    pub(crate) fn as_paged(&self) -> &PagedTable {
        match self {
            Self::Resident(_) => unreachable!("a paged stripe never becomes resident"),
            Self::Paged(table) => table,
        }
    }

    fn as_paged_mut(&mut self) -> &mut PagedTable {
        match self {
            Self::Resident(_) => unreachable!("a paged stripe never becomes resident"),
            Self::Paged(table) => table,
        }
    }

    fn as_replayed(&mut self) -> &mut Table {
        match self {
            Self::Resident(table) => table,
            Self::Paged(_) => unreachable!("the replay lock keeps the stripe resident"),
        }
    }
}

type PathList = Mutex<Vec<Arc<Path>>>;

/// The paths along which a cursor moved, in their order, since a merge last took them.
#[derive(Clone, Default)]
pub(crate) struct CursorMoves(Arc<PathList>);

impl CursorMoves {
    pub(crate) fn take_paths(&self) -> Vec<Arc<Path>> {
        std::mem::take(&mut *self.0.lock())
    }
}

pub(crate) struct Contents {
    pub(crate) table: StripeTable,
    /// The version that the table holds.
    pub(crate) cursor: Arc<Version>,
    /// The [`CursorMoves`] of the merges in progress.
    merges: Mutex<Vec<Weak<PathList>>>,
}

impl Contents {
    /// Returns a list that receives every later move of the cursor.
    pub(crate) fn record_moves(&self) -> CursorMoves {
        let moves = CursorMoves::default();
        self.merges.lock().push(Arc::downgrade(&moves.0));
        moves
    }

    /// Returns whether `moves` has received every move since its creation.
    fn is_followed_by(&self, moves: &CursorMoves) -> bool {
        (self.merges.lock().iter()).any(|other| other.as_ptr() == Arc::as_ptr(&moves.0))
    }

    fn set_cursor(&mut self, cursor: &Arc<Version>, path: &Arc<Path>) {
        self.cursor = cursor.clone();
        self.merges.get_mut().retain(|moves| {
            let moves = moves.upgrade();
            moves
                .inspect(|moves| moves.lock().push(path.clone()))
                .is_some()
        });
    }
}

/// Aligned so that the locks of two stripes never share a cache line.
#[repr(align(128))]
pub(crate) struct Stripe {
    index: usize,
    /// The hashes of a resident table. Locked before `contents`, and for the whole of a cursor
    /// move, so it matches the table whenever it is free. Readers do not take it, so they wait for
    /// table updates only.
    tree: Mutex<HashTree>,
    contents: RwLock<Contents>,
    /// Copies from `contents` for callers that must not wait.
    is_resident: AtomicBool,
    usage: Mutex<MemoryUsage>,
    prepared_bytes: AtomicU64,
}

impl Stripe {
    /// Takes `table`, which holds the stripe's records at `version`. Only a resident one is hashed.
    pub(crate) fn new(index: usize, table: StripeTable, version: &Arc<Version>) -> Self {
        let tree = table
            .get_resident()
            .map_or_else(HashTree::new, HashTree::build);
        Self {
            index,
            is_resident: table.get_resident().is_some().into(),
            usage: Mutex::new(measure_memory(&table, &tree)),
            prepared_bytes: AtomicU64::default(),
            tree: Mutex::new(tree),
            contents: RwLock::new(Contents {
                table,
                cursor: version.clone(),
                merges: Mutex::default(),
            }),
        }
    }

    /// Returns false only if the stripe is paged.
    pub(crate) fn is_resident(&self) -> bool {
        self.is_resident.load(Relaxed)
    }

    pub(crate) fn get_memory_usage(&self) -> MemoryUsage {
        *self.usage.lock()
    }

    pub(crate) fn get_prepared_bytes(&self) -> u64 {
        self.prepared_bytes.load(Relaxed)
    }

    fn record_prepared_bytes(&self, table: &StripeTable) {
        let byte_count = (table.get_resident()).map_or(0, |it| it.prepared().count_bytes());
        self.prepared_bytes.store(byte_count as u64, Relaxed);
    }

    /// See [`Table::prepare_keys`]. Readers wait only while the entries are inserted.
    pub(crate) fn prepare_keys(&self, keys: &[&Key], max_bytes: usize) {
        let contents = self.contents.upgradable_read();
        let Some(table) = contents.table.get_resident().filter(|_| !keys.is_empty()) else {
            return;
        };
        let insertion = table.prepare_keys(keys, max_bytes);
        let mut contents = RwLockUpgradableReadGuard::upgrade(contents);
        if let StripeTable::Resident(table) = &mut contents.table {
            table.insert_prepared_keys(insertion, max_bytes);
        }
        self.record_prepared_bytes(&contents.table);
    }

    /// Waits for a table update to end, and prevents the next.
    pub(crate) fn lock_contents(&self) -> RwLockReadGuard<'_, Contents> {
        self.contents.read()
    }

    /// Like `lock_contents`, but returns `None` instead of waiting.
    pub(crate) fn try_lock_contents(&self) -> Option<RwLockReadGuard<'_, Contents>> {
        self.contents.try_read()
    }

    /// Like `lock_contents`, with the hashes of a resident table.
    pub(crate) fn lock_hashes(&self) -> (MutexGuard<'_, HashTree>, RwLockReadGuard<'_, Contents>) {
        (self.tree.lock(), self.contents.read())
    }

    /// Calls `visit` with the cursor and the paged table, while the sorted `keys` are open in it.
    pub(crate) fn view_open_keys<R>(
        &self,
        keys: &[RecordRef<'_>],
        reads: &mut BucketReads,
        visit: impl FnOnce(&Arc<Version>, &PagedTable, &OpenKeys<'_>) -> Result<R, StoreError>,
    ) -> Result<R, Stall> {
        if reads.is_empty() {
            let contents = self.contents.read();
            let table = contents.table.as_paged();
            if let Some(open_keys) = table.find_open_keys(keys, reads)? {
                return Ok(visit(&contents.cursor, table, &open_keys)?);
            }
        }
        let contents = &mut *self.contents.write();
        let table = contents.table.as_paged_mut();
        let result = table.open_keys(keys, reads);
        let result = result.and_then(|open_keys| Ok(visit(&contents.cursor, table, &open_keys)?));
        *self.usage.lock() = table.measure_memory();
        result
    }

    /// Caches those of a peer's `buckets` that match the paged table, and returns their number.
    pub(crate) fn import_buckets(
        &self,
        buckets: &[SharedBucket<'_>],
        height: u64,
        pinned_height: Option<u64>,
    ) -> u64 {
        let mut contents = self.contents.write();
        let table = contents.table.as_paged_mut();
        let bucket_count = table.import_buckets(buckets, height, pinned_height);
        *self.usage.lock() = table.measure_memory();
        bucket_count
    }

    /// See [`PagedTable::trim_cache`].
    pub(crate) fn trim_cache(&self, limit_bytes: usize, pinned_height: Option<u64>) {
        let mut contents = self.contents.write();
        let table = contents.table.as_paged_mut();
        table.trim_cache(limit_bytes, pinned_height);
        *self.usage.lock() = table.measure_memory();
    }

    /// Gives `version` this stripe's summary, unless it has it.
    pub(crate) fn hash_version(
        &self,
        version: &Arc<Version>,
        reads: &mut BucketReads,
    ) -> Result<(), Stall> {
        let mut tree = self.tree.lock();
        match version.get_summary(self.index) {
            Some(_) => Ok(()),
            None => self.move_cursor(&mut tree, version, reads),
        }
    }

    /// Moves the cursor of a resident stripe from `source` to `version`, if it is there.
    pub(crate) fn hash_resident_version(&self, source: &Arc<Version>, version: &Arc<Version>) {
        let mut tree = self.tree.lock();
        if self.is_resident() && Arc::ptr_eq(&self.contents.read().cursor, source) {
            // It fails only for a removed version, and then changes nothing.
            _ = self.move_cursor(&mut tree, version, &mut BucketReads::default());
        }
    }

    /// Does the page faults of the stripe's next growth now, without holding a lock.
    pub(crate) fn prefault_growth(&self) {
        let tree_growths = self.tree.lock().list_growths();
        let table_growths = self
            .contents
            .read()
            .table
            .get_resident()
            .map(Table::list_growths);
        let growths = table_growths.into_iter().flatten().chain(tree_growths);
        growths.flatten().for_each(Growth::prefault_pages);
    }

    pub(crate) fn has_removed_cursor(&self) -> bool {
        self.contents.read().cursor.is_removed()
    }

    /// Moves the cursor to `version`, even if that is already hashed.
    pub(crate) fn reset_cursor(
        &self,
        version: &Arc<Version>,
        reads: &mut BucketReads,
    ) -> Result<(), Stall> {
        self.move_cursor(&mut self.tree.lock(), version, reads)
    }

    /// Sets the cursor without changing the table. No merge in progress can follow that.
    pub(crate) fn replace_cursor(&self, cursor: &Arc<Version>) {
        let (_tree, mut contents) = (self.tree.lock(), self.contents.write());
        contents.cursor = cursor.clone();
        contents.merges.get_mut().clear();
    }

    pub(crate) fn count_replayed_records(&self) -> u64 {
        self.contents.write().table.as_replayed().record_count() as u64
    }

    /// Applies consecutive groups of entries to the table of a replay. Returns the dirty prefixes.
    pub(crate) fn apply_entries(
        &self,
        groups: Vec<Vec<Entry<'_>>>,
    ) -> Result<Vec<u64>, StoreError> {
        let (mut contents, mut dirty_prefixes) = (self.contents.write(), Vec::new());
        for entries in groups {
            apply_entries(contents.table.as_replayed(), &entries, &mut dirty_prefixes)?;
        }
        Ok(dirty_prefixes)
    }

    /// Hashes the table of a replay, which holds `version`.
    pub(crate) fn finish_replay(&self, version: &Arc<Version>, dirty_prefixes: Vec<u64>) {
        let (mut tree, mut contents) = (self.tree.lock(), self.contents.write());
        let table = contents.table.as_replayed();
        tree.update_prefixes(table, dirty_prefixes);
        version.set_summary(
            self.index,
            summarize_stripe(table, &tree, UndoTree::default()),
        );
        *self.usage.lock() = measure_memory(&contents.table, &tree);
        self.record_prepared_bytes(&contents.table);
        contents.cursor = version.clone();
    }

    /// Replaces the paged records in `range` with the table of a merge, which `finish_table` brings
    /// to the cursor. It does nothing if a replay or another merge has overtaken that merge, since
    /// the stripe's own table and files then remain valid.
    pub(crate) fn install_table(
        &self,
        range: PrefixRange,
        moves: &CursorMoves,
        finish_table: impl FnOnce() -> PagedTable,
    ) {
        let (tree, mut contents) = (self.tree.lock(), self.contents.write());
        let is_following = contents.is_followed_by(moves);
        let table = contents.table.as_paged_mut();
        if !is_following || table.widen_to_segments(range) != range {
            return;
        }
        let mut merged = finish_table();
        table.exchange_segments(&mut merged);
        *self.usage.lock() = table.measure_memory();
        // Freeing the memory and closing the files takes milliseconds.
        drop((tree, contents, merged));
    }

    /// As [`Self::install_table`], for all records of a resident stripe, which `finish_table` receives.
    pub(crate) fn page_out(
        &self,
        moves: &CursorMoves,
        finish_table: impl FnOnce(HashedTable<'_>) -> PagedTable,
    ) {
        let (mut tree, mut contents) = (self.tree.lock(), self.contents.write());
        let table = contents.table.get_resident();
        let Some(table) = table.filter(|_| contents.is_followed_by(moves)) else {
            return;
        };
        let merged = finish_table(HashedTable { table, tree: &tree });
        assert_eq!(merged.hash_range(merged.range()), tree.as_nodes()[1]);
        *self.usage.lock() = merged.measure_memory();
        let replaced = std::mem::replace(&mut contents.table, StripeTable::Paged(merged));
        let replaced_tree = std::mem::replace(&mut *tree, HashTree::new());
        self.is_resident.store(false, Relaxed);
        self.record_prepared_bytes(&contents.table);
        // Freeing the memory takes milliseconds.
        drop((tree, contents, replaced, replaced_tree));
    }

    fn move_cursor(
        &self,
        tree: &mut HashTree,
        version: &Arc<Version>,
        reads: &mut BucketReads,
    ) -> Result<(), Stall> {
        let mut contents = self.contents.write();
        // `prune` marks versions, then checks each cursor under this lock, then cuts an edge.
        // Checking under the lock therefore keeps the cursor off the part that is cut away.
        if version.is_removed() {
            return Err(StoreError::UnknownVersion(version.id).into());
        }
        let path = Arc::new(Path::find(&contents.cursor, version)?);
        let table = match &mut contents.table {
            StripeTable::Resident(table) => table,
            StripeTable::Paged(table) => {
                let changes = Path::collect_changes([&*path], table.range());
                let result =
                    table.apply_changes(&changes, table.range().depth + TOP_LEVEL + 1, reads);
                *self.usage.lock() = table.measure_memory();
                let mut node_changes = result?;
                // The old hashes must be those of the version's parent.
                if !matches!(path.steps(), [step] if !step.is_undo) {
                    node_changes
                        .iter_mut()
                        .for_each(NodeChange::forget_old_hash);
                }
                contents.set_cursor(version, &path);
                let contents = RwLockWriteGuard::downgrade(contents);
                let summary =
                    summarize_paged_stripe(contents.table.as_paged(), node_changes, reads)?;
                version.set_summary(self.index, summary);
                return Ok(());
            }
        };
        let mut dirty_prefixes = Vec::new();
        let (undo_tree, prepared_changes) =
            (self.apply_sibling_difference(table, &path, &mut dirty_prefixes))
                .unwrap_or_else(|| apply_steps(table, tree, &path, version, &mut dirty_prefixes));
        contents.set_cursor(version, &path);
        let contents = RwLockWriteGuard::downgrade(contents);
        let table = contents
            .table
            .get_resident()
            .expect("the lock was not released");
        tree.update_buckets(table, dirty_prefixes, &prepared_changes);
        version.set_summary(self.index, summarize_stripe(table, tree, undo_tree));
        self.record_prepared_bytes(&contents.table);
        *self.usage.lock() = measure_memory(&contents.table, tree);
        Ok(())
    }

    /// If `path` leads to a sibling with mostly the same changes, applies only the others. Returns
    /// the undo tree of the path's target, and the result of [`Table::apply_last_delta`].
    fn apply_sibling_difference(
        &self,
        table: &mut Table,
        path: &Path,
        dirty_prefixes: &mut Vec<u64>,
    ) -> Option<(UndoTree, Vec<PreparedChange>)> {
        let (range, [target, source]) = (table.shape().range, path.steps().as_array()?);
        let summary = (source.version.get_summary(self.index))
            .filter(|_| source.is_undo && !target.is_undo)?;
        let target_delta = target.find_delta(range.first);
        let difference =
            (target_delta.changes).subtract_changes(source.find_delta(range.first).changes);
        let delta = difference.to_delta(false);
        let changes = delta.list_changes();
        // The source's undo tree lacks the nodes above a cluster of further changes.
        let even_level = TOP_LEVEL.max((changes.len() / 2 + 1).ilog2());
        if changes.len() > target_delta.list_changes().len()
            || is_dense(changes, range.depth + even_level)
        {
            return None;
        }
        let prepared_changes = table.apply_last_delta(delta, dirty_prefixes);
        Some((summary.undo_tree.share_with_sibling(), prepared_changes))
    }
}

/// Applies each step of `path`, which leads to `version`. Returns that version's undo tree, and the
/// result of [`Table::apply_last_delta`].
fn apply_steps(
    table: &mut Table,
    tree: &mut HashTree,
    path: &Path,
    version: &Arc<Version>,
    dirty_prefixes: &mut Vec<u64>,
) -> (UndoTree, Vec<PreparedChange>) {
    let (range, mut undo_tree) = (table.shape().range, UndoTree::default());
    for (index, step) in path.steps().iter().enumerate().rev() {
        let delta = step.find_delta(range.first);
        if Arc::ptr_eq(&step.version, version)
            && is_dense(delta.list_changes(), range.depth + TOP_LEVEL)
        {
            tree.update_prefixes(table, std::mem::take(dirty_prefixes));
            undo_tree = UndoTree::new(HashedTable { table, tree }, delta.list_changes());
        }
        if index == 0 {
            return (undo_tree, table.apply_last_delta(delta, dirty_prefixes));
        }
        table.apply_delta(delta, dirty_prefixes);
    }
    (undo_tree, Vec::new())
}

fn measure_memory(table: &StripeTable, tree: &HashTree) -> MemoryUsage {
    match table {
        StripeTable::Resident(table) => {
            MemoryUsage::from_resident_bytes(table.count_bytes() + tree.count_bytes())
        }
        StripeTable::Paged(table) => table.measure_memory(),
    }
}

fn summarize_stripe(table: &Table, tree: &HashTree, undo_tree: UndoTree) -> StripeSummary {
    let nodes = &tree.as_nodes()[..2 * table.shape().bucket_count.min(1 << TOP_LEVEL)];
    let mut records = Vec::new();
    if is_leaf(&nodes[1]) {
        table.collect_records(table.shape().range, 1, &mut records);
    }
    let root = match records.first() {
        Some(&(&key, value)) => SubtreeRoot::Leaf {
            key,
            value_hash: Hash::digest(value),
        },
        None if nodes[1] == Hash::ZERO => SubtreeRoot::Empty,
        None => SubtreeRoot::Internal(nodes[1]),
    };
    StripeSummary {
        root,
        top_nodes: nodes.into(),
        undo_tree,
        node_changes: Box::default(),
    }
}

/// If it stalls, the next attempt finds the cursor moved, and the summary has no `node_changes`.
fn summarize_paged_stripe(
    table: &PagedTable,
    node_changes: Vec<NodeChange>,
    reads: &mut BucketReads,
) -> Result<StripeSummary, Stall> {
    let top_nodes = table.compute_top_nodes(TOP_LEVEL);
    Ok(StripeSummary {
        root: table.describe_root(top_nodes[1], reads)?,
        top_nodes,
        undo_tree: UndoTree::default(),
        node_changes: node_changes.into(),
    })
}
