//! Decides when an attempt is overdue, and whether backups or a retry should follow.
//!
//! Elapsed time only starts a poll. An action needs evidence: a few slices lag behind their
//! siblings, or two polls show no progress at all.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{Backoff, LatencyEstimator, SERIAL_SLICE, Timestamp};

use super::stragglers::{HostEvidence, SliceEvidence};
use crate::timing::TIMING;

/// The fixed cost of a block, in bytes.
const BLOCK_OVERHEAD_BYTES: usize = 400 << 10;
/// Backups may repeat one byte in this many.
const BACKUP_RATIO: usize = 10;
/// A slice gets no further backup while its hosts are idle, since the cause lies elsewhere.
const MAX_IDLE_BACKUPS: usize = 2;
/// The retry timeout is this many times longer while a replica or a host may still be working.
const UNCERTAINTY_FACTOR: u32 = 8;

/// The evidence about each straggler.
pub(super) type Stragglers = BTreeMap<u16, SliceEvidence>;

/// What an action depends on besides the stragglers.
pub(super) struct Situation {
    pub(super) slice_count: usize,
    /// Whether some shard could host a backup.
    pub(super) has_spare_shard: bool,
    /// Whether a retry would repeat a backlog of blocks.
    pub(super) is_retry_costly: bool,
    /// Whether lagging behind siblings is expected, so that only a lack of progress counts.
    pub(super) is_overloaded: bool,
    /// The age of the oldest bulk message in transit to or from the attempt's shards.
    pub(super) transfer_age: Option<Duration>,
}

/// What to do about an overdue attempt.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Action {
    Wait,
    /// `is_blamed` is whether the hosts of `slices` are at fault and not just busy.
    BackUp {
        slices: Vec<u16>,
        is_blamed: bool,
    },
    /// `is_blamed` is whether the stragglers' hosts should be avoided.
    Retry {
        is_blamed: bool,
    },
}

/// The polls of one attempt that nothing but its own work delays.
pub(super) struct Watch {
    runnable_since: Timestamp,
    expected_duration: Duration,
    deadline: Timestamp,
    /// The revision of the live attempts in the poll that awaits its answers.
    poll_revision: Option<u64>,
    poll_backoff: Backoff,
    /// The stragglers at the last poll, and since when they are unchanged.
    stragglers: Option<(Stragglers, Timestamp)>,
    /// The start of the retry timeout: the last poll that found a change or an older transfer.
    progressed_at: Timestamp,
    /// The monitor's `serial_job_timeout` when the watch started.
    serial_job_timeout: Duration,
}

impl Watch {
    pub(super) fn deadline(&self) -> Timestamp {
        self.deadline
    }

    pub(super) fn get_stragglers(&self) -> Option<&Stragglers> {
        Some(&self.stragglers.as_ref()?.0)
    }

    /// Returns whether a transfer of `transfer_age` was queued before the stragglers last changed.
    pub(super) fn awaits_transfer(&self, now: Timestamp, transfer_age: Option<Duration>) -> bool {
        (self.stragglers.as_ref()).is_some_and(|(_, since)| transfer_age >= Some(now - *since))
    }

    /// Returns the revision of the poll that has just ended, or else starts one with `revision`.
    pub(super) fn advance_poll(
        &mut self,
        now: Timestamp,
        lag: Duration,
        revision: u64,
    ) -> Option<u64> {
        let ended_poll = self.poll_revision.take();
        let delay = if ended_poll.is_some() {
            let delay = (self.poll_backoff)
                .compute_delay(self.expected_duration, TIMING.response_timeout / 4);
            self.poll_backoff.advance();
            delay
        } else {
            self.poll_revision = Some(revision);
            TIMING.answer_timeout
        };
        self.deadline = now + delay + 2 * lag;
        ended_poll
    }
}

/// What all watches share.
pub(super) struct Monitor {
    min_timeout: Duration,
    /// The time from runnable to executed, for each MiB.
    execution_time: LatencyEstimator,
    backup_credit_bytes: isize,
    max_backup_credit_bytes: isize,
    /// Paces retries, and the backups that the token bucket does not cover, until a block executes.
    backoff: Backoff,
    last_resort_at: Timestamp,
    /// Whether the last poll found the serial executor late, and no block was on time since.
    was_executor_late: bool,
    /// The time for which the serial executor may compute without progress: twice what the last
    /// replaced one had, until a block executes. It has no bound, so a job of any length finishes.
    serial_job_timeout: Duration,
}

fn count_mebibytes(byte_count: usize) -> f64 {
    (byte_count + BLOCK_OVERHEAD_BYTES) as f64 / f64::from(1 << 20)
}

impl Monitor {
    pub(super) fn new(min_timeout: Duration, backup_burst_bytes: usize, seed: u64) -> Self {
        Self {
            min_timeout,
            execution_time: LatencyEstimator::new(min_timeout / 12),
            backup_credit_bytes: backup_burst_bytes as isize,
            max_backup_credit_bytes: backup_burst_bytes as isize,
            backoff: Backoff::new(seed),
            last_resort_at: Timestamp::ZERO,
            was_executor_late: false,
            serial_job_timeout: Duration::ZERO,
        }
    }

    /// Returns the time before which no attempt is overdue.
    pub(super) fn get_min_duration(&self) -> Duration {
        self.min_timeout / 2
    }

    pub(super) fn start_watch(&self, now: Timestamp, byte_count: usize) -> Watch {
        let expected_duration = (self.execution_time.mean() * 2)
            .mul_f64(count_mebibytes(byte_count))
            .clamp(
                self.get_min_duration(),
                self.min_timeout.max(TIMING.response_timeout),
            );
        Watch {
            runnable_since: now,
            expected_duration,
            deadline: now + expected_duration,
            poll_revision: None,
            poll_backoff: Backoff::default(),
            stragglers: None,
            progressed_at: now,
            serial_job_timeout: self.serial_job_timeout,
        }
    }

    /// Records that a block of `byte_count` executed, which ends its `watch`.
    pub(super) fn record_execution(
        &mut self,
        now: Timestamp,
        watch: Option<Watch>,
        byte_count: usize,
    ) {
        self.was_executor_late &= watch
            .as_ref()
            .is_some_and(|watch| watch.stragglers.is_some());
        let duration = watch.map_or(Duration::ZERO, |watch| now - watch.runnable_since);
        (self.execution_time).record_sample(duration.div_f64(count_mebibytes(byte_count)));
        let credit = self.backup_credit_bytes + (byte_count / BACKUP_RATIO) as isize;
        self.backup_credit_bytes = credit.min(self.max_backup_credit_bytes);
        self.backoff.reset();
        self.serial_job_timeout = Duration::ZERO;
    }

    pub(super) fn reset_backoff(&mut self) {
        self.backoff.reset();
    }

    /// Returns whether nothing was retried since a block last executed or the backoff was reset.
    pub(super) fn is_first_try(&self) -> bool {
        self.backoff.step() == 0
    }

    /// Returns whether the backoff permits a retry, or a backup without credit, and counts it.
    pub(super) fn admit_last_resort(&mut self, now: Timestamp) -> bool {
        let delay = (self.backoff).compute_delay(self.min_timeout / 4, TIMING.max_backoff);
        let is_admitted = self.is_first_try() || now >= self.last_resort_at + delay;
        if is_admitted {
            self.backoff.advance();
            self.last_resort_at = now;
        }
        is_admitted
    }

    /// Returns whether the token bucket covers a backup of `byte_count`, and charges it.
    pub(super) fn admit_backup(&mut self, byte_count: usize) -> bool {
        let is_admitted = self.backup_credit_bytes > 0;
        self.backup_credit_bytes -= byte_count as isize * isize::from(is_admitted);
        is_admitted
    }

    /// Compares the `stragglers` of a poll with those of the last. Returns the action, and whether
    /// hosts have computed since that poll.
    pub(super) fn choose_action(
        &mut self,
        now: Timestamp,
        watch: &mut Watch,
        stragglers: Stragglers,
        situation: Situation,
    ) -> (Action, bool) {
        // A retry would queue its messages behind those that have been moving since the last change.
        let is_transferring = watch.awaits_transfer(now, situation.transfer_age);
        let previous = watch.stragglers.take();
        let stuck_since = previous.filter(|(previous, _)| *previous == stragglers);
        let stuck_since = stuck_since.map(|(_, since)| since);
        let (stragglers, _) = (watch.stragglers).insert((stragglers, stuck_since.unwrap_or(now)));
        let is_stuck = stuck_since.is_some();
        if !is_stuck || is_transferring {
            watch.progressed_at = now;
        }
        let newest = || stragglers.values().map(|evidence| &evidence.newest);
        let hosts = || stragglers.values().flat_map(SliceEvidence::iter_hosts);
        let is_computing = newest().any(HostEvidence::is_computing);
        let is_silent = newest().any(HostEvidence::is_silent);
        // With few shards, one idle host can hold any share of the slices.
        let is_one_host_idle = !is_computing
            && stragglers.len() < situation.slice_count
            && (newest().zip(newest().skip(1))).all(|(first, second)| first.shard == second.shard);
        let is_minority = stragglers.len() * 4 <= situation.slice_count || is_one_host_idle;
        // Most runs are late because of their sender.
        let is_cause_common = stragglers.len() >= situation.slice_count
            || (!is_minority
                && stragglers.len() * 2 > situation.slice_count
                && newest().all(HostEvidence::awaits_run));
        // Many finished slices are undelivered because of their receiver.
        let is_backup_useful = situation.has_spare_shard
            && (is_minority || !newest().all(HostEvidence::is_finished))
            && (stragglers.values()).any(|evidence| {
                evidence.count_backups() < MAX_IDLE_BACKUPS || is_computing || is_silent
            });
        let factor = match is_computing || is_silent || stragglers.is_empty() {
            true => UNCERTAINTY_FACTOR,
            false => 1,
        };
        let timeout =
            (self.backoff).compute_delay(watch.expected_duration * factor, TIMING.max_backoff);
        // An executor is replaced only if another shard can take over, and a busy one gets a second poll.
        let is_executor_late = situation.has_spare_shard && stragglers.contains_key(&SERIAL_SLICE);
        let was_executor_late = std::mem::replace(&mut self.was_executor_late, is_executor_late);
        let stuck_duration = now - stuck_since.unwrap_or(now);
        let is_executor_lost = match is_computing {
            true => is_stuck && stuck_duration >= watch.serial_job_timeout,
            false if situation.transfer_age.is_some() && !self.is_first_try() => {
                is_stuck && !is_transferring
            }
            false => was_executor_late || !situation.is_retry_costly,
        };
        // A retry replaces what a host lacks. If every host computes, it would only repeat their jobs.
        let is_retry_useful = stragglers.is_empty() || !hosts().all(HostEvidence::is_computing);
        let action = if situation.is_overloaded && !is_stuck {
            Action::Wait
        } else if is_executor_late && is_executor_lost {
            // A retry that the backoff postpones is chosen again, and must count once.
            if is_computing && self.serial_job_timeout == watch.serial_job_timeout {
                self.serial_job_timeout = 2 * stuck_duration;
            }
            Action::Retry { is_blamed: true }
        } else if is_executor_late {
            Action::Wait
        } else if is_backup_useful && (is_minority || is_stuck) {
            // If no slice advances, one backup shows whether another shard does better.
            let count = if is_cause_common { 1 } else { stragglers.len() };
            Action::BackUp {
                slices: stragglers.keys().copied().take(count).collect(),
                is_blamed: !is_cause_common && (is_stuck || !is_computing),
            }
        } else if is_retry_useful && is_stuck && now >= watch.progressed_at + timeout {
            let is_blamed = !self.is_first_try();
            Action::Retry { is_blamed }
        } else {
            Action::Wait
        };
        (action, is_computing && !is_stuck)
    }
}

#[cfg(test)]
mod tests {
    use kiroa_protocol::SliceProgress::{self, AwaitingProgram, AwaitingRun, Computing, Finished};

    use super::*;

    const MIN_TIMEOUT: Duration = Duration::from_millis(120);

    fn describe_host(shard: u16, progress: SliceProgress, job_count: u64) -> HostEvidence {
        HostEvidence {
            shard,
            progress: Some(progress),
            job_count,
        }
    }

    /// Returns the actions of three polls, a second apart, that find `straggler_count` of 16 slices.
    fn list_actions(
        straggler_count: u16,
        progress: SliceProgress,
        jobs_per_poll: u64,
    ) -> [Action; 3] {
        let mut monitor = Monitor::new(MIN_TIMEOUT, 16 << 20, 0);
        let mut watch = monitor.start_watch(Timestamp::ZERO, 0);
        [0, 1, 2].map(|poll| {
            let describe = |shard| SliceEvidence {
                newest: describe_host(shard, progress.clone(), poll * jobs_per_poll),
                earlier: Vec::new(),
                is_undelivered: true,
            };
            let stragglers = (0..straggler_count).map(|slice| (slice, describe(slice)));
            let now = Duration::from_secs(poll);
            let situation = Situation {
                slice_count: 16,
                has_spare_shard: true,
                is_retry_costly: false,
                is_overloaded: false,
                transfer_age: None,
            };
            (monitor.choose_action(now, &mut watch, stragglers.collect(), situation)).0
        })
    }

    fn back_up_first(is_blamed: bool) -> Action {
        let slices = vec![0];
        Action::BackUp { slices, is_blamed }
    }

    #[test]
    fn lagging_slice_gets_a_backup_at_the_first_poll() {
        assert_eq!(list_actions(1, AwaitingRun, 0)[0], back_up_first(true));
        assert_eq!(list_actions(1, Computing, 1)[0], back_up_first(false));
    }

    #[test]
    fn overload_with_progress_causes_no_action() {
        let expected = [Action::Wait, Action::Wait, Action::Wait];
        assert_eq!(list_actions(16, Computing, 1), expected);
    }

    #[test]
    fn attempt_without_any_progress_gets_one_backup() {
        assert_eq!(
            list_actions(16, Computing, 0)[..2],
            [Action::Wait, back_up_first(false)]
        );
    }

    #[test]
    fn half_of_the_runs_that_stay_missing_get_backups_together() {
        let (slices, is_blamed) = (Vec::from_iter(0..8), true);
        assert_eq!(
            list_actions(8, AwaitingRun, 0)[..2],
            [Action::Wait, Action::BackUp { slices, is_blamed }]
        );
    }

    #[test]
    fn slices_of_one_idle_host_get_backups_at_the_first_poll() {
        let mut monitor = Monitor::new(MIN_TIMEOUT, 16 << 20, 0);
        let mut watch = monitor.start_watch(Timestamp::ZERO, 0);
        let evidence = SliceEvidence {
            newest: describe_host(0, AwaitingRun, 0),
            earlier: Vec::new(),
            is_undelivered: true,
        };
        let situation = Situation {
            slice_count: 4,
            has_spare_shard: true,
            is_retry_costly: false,
            is_overloaded: false,
            transfer_age: None,
        };
        let (slices, is_blamed) = (vec![0, 1, 3], true);
        let stragglers = slices
            .iter()
            .map(|&slice| (slice, evidence.clone()))
            .collect();
        let (action, _) = monitor.choose_action(Timestamp::ZERO, &mut watch, stragglers, situation);
        assert_eq!(action, Action::BackUp { slices, is_blamed });
    }

    #[test]
    fn shards_are_not_blamed_for_a_slow_sender() {
        assert_eq!(
            list_actions(12, AwaitingRun, 0)[..2],
            [Action::Wait, back_up_first(false)]
        );
    }

    #[test]
    fn lost_outputs_cause_a_retry() {
        let expected = [Action::Wait, Action::Retry { is_blamed: false }];
        assert_eq!(list_actions(16, Finished, 0)[..2], expected);
    }

    #[test]
    fn stalled_backup_without_a_spare_shard_causes_a_retry_unless_every_host_computes() {
        let retry = Action::Retry { is_blamed: false };
        for (earlier, expected) in [(AwaitingProgram, retry), (Computing, Action::Wait)] {
            let mut monitor = Monitor::new(MIN_TIMEOUT, 16 << 20, 0);
            let mut watch = monitor.start_watch(Timestamp::ZERO, 0);
            let actions = [0, 1, 5].map(|timeout_count| {
                let evidence = SliceEvidence {
                    newest: describe_host(1, Computing, 0),
                    earlier: vec![describe_host(0, earlier.clone(), 0)],
                    is_undelivered: true,
                };
                let situation = Situation {
                    slice_count: 2,
                    has_spare_shard: false,
                    is_retry_costly: false,
                    is_overloaded: false,
                    transfer_age: None,
                };
                let now = MIN_TIMEOUT * timeout_count;
                (monitor.choose_action(now, &mut watch, [(0, evidence)].into(), situation)).0
            });
            assert_eq!(actions, [Action::Wait, Action::Wait, expected]);
        }
    }

    #[test]
    fn retry_waits_for_a_transfer_that_began_before_the_last_change() {
        assert_eq!(find_retry_poll(|now| now + Duration::from_secs(2)), None);
        assert_eq!(find_retry_poll(|_| MIN_TIMEOUT), Some(1));
    }

    #[test]
    fn retry_does_not_wait_for_later_messages_on_a_link_that_stays_full() {
        assert_eq!(find_retry_poll(|_| Duration::from_secs(7)), Some(8));
    }

    /// Returns the first of 60 polls, a second apart and with equal stragglers, that causes an action.
    fn find_retry_poll(get_transfer_age: fn(Timestamp) -> Duration) -> Option<u64> {
        let mut monitor = Monitor::new(MIN_TIMEOUT, 16 << 20, 0);
        let mut watch = monitor.start_watch(Timestamp::ZERO, 0);
        (0..60).find(|&poll| {
            let now = Duration::from_secs(poll);
            let evidence = SliceEvidence {
                newest: describe_host(0, Finished, 0),
                earlier: Vec::new(),
                is_undelivered: true,
            };
            let situation = Situation {
                slice_count: 1,
                has_spare_shard: false,
                is_retry_costly: false,
                is_overloaded: false,
                transfer_age: Some(get_transfer_age(now)),
            };
            (monitor.choose_action(now, &mut watch, [(0, evidence)].into(), situation)).0
                != Action::Wait
        })
    }

    #[test]
    fn serial_job_of_any_length_finishes_after_retries_of_bounded_total_length() {
        for job_duration in [1, 10, 100].map(Duration::from_secs) {
            let (mut monitor, mut now) = (Monitor::new(MIN_TIMEOUT, 16 << 20, 0), Timestamp::ZERO);
            let mut watch = monitor.start_watch(now, 0);
            while now < watch.runnable_since + job_duration {
                assert!(
                    now < 4 * job_duration,
                    "no job of {job_duration:?} finishes"
                );
                now += MIN_TIMEOUT;
                let evidence = SliceEvidence {
                    newest: describe_host(0, Computing, 0),
                    earlier: Vec::new(),
                    is_undelivered: false,
                };
                let situation = Situation {
                    slice_count: 2,
                    has_spare_shard: true,
                    is_retry_costly: false,
                    is_overloaded: false,
                    transfer_age: None,
                };
                let stragglers = [(SERIAL_SLICE, evidence)].into();
                if (monitor.choose_action(now, &mut watch, stragglers, situation)).0 != Action::Wait
                {
                    watch = monitor.start_watch(now, 0);
                }
            }
            assert!(
                !watch.runnable_since.is_zero(),
                "the first executor was kept"
            );
        }
    }

    #[test]
    fn token_bucket_holds_backups_near_a_tenth_of_the_work() {
        let mut monitor = Monitor::new(MIN_TIMEOUT, 16 << 20, 0);
        let mut backup_count = 0;
        for _ in 0..1000 {
            monitor.record_execution(Timestamp::ZERO, None, 4 << 20);
            backup_count += (0..4).filter(|_| monitor.admit_backup(1 << 20)).count();
        }
        assert!((400..=420).contains(&backup_count), "{backup_count}");
    }
}
