//! Decides when an attempt is overdue, and whether backups or a retry should follow.
//!
//! Elapsed time only starts a poll. An action needs evidence: a few slices trail their siblings, or
//! two polls show no progress at all.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{Backoff, LatencyEstimator, SERIAL_SLICE, Timestamp};

use super::stragglers::{HostEvidence, SliceEvidence};
use crate::{detector::LoadLevel, timing::TIMING};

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
pub(super) struct AttemptContext {
    pub(super) slice_count: usize,
    /// Whether some shard could host a backup.
    pub(super) has_spare_shard: bool,
    pub(super) load_level: LoadLevel,
    /// The age of the oldest bulk message in transit to or from the attempt's shards.
    pub(super) transfer_age: Option<Duration>,
}

/// What to do about an overdue attempt.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Action {
    Wait,
    /// Start a backup of each of these slices.
    Hedge(Vec<u16>),
    Retry,
}

/// What a poll tells the failure detector about the stragglers' hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Blame {
    None,
    Delay,
    Failure,
}

pub(super) struct Decision {
    pub(super) action: Action,
    pub(super) blame: Blame,
    /// Whether a straggler's host has computed since the last poll.
    pub(super) is_advancing: bool,
}

/// Which repair fits the stragglers.
#[derive(Clone, Copy, Debug)]
enum Scope {
    /// The serial executor, which has no backup and is replaced by a retry.
    Executor,
    /// At most a quarter of the slices, or those of one idle host.
    Few,
    /// More, so that only a lack of progress singles them out.
    Many,
    /// So many that the cause may be common to all. One backup tests that.
    All,
    /// No backup can help.
    Unhedgeable,
}

impl Scope {
    fn classify_stragglers(stragglers: &Stragglers, context: &AttemptContext) -> Self {
        let (count, slice_count) = (stragglers.len(), context.slice_count);
        let hosts = || stragglers.values().map(|evidence| &evidence.newest);
        let is_active = |host: &HostEvidence| host.is_computing() || host.is_silent();
        let can_hedge =
            |it: &SliceEvidence| it.count_backups() < MAX_IDLE_BACKUPS || is_active(&it.newest);
        let is_one_idle_host = hosts()
            .all(|it| !it.is_computing() && Some(it.shard) == hosts().next().map(|it| it.shard));
        if context.has_spare_shard && stragglers.contains_key(&SERIAL_SLICE) {
            Self::Executor
        } else if !context.has_spare_shard || !stragglers.values().any(can_hedge) {
            Self::Unhedgeable
        } else if count * 4 <= slice_count || (is_one_idle_host && count < slice_count) {
            Self::Few
        } else if hosts().all(HostEvidence::is_finished) {
            // Their receiver is the cause.
            Self::Unhedgeable
        } else if count >= slice_count
            || (count * 2 > slice_count && hosts().all(HostEvidence::awaits_run))
        {
            Self::All
        } else {
            Self::Many
        }
    }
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
        tolerance: Duration,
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
        self.deadline = now + delay + tolerance;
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
        has_backup: bool,
    ) {
        // The wait for a backup is no execution time, and would postpone the next backup.
        let measure_watch = |watch: Watch| match has_backup {
            true => watch.expected_duration.min(now - watch.runnable_since),
            false => now - watch.runnable_since,
        };
        let duration = watch.map_or(Duration::ZERO, measure_watch);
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

    /// Compares the `stragglers` of a poll with those of the last.
    pub(super) fn choose_action(
        &mut self,
        now: Timestamp,
        watch: &mut Watch,
        stragglers: Stragglers,
        context: &AttemptContext,
    ) -> Decision {
        // A retry would queue its messages behind those that have been moving since the last change.
        let is_transferring = watch.awaits_transfer(now, context.transfer_age);
        let (previous, changed_at) = watch.stragglers.take().unzip();
        let stalled_since = changed_at.filter(|_| previous.as_ref() == Some(&stragglers));
        let (stragglers, _) = watch
            .stragglers
            .insert((stragglers, stalled_since.unwrap_or(now)));
        let list_hosts = |stragglers: &Stragglers| {
            Vec::from_iter(
                stragglers
                    .iter()
                    .map(|(&slice, it)| (slice, it.newest.shard)),
            )
        };
        let are_hosts_new = previous
            .as_ref()
            .is_some_and(|it| list_hosts(it) != list_hosts(stragglers));
        if are_hosts_new && context.load_level == LoadLevel::Normal {
            // Other hosts are late now. Only queues would justify the backoff of the earlier ones.
            watch.poll_backoff.reset();
            watch.deadline = watch.deadline.min(now + watch.expected_duration);
        }
        if stalled_since.is_none() || is_transferring {
            watch.progressed_at = now;
        }
        let is_computing = stragglers.values().any(|it| it.newest.is_computing());
        let slices = || Vec::from_iter(stragglers.keys().copied());
        let scope = Scope::classify_stragglers(stragglers, context);
        let (action, blame) = match (scope, stalled_since.map(|it| now - it)) {
            (_, None) if context.load_level == LoadLevel::Overloaded => (Action::Wait, Blame::None),
            (Scope::Few, None) => (Action::Hedge(slices()), Blame::Delay),
            (Scope::Few | Scope::Many, Some(_)) => (Action::Hedge(slices()), Blame::Failure),
            (Scope::All, Some(_)) => (Action::Hedge(slices()[..1].into()), Blame::None),
            (Scope::Executor, Some(stall)) if is_computing && stall >= watch.serial_job_timeout => {
                // A retry that the backoff postpones is chosen again, and must count once.
                if self.serial_job_timeout == watch.serial_job_timeout {
                    self.serial_job_timeout = 2 * stall;
                }
                (Action::Retry, Blame::Failure)
            }
            (Scope::Executor, _) if is_computing => (Action::Wait, Blame::None),
            // If a transfer delays its successor too, all links may be slow.
            (Scope::Executor, _)
                if !self.is_first_try()
                    && context.transfer_age.is_some()
                    && watch.progressed_at == now =>
            {
                (Action::Wait, Blame::None)
            }
            (Scope::Executor, _) if previous.is_some_and(|it| it.contains_key(&SERIAL_SLICE)) => {
                (Action::Retry, Blame::Failure)
            }
            (Scope::Executor, _) => (Action::Wait, Blame::Delay),
            (Scope::Unhedgeable, Some(_))
                if self.is_retry_due(
                    stragglers,
                    watch.expected_duration,
                    now - watch.progressed_at,
                ) =>
            {
                // The first retry may only replace a lost message.
                (
                    Action::Retry,
                    if self.is_first_try() {
                        Blame::None
                    } else {
                        Blame::Failure
                    },
                )
            }
            _ => (Action::Wait, Blame::None),
        };
        tracing::debug!(
            ?scope,
            ?action,
            ?blame,
            ?stragglers,
            "an attempt is overdue"
        );
        Decision {
            action,
            blame,
            is_advancing: is_computing && stalled_since.is_none(),
        }
    }

    /// Returns whether `stragglers` that were without progress for `idle_time` need a retry.
    fn is_retry_due(
        &self,
        stragglers: &Stragglers,
        expected_duration: Duration,
        idle_time: Duration,
    ) -> bool {
        let may_be_working = stragglers.is_empty()
            || stragglers
                .values()
                .any(|it| it.newest.is_computing() || it.newest.is_silent());
        let timeout = expected_duration
            * if may_be_working {
                UNCERTAINTY_FACTOR
            } else {
                1
            };
        // A retry replaces what a host lacks. If every host computes, it would only repeat their jobs.
        let mut hosts = stragglers.values().flat_map(SliceEvidence::iter_hosts);
        (stragglers.is_empty() || !hosts.all(HostEvidence::is_computing))
            && idle_time >= self.backoff.compute_delay(timeout, TIMING.max_backoff)
    }
}

#[cfg(test)]
mod tests;
