//! Reads, staging, logging and speculation.

use kiroa_protocol::{Body, JobClass, Message, ReadId, ReadRefusal, Stage};
use kiroa_types::{Hash, KeyList, NodeId, UpdateListBuilder, Value, limits::MAX_LIVE_SESSIONS};

use crate::{
    cluster::Cluster,
    leader::{create_key, list_keys},
};

#[test]
fn p1_block_is_reported_once_with_its_root_and_receipts() {
    let mut cluster = Cluster::create_voting(1);
    cluster.take_statuses(0);
    let attempt = cluster.execute_block(cluster.leader.get_committed(), 0, true);
    cluster.commit_block(&attempt);
    cluster.advance_time(100);
    let statuses = cluster.take_statuses(0);
    assert_eq!((statuses.len(), statuses[0].headers.len()), (1, 1));
    let report = &statuses[0].versions[0];
    let outcome = report.outcome.as_ref().unwrap();
    assert!(report.is_durable);
    assert_eq!(outcome.root, cluster.leader.compute_root(attempt.version));
    assert_eq!(report.receipts, Some(attempt.get_receipts()));
    let expected = [
        Stage::Collected,
        Stage::Staged,
        Stage::Logged,
        Stage::Hashed,
    ];
    assert_eq!(cluster.nodes[0].stages, expected.map(|stage| (1, stage)));
}

#[test]
fn p3_block_is_not_durable_or_committed_before_its_fsync() {
    let mut cluster = Cluster::create_voting(1);
    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    let attempt = cluster.execute_block(cluster.leader.get_committed(), 0, true);
    assert_eq!(cluster.probe_versions(0), [(attempt.version, false)]);
    cluster.commit_block(&attempt);
    assert_eq!(cluster.get_metric(0, "committed_height"), 0);
    assert_eq!(cluster.get_metric(0, "replica_lag_blocks"), 1);
    cluster.release_jobs(0);
    cluster.assert_current(0);
}

#[test]
fn blocks_staged_during_an_fsync_share_the_next_one() {
    let mut cluster = Cluster::create_voting(1);
    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    let mut version = cluster.leader.get_committed();
    for _ in 0..5 {
        version = cluster.execute_block(version, 0, true).version;
    }
    let job_count = cluster.nodes[0].job_count;
    cluster.release_jobs(0);
    assert_eq!(cluster.nodes[0].job_count, job_count + 1);
    assert_eq!(cluster.get_metric(0, "durable_height"), 5);
}

#[test]
fn p2_read_is_parked_until_its_base_is_staged_and_does_not_wait_for_the_log() {
    let mut cluster = Cluster::create_voting(1);
    let parent = cluster.announce_next_block();
    let child = cluster.announce_block(parent.version, 0, true);
    cluster.send_read(0, &child, 0, &list_keys());
    assert_eq!(cluster.get_metric(0, "parked_reads"), 1);
    assert_eq!(cluster.take_read_replies(0, &child), []);
    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    cluster.send_output(0, &parent);
    cluster.assert_read_answered(0, &child);
}

#[test]
fn p2_read_that_was_prefetched_on_another_branch_returns_its_base_version() {
    for is_rival_discarded in [false, true] {
        let mut cluster = Cluster::create_voting(1);
        cluster.commit_blocks(3);
        let base = cluster.leader.get_committed();
        let rival = cluster.execute_block(base, 1, false);
        let grandparent = cluster.announce_block(base, 0, false);
        let parent = cluster.announce_block(grandparent.version, 0, false);
        let child = cluster.announce_block(parent.version, 0, false);
        let job_count = cluster.nodes[0].job_count;
        cluster.send_read(0, &child, 0, &list_keys());
        assert_eq!(cluster.nodes[0].job_count, job_count + 1);
        if is_rival_discarded {
            cluster.leader.remove_attempt(&rival);
            cluster.publish_live_attempts();
        }
        cluster.send_output(0, &grandparent);
        assert_eq!(cluster.take_read_replies(0, &child), []);
        cluster.send_output(0, &parent);
        cluster.assert_read_answered(0, &child);
    }
}

#[test]
fn p2_read_returns_its_base_version_when_newer_and_rival_versions_exist() {
    let mut cluster = Cluster::create_voting(1);
    cluster.commit_blocks(7);
    let base = cluster.leader.get_committed();
    let first = cluster.execute_block(base, 0, false);
    let rival = cluster.execute_block(base, 1, false);
    let child = cluster.execute_block(first.version, 0, false);
    let rival_child = cluster.execute_block(rival.version, 0, false);
    for attempt in [first, child, rival_child] {
        cluster.send_read(0, &attempt, 0, &list_keys());
        cluster.assert_read_answered(0, &attempt);
    }
}

#[test]
fn p2_read_of_a_pruned_version_or_a_foreign_key_is_refused() {
    let mut cluster = Cluster::create_voting(1);
    let genesis = cluster.leader.get_committed();
    cluster.commit_blocks(8);
    let outdated = cluster.announce_block(genesis, 1, false);
    cluster.send_read(0, &outdated, 0, &list_keys());
    let replies = cluster.take_read_replies(0, &outdated);
    assert_eq!(replies, [Err(ReadRefusal::VersionUnavailable)]);
    let current = cluster.announce_next_block();
    cluster.send_read(0, &current, 0, &[Hash([0xff; 32])]);
    let replies = cluster.take_read_replies(0, &current);
    assert_eq!(replies, [Err(ReadRefusal::ForeignKey)]);
}

#[test]
fn p5_parked_reads_are_bounded_and_leave_with_their_attempt() {
    let mut cluster = Cluster::create_voting(1);
    let parent = cluster.announce_next_block();
    let child = cluster.leader.add_attempt(parent.version, 0, true);
    cluster.leader.live_attempts.attempts[1].slice_count = 256;
    cluster.publish_live_attempts();
    for index in 0..16_385_u16 {
        let id = kiroa_protocol::ReadId {
            slice: index / 256,
            retry: index as u8,
        };
        let keys = kiroa_types::KeyList::default();
        let message = child.create_message(Body::ReadRequest {
            id,
            version: parent.version,
            keys,
        });
        cluster.send_message(NodeId::Shard(0), 0, message);
    }
    let replies = cluster.take_read_replies(0, &child);
    assert_eq!(replies, [Err(ReadRefusal::Overloaded)]);
    // The parked reads wait for the parent, so they must not displace its reads.
    let message = parent.create_message(Body::ReadRequest {
        id: kiroa_protocol::ReadId { slice: 0, retry: 0 },
        version: parent.live.read_version,
        keys: kiroa_types::KeyList::default(),
    });
    cluster.send_message(NodeId::Shard(0), 0, message);
    assert!(matches!(cluster.take_read_replies(0, &parent)[..], [Ok(_)]));
    cluster.leader.remove_attempt(&child);
    cluster.publish_live_attempts();
    assert_eq!(cluster.get_metric(0, "parked_reads"), 0);
}

#[test]
fn messages_that_overtake_their_heartbeat_are_handled_when_it_arrives() {
    let mut cluster = Cluster::create_voting(1);
    let attempt = (cluster.leader).add_attempt(cluster.leader.get_committed(), 0, true);
    cluster.send_read(0, &attempt, 0, &list_keys());
    cluster.send_output(0, &attempt);
    cluster.publish_live_attempts();
    cluster.assert_read_answered(0, &attempt);
    assert_eq!(cluster.probe_versions(0), [(attempt.version, true)]);
}

#[test]
fn p4_contributions_of_two_attempts_or_of_one_slice_do_not_make_a_version() {
    let mut cluster = Cluster::create_voting(1);
    let first = cluster.announce_next_block();
    cluster.send_contribution(0, &first, 0);
    let retry = cluster.announce_next_block();
    cluster.send_contribution(0, &first, 1);
    cluster.send_contribution(0, &retry, 1);
    let repeated = retry.create_message(Body::Output(retry.contributions[1].pack(None)));
    cluster.send_message(NodeId::Shard(0), 0, repeated);
    let missing = retry.create_message(Body::Output(retry.contributions[0].pack(None)));
    cluster.send_message(NodeId::Coordinator(0), 0, missing);
    assert_eq!(cluster.probe_versions(0), []);
    cluster.send_contribution(0, &retry, 0);
    assert_eq!(cluster.probe_versions(0), [(retry.version, true)]);
}

#[test]
fn p4_output_with_inexact_receipts_or_invalid_updates_is_dropped() {
    let mut cluster = Cluster::create_voting(1);
    let runs: [(u32, &[u8]); 5] = [
        (1, &[1]),
        (1, &[1; 3]),
        (0, &[1; 2]),
        (2, &[1; 2]),
        (1, &[]),
    ];
    for (first_index, run) in runs {
        let mut attempt = cluster.announce_next_block();
        attempt.contributions[1].receipts = vec![(first_index, run.into())];
        cluster.send_output(0, &attempt);
    }
    let mut attempt = cluster.announce_next_block();
    let mut updates = UpdateListBuilder::default();
    updates.push_credit(&Hash([0xff; 32]), 1);
    attempt.contributions[1].updates = updates.finish();
    cluster.send_output(0, &attempt);
    assert_eq!(cluster.probe_versions(0), []);
    assert_eq!(cluster.get_metric(0, "invalid_outputs"), 6);
    cluster.commit_blocks(1);
    cluster.assert_current(0);
}

#[test]
fn output_waits_for_its_base_version() {
    let mut cluster = Cluster::create_voting(1);
    let parent = cluster.announce_next_block();
    let child = cluster.execute_block(parent.version, 0, true);
    assert_eq!(cluster.probe_versions(0), []);
    cluster.send_output(0, &parent);
    let expected = [(parent.version, true), (child.version, true)];
    assert_eq!(cluster.probe_versions(0), expected);
}

#[test]
fn p1_repeated_attempt_must_produce_the_same_write_set() {
    let mut cluster = Cluster::create_voting(1);
    let base = cluster.leader.get_committed();
    cluster.execute_block(base, 0, true);
    cluster.execute_block(base, 0, true);
    assert_eq!(cluster.nodes[0].error, None);
    let mut attempt = cluster.announce_next_block();
    let mut updates = UpdateListBuilder::default();
    updates.push_set(&create_key(9), &Value::from_counter(1));
    attempt.contributions[1].updates = updates.finish();
    cluster.send_output(0, &attempt);
    cluster.assert_stopped(0, "results disagree");
}

#[test]
fn proposal_reaches_the_disk_only_when_it_is_finalized() {
    let mut cluster = Cluster::create_voting(1);
    let base = cluster.leader.get_committed();
    let operation_count = cluster.nodes[0].disk.get_operation_count();
    let winner = cluster.execute_block(base, 0, false);
    let report = &cluster.take_statuses(0).pop().unwrap().versions[0];
    assert!(report.outcome.is_some() && !report.is_durable);
    let loser = cluster.execute_block(base, 1, false);
    cluster.run_heartbeats(200);
    assert_eq!(cluster.nodes[0].disk.get_operation_count(), operation_count);

    cluster.leader.remove_attempt(&loser);
    cluster.leader.live_attempts.attempts[0].is_final = true;
    cluster.publish_live_attempts();
    assert!(cluster.take_statuses(0).pop().unwrap().versions[0].is_durable);
    assert_eq!(cluster.probe_versions(0), [(winner.version, true)]);
}

#[test]
fn proposal_that_is_committed_as_it_retires_is_logged() {
    let mut cluster = Cluster::create_voting(1);
    let proposal = cluster.execute_block(cluster.leader.get_committed(), 0, false);
    cluster.commit_block(&proposal);
    cluster.assert_current(0);
}

#[test]
fn p5_jobs_that_outlive_an_abandoned_proposal_are_harmless() {
    let mut cluster = Cluster::create_voting(1);
    let base = cluster.leader.get_committed();
    let parent = cluster.execute_block(base, 0, false);
    let child = cluster.announce_block(parent.version, 0, false);
    let rival = cluster.announce_block(base, 1, false);
    cluster.nodes[0].deferred_classes = vec![JobClass::Critical];
    cluster.send_read(0, &child, 0, &list_keys());
    cluster.send_output(0, &child);
    cluster.send_output(0, &rival);
    let (now, resolve_rival) = (cluster.now, cluster.nodes[0].deferred_jobs.pop().unwrap());
    cluster
        .get_endpoint(0)
        .handle_completion(now, resolve_rival());
    cluster.leader.live_attempts.attempts.clear();
    cluster.publish_live_attempts();
    assert_eq!(
        cluster.nodes[0].deferred_jobs.len(),
        3,
        "read, resolve, hash"
    );
    assert_eq!(cluster.probe_versions(0), []);

    let stale_jobs = cluster.nodes[0].deferred_jobs.drain(..);
    let completions: Vec<_> = stale_jobs.map(|job| job()).collect();
    cluster.release_jobs(0);
    let revived = cluster.execute_block(base, 1, true);
    for completion in completions {
        cluster.get_endpoint(0).handle_completion(now, completion);
    }
    cluster.commit_block(&revived);
    assert_eq!(cluster.take_read_replies(0, &child), []);
    cluster.assert_current(0);
}

#[test]
fn idle_replica_writes_its_watermark() {
    let mut cluster = Cluster::create_voting(1);
    cluster.commit_blocks(1);
    cluster.advance_time(20);
    cluster.restart_node(0);
    assert_eq!(cluster.get_metric(0, "committed_height"), 1);
}

#[test]
fn log_stays_within_the_session_limit_of_its_logged_watermark() {
    let mut cluster = Cluster::create_voting(1);
    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    cluster.commit_blocks(60);
    while let Some(job) = cluster.nodes[0].deferred_jobs.pop() {
        let now = cluster.now;
        cluster.get_endpoint(0).handle_completion(now, job());
        cluster.publish_live_attempts();
        let mut copy = Cluster::create_stopped(1);
        copy.nodes[0].disk = cluster.nodes[0].disk.copy_contents();
        copy.restart_node(0);
        assert!((1..=MAX_LIVE_SESSIONS).contains(&copy.probe_versions(0).len()));
    }
    cluster.assert_current(0);
}

#[test]
fn p2_lookback_read_is_answered_at_the_read_version_and_at_no_other() {
    let mut cluster = Cluster::create_voting(1);
    cluster.commit_blocks(2);
    let parent = cluster.announce_next_block();
    let mut child = cluster.leader.add_attempt(parent.version, 0, true);
    let ancestor = cluster.leader.headers[1].version;
    cluster.leader.live_attempts.attempts[1].read_version = ancestor;
    cluster.publish_live_attempts();
    cluster.send_read(0, &child, 0, &list_keys());
    let replies = cluster.take_read_replies(0, &child);
    assert_eq!(replies, [Err(ReadRefusal::VersionUnavailable)]);
    child.live.read_version = ancestor;
    cluster.send_read(0, &child, 1, &list_keys());
    cluster.assert_read_answered(0, &child);
    cluster.send_read(0, &parent, 0, &list_keys());
    assert_eq!(cluster.get_metric(0, "lookback_reads"), 1);
}

#[test]
fn version_that_a_live_attempt_reads_is_not_pruned() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.options.retained_version_bytes = 0;
    cluster.restart_node(0);
    let genesis = cluster.leader.get_committed();
    cluster.start_epoch(crate::leader::create_epoch(2), genesis);
    let mut attempts = vec![cluster.announce_next_block()];
    for index in 0..8 {
        attempts.push(cluster.announce_block(attempts[index].version, 0, true));
    }
    let mut reader = attempts.pop().unwrap();
    reader.live.read_version = genesis;
    cluster.leader.live_attempts.attempts[8].read_version = genesis;
    for attempt in &attempts {
        cluster.send_output(0, attempt);
        cluster.commit_block(attempt);
    }
    cluster.send_read(0, &reader, 0, &list_keys());
    cluster.assert_read_answered(0, &reader);
    cluster.leader.remove_attempt(&reader);
    cluster.publish_live_attempts();
    // A version is pruned only once the header of a later one is logged.
    cluster.advance_time(cluster.options.watermark_flush_delay.as_millis() as u64);
    let outdated = cluster.announce_block(attempts[6].version, 1, false);
    cluster.send_read(0, &outdated, 0, &list_keys());
    assert_eq!(
        cluster.take_read_replies(0, &outdated),
        [Err(ReadRefusal::VersionUnavailable)]
    );
}

#[test]
fn p4_indexed_output_counts_only_at_a_replica_that_holds_its_key_list() {
    let mut cluster = Cluster::create_voting(3);
    let attempt = cluster.announce_next_block();
    cluster.send_read(0, &attempt, 0, &list_keys());
    cluster.send_read(1, &attempt, 0, &list_keys()[1..]);
    let indexed =
        attempt.contributions[0].pack(Some(&kiroa_types::KeyList::from_keys(&list_keys())));
    for index in 0..3 {
        cluster.send_message(
            NodeId::Shard(0),
            index,
            attempt.create_message(Body::Output(indexed.clone())),
        );
        cluster.send_contribution(index, &attempt, 1);
        let expected = Vec::from_iter((index > 0).then(|| (0, vec![0])));
        assert_eq!(cluster.probe_status(index).missing_slices, expected);
    }
    let unindexed = attempt.create_message(Body::Output(attempt.contributions[0].pack(None)));
    cluster.send_message(NodeId::Shard(1), 0, unindexed);
    cluster.commit_block(&attempt);
    cluster.advance_time(100);
    (0..3).for_each(|index| cluster.assert_current(index));
}

#[test]
fn p2_stored_keys_are_read_at_the_version_of_the_attempt_and_index_its_output() {
    let mut cluster = Cluster::create_voting(3);
    let keys = KeyList::from_keys(&list_keys());
    for index in 0..2 {
        cluster.send_message(NodeId::Shard(0), index, Message::StoreKeys(keys.clone()));
    }
    cluster.commit_blocks(2);
    let attempt = cluster.announce_next_block();
    cluster.send_read(0, &attempt, 1, &list_keys()[..5]);
    let expected = [
        cluster.take_read_replies(0, &attempt).remove(0),
        Ok(Default::default()),
        Err(ReadRefusal::UnknownKeys),
    ];
    let requests = [(0, 5), (ReadId::RETENTION, 0), (ReadId::RETENTION, 0)];
    for (index, (retry, read_count)) in requests.into_iter().enumerate() {
        let request = attempt.create_message(Body::StoredReadRequest {
            id: ReadId { slice: 0, retry },
            version: attempt.live.read_version,
            digest: Hash::digest(keys.as_bytes()),
            read_count,
        });
        cluster.send_message(NodeId::Shard(0), index, request);
        assert_eq!(
            cluster.take_read_replies(index, &attempt),
            expected[index..=index]
        );
        let output = Body::Output(attempt.contributions[0].pack(Some(&keys)));
        cluster.send_message(NodeId::Shard(0), index, attempt.create_message(output));
        cluster.send_contribution(index, &attempt, 1);
        let missing_slices = Vec::from_iter((index == 2).then(|| (2, vec![0])));
        assert_eq!(cluster.probe_status(index).missing_slices, missing_slices);
    }
}
