//! Clean stops, and the operator's trust.

use kiroa_protocol::{JobClass, Phase, ReadRefusal, VotingStatus};
use kiroa_state_service::{ReplicaRequest, ReplicaResponse};
use kiroa_storage::{MemoryDisk, TransferPiece, TransferRequest};

use crate::{cluster::Cluster, leader::create_epoch};

/// Returns a cluster whose replica 0 has stopped with a token of replica 1, and a copy of its disk.
fn stop_first_replica() -> (Cluster, MemoryDisk) {
    let mut cluster = Cluster::create_voting(3);
    cluster.leader.token_holders = vec![0, 1];
    cluster.commit_blocks(3);
    assert_eq!(
        cluster.send_request(0, ReplicaRequest::Stop),
        Ok(ReplicaResponse::Done)
    );
    assert_eq!(cluster.probe_status(1).held_tokens, [0]);
    let copy = cluster.nodes[0].disk.copy_contents();
    (cluster, copy)
}

#[test]
fn p3_stopped_replica_reports_nothing_and_its_disk_votes_once_without_a_leader() {
    let (mut cluster, copy) = stop_first_replica();
    cluster.take_statuses(0);
    cluster.commit_blocks(1);
    assert_eq!(
        (
            cluster.take_statuses(0),
            cluster.get_metric(0, "durable_height")
        ),
        (vec![], 3)
    );
    for expected in [VotingStatus::Voting, VotingStatus::Unverified] {
        cluster.nodes[0].disk = copy.copy_contents();
        cluster.restart_node(0);
        cluster.advance_time(1000);
        assert_eq!(cluster.get_voting_status(0), expected);
    }
}

#[test]
fn p3_admitted_replica_votes_only_after_the_holder_has_erased_its_token() {
    let (mut cluster, copy) = stop_first_replica();
    cluster.nodes[1].is_isolated = true;
    cluster.nodes[0].disk.wipe_contents();
    cluster.restart_node(0);
    cluster.run_heartbeats(2000);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
    cluster.nodes[1].is_isolated = false;
    cluster.run_heartbeats(2000);
    cluster.assert_current(0);
    cluster.nodes[0].disk = copy;
    cluster.restart_node(0);
    cluster.advance_time(1000);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
}

#[test]
fn p3_token_is_void_after_a_restart_of_its_holder_or_damage_to_the_disk() {
    for is_damaged in [false, true] {
        let (mut cluster, copy) = stop_first_replica();
        let mut files = copy.export_files();
        match is_damaged {
            true => files.get_mut("manifest").unwrap()[20] ^= 1,
            false => cluster.restart_node(1),
        }
        cluster.nodes[0].disk.replace_files(files);
        cluster.leader.is_admitting = false;
        for _ in 0..2 {
            cluster.restart_node(0);
            cluster.run_heartbeats(1000);
            assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
        }
    }
}

#[test]
fn stop_ends_without_a_record_if_a_holder_is_silent_or_too_few_are_named() {
    for (replica_count, silent_index) in [(3, 1), (5, 4)] {
        let mut cluster = Cluster::create_voting(replica_count);
        cluster.leader.token_holders = vec![1];
        cluster.publish_live_attempts();
        cluster.nodes[silent_index].is_isolated = true;
        let now = cluster.now;
        cluster
            .get_endpoint(0)
            .handle_request(now, 0, ReplicaRequest::Stop);
        cluster.advance_time(500);
        assert_eq!(cluster.nodes[0].responses, [Ok(ReplicaResponse::Done)]);
        assert!(
            !cluster.nodes[0]
                .disk
                .export_files()
                .contains_key("shutdown")
        );
    }
}

#[test]
fn trust_applies_only_to_the_inspected_incarnation_and_to_its_own_disk() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(3);
    cluster.leader.is_admitting = false;
    cluster.nodes[1].disk.wipe_contents();
    (0..2).for_each(|index| cluster.restart_node(index));
    cluster.run_heartbeats(1000);
    for (index, offset, expected) in [
        (0, 1, VotingStatus::Unverified),
        (1, 0, VotingStatus::Unverified),
        (0, 0, VotingStatus::Voting),
    ] {
        let Ok(ReplicaResponse::Evidence(evidence)) =
            cluster.send_request(index, ReplicaRequest::GetEvidence)
        else {
            panic!("expected evidence");
        };
        assert_eq!(
            (evidence.durable_height, evidence.has_initial_disk),
            (3, index == 0)
        );
        let incarnation = evidence.incarnation + offset;
        let response = cluster.send_request(index, ReplicaRequest::TrustDisk { incarnation });
        assert_eq!(
            response == Err(ReadRefusal::NotCaughtUp),
            expected != VotingStatus::Voting
        );
        assert_eq!(cluster.get_voting_status(index), expected);
    }
}

fn request_stop(cluster: &mut Cluster, index: usize) {
    let now = cluster.now;
    (cluster.get_endpoint(index)).handle_request(now, 0, ReplicaRequest::Stop);
    cluster.advance_time(0);
}

/// Asserts that replica 0 has stopped, and that it votes again without a leader.
#[track_caller]
fn assert_clean_stop(cluster: &mut Cluster) {
    let response = cluster.nodes[0].responses.pop();
    assert_eq!(response, Some(Ok(ReplicaResponse::Done)));
    cluster.restart_node(0);
    cluster.advance_time(1000);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Voting);
}

#[test]
fn stop_during_an_election_waits_for_the_holders_of_the_new_leader() {
    for promised_indexes in [&[0, 1][..], &[1]] {
        let mut cluster = Cluster::create_voting(3);
        // Replica 1 is not told of the pair, so only the new leader can name it again.
        cluster.commit_blocks(1);
        cluster.leader.token_holders = vec![0, 1];
        cluster.nodes[1].is_isolated = true;
        cluster.publish_live_attempts();
        cluster.nodes[1].is_isolated = false;
        let epoch = create_epoch(4);
        for &index in promised_indexes {
            cluster.send_phase(cluster.leader.get_node(), index, Phase::Elect { epoch });
        }
        request_stop(&mut cluster, 0);
        cluster.advance_time(300);
        assert_eq!(cluster.nodes[0].responses, []);
        cluster.start_epoch(epoch, cluster.leader.get_committed());
        assert_clean_stop(&mut cluster);
    }
}

#[test]
fn sole_voter_waits_for_a_holder_but_no_longer_than_two_seconds() {
    for has_holder in [false, true] {
        let mut cluster = Cluster::create_voting(3);
        cluster.leader.are_holders_pending = true;
        cluster.publish_live_attempts();
        request_stop(&mut cluster, 0);
        cluster.run_heartbeats(1900);
        assert_eq!(cluster.nodes[0].responses, []);
        if has_holder {
            (
                cluster.leader.token_holders,
                cluster.leader.are_holders_pending,
            ) = (vec![1], false);
            cluster.publish_live_attempts();
            assert_clean_stop(&mut cluster);
        } else {
            cluster.advance_time(100);
            assert_eq!(cluster.nodes[0].responses, [Ok(ReplicaResponse::Done)]);
        }
    }
}

#[test]
fn clean_restart_can_be_repeated_without_a_leader() {
    let (mut cluster, _) = stop_first_replica();
    cluster.restart_node(0);
    cluster.advance_time(1000);
    for _ in 0..3 {
        request_stop(&mut cluster, 0);
        cluster.advance_time(500);
        assert_clean_stop(&mut cluster);
    }
}

/// The leader keeps the holders that the replica reports in its answer to a heartbeat.
#[test]
fn p3_redeemed_holders_are_asked_again_only_while_the_replica_reports_them() {
    for is_revoked in [false, true] {
        let (mut cluster, _) = stop_first_replica();
        cluster.restart_node(0);
        cluster.advance_time(1000);
        let epoch = create_epoch(2);
        cluster.send_phase(cluster.leader.get_node(), 0, Phase::Elect { epoch });
        if is_revoked {
            cluster.leader.token_holders.clear();
            cluster.publish_live_attempts();
        }
        let expected = |index| Vec::from_iter((!is_revoked).then_some(index));
        assert_eq!(cluster.probe_status(0).token_holders, expected(1));
        request_stop(&mut cluster, 0);
        cluster.advance_time(2000);
        assert_eq!(
            cluster.probe_status(1).held_tokens.contains(&0),
            !is_revoked
        );
        cluster.restart_node(0);
        cluster.advance_time(1000);
        assert_eq!(
            cluster.get_voting_status(0) == VotingStatus::Voting,
            !is_revoked
        );
    }
}

#[test]
fn holders_outlast_a_promise_to_an_election_that_does_not_end() {
    let mut cluster = Cluster::create_voting(3);
    cluster.leader.token_holders = vec![0, 1];
    cluster.commit_blocks(1);
    let epoch = create_epoch(4);
    for index in 0..2 {
        cluster.send_phase(cluster.leader.get_node(), index, Phase::Elect { epoch });
    }
    assert_eq!(cluster.probe_status(0).token_holders, [1]);
    assert!(cluster.probe_status(1).held_tokens.contains(&0));
    request_stop(&mut cluster, 0);
    cluster.advance_time(100);
    assert_clean_stop(&mut cluster);
}

#[test]
fn p3_admission_waits_only_while_the_silent_peers_could_hold_all_tokens_of_a_disk() {
    for (silent_count, expected) in [(1, VotingStatus::Voting), (2, VotingStatus::Unverified)] {
        let mut cluster = Cluster::create_voting(5);
        cluster.commit_blocks(1);
        cluster.leader.token_holders = vec![3, 4];
        (5 - silent_count..5).for_each(|index| cluster.nodes[index].is_isolated = true);
        cluster.nodes[0].disk.wipe_contents();
        cluster.restart_node(0);
        cluster.run_heartbeats(3000);
        assert_eq!(cluster.get_voting_status(0), expected);
    }
}

#[test]
fn log_write_that_does_not_finish_is_reported() {
    let mut cluster = Cluster::create_voting(1);
    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    cluster.execute_block(cluster.leader.get_committed(), 0, true);
    assert!(!cluster.probe_status(0).is_log_stalled);
    cluster.advance_time(1000);
    assert!(cluster.probe_status(0).is_log_stalled);
    let response = cluster.send_request(0, ReplicaRequest::GetEvidence);
    assert!(matches!(response, Ok(ReplicaResponse::Evidence(it)) if it.is_log_stalled));
    cluster.release_jobs(0);
    assert!(!cluster.probe_status(0).is_log_stalled);
}

#[test]
fn p3_token_is_void_after_a_move() {
    for (next_generation, expected) in [(1, VotingStatus::Voting), (2, VotingStatus::Unverified)] {
        let mut cluster = Cluster::create_voting(3);
        let restart_with_generation = |cluster: &mut Cluster, generation| {
            let minimums = &mut cluster.nodes[0].generations.minimums;
            minimums.insert(crate::cluster::get_node_id(0), generation);
            cluster.restart_node(0);
        };
        restart_with_generation(&mut cluster, 1);
        cluster.run_heartbeats(2000);
        cluster.leader.token_holders = vec![0, 1];
        cluster.commit_blocks(3);
        cluster.send_request(0, ReplicaRequest::Stop).unwrap();
        restart_with_generation(&mut cluster, next_generation);
        cluster.advance_time(1000);
        assert_eq!(cluster.get_voting_status(0), expected);
    }
}

#[test]
fn p3_trust_at_the_start_waits_for_the_holder_of_a_token() {
    let (mut cluster, _) = stop_first_replica();
    cluster.options.is_disk_trusted = true;
    cluster.nodes[1].is_isolated = true;
    cluster.restart_node(0);
    for expected in [VotingStatus::Unverified, VotingStatus::Voting] {
        cluster.advance_time(5000);
        assert_eq!(cluster.get_voting_status(0), expected);
        cluster.nodes[1].is_isolated = false;
    }
}

#[test]
fn p3_trust_at_the_start_waits_until_every_peer_has_the_move() {
    let mut cluster = Cluster::create_voting(3);
    cluster.options.is_disk_trusted = true;
    for index in 0..3 {
        let minimums = &mut cluster.nodes[index].generations.minimums;
        minimums.insert(crate::cluster::get_node_id(0), 1);
        cluster.restart_node(index);
        cluster.advance_time(2000);
        assert_eq!(
            cluster.get_voting_status(0) == VotingStatus::Voting,
            index == 2
        );
    }
}

#[test]
fn p3_copy_of_a_peer_is_recognized_after_a_restart_until_it_is_admitted() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(3);
    cluster.nodes[0].disk.wipe_contents();
    for is_admitting in [false, true] {
        (cluster.leader.is_admitting, cluster.options.is_disk_trusted) = (is_admitting, false);
        cluster.restart_node(0);
        cluster.run_heartbeats(2000);
        cluster.options.is_disk_trusted = true;
        cluster.restart_node(0);
        cluster.advance_time(1000);
        assert_eq!(cluster.get_metric(0, "durable_height"), 3);
        assert_eq!(cluster.probe_status(0).log_epoch > 0, is_admitting);
        assert_eq!(
            cluster.get_voting_status(0) == VotingStatus::Voting,
            is_admitting
        );
    }
}

#[test]
fn p3_promise_reports_the_watermark_of_the_last_leader_although_the_log_lacks_it() {
    let mut cluster = Cluster::create_voting(3);
    cluster.nodes[0].deferred_classes = vec![JobClass::Critical, JobClass::Background];
    cluster.commit_blocks(3);
    let status = cluster.probe_status(0);
    assert_eq!(status.announced_version, None);
    let epoch = create_epoch(4);
    cluster.send_phase(cluster.leader.get_node(), 0, Phase::Elect { epoch });
    assert_eq!(cluster.get_metric(0, "durable_height"), 0);
    let expected = (status.promised_epoch, cluster.leader.get_committed());
    assert_eq!(cluster.probe_status(0).announced_version, Some(expected));
}

#[test]
fn p3_trust_lets_no_export_select_the_log_after_an_admission() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(3);
    cluster.options.is_disk_trusted = true;
    cluster.restart_node(0);
    cluster.advance_time(500);
    for is_admitted in [false, true] {
        if is_admitted {
            cluster.run_heartbeats(500);
            let epoch = create_epoch(4);
            cluster.send_phase(cluster.leader.get_node(), 0, Phase::Elect { epoch });
        }
        let response = cluster.send_request(0, ReplicaRequest::Transfer(TransferRequest::LogTail));
        let Ok(ReplicaResponse::Piece(TransferPiece::LogTail(tail))) = response else {
            panic!("expected a log tail, found {response:?}");
        };
        assert_eq!(tail.is_some(), !is_admitted);
    }
}

#[test]
fn p3_trusted_disk_takes_no_token_before_its_admission() {
    let mut cluster = Cluster::create_voting(3);
    (cluster.leader.token_holders, cluster.leader.is_admitting) = (vec![0, 1], false);
    cluster.options.is_disk_trusted = true;
    cluster.restart_node(0);
    cluster.run_heartbeats(500);
    assert!(cluster.probe_status(0).is_vote_assumed);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Voting);
    cluster.send_request(0, ReplicaRequest::Stop).unwrap();
    cluster.options.is_disk_trusted = false;
    cluster.restart_node(0);
    cluster.advance_time(1000);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
}

#[test]
fn p3_trusted_disk_stays_assumed_until_it_holds_the_adopted_prefix() {
    let mut cluster = Cluster::create_voting(3);
    let attempt = cluster.announce_next_block();
    for index in [1, 2] {
        cluster.send_output(index, &attempt);
    }
    cluster.options.is_disk_trusted = true;
    cluster.restart_node(0);
    cluster.advance_time(500);
    cluster.peer_filter = Box::new(|_, message| *message = None);
    cluster.start_epoch(create_epoch(4), attempt.version);
    cluster.run_heartbeats(500);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Voting);
    assert!(cluster.probe_status(0).is_vote_assumed);
    cluster.peer_filter = Box::new(|_, _| ());
    cluster.run_heartbeats(3000);
    assert!(!cluster.probe_status(0).is_vote_assumed);
}

#[test]
fn p3_replica_reports_the_known_version_of_an_interrupted_adoption() {
    let mut cluster = Cluster::create_voting(3);
    let (epoch, version) = (create_epoch(4), cluster.announce_next_block().version);
    cluster.leader.known_version = Some(version);
    cluster.start_epoch(epoch, version);
    cluster.run_heartbeats(300);
    let phase = Phase::Elect {
        epoch: create_epoch(6),
    };
    cluster.send_phase(cluster.leader.get_node(), 0, phase);
    assert_eq!(
        cluster.probe_status(0).announced_version,
        Some((epoch, version))
    );
}
