//! The encoding of values and credits between a slice and the serial executor.

use std::hint::select_unpredictable;

use kiroa_types::{CellChange, Cells, append_varint, limits::MAX_VALUE_BYTES, take_varint};

/// The low two bits of a datum's first varint. The other bits are a number, or a length of bytes.
const CREDIT_KIND: u64 = 0;
const COUNTER_KIND: u64 = 1;
const BYTES_KIND: u64 = 2;
/// A credit that needs all 64 bits follows.
const LARGE_CREDIT_KIND: u64 = 3;

/// The value of a cell, or a credit to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Datum<'a> {
    Credit(u64),
    Counter(u64),
    /// A value of at most [`MAX_VALUE_BYTES`].
    Bytes(&'a [u8]),
}

impl<'a> Datum<'a> {
    /// Neither a value nor a change.
    pub(super) const NONE: Self = Self::Credit(0);

    /// Wraps `value`, which must be within the size limit.
    #[inline(always)]
    pub(super) fn from_value(value: &'a [u8]) -> Self {
        match value.try_into() {
            Ok(counter) => Self::Counter(u64::from_le_bytes(counter)),
            Err(_) if value.is_empty() => Self::Counter(0),
            Err(_) => Self::Bytes(value),
        }
    }

    /// Returns the net change of cell `index`.
    #[inline(always)]
    pub(super) fn from_change(cells: &'a Cells, index: usize) -> Self {
        match cells.get_change(index) {
            None => Self::NONE,
            Some(CellChange {
                value: None,
                credit,
            }) => Self::Credit(credit),
            Some(CellChange {
                value: Some(value),
                credit,
            }) => Self::from_value(value).add_credit(credit),
        }
    }

    /// Appends the net change of cell `index`.
    #[inline(always)]
    pub(super) fn append_change(bytes: &mut Vec<u8>, cells: &'a Cells, index: usize) {
        // The common forms take no branch, because their mix is unpredictable.
        let is_written = cells.is_written(index);
        let counter = cells.resolve_counter(index);
        let number =
            select_unpredictable(is_written, counter.unwrap_or(0), cells.get_credit(index));
        if (number >> 62 != 0) | (is_written & counter.is_none()) {
            return Self::from_change(cells, index).append_to(bytes);
        }
        let kind = select_unpredictable(is_written, COUNTER_KIND, CREDIT_KIND);
        append_varint(bytes, number << 2 | kind);
    }

    /// Applies a later credit.
    #[inline(always)]
    pub(super) fn add_credit(self, amount: u64) -> Self {
        match self {
            Self::Credit(credit) => Self::Credit(credit.wrapping_add(amount)),
            Self::Counter(counter) => Self::Counter(counter.wrapping_add(amount)),
            Self::Bytes(_) => self,
        }
    }

    /// Makes this the base value of cell `index`. A credit loads 0.
    #[inline(always)]
    pub(super) fn load_into(self, cells: &mut Cells, index: usize) {
        let counter = match self {
            Self::Bytes(bytes) => {
                cells.load_value(index, bytes);
                return;
            }
            Self::Credit(_) => 0,
            Self::Counter(counter) => counter,
        };
        cells.load_value(index, &counter.to_le_bytes());
    }

    /// Adds this change to cell `index`, whose pending credits apply on top of it.
    #[inline(always)]
    pub(super) fn merge_into(self, cells: &mut Cells, index: usize) {
        match self {
            Self::Credit(credit) => cells.merge_change(
                index,
                CellChange {
                    value: None,
                    credit,
                },
            ),
            Self::Counter(counter) => {
                let value = Some(&counter.to_le_bytes()[..]);
                cells.merge_change(index, CellChange { value, credit: 0 })
            }
            Self::Bytes(bytes) => cells.merge_change(
                index,
                CellChange {
                    value: Some(bytes),
                    credit: 0,
                },
            ),
        };
    }

    #[inline(always)]
    pub(super) fn append_to(self, bytes: &mut Vec<u8>) {
        let append_bytes = |bytes: &mut Vec<u8>, value: &[u8]| {
            append_varint(bytes, (value.len() as u64) << 2 | BYTES_KIND);
            bytes.extend_from_slice(value);
        };
        match self {
            Self::Credit(amount) if amount >> 62 == 0 => {
                append_varint(bytes, amount << 2 | CREDIT_KIND)
            }
            Self::Credit(amount) => {
                append_varint(bytes, LARGE_CREDIT_KIND);
                append_varint(bytes, amount);
            }
            Self::Counter(counter) if counter >> 62 == 0 => {
                append_varint(bytes, counter << 2 | COUNTER_KIND)
            }
            Self::Counter(counter) => append_bytes(bytes, &counter.to_le_bytes()),
            Self::Bytes(value) => append_bytes(bytes, value),
        }
    }

    /// Removes a datum from the front of `rest`.
    #[inline(always)]
    pub(super) fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let head = take_varint(rest)?;
        let number = head >> 2;
        match head & 3 {
            kind @ (CREDIT_KIND | COUNTER_KIND) => Some(select_unpredictable(
                kind == CREDIT_KIND,
                Self::Credit(number),
                Self::Counter(number),
            )),
            BYTES_KIND if number <= MAX_VALUE_BYTES as u64 => {
                rest.split_off(..number as usize).map(Self::from_value)
            }
            BYTES_KIND => None,
            _ => take_varint(rest).map(Self::Credit),
        }
    }
}
