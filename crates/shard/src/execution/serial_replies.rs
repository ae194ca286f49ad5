//! The serial executor's replies to one block. Each shared cell is reported once, to the first slice
//! that names it, so the replies depend on nothing but the requests.

use bytes::Bytes;
use kiroa_types::{Cells, append_varint};

use super::{change_window::PREFETCH_DISTANCE, datum::Datum};

/// A reply that lacks the datums of its shared cells, which are final only after the last request.
struct PendingReply {
    slice: u16,
    bytes: Vec<u8>,
    shared_cells: Vec<u32>,
}

/// The replies of the current block, in slice order.
#[derive(Default)]
pub(super) struct PendingReplies(Vec<PendingReply>);

impl PendingReplies {
    /// Starts the reply to a request of `slice` that has just executed. `cell_indexes` are those of
    /// its `shared_count` shared cells, and then of its private ones.
    pub(super) fn push_reply(
        &mut self,
        slice: u16,
        statuses: &[u8],
        cells: &Cells,
        mut cell_indexes: Vec<u32>,
        shared_count: usize,
    ) {
        let mut bytes = Vec::with_capacity(statuses.len() + 4 * cell_indexes.len());
        append_varint(&mut bytes, statuses.len() as u64);
        bytes.extend_from_slice(statuses);
        for cell in cell_indexes.drain(shared_count..) {
            Datum::append_change(&mut bytes, cells, cell as usize);
        }
        self.0.push(PendingReply {
            slice,
            bytes,
            shared_cells: cell_indexes,
        });
    }

    /// Returns the replies, each with its slice. `cells` are the shared cells after the block.
    pub(super) fn finish_replies(self, cells: &Cells) -> Vec<(u16, Bytes)> {
        let mut is_reported = vec![false; cells.count_cells()];
        let finish_reply = |mut reply: PendingReply| {
            for (offset, &cell) in reply.shared_cells.iter().enumerate() {
                if let Some(&later) = reply.shared_cells.get(offset + PREFETCH_DISTANCE) {
                    let later = later as usize;
                    cells.prefetch_cell(later * usize::from(!is_reported[later]));
                }
                match std::mem::replace(&mut is_reported[cell as usize], true) {
                    true => Datum::NONE.append_to(&mut reply.bytes),
                    false => Datum::append_change(&mut reply.bytes, cells, cell as usize),
                }
            }
            (reply.slice, reply.bytes.into())
        };
        self.0.into_iter().map(finish_reply).collect()
    }
}
