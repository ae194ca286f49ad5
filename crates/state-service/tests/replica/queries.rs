//! Coordinators' queries and clients' requests.

use kiroa_protocol::{JobClass, Message, Query, QueryAnswer, ReadRefusal};
use kiroa_state_service::{ReplicaRequest, ReplicaResponse};
use kiroa_storage::{Disk, TransferPiece, TransferRequest};
use kiroa_trie::{PartialProof, assemble_proof, decode_records, fold_roots, verify_proof};
use kiroa_types::{KeyList, StateVersion, SubtreeRoot, Value, limits::MAX_QUERY_KEYS};

use crate::{
    cluster::Cluster,
    leader::{create_base_header, create_key, list_keys},
    paging::create_paged_cluster,
};

/// Sends `query` to replica 0 and returns the answer, unless its job is deferred.
fn send_query(cluster: &mut Cluster, query: Query) -> Option<Result<QueryAnswer, ReadRefusal>> {
    send_query_ignoring(cluster, query, |_| false)
}

/// As [`send_query`], but drops the replica's messages for which `is_ignored` is true.
fn send_query_ignoring(
    cluster: &mut Cluster,
    query: Query,
    is_ignored: fn(&Message) -> bool,
) -> Option<Result<QueryAnswer, ReadRefusal>> {
    let id = cluster.leader.issue_id();
    cluster.nodes[0].sent_messages.clear();
    cluster.send_message(cluster.leader.get_node(), 0, Message::Query { id, query });
    let messages = &mut cluster.nodes[0].sent_messages;
    messages.retain(|(_, it)| !is_ignored(it));
    match messages.pop()? {
        (_, Message::QueryReply { id: echoed, answer }) if echoed == id => Some(answer),
        other => panic!("expected the reply to {id:?}, found {other:?}"),
    }
}

fn query_records(cluster: &mut Cluster, version: StateVersion) -> Result<QueryAnswer, ReadRefusal> {
    let keys = KeyList::from_keys(&list_keys());
    send_query(cluster, Query::Records { version, keys }).unwrap()
}

#[test]
fn records_are_proved_at_every_retained_version_and_refused_below() {
    let mut cluster = Cluster::create_voting(1);
    cluster.commit_blocks(10);
    assert_retained_versions(&mut cluster);
}

#[test]
fn versions_below_a_restart_a_replay_or_a_transfer_are_retained() {
    for (missed_count, is_disk_lost) in [(0, false), (40, false), (0, true)] {
        let mut cluster = Cluster::create_stopped(3);
        cluster.options.storage.retained_block_count = 1000;
        cluster.options.storage.max_retained_bytes = 1 << 30;
        cluster.options.catch_up_reply_bytes = 1 << 20;
        cluster.start_nodes();
        cluster.commit_blocks(10);
        cluster.run_heartbeats(100);
        cluster.nodes[0].is_isolated = true;
        cluster.commit_blocks(missed_count);
        cluster.nodes[0].is_isolated = false;
        if is_disk_lost {
            cluster.nodes[0].disk = Default::default();
        }
        cluster.restart_node(0);
        cluster.run_heartbeats(1000);
        assert_eq!(
            cluster.get_metric(0, "catch_up_replays") > 0,
            missed_count > 0
        );
        for _ in 0..3 {
            assert_retained_versions(&mut cluster);
            cluster.commit_blocks(2);
            cluster.run_heartbeats(100);
        }
    }
}

#[test]
fn restoration_runs_in_steps_and_no_other_query_waits_for_it() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.options.storage.retained_block_count = 1000;
    cluster.options.storage.max_retained_bytes = 1 << 30;
    cluster.start_nodes();
    cluster.commit_blocks(10);
    cluster.run_heartbeats(100);
    cluster.restart_node(0);
    cluster.run_heartbeats(1000);
    let [old_version, latest_version] = [6, 10].map(|it| cluster.leader.headers[it].version);
    let (version, keys) = (old_version, KeyList::from_keys(&list_keys()));
    cluster.nodes[0].deferred_classes = vec![JobClass::Query];
    assert_eq!(
        send_query(&mut cluster, Query::Records { version, keys }),
        None
    );
    let (now, first_step) = (cluster.now, cluster.nodes[0].deferred_jobs.remove(0));
    cluster.get_endpoint(0).handle_completion(now, first_step());
    cluster.run_heartbeats(100);
    assert_eq!(cluster.nodes[0].deferred_jobs.len(), 1);

    cluster.nodes[0].deferred_classes.clear();
    let answer = query_records(&mut cluster, old_version);
    assert_eq!(answer, Err(ReadRefusal::Overloaded));
    assert!(query_records(&mut cluster, latest_version).is_ok());
    cluster.release_jobs(0);
    let (_, reply) = cluster.nodes[0].sent_messages.pop().unwrap();
    assert!(matches!(reply, Message::QueryReply { answer: Ok(_), .. }));
    assert_retained_versions(&mut cluster);
}

/// Asserts that replica 0 proves the records at its last five versions, and at no earlier one.
fn assert_retained_versions(cluster: &mut Cluster) {
    let last_height = cluster.leader.get_committed().height as usize;
    let pruned = cluster.leader.headers[last_height - 5].version;
    let answer = query_records(cluster, pruned);
    assert_eq!(answer, Err(ReadRefusal::VersionUnavailable));
    for height in last_height - 4..=last_height {
        let version = cluster.leader.headers[height].version;
        let Ok(QueryAnswer::Records {
            root,
            values,
            proofs,
        }) = query_records(cluster, version)
        else {
            panic!("height {height} is not retained");
        };
        assert_eq!(root, cluster.leader.compute_root(version));
        let roots = [root, SubtreeRoot::Empty];
        let proofs: Vec<PartialProof> = postcard::from_bytes(&proofs).unwrap();
        let values: Vec<_> = values.iter().collect();
        for (index, key) in list_keys().iter().enumerate() {
            let expected = Value::from_counter(cluster.leader.counters[&version][index]);
            assert_eq!(values[index], expected.as_bytes());
            let proof = assemble_proof(&roots, key, &proofs[index]).unwrap();
            verify_proof(&fold_roots(&roots).unwrap(), key, &expected, &proof).unwrap();
        }
    }
}

#[test]
fn proposal_never_reaches_a_query() {
    let mut cluster = Cluster::create_voting(1);
    let proposal = cluster.execute_block(cluster.leader.get_committed(), 0, false);
    let refusal = Err(ReadRefusal::NotCaughtUp);
    assert_eq!(query_records(&mut cluster, proposal.version), refusal);
    assert_eq!(
        send_query(&mut cluster, Query::Result { height: 1 }),
        Some(refusal)
    );
}

#[test]
fn result_has_its_header_at_every_height_and_receipts_within_the_window() {
    let mut cluster = Cluster::create_voting(1);
    cluster.commit_blocks(300);
    let check_result = |cluster: &mut Cluster, height: u64, has_receipts: bool| {
        let expected = QueryAnswer::Result {
            header: cluster.leader.headers[height as usize],
            receipts: has_receipts.then(|| vec![height as u8, 1, 2].into()),
        };
        assert_eq!(
            send_query(cluster, Query::Result { height }),
            Some(Ok(expected))
        );
    };
    check_result(&mut cluster, 300, true);
    check_result(&mut cluster, 1, false);
    cluster.restart_node(0);
    cluster.publish_live_attempts();
    check_result(&mut cluster, 298, true);
}

#[test]
fn unverified_replica_answers_no_query_or_client() {
    let mut cluster = Cluster::create_voting(1);
    cluster.restart_node(0);
    let version = cluster.leader.get_committed();
    assert_eq!(
        query_records(&mut cluster, version),
        Err(ReadRefusal::NotCaughtUp)
    );
    let response = cluster.send_request(0, ReplicaRequest::GetRoot { height: None });
    assert_eq!(response, Err(ReadRefusal::NotCaughtUp));
}

#[test]
fn p5_query_size_and_count_are_bounded() {
    let mut cluster = Cluster::create_voting(1);
    let version = cluster.leader.get_committed();
    let keys = KeyList::from_keys(&vec![create_key(0); MAX_QUERY_KEYS + 1]);
    let refusal = Some(Err(ReadRefusal::Overloaded));
    assert_eq!(
        send_query(&mut cluster, Query::Records { version, keys }),
        refusal
    );
    cluster.nodes[0].deferred_classes = vec![JobClass::Query];
    for _ in 0..256 {
        assert_eq!(send_query(&mut cluster, Query::Result { height: 0 }), None);
    }
    assert_eq!(
        send_query(&mut cluster, Query::Result { height: 0 }),
        refusal
    );
    cluster.release_jobs(0);
    assert!(query_records(&mut cluster, version).is_ok());
}

#[test]
fn repeated_query_runs_again_only_after_it_was_answered() {
    let mut cluster = Cluster::create_voting(1);
    cluster.nodes[0].deferred_classes = vec![JobClass::Query];
    let (id, job_count) = (cluster.leader.issue_id(), cluster.nodes[0].job_count);
    let repeat_query = |cluster: &mut Cluster| {
        let query = Query::Result { height: 0 };
        cluster.send_message(cluster.leader.get_node(), 0, Message::Query { id, query });
        cluster.nodes[0].job_count - job_count
    };
    assert_eq!(
        [repeat_query(&mut cluster), repeat_query(&mut cluster)],
        [1, 1]
    );
    cluster.release_jobs(0);
    assert_eq!(repeat_query(&mut cluster), 2);
}

#[test]
fn client_gets_roots_and_snapshot_pieces() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.options.storage.max_piece_bytes = usize::MAX;
    cluster.start_nodes();
    cluster.commit_blocks(10);
    cluster.advance_time(20);
    for (height, index) in [(None, 10), (Some(2), 2)] {
        let response = cluster.send_request(0, ReplicaRequest::GetRoot { height });
        let Ok(ReplicaResponse::Root(root)) = response else {
            panic!("expected a root, found {response:?}");
        };
        assert_eq!(root.header, cluster.leader.headers[index]);
        assert_eq!(
            root.subtree_root,
            cluster.leader.compute_root(root.header.version)
        );
    }
    let (mut first_prefix, mut record_count) = (0, 0);
    while first_prefix < 1 << 63 {
        let request = ReplicaRequest::Transfer(TransferRequest::Segments { first_prefix });
        let response = cluster.send_request(0, request);
        let Ok(ReplicaResponse::Piece(TransferPiece::Segments { segments, .. })) = response else {
            panic!("expected segments, found {response:?}");
        };
        for segment in segments {
            let (header, records) = kiroa_trie::decode_segment(&segment).unwrap();
            first_prefix = header.range().last() + 1;
            record_count += decode_records(records).count();
        }
    }
    assert_eq!(record_count as u64, cluster.get_metric(0, "record_count"));
}

#[test]
fn unreadable_receipts_fail_no_lookup_of_their_header() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.options.storage.retained_block_count = 1000;
    cluster.options.storage.max_retained_bytes = 1 << 30;
    cluster.start_nodes();
    cluster.commit_blocks(300);
    cluster.run_heartbeats(500);
    let disk = &cluster.nodes[0].disk;
    for name in (disk.export_files().keys()).filter(|name| name.starts_with("log-")) {
        disk.remove_file(name).unwrap();
    }
    let header = cluster.leader.headers[2];
    let StateVersion { height, .. } = header.version;
    // A lookup that finds damage also causes a status.
    let is_status = |message: &Message| matches!(message, Message::ReplicaStatus(_));
    let answer = send_query_ignoring(&mut cluster, Query::Result { height }, is_status);
    assert_eq!(answer, Some(Err(ReadRefusal::NotCaughtUp)));
    let answer = send_query(&mut cluster, Query::Header { height });
    let receipts = None;
    assert_eq!(answer, Some(Ok(QueryAnswer::Result { header, receipts })));
    let response = cluster.send_request(
        0,
        ReplicaRequest::GetRoot {
            height: Some(height),
        },
    );
    assert!(
        matches!(&response, Ok(ReplicaResponse::Root(root)) if root.header == header),
        "{response:?}"
    );
}

/// A known issue; see docs/known-issues.md. A restoration reads the buckets of all later changes.
#[test]
#[should_panic(expected = "a query of one key has read")]
fn first_query_of_an_old_version_after_a_restart_reads_no_more_than_one_of_the_latest() {
    let mut cluster = Cluster::create_stopped(1);
    cluster.options.retained_version_count = 64;
    let storage = &mut cluster.options.storage;
    (storage.memory_bytes, storage.segment_count) = (40_000, Some(1));
    (storage.retained_block_count, storage.max_retained_bytes) = (1000, 1 << 30);
    (cluster.leader.counters).insert(create_base_header().version, (0..2000).collect());
    cluster.start_nodes();
    cluster.leader.is_adding_keys = true;
    cluster.commit_blocks(50);
    cluster.run_heartbeats(1000);
    cluster.restart_node(0);
    cluster.run_heartbeats(1000);
    let [latest_read_count, old_read_count] = [50, 1].map(|height| {
        let initial_count = cluster.get_metric(0, "bucket_reads");
        let version = cluster.leader.headers[height].version;
        let keys = KeyList::from_keys(&[create_key(100)]);
        let answer = send_query(&mut cluster, Query::Records { version, keys });
        assert!(matches!(answer, Some(Ok(_))), "{answer:?}");
        cluster.get_metric(0, "bucket_reads") - initial_count
    });
    assert!((1..=2).contains(&latest_read_count), "{latest_read_count}");
    assert!(
        old_read_count <= 2,
        "a query of one key has read {old_read_count} buckets"
    );
}

/// A known issue; see docs/known-issues.md.
#[test]
#[should_panic(expected = "a hung query blocks the next one")]
fn hung_query_of_a_paged_replica_blocks_no_other_while_blocks_run() {
    let mut cluster = create_paged_cluster(1);
    let (version, keys) = (
        cluster.leader.get_committed(),
        KeyList::from_keys(&list_keys()),
    );
    let query = Query::Records { version, keys };
    cluster.nodes[0].deferred_classes = vec![JobClass::Query];
    assert_eq!(send_query(&mut cluster, query.clone()), None);
    cluster.nodes[0].deferred_classes.clear();
    assert!(matches!(
        send_query(&mut cluster, query.clone()),
        Some(Ok(_))
    ));
    cluster.announce_next_block();
    cluster.run_heartbeats(5000);
    let answer = send_query(&mut cluster, query);
    assert!(answer.is_some(), "a hung query blocks the next one");
}
