//! The index of the committed blocks, in `fjall` databases.
//!
//! Entries are only added, and each names its height. A reader passes the height that it knows to
//! be complete and ignores later entries, and indexing a block again after a crash is harmless.
//! Blocks are not synced, because the block file can supply them again.

mod checks;
mod files;
mod layout;
mod recent;
mod rejections;
mod store;
mod stripe;
#[cfg(test)]
mod tests;

use std::{
    fs::{File, TryLockError},
    path::{Path, PathBuf},
    sync::Arc,
};

use fjall::PersistMode;
use kiroa_client::BlockChanges;
use kiroa_ledger::{Address, Envelope, GenesisRecords, Ledger, Status};
use kiroa_types::{
    Block, GenesisSource, Hash, Header, Key, Partitioning, Runtime, StateVersion, Value,
    create_durable_directory,
};
use parking_lot::Mutex;
use rayon::prelude::*;

use self::layout::{
    FORMAT_VERSION, PROGRESS_KEY, Progress, ResultId, Table, decode_value, encode_key,
    encode_list_key, encode_record_key, encode_value, visit_receipt_keys,
};
pub(crate) use self::layout::{Position, Receipt, StoredResult};
pub(crate) use self::recent::RecentBlock;
use self::{
    recent::RecentBlocks,
    rejections::Rejections,
    store::{Entry, Store},
    stripe::Stripe,
};
use crate::ErrorDetail;

/// A database has one writer at a time, which is too slow for the base load (journal/gateway.md).
const STRIPE_COUNT: usize = 16;
/// The writes of a database stall during each of its syncs. This many blocks can wait for that.
pub(crate) const MAX_UNWRITTEN_BLOCKS: usize = 32;
/// About the entries of that many blocks at the base load.
pub(crate) const MAX_UNWRITTEN_BYTES: u32 = 256 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;

/// A failure of the index.
#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    /// A database failed.
    #[error("{path}: {cause}")]
    Database {
        /// The database's directory.
        path: PathBuf,
        /// The failure.
        cause: fjall::Error,
    },
    /// A write has failed. Its database refuses later ones until it is opened again.
    #[error("cannot write {path}: {cause}")]
    Write {
        /// The database's directory.
        path: PathBuf,
        /// The failure.
        cause: fjall::Error,
    },
    /// Another process has the index open.
    #[error("another gateway is using {0}")]
    Locked(PathBuf),
    /// A stripe has lost writes before its last one.
    #[error(
        "{0} is damaged, and lacks some blocks. Move it away, and it is built again from the genesis and the block file"
    )]
    Incomplete(PathBuf),
    /// A file of a database is missing, damaged or from another database.
    #[error("{directory} is damaged; move it away. {path}: {cause}")]
    Damaged {
        /// The database's directory.
        directory: PathBuf,
        /// The file.
        path: PathBuf,
        /// What is wrong with the file.
        cause: std::io::Error,
    },
    /// A stored value cannot be decoded.
    #[error("a stored value is invalid")]
    InvalidValue,
    /// Another release wrote the index.
    #[error("it has format {0}, but this build has format {FORMAT_VERSION}")]
    OtherFormat(u32),
}

impl IndexError {
    fn from_database(path: &Path, cause: impl Into<fjall::Error>) -> Self {
        match (path.to_owned(), cause.into()) {
            (path, fjall::Error::Locked) => Self::Locked(path),
            (path, cause) => Self::Database { path, cause },
        }
    }

    fn into_write_failure(self) -> Self {
        match self {
            Self::Database { path, cause } => Self::Write { path, cause },
            other => other,
        }
    }
}

/// Selects a list of transactions.
#[derive(Clone, Debug)]
pub(crate) enum ListKey {
    Party(Address),
    Memo(Vec<u8>),
}

type StripeEntries = [Vec<Entry>; STRIPE_COUNT];

/// The entries that complete `chain`.
pub(crate) struct BlockEntries {
    entries: StripeEntries,
    result: ResultId,
    pub(crate) chain: IndexedChain,
}

impl BlockEntries {
    pub(crate) fn count_bytes(&self) -> usize {
        self.entries.iter().flatten().map(Entry::count_bytes).sum()
    }
}

fn find_stripe(hash: &Hash) -> usize {
    usize::from(hash.0[0]) % STRIPE_COUNT
}

fn hash_height(height: u64) -> Hash {
    Hash::digest(&height.to_le_bytes())
}

/// Returns the header hash of `header` on a chain of `ledger`.
pub(crate) fn compute_header_hash(header: &Header, ledger: Ledger) -> Hash {
    let rules = ledger.get_rules();
    header.compute_hash(&rules.compute_digest(ledger.name(), header.version.height))
}

fn identify_result(header: &Header, ledger: Ledger) -> ResultId {
    ResultId {
        height: header.version.height,
        header_hash: compute_header_hash(header, ledger),
    }
}

pub(crate) struct Index {
    stripes: Vec<Stripe>,
    /// A rejection cannot be derived from the blocks, so it is synced.
    rejections: Rejections,
    recent_blocks: Mutex<RecentBlocks>,
    /// Locked, because opening an index may replace its databases.
    _directory: File,
}

/// What an index holds in full.
#[derive(Clone, Debug)]
pub(crate) struct IndexedChain {
    pub(crate) version: StateVersion,
    pub(crate) asset_ids: Vec<u32>,
    /// Has the coordinator's schedule, as of a time after the commit of `version`.
    pub(crate) ledger: Ledger,
}

impl Index {
    pub(crate) fn open(directory: &Path) -> Result<Self, IndexError> {
        let lock = create_durable_directory(directory).and_then(|()| File::open(directory));
        let lock = lock.map_err(|it| IndexError::from_database(directory, it))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => IndexError::Locked(directory.to_owned()),
            TryLockError::Error(cause) => IndexError::from_database(directory, cause),
        })?;
        // The stripes fill at one rate. With equal memtables they would all compact at once, and
        // every sync on the disk would wait for that.
        let open_stripe = |index| {
            let memtable_bytes =
                MEMTABLE_BYTES + MEMTABLE_BYTES * index as u64 / STRIPE_COUNT as u64;
            let path = directory.join(format!("stripe-{index}"));
            Stripe::open(&path, index, memtable_bytes)
        };
        let stripes = (0..STRIPE_COUNT).into_par_iter().map(open_stripe);
        let stripes: Vec<_> = stripes.collect::<Result<_, _>>()?;
        // Only a stripe can show which chain the rejections are of.
        let is_new = (stripes.iter()).all(|it| matches!(it.read_progress(), Ok(None)));
        let rejections = Rejections::open(directory, !is_new)?;
        Ok(Self {
            stripes,
            rejections,
            recent_blocks: Mutex::default(),
            _directory: lock,
        })
    }

    fn get_store(&self, hash: &Hash) -> &Store {
        &self.stripes[find_stripe(hash)].store
    }

    /// Returns what every stripe holds; `None` if one lacks the genesis.
    pub(crate) fn read_chain(&self, ledger: Ledger) -> Result<Option<IndexedChain>, IndexError> {
        let progress = self.stripes.iter().map(Stripe::read_progress);
        let progress: Option<Vec<_>> = progress.collect::<Result<_, _>>()?;
        let lowest = (progress.into_iter().flatten()).min_by_key(|it| it.version.height);
        Ok(lowest.map(|progress| IndexedChain {
            version: progress.version,
            asset_ids: progress.asset_ids,
            ledger,
        }))
    }

    /// Writes `block` to all stripes at once.
    pub(crate) fn write_block(&self, block: BlockEntries) -> Result<(), IndexError> {
        let BlockEntries {
            entries,
            result,
            chain,
        } = block;
        let progress = encode_value(&Progress {
            format_version: FORMAT_VERSION,
            version: chain.version,
            asset_ids: chain.asset_ids,
        });
        // The genesis identifies the chain of the rejections, which are synced.
        let mode = match result.height {
            0 => PersistMode::SyncData,
            _ => PersistMode::Buffer,
        };
        let stripes = self.stripes.par_iter().zip(entries);
        stripes.try_for_each(|(stripe, mut entries)| {
            entries.push(Entry::new(&PROGRESS_KEY, &progress));
            stripe.write_entries(entries, result, mode)
        })
    }

    pub(crate) fn import_genesis(
        &self,
        genesis: &GenesisRecords,
        header: &Header,
        ledger: Ledger,
    ) -> Result<IndexedChain, IndexError> {
        let (outcome, result) = (Mutex::new(Ok(())), identify_result(header, ledger));
        let write_records = |records: &[(Key, Value)]| {
            let mut entries = StripeEntries::default();
            for (key, value) in records {
                let entry = Entry::new(&encode_record_key(key, 0), value.as_bytes());
                entries[find_stripe(key)].push(entry);
            }
            for (stripe, entries) in self.stripes.iter().zip(entries) {
                if let Err(error) = stripe.write_entries(entries, result, PersistMode::Buffer) {
                    *outcome.lock() = Err(error);
                }
            }
        };
        let partitioning = Partitioning::new(1).expect("1 is a power of two");
        genesis.emit_records(partitioning, 0, &write_records);
        outcome.into_inner()?;
        let chain = IndexedChain {
            version: header.version,
            asset_ids: genesis.asset_ids().to_vec(),
            ledger,
        };
        self.write_block(BlockEntries {
            entries: StripeEntries::default(),
            result,
            chain: chain.clone(),
        })?;
        Ok(chain)
    }

    /// Adds `block`, which starts at `file_offset` of the block file, to the recent ones. It advances
    /// `chain`, and returns what [`Self::write_block`] must store.
    pub(crate) fn prepare_block(
        &self,
        chain: &mut IndexedChain,
        block: &Block,
        file_offset: u64,
        changes: &BlockChanges,
    ) -> BlockEntries {
        let height = block.context().height;
        assert_eq!(height, chain.version.height + 1, "blocks come in order");
        let mut entries = StripeEntries::default();
        let mut recent = RecentBlock {
            height,
            ..RecentBlock::default()
        };
        recent.receipts.reserve(block.transaction_count());
        recent.used_nonces.reserve(block.transaction_count());
        for (key, value) in &changes.records {
            entries[find_stripe(key)].push(Entry::new(&encode_record_key(key, height), value));
        }
        let transactions = block.iter_transactions().zip(block.transaction_offsets());
        for (index, ((bytes, &offset), &status)) in (0..).zip(transactions.zip(&changes.receipts)) {
            // A copy that did not use the nonce, such as a forged one, says nothing about its id.
            let Some(envelope) = Envelope::parse(bytes).filter(|_| Status::is_nonce_used(status))
            else {
                continue;
            };
            chain.asset_ids.extend(envelope.find_created_asset(status));
            let position = Position { height, index };
            let receipt = Receipt {
                position,
                status,
                file_offset: file_offset + u64::from(offset) + size_of::<u32>() as u64,
                byte_count: bytes.len() as u32,
            };
            let (id, validity) = (envelope.compute_id(), envelope.derive_validity());
            recent.receipts.insert(id, receipt);
            recent
                .used_nonces
                .insert(validity.nonce_key, validity.nonce);
            let receipt = encode_value(&receipt);
            visit_receipt_keys(&envelope, &id, status, position, |hash, key| {
                entries[find_stripe(hash)].push(Entry::new(&key, &receipt));
            });
        }
        let result = StoredResult {
            header: changes.header,
            file_offset,
            byte_count: block.as_bytes().len() as u32,
            statuses: changes.receipts.to_vec(),
        };
        let hash = hash_height(height);
        entries[find_stripe(&hash)].push(Entry::new(
            &encode_key(Table::Results, &hash),
            &encode_value(&result),
        ));
        chain.version = changes.header.version;
        self.recent_blocks.lock().push_block(recent);
        BlockEntries {
            entries,
            result: identify_result(&changes.header, chain.ledger),
            chain: chain.clone(),
        }
    }

    /// Returns the blocks above `start_height` and up to `end_height`, if all are in memory.
    pub(crate) fn list_recent_blocks(
        &self,
        start_height: u64,
        end_height: u64,
    ) -> Option<Vec<Arc<RecentBlock>>> {
        self.recent_blocks
            .lock()
            .list_blocks(start_height, end_height)
    }

    /// Returns the receipt of `id` if a block in memory has it.
    pub(crate) fn find_recent_receipt(&self, id: &Hash) -> Option<Receipt> {
        self.recent_blocks.lock().find_receipt(id)
    }

    /// Returns the receipt of `id` if it used its nonce at or below `height`.
    pub(crate) fn find_receipt(
        &self,
        id: &Hash,
        height: u64,
    ) -> Result<Option<Receipt>, IndexError> {
        let bytes = self
            .get_store(id)
            .read_value(&encode_key(Table::Transactions, id))?;
        let receipt: Option<Receipt> = bytes.map(|it| decode_value(&it)).transpose()?;
        Ok(receipt.filter(|receipt| receipt.position.height <= height))
    }

    fn find_result(&self, height: u64) -> Result<Option<StoredResult>, IndexError> {
        let hash = hash_height(height);
        let bytes = self
            .get_store(&hash)
            .read_value(&encode_key(Table::Results, &hash))?;
        bytes.map(|it| decode_value(&it)).transpose()
    }

    /// Returns the result of the block of `height`, which must be indexed.
    pub(crate) fn read_result(&self, height: u64) -> Result<StoredResult, IndexError> {
        self.find_result(height)?.ok_or(IndexError::InvalidValue)
    }

    /// Returns the value of the record `key` after the block of `height`.
    pub(crate) fn read_record(&self, key: &Key, height: u64) -> Result<Value, IndexError> {
        let range = encode_record_key(key, height)..=encode_record_key(key, 0);
        let bytes = self.get_store(key).read_values(range, 1)?.pop();
        Value::new(bytes.as_deref().unwrap_or_default()).ok_or(IndexError::InvalidValue)
    }

    /// Returns the balance or nonce `key` after the block of `height`.
    pub(crate) fn read_counter(&self, key: &Key, height: u64) -> Result<u64, IndexError> {
        let value = self.read_record(key, height)?;
        value.to_counter().ok_or(IndexError::InvalidValue)
    }

    /// Returns up to `count` transactions of `list`, from the position `newest` backwards.
    pub(crate) fn list_receipts(
        &self,
        list: &ListKey,
        newest: Position,
        count: usize,
    ) -> Result<Vec<Receipt>, IndexError> {
        let (table, hash) = match list {
            ListKey::Party(address) => (Table::Parties, Hash(*address)),
            ListKey::Memo(memo) => (Table::Memos, Hash::digest(memo)),
        };
        let oldest = Position {
            height: 0,
            index: 0,
        };
        let range = encode_list_key(table, &hash, newest)..=encode_list_key(table, &hash, oldest);
        let values = self.get_store(&hash).read_values(range, count)?;
        values.iter().map(|bytes| decode_value(bytes)).collect()
    }

    pub(crate) fn find_rejection(&self, id: &Hash) -> Result<Option<ErrorDetail>, IndexError> {
        self.rejections.find_cause(id)
    }

    /// Returns once `rejections` are durable.
    pub(crate) fn store_rejections(
        &self,
        rejections: &[(Hash, ErrorDetail)],
    ) -> Result<(), IndexError> {
        self.rejections.write_causes(rejections)
    }
}
