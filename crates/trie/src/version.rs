//! The tree of versions, linked by write sets.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering},
};

use kiroa_types::{Hash, StateVersion, SubtreeRoot};
use parking_lot::Mutex;

use crate::{StoreError, WriteSet, changes::Delta};

/// What hashing a stripe leaves in a version.
#[derive(Debug)]
pub(crate) struct StripeSummary {
    pub(crate) root: SubtreeRoot,
    /// The first few levels of the hash tree. They spare a proof most of the rehashing.
    pub(crate) top_nodes: Box<[Hash]>,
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
    pub(crate) summaries: Box<[OnceLock<StripeSummary>]>,
    /// Number of edges from the store's first version.
    generation: u64,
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
            edge: Mutex::new(edge),
            is_removed: AtomicBool::new(false),
        })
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

/// The write sets that lead from one version to another. Edges never change, so a path that is
/// found is right even if its versions are removed meanwhile.
pub(crate) struct Path {
    pub(crate) source: Arc<Version>,
    /// Each write set, and whether it is undone.
    steps: Vec<(WriteSet, bool)>,
}

impl Path {
    /// Finds the path through the closest common ancestor. Pruning keeps a cursor connected to
    /// every retained version, so if `source` is one, a failure means that `target` is removed.
    pub(crate) fn find(source: &Arc<Version>, target: &Arc<Version>) -> Result<Self, StoreError> {
        let (mut steps, mut redo_steps) = (Vec::new(), Vec::new());
        let (mut undo_end, mut redo_start) = (source.clone(), target.clone());
        while !Arc::ptr_eq(&undo_end, &redo_start) {
            let is_undo = undo_end.generation > redo_start.generation;
            let (version, steps) = if is_undo {
                (&mut undo_end, &mut steps)
            } else {
                (&mut redo_start, &mut redo_steps)
            };
            let edge = version
                .get_edge()
                .ok_or(StoreError::UnknownVersion(target.id))?;
            steps.push((edge.write_set, is_undo));
            *version = edge.parent;
        }
        steps.extend(redo_steps.into_iter().rev());
        Ok(Self {
            source: source.clone(),
            steps,
        })
    }

    /// Lists, for each write set in the order in which they apply, the delta of every stripe.
    pub(crate) fn list_steps(&self) -> impl DoubleEndedIterator<Item = Vec<Delta<'_>>> {
        self.steps.iter().map(|(write_set, is_undo)| {
            let stripes = write_set.stripes().iter();
            stripes.map(|stripe| stripe.to_delta(*is_undo)).collect()
        })
    }

    /// Lists one stripe's deltas in the order in which they apply.
    pub(crate) fn list_deltas(&self, stripe_index: usize) -> impl Iterator<Item = Delta<'_>> {
        self.steps
            .iter()
            .map(move |(write_set, is_undo)| write_set.stripes()[stripe_index].to_delta(*is_undo))
            .filter(|delta| !delta.list_changes().is_empty())
    }
}
