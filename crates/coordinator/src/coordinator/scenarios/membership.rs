//! Demotions, promotions and the operator's changes.

use kiroa_protocol::api::{Standing, SubmittedBlock};
use kiroa_types::{BlockContext, Run};

use super::*;

impl Fixture {
    pub(super) fn is_target_reached(&self) -> bool {
        let partitions = self.coordinator.describe_cluster().partitions;
        partitions.iter().all(|it| it.is_target_reached)
    }

    pub(super) fn get_standing(&self, index: usize) -> Option<Standing> {
        self.coordinator.describe_cluster().replicas[index].standing
    }

    /// Publishes a revision with the spares `indexes`.
    pub(super) fn set_spares(&mut self, indexes: &[u16]) {
        for target in &mut self.members.targets {
            target.spares = indexes.iter().copied().collect();
        }
        self.publish_members();
    }

    fn list_learners(&self) -> Vec<u16> {
        Vec::from_iter(self.records.last().unwrap().learners.iter().copied())
    }

    fn is_joint(&self) -> bool {
        self.records.last().unwrap().next_set.is_some()
    }
}

#[test]
fn voter_is_demoted_after_2_seconds_and_promoted_in_the_round_after_its_return() {
    for is_disk_hung in [false, true] {
        let mut fixture = start_leader("vvv");
        fixture.disconnected.extend((!is_disk_hung).then_some(2));
        fixture.update_replica(2, |it| it.is_stalled = is_disk_hung);
        fixture.run_milliseconds(1900);
        assert_eq!(fixture.list_voters(), [0, 1, 2]);
        fixture.run_milliseconds(200);
        assert_eq!(fixture.list_voters(), [0, 1]);
        assert!(!fixture.is_target_reached());
        fixture.disconnected.clear();
        fixture.start_replicas("..u");
        fixture.run_milliseconds(60);
        assert_eq!(fixture.list_voters(), [0, 1, 2]);
        assert!(fixture.is_target_reached());
    }
}

#[test]
fn stopping_voter_shortens_the_timeout_of_a_silent_one() {
    let mut fixture = start_leader("vvv");
    fixture.disconnected.insert(2);
    fixture.update_replica(1, |it| it.is_demotion_awaited = true);
    fixture.run_milliseconds(1100);
    assert_eq!(fixture.list_voters(), [0, 1]);
}

#[test]
fn silent_voter_is_demoted_after_2_seconds_under_sustained_lag() {
    let mut fixture = start_leader("vvv");
    let run_late_rounds = |fixture: &mut Fixture| {
        for _ in 0..6 {
            let now = fixture.coordinator.now + Duration::from_millis(400);
            fixture.send_input(now, Input::Timeout);
        }
    };
    run_late_rounds(&mut fixture);
    fixture.disconnected.insert(2);
    run_late_rounds(&mut fixture);
    fixture.run_milliseconds(10);
    assert_eq!(fixture.list_voters(), [0, 1]);
}

#[test]
fn stopping_leader_first_demotes_an_unreachable_voter_if_a_majority_answers() {
    for (stopped_replicas, expected_voters) in [
        (0..0, vec![0, 1, 2]),
        (2..3, vec![0, 1]),
        (1..3, vec![0, 1, 2]),
    ] {
        let mut fixture = start_leader("vvv");
        let now = fixture.coordinator.now;
        fixture.disconnected.extend(stopped_replicas.clone());
        for peer in stopped_replicas.map(|replica| get_node(0, replica)) {
            let is_reachable = false;
            fixture.send_input(now, Input::Reachability { peer, is_reachable });
        }
        let request = Request::Stop;
        fixture.send_input(now, Input::Request { id: 1, request });
        let is_delayed = fixture.coordinator.stop_request.is_some();
        assert_eq!(is_delayed, expected_voters.len() < 3);
        fixture.run_milliseconds(10);
        assert_eq!(fixture.coordinator.stop_request, None);
        assert_eq!(fixture.list_voters(), expected_voters);
    }
}

#[test]
fn first_of_two_stopping_voters_is_demoted_and_not_promoted_again() {
    let mut fixture = start_leader("vvv");
    fixture.update_replica(2, |it| it.is_demotion_awaited = true);
    fixture.run_milliseconds(500);
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
    fixture.update_replica(1, |it| it.is_demotion_awaited = true);
    fixture.run_milliseconds(500);
    assert_eq!(fixture.list_voters(), [0, 2]);
    assert_eq!(fixture.records.len(), 4);
}

/// Replica 2 is silent and spare 3 is down, so spare 4 votes. Spare 5 is not needed.
fn start_with_voting_spare() -> Fixture {
    let mut fixture = start_leader("vvv");
    fixture.start_replicas("....ee");
    fixture.set_spares(&[3, 4, 5]);
    fixture.disconnected.insert(2);
    fixture.run_milliseconds(59_900);
    assert_eq!(fixture.list_voters(), [0, 1]);
    assert_eq!(fixture.list_learners(), [2]);
    fixture.run_milliseconds(500);
    assert_eq!(fixture.list_voters(), [0, 1, 4]);
    assert_eq!(fixture.list_learners(), [2]);
    fixture
}

#[test]
fn spare_in_the_zone_of_no_remaining_voter_is_preferred() {
    let mut fixture = start_leader("vvv");
    fixture.start_replicas("...eee");
    for target in &mut fixture.members.targets {
        target.zones = (0..).zip("abcabc".chars().map(String::from)).collect();
    }
    fixture.set_spares(&[3, 4, 5]);
    fixture.disconnected.insert(2);
    fixture.run_milliseconds(60_400);
    assert_eq!(fixture.list_voters(), [0, 1, 5]);
}

/// Shards sent the outputs of the block in flight to replica 0 alone, which is no majority of three.
#[test]
fn learners_vote_only_once_they_get_the_outputs_of_every_live_attempt() {
    let mut fixture = start_leader("v");
    let context = BlockContext {
        height: 1,
        fee_recipient: [0; 32],
    };
    let mut block = SubmittedBlock::from_runs(context, vec![Run::default()]).unwrap();
    block.parent_lineage = Some(create_genesis().version.lineage);
    let request = Request::Submit {
        block,
        acknowledged_height: 0,
        stream: None,
    };
    fixture.send_input(fixture.coordinator.now, Input::Request { id: 1, request });
    fixture.run_milliseconds(10);
    let find_start = |fixture: &Fixture| {
        fixture
            .coordinator
            .pipeline
            .find_oldest_attempt_start()
            .unwrap()
    };
    let started_at = find_start(&fixture);
    fixture.start_replicas(".ee");
    fixture.set_target(&[0, 1, 2]);
    // The shard never answers, so the attempt ends with a retry.
    while find_start(&fixture) == started_at {
        assert_eq!(fixture.list_voters(), [0]);
        fixture.run_milliseconds(1);
    }
    assert_eq!(fixture.count_verified(), 6);
    fixture.run_milliseconds(200);
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
}

#[test]
fn spare_votes_from_60_seconds_of_silence_until_the_replica_returns() {
    let mut fixture = start_with_voting_spare();
    fixture.restart_coordinator();
    fixture.run_milliseconds(3000);
    assert_eq!(fixture.list_voters(), [0, 1, 4]);
    assert!(fixture.is_active() && !fixture.is_target_reached());
    fixture.disconnected.clear();
    fixture.run_milliseconds(500);
    assert!(fixture.is_target_reached());
    assert_eq!(fixture.get_standing(4), Some(Standing::Spare));
}

#[test]
fn partition_is_not_stale_while_a_spare_has_its_state() {
    let mut fixture = start_with_voting_spare();
    fixture.lagging.extend(0..4);
    fixture.disconnected.clear();
    fixture.start_replicas("eee");
    fixture.run_milliseconds(2000);
    let problem = fixture.coordinator.find_problem();
    assert!(
        matches!(problem, Some(ApiError::PartitionUnavailable { .. })),
        "{problem:?}"
    );
}

#[test]
fn partition_is_not_stale_by_a_status_from_before_the_configuration() {
    let mut fixture = start_leader("v");
    fixture.start_replicas(".e");
    fixture.lagging.insert(1);
    fixture.set_target(&[1]);
    fixture.run_milliseconds(100);
    // The revision that ends the move arrives before the successor's next status.
    fixture.disconnected.insert(1);
    fixture.run_milliseconds(1);
    fixture.members.targets.fill(PartitionTarget::new([1]));
    fixture.publish_members();
    let problem = fixture.coordinator.find_problem();
    assert!(
        matches!(problem, Some(ApiError::PartitionUnavailable { .. })),
        "{problem:?}"
    );
    fixture.disconnected.clear();
    fixture.run_milliseconds(100);
    let problem = fixture.coordinator.find_problem();
    assert!(
        matches!(problem, Some(ApiError::StalePartition { .. })),
        "{problem:?}"
    );
}

#[test]
fn interruptions_of_the_majority_only_pause_the_60_seconds_of_a_silent_replica() {
    let mut fixture = start_leader("vvv");
    fixture.start_replicas("...e");
    fixture.set_spares(&[3]);
    let run_with_interruptions = |fixture: &mut Fixture, round_count| {
        for _ in 0..round_count {
            fixture.disconnected = [2].into();
            fixture.run_milliseconds(11_000);
            fixture.disconnected = [1, 2].into();
            fixture.run_milliseconds(3000);
        }
    };
    // An answer restarts the 60 s.
    run_with_interruptions(&mut fixture, 3);
    fixture.disconnected.clear();
    fixture.run_milliseconds(500);
    run_with_interruptions(&mut fixture, 5);
    assert_eq!(fixture.list_voters(), [0, 1]);
    fixture.disconnected = [2].into();
    fixture.run_milliseconds(11_000);
    assert_eq!(fixture.list_voters(), [0, 1, 3]);
}

#[test]
fn silent_spare_is_replaced_by_another() {
    let mut fixture = start_with_voting_spare();
    fixture.disconnected.insert(4);
    fixture.run_milliseconds(60_500);
    assert_eq!(fixture.list_voters(), [0, 1, 5]);
}

#[test]
fn replica_that_was_just_added_is_not_replaced_by_a_spare() {
    let mut fixture = start_leader("vvv");
    fixture.start_replicas("....e");
    fixture.run_milliseconds(61_000);
    fixture.set_target(&[0, 1, 2, 3]);
    fixture.set_spares(&[4]);
    fixture.run_milliseconds(1000);
    assert_eq!(fixture.list_learners(), [3]);
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
}

#[test]
fn isolation_of_the_leader_demotes_no_voter() {
    let mut fixture = start_leader("vvv");
    fixture.disconnected = [0, 1, 2].into();
    fixture.run_milliseconds(5000);
    fixture.disconnected = [2].into();
    fixture.run_milliseconds(1000);
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
}

/// A demotion would make the partition depend on replica 1.
#[test]
fn voter_is_not_demoted_if_a_second_one_has_just_failed() {
    let mut fixture = start_leader("vvv");
    for index in [2, 1] {
        fixture.disconnected.insert(index);
        fixture.run_milliseconds(1800);
    }
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
}

#[test]
fn status_counts_no_voter_whose_disk_hangs() {
    for (replicas, has_majority) in [("vvvvv", true), ("vvv", false)] {
        let mut fixture = start_leader(replicas);
        let set_stalls = |fixture: &mut Fixture, is_stalled| {
            (1..3).for_each(|index| fixture.update_replica(index, |it| it.is_stalled = is_stalled));
        };
        let count_voting = |fixture: &Fixture| {
            let standings = (0..replicas.len()).map(|index| fixture.get_standing(index));
            standings.filter(|&it| it == Some(Standing::Voting)).count()
        };
        set_stalls(&mut fixture, true);
        fixture.run_milliseconds(1900);
        assert_eq!(count_voting(&fixture), replicas.len());
        assert_eq!(fixture.coordinator.describe_cluster().problem, None);
        fixture.run_milliseconds(300);
        assert_eq!(count_voting(&fixture), replicas.len() - 2);
        let problem = fixture.coordinator.describe_cluster().problem;
        let is_unavailable = matches!(problem, Some(ApiError::PartitionUnavailable { .. }));
        assert_eq!(is_unavailable, !has_majority, "{problem:?}");
        assert_eq!(fixture.coordinator.find_problem(), None);
        set_stalls(&mut fixture, false);
        fixture.run_milliseconds(200);
        assert!(fixture.is_target_reached());
    }
}

#[test]
fn promoted_replica_is_reported_as_voting_only_once_it_has_the_final_record() {
    let mut fixture = start_leader("vvv");
    fixture.update_replica(2, |it| it.is_stalled = true);
    fixture.run_milliseconds(2200);
    fixture.lagging.insert(2);
    fixture.update_replica(2, |it| it.is_stalled = false);
    fixture.run_milliseconds(100);
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
    assert_eq!(fixture.get_standing(2), Some(Standing::Learner));
    fixture.lagging.clear();
    fixture.run_milliseconds(100);
    assert_eq!(fixture.get_standing(2), Some(Standing::Voting));
}

#[test]
fn p3_every_change_of_the_voters_passes_through_a_joint_record() {
    let mut fixture = start_leader("v");
    fixture.start_replicas(".eeeeee");
    for target in [
        &[1][..],
        &[1, 2, 3],
        &[1, 2, 4],
        &[1, 2, 4, 5, 6],
        &[4, 5, 6],
        &[6],
    ] {
        fixture.set_target(target);
        assert!(!fixture.is_target_reached());
        fixture.run_milliseconds(500);
        assert!(fixture.is_target_reached());
        assert_eq!(
            fixture.records.last().unwrap().set,
            VoterSet::new(target.iter().copied())
        );
    }
    for pair in fixture.records.windows(2) {
        assert_eq!(&pair[1].set, pair[0].list_sets().last().unwrap());
    }
    assert_eq!(
        Vec::from_iter(fixture.statuses.into_keys()),
        [get_node(0, 6), get_node(1, 6)]
    );
}

/// Returns a move of a sole replica whose joint record the replica `lagging_index` does not sync.
fn start_incomplete_move(lagging_index: u16) -> Fixture {
    let mut fixture = start_leader("v");
    fixture.start_replicas(".e");
    fixture.set_target(&[1]);
    while fixture.coordinator.describe_cluster().partitions[0]
        .record
        .next_set
        .is_none()
    {
        assert!(
            fixture.coordinator.now < TIMING.response_timeout,
            "no joint record was issued"
        );
        fixture.run_milliseconds(1);
    }
    fixture.lagging.insert(lagging_index);
    fixture.run_milliseconds(5000);
    fixture
}

#[test]
fn p3_final_record_waits_for_both_sets_and_a_successor_issues_it() {
    for lagging_index in [0, 1] {
        let mut fixture = start_incomplete_move(lagging_index);
        assert!(fixture.is_joint());
        assert_eq!(fixture.statuses.len(), 4);
        fixture.restart_coordinator();
        fixture.run_milliseconds(500);
        assert!(fixture.is_joint() && !fixture.is_active());
        fixture.lagging.clear();
        fixture.run_milliseconds(500);
        assert_eq!(fixture.list_voters(), [1]);
        assert_eq!(fixture.get_standing(0), Some(Standing::Removed));
    }
}

#[test]
fn p3_record_requires_the_committed_blocks() {
    let mut fixture = Fixture::new("vv-");
    let header = Header {
        version: create_session().derive_version(),
        ..create_genesis()
    };
    (0..2).for_each(|index| fixture.update_replica(index, |it| it.headers = vec![header]));
    fixture.run_milliseconds(3000);
    let heights = Vec::from_iter(fixture.records.iter().map(|it| it.required_height));
    assert_eq!(heights, [0, 1, 1, 1]);
}

#[test]
fn leader_with_an_older_revision_reverts_no_change() {
    let mut fixture = start_leader("vvv");
    fixture.start_replicas("...ee");
    let mut previous_members = fixture.members.clone();
    previous_members
        .targets
        .iter_mut()
        .for_each(|it| it.spares = [3, 4].into());
    fixture.set_target(&[0, 1, 2, 3, 4]);
    fixture.run_milliseconds(500);
    fixture.members = previous_members;
    fixture.restart_coordinator();
    fixture.run_milliseconds(5000);
    assert!(fixture.is_active());
    assert_eq!(fixture.list_voters(), [0, 1, 2, 3, 4]);
}

/// `kiroa cluster wait` would take it for the target of the record's revision, and delete voters.
#[test]
fn p3_leader_with_an_older_revision_does_not_report_its_own_target_as_reached() {
    let mut fixture = start_leader("vvv");
    let previous_members = fixture.members.clone();
    // The `min_tolerance` of replica 0 defers the change, so only the record's revision rises.
    fixture.set_target(&[0]);
    fixture.run_milliseconds(500);
    fixture.members = previous_members;
    fixture.restart_coordinator();
    fixture.run_milliseconds(5000);
    assert!(fixture.is_active());
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
    assert!(!fixture.is_target_reached());
}

#[test]
fn decrease_of_the_tolerance_waits_for_the_min_tolerance_of_the_remaining_voter() {
    let mut fixture = start_leader("vvv");
    fixture.set_target(&[0]);
    fixture.run_milliseconds(1000);
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
    fixture.update_replica(0, |it| it.min_tolerance = 0);
    fixture.run_milliseconds(100);
    assert_eq!(fixture.list_voters(), [0]);
}

#[test]
fn sole_voter_restarts_during_an_increase_without_a_silent_learner_that_was_moved() {
    let mut fixture = start_leader("v");
    fixture.set_target(&[0, 1, 2]);
    fixture.run_milliseconds(2100);
    assert_eq!(fixture.list_learners(), [1, 2]);
    fixture.set_target(&[0, 1, 3]);
    fixture.run_milliseconds(100);
    assert_eq!(fixture.list_learners(), [1, 3]);
    fixture.start_replicas("ue.e");
    fixture.restart_coordinator();
    fixture.run_milliseconds(500);
    assert!(fixture.is_active());
}

#[test]
fn learner_gets_outputs_only_once_it_has_a_state() {
    let mut fixture = start_leader("v");
    fixture.lagging.insert(1);
    fixture.set_target(&[1]);
    for (replicas, learners) in [(".e", vec![]), (".u", vec![1]), (".-", vec![])] {
        fixture.start_replicas(replicas);
        fixture.run_milliseconds(1500);
        let voters = vec![0];
        assert_eq!(
            fixture.output_recipients,
            PartitionReplicas { voters, learners }
        );
    }
}

#[test]
fn leader_with_an_older_revision_demotes_and_promotes_and_keeps_the_revision() {
    let mut fixture = start_leader("vvv");
    let previous_members = fixture.members.clone();
    fixture.publish_members();
    fixture.run_milliseconds(100);
    fixture.members = previous_members;
    fixture.restart_coordinator();
    fixture.disconnected.insert(2);
    fixture.run_milliseconds(2500);
    assert_eq!(fixture.list_voters(), [0, 1]);
    fixture.disconnected.clear();
    fixture.run_milliseconds(200);
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
    assert_eq!(fixture.records.last().unwrap().config_revision, 1);
}

#[test]
fn leader_with_an_older_revision_demotes_no_voter_whose_address_it_lacks() {
    let mut fixture = start_leader("vvv");
    let previous_members = fixture.members.clone();
    fixture.start_replicas("...e");
    fixture.set_target(&[0, 1, 3]);
    fixture.run_milliseconds(500);
    assert_eq!(fixture.list_voters(), [0, 1, 3]);
    fixture.members = previous_members;
    fixture.restart_coordinator();
    fixture.run_milliseconds(5000);
    assert!(fixture.is_active());
    assert_eq!(fixture.list_voters(), [0, 1, 3]);
}

#[test]
fn successor_replaces_the_leaving_voter_in_its_zone_or_on_its_host() {
    // Replicas 0 and 1 move to 3 and 4, and only 3 runs.
    for (zones, hosts, expected) in [
        ("abcab", "vwxyz", [1, 2, 3]),
        ("abcba", "vwxyz", [0, 2, 3]),
        ("aabaa", "vwxvz", [1, 2, 3]),
    ] {
        let mut fixture = start_leader("vvv");
        fixture.start_replicas("...e");
        fixture.set_target(&[2, 3, 4]);
        for target in &mut fixture.members.targets {
            target.zones = (0..).zip(zones.chars().map(String::from)).collect();
            target.hosts = (0..).zip(hosts.chars().map(String::from)).collect();
        }
        fixture.publish_members();
        fixture.run_milliseconds(500);
        assert_eq!(fixture.list_voters(), expected, "{zones} {hosts}");
    }
}

#[test]
fn new_replica_votes_only_once_the_shards_have_its_address() {
    let mut fixture = start_leader("v");
    fixture.start_replicas(".e");
    fixture.set_target(&[1]);
    fixture.shard_revision = Some(0);
    fixture.run_milliseconds(5000);
    assert_eq!(fixture.get_standing(1), Some(Standing::Learner));
    assert_eq!(fixture.list_voters(), [0]);
    fixture.shard_revision = Some(1);
    fixture.run_milliseconds(300);
    assert_eq!(fixture.list_voters(), [1]);
}

#[test]
fn replicas_that_raise_the_majority_vote_only_once_the_shards_have_their_addresses() {
    let mut fixture = start_leader("vvv");
    fixture.start_replicas("...ee");
    fixture.set_target(&[0, 1, 2, 3, 4]);
    fixture.shard_revision = Some(0);
    fixture.run_milliseconds(5000);
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
    fixture.shard_revision = Some(1);
    fixture.run_milliseconds(500);
    assert_eq!(fixture.list_voters(), [0, 1, 2, 3, 4]);
}

#[test]
fn demoted_replica_votes_again_after_a_restart_although_a_shard_lacks_a_revision() {
    let mut fixture = start_leader("vvv");
    fixture.set_target(&[0, 1, 2]);
    fixture.shard_revision = Some(0);
    fixture.disconnected.insert(0);
    fixture.run_milliseconds(2200);
    assert_eq!(fixture.list_voters(), [1, 2]);
    fixture.restart_coordinator();
    fixture.disconnected.clear();
    fixture.run_milliseconds(5000);
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
}

#[test]
fn demoted_replica_of_four_votes_again_after_a_restart_although_a_shard_lacks_a_revision() {
    let mut fixture = start_leader("vvvv");
    fixture.set_target(&[0, 1, 2, 3]);
    fixture.shard_revision = Some(0);
    fixture.disconnected.insert(0);
    fixture.run_milliseconds(2200);
    assert_eq!(fixture.list_voters(), [1, 2, 3]);
    fixture.restart_coordinator();
    fixture.disconnected.clear();
    fixture.run_milliseconds(5000);
    assert_eq!(fixture.list_voters(), [0, 1, 2, 3]);
}

#[test]
fn new_replica_waits_for_the_shards_while_none_is_reachable() {
    let mut fixture = start_leader("v");
    fixture.start_replicas(".e");
    fixture.set_target(&[1]);
    fixture.shard_revision = Some(0);
    fixture.run_milliseconds(1000);
    let (peer, is_reachable) = (SHARD, false);
    fixture.send_input(
        fixture.coordinator.now,
        Input::Reachability { peer, is_reachable },
    );
    fixture.run_milliseconds(1000);
    assert_eq!(fixture.list_voters(), [0]);
}

#[test]
fn new_replica_waits_for_the_first_status_of_a_shard_after_a_restart_of_the_leader() {
    for (replicas, target) in [(".e", &[1][..]), (".ee", &[0, 1, 2])] {
        let mut fixture = start_leader("v");
        fixture.start_replicas(replicas);
        fixture.set_target(target);
        fixture.shard_revision = None;
        fixture.restart_coordinator();
        let (peer, is_reachable) = (SHARD, false);
        fixture.send_input(
            fixture.coordinator.now,
            Input::Reachability { peer, is_reachable },
        );
        fixture.run_milliseconds(1900);
        assert!(fixture.is_active());
        fixture.shard_revision = Some(0);
        fixture.run_milliseconds(5000);
        assert_eq!(fixture.list_voters(), [0], "{target:?}");
    }
}

#[test]
fn demoted_replica_votes_again_after_a_restart_while_no_shard_runs() {
    let mut fixture = start_leader("vvv");
    fixture.set_target(&[0, 1, 2]);
    fixture.disconnected.insert(0);
    fixture.run_milliseconds(2200);
    fixture.shard_revision = None;
    fixture.restart_coordinator();
    let (peer, is_reachable) = (SHARD, false);
    fixture.send_input(
        fixture.coordinator.now,
        Input::Reachability { peer, is_reachable },
    );
    fixture.disconnected.clear();
    fixture.run_milliseconds(5000);
    assert_eq!(fixture.list_voters(), [0, 1, 2]);
}

/// A known issue; see docs/known-issues.md. A shard of `71430b70` reports no learner that it lacks.
#[test]
#[should_panic(expected = "the new replica votes")]
fn new_replica_waits_for_an_outdated_shard_that_reports_no_learner() {
    let mut fixture = start_leader("v");
    fixture.start_replicas(".e");
    fixture.set_target(&[1]);
    (fixture.shard_revision, fixture.first_members) = (Some(0), fixture.members.clone());
    fixture.run_milliseconds(5000);
    assert_eq!(fixture.list_voters(), [0], "the new replica votes");
}

#[test]
fn new_replica_waits_for_the_shards_after_a_restart_of_the_leader() {
    let mut fixture = start_leader("v");
    fixture.start_replicas(".e");
    fixture.set_target(&[1]);
    fixture.shard_revision = Some(0);
    fixture.run_milliseconds(1000);
    fixture.restart_coordinator();
    fixture.run_milliseconds(5000);
    assert_eq!(fixture.get_standing(1), Some(Standing::Learner));
    fixture.shard_revision = Some(1);
    fixture.run_milliseconds(300);
    assert_eq!(fixture.list_voters(), [1]);
}

#[test]
fn decrease_of_the_tolerance_waits_for_the_min_tolerance_of_a_leaving_voter_that_must_stay() {
    let mut fixture = start_leader("vvv");
    fixture.disconnected.insert(0);
    fixture.run_milliseconds(2200);
    fixture.set_target(&[0]);
    fixture.run_milliseconds(1000);
    assert_eq!(fixture.list_voters(), [1, 2]);
    fixture.update_replica(1, |it| it.min_tolerance = 0);
    fixture.run_milliseconds(100);
    assert_eq!(fixture.list_voters(), [1]);
}

/// Replica 0 is demoted and has returned, and replica 1 has lost its disk and never finishes its copy.
fn start_with_empty_voter() -> Fixture {
    let mut fixture = start_leader("vvv");
    fixture.disconnected.insert(0);
    fixture.run_milliseconds(2200);
    fixture.start_replicas(".e.");
    fixture.lagging.insert(1);
    fixture.run_milliseconds(200);
    fixture.disconnected.clear();
    fixture
}

#[test]
fn demoted_replica_is_promoted_beside_an_empty_voter_also_during_an_adoption() {
    for has_takeover in [false, true] {
        let mut fixture = start_with_empty_voter();
        if has_takeover {
            fixture.restart_coordinator();
        }
        fixture.run_milliseconds(800);
        assert_eq!(fixture.list_voters(), [0, 1, 2]);
        assert_eq!(fixture.coordinator.find_problem(), None);
    }
}

/// It could otherwise be verified with the previous record, and hide the next one from a quorum.
#[test]
fn p3_empty_voter_counts_only_for_a_record_that_it_has_received() {
    let mut fixture = start_with_empty_voter();
    let is_joint = |fixture: &Fixture| {
        let partition = fixture.coordinator.replicas.get_first_partition();
        partition.record().next_set.is_some()
    };
    while !is_joint(&fixture) {
        assert!(
            fixture.coordinator.now < TIMING.max_backoff,
            "no joint record was issued"
        );
        fixture.run_milliseconds(1);
    }
    fixture.disconnected.insert(1);
    fixture.run_milliseconds(900);
    assert!(is_joint(&fixture));
}
