//! The receipts and missing slices in statuses.

use kiroa_protocol::{JobClass, Phase};
use kiroa_types::{BuildId, Hash, StateVersion};

use crate::cluster::Cluster;

#[test]
fn receipts_are_sent_once_and_then_on_request() {
    let mut cluster = Cluster::create_voting(1);
    let attempt = cluster.execute_block(cluster.leader.get_committed(), 0, true);
    let report = cluster.take_statuses(0).pop().unwrap().versions.remove(0);
    let receipts = attempt.get_receipts();
    assert_eq!(
        report.outcome.unwrap().receipts_root,
        Hash::digest(&receipts)
    );
    assert_eq!(report.receipts.as_ref(), Some(&receipts));
    for are_receipts_requested in [false, true, false] {
        let mut leadership = cluster.create_leadership(0);
        leadership.is_status_requested = true;
        leadership.requested_receipts = are_receipts_requested.then_some(attempt.version);
        cluster.send_phase(cluster.leader.get_node(), 0, Phase::Lead(leadership));
        let report = cluster.take_statuses(0).pop().unwrap().versions.remove(0);
        assert_eq!(
            report.receipts,
            are_receipts_requested.then(|| receipts.clone())
        );
    }
}

#[test]
fn only_large_receipts_precede_the_outcome_and_are_not_repeated_with_it() {
    for (receipt_count, expected) in [
        (4095, &[(true, true)][..]),
        (4096, &[(true, false), (false, true)]),
    ] {
        let mut cluster = Cluster::create_voting(1);
        let mut attempt = cluster
            .leader
            .add_attempt(cluster.leader.get_committed(), 0, true);
        attempt.contributions[1].receipts = vec![(1, vec![0; receipt_count - 1].into())];
        let live = cluster.leader.live_attempts.attempts.last_mut().unwrap();
        live.transaction_count = receipt_count as u32;
        cluster.publish_live_attempts();
        cluster.take_statuses(0);
        cluster.send_output(0, &attempt);
        let mut statuses = cluster.take_statuses(0);
        statuses.sort_by_key(|status| status.sequence);
        let reports = statuses.into_iter().flat_map(|it| it.versions);
        let contents = reports.map(|it| (it.receipts.is_some(), it.outcome.is_some()));
        assert_eq!(Vec::from_iter(contents), expected);
    }
}

/// Requests a status, and returns whether each of its versions has receipts.
fn request_receipts(cluster: &mut Cluster, version: Option<StateVersion>) -> Vec<bool> {
    let mut leadership = cluster.create_leadership(0);
    leadership.is_status_requested = true;
    leadership.requested_receipts = version;
    cluster.send_phase(cluster.leader.get_node(), 0, Phase::Lead(leadership));
    let reports = cluster.take_statuses(0).pop().unwrap().versions;
    reports.iter().map(|it| it.receipts.is_some()).collect()
}

#[test]
fn receipt_request_is_answered_once_and_from_its_version_on() {
    let mut cluster = Cluster::create_voting(1);
    let mut versions = vec![cluster.leader.get_committed()];
    for index in 0..3 {
        versions.push(cluster.execute_block(versions[index], 0, true).version);
    }
    cluster.take_statuses(0);
    assert_eq!(
        request_receipts(&mut cluster, Some(versions[2])),
        [false, true, true]
    );
    assert_eq!(request_receipts(&mut cluster, None), [false; 3]);
}

#[test]
fn answer_to_a_receipt_request_ends_after_2_mib() {
    let mut cluster = Cluster::create_voting(1);
    let mut versions = vec![cluster.leader.get_committed()];
    for index in 0..7 {
        let mut attempt = cluster.leader.add_attempt(versions[index], 0, true);
        attempt.contributions[1].receipts = vec![(1, vec![0; 499_999].into())];
        let live = cluster.leader.live_attempts.attempts.last_mut().unwrap();
        live.transaction_count = 500_000;
        cluster.publish_live_attempts();
        cluster.send_output(0, &attempt);
        versions.push(attempt.version);
    }
    cluster.take_statuses(0);
    let expected = [true, true, true, true, true, false, false];
    assert_eq!(request_receipts(&mut cluster, Some(versions[1])), expected);
}

#[test]
fn missing_slices_cover_the_four_lowest_unstaged_attempts() {
    let mut cluster = Cluster::create_voting(1);
    let mut attempts = vec![cluster.execute_block(cluster.leader.get_committed(), 0, true)];
    for index in 0..5 {
        attempts.push(cluster.announce_block(attempts[index].version, 0, true));
    }
    cluster.send_contribution(0, &attempts[1], 0);
    cluster.send_output(0, &attempts[2]);
    let expected = [(1, vec![1]), (2, vec![]), (3, vec![0, 1]), (4, vec![0, 1])];
    assert_eq!(cluster.probe_status(0).missing_slices, expected);
    cluster.nodes[0].deferred_classes = vec![JobClass::Critical];
    cluster.send_contribution(0, &attempts[1], 1);
    assert_eq!(cluster.probe_status(0).missing_slices[0], (1, vec![]));
    cluster.release_jobs(0);
    assert_eq!(cluster.probe_status(0).missing_slices[0], (3, vec![0, 1]));
}

#[test]
fn retry_of_a_staged_version_misses_slices_only_with_another_build() {
    let mut cluster = Cluster::create_voting(1);
    cluster.execute_block(cluster.leader.get_committed(), 0, true);
    cluster.announce_next_block();
    assert_eq!(cluster.probe_status(0).missing_slices, []);
    cluster.leader.build = BuildId(2);
    cluster.announce_next_block();
    assert_eq!(cluster.probe_status(0).missing_slices, [(2, vec![0, 1])]);
}

#[test]
fn progress_under_a_backlog_shares_statuses() {
    let mut cluster = Cluster::create_voting(1);
    let mut attempts = vec![cluster.announce_next_block()];
    for index in 0..15 {
        attempts.push(cluster.announce_block(attempts[index].version, 0, true));
    }
    cluster.advance_time(100);
    cluster.take_statuses(0);
    for attempt in &attempts {
        cluster.send_output(0, attempt);
        cluster.advance_time(1);
    }
    let statuses = cluster.take_statuses(0);
    let version_counts = statuses.iter().map(|status| status.versions.len());
    assert_eq!(Vec::from_iter(version_counts), [1, 8, 16]);
}
