//! The keys and values of the index. Integers in keys are big-endian, so that they sort.

use std::{fs::File, io, os::unix::fs::FileExt};

use kiroa_ledger::Envelope;
use kiroa_types::{Block, Hash, Header, Key, StateVersion};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::{IndexError, find_stripe};

/// Changes with the layout of any stored key. A new table needs no change.
pub(super) const FORMAT_VERSION: u32 = 2;
/// The key of a stripe's [`Progress`].
pub(super) const PROGRESS_KEY: [u8; 1] = [0];
/// The key of a stripe's [`WriteSummary`].
pub(super) const SUMMARY_KEY: [u8; 1] = [6];
/// Followed by its number, the key that each write of a stripe adds.
pub(super) const WRITE_PREFIX: [u8; 1] = [7];

/// The first byte of a key. A hash follows it.
#[derive(Clone, Copy, Debug)]
pub(super) enum Table {
    /// `id` to [`Receipt`].
    Transactions = 1,
    /// `key, height` to the record's value from that height on.
    Records = 2,
    /// `address, height, index` to [`Receipt`].
    Parties = 3,
    /// `H(memo), height, index` to [`Receipt`].
    Memos = 4,
    /// `H(height)` to [`StoredResult`].
    Results = 5,
}

/// The database that a key belongs in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum KeyOwner {
    Stripe(usize),
    Rejections,
}

impl KeyOwner {
    /// Returns `None` for a key without a hash, which every stripe has.
    pub(super) fn from_key(key: &[u8]) -> Option<Self> {
        // The key of a rejection is only its id.
        if key.len() == size_of::<Hash>() {
            return Some(Self::Rejections);
        }
        let hash = Hash(*key.get(1..)?.first_chunk()?);
        Some(Self::Stripe(find_stripe(&hash)))
    }
}

/// The last block that a stripe has in full.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Progress {
    pub(super) format_version: u32,
    pub(super) version: StateVersion,
    pub(super) asset_ids: Vec<u32>,
}

/// The result to which the entries of a write belong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ResultId {
    pub(super) height: u64,
    pub(super) header_hash: Hash,
}

/// Covers the numbered writes of a stripe. Earlier releases did not number theirs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct WriteSummary {
    pub(super) write_count: u64,
    /// Unlike [`Progress`], it stays while lower blocks are indexed again.
    pub(super) highest_result: ResultId,
}

/// The position of a transaction in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub(crate) height: u64,
    pub(crate) index: u32,
}

/// A transaction that has used its nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub(crate) position: Position,
    pub(crate) status: u8,
    /// Where the block file has the transaction.
    pub(crate) file_offset: u64,
    pub(crate) byte_count: u32,
}

/// What the receipt tree of a block needs, beside the block file.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StoredResult {
    pub(crate) header: Header,
    pub(crate) file_offset: u64,
    pub(crate) byte_count: u32,
    pub(crate) statuses: Vec<u8>,
}

impl StoredResult {
    /// Reads the block of this result, and checks its hash.
    pub(crate) fn read_block(&self, block_file: &File) -> io::Result<Block> {
        let mut bytes = vec![0; self.byte_count as usize];
        block_file.read_exact_at(&mut bytes, self.file_offset)?;
        let block = Block::parse(bytes.into()).ok();
        (block.filter(|it| it.compute_hash() == self.header.block_hash))
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "the block file is damaged"))
    }
}

/// Calls `visit` with the hash and the key of each entry that holds the receipt of `envelope`.
pub(super) fn visit_receipt_keys(
    envelope: &Envelope<'_>,
    id: &Hash,
    status: u8,
    position: Position,
    mut visit: impl FnMut(&Hash, Vec<u8>),
) {
    visit(id, encode_key(Table::Transactions, id));
    let mut visit_list = |table, hash| visit(&hash, encode_list_key(table, &hash, position));
    envelope.visit_parties(status, |address| visit_list(Table::Parties, Hash(*address)));
    if !envelope.memo().is_empty() {
        visit_list(Table::Memos, Hash::digest(envelope.memo()));
    }
}

pub(super) fn encode_key(table: Table, hash: &Hash) -> Vec<u8> {
    let mut key = Vec::with_capacity(45);
    key.push(table as u8);
    key.extend_from_slice(&hash.0);
    key
}

/// The height is inverted, so the first key at or after it is the record's value at `height`.
pub(super) fn encode_record_key(record_key: &Key, height: u64) -> Vec<u8> {
    let mut key = encode_key(Table::Records, record_key);
    key.extend_from_slice(&(!height).to_be_bytes());
    key
}

/// The position is inverted, so the newest transaction comes first.
pub(super) fn encode_list_key(table: Table, hash: &Hash, position: Position) -> Vec<u8> {
    let mut key = encode_key(table, hash);
    key.extend_from_slice(&(!position.height).to_be_bytes());
    key.extend_from_slice(&(!position.index).to_be_bytes());
    key
}

pub(super) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every value has a known length")
}

pub(super) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, IndexError> {
    postcard::from_bytes(bytes).map_err(|_| IndexError::InvalidValue)
}
