//! A slice of a chain: it executes its independent transactions, and leaves the dependent ones and
//! the changes of shared keys to the serial executor.

use std::iter::zip;

use bytes::Bytes;
use kiroa_planner::{AccessMarks, CellIdentity, ChainProgram};
use kiroa_types::{Access, AccessMode, AccessSets, Cells, Key, SlotState, take_varint};

use super::{
    ExecutionError, SliceContext,
    datum::Datum,
    prefetched::PrefetchedValues,
    records::Records,
    serial_message::{CellGroup, ItemWriter, RequestHeader, RequestSlot},
    slice::{DeclaredTransactions, ReadLayout},
};

/// What the plan and the dependent transactions do with one key.
#[derive(Clone, Copy, Default)]
struct KeyUse {
    /// The number of accesses by dependent transactions. A constant key has those of all of them.
    access_count: u32,
    /// The key's cell in the request, if it has one.
    cell: u32,
    /// Whether a dependent transaction observes the key.
    is_observed: bool,
    /// Whether any transaction of the slice writes or credits the key.
    is_modified: bool,
    /// Whether only the serial executor knows the key's value, after the transactions so far.
    is_serial: bool,
}

/// Returns whether each transaction is dependent, and the use of each key.
fn find_dependent_transactions(
    sets: &AccessSets,
    layout: &ReadLayout,
    key_marks: &[AccessMarks],
) -> (Vec<bool>, Vec<KeyUse>) {
    let create_use = |marks: &AccessMarks| KeyUse {
        is_serial: marks.is_stale(),
        ..KeyUse::default()
    };
    let mut key_uses = Vec::from_iter(key_marks.iter().map(create_use));
    let visit_transaction = |index| {
        let range = sets.get_range(index);
        let accesses = zip(
            &layout.access_modes[range.clone()],
            &layout.key_indexes[range],
        );
        let is_dependent = accesses.clone().fold(false, |found, (&mode, &key)| {
            found | (key_uses[key as usize].is_serial & (mode != AccessMode::Credit))
        });
        for (&mode, &key) in accesses {
            let key_use = &mut key_uses[key as usize];
            key_use.access_count += u32::from(is_dependent);
            key_use.is_observed |= is_dependent & (mode != AccessMode::Credit);
            key_use.is_modified |= mode != AccessMode::Read;
            // A dependent transaction also takes over the earlier changes of a key that it reads.
            key_use.is_serial |= is_dependent & key_use.is_modified;
        }
        is_dependent
    };
    let is_dependent = (0..sets.ends.len()).map(visit_transaction).collect();
    (is_dependent, key_uses)
}

/// A [`ChainProgram`] that is bound to the slice's keys. A key's index is also that of its cell.
pub(super) struct ChainSlice {
    is_dependent: Vec<bool>,
    is_reply_required: bool,
    key_marks: Vec<AccessMarks>,
    key_uses: Vec<KeyUse>,
    /// The keys of each [`CellGroup`] of the request.
    groups: [Vec<u32>; CellGroup::COUNT],
    /// One for each shared key.
    identities: Vec<CellIdentity>,
    cells: Cells,
    statuses: Vec<u8>,
}

impl ChainSlice {
    pub(super) fn new(
        context: &SliceContext,
        declared: &DeclaredTransactions,
        layout: &ReadLayout,
        program: ChainProgram,
    ) -> Result<Self, ExecutionError> {
        let (sets, keys) = (&declared.sets, &layout.keys);
        let ChainProgram {
            key_marks,
            is_reply_required,
        } = program;
        let (is_dependent, key_uses) = find_dependent_transactions(sets, layout, &key_marks);
        // Only the serial executor has the base value of a stale key (P2).
        let is_inconsistent = |(marks, key_use): (&AccessMarks, &KeyUse)| {
            key_use.is_observed & marks.is_stale() & !marks.is_shared()
        };
        if key_marks.iter().zip(&key_uses).any(is_inconsistent) {
            return Err(ExecutionError::StaleValue);
        }
        let mut groups: [Vec<u32>; CellGroup::COUNT] = Default::default();
        for (key, (marks, key_use)) in (0..).zip(key_marks.iter().zip(&key_uses)) {
            if marks.is_shared() | (key_use.access_count > 0) {
                let group = CellGroup::classify_cell(marks.is_shared(), key_use.is_observed);
                groups[group as usize].push(key);
            }
        }
        let shared_keys = groups[..CellGroup::SHARED_COUNT].iter().flatten();
        let identities =
            (context.fingerprinter).compute_identities(shared_keys.map(|&key| keys[key as usize]));
        Ok(Self {
            is_dependent,
            is_reply_required,
            key_marks,
            key_uses,
            groups,
            identities,
            cells: Cells::default(),
            statuses: Vec::new(),
        })
    }

    /// Numbers the cells of the request and returns their count. The *constant* keys, which are
    /// private, absent and only read, get a single cell. Most frozen flags are such keys.
    fn assign_cells(&mut self, values: &PrefetchedValues<'_>) -> usize {
        let key_uses = &mut self.key_uses;
        let private_keys = &mut self.groups[CellGroup::PrivateObserved as usize];
        let is_constant =
            |key: &mut u32| !key_uses[*key as usize].is_modified && values.is_absent(*key as usize);
        let constant_keys: Vec<_> = private_keys.extract_if(.., is_constant).collect();
        private_keys.extend(constant_keys.first());
        let mut cell_count = 0;
        for &key in self.groups.iter().flatten() {
            key_uses[key as usize].cell = cell_count;
            cell_count += 1;
        }
        if let Some(&first) = constant_keys.first() {
            let uses = constant_keys.iter().map(|&key| key_uses[key as usize]);
            let merged = KeyUse {
                access_count: uses.map(|key_use| key_use.access_count).sum(),
                ..key_uses[first as usize]
            };
            (constant_keys.iter()).for_each(|&key| key_uses[key as usize] = merged);
        }
        cell_count as usize
    }

    /// Executes the independent transactions and returns the request.
    pub(super) fn execute_independent(
        &mut self,
        context: &SliceContext,
        (declared, layout): (&DeclaredTransactions, &ReadLayout),
        values: &PrefetchedValues<'_>,
        records: &Records,
    ) -> Result<Bytes, ExecutionError> {
        let runtime = context.runtime.get_compact_form();
        let runtime = runtime.ok_or(ExecutionError::NoCompactForm)?;
        self.cells = values.load_unchanged(&self.key_marks);
        let mut writer = ItemWriter::new(self.assign_cells(values));
        let dependent_count = self.count_dependent();
        let (mut slots, mut accesses) = (Vec::new(), Vec::new());
        self.statuses = vec![0; self.is_dependent.len()];
        for (index, record) in records.iter().enumerate() {
            let range = declared.sets.get_range(index);
            let (modes, keys) = (
                &layout.access_modes[range.clone()],
                &layout.key_indexes[range],
            );
            if !self.is_dependent[index] {
                let (key, mode) = (Key::ZERO, AccessMode::Read);
                accesses.resize(modes.len(), Access { key, mode });
                zip(&mut accesses, modes).for_each(|(access, &mode)| access.mode = mode);
                let state = SlotState::new(&accesses, keys, &mut self.cells);
                self.statuses[index] = state.execute_record(runtime, &context.block, record);
                continue;
            }
            slots.clear();
            for (&mode, &key) in zip(modes, keys) {
                let key_use = self.key_uses[key as usize];
                // Credits commute, so earlier credits wait until a transaction observes the key.
                if (self.cells.get_change(key as usize)).is_some_and(|change| {
                    key_use.is_observed && (change.value.is_some() || mode != AccessMode::Credit)
                }) {
                    move_change(&mut self.cells, key, key_use, &mut writer);
                }
                slots.push(RequestSlot {
                    cell: key_use.cell,
                    mode,
                    is_frequent: key_use.access_count as usize > dependent_count / 2 + 1,
                });
            }
            writer.append_transaction(&slots, record);
        }
        Ok(self.finish_request(values, writer))
    }

    /// Moves the remaining changes of shared keys into the request, and returns it.
    fn finish_request(&mut self, values: &PrefetchedValues<'_>, mut items: ItemWriter) -> Bytes {
        let header = RequestHeader {
            is_reply_required: self.is_reply_required,
            cell_counts: self.groups.each_ref().map(Vec::len),
            identities: &self.identities,
        };
        let mut bytes = Vec::with_capacity(
            size_of_val(header.identities) + 6 * header.count_cells() + items.as_bytes().len(),
        );
        header.append_to(&mut bytes);
        for (group, keys) in self.groups.iter().enumerate() {
            let is_shared = group < CellGroup::SHARED_COUNT;
            for &key in keys {
                let (index, key_use) = (key as usize, self.key_uses[key as usize]);
                if key_use.is_observed {
                    values.get_value(index).append_to(&mut bytes);
                    if is_shared && self.cells.get_change(index).is_some() {
                        move_change(&mut self.cells, key, key_use, &mut items);
                    }
                } else if is_shared {
                    Datum::append_change(&mut bytes, &self.cells, index);
                    self.cells.discard_change(index);
                }
            }
        }
        bytes.extend_from_slice(items.as_bytes());
        (self.key_uses, self.identities) = Default::default();
        bytes.into()
    }

    /// Returns the number of transactions that the serial executor executes.
    pub(super) fn count_dependent(&self) -> usize {
        self.is_dependent.iter().copied().map(usize::from).sum()
    }

    /// Returns whether the serial executor answers the request.
    pub(super) fn needs_reply(&self) -> bool {
        self.is_reply_required
            || self.groups.iter().any(|keys| !keys.is_empty())
            || self.is_dependent.contains(&true)
    }

    /// After the request, removes and returns the changes of the keys that it does not name, unless
    /// they are fewer than `min_count`. No reply can alter those.
    pub(super) fn take_settled_changes(&mut self, min_count: usize) -> Option<Cells> {
        let mut settled = self.cells.clone();
        for &key in self.groups.iter().flatten() {
            settled.discard_change(key as usize);
        }
        let keys = (0..settled.count_cells()).filter(|&key| settled.get_change(key).is_some());
        keys.clone().nth(min_count.saturating_sub(1))?;
        keys.for_each(|key| self.cells.discard_change(key));
        Some(settled)
    }

    /// Takes over the statuses and changes in `reply`, or returns `None` if it is malformed.
    pub(super) fn apply_reply(&mut self, mut reply: &[u8]) -> Option<()> {
        take_varint(&mut reply).filter(|&count| count == self.count_dependent() as u64)?;
        for (status, &is_dependent) in self.statuses.iter_mut().zip(&self.is_dependent) {
            if is_dependent {
                *status = *reply.split_off_first()?;
            }
        }
        let (shared, private) = self.groups.split_at(CellGroup::SHARED_COUNT);
        for &key in private.iter().chain(shared).flatten() {
            Datum::take(&mut reply)?.merge_into(&mut self.cells, key as usize);
        }
        reply.is_empty().then_some(())
    }

    /// Returns the cells and the status of each transaction.
    pub(super) fn into_results(self) -> (Cells, Vec<u8>) {
        (self.cells, self.statuses)
    }
}

/// Passes the change of `key` to the serial executor, whose replies then account for it.
#[inline]
fn move_change(cells: &mut Cells, key: u32, key_use: KeyUse, writer: &mut ItemWriter) {
    writer.append_change(key_use.cell, Datum::from_change(cells, key as usize));
    cells.discard_change(key as usize);
}
