//! Workload kinds, parameters and their genesis.

use std::{fmt, str::FromStr};

use kiroa_ledger::{
    Genesis, GenesisAsset, GenesisBalance, GenesisError, GenesisFile, Ledger, SyntheticAccounts,
};
use kiroa_types::{
    BlockError, Hash,
    limits::{MAX_BLOCK_BATCHES, MAX_BLOCK_TRANSACTIONS},
};
use serde::{Deserialize, Serialize};

pub(crate) const CHAIN_ID: u32 = 1;
pub(crate) const MIN_FEE: u64 = 1;
/// The genesis balance of each account in asset 0.
pub(crate) const ACCOUNT_BALANCE: u64 = 1_000_000_000;
/// The extra balance of account 0, which is the issuer, sponsor, hub and single sender.
pub(crate) const ISSUER_BALANCE: u64 = 1_000_000_000_000_000;
/// Every state node derives all signers' public keys at genesis, so their number is capped.
const MAX_DEFAULT_SIGNER_COUNT: u64 = 2_000_000;
/// The generator holds about 100 bytes for each signer.
const MAX_SIGNER_COUNT: u64 = 100_000_000;
const MIN_SIGNER_COUNT: u64 = 2;

/// The shape of the traffic. [`WorkloadKind::get_description`] describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum WorkloadKind {
    /// Transfers between uniformly chosen accounts.
    Uniform,
    /// Hot recipients and senders, with failures and new accounts.
    Skewed,
    /// Transfers with many outputs.
    Payouts,
    /// Deposits that are swept later.
    Sweeps,
    /// One payment chain through every block.
    Chain,
    /// One fee payer for most transactions.
    Sponsor,
    /// One sender for all transactions.
    SingleSender,
    /// One account that pays or is paid in every transaction.
    Hub,
    /// Few senders with many transfers each, and few fee payers.
    FewSenders,
    /// Transfers with many outputs among hot accounts.
    ContendedPayouts,
    /// Transfers with 20 outputs that form one conflict component.
    #[serde(rename = "outputs-20")]
    Outputs20,
    /// Transfers with 80 outputs.
    #[serde(rename = "outputs-80")]
    Outputs80,
    /// Transfers to new accounts whose balance keys share a prefix.
    GroundKeys,
    /// Uniform transfers of which 10% have an invalid signature.
    BadSignatures,
    /// Every kind and status among few accounts.
    Adversarial,
    /// Separate hot accounts whose balances stay near zero, so that order decides the results.
    HotAccounts,
    /// Transfers that are mostly within an active set of accounts, which drifts.
    Drifting,
}

impl WorkloadKind {
    /// Every kind.
    pub const ALL: [Self; 17] = [
        Self::Uniform,
        Self::Skewed,
        Self::Payouts,
        Self::Sweeps,
        Self::Chain,
        Self::Sponsor,
        Self::SingleSender,
        Self::Hub,
        Self::FewSenders,
        Self::ContendedPayouts,
        Self::Outputs20,
        Self::Outputs80,
        Self::GroundKeys,
        Self::BadSignatures,
        Self::Adversarial,
        Self::HotAccounts,
        Self::Drifting,
    ];

    /// Returns the name that the command line uses.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Uniform => "uniform",
            Self::Skewed => "skewed",
            Self::Payouts => "payouts",
            Self::Sweeps => "sweeps",
            Self::Chain => "chain",
            Self::Sponsor => "sponsor",
            Self::SingleSender => "single-sender",
            Self::Hub => "hub",
            Self::FewSenders => "few-senders",
            Self::ContendedPayouts => "contended-payouts",
            Self::Outputs20 => "outputs-20",
            Self::Outputs80 => "outputs-80",
            Self::GroundKeys => "ground-keys",
            Self::BadSignatures => "bad-signatures",
            Self::Adversarial => "adversarial",
            Self::HotAccounts => "hot-accounts",
            Self::Drifting => "drifting",
        }
    }

    /// Returns a one-line description for help texts.
    pub fn get_description(self) -> &'static str {
        match self {
            Self::Uniform => {
                "transfers between uniformly chosen accounts; about 4 distinct keys each"
            }
            Self::Skewed => {
                "the busiest 1, 10 and 100 recipients take 12%, 30% and 45%; skewed senders; 5% fail"
            }
            Self::Payouts => "uniform, but 5% of the transfers have 2 to 256 outputs",
            Self::Sweeps => {
                "deposits, each swept later to one of 4 accounts; balances are deleted and recreated"
            }
            Self::Chain => "each transfer spends what the previous one paid, through every block",
            Self::Sponsor => "uniform, but one account pays 90% of the fees",
            Self::SingleSender => "one account sends every transfer",
            Self::Hub => "one account is the sender or the recipient of every transfer",
            Self::FewSenders => {
                "100 accounts send every transfer, and 8 others pay half of the fees"
            }
            Self::ContendedPayouts => {
                "like payouts, but senders and recipients follow Zipf 1.0 with the same ranks"
            }
            Self::Outputs20 => {
                "20 outputs each; one pays a later sender, so the block is one conflict component"
            }
            Self::Outputs80 => {
                "80 uniformly chosen outputs each; 20,000 of them nearly fill a block"
            }
            Self::GroundKeys => {
                "each transfer pays a new account whose key starts with 13 zero bits; slow to generate"
            }
            Self::BadSignatures => "uniform, but 10% of the signatures are invalid",
            Self::Adversarial => {
                "every kind and status among few accounts, with aliased addresses; for tests"
            }
            Self::HotAccounts => {
                "every transfer pays or drains one of 48 accounts whose balances stay near zero"
            }
            Self::Drifting => {
                "90% of the transfers are within a fifth of the signers, which drifts with every block"
            }
        }
    }
}

impl fmt::Display for WorkloadKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl FromStr for WorkloadKind {
    type Err = WorkloadError;

    fn from_str(name: &str) -> Result<Self, WorkloadError> {
        Self::ALL
            .into_iter()
            .find(|kind| kind.as_str() == name)
            .ok_or_else(|| WorkloadError::UnknownKind(name.to_owned()))
    }
}

/// The reason that a workload cannot be generated.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    /// The name is not a [`WorkloadKind`].
    #[error("unknown workload {0:?}; expected one of {names}", names = WorkloadKind::ALL.map(WorkloadKind::as_str).join(", "))]
    UnknownKind(String),
    /// A parameter is outside its range.
    #[error("{parameter} is {value}, outside the range {minimum} to {maximum}")]
    OutOfRange {
        /// Name of the parameter.
        parameter: &'static str,
        /// The refused value.
        value: u64,
        /// The smallest permitted value.
        minimum: u64,
        /// The largest permitted value.
        maximum: u64,
    },
    /// The text is not a [`BlockSeries`].
    #[error("expected BLOCKSxTRANSACTIONS, such as 3000x60000, but found {0:?}")]
    InvalidSeries(String),
    /// The workload has transactions that fail or that are no plain transfers.
    #[error("only the state of uniform and drifting can be predicted, not that of {0}")]
    Unpredictable(WorkloadKind),
    /// The parameters yield an invalid genesis.
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    /// The transactions exceed the block size limit.
    #[error(transparent)]
    Block(#[from] BlockError),
}

/// Consecutive blocks of one size, written as `BLOCKSxTRANSACTIONS`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSeries {
    /// The number of blocks.
    pub block_count: u64,
    /// The number of transactions in each.
    pub transaction_count: usize,
}

impl FromStr for BlockSeries {
    type Err = WorkloadError;

    fn from_str(text: &str) -> Result<Self, WorkloadError> {
        let parse_counts = |(blocks, transactions): (&str, &str)| {
            Some(Self {
                block_count: blocks.parse().ok()?,
                transaction_count: transactions.parse().ok()?,
            })
        };
        (text.split_once('x').and_then(parse_counts))
            .ok_or_else(|| WorkloadError::InvalidSeries(text.to_owned()))
    }
}

/// The parameters that determine a workload's genesis and blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkloadConfig {
    /// The shape of the traffic. It does not affect the genesis.
    pub kind: WorkloadKind,
    /// Selects the addresses and the transactions.
    pub seed: u64,
    /// The number of funded accounts, each one state record.
    pub account_count: u64,
    /// The number of accounts that can send; at least 2.
    pub signer_count: u64,
    /// The number of transactions in each block.
    pub transaction_count: usize,
    /// The number of batches in each block; at least 1.
    pub batch_count: usize,
    /// The first blocks of the chain, if they have another size than `transaction_count`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub initial_blocks: Option<BlockSeries>,
}

impl WorkloadConfig {
    /// Returns a configuration with one batch a block, in which up to 2 million accounts can send.
    pub fn new(
        kind: WorkloadKind,
        seed: u64,
        account_count: u64,
        transaction_count: usize,
    ) -> Self {
        Self {
            kind,
            seed,
            account_count,
            signer_count: account_count.min(MAX_DEFAULT_SIGNER_COUNT),
            transaction_count,
            batch_count: 1,
            initial_blocks: None,
        }
    }

    /// Returns the number of transactions in the block at `height`.
    pub fn count_transactions(&self, height: u64) -> usize {
        let initial = self.initial_blocks.filter(|it| height <= it.block_count);
        initial.map_or(self.transaction_count, |it| it.transaction_count)
    }

    fn validate(&self) -> Result<(), WorkloadError> {
        let max_account_count = (u64::MAX - ISSUER_BALANCE) / ACCOUNT_BALANCE;
        let ranges = [
            (
                "account_count",
                self.account_count,
                MIN_SIGNER_COUNT,
                max_account_count,
            ),
            (
                "signer_count",
                self.signer_count,
                MIN_SIGNER_COUNT,
                self.account_count.min(MAX_SIGNER_COUNT),
            ),
            (
                "transaction_count",
                self.transaction_count.max(self.count_transactions(1)) as u64,
                0,
                MAX_BLOCK_TRANSACTIONS as u64,
            ),
            (
                "batch_count",
                self.batch_count as u64,
                1,
                MAX_BLOCK_BATCHES as u64,
            ),
        ];
        for (parameter, value, minimum, maximum) in ranges {
            if !(minimum..=maximum).contains(&value) {
                return Err(WorkloadError::OutOfRange {
                    parameter,
                    value,
                    minimum,
                    maximum,
                });
            }
        }
        Ok(())
    }

    pub(crate) fn get_accounts(&self) -> SyntheticAccounts {
        SyntheticAccounts {
            seed: self.seed,
            asset: 0,
            amount: ACCOUNT_BALANCE,
            account_count: self.account_count,
            signer_count: self.signer_count,
        }
    }

    /// Validates the parameters and returns the genesis, without deriving the accounts.
    ///
    /// Account 0 issues asset 0, in which every account is funded. Account 1 issues asset 1, which
    /// only the adversarial workload uses.
    pub fn build_genesis(&self) -> Result<Genesis, WorkloadError> {
        self.build_genesis_for(Ledger)
    }

    /// As [`Self::build_genesis`], for the rules of `ledger`. Account 1 is the authority of rules 2.
    pub fn build_genesis_for(&self, ledger: Ledger) -> Result<Genesis, WorkloadError> {
        self.validate()?;
        let accounts = self.get_accounts();
        let issuers = accounts.derive_addresses(0..2);
        let authority = (ledger == Ledger::VERSION_2).then(|| Hash(issuers[1]));
        let (assets, balances) = (0..)
            .zip(issuers)
            .zip([ISSUER_BALANCE, ACCOUNT_BALANCE])
            .map(|((asset, issuer), amount)| {
                (
                    GenesisAsset {
                        id: asset,
                        issuer: Hash(issuer),
                    },
                    GenesisBalance {
                        address: Hash(issuer),
                        asset,
                        amount,
                    },
                )
            })
            .unzip();
        Ok(Genesis::new(GenesisFile {
            chain_id: CHAIN_ID,
            min_fee: MIN_FEE,
            rules: authority.map(|_| 2),
            authority,
            assets,
            balances,
            synthetic: Some(accounts),
        })?)
    }
}
