//! Parallel distribution sort of genesis records.

use kiroa_types::{GenesisSource, Key, Partitioning, limits::MAX_VALUE_BYTES};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::root::{Record, append_record, iter_records};

/// The approximate number of records in a bin; one bin is sorted within the L2 and L3 caches.
const BIN_RECORD_COUNT: u64 = 1 << 16;
/// Buffers have a fixed size because doubling them would waste a third of the memory.
const BUFFER_BYTES: usize = 8192;
const MAX_RECORD_BYTES: usize = size_of::<Key>() + 1 + MAX_VALUE_BYTES;

/// Returns the number of leading key bits that select a bin.
pub(crate) fn choose_bin_depth(genesis: &dyn GenesisSource) -> u32 {
    (genesis.estimate_record_count() / BIN_RECORD_COUNT)
        .clamp(1, 1 << 20)
        .ilog2()
}

/// The records of one partition, grouped by the first `depth` bits of their keys.
pub(crate) struct Bins {
    /// The buffers of each bin.
    columns: Vec<Mutex<Vec<Vec<u8>>>>,
    depth: u32,
}

impl Bins {
    /// Collects the records of `partition`; `depth` is at least the partitioning's prefix length.
    pub(crate) fn collect(
        genesis: &dyn GenesisSource,
        partitioning: Partitioning,
        partition: u16,
        depth: u32,
    ) -> Self {
        let bin_count = 1 << (depth - partitioning.prefix_bits());
        let columns: Vec<Mutex<Vec<_>>> = (0..bin_count).map(|_| Mutex::default()).collect();
        // Each thread fills its own buffer for each bin, and moves it to the bin when it is full.
        let rows: Vec<Mutex<Vec<Vec<u8>>>> = (0..rayon::current_num_threads())
            .map(|_| Mutex::default())
            .collect();
        genesis.emit_records(partitioning, partition, &|records| {
            let mut row = rows[rayon::current_thread_index().unwrap_or(0) % rows.len()].lock();
            row.resize(bin_count, Vec::new());
            for (key, value) in records {
                let bin = find_bin(key, depth) & (bin_count - 1);
                append_record(&mut row[bin], (key, value.as_bytes()));
                if row[bin].len() + MAX_RECORD_BYTES > BUFFER_BYTES {
                    columns[bin].lock().push(std::mem::replace(
                        &mut row[bin],
                        Vec::with_capacity(BUFFER_BYTES),
                    ));
                }
            }
        });
        for row in rows {
            for (column, buffer) in columns.iter().zip(row.into_inner()) {
                column.lock().push(buffer);
            }
        }
        Self { columns, depth }
    }

    /// Applies `transform` to the index and sorted records of each bin, in parallel. Each bin is
    /// freed after its call.
    pub(crate) fn map_sorted<T: Send>(
        self,
        transform: impl Fn(usize, &[Record<'_>]) -> T + Sync,
    ) -> Vec<T> {
        let transform_column = |(index, column): (usize, Mutex<Vec<Vec<u8>>>)| {
            let column = column.into_inner();
            let mut entries: Vec<_> = column
                .iter()
                .flat_map(|buffer| iter_records(buffer))
                .map(|record| (record.0.get_prefix() << self.depth, record))
                .collect();
            entries.sort_unstable();
            transform(
                index,
                &entries
                    .into_iter()
                    .map(|(_, record)| record)
                    .collect::<Vec<_>>(),
            )
        };
        self.columns
            .into_par_iter()
            .enumerate()
            .map(transform_column)
            .collect()
    }
}

/// Returns the first `depth` bits of `key`.
pub(crate) fn find_bin(key: &Key, depth: u32) -> usize {
    key.get_prefix().unbounded_shr(64 - depth) as usize
}

/// Merges sorted `updates` into sorted `records`; an empty value deletes.
pub(crate) fn merge_updates<'a>(
    records: impl Iterator<Item = Record<'a>>,
    updates: &[Record<'a>],
) -> Vec<Record<'a>> {
    let mut records = records.peekable();
    let mut merged = Vec::with_capacity(records.size_hint().0.max(8) + updates.len());
    for update in updates {
        merged.extend(std::iter::from_fn(|| {
            records.next_if(|record| record.0 < update.0)
        }));
        records.next_if(|record| record.0 == update.0);
        merged.extend((!update.1.is_empty()).then_some(update));
    }
    merged.extend(records);
    merged
}
