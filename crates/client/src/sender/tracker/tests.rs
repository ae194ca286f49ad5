use super::*;

const RUN_BYTES: usize = 220_000;
const SHARD_COUNT: u16 = 16;

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn create_placement() -> Placement {
    Placement {
        weights: (0..SHARD_COUNT).map(|shard| (shard, 1)).collect(),
        slice_count: SHARD_COUNT,
        ..Placement::default()
    }
}

/// Returns a tracker whose probes reached the shards below `reachable_count`.
fn create_tracker(reachable_count: u16) -> UploadTracker {
    let mut tracker = UploadTracker::new(0);
    tracker.update_shards(&create_placement().weights);
    for Probe { shard, .. } in tracker.take_probes(millis(0)) {
        let latency = (shard < reachable_count).then_some(millis(5));
        tracker.finish_probe(millis(5), shard, latency, None);
    }
    tracker
}

fn count_usable(tracker: &UploadTracker) -> Option<u16> {
    Some(tracker.restrict_placement(&create_placement())?.slice_count)
}

fn start_block(tracker: &mut UploadTracker, now: Timestamp) -> Vec<Upload> {
    let sizes: Vec<_> = (0..SHARD_COUNT).map(|shard| (shard, RUN_BYTES)).collect();
    tracker.start_uploads(now, &sizes)
}

/// Acknowledges a block's uploads 1 ms apart from 3 ms on, except the last, which it returns.
fn leave_last_upload(tracker: &mut UploadTracker, start: Timestamp) -> Upload {
    let mut uploads = start_block(tracker, start);
    let last = uploads.pop().unwrap();
    for (age, upload) in (3..).map(millis).zip(uploads) {
        assert!(tracker.compute_deadline(&upload) > start + age);
        tracker.finish_upload(start + age, upload, true);
    }
    last
}

fn escalate_at_deadline(tracker: &mut UploadTracker, upload: &mut Upload) -> (u128, Escalation) {
    let now = tracker.compute_deadline(upload);
    (
        (now - upload.started_at).as_millis(),
        tracker.escalate_upload(now, upload),
    )
}

#[test]
fn late_upload_is_repeated_soon_after_its_siblings_and_its_shard_stays() {
    let mut tracker = create_tracker(SHARD_COUNT);
    for start in (0..100).map(|index| millis(300 * index)) {
        let mut upload = leave_last_upload(&mut tracker, start);
        let step = escalate_at_deadline(&mut tracker, &mut upload);
        assert_eq!(step, (21, Escalation::Repeat));
        tracker.finish_upload(start + millis(28), upload, true);
    }
    assert_eq!(count_usable(&tracker), Some(SHARD_COUNT));
    assert_eq!((tracker.window_bytes, tracker.open_count), (0, 0));
}

#[test]
fn silent_shard_is_relayed_to_and_avoided_until_a_probe_matches_its_control() {
    let mut tracker = create_tracker(SHARD_COUNT);
    let mut upload = leave_last_upload(&mut tracker, millis(0));
    escalate_at_deadline(&mut tracker, &mut upload);
    let step = escalate_at_deadline(&mut tracker, &mut upload);
    assert_eq!(step, (45, Escalation::GiveUp));
    tracker.finish_upload(millis(45), upload, false);
    assert!(!tracker.start_uploads(millis(50), &[(15, 1)])[0].is_direct());
    assert_eq!(tracker.take_probes(millis(200)), []);
    let (shard, control) = (15, Some(0));
    for (now, latency, usable_count) in [(300, 30, 15), (900, 6, 16)] {
        assert_eq!(tracker.take_probes(millis(now)), [Probe { shard, control }]);
        tracker.finish_probe(millis(now), shard, Some(millis(latency)), Some(millis(4)));
        assert_eq!(count_usable(&tracker), Some(usable_count));
    }
}

#[test]
fn shard_that_is_25_ms_late_twice_in_a_row_is_avoided() {
    let mut tracker = create_tracker(SHARD_COUNT);
    for (start, usable_count) in [(0, 16), (300, 15)] {
        let mut upload = leave_last_upload(&mut tracker, millis(start));
        escalate_at_deadline(&mut tracker, &mut upload);
        tracker.finish_upload(millis(start + 18 + 25), upload, true);
        assert_eq!(count_usable(&tracker), Some(usable_count));
    }
}

#[test]
fn nothing_is_repeated_while_all_uploads_are_slow_and_all_fail_after_the_timeout() {
    let mut tracker = create_tracker(SHARD_COUNT);
    let mut uploads = start_block(&mut tracker, millis(0));
    for upload in &mut uploads {
        let step = escalate_at_deadline(&mut tracker, upload);
        assert_eq!(step, (1000, Escalation::GiveUp));
    }
    for upload in uploads {
        tracker.finish_upload(millis(1000), upload, false);
    }
    assert_eq!(count_usable(&tracker), None);
}

#[test]
fn repeats_stay_within_a_tenth_of_the_bytes() {
    let (mut tracker, mut repeat_count) = (create_tracker(SHARD_COUNT), 0);
    for start in (0..100).map(|index| millis(300 * index)) {
        let mut uploads = start_block(&mut tracker, start);
        let mut tail = uploads.split_off(12);
        for upload in uploads {
            tracker.finish_upload(start + millis(10), upload, true);
        }
        for upload in &mut tail {
            let (_, step) = escalate_at_deadline(&mut tracker, upload);
            repeat_count += usize::from(step == Escalation::Repeat);
        }
        for upload in tail {
            tracker.finish_upload(start + millis(15), upload, true);
        }
    }
    assert!((160..=170).contains(&repeat_count), "{repeat_count}");
}

#[test]
fn client_that_reaches_fewer_than_half_of_the_shards_uploads_nothing() {
    assert_eq!(count_usable(&create_tracker(8)), Some(8));
    assert_eq!(count_usable(&create_tracker(7)), None);
}

#[test]
fn window_closes_in_bytes_and_small_cuts_prefer_idle_shards() {
    let mut tracker = create_tracker(SHARD_COUNT);
    tracker.start_uploads(millis(0), &[(0, WINDOW_BYTES / 2)]);
    assert!(tracker.has_capacity());
    tracker.start_uploads(millis(0), &[(1, WINDOW_BYTES / 2)]);
    assert!(!tracker.has_capacity());
    let placement = Placement {
        slice_count: 2,
        ..create_placement()
    };
    let weights = tracker.restrict_placement(&placement).unwrap().weights;
    assert_eq!(tracker.choose_shards(&weights, 2), [2, 3]);
}

#[test]
fn last_two_uploads_are_repeated_at_once_for_a_time_after_a_repeat_has_won() {
    let mut tracker = create_tracker(SHARD_COUNT);
    tracker.record_overtaken_upload(millis(0));
    for (start, expected) in [(millis(300), vec![14, 15]), (HEDGING_DURATION, vec![])] {
        let mut uploads = start_block(&mut tracker, start);
        let (now, mut repeated_shards) = (start + millis(5), Vec::new());
        while !uploads.is_empty() {
            for upload in &mut uploads {
                if tracker.escalate_upload(now, upload) == Escalation::Repeat {
                    repeated_shards.push(upload.shard());
                }
                assert!(tracker.compute_deadline(upload) > now);
            }
            tracker.finish_upload(now, uploads.remove(0), true);
        }
        assert_eq!(repeated_shards, expected);
    }
    assert_eq!(count_usable(&tracker), Some(SHARD_COUNT));
}

#[test]
fn relayed_runs_stay_in_the_window() {
    let mut tracker = create_tracker(SHARD_COUNT);
    for upload in tracker.start_uploads(millis(0), &[(0, WINDOW_BYTES)]) {
        tracker.finish_upload(millis(1_000), upload, false);
    }
    assert!(!tracker.has_capacity());
    tracker.finish_relay(WINDOW_BYTES);
    assert!(tracker.has_capacity());
}

/// Delivers the bytes of `count_bytes(shard)` every 200 ms for 10 s, and returns the shards whose
/// uploads reach their deadline.
fn list_overdue_shards(count_bytes: fn(u16) -> u64) -> Vec<u16> {
    let mut tracker = create_tracker(SHARD_COUNT);
    let mut uploads = start_block(&mut tracker, millis(0));
    let mut overdue = Vec::new();
    for now in (200..=10_000).step_by(200).map(millis) {
        let shards = uploads.iter().map(Upload::shard);
        tracker.record_sample(now, shards.map(|it| (it, count_bytes(it))).collect());
        uploads.iter_mut().for_each(|it| tracker.apply_sample(it));
        overdue.extend(uploads.extract_if(.., |it| tracker.compute_deadline(it) <= now));
    }
    overdue.iter().map(Upload::shard).collect()
}

#[test]
fn upload_that_gets_its_share_of_a_slow_link_is_neither_repeated_nor_relayed() {
    assert!(list_overdue_shards(|_| 4_000).is_empty());
    let count_bytes = |shard| if shard == 3 { 2_000 } else { 40_000 };
    assert_eq!(list_overdue_shards(count_bytes), [3]);
    assert_eq!(list_overdue_shards(|_| 100).len(), usize::from(SHARD_COUNT));
}

#[test]
fn upload_to_a_slow_shard_is_late_unless_other_shards_are_as_slow() {
    // The slow shards' count, the latency of one more upload, and whether the slow ones are late.
    for (slow_count, peer_latency, is_late) in [
        (1, None, true),
        (1, Some(millis(5)), true),
        (2, Some(millis(5)), true),
        (2, None, false),
        (2, Some(millis(5_000)), false),
    ] {
        let mut tracker = create_tracker(SHARD_COUNT);
        let sizes = Vec::from_iter((0..slow_count).map(|shard| (shard, RUN_BYTES)));
        let mut upload = tracker.start_uploads(millis(0), &sizes).remove(0);
        if let Some(latency) = peer_latency {
            let peer = tracker
                .start_uploads(millis(0), &[(9, RUN_BYTES)])
                .remove(0);
            tracker.finish_upload(latency, peer, true);
        }
        let now = millis(10_000);
        for time in [now - millis(200), now] {
            tracker.record_sample(time, (0..slow_count).map(|it| (it, 4_000)).collect());
        }
        tracker.apply_sample(&mut upload);
        assert_eq!(
            upload.advancing_until < now,
            is_late,
            "{slow_count}, {peer_latency:?}"
        );
    }
}

/// The kernel of a paused shard still acknowledges the bytes of a whole run.
#[test]
fn delivered_bytes_delay_no_copy_once_another_upload_has_ended_in_time() {
    let mut tracker = create_tracker(SHARD_COUNT);
    let mut uploads = start_block(&mut tracker, millis(0));
    let mut last = uploads.pop().unwrap();
    tracker.record_sample(
        millis(200),
        (0..SHARD_COUNT).map(|it| (it, 150_000)).collect(),
    );
    tracker.apply_sample(&mut last);
    for upload in uploads {
        tracker.finish_upload(millis(290), upload, true);
    }
    tracker.apply_sample(&mut last);
    let step = escalate_at_deadline(&mut tracker, &mut last);
    assert_eq!(step, (362, Escalation::Repeat));
    assert!(!last.is_on_time(millis(362)));
}

#[test]
fn equally_slow_uploads_are_late_if_the_coordinator_is_faster() {
    for (latency, is_late) in [(Some(5), true), (Some(2_000), false), (None, false)] {
        let mut tracker = create_tracker(SHARD_COUNT);
        let mut upload = start_block(&mut tracker, millis(0)).remove(0);
        assert!(!tracker.take_coordinator_probe(millis(100)));
        tracker.record_sample(
            millis(200),
            (0..SHARD_COUNT).map(|it| (it, 2_000)).collect(),
        );
        for is_due in [true, false] {
            tracker.apply_sample(&mut upload);
            assert_eq!(tracker.take_coordinator_probe(millis(200)), is_due);
        }
        tracker.finish_coordinator_probe(millis(300), 128 << 10, latency.map(millis));
        tracker.apply_sample(&mut upload);
        assert_eq!(tracker.compute_deadline(&upload) == MIN_TIMEOUT, is_late);
    }
}

#[test]
fn every_healthy_shard_gets_a_run_of_every_block() {
    let mut tracker = create_tracker(SHARD_COUNT);
    for start in (0..20).map(|index| millis(300) * index) {
        let placement = tracker.restrict_placement(&create_placement()).unwrap();
        let mut shards = tracker.choose_shards(&placement.weights, placement.slice_count.into());
        shards.sort_unstable();
        assert_eq!(shards, Vec::from_iter(0..SHARD_COUNT));
        let last_upload = leave_last_upload(&mut tracker, start);
        tracker.finish_upload(start + millis(18), last_upload, true);
    }
}

#[test]
fn slow_uploads_bound_the_later_blocks_until_commits_are_prompt() {
    const BLOCK_BYTES: usize = 1 << 20;
    let mut tracker = create_tracker(SHARD_COUNT);
    let mut uploads = start_block(&mut tracker, millis(0));
    let describe_limits = |UploadTracker { congestion, .. }: &UploadTracker| {
        let counts = (0..100).take_while(|count| congestion.has_capacity(count * BLOCK_BYTES));
        (counts.count(), congestion.get_queue_delay())
    };
    for now in (200..=2000).step_by(200).map(millis) {
        assert_eq!(describe_limits(&tracker).0 == 100, now <= millis(600));
        tracker.record_sample(now, (0..SHARD_COUNT).map(|it| (it, 10_000)).collect());
        uploads.iter_mut().for_each(|it| tracker.apply_sample(it));
    }
    tracker.congestion.record_commit(BLOCK_BYTES, millis(3000));
    assert_eq!(describe_limits(&tracker), (1, millis(2000)));
    let limits = [(); 4].map(|()| {
        tracker.congestion.record_commit(BLOCK_BYTES, millis(100));
        describe_limits(&tracker)
    });
    assert_eq!(limits, [2, 3, 4, 100].map(|it| (it, millis(0))));
}
