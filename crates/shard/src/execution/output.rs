//! The contributions of a slice.

use bytes::Bytes;
use kiroa_protocol::{Contribution, OutputPart, RECEIPT_PARTITION};
use kiroa_types::{CellChange, Cells, Key, Partitioning, UpdateListBuilder};

/// Returns one contribution for each partition. Each of `tables` has one cell for each key.
pub(super) fn build_contributions(
    partitioning: Partitioning,
    slice: u8,
    part: OutputPart,
    tables: &[(&[Key], &Cells)],
    receipts: Vec<(u32, Bytes)>,
) -> Vec<Contribution> {
    let partition_count = usize::from(partitioning.partition_count());
    let cell_count: usize = tables.iter().map(|(keys, _)| keys.len()).sum();
    let mut builders: Vec<_> = (0..partition_count)
        .map(|_| UpdateListBuilder::with_capacity(cell_count / partition_count))
        .collect();
    for (keys, cells) in tables {
        for (index, key) in keys.iter().enumerate() {
            let builder = &mut builders[usize::from(partitioning.find_partition(key))];
            match cells.get_change(index) {
                None => {}
                Some(CellChange {
                    value: None,
                    credit,
                }) => builder.push_credit(key, credit),
                Some(_) => builder.push_set(key, &cells.resolve_value(index)),
            }
        }
    }
    let mut contributions: Vec<_> = (builders.into_iter())
        .map(|builder| Contribution {
            slice: slice.into(),
            part,
            updates: builder.finish(),
            receipts: Vec::new(),
        })
        .collect();
    contributions[usize::from(RECEIPT_PARTITION)].receipts = receipts;
    contributions
}
