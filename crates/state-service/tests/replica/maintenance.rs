//! Checkpoints and idleness.

use std::time::Duration;

use kiroa_protocol::{JobClass, VotingStatus};
use kiroa_state_service::{ReplicaRequest, ReplicaResponse};
use kiroa_storage::{Disk, TransferPiece, TransferRequest};

use crate::cluster::Cluster;

#[test]
fn log_stays_bounded_when_the_replica_is_never_idle() {
    let mut cluster = Cluster::create_voting(1);
    let mut parent = cluster.execute_block(cluster.leader.get_committed(), 0, true);
    let mut peak_bytes = [0; 2];
    for index in 0..1200 {
        let child = cluster.execute_block(parent.version, 0, true);
        cluster.commit_block(&std::mem::replace(&mut parent, child));
        let used_bytes = cluster.nodes[0].disk.count_used_bytes();
        peak_bytes[index / 600] = peak_bytes[index / 600].max(used_bytes);
    }
    assert!(cluster.get_metric(0, "checkpoints") >= 10);
    // Only the header file grows, by 256 bytes a block.
    assert!(
        peak_bytes[1] <= peak_bytes[0] + 600 * 256 + (32 << 10),
        "{peak_bytes:?}"
    );
    cluster.restart_node(0);
    cluster.commit_block(&parent);
    cluster.assert_current(0);
}

#[test]
fn checkpoint_finishes_step_by_step_without_further_blocks() {
    let mut cluster = Cluster::create_voting(1);
    cluster.commit_blocks(3);
    cluster.advance_time(20);
    cluster.options.storage.min_checkpoint_log_bytes = cluster.get_metric(0, "log_bytes");
    cluster.options.checkpoint_step_interval = Duration::from_millis(100);
    cluster.restart_node(0);
    cluster.advance_time(150);
    assert_eq!(cluster.get_metric(0, "checkpoints"), 0);
    cluster.advance_time(400);
    assert_eq!(cluster.get_metric(0, "checkpoints"), 1);
}

#[test]
fn stalled_checkpoint_does_not_stall_commits() {
    let mut cluster = Cluster::create_voting(1);
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    cluster.commit_blocks(100);
    cluster.assert_current(0);
    assert_eq!(
        cluster.nodes[0].deferred_jobs.len(),
        1,
        "the checkpoint step"
    );
}

#[test]
fn idle_replica_only_probes_its_disk_twice_a_second() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(3);
    cluster.run_heartbeats(1000);
    cluster.take_statuses(0);
    let (job_count, files) = (
        cluster.nodes[0].job_count,
        cluster.nodes[0].disk.export_files(),
    );
    cluster.run_heartbeats(1000);
    assert_eq!(cluster.nodes[0].job_count, job_count + 2);
    assert_eq!(cluster.nodes[0].sent_messages, []);
    assert!(cluster.nodes[0].disk.export_files() == files);
    cluster.advance_time(300);
    let job_count = cluster.nodes[0].job_count;
    let probe_at = cluster.get_endpoint(0).poll_timeout().unwrap();
    cluster.advance_time((probe_at - cluster.now).as_millis() as u64);
    assert_eq!(cluster.nodes[0].job_count, job_count + 1);
    assert_eq!(
        cluster.get_endpoint(0).poll_timeout(),
        Some(probe_at + Duration::from_millis(500))
    );
}

/// Returns replicas with 300 blocks whose old headers are only in the header file.
fn create_scrubbed_cluster(replica_count: usize) -> Cluster {
    let mut cluster = Cluster::create_stopped(replica_count);
    cluster.options.scrub_step_interval = Duration::from_millis(1);
    cluster.options.scrub_pass_interval = Duration::from_secs(2);
    cluster.start_nodes();
    cluster.commit_blocks(300);
    cluster.run_heartbeats(1000);
    cluster
}

fn corrupt_header(cluster: &Cluster, index: usize, height: u64) {
    (cluster.nodes[index].disk).corrupt_bit("headers", height * 256 * 8 + 77);
}

#[test]
fn two_replicas_with_damaged_headers_fill_an_empty_third_and_repair_each_other() {
    let mut cluster = create_scrubbed_cluster(3);
    corrupt_header(&cluster, 0, 3);
    corrupt_header(&cluster, 1, 7);
    cluster.nodes[2].disk.wipe_contents();
    cluster.restart_node(2);
    cluster.run_heartbeats(5000);
    assert_eq!(cluster.get_voting_status(2), VotingStatus::Voting);
    for index in 0..3 {
        assert_eq!(
            cluster.get_metric(index, "found_damage"),
            u64::from(index < 2)
        );
        assert_eq!(cluster.probe_status(index).damage, None);
    }
    let read_headers =
        |index: usize| cluster.nodes[index].disk.export_files()["headers"][..8 * 256].to_vec();
    assert!(read_headers(0) == read_headers(1) && read_headers(1) == read_headers(2));
}

#[test]
fn replica_without_peers_repairs_its_checkpoint_and_log_and_names_a_damaged_header() {
    let mut cluster = create_scrubbed_cluster(1);
    for name in cluster.nodes[0].disk.export_files().keys() {
        cluster.nodes[0].disk.corrupt_bit(name, 77);
    }
    cluster.run_heartbeats(6000);
    let damage = cluster.probe_status(0).damage.unwrap();
    assert!(
        damage.contains("headers is damaged: the header of height 0"),
        "{damage}"
    );
    // The other kind is the retained blocks in the damaged sectors, which no peer can supply.
    assert_eq!(cluster.get_metric(0, "damaged_files"), 2);
    cluster.restart_node(0);
    cluster.commit_blocks(1);
    cluster.assert_current(0);
}

#[test]
fn recent_damaged_header_is_repaired_from_memory_and_otherwise_stops_a_restart() {
    let mut cluster = create_scrubbed_cluster(1);
    corrupt_header(&cluster, 0, 150);
    cluster.run_heartbeats(3000);
    assert_eq!(cluster.get_metric(0, "found_damage"), 1);
    cluster.restart_node(0);
    cluster.commit_blocks(1);
    cluster.assert_current(0);

    corrupt_header(&cluster, 0, 150);
    cluster.restart_node(0);
    cluster.assert_stopped(0, "the header of height 150 is invalid");
}

#[test]
fn lagging_peer_supplies_a_damaged_header() {
    let mut cluster = create_scrubbed_cluster(3);
    cluster.nodes[1].is_isolated = true;
    cluster.commit_blocks(5);
    // Without a leader, the peer does not catch up.
    cluster.advance_time(5000);
    cluster.restart_node(1);
    (cluster.nodes[1].is_isolated, cluster.nodes[2].is_isolated) = (false, true);
    corrupt_header(&cluster, 0, 3);
    cluster.advance_time(12_000);
    assert_eq!(cluster.get_metric(1, "committed_height"), 300);
    let counts = ["found_damage", "damaged_files"].map(|name| cluster.get_metric(0, name));
    assert_eq!(counts, [1, 0]);
}

fn create_retaining_cluster() -> Cluster {
    let mut cluster = Cluster::create_stopped(3);
    cluster.options.scrub_step_interval = Duration::from_millis(1);
    cluster.options.scrub_pass_interval = Duration::from_secs(1);
    cluster.options.storage.retained_block_count = 1000;
    cluster.options.storage.max_retained_bytes = 1 << 30;
    cluster.start_nodes();
    cluster.commit_blocks(20);
    cluster
}

/// Returns the heights up to 20 whose blocks replica `index` does not serve.
fn list_lost_heights(cluster: &mut Cluster, index: usize) -> Vec<u64> {
    let is_lost = |&height: &u64| {
        let request = ReplicaRequest::Transfer(TransferRequest::LoggedBlock { height });
        let Ok(ReplicaResponse::Piece(TransferPiece::LoggedBlock(record))) =
            cluster.send_request(index, request)
        else {
            panic!("expected a logged block");
        };
        record.is_none()
    };
    (1..=20).filter(is_lost).collect()
}

/// No replica has the first segment, and only replica 2 has the second.
#[test]
fn repaired_replicas_restore_every_lost_block_that_a_peer_has() {
    let mut cluster = create_retaining_cluster();
    for (index, segment_count) in [2, 2, 1].into_iter().enumerate() {
        let disk = &cluster.nodes[index].disk;
        let names = disk.export_files().into_keys();
        for name in names
            .filter(|name| name.starts_with("log-"))
            .take(segment_count)
        {
            disk.remove_file(&name).unwrap();
        }
    }
    cluster.run_heartbeats(20_000);
    let expected = list_lost_heights(&mut cluster, 2);
    assert!((1..10).contains(&expected.len()), "{expected:?}");
    for index in 0..2 {
        assert_eq!(list_lost_heights(&mut cluster, index), expected);
    }
}

#[test]
fn replaced_replica_copies_the_longest_history_of_its_peers() {
    for repaired_index in 0..2 {
        let mut cluster = create_retaining_cluster();
        let disk = &cluster.nodes[repaired_index].disk;
        disk.remove_file("log-0000000000001000").unwrap();
        cluster.run_heartbeats(4000);
        assert!(get_retained_height(&mut cluster, repaired_index) > 1);
        cluster.nodes[2].disk.wipe_contents();
        cluster.restart_node(2);
        cluster.run_heartbeats(1000);
        assert_eq!(get_retained_height(&mut cluster, 2), 1);
    }
}

/// Returns a cluster whose replica 2 has copied a state while the only holder of some blocks was silent.
fn create_cluster_with_omitted_blocks() -> Cluster {
    let mut cluster = create_retaining_cluster();
    cluster.nodes[1].is_isolated = true;
    (cluster.nodes[0].disk.remove_file("log-0000000000001000")).unwrap();
    cluster.nodes[2].disk.wipe_contents();
    cluster.restart_node(2);
    cluster.run_heartbeats(30_000);
    cluster.assert_current(2);
    assert!(!list_lost_heights(&mut cluster, 2).is_empty());
    assert_eq!(cluster.get_metric(2, "damaged_files"), 0);
    cluster
}

#[test]
fn replaced_replica_fetches_the_blocks_of_a_silent_peer_once_it_answers() {
    let mut cluster = create_cluster_with_omitted_blocks();
    cluster.nodes[1].is_isolated = false;
    cluster.run_heartbeats(5000);
    assert_eq!(list_lost_heights(&mut cluster, 2), [0; 0]);
    cluster.restart_node(2);
    cluster.run_heartbeats(3000);
    assert_eq!(list_lost_heights(&mut cluster, 2), [0; 0]);
    assert_eq!(cluster.get_metric(2, "found_damage"), 0);

    cluster.options.storage.retained_block_count = 4;
    cluster.restart_node(2);
    cluster.run_heartbeats(300);
    cluster.commit_blocks(30);
    cluster.run_heartbeats(3000);
    cluster.assert_current(2);
    let names = cluster.nodes[2].disk.list_files().unwrap();
    assert!(!names.iter().any(|it| it.starts_with("block")), "{names:?}");
}

#[test]
fn replaced_replica_fetches_the_blocks_of_a_silent_peer_after_a_restart() {
    let mut cluster = create_cluster_with_omitted_blocks();
    cluster.restart_node(2);
    cluster.nodes[1].is_isolated = false;
    cluster.run_heartbeats(5000);
    assert_eq!(list_lost_heights(&mut cluster, 2), [0; 0]);
}

#[test]
fn replaced_replica_stores_any_number_of_omitted_blocks_in_few_files() {
    let mut cluster = Cluster::create_stopped(3);
    let storage = &mut cluster.options.storage;
    (storage.retained_block_count, storage.max_retained_bytes) = (1 << 20, 1 << 40);
    (storage.step_bytes, storage.log_segment_bytes) = (1 << 20, 1 << 20);
    storage.min_checkpoint_log_bytes = 1 << 20;
    let options = cluster.options;
    for index in [2, 1, 0] {
        cluster.options.storage.retained_block_count = if index == 0 { 4 } else { 1 << 20 };
        cluster.restart_node(index);
    }
    cluster.options = options;
    cluster.start_epoch(
        crate::leader::create_epoch(2),
        crate::leader::create_base_header().version,
    );
    cluster.commit_blocks(17_000);
    cluster.run_heartbeats(1000);
    cluster.nodes[1].is_isolated = true;
    cluster.nodes[2].disk.wipe_contents();
    cluster.restart_node(2);
    cluster.run_heartbeats(30_000);
    assert!(get_retained_height(&mut cluster, 2) > 16_400);
    cluster.nodes[1].is_isolated = false;
    cluster.run_heartbeats(5000);
    assert_eq!(list_lost_heights(&mut cluster, 2), [0; 0]);
    assert!(cluster.nodes[2].disk.list_files().unwrap().len() < 100);
}

fn get_retained_height(cluster: &mut Cluster, index: usize) -> u64 {
    let request = TransferRequest::Blocks {
        first_height: 1,
        last_height: 0,
        should_hold_log: false,
    };
    match cluster.send_request(index, ReplicaRequest::Transfer(request)) {
        Ok(ReplicaResponse::Piece(TransferPiece::Blocks {
            retained_height, ..
        })) => retained_height,
        response => panic!("expected blocks, got {response:?}"),
    }
}

#[test]
fn log_of_an_interrupted_transfer_is_held_and_then_released() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.options.storage.max_held_log_bytes = 1 << 30;
    cluster.start_nodes();
    let create_request = |should_hold_log| {
        ReplicaRequest::Transfer(TransferRequest::Blocks {
            first_height: 1,
            last_height: 1,
            should_hold_log,
        })
    };
    cluster.send_request(0, create_request(true)).unwrap();
    for (idle_ms, is_retained) in [(0, true), (61_000, false)] {
        cluster.run_heartbeats(idle_ms);
        cluster.commit_blocks(40);
        cluster.run_heartbeats(1000);
        let Ok(ReplicaResponse::Piece(TransferPiece::Blocks { blocks, .. })) =
            cluster.send_request(0, create_request(false))
        else {
            panic!("expected a piece");
        };
        assert_eq!(!blocks.is_empty(), is_retained);
    }
}

/// `kiroa recover` ends its wait for a copy only while this counter stands still.
#[test]
fn refusals_do_not_count_as_received_bytes() {
    let mut cluster = Cluster::create_voting(3);
    (1..3).for_each(|index| cluster.nodes[index].is_isolated = true);
    cluster.commit_blocks(3);
    (0..3).for_each(|index| cluster.nodes[index].is_isolated = index == 0);
    cluster.run_heartbeats(3000);
    assert!(cluster.get_metric(1, "catch_up_served_requests") > 0);
    assert_eq!(cluster.get_metric(2, "catch_up_bytes"), 0);
}

#[test]
fn large_reply_whose_first_bytes_are_late_is_not_requested_from_a_second_peer() {
    let mut cluster = Cluster::create_stopped(3);
    let storage = &mut cluster.options.storage;
    (storage.step_bytes, storage.max_piece_bytes) = (1 << 20, 1 << 20);
    (cluster.leader.counters).insert(
        crate::leader::create_base_header().version,
        (0..1000).collect(),
    );
    cluster.start_nodes();
    let reply_count = std::rc::Rc::new(std::cell::Cell::new(0));
    let counter = reply_count.clone();
    cluster.peer_filter = Box::new(move |_, message| {
        let is_large = |it: &mut _| matches!(it, kiroa_protocol::Message::CatchUp(bytes) if bytes.len() > 16 << 10);
        counter.set(counter.get() + u32::from(message.take_if(is_large).is_some()));
    });
    cluster.nodes[2].disk.wipe_contents();
    cluster.restart_node(2);
    cluster.run_heartbeats(1000);
    assert_eq!(reply_count.get(), 1);
    cluster.peer_filter = Box::new(|_, _| ());
    cluster.run_heartbeats(2000);
    cluster.assert_current(2);
}

#[test]
fn repeated_request_for_a_slow_piece_starts_no_second_job() {
    let mut cluster = Cluster::create_voting(3);
    cluster.commit_blocks(3);
    for node in &mut cluster.nodes[..2] {
        node.deferred_classes = vec![JobClass::Background];
    }
    cluster.nodes[2].disk.wipe_contents();
    cluster.restart_node(2);
    cluster.run_heartbeats(10_000);
    assert!(cluster.get_metric(2, "catch_up_requests") > 4);
    for index in 0..2 {
        assert_eq!(cluster.get_metric(index, "catch_up_served_requests"), 1);
    }
    (0..2).for_each(|index| cluster.release_jobs(index));
    cluster.run_heartbeats(1000);
    cluster.assert_current(2);
}
