//! The adaptive timeout of attempts.

use std::{collections::BTreeSet, time::Duration};

use kiroa_protocol::Timestamp;
use kiroa_types::limits::MAX_LIVE_SESSIONS;

use crate::{
    Coordinator,
    sessions::{Attempt, Session},
};

/// Interval at which nodes are asked for their status while an attempt is overdue. The requests
/// also give the links something to time out on.
const POLL_INTERVAL: Duration = Duration::from_millis(30);
/// The fixed cost of a block, in transactions.
const BLOCK_OVERHEAD: u32 = 2_000;
/// The timeout doubles with each consecutive stall, at most this many times.
const MAX_BACKOFF_EXPONENT: u32 = 6;
/// The timeout is this many times longer if a retry is unlikely to help: most shards are still
/// computing, or only the log append is missing.
const OVERLOAD_FACTOR: u32 = 8;

pub(crate) struct StallTimer {
    /// Moving average of the time from runnable to executed, per transaction.
    transaction_time: Duration,
    pub(crate) stall_count: u32,
    /// The shards that were still computing at a timeout since the last completed attempt.
    suspects: BTreeSet<u16>,
    /// An attempt starts only if fewer than this many of its ancestors await execution. A timeout
    /// sets it to 1 and each executed block adds 1: retrying a whole backlog at once delays its
    /// first block past the next timeout (journal/scale.md).
    start_window: usize,
    last_poll: Timestamp,
    pub(crate) is_overdue: bool,
    pub(crate) next_check: Option<Timestamp>,
}

impl Default for StallTimer {
    fn default() -> Self {
        Self {
            transaction_time: Duration::from_micros(2),
            stall_count: 0,
            suspects: BTreeSet::new(),
            start_window: MAX_LIVE_SESSIONS,
            last_poll: Timestamp::ZERO,
            is_overdue: false,
            next_check: None,
        }
    }
}

impl StallTimer {
    fn estimate_duration(&self, attempt: &Attempt) -> Duration {
        self.transaction_time * (attempt.live.transaction_count + BLOCK_OVERHEAD)
    }

    /// Samples the duration of the session's attempt, unless that was done when it executed.
    pub(crate) fn record_completion(&mut self, now: Timestamp, session: &Session) {
        let Some(attempt) = session
            .attempt
            .as_ref()
            .filter(|attempt| !attempt.is_executed)
        else {
            return;
        };
        if let Some(since) = attempt.runnable_since {
            // The cap keeps one pause from delaying the detection of later failures.
            let sample = ((now - since) / (attempt.live.transaction_count + BLOCK_OVERHEAD))
                .min(self.transaction_time * 8);
            self.transaction_time =
                ((self.transaction_time * 7 + sample) / 8).max(Duration::from_nanos(100));
        }
        self.stall_count = 0;
        self.start_window = MAX_LIVE_SESSIONS.min(self.start_window + 1);
        self.suspects.clear();
    }
}

impl Coordinator {
    /// Returns whether few enough ancestors of `session` await execution for an attempt to start.
    pub(crate) fn is_in_start_window(&self, session: &Session) -> bool {
        let find_parent = |child: &&Session| self.sessions.find_session(child.id.base_version);
        (std::iter::successors(Some(session), find_parent).nth(self.stall_timer.start_window))
            .is_none_or(|ancestor| self.is_executed(&ancestor.id))
    }

    /// Updates the progress of every attempt, and fails those that have made none in time.
    pub(crate) fn detect_stalls(&mut self) {
        (self.stall_timer.next_check, self.stall_timer.is_overdue) = (None, false);
        if self.sessions.all.is_empty() {
            return;
        }
        let is_available = self.find_problem().is_none();
        for index in 0..self.sessions.all.len() {
            self.update_progress(index);
            let session = &self.sessions.all[index];
            let Some(attempt) = session
                .attempt
                .as_ref()
                .filter(|attempt| !attempt.is_failed)
            else {
                continue;
            };
            let Some(since) = attempt.runnable_since else {
                continue;
            };
            let expected = self.stall_timer.estimate_duration(attempt);
            let poll_at = (since + expected.min(self.options.min_attempt_timeout))
                .max(self.stall_timer.last_poll)
                .max(since + POLL_INTERVAL / 2)
                + POLL_INTERVAL;
            self.stall_timer.is_overdue |= self.now >= poll_at;
            let next_check = if self.now >= poll_at {
                self.now + POLL_INTERVAL
            } else {
                poll_at
            };
            self.stall_timer.next_check = Some(
                self.stall_timer
                    .next_check
                    .map_or(next_check, |other| other.min(next_check)),
            );
            if self.now >= poll_at && is_available {
                self.enforce_timeout(index, self.now - since);
            }
        }
        if self.stall_timer.is_overdue {
            self.stall_timer.last_poll = self.now;
            (self.next_heartbeat, self.next_shard_heartbeat) = (self.now, self.now);
        }
    }

    fn update_progress(&mut self, index: usize) {
        let session = &self.sessions.all[index];
        let is_executed = self.is_executed(&session.id);
        if is_executed {
            self.stall_timer.record_completion(self.now, session);
        }
        let is_runnable = match self.sessions.find_session(session.id.base_version) {
            None => !is_executed || session.is_final,
            Some(parent) => {
                !is_executed
                    && parent
                        .attempt
                        .as_ref()
                        .is_some_and(|attempt| attempt.is_executed)
            }
        };
        if let Some(attempt) = &mut self.sessions.all[index].attempt {
            attempt.is_executed = is_executed;
            attempt.runnable_since =
                is_runnable.then(|| attempt.runnable_since.unwrap_or(self.now));
        }
    }

    /// Retries session `index` if `elapsed` exceeds its timeout. A minority of shards that are still
    /// computing is quarantined, because a heartbeat does not prove that jobs finish.
    fn enforce_timeout(&mut self, index: usize, elapsed: Duration) {
        let Some(attempt) = &self.sessions.all[index].attempt else {
            return;
        };
        let shards: BTreeSet<_> = attempt
            .placements
            .iter()
            .map(|placement| placement.shard)
            .collect();
        let is_busy = |shard: &u16| {
            !attempt.is_executed
                && self
                    .shards
                    .is_busy(*shard, attempt.live.attempt.sequence, attempt.revision)
        };
        let busy_shards: Vec<_> = shards.iter().copied().filter(is_busy).collect();
        let is_overloaded = attempt.is_executed || busy_shards.len() * 2 > shards.len();
        let timeout = (self.stall_timer.estimate_duration(attempt) * 4)
            .max(self.options.min_attempt_timeout)
            * (1 << self
                .stall_timer
                .stall_count
                .min(attempt.stall_count)
                .min(MAX_BACKOFF_EXPONENT))
            * if is_overloaded { OVERLOAD_FACTOR } else { 1 };
        if elapsed < timeout {
            return;
        }
        tracing::warn!(height = attempt.live.session.height, block_hash = %attempt.live.session.block_hash, ?elapsed, ?busy_shards, "an attempt timed out");
        self.quarantine_busy_shards(&busy_shards, &shards, is_overloaded);
        self.stall_timer.start_window = 1;
        // Whatever lost this attempt's messages has probably lost those of the later ones too.
        for (offset, session) in self.sessions.all[index..].iter_mut().enumerate() {
            if let Some(attempt) = &mut session.attempt {
                attempt.is_failed |= offset == 0 || !attempt.is_executed;
            }
        }
    }

    /// Moves a stalled attempt's work away from `busy_shards`, a subset of its `assigned_shards`.
    fn quarantine_busy_shards(
        &mut self,
        busy_shards: &[u16],
        assigned_shards: &BTreeSet<u16>,
        is_overloaded: bool,
    ) {
        let timer = &mut self.stall_timer;
        let is_untried =
            |shard| !assigned_shards.contains(shard) && !timer.suspects.contains(shard);
        let has_untried_shard =
            !busy_shards.is_empty() && self.shards.usable.iter().any(is_untried);
        // Overload ends within the longer timeout. A second stall shows that most shards hang.
        let has_idle_shard = timer.stall_count > 0 && busy_shards.len() < assigned_shards.len();
        // Trying another shard adds no load to a busy one, so it needs no backoff.
        timer.stall_count += u32::from(!has_untried_shard);
        if !is_overloaded || has_untried_shard || has_idle_shard {
            timer.suspects.extend(busy_shards);
        } else if timer.stall_count > 1 {
            timer.suspects.clear();
        }
        // A quarantine can be shorter than a timeout. Without its renewal, the work would
        // alternate between two shards that both hang.
        for &shard in &timer.suspects {
            self.shards.quarantine_shard(self.now, shard);
        }
    }
}
