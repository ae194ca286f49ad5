//! One round of one slice: transactions in block order on a private table of cells.

use std::{collections::BTreeMap, sync::Arc};

use kiroa_planner::Export;
use kiroa_types::{AccessMode, Cell, TransactionState, UpdateListBuilder, Value};

use super::{
    SliceContext,
    key_table::KeyTable,
    payload::{Transfer, append_transfer},
    slice::DeclaredTransactions,
};

/// The transactions that a task executes for one home slice.
pub(super) struct Segment {
    declared: Arc<DeclaredTransactions>,
    /// For each transaction, its index in `declared` and its block index.
    members: Vec<(u32, u32)>,
    /// The cell of each access of the members.
    cell_indexes: Vec<u32>,
    /// For each distinct key that the members read, in order of first use: that access's index in
    /// `declared`, and the cell.
    loads: Vec<(u32, u32)>,
    /// One for each member, once the segment is loaded.
    verdicts: Vec<bool>,
}

/// The cells of a task.
struct CellTable {
    keys: KeyTable,
    cells: Vec<Cell>,
}

impl CellTable {
    /// Merges `transfer`. After a fingerprint collision, its key may be new to this task.
    #[inline]
    fn import_transfer(&mut self, context: &SliceContext, transfer: &Transfer<'_>) -> Option<()> {
        let key = &transfer.header.key;
        let fingerprint = context.fingerprinter.compute_fingerprint(key);
        let index = self.keys.intern_key(key, fingerprint) as usize;
        if index == self.cells.len() {
            self.cells.push(Cell::default());
        }
        transfer.merge_into(&mut self.cells[index])
    }

    /// Moves the changes of a class to the payload for the destination slice.
    #[inline]
    fn export_class(&mut self, export: &Export, payloads: &mut [Option<Vec<u8>>]) {
        let payload = payloads[usize::from(export.destination.slice)].get_or_insert_default();
        for index in self.keys.iter_class(export.fingerprint.get()) {
            let cell = &mut self.cells[index];
            if cell.is_written || cell.credit != 0 {
                let (round, key) = (export.destination.round, self.keys.keys()[index]);
                append_transfer(payload, export.consumer, round, key, cell);
                // The stale value is never read: later consumers are in higher rounds.
                (cell.is_written, cell.credit) = (false, 0);
            }
        }
    }
}

/// A task, from linking to output.
pub(super) struct Task {
    table: CellTable,
    /// Keyed by home slice, and thus in block order.
    segments: BTreeMap<u8, Segment>,
    /// For each cell, the latest segment that loads it, counted from 1 in linking order.
    load_marks: Vec<u16>,
    /// In non-decreasing order of `consumer`.
    pub(super) exports: Vec<Export>,
}

impl Task {
    pub(super) fn with_capacity(key_count: usize) -> Self {
        Self {
            table: CellTable {
                keys: KeyTable::with_capacity(key_count),
                cells: Vec::new(),
            },
            segments: BTreeMap::new(),
            load_marks: Vec::new(),
            exports: Vec::new(),
        }
    }

    /// Adds `members` of `declared` (see [`Segment::members`]) and binds their accesses to cells.
    pub(super) fn link_segment(
        &mut self,
        home_slice: u8,
        declared: Arc<DeclaredTransactions>,
        members: Vec<(u32, u32)>,
    ) {
        let sets = &declared.sets;
        let get_range = |&(member, _): &(u32, u32)| sets.get_range(member as usize);
        let access_count = members.iter().map(|member| get_range(member).len()).sum();
        let mut cell_indexes = Vec::with_capacity(access_count);
        let mut loads = Vec::with_capacity(access_count);
        let (keys, mark) = (&mut self.table.keys, self.segments.len() as u16 + 1);
        self.load_marks.resize(keys.keys().len() + access_count, 0);
        for range in members.iter().map(get_range) {
            for index in range {
                let access = &sets.accesses[index];
                let cell = keys.intern_key(&access.key, declared.fingerprints[index]);
                cell_indexes.push(cell);
                if access.mode != AccessMode::Credit
                    && std::mem::replace(&mut self.load_marks[cell as usize], mark) != mark
                {
                    loads.push((index as u32, cell));
                }
            }
        }
        self.table.cells.resize(keys.keys().len(), Cell::default());
        let segment = Segment {
            declared,
            members,
            cell_indexes,
            loads,
            verdicts: Vec::new(),
        };
        self.segments.insert(home_slice, segment);
    }

    /// Returns the number of transactions from `home_slice`, if the task has a segment of it.
    pub(super) fn count_members(&self, home_slice: u8) -> Option<usize> {
        Some(self.segments.get(&home_slice)?.members.len())
    }

    /// Sets a segment's verdicts and base values, or returns `None` if a value is unavailable.
    /// `get_verdict` takes an index of a declared transaction, `get_value` that of an access.
    #[inline]
    pub(super) fn load_segment<'a>(
        &mut self,
        home_slice: u8,
        get_verdict: impl Fn(usize) -> bool,
        mut get_value: impl FnMut(usize) -> Option<&'a [u8]>,
    ) -> Option<()> {
        let Some(segment) = self.segments.get_mut(&home_slice) else {
            return Some(());
        };
        let members = segment.members.iter();
        segment.verdicts = members
            .map(|&(member, _)| get_verdict(member as usize))
            .collect();
        for &(access, cell) in &segment.loads {
            self.table.cells[cell as usize].value = Value::new(get_value(access as usize)?)?;
        }
        Some(())
    }

    /// Executes the transactions, interleaved with `imports` and the exports by block index.
    /// Appends each block index with its status to `statuses`, and the exported cells to
    /// `payloads`, which is indexed by slice. Returns `None` if an import is invalid.
    pub(super) fn execute(
        &mut self,
        context: &SliceContext,
        mut imports: &[Transfer<'_>],
        payloads: &mut [Option<Vec<u8>>],
        statuses: &mut Vec<(u32, u8)>,
    ) -> Option<()> {
        let (table, mut exports) = (&mut self.table, &self.exports[..]);
        let mut undo_log = Vec::new();
        for segment in self.segments.values() {
            let (declared, mut cell_indexes) = (&segment.declared, &segment.cell_indexes[..]);
            statuses.reserve(segment.members.len());
            for (&(member, index), &is_verified) in segment.members.iter().zip(&segment.verdicts) {
                while let [export, rest @ ..] = exports
                    && export.consumer.get() <= index
                {
                    table.export_class(export, payloads);
                    exports = rest;
                }
                while let [transfer, rest @ ..] = imports
                    && transfer.header.consumer.get() == index
                {
                    table.import_transfer(context, transfer)?;
                    imports = rest;
                }
                let accesses = &declared.sets.accesses[declared.sets.get_range(member as usize)];
                let cells;
                (cells, cell_indexes) = cell_indexes.split_at(accesses.len());
                let state = TransactionState::new(accesses, cells, &mut table.cells, &mut undo_log);
                let transaction = &declared.transactions[member as usize];
                let status =
                    state.execute(&*context.runtime, &context.block, transaction, is_verified);
                statuses.push((index, status));
            }
        }
        for export in exports {
            table.export_class(export, payloads);
        }
        imports.is_empty().then_some(())
    }

    /// Returns the number of cells, which bounds the number of changed keys.
    pub(super) fn count_cells(&self) -> usize {
        self.table.cells.len()
    }

    /// Appends the changes that no consumer took to the builder of each key's partition.
    pub(super) fn append_updates(
        &self,
        context: &SliceContext,
        builders: &mut [UpdateListBuilder],
    ) {
        for (key, cell) in self.table.keys.keys().iter().zip(&self.table.cells) {
            let builder = &mut builders[usize::from(context.partitioning.find_partition(key))];
            if cell.is_written {
                builder.push_set(key, &cell.resolve_value());
            } else if cell.credit != 0 {
                builder.push_credit(key, cell.credit);
            }
        }
    }
}
