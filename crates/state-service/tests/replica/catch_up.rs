//! Replicas that lag, lose their disk or meet unhelpful peers.

use kiroa_protocol::{JobClass, Message, Phase, VotingStatus};
use kiroa_state_service::{ReplicaRequest, ReplicaResponse};
use kiroa_types::{NodeId, UpdateListBuilder};

use crate::leader::create_epoch;
use crate::{
    cluster::{Cluster, get_node_id},
    leader::{Attempt, list_keys},
};

/// Commits a block whose second contribution replica 0 has not received.
fn commit_without_contribution(cluster: &mut Cluster) -> Attempt {
    let attempt = cluster.announce_next_block();
    cluster.send_contribution(0, &attempt, 0);
    cluster.send_output(1, &attempt);
    cluster.send_output(2, &attempt);
    cluster.commit_block(&attempt);
    attempt
}

/// Returns a cluster whose replica 0 missed `block_count` blocks.
fn create_lagging_cluster(block_count: u64, are_logs_truncated: bool) -> Cluster {
    let mut cluster = Cluster::create_stopped(3);
    if !are_logs_truncated {
        cluster.options.storage.min_checkpoint_log_bytes = u64::MAX / 2;
    }
    (0..3).for_each(|index| cluster.restart_node(index));
    cluster.start_epoch(create_epoch(2), cluster.leader.get_committed());
    cluster.commit_blocks(2);
    cluster.nodes[0].is_isolated = true;
    cluster.commit_blocks(block_count);
    cluster.nodes[0].is_isolated = false;
    cluster
}

#[test]
fn slightly_slow_replica_uses_its_late_contribution_instead_of_fetching() {
    let mut cluster = Cluster::create_voting(3);
    let attempt = commit_without_contribution(&mut cluster);
    cluster.advance_time(1);
    cluster.send_contribution(0, &attempt, 1);
    cluster.advance_time(100);
    cluster.assert_current(0);
    assert_eq!(cluster.get_metric(0, "catch_up_requests"), 0);
}

#[test]
fn replica_that_missed_a_contribution_fetches_only_that_record() {
    let mut cluster = Cluster::create_voting(3);
    let missed = commit_without_contribution(&mut cluster);
    let child = cluster.execute_block(missed.version, 0, true);
    cluster.commit_block(&child);
    let reader = cluster.announce_next_block();
    cluster.send_read(0, &reader, 0, &list_keys());
    cluster.advance_time(20);
    cluster.assert_read_answered(0, &reader);
    cluster.assert_current(0);
    assert_eq!(cluster.get_metric(0, "catch_up_records"), 1);
}

#[test]
fn replica_200_blocks_behind_catches_up_from_a_log_and_rejoins_the_stream() {
    let mut cluster = create_lagging_cluster(200, false);
    cluster.commit_blocks(3);
    cluster.assert_current(0);
    assert_eq!(cluster.get_metric(0, "catch_up_records"), 200);
    assert_eq!(cluster.get_metric(0, "catch_up_snapshots"), 0);
    cluster.advance_time(20);
    cluster.restart_node(0);
    assert_eq!(cluster.get_metric(0, "committed_height"), 205);
}

/// Returns a cluster whose replica 0 restarted 40 blocks behind and will fetch them in one reply.
fn create_replaying_cluster() -> Cluster {
    let mut cluster = Cluster::create_stopped(3);
    cluster.options.storage.min_checkpoint_log_bytes = u64::MAX / 2;
    cluster.options.catch_up_reply_bytes = 1 << 20;
    (0..3).for_each(|index| cluster.restart_node(index));
    cluster.start_epoch(create_epoch(2), cluster.leader.get_committed());
    cluster.nodes[0].is_isolated = true;
    cluster.commit_blocks(40);
    cluster.advance_time(2000);
    cluster.nodes[0].is_isolated = false;
    cluster.restart_node(0);
    cluster
}

#[test]
fn p3_replay_of_fetched_blocks_survives_a_power_loss_at_every_disk_operation() {
    for operation_count in 0.. {
        let mut cluster = create_replaying_cluster();
        cluster.nodes[0].disk.fail_after(operation_count);
        cluster.run_heartbeats(600);
        if cluster.nodes[0].error.is_none() {
            assert!(operation_count >= 10);
            assert_eq!(cluster.get_metric(0, "catch_up_replays"), 1);
            cluster.nodes[0].disk.fail_after(1 << 20);
            cluster.commit_blocks(10);
            return cluster.assert_current(0);
        }
        cluster.restart_node(0);
        cluster.run_heartbeats(600);
        cluster.assert_current(0);
    }
}

#[test]
fn replay_of_small_blocks_syncs_once() {
    let operation_counts = [1, 1 << 20].map(|step_bytes| {
        let mut cluster = create_replaying_cluster();
        cluster.options.storage.step_bytes = step_bytes;
        cluster.restart_node(0);
        let initial_count = cluster.nodes[0].disk.get_operation_count();
        cluster.run_heartbeats(600);
        assert_eq!(cluster.get_metric(0, "catch_up_replays"), 1);
        cluster.assert_current(0);
        cluster.nodes[0].disk.get_operation_count() - initial_count
    });
    // Each of four more appends is a write and a sync.
    assert!(
        operation_counts[1] + 8 <= operation_counts[0],
        "{operation_counts:?}"
    );
}

#[test]
fn p1_replay_that_misses_the_peers_root_stops_the_node_and_logs_nothing() {
    let mut cluster = create_replaying_cluster();
    let last_root = cluster.leader.compute_root(cluster.leader.get_committed());
    let root_bytes = postcard::to_stdvec(&last_root).unwrap();
    cluster.peer_filter = Box::new(move |sender, message| {
        if let (1 | 2, Some(Message::CatchUp(bytes))) = (sender, message)
            && let Some(offset) = bytes
                .windows(root_bytes.len())
                .rposition(|it| it == root_bytes)
        {
            let mut altered = bytes.to_vec();
            altered[offset + root_bytes.len() - 1] ^= 1;
            *bytes = altered.into();
        }
    });
    cluster.run_heartbeats(600);
    cluster.assert_stopped(0, "but a peer has");
    cluster.restart_node(0);
    assert_eq!(cluster.get_metric(0, "durable_height"), 0);
}

#[test]
fn voting_replica_behind_every_log_copies_a_snapshot_and_keeps_its_promise() {
    let mut cluster = create_lagging_cluster(300, true);
    cluster.take_statuses(0);
    cluster.commit_blocks(30);
    let statuses = cluster.take_statuses(0);
    assert!(
        statuses
            .iter()
            .all(|status| status.voting_status != VotingStatus::Empty)
    );
    assert!(
        statuses
            .iter()
            .all(|status| status.promised_epoch == create_epoch(2))
    );
    cluster.assert_current(0);
    assert_eq!(cluster.get_metric(0, "catch_up_snapshots"), 1);
}

#[test]
fn p3_old_disk_does_not_vote_before_it_has_caught_up() {
    let mut cluster = Cluster::create_voting(3);
    let old_disk = cluster.nodes[0].disk.copy_contents();
    cluster.commit_blocks(5);
    cluster.nodes[0].disk = old_disk;
    cluster.restart_node(0);
    cluster.peer_filter = Box::new(|_, message| *message = None);
    cluster.run_heartbeats(500);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
    cluster.peer_filter = Box::new(|_, _| ());
    cluster.run_heartbeats(3000);
    cluster.assert_current(0);
}

#[test]
fn empty_replica_copies_nothing_without_a_leader() {
    let mut cluster = Cluster::create_voting(3);
    cluster.nodes[0].disk.wipe_contents();
    cluster.restart_node(0);
    cluster.send_phase(
        NodeId::Coordinator(0),
        0,
        Phase::Elect {
            epoch: create_epoch(4),
        },
    );
    cluster.advance_time(2000);
    assert_eq!(cluster.get_metric(0, "catch_up_requests"), 0);
}

/// Runs the deferred jobs of replica 0 and those that follow, up to `count` of them.
pub(crate) fn run_deferred_jobs(cluster: &mut Cluster, count: usize) {
    for _ in 0..count {
        let (now, job) = (cluster.now, cluster.nodes[0].deferred_jobs.remove(0));
        cluster.get_endpoint(0).handle_completion(now, job());
        cluster.publish_live_attempts();
    }
}

/// An election may need this replica's state, so the transfer must not need a leader.
#[test]
fn empty_replica_finishes_a_begun_transfer_without_a_leader() {
    let mut cluster = create_lagging_cluster(300, true);
    cluster.nodes[0].disk.wipe_contents();
    cluster.restart_node(0);
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    cluster.run_heartbeats(300);
    run_deferred_jobs(&mut cluster, 3);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Empty);
    cluster.nodes[0].deferred_classes.clear();
    cluster.nodes[1].disk.wipe_contents();
    cluster.restart_node(1);
    cluster.restart_node(0);
    cluster.advance_time(1000);
    assert_eq!(cluster.get_voting_status(1), VotingStatus::Empty);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
    assert_eq!(cluster.get_metric(0, "committed_height"), 302);
}

fn has_replacement(cluster: &Cluster) -> bool {
    let files = cluster.nodes[0].disk.export_files();
    files.keys().any(|name| name.starts_with("replacement."))
}

/// Returns a cluster whose replica 0, at height 2, has received part of a replacement.
fn create_replacing_cluster() -> Cluster {
    let mut cluster = create_lagging_cluster(300, true);
    begin_replacement(&mut cluster);
    cluster
}

fn begin_replacement(cluster: &mut Cluster) {
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    cluster.run_heartbeats(300);
    run_deferred_jobs(cluster, 3);
    assert!(has_replacement(cluster));
}

#[test]
fn p3_replica_keeps_its_state_and_its_vote_until_the_replacement_has_arrived() {
    let mut cluster = create_replacing_cluster();
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Voting);
    cluster.nodes[0].deferred_classes.clear();
    cluster.nodes[1].disk.wipe_contents();
    (0..3).for_each(|index| cluster.restart_node(index));
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
    assert_eq!(cluster.get_metric(0, "committed_height"), 2);
    cluster.run_heartbeats(1000);
    (0..3).for_each(|index| cluster.assert_current(index));
    assert!(!has_replacement(&cluster));
}

/// Returns a cluster whose replica 0 has received a whole replacement, and defers its installation.
fn create_installing_cluster(is_voting: bool) -> Cluster {
    let mut cluster = create_replacing_cluster();
    if !is_voting {
        cluster.nodes[0].deferred_classes.clear();
        cluster.restart_node(0);
        cluster.nodes[0].deferred_classes = vec![JobClass::Background];
        cluster.run_heartbeats(600);
    }
    while cluster.get_voting_status(0) != VotingStatus::Loading {
        run_deferred_jobs(&mut cluster, 1);
    }
    cluster
}

#[test]
fn voter_that_installs_a_replacement_does_not_stop_before_a_silent_peer_is_demoted() {
    let mut cluster = create_installing_cluster(true);
    cluster.nodes[2].endpoint = None;
    let now = cluster.now;
    cluster
        .get_endpoint(0)
        .handle_request(now, 0, ReplicaRequest::Stop);
    cluster.run_heartbeats(1000);
    cluster.release_jobs(0);
    cluster.run_heartbeats(1000);
    assert_eq!(cluster.nodes[0].responses, []);
    assert!(cluster.probe_status(0).is_demotion_awaited);
    cluster.run_heartbeats(2100);
    assert_eq!(cluster.nodes[0].responses, [Ok(ReplicaResponse::Done)]);
}

#[test]
fn only_a_voter_votes_after_a_replacement_without_an_admission() {
    for (is_voting, expected) in [
        (true, VotingStatus::Voting),
        (false, VotingStatus::Unverified),
    ] {
        let mut cluster = create_installing_cluster(is_voting);
        let epoch = create_epoch(4);
        cluster.send_phase(NodeId::Coordinator(0), 0, Phase::Elect { epoch });
        cluster.release_jobs(0);
        let status = cluster.probe_status(0);
        assert_eq!(status.headers.last(), cluster.leader.headers.last());
        assert_eq!(
            (status.voting_status, status.promised_epoch),
            (expected, epoch)
        );
    }
}

#[test]
fn log_epoch_survives_a_power_loss_at_every_operation_of_an_installation() {
    for operation_count in 0.. {
        let mut cluster = create_installing_cluster(true);
        cluster.nodes[0].disk.fail_after(operation_count);
        cluster.release_jobs(0);
        let is_installed = cluster.nodes[0].error.is_none();
        cluster.restart_node(0);
        let log_epoch = cluster.probe_status(0).get_log_epoch();
        assert_eq!(log_epoch, create_epoch(2), "operation {operation_count}");
        if is_installed {
            assert!(operation_count > 0);
            break;
        }
    }
}

#[test]
fn p3_failed_replacement_ends_the_vote_and_voids_the_earlier_admission() {
    let mut cluster = create_installing_cluster(true);
    let mut files = cluster.nodes[0].disk.export_files();
    for (name, bytes) in &mut files {
        if name.starts_with("replacement.segment-") {
            let index = bytes.len() / 2;
            bytes[index] ^= 1;
        }
    }
    cluster.nodes[0].disk.replace_files(files);
    cluster.peer_filter = Box::new(|_, message| *message = None);
    cluster.release_jobs(0);
    cluster.run_heartbeats(500);
    assert_eq!(cluster.get_metric(0, "committed_height"), 2);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
    cluster.peer_filter = Box::new(|_, _| ());
    cluster.run_heartbeats(3000);
    cluster.assert_current(0);
}

#[test]
fn replacement_is_discarded_when_a_log_supplies_the_blocks() {
    let mut cluster = create_replacing_cluster();
    let complete_log = create_lagging_cluster(300, false).nodes[1]
        .disk
        .copy_contents();
    cluster.options.storage.min_checkpoint_log_bytes = u64::MAX / 2;
    cluster.nodes[1].disk = complete_log;
    cluster.nodes[0].deferred_classes.clear();
    (0..2).for_each(|index| cluster.restart_node(index));
    cluster.run_heartbeats(1000);
    cluster.assert_current(0);
    assert_eq!(cluster.get_metric(0, "catch_up_snapshots"), 0);
    assert!(!has_replacement(&cluster));
}

#[test]
fn p3_replacement_survives_a_power_loss_at_every_disk_operation_with_a_state() {
    let mut cluster = create_lagging_cluster(300, true);
    let old_disk = cluster.nodes[0].disk.copy_contents();
    for operation_count in 0.. {
        cluster.nodes[0].disk = old_disk.copy_contents();
        cluster.restart_node(0);
        cluster.nodes[0].disk.fail_after(operation_count);
        cluster.run_heartbeats(600);
        if cluster.nodes[0].error.is_none() {
            assert!(operation_count > 20);
            return cluster.assert_current(0);
        }
        cluster.restart_node(0);
        assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
        cluster.run_heartbeats(600);
        cluster.assert_current(0);
    }
}

#[test]
fn unverified_peers_serve_after_a_restart_of_the_whole_cluster() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(5);
    let uncommitted = cluster.execute_block(cluster.leader.get_committed(), 0, true);
    cluster.nodes[0].disk.wipe_contents();
    (0..3).for_each(|index| cluster.restart_node(index));
    cluster.leader.is_admitting = false;
    cluster.start_epoch(create_epoch(4), uncommitted.version);
    cluster.run_heartbeats(200);
    assert_eq!(cluster.get_voting_status(1), VotingStatus::Unverified);
    assert_eq!(cluster.probe_versions(0), [(uncommitted.version, true)]);
    assert_eq!(cluster.probe_status(0).get_log_epoch(), 0);
    cluster.leader.is_admitting = true;
    cluster.publish_live_attempts();
    assert_eq!(cluster.probe_status(0).get_log_epoch(), create_epoch(4));
}

#[test]
fn snapshot_transfer_survives_a_power_loss_at_every_disk_operation() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(5);
    for operation_count in 0.. {
        cluster.nodes[0].disk.wipe_contents();
        cluster.restart_node(0);
        cluster.nodes[0].disk.fail_after(operation_count);
        // A peer's link probes the stopped node only every 250 ms.
        cluster.run_heartbeats(600);
        if cluster.nodes[0].error.is_none() {
            assert!(operation_count > 20);
            return cluster.assert_current(0);
        }
        cluster.restart_node(0);
        cluster.run_heartbeats(600);
        cluster.assert_current(0);
    }
}

#[test]
fn snapshot_transfer_finishes_while_blocks_commit() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(5);
    cluster.nodes[0].disk.wipe_contents();
    cluster.restart_node(0);
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    for _ in 0..30 {
        cluster.commit_blocks(1);
        for job in std::mem::take(&mut cluster.nodes[0].deferred_jobs) {
            let now = cluster.now;
            cluster.get_endpoint(0).handle_completion(now, job());
        }
    }
    assert_eq!(cluster.get_metric(0, "catch_up_snapshots"), 1);
    cluster.release_jobs(0);
    cluster.run_heartbeats(100);
    cluster.assert_current(0);
}

#[test]
fn transfer_has_pieces_in_flight_at_both_peers_and_outlasts_one_that_hangs() {
    for is_second_peer_hung in [false, true] {
        let mut cluster = Cluster::create_stopped(3);
        let storage = &mut cluster.options.storage;
        (storage.segment_count, storage.step_bytes) = (Some(16), 1);
        cluster.start_nodes();
        cluster.commit_blocks(5);
        cluster.nodes[0].disk.wipe_contents();
        for index in [1, 2] {
            cluster.nodes[index].deferred_classes = vec![JobClass::Background];
        }
        cluster.restart_node(0);
        let mut has_overlapped = false;
        for _ in 0..60 {
            let served_counts = [1, 2].map(|it| cluster.get_metric(it, "catch_up_served_requests"));
            for index in 1..3 - usize::from(is_second_peer_hung) {
                for job in std::mem::take(&mut cluster.nodes[index].deferred_jobs) {
                    let now = cluster.now;
                    cluster.get_endpoint(index).handle_completion(now, job());
                }
            }
            cluster.run_heartbeats(100);
            has_overlapped |= (1..).zip(served_counts).all(|(index, served_count)| {
                cluster.get_metric(index, "catch_up_served_requests") > served_count
            });
        }
        assert!(has_overlapped);
        cluster.assert_current(0);
        let failure_count = cluster.get_metric(0, "catch_up_failures");
        assert_eq!(failure_count, u64::from(is_second_peer_hung));
    }
}

#[test]
fn request_moves_on_from_a_peer_that_is_silent_dead_or_lacks_the_target() {
    let faults: [fn(&mut Cluster); 3] = [
        |cluster| {
            cluster.peer_filter = Box::new(|sender, message| _ = message.take_if(|_| sender == 1));
        },
        |cluster| cluster.nodes[1].is_isolated = true,
        |cluster| {
            cluster.nodes[1].disk = cluster.nodes[1].disk.copy_contents();
            cluster.nodes[1].disk.wipe_contents();
            cluster.nodes[1].deferred_classes = vec![JobClass::Background];
            cluster.restart_node(1);
        },
    ];
    for inject_fault in faults {
        let mut cluster = create_lagging_cluster(20, false);
        inject_fault(&mut cluster);
        cluster.run_heartbeats(400);
        cluster.assert_current(0);
        assert_eq!(cluster.get_metric(0, "catch_up_failures"), 1);
    }
}

#[test]
fn requests_back_off_while_no_peer_can_help() {
    let mut cluster = Cluster::create_voting(3);
    let lost = cluster.announce_next_block();
    cluster.commit_block(&lost);
    cluster.run_heartbeats(10_000);
    assert!((10..=100).contains(&cluster.get_metric(0, "catch_up_requests")));
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Voting);
}

#[test]
fn p1_altered_write_set_is_rejected_and_fetched_from_another_peer() {
    let mut cluster = Cluster::create_voting(3);
    let attempt = commit_without_contribution(&mut cluster);
    let outcome_digest = {
        let mut copy = Cluster::create_voting(1);
        copy.execute_block(attempt.live.session.base_version, 0, true);
        let report = copy.probe_status(0).versions.remove(0);
        report.outcome.unwrap().write_set_digest
    };
    cluster.peer_filter = Box::new(move |sender, message| {
        if let (1, Some(Message::CatchUp(bytes))) = (sender, message) {
            let mut altered = bytes.to_vec();
            let digest_offset = bytes
                .windows(32)
                .position(|window| window == outcome_digest.0);
            // The write set precedes its digest.
            altered[digest_offset.unwrap() - 1] ^= 1;
            *bytes = altered.into();
        }
    });
    cluster.run_heartbeats(100);
    cluster.assert_current(0);
    assert_eq!(cluster.get_metric(0, "catch_up_failures"), 1);
}

#[test]
fn p1_root_that_differs_from_a_peers_stops_the_node_before_it_votes() {
    let mut cluster = create_lagging_cluster(0, false);
    let attempt = cluster.announce_next_block();
    let mut wrong = attempt.clone();
    wrong.contributions[1].updates = UpdateListBuilder::default().finish();
    cluster.send_output(0, &wrong);
    cluster.send_output(1, &attempt);
    cluster.send_output(2, &attempt);
    cluster.nodes[0].is_isolated = true;
    cluster.commit_block(&attempt);
    cluster.commit_blocks(9);
    cluster.nodes[0].is_isolated = false;
    cluster.restart_node(0);
    cluster.run_heartbeats(100);
    cluster.assert_stopped(0, "but a peer has");
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Unverified);
}

#[test]
fn catch_up_ends_although_every_reply_arrives_after_its_timeout() {
    for is_wiped in [false, true] {
        let mut cluster = create_lagging_cluster(3, false);
        cluster.nodes[2].disk.wipe_contents();
        cluster.nodes[2].deferred_classes = vec![JobClass::Background];
        cluster.restart_node(2);
        if is_wiped {
            cluster.nodes[0].disk.wipe_contents();
            cluster.restart_node(0);
        }
        // Replica 2 refuses at once, and each reply of replica 1 takes 20 s.
        let (sender, receiver) = std::sync::mpsc::channel();
        cluster.peer_filter = Box::new(move |index, message| {
            if let Some(reply) = message.take_if(|_| index == 1) {
                sender.send(reply).unwrap();
            }
        });
        let mut replies = std::collections::VecDeque::new();
        for second in 0..600 {
            cluster.run_heartbeats(1000);
            replies.extend(receiver.try_iter().map(|reply| (second + 20, reply)));
            while let Some((_, reply)) = replies.pop_front_if(|(due, _)| *due <= second) {
                cluster.send_message(get_node_id(1), 0, reply);
            }
        }
        cluster.assert_current(0);
    }
}

#[test]
fn empty_one_of_two_replicas_copies_its_peer() {
    let mut cluster = Cluster::create_voting(2);
    cluster.commit_blocks(5);
    cluster.advance_time(100);
    cluster.nodes[0].disk.wipe_contents();
    (0..2).for_each(|index| cluster.restart_node(index));
    cluster.run_heartbeats(2000);
    cluster.assert_current(0);
}

#[test]
fn p5_record_that_does_not_apply_in_a_replay_is_fetched_from_another_peer() {
    let mut cluster = create_replaying_cluster();
    let outcome_digest = {
        let mut copy = Cluster::create_voting(1);
        copy.commit_blocks(19);
        copy.execute_block(copy.leader.get_committed(), 0, true);
        let report = copy.probe_status(0).versions.remove(0);
        report.outcome.unwrap().write_set_digest
    };
    cluster.peer_filter = Box::new(move |sender, message| {
        if let (1, Some(Message::CatchUp(bytes))) = (sender, message)
            && let Some(offset) = bytes.windows(32).position(|it| it == outcome_digest.0)
        {
            // The write set precedes its digest, and now ends within a number.
            let mut altered = bytes.to_vec();
            altered[offset - 2..offset].fill(0xff);
            *bytes = altered.into();
        }
    });
    cluster.run_heartbeats(1000);
    cluster.assert_current(0);
    assert_eq!(cluster.get_metric(0, "loaded_states"), 2);
}

#[test]
fn transfer_continues_while_its_source_is_ahead_of_the_last_heartbeat() {
    let mut cluster = create_lagging_cluster(1, false);
    cluster.peer_filter = Box::new(|_, message| *message = None);
    cluster.nodes[0].disk.wipe_contents();
    cluster.restart_node(0);
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    cluster.run_heartbeats(300);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Empty);
    cluster.nodes[0].is_isolated = true;
    cluster.commit_blocks(5);
    cluster.advance_time(100);
    cluster.release_jobs(0);
    cluster.nodes[0].is_isolated = false;
    cluster.peer_filter = Box::new(|_, _| ());
    cluster.advance_time(3000);
    assert_eq!(cluster.get_metric(0, "committed_height"), 8);
}

#[test]
fn p3_copy_of_a_peer_has_no_record_after_a_restart_until_it_is_admitted() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(3);
    cluster.nodes[0].disk.wipe_contents();
    cluster.restart_node(0);
    for is_admitting in [false, true] {
        cluster.leader.is_admitting = is_admitting;
        cluster.run_heartbeats(2000);
        cluster.restart_node(0);
        assert_eq!(cluster.get_metric(0, "durable_height"), 3);
        assert_eq!(cluster.probe_status(0).record.is_some(), is_admitting);
    }
}
