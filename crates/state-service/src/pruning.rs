//! Which committed versions stay in memory.

use std::collections::VecDeque;

use kiroa_trie::RestoreLimits;
use kiroa_types::StateVersion;

pub(crate) struct Pruning {
    /// The committed versions in memory, each with the total size of all versions up to it.
    /// It ends at the watermark and is never empty.
    retained: VecDeque<(StateVersion, u64)>,
    max_count: usize,
    max_bytes: u64,
    /// Whether the version that the last load or replay has left is still retained.
    is_first_retained: bool,
    /// The part of `max_bytes` that is left for the versions below that one.
    restorable_bytes: u64,
    /// Whether the watermark has moved since the last job began.
    has_new_version: bool,
    is_running: bool,
}

impl Pruning {
    /// Begins with only `watermark`. Up to `max_count` versions and `max_bytes` stay below it.
    pub(crate) fn new(
        watermark: StateVersion,
        total_bytes: u64,
        max_count: usize,
        max_bytes: u64,
    ) -> Self {
        Self {
            retained: [(watermark, total_bytes)].into(),
            max_count,
            max_bytes,
            is_first_retained: true,
            restorable_bytes: max_bytes,
            has_new_version: false,
            is_running: false,
        }
    }

    pub(crate) fn is_running(&self) -> bool {
        self.is_running
    }

    /// Returns which versions below the oldest one the limits cover.
    pub(crate) fn get_restore_limits(&self) -> RestoreLimits {
        let (watermark, _) = self.retained[self.retained.len() - 1];
        RestoreLimits {
            min_height: watermark.height.saturating_sub(self.max_count as u64),
            max_bytes: self.restorable_bytes,
        }
    }

    pub(crate) fn push_committed(&mut self, watermark: StateVersion, total_bytes: u64) {
        self.retained.push_back((watermark, total_bytes));
        self.has_new_version = true;
    }

    /// Returns the oldest version to keep, if a job is due. Live attempts read at `read_height` or
    /// above, so those versions stay whatever the limits. The `pending_bytes` of the uncommitted
    /// blocks take up to half of the limit in bytes, so a backlog of large blocks adds little memory.
    pub(crate) fn poll_job(
        &mut self,
        read_height: u64,
        pending_bytes: u64,
    ) -> Option<StateVersion> {
        if self.is_running {
            return None;
        }
        let (_, total_bytes) = *self.retained.back()?;
        let max_bytes = self.max_bytes - pending_bytes.min(self.max_bytes / 2);
        let initial_count = self.retained.len();
        while let Some(&(oldest, bytes)) = self.retained.front()
            && oldest.height < read_height
            && (self.retained.len() - 1 > self.max_count || total_bytes - bytes > max_bytes)
        {
            self.retained.pop_front();
            self.is_first_retained = false;
        }
        self.restorable_bytes = match self.is_first_retained {
            true => max_bytes.saturating_sub(total_bytes - self.retained[0].1),
            false => 0,
        };
        self.is_running =
            std::mem::take(&mut self.has_new_version) || self.retained.len() < initial_count;
        self.is_running.then(|| self.retained[0].0)
    }

    /// Makes another job due, because the running one has failed.
    pub(crate) fn request_job(&mut self) {
        self.has_new_version = true;
    }

    pub(crate) fn finish_job(&mut self) {
        assert!(
            std::mem::take(&mut self.is_running),
            "no pruning job is running"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::create_version;

    /// Returns the state after ten commits of 100 bytes each.
    fn create_pruning(max_count: usize, max_bytes: u64) -> Pruning {
        let mut pruning = Pruning::new(create_version(0), 0, max_count, max_bytes);
        (1..=10).for_each(|height| pruning.push_committed(create_version(height), height * 100));
        pruning
    }

    #[test]
    fn the_tighter_of_the_limits_applies() {
        for (max_count, max_bytes, expected_height) in
            [(4, 9999, 6), (4, 250, 8), (4, 0, 10), (64, 9999, 0)]
        {
            let oldest = create_pruning(max_count, max_bytes).poll_job(u64::MAX, 0);
            assert_eq!(oldest, Some(create_version(expected_height)));
        }
    }

    #[test]
    fn uncommitted_blocks_take_up_to_half_of_the_limit_in_bytes() {
        for (pending_bytes, expected_height) in [(0, 2), (200, 4), (9999, 6)] {
            let oldest = create_pruning(64, 800).poll_job(u64::MAX, pending_bytes);
            assert_eq!(oldest, Some(create_version(expected_height)));
        }
    }

    #[test]
    fn version_that_an_attempt_reads_stays_until_the_attempt_ends() {
        let mut pruning = create_pruning(0, 0);
        assert_eq!(pruning.poll_job(3, 0), Some(create_version(3)));
        assert_eq!(pruning.poll_job(u64::MAX, 0), None);
        pruning.finish_job();
        assert_eq!(pruning.poll_job(3, 0), None);
        assert_eq!(pruning.poll_job(u64::MAX, 0), Some(create_version(10)));
    }
}
