//! When a replica reports that its disk advances, so that those who wait do not repeat their work.

use kiroa_protocol::{PROGRESS_TIMEOUT, Timestamp};

#[derive(Default)]
pub(crate) struct DiskProgress {
    reported_read_count: u64,
    next_report_at: Timestamp,
}

impl DiskProgress {
    /// Returns whether a report is due, when blocks have read `read_count` buckets in all.
    pub(crate) fn poll_report(&mut self, now: Timestamp, read_count: u64) -> bool {
        let is_due = read_count != self.reported_read_count && now >= self.next_report_at;
        if is_due {
            (self.reported_read_count, self.next_report_at) =
                (read_count, now + PROGRESS_TIMEOUT / 4);
        }
        is_due
    }
}
