//! The executor whose records are in a file. Memory holds about 100 bytes for each page of 4 KiB.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use kiroa_types::{Block, GenesisSource, Hash, Header, Key, Runtime, Value};
use parking_lot::Mutex;

use crate::{
    BlockResult, RefusedBlock,
    bins::{Bins, choose_bin_depth, merge_updates},
    execution::{DeclaredBlock, sort_updates},
    root::{
        Record, append_record, get_key_bit, hash_children, hash_records, iter_records,
        split_records,
    },
    streaming::create_partitioning,
};

const PAGE_BYTES: usize = 4096;
/// About 200 MB. Each pass derives the whole genesis.
const PASS_RECORD_COUNT: u64 = 1 << 22;
/// Subtrees with fewer updates are updated on the calling thread.
const MIN_PARALLEL_UPDATES: usize = 64;

/// The reason that a [`PagedReference`] has not executed a block.
#[derive(Debug, thiserror::Error)]
pub enum PagedError {
    /// No cluster executes the block. Nothing has changed.
    #[error(transparent)]
    Refused(#[from] RefusedBlock),
    /// The file has failed, and the state is lost.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The first `byte_count` bytes of the page `index` are sorted records.
#[derive(Clone, Copy)]
struct Page {
    index: u64,
    byte_count: u16,
}

enum Content {
    Empty,
    Page(Page),
    Branch(Box<[Node; 2]>),
}

/// The records under one key prefix.
struct Node {
    hash: Hash,
    content: Content,
}

impl Node {
    fn from_children(children: [Self; 2]) -> Self {
        Self {
            hash: hash_children(children[0].hash, children[1].hash),
            content: Content::Branch(Box::new(children)),
        }
    }
}

struct PageFile {
    file: File,
    page_count: AtomicU64,
}

impl PageFile {
    fn read_page(&self, page: Option<Page>) -> io::Result<Vec<u8>> {
        let Some(Page { index, byte_count }) = page else {
            return Ok(Vec::new());
        };
        let mut bytes = vec![0; byte_count.into()];
        (self.file).read_exact_at(&mut bytes, index * PAGE_BYTES as u64)?;
        Ok(bytes)
    }

    /// Stores sorted `records`, which share their first `depth` bits, in `free_page` and new pages.
    fn write_records(
        &self,
        records: &[Record<'_>],
        depth: usize,
        free_page: &mut Option<Page>,
    ) -> io::Result<Node> {
        let count_bytes = |(key, value): &Record<'_>| key.0.len() + 1 + value.len();
        let byte_count: usize = records.iter().map(count_bytes).sum();
        if byte_count > PAGE_BYTES {
            let (left, right) = split_records(records, depth);
            return Ok(Node::from_children([
                self.write_records(left, depth + 1, free_page)?,
                self.write_records(right, depth + 1, free_page)?,
            ]));
        }
        let (hash, mut content) = (hash_records(records, depth), Content::Empty);
        if byte_count > 0 {
            let mut bytes = Vec::with_capacity(byte_count);
            (records.iter()).for_each(|record| append_record(&mut bytes, *record));
            let index = free_page.take().map(|it| it.index);
            let index = index.unwrap_or_else(|| self.page_count.fetch_add(1, Relaxed));
            self.file.write_all_at(&bytes, index * PAGE_BYTES as u64)?;
            let byte_count = byte_count as u16;
            content = Content::Page(Page { index, byte_count });
        }
        Ok(Node { hash, content })
    }

    fn write_genesis(
        &self,
        genesis: &dyn GenesisSource,
        pass_record_count: u64,
    ) -> io::Result<Node> {
        let passes =
            create_partitioning(genesis.estimate_record_count().div_ceil(pass_record_count));
        let depth = choose_bin_depth(genesis).max(passes.prefix_bits());
        let mut level = Vec::new();
        for pass in 0..passes.partition_count() {
            let bins = Bins::collect(genesis, passes, pass, depth);
            for node in bins.map_sorted(|_, it| self.write_records(it, depth as usize, &mut None)) {
                level.push(node?);
            }
        }
        while level.len() > 1 {
            let mut nodes = level.into_iter();
            let join_pair = || Some(Node::from_children([nodes.next()?, nodes.next()?]));
            level = std::iter::from_fn(join_pair).collect();
        }
        Ok(level.remove(0))
    }

    fn read_value(&self, root: &Node, key: &Key) -> io::Result<Value> {
        let (mut node, mut depth) = (root, 0);
        let page = loop {
            match &node.content {
                Content::Empty => break None,
                Content::Page(page) => break Some(*page),
                Content::Branch(children) => node = &children[usize::from(get_key_bit(key, depth))],
            }
            depth += 1;
        };
        let bytes = self.read_page(page)?;
        let record = iter_records(&bytes).find(|record| record.0 == key);
        Ok(record.and_then(|it| Value::new(it.1)).unwrap_or_default())
    }

    /// Applies sorted `updates` to `node`, whose prefix has `depth` bits.
    fn apply_updates(
        &self,
        node: &mut Node,
        updates: &[Record<'_>],
        depth: usize,
    ) -> io::Result<()> {
        let mut page = match &mut node.content {
            _ if updates.is_empty() => return Ok(()),
            Content::Empty => None,
            Content::Page(page) => Some(*page),
            Content::Branch(children) => {
                let [left, right] = &mut **children;
                let (left_updates, right_updates) = split_records(updates, depth);
                let mut update_left = || self.apply_updates(left, left_updates, depth + 1);
                let mut update_right = || self.apply_updates(right, right_updates, depth + 1);
                let results = match updates.len() >= MIN_PARALLEL_UPDATES {
                    true => rayon::join(update_left, update_right),
                    false => (update_left(), update_right()),
                };
                node.hash = hash_children(left.hash, right.hash);
                return results.0.and(results.1);
            }
        };
        let bytes = self.read_page(page)?;
        let records = merge_updates(iter_records(&bytes), updates);
        *node = self.write_records(&records, depth, &mut page)?;
        Ok(())
    }
}

/// As [`crate::Reference`], for a state that exceeds memory.
pub struct PagedReference {
    runtime: Arc<dyn Runtime>,
    pages: PageFile,
    root: Node,
    header: Header,
}

impl PagedReference {
    /// Loads `genesis` as height 0, and overwrites `file` with its records.
    pub fn new(
        runtime: Arc<dyn Runtime>,
        genesis: &dyn GenesisSource,
        file: File,
    ) -> io::Result<Self> {
        Self::load_in_passes(runtime, genesis, file, PASS_RECORD_COUNT)
    }

    fn load_in_passes(
        runtime: Arc<dyn Runtime>,
        genesis: &dyn GenesisSource,
        file: File,
        pass_record_count: u64,
    ) -> io::Result<Self> {
        let page_count = AtomicU64::new(0);
        let pages = PageFile { file, page_count };
        let root = pages.write_genesis(genesis, pass_record_count)?;
        Ok(Self {
            runtime,
            pages,
            header: Header::from_genesis_root(root.hash),
            root,
        })
    }

    /// Executes the next block.
    pub fn execute_block(&mut self, block: &Block) -> Result<BlockResult, PagedError> {
        let failure = Mutex::new(Ok(()));
        let read_value = |key| {
            let value = self.pages.read_value(&self.root, &key);
            value
                .map_err(|it| *failure.lock() = Err(it))
                .unwrap_or_default()
        };
        let height = self.header.version.height;
        let (statuses, changes) = DeclaredBlock::declare_next(&*self.runtime, block, height)?
            .verify_and_execute(|keys| keys.iter().copied().map(read_value).collect());
        failure.into_inner()?;
        let updates = sort_updates(changes.iter().map(|(key, value)| (key, value)));
        self.pages.apply_updates(&mut self.root, &updates, 0)?;
        let result = BlockResult::new(&self.header, block, statuses, self.root.hash);
        self.header = result.header;
        Ok(result)
    }

    /// Returns the header of the last block, or of genesis.
    pub fn header(&self) -> &Header {
        &self.header
    }
}

#[cfg(test)]
mod tests {
    use kiroa_ledger::{
        Genesis, Ledger, Operation, Output, SigningKey, SyntheticAccounts, TransactionBody,
    };
    use kiroa_types::{BlockContext, encode_batch};

    use super::*;
    use crate::Reference;

    const SIGNER_COUNT: u64 = 40;

    fn count_nodes(node: &Node) -> usize {
        match &node.content {
            Content::Branch(children) => 1 + children.iter().map(count_nodes).sum::<usize>(),
            _ => 1,
        }
    }

    /// The payouts create records and split pages. The last block's sweeps delete records.
    fn create_block(keys: &[SigningKey], height: u64, is_last: bool) -> Block {
        let sign_transaction = |key: &SigningKey| {
            let derive_address = |index: u8| Hash::digest(&[&key.address()[..], &[index]].concat());
            let indexes = 0..height as u8 * 20;
            let outputs = Vec::from_iter(indexes.map(|it| Output::new(derive_address(it).0, 1)));
            let body = TransactionBody {
                chain_id: 1,
                lane: 0,
                asset: 0,
                nonce: height - 1,
                expiry_height: u64::MAX,
                fee: 0,
                sender: key.address(),
                fee_payer: None,
                memo: &[],
                operation: match is_last {
                    true => Operation::Sweep(&[7; 32]),
                    false => Operation::Transfer(&outputs),
                },
            };
            body.sign(&[key])
        };
        let context = BlockContext {
            height,
            fee_recipient: [0; 32],
        };
        let batch = encode_batch(&Vec::from_iter(keys.iter().map(sign_transaction)));
        Block::from_batches(context, &[batch]).unwrap()
    }

    #[test]
    fn results_equal_those_in_memory_with_a_tenth_of_the_records_bytes() {
        for (account_count, pass_record_count) in [(SIGNER_COUNT, 1), (20_000, 3000)] {
            let accounts = SyntheticAccounts {
                seed: 1,
                asset: 0,
                amount: 10_000,
                account_count,
                signer_count: SIGNER_COUNT,
            };
            let assets = serde_json::json!([{"id": 0, "issuer": Hash::ZERO}]);
            let genesis = serde_json::json!({"chain_id": 1, "min_fee": 0, "assets": assets, "synthetic": accounts});
            let genesis = Genesis::parse(genesis.to_string()).unwrap();
            let seeds = accounts.derive_secrets(0..SIGNER_COUNT).into_iter();
            let keys = Vec::from_iter(seeds.map(SigningKey::from_seed));
            let (runtime, file) = (Arc::new(Ledger), tempfile::tempfile().unwrap());
            let mut expected = Reference::new(runtime.clone(), &genesis);
            let paged = PagedReference::load_in_passes(runtime, &genesis, file, pass_record_count);
            let mut paged = paged.unwrap();
            assert_eq!(paged.header(), expected.header());
            for height in 1..=8 {
                let block = create_block(&keys, height, height == 8);
                let result = paged.execute_block(&block).unwrap();
                assert_eq!(result.statuses, [0; SIGNER_COUNT as usize]);
                assert_eq!(result, expected.execute_block(&block).unwrap());
            }
            let record_bytes = expected.list_records().len() * (size_of::<Key>() + 8);
            assert!(count_nodes(&paged.root) * size_of::<Node>() < record_bytes / 10);
        }
    }
}
