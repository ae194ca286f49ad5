//! The genesis file and the records of height 0.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering},
};

use kiroa_types::{GenesisSource, Hash, Key, Partitioning, RecordSink, Value, hash_many};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{AssetRecord, ChainConfig, RecordId, SyntheticAccounts};

/// The number of accounts in one parallel task, and of records in one call of the sink.
const BATCH_SIZE: usize = 2048;

/// The reason that a genesis file is refused.
#[derive(Debug, thiserror::Error)]
pub enum GenesisError {
    /// The file cannot be read.
    #[error("cannot read genesis file {}: {cause}", path.display())]
    Read {
        /// Path of the file.
        path: PathBuf,
        /// The I/O error.
        cause: io::Error,
    },
    /// The JSON is invalid, or has a missing, unknown, repeated or out-of-range field.
    #[error("invalid genesis JSON: {0}")]
    Json(serde_json::Error),
    /// `assets` lists the identifier twice.
    #[error("genesis declares asset {0} more than once")]
    RepeatedAsset(u32),
    /// A balance names an asset that `assets` does not list.
    #[error("genesis has a balance in asset {0}, which `assets` does not declare")]
    UndeclaredAsset(u32),
    /// The balances of the asset total more than 2^64 - 1.
    #[error("the genesis supply of asset {0} exceeds 2^64 - 1")]
    SupplyOverflow(u32),
    /// Nobody could pay the fee of the asset's first mint.
    #[error(
        "the genesis supply of asset {asset} is 0 while min_fee is {min_fee}, so no mint could pay its fee"
    )]
    ZeroSupply {
        /// The asset.
        asset: u32,
        /// The chain's minimum fee.
        min_fee: u64,
    },
    /// There are more synthetic signers than accounts.
    #[error("genesis signer_count {signer_count} exceeds account_count {account_count}")]
    TooManySigners {
        /// The declared number of signers.
        signer_count: u64,
        /// The declared number of accounts.
        account_count: u64,
    },
}

/// An entry of `assets`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisAsset {
    /// Identifier of the asset.
    pub id: u32,
    /// Address of the issuer.
    pub issuer: Hash,
}

/// An entry of `balances`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisBalance {
    /// The credited address.
    pub address: Hash,
    /// The asset.
    pub asset: u32,
    /// The amount, which adds to other entries for the same address and asset.
    pub amount: u64,
}

/// The unvalidated fields of a genesis file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisFile {
    /// The identifier that every transaction must carry.
    pub chain_id: u32,
    /// The minimum fee.
    pub min_fee: u64,
    /// The assets.
    pub assets: Vec<GenesisAsset>,
    /// The explicit balances.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub balances: Vec<GenesisBalance>,
    /// The seeded accounts of a test network.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub synthetic: Option<SyntheticAccounts>,
}

impl GenesisFile {
    /// Sums the supplies and applies every rule that JSON decoding does not.
    fn compute_assets(&self) -> Result<BTreeMap<u32, AssetRecord>, GenesisError> {
        let mut assets = BTreeMap::new();
        for asset in &self.assets {
            if assets
                .insert(
                    asset.id,
                    AssetRecord {
                        issuer: asset.issuer.0,
                        supply: 0,
                    },
                )
                .is_some()
            {
                return Err(GenesisError::RepeatedAsset(asset.id));
            }
        }
        let mut add_supply = |id: u32, amount: u64, account_count: u64| {
            let asset = assets
                .get_mut(&id)
                .ok_or(GenesisError::UndeclaredAsset(id))?;
            asset.supply = amount
                .checked_mul(account_count)
                .and_then(|total| total.checked_add(asset.supply))
                .ok_or(GenesisError::SupplyOverflow(id))?;
            Ok(())
        };
        for balance in &self.balances {
            add_supply(balance.asset, balance.amount, 1)?;
        }
        if let Some(SyntheticAccounts {
            asset,
            amount,
            account_count,
            signer_count,
            ..
        }) = self.synthetic
        {
            if signer_count > account_count {
                return Err(GenesisError::TooManySigners {
                    signer_count,
                    account_count,
                });
            }
            add_supply(asset, amount, account_count)?;
        }
        match assets.iter().find(|(_, asset)| asset.supply == 0) {
            Some((&asset, _)) if self.min_fee > 0 => Err(GenesisError::ZeroSupply {
                asset,
                min_fee: self.min_fee,
            }),
            _ => Ok(assets),
        }
    }
}

/// A valid genesis.
#[derive(Clone, Debug)]
pub struct Genesis {
    file: GenesisFile,
    /// The config, the assets and the merged explicit balances, sorted by key.
    explicit_records: Vec<(Key, Value)>,
}

impl Genesis {
    /// Validates `file`.
    pub fn new(file: GenesisFile) -> Result<Self, GenesisError> {
        let encode_value = |bytes: &[u8]| Value::new(bytes).expect("ledger values fit a Value");
        let config = ChainConfig {
            chain_id: file.chain_id,
            min_fee: file.min_fee,
        };
        let mut records = BTreeMap::from([(
            RecordId::Config.derive_key(),
            encode_value(&config.encode()),
        )]);
        for (id, asset) in file.compute_assets()? {
            records.insert(
                RecordId::Asset(id).derive_key(),
                encode_value(&asset.encode()),
            );
        }
        for balance in file.balances.iter().filter(|balance| balance.amount > 0) {
            let value = records
                .entry(RecordId::Balance(balance.asset, &balance.address.0).derive_key())
                .or_default();
            *value = value.apply_credit(balance.amount);
        }
        Ok(Self {
            file,
            explicit_records: records.into_iter().collect(),
        })
    }

    /// Parses and validates JSON, with or without a UTF-8 byte order mark.
    pub fn parse(json: impl AsRef<[u8]>) -> Result<Self, GenesisError> {
        let json = json.as_ref();
        let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
        Self::new(serde_json::from_slice(json).map_err(GenesisError::Json)?)
    }

    /// Reads, parses and validates the file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, GenesisError> {
        let path = path.as_ref();
        Self::parse(std::fs::read(path).map_err(|cause| GenesisError::Read {
            path: path.into(),
            cause,
        })?)
    }

    /// Returns the fields of the file.
    pub fn file(&self) -> &GenesisFile {
        &self.file
    }

    /// Returns the file as indented JSON.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(&self.file).expect("genesis fields serialize") + "\n"
    }

    /// Computes a digest that is independent of JSON formatting and of the order of entries,
    /// without deriving the synthetic accounts. Equal digests imply equal states.
    pub fn compute_digest(&self) -> Hash {
        let mut bytes = b"kiroa/genesis/v1".to_vec();
        bytes.extend_from_slice(&(self.explicit_records.len() as u64).to_le_bytes());
        for (key, value) in &self.explicit_records {
            bytes.extend_from_slice(&key.0);
            bytes.push(value.as_bytes().len() as u8);
            bytes.extend_from_slice(value.as_bytes());
        }
        if let Some(accounts) = self.get_funded_accounts() {
            let fields = [
                accounts.seed,
                accounts.asset.into(),
                accounts.amount,
                accounts.account_count,
                accounts.signer_count,
            ];
            bytes.extend(fields.into_iter().flat_map(u64::to_le_bytes));
        }
        Hash::digest(&bytes)
    }

    /// Returns the synthetic accounts if they yield any record.
    fn get_funded_accounts(&self) -> Option<SyntheticAccounts> {
        self.file
            .synthetic
            .filter(|accounts| accounts.amount > 0 && accounts.account_count > 0)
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

impl GenesisSource for Genesis {
    fn estimate_record_count(&self) -> u64 {
        let account_count = self
            .get_funded_accounts()
            .map_or(0, |accounts| accounts.account_count);
        account_count.saturating_add(self.explicit_records.len() as u64)
    }

    fn emit_records(&self, partitioning: Partitioning, partition: u16, sink: &RecordSink<'_>) {
        let is_owned = |key: &Key| partitioning.find_partition(key) == partition;
        // An explicit balance of a synthetic account is emitted with that account, as one record.
        let merge_flags: foldhash::HashMap<_, _> = self
            .explicit_records
            .iter()
            .filter(|(key, _)| is_owned(key))
            .map(|(key, value)| (key, (value, AtomicBool::new(false))))
            .collect();
        if let Some(accounts) = self.get_funded_accounts() {
            let batch_count = accounts.account_count.div_ceil(BATCH_SIZE as u64);
            let default_value = Value::from_counter(accounts.amount);
            (0..batch_count)
                .into_par_iter()
                .for_each_init(Vec::new, |records, batch_index| {
                    records.clear();
                    for key in derive_balance_keys(&accounts, batch_index)
                        .iter()
                        .filter(|key| is_owned(key))
                    {
                        let value =
                            merge_flags
                                .get(key)
                                .map_or(default_value, |(value, is_merged)| {
                                    is_merged.store(true, Ordering::Relaxed);
                                    value.apply_credit(accounts.amount)
                                });
                        records.push((*key, value));
                    }
                    sink(records);
                });
        }
        let is_pending = |key: &Key| {
            merge_flags
                .get(key)
                .is_some_and(|(_, is_merged)| !is_merged.load(Ordering::Relaxed))
        };
        let records: Vec<_> = self
            .explicit_records
            .iter()
            .filter(|(key, _)| is_pending(key))
            .copied()
            .collect();
        records.chunks(BATCH_SIZE).for_each(sink);
    }
}
