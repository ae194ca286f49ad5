//! The serial executor's replies, which leave in *groups* of consecutive slices while later slices
//! still execute.
//!
//! A group reports each shared cell once, to its first slice that names the cell. A replica takes
//! the value of the last slice that sets a key, and adds the credits of all slices to it. A value is
//! therefore reported without the credits that earlier groups have reported.

use bytes::Bytes;
use kiroa_types::{Cells, append_varint, prefetch_line};

use super::{change_window::PREFETCH_DISTANCE, datum::Datum};

/// What the block's groups have reported of one shared cell.
#[derive(Clone, Copy, Default)]
struct Report {
    credit_sum: u64,
    /// The number of the last such group, counted from 1.
    group: u32,
}

/// A reply that lacks the datums of its shared cells.
struct PendingReply {
    slice: u16,
    bytes: Vec<u8>,
    shared_count: usize,
}

/// The replies of the current group.
#[derive(Default)]
pub(super) struct PendingReplies {
    replies: Vec<PendingReply>,
    /// The shared cells of each of `replies`, concatenated.
    shared_cells: Vec<u32>,
    /// One for each shared cell of the block.
    reports: Vec<Report>,
    group_count: u32,
}

impl PendingReplies {
    /// Drops what remains of the previous block.
    pub(super) fn begin_block(&mut self) {
        self.replies.clear();
        self.shared_cells.clear();
        self.reports.clear();
        self.group_count = 0;
    }

    /// Starts the reply to a request of `slice` that has just executed. `shared` and `private` are
    /// the indexes of its `cells`.
    pub(super) fn push_reply(
        &mut self,
        slice: u16,
        statuses: &[u8],
        cells: &Cells,
        shared: &[u32],
        private: &[u32],
    ) {
        let mut bytes = Vec::with_capacity(statuses.len() + 4 * (shared.len() + private.len()));
        append_varint(&mut bytes, statuses.len() as u64);
        bytes.extend_from_slice(statuses);
        for &cell in private {
            Datum::append_change(&mut bytes, cells, cell as usize, 0);
        }
        self.shared_cells.extend_from_slice(shared);
        self.replies.push(PendingReply {
            slice,
            bytes,
            shared_count: shared.len(),
        });
    }

    /// Ends the group and returns its replies. `cells` are the shared cells of the block.
    pub(super) fn take_replies(&mut self, cells: &Cells) -> Vec<(u16, Bytes)> {
        self.group_count += 1;
        self.reports.resize(cells.count_cells(), Report::default());
        let (group, mut shared_cells) = (self.group_count, self.shared_cells.iter());
        let mut later_cells = self.shared_cells.iter().skip(PREFETCH_DISTANCE);
        let complete_reply = |mut reply: PendingReply| {
            for &cell in shared_cells.by_ref().take(reply.shared_count) {
                if let Some(&later) = later_cells.next() {
                    prefetch_line(&self.reports[later as usize]);
                    cells.prefetch_cell(later as usize);
                }
                let (cell, report) = (cell as usize, &mut self.reports[cell as usize]);
                if std::mem::replace(&mut report.group, group) == group {
                    Datum::NONE.append_to(&mut reply.bytes);
                    continue;
                }
                Datum::append_change(&mut reply.bytes, cells, cell, report.credit_sum);
                report.credit_sum = std::hint::select_unpredictable(
                    cells.is_written(cell),
                    report.credit_sum,
                    cells.get_credit(cell),
                );
            }
            (reply.slice, reply.bytes.into())
        };
        let replies = self.replies.drain(..).map(complete_reply).collect();
        self.shared_cells.clear();
        replies
    }
}
