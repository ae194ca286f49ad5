//! A request that takes its identities and transactions from a [template](super::template). It has
//! the cells of the [full request](super::serial_message) in the same order, and so the same reply.
//!
//! A *short request* has the template's digest, `is_reply_required`, the three [`CellBitmaps`], a
//! bitmap of the dependent transactions, the identity of each shared cell that the template lacks,
//! the datums of the full request, and then *items* in block order. An item starts with the varint
//! `count << 1 | is_record`, and first executes `count` dependent transactions. What follows is
//! either a cell and a datum with the slice's change of it, or the length and the bytes of a record
//! that replaces the template's for the next dependent transaction. The remaining ones execute last.

use std::{iter::zip, sync::Arc};

use bytes::Bytes;
use kiroa_planner::CellIdentity;
use kiroa_types::{Hash, append_varint, prefetch_ahead, take_varint};

use super::{
    ParsedTemplate, RequestTemplate,
    bitmap::{append_bitmap, append_indexes, take_bitmap},
    datum::Datum,
    serial_message::{CellGroup, Item, MAX_NARROW_CELLS, take_cells},
};

// The rounds of a slice's messages to the serial executor, which uses the first that it can.
pub(crate) const FULL_REQUEST_ROUND: u8 = 0;
pub(crate) const SHORT_REQUEST_ROUND: u8 = 1;
/// The result of [`attach_template`].
pub(crate) const TEMPLATE_REQUEST_ROUND: u8 = 2;
/// The round of the serial executor's empty message that it lacks a template. A reply has round 0.
pub(crate) const MISSING_TEMPLATE_ROUND: u8 = 1;

/// The keys of a slice that have a cell in its request, by key index.
#[derive(Default)]
pub(super) struct CellBitmaps {
    pub(super) has_cell: Vec<u64>,
    pub(super) is_shared: Vec<u64>,
    pub(super) is_observed: Vec<u64>,
}

impl CellBitmaps {
    /// Returns the key of each cell, and the number of cells in each [`CellGroup`].
    pub(super) fn list_keys(&self) -> (Vec<u32>, [usize; CellGroup::COUNT]) {
        let cell_count: u32 = self.has_cell.iter().map(|word| word.count_ones()).sum();
        let mut keys = Vec::with_capacity(cell_count as usize);
        let cell_counts = CellGroup::ALL.map(|group| {
            let select_bits = |word: u64, is_set: bool| if is_set { word } else { !word };
            let words = zip(&self.has_cell, zip(&self.is_shared, &self.is_observed));
            let words = words.map(|(&has_cell, (&is_shared, &is_observed))| {
                has_cell
                    & select_bits(is_shared, group.is_shared())
                    & select_bits(is_observed, group.is_observed())
            });
            let start = keys.len();
            append_indexes(&mut keys, words);
            keys.len() - start
        });
        (keys, cell_counts)
    }
}

/// Appends what precedes the datums. `identities` are those that `template` lacks.
pub(super) fn append_short_header(
    bytes: &mut Vec<u8>,
    (template, is_reply_required): (&RequestTemplate, bool),
    (cells, is_dependent): (&CellBitmaps, &[u64]),
    identities: &[CellIdentity],
) {
    bytes.extend_from_slice(&template.digest().0);
    bytes.push(is_reply_required.into());
    for words in [&cells.has_cell, &cells.is_shared, &cells.is_observed] {
        append_bitmap(bytes, words);
    }
    append_bitmap(bytes, is_dependent);
    bytes.extend_from_slice(identities.as_flattened());
}

/// Returns the digest of the template that the short `request` names.
pub(crate) fn find_template_digest(request: &[u8]) -> Option<Hash> {
    request.first_chunk().copied().map(Hash)
}

/// Returns `request` with a copy of its `template`, for a serial executor that lacks it.
pub(crate) fn attach_template(request: &[u8], template: &RequestTemplate) -> Bytes {
    let mut bytes = [request, template.as_bytes()].concat();
    bytes.extend_from_slice(&(request.len() as u32).to_le_bytes());
    bytes.into()
}

/// Reverses [`attach_template`].
pub(crate) fn detach_template(bytes: &Bytes) -> Option<(Bytes, ParsedTemplate)> {
    let (parts, length) = bytes.split_last_chunk()?;
    let (request, template) = parts.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some((bytes.slice_ref(request), ParsedTemplate::parse(template)?))
}

/// Encodes the items of a short request.
#[derive(Default)]
pub(super) struct ShortItemWriter {
    bytes: Vec<u8>,
    /// The dependent transactions since the last item.
    transaction_count: u64,
}

impl ShortItemWriter {
    #[inline]
    fn begin_item(&mut self, is_record: bool) {
        let count = std::mem::take(&mut self.transaction_count);
        append_varint(&mut self.bytes, count << 1 | u64::from(is_record));
    }

    #[inline]
    pub(super) fn append_change(&mut self, cell: u32, change: Datum<'_>) {
        self.begin_item(false);
        append_varint(&mut self.bytes, cell.into());
        change.append_to(&mut self.bytes);
    }

    /// Appends the next dependent transaction, with its `record` unless the template has that.
    #[inline]
    pub(super) fn append_transaction(&mut self, record: Option<&[u8]>) {
        let Some(record) = record else {
            return self.transaction_count += 1;
        };
        self.begin_item(true);
        append_varint(&mut self.bytes, record.len() as u64);
        self.bytes.extend_from_slice(record);
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }
}

/// The cell of a key that is not bound.
pub(super) const NO_CELL: u32 = u32::MAX;

/// What precedes the identities of a short request.
pub(super) struct ShortHeader {
    pub(super) is_reply_required: bool,
    pub(super) cell_counts: [usize; CellGroup::COUNT],
    pub(super) selection: TemplateSelection,
}

/// The keys and the transactions of a template that a request uses.
pub(super) struct TemplateSelection {
    template: Arc<ParsedTemplate>,
    /// The key of each cell.
    cell_keys: Vec<u32>,
    is_dependent: Vec<u64>,
}

impl ShortHeader {
    /// Removes the header from the front of `rest`, if it names `template` (P2).
    pub(super) fn take(rest: &mut &[u8], template: &Arc<ParsedTemplate>) -> Option<Self> {
        *rest = rest.strip_prefix(&template.digest().0)?;
        let is_reply_required = *rest.split_off_first()? != 0;
        let bitmaps = CellBitmaps {
            has_cell: take_bitmap(rest, template.key_count())?,
            is_shared: take_bitmap(rest, template.key_count())?,
            is_observed: take_bitmap(rest, template.key_count())?,
        };
        let is_dependent = take_bitmap(rest, template.positions.len())?;
        let (cell_keys, cell_counts) = bitmaps.list_keys();
        Some(Self {
            is_reply_required,
            cell_counts,
            selection: TemplateSelection {
                template: template.clone(),
                cell_keys,
                is_dependent,
            },
        })
    }

    /// Removes the identities that follow the header from the front of `rest`. Appends to
    /// `cell_indexes` the element of `key_cells` for each shared cell, and returns the identity of
    /// each that got [`NO_CELL`]. `key_cells` is empty, or has one for each key of the template.
    pub(super) fn take_identities(
        &self,
        rest: &mut &[u8],
        key_cells: &[u32],
        cell_indexes: &mut Vec<u32>,
    ) -> Option<Vec<CellIdentity>> {
        let shared_count = self.cell_counts[..CellGroup::SHARED_COUNT].iter().sum();
        let keys = &self.selection.cell_keys[..shared_count];
        cell_indexes.extend(keys.iter().map(|&key| {
            prefetch_ahead(key_cells.as_ptr().wrapping_add(key as usize + 256));
            key_cells.get(key as usize).unwrap_or(&NO_CELL)
        }));
        let mut identities = Vec::new();
        for (&key, _) in zip(keys, cell_indexes).filter(|(_, cell)| **cell == NO_CELL) {
            identities.push(match self.selection.template.find_identity(key) {
                Some(identity) => *identity,
                None => *rest.split_off(..size_of::<CellIdentity>())?.as_array()?,
            });
        }
        Some(identities)
    }
}

impl TemplateSelection {
    /// Like [`visit_items`](super::serial_message::visit_items), for a short request. A key without
    /// a cell is absent and only read, and gets `absent_cell`.
    #[inline(always)]
    pub(super) fn visit_items(
        &self,
        bytes: &[u8],
        cells: (&[u32], u32),
        visit: impl FnMut(Item<'_>),
    ) -> Option<()> {
        match self.template.key_count() <= MAX_NARROW_CELLS {
            true => self.visit_items_of_width::<2>(bytes, cells, visit),
            false => self.visit_items_of_width::<4>(bytes, cells, visit),
        }
    }

    #[inline(never)]
    fn visit_items_of_width<const WIDTH: usize>(
        &self,
        mut rest: &[u8],
        (request_cells, absent_cell): (&[u32], u32),
        mut visit: impl FnMut(Item<'_>),
    ) -> Option<()> {
        let template = &*self.template;
        let mut key_cells = vec![absent_cell; template.key_count()];
        for (&key, &cell) in zip(&self.cell_keys, request_cells) {
            key_cells[key as usize] = cell;
        }
        let (mut transactions, mut slot_cells) = (Vec::new(), Vec::new());
        append_indexes(&mut transactions, self.is_dependent.iter().copied());
        let mut transactions = &transactions[..];
        // `slot_cells` has the fixed cells of this layout.
        let (mut layout, mut layout_index) = (&template.layouts[0], 0);
        while !rest.is_empty() || !transactions.is_empty() {
            let (mut count, mut last_record, mut change) = (transactions.len(), None, None);
            if !rest.is_empty() {
                let head = take_varint(&mut rest)?;
                let number = usize::try_from(take_varint(&mut rest)?).ok()?;
                count = usize::try_from((head >> 1) + (head & 1)).ok()?;
                match head & 1 {
                    0 => change = Some((*request_cells.get(number)?, Datum::take(&mut rest)?)),
                    _ => last_record = Some(rest.split_off(..number)?),
                }
            }
            for (offset, &index) in transactions.split_off(..count)?.iter().enumerate() {
                let position = &template.positions[index as usize];
                let mut item = &template.items[position.offset as usize..];
                prefetch_ahead(position);
                prefetch_ahead(item.as_ptr().wrapping_add(512));
                if position.layout != layout_index {
                    layout_index = position.layout;
                    layout = &template.layouts[usize::from(layout_index)];
                    let get_cell = |&key| key_cells.get(key as usize).unwrap_or(&absent_cell);
                    slot_cells.clear();
                    slot_cells.extend(layout.cell_indexes.iter().map(get_cell));
                }
                take_cells::<WIDTH>(
                    &mut item,
                    &layout.variable_slots,
                    &key_cells,
                    &mut slot_cells,
                )?;
                let record = &item[..position.record_length.into()];
                visit(Item::Transaction {
                    accesses: &layout.accesses,
                    cell_indexes: &slot_cells,
                    record: (last_record.filter(|_| offset + 1 == count)).unwrap_or(record),
                });
            }
            if let Some((cell, change)) = change {
                let cell = cell as usize;
                visit(Item::Change { cell, change });
            }
        }
        Some(())
    }
}
