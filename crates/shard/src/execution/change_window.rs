//! The serial executor's knowledge of the shared cells in the blocks above a read version.
//!
//! The entries form a queue, and those of one hash bucket a list from the newest to the oldest, as in
//! an LZ77 compressor. An insertion is one store, and expiry costs nothing.

use std::{collections::VecDeque, hint::select_unpredictable};

use kiroa_planner::{CellIdentity, MAX_WINDOW_ENTRIES, WindowQueue, ZeroedArray};
use kiroa_types::{Cells, Value, prefetch_ahead, prefetch_line};
use zerocopy::{FromBytes, IntoBytes};

use super::{
    bitmap::{has_bit, insert_bit},
    datum::Datum,
    prefetched::Prefetched,
};

/// The number of cells by which loads of entries run ahead. Loads from the index, which name those
/// entries, run ahead twice as far.
pub(super) const PREFETCH_DISTANCE: usize = 16;
/// The number of cells whose searches of earlier blocks advance together.
const MAX_LOOKUPS: usize = 128;
/// The least number of buckets for each entry.
const BUCKETS_PER_ENTRY: usize = 3;

/// The meaning of an [`Entry::word`].
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes)]
#[repr(transparent)]
struct Content(u32);

impl Content {
    /// None yet: the entry is in the current block, whose entries have the order of its cells.
    const CELL: Self = Self(0);
    /// The sum of the block's credits.
    const CREDIT: Self = Self(1);
    /// The counter after the block.
    const COUNTER: Self = Self(2);
    /// The number of the element of `other_values` with the value after the block.
    const OTHER_VALUE: Self = Self(3);
}

/// One shared cell in one block.
#[derive(Clone, Copy, FromBytes, IntoBytes)]
#[repr(C)]
struct Entry {
    identity: CellIdentity,
    word: u64,
    /// The distance to the previous entry of the bucket, or at least to the window's start.
    distance: u32,
    content: Content,
}

/// The search for the base value of a cell in the earlier blocks.
#[derive(Clone, Copy)]
struct Lookup<'a> {
    identity: CellIdentity,
    value: Prefetched<'a>,
    /// The sum of the credits above `position`.
    credit: u64,
    /// The next entry to visit, or 0.
    position: u32,
    cell: u32,
}

/// The numbers of entries and of other values that a block added.
struct BlockSize {
    entry_count: usize,
    other_value_count: usize,
}

/// The shared cells of the window's blocks and of the current block.
#[derive(Default)]
pub(super) struct ChangeWindow {
    /// For each bucket, the position of its newest entry plus `floor`, with wraparound. The length
    /// is a power of two. An expired stamp that wraps into the window leads to the entries of
    /// another bucket, which match no identity of this one.
    stamps: ZeroedArray<u32>,
    floor: u32,
    /// The entry at position 1 is first.
    entries: WindowQueue<Entry>,
    other_values: VecDeque<Value>,
    expired_value_count: u64,
    /// The blocks before the current one.
    blocks: VecDeque<BlockSize>,
    /// The number of entries before the current block.
    block_start: usize,
    has_current_block: bool,
    /// A bit for each cell of the current block, which is set once it has its base value.
    is_loaded: Vec<u64>,
}

impl ChangeWindow {
    /// Keeps the last `depth` blocks and starts another, or returns `None` if there are fewer.
    /// `cells` are those of the last block.
    pub(super) fn begin_block(&mut self, depth: usize, cells: &Cells) -> Option<()> {
        if self.has_current_block {
            self.finish_block(cells);
        }
        let previous_count = self.entries.count_items();
        for block in self.blocks.drain(..self.blocks.len().checked_sub(depth)?) {
            self.entries.remove_first(block.entry_count);
            self.other_values.drain(..block.other_value_count);
            self.expired_value_count += block.other_value_count as u64;
        }
        self.block_start = self.entries.count_items();
        self.floor = (self.floor).wrapping_add((previous_count - self.block_start) as u32);
        self.has_current_block = true;
        self.is_loaded.clear();
        Some(())
    }

    /// Removes every block and keeps the memory.
    pub(super) fn remove_blocks(&mut self) {
        self.floor = self.floor.wrapping_add(self.entries.count_items() as u32);
        self.entries.remove_first(self.entries.count_items());
        self.other_values.clear();
        self.blocks.clear();
        (self.block_start, self.has_current_block) = (0, false);
    }

    /// Returns the number of entries for which the index has memory.
    pub(super) fn get_capacity(&self) -> usize {
        self.stamps.len() / BUCKETS_PER_ENTRY
    }

    /// Makes room for `added_count` more cells, or returns `None` if the window cannot hold them.
    pub(super) fn reserve_entries(&mut self, added_count: usize) -> Option<()> {
        let previous_count = self.entries.count_items();
        let entry_count =
            Some(previous_count + added_count).filter(|&count| count <= MAX_WINDOW_ENTRIES)?;
        self.entries.reserve_items(added_count);
        if self.stamps.len() <= BUCKETS_PER_ENTRY * entry_count {
            self.stamps =
                ZeroedArray::new((BUCKETS_PER_ENTRY * entry_count + 1).next_power_of_two());
            self.floor = 0;
            for index in 0..previous_count {
                let bucket = self.find_bucket(&self.entries[index].identity);
                let position = index as u32 + 1;
                self.entries[index].distance =
                    position - std::mem::replace(&mut self.stamps[bucket], position);
            }
        }
        Some(())
    }

    #[inline(always)]
    fn find_bucket(&self, identity: &CellIdentity) -> usize {
        u32::from_le_bytes(identity.as_chunks().0[0]) as usize & (self.stamps.len() - 1)
    }

    /// Returns the position of the newest entry in the bucket of `identity`, or 0.
    #[inline(always)]
    fn get_newest_position(&self, identity: &CellIdentity) -> u32 {
        let position = self.stamps[self.find_bucket(identity)].wrapping_sub(self.floor);
        select_unpredictable(position as usize <= self.entries.count_items(), position, 0)
    }

    /// Returns the position of the current block's entry of `identity`, or else of the bucket's newest
    /// entry in an earlier block, or 0.
    #[inline(always)]
    fn find_position(&self, identity: &CellIdentity) -> u32 {
        let mut position = self.get_newest_position(identity);
        while position as usize > self.block_start {
            let entry = &self.entries[position as usize - 1];
            if entry.identity == *identity {
                break;
            }
            position = position.saturating_sub(entry.distance);
        }
        position
    }

    #[inline(always)]
    fn push_entry(&mut self, identity: &CellIdentity) {
        let position = self.entries.count_items() as u32 + 1;
        let distance = position - self.get_newest_position(identity);
        let bucket = self.find_bucket(identity);
        self.stamps[bucket] = self.floor.wrapping_add(position);
        self.entries.push_item(Entry {
            identity: *identity,
            word: 0,
            distance,
            content: Content::CELL,
        });
    }

    /// Returns the index of the current block's cell for `identities[offset]`, which is the next one
    /// if that identity is new, and starts loading what later offsets need.
    #[inline(always)]
    fn bind_cell(&mut self, identities: &[CellIdentity], offset: usize) -> u32 {
        if let Some(later) = identities.get(offset + 2 * PREFETCH_DISTANCE) {
            prefetch_line(&self.stamps[self.find_bucket(later)]);
            prefetch_ahead(later);
        }
        if let Some(later) = identities.get(offset + PREFETCH_DISTANCE) {
            let position = self.get_newest_position(later) as usize;
            self.entries.prefetch_item(position.wrapping_sub(1));
        }
        let identity = &identities[offset];
        let position = self.find_position(identity) as usize;
        let cell = position.checked_sub(self.block_start + 1);
        cell.unwrap_or_else(|| {
            self.push_entry(identity);
            self.count_block_entries() - 1
        }) as u32
    }

    /// Appends to `cell_indexes` the block's cell for each of `identities`.
    #[inline(never)]
    pub(super) fn bind_cells(&mut self, identities: &[CellIdentity], cell_indexes: &mut Vec<u32>) {
        cell_indexes.extend((0..identities.len()).map(|offset| self.bind_cell(identities, offset)));
        self.is_loaded
            .resize(self.count_block_entries().div_ceil(64), 0);
    }

    /// Gives each of the block's cells with `cell_indexes` its base value unless it has one.
    /// `rest` starts with their prefetched values. Returns the other bytes, or `None` if a value is
    /// malformed.
    ///
    /// All slices of a block prefetch at one version, so any of them yields the same base value, and
    /// the block's own changes apply on top of it before or after this call.
    #[inline(never)]
    pub(super) fn load_cells<'a>(
        &mut self,
        cell_indexes: &[u32],
        mut rest: &'a [u8],
        cells: &mut Cells,
    ) -> Option<&'a [u8]> {
        let mut lookups = Vec::with_capacity(MAX_LOOKUPS);
        for (offset, &cell) in cell_indexes.iter().enumerate() {
            if let Some(&later) = cell_indexes.get(offset + 2 * PREFETCH_DISTANCE) {
                cells.prefetch_cell(later as usize);
            }
            prefetch_ahead(rest.as_ptr());
            let value = Prefetched::take(&mut rest)?;
            if !insert_bit(&mut self.is_loaded, cell) {
                continue;
            }
            if self.block_start == 0 {
                load_base_value(cells, cell, value, Datum::NONE);
                continue;
            }
            let index = self.block_start + cell as usize;
            let entry = &self.entries[index];
            let position = (index as u32 + 1).saturating_sub(entry.distance);
            self.entries
                .prefetch_item((position as usize).wrapping_sub(1));
            lookups.push(Lookup {
                identity: entry.identity,
                value,
                credit: 0,
                position,
                cell,
            });
            if lookups.len() == MAX_LOOKUPS {
                self.finish_lookups(&mut lookups, cells);
            }
        }
        self.finish_lookups(&mut lookups, cells);
        Some(rest)
    }

    /// Loads the base value of each of `lookups` into its cell.
    /// They advance one entry at a time, so that the cache misses of different lists overlap.
    #[inline(never)]
    fn finish_lookups(&self, lookups: &mut Vec<Lookup<'_>>, cells: &mut Cells) {
        while !lookups.is_empty() {
            lookups.retain_mut(|lookup| {
                let Some(change) = self.advance_lookup(lookup) else {
                    self.entries.prefetch_item(lookup.position as usize - 1);
                    return true;
                };
                load_base_value(cells, lookup.cell, lookup.value, change);
                false
            });
        }
    }

    /// Visits one entry, and returns the cell's net change in the window if that ends the search.
    #[inline(always)]
    fn advance_lookup(&self, lookup: &mut Lookup<'_>) -> Option<Datum<'_>> {
        if let Some(index) = lookup.position.checked_sub(1) {
            let entry = &self.entries[index as usize];
            let is_match = entry.identity == lookup.identity;
            if is_match & (entry.content == Content::COUNTER) {
                return Some(Datum::Counter(entry.word).add_credit(lookup.credit));
            }
            if is_match & (entry.content == Content::OTHER_VALUE) {
                let index = (entry.word - self.expired_value_count) as usize;
                return Some(Datum::Bytes(self.other_values[index].as_bytes()));
            }
            let is_credit = is_match & (entry.content == Content::CREDIT);
            lookup.credit =
                (lookup.credit).wrapping_add(select_unpredictable(is_credit, entry.word, 0));
            lookup.position = lookup.position.saturating_sub(entry.distance);
        }
        (lookup.position == 0).then_some(Datum::Credit(lookup.credit))
    }

    /// Records the state of the current block's shared cells.
    fn finish_block(&mut self, cells: &Cells) {
        let previous_value_count = self.other_values.len();
        for index in self.block_start..self.entries.count_items() {
            let entry = &mut self.entries[index];
            let cell = index - self.block_start;
            let is_known = has_bit(&self.is_loaded, cell as u32) | cells.is_written(cell);
            (entry.content, entry.word) = match cells.resolve_counter(cell) {
                // Without a value, the cell holds 0 plus its credits.
                Some(word) => (
                    select_unpredictable(is_known, Content::COUNTER, Content::CREDIT),
                    word,
                ),
                None => {
                    let number = self.expired_value_count + self.other_values.len() as u64;
                    self.other_values.push_back(cells.resolve_value(cell));
                    (Content::OTHER_VALUE, number)
                }
            };
        }
        self.blocks.push_back(BlockSize {
            entry_count: self.entries.count_items() - self.block_start,
            other_value_count: self.other_values.len() - previous_value_count,
        });
    }

    /// Returns the number of shared cells of the current block.
    #[inline(always)]
    pub(super) fn count_block_entries(&self) -> usize {
        self.entries.count_items() - self.block_start
    }

    /// Returns the number of cells that the window retains, counting each once for each block.
    pub(super) fn count_entries(&self) -> usize {
        self.entries.count_items()
    }
}

/// Loads `value` with the window's `change` into `cell`, unless the block has replaced that value.
#[inline(always)]
fn load_base_value(cells: &mut Cells, cell: u32, value: Prefetched<'_>, change: Datum<'_>) {
    if !cells.is_written(cell as usize) {
        value.apply_change(change).load_into(cells, cell as usize);
    }
}

#[cfg(test)]
mod tests {
    use kiroa_types::Hash;

    use super::*;

    /// Even blocks credit their height to 300 cells. Odd blocks observe those and 300 others.
    #[test]
    fn stamps_that_wrap_into_the_window_change_no_value() {
        let create_identity = |index: u32| Hash::digest(&index.to_le_bytes()).0.as_chunks().0[0];
        let identities: Vec<CellIdentity> = (0..600).map(create_identity).collect();
        let mut window = ChangeWindow::default();
        window.reserve_entries(2000).unwrap();
        let mut cells = Cells::default();
        window.floor = u32::MAX - 700;
        for (bucket, stamp) in (0..).zip(window.stamps.iter_mut()) {
            *stamp = window.floor.wrapping_add(bucket % 3000);
        }
        for height in 0..10 {
            window.begin_block(height.min(1) as usize, &cells).unwrap();
            cells.remove_cells();
            let (count, mut indexes) = (300 + 300 * (height as usize % 2), Vec::new());
            cells.extend_to_count(count);
            window.bind_cells(&identities[..count], &mut indexes);
            if height % 2 == 0 {
                for &cell in &indexes {
                    Datum::Credit(height).merge_into(&mut cells, cell as usize);
                }
            } else {
                let mut bytes = Vec::new();
                (0..count).for_each(|_| Datum::Counter(1000).append_to(&mut bytes));
                let rest = window.load_cells(&indexes, &bytes, &mut cells);
                assert_eq!(rest, Some(&[][..]));
            }
            for cell in (0..count).filter(|_| height % 2 == 1) {
                let expected = 1000 + if cell < 300 { height - 1 } else { 0 };
                assert_eq!(cells.resolve_counter(cell), Some(expected));
            }
        }
        assert!(window.floor < 1 << 16, "the floor did not wrap");
    }
}
