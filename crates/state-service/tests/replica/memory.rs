//! The memory of a replica that lags or catches up.

use kiroa_protocol::{Body, Envelope, JobClass, ReadId, Tag};
use kiroa_types::{AttemptId, Hash, KeyList, NodeId, SessionId};

use crate::{cluster::Cluster, leader::create_key};

#[test]
fn lagging_replica_stays_within_its_pool_and_fetches_what_it_dropped() {
    const POOL_BYTES: u64 = 2000;
    let mut cluster = Cluster::create_stopped(3);
    cluster.options.pool_bytes = POOL_BYTES;
    cluster.options.storage.min_checkpoint_log_bytes = u64::MAX / 2;
    cluster.start_nodes();
    cluster.nodes[0].deferred_classes = vec![JobClass::Critical, JobClass::Background];
    for _ in 0..100 {
        cluster.commit_blocks(1);
        let reserved_bytes = cluster.get_metric(0, "pool_bytes");
        assert!(reserved_bytes <= POOL_BYTES, "{reserved_bytes} bytes");
    }
    assert!((2..20).contains(&cluster.get_metric(0, "collected_outputs")));
    cluster.release_jobs(0);
    cluster.run_heartbeats(2000);
    cluster.assert_current(0);
    assert_eq!(cluster.get_metric(0, "catch_up_snapshots"), 0);
    assert_eq!(cluster.get_metric(0, "pool_bytes"), 0);
}

#[test]
fn replica_that_cannot_log_stages_only_what_its_pool_holds() {
    let mut cluster = Cluster::create_stopped(3);
    cluster.options.pool_bytes = 20_000;
    cluster.options.storage.min_checkpoint_log_bytes = u64::MAX / 2;
    cluster.start_nodes();
    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    cluster.commit_blocks(50);
    // A version takes over 4 KiB.
    assert!((1..=5).contains(&cluster.get_metric(0, "staged_versions")));
    cluster.release_jobs(0);
    cluster.run_heartbeats(2000);
    cluster.assert_current(0);
}

#[test]
fn store_that_outgrows_its_limit_in_a_replay_is_paged_out_before_the_next() {
    let mut cluster = Cluster::create_stopped(3);
    let storage = &mut cluster.options.storage;
    (storage.min_checkpoint_log_bytes, storage.segment_count) = (u64::MAX / 2, Some(1));
    cluster.options.catch_up_reply_bytes = 1 << 20;
    cluster.start_nodes();
    (cluster.nodes[0].is_isolated, cluster.leader.is_adding_keys) = (true, true);
    cluster.commit_blocks(200);
    cluster.advance_time(2000);
    // One reply has all blocks. A replay takes a quarter of them, and exceeds the store's limit.
    (
        cluster.options.pool_bytes,
        cluster.options.storage.memory_bytes,
    ) = (32_000, 4000);
    cluster.nodes[0].is_isolated = false;
    cluster.restart_node(0);
    cluster.run_heartbeats(5000);
    cluster.assert_current(0);
    assert_eq!(cluster.get_metric(0, "catch_up_replays"), 1);
    assert!(cluster.get_metric(0, "bucket_reads") > 0);
}

#[test]
fn chain_of_proposals_is_staged_without_room_in_the_pool() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.options.pool_bytes = 1;
    cluster.start_nodes();
    let mut tip = cluster.leader.get_committed();
    for _ in 0..4 {
        tip = cluster.execute_block(tip, 0, false).version;
    }
    assert_eq!(cluster.probe_versions(0).last(), Some(&(tip, false)));
}

#[test]
fn messages_of_unannounced_attempts_take_a_quarter_of_the_pool() {
    const POOL_BYTES: u64 = 80_000;
    let mut cluster = Cluster::create_stopped(1);
    cluster.options.pool_bytes = POOL_BYTES;
    cluster.start_nodes();
    let version = cluster.leader.get_committed();
    for height in 1..100 {
        let session = SessionId {
            height,
            base_version: version,
            block_hash: Hash::ZERO,
        };
        let attempt = AttemptId {
            epoch: 1 << 32,
            sequence: height,
            plan_hash: Hash::ZERO,
        };
        let request = Body::ReadRequest {
            id: ReadId { slice: 0, retry: 0 },
            version,
            keys: KeyList::from_keys(&[Hash::ZERO; 100]),
        };
        let envelope = Envelope::new(Tag { session, attempt }, request);
        cluster.send_message(NodeId::Shard(0), 0, envelope.into());
    }
    let byte_count = cluster.get_metric(0, "pool_bytes");
    assert!(
        (POOL_BYTES / 8..=POOL_BYTES / 4).contains(&byte_count),
        "{byte_count} bytes"
    );
}

/// A known issue; see docs/known-issues.md. A leader multiplies the window by the number of partitions.
#[test]
#[should_panic(expected = "proposals in one partition take")]
fn proposals_within_the_window_fit_the_pool_if_all_their_keys_are_in_one_partition() {
    const POOL_BYTES: u64 = 100_000;
    const MEMORY_PER_BLOCK_BYTE: u64 = 10;
    // Returns the reserved bytes once the partition has `window_count` times its window in proposals.
    let stage_proposals = |window_count: u64| {
        let mut cluster = Cluster::create_stopped(1);
        (
            cluster.options.pool_bytes,
            cluster.options.pending_block_bytes,
        ) = (POOL_BYTES, POOL_BYTES);
        cluster.start_nodes();
        let mut tip = (cluster.execute_block(cluster.leader.get_committed(), 0, false)).version;
        let block_bytes = (cluster.get_metric(0, "pool_bytes")).div_ceil(MEMORY_PER_BLOCK_BYTE);
        while (tip.height + 1) * block_bytes <= window_count * cluster.probe_status(0).window_bytes
        {
            tip = cluster.execute_block(tip, 0, false).version;
        }
        assert_eq!(cluster.probe_versions(0).last(), Some(&(tip, false)));
        cluster.get_metric(0, "pool_bytes")
    };
    assert!((POOL_BYTES / 2..=POOL_BYTES).contains(&stage_proposals(1)));
    let byte_count = stage_proposals(2);
    assert!(
        byte_count <= POOL_BYTES,
        "proposals in one partition take {byte_count} bytes"
    );
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "parked reads hold")]
fn parked_reads_fit_the_pool() {
    const POOL_BYTES: u64 = 80_000;
    let mut cluster = Cluster::create_stopped(1);
    cluster.options.pool_bytes = POOL_BYTES;
    cluster.start_nodes();
    let keys = Vec::from_iter((0..1000).map(create_key));
    let mut tip = cluster.announce_next_block().version;
    for _ in 0..8 {
        let attempt = cluster.announce_block(tip, 0, true);
        cluster.send_read(0, &attempt, 0, &keys);
        tip = attempt.version;
    }
    let byte_count = cluster.get_metric(0, "parked_reads") * size_of_val(&keys[..]) as u64;
    assert!(
        byte_count <= POOL_BYTES,
        "parked reads hold {byte_count} bytes of keys"
    );
}

/// A known issue; see docs/known-issues.md. The replica is cut off once it has the requests.
#[test]
#[should_panic(expected = "the links hold")]
fn unacknowledged_replies_fit_the_pool() {
    const POOL_BYTES: u64 = 80_000;
    let mut cluster = Cluster::create_stopped(1);
    cluster.options.pool_bytes = POOL_BYTES;
    cluster.start_nodes();
    cluster.nodes[0].deferred_classes = vec![JobClass::Critical];
    let keys = [create_key(1); 2000];
    for variant in 0..32 {
        let attempt = cluster.announce_block(cluster.leader.get_committed(), variant, false);
        cluster.send_read(0, &attempt, 0, &keys);
    }
    cluster.nodes[0].is_isolated = true;
    cluster.release_jobs(0);
    let byte_count = cluster.get_metric(0, "link_pending_bytes");
    assert!(
        byte_count <= POOL_BYTES,
        "the links hold {byte_count} bytes"
    );
}
