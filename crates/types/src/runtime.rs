//! The interface between transaction logic and the executor.

use std::collections::BTreeMap;

use crate::{BlockContext, Cells, Key, Partitioning, Rules, Value, cells::CellTransaction};

/// Status of a transaction that used a key or mode it did not declare, or wrote an oversized
/// value. Such a transaction changes nothing, except before [`TransactionState::keep_changes`].
pub const STATUS_UNDECLARED_ACCESS: u8 = 255;

/// Deterministic transaction logic. No method may panic, whatever the transaction bytes.
pub trait Runtime: Send + Sync + 'static {
    /// Identifies the rules. A node refuses to start on a cluster that names another runtime.
    fn name(&self) -> &str;

    /// Returns the rules version of each height. Schedule a new version at the first height whose
    /// results differ from those of an earlier build.
    fn get_rules(&self) -> Rules {
        Rules::default()
    }

    /// Fails with the cause if the program cannot start with `rules` in its `cluster.toml`. A running
    /// node then refuses that file. A program that does not read the value keeps the default.
    fn check_schedule(&self, _rules: &Rules) -> Result<(), String> {
        Ok(())
    }

    /// Returns the version that executed every block of a data directory or snapshot from a release
    /// that stored no rules, if only one version existed then. Otherwise such data is taken to have
    /// the rules of the first program that opens it.
    fn get_unrecorded_rules_version(&self) -> Option<u32> {
        None
    }

    /// Returns the name of a failure `status` from 1 to 254, such as `insufficient_funds`. Clients
    /// show the number of a status without a name.
    fn get_status_name(&self, _status: u8) -> Option<&str> {
        None
    }

    /// Appends one access set to `sets` for each of `transactions`, in order.
    fn declare_accesses(
        &self,
        context: &BlockContext,
        transactions: &[&[u8]],
        sets: &mut AccessSets,
    );

    /// As [`Self::declare_accesses`], for a preloaded batch whose block is unknown. A credit to a
    /// key that depends on the block, such as the fee recipient's, names a *placeholder*: a key that
    /// no transaction can name otherwise. Returns the placeholders, or `None` if the sets depend on
    /// the block in any other way, including by its height. Shards then declare after ordering.
    fn declare_unordered_accesses(
        &self,
        _transactions: &[&[u8]],
        _sets: &mut AccessSets,
    ) -> Option<Vec<Key>> {
        None
    }

    /// Returns the key that [`Self::declare_accesses`] declares in place of `placeholder`.
    fn resolve_placeholder(&self, _context: &BlockContext, placeholder: &Key) -> Key {
        *placeholder
    }

    /// Returns the verdict of the stateless checks for each of `transactions`. A verdict must
    /// not depend on the other transactions.
    fn verify_transactions(&self, transactions: &[&[u8]]) -> Vec<bool>;

    /// Returns the verdicts of [`Self::verify_transactions`], for the reference executor. Override
    /// it with a second implementation, so that the reference does not share a verifier's defects.
    fn verify_for_reference(&self, transactions: &[&[u8]]) -> Vec<bool> {
        self.verify_transactions(transactions)
    }

    /// Executes `transaction` and returns its status byte; 0 means success.
    fn execute_transaction(
        &self,
        context: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        state: &mut TransactionState<'_>,
    ) -> u8;

    /// Returns the nonce that `transaction` must have, given the `values` of its slots before it
    /// executes. Only `CheckTransactions` calls it.
    fn get_expected_nonce(&self, _transaction: &[u8], _values: &[Value]) -> Option<u64> {
        None
    }

    /// Returns the compact form of the rules, which lets a block start before its parent has
    /// finished. One shard then executes all conflicting transactions, so a runtime whose
    /// transactions take more than about a microsecond should keep the default.
    fn get_compact_form(&self) -> Option<&dyn CompactRuntime> {
        None
    }
}

/// What a client can learn about a [`Runtime`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RuntimeDescription {
    /// See [`Runtime::name`].
    pub name: String,
    /// See [`Runtime::get_rules`].
    pub rules: Rules,
    /// The name of each status that has one.
    pub status_names: BTreeMap<u8, String>,
}

impl RuntimeDescription {
    /// Describes `runtime`.
    pub fn new(runtime: &dyn Runtime) -> Self {
        let find_name = |status| Self::find_status_name(runtime, status);
        let names =
            (0..=u8::MAX).filter_map(|status| Some((status, find_name(status)?.to_owned())));
        Self {
            name: runtime.name().to_owned(),
            rules: runtime.get_rules(),
            status_names: names.collect(),
        }
    }

    /// Returns the name that the executor or `runtime` gives `status`.
    pub fn find_status_name(runtime: &dyn Runtime, status: u8) -> Option<&str> {
        match status {
            0 => Some("success"),
            STATUS_UNDECLARED_ACCESS => Some("undeclared_access"),
            _ => runtime.get_status_name(status),
        }
    }

    /// Returns the name of `status`, or else its number.
    pub fn format_status(&self, status: u8) -> String {
        let name = self.status_names.get(&status).cloned();
        name.unwrap_or_else(|| status.to_string())
    }
}

/// A [`Runtime`]'s transactions as *records* of a few bytes, without keys or signatures.
pub trait CompactRuntime {
    /// Appends to `record` what [`Self::execute_record`] needs of `transaction` and its verdict.
    fn append_record(
        &self,
        context: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
        record: &mut Vec<u8>,
    );

    /// Appends to `record` what [`Self::append_record`] will probably append for `transaction`, which
    /// is neither verified nor ordered yet, in a block at about `height`. The serial executor gets
    /// that ahead of the block, and afterwards only the records that differ. It affects no result.
    fn append_expected_record(&self, _height: u64, _transaction: &[u8], _record: &mut Vec<u8>) {}

    /// Returns whether [`Self::append_record`] uses nothing of its context but the height. A shard
    /// then derives the records of a preloaded batch for the next height, before the batch is ordered.
    fn has_height_only_records(&self) -> bool {
        false
    }

    /// Has the effects and the status of [`Runtime::execute_transaction`] on the transaction of
    /// `record`, with the same slots. It must not panic, whatever the bytes of `record`.
    fn execute_record(
        &self,
        context: &BlockContext,
        record: &[u8],
        state: &mut SlotState<'_>,
    ) -> u8;
}

/// Receives batches of records from any thread.
pub type RecordSink<'a> = dyn Fn(&[(Key, Value)]) + Sync + 'a;

/// The records of height 0.
pub trait GenesisSource: Send + Sync + 'static {
    /// Returns the approximate number of records in the whole key space.
    fn estimate_record_count(&self) -> u64;

    /// Passes every record of `partition` to `sink` exactly once, in batches, in any order and
    /// from any number of threads. No value is absent.
    fn emit_records(&self, partitioning: Partitioning, partition: u16, sink: &RecordSink<'_>);
}

/// A genesis that fits in memory. Absent values are omitted.
impl GenesisSource for BTreeMap<Key, Value> {
    fn estimate_record_count(&self) -> u64 {
        self.len() as u64
    }

    fn emit_records(&self, partitioning: Partitioning, partition: u16, sink: &RecordSink<'_>) {
        let records: Vec<_> = self
            .iter()
            .filter(|(key, value)| {
                partitioning.find_partition(key) == partition && !value.is_absent()
            })
            .map(|(key, value)| (*key, *value))
            .collect();
        sink(&records);
    }
}

/// What a transaction may do with a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccessMode {
    /// Read only.
    Read,
    /// Read, write and credit.
    Write,
    /// Credit only. Credits to one key do not conflict with each other.
    Credit,
}

/// One declared key. A transaction may declare a key more than once, in any modes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Access {
    /// The key.
    pub key: Key,
    /// The permitted operations.
    pub mode: AccessMode,
}

/// The access sets of consecutive transactions, in one buffer.
#[derive(Clone, Debug, Default)]
pub struct AccessSets {
    /// All accesses, transaction after transaction.
    pub accesses: Vec<Access>,
    /// For each transaction, the index in `accesses` at which its set ends.
    pub ends: Vec<u32>,
}

impl AccessSets {
    /// Adds an access to the current transaction. Its position in the set is its *slot*.
    #[inline]
    pub fn push_access(&mut self, key: Key, mode: AccessMode) {
        self.accesses.push(Access { key, mode });
    }

    /// Completes the current transaction's set.
    #[inline]
    pub fn end_transaction(&mut self) {
        self.ends.push(self.accesses.len() as u32);
    }

    /// Returns the range of `accesses` that belongs to transaction `index`.
    #[inline]
    pub fn get_range(&self, index: usize) -> std::ops::Range<usize> {
        let start = index
            .checked_sub(1)
            .map_or(0, |previous| self.ends[previous]);
        start as usize..self.ends[index] as usize
    }
}

/// A transaction's access to its declared keys: a [`SlotState`] that also knows the keys.
#[derive(Debug)]
pub struct TransactionState<'a>(SlotState<'a>);

impl<'a> TransactionState<'a> {
    /// Binds slot `index` to `accesses[index]` and cell `cell_indexes[index]`. Equal keys must
    /// share a cell.
    #[inline]
    pub fn new(accesses: &'a [Access], cell_indexes: &'a [u32], cells: &'a mut Cells) -> Self {
        Self(SlotState::new(accesses, cell_indexes, cells))
    }

    /// Executes `transaction`. After an undeclared access, reverts its changes and returns
    /// [`STATUS_UNDECLARED_ACCESS`].
    #[inline]
    pub fn execute(
        mut self,
        runtime: &dyn Runtime,
        context: &BlockContext,
        transaction: &[u8],
        is_verified: bool,
    ) -> u8 {
        let status = runtime.execute_transaction(context, transaction, is_verified, &mut self);
        self.0.finish_transaction(status)
    }

    /// Exempts the changes so far, such as the fee and the nonce, from the revert after a later
    /// undeclared access. It has no effect after such an access.
    pub fn keep_changes(&mut self) {
        if !self.0.is_violated {
            self.0.cells.keep_changes();
        }
    }

    /// Returns the slot that permits `mode` on `key`. If there is none, any use of the result
    /// fails the transaction.
    pub fn find_slot(&self, key: &Key, mode: AccessMode) -> usize {
        let is_match = |access: &Access| {
            access.key == *key && (access.mode == mode || access.mode == AccessMode::Write)
        };
        self.0
            .accesses
            .iter()
            .position(is_match)
            .unwrap_or(usize::MAX)
    }

    /// See [`SlotState::read_value`].
    #[inline]
    pub fn read_value(&mut self, slot: usize) -> Value {
        self.0.read_value(slot)
    }

    /// See [`SlotState::read_counter`].
    #[inline]
    pub fn read_counter(&mut self, slot: usize) -> Option<u64> {
        self.0.read_counter(slot)
    }

    /// See [`SlotState::write_value`].
    #[inline]
    pub fn write_value(&mut self, slot: usize, bytes: &[u8]) {
        self.0.write_value(slot, bytes);
    }

    /// See [`SlotState::add_credit`].
    #[inline]
    pub fn add_credit(&mut self, slot: usize, amount: u64) {
        self.0.add_credit(slot, amount);
    }

    /// Returns the slots, for rules that a runtime shares with its [`CompactRuntime`].
    #[inline]
    pub fn as_slots(&mut self) -> &mut SlotState<'a> {
        &mut self.0
    }
}

/// A transaction's access to its declared values, by slot.
#[derive(Debug)]
pub struct SlotState<'a> {
    accesses: &'a [Access],
    cell_indexes: &'a [u32],
    cells: CellTransaction<'a>,
    is_violated: bool,
    /// The result of a successful [`Self::finish_with_modes`].
    final_status: Option<u8>,
}

impl<'a> SlotState<'a> {
    /// Like [`TransactionState::new`], but ignores the keys of `accesses`.
    #[inline]
    pub fn new(accesses: &'a [Access], cell_indexes: &'a [u32], cells: &'a mut Cells) -> Self {
        Self {
            accesses,
            cell_indexes,
            cells: cells.begin_transaction(),
            is_violated: false,
            final_status: None,
        }
    }

    /// Like [`TransactionState::execute`], for the `record` of a transaction.
    #[inline]
    pub fn execute_record(
        mut self,
        runtime: &dyn CompactRuntime,
        context: &BlockContext,
        record: &[u8],
    ) -> u8 {
        let status = runtime.execute_record(context, record, &mut self);
        self.finish_transaction(status)
    }

    /// Executes the rest of the transaction with `run_rules`, which returns its status. That status
    /// is final, and later accesses have no effect. If the slots do not have exactly `modes`, or
    /// after a violation, it
    /// returns `None` without a call.
    ///
    /// This is only an optimization. With constant `modes` and slot numbers in an inlined
    /// `run_rules`, the compiler removes the permission checks and the undo log.
    #[inline(always)]
    pub fn finish_with_modes<const COUNT: usize>(
        &mut self,
        modes: [AccessMode; COUNT],
        run_rules: impl FnOnce(&mut SlotState<'_>) -> u8,
    ) -> Option<u8> {
        let cell_indexes: [u32; COUNT] = self.cell_indexes.try_into().ok()?;
        let declared: &[Access; COUNT] = self.accesses.try_into().ok()?;
        if self.is_violated {
            return None;
        }
        let mut accesses = [Access {
            key: Key::ZERO,
            mode: AccessMode::Read,
        }; COUNT];
        for slot in 0..COUNT {
            if declared[slot].mode != modes[slot] {
                return None;
            }
            accesses[slot].mode = modes[slot];
        }
        let (snapshot, cells) = self.cells.take_snapshot(cell_indexes);
        let mut state = SlotState {
            accesses: &accesses,
            cell_indexes: &cell_indexes,
            cells,
            is_violated: false,
            final_status: None,
        };
        let status = run_rules(&mut state);
        let status = state.final_status.unwrap_or(status);
        if state.is_violated && state.final_status.is_none() {
            self.cells.restore_snapshot(snapshot);
            self.is_violated = true;
        } else {
            self.final_status = self.final_status.or(Some(status));
        }
        (self.accesses, self.cell_indexes) = (&[], &[]);
        Some(status)
    }

    #[inline]
    fn finish_transaction(&mut self, status: u8) -> u8 {
        if let Some(status) = self.final_status {
            return status;
        }
        if !self.is_violated {
            return status;
        }
        self.cells.revert_changes();
        STATUS_UNDECLARED_ACCESS
    }

    /// Returns the current value of `slot`.
    #[inline(always)]
    pub fn read_value(&mut self, slot: usize) -> Value {
        let Some(index) = self.authorize_access(slot, AccessMode::Read) else {
            return Value::ABSENT;
        };
        self.cells.resolve_value(index)
    }

    /// Returns the [counter](Value::to_counter) of [`Self::read_value`], without copying the value.
    #[inline(always)]
    pub fn read_counter(&mut self, slot: usize) -> Option<u64> {
        let Some(index) = self.authorize_access(slot, AccessMode::Read) else {
            return Some(0);
        };
        self.cells.resolve_counter(index)
    }

    /// Replaces the value of `slot`; empty `bytes` delete the record.
    #[inline(always)]
    pub fn write_value(&mut self, slot: usize, bytes: &[u8]) {
        if let Some(index) = self.authorize_access(slot, AccessMode::Write) {
            self.is_violated |= self.cells.write_value(index, bytes).is_none();
        }
    }

    /// Adds `amount` to the counter in `slot`, as [`Value::apply_credit`] defines.
    #[inline(always)]
    pub fn add_credit(&mut self, slot: usize, amount: u64) {
        if let Some(index) = self.authorize_access(slot, AccessMode::Credit) {
            self.cells.add_credit(index, amount);
        }
    }

    /// Returns the cell of `slot` if the slot permits `mode`, or else records a violation.
    #[inline(always)]
    fn authorize_access(&mut self, slot: usize, mode: AccessMode) -> Option<u32> {
        let is_declared = self
            .accesses
            .get(slot)
            .is_some_and(|access| access.mode == mode || access.mode == AccessMode::Write);
        if !is_declared {
            std::hint::cold_path();
            self.is_violated = true;
            return None;
        }
        Some(self.cell_indexes[slot])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Credits 1 to `earlier_slot`, 10 to `inner_slot` within `finish_with_modes(modes)`, and 100 to
    /// slot 0. Slot 0 permits credits and slot 1 does not. Returns the status and the counter.
    fn run_credits(modes: [AccessMode; 2], earlier_slot: usize, inner_slot: usize) -> (u8, u64) {
        let accesses = [AccessMode::Credit, AccessMode::Read].map(|mode| Access {
            key: Key::ZERO,
            mode,
        });
        let mut cells = Cells::from_iter([Value::ABSENT]);
        let mut state = SlotState::new(&accesses, &[0, 0], &mut cells);
        state.add_credit(earlier_slot, 1);
        state.finish_with_modes(modes, |state| {
            state.add_credit(0, 1000);
            state.add_credit(inner_slot, 10);
            7
        });
        state.add_credit(0, 100);
        (state.finish_transaction(8), cells.get_credit(0))
    }

    #[test]
    fn violation_reverts_only_the_changes_after_the_last_keep_that_precedes_it() {
        let accesses = [Access {
            key: Key::ZERO,
            mode: AccessMode::Write,
        }];
        let mut cells = Cells::from_iter([Value::ABSENT]);
        let mut state = TransactionState::new(&accesses, &[0], &mut cells);
        state.add_credit(0, 1);
        state.keep_changes();
        state.write_value(0, b"reverted");
        state.read_value(1);
        state.keep_changes();
        assert_eq!(state.0.finish_transaction(0), STATUS_UNDECLARED_ACCESS);
        assert_eq!(cells.resolve_counter(0), Some(1));
    }

    #[test]
    fn finish_with_modes_is_final_needs_equal_modes_and_reverts_after_a_violation() {
        let modes = [AccessMode::Credit, AccessMode::Read];
        assert_eq!(run_credits(modes, 0, 0), (7, 1011));
        assert_eq!(run_credits([AccessMode::Credit; 2], 0, 1), (8, 101));
        assert_eq!(run_credits(modes, 0, 1), (STATUS_UNDECLARED_ACCESS, 0));
        assert_eq!(run_credits(modes, 1, 0), (STATUS_UNDECLARED_ACCESS, 0));
    }
}
