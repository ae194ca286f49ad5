//! The routes. The documentation of each handler is part of the OpenAPI description.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    Json, Router,
    body::Body,
    extract::{
        ConnectInfo, Path, Query, RawQuery, State,
        rejection::{PathRejection, QueryRejection},
    },
    http::{Method, StatusCode, Uri},
    middleware,
    response::Response,
    routing::get,
};
use kiroa_ledger::{AssetRecord, ChainConfig, RecordId, resolve_authority};
use kiroa_types::{Hash, Runtime};
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use utoipa::{IntoParams, OpenApi};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Gateway, HttpError,
    budgets::encode_response,
    limits::{MAX_WAIT, limit_request},
    pages::read_page,
    proofs,
};
use crate::{
    Account, Asset, Balance, ChainStatus, HistoryPage, PageQuery, TransactionReport,
    index::{IndexError, ListKey},
    messages::{ErrorBody, Submission, SubmissionResults, decode_hex},
    parse_submission,
    states::read_config,
};

/// The memory for one submitted transaction besides its bytes: its report, also encoded.
const REPORT_BYTES: usize = 768;

type Answer<T> = Result<Json<T>, HttpError>;
type HashPath = Result<Path<Hash>, PathRejection>;

#[derive(OpenApi)]
#[openapi(info(
    title = "Kiroa gateway",
    description = "Submits and looks up the transactions of Kiroa Ledger. Integers have up to 64 bits."
))]
struct Description;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct WaitQuery {
    /// Wait up to this many milliseconds, at most 10,000, while a transaction is `pending`.
    wait_ms: Option<u64>,
}

impl WaitQuery {
    fn parse_duration(&self) -> Result<Duration, HttpError> {
        let wait = Duration::from_millis(self.wait_ms.unwrap_or(0));
        if wait > MAX_WAIT {
            let limit = MAX_WAIT.as_millis();
            let message = format!("wait_ms is {}, above {limit}", wait.as_millis());
            return Err(HttpError::invalid_request(message));
        }
        Ok(wait)
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct AccountQuery {
    /// Any indexed height; by default the highest.
    height: Option<u64>,
    /// The lane of `nonce` and `pending_nonce`; by default 0.
    lane: Option<u16>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct MemoQuery {
    /// The whole memo, as text.
    memo: Option<String>,
    /// The whole memo, in hex.
    memo_hex: Option<String>,
    /// The maximum number of transactions, from 1 to 1,000; by default 100.
    limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    cursor: Option<String>,
}

/// Get the chain id, the authority, the assets and the indexed height.
#[utoipa::path(get, path = "/v1/status", responses(
    (status = OK, body = ChainStatus), (status = "default", body = ErrorBody)))]
async fn get_status(State(gateway): State<Arc<Gateway>>) -> Answer<ChainStatus> {
    let chain = gateway.wait_for_chain(0).await?;
    let height = chain.version.height;
    let rules_version = chain.ledger.get_rules().get_version(height + 1);
    let read_status = move |Gateway { index, .. }: &Gateway| {
        let read_value = |id: RecordId<'_>| index.read_record(&id.derive_key(), height);
        let config = read_config(index, height)?;
        let read_asset = |&id| {
            let record = AssetRecord::decode(read_value(RecordId::Asset(id))?.as_bytes());
            let record = record.ok_or(IndexError::InvalidValue)?;
            let own_config = ChainConfig::decode(read_value(RecordId::AssetConfig(id))?.as_bytes());
            Ok(Asset {
                id,
                issuer: Hash(record.issuer),
                supply: record.supply,
                min_fee: own_config.unwrap_or(config).min_fee,
            })
        };
        let (authority, first_asset) = (
            read_value(RecordId::Authority)?,
            read_value(RecordId::Asset(0))?,
        );
        let authority = resolve_authority(authority.as_bytes(), first_asset.as_bytes());
        Ok(Json(ChainStatus {
            chain_id: config.chain_id,
            min_fee: config.min_fee,
            height,
            rules_version,
            authority: authority.filter(|_| rules_version >= 2).map(Hash),
            assets: chain
                .asset_ids
                .iter()
                .map(read_asset)
                .collect::<Result<_, HttpError>>()?,
        }))
    };
    gateway.run_blocking(read_status).await
}

/// Submit signed transactions.
///
/// It is safe to repeat. After any error, the transactions may still commit.
#[utoipa::path(post, path = "/v1/transactions", params(WaitQuery), request_body = Submission,
    responses((status = OK, body = SubmissionResults), (status = "default", body = ErrorBody)))]
async fn submit_transactions(
    State(gateway): State<Arc<Gateway>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    query: Result<Query<WaitQuery>, QueryRejection>,
    body: Body,
) -> Result<Response, HttpError> {
    let (wait, budgets) = (query?.parse_duration()?, &gateway.budgets);
    let (bytes, body_permit) = budgets.read_body(body).await?;
    let transactions = parse_submission(&bytes).map_err(HttpError::invalid_request)?;
    drop(bytes);
    let limiter = &gateway.limiter;
    limiter.admit_transactions(peer.ip(), transactions.len())?;
    let byte_counts = transactions.iter().map(|it| REPORT_BYTES + 2 * it.len());
    let permit = budgets.submissions.reserve(byte_counts.sum()).await?;
    drop(body_permit);
    let results = gateway.submit_transactions(transactions, wait).await?;
    Ok(encode_response(SubmissionResults { results }, permit))
}

/// Get the state of a transaction.
#[utoipa::path(get, path = "/v1/transactions/{id}",
    params(("id" = String, Path, description = "64 hex digits"), WaitQuery),
    responses((status = OK, body = TransactionReport), (status = "default", body = ErrorBody)))]
async fn get_transaction(
    State(gateway): State<Arc<Gateway>>,
    id: HashPath,
    query: Result<Query<WaitQuery>, QueryRejection>,
) -> Answer<TransactionReport> {
    let wait = query?.parse_duration()?;
    Ok(Json(gateway.look_up_transaction(id?.0, wait).await?))
}

/// Get an account's nonce and balances.
#[utoipa::path(get, path = "/v1/accounts/{address}",
    params(("address" = String, Path, description = "64 hex digits"), AccountQuery),
    responses((status = OK, body = Account), (status = "default", body = ErrorBody)))]
async fn get_account(
    State(gateway): State<Arc<Gateway>>,
    address: HashPath,
    query: Result<Query<AccountQuery>, QueryRejection>,
) -> Answer<Account> {
    let (address, query) = (address?.0, query?.0);
    let requested_height = query.height;
    let nonce_key = RecordId::LaneNonce(query.lane.unwrap_or(0), &address.0).derive_key();
    gateway.get_chain()?;
    let pending = match requested_height {
        Some(_) => None,
        None => gateway.mempool.find_pending_nonce(nonce_key).await.ok(),
    };
    // A nonce that has left the mempool must be in the index.
    let min_height = pending.as_ref().map_or(0, |answer| answer.end_height);
    let chain = gateway.wait_for_chain(min_height).await?;
    let indexed_height = chain.version.height;
    let height = requested_height.unwrap_or(indexed_height);
    if height > indexed_height {
        let message = format!("height is {height}, above the indexed height {indexed_height}");
        return Err(HttpError::new(
            StatusCode::NOT_FOUND,
            "not_indexed",
            message,
        ));
    }
    let read_account = move |Gateway { index, .. }: &Gateway| {
        let read_balance = |&asset| {
            let balance_key = RecordId::Balance(asset, &address.0).derive_key();
            let frozen_key = RecordId::Frozen(asset, &address.0).derive_key();
            Ok(Balance {
                asset,
                amount: index.read_counter(&balance_key, height)?,
                is_frozen: !index.read_record(&frozen_key, height)?.is_absent(),
            })
        };
        let balances = chain.asset_ids.iter().map(read_balance);
        let nonce = index.read_counter(&nonce_key, height)?;
        Ok(Json(Account {
            address,
            height,
            nonce,
            pending_nonce: pending.map(|answer| nonce.max(answer.value.unwrap_or(0))),
            balances: balances.collect::<Result<_, HttpError>>()?,
        }))
    };
    gateway.run_blocking(read_account).await
}

/// List the committed transactions that an account sent, paid for or received, newest first.
#[utoipa::path(get, path = "/v1/accounts/{address}/transactions",
    params(("address" = String, Path, description = "64 hex digits"), PageQuery),
    responses((status = OK, body = HistoryPage), (status = "default", body = ErrorBody)))]
async fn list_history(
    State(gateway): State<Arc<Gateway>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    address: HashPath,
    query: Result<Query<PageQuery>, QueryRejection>,
) -> Result<Response, HttpError> {
    let Path(Hash(address)) = address?;
    read_page(gateway, peer, ListKey::Party(address), query?.0).await
}

/// List the committed transactions with a memo, newest first. Anyone can send any memo.
#[utoipa::path(get, path = "/v1/transactions", params(MemoQuery),
    responses((status = OK, body = HistoryPage), (status = "default", body = ErrorBody)))]
async fn search_memo(
    State(gateway): State<Arc<Gateway>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    RawQuery(raw_query): RawQuery,
    query: Result<Query<MemoQuery>, QueryRejection>,
) -> Result<Response, HttpError> {
    // `Query` replaces invalid UTF-8, which would select another memo.
    if percent_decode_str(&raw_query.unwrap_or_default())
        .decode_utf8()
        .is_err()
    {
        let message = "the query is not UTF-8; pass such a memo as memo_hex";
        return Err(HttpError::invalid_request(message));
    }
    let Query(query) = query?;
    let memo = match (query.memo, query.memo_hex) {
        (Some(text), None) => Ok(text.into_bytes()),
        (None, Some(text)) => decode_hex(&text).map_err(|it| format!("memo_hex is not hex: {it}")),
        _ => Err("expected either memo or memo_hex".to_owned()),
    };
    let memo = memo.map_err(HttpError::invalid_request)?;
    if memo.is_empty() {
        return Err(HttpError::invalid_request("the memo is empty"));
    }
    let (limit, cursor) = (query.limit, query.cursor);
    read_page(
        gateway,
        peer,
        ListKey::Memo(memo),
        PageQuery { limit, cursor },
    )
    .await
}

fn list_routes() -> OpenApiRouter<Arc<Gateway>> {
    OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(get_status))
        .routes(routes!(submit_transactions, search_memo))
        .routes(routes!(get_transaction))
        .routes(routes!(proofs::get_proof))
        .routes(routes!(proofs::get_block))
        .routes(routes!(get_account))
        .routes(routes!(list_history))
}

/// Returns the OpenAPI description, which a gateway serves as `/v1/openapi.json`.
pub fn describe_api() -> serde_json::Value {
    let text = list_routes().into_openapi().to_json();
    // `utoipa` writes `u-int64` for the format that the OpenAPI registry calls `uint64`.
    let description = text.and_then(|it| serde_json::from_str(&it.replace("\"u-int", "\"uint")));
    description.expect("the description is valid JSON")
}

async fn refuse_path(uri: Uri) -> HttpError {
    let message = format!("{} is not a route; see /v1/openapi.json", uri.path());
    HttpError::new(StatusCode::NOT_FOUND, "not_found", message)
}

async fn refuse_method(method: Method, uri: Uri) -> HttpError {
    let message = format!("{} does not take {method}", uri.path());
    HttpError::new(
        StatusCode::METHOD_NOT_ALLOWED,
        "method_not_allowed",
        message,
    )
}

pub(super) fn create_router(gateway: Arc<Gateway>) -> Router {
    Router::from(list_routes())
        .route("/v1/openapi.json", get(Json(describe_api())))
        .fallback(refuse_path)
        .method_not_allowed_fallback(refuse_method)
        .layer(middleware::from_fn_with_state(
            gateway.clone(),
            limit_request,
        ))
        .with_state(gateway)
}
