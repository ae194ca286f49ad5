//! Replicas that all have damage repair each other, while they run, start or stop.

use kiroa_protocol::VotingStatus;
use kiroa_state_service::{RecoveryRequest, ReplicaRequest, ReplicaResponse};
use kiroa_storage::Disk;
use kiroa_trie::decode_segment;
use kiroa_types::Key;

use crate::{
    cluster::Cluster,
    leader::{create_base_header, create_key},
};

const KEY_COUNT: u64 = 200;
/// Holds the index of the records, but not the records.
const PAGED_MEMORY_BYTES: u64 = 4000;

/// Returns voters with one segment of several buckets.
fn create_cluster(replica_count: usize, memory_bytes: u64) -> Cluster {
    let mut cluster = Cluster::create_stopped(replica_count);
    let storage = &mut cluster.options.storage;
    (storage.memory_bytes, storage.segment_count) = (memory_bytes, Some(1));
    storage.max_piece_bytes = 1 << 20;
    (cluster.leader.counters).insert(create_base_header().version, (0..KEY_COUNT).collect());
    cluster.start_nodes();
    cluster
}

/// Flips a bit in the first or the last record of the only segment file of replica `index`.
fn corrupt_record(cluster: &Cluster, index: usize, is_first: bool) {
    let disk = &cluster.nodes[index].disk;
    let mut files = disk.export_files().into_iter();
    let (name, bytes) = files.find(|it| it.0.starts_with("segment-")).unwrap();
    let offset = match is_first {
        true => bytes.len() - decode_segment(&bytes).unwrap().1.len() + 20,
        false => bytes.len() - 1,
    };
    disk.corrupt_bit(&name, 8 * offset as u64);
}

fn list_keys() -> Vec<Key> {
    (0..KEY_COUNT).map(create_key).collect()
}

fn restart_all(cluster: &mut Cluster) {
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.endpoint = None);
    (0..cluster.nodes.len()).for_each(|index| cluster.restart_node(index));
}

fn has_quarantine(cluster: &Cluster, index: usize) -> bool {
    let names = cluster.nodes[index].disk.list_files().unwrap();
    names.iter().any(|name| name.starts_with("damaged."))
}

#[track_caller]
fn assert_repaired(cluster: &mut Cluster, index: usize) {
    cluster.assert_current(index);
    assert!(!has_quarantine(cluster, index));
    assert!(cluster.get_metric(index, "found_damage") > 0);
    let counts = ["damaged_files", "catch_up_snapshots"].map(|it| cluster.get_metric(index, it));
    assert_eq!(counts, [0, 0]);
}

#[test]
fn running_replicas_with_different_damaged_buckets_of_one_segment_repair_each_other() {
    let mut cluster = create_cluster(2, PAGED_MEMORY_BYTES);
    cluster.commit_blocks(5);
    restart_all(&mut cluster);
    (0..2).for_each(|index| corrupt_record(&cluster, index, index == 0));
    cluster.run_heartbeats(100);
    let attempt = cluster.announce_next_block();
    for index in 0..2 {
        cluster.send_read(index, &attempt, 0, &list_keys());
    }
    cluster.run_heartbeats(10_000);
    (0..2).for_each(|index| assert_repaired(&mut cluster, index));
}

#[test]
fn starting_replicas_with_different_damaged_buckets_of_one_segment_repair_each_other() {
    for block_count in [0, 3, 60] {
        let mut cluster = create_cluster(2, u64::MAX);
        cluster.commit_blocks(block_count);
        cluster.run_heartbeats(1000);
        (0..2).for_each(|index| corrupt_record(&cluster, index, index == 0));
        restart_all(&mut cluster);
        cluster.run_heartbeats(3000);
        (0..2).for_each(|index| assert_repaired(&mut cluster, index));
    }
}

#[test]
fn starting_replicas_repair_each_other_whatever_the_number_of_damaged_segments() {
    let mut cluster = Cluster::create_stopped(2);
    cluster.options.storage.segment_count = Some(256);
    (cluster.leader.counters).insert(create_base_header().version, (0..KEY_COUNT).collect());
    cluster.start_nodes();
    cluster.commit_blocks(1);
    cluster.run_heartbeats(1000);
    for (index, node) in cluster.nodes.iter().enumerate() {
        let names = node.disk.export_files().into_keys();
        let names = Vec::from_iter(names.filter(|it| it.starts_with("segment-")));
        assert_eq!(names.len(), 256);
        for name in names.iter().skip(index).step_by(2) {
            node.disk.remove_file(name).unwrap();
        }
    }
    restart_all(&mut cluster);
    cluster.run_heartbeats(3000);
    (0..2).for_each(|index| assert_repaired(&mut cluster, index));
}

#[test]
fn start_repairs_a_segment_from_peers_that_have_pruned_its_version() {
    let mut cluster = create_cluster(3, u64::MAX);
    // No peer merges its segment beyond that version.
    cluster.options.storage.min_checkpoint_log_bytes = 1 << 30;
    restart_all(&mut cluster);
    cluster.run_heartbeats(300);
    cluster.commit_blocks(1);
    cluster.run_heartbeats(1000);
    cluster.nodes[0].is_isolated = true;
    cluster.commit_blocks(cluster.options.retained_version_count as u64 + 1);
    cluster.nodes[0].is_isolated = false;
    corrupt_record(&cluster, 0, true);
    cluster.restart_node(0);
    cluster.run_heartbeats(3000);
    assert_repaired(&mut cluster, 0);
}

#[test]
fn p1_start_keeps_its_files_if_a_peers_records_do_not_give_its_root() {
    let mut cluster = create_cluster(2, u64::MAX);
    cluster.commit_blocks(3);
    cluster.run_heartbeats(1000);
    let key = *list_keys().iter().min().unwrap();
    cluster.peer_filter = Box::new(move |_, message| {
        if let Some(kiroa_protocol::Message::CatchUp(bytes)) = message
            && let Some(offset) = bytes.windows(32).position(|window| window == key.0)
        {
            let mut changed = bytes.to_vec();
            changed[offset + 31] ^= 1;
            *bytes = changed.into();
        }
    });
    (0..2).for_each(|index| corrupt_record(&cluster, index, index == 0));
    let files = cluster.nodes[0].disk.export_files();
    restart_all(&mut cluster);
    cluster.advance_time(100);
    assert_ne!(cluster.get_voting_status(0), VotingStatus::Unverified);
    let segment = &files["segment-0000000000000000"];
    assert!(
        cluster.nodes[0]
            .disk
            .export_files()
            .values()
            .any(|it| it == segment)
    );
}

/// Replica 1 has an old disk and replica 2 was down, so only replica 0 has the last blocks.
#[test]
fn p3_damaged_replica_keeps_its_files_beside_unverified_peers_that_lack_its_last_commit() {
    for name in ["manifest", "headers", "log-0000000000000000"] {
        let mut cluster = Cluster::create_voting(3);
        cluster.commit_blocks(1);
        let old_files = cluster.nodes[1].disk.export_files();
        cluster.nodes[2].is_isolated = true;
        cluster.commit_blocks(3);
        cluster.nodes[2].is_isolated = false;
        cluster.nodes[1].disk.replace_files(old_files);
        cluster.nodes[0].disk.corrupt_bit(name, 100);
        restart_all(&mut cluster);
        cluster.advance_time(30_000);
        assert!(!has_quarantine(&cluster, 0), "{name}");
        let status = cluster.probe_status(0);
        assert_eq!(status.voting_status, VotingStatus::Loading);
        assert!(status.damage.unwrap().contains(name));
        // A recovery must leave it out instead of waiting for its load.
        let request = ReplicaRequest::Recovery(RecoveryRequest::GetEvidence);
        let Ok(ReplicaResponse::Evidence(evidence)) = cluster.send_request(0, request) else {
            panic!("expected evidence");
        };
        assert!(evidence.is_log_stalled && evidence.voting_status == VotingStatus::Empty);
        // It must not start below this height without the operator's consent.
        assert!(cluster.get_metric(0, "announced_height") >= 3, "{name}");
    }
}

/// One faulty disk must not stop a partition, so the damaged replica gives up a block that no peer has.
/// A second faulty disk can hide that the block was acknowledged, since all files are then the same.
/// See `journal/f106-read-errors-discard-only-replica.md`.
#[test]
fn acknowledged_block_beside_an_old_disk_has_the_files_of_an_unacknowledged_one() {
    let runs = [false, true].map(|has_old_disk| {
        let mut cluster = Cluster::create_voting(3);
        cluster.commit_blocks(1);
        cluster.run_heartbeats(1000);
        let old_files = cluster.nodes[1].disk.export_files();
        cluster.nodes[1].is_isolated = !has_old_disk;
        cluster.nodes[2].is_isolated = true;
        cluster.execute_block(cluster.leader.get_committed(), 0, true);
        let heights = [0, 1].map(|index| cluster.get_metric(index, "durable_height"));
        assert_eq!(heights, [2, 1 + u64::from(has_old_disk)]);
        if has_old_disk {
            cluster.nodes[1].disk.replace_files(old_files);
        }
        cluster.nodes[0].disk.corrupt_bit("manifest", 100);
        let files = Vec::from_iter(cluster.nodes.iter().map(|it| it.disk.export_files()));
        cluster
            .nodes
            .iter_mut()
            .for_each(|it| it.is_isolated = false);
        restart_all(&mut cluster);
        cluster.advance_time(30_000);
        assert!(has_quarantine(&cluster, 0));
        files
    });
    assert!(runs[0] == runs[1]);
}

#[test]
fn clean_stop_completes_a_repair_that_needs_a_peer_or_fails_without_one() {
    for is_peer_running in [true, false] {
        let mut cluster = create_cluster(3, PAGED_MEMORY_BYTES);
        cluster.commit_blocks(3);
        corrupt_record(&cluster, 0, true);
        // The stop finds only this, and then the flipped bit.
        cluster.nodes[0].disk.remove_file("identity").unwrap();
        cluster.nodes[0].is_isolated = !is_peer_running;
        let now = cluster.now;
        (cluster.get_endpoint(0)).handle_request(now, 0, ReplicaRequest::Stop);
        cluster.run_heartbeats(15_000);
        if !is_peer_running {
            cluster.assert_stopped(0, "its repair needs a peer's copy");
            continue;
        }
        assert_eq!(cluster.nodes[0].error, None);
        assert_eq!(cluster.nodes[0].responses, [Ok(ReplicaResponse::Done)]);
        for (name, bytes) in cluster.nodes[0].disk.export_files() {
            assert!(!name.starts_with("segment-") || decode_segment(&bytes).is_ok());
        }
    }
}

/// A known issue; see docs/known-issues.md. Every block is intact in the logs of two replicas.
#[test]
#[should_panic(expected = "replicas that wait for an operator: [0, 1]")]
fn majority_that_starts_with_different_damaged_log_records_is_repaired() {
    let list_waiting_replicas = |damaged_count: usize| {
        let mut cluster = Cluster::create_stopped(3);
        cluster.options.storage.min_checkpoint_log_bytes = 1 << 30;
        cluster.start_nodes();
        cluster.commit_blocks(10);
        cluster.run_heartbeats(1000);
        for (node, header) in cluster.nodes[..damaged_count]
            .iter()
            .zip(&cluster.leader.headers[3..])
        {
            let find_record = |(name, bytes): (String, Vec<u8>)| {
                let offset = bytes.windows(32).position(|it| it == header.block_hash.0)?;
                name.starts_with("log-").then_some((name, offset))
            };
            let mut files = node.disk.export_files().into_iter();
            let (name, offset) = files.find_map(find_record).unwrap();
            node.disk.corrupt_bit(&name, 8 * offset as u64);
        }
        restart_all(&mut cluster);
        cluster.run_heartbeats(60_000);
        assert!(cluster.nodes.iter().all(|node| node.error.is_none()));
        Vec::from_iter((0..3).filter(|&it| cluster.get_voting_status(it) != VotingStatus::Voting))
    };
    assert_eq!(list_waiting_replicas(1), []);
    let indexes = list_waiting_replicas(2);
    assert!(
        indexes.is_empty(),
        "replicas that wait for an operator: {indexes:?}"
    );
}
