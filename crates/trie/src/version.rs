//! The tree of versions, linked by write sets.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering},
};

use kiroa_types::{Hash, StateVersion, SubtreeRoot};
use parking_lot::Mutex;

use crate::{
    WriteSet,
    change_filter::{ChangeFilter, FilterSet},
    node::fold_subtrees,
    paged::NodeChange,
    undo_tree::UndoTree,
};

/// What hashing a stripe leaves in a version.
pub(crate) struct StripeSummary {
    pub(crate) root: SubtreeRoot,
    /// The first few levels of the hash tree. They spare a proof most of the rehashing.
    pub(crate) top_nodes: Box<[Hash]>,
    /// For older proofs in a resident stripe.
    pub(crate) undo_tree: UndoTree,
    /// For older proofs in a paged stripe, and for the log. Sorted by range.
    pub(crate) node_changes: Box<[NodeChange]>,
}

/// The link from a version to its parent.
#[derive(Clone)]
pub(crate) struct Edge {
    pub(crate) parent: Arc<Version>,
    pub(crate) write_set: WriteSet,
}

/// One version. It outlives its removal while a cursor or a call still refers to it.
pub(crate) struct Version {
    pub(crate) id: StateVersion,
    pub(crate) record_count: u64,
    /// Set once every summary is.
    pub(crate) root: OnceLock<SubtreeRoot>,
    summaries: Box<[OnceLock<StripeSummary>]>,
    /// Number of edges from the store's first version.
    pub(crate) generation: u64,
    /// Holds the write set from the first search of a long path through it.
    filter: OnceLock<Arc<ChangeFilter>>,
    /// Shared with the parent.
    filters: Arc<FilterSet>,
    /// Cut when the version becomes the oldest and no cursor can need it any more.
    edge: Mutex<Option<Edge>>,
    is_removed: AtomicBool,
}

impl Version {
    pub(crate) fn new(
        id: StateVersion,
        record_count: u64,
        stripe_count: usize,
        edge: Option<Edge>,
    ) -> Arc<Self> {
        Arc::new(Self {
            id,
            record_count,
            root: OnceLock::new(),
            summaries: (0..stripe_count).map(|_| OnceLock::new()).collect(),
            generation: edge.as_ref().map_or(0, |edge| edge.parent.generation + 1),
            filter: OnceLock::new(),
            filters: edge
                .as_ref()
                .map_or_else(Arc::default, |edge| edge.parent.filters.clone()),
            edge: Mutex::new(edge),
            is_removed: AtomicBool::new(false),
        })
    }

    pub(crate) fn get_summary(&self, stripe_index: usize) -> Option<&StripeSummary> {
        self.summaries[stripe_index].get()
    }

    /// Lists the roots of the stripes, which are all hashed.
    pub(crate) fn list_stripe_roots(&self) -> Vec<SubtreeRoot> {
        let summaries = self.summaries.iter();
        summaries
            .map(|summary| summary.get().expect("every stripe is hashed").root)
            .collect()
    }

    /// Returns and keeps the root above the stripes, which are all hashed.
    pub(crate) fn fold_root(&self) -> SubtreeRoot {
        *self
            .root
            .get_or_init(|| fold_subtrees(&self.list_stripe_roots()))
    }

    /// Keeps `summary`, unless the stripe has one.
    pub(crate) fn set_summary(&self, stripe_index: usize, summary: StripeSummary) {
        self.summaries[stripe_index].get_or_init(|| summary);
    }

    /// Returns a filter that holds `write_set`, which is that of the version's edge.
    pub(crate) fn get_filter(&self, write_set: &WriteSet) -> &Arc<ChangeFilter> {
        (self.filter).get_or_init(|| self.filters.add_write_set(self.generation, write_set))
    }

    pub(crate) fn get_edge(&self) -> Option<Edge> {
        self.edge.lock().clone()
    }

    pub(crate) fn cut_edge(&self) {
        let edge = self.edge.lock().take();
        drop(edge);
    }

    pub(crate) fn is_removed(&self) -> bool {
        self.is_removed.load(Ordering::SeqCst)
    }

    pub(crate) fn mark_removed(&self) {
        self.is_removed.store(true, Ordering::SeqCst);
    }

    /// Returns whether the parent exists and is not removed.
    pub(crate) fn has_retained_parent(&self) -> bool {
        self.edge
            .lock()
            .as_ref()
            .is_some_and(|edge| !edge.parent.is_removed())
    }
}

impl Drop for Version {
    /// Frees a chain of ancestors in a loop, since recursion could overflow the stack.
    fn drop(&mut self) {
        let mut edge = self.edge.get_mut().take();
        while let Some(mut parent) = edge.and_then(|edge| Arc::into_inner(edge.parent)) {
            edge = parent.edge.get_mut().take();
        }
    }
}
