//! Executing transactions without a block.

use bytes::Bytes;
use kiroa_api::proto;
use kiroa_types::StateVersion;

use crate::{Client, ClientError, error::parse_response, queries::check_answer_height};

/// The options of [`Client::check_transactions`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CheckOptions {
    /// A live proposal, a pending block or a recent committed version; `None` selects the latest
    /// committed one.
    pub parent: Option<StateVersion>,
    /// The fee recipient of the assumed block.
    pub fee_recipient: [u8; 32],
    /// Whether each transaction executes on the parent's state, without the earlier ones' changes.
    pub is_independent: bool,
}

/// The outcome of one checked transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransactionCheck {
    /// The status that it would get; 0 is success.
    pub status: u8,
    /// The runtime's name for `status`, if it has one.
    pub status_name: Option<String>,
    /// The nonce that it must have. `None` if it is malformed or the runtime has no nonces.
    pub expected_nonce: Option<u64>,
}

/// The result of [`Client::check_transactions`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckReport {
    /// The version that the transactions executed on.
    pub parent: StateVersion,
    /// One outcome for each transaction, in request order.
    pub results: Vec<TransactionCheck>,
}

fn parse_check(message: proto::TransactionCheck) -> Option<TransactionCheck> {
    Some(TransactionCheck {
        status: message.status.try_into().ok()?,
        status_name: message.status_name,
        expected_nonce: message.expected_nonce,
    })
}

impl Client {
    /// Returns the outcomes that `transactions` would have as the block after the parent. It changes
    /// nothing and needs only query credentials. A call takes up to 1,024 transactions and 256 KiB.
    pub async fn check_transactions(
        &self,
        transactions: &[impl AsRef<[u8]>],
        options: CheckOptions,
    ) -> Result<CheckReport, ClientError> {
        let request = &proto::CheckTransactionsRequest {
            transactions: transactions
                .iter()
                .map(|it| Bytes::copy_from_slice(it.as_ref()))
                .collect(),
            parent: options.parent.map(Into::into),
            fee_recipient: Some(Bytes::copy_from_slice(&options.fee_recipient)),
            is_independent: options.is_independent,
        };
        let min_height = options.parent.map_or(self.get_acknowledged_height(), |_| 0);
        let call = self.call_leader(|mut coordinator| async move {
            let response = coordinator.check_transactions(request.clone()).await?;
            let parent_height = response.get_ref().parent.as_ref().map(|it| it.height);
            check_answer_height(coordinator, response, parent_height, min_height).await
        });
        let response = call.await??;
        let results: Option<Vec<_>> = response.results.into_iter().map(parse_check).collect();
        let count = transactions.len();
        Ok(CheckReport {
            parent: parse_response::<proto::StateVersion, _>(response.parent)?,
            results: results.filter(|it| it.len() == count).ok_or_else(|| {
                ClientError::InvalidResponse(format!(
                    "expected a status byte for each of {count} transactions"
                ))
            })?,
        })
    }
}
