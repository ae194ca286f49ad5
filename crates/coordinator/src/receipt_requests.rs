//! When to ask the replicas for receipts again. Their answer can take longer than many heartbeat
//! rounds, and each repetition would queue behind it.

use std::time::Duration;

use kiroa_protocol::{Backoff, Timestamp};
use kiroa_types::StateVersion;

use crate::timing::TIMING;

/// The delay before the first repetition of a request.
const MIN_REPEAT_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct ReceiptRequests {
    /// The lowest version whose result has lacked its receipts since the last heartbeat round.
    missing: Option<StateVersion>,
    /// The last request, and the earliest time of its repetition.
    last_request: Option<(StateVersion, Timestamp)>,
    backoff: Backoff,
}

impl ReceiptRequests {
    pub(crate) fn record_missing(&mut self, version: StateVersion) {
        self.missing = Some(self.missing.map_or(version, |other| other.min(version)));
    }

    /// Returns the version to request in the heartbeat round at `now`.
    pub(crate) fn take_due_request(&mut self, now: Timestamp) -> Option<StateVersion> {
        let version = self.missing.take()?;
        match self.last_request.filter(|&(last, _)| last == version) {
            Some((_, repeat_at)) if now < repeat_at => return None,
            Some(_) => self.backoff.advance(),
            None => self.backoff.reset(),
        }
        let delay = self
            .backoff
            .compute_delay(MIN_REPEAT_DELAY, TIMING.max_backoff);
        self.last_request = Some((version, now + delay));
        Some(version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lowest_version_is_requested_with_backoff_and_the_next_at_once() {
        let mut requests = ReceiptRequests::default();
        let mut run_round = |round: u32, lowest_height| {
            for height in [9, lowest_height] {
                let lineage = Default::default();
                requests.record_missing(StateVersion { height, lineage });
            }
            Some(
                requests
                    .take_due_request(TIMING.heartbeat_interval * round)?
                    .height,
            )
        };
        let heights: Vec<_> = (0..100).filter_map(|round| run_round(round, 1)).collect();
        assert_eq!(heights, [1; 6]);
        assert_eq!(run_round(100, 2), Some(2));
    }
}
