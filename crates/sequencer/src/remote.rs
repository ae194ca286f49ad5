//! The link from a gateway to a mempool in another process: `postcard` messages over HTTP.

use std::{io, net::SocketAddr, time::Duration};

use axum::{Router, extract::State, http::StatusCode, routing::post};
use bytes::Bytes;
use kiroa_mempool::Refusal;
use kiroa_types::{Hash, Key};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{net::TcpListener, time::timeout};

use crate::{MempoolAnswer, MempoolService};

/// A change of the messages needs another path.
const PATH: &str = "/kiroa/mempool/v1";
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Below [`CALL_TIMEOUT`], so that the caller learns what the mempool was waiting for.
const CLUSTER_TIMEOUT: Duration = Duration::from_millis(4500);

#[derive(Serialize, Deserialize)]
enum Request {
    AdmitTransactions {
        transactions: Vec<Bytes>,
        min_height: u64,
    },
    Contains(Hash),
    FindPendingNonce(Key),
}

fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("every message has a known length")
}

async fn handle_request(
    State(service): State<MempoolService>,
    body: Bytes,
) -> Result<Vec<u8>, (StatusCode, String)> {
    let request = postcard::from_bytes(&body);
    match request.map_err(|cause| (StatusCode::BAD_REQUEST, cause.to_string()))? {
        Request::AdmitTransactions {
            transactions,
            min_height,
        } => {
            let admission = async {
                service.wait_for_height(min_height).await;
                service.admit_transactions(&transactions).await
            };
            match timeout(CLUSTER_TIMEOUT, admission).await {
                Ok(Ok(answer)) => Ok(encode_message(&answer)),
                Ok(Err(cause)) => Err((StatusCode::SERVICE_UNAVAILABLE, cause.to_string())),
                Err(_) => Err((
                    StatusCode::SERVICE_UNAVAILABLE,
                    format!(
                        "no answer within {CLUSTER_TIMEOUT:?}; it is overloaded or lacks a quorum, see `kiroa status`"
                    ),
                )),
            }
        }
        Request::Contains(id) => Ok(encode_message(&service.contains(&id))),
        Request::FindPendingNonce(key) => Ok(encode_message(&service.find_pending_nonce(&key))),
    }
}

/// Serves `service` to gateways. It has no authentication and no rate limit, so only gateways may
/// be able to reach `listener`.
pub async fn serve_mempool(listener: TcpListener, service: MempoolService) -> io::Result<()> {
    let router = Router::new().route(PATH, post(handle_request));
    let listener = axum::serve::ListenerExt::tap_io(listener, |stream| {
        stream.set_nodelay(true).ok();
    });
    axum::serve(listener, router.with_state(service)).await
}

/// A failed call to a mempool. It may have stored the transactions.
#[derive(Debug, thiserror::Error)]
#[error("the mempool at {address} {}: {detail}", match is_cluster_unavailable {
    true => "cannot check transactions on the cluster",
    false => "is unavailable",
})]
pub struct MempoolError {
    address: SocketAddr,
    detail: String,
    is_cluster_unavailable: bool,
}

impl MempoolError {
    /// Returns whether the mempool has answered that its call to the cluster failed.
    pub fn is_cluster_unavailable(&self) -> bool {
        self.is_cluster_unavailable
    }
}

/// Calls the methods of a [`MempoolService`] in another process.
#[derive(Clone, Debug)]
pub struct MempoolClient {
    http: reqwest::Client,
    address: SocketAddr,
}

impl MempoolClient {
    /// Creates a client of the [`serve_mempool`] at `address`. It connects on first use.
    pub fn new(address: SocketAddr) -> Self {
        let builder = reqwest::Client::builder().no_proxy().timeout(CALL_TIMEOUT);
        let http = builder
            .tls_certs_only([])
            .build()
            .expect("a client without TLS is valid");
        Self { http, address }
    }

    async fn send_request<T: DeserializeOwned>(&self, request: Request) -> Result<T, MempoolError> {
        let mut is_cluster_unavailable = false;
        let call = async {
            let call = self.http.post(format!("http://{}{PATH}", self.address));
            let response = call.body(encode_message(&request)).send().await?;
            let (status, body) = (response.status(), response.bytes().await?);
            if status == StatusCode::SERVICE_UNAVAILABLE {
                is_cluster_unavailable = true;
                return Err(String::from_utf8_lossy(&body).into());
            }
            if !status.is_success() {
                return Err(format!("{status}: {}", String::from_utf8_lossy(&body)).into());
            }
            Ok(postcard::from_bytes(&body)?)
        };
        call.await.map_err(|error: Box<dyn std::error::Error>| {
            let causes = std::iter::successors(Some(&*error), |cause| cause.source());
            MempoolError {
                address: self.address,
                detail: causes.last().unwrap_or(&*error).to_string(),
                is_cluster_unavailable,
            }
        })
    }

    /// See [`MempoolService::admit_transactions`]. The mempool first waits until it has applied the
    /// block of `min_height`, so that it refuses no transaction that depends on that block.
    pub async fn admit_transactions(
        &self,
        transactions: Vec<Bytes>,
        min_height: u64,
    ) -> Result<MempoolAnswer<Vec<Option<Refusal>>>, MempoolError> {
        self.send_request(Request::AdmitTransactions {
            transactions,
            min_height,
        })
        .await
    }

    /// See [`MempoolService::contains`].
    pub async fn contains(&self, id: Hash) -> Result<MempoolAnswer<bool>, MempoolError> {
        self.send_request(Request::Contains(id)).await
    }

    /// See [`MempoolService::find_pending_nonce`].
    pub async fn find_pending_nonce(
        &self,
        nonce_key: Key,
    ) -> Result<MempoolAnswer<Option<u64>>, MempoolError> {
        self.send_request(Request::FindPendingNonce(nonce_key))
            .await
    }
}
