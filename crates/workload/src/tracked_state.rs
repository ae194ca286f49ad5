//! The records of the accounts that an adversarial generator uses.

use std::sync::Mutex;

use foldhash::HashMap;
use kiroa_ledger::{Genesis, Ledger, RecordId};
use kiroa_types::{
    AccessSets, BlockContext, Cells, GenesisSource, Key, Partitioning, Runtime, TransactionState,
    Value,
};

#[derive(Clone, Debug)]
pub(crate) struct TrackedState {
    ledger: Ledger,
    cell_indexes: HashMap<Key, u32>,
    cells: Cells,
}

impl TrackedState {
    /// Loads `genesis` with only its first `active_count` synthetic accounts.
    pub(crate) fn new(ledger: Ledger, genesis: &Genesis, active_count: u64) -> Self {
        let mut file = genesis.file().clone();
        if let Some(accounts) = &mut file.synthetic {
            (accounts.account_count, accounts.signer_count) = (active_count, active_count);
        }
        let records = Mutex::new(Vec::new());
        let partitioning = Partitioning::new(1).expect("1 is a power of two");
        let genesis = Genesis::new(file).expect("fewer accounts keep a genesis valid");
        genesis.emit_records(partitioning, 0, &|batch| {
            let mut records = records.lock().expect("no holder panics");
            records.extend_from_slice(batch)
        });
        let mut state = Self {
            ledger,
            cell_indexes: HashMap::default(),
            cells: Cells::default(),
        };
        for (key, value) in records.into_inner().expect("no holder panics") {
            let index = state.find_cell(key);
            state.cells.load_value(index as usize, value.as_bytes());
        }
        state
    }

    fn find_cell(&mut self, key: Key) -> u32 {
        let next_index = self.cell_indexes.len() as u32;
        let index = *self.cell_indexes.entry(key).or_insert(next_index);
        self.cells.extend_to_count(self.cell_indexes.len());
        index
    }

    pub(crate) fn read_value(&mut self, record: RecordId<'_>) -> Value {
        let index = self.find_cell(record.derive_key());
        self.cells.resolve_value(index as usize)
    }

    pub(crate) fn read_counter(&mut self, record: RecordId<'_>) -> u64 {
        self.read_value(record).to_counter().unwrap_or(0)
    }

    /// Executes `transaction` as if its signatures were valid.
    pub(crate) fn execute_transaction(&mut self, context: &BlockContext, transaction: &[u8]) {
        let mut sets = AccessSets::default();
        self.ledger
            .declare_accesses(context, &[transaction], &mut sets);
        let keys = sets.accesses.iter().map(|access| access.key);
        let indexes = Vec::from_iter(keys.map(|key| self.find_cell(key)));
        let state = TransactionState::new(&sets.accesses, &indexes, &mut self.cells);
        state.execute(&self.ledger, context, transaction, true);
    }
}
