//! Paging out a resident stripe, which may hold nearly all records of the store.
//!
//! The stripe is merged in parts of about one segment. Once a part's files are written, only their
//! index stays in memory, with an overlay of the later changes. The resident table has the hashes
//! of those changes, so nothing is read.

use std::sync::Arc;

use kiroa_types::Key;

use crate::{
    SegmentLimits, SegmentRange, Store,
    changes::REFERENCE_BITS,
    paged::{LoadingTable, PagedTable},
    path::Path,
    stripe::CursorMoves,
};

/// The records of a range are counted in 2^this steps, between which a block may take the lock.
const COUNT_STEP_BITS: u32 = 4;
/// The size of a packed record with a value of one byte.
const MIN_RECORD_BYTES: usize = size_of::<Key>() + 2;

/// Halves `range` until no part `has_more_records` than a segment holds. It asks just before it yields.
pub(crate) fn divide_range(
    range: SegmentRange,
    limits: SegmentLimits,
    has_more_records: impl Fn(SegmentRange, usize) -> bool,
) -> impl Iterator<Item = SegmentRange> {
    let (mut pending, max_count) = (vec![range], limits.max_segment_bytes / MIN_RECORD_BYTES);
    std::iter::from_fn(move || {
        let mut range = pending.pop()?;
        while range.depth < REFERENCE_BITS && has_more_records(range, max_count) {
            let [lower, upper] = range.to_halves();
            pending.push(upper);
            range = lower;
        }
        Some(range)
    })
}

/// Written segments of a resident stripe, which follow its cursor.
pub(super) struct Part {
    table: LoadingTable,
    /// The moves that `table` still lacks.
    moves: CursorMoves,
}

impl Part {
    /// `return_path` leads from the version of `table` to the start of `moves`.
    pub(super) fn new(table: PagedTable, return_path: Arc<Path>, moves: CursorMoves) -> Self {
        let table = LoadingTable::new(table);
        let mut part = Self { table, moves };
        part.apply_paths(&[return_path]);
        part
    }

    fn apply_paths(&mut self, paths: &[Arc<Path>]) {
        let paths = paths.iter().rev().map(|path| &**path);
        let changes = Path::collect_changes(paths, self.table.range());
        self.table.apply_changes(&changes, &[]);
    }

    /// Applies the moves so far, which releases their write sets.
    pub(super) fn follow_cursor(&mut self) {
        self.apply_paths(&self.moves.take_paths());
    }
}

impl Store {
    /// Divides `range`, which is within one stripe, into the ranges to merge one after another. The
    /// resident records of each fill at most about one segment when the iterator yields it.
    pub fn iter_merge_ranges(
        &self,
        range: SegmentRange,
        limits: SegmentLimits,
    ) -> impl Iterator<Item = SegmentRange> {
        divide_range(range, limits, |range, max_count| {
            self.has_more_resident_records(range, max_count)
        })
    }

    fn has_more_resident_records(&self, range: SegmentRange, max_count: usize) -> bool {
        let (stripe, mut count) = (&self.stripes[self.layout.find_stripe(range.first)], 0);
        (0..1 << COUNT_STEP_BITS).any(|index| {
            let contents = stripe.lock_contents();
            let table = contents.table.get_resident();
            if let Some(table) = table.filter(|table| table.record_count() > max_count) {
                count += table.count_records_in(range.select_part(COUNT_STEP_BITS, index));
            }
            count > max_count
        })
    }

    /// Pages out each stripe that consecutive `parts` tile.
    pub(super) fn install_parts(&self, mut parts: Vec<Part>) {
        let find_stripe = |part: &Part| self.layout.find_stripe(part.table.range().first);
        while let Some(index) = parts.first().map(find_stripe) {
            let count = parts
                .iter()
                .take_while(|it| find_stripe(it) == index)
                .count();
            let mut parts = Vec::from_iter(parts.drain(..count));
            let range = self.layout.get_stripe_range(index);
            if !range.is_tiled_by(parts.iter().map(|part| part.table.range())) {
                continue;
            }
            // Most moves are applied before the lock is taken.
            parts.iter_mut().for_each(Part::follow_cursor);
            let oldest_moves = parts[0].moves.clone();
            self.stripes[index].page_out(&oldest_moves, |resident| {
                let finish_part = |mut part: Part| {
                    part.follow_cursor();
                    part.table
                        .finish_with_hashes(|range| resident.hash_range(range))
                };
                PagedTable::join_tables(range, parts.into_iter().map(finish_part))
            });
        }
    }
}
