//! The JSON messages. Their documentation is part of the OpenAPI description.

use std::{borrow::Cow, fmt};

use bytes::Bytes;
use kiroa_ledger::Status;
use kiroa_types::Hash;
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{Error, SeqAccess, Visitor},
};
use utoipa::{IntoParams, ToSchema};

const MAX_REQUEST_TRANSACTIONS: usize = 4096;

/// Signed transactions.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Submission<'a> {
    /// Up to 4,096 transactions, each in hex.
    #[serde(borrow, deserialize_with = "deserialize_transactions")]
    #[schema(value_type = Vec<String>)]
    pub(crate) transactions: Vec<Cow<'a, str>>,
}

/// Stores no entry above the limit, because a list of empty strings takes eight times the memory of its JSON.
fn deserialize_transactions<'a, D: Deserializer<'a>>(
    deserializer: D,
) -> Result<Vec<Cow<'static, str>>, D::Error> {
    struct ListVisitor;

    impl<'a> Visitor<'a> for ListVisitor {
        type Value = Vec<Cow<'static, str>>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("a sequence")
        }

        fn visit_seq<A: SeqAccess<'a>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
            let (mut transactions, mut count) = (Vec::new(), 0);
            while let Some(text) = entries.next_element()? {
                count += 1;
                transactions.extend((count <= MAX_REQUEST_TRANSACTIONS).then_some(text));
            }
            match count > MAX_REQUEST_TRANSACTIONS {
                true => Err(A::Error::custom(format_args!(
                    "transactions has {count} entries, above the limit of {MAX_REQUEST_TRANSACTIONS}"
                ))),
                false => Ok(transactions),
            }
        }
    }

    deserializer.deserialize_seq(ListVisitor)
}

/// Decodes hex digits in either case, optionally after `0x`.
pub(crate) fn decode_hex(text: &str) -> Result<Vec<u8>, hex::FromHexError> {
    let digits = text.strip_prefix("0x").unwrap_or(text);
    let mut bytes = vec![0; digits.len() / 2];
    hex::decode_to_slice(digits, &mut bytes).map(|()| bytes)
}

/// Returns the transactions in the `body` of `POST /v1/transactions`, or why it is invalid.
pub fn parse_submission(body: &[u8]) -> Result<Vec<Bytes>, String> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let Submission { transactions } = serde_json::from_slice(body)
        .map_err(|cause| format!("expected {{\"transactions\": [HEX, ...]}}: {cause}"))?;
    let decode_entry = |(index, text): (usize, &Cow<'_, str>)| match decode_hex(text) {
        Ok(bytes) => Ok(bytes.into()),
        Err(cause) => Err(format!("transactions[{index}] is not hex: {cause}")),
    };
    transactions.iter().enumerate().map(decode_entry).collect()
}

/// The answer to a submission.
#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct SubmissionResults {
    /// One for each transaction, in request order.
    pub(crate) results: Vec<TransactionReport>,
}

/// The state of a transaction id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransactionState {
    /// The mempool has it, and may still drop it.
    Pending,
    /// It has used its nonce. This is final.
    Committed,
    /// It can never execute. This is final.
    Rejected,
    /// It may still execute, but this gateway's mempool lacks it.
    Unknown,
}

impl TransactionState {
    /// Returns whether the state can never change.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Committed | Self::Rejected)
    }
}

/// The cause of a refusal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ErrorDetail {
    /// A stable name.
    pub code: String,
    /// An explanation, which may change.
    pub message: String,
}

impl ErrorDetail {
    pub(crate) fn new(code: &str, message: impl ToString) -> Self {
        Self {
            code: code.to_owned(),
            message: message.to_string(),
        }
    }
}

/// The body of every response whose HTTP status is not 200.
#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct ErrorBody {
    pub(crate) error: ErrorDetail,
}

/// What is known about a transaction id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionReport {
    /// The hash of the transaction without its signatures.
    #[schema(value_type = String)]
    pub id: Hash,
    /// The state. After `pending` or `unknown`, a sender may only resend the same bytes.
    pub state: TransactionState,
    /// The height of its block, once committed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub height: Option<u64>,
    /// Its index in that block.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index: Option<u32>,
    /// Its status, once committed. Only 0 means that the operation took effect.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status: Option<u8>,
    /// The name of `status`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status_name: Option<String>,
    /// Why the id is rejected, or why the mempool refused the submitted bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ErrorDetail>,
}

impl TransactionReport {
    pub(crate) fn new(id: Hash, state: TransactionState, error: Option<ErrorDetail>) -> Self {
        Self {
            id,
            state,
            height: None,
            index: None,
            status: None,
            status_name: None,
            error,
        }
    }
}

pub(crate) fn name_status(status: u8) -> String {
    Status::from_byte(status).map_or_else(|| status.to_string(), |it| it.as_str().to_owned())
}

/// The chain, as far as it is indexed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChainStatus {
    /// The value that every transaction must carry.
    pub chain_id: u32,
    /// The minimum fee of a transaction, or of each output of a transfer, in asset 0.
    pub min_fee: u64,
    /// The highest indexed height.
    pub height: u64,
    /// The version of the rules of the next block.
    pub rules_version: u32,
    /// The chain's authority; null under rules 1.
    #[schema(value_type = Option<String>)]
    pub authority: Option<Hash>,
    /// Every asset: those of the genesis, then the others in the order of their creation.
    pub assets: Vec<Asset>,
}

/// A committed block, according to this gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockCommitment {
    /// The block's height.
    pub height: u64,
    /// Its Unix time in milliseconds; 0 if it has none.
    pub timestamp_ms: u64,
    /// The number of its transactions, including its timestamp.
    pub transaction_count: u32,
    /// The hash of its header.
    #[schema(value_type = String)]
    pub header_hash: Hash,
    /// The hash of these fields and of every receipt. A verifier takes it from consensus instead.
    #[schema(value_type = String)]
    pub commitment: Hash,
}

/// The proof that a block has executed a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionProof {
    /// The proof, in hex.
    pub proof: String,
    /// The block whose commitment it leads to.
    pub block: BlockCommitment,
}

/// An asset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Asset {
    /// The asset's id.
    pub id: u32,
    /// The address that may mint, burn and freeze.
    #[schema(value_type = String)]
    pub issuer: Hash,
    /// The sum of all balances and holds.
    pub supply: u64,
    /// The minimum fee of a transaction, or of each output of a transfer.
    pub min_fee: u64,
}

/// An account's balance in one asset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Balance {
    /// The asset's id.
    pub asset: u32,
    /// The amount, in the asset's smallest unit.
    pub amount: u64,
    /// Whether the issuer has frozen the account.
    pub is_frozen: bool,
}

/// An account after the block of `height`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Account {
    /// The address.
    #[schema(value_type = String)]
    pub address: Hash,
    /// The height of `nonce` and `balances`.
    pub height: u64,
    /// The number of the account's committed transactions in the requested lane.
    pub nonce: u64,
    /// The nonce for a new transaction: the first that is neither used nor pending. It is absent if
    /// the request names a height, or the mempool is unavailable.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pending_nonce: Option<u64>,
    /// One for each asset of the chain.
    pub balances: Vec<Balance>,
}

/// A committed transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryEntry {
    /// The transaction's id.
    #[schema(value_type = String)]
    pub id: Hash,
    /// The height of its block.
    pub height: u64,
    /// Its index in that block.
    pub index: u32,
    /// Its status. Only 0 means that the operation took effect.
    pub status: u8,
    /// The name of `status`.
    pub status_name: String,
    /// The signed transaction, in hex.
    pub transaction: String,
}

/// Committed transactions, newest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryPage {
    /// The transactions of this page. Large ones end it before `limit`.
    pub transactions: Vec<HistoryEntry>,
    /// The `cursor` of the next page; null on the last one.
    pub next_cursor: Option<String>,
}

/// Selects a page.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// The maximum number of transactions, from 1 to 1,000; by default 100.
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_above_the_limit_is_refused_before_it_is_stored() {
        for count in [MAX_REQUEST_TRANSACTIONS, MAX_REQUEST_TRANSACTIONS + 1] {
            let body = serde_json::json!({"transactions": vec![""; count]}).to_string();
            let result = serde_json::from_str::<Submission<'_>>(&body);
            let stored_count = result.ok().map(|it| it.transactions.len());
            assert_eq!(
                stored_count,
                (count == MAX_REQUEST_TRANSACTIONS).then_some(count)
            );
        }
    }
}
