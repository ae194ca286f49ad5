//! How fast this shard verifies signatures (journal/shard-capacities.md).

use std::time::Duration;

use kiroa_protocol::Timestamp;

/// Measures the latest period in which verification jobs were queued or running. That excludes the
/// wait for a run, and includes the time that other programs took from the shard's cores.
#[derive(Default)]
pub(crate) struct VerificationMeter {
    is_busy: bool,
    started_at: Timestamp,
    /// The time from `started_at` to the last verdicts, and the number of verdicts in it.
    duration: Duration,
    transaction_count: usize,
}

impl VerificationMeter {
    /// Records whether verification jobs exist after an input.
    pub(crate) fn set_busy(&mut self, now: Timestamp, is_busy: bool) {
        if !std::mem::replace(&mut self.is_busy, is_busy) && is_busy {
            (self.started_at, self.transaction_count) = (now, 0);
        }
    }

    pub(crate) fn record_verdicts(&mut self, now: Timestamp, transaction_count: usize) {
        self.duration = now.saturating_sub(self.started_at);
        self.transaction_count += transaction_count;
    }

    /// Returns 0 before the period's first verdict.
    pub(crate) fn compute_transaction_nanoseconds(&self) -> u32 {
        let nanoseconds = self
            .duration
            .as_nanos()
            .checked_div(self.transaction_count as u128);
        nanoseconds.unwrap_or(0).try_into().unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_and_earlier_periods_do_not_count() {
        let mut meter = VerificationMeter::default();
        for (start, job_time, expected) in [(0, 8, 8000), (300, 3, 3000)] {
            let get_time = |job_count: u64| Duration::from_millis(start + job_count * job_time);
            meter.set_busy(get_time(0), true);
            assert_eq!(meter.compute_transaction_nanoseconds(), 0);
            for job_count in 1..=2 {
                meter.record_verdicts(get_time(job_count), 1000);
                meter.set_busy(get_time(job_count), job_count < 2);
            }
            meter.set_busy(get_time(9), false);
            assert_eq!(meter.compute_transaction_nanoseconds(), expected);
        }
    }
}
