//! Replicas whose records are on disk.

use kiroa_protocol::{Body, JobClass, Message, ReadId, ReadRefusal};
use kiroa_state_service::{RecoveryRequest, ReplicaRequest, ReplicaResponse};
use kiroa_types::KeyList;

use crate::cluster::{Cluster, get_node_id};
use crate::leader::{SHARD, list_keys};

/// Holds the index of the 40 records, but not the records.
const MEMORY_BYTES: u64 = 1700;

pub(crate) fn create_paged_cluster(replica_count: usize) -> Cluster {
    let mut cluster = Cluster::create_stopped(replica_count);
    let storage = &mut cluster.options.storage;
    (storage.memory_bytes, storage.segment_count) = (MEMORY_BYTES, Some(1));
    storage.max_piece_bytes = 1 << 20;
    cluster.start_nodes();
    cluster
}

/// Returns a sole replica with the lowest limit that holds its index.
fn create_cluster_without_cache() -> Cluster {
    let mut cluster = create_paged_cluster(1);
    cluster.options.storage.memory_bytes = 0;
    loop {
        cluster.options.storage.memory_bytes += 20;
        cluster.restart_node(0);
        if cluster.nodes[0].error.is_none() {
            break;
        }
    }
    cluster.run_heartbeats(300);
    cluster
}

/// Returns the name of the only segment file of a replica, and the offset of its last record's value.
fn locate_last_value(cluster: &Cluster, index: usize) -> (String, usize) {
    let files = cluster.nodes[index].disk.export_files().into_iter();
    let segments = Vec::from_iter(files.filter(|(name, _)| name.starts_with("segment-")));
    let [(name, bytes)] = &segments[..] else {
        panic!("expected one segment, found {}", segments.len());
    };
    let (header, _) = kiroa_trie::decode_segment(bytes).unwrap();
    (name.clone(), header.count_bytes() - 1)
}

fn corrupt_last_value(cluster: &Cluster, index: usize) {
    let (name, offset) = locate_last_value(cluster, index);
    cluster.nodes[index]
        .disk
        .corrupt_bit(&name, 8 * offset as u64);
}

fn set_segment_unreadable(cluster: &Cluster, is_unreadable: bool) {
    let ((name, last_offset), disk) = (locate_last_value(cluster, 0), &cluster.nodes[0].disk);
    (0..=last_offset).for_each(|offset| disk.set_unreadable(&name, offset, is_unreadable));
}

fn send_keys(cluster: &mut Cluster, height: u64) {
    let keys = KeyList::from_keys(&list_keys());
    cluster.send_message(SHARD, 0, Message::OpenKeys { height, keys });
}

fn take_subscriptions(cluster: &mut Cluster) -> Vec<bool> {
    let messages = cluster.nodes[0].sent_messages.drain(..);
    Vec::from_iter(messages.filter_map(|(peer, message)| match message {
        Message::KeySubscription { is_subscribed } if peer == SHARD => Some(is_subscribed),
        _ => None,
    }))
}

#[test]
fn p2_cold_read_waits_in_a_disk_job_while_blocks_commit() {
    let mut cluster = create_paged_cluster(1);
    let attempt = cluster.announce_next_block();
    cluster.nodes[0].deferred_classes = vec![JobClass::Disk { height: 2 }];
    let child = cluster.announce_block(attempt.version, 0, true);
    cluster.send_read(0, &child, 0, &list_keys());
    cluster.send_output(0, &attempt);
    cluster.commit_block(&attempt);
    assert_eq!(cluster.take_read_replies(0, &child), []);
    cluster.assert_current(0);
    cluster.release_jobs(0);
    cluster.assert_read_answered(0, &child);
    assert!(cluster.get_metric(0, "bucket_reads") > 0);
}

#[test]
fn only_a_paged_replica_subscribes_to_keys() {
    let (mut paged, mut resident) = (create_paged_cluster(1), Cluster::create_voting(1));
    for (cluster, expected) in [(&mut paged, true), (&mut resident, false)] {
        cluster.commit_blocks(3);
        send_keys(cluster, 4);
        // A link repeats a message that is not acknowledged.
        let mut subscriptions = take_subscriptions(cluster);
        subscriptions.dedup();
        assert_eq!(subscriptions, [expected]);
    }
}

#[test]
fn staging_waits_for_the_keys_of_its_height_only() {
    let mut cluster = create_paged_cluster(1);
    cluster.nodes[0].deferred_classes = vec![JobClass::Disk { height: 2 }];
    send_keys(&mut cluster, 2);
    let first = cluster.execute_block(cluster.leader.get_committed(), 0, true);
    let second = cluster.execute_block(first.version, 0, true);
    assert_eq!(cluster.probe_versions(0), [(first.version, true)]);
    cluster.release_jobs(0);
    assert_eq!(cluster.probe_versions(0)[1], (second.version, true));
}

#[test]
fn p2_sole_replica_refuses_a_failed_read_and_continues_once_its_file_is_readable() {
    let mut cluster = create_paged_cluster(1);
    set_segment_unreadable(&cluster, true);
    let attempt = cluster.execute_block(cluster.leader.get_committed(), 0, true);
    cluster.send_read(0, &attempt, 0, &list_keys());
    cluster.run_heartbeats(2000);
    assert_eq!(
        cluster.take_read_replies(0, &attempt)[0],
        Err(ReadRefusal::NotCaughtUp)
    );
    assert_eq!(cluster.probe_versions(0), []);
    assert_eq!(cluster.get_metric(0, "damaged_files"), 1);
    set_segment_unreadable(&cluster, false);
    cluster.run_heartbeats(500);
    assert_eq!(cluster.probe_versions(0), [(attempt.version, true)]);
    cluster.commit_block(&attempt);
    cluster.run_heartbeats(1000);
    cluster.assert_current(0);
    assert_eq!(cluster.get_metric(0, "damaged_files"), 0);
}

#[test]
fn p2_damaged_record_is_refused_and_restored_from_a_peer() {
    let mut cluster = create_paged_cluster(3);
    corrupt_last_value(&cluster, 0);
    let attempt = cluster.announce_next_block();
    cluster.send_read(0, &attempt, 0, &list_keys());
    assert_eq!(
        cluster.take_read_replies(0, &attempt),
        [Err(ReadRefusal::NotCaughtUp)]
    );
    cluster.send_read(0, &attempt, 1, &list_keys());
    cluster.assert_read_answered(0, &attempt);
    let counts =
        ["repaired_segments", "catch_up_snapshots"].map(|name| cluster.get_metric(0, name));
    assert_eq!(counts, [1, 0]);
}

#[test]
fn blocked_replica_copies_a_state_once_no_peer_retains_its_version() {
    let mut cluster = create_paged_cluster(3);
    // The peers keep the log, so catch-up alone would fetch records that cannot be staged.
    cluster.options.storage.retained_block_count = 1000;
    cluster.options.storage.max_retained_bytes = 1 << 30;
    (0..3).for_each(|index| cluster.restart_node(index));
    cluster.run_heartbeats(300);
    set_segment_unreadable(&cluster, true);
    cluster.nodes[0].is_isolated = true;
    cluster.commit_blocks(3 * cluster.options.retained_version_count as u64);
    cluster.nodes[0].is_isolated = false;
    cluster.run_heartbeats(5000);
    cluster.assert_current(0);
    let counts =
        ["repaired_segments", "catch_up_snapshots"].map(|name| cluster.get_metric(0, name));
    assert_eq!(counts, [0, 1]);
}

#[test]
fn start_reads_no_record_also_after_blocks_from_a_resident_peer() {
    let mut cluster = Cluster::create_voting(3);
    let storage = &mut cluster.options.storage;
    (storage.memory_bytes, storage.min_checkpoint_log_bytes) = (MEMORY_BYTES, 1 << 30);
    cluster.restart_node(0);
    cluster.run_heartbeats(300);
    cluster.nodes[0].is_isolated = true;
    cluster.commit_blocks(3);
    cluster.nodes[0].is_isolated = false;
    cluster.run_heartbeats(1000);
    cluster.assert_current(0);
    assert_eq!(cluster.get_metric(0, "catch_up_records"), 3);
    let disk = cluster.nodes[0].disk.clone();
    for (name, bytes) in disk.export_files() {
        if let Ok((header, records)) = kiroa_trie::decode_segment(&bytes) {
            let offsets = header.count_bytes() - records.len()..header.count_bytes();
            offsets.for_each(|offset| disk.set_unreadable(&name, offset, true));
        }
    }
    cluster.restart_node(0);
    assert_eq!(cluster.get_metric(0, "committed_height"), 3);
    assert_eq!(cluster.get_metric(0, "catch_up_snapshots"), 0);
}

#[test]
fn memory_below_the_index_stops_the_replica_and_keeps_its_state() {
    let mut cluster = create_paged_cluster(3);
    cluster.commit_blocks(3);
    cluster.run_heartbeats(100);
    cluster.options.storage.memory_bytes = 100;
    cluster.restart_node(0);
    cluster.assert_stopped(
        0,
        "storage.memory_bytes leaves the store 100; raise it by at least",
    );
    cluster.options.storage.memory_bytes = MEMORY_BYTES;
    cluster.restart_node(0);
    cluster.run_heartbeats(300);
    cluster.assert_current(0);
    assert_eq!(cluster.get_metric(0, "catch_up_snapshots"), 0);
}

#[test]
fn keys_of_a_preloaded_batch_are_opened_before_it_is_ordered() {
    let mut cluster = create_paged_cluster(1);
    assert_eq!(cluster.get_metric(0, "bucket_reads"), 0);
    cluster.send_message(
        SHARD,
        0,
        Message::StoreKeys(KeyList::from_keys(&list_keys())),
    );
    assert!(cluster.get_metric(0, "bucket_reads") > 0);
}

#[test]
fn buckets_of_one_replicas_read_spare_the_others_their_disks() {
    let mut cluster = create_paged_cluster(3);
    let attempt = cluster.announce_next_block();
    (0..3).for_each(|index| cluster.send_read(index, &attempt, 0, &list_keys()[..1]));
    let replies = [0, 1, 2].map(|index| cluster.take_read_replies(index, &attempt));
    assert!(replies[0][0].is_ok() && replies.iter().all(|it| *it == replies[0]));
    let counts = [0, 1, 2]
        .map(|index| ["bucket_reads", "imported_buckets"].map(|it| cluster.get_metric(index, it)));
    assert_eq!(counts, [[1, 0], [0, 1], [0, 1]]);
}

#[test]
fn lagging_replica_imports_the_buckets_of_a_block_only_when_it_approaches_that_block() {
    let mut cluster = create_paged_cluster(3);
    cluster.nodes[2].is_isolated = true;
    cluster.commit_blocks(12);
    let import_class = JobClass::Disk { height: 13 };
    cluster.nodes[2].is_isolated = false;
    cluster.nodes[2].deferred_classes = vec![JobClass::Background, import_class];
    cluster.run_heartbeats(300);
    let job_count = cluster.nodes[2].deferred_jobs.len();
    let (height, buckets) = (13, vec![0; 100].into());
    cluster.send_message(get_node_id(0), 2, Message::OpenBuckets { height, buckets });
    assert_eq!(cluster.nodes[2].deferred_jobs.len(), job_count);
    cluster.nodes[2].deferred_classes = vec![import_class];
    for job in std::mem::take(&mut cluster.nodes[2].deferred_jobs) {
        let now = cluster.now;
        cluster.get_endpoint(2).handle_completion(now, job());
    }
    cluster.run_heartbeats(1000);
    cluster.assert_current(2);
    assert_eq!(cluster.nodes[2].deferred_jobs.len(), 1);
}

#[test]
fn replicas_divide_the_keys_of_a_preloaded_batch() {
    let mut cluster = create_paged_cluster(3);
    let keys = KeyList::from_keys(&list_keys()[..1]);
    let read_counts = [0, 1, 2].map(|index| {
        cluster.nodes[index].deferred_classes = vec![JobClass::Disk { height: u64::MAX }];
        cluster.send_message(SHARD, index, Message::StoreKeys(keys.clone()));
        // Its result is withheld, so that no peer gets the bucket.
        cluster.nodes[index].deferred_jobs.remove(0)();
        cluster.get_metric(index, "bucket_reads")
    });
    assert_eq!(read_counts.iter().sum::<u64>(), 1);
}

#[test]
fn parked_read_does_not_repeat_the_reads_that_open_its_keys() {
    let mut cluster = create_paged_cluster(1);
    let parent = cluster.announce_next_block();
    cluster.nodes[0].deferred_classes = vec![JobClass::Disk { height: 2 }];
    let child = cluster.announce_block(parent.version, 0, true);
    cluster.send_read(0, &child, 0, &list_keys());
    assert_eq!(cluster.nodes[0].deferred_jobs.len(), 1);
}

#[test]
fn p2_hashing_is_repeated_after_a_failed_read_and_a_recovery_does_not_wait_for_it() {
    let mut cluster = create_cluster_without_cache();
    let is_log_stalled = |cluster: &mut Cluster| {
        let request = ReplicaRequest::Recovery(RecoveryRequest::GetEvidence);
        let Ok(ReplicaResponse::Evidence(evidence)) = cluster.send_request(0, request) else {
            panic!("expected evidence");
        };
        evidence.is_log_stalled
    };
    cluster.nodes[0].deferred_classes = vec![JobClass::Critical];
    let attempt = cluster.execute_block(cluster.leader.get_committed(), 0, true);
    while cluster.get_metric(0, "staged_versions") == 0 {
        let (job, now) = (cluster.nodes[0].deferred_jobs.remove(0), cluster.now);
        cluster.get_endpoint(0).handle_completion(now, job());
        cluster.advance_time(1);
    }
    assert!(!is_log_stalled(&mut cluster));
    set_segment_unreadable(&cluster, true);
    cluster.release_jobs(0);
    cluster.run_heartbeats(1000);
    assert_eq!(cluster.probe_versions(0), [(attempt.version, true)]);
    assert_eq!(cluster.probe_status(0).versions[0].outcome, None);
    assert!(is_log_stalled(&mut cluster));
    set_segment_unreadable(&cluster, false);
    cluster.run_heartbeats(500);
    assert!(cluster.probe_status(0).versions[0].outcome.is_some());
    assert!(!is_log_stalled(&mut cluster));
    cluster.commit_block(&attempt);
    cluster.assert_current(0);
}

#[test]
fn staging_waits_for_a_merge_while_the_changes_exceed_the_memory_limit() {
    let mut cluster = create_cluster_without_cache();
    cluster.nodes[0].deferred_classes = vec![JobClass::Background];
    let blocked = (0..8).find_map(|_| {
        let attempt = cluster.execute_block(cluster.leader.get_committed(), 0, true);
        let is_staged = cluster.probe_versions(0) == [(attempt.version, true)];
        if is_staged {
            cluster.commit_block(&attempt);
        }
        (!is_staged).then_some(attempt)
    });
    let attempt = blocked.expect("the overlay has grown without a bound");
    assert!(attempt.version.height > 1);
    cluster.release_jobs(0);
    assert_eq!(cluster.probe_versions(0), [(attempt.version, true)]);
}

#[test]
fn hedge_and_retry_of_a_read_share_its_disk_job() {
    let mut cluster = create_paged_cluster(1);
    cluster.nodes[0].deferred_classes = vec![JobClass::Disk { height: 1 }];
    let retired = cluster.announce_next_block();
    (0..2).for_each(|retry| cluster.send_read(0, &retired, retry, &list_keys()));
    cluster.leader.remove_attempt(&retired);
    let retry = cluster.announce_next_block();
    cluster.send_read(0, &retry, 0, &list_keys());
    assert_eq!(cluster.nodes[0].deferred_jobs.len(), 1);
    cluster.release_jobs(0);
    cluster.assert_read_answered(0, &retry);
    assert_eq!(cluster.get_metric(0, "answered_reads"), 1);
}

#[test]
fn routine_merge_waits_for_the_commit_unless_it_is_overdue() {
    for (cycle_bytes, is_overdue) in [(1 << 30, false), (1, true)] {
        let mut cluster = create_paged_cluster(1);
        let storage = &mut cluster.options.storage;
        (
            storage.min_checkpoint_log_bytes,
            storage.checkpoint_log_percent,
        ) = (cycle_bytes, 1 << 30);
        cluster.restart_node(0);
        cluster.run_heartbeats(300);
        let initial_bytes = cluster.get_metric(0, "merged_bytes");
        let attempt = cluster.execute_block(cluster.leader.get_committed(), 0, true);
        let has_merged = cluster.get_metric(0, "merged_bytes") > initial_bytes;
        assert_eq!(has_merged, is_overdue);
        cluster.commit_block(&attempt);
        assert!(cluster.get_metric(0, "merged_bytes") > initial_bytes);
    }
}

#[test]
fn read_opens_its_credited_keys_in_its_own_job_and_only_a_paged_replica_stays_subscribed() {
    for (mut cluster, is_paged) in [
        (create_paged_cluster(1), true),
        (Cluster::create_voting(1), false),
    ] {
        let attempt = cluster.announce_next_block();
        let request = attempt.create_message(Body::PagedReadRequest {
            id: ReadId { slice: 0, retry: 0 },
            version: attempt.live.read_version,
            keys: KeyList::default(),
            credited_keys: KeyList::from_keys(&list_keys()),
        });
        cluster.send_message(SHARD, 0, request);
        assert_eq!(cluster.get_metric(0, "answered_reads"), 1);
        assert_eq!(cluster.get_metric(0, "bucket_reads") > 0, is_paged);
        assert_eq!(take_subscriptions(&mut cluster).contains(&false), !is_paged);
    }
}

#[test]
fn paged_replica_subscribes_before_the_first_block() {
    for (mut cluster, is_paged) in [
        (create_paged_cluster(1), true),
        (Cluster::create_voting(1), false),
    ] {
        assert_eq!(take_subscriptions(&mut cluster).contains(&true), is_paged);
    }
}

/// A known issue; see docs/known-issues.md. The overlay and the cache always get half the size of the index.
#[test]
#[should_panic(expected = "above its limit of")]
fn store_stays_within_a_limit_that_barely_holds_its_index() {
    let measure_peak_bytes = |cluster: &mut Cluster| {
        let commit_block = |_| {
            cluster.commit_blocks(1);
            cluster.run_heartbeats(100);
            cluster.get_metric(0, "store_bytes")
        };
        (0..20).map(commit_block).max().unwrap()
    };
    assert!(measure_peak_bytes(&mut create_paged_cluster(1)) <= MEMORY_BYTES);
    let mut cluster = create_cluster_without_cache();
    let peak_bytes = measure_peak_bytes(&mut cluster);
    cluster.assert_current(0);
    let limit_bytes = cluster.options.storage.memory_bytes;
    assert!(
        peak_bytes <= limit_bytes,
        "the store has {peak_bytes} bytes, above its limit of {limit_bytes}"
    );
}
