//! The Rust client of a gateway.

use std::{error::Error, time::Duration};

use kiroa_ledger::Address;
use kiroa_types::Hash;
use reqwest::{RequestBuilder, StatusCode, Url, header::CONTENT_TYPE};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    Account, BlockCommitment, ChainStatus, ErrorDetail, HistoryPage, PageQuery, TransactionProof,
    TransactionReport, TransactionState,
    messages::{ErrorBody, Submission, SubmissionResults},
};

/// Above the gateway's own limit on a request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// A mempool that has lost a transaction gets it again after this long.
const RESEND_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The reason that a call failed. Submitted transactions may still commit.
#[derive(Debug, thiserror::Error)]
pub enum GatewayClientError {
    /// The URL cannot be used.
    #[error("{0:?} is not a gateway's URL, such as http://127.0.0.1:7380")]
    InvalidUrl(String),
    /// The gateway answered with an error.
    #[error("the gateway answered {status} {}: {}", detail.code, detail.message)]
    Refused {
        /// The HTTP status.
        status: u16,
        /// The cause.
        detail: ErrorDetail,
    },
    /// No answer of a gateway arrived.
    #[error("no answer from the gateway: {0}")]
    Unavailable(String),
}

impl GatewayClientError {
    /// Returns whether the same request can succeed later.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::Unavailable(_)
                | Self::Refused {
                    status: 429 | 502..=504,
                    ..
                }
        )
    }
}

impl From<reqwest::Error> for GatewayClientError {
    fn from(error: reqwest::Error) -> Self {
        let causes = std::iter::successors(Some(&error as &dyn Error), |&cause| cause.source());
        Self::Unavailable(causes.last().unwrap_or(&error).to_string())
    }
}

/// Calls one gateway over plain HTTP. Clones share their connections.
#[derive(Clone, Debug)]
pub struct GatewayClient {
    http: reqwest::Client,
    url: Url,
}

async fn send_request<T: DeserializeOwned>(
    request: RequestBuilder,
) -> Result<T, GatewayClientError> {
    let response = request.send().await?;
    let (status, body) = (response.status(), response.bytes().await?);
    let report_body = |cause| {
        GatewayClientError::Unavailable(format!("status {status} with an invalid body: {cause}"))
    };
    if status == StatusCode::OK {
        return serde_json::from_slice(&body).map_err(report_body);
    }
    let error = match serde_json::from_slice(&body) {
        Ok(ErrorBody { error }) => error,
        // A proxy's answer is about its own state, unless it refuses the size of the request.
        Err(_) if status == StatusCode::PAYLOAD_TOO_LARGE => {
            ErrorDetail::new("request_too_large", "a proxy has refused the request")
        }
        Err(cause) => return Err(report_body(cause)),
    };
    Err(GatewayClientError::Refused {
        status: status.as_u16(),
        detail: error,
    })
}

impl GatewayClient {
    /// Creates a client of the gateway at `url`. It connects on first use.
    pub fn new(url: &str) -> Result<Self, GatewayClientError> {
        let parsed = Url::parse(url).ok().filter(|it| it.scheme() == "http");
        let builder = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        Ok(Self {
            url: parsed.ok_or_else(|| GatewayClientError::InvalidUrl(url.to_owned()))?,
            http: builder.timeout(REQUEST_TIMEOUT).build()?,
        })
    }

    fn build_url(&self, route: &str, query: &[(&str, Option<String>)]) -> Url {
        let mut url = self.url.clone();
        let prefix = self.url.path().trim_end_matches('/');
        url.set_path(&format!("{prefix}/v1/{route}"));
        for (name, value) in query {
            if let Some(value) = value {
                url.query_pairs_mut().append_pair(name, value);
            }
        }
        url
    }

    /// Returns the chain id, the authority, the assets and the indexed height.
    pub async fn get_status(&self) -> Result<ChainStatus, GatewayClientError> {
        send_request(self.http.get(self.build_url("status", &[]))).await
    }

    /// Submits signed `transactions`, and waits up to `wait`, at most 10 s, while one is pending.
    pub async fn submit_transactions(
        &self,
        transactions: &[impl AsRef<[u8]>],
        wait: Duration,
    ) -> Result<Vec<TransactionReport>, GatewayClientError> {
        let texts = transactions.iter().map(|it| hex::encode(it).into());
        let submission = Submission {
            transactions: texts.collect(),
        };
        let body = serde_json::to_vec(&submission).expect("strings are valid JSON");
        let query = [("wait_ms", Some(wait.as_millis().to_string()))];
        let request = self.http.post(self.build_url("transactions", &query));
        let request = request.header(CONTENT_TYPE, "application/json").body(body);
        let SubmissionResults { results } = send_request(request).await?;
        let (count, expected) = (results.len(), transactions.len());
        if count != expected {
            let message = format!("{count} results for {expected} transactions");
            return Err(GatewayClientError::Unavailable(message));
        }
        Ok(results)
    }

    /// Submits `transactions` again and again, across failures of the gateway, until none is
    /// pending or `timeout` passes. Returns the last answer for each. One that the mempool refuses
    /// is `unknown` there, with the cause.
    pub async fn commit_transactions(
        &self,
        transactions: &[impl AsRef<[u8]>],
        timeout: Duration,
    ) -> Result<Vec<TransactionReport>, GatewayClientError> {
        let deadline = Instant::now() + timeout.min(kiroa_client::ClientOptions::MAX_TIMEOUT);
        let message = format!("the timeout of {timeout:?} has passed");
        let mut last_answer = Err(GatewayClientError::Unavailable(message));
        let mut reports = vec![None::<TransactionReport>; transactions.len()];
        loop {
            // Each repetition of a final transaction would cost a check and a look-up.
            let entries = transactions.iter().zip(&mut reports);
            let (request, slots): (Vec<_>, Vec<_>) = entries
                .filter(|(_, report)| !report.as_ref().is_some_and(|it| it.state.is_final()))
                .map(|(transaction, report)| (transaction.as_ref(), report))
                .unzip();
            let call = self.submit_transactions(&request, RESEND_INTERVAL);
            match timeout_at(deadline, call).await {
                Err(_) => return last_answer,
                Ok(Ok(answer)) => {
                    let is_pending = answer
                        .iter()
                        .any(|it| it.state == TransactionState::Pending);
                    for (slot, report) in slots.into_iter().zip(answer) {
                        *slot = Some(report);
                    }
                    last_answer = Ok(reports.iter().flatten().cloned().collect());
                    if !is_pending {
                        return last_answer;
                    }
                }
                Ok(Err(error)) if error.is_retryable() => {
                    last_answer = Err(error);
                    sleep(RETRY_DELAY).await;
                }
                Ok(Err(error)) => return Err(error),
            }
        }
    }

    /// Returns the state of `id`, after waiting up to `wait`, at most 10 s, while it is pending.
    pub async fn get_transaction(
        &self,
        id: &Hash,
        wait: Duration,
    ) -> Result<TransactionReport, GatewayClientError> {
        let query = [("wait_ms", Some(wait.as_millis().to_string()))];
        let url = self.build_url(&format!("transactions/{id}"), &query);
        send_request(self.http.get(url)).await
    }

    /// Returns the proof of the committed `id`, for [`kiroa_ledger::ReceiptProof::parse`] once its hex is decoded.
    pub async fn get_proof(&self, id: &Hash) -> Result<TransactionProof, GatewayClientError> {
        send_request(
            self.http
                .get(self.build_url(&format!("transactions/{id}/proof"), &[])),
        )
        .await
    }

    /// Returns the timestamp, header hash and commitment of the block of `height`.
    pub async fn get_block(&self, height: u64) -> Result<BlockCommitment, GatewayClientError> {
        send_request(
            self.http
                .get(self.build_url(&format!("blocks/{height}"), &[])),
        )
        .await
    }

    /// Returns the account at `height`, or at the highest indexed one with its pending nonce.
    pub async fn get_account(
        &self,
        address: &Address,
        height: Option<u64>,
    ) -> Result<Account, GatewayClientError> {
        self.get_lane(address, 0, height).await
    }

    /// As [`Self::get_account`], with the nonces of `lane` instead of lane 0.
    pub async fn get_lane(
        &self,
        address: &Address,
        lane: u16,
        height: Option<u64>,
    ) -> Result<Account, GatewayClientError> {
        let query = [
            ("height", height.map(|it| it.to_string())),
            ("lane", Some(lane.to_string())),
        ];
        let url = self.build_url(&format!("accounts/{}", Hash(*address)), &query);
        send_request(self.http.get(url)).await
    }

    async fn read_page(
        &self,
        route: &str,
        memo: Option<&[u8]>,
        page: PageQuery,
    ) -> Result<HistoryPage, GatewayClientError> {
        let query = [
            ("memo_hex", memo.map(hex::encode)),
            ("limit", page.limit.map(|it| it.to_string())),
            ("cursor", page.cursor),
        ];
        send_request(self.http.get(self.build_url(route, &query))).await
    }

    /// Returns a page of the committed transactions of `address`, newest first.
    pub async fn list_history(
        &self,
        address: &Address,
        page: PageQuery,
    ) -> Result<HistoryPage, GatewayClientError> {
        let route = format!("accounts/{}/transactions", Hash(*address));
        self.read_page(&route, None, page).await
    }

    /// Returns a page of the committed transactions with exactly `memo`, newest first.
    pub async fn search_memo(
        &self,
        memo: &[u8],
        page: PageQuery,
    ) -> Result<HistoryPage, GatewayClientError> {
        self.read_page("transactions", Some(memo), page).await
    }
}
