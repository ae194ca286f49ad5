//! A replica that returns after a recovery, further behind than the headers of a heartbeat reach.

use kiroa_protocol::{JobClass, RECOVERY_EPOCH_STEP, ReadRefusal, VotingStatus};
use kiroa_state_service::ReplicaRequest;

use crate::{catch_up::run_deferred_jobs, cluster::Cluster, leader::create_epoch};

const OLD_EPOCH: u64 = create_epoch(2);
const RECOVERY_EPOCH: u64 = OLD_EPOCH + RECOVERY_EPOCH_STEP;
const GET_ROOT: ReplicaRequest = ReplicaRequest::GetRoot { height: None };

/// Runs `extend_chain` at height 3, isolates replica 0, and recovers the others at height 3.
fn create_recovered_cluster(extend_chain: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster = Cluster::create_stopped(3);
    cluster.options.storage.min_checkpoint_log_bytes = u64::MAX / 2;
    cluster.leader.is_sending_roots = true;
    cluster.start_nodes();
    cluster.commit_blocks(3);
    let old_disks = [1, 2].map(|index| (index, cluster.nodes[index].disk.copy_contents()));
    extend_chain(&mut cluster);
    cluster.nodes[0].is_isolated = true;
    for (index, disk) in old_disks {
        cluster.nodes[index].disk = disk;
        cluster.restart_node(index);
    }
    cluster.leader.headers.truncate(4);
    cluster.start_epoch(RECOVERY_EPOCH, cluster.leader.get_committed());
    cluster
}

fn commit_rival_blocks(cluster: &mut Cluster, block_count: u64) {
    for _ in 0..block_count {
        let attempt = cluster.execute_block(cluster.leader.get_committed(), 1, true);
        cluster.commit_block(&attempt);
    }
}

/// Connects replica 0 to the leader, and drops all messages between replicas.
fn connect_leader(cluster: &mut Cluster) {
    cluster.peer_filter = Box::new(|_, message| *message = None);
    cluster.nodes[0].is_isolated = false;
    cluster.run_heartbeats(500);
}

fn connect_peers(cluster: &mut Cluster) {
    cluster.peer_filter = Box::new(|_, _| ());
    cluster.run_heartbeats(3000);
}

#[test]
fn log_with_given_up_blocks_keeps_its_epoch_and_answers_no_request() {
    for is_restarted in [false, true] {
        let mut cluster = create_recovered_cluster(|cluster| cluster.commit_blocks(5));
        commit_rival_blocks(&mut cluster, 30);
        if is_restarted {
            cluster.restart_node(0);
        }
        connect_leader(&mut cluster);
        assert_eq!(cluster.probe_status(0).log_epoch, OLD_EPOCH);
        assert_eq!(
            cluster.send_request(0, GET_ROOT),
            Err(ReadRefusal::NotCaughtUp)
        );
        connect_peers(&mut cluster);
        cluster.assert_stopped(0, "another history");
        cluster.restart_node(0);
        assert_eq!(cluster.probe_status(0).log_epoch, OLD_EPOCH);
    }
}

#[test]
fn log_that_conflicts_with_a_start_after_a_recovery_stops_the_node() {
    let mut cluster = create_recovered_cluster(|cluster| cluster.commit_blocks(5));
    commit_rival_blocks(&mut cluster, 2);
    cluster.start_epoch(
        RECOVERY_EPOCH + create_epoch(2),
        cluster.leader.get_committed(),
    );
    commit_rival_blocks(&mut cluster, 30);
    connect_leader(&mut cluster);
    cluster.assert_stopped(0, "another history");
}

#[test]
fn header_from_before_a_recovery_commits_no_block_after_it() {
    let mut cluster = create_recovered_cluster(|cluster| {
        cluster.advance_time(100);
        cluster.nodes[0].deferred_classes = vec![JobClass::Log];
        cluster.commit_blocks(1);
    });
    commit_rival_blocks(&mut cluster, 30);
    connect_leader(&mut cluster);
    cluster.release_jobs(0);
    assert_eq!(cluster.get_metric(0, "committed_height"), 3);
    connect_peers(&mut cluster);
    cluster.assert_current(0);
}

#[test]
fn copy_of_given_up_blocks_takes_no_epoch_and_does_not_vote() {
    let mut cluster = create_recovered_cluster(|cluster| {
        cluster.commit_blocks(5);
        cluster.leader.is_admitting = false;
        cluster.nodes[0].disk.wipe_contents();
        cluster.restart_node(0);
        cluster.run_heartbeats(1000);
        cluster.leader.is_admitting = true;
    });
    cluster.leader.is_admitting = false;
    assert_eq!(cluster.get_metric(0, "committed_height"), 8);
    connect_leader(&mut cluster);
    let status = cluster.probe_status(0);
    assert_eq!(
        (status.log_epoch, status.voting_status),
        (0, VotingStatus::Unverified)
    );
    cluster.leader.is_admitting = true;
    cluster.run_heartbeats(500);
    cluster.assert_stopped(0, "recovered without it");
    cluster.leader.is_admitting = false;
    cluster.restart_node(0);
    assert_eq!(cluster.probe_status(0).log_epoch, 0);
}

/// Empties replica 0, and runs `job_count` jobs of its transfer.
fn begin_transfer(cluster: &mut Cluster, job_count: usize) {
    cluster.nodes[0].disk.wipe_contents();
    cluster.restart_node(0);
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    cluster.run_heartbeats(300);
    run_deferred_jobs(cluster, job_count);
    assert_eq!(cluster.get_voting_status(0), VotingStatus::Empty);
}

#[test]
fn transfer_of_given_up_blocks_restarts_although_the_chain_stays_below_them() {
    for (is_restarted, rival_count) in [(false, 0), (true, 0), (false, 2), (true, 2)] {
        for job_count in 1..=5 {
            let mut cluster = create_recovered_cluster(|cluster| {
                cluster.commit_blocks(5);
                begin_transfer(cluster, job_count);
            });
            commit_rival_blocks(&mut cluster, rival_count);
            if is_restarted {
                cluster.restart_node(0);
            }
            connect_leader(&mut cluster);
            cluster.release_jobs(0);
            connect_peers(&mut cluster);
            assert_eq!(cluster.get_voting_status(0), VotingStatus::Voting);
            cluster.assert_current(0);
        }
    }
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "has copied given-up blocks")]
fn empty_replica_copies_no_given_up_blocks_from_a_peer_that_has_not_exited_yet() {
    let mut cluster = create_recovered_cluster(|cluster| cluster.commit_blocks(5));
    cluster.leader.is_admitting = false;
    cluster.nodes[0].is_isolated = false;
    cluster.nodes[2].disk.wipe_contents();
    cluster.restart_node(2);
    cluster.run_heartbeats(1000);
    let height = cluster.get_metric(2, "committed_height");
    assert!(height <= 3, "replica 2 has copied given-up blocks");
}

#[test]
fn transfer_continues_while_its_source_is_ahead_of_the_last_heartbeat() {
    let mut cluster = create_recovered_cluster(|_| ());
    cluster.peer_filter = Box::new(|_, message| *message = None);
    cluster.nodes[0].is_isolated = false;
    begin_transfer(&mut cluster, 0);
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
fn prefix_of_the_recovered_chain_catches_up() {
    for resubmitted_count in [0, 5] {
        let mut cluster =
            create_recovered_cluster(|cluster| cluster.commit_blocks(resubmitted_count));
        cluster.commit_blocks(resubmitted_count);
        commit_rival_blocks(&mut cluster, 30);
        connect_leader(&mut cluster);
        connect_peers(&mut cluster);
        cluster.assert_current(0);
        assert!(cluster.send_request(0, GET_ROOT).is_ok());
    }
}

/// The replica collects every output but the first, and no heartbeat has the header of that block.
#[test]
fn log_with_given_up_blocks_stops_the_node_although_the_header_of_its_target_is_unknown() {
    let mut cluster = create_recovered_cluster(|cluster| cluster.commit_blocks(5));
    commit_rival_blocks(&mut cluster, 30);
    connect_leader(&mut cluster);
    let mut attempts = vec![cluster.announce_block(cluster.leader.get_committed(), 1, true)];
    for index in [1, 2] {
        cluster.send_output(index, &attempts[0]);
    }
    for index in 0..10 {
        let base = attempts[index].live.session.derive_version();
        attempts.push(cluster.execute_block(base, 1, true));
    }
    for attempt in &attempts {
        cluster.leader.commit_attempt(attempt);
    }
    cluster.run_heartbeats(3000);
    connect_peers(&mut cluster);
    cluster.run_heartbeats(20_000);
    cluster.assert_stopped(0, "another history");
}
