//! The write sets that lead from one version to another, and the search for keys in them.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use crate::{
    StoreError, WriteSet,
    change_filter::{ChangeFilter, GENERATIONS_PER_FILTER},
    changes::Delta,
    record::RecordRef,
    shape::PrefixRange,
    table::BURST_SIZE,
    version::Version,
    view::keep_first_changes,
};

/// Up to this many write sets are searched directly, which is faster than building their filters.
const MAX_UNFILTERED_STEPS: usize = 2;
/// Enough for the reads of several blocks, each from two cursors.
const MAX_CACHED_PATHS: usize = 16;

/// The edge from the parent of `version` to it, or the reverse.
pub(crate) struct Step {
    pub(crate) version: Arc<Version>,
    write_set: WriteSet,
    pub(crate) is_undo: bool,
}

impl Step {
    /// Returns the delta of the stripe that covers `prefix`.
    #[inline(always)]
    pub(crate) fn find_delta(&self, prefix: u64) -> Delta<'_> {
        self.write_set.find_stripe(prefix).to_delta(self.is_undo)
    }
}

/// Consecutive steps in one direction that are searched together.
struct StepGroup {
    first_index: usize,
    /// Has one of the lowest bits set for each step.
    step_mask: u32,
    /// The filter of all the steps, and the first one's bit in it.
    filter: Option<(Arc<ChangeFilter>, u32)>,
    is_undo: bool,
}

impl StepGroup {
    /// Returns the part of `step_mask` that may hold `prefix`.
    #[inline(always)]
    fn find_steps(&self, prefix: u64) -> u32 {
        let Some((filter, first_bit)) = &self.filter else {
            return self.step_mask;
        };
        let generations = filter.find_generations(prefix);
        match self.is_undo {
            true => generations >> first_bit & self.step_mask,
            false => generations.reverse_bits() >> (31 - first_bit) & self.step_mask,
        }
    }
}

/// Edges never change, so a path that is found is right even if its versions are removed meanwhile.
pub(crate) struct Path {
    /// From the target to the source, so the first step that changes a key has its value.
    steps: Vec<Step>,
    groups: OnceLock<Vec<StepGroup>>,
}

/// The path from a version to itself.
pub(crate) static EMPTY_PATH: Path = Path {
    steps: Vec::new(),
    groups: OnceLock::new(),
};

impl Path {
    /// Finds the path through the closest common ancestor. Pruning keeps a cursor connected to
    /// every retained version, so if `source` is one, a failure means that `target` is removed.
    pub(crate) fn find(source: &Arc<Version>, target: &Arc<Version>) -> Result<Self, StoreError> {
        let (mut undo_steps, mut steps) = (Vec::new(), Vec::new());
        let (mut undo_end, mut redo_start) = (source.clone(), target.clone());
        while !Arc::ptr_eq(&undo_end, &redo_start) {
            let is_undo = undo_end.generation > redo_start.generation;
            let (version, steps) = if is_undo {
                (&mut undo_end, &mut undo_steps)
            } else {
                (&mut redo_start, &mut steps)
            };
            let edge = version
                .get_edge()
                .ok_or(StoreError::UnknownVersion(target.id))?;
            steps.push(Step {
                version: std::mem::replace(version, edge.parent),
                write_set: edge.write_set,
                is_undo,
            });
        }
        steps.extend(undo_steps.into_iter().rev());
        Ok(Self {
            steps,
            groups: OnceLock::new(),
        })
    }

    /// Returns the path from the target to the source.
    pub(crate) fn to_inverse(&self) -> Self {
        let invert_step = |step: &Step| Step {
            version: step.version.clone(),
            write_set: step.write_set.clone(),
            is_undo: !step.is_undo,
        };
        Self {
            steps: self.steps.iter().rev().map(invert_step).collect(),
            groups: OnceLock::new(),
        }
    }

    /// Appends the changes in `range`, which is within one stripe, the last to apply first.
    #[inline]
    pub(crate) fn append_changes<'a>(
        &'a self,
        range: PrefixRange,
        records: &mut Vec<RecordRef<'a>>,
    ) {
        for step in &self.steps {
            let delta = step.find_delta(range.first);
            let changes = delta.select_changes(range).iter();
            records.extend(changes.map(|change| (&change.key, delta.get_value(change))));
        }
    }

    /// Returns the sorted keys in `range` that consecutive `paths` change, with their final values.
    /// The last path to apply comes first.
    pub(crate) fn collect_changes<'a>(
        paths: impl IntoIterator<Item = &'a Self>,
        range: PrefixRange,
    ) -> Vec<RecordRef<'a>> {
        let mut changes = Vec::new();
        for path in paths {
            path.append_changes(range, &mut changes);
        }
        keep_first_changes(&mut changes);
        changes
    }

    /// Returns the steps from the target to the source.
    #[inline(always)]
    pub(crate) fn steps(&self) -> &[Step] {
        &self.steps
    }

    /// Returns whether a search uses filters. Without them, a search for a key visits every delta
    /// that changes one of its neighbors, until the key is found.
    #[inline(always)]
    pub(crate) fn is_filtered(&self) -> bool {
        self.steps.len() > MAX_UNFILTERED_STEPS
    }

    /// Builds the filters that a search needs, if no earlier call did.
    pub(crate) fn prepare_search(&self) {
        self.get_groups();
    }

    #[inline(always)]
    fn get_groups(&self) -> &[StepGroup] {
        self.groups.get_or_init(|| self.group_steps())
    }

    fn group_steps(&self) -> Vec<StepGroup> {
        let mut groups: Vec<StepGroup> = Vec::new();
        for (index, step) in self.steps.iter().enumerate() {
            let filter = self
                .is_filtered()
                .then(|| step.version.get_filter(&step.write_set));
            let can_join = |group: &&mut StepGroup| {
                let group_filter = group.filter.as_ref().map(|(filter, _)| filter);
                group.is_undo == step.is_undo
                    && group_filter.map(Arc::as_ptr) == filter.map(Arc::as_ptr)
            };
            if let Some(group) = groups.last_mut().filter(can_join) {
                group.step_mask = group.step_mask << 1 | 1;
                continue;
            }
            let bit = (step.version.generation % GENERATIONS_PER_FILTER) as u32;
            groups.push(StepGroup {
                first_index: index,
                step_mask: 1,
                filter: filter.map(|filter| (filter.clone(), bit)),
                is_undo: step.is_undo,
            });
        }
        groups
    }

    /// Starts to load the memory that a search for `prefixes` reads first.
    #[inline(always)]
    pub(crate) fn prefetch_search(&self, prefixes: &[u64]) {
        for (filter, _) in self
            .get_groups()
            .iter()
            .filter_map(|group| group.filter.as_ref())
        {
            prefixes
                .iter()
                .for_each(|&prefix| filter.prefetch_prefix(prefix));
        }
    }

    /// Calls `visit` with the index of each of up to [`BURST_SIZE`] `prefixes` and the deltas that
    /// may hold it in the sense of [`ChangeFilter`], in the order of the steps, until it returns true.
    #[inline(always)]
    pub(crate) fn search_deltas<'a>(
        &'a self,
        prefixes: &[u64],
        mut visit: impl FnMut(usize, Delta<'a>) -> bool,
    ) {
        let mut is_found = [false; BURST_SIZE];
        for group in self.get_groups() {
            let steps = &self.steps[group.first_index..];
            // The index of each prefix that has further steps to search, and their mask.
            let (mut pending, mut pending_count) = ([(0, 0); BURST_SIZE], 0);
            for (index, &prefix) in prefixes.iter().enumerate() {
                let mask = group.find_steps(prefix);
                pending[pending_count] = (index as u32, mask);
                pending_count += usize::from((mask != 0) & !is_found[index]);
            }
            let mut deltas = [steps[0].find_delta(0); BURST_SIZE];
            while pending_count > 0 {
                for (delta, &(index, mask)) in deltas.iter_mut().zip(&pending[..pending_count]) {
                    let prefix = prefixes[index as usize];
                    *delta = steps[mask.trailing_zeros() as usize].find_delta(prefix);
                    delta.changes.prefetch_index(prefix);
                }
                let (mut hits, mut hit_count) = ([0u8; BURST_SIZE], 0);
                for (position, &(index, _)) in pending[..pending_count].iter().enumerate() {
                    hits[hit_count] = position as u8;
                    hit_count += usize::from(
                        deltas[position]
                            .changes
                            .may_contain(prefixes[index as usize]),
                    );
                }
                let hits = hits[..hit_count]
                    .iter()
                    .map(|&position| usize::from(position));
                let hits = hits.map(|position| (pending[position].0 as usize, deltas[position]));
                for (index, delta) in hits.clone() {
                    delta.changes.prefetch_candidates(prefixes[index]);
                }
                hits.for_each(|(index, delta)| is_found[index] = visit(index, delta));
                for position in 0..std::mem::take(&mut pending_count) {
                    let (index, mask) = pending[position];
                    pending[pending_count] = (index, mask & (mask - 1));
                    pending_count +=
                        usize::from((mask & (mask - 1) != 0) & !is_found[index as usize]);
                }
            }
        }
    }
}

/// A path with its source and target.
type CachedPath = ([Arc<Version>; 2], Arc<Path>);

/// Recently found long paths. A block's reads all take the same one.
#[derive(Default)]
pub(crate) struct PathCache(Mutex<Vec<CachedPath>>);

impl PathCache {
    /// Returns the result of [`Path::find`].
    pub(crate) fn find_path(
        &self,
        source: &Arc<Version>,
        target: &Arc<Version>,
    ) -> Result<Arc<Path>, StoreError> {
        if source.generation.abs_diff(target.generation) <= MAX_UNFILTERED_STEPS as u64 {
            return Path::find(source, target).map(Arc::new);
        }
        let has_ends = |ends: &[Arc<Version>; 2]| {
            Arc::ptr_eq(&ends[0], source) && Arc::ptr_eq(&ends[1], target)
        };
        if let Some((_, path)) = self.0.lock().iter().rfind(|(ends, _)| has_ends(ends)) {
            return Ok(path.clone());
        }
        let path = Arc::new(Path::find(source, target)?);
        let mut paths = self.0.lock();
        if paths.len() == MAX_CACHED_PATHS {
            paths.remove(0);
        }
        paths.push(([source.clone(), target.clone()], path.clone()));
        Ok(path)
    }

    /// Releases the versions that the paths keep in memory.
    pub(crate) fn clear_paths(&self) {
        let paths = std::mem::take(&mut *self.0.lock());
        drop(paths);
    }
}
