//! Reading and hashing sorted records one key range at a time.

use kiroa_trie::{SegmentRange, decode_records, fold_subtree_roots};
use kiroa_types::{Key, SubtreeRoot};

use crate::{RangeRecords, error::Result};

impl RangeRecords {
    /// Divides the records among equal parts of their range that have at least `depth`.
    pub fn divide_range(self, depth: u32) -> Result<Vec<Self>> {
        let (height, bit_count) = (self.height, depth.saturating_sub(self.range.depth));
        let parts = divide_chunks([Ok(self.records)].into_iter(), self.range, bit_count);
        let convert_part = |(range, records)| Self {
            range,
            height,
            records,
        };
        parts.map(|part| part.map(convert_part)).collect()
    }
}

/// Divides `chunks`, which are packed records in key order, among `2^bit_count` equal parts of
/// `range`. A record that is out of order or out of `range` ends up in a part that does not cover it.
pub(super) fn divide_chunks(
    mut chunks: impl Iterator<Item = Result<Vec<u8>>>,
    range: SegmentRange,
    bit_count: u32,
) -> impl Iterator<Item = Result<(SegmentRange, Vec<u8>)>> {
    let (mut chunk, mut offset) = (Vec::new(), 0);
    (0..1 << bit_count).map(move |index| {
        let (part, mut records) = (range.select_part(bit_count, index), Vec::new());
        let last_prefix = match part.last() == range.last() {
            true => u64::MAX,
            false => part.last(),
        };
        loop {
            let start = offset;
            for record in decode_records(&chunk[start..]) {
                let (key, value) = record?;
                if key.get_prefix() > last_prefix {
                    break;
                }
                offset += size_of::<Key>() + 1 + value.len();
            }
            records.extend_from_slice(&chunk[start..offset]);
            match (offset == chunk.len()).then(|| chunks.next()).flatten() {
                Some(next_chunk) => (chunk, offset) = (next_chunk?, 0),
                None => return Ok((part, records)),
            }
        }
    })
}

/// Folds the roots of ranges, which come in key order and cover one larger range, into its root.
#[derive(Default)]
pub(super) struct RootFolder {
    /// The roots that lack their sibling, each with its depth.
    pending: Vec<(u32, SubtreeRoot)>,
}

impl RootFolder {
    pub(super) fn push_root(&mut self, range: SegmentRange, mut root: SubtreeRoot) {
        let mut depth = range.depth;
        while let Some((_, left)) = self.pending.pop_if(|(other, _)| *other == depth) {
            root = fold_subtree_roots(&[left, root]).expect("two is a power of two");
            depth -= 1;
        }
        self.pending.push((depth, root));
    }

    pub(super) fn finish(self) -> SubtreeRoot {
        assert_eq!(self.pending.len(), 1, "the ranges cover one range");
        self.pending[0].1
    }
}
