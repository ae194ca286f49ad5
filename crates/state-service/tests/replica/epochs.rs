//! Promises, heartbeat order and alignment with `start`.

use kiroa_protocol::{JobClass, Message, Phase, ReplicaHeartbeat, VotingStatus};
use kiroa_types::{Hash, NodeId};

use crate::cluster::Cluster;
use crate::leader::create_epoch;

const RIVAL: NodeId = NodeId::Coordinator(1);

#[test]
fn probe_changes_nothing() {
    let mut cluster = Cluster::create_voting(1);
    let operation_count = cluster.nodes[0].disk.get_operation_count();
    cluster.send_phase(
        RIVAL,
        0,
        Phase::Probe {
            committed_height: u64::MAX,
        },
    );
    assert_eq!(cluster.nodes[0].sent_messages.last().unwrap().0, RIVAL);
    assert_eq!(
        cluster.take_statuses(0).pop().unwrap().promised_epoch,
        create_epoch(2)
    );
    assert_eq!(cluster.nodes[0].disk.get_operation_count(), operation_count);
}

#[test]
fn lower_epoch_and_epoch_of_another_coordinator_are_rejected_with_a_status() {
    let mut cluster = Cluster::create_voting(1);
    cluster.take_statuses(0);
    for epoch in [1, 4].map(create_epoch) {
        cluster.send_phase(RIVAL, 0, Phase::Elect { epoch });
        assert_eq!(cluster.take_statuses(0)[0].promised_epoch, create_epoch(2));
    }
    let mut leadership = cluster.create_leadership(0);
    leadership.live_attempts.epoch = create_epoch(4);
    cluster.send_phase(RIVAL, 0, Phase::Lead(leadership));
    assert_eq!(cluster.take_statuses(0)[0].promised_epoch, create_epoch(2));
    assert_eq!(cluster.get_metric(0, "rejected_directives"), 3);
}

#[test]
fn p3_election_is_answered_after_the_promise_and_pending_blocks_are_durable() {
    let mut cluster = Cluster::create_voting(1);
    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    let in_flight = cluster.execute_block(cluster.leader.get_committed(), 0, true);
    cluster.execute_block(in_flight.version, 0, true);
    cluster.take_statuses(0);
    cluster.send_phase(
        RIVAL,
        0,
        Phase::Elect {
            epoch: create_epoch(3),
        },
    );
    assert_eq!(cluster.take_statuses(0), []);

    cluster.release_jobs(0);
    let statuses = cluster.take_statuses(0);
    assert_eq!(statuses.len(), 1);
    assert_eq!(
        (statuses[0].promised_epoch, statuses[0].get_log_epoch()),
        (create_epoch(3), create_epoch(2))
    );
    cluster.restart_node(0);
    let status = cluster.probe_status(0);
    assert_eq!(status.promised_epoch, create_epoch(3));
    assert_eq!(status.versions, statuses[0].versions);
    assert_eq!(cluster.probe_versions(0), [(in_flight.version, true)]);
}

#[test]
fn p3_deposed_coordinator_gets_nothing_logged_after_a_promise() {
    let mut cluster = Cluster::create_voting(1);
    let base = cluster.leader.get_committed();
    let resolving = cluster.announce_block(base, 0, true);
    cluster.nodes[0].deferred_classes = vec![JobClass::Critical];
    cluster.send_output(0, &resolving);
    cluster.send_phase(
        RIVAL,
        0,
        Phase::Elect {
            epoch: create_epoch(3),
        },
    );
    cluster.release_jobs(0);
    cluster.execute_block(base, 0, true);
    assert_eq!(cluster.probe_versions(0), []);
}

#[test]
fn empty_replica_promises_durably() {
    let mut cluster = Cluster::create_voting(3);
    cluster.nodes[0].disk.wipe_contents();
    cluster.restart_node(0);
    cluster.take_statuses(0);
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    cluster.send_phase(
        RIVAL,
        0,
        Phase::Elect {
            epoch: create_epoch(5),
        },
    );
    assert_eq!(cluster.take_statuses(0), []);
    cluster.release_jobs(0);
    assert_eq!(cluster.take_statuses(0)[0].promised_epoch, create_epoch(5));
    cluster.restart_node(0);
    let status = cluster.probe_status(0);
    assert_eq!(
        (status.voting_status, status.promised_epoch),
        (VotingStatus::Empty, create_epoch(5))
    );
}

#[test]
fn p5_overtaken_heartbeat_is_ignored() {
    let mut cluster = Cluster::create_voting(1);
    let id = cluster.leader.issue_id();
    cluster.take_statuses(0);
    let committed_height = 0;
    cluster.send_phase(NodeId::Coordinator(0), 0, Phase::Probe { committed_height });
    let newer_id = cluster.take_statuses(0).pop().unwrap().heartbeat;
    let phase = Phase::Elect {
        epoch: create_epoch(4),
    };
    let message = Message::ReplicaHeartbeat(ReplicaHeartbeat {
        id,
        phase,
        latency: Default::default(),
    });
    cluster.send_message(NodeId::Coordinator(0), 0, message);
    assert!(id < newer_id);
    assert_eq!(cluster.take_statuses(0), []);
    assert_eq!(cluster.probe_status(0).promised_epoch, create_epoch(2));
}

#[test]
fn leader_is_silent_a_lease_after_its_last_heartbeat() {
    let mut cluster = Cluster::create_voting(1);
    cluster.advance_time(299);
    cluster.send_phase(
        RIVAL,
        0,
        Phase::Elect {
            epoch: create_epoch(1),
        },
    );
    assert!(!cluster.probe_status(0).is_leader_silent);
    cluster.advance_time(1);
    assert!(cluster.probe_status(0).is_leader_silent);
    cluster.publish_live_attempts();
    assert!(!cluster.probe_status(0).is_leader_silent);
    cluster.advance_time(1000);
    cluster.restart_node(0);
    assert!(!cluster.probe_status(0).is_leader_silent);
}

#[test]
fn alignment_truncates_only_the_records_above_start() {
    let mut cluster = Cluster::create_voting(1);
    let adopted = cluster.execute_block(cluster.leader.get_committed(), 0, true);
    cluster.execute_block(adopted.version, 0, true);
    cluster.start_epoch(create_epoch(3), adopted.version);
    cluster.restart_node(0);
    assert_eq!(cluster.probe_status(0).get_log_epoch(), create_epoch(3));
    assert_eq!(cluster.probe_versions(0), [(adopted.version, true)]);
    cluster.commit_block(&adopted);
    let rival = cluster.execute_block(adopted.version, 1, true);
    cluster.commit_block(&rival);
    cluster.assert_current(0);
}

#[test]
fn conflicting_records_stay_until_their_replacement_is_fetched() {
    let mut cluster = Cluster::create_voting(3);
    let base = cluster.leader.get_committed();
    let loser = cluster.announce_block(base, 0, true);
    cluster.send_output(0, &loser);
    cluster.nodes[0].is_isolated = true;
    cluster.start_epoch(create_epoch(3), base);
    let first = cluster.execute_block(base, 1, true);
    let second = cluster.execute_block(first.version, 1, true);
    cluster.nodes[0].is_isolated = false;
    cluster.peer_filter = Box::new(|_, message| *message = None);
    cluster.start_epoch(create_epoch(4), second.version);
    cluster.run_heartbeats(500);
    assert_eq!(cluster.probe_status(0).get_log_epoch(), create_epoch(2));
    assert_eq!(cluster.probe_versions(0), [(loser.version, true)]);

    cluster.peer_filter = Box::new(|_, _| ());
    cluster.run_heartbeats(3000);
    cluster.restart_node(0);
    assert_eq!(cluster.probe_status(0).get_log_epoch(), create_epoch(4));
    let expected = [(first.version, true), (second.version, true)];
    assert_eq!(cluster.probe_versions(0), expected);
}

#[test]
fn alignment_keeps_records_above_start_that_the_epoch_committed() {
    let mut cluster = Cluster::create_voting(1);
    let base = cluster.leader.get_committed();
    let first = cluster.execute_block(base, 0, true);
    cluster.execute_block(first.version, 0, true);
    cluster.leader.commit_attempt(&first);
    cluster.leader.is_sending_roots = true;
    cluster.start_epoch(create_epoch(3), base);
    cluster.assert_current(0);
    assert_eq!(cluster.probe_versions(0), []);
}

#[test]
fn p5_leader_whose_start_conflicts_with_a_commit_is_not_followed() {
    let mut cluster = Cluster::create_voting(1);
    let base = cluster.leader.get_committed();
    cluster.commit_blocks(1);
    cluster.leader.headers.truncate(1);
    cluster.start_epoch(create_epoch(3), base.derive_child(&Hash::ZERO));
    let status = cluster.probe_status(0);
    assert_eq!(
        (status.get_log_epoch(), status.headers[0].version.height),
        (create_epoch(2), 1)
    );
}

#[test]
fn committed_header_of_another_history_stops_the_node() {
    let mut cluster = Cluster::create_voting(1);
    let base = cluster.leader.get_committed();
    cluster.commit_blocks(1);
    cluster.leader.headers.truncate(1);
    let rival = cluster.leader.add_attempt(base, 1, true);
    cluster.commit_block(&rival);
    cluster.assert_stopped(0, "another history");
}

#[test]
fn withheld_lease_makes_the_leader_silent_at_once() {
    let mut cluster = Cluster::create_voting(1);
    let mut leadership = cluster.create_leadership(0);
    leadership.is_lease_withheld = true;
    cluster.send_phase(cluster.leader.get_node(), 0, Phase::Lead(leadership));
    assert!(cluster.probe_status(0).is_leader_silent);
    cluster.publish_live_attempts();
    assert!(!cluster.probe_status(0).is_leader_silent);
}

#[test]
fn pause_of_the_replica_does_not_make_the_leader_silent() {
    let mut cluster = Cluster::create_voting(1);
    cluster.now += std::time::Duration::from_secs(5);
    assert!(!cluster.probe_status(0).is_leader_silent);
    cluster.advance_time(300);
    assert!(cluster.probe_status(0).is_leader_silent);
}

#[test]
fn probe_of_the_leader_drops_the_live_attempts_until_it_leads_the_replica_again() {
    let mut cluster = Cluster::create_voting(3);
    let attempt = cluster.announce_next_block();
    cluster.probe_status(0);
    assert_eq!(cluster.get_metric(0, "live_attempts"), 1);
    let committed_height = 0;
    cluster.send_phase(
        cluster.leader.get_node(),
        0,
        Phase::Probe { committed_height },
    );
    assert_eq!(cluster.get_metric(0, "live_attempts"), 0);
    for index in [1, 2] {
        cluster.send_output(index, &attempt);
    }
    cluster.commit_block(&attempt);
    cluster.commit_blocks(2);
    cluster.run_heartbeats(300);
    cluster.assert_current(0);
}

#[test]
fn replica_that_its_leader_drops_keeps_no_unlogged_version_or_output() {
    let mut cluster = Cluster::create_voting(3);
    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    let mut base = cluster.leader.get_committed();
    // Block 1 occupies the log, block 2 stays staged, and block 4 waits for the missing block 3.
    for height in 1..=4 {
        let attempt = cluster.announce_block(base, 0, true);
        if height != 3 {
            cluster.send_output(0, &attempt);
        }
        cluster.commit_block(&attempt);
        base = attempt.version;
    }
    let list_counts = |cluster: &mut Cluster| {
        ["staged_versions", "collected_outputs"].map(|name| cluster.get_metric(0, name))
    };
    assert_eq!(list_counts(&mut cluster), [2, 1]);
    let committed_height = 4;
    cluster.send_phase(
        cluster.leader.get_node(),
        0,
        Phase::Probe { committed_height },
    );
    cluster.release_jobs(0);
    assert_eq!(cluster.get_metric(0, "committed_height"), 1);
    assert_eq!(list_counts(&mut cluster), [0, 0]);
}
