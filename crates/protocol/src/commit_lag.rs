//! Whether a replica keeps up with the commits. A leader's status and the replica's own readiness use
//! this one measure.

use std::time::Duration;

use crate::Timestamp;

/// A replica that takes this long to reach a committed height is no redundancy: if commits needed it,
/// they would stop.
const MAX_COMMIT_LAG: Duration = Duration::from_secs(2);

/// Measures the time that a replica takes to reach one committed height after another.
#[derive(Clone, Copy, Debug, Default)]
pub struct CommitLag {
    /// The height that the replica must reach next, and when it was seen as committed.
    target: Option<(u64, Timestamp)>,
    is_lagging: bool,
}

impl CommitLag {
    /// Records that the replica's watermark is at `height` while the leader's is at `committed_height`.
    pub fn record_heights(&mut self, now: Timestamp, height: u64, committed_height: u64) {
        // The blocks of a pause, or from before the first call, may have any age.
        let is_overdue = (self.target).is_none_or(|(_, time)| now >= time + MAX_COMMIT_LAG);
        let is_reached = self.target.is_none_or(|(target, _)| height >= target);
        self.is_lagging =
            height < committed_height && (is_overdue || (self.is_lagging && !is_reached));
        if is_reached || height >= committed_height {
            self.target = Some((committed_height, now));
        }
    }

    /// Returns whether the current target or the last one has taken 2 s.
    pub fn is_lagging(&self) -> bool {
        self.is_lagging
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each sample is a time in seconds, the replica's height and the committed height.
    fn list_verdicts(samples: &[(u64, u64, u64)]) -> Vec<bool> {
        let mut lag = CommitLag::default();
        Vec::from_iter(samples.iter().map(|&(seconds, height, committed_height)| {
            lag.record_heights(Duration::from_secs(seconds), height, committed_height);
            lag.is_lagging()
        }))
    }

    #[test]
    fn replica_that_is_always_1_second_behind_does_not_lag() {
        let samples = [(0, 0, 0), (1, 0, 50), (2, 50, 100), (3, 100, 150)];
        assert_eq!(list_verdicts(&samples), [false; 4]);
    }

    #[test]
    fn replica_lags_until_it_reaches_a_target_in_time() {
        let samples = [
            (0, 0, 0),
            (1, 0, 10),
            (3, 5, 30),
            (4, 10, 40),
            (5, 20, 50),
            (5, 40, 55),
        ];
        assert_eq!(
            list_verdicts(&samples),
            [false, false, true, true, true, false]
        );
    }

    #[test]
    fn replica_lags_from_the_end_of_a_pause_only_if_it_has_missed_blocks() {
        assert_eq!(list_verdicts(&[(0, 7, 7), (9, 7, 8)]), [false, true]);
        assert_eq!(list_verdicts(&[(0, 7, 7), (9, 7, 7)]), [false, false]);
    }
}
