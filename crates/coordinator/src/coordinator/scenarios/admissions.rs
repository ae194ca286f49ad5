//! Restarts of replicas under a leader that may be deposed. Every test proves P3.

use super::*;

#[test]
fn deposed_leader_admits_no_old_disks_while_another_node_knows_a_later_block() {
    for (replicas, witness) in [
        ("uue", SHARD),
        ("uue", STANDBY),
        ("uuu", SHARD),
        ("uuu", STANDBY),
    ] {
        let mut fixture = start_leader("vvv");
        fixture.announce_first_block(witness, 5 * EPOCH);
        fixture.start_replicas(replicas);
        fixture.assert_stale_refusal();
        assert_eq!(fixture.count_verified(), 0);
    }
}

#[test]
fn quorum_with_an_empty_replica_waits_for_a_silent_node_until_it_is_reported_as_stopped() {
    for (node, leading_milliseconds) in [(SHARD, 0), (STANDBY, 0), (SHARD, 1000)] {
        let mut fixture = Fixture::new("vvv");
        fixture.run_milliseconds(leading_milliseconds);
        fixture
            .coordinator
            .election
            .record_stopped_nodes(vec![node]);
        fixture.witnesses.remove(&node);
        fixture.start_replicas("uue");
        fixture.run_milliseconds(60_000);
        assert_eq!(fixture.count_verified(), 0);
        assert_eq!(fixture.coordinator.election.list_awaited_nodes(), [node]);
        fixture
            .coordinator
            .election
            .record_stopped_nodes(vec![node]);
        fixture.run_milliseconds(1000);
        assert!(fixture.is_active());
        assert_eq!(fixture.count_verified(), 6);
    }
}

#[test]
fn quorum_of_one_partition_admits_the_replicas_of_a_partition_without_one() {
    for (other_partition, verified_count) in [("..-", 4), ("uuu", 5), (".u-", 1)] {
        let mut fixture = start_leader("vvv");
        fixture.start_partition(0, "uu-");
        fixture.start_partition(1, other_partition);
        fixture.run_milliseconds(1000);
        assert_eq!(fixture.count_verified(), verified_count);
        assert_eq!(fixture.coordinator.election.election_count(), 1);
    }
}

#[test]
fn restart_of_one_of_two_voters_waits_for_no_other_node() {
    let mut fixture = start_leader("vv-");
    fixture.witnesses.clear();
    fixture.run_milliseconds(2200);
    for replicas in ["u.", ".e"] {
        fixture.start_replicas(replicas);
        fixture.run_milliseconds(100);
        assert_eq!(fixture.count_verified(), 4);
    }
}

/// Returns whether the `answers` of partition 0 to round 10 confirm the epoch, if the leader
/// learned of their incarnations before round `first_sequence`.
fn confirms_epoch(answers: &str, first_sequence: u64) -> bool {
    let Fixture {
        mut coordinator,
        statuses,
        ..
    } = Fixture::new(answers);
    for (&node, status) in statuses.range(..get_node(1, 0)) {
        let mut status = status.clone();
        status.heartbeat.sequence = 10;
        let known_since = if is_verified(&status) {
            1
        } else {
            first_sequence
        };
        coordinator
            .replicas
            .record_status(node, status, known_since, 0);
    }
    coordinator.replicas.confirms_epoch(EPOCH, 10)
}

#[test]
fn read_is_confirmed_by_a_quorum_that_needs_no_empty_voter() {
    let verdicts = ["vv-", "vu-", "uuu", "uul", "uue"].map(|it| confirms_epoch(it, 1));
    assert_eq!(verdicts, [true, false, true, false, false]);
}

/// Three voters elected a successor. Each is restored, answers the slow round of the deposed leader,
/// and is verified by the successor before the next two are restored.
#[test]
fn incarnations_that_appear_during_a_round_do_not_count_in_it() {
    assert!(confirms_epoch("vvuuu", 10));
    assert!(!confirms_epoch("vvuuu", 11));
}
