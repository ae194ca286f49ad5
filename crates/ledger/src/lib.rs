//! The payment rules of Kiroa Ledger: transactions, state records and the genesis file.
//!
//! [`Ledger`] is the [`kiroa_types::Runtime`] and [`Genesis`] the [`kiroa_types::GenesisSource`].
//! `docs/ledger.md` specifies the formats.

mod administration;
mod envelope;
mod execution;
mod genesis;
mod instruction;
mod multisig;
mod receipts;
mod records;
mod reference_verification;
mod runtime;
mod settlement;
mod signing;
mod status;
mod synthetic;
mod transaction;

pub use envelope::{AccountId, Charge, Envelope, Restriction, Validity};
pub use genesis::{
    Genesis, GenesisAsset, GenesisBalance, GenesisError, GenesisFile, GenesisRecords,
};
pub use multisig::{MAX_MEMBERS, Multisig, PartialTransaction, SigningError};
pub use receipts::{
    BlockSummary, ProofError, ProvenReceipt, ReceiptProof, ReceiptTree, decode_timestamp,
    encode_timestamp,
};
pub use records::{
    Address, AssetRecord, ChainConfig, HoldRecord, RecordId, decode_counter, decode_frozen,
    resolve_authority,
};
pub use runtime::{Ledger, UnsupportedRules};
pub use signing::{SIGNATURE_DOMAIN, SigningKey, list_signatures};
pub use status::Status;
pub use synthetic::SyntheticAccounts;
pub use transaction::{
    HoldId, Leg, MAX_LEGS, MAX_OUTPUTS, Operation, Output, Transaction, TransactionBody,
};
