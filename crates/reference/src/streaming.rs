//! Execution and roots in bounded memory, by repeated passes over the genesis records.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use kiroa_types::{
    Block, GenesisSource, Hash, Key, Partitioning, Runtime, SubtreeRoot, Value,
    limits::MAX_PARTITIONS,
};
use parking_lot::Mutex;

use crate::{
    HeightError, RefusedBlock,
    bins::{Bins, choose_bin_depth, find_bin, merge_updates},
    execution::{DeclaredBlock, sort_updates},
    root::{
        Record, append_record, fold_subtrees, hash_children, hash_records, hash_subtree, is_leaf,
        iter_records, split_records, summarize_records,
    },
};

/// The number of records that one pass holds by default: about 3 GB of balances.
pub const DEFAULT_PASS_RECORD_COUNT: u64 = 1 << 26;

pub(crate) fn create_partitioning(partition_count: u64) -> Partitioning {
    let partition_count = partition_count
        .clamp(1, MAX_PARTITIONS as u64)
        .next_power_of_two();
    Partitioning::new(partition_count as usize)
        .expect("the count is a power of two within the limit")
}

/// The records by which a state may differ from its genesis. The default is the genesis itself.
#[derive(Clone, Debug, Default)]
pub struct StateChanges {
    /// In key order; an empty value is an absent key.
    packed_records: Vec<u8>,
}

impl StateChanges {
    /// Takes the changed `records`, which another method than execution has determined.
    ///
    /// # Panics
    /// If the keys are not ascending.
    pub fn from_sorted_records(records: impl IntoIterator<Item = (Key, Value)>) -> Self {
        let (mut packed_records, mut previous_key) = (Vec::new(), None);
        for (key, value) in records {
            assert!(
                previous_key.replace(key) < Some(key),
                "key {key} is out of order"
            );
            append_record(&mut packed_records, (&key, value.as_bytes()));
        }
        Self { packed_records }
    }
}

/// Returns, for each list of sorted `updates`, the hash of the sorted `records` with that list
/// applied. All share their first `depth` bits. A subtree without updates is hashed once for all.
fn hash_variants(records: &[Record<'_>], updates: &[&[Record<'_>]], depth: usize) -> Vec<Hash> {
    if updates.iter().all(|list| list.is_empty()) {
        return vec![hash_records(records, depth); updates.len()];
    }
    if records.len() <= 1 {
        let hash_merged = |list| hash_records(&merge_updates(records.iter().copied(), list), depth);
        return updates.iter().copied().map(hash_merged).collect();
    }
    let (left_records, right_records) = split_records(records, depth);
    let (left_updates, right_updates): (Vec<_>, Vec<_>) = updates
        .iter()
        .map(|list| split_records(list, depth))
        .unzip();
    let left_hashes = hash_variants(left_records, &left_updates, depth + 1);
    let right_hashes = hash_variants(right_records, &right_updates, depth + 1);
    let pairs = left_hashes.into_iter().zip(right_hashes);
    Vec::from_iter(pairs.map(|(left, right)| hash_children(left, right)))
}

/// As [`hash_variants`], with the key of a subtree's only record.
fn summarize_variants(
    records: &[Record<'_>],
    updates: &[&[Record<'_>]],
    depth: usize,
) -> Vec<SubtreeRoot> {
    let summarize_variant = |(hash, list): (Hash, &&[Record<'_>])| {
        if hash != Hash::ZERO && !is_leaf(&hash) {
            return SubtreeRoot::Internal(hash);
        }
        summarize_records(&merge_updates(records.iter().copied(), list), depth)
    };
    let hashes = hash_variants(records, updates, depth).into_iter();
    hashes.zip(updates).map(summarize_variant).collect()
}

/// The roots of one state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateRoots {
    /// The root of the whole state.
    pub state_root: Hash,
    /// The subtree root of each partition.
    pub partition_roots: Vec<SubtreeRoot>,
}

/// Computes the roots of each of `states` in one scan of `genesis`. Each pass of the scan derives
/// the whole genesis and holds `pass_record_count` records, at about 50 bytes each.
/// `report_progress` receives the completed and total pass counts.
pub fn compute_state_roots(
    genesis: &dyn GenesisSource,
    states: &[StateChanges],
    partitioning: Partitioning,
    pass_record_count: u64,
    report_progress: &dyn Fn(u64, u64),
) -> Vec<StateRoots> {
    let passes = create_partitioning(
        genesis
            .estimate_record_count()
            .div_ceil(pass_record_count.max(1)),
    );
    let depth = choose_bin_depth(genesis)
        .max(passes.prefix_bits())
        .max(partitioning.prefix_bits());
    let packed_updates = states.iter().map(|state| &state.packed_records);
    let updates = Vec::from_iter(packed_updates.map(|bytes| Vec::from_iter(iter_records(bytes))));
    let mut bin_roots = Vec::new();
    for pass in 0..passes.partition_count() {
        let first_bin = bin_roots.len();
        let summarize_bin = |bin: usize, records: &[Record<'_>]| {
            let bin_updates = updates.iter().map(|list| {
                let find_start =
                    |bin| list.partition_point(|(key, _)| find_bin(key, depth) < first_bin + bin);
                &list[find_start(bin)..find_start(bin + 1)]
            });
            summarize_variants(records, &Vec::from_iter(bin_updates), depth as usize)
        };
        bin_roots.extend(Bins::collect(genesis, passes, pass, depth).map_sorted(summarize_bin));
        report_progress(u64::from(pass) + 1, passes.partition_count().into());
    }
    let fold_bins = |index: usize| {
        let subtrees = Vec::from_iter(bin_roots.iter().map(|roots| roots[index]));
        let partitions = subtrees.chunks(subtrees.len() >> partitioning.prefix_bits());
        let partition_roots = Vec::from_iter(partitions.map(fold_subtrees));
        StateRoots {
            state_root: hash_subtree(&fold_subtrees(&partition_roots)),
            partition_roots,
        }
    };
    (0..states.len()).map(fold_bins).collect()
}

/// Computes the state root of height 0, holding about [`DEFAULT_PASS_RECORD_COUNT`] records at a time.
pub fn compute_genesis_root(genesis: &dyn GenesisSource) -> Hash {
    compute_genesis_root_in_passes(genesis, DEFAULT_PASS_RECORD_COUNT)
}

/// As [`compute_genesis_root`], but holds only about `pass_record_count` records if that is fewer.
pub fn compute_genesis_root_in_passes(genesis: &dyn GenesisSource, pass_record_count: u64) -> Hash {
    let (states, partitioning) = ([StateChanges::default()], create_partitioning(1));
    let pass_record_count = pass_record_count.min(DEFAULT_PASS_RECORD_COUNT);
    compute_state_roots(
        genesis,
        &states,
        partitioning,
        pass_record_count,
        &|_, _| (),
    )[0]
    .state_root
}

/// The keys that a sequence of blocks accesses: the first step of streaming execution.
pub struct AccessedKeys {
    runtime: Arc<dyn Runtime>,
    keys: HashSet<Key>,
}

impl AccessedKeys {
    /// Creates an empty set.
    pub fn new(runtime: Arc<dyn Runtime>) -> Self {
        Self {
            runtime,
            keys: HashSet::default(),
        }
    }

    /// Adds the keys that `block` declares.
    pub fn add_block(&mut self, block: &Block) {
        self.keys
            .extend(DeclaredBlock::new(&*self.runtime, block).keys());
    }

    /// Reads the keys' values in one pass over `genesis`.
    pub fn load_values(self, genesis: &dyn GenesisSource) -> StreamingReference {
        let found_records = Mutex::new(Vec::new());
        genesis.emit_records(create_partitioning(1), 0, &|records| {
            let matches: Vec<_> = records
                .iter()
                .filter(|(key, _)| self.keys.contains(key))
                .copied()
                .collect();
            found_records.lock().extend(matches);
        });
        let mut values: HashMap<_, _> = self
            .keys
            .into_iter()
            .map(|key| (key, Value::ABSENT))
            .collect();
        values.extend(found_records.into_inner());
        StreamingReference {
            runtime: self.runtime,
            values,
            height: 0,
        }
    }
}

/// The reason that a [`StreamingReference`] refuses a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StreamingError {
    /// The block is out of order.
    #[error(transparent)]
    Height(#[from] HeightError),
    /// The block was not passed to [`AccessedKeys::add_block`].
    #[error("block {height} accesses key {key}, which the first pass over the blocks did not find")]
    UnloadedKey {
        /// Height of the block.
        height: u64,
        /// The key without a loaded value.
        key: Key,
    },
    /// The block declares more accesses than a cluster accepts.
    #[error(transparent)]
    Invalid(kiroa_types::BlockError),
}

impl From<RefusedBlock> for StreamingError {
    fn from(refusal: RefusedBlock) -> Self {
        match refusal {
            RefusedBlock::Height(error) => Self::Height(error),
            RefusedBlock::Invalid(error) => Self::Invalid(error),
        }
    }
}

/// An executor that holds only the accessed keys. Its roots come from [`compute_state_roots`].
pub struct StreamingReference {
    runtime: Arc<dyn Runtime>,
    values: HashMap<Key, Value>,
    height: u64,
}

impl StreamingReference {
    /// Executes the next block and returns its statuses. An error changes nothing.
    pub fn execute_block(&mut self, block: &Block) -> Result<Vec<u8>, StreamingError> {
        let height = block.context().height;
        let declared_block = DeclaredBlock::declare_next(&*self.runtime, block, self.height)?;
        let unloaded_key = Mutex::new(None);
        let get_value = |key: &Key| {
            self.values.get(key).copied().unwrap_or_else(|| {
                *unloaded_key.lock() = Some(*key);
                Value::ABSENT
            })
        };
        let (statuses, changes) =
            declared_block.verify_and_execute(|keys| keys.iter().map(get_value).collect());
        if let Some(key) = unloaded_key.into_inner() {
            return Err(StreamingError::UnloadedKey { height, key });
        }
        self.values.extend(changes);
        self.height = height;
        Ok(statuses)
    }

    /// Returns the current state.
    pub fn list_changes(&self) -> StateChanges {
        let mut packed_records = Vec::new();
        for record in sort_updates(self.values.iter()) {
            append_record(&mut packed_records, record);
        }
        StateChanges { packed_records }
    }
}
