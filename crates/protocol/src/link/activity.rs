//! When a link lets its peer delay acknowledgements (journal/delayed-acknowledgements.md).
//!
//! A separate acknowledgement wakes a thread, so it costs almost as much as a message. Under
//! sustained load it can wait for a message in the other direction. The delay postpones the
//! detection of a late frame, so a link permits it only while it is busy and has lost nothing.

use std::time::Duration;

use crate::Timestamp;

/// A longer pause between two messages ends a busy period. Blocks at a cadence above this
/// interval are therefore always acknowledged at once.
const MAX_BUSY_GAP: Duration = Duration::from_millis(60);
/// A busy period must be longer than one block.
const MIN_BUSY_DURATION: Duration = Duration::from_millis(150);
/// Acknowledgements are immediate for this long after a resend.
const LOSS_MEMORY: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct Activity {
    busy_since: Timestamp,
    last_message_at: Timestamp,
    lossy_until: Timestamp,
}

impl Activity {
    pub(super) fn record_message(&mut self, now: Timestamp) {
        if now >= self.last_message_at + MAX_BUSY_GAP {
            self.busy_since = now;
        }
        self.last_message_at = now;
    }

    pub(super) fn record_resend(&mut self, now: Timestamp) {
        self.lossy_until = now + LOSS_MEMORY;
    }

    /// Returns whether the acknowledgement of the last message may be delayed.
    pub(super) fn permits_delay(&self) -> bool {
        self.last_message_at >= (self.busy_since + MIN_BUSY_DURATION).max(self.lossy_until)
    }
}
