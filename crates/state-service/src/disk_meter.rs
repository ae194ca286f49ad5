//! The rate at which a paged replica opens buckets, by which a leader divides the reads.

use std::time::Duration;

use kiroa_protocol::Timestamp;

/// The totals are halved whenever the disk jobs have run for this long.
const HALF_LIFE: Duration = Duration::from_secs(1);
/// With fewer buckets, about 150, the cache determines the rate, not the disk.
const MIN_OPENED_BYTES: u64 = 32 << 10;

#[derive(Default)]
pub(crate) struct DiskMeter {
    now: Timestamp,
    job_count: usize,
    /// The time for which any disk job was queued or running.
    busy_time: Duration,
    opened_bytes: u64,
}

impl DiskMeter {
    pub(crate) fn advance_time(&mut self, now: Timestamp) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.now, now));
        if self.job_count > 0 {
            // One pause of the process must not outweigh many blocks.
            self.busy_time += elapsed.min(HALF_LIFE);
        }
        if self.busy_time > HALF_LIFE {
            (self.busy_time, self.opened_bytes) = (self.busy_time / 2, self.opened_bytes / 2);
        }
    }

    pub(crate) fn start_job(&mut self) {
        self.job_count += 1;
    }

    pub(crate) fn has_job(&self) -> bool {
        self.job_count > 0
    }

    pub(crate) fn finish_job(&mut self) {
        self.job_count -= 1;
    }

    /// Records that a job has read buckets whose open form has `byte_count` bytes.
    pub(crate) fn record_buckets(&mut self, byte_count: usize) {
        self.opened_bytes += byte_count as u64;
    }

    /// Returns [`kiroa_protocol::ReplicaStatus::read_rate`].
    pub(crate) fn compute_rate(&self) -> u32 {
        let rate = (self.opened_bytes * 1000).checked_div(self.busy_time.as_micros() as u64);
        let rate = rate.filter(|_| self.opened_bytes >= MIN_OPENED_BYTES);
        rate.map_or(0, |rate| rate.try_into().unwrap_or(u32::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_covers_only_the_busy_time_and_follows_a_change() {
        let (mut meter, mut now) = (DiskMeter::default(), Duration::ZERO);
        let mut run_blocks = |block_count, job_ms, byte_count| {
            for _ in 0..block_count {
                now += Duration::from_millis(300);
                meter.advance_time(now);
                (0..2).for_each(|_| meter.start_job());
                meter.advance_time(now + Duration::from_millis(job_ms));
                (0..2).for_each(|_| meter.finish_job());
                meter.record_buckets(byte_count);
            }
            meter.compute_rate()
        };
        assert_eq!(run_blocks(1, 0, 0), 0);
        assert_eq!(run_blocks(10, 20, 400_000), 20_000);
        // A halving during a job misses the bytes of that job.
        assert!((2000..2600).contains(&run_blocks(30, 200, 400_000)));
        assert_eq!(run_blocks(30, 200, 0), 0);
    }
}
