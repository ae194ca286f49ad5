//! Reading a page of committed transactions.

use std::{fs::File, io, net::SocketAddr, os::unix::fs::FileExt, sync::Arc};

use axum::response::Response;
use kiroa_ledger::{Envelope, Ledger};
use kiroa_types::Runtime;

use super::{Gateway, HttpError, budgets::encode_response};
use crate::{
    HistoryEntry, HistoryPage, PageQuery,
    index::{ListKey, Position, Receipt},
    messages::name_status,
};

const DEFAULT_PAGE_LENGTH: usize = 100;
const MAX_PAGE_LENGTH: usize = 1000;
/// A page ends with the transaction that reaches this size.
const PAGE_BYTES: usize = 512 << 10;

/// Returns the memory for the entry of `receipt`: its bytes, their hex and the encoded response.
fn estimate_entry_bytes(receipt: &Receipt) -> usize {
    512 + 5 * receipt.byte_count as usize
}

fn count_page_entries(receipts: &[Receipt], limit: usize) -> usize {
    let mut byte_count = 0;
    let is_in_page = |receipt: &&Receipt| {
        let has_room = byte_count < PAGE_BYTES;
        byte_count += receipt.byte_count as usize;
        has_room
    };
    receipts.iter().take(limit).take_while(is_in_page).count()
}

fn parse_cursor(text: &str) -> Option<Position> {
    let (height, index) = text.split_once('-')?;
    Some(Position {
        height: height.parse().ok()?,
        index: index.parse().ok()?,
    })
}

/// Reads the transactions of `receipts`, which are indexed up to `height`, from the block file.
fn read_history(
    gateway: &Gateway,
    receipts: &[Receipt],
    height: u64,
) -> Result<Vec<HistoryEntry>, HttpError> {
    let report_cause = |cause| gateway.report_block_file(cause);
    let report_damage = || report_cause(io::Error::other("the block file is damaged"));
    let block_file = File::open(&gateway.block_path).map_err(report_cause)?;
    let (mut entries, mut transactions) = (Vec::new(), Vec::new());
    for receipt in receipts {
        let mut bytes = vec![0; receipt.byte_count as usize];
        block_file
            .read_exact_at(&mut bytes, receipt.file_offset)
            .map_err(report_cause)?;
        // The block file has no checksums, but only the right body has an id with this receipt.
        let id = Envelope::parse(&bytes)
            .ok_or_else(report_damage)?
            .compute_id();
        if gateway.index.find_receipt(&id, height)? != Some(*receipt) {
            return Err(report_damage());
        }
        entries.push(HistoryEntry {
            id,
            height: receipt.position.height,
            index: receipt.position.index,
            status: receipt.status,
            status_name: name_status(receipt.status),
            transaction: hex::encode(&bytes),
        });
        transactions.push(bytes);
    }
    // An id excludes the signatures, which were valid because the transaction used its nonce.
    let transactions = Vec::from_iter(transactions.iter().map(Vec::as_slice));
    match Ledger::VERSION_2
        .verify_transactions(&transactions)
        .contains(&false)
    {
        true => Err(report_damage()),
        false => Ok(entries),
    }
}

pub(super) async fn read_page(
    gateway: Arc<Gateway>,
    peer: SocketAddr,
    list: ListKey,
    query: PageQuery,
) -> Result<Response, HttpError> {
    let limit = query.limit.unwrap_or(DEFAULT_PAGE_LENGTH);
    if !(1..=MAX_PAGE_LENGTH).contains(&limit) {
        let message = format!("limit is {limit}, expected 1 to {MAX_PAGE_LENGTH}");
        return Err(HttpError::invalid_request(message));
    }
    let report_cursor = || HttpError::invalid_request("cursor is not the next_cursor of a page");
    let cursor = query
        .cursor
        .map(|text| parse_cursor(&text).ok_or_else(report_cursor));
    let cursor = cursor.transpose()?;
    // The cursor may come from a gateway that is ahead of this one.
    let min_height = cursor.map_or(0, |it| it.height);
    let height = gateway.wait_for_chain(min_height).await?.version.height;
    let newest = cursor.unwrap_or(Position {
        height,
        index: u32::MAX,
    });
    let limit = gateway.limiter.admit_read(peer.ip(), limit)?;
    let list_receipts = move |it: &Gateway| Ok(it.index.list_receipts(&list, newest, limit + 1)?);
    let mut receipts = gateway.run_blocking(list_receipts).await?;
    let entry_count = count_page_entries(&receipts, limit);
    let next = receipts.get(entry_count).map(|receipt| receipt.position);
    receipts.truncate(entry_count);
    let byte_count = receipts.iter().map(estimate_entry_bytes).sum();
    let permit = gateway.budgets.reads.reserve(byte_count).await?;
    let read_entries = move |gateway: &Gateway| {
        let page = HistoryPage {
            transactions: read_history(gateway, &receipts, height)?,
            next_cursor: next.map(|it| format!("{}-{}", it.height, it.index)),
        };
        Ok(encode_response(page, permit))
    };
    gateway.run_blocking(read_entries).await
}
