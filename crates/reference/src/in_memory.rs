//! The executor that holds the whole state.

use std::{fmt, sync::Arc};

use kiroa_types::{
    Block, GenesisSource, Hash, Header, Key, Partitioning, Runtime, SubtreeRoot, Value,
};

use crate::{
    RefusedBlock,
    execution::{DeclaredBlock, sort_updates},
    tree::Tree,
};

/// The outcome of one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockResult {
    /// The version, hash and roots.
    pub header: Header,
    /// One status byte for each transaction.
    pub statuses: Vec<u8>,
}

impl BlockResult {
    pub(crate) fn new(parent: &Header, block: &Block, statuses: Vec<u8>, state_root: Hash) -> Self {
        let block_hash = block.compute_hash();
        let header = Header {
            version: parent.version.derive_child(&block_hash),
            block_hash,
            state_root,
            receipts_root: Hash::digest(&statuses),
        };
        Self { header, statuses }
    }
}

/// The state after a sequence of blocks. Cloning takes constant time, and clones share memory.
#[derive(Clone)]
pub struct Reference {
    runtime: Arc<dyn Runtime>,
    tree: Tree,
    header: Header,
}

impl Reference {
    /// Loads `genesis` as height 0.
    pub fn new(runtime: Arc<dyn Runtime>, genesis: &dyn GenesisSource) -> Self {
        let tree = Tree::from_genesis(genesis);
        Self {
            runtime,
            header: Header::from_genesis_root(tree.get_root()),
            tree,
        }
    }

    /// Executes the next block. An error changes nothing.
    pub fn execute_block(&mut self, block: &Block) -> Result<BlockResult, RefusedBlock> {
        let height = self.header.version.height;
        let (statuses, changes) = DeclaredBlock::declare_next(&*self.runtime, block, height)?
            .verify_and_execute(|keys| self.tree.get_values(keys));
        self.tree.apply_updates(
            &sort_updates(changes.iter().map(|(key, value)| (key, value))),
            0,
        );
        let result = BlockResult::new(&self.header, block, statuses, self.tree.get_root());
        self.header = result.header;
        Ok(result)
    }

    /// Returns the header of the last block, or of genesis.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Returns the header hash of the last block, or of genesis.
    pub fn compute_header_hash(&self) -> Hash {
        let (runtime, height) = (&self.runtime, self.header.version.height);
        self.header
            .compute_hash(&runtime.get_rules().compute_digest(runtime.name(), height))
    }

    /// Returns the current value of `key`.
    pub fn get_value(&self, key: &Key) -> Value {
        self.tree.get_values(&[*key])[0]
    }

    /// Returns every record in key order.
    pub fn list_records(&self) -> Vec<(Key, Value)> {
        let mut records = Vec::new();
        self.tree.visit_records(&mut |(key, value)| {
            records.extend(Value::new(value).map(|value| (*key, value)))
        });
        records
    }

    /// Returns the current subtree root of each partition.
    pub fn get_partition_roots(&self, partitioning: Partitioning) -> Vec<SubtreeRoot> {
        (0..partitioning.partition_count())
            .map(|partition| self.tree.get_partition_root(partitioning, partition))
            .collect()
    }
}

impl fmt::Debug for Reference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Reference")
            .field("header", &self.header)
            .finish_non_exhaustive()
    }
}
