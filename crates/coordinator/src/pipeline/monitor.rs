//! Decides when an attempt is overdue, and whether backups or a retry should follow.
//!
//! Elapsed time only starts a poll. An action needs evidence: a few slices trail their siblings, or
//! two polls show no progress at all.

use std::{collections::BTreeMap, time::Duration};

use kiroa_protocol::{Backoff, LEADER_LEASE, LatencyEstimator, Metrics, Timestamp};

use super::stragglers::{HostEvidence, SliceEvidence};
use crate::{detector::LoadLevel, timing::TIMING};

/// The fixed cost of a block, in bytes.
const BLOCK_OVERHEAD_BYTES: usize = 400 << 10;
/// Backups may repeat one byte in this many.
const BACKUP_RATIO: usize = 10;
/// The backup of a slice that advances is charged this many times its size.
const ADVANCING_BACKUP_COST: usize = 3;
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
    /// Whether the stragglers belong to a later block, whose summaries the watched one needs.
    pub(super) is_descendant: bool,
    /// Whether the stragglers' hosts have verified their slices, which is most of the work.
    pub(super) is_verified: bool,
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

/// Why a slice needs a backup, which decides what the token bucket charges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BackupCause {
    /// Its hosts are gone or have not started, so the backup repeats no work and is free.
    NoWorkingHost,
    /// Its hosts are slow in other blocks or in probes.
    SlowHost,
    /// It trails its siblings. Under load some slice always does, so this is the most expensive.
    AdvancingStraggler,
    /// It makes no progress. Without credit, the backoff of retries paces such backups.
    IdleStraggler,
    /// It has made no progress between two polls, so the alternative is a retry of the whole block.
    /// Without credit, all such backups of a poll share one step of the backoff, as that retry would.
    StalledStraggler,
}

pub(super) struct Decision {
    pub(super) action: Action,
    pub(super) cause: BackupCause,
    /// Whether stragglers that cannot have a backup need a retry instead.
    pub(super) is_stalled: bool,
    pub(super) blame: Blame,
    /// Whether a straggler's host has computed since the last poll.
    pub(super) is_advancing: bool,
}

/// Which repair fits the stragglers.
#[derive(Clone, Copy, Debug)]
enum Scope {
    /// At most a quarter of the slices, those of one idle host, or one whose host is the only cause.
    Few,
    /// More, so that only a lack of progress singles them out.
    Many,
    /// So many that the cause may be common to all. One backup tests that.
    All,
    /// No backup can help.
    Unhedgeable,
}

impl Scope {
    fn classify_stragglers(
        stragglers: &Stragglers,
        context: &AttemptContext,
        is_stalled: bool,
    ) -> Self {
        let (count, slice_count) = (stragglers.len(), context.slice_count);
        let hosts = || stragglers.values().map(|evidence| &evidence.newest);
        let is_active = |host: &HostEvidence| host.is_computing() || host.is_silent();
        let can_hedge =
            |it: &SliceEvidence| it.count_backups() < MAX_IDLE_BACKUPS || is_active(&it.newest);
        let is_one_idle_host = hosts()
            .all(|it| !it.is_computing() && Some(it.shard) == hosts().next().map(|it| it.shard));
        // In a small block no sibling shows a slice to be slow, but only its host can delay its job
        // or its answer.
        let is_host_late = |it: &HostEvidence| {
            it.is_silent() || (it.is_computing() && (is_stalled || context.is_verified))
        };
        let is_one_job = count == 1 && hosts().all(is_host_late);
        if !context.has_spare_shard || !stragglers.values().any(can_hedge) {
            Self::Unhedgeable
        } else if count * 4 <= slice_count
            || (is_one_idle_host && count < slice_count)
            || is_one_job
        {
            Self::Few
        } else if hosts().all(HostEvidence::is_finished) {
            // Their receiver is the cause.
            Self::Unhedgeable
        } else if count >= slice_count
            || context.load_level == LoadLevel::Overloaded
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
    /// The latest time of the first poll.
    overdue_at: Timestamp,
    /// The start of the attempt, while `deadline` is that of its verification.
    verifying_since: Option<Timestamp>,
    deadline: Timestamp,
    /// The revision of the live attempts in the poll that awaits its answers, and its latest end.
    poll: Option<(u64, Timestamp)>,
    /// The revision of the last poll that has ended.
    last_revision: Option<u64>,
    poll_backoff: Backoff,
    /// The stragglers at the last poll, and since when they are unchanged.
    stragglers: Option<(Stragglers, Timestamp)>,
    /// The start of the retry timeout: the last poll that found a change or an older transfer.
    progressed_at: Timestamp,
}

impl Watch {
    pub(super) fn deadline(&self) -> Timestamp {
        self.deadline
    }

    /// Returns whether an attempt that began at `started_at` first had to wait for earlier blocks.
    pub(super) fn was_queued(&self, started_at: Timestamp) -> bool {
        self.runnable_since > started_at + self.expected_duration
    }

    pub(super) fn get_stragglers(&self) -> Option<&Stragglers> {
        Some(&self.stragglers.as_ref()?.0)
    }

    /// Records that poll `revision` has ended, and returns the one before.
    pub(super) fn replace_last_revision(&mut self, revision: u64) -> Option<u64> {
        self.last_revision.replace(revision)
    }

    /// Records a poll that found only work in a queue that advances.
    pub(super) fn record_progress(&mut self, now: Timestamp) {
        (self.stragglers, self.progressed_at) = (None, now);
    }

    /// Returns the revision of the poll that awaits its answers.
    pub(super) fn get_poll_revision(&self) -> Option<u64> {
        Some(self.poll?.0)
    }

    pub(super) fn start_poll(&mut self, now: Timestamp, tolerance: Duration, revision: u64) {
        self.deadline = now + TIMING.answer_timeout;
        self.poll = Some((revision, self.deadline + tolerance));
    }

    /// Ends the poll and returns its revision, if it `is_answered` or its tolerance has passed.
    pub(super) fn end_poll(
        &mut self,
        now: Timestamp,
        tolerance: Duration,
        is_answered: bool,
    ) -> Option<u64> {
        let (revision, latest_end) = self.poll?;
        if !is_answered && now < latest_end {
            self.deadline = latest_end.min(now + TIMING.answer_timeout);
            return None;
        }
        let max_delay = TIMING.response_timeout / 4;
        let delay = self
            .poll_backoff
            .compute_delay(self.expected_duration, max_delay);
        self.poll_backoff.advance();
        (self.poll, self.deadline) = (None, now + delay + tolerance);
        Some(revision)
    }
}

/// The usual time of a step for each MiB. Its initial value fits a slow cluster and a whole block.
struct UsualTime {
    estimator: LatencyEstimator,
    is_measured: bool,
}

impl UsualTime {
    fn new(initial: Duration) -> Self {
        Self {
            estimator: LatencyEstimator::new(initial),
            is_measured: false,
        }
    }

    /// A lower first sample replaces the initial value, which would else outlast 20 blocks. The time
    /// of a small block is mostly fixed cost, and does not predict that of a large one.
    fn record_sample(&mut self, duration: Duration, byte_count: usize) {
        let sample = duration.div_f64(count_mebibytes(byte_count));
        if !self.is_measured && !sample.is_zero() && byte_count > BLOCK_OVERHEAD_BYTES {
            self.estimator = LatencyEstimator::new(sample.min(self.estimator.mean()));
        }
        self.is_measured |= !sample.is_zero();
        self.estimator.record_sample(sample);
    }
}

/// What all watches share.
pub(super) struct Monitor {
    min_timeout: Duration,
    /// The time from runnable to executed, for each MiB.
    execution_time: UsualTime,
    /// The time from an attempt's start until every slice is verified, for each MiB.
    verification_time: UsualTime,
    backup_credit_bytes: isize,
    max_backup_credit_bytes: isize,
    /// Paces retries, and the backups that the token bucket does not cover, until a block executes.
    backoff: Backoff,
    last_resort_at: Timestamp,
    backup_count: u64,
    backup_bytes: u64,
}

fn count_mebibytes(byte_count: usize) -> f64 {
    (byte_count + BLOCK_OVERHEAD_BYTES) as f64 / f64::from(1 << 20)
}

impl Monitor {
    pub(super) fn new(min_timeout: Duration, backup_burst_bytes: usize, seed: u64) -> Self {
        Self {
            min_timeout,
            execution_time: UsualTime::new(min_timeout / 12),
            verification_time: UsualTime::new(min_timeout / 12),
            backup_credit_bytes: backup_burst_bytes as isize,
            max_backup_credit_bytes: backup_burst_bytes as isize,
            backoff: Backoff::new(seed),
            last_resort_at: Timestamp::ZERO,
            backup_count: 0,
            backup_bytes: 0,
        }
    }

    /// Returns the time before which no attempt is overdue.
    pub(super) fn get_min_duration(&self) -> Duration {
        self.min_timeout / 2
    }

    fn compute_timeout(&self, usual_time: &UsualTime, byte_count: usize) -> Duration {
        let timeout = (usual_time.estimator.mean() * 2).mul_f64(count_mebibytes(byte_count));
        let max_timeout = self.min_timeout.max(TIMING.response_timeout);
        timeout.clamp(self.get_min_duration(), max_timeout)
    }

    /// Watches a block of `byte_count`. A verification that has run since `verifying_since` has its
    /// own deadline, which with preloaded batches is long before that of the block.
    pub(super) fn start_watch(
        &self,
        now: Timestamp,
        byte_count: usize,
        verifying_since: Option<Timestamp>,
    ) -> Watch {
        let expected_duration = self.compute_timeout(&self.execution_time, byte_count);
        // Under a backlog, it has waited behind those of earlier blocks.
        let verifying_since = verifying_since.filter(|&it| now <= it + expected_duration);
        let timeout = self.compute_timeout(&self.verification_time, byte_count);
        let verified_by = verifying_since.iter().map(|&it| now.max(it + timeout));
        // The first block of a new leader follows a fault, and is the most likely to need a backup.
        let overdue_at = match self.execution_time.is_measured {
            true => now + expected_duration,
            false => now + expected_duration.min(LEADER_LEASE.max(self.get_min_duration())),
        };
        Watch {
            runnable_since: now,
            expected_duration,
            overdue_at,
            verifying_since,
            deadline: verified_by.fold(overdue_at, Ord::min),
            poll: None,
            last_revision: None,
            poll_backoff: Backoff::default(),
            stragglers: None,
            progressed_at: now,
        }
    }

    /// Records that every slice of `watch`, a block of `byte_count`, is verified.
    pub(super) fn record_verification(
        &mut self,
        now: Timestamp,
        watch: &mut Watch,
        byte_count: usize,
    ) {
        let Some(started_at) = watch.verifying_since.take() else {
            return;
        };
        self.verification_time
            .record_sample(now - started_at, byte_count);
        if watch.deadline < watch.overdue_at {
            (watch.deadline, watch.poll) = (watch.overdue_at, None);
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
        self.execution_time.record_sample(duration, byte_count);
        let credit = self.backup_credit_bytes + (byte_count / BACKUP_RATIO) as isize;
        self.backup_credit_bytes = credit.min(self.max_backup_credit_bytes);
        self.backoff.reset();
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

    /// Returns whether the backoff permits a backup for `cause` that the token bucket does not cover.
    fn admit_without_credit(&mut self, now: Timestamp, cause: BackupCause) -> bool {
        match cause {
            BackupCause::StalledStraggler if self.last_resort_at == now => true,
            BackupCause::StalledStraggler | BackupCause::IdleStraggler => {
                self.admit_last_resort(now)
            }
            _ => false,
        }
    }

    /// Returns whether a backup of `byte_count` may start for `cause`, and charges it.
    pub(super) fn admit_backup(
        &mut self,
        now: Timestamp,
        cause: BackupCause,
        byte_count: usize,
    ) -> bool {
        let cost = match cause {
            BackupCause::NoWorkingHost => 0,
            BackupCause::SlowHost | BackupCause::IdleStraggler | BackupCause::StalledStraggler => {
                byte_count
            }
            BackupCause::AdvancingStraggler => byte_count * ADVANCING_BACKUP_COST,
        };
        // A debt for a slice that finishes anyway would leave nothing for a failure.
        let min_credit = if cause == BackupCause::AdvancingStraggler {
            cost
        } else {
            1
        };
        if self.backup_credit_bytes >= min_credit as isize {
            self.backup_credit_bytes -= cost as isize;
        } else if cost > 0 && !self.admit_without_credit(now, cause) {
            return false;
        }
        self.backup_count += 1;
        self.backup_bytes += byte_count as u64;
        true
    }

    pub(super) fn backup_count(&self) -> u64 {
        self.backup_count
    }

    /// Compares the `stragglers` of a poll with those of the last.
    pub(super) fn choose_action(
        &self,
        now: Timestamp,
        watch: &mut Watch,
        stragglers: Stragglers,
        context: &AttemptContext,
    ) -> Decision {
        let (previous, changed_at) = watch.stragglers.take().unzip();
        // A retry would queue its messages behind those that have been moving since the last change.
        let is_transferring = changed_at.is_some_and(|it| context.transfer_age >= Some(now - it));
        let stalled_since = changed_at.filter(|_| previous.as_ref() == Some(&stragglers));
        let is_stalled = stalled_since.is_some();
        let (stragglers, _) = watch
            .stragglers
            .insert((stragglers, stalled_since.unwrap_or(now)));
        let list_hosts = |it: &Stragglers| {
            Vec::from_iter(it.iter().map(|(&slice, it)| (slice, it.newest.shard)))
        };
        let are_hosts_new = previous.is_some_and(|it| list_hosts(&it) != list_hosts(stragglers));
        if are_hosts_new && context.load_level == LoadLevel::Normal {
            // Other hosts are late now. Only queues would justify the backoff of the earlier ones.
            watch.poll_backoff.reset();
            watch.deadline = watch.deadline.min(now + watch.expected_duration);
        }
        if !is_stalled || is_transferring {
            watch.progressed_at = now;
        }
        let hosts = || stragglers.values().map(|it| &it.newest);
        let slices = Vec::from_iter(stragglers.keys().copied());
        let scope = Scope::classify_stragglers(stragglers, context, is_stalled);
        // A further backup would start behind one that already computes.
        let has_working_backup =
            |it: &SliceEvidence| it.count_backups() > 0 && it.newest.is_computing();
        let (mut action, blame) = match (scope, is_stalled) {
            (_, false) if stragglers.values().all(has_working_backup) => {
                (Action::Wait, Blame::None)
            }
            (Scope::Few, false) if context.load_level < LoadLevel::Overloaded => {
                (Action::Hedge(slices), Blame::Delay)
            }
            (_, false) => (Action::Wait, Blame::None),
            (Scope::Few | Scope::Many, true) => (Action::Hedge(slices), Blame::Failure),
            (Scope::All, true) => (Action::Hedge(slices[..1].into()), Blame::None),
            (Scope::Unhedgeable, true) => self.choose_last_resort(
                stragglers,
                watch.expected_duration,
                now - watch.progressed_at,
            ),
        };
        // A shard that restarted has lost its slices of the whole chain, and each poll would repair
        // only one of the blocks that the plan waits for.
        if action != Action::Wait
            && context.is_descendant
            && !is_transferring
            && hosts().any(HostEvidence::lacks_assignment)
        {
            action = Action::Retry;
        }
        tracing::debug!(
            ?scope,
            ?action,
            ?blame,
            elapsed = ?now - watch.runnable_since,
            expected = ?watch.expected_duration,
            ?stragglers,
            "an attempt is overdue"
        );
        let is_advancing = !is_stalled && hosts().any(HostEvidence::is_computing);
        let is_stalled = is_stalled && !is_transferring;
        Decision {
            action,
            cause: match is_advancing {
                true => BackupCause::AdvancingStraggler,
                false if hosts().all(HostEvidence::is_unstarted) => BackupCause::NoWorkingHost,
                false if is_stalled => BackupCause::StalledStraggler,
                false => BackupCause::IdleStraggler,
            },
            is_stalled,
            blame,
            is_advancing,
        }
    }

    /// Decides about `stragglers` that no backup can help, after `idle_time` without progress.
    fn choose_last_resort(
        &self,
        stragglers: &Stragglers,
        expected_duration: Duration,
        idle_time: Duration,
    ) -> (Action, Blame) {
        let newest = || stragglers.values().map(|it| &it.newest);
        let may_be_working =
            stragglers.is_empty() || newest().any(|it| it.is_computing() || it.is_silent());
        let timeout = expected_duration
            * if may_be_working {
                UNCERTAINTY_FACTOR
            } else {
                1
            };
        let mut hosts = stragglers.values().flat_map(SliceEvidence::iter_hosts);
        if idle_time < self.backoff.compute_delay(timeout, TIMING.max_backoff) {
            (Action::Wait, Blame::None)
        } else if !stragglers.is_empty() && hosts.all(HostEvidence::is_computing) {
            // A retry would only repeat their jobs, unless the suspicion selects another build.
            (Action::Wait, Blame::Failure)
        } else if self.is_first_try() || newest().all(HostEvidence::awaits_run) {
            // The cause may be one lost message, or the sender.
            (Action::Retry, Blame::None)
        } else {
            (Action::Retry, Blame::Failure)
        }
    }

    pub(super) fn collect_metrics(&self, metrics: &mut Metrics) {
        metrics.add_counter(
            "backup_slices",
            "Slices started on a further shard.",
            self.backup_count,
        );
        metrics.add_counter(
            "backup_bytes",
            "Transaction bytes of the slices started on a further shard.",
            self.backup_bytes,
        );
    }
}

#[cfg(test)]
mod tests;
