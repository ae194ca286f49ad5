//! The genesis file and the records of height 0.

mod balances;
mod parser;
mod records;

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
    sync::Arc,
};

use kiroa_types::{GenesisSource, Hash, Partitioning, RecordSink};
use serde::{Deserialize, Serialize};

use balances::BalanceTable;
pub(crate) use parser::parse_integer;
pub use records::GenesisRecords;

use crate::{AssetRecord, Ledger, SyntheticAccounts};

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
    #[error("invalid genesis JSON: {}", parser::describe_error(.0))]
    Json(serde_json::Error),
    /// The temporary file in which the balances are sorted is unusable.
    #[error("cannot sort the genesis balances in a temporary file: {0}")]
    Spool(io::Error),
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
    /// `rules` is unknown, or does not match the presence of `authority`.
    #[error("genesis has rules {0}; expected rules 1 without an authority, or rules 2 with one")]
    Rules(u32),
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
    #[serde(deserialize_with = "parse_integer")]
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
    #[serde(deserialize_with = "parse_integer")]
    pub asset: u32,
    /// The amount, which adds to other entries for the same address and asset.
    #[serde(deserialize_with = "parse_integer")]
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
    /// The version of the rules from the first block on: 1 or 2; by default 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rules: Option<u32>,
    /// The first authority, which rules 2 need and rules 1 do not have.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub authority: Option<Hash>,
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
    fn select_ledger(&self) -> Result<Ledger, GenesisError> {
        match (self.rules.unwrap_or(1), self.authority) {
            (1, None) => Ok(Ledger),
            (2, Some(_)) => Ok(Ledger::VERSION_2),
            (version, _) => Err(GenesisError::Rules(version)),
        }
    }

    /// Sums the supplies and applies every rule that JSON decoding does not. `totals` has the sum
    /// of the explicit balances of each asset.
    fn compute_assets(
        &self,
        totals: &BTreeMap<u32, u128>,
    ) -> Result<BTreeMap<u32, AssetRecord>, GenesisError> {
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
        let mut add_supply = |id: u32, amount: u128| {
            let asset = assets
                .get_mut(&id)
                .ok_or(GenesisError::UndeclaredAsset(id))?;
            asset.supply = u64::try_from(amount)
                .ok()
                .and_then(|total| total.checked_add(asset.supply))
                .ok_or(GenesisError::SupplyOverflow(id))?;
            Ok(())
        };
        for (&asset, &total) in totals {
            add_supply(asset, total)?;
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
            add_supply(asset, u128::from(amount) * u128::from(account_count))?;
        }
        match assets.iter().find(|(_, asset)| asset.supply == 0) {
            Some((&asset, _)) if self.min_fee > 0 && self.select_ledger()? == Ledger => {
                Err(GenesisError::ZeroSupply {
                    asset,
                    min_fee: self.min_fee,
                })
            }
            _ => Ok(assets),
        }
    }
}

/// A valid genesis in memory. [`GenesisRecords::read`] suits a file with millions of balances.
#[derive(Clone, Debug)]
pub struct Genesis {
    file: GenesisFile,
    records: Arc<GenesisRecords>,
}

impl Genesis {
    /// Validates `file`.
    pub fn new(file: GenesisFile) -> Result<Self, GenesisError> {
        let mut table = BalanceTable::new(None);
        (file.balances.iter()).try_for_each(|balance| table.add_balance(balance))?;
        let records = GenesisRecords::new(&file, table)?.into();
        Ok(Self { file, records })
    }

    /// Parses and validates JSON, with or without a UTF-8 byte order mark.
    pub fn parse(json: impl AsRef<[u8]>) -> Result<Self, GenesisError> {
        Self::read(json.as_ref(), Path::new(""))
    }

    /// Reads, parses and validates the file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, GenesisError> {
        let path = path.as_ref();
        Self::read(File::open(path).map_err(wrap_read_error(path))?, path)
    }

    fn read(input: impl Read, path: &Path) -> Result<Self, GenesisError> {
        let mut balances = Vec::new();
        let file = parser::parse_file(input, path, &mut |balance| {
            balances.push(balance);
            Ok(())
        })?;
        Self::new(GenesisFile { balances, ..file })
    }

    /// Returns the fields of the file.
    pub fn file(&self) -> &GenesisFile {
        &self.file
    }

    /// Returns the runtime with the rules that the file selects.
    pub fn ledger(&self) -> Ledger {
        self.records.ledger()
    }

    /// Returns the file as indented JSON.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(&self.file).expect("genesis fields serialize") + "\n"
    }

    /// Returns [`GenesisRecords::get_digest`].
    pub fn compute_digest(&self) -> Hash {
        self.records.get_digest()
    }
}

impl GenesisSource for Genesis {
    fn estimate_record_count(&self) -> u64 {
        self.records.estimate_record_count()
    }

    fn emit_records(&self, partitioning: Partitioning, partition: u16, sink: &RecordSink<'_>) {
        self.records.emit_records(partitioning, partition, sink);
    }
}

fn wrap_read_error(path: &Path) -> impl FnOnce(io::Error) -> GenesisError {
    let path = path.to_owned();
    |cause| GenesisError::Read { path, cause }
}
