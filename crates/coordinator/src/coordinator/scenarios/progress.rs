//! Replicas that answer heartbeats, but lag, load their disks or keep failing.

use kiroa_protocol::api::Standing;

use super::*;

fn start_with_spare() -> Fixture {
    let mut fixture = start_leader("vvv");
    fixture.start_replicas("...e");
    fixture.set_spares(&[3]);
    fixture
}

/// Returns a leader at height 1, which replica 2 lacks although it reports no stall.
fn start_with_lagging_voter() -> Fixture {
    let mut fixture = Fixture::new("vvv");
    let header = Header {
        version: create_session().derive_version(),
        ..create_genesis()
    };
    (0..3).for_each(|index| fixture.update_replica(index, |it| it.headers = vec![header]));
    fixture.run_milliseconds(200);
    fixture.update_replica(2, |it| it.headers = vec![create_genesis()]);
    fixture
}

#[test]
fn voter_that_lags_but_advances_keeps_its_vote_and_is_no_redundancy() {
    let mut fixture = start_with_lagging_voter();
    fixture.run_milliseconds(1900);
    assert!(fixture.is_target_reached());
    fixture.run_milliseconds(10_000);
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
    assert_eq!(fixture.get_standing(2), Some(Standing::Learner));
    assert!(!fixture.is_target_reached());
}

#[test]
fn replica_that_fails_again_before_it_has_caught_up_stays_demoted_until_it_has() {
    let mut fixture = start_with_lagging_voter();
    for expected in [&[0, 1, 2][..], &[0, 1], &[0, 1]] {
        fixture.disconnected.insert(2);
        fixture.run_milliseconds(2500);
        assert_eq!(fixture.list_voters(), [0, 1]);
        fixture.disconnected.clear();
        fixture.run_milliseconds(500);
        assert_eq!(fixture.list_voters(), expected);
    }
    let headers = fixture.statuses[&get_node(0, 0)].headers.clone();
    fixture.update_replica(2, |it| it.headers.clone_from(&headers));
    fixture.run_milliseconds(200);
    assert!(fixture.is_target_reached());
}

#[test]
fn load_that_advances_causes_no_demotion_until_a_peer_must_stop() {
    let mut fixture = start_with_spare();
    fixture.lagging.insert(2);
    fixture.start_replicas("..l");
    fixture.run_milliseconds(70_000);
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
    assert_eq!(fixture.get_standing(3), Some(Standing::Spare));
    fixture.update_replica(1, |it| it.is_demotion_awaited = true);
    fixture.run_milliseconds(100);
    assert_eq!(fixture.list_voters(), [0, 1]);
}

#[test]
fn replica_that_crashes_before_each_verification_is_demoted_and_replaced() {
    let mut fixture = start_with_spare();
    fixture.lagging.insert(2);
    // A spare has nothing to catch up with, so its restarts do not count against it.
    for (replicas, restart_count, expected) in [("..ue", 4, &[0, 1][..]), ("..u", 60, &[0, 1, 3])] {
        for _ in 0..restart_count {
            fixture.start_replicas(replicas);
            fixture.run_milliseconds(1000);
        }
        assert_eq!(fixture.list_voters(), expected);
    }
}
