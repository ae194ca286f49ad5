use kiroa_protocol::SliceProgress::{self, AwaitingProgram, AwaitingRun, Computing, Finished};

use super::*;

const MIN_TIMEOUT: Duration = Duration::from_millis(120);
const WAIT: (Action, Blame) = (Action::Wait, Blame::None);

fn describe_slice(shard: u16, progress: SliceProgress, job_count: u64) -> SliceEvidence {
    SliceEvidence {
        newest: HostEvidence {
            shard,
            progress: Some(progress),
            job_count,
        },
        earlier: Vec::new(),
        is_undelivered: true,
    }
}

/// A monitor with the watch of one attempt.
struct Fixture {
    monitor: Monitor,
    watch: Watch,
    context: AttemptContext,
}

impl Fixture {
    fn new(slice_count: usize, has_spare_shard: bool) -> Self {
        let monitor = Monitor::new(MIN_TIMEOUT, 16 << 20, 0);
        Self {
            watch: monitor.start_watch(Timestamp::ZERO, 0, None),
            monitor,
            context: AttemptContext {
                slice_count,
                has_spare_shard,
                is_descendant: false,
                is_verified: false,
                load_level: LoadLevel::Normal,
                transfer_age: None,
            },
        }
    }

    fn handle_poll(
        &mut self,
        now: Timestamp,
        stragglers: impl IntoIterator<Item = (u16, SliceEvidence)>,
    ) -> (Action, Blame) {
        let stragglers = stragglers.into_iter().collect();
        let decision = self
            .monitor
            .choose_action(now, &mut self.watch, stragglers, &self.context);
        (decision.action, decision.blame)
    }
}

/// Returns the actions of three polls, a second apart, that find `straggler_count` of 16 slices.
fn list_actions(
    straggler_count: u16,
    progress: SliceProgress,
    jobs_per_poll: u64,
) -> [(Action, Blame); 3] {
    let mut fixture = Fixture::new(16, true);
    [0, 1, 2].map(|poll| {
        let describe = |slice| {
            (
                slice,
                describe_slice(slice, progress.clone(), poll * jobs_per_poll),
            )
        };
        fixture.handle_poll(
            Duration::from_secs(poll),
            (0..straggler_count).map(describe),
        )
    })
}

fn hedge_first(blame: Blame) -> (Action, Blame) {
    (Action::Hedge(vec![0]), blame)
}

#[test]
fn lagging_slice_gets_a_backup_at_the_first_poll() {
    assert_eq!(
        list_actions(1, AwaitingRun, 0)[..2],
        [Blame::Delay, Blame::Failure].map(hedge_first)
    );
    assert_eq!(list_actions(1, Computing, 1)[0], hedge_first(Blame::Delay));
}

#[test]
fn backup_that_advances_gets_no_further_one() {
    let mut fixture = Fixture::new(16, true);
    let actions = [0, 1, 1].map(|job_count| {
        let evidence = SliceEvidence {
            earlier: vec![describe_slice(0, Computing, 0).newest],
            ..describe_slice(1, Computing, job_count)
        };
        fixture.handle_poll(MIN_TIMEOUT, [(0, evidence)])
    });
    assert_eq!(actions, [WAIT, WAIT, hedge_first(Blame::Failure)]);
}

#[test]
fn overload_with_progress_causes_no_action() {
    assert_eq!(list_actions(16, Computing, 1), [WAIT; 3]);
}

#[test]
fn attempt_without_any_progress_gets_one_backup() {
    assert_eq!(
        list_actions(16, Computing, 0)[..2],
        [WAIT, hedge_first(Blame::None)]
    );
}

#[test]
fn half_of_the_runs_that_stay_missing_get_backups_together() {
    let expected = [WAIT, (Action::Hedge(Vec::from_iter(0..8)), Blame::Failure)];
    assert_eq!(list_actions(8, AwaitingRun, 0)[..2], expected);
}

#[test]
fn slices_of_one_idle_host_get_backups_at_the_first_poll() {
    let stragglers = [0, 1, 3].map(|slice| (slice, describe_slice(0, AwaitingRun, 0)));
    let decision = Fixture::new(4, true).handle_poll(Timestamp::ZERO, stragglers);
    assert_eq!(decision, (Action::Hedge(vec![0, 1, 3]), Blame::Delay));
}

#[test]
fn shards_are_not_blamed_for_a_slow_sender() {
    assert_eq!(
        list_actions(12, AwaitingRun, 0)[..2],
        [WAIT, hedge_first(Blame::None)]
    );
}

#[test]
fn lost_outputs_cause_a_retry() {
    assert_eq!(
        list_actions(16, Finished, 0)[..2],
        [WAIT, (Action::Retry, Blame::None)]
    );
}

#[test]
fn stalled_backup_without_a_spare_shard_causes_a_retry_unless_every_host_computes() {
    for (earlier, expected) in [
        (AwaitingProgram, (Action::Retry, Blame::None)),
        (Computing, (Action::Wait, Blame::Failure)),
    ] {
        let mut fixture = Fixture::new(2, false);
        let evidence = SliceEvidence {
            earlier: vec![describe_slice(0, earlier, 0).newest],
            ..describe_slice(1, Computing, 0)
        };
        let actions =
            [0, 1, 5].map(|it| fixture.handle_poll(MIN_TIMEOUT * it, [(0, evidence.clone())]));
        assert_eq!(actions, [WAIT, WAIT, expected]);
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
    let mut fixture = Fixture::new(1, false);
    (0..60).find(|&poll| {
        let now = Duration::from_secs(poll);
        fixture.context.transfer_age = Some(get_transfer_age(now));
        fixture.handle_poll(now, [(0, describe_slice(0, Finished, 0))]) != WAIT
    })
}

#[test]
fn backup_of_a_slice_that_advances_leaves_no_debt() {
    let mut monitor = Monitor::new(MIN_TIMEOUT, 16 << 20, 0);
    let verdicts = [BackupCause::AdvancingStraggler, BackupCause::SlowHost]
        .map(|cause| monitor.admit_backup(Timestamp::ZERO, cause, 8 << 20));
    assert_eq!(verdicts, [false, true]);
}

#[test]
fn token_bucket_holds_backups_near_a_tenth_of_the_work() {
    let mut monitor = Monitor::new(MIN_TIMEOUT, 16 << 20, 0);
    let mut backup_count = 0;
    for _ in 0..1000 {
        monitor.record_execution(Timestamp::ZERO, None, 4 << 20, false);
        backup_count += (0..4)
            .filter(|_| monitor.admit_backup(Timestamp::ZERO, BackupCause::SlowHost, 1 << 20))
            .count();
    }
    assert!((400..=420).contains(&backup_count), "{backup_count}");
}

const PEAK_BLOCK_BYTES: usize = 50 << 20;

/// Returns a monitor that has seen peak blocks which took 100 ms, and `verification_ms` to verify.
fn train_monitor(verification_ms: u64) -> Monitor {
    let mut monitor = Monitor::new(MIN_TIMEOUT, 16 << 20, 0);
    for _ in 0..200 {
        let mut watch =
            monitor.start_watch(Timestamp::ZERO, PEAK_BLOCK_BYTES, Some(Timestamp::ZERO));
        let [verified_at, executed_at] = [verification_ms, 100].map(Duration::from_millis);
        monitor.record_verification(verified_at, &mut watch, PEAK_BLOCK_BYTES);
        monitor.record_execution(executed_at, Some(watch), PEAK_BLOCK_BYTES, false);
    }
    monitor
}

/// Returns the time from `now` to the deadline of `watch`, rounded to milliseconds.
fn measure_timeout(now: Timestamp, watch: &Watch) -> u64 {
    ((watch.deadline() - now).as_secs_f64() * 1e3).round() as u64
}

#[test]
fn verification_is_overdue_after_twice_its_usual_time_and_then_the_block() {
    let now = Duration::from_secs(1);
    let timeouts = [5, 45].map(|verification_ms| {
        let mut monitor = train_monitor(verification_ms);
        let mut watch = monitor.start_watch(now, PEAK_BLOCK_BYTES, Some(now));
        let verification_timeout = measure_timeout(now, &watch);
        monitor.record_verification(
            now + Duration::from_millis(50),
            &mut watch,
            PEAK_BLOCK_BYTES,
        );
        [verification_timeout, measure_timeout(now, &watch)]
    });
    assert_eq!(timeouts, [[60, 200], [90, 200]]);
}

#[test]
fn verification_under_a_backlog_has_no_deadline_of_its_own() {
    let now = Duration::from_secs(1);
    let timeouts = [40, 500].map(|wait_ms| {
        let started_at = Some(now - Duration::from_millis(wait_ms));
        measure_timeout(
            now,
            &train_monitor(5).start_watch(now, PEAK_BLOCK_BYTES, started_at),
        )
    });
    assert_eq!(timeouts, [20, 200]);
}

#[test]
fn poll_lasts_for_its_tolerance_only_without_answers() {
    let tolerance = Duration::from_millis(90);
    let end_times = [0, 50, u128::MAX].map(|answer_ms| {
        let mut watch = Fixture::new(16, true).watch;
        watch.start_poll(Timestamp::ZERO, tolerance, 7);
        loop {
            let now = watch.deadline();
            if watch.end_poll(now, tolerance, now.as_millis() >= answer_ms) == Some(7) {
                break now.as_millis();
            }
        }
    });
    assert_eq!(end_times, [20, 60, 110]);
}

#[test]
fn many_stalled_slices_blame_their_hosts_only_without_overload() {
    let decisions = [LoadLevel::Saturated, LoadLevel::Overloaded].map(|load_level| {
        let mut fixture = Fixture::new(16, true);
        fixture.context.load_level = load_level;
        let stragglers = (0..8).map(|slice| (slice, describe_slice(slice, Computing, 0)));
        fixture.handle_poll(Timestamp::ZERO, stragglers.clone());
        fixture.handle_poll(Duration::from_secs(1), stragglers)
    });
    let all_backups = (Action::Hedge(Vec::from_iter(0..8)), Blame::Failure);
    assert_eq!(decisions, [all_backups, hedge_first(Blame::None)]);
}

#[test]
fn new_leader_polls_its_first_large_block_after_300_ms_and_the_second_after_twice_that_one() {
    let (mut monitor, byte_count) = (Monitor::new(MIN_TIMEOUT, 16 << 20, 0), 50 << 20);
    let watch = monitor.start_watch(Timestamp::ZERO, byte_count, None);
    assert_eq!(measure_timeout(Timestamp::ZERO, &watch), 300);
    let now = Duration::from_millis(70);
    monitor.record_execution(now, Some(watch), byte_count, false);
    let watch = monitor.start_watch(now, byte_count, None);
    assert_eq!(measure_timeout(now, &watch), 140);
}
