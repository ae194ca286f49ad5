//! The routes of commitments and receipt proofs.

use std::{fs::File, net::SocketAddr, sync::Arc};

use axum::{
    Json,
    extract::{ConnectInfo, Path, State, rejection::PathRejection},
    http::StatusCode,
};
use kiroa_ledger::ReceiptTree;
use kiroa_types::Hash;

use super::{Gateway, HttpError};
use crate::{
    BlockCommitment, TransactionProof,
    index::{IndexError, compute_header_hash},
    messages::ErrorBody,
};

/// A request hashes a whole block, which costs about as much as this many submitted transactions.
const TREE_COST: usize = 1000;
/// The memory of a tree for each transaction, while it is built.
const LEAF_BYTES: usize = 192;

/// Builds the tree of the indexed block of `height` from the block file, and passes it to `read`.
async fn read_tree<T: Send + 'static>(
    gateway: &Arc<Gateway>,
    peer: SocketAddr,
    height: u64,
    read: impl FnOnce(&ReceiptTree) -> Result<T, HttpError> + Send + 'static,
) -> Result<Json<T>, HttpError> {
    gateway.limiter.admit_read(peer.ip(), TREE_COST)?;
    let ledger = gateway.get_chain()?.ledger;
    let estimate_bytes = move |gateway: &Gateway| {
        let result = gateway.index.read_result(height)?;
        Ok(result.byte_count as usize + result.statuses.len() * LEAF_BYTES)
    };
    let byte_count = gateway.run_blocking(estimate_bytes).await?;
    let permit = gateway.budgets.reads.reserve(byte_count).await?;
    let build_tree = move |gateway: &Gateway| {
        let _permit = permit;
        let result = gateway.index.read_result(height)?;
        let block = File::open(&gateway.block_path).and_then(|file| result.read_block(&file));
        let block = block.map_err(|cause| gateway.report_block_file(cause))?;
        let header_hash = compute_header_hash(&result.header, ledger);
        read(&ReceiptTree::new(&block, &result.statuses, header_hash)).map(Json)
    };
    gateway.run_blocking(build_tree).await
}

fn describe_tree(tree: &ReceiptTree) -> BlockCommitment {
    let summary = tree.summary();
    BlockCommitment {
        height: summary.height,
        timestamp_ms: summary.timestamp_ms,
        transaction_count: summary.transaction_count,
        header_hash: summary.header_hash,
        commitment: tree.compute_commitment(),
    }
}

/// Get a block's timestamp, header hash and commitment.
#[utoipa::path(get, path = "/v1/blocks/{height}",
    params(("height" = u64, Path, description = "An indexed height above 0")),
    responses((status = OK, body = BlockCommitment), (status = "default", body = ErrorBody)))]
pub(super) async fn get_block(
    State(gateway): State<Arc<Gateway>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    height: Result<Path<u64>, PathRejection>,
) -> Result<Json<BlockCommitment>, HttpError> {
    let (height, indexed_height) = (height?.0, gateway.wait_for_chain(0).await?.version.height);
    if !(1..=indexed_height).contains(&height) {
        let message =
            format!("height is {height}, expected 1 to the indexed height {indexed_height}");
        return Err(HttpError::new(
            StatusCode::NOT_FOUND,
            "not_indexed",
            message,
        ));
    }
    read_tree(&gateway, peer, height, |tree| Ok(describe_tree(tree))).await
}

/// Get the proof of a committed transaction.
#[utoipa::path(get, path = "/v1/transactions/{id}/proof",
    params(("id" = String, Path, description = "64 hex digits")),
    responses((status = OK, body = TransactionProof), (status = "default", body = ErrorBody)))]
pub(super) async fn get_proof(
    State(gateway): State<Arc<Gateway>>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    id: Result<Path<Hash>, PathRejection>,
) -> Result<Json<TransactionProof>, HttpError> {
    let (id, indexed_height) = (id?.0, gateway.wait_for_chain(0).await?.version.height);
    let receipt = gateway.run_blocking(move |it| Ok(it.index.find_receipt(&id, indexed_height)?));
    let Some(receipt) = receipt.await? else {
        let message = format!("{id} has not committed up to height {indexed_height}");
        return Err(HttpError::new(
            StatusCode::NOT_FOUND,
            "not_committed",
            message,
        ));
    };
    let create_proof = move |tree: &ReceiptTree| {
        let proof = tree.create_proof(receipt.position.index);
        Ok(TransactionProof {
            proof: hex::encode(proof.ok_or(IndexError::InvalidValue)?.encode()),
            block: describe_tree(tree),
        })
    };
    read_tree(&gateway, peer, receipt.position.height, create_proof).await
}
