//! A divergence reaches the replicas' disks before a client gets it as a final error (C8).

use super::*;

#[test]
fn c8_divergence_is_final_once_a_majority_has_it_and_then_stops_every_later_leader() {
    let mut fixture = start_leader("vvv");
    fixture.lagging.extend([1, 2]);
    (fixture.coordinator.commits).report_divergence(1, "test".to_owned());
    fixture.run_milliseconds(200);
    assert!(fixture.coordinator.find_problem().unwrap().is_retryable());

    let assert_final = |fixture: &mut Fixture| {
        fixture.run_milliseconds(1000);
        let problem = fixture.coordinator.find_problem();
        assert!(
            matches!(problem, Some(ApiError::Divergence { height: 1, .. })),
            "{problem:?}"
        );
    };
    fixture.lagging.clear();
    assert_final(&mut fixture);

    let mut report = create_report(&[1]);
    report.receipts = Some(Default::default());
    report.outcome.as_mut().unwrap().receipts_root = kiroa_types::Hash::digest(b"");
    for index in 0..3 {
        fixture.update_replica(index, |it| it.versions.push(report.clone()));
    }
    fixture.announce_first_block(SHARD, EPOCH);
    fixture.restart_coordinator();
    assert_final(&mut fixture);
    assert!(fixture.is_active());
    assert_eq!(fixture.coordinator.get_committed_height(), 0);
    assert_eq!(fixture.coordinator.election.election_count(), 1);
}
