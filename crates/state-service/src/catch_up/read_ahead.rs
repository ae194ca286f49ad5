//! The segments that a transfer requests ahead of its position, so that the sources' merges, the
//! links and the receiver's disk work at the same time. See `journal/segment-files.md`.

use std::collections::BTreeMap;

use kiroa_storage::TransferPiece;

/// Number of pieces of segments that are requested or have arrived early.
const WINDOW_PIECE_COUNT: u64 = 3;

/// Predicts where the next pieces begin. A wrong prediction only wastes those requests.
#[derive(Default)]
pub(super) struct ReadAhead {
    /// The number of key prefixes that each of the last two pieces covered.
    spans: [u64; 2],
    /// By their first prefix.
    early_pieces: BTreeMap<u64, TransferPiece>,
}

impl ReadAhead {
    /// Records that a piece has moved the transfer's position by `span` prefixes.
    pub(super) fn record_span(&mut self, span: u64) {
        self.spans = [self.spans[1], span];
    }

    /// Lists the first prefixes of the pieces to request, if the transfer is at `next_prefix` and its
    /// partition ends with `last_prefix`. Early pieces that no longer fit are dropped.
    pub(super) fn list_missing(&mut self, next_prefix: u64, last_prefix: u64) -> Vec<u64> {
        let [previous_span, span] = self.spans;
        let piece_count = match span == previous_span && span > 0 {
            true => WINDOW_PIECE_COUNT,
            false => 0,
        };
        let mut prefixes = Vec::from_iter(
            (0..piece_count)
                .map_while(|index| next_prefix.checked_add(index.checked_mul(span)?))
                .take_while(|&prefix| prefix <= last_prefix),
        );
        (self.early_pieces).retain(|prefix, _| prefixes.contains(prefix));
        prefixes.retain(|prefix| !self.early_pieces.contains_key(prefix));
        prefixes
    }

    pub(super) fn insert_piece(&mut self, first_prefix: u64, piece: TransferPiece) {
        self.early_pieces.insert(first_prefix, piece);
    }

    pub(super) fn take_piece(&mut self, first_prefix: u64) -> Option<TransferPiece> {
        self.early_pieces.remove(&first_prefix)
    }
}
