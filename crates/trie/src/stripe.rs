//! One stripe: its table, hash tree, cursor and locks.
//!
//! No lock is held across a parallel section: a waiting rayon worker runs other jobs, which might need it.

use std::sync::Arc;

use kiroa_types::{Hash, SubtreeRoot};
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};

use crate::{
    StoreError,
    buffer::Growth,
    encoding::{Entry, apply_entries},
    hash_tree::HashTree,
    node::is_leaf,
    table::Table,
    version::{Path, StripeSummary, Version},
    view::View,
};

/// Number of leading hash tree entries that each version keeps: seven levels.
const TOP_NODE_COUNT: usize = 128;

struct Contents {
    table: Table,
    /// The version that the table holds.
    cursor: Arc<Version>,
}

/// Aligned so that the locks of two stripes never share a cache line.
#[repr(align(128))]
pub(crate) struct Stripe {
    index: usize,
    /// Locked before `contents`, and for the whole of a cursor move, so it matches the table
    /// whenever it is free. Readers do not take it, so they wait for table updates only.
    tree: Mutex<HashTree>,
    contents: RwLock<Contents>,
}

/// Gives views of one version, reusing the path to it while the stripes' cursors agree.
pub(crate) struct Reader<'a> {
    version: &'a Arc<Version>,
    path: Option<Path>,
}

impl<'a> Reader<'a> {
    pub(crate) fn new(version: &'a Arc<Version>) -> Self {
        Self {
            version,
            path: None,
        }
    }

    /// Calls `visit` with the records of `stripe` at the version.
    pub(crate) fn view_records<R>(
        &mut self,
        stripe: &Stripe,
        visit: impl FnOnce(&View<'_>) -> R,
    ) -> Result<R, StoreError> {
        self.view_contents(stripe.index, &stripe.contents.read(), visit)
    }

    /// Like `view_records`, but returns `None` instead of waiting for a cursor move.
    pub(crate) fn try_view_records<R>(
        &mut self,
        stripe: &Stripe,
        visit: impl FnOnce(&View<'_>) -> R,
    ) -> Option<Result<R, StoreError>> {
        let contents = stripe.contents.try_read()?;
        Some(self.view_contents(stripe.index, &contents, visit))
    }

    fn view_contents<R>(
        &mut self,
        stripe_index: usize,
        contents: &Contents,
        visit: impl FnOnce(&View<'_>) -> R,
    ) -> Result<R, StoreError> {
        let path = match self.path.take() {
            Some(path) if Arc::ptr_eq(&path.source, &contents.cursor) => path,
            _ => Path::find(&contents.cursor, self.version)?,
        };
        let deltas = self.path.insert(path).list_deltas(stripe_index).collect();
        Ok(visit(&View {
            table: &contents.table,
            deltas,
        }))
    }

    /// Like `view_records`, with the hash tree nodes that match the view's table.
    pub(crate) fn view_nodes<R>(
        &mut self,
        stripe: &Stripe,
        visit: impl FnOnce(&View<'_>, &[Hash]) -> R,
    ) -> Result<R, StoreError> {
        let tree = stripe.tree.lock();
        self.view_records(stripe, |view| visit(view, tree.as_nodes()))
    }
}

impl Stripe {
    /// Hashes `table`, which holds the stripe's records at `version`.
    pub(crate) fn new(index: usize, table: Table, version: &Arc<Version>) -> Self {
        let tree = HashTree::build(&table);
        version.summaries[index].get_or_init(|| summarize_stripe(&table, &tree));
        Self {
            index,
            tree: Mutex::new(tree),
            contents: RwLock::new(Contents {
                table,
                cursor: version.clone(),
            }),
        }
    }

    /// Gives `version` this stripe's summary, unless it has it.
    pub(crate) fn hash_version(&self, version: &Arc<Version>) -> Result<(), StoreError> {
        let mut tree = self.tree.lock();
        match version.summaries[self.index].get() {
            Some(_) => Ok(()),
            None => self.move_cursor(&mut tree, version),
        }
    }

    /// Does the page faults of the stripe's next growth now, without holding a lock.
    pub(crate) fn prefault_growth(&self) {
        let tree_growth = self.tree.lock().predict_growth();
        let table_growths = self.contents.read().table.list_growths();
        let growths = table_growths.into_iter().chain([tree_growth]);
        growths.flatten().for_each(Growth::prefault_pages);
    }

    pub(crate) fn has_removed_cursor(&self) -> bool {
        self.contents.read().cursor.is_removed()
    }

    /// Moves the cursor to `version`, even if that is already hashed.
    pub(crate) fn reset_cursor(&self, version: &Arc<Version>) -> Result<(), StoreError> {
        self.move_cursor(&mut self.tree.lock(), version)
    }

    /// Sets the cursor without changing the table.
    pub(crate) fn replace_cursor(&self, cursor: &Arc<Version>) {
        let _tree = self.tree.lock();
        self.contents.write().cursor = cursor.clone();
    }

    pub(crate) fn count_records(&self) -> u64 {
        self.contents.read().table.record_count() as u64
    }

    /// Applies consecutive groups of entries to the table of a replay. Returns the dirty prefixes.
    pub(crate) fn apply_entries(
        &self,
        groups: Vec<Vec<Entry<'_>>>,
    ) -> Result<Vec<u64>, StoreError> {
        let (table, mut dirty_prefixes) = (&mut self.contents.write().table, Vec::new());
        for entries in groups {
            apply_entries(table, &entries, &mut dirty_prefixes)?;
        }
        Ok(dirty_prefixes)
    }

    /// Hashes the table of a replay, which holds `version`.
    pub(crate) fn finish_replay(&self, version: &Arc<Version>, dirty_prefixes: &[u64]) {
        let (mut tree, mut contents) = (self.tree.lock(), self.contents.write());
        tree.update_prefixes(&contents.table, dirty_prefixes);
        version.summaries[self.index].get_or_init(|| summarize_stripe(&contents.table, &tree));
        contents.cursor = version.clone();
    }

    fn move_cursor(&self, tree: &mut HashTree, version: &Arc<Version>) -> Result<(), StoreError> {
        let mut contents = self.contents.write();
        // `prune` marks versions, then checks each cursor under this lock, then cuts an edge.
        // Checking under the lock therefore keeps the cursor off the part that is cut away.
        if version.is_removed() {
            return Err(StoreError::UnknownVersion(version.id));
        }
        let path = Path::find(&contents.cursor, version)?;
        let mut dirty_prefixes = Vec::new();
        for delta in path.list_deltas(self.index) {
            contents.table.apply_delta(delta, &mut dirty_prefixes);
        }
        contents.cursor = version.clone();
        let contents = RwLockWriteGuard::downgrade(contents);
        tree.update_prefixes(&contents.table, &dirty_prefixes);
        version.summaries[self.index].get_or_init(|| summarize_stripe(&contents.table, tree));
        Ok(())
    }
}

fn summarize_stripe(table: &Table, tree: &HashTree) -> StripeSummary {
    let nodes = &tree.as_nodes()[..TOP_NODE_COUNT.min(2 * table.shape().bucket_count)];
    let mut records = Vec::new();
    if is_leaf(&nodes[1]) {
        table.collect_records(table.shape().range, &mut records);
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
    }
}
