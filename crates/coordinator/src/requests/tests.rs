use std::time::Duration;

use kiroa_protocol::{
    Build,
    api::{RunSource, SubmittedBlock},
};
use kiroa_types::BlockContext;

use super::*;
use crate::{
    CoordinatorOptions,
    test_support::{
        EPOCH, create_genesis, create_replicas, create_report, create_status, create_topology,
    },
};

fn create_submission(height: u64, stream: u64) -> Request {
    let block = SubmittedBlock {
        context: BlockContext {
            height,
            fee_recipient: Default::default(),
        },
        hash: Hash::ZERO,
        runs: Vec::new(),
        source: RunSource::Sender,
        parent_lineage: None,
    };
    Request::Submit {
        block,
        acknowledged_height: 0,
        stream: Some(stream),
    }
}

struct Components {
    health: Health,
    commits: Commits,
    pipeline: Pipeline,
    heartbeats: Heartbeats,
    outbox: Outbox<Coordinator>,
}

impl Components {
    fn new() -> Self {
        Self {
            health: Health::new(Build::default(), 1, &Default::default()),
            commits: Commits::new(create_genesis(), Default::default()),
            pipeline: Pipeline::new(CoordinatorOptions::default(), 1),
            heartbeats: Heartbeats::new(1),
            outbox: Outbox::default(),
        }
    }

    fn create_context<'a>(&'a mut self, replicas: &'a Replicas) -> RequestContext<'a> {
        RequestContext {
            now: Timestamp::ZERO,
            request_timeout: Duration::from_secs(1),
            deferral_time: Duration::ZERO,
            halt_height: u64::MAX,
            epoch: EPOCH,
            is_active: true,
            problem: None,
            replicas,
            health: &self.health,
            commits: &mut self.commits,
            pipeline: &mut self.pipeline,
            heartbeats: &mut self.heartbeats,
            outbox: &mut self.outbox,
        }
    }
}

/// Returns replicas that have answered every heartbeat.
fn create_confirming_replicas() -> Replicas {
    let mut replicas = Replicas::new(create_topology());
    for node in create_topology().list_state_nodes() {
        let mut status = create_status(None);
        status.heartbeat.sequence = u64::MAX;
        replicas.record_status(node, status, 1, 0);
    }
    replicas
}

/// Block 2 is refused as a gap, but only after a round of heartbeats. Block 1 arrives meanwhile.
#[test]
fn block_is_accepted_neither_before_nor_after_an_earlier_refusal_on_its_stream() {
    let unconfirmed = create_replicas(Default::default());
    let confirmed = create_confirming_replicas();
    let mut components = Components::new();
    let context = &mut components.create_context(&unconfirmed);
    let mut requests = Requests::new(0);
    for (id, height) in [(1, 2), (2, 1)] {
        requests.handle_request(id, create_submission(height, 7), context);
    }
    for (replicas, waiter_count) in [(&unconfirmed, 2), (&confirmed, 0)] {
        context.replicas = replicas;
        requests.resolve_waiters(context);
        assert_eq!(context.pipeline.sessions().iter().len(), 0);
        assert_eq!(requests.count_waiters(), waiter_count);
    }
    for (id, stream, session_count) in [(3, 7, 0), (4, 8, 1)] {
        requests.handle_request(id, create_submission(1, stream), context);
        assert_eq!(context.pipeline.sessions().iter().len(), session_count);
    }
}

#[test]
fn no_block_follows_a_copy_of_a_final_block_that_names_another_parent() {
    let replicas = create_replicas(Default::default());
    let genesis = create_genesis().version;
    for parent in [genesis, genesis.derive_child(&Hash::ZERO)] {
        for (lineage, is_accepted) in [(parent.lineage, true), (Hash([7; 32]), false)] {
            let (mut components, mut requests) = (Components::new(), Requests::new(0));
            let (context, height) = (&mut components.create_context(&replicas), parent.height + 1);
            let mut copy = create_submission(height, 8);
            if let Request::Submit { block, .. } = &mut copy {
                block.parent_lineage = Some(lineage);
            }
            let final_blocks = (1..=height).map(|it| create_submission(it, 7));
            let submissions = final_blocks.chain([copy, create_submission(height + 1, 8)]);
            for (id, request) in (1..).zip(submissions) {
                requests.handle_request(id, request, context);
                requests.resolve_waiters(context);
            }
            let successor = context.pipeline.sessions().find_final(height + 1);
            assert_eq!(successor.is_some(), is_accepted);
        }
    }
}

#[test]
fn block_follows_one_of_another_stream_only_if_it_names_it() {
    let replicas = create_replicas(Default::default());
    let first = create_genesis().version.derive_child(&Hash::ZERO);
    let lineage = first.derive_child(&Hash::ZERO).lineage;
    for (earlier_heights, parent_lineage, is_accepted) in [
        (&[][..], None, false),
        (&[1], None, false),
        (&[1, 2], None, true),
        (&[], Some(lineage), true),
    ] {
        let (mut components, mut requests) = (Components::new(), Requests::new(0));
        let context = &mut components.create_context(&replicas);
        let mut child = create_submission(3, 8);
        if let Request::Submit { block, .. } = &mut child {
            block.parent_lineage = parent_lineage;
        }
        let final_blocks = (1..=2).map(|height| create_submission(height, 7));
        let earlier_blocks = earlier_heights.iter().map(|&it| create_submission(it, 8));
        for (id, request) in (1..).zip(final_blocks.chain(earlier_blocks).chain([child])) {
            requests.handle_request(id, request, context);
            requests.resolve_waiters(context);
        }
        let session = context.pipeline.sessions().find_final(3);
        assert_eq!(session.is_some(), is_accepted, "{earlier_heights:?}");
    }
}

#[test]
fn only_a_continuation_uses_an_earlier_confirmation_and_only_a_recent_one() {
    // These statuses answer a heartbeat of time zero.
    let replicas = create_replicas(Default::default());
    for (is_continuation, age, waiter_count) in [
        (false, Duration::ZERO, 1),
        (true, TIMING.response_timeout, 0),
        (true, TIMING.response_timeout + TIMING.heartbeat_interval, 1),
    ] {
        let (mut components, mut requests) = (Components::new(), Requests::new(0));
        let context = &mut components.create_context(&replicas);
        context.now += age;
        let request = Request::GetResult {
            height: 0,
            is_waiting: false,
            is_every_replica_required: false,
            is_continuation,
        };
        requests.handle_request(1, request, context);
        requests.resolve_waiters(context);
        assert_eq!(requests.count_waiters(), waiter_count);
    }
}

/// A paused leader reads statuses from before a recovery only after requests from after it.
#[test]
fn request_for_a_block_that_was_already_final_needs_a_confirmation() {
    let idle = create_replicas(Default::default());
    let (mut components, mut requests) = (Components::new(), Requests::new(0));
    let context = &mut components.create_context(&idle);
    requests.handle_request(1, create_submission(1, 7), context);
    let session = context.pipeline.sessions().find_final(1).unwrap().id();
    let later_requests = [
        create_submission(1, 8),
        Request::Finalize {
            version: session.derive_version(),
            acknowledged_height: 0,
        },
        Request::GetResult {
            height: 1,
            is_waiting: true,
            is_every_replica_required: false,
            is_continuation: false,
        },
    ];
    for (id, request) in (2..).zip(later_requests) {
        requests.handle_request(id, request, context);
    }
    let mut report = create_report(&[1]);
    (report.session, report.receipts) = (session, Some(Default::default()));
    report.outcome.as_mut().unwrap().receipts_root = Hash::digest(b"");
    for node in create_topology().list_state_nodes() {
        let mut status = create_status(Some(report.clone()));
        context.commits.observe_status(node, &mut status, true);
    }
    let logged = create_replicas(std::array::from_fn(|_| Some(report.clone())));
    assert!(context.commits.commit_session(&logged, EPOCH, session));
    for (replicas, waiter_count) in [(logged, 3), (create_confirming_replicas(), 0)] {
        requests.resolve_waiters(&mut components.create_context(&replicas));
        assert_eq!(requests.count_waiters(), waiter_count);
    }
}

#[test]
fn abandonment_is_answered_only_after_a_confirmation() {
    let unconfirmed = create_replicas(Default::default());
    let (mut components, mut requests) = (Components::new(), Requests::new(0));
    let context = &mut components.create_context(&unconfirmed);
    requests.handle_request(1, Request::Abandon { height: 1 }, context);
    for (replicas, waiter_count) in [(unconfirmed, 1), (create_confirming_replicas(), 0)] {
        requests.resolve_waiters(&mut components.create_context(&replicas));
        assert_eq!(requests.count_waiters(), waiter_count);
    }
}

#[test]
fn deferral_counts_against_the_request_timeout() {
    let replicas = create_replicas(Default::default());
    for (deferral_ms, remaining_ms, session_count) in [(400, Some(600), 1), (1000, None, 0)] {
        let (mut components, mut requests) = (Components::new(), Requests::new(0));
        let context = &mut components.create_context(&replicas);
        context.deferral_time = Duration::from_millis(deferral_ms);
        requests.handle_request(1, create_submission(1, 7), context);
        requests.resolve_waiters(context);
        let expected_deadline = remaining_ms.map(Duration::from_millis);
        assert_eq!(requests.poll_timeout(), expected_deadline);
        assert_eq!(context.pipeline.sessions().iter().len(), session_count);
    }
}

#[test]
fn read_without_keys_at_a_version_is_answered_only_after_a_confirmation() {
    let unconfirmed = create_replicas(Default::default());
    let (mut components, mut requests) = (Components::new(), Requests::new(0));
    let (keys, version) = (Vec::new(), Some(create_genesis().version));
    let context = &mut components.create_context(&unconfirmed);
    requests.handle_request(1, Request::ReadValues { keys, version }, context);
    for (replicas, waiter_count) in [(unconfirmed, 1), (create_confirming_replicas(), 0)] {
        requests.resolve_waiters(&mut components.create_context(&replicas));
        assert_eq!(requests.count_waiters(), waiter_count);
    }
}

#[test]
fn read_below_the_recent_headers_reaches_the_replicas_if_their_header_has_its_version() {
    let create_header = |height| {
        let mut header = create_genesis();
        header.version.height = height;
        header
    };
    let (replicas, header) = (create_confirming_replicas(), create_header(5));
    let replica = create_topology().list_state_nodes().next().unwrap();
    for (lineage, is_read) in [(header.version.lineage, true), (Hash([7; 32]), false)] {
        let (mut components, mut requests) = (Components::new(), Requests::new(0));
        let mut status = create_status(None);
        status.headers = vec![create_header(1000)];
        components
            .commits
            .observe_status(replica, &mut status, false);
        let context = &mut components.create_context(&replicas);
        let (keys, version) = (vec![Hash::ZERO], Some(StateVersion { height: 5, lineage }));
        requests.handle_request(1, Request::ReadValues { keys, version }, context);
        requests.resolve_waiters(context);
        let waiter = requests.waiters.first().expect("the header is awaited");
        let sequence = waiter.condition.get_query_sequence().unwrap();
        let receipts = None;
        let answer = Ok(kiroa_protocol::QueryAnswer::Result { header, receipts });
        (requests.queries()).handle_reply((replica, sequence), answer, context);
        requests.resolve_waiters(context);
        match requests.waiters.first().map(|it| &it.condition) {
            Some(Condition::ValuesQuery(_, version)) => {
                assert!(is_read && *version == header.version)
            }
            None => assert!(!is_read),
            Some(_) => panic!("the header was not used"),
        }
    }
}
