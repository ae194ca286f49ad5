//! The index of the committed blocks, in `fjall` databases.
//!
//! Entries are only added, and each names its height. A reader passes the height that it knows to
//! be complete and ignores later entries, and indexing a block again after a crash is harmless.
//! Blocks are not synced, because the block file can supply them again.

mod layout;
mod recent;
mod store;

use std::{path::Path, sync::Arc};

use fjall::PersistMode;
use kiroa_client::BlockChanges;
use kiroa_ledger::{Address, Envelope, GenesisRecords, Status};
use kiroa_types::{Block, GenesisSource, Hash, Key, Partitioning, StateVersion, Value};
use parking_lot::Mutex;
use rayon::prelude::*;

use self::layout::{
    FORMAT_VERSION, PROGRESS_KEY, Progress, Table, decode_value, encode_key, encode_list_key,
    encode_record_key, encode_value,
};
pub(crate) use self::layout::{Position, Receipt, StoredResult};
pub(crate) use self::recent::RecentBlock;
use self::{
    recent::RecentBlocks,
    store::{Entry, Store},
};
use crate::ErrorDetail;

/// A database has one writer at a time, which is too slow for the base load (journal/gateway.md).
const STRIPE_COUNT: usize = 16;
/// The writes of a database stall during each of its syncs. This many blocks can wait for that.
pub(crate) const MAX_UNWRITTEN_BLOCKS: usize = 32;
const MEMTABLE_BYTES: u64 = 16 << 20;

/// A failure of the index.
#[derive(Debug, thiserror::Error)]
pub enum IndexError {
    /// The database failed.
    #[error(transparent)]
    Database(#[from] fjall::Error),
    /// A stored value cannot be decoded.
    #[error("a stored value is invalid")]
    InvalidValue,
    /// Another release wrote the index.
    #[error("it has format {0}, but this build has format {FORMAT_VERSION}")]
    OtherFormat(u32),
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
    pub(crate) chain: IndexedChain,
}

fn find_stripe(hash: &Hash) -> usize {
    usize::from(hash.0[0]) % STRIPE_COUNT
}

pub(crate) struct Index {
    stripes: Vec<Store>,
    /// By id. A rejection cannot be derived from the blocks, so it is synced.
    rejections: Store,
    recent_blocks: Mutex<RecentBlocks>,
}

/// What an index holds in full.
#[derive(Clone, Debug)]
pub(crate) struct IndexedChain {
    pub(crate) version: StateVersion,
    pub(crate) asset_ids: Vec<u32>,
}

impl Index {
    pub(crate) fn open(directory: &Path) -> Result<Self, IndexError> {
        // The stripes fill at one rate. With equal memtables they would all compact at once, and
        // every sync on the disk would wait for that.
        let open_stripe = |index| {
            let memtable_bytes =
                MEMTABLE_BYTES + MEMTABLE_BYTES * index as u64 / STRIPE_COUNT as u64;
            Store::open(&directory.join(format!("stripe-{index}")), memtable_bytes)
        };
        let stripes = (0..STRIPE_COUNT).into_par_iter().map(open_stripe);
        Ok(Self {
            rejections: Store::open(&directory.join("rejections"), MEMTABLE_BYTES)?,
            recent_blocks: Mutex::default(),
            stripes: stripes.collect::<Result<_, _>>()?,
        })
    }

    /// Returns what each stripe holds, lowest first; nothing if one lacks the genesis.
    pub(crate) fn read_progress(&self) -> Result<Vec<IndexedChain>, IndexError> {
        let mut chains = Vec::new();
        for stripe in &self.stripes {
            let Some(bytes) = stripe.read_latest_value(&PROGRESS_KEY)? else {
                return Ok(Vec::new());
            };
            let format_version = decode_value(&bytes)?;
            if format_version != FORMAT_VERSION {
                return Err(IndexError::OtherFormat(format_version));
            }
            let Progress {
                version, asset_ids, ..
            } = decode_value(&bytes)?;
            chains.push(IndexedChain { version, asset_ids });
        }
        chains.sort_by_key(|chain| chain.version.height);
        Ok(chains)
    }

    /// Writes `block` to all stripes at once.
    pub(crate) fn write_block(&self, block: BlockEntries) -> Result<(), IndexError> {
        let BlockEntries { entries, chain } = block;
        let progress = encode_value(&Progress {
            format_version: FORMAT_VERSION,
            version: chain.version,
            asset_ids: chain.asset_ids,
        });
        let stripes = self.stripes.par_iter().zip(entries);
        stripes.try_for_each(|(stripe, mut entries)| {
            entries.push(Entry::new(&PROGRESS_KEY, &progress));
            stripe.write_entries(entries, PersistMode::Buffer)
        })
    }

    pub(crate) fn import_genesis(
        &self,
        genesis: &GenesisRecords,
        version: StateVersion,
    ) -> Result<IndexedChain, IndexError> {
        let result = Mutex::new(Ok(()));
        let write_records = |records: &[(Key, Value)]| {
            let mut entries = StripeEntries::default();
            for (key, value) in records {
                let entry = Entry::new(&encode_record_key(key, 0), value.as_bytes());
                entries[find_stripe(key)].push(entry);
            }
            for (stripe, entries) in self.stripes.iter().zip(entries) {
                if let Err(error) = stripe.write_entries(entries, PersistMode::Buffer) {
                    *result.lock() = Err(error);
                }
            }
        };
        let partitioning = Partitioning::new(1).expect("1 is a power of two");
        genesis.emit_records(partitioning, 0, &write_records);
        result.into_inner()?;
        let asset_ids = genesis.asset_ids().to_vec();
        let chain = IndexedChain { version, asset_ids };
        self.write_block(BlockEntries {
            entries: StripeEntries::default(),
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
            let entry = Entry::new(&encode_key(Table::Transactions, &id), &receipt);
            entries[find_stripe(&id)].push(entry);
            let mut add_to_list = |table, hash: Hash| {
                let entry = Entry::new(&encode_list_key(table, &hash, position), &receipt);
                entries[find_stripe(&hash)].push(entry);
            };
            envelope.visit_parties(status, |address| {
                add_to_list(Table::Parties, Hash(*address))
            });
            if !envelope.memo().is_empty() {
                add_to_list(Table::Memos, Hash::digest(envelope.memo()));
            }
        }
        let result = StoredResult {
            header: changes.header,
            file_offset,
            byte_count: block.as_bytes().len() as u32,
            statuses: changes.receipts.to_vec(),
        };
        let hash = Hash::digest(&height.to_le_bytes());
        entries[find_stripe(&hash)].push(Entry::new(
            &encode_key(Table::Results, &hash),
            &encode_value(&result),
        ));
        chain.version = changes.header.version;
        self.recent_blocks.lock().push_block(recent);
        BlockEntries {
            entries,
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
        let bytes =
            self.stripes[find_stripe(id)].read_value(&encode_key(Table::Transactions, id))?;
        let receipt: Option<Receipt> = bytes.map(|it| decode_value(&it)).transpose()?;
        Ok(receipt.filter(|receipt| receipt.position.height <= height))
    }

    /// Returns the result of the block of `height`, which must be indexed.
    pub(crate) fn read_result(&self, height: u64) -> Result<StoredResult, IndexError> {
        let hash = Hash::digest(&height.to_le_bytes());
        let bytes =
            self.stripes[find_stripe(&hash)].read_value(&encode_key(Table::Results, &hash))?;
        decode_value(&bytes.ok_or(IndexError::InvalidValue)?)
    }

    /// Returns the value of the record `key` after the block of `height`.
    pub(crate) fn read_record(&self, key: &Key, height: u64) -> Result<Value, IndexError> {
        let range = encode_record_key(key, height)..=encode_record_key(key, 0);
        let bytes = self.stripes[find_stripe(key)].read_values(range, 1)?.pop();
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
        let values = self.stripes[find_stripe(&hash)].read_values(range, count)?;
        values.iter().map(|bytes| decode_value(bytes)).collect()
    }

    pub(crate) fn find_rejection(&self, id: &Hash) -> Result<Option<ErrorDetail>, IndexError> {
        let bytes = self.rejections.read_value(&id.0)?;
        bytes.map(|it| decode_value(&it)).transpose()
    }

    /// Returns once `rejections` are durable.
    pub(crate) fn store_rejections(
        &self,
        rejections: &[(Hash, ErrorDetail)],
    ) -> Result<(), IndexError> {
        let entries = rejections
            .iter()
            .map(|(id, cause)| Entry::new(&id.0, &encode_value(cause)));
        self.rejections
            .write_entries(entries.collect(), PersistMode::SyncData)
    }
}
