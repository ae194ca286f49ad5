//! Sequential execution of one block.

use foldhash::{HashMap, HashMapExt};
use kiroa_types::{
    AccessSets, Block, BlockError, Cells, Key, Runtime, TransactionState, Value,
    limits::MAX_BLOCK_ACCESSES,
};
use rayon::prelude::*;

/// The number of transactions in one parallel verification task.
const VERIFICATION_CHUNK_SIZE: usize = 512;
/// The number of keys in one parallel lookup task.
const LOOKUP_CHUNK_SIZE: usize = 512;

/// The block does not directly follow the executor's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("block height {block_height} does not follow state height {state_height}")]
pub struct HeightError {
    /// Height of the last executed block.
    pub state_height: u64,
    /// Height of the refused block.
    pub block_height: u64,
}

/// The reason that no cluster executes a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RefusedBlock {
    /// The block is out of order.
    #[error(transparent)]
    Height(#[from] HeightError),
    /// The block declares more than [`MAX_BLOCK_ACCESSES`].
    #[error(transparent)]
    Invalid(#[from] BlockError),
}

/// Checks that `block` is the next one after `state_height`.
fn check_height(state_height: u64, block: &Block) -> Result<(), HeightError> {
    let block_height = block.context().height;
    (state_height.checked_add(1) == Some(block_height))
        .then_some(())
        .ok_or(HeightError {
            state_height,
            block_height,
        })
}

/// A block with its access sets.
pub struct DeclaredBlock<'a> {
    runtime: &'a dyn Runtime,
    block: &'a Block,
    transactions: Vec<&'a [u8]>,
    sets: AccessSets,
    keys: Vec<Key>,
    /// For each access, the index of its key in `keys`.
    key_indexes: Vec<u32>,
}

impl<'a> DeclaredBlock<'a> {
    /// Derives the access sets of `block`.
    pub fn new(runtime: &'a dyn Runtime, block: &'a Block) -> Self {
        let transactions: Vec<_> = block.iter_transactions().collect();
        let mut sets = AccessSets::default();
        runtime.declare_accesses(block.context(), &transactions, &mut sets);
        let mut keys = Vec::with_capacity(sets.accesses.len());
        let mut indexes_by_key = HashMap::with_capacity(sets.accesses.len());
        let mut key_indexes = Vec::with_capacity(sets.accesses.len());
        for access in &sets.accesses {
            key_indexes.push(*indexes_by_key.entry(&access.key).or_insert_with(|| {
                keys.push(access.key);
                keys.len() as u32 - 1
            }));
        }
        Self {
            runtime,
            block,
            transactions,
            sets,
            keys,
            key_indexes,
        }
    }

    /// As [`Self::new`], for the block after `state_height`. Fails for a block that a cluster refuses.
    pub(crate) fn declare_next(
        runtime: &'a dyn Runtime,
        block: &'a Block,
        state_height: u64,
    ) -> Result<Self, RefusedBlock> {
        check_height(state_height, block)?;
        let declared = Self::new(runtime, block);
        let (actual, limit) = (declared.sets.accesses.len(), MAX_BLOCK_ACCESSES);
        let unit = "accesses";
        match actual <= limit {
            true => Ok(declared),
            false => Err(BlockError::TooLarge {
                unit,
                actual,
                limit,
            }
            .into()),
        }
    }

    /// Returns the distinct keys that the block accesses.
    pub fn keys(&self) -> &[Key] {
        &self.keys
    }

    /// Verifies signatures and reads the state through `get_values` in parallel, then executes.
    pub(crate) fn verify_and_execute(
        &self,
        get_values: impl Fn(&[Key]) -> Vec<Value> + Sync,
    ) -> (Vec<u8>, Vec<(Key, Value)>) {
        let verify_chunk = |chunk| self.runtime.verify_for_reference(chunk);
        let verdicts: Vec<_> = self
            .transactions
            .par_chunks(VERIFICATION_CHUNK_SIZE)
            .map(verify_chunk)
            .collect();
        let values: Vec<_> = self
            .keys
            .par_chunks(LOOKUP_CHUNK_SIZE)
            .map(&get_values)
            .collect();
        let cells = values.into_iter().flatten().collect();
        self.execute(&verdicts.concat(), cells)
    }

    /// Executes the transactions in order. `cells` holds the base value of each of [`Self::keys`].
    /// Returns the statuses and the final value of each key that was written or credited.
    pub fn execute(&self, verdicts: &[bool], mut cells: Cells) -> (Vec<u8>, Vec<(Key, Value)>) {
        let mut statuses = Vec::with_capacity(self.transactions.len());
        for (index, (transaction, &is_verified)) in
            self.transactions.iter().zip(verdicts).enumerate()
        {
            let slots = self.sets.get_range(index);
            let state = TransactionState::new(
                &self.sets.accesses[slots.clone()],
                &self.key_indexes[slots],
                &mut cells,
            );
            statuses.push(state.execute(
                self.runtime,
                self.block.context(),
                transaction,
                is_verified,
            ));
        }
        let changes = (self.keys.iter().enumerate())
            .filter(|(index, _)| cells.get_change(*index).is_some())
            .map(|(index, key)| (*key, cells.resolve_value(index)));
        (statuses, changes.collect())
    }
}

/// Borrows `entries` as records in key order.
pub(crate) fn sort_updates<'a>(
    entries: impl Iterator<Item = (&'a Key, &'a Value)>,
) -> Vec<crate::root::Record<'a>> {
    let mut updates: Vec<_> = entries
        .map(|(key, value)| (key.get_prefix(), (key, value.as_bytes())))
        .collect();
    updates.par_sort_unstable();
    updates.into_iter().map(|(_, record)| record).collect()
}
