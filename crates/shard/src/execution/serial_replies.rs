//! The serial executor's replies to one block. Each shared cell is reported once, to the first slice
//! that names it, so the replies depend on nothing but the requests.
//!
//! A *reply* has the number of transactions as a varint, a bitmap of those whose status is not 0, and
//! those statuses. Then it has one datum for each private cell of the request, a bitmap of the shared
//! cells that it reports, and one datum for each of those.

use bytes::Bytes;
use kiroa_types::{Cells, append_varint, take_varint};

use super::{
    bitmap::{append_bitmap, append_indexes, collect_bits, insert_bit, take_bitmap},
    change_window::PREFETCH_DISTANCE,
    datum::Datum,
};

/// A reply that lacks the datums of its shared cells, which are final only after the last request.
struct PendingReply {
    slice: u16,
    bytes: Vec<u8>,
    reported_cells: Vec<u32>,
}

/// The replies of the current block, in slice order.
#[derive(Default)]
pub(super) struct PendingReplies {
    replies: Vec<PendingReply>,
    /// A bit for each shared cell.
    is_reported: Vec<u64>,
}

/// Appends a bitmap of `flags`, which are 0 or 1, and returns the indexes of its set bits.
fn append_flags(bytes: &mut Vec<u8>, flags: &[u8]) -> Vec<u32> {
    let (words, mut indexes) = (collect_bits(flags, 1), Vec::with_capacity(flags.len()));
    append_bitmap(bytes, &words);
    append_indexes(&mut indexes, words.into_iter());
    indexes
}

/// Reverses [`append_flags`] for `count` flags.
fn take_indexes(rest: &mut &[u8], count: usize) -> Option<Vec<u32>> {
    let mut indexes = Vec::new();
    append_indexes(&mut indexes, take_bitmap(rest, count)?.into_iter());
    Some(indexes)
}

impl PendingReplies {
    /// Starts the reply to a request of `slice` that has just executed, given the indexes of its
    /// shared and of its private cells.
    pub(super) fn push_reply(
        &mut self,
        slice: u16,
        statuses: &[u8],
        cells: &Cells,
        (shared_cells, private_cells): (&[u32], &[u32]),
    ) {
        let mut bytes = Vec::with_capacity(4 * (shared_cells.len() + private_cells.len()));
        append_varint(&mut bytes, statuses.len() as u64);
        let is_failure = Vec::from_iter(statuses.iter().map(|&status| u8::from(status != 0)));
        let failures = append_flags(&mut bytes, &is_failure);
        bytes.extend(failures.iter().map(|&index| statuses[index as usize]));
        for &cell in private_cells {
            Datum::append_change(&mut bytes, cells, cell as usize);
        }
        let word_count = self.is_reported.len().max(cells.count_cells().div_ceil(64));
        self.is_reported.resize(word_count, 0);
        let is_reported = &mut self.is_reported[..];
        let is_first = (shared_cells.iter()).map(|&cell| u8::from(insert_bit(is_reported, cell)));
        let mut reported_cells = append_flags(&mut bytes, &Vec::from_iter(is_first));
        (reported_cells.iter_mut()).for_each(|cell| *cell = shared_cells[*cell as usize]);
        self.replies.push(PendingReply {
            slice,
            bytes,
            reported_cells,
        });
    }

    /// Returns the replies, each with its slice. `cells` are the shared cells after the block.
    pub(super) fn finish_replies(self, cells: &Cells) -> Vec<(u16, Bytes)> {
        let finish_reply = |mut reply: PendingReply| {
            for (offset, &cell) in reply.reported_cells.iter().enumerate() {
                if let Some(&later) = reply.reported_cells.get(offset + 2 * PREFETCH_DISTANCE) {
                    cells.prefetch_cell(later as usize);
                }
                Datum::append_change(&mut reply.bytes, cells, cell as usize);
            }
            (reply.slice, reply.bytes.into())
        };
        self.replies.into_iter().map(finish_reply).collect()
    }
}

/// Merges the changes in `reply` into `cells`, given the indexes there of the request's shared and
/// private cells. Returns the status of each of its `transaction_count` transactions, or `None` if
/// it is malformed.
pub(super) fn merge_reply(
    mut reply: &[u8],
    transaction_count: usize,
    cells: &mut Cells,
    (shared_cells, private_cells): (&[u32], &[u32]),
) -> Option<Vec<u8>> {
    take_varint(&mut reply).filter(|&count| count == transaction_count as u64)?;
    let mut statuses = vec![0; transaction_count];
    for index in take_indexes(&mut reply, transaction_count)? {
        statuses[index as usize] = *reply.split_off_first()?;
    }
    for &cell in private_cells {
        Datum::take(&mut reply)?.merge_into(cells, cell as usize);
    }
    for index in take_indexes(&mut reply, shared_cells.len())? {
        Datum::take(&mut reply)?.merge_into(cells, shared_cells[index as usize] as usize);
    }
    reply.is_empty().then_some(statuses)
}
