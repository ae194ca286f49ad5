//! The compact records of a slice in a chain.
//!
//! They need no program and no value, so a slice derives them while it awaits those. Its later steps
//! then read about 7 bytes of a transfer instead of 400 of the transaction and its access set.

use bytes::Bytes;

use super::{ExecutionError, SliceContext};

/// One record for each transaction of a slice, in block order.
pub(super) struct Records {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Records {
    /// Derives the records of `transactions`, which must be as many as `verdicts`.
    pub(super) fn new(
        context: &SliceContext,
        transactions: &[Bytes],
        verdicts: &[bool],
    ) -> Result<Self, ExecutionError> {
        let runtime = context.runtime.get_compact_form();
        let runtime = runtime.ok_or(ExecutionError::NoCompactForm)?;
        let (mut bytes, mut record) = (Vec::with_capacity(8 * verdicts.len()), Vec::new());
        let append_record = |(transaction, &is_verified): (&Bytes, &bool)| {
            record.clear();
            runtime.append_record(&context.block, transaction, is_verified, &mut record);
            bytes.extend_from_slice(&record);
            bytes.len()
        };
        let ends = transactions.iter().zip(verdicts).map(append_record);
        let ends = ends.collect();
        Ok(Self { bytes, ends })
    }

    pub(super) fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        let mut start = 0;
        let get_record = move |&end| &self.bytes[std::mem::replace(&mut start, end)..end];
        self.ends.iter().map(get_record)
    }
}
