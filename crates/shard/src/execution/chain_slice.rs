//! A slice of a chain: it executes its independent transactions, and leaves the dependent ones and
//! the changes of shared keys to the serial executor.

use std::iter::zip;

use bytes::Bytes;
use kiroa_planner::{AccessMarks, ChainProgram};
use kiroa_types::{Access, AccessMode, AccessSets, Cells, Key, SlotState};

use super::{
    ExecutionError, RequestTemplate, SliceContext,
    bitmap::{collect_bits, has_bit},
    datum::Datum,
    prefetched::PrefetchedValues,
    records::Records,
    serial_message::{CellGroup, ItemWriter, RequestHeader, find_frequent_cells},
    serial_replies::merge_reply,
    short_request::{CellBitmaps, ShortItemWriter, append_short_header},
    slice::{DeclaredTransactions, ReadLayout},
};

// The flags of a key, which fit one byte so that those of a slice stay in the first-level cache.
/// The plan marks the key as shared.
const IS_SHARED: u8 = 1;
/// The key is shared, or a dependent transaction declares it.
const HAS_CELL: u8 = 2;
/// A dependent transaction observes the key.
const IS_OBSERVED: u8 = 4;
/// A transaction of the slice writes or credits the key.
const IS_MODIFIED: u8 = 8;
/// Only the serial executor knows the key's value, after the transactions so far.
const IS_SERIAL: u8 = IS_MODIFIED << 1;
/// The key is observed, and an independent transaction may have changed it since its last move.
const IS_PENDING: u8 = IS_OBSERVED << 3;

/// Returns whether each transaction is dependent, as 0 or 1, and the flags of each key.
fn find_dependent_transactions(
    sets: &AccessSets,
    layout: &ReadLayout,
    key_marks: &[AccessMarks],
) -> (Vec<u8>, Vec<u8>) {
    let create_flags = |marks: &AccessMarks| {
        (u8::from(marks.is_stale()) * IS_SERIAL)
            | (u8::from(marks.is_shared()) * (IS_SHARED | HAS_CELL))
    };
    let mut key_flags = Vec::from_iter(key_marks.iter().map(create_flags));
    // By mode: read, write and credit.
    const CONFLICTS: [u8; 3] = [IS_SERIAL, IS_SERIAL, 0];
    const EFFECTS: [u8; 3] = [
        HAS_CELL | IS_OBSERVED,
        HAS_CELL | IS_OBSERVED | IS_MODIFIED,
        HAS_CELL | IS_MODIFIED,
    ];
    let visit_transaction = |index| {
        let (modes, keys) = layout.get_slots(sets, index);
        let conflicts = zip(modes, keys).fold(0, |found, (&mode, &key)| {
            found | key_flags[key as usize] & CONFLICTS[mode as usize]
        });
        let is_dependent = u8::from(conflicts != 0);
        let mask = is_dependent.wrapping_neg() | IS_MODIFIED;
        for (&mode, &key) in zip(modes, keys) {
            let flags = &mut key_flags[key as usize];
            let updated = *flags | EFFECTS[mode as usize] & mask;
            // A dependent transaction also takes over the earlier changes of a key that it reads.
            *flags = updated | (updated & IS_MODIFIED) << 1 & mask;
        }
        is_dependent
    };
    let is_dependent = (0..sets.ends.len()).map(visit_transaction).collect();
    (is_dependent, key_flags)
}

/// Encodes the items of a request in one of its two forms.
enum RequestWriter<'a> {
    /// With whether each cell is frequent.
    Full(Box<ItemWriter>, Vec<bool>),
    Short(ShortItemWriter, &'a RequestTemplate),
}

impl RequestWriter<'_> {
    /// Passes the change of `key` to the serial executor, whose replies then account for it.
    #[inline]
    fn move_change(&mut self, cells: &mut Cells, key: usize, cell: u32) {
        let change = Datum::from_change(cells, key);
        match self {
            Self::Full(items, _) => items.append_change(cell, change),
            Self::Short(items, _) => items.append_change(cell, change),
        }
        cells.discard_change(key);
    }
}

/// A [`ChainProgram`] that is bound to the slice's keys. A key's index is also that of its cell.
pub(super) struct ChainSlice {
    /// 0 or 1 for each transaction.
    is_dependent: Vec<u8>,
    dependent_count: usize,
    is_reply_required: bool,
    key_marks: Vec<AccessMarks>,
    key_flags: Vec<u8>,
    /// The key of each cell of the request.
    request_keys: Vec<u32>,
    /// The number of those that are shared. They are first.
    shared_count: usize,
    cells: Cells,
    statuses: Vec<u8>,
}

impl ChainSlice {
    pub(super) fn new(
        declared: &DeclaredTransactions,
        layout: &ReadLayout,
        program: ChainProgram,
    ) -> Result<Self, ExecutionError> {
        let ChainProgram {
            key_marks,
            is_reply_required,
        } = program;
        let (is_dependent, key_flags) =
            find_dependent_transactions(&declared.sets, layout, &key_marks);
        // Only the serial executor has the base value of a stale key (P2).
        let is_inconsistent = zip(&key_marks, &key_flags).fold(false, |found, (marks, flags)| {
            found | (flags & IS_OBSERVED != 0) & marks.is_stale() & !marks.is_shared()
        });
        if is_inconsistent {
            return Err(ExecutionError::StaleValue);
        }
        Ok(Self {
            dependent_count: is_dependent.iter().copied().map(usize::from).sum(),
            is_dependent,
            is_reply_required,
            key_marks,
            key_flags,
            request_keys: Vec::new(),
            shared_count: 0,
            cells: Cells::default(),
            statuses: Vec::new(),
        })
    }

    /// Returns the keys that get a cell in the request. Of the *constant* keys, which are private,
    /// absent and only read, that is only the first, which is also returned. Most frozen flags are
    /// such keys.
    fn select_cells(&self, values: &PrefetchedValues<'_>) -> (CellBitmaps, Option<u32>) {
        let [has_cell, is_shared, is_observed, is_modified] =
            [HAS_CELL, IS_SHARED, IS_OBSERVED, IS_MODIFIED]
                .map(|mask| collect_bits(&self.key_flags, mask));
        let mut bitmaps = CellBitmaps {
            has_cell,
            is_shared,
            is_observed,
        };
        let mut first_constant = None;
        for (index, word) in bitmaps.has_cell.iter_mut().enumerate() {
            let mut candidates = *word & !bitmaps.is_shared[index] & !is_modified[index];
            while candidates != 0 {
                let bit = candidates.trailing_zeros();
                let key = index as u32 * 64 + bit;
                if values.is_absent(key as usize) && *first_constant.get_or_insert(key) != key {
                    *word &= !(1 << bit);
                }
                candidates &= candidates - 1;
            }
        }
        (bitmaps, first_constant)
    }

    /// Executes the independent transactions and returns the request, which is short if there is a
    /// `template`.
    pub(super) fn execute_independent(
        &mut self,
        context: &SliceContext,
        (declared, layout): (&DeclaredTransactions, &ReadLayout),
        values: &PrefetchedValues<'_>,
        (records, template): (&Records, Option<&RequestTemplate>),
    ) -> Result<Bytes, ExecutionError> {
        let runtime = context.runtime.get_compact_form();
        let (runtime, sets) = (
            runtime.ok_or(ExecutionError::NoCompactForm)?,
            &declared.sets,
        );
        self.cells = values.load_unchanged(&self.key_marks);
        let (bitmaps, first_constant) = self.select_cells(values);
        let cell_counts;
        (self.request_keys, cell_counts) = bitmaps.list_keys();
        self.shared_count = cell_counts[..CellGroup::SHARED_COUNT].iter().sum();
        let constant_cell = first_constant.map_or(0, |constant| {
            let private_keys = &self.request_keys[self.shared_count..];
            let observed_keys = &private_keys[..cell_counts[CellGroup::PrivateObserved as usize]];
            self.shared_count + observed_keys.partition_point(|&key| key < constant)
        });
        let mut key_cells = vec![constant_cell as u32; layout.keys.len()];
        zip(&self.request_keys, 0..).for_each(|(&key, cell)| key_cells[key as usize] = cell);
        let mut writer = match template {
            Some(template) => RequestWriter::Short(ShortItemWriter::default(), template),
            None => {
                let indexes = (0..sets.ends.len()).filter(|&index| self.is_dependent[index] != 0);
                let keys = indexes.flat_map(|index| layout.get_slots(sets, index).1);
                let cells = keys.map(|&key| key_cells[key as usize]);
                let cell_count = self.request_keys.len();
                RequestWriter::Full(
                    Box::new(ItemWriter::new(cell_count)),
                    find_frequent_cells(cell_count, self.dependent_count, cells),
                )
            }
        };
        let (key_flags, cells, mut accesses) = (&mut self.key_flags[..], &mut self.cells, vec![]);
        self.statuses = vec![0; self.is_dependent.len()];
        for (index, record) in records.iter().enumerate() {
            let (modes, keys) = layout.get_slots(sets, index);
            if self.is_dependent[index] == 0 {
                let (key, mode) = (Key::ZERO, AccessMode::Read);
                accesses.resize(modes.len(), Access { key, mode });
                for (access, (&mode, &key)) in zip(&mut accesses, zip(modes, keys)) {
                    access.mode = mode;
                    let flags = &mut key_flags[key as usize];
                    *flags |= ((*flags & IS_OBSERVED) << 3) * u8::from(mode != AccessMode::Read);
                }
                let state = SlotState::new(&accesses, keys, cells);
                self.statuses[index] = state.execute_record(runtime, &context.block, record);
                continue;
            }
            for (&mode, &key) in zip(modes, keys) {
                let key = key as usize;
                // Credits commute, so earlier credits wait until a transaction observes the key.
                if key_flags[key] & IS_PENDING != 0
                    && (mode != AccessMode::Credit || cells.is_written(key))
                {
                    key_flags[key] &= !IS_PENDING;
                    if cells.get_change(key).is_some() {
                        writer.move_change(cells, key, key_cells[key]);
                    }
                }
            }
            match &mut writer {
                RequestWriter::Full(items, frequent_cells) => {
                    let slots = zip(modes, keys);
                    let slots = slots.map(|(&mode, &key)| (mode, key_cells[key as usize]));
                    items.append_slots(slots, frequent_cells, record);
                }
                RequestWriter::Short(items, template) => {
                    let is_replaced = template.records.get_record(index) != record;
                    items.append_transaction(is_replaced.then_some(record));
                }
            }
        }
        let mut bytes = Vec::with_capacity(6 * self.request_keys.len());
        let shared_keys = self.request_keys[..self.shared_count].iter();
        let identities = context.fingerprinter.compute_identities(
            shared_keys
                .filter(|&&key| template.is_none_or(|it| !has_bit(&it.identified_keys, key)))
                .map(|&key| layout.keys[key as usize]),
        );
        match template {
            Some(template) => append_short_header(
                &mut bytes,
                (template, self.is_reply_required),
                (&bitmaps, &collect_bits(&self.is_dependent, 1)),
                &identities,
            ),
            None => RequestHeader {
                is_reply_required: self.is_reply_required,
                cell_counts,
                identities: &identities,
            }
            .append_to(&mut bytes),
        }
        Ok(self.finish_request(values, bytes, writer))
    }

    /// Appends the datums to the header in `bytes`, moves the remaining changes of shared keys into
    /// the request, and returns it.
    fn finish_request(
        &mut self,
        values: &PrefetchedValues<'_>,
        mut bytes: Vec<u8>,
        mut writer: RequestWriter<'_>,
    ) -> Bytes {
        for (cell, &key) in self.request_keys.iter().enumerate() {
            let (key, flags) = (key as usize, self.key_flags[key as usize]);
            if flags & IS_OBSERVED != 0 {
                values.get_value(key).append_to(&mut bytes);
                if flags & (IS_SHARED | IS_PENDING) == IS_SHARED | IS_PENDING
                    && self.cells.get_change(key).is_some()
                {
                    writer.move_change(&mut self.cells, key, cell as u32);
                }
            } else if flags & IS_SHARED != 0 {
                Datum::append_change(&mut bytes, &self.cells, key);
                self.cells.discard_change(key);
            }
        }
        bytes.extend_from_slice(match &writer {
            RequestWriter::Full(items, _) => items.as_bytes(),
            RequestWriter::Short(items, _) => items.as_bytes(),
        });
        (self.key_flags, self.key_marks) = Default::default();
        bytes.into()
    }

    /// Returns the number of transactions that the serial executor executes.
    pub(super) fn count_dependent(&self) -> usize {
        self.dependent_count
    }

    /// After the request, returns whether the serial executor answers it.
    pub(super) fn needs_reply(&self) -> bool {
        self.is_reply_required || !self.request_keys.is_empty() || self.dependent_count > 0
    }

    /// After the request, removes and returns the changes of the keys that it does not name, unless
    /// they are fewer than `min_count`. No reply can alter those.
    pub(super) fn take_settled_changes(&mut self, min_count: usize) -> Option<Cells> {
        let mut settled = self.cells.clone();
        for &key in &self.request_keys {
            settled.discard_change(key as usize);
        }
        let keys = (0..settled.count_cells()).filter(|&key| settled.get_change(key).is_some());
        keys.clone().nth(min_count.saturating_sub(1))?;
        keys.for_each(|key| self.cells.discard_change(key));
        Some(settled)
    }

    /// Takes over the statuses and changes in `reply`, or returns `None` if it is malformed.
    pub(super) fn apply_reply(&mut self, reply: &[u8]) -> Option<()> {
        let keys = self.request_keys.split_at(self.shared_count);
        let statuses = merge_reply(reply, self.dependent_count, &mut self.cells, keys)?;
        let mut position = 0;
        for (status, &is_dependent) in zip(&mut self.statuses, &self.is_dependent) {
            // The status of a dependent transaction is 0 until now.
            *status |= statuses.get(position).unwrap_or(&0) * is_dependent;
            position += usize::from(is_dependent);
        }
        Some(())
    }

    /// Returns the cells and the status of each transaction.
    pub(super) fn into_results(self) -> (Cells, Vec<u8>) {
        (self.cells, self.statuses)
    }
}
