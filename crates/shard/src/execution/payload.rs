//! The payloads of dependency messages.
//!
//! A *relocation* is `count u32`, that many block indexes as `u32`, and a batch. Every other
//! payload is a sequence of *transfers*. In round 0, a slice that relocated transactions to the
//! receiver puts a *prelude* before them: its length as `u32`, one verdict byte for each of those
//! transactions, then one value for each distinct key that they read, in order of first use. A
//! value is a length byte and that many bytes.

use std::ops::Range;

use bytes::Bytes;
use kiroa_types::{CellChange, Key, append_batch, split_batch};
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout,
    little_endian::{U32, U64},
};

/// The `length` of a transfer without a written value.
const NOT_WRITTEN: u8 = u8::MAX;

/// Encodes `transactions` with their block `indexes`.
pub(super) fn encode_relocation(indexes: &[U32], transactions: &[&[u8]]) -> Bytes {
    let count = (indexes.len() as u32).to_le_bytes();
    let mut payload = [&count, indexes.as_bytes()].concat();
    append_batch(&mut payload, transactions);
    payload.into()
}

/// Returns the block indexes and the transactions, if the indexes increase within `source_range`.
pub(super) fn decode_relocation(
    payload: &Bytes,
    source_range: Range<u32>,
) -> Option<(Vec<u32>, Vec<Bytes>)> {
    let (count, rest) = U32::read_from_prefix(payload).ok()?;
    let (indexes, batch) = <[U32]>::ref_from_prefix_with_elems(rest, count.get() as usize).ok()?;
    let indexes: Vec<u32> = indexes.iter().map(|index| index.get()).collect();
    let batch = split_batch(&payload.slice_ref(batch)).ok()?;
    let transactions: Vec<_> = batch.iter_shared().collect();
    (transactions.len() == indexes.len()
        && indexes.is_sorted_by(|left, right| left < right)
        && indexes.iter().all(|index| source_range.contains(index)))
    .then_some((indexes, transactions))
}

/// Appends a value of a prelude.
#[inline]
pub(super) fn append_value(payload: &mut Vec<u8>, value: &[u8]) {
    payload.push(value.len() as u8);
    payload.extend_from_slice(value);
}

/// Removes a value of a prelude from the front of `rest`.
#[inline]
pub(super) fn take_value<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = *rest.split_off_first()?;
    rest.split_off(..usize::from(length))
}

/// The fixed part of a transfer. The written value follows it.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(super) struct TransferHeader {
    /// Block index of the consuming transaction.
    pub(super) consumer: U32,
    /// Round of the consuming task.
    pub(super) round: u8,
    pub(super) key: Key,
    credit: U64,
    length: u8,
}

/// One cell's changes on their way to the consumer.
#[derive(Clone, Copy)]
pub(super) struct Transfer<'a> {
    pub(super) header: &'a TransferHeader,
    value: &'a [u8],
}

/// Appends a transfer of `change`.
#[inline]
pub(super) fn append_transfer(
    payload: &mut Vec<u8>,
    consumer: U32,
    round: u8,
    key: Key,
    change: CellChange<'_>,
) {
    let CellChange { value, credit } = change;
    let header = TransferHeader {
        consumer,
        round,
        key,
        credit: credit.into(),
        length: value.map_or(NOT_WRITTEN, |value| value.len() as u8),
    };
    payload.extend_from_slice(header.as_bytes());
    payload.extend_from_slice(value.unwrap_or_default());
}

impl<'a> Transfer<'a> {
    /// Removes a transfer from the front of `rest`.
    #[inline]
    pub(super) fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let header;
        (header, *rest) = TransferHeader::ref_from_prefix(rest).ok()?;
        let value = match header.length {
            NOT_WRITTEN => &[],
            length => rest.split_off(..usize::from(length))?,
        };
        Some(Self { header, value })
    }

    /// Returns the change. Transfers to one consumer commute: at most one has a value, and every
    /// outstanding credit follows that write.
    #[inline]
    pub(super) fn get_change(&self) -> CellChange<'a> {
        CellChange {
            value: (self.header.length != NOT_WRITTEN).then_some(self.value),
            credit: self.header.credit.get(),
        }
    }
}
