//! The pacing of checkpoints. See `journal/checkpoint-pacing.md`.

use std::time::Duration;

use kiroa_protocol::Timestamp;
use kiroa_storage::CheckpointProgress;
use kiroa_types::StateVersion;

use crate::deadlines::Deadlines;

pub(crate) struct CheckpointPacer {
    step_interval: Duration,
    bytes_per_log_byte: u64,
    unfinished: Option<Checkpoint>,
}

struct Checkpoint {
    /// The size of the log when the checkpoint began.
    initial_log_bytes: u64,
    written_bytes: u64,
    is_stepping: bool,
    is_awaiting_header: bool,
    next_idle_step_at: Timestamp,
}

impl CheckpointPacer {
    pub(crate) fn new(step_interval: Duration, bytes_per_log_byte: u64) -> Self {
        Self {
            step_interval,
            bytes_per_log_byte,
            unfinished: None,
        }
    }

    pub(crate) fn is_running(&self) -> bool {
        self.unfinished
            .as_ref()
            .is_some_and(|checkpoint| checkpoint.is_stepping)
    }

    /// Returns whether to run a step: if the growth of `log_bytes` requires one, which bounds the
    /// log at any load, or if the replica `is_idle`, which keeps steps off the commit path at
    /// moderate load. `is_due` begins a checkpoint.
    pub(crate) fn poll_step(
        &mut self,
        deadlines: &mut Deadlines,
        is_due: bool,
        log_bytes: u64,
        is_idle: bool,
    ) -> bool {
        if self.is_running() || (self.unfinished.is_none() && !is_due) {
            return false;
        }
        let checkpoint = self.unfinished.get_or_insert(Checkpoint {
            initial_log_bytes: log_bytes,
            written_bytes: 0,
            is_stepping: false,
            is_awaiting_header: false,
            next_idle_step_at: deadlines.now(),
        });
        let required_bytes =
            (log_bytes - checkpoint.initial_log_bytes).saturating_mul(self.bytes_per_log_byte);
        let is_behind = checkpoint.written_bytes < required_bytes;
        checkpoint.is_stepping = (is_behind && !checkpoint.is_awaiting_header)
            || ((is_behind || is_idle) && deadlines.poll_deadline(checkpoint.next_idle_step_at));
        checkpoint.is_stepping
    }

    pub(crate) fn finish_step(
        &mut self,
        now: Timestamp,
        progress: CheckpointProgress,
        watermark: StateVersion,
    ) {
        let checkpoint = self
            .unfinished
            .as_mut()
            .filter(|checkpoint| checkpoint.is_stepping);
        let checkpoint = checkpoint.expect("a checkpoint step is running");
        checkpoint.is_stepping = false;
        checkpoint.is_awaiting_header = matches!(
            progress,
            CheckpointProgress::AwaitingHeader | CheckpointProgress::AwaitingSegment
        );
        checkpoint.next_idle_step_at = now + self.step_interval;
        match progress {
            // A repair that only checks files holds the log, so it is not paced.
            CheckpointProgress::Advanced { written_bytes: 0 } => checkpoint.next_idle_step_at = now,
            CheckpointProgress::Advanced { written_bytes } => {
                checkpoint.written_bytes += written_bytes
            }
            CheckpointProgress::AwaitingHeader | CheckpointProgress::AwaitingSegment => {}
            CheckpointProgress::Completed => {
                tracing::info!(
                    version = %watermark,
                    byte_count = checkpoint.written_bytes,
                    "completed a checkpoint"
                );
                self.unfinished = None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_replica_steps_with_the_log_and_an_idle_one_with_time() {
        let interval = Duration::from_millis(100);
        let mut pacer = CheckpointPacer::new(interval, 2);
        // Each step writes 100 bytes and ends at time zero.
        let mut run_step = |now, log_bytes, is_idle| {
            let is_started = pacer.poll_step(&mut Deadlines::new(now), true, log_bytes, is_idle);
            if is_started {
                pacer.finish_step(
                    Timestamp::ZERO,
                    CheckpointProgress::Advanced { written_bytes: 100 },
                    StateVersion::default(),
                );
            }
            is_started
        };
        let steps =
            [1000, 1001, 1050, 1051].map(|log_bytes| run_step(Timestamp::ZERO, log_bytes, false));
        assert_eq!(steps, [false, true, false, true]);
        assert_eq!(
            [interval / 2, interval].map(|now| run_step(now, 1051, true)),
            [false, true]
        );
    }
}
