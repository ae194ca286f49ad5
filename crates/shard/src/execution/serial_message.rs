//! The full request of a slice to the serial executor. Numbers are varints unless stated.
//!
//! A *request* has `is_reply_required`, the number of cells in each [`CellGroup`], the identity of
//! each shared cell, one [`Datum`] for each cell outside the last group, and then *items* in block
//! order. An item starts with `number << 2 | kind`:
//!
//! | kind | number | followed by |
//! |---|---|---|
//! | change | a cell | a datum with what the slice did to that cell |
//! | same layout | the record's length | the variable cells and the record |
//! | cached layout | the same | a byte with the layout's index, the variable cells and the record |
//! | new layout | the same | a byte with the index to replace, the layout, the variable cells and the record |
//!
//! A *layout* is a transaction's number of slots, then `reference << 2 | mode` for each. Reference 0
//! is a variable cell, and any other is a cell plus 1. A variable cell has 2 bytes, or 4 in a
//! request of more than 65,536 cells.

use kiroa_planner::CellIdentity;
use kiroa_types::{
    Access, AccessMode, Key, append_varint,
    limits::{MAX_BLOCK_ACCESSES, MAX_BLOCK_TRANSACTIONS},
    prefetch_ahead, take_varint,
};

use super::datum::Datum;

const MODES: [AccessMode; 3] = [AccessMode::Read, AccessMode::Write, AccessMode::Credit];
const CACHED_LAYOUT_COUNT: usize = 16;
pub(super) const MAX_NARROW_CELLS: usize = 1 << 16;

const CHANGE_KIND: u64 = 0;
const SAME_LAYOUT_KIND: u64 = 1;
const CACHED_LAYOUT_KIND: u64 = 2;
const NEW_LAYOUT_KIND: u64 = 3;

/// The cells of a request are sorted by group, so that the executor's branches are predictable.
///
/// The datum of a cell that a dependent transaction observes is its prefetched value. That of
/// another shared cell is the slice's change, which commutes with the dependent transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum CellGroup {
    SharedObserved,
    SharedUnobserved,
    PrivateObserved,
    /// Only credited. The slice keeps its own change, so the cell has no datum.
    PrivateUnobserved,
}

impl CellGroup {
    pub(super) const COUNT: usize = 4;
    /// The shared groups are first.
    pub(super) const SHARED_COUNT: usize = 2;
    pub(super) const ALL: [Self; Self::COUNT] = [
        Self::SharedObserved,
        Self::SharedUnobserved,
        Self::PrivateObserved,
        Self::PrivateUnobserved,
    ];

    pub(super) fn is_shared(self) -> bool {
        matches!(self, Self::SharedObserved | Self::SharedUnobserved)
    }

    pub(super) fn is_observed(self) -> bool {
        matches!(self, Self::SharedObserved | Self::PrivateObserved)
    }
}

/// The start of a request.
pub(super) struct RequestHeader<'a> {
    /// Whether the slice awaits a reply even if that is empty.
    pub(super) is_reply_required: bool,
    /// The number of cells in each [`CellGroup`].
    pub(super) cell_counts: [usize; CellGroup::COUNT],
    /// One for each shared cell.
    pub(super) identities: &'a [CellIdentity],
}

impl<'a> RequestHeader<'a> {
    pub(super) fn append_to(&self, bytes: &mut Vec<u8>) {
        bytes.push(self.is_reply_required.into());
        for count in self.cell_counts {
            append_varint(bytes, count as u64);
        }
        bytes.extend_from_slice(self.identities.as_flattened());
    }

    /// Removes the header from the front of `rest`. No count exceeds the length of `rest`.
    pub(super) fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let is_reply_required = *rest.split_off_first()? != 0;
        let mut cell_counts = [0; CellGroup::COUNT];
        for count in &mut cell_counts {
            *count = take_count(rest)?;
        }
        let shared_count: usize = cell_counts[..CellGroup::SHARED_COUNT].iter().sum();
        let identities = rest.split_off(..shared_count.checked_mul(size_of::<CellIdentity>())?)?;
        Some(Self {
            is_reply_required,
            cell_counts,
            identities: identities.as_chunks().0,
        })
    }
}

/// Removes a number of elements, each of which needs at least one of the remaining bytes.
fn take_count(rest: &mut &[u8]) -> Option<usize> {
    (usize::try_from(take_varint(rest)?).ok()).filter(|&count| count <= rest.len())
}

/// One slot of a dependent transaction.
#[derive(Clone, Copy)]
struct RequestSlot {
    cell: u32,
    mode: AccessMode,
    /// Whether so many transactions use the cell that it belongs in their layout.
    is_frequent: bool,
}

impl RequestSlot {
    #[inline(always)]
    fn encode_layout_element(&self) -> u64 {
        ((u64::from(self.cell) + 1) * u64::from(self.is_frequent)) << 2 | self.mode as u64
    }
}

/// Returns whether each of `cell_count` cells belongs in a layout, given the cell of each slot of
/// `transaction_count` transactions.
pub(super) fn find_frequent_cells(
    cell_count: usize,
    transaction_count: usize,
    slot_cells: impl Iterator<Item = u32>,
) -> Vec<bool> {
    let mut counts = vec![0u32; cell_count];
    slot_cells.for_each(|cell| counts[cell as usize] += 1);
    let is_frequent = |&count: &u32| count as usize > transaction_count / 2 + 1;
    counts.iter().map(is_frequent).collect()
}

/// Encodes the items of a request.
pub(super) struct ItemWriter {
    bytes: Vec<u8>,
    is_narrow: bool,
    layouts: [Vec<u64>; CACHED_LAYOUT_COUNT],
    current_layout: usize,
    new_layout_count: usize,
    /// The memory of the last transaction's slots.
    slots: Vec<RequestSlot>,
}

impl ItemWriter {
    /// Starts the items of a request with `cell_count` cells.
    pub(super) fn new(cell_count: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(8 * cell_count),
            is_narrow: cell_count <= MAX_NARROW_CELLS,
            layouts: Default::default(),
            current_layout: 0,
            new_layout_count: 0,
            slots: Vec::new(),
        }
    }

    #[inline]
    pub(super) fn append_change(&mut self, cell: u32, change: Datum<'_>) {
        append_varint(&mut self.bytes, u64::from(cell) << 2 | CHANGE_KIND);
        change.append_to(&mut self.bytes);
    }

    /// Appends a transaction, given the mode and the cell of each slot, and the result of
    /// [`find_frequent_cells`].
    #[inline]
    pub(super) fn append_slots(
        &mut self,
        slots: impl Iterator<Item = (AccessMode, u32)>,
        frequent_cells: &[bool],
        record: &[u8],
    ) {
        let mut buffer = std::mem::take(&mut self.slots);
        buffer.clear();
        buffer.extend(slots.map(|(mode, cell)| RequestSlot {
            cell,
            mode,
            is_frequent: frequent_cells[cell as usize],
        }));
        self.append_transaction(&buffer, record);
        self.slots = buffer;
    }

    #[inline]
    fn append_transaction(&mut self, slots: &[RequestSlot], record: &[u8]) {
        let elements = slots.iter().map(RequestSlot::encode_layout_element);
        let is_match = |layout: &Vec<u64>| {
            layout.len() == slots.len() && layout.iter().copied().eq(elements.clone())
        };
        let (bytes, head) = (&mut self.bytes, (record.len() as u64) << 2);
        if is_match(&self.layouts[self.current_layout]) {
            append_varint(bytes, head | SAME_LAYOUT_KIND);
        } else if let Some(index) = self.layouts.iter().position(is_match) {
            self.current_layout = index;
            append_varint(bytes, head | CACHED_LAYOUT_KIND);
            bytes.push(index as u8);
        } else {
            self.current_layout = self.new_layout_count % CACHED_LAYOUT_COUNT;
            self.new_layout_count += 1;
            append_varint(bytes, head | NEW_LAYOUT_KIND);
            bytes.push(self.current_layout as u8);
            append_varint(bytes, slots.len() as u64);
            (elements.clone()).for_each(|element| append_varint(bytes, element));
            self.layouts[self.current_layout] = elements.collect();
        }
        for slot in slots.iter().filter(|slot| !slot.is_frequent) {
            match self.is_narrow {
                true => bytes.extend_from_slice(&(slot.cell as u16).to_le_bytes()),
                false => bytes.extend_from_slice(&slot.cell.to_le_bytes()),
            }
        }
        bytes.extend_from_slice(record);
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }
}

/// One item of a request.
pub(super) enum Item<'a> {
    Change {
        cell: usize,
        change: Datum<'a>,
    },
    /// The keys of `accesses` are zero.
    Transaction {
        accesses: &'a [Access],
        cell_indexes: &'a [u32],
        record: &'a [u8],
    },
}

/// A decoded layout, with the variable cells of the last transaction that used it.
#[derive(Default)]
pub(super) struct Layout {
    pub(super) accesses: Vec<Access>,
    pub(super) cell_indexes: Vec<u32>,
    pub(super) variable_slots: Vec<usize>,
}

impl Layout {
    /// Removes a layout from the front of `rest`, and subtracts its slots from `remaining_slot_count`.
    #[cold]
    fn take(
        rest: &mut &[u8],
        request_cells: &[u32],
        remaining_slot_count: &mut usize,
    ) -> Option<Self> {
        let (mut layout, slot_count) = (Self::default(), take_count(rest)?);
        *remaining_slot_count = remaining_slot_count.checked_sub(slot_count)?;
        for slot in 0..slot_count {
            let element = usize::try_from(take_varint(rest)?).ok()?;
            layout.accesses.push(Access {
                key: Key::ZERO,
                mode: *MODES.get(element & 3)?,
            });
            let fixed_cell = (element >> 2).checked_sub(1);
            (layout.cell_indexes).push(*fixed_cell.map_or(Some(&0), |it| request_cells.get(it))?);
            (layout.variable_slots).extend(fixed_cell.is_none().then_some(slot));
        }
        Some(layout)
    }

    /// Returns the approximate memory.
    pub(super) fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.accesses.capacity() * (size_of::<Access>() + 12)
    }
}

/// Removes the cells of `variable_slots` from the front of `rest`, and stores their elements of
/// `request_cells` in those slots of `cell_indexes`.
#[inline(always)]
pub(super) fn take_cells<const WIDTH: usize>(
    rest: &mut &[u8],
    variable_slots: &[usize],
    request_cells: &[u32],
    cell_indexes: &mut [u32],
) -> Option<()> {
    let references = rest.split_off(..variable_slots.len() * WIDTH)?;
    for (&slot, reference) in variable_slots.iter().zip(references.as_chunks::<WIDTH>().0) {
        let mut word = [0; 4];
        word[..WIDTH].copy_from_slice(reference);
        cell_indexes[slot] = *request_cells.get(u32::from_le_bytes(word) as usize)?;
    }
    Some(())
}

/// The variable cells and the record of a transaction within some items.
#[derive(Clone, Copy)]
pub(super) struct ItemPosition {
    pub(super) offset: u32,
    /// The index of its layout.
    pub(super) layout: u16,
    pub(super) record_length: u16,
}

/// Returns the layouts of `items`, which have `cell_count` cells, and the position of each
/// transaction. Returns `None` at a change, at a malformed item, or if a position does not fit.
pub(super) fn index_transactions(
    items: &[u8],
    cell_count: usize,
) -> Option<(Vec<Layout>, Vec<ItemPosition>)> {
    let width = if cell_count <= MAX_NARROW_CELLS { 2 } else { 4 };
    let (cells, mut rest) = (Vec::from_iter(0..cell_count as u32), items);
    // An entry of the cache starts as the layout without slots.
    let (mut layouts, mut positions) = (vec![Layout::default()], Vec::new());
    let (mut cache, mut entry) = ([0; CACHED_LAYOUT_COUNT], 0);
    let mut remaining_slot_count = MAX_BLOCK_ACCESSES;
    while !rest.is_empty() {
        let head = take_varint(&mut rest).filter(|head| head & 3 != CHANGE_KIND)?;
        if head & 3 != SAME_LAYOUT_KIND {
            entry = usize::from(*rest.split_off_first()?);
        }
        let layout = cache.get_mut(entry)?;
        if head & 3 == NEW_LAYOUT_KIND {
            *layout = u16::try_from(layouts.len()).ok()?;
            layouts.push(Layout::take(&mut rest, &cells, &mut remaining_slot_count)?);
        }
        let position = ItemPosition {
            offset: u32::try_from(items.len() - rest.len()).ok()?,
            layout: *layout,
            record_length: u16::try_from(head >> 2).ok()?,
        };
        let variable_count = layouts[usize::from(*layout)].variable_slots.len();
        rest.split_off(..variable_count * width + usize::from(position.record_length))?;
        (positions.len() < MAX_BLOCK_TRANSACTIONS).then(|| positions.push(position))?;
    }
    Some((layouts, positions))
}

/// Passes each item in `bytes` to `visit`, or returns `None` at a malformed one. `request_cells` has
/// the executor's index of each cell of the request.
#[inline(always)]
pub(super) fn visit_items(
    bytes: &[u8],
    request_cells: &[u32],
    visit: impl FnMut(Item<'_>),
) -> Option<()> {
    match request_cells.len() <= MAX_NARROW_CELLS {
        true => visit_items_of_width::<2>(bytes, request_cells, visit),
        false => visit_items_of_width::<4>(bytes, request_cells, visit),
    }
}

#[inline(never)]
fn visit_items_of_width<const WIDTH: usize>(
    mut rest: &[u8],
    request_cells: &[u32],
    mut visit: impl FnMut(Item<'_>),
) -> Option<()> {
    let mut layouts: [Layout; CACHED_LAYOUT_COUNT] = Default::default();
    let mut layout = &mut layouts[0];
    // Each slot of a new layout is a declared access.
    let mut remaining_slot_count = MAX_BLOCK_ACCESSES;
    while !rest.is_empty() {
        prefetch_ahead(rest.as_ptr());
        let head = take_varint(&mut rest)?;
        let (kind, number) = (head & 3, usize::try_from(head >> 2).ok()?);
        if kind == CHANGE_KIND {
            visit(Item::Change {
                cell: *request_cells.get(number)? as usize,
                change: Datum::take(&mut rest)?,
            });
            continue;
        }
        if kind != SAME_LAYOUT_KIND {
            layout = layouts.get_mut(usize::from(*rest.split_off_first()?))?;
            if kind == NEW_LAYOUT_KIND {
                // A copy, so that `rest` stays in registers.
                let mut tail = rest;
                *layout = Layout::take(&mut tail, request_cells, &mut remaining_slot_count)?;
                rest = tail;
            }
        }
        let cell_indexes = &mut layout.cell_indexes[..];
        take_cells::<WIDTH>(
            &mut rest,
            &layout.variable_slots,
            request_cells,
            cell_indexes,
        )?;
        visit(Item::Transaction {
            accesses: &layout.accesses,
            cell_indexes,
            record: rest.split_off(..number)?,
        });
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The transactions repeat their layouts at distances below and above the size of the cache.
    #[test]
    fn transactions_round_trip_with_both_widths_and_with_evicted_layouts() {
        for cell_count in [50, MAX_NARROW_CELLS as u32, MAX_NARROW_CELLS as u32 + 1] {
            let (mut writer, mut expected) = (ItemWriter::new(cell_count as usize), Vec::new());
            for index in 0..600u32 {
                let create_slot = |slot: u32| RequestSlot {
                    cell: cell_count - 1 - if slot == 1 { 0 } else { index * slot % 50 },
                    mode: MODES[slot as usize % 3],
                    is_frequent: slot == 1,
                };
                let slots: Vec<_> = (0..index / 2 % (3 + index / 20)).map(create_slot).collect();
                let record = vec![index as u8; index as usize % 40];
                writer.append_transaction(&slots, &record);
                let slots = slots.iter().map(|slot| (slot.cell + 7, slot.mode));
                expected.push((Vec::from_iter(slots), record));
            }
            assert!(writer.new_layout_count > 2 * CACHED_LAYOUT_COUNT);
            let (request_cells, mut actual) = (Vec::from_iter(7..cell_count + 7), Vec::new());
            let result = visit_items(writer.as_bytes(), &request_cells, |item| {
                let Item::Transaction {
                    accesses,
                    cell_indexes,
                    record,
                } = item
                else {
                    panic!("the writer appended no change");
                };
                let modes = accesses.iter().map(|access| access.mode);
                let slots = cell_indexes.iter().copied().zip(modes);
                actual.push((Vec::from_iter(slots), record.to_vec()));
            });
            assert_eq!((result, actual), (Some(()), expected));
        }
    }
}
