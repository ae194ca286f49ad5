//! The compact records of a slice in a chain.
//!
//! They need no program and no value, so a slice derives them while it awaits those. Its later steps
//! then read about 7 bytes of a transfer instead of 400 of the transaction and its access set.

use bytes::Bytes;
use kiroa_types::{BlockContext, Runtime};

use super::ExecutionError;

/// One record for each transaction of a slice, in block order.
pub(crate) struct Records {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Records {
    /// Derives the records of `transactions`, which must be as many as `verdicts`.
    pub(crate) fn new(
        runtime: &dyn Runtime,
        context: &BlockContext,
        transactions: &[Bytes],
        verdicts: &[bool],
    ) -> Result<Self, ExecutionError> {
        let runtime = runtime.get_compact_form();
        let runtime = runtime.ok_or(ExecutionError::NoCompactForm)?;
        Ok(Self::collect_records(
            transactions.len(),
            |index, record| {
                runtime.append_record(context, &transactions[index], verdicts[index], record)
            },
        ))
    }

    /// Returns the memory.
    pub(crate) fn count_bytes(&self) -> usize {
        self.bytes.capacity() + size_of_val(&self.ends[..])
    }

    /// Collects `count` records, each of which `append_record` appends to an empty buffer.
    pub(super) fn collect_records(
        count: usize,
        mut append_record: impl FnMut(usize, &mut Vec<u8>),
    ) -> Self {
        let (mut bytes, mut record) = (Vec::with_capacity(8 * count), Vec::new());
        let ends = (0..count).map(|index| {
            record.clear();
            append_record(index, &mut record);
            bytes.extend_from_slice(&record);
            bytes.len()
        });
        let ends = ends.collect();
        Self { bytes, ends }
    }

    #[inline]
    pub(super) fn get_record(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |index| self.ends[index]);
        &self.bytes[start..self.ends[index]]
    }

    pub(super) fn iter(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        let mut start = 0;
        let get_record = move |&end| &self.bytes[std::mem::replace(&mut start, end)..end];
        self.ends.iter().map(get_record)
    }
}
