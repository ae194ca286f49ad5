//! The delay before staging, hashing and pruning are repeated after an unreadable segment.

use std::time::Duration;

use kiroa_protocol::{Backoff, Timestamp};

use crate::deadlines::Deadlines;

const INITIAL_DELAY: Duration = Duration::from_millis(4);
const MAX_DELAY: Duration = Duration::from_millis(256);

/// A call that fails changes nothing in the store, and succeeds after a transient error or a repair.
pub(crate) struct StoreRetry {
    backoff: Backoff,
    retry_at: Timestamp,
}

impl StoreRetry {
    pub(crate) fn new() -> Self {
        Self {
            backoff: Backoff::new(0),
            retry_at: Timestamp::ZERO,
        }
    }

    /// Returns whether a job has failed since the watermark last moved.
    pub(crate) fn has_failure(&self) -> bool {
        self.backoff.step() > 0
    }

    pub(crate) fn record_failure(&mut self, now: Timestamp) {
        self.retry_at = now + self.backoff.compute_delay(INITIAL_DELAY, MAX_DELAY);
        self.backoff.advance();
    }

    pub(crate) fn record_commit(&mut self) {
        self.backoff.reset();
    }

    pub(crate) fn poll_ready(&self, deadlines: &mut Deadlines) -> bool {
        deadlines.poll_deadline(self.retry_at)
    }
}
