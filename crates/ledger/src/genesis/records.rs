//! The records of a valid genesis, and their digest.

use std::{
    collections::BTreeMap,
    fmt,
    io::{self, Read},
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

use kiroa_types::{GenesisSource, Hash, Key, Partitioning, RecordSink, Value, hash_many};
use rayon::prelude::*;

use super::{BalanceTable, GenesisError, GenesisFile, parser::parse_file};
use crate::{ChainConfig, Ledger, RecordId, SyntheticAccounts};

/// The number of synthetic accounts in one parallel task and in one call of the sink.
const BATCH_SIZE: usize = 2048;

/// The records of height 0.
pub struct GenesisRecords {
    ledger: Ledger,
    /// The configs, the authority and the assets.
    chain_records: BTreeMap<Key, Value>,
    asset_ids: Vec<u32>,
    balances: BalanceTable,
    /// `None` unless the synthetic accounts yield a record.
    funded_accounts: Option<SyntheticAccounts>,
    explicit_count: u64,
    digest: Hash,
}

impl fmt::Debug for GenesisRecords {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "GenesisRecords({})", self.digest)
    }
}

impl GenesisRecords {
    /// Parses and validates the genesis file `input` as a stream; `path` names it in errors. Each
    /// explicit balance takes 40 bytes of an unnamed file in `spool_directory`, and a 256th of
    /// them is in memory at a time.
    pub fn read(
        input: impl Read,
        path: &Path,
        spool_directory: &Path,
    ) -> Result<Self, GenesisError> {
        let spool = tempfile::tempfile_in(spool_directory).map_err(GenesisError::Spool)?;
        let mut balances = BalanceTable::new(Some(spool));
        let file = parse_file(input, path, &mut |balance| balances.add_balance(&balance))?;
        Self::new(&file, balances)
    }

    /// Validates `file`, whose explicit balances are in `balances`.
    pub(super) fn new(file: &GenesisFile, balances: BalanceTable) -> Result<Self, GenesisError> {
        let encode_value = |bytes: &[u8]| Value::new(bytes).expect("ledger values fit a Value");
        let config = ChainConfig {
            chain_id: file.chain_id,
            min_fee: file.min_fee,
        };
        let assets = file.compute_assets(balances.get_totals())?.into_iter();
        let ledger = file.select_ledger()?;
        let asset_configs = file
            .assets
            .iter()
            .filter(|_| ledger == Ledger::VERSION_2)
            .map(|asset| {
                (
                    RecordId::AssetConfig(asset.id),
                    encode_value(&config.encode()),
                )
            });
        let authority = file
            .authority
            .map(|address| (RecordId::Authority, encode_value(&address.0)));
        let chain_records = assets
            .map(|(id, asset)| (RecordId::Asset(id), encode_value(&asset.encode())))
            .chain([(RecordId::Config, encode_value(&config.encode()))])
            .chain(asset_configs)
            .chain(authority)
            .map(|(id, value)| (id.derive_key(), value));
        let is_funded =
            |accounts: &SyntheticAccounts| accounts.amount > 0 && accounts.account_count > 0;
        let mut records = Self {
            ledger,
            chain_records: chain_records.collect(),
            asset_ids: file.assets.iter().map(|asset| asset.id).collect(),
            balances,
            funded_accounts: file.synthetic.filter(is_funded),
            explicit_count: 0,
            digest: Hash::ZERO,
        };
        for key_byte in 0..=u8::MAX {
            let explicit = records.read_explicit_records(key_byte);
            records.explicit_count += explicit.map_err(GenesisError::Spool)?.len() as u64;
        }
        records.digest = records.compute_digest().map_err(GenesisError::Spool)?;
        Ok(records)
    }

    /// Returns a digest that is independent of JSON formatting and of the order of entries. Equal
    /// digests imply equal states.
    pub fn get_digest(&self) -> Hash {
        self.digest
    }

    /// Returns the runtime with the rules that the file selects.
    pub fn ledger(&self) -> Ledger {
        self.ledger
    }

    /// Returns the ids of the assets, in the order of the file.
    pub fn asset_ids(&self) -> &[u32] {
        &self.asset_ids
    }

    /// Returns the number of funded synthetic accounts.
    pub fn count_synthetic_records(&self) -> u64 {
        (self.funded_accounts).map_or(0, |accounts| accounts.account_count)
    }

    /// Returns the sorted records, without the synthetic amounts, whose keys begin with `key_byte`.
    fn read_explicit_records(&self, key_byte: u8) -> io::Result<Vec<(Key, Value)>> {
        let mut records = self.balances.read_records(key_byte)?;
        let chain_records = self.chain_records.iter();
        for (key, value) in chain_records.filter(|(key, _)| key.0[0] == key_byte) {
            let index = records.partition_point(|(other_key, _)| other_key < key);
            records.insert(index, (*key, *value));
        }
        Ok(records)
    }

    fn compute_digest(&self) -> io::Result<Hash> {
        let mut hasher = blake3::Hasher::new();
        hasher.update(b"kiroa/genesis/v1");
        hasher.update(&self.explicit_count.to_le_bytes());
        for key_byte in 0..=u8::MAX {
            let mut bytes = Vec::new();
            for (key, value) in self.read_explicit_records(key_byte)? {
                bytes.extend_from_slice(&key.0);
                bytes.push(value.as_bytes().len() as u8);
                bytes.extend_from_slice(value.as_bytes());
            }
            hasher.update(&bytes);
        }
        if let Some(accounts) = self.funded_accounts {
            for field in [
                accounts.seed,
                accounts.asset.into(),
                accounts.amount,
                accounts.account_count,
                accounts.signer_count,
            ] {
                hasher.update(&field.to_le_bytes());
            }
        }
        Ok(Hash(hasher.finalize().into()))
    }
}

/// Derives the balance keys of batch `batch_index` of `accounts`.
fn derive_balance_keys(accounts: &SyntheticAccounts, batch_index: u64) -> Vec<Key> {
    let start = batch_index * BATCH_SIZE as u64;
    let end = start
        .saturating_add(BATCH_SIZE as u64)
        .min(accounts.account_count);
    let inputs: Vec<_> = accounts
        .derive_addresses(start..end)
        .iter()
        .map(|address| RecordId::Balance(accounts.asset, address).to_hash_input())
        .collect();
    let mut keys = vec![Hash::ZERO; inputs.len()];
    hash_many(&inputs, &mut keys);
    keys
}

/// Emits the balances of `accounts` whose keys `is_owned` accepts, and the `explicit` records. An
/// explicit balance of a synthetic account is emitted with that account, as one record.
fn emit_merged_records(
    accounts: &SyntheticAccounts,
    is_owned: impl Fn(&Key) -> bool + Sync,
    explicit: &[Vec<(Key, Value)>],
    sink: &RecordSink<'_>,
) {
    let merge_flags: foldhash::HashMap<_, _> = (explicit.iter().flatten())
        .map(|(key, value)| (key, (value, AtomicBool::new(false))))
        .collect();
    let default_value = Value::from_counter(accounts.amount);
    let merge_value = |key: &Key| {
        merge_flags
            .get(key)
            .map_or(default_value, |(value, is_merged)| {
                is_merged.store(true, Ordering::Relaxed);
                value.apply_credit(accounts.amount)
            })
    };
    let batch_count = accounts.account_count.div_ceil(BATCH_SIZE as u64);
    (0..batch_count)
        .into_par_iter()
        .for_each_init(Vec::new, |records, batch_index| {
            let keys = derive_balance_keys(accounts, batch_index).into_iter();
            records.clear();
            records.extend(keys.filter(&is_owned).map(|key| (key, merge_value(&key))));
            sink(records);
        });
    let is_pending = |(key, _): &(Key, Value)| !merge_flags[key].1.load(Ordering::Relaxed);
    for records in explicit {
        sink(&Vec::from_iter(records.iter().copied().filter(is_pending)));
    }
}

impl GenesisSource for GenesisRecords {
    fn estimate_record_count(&self) -> u64 {
        (self.count_synthetic_records()).saturating_add(self.explicit_count)
    }

    /// # Panics
    ///
    /// If the disk fails to read the spool file again. The trait has no other way to keep the
    /// caller from using an incomplete state.
    fn emit_records(&self, partitioning: Partitioning, partition: u16, sink: &RecordSink<'_>) {
        let is_owned = |key: &Key| partitioning.find_partition(key) == partition;
        let key_bytes = (0..=u8::MAX).filter(|&key_byte| is_owned(&Hash([key_byte; 32])));
        let explicit = key_bytes.map(|key_byte| {
            (self.read_explicit_records(key_byte)).expect("the spool file was read before")
        });
        match &self.funded_accounts {
            Some(accounts) => {
                emit_merged_records(accounts, is_owned, &Vec::from_iter(explicit), sink)
            }
            None => explicit.for_each(|records| sink(&records)),
        }
    }
}
