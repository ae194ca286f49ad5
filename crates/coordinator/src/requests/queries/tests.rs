use std::time::Duration;

use kiroa_protocol::{
    Build, Outbox,
    api::{Request, RunSource, SubmittedBlock},
};
use kiroa_types::{BlockContext, MembershipRecord, StateVersion, VoterSet};

use super::*;
use crate::{
    CoordinatorOptions,
    commits::Commits,
    health::Health,
    heartbeats::Heartbeats,
    pipeline::Pipeline,
    replicas::Replicas,
    requests::{Condition, Requests},
    test_support::{EPOCH, create_genesis, create_status, create_topology},
};

fn create_header(height: u64) -> Header {
    let lineage = Default::default();
    Header {
        version: StateVersion { height, lineage },
        ..create_genesis()
    }
}

/// Calls `test` with a coordinator that has only the header of height 1,000. Replica `i` of each
/// partition is at `watermarks[i]`, or has never answered.
fn run_with_context(watermarks: [Option<u64>; 3], test: impl FnOnce(&mut RequestContext<'_>)) {
    run_with_replicas(Replicas::new(create_topology()), watermarks, test)
}

fn run_with_replicas(
    mut replicas: Replicas,
    watermarks: [Option<u64>; 3],
    test: impl FnOnce(&mut RequestContext<'_>),
) {
    for (index, node) in create_topology().list_state_nodes().enumerate() {
        if let Some(height) = watermarks[index % 3] {
            let mut status = create_status(None);
            status.headers = vec![create_header(height)];
            replicas.record_status(node, status, 1, 0);
        }
    }
    test(&mut RequestContext {
        now: Timestamp::ZERO,
        request_timeout: Duration::from_secs(5),
        deferral_time: Duration::ZERO,
        halt_height: u64::MAX,
        epoch: EPOCH,
        is_active: true,
        problem: None,
        replicas: &replicas,
        health: &Health::new(Build::default(), 1, &Default::default()),
        commits: &mut Commits::new(create_header(1000), Default::default()),
        pipeline: &mut Pipeline::new(CoordinatorOptions::default(), 1),
        heartbeats: &mut Heartbeats::new(1),
        outbox: &mut Outbox::default(),
    })
}

/// Delivers `reply` to the query `sequence`, and returns the query's answer if it has one now.
fn deliver_reply(
    (queries, sequence): (&mut Queries, u64),
    (partition, replica): (u16, u16),
    reply: Result<QueryAnswer, ReadRefusal>,
    context: &mut RequestContext<'_>,
) -> Option<Answer> {
    queries.handle_reply(
        (NodeId::State { partition, replica }, sequence),
        reply,
        context,
    );
    Some(queries.take_answer(sequence, context)?.0)
}

/// Returns the error of a query at height 7 after the `refusing` replicas have said that they lack it.
fn refuse_records(watermarks: [Option<u64>; 3], refusing: &[(u16, u16)]) -> Option<ApiError> {
    let mut answer = None;
    run_with_context(watermarks, |context| {
        let queries = &mut Queries::default();
        let sequence = queries.query_records(Vec::new(), create_header(7), false, context);
        answer = refusing.iter().find_map(|&replica| {
            let refusal = Err(ReadRefusal::VersionUnavailable);
            deliver_reply((queries, sequence), replica, refusal, context)
        });
    });
    answer?.err()
}

#[test]
fn version_is_not_retained_only_if_every_replica_of_one_partition_says_so() {
    let all_running = [Some(1000); 3];
    let two_of_each = [(0, 0), (0, 1), (1, 1), (1, 2)].repeat(3);
    assert_eq!(refuse_records(all_running, &two_of_each), None);
    let error = refuse_records(all_running, &[(1, 0), (1, 1), (1, 2)]);
    assert_eq!(error, Some(ApiError::NotRetained { height: 7 }));
    let error = refuse_records([Some(1000), Some(1000), None], &two_of_each);
    assert!(error.unwrap().is_retryable());
}

#[test]
fn refusal_does_not_wait_for_a_lagging_replica_below_the_height() {
    for (watermark, committed_height, is_awaited) in
        [(6, 1000, false), (7, 1000, true), (6, 6, true)]
    {
        let mut replicas = Replicas::new(create_topology());
        let mut status = create_status(None);
        status.headers = vec![create_header(watermark)];
        let (partition, replica) = (0, 2);
        replicas.record_status(
            NodeId::State { partition, replica },
            status,
            1,
            committed_height,
        );
        run_with_replicas(replicas, [Some(1000), Some(1000), None], |context| {
            let queries = &mut Queries::default();
            let sequence = queries.query_records(Vec::new(), create_header(7), false, context);
            let answer = (0..2).find_map(|replica| {
                let refusal = Err(ReadRefusal::VersionUnavailable);
                deliver_reply((queries, sequence), (0, replica), refusal, context)
            });
            match answer {
                Some(Err(ApiError::PartitionUnavailable { detail, .. })) => {
                    assert!(!is_awaited && detail.starts_with("state-0-2"), "{detail}")
                }
                other => assert!(
                    is_awaited && other.is_none(),
                    "watermark {watermark}: {other:?}"
                ),
            }
        });
    }
}

#[test]
fn voter_that_the_configuration_lacks_may_retain_the_version_and_the_receipts() {
    let mut replicas = Replicas::new(create_topology());
    let record = MembershipRecord::new(EPOCH, 0, VoterSet::new(0..4));
    replicas.partitions_mut()[usize::from(RECEIPT_PARTITION)].set_record(record);
    run_with_replicas(replicas, [Some(1000); 3], |context| {
        let (queries, header, receipts) = (&mut Queries::default(), create_header(7), None);
        let records_sequence = queries.query_records(Vec::new(), header, false, context);
        let result_sequence = queries.query_result(7, Expectation::Receipts, context);
        let are_retryable = [
            (records_sequence, Err(ReadRefusal::VersionUnavailable)),
            (
                result_sequence,
                Ok(QueryAnswer::Result { header, receipts }),
            ),
        ]
        .map(|(sequence, reply)| {
            let answer = (0..3).find_map(|replica| {
                let from = (RECEIPT_PARTITION, replica);
                deliver_reply((queries, sequence), from, reply.clone(), context)
            });
            answer.unwrap().is_err_and(|error| error.is_retryable())
        });
        assert_eq!(are_retryable, [true, true]);
    });
}

#[test]
fn records_below_the_recent_headers_are_queried_at_the_header_that_a_replica_returns() {
    run_with_context([Some(1000); 3], |context| {
        let (mut requests, header) = (Requests::new(0), create_header(7));
        let (keys, height) = (Vec::new(), Some(7));
        requests.handle_request(1, Request::GetRecords { keys, height }, context);
        let Condition::HeaderQuery(sequence, _) = requests.waiters[0].condition else {
            panic!("the request does not ask for the header");
        };
        let question = &requests.queries.pending[&sequence].questions[&RECEIPT_PARTITION];
        assert_eq!(*question, Query::Header { height: 7 });
        let (partition, replica, receipts) = (RECEIPT_PARTITION, 0, None);
        let from = (NodeId::State { partition, replica }, sequence);
        let reply = Ok(QueryAnswer::Result { header, receipts });
        requests.queries.handle_reply(from, reply, context);
        requests.resolve_waiters(context);
        let pending = requests.queries.pending.values();
        let questions = Vec::from_iter(pending.flat_map(|query| query.questions.values().cloned()));
        let (version, keys) = (header.version, KeyList::from_keys(&[]));
        assert_eq!(questions, vec![Query::Records { version, keys }; 2]);
    });
}

#[test]
fn closed_stream_cancels_the_query_of_its_resubmission() {
    run_with_context([Some(1000); 3], |context| {
        let mut requests = Requests::new(0);
        for stream in [1, 2] {
            let block = SubmittedBlock {
                context: BlockContext {
                    height: 7,
                    fee_recipient: Default::default(),
                },
                hash: Default::default(),
                runs: Vec::new(),
                source: RunSource::Sender,
                parent_lineage: Some(Default::default()),
            };
            let request = Request::Submit {
                block,
                acknowledged_height: 0,
                stream: Some(stream),
            };
            requests.handle_request(stream, request, context);
        }
        requests.resolve_waiters(context);
        assert_eq!(requests.queries.count_queries(), 2);
        for (stream, expected_count) in [(1, 1), (2, 0)] {
            requests.handle_request(2 + stream, Request::CloseStream { stream }, context);
            requests.resolve_waiters(context);
            assert_eq!(requests.queries.count_queries(), expected_count);
        }
        assert_eq!(requests.poll_timeout(), None);
    });
}

#[test]
fn result_without_receipts_waits_only_for_a_replica_that_may_have_them() {
    // The third replica's watermark, its refusal, and whether the result still waits for it.
    for (watermark, refusal, is_awaited) in [
        (6, None, false),
        (7, None, true),
        (7, Some(ReadRefusal::Overloaded), true),
        (7, Some(ReadRefusal::NotCaughtUp), false),
        (7, Some(ReadRefusal::VersionUnavailable), false),
    ] {
        run_with_context([Some(1000), Some(1000), Some(watermark)], |context| {
            let (queries, header, receipts) = (&mut Queries::default(), create_header(7), None);
            let sequence = queries.query_result(7, Expectation::Any, context);
            let answer = Ok(QueryAnswer::Result { header, receipts });
            let replies = [answer.clone(), answer].into_iter().chain(refusal.map(Err));
            let result = (0..).zip(replies).find_map(|(replica, reply)| {
                deliver_reply(
                    (queries, sequence),
                    (RECEIPT_PARTITION, replica),
                    reply,
                    context,
                )
            });
            assert_eq!(result.is_none(), is_awaited, "{watermark}, {refusal:?}");
            context.now += context.request_timeout / 2;
            let result = result.or_else(|| Some(queries.take_answer(sequence, context)?.0));
            assert!(matches!(result, Some(Ok(Response::Result(it))) if it.header == header));
        });
    }
}

#[test]
fn replica_below_the_height_is_not_asked_for_its_result() {
    run_with_context([Some(6), Some(7), Some(7)], |context| {
        let mut queries = Queries::default();
        let sequence = queries.query_result(7, Expectation::Any, context);
        for _ in 0..3 {
            queries.send_due_questions(context);
            context.now = queries.poll_timeout().unwrap();
        }
        let partition = RECEIPT_PARTITION;
        let expected = [1, 2].map(|replica| NodeId::State { partition, replica });
        assert!(queries.pending[&sequence].sent_at.keys().eq(&expected));
    });
}

/// Replica 2 answers no query, and answers heartbeats after `heartbeat_latency`.
fn assert_silent_voter_delays_only_the_first_result(heartbeat_latency: Duration) {
    run_with_context([Some(1000); 3], |context| {
        let queries = &mut Queries::default();
        let mut now = context.now + heartbeat_latency;
        let delays = [7, 8, 9].map(|height| {
            let (start, header, mut sequence) = (now, create_header(height), None);
            loop {
                let mut replicas = Replicas::new(create_topology());
                for node in create_topology().list_state_nodes() {
                    let is_silent = matches!(node, NodeId::State { replica: 2, .. });
                    let mut status = create_status(None);
                    status.headers = vec![create_header(1000)];
                    status.heartbeat.sequence =
                        to_sequence(now - heartbeat_latency * is_silent.into());
                    replicas.record_status(node, status, 1, 0);
                }
                let context = &mut RequestContext {
                    now,
                    problem: None,
                    replicas: &replicas,
                    commits: context.commits,
                    pipeline: context.pipeline,
                    heartbeats: context.heartbeats,
                    outbox: context.outbox,
                    ..*context
                };
                let sequence = *sequence.get_or_insert_with(|| {
                    let sequence = queries.query_result(height, Expectation::Any, context);
                    for replica in 0..2 {
                        let (partition, receipts) = (RECEIPT_PARTITION, None);
                        let from = NodeId::State { partition, replica };
                        let reply = Ok(QueryAnswer::Result { header, receipts });
                        queries.handle_reply((from, sequence), reply, context);
                    }
                    sequence
                });
                if let Some((answer, _)) = queries.take_answer(sequence, context) {
                    assert!(matches!(answer, Ok(Response::Result(it)) if it.header == header));
                    return now - start;
                }
                assert!(now - start < context.request_timeout, "no answer");
                queries.send_due_questions(context);
                now += Duration::from_millis(10);
            }
        });
        assert!(
            delays[1..].iter().all(|delay| delay.as_secs() == 0),
            "the results waited for the silent voter for {delays:?}"
        );
    });
}

#[test]
fn voter_whose_reads_hang_delays_only_the_first_result() {
    assert_silent_voter_delays_only_the_first_result(Duration::ZERO);
}

#[test]
fn voter_that_is_too_slow_to_be_asked_delays_only_the_first_result() {
    assert_silent_voter_delays_only_the_first_result(Duration::from_millis(1200));
}

#[test]
fn receipts_are_reported_as_gone_only_if_no_silent_replica_may_have_them() {
    // The third replica's watermark, the count of replies without receipts, and the outcome.
    for (watermark, reply_count, is_refused) in [
        (None, 2, true),
        (Some(1000), 2, true),
        (Some(1000), 3, false),
        (Some(6), 2, false),
    ] {
        run_with_context([Some(1000), Some(1000), watermark], |context| {
            let (queries, header, receipts) = (&mut Queries::default(), create_header(7), None);
            let sequence = queries.query_result(7, Expectation::Receipts, context);
            let reply = Ok(QueryAnswer::Result { header, receipts });
            let answer = (0..reply_count).find_map(|replica| {
                let from = (RECEIPT_PARTITION, replica);
                deliver_reply((queries, sequence), from, reply.clone(), context)
            });
            context.now += context.request_timeout / 2;
            let answer = answer.or_else(|| Some(queries.take_answer(sequence, context)?.0));
            let is_retryable = answer.unwrap().err().map(|error| error.is_retryable());
            assert_eq!(is_retryable, is_refused.then_some(true), "{watermark:?}");
        });
    }
}
