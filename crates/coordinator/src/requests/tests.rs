use std::time::Duration;

use kiroa_protocol::{
    Build,
    api::{RunSource, SubmittedBlock},
};
use kiroa_types::BlockContext;

use super::*;
use crate::{
    CoordinatorOptions,
    test_support::{EPOCH, create_genesis, create_replicas, create_status, create_topology},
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
        parent: None,
    };
    Request::Submit {
        block,
        acknowledged_height: 0,
        stream: Some(stream),
    }
}

/// Block 2 is refused as a gap, but only after a round of heartbeats. Block 1 arrives meanwhile.
#[test]
fn block_is_accepted_neither_before_nor_after_an_earlier_refusal_on_its_stream() {
    let unconfirmed = create_replicas(Default::default());
    let mut confirmed = Replicas::new(create_topology());
    for node in create_topology().list_state_nodes() {
        let mut status = create_status(None);
        status.heartbeat.sequence = u64::MAX;
        confirmed.record_status(node, status, 1);
    }
    let context = &mut RequestContext {
        now: Timestamp::ZERO,
        request_timeout: Duration::from_secs(1),
        halt_height: u64::MAX,
        epoch: EPOCH,
        is_active: true,
        problem: None,
        replicas: &unconfirmed,
        health: &Health::new(Build::default(), 1),
        commits: &mut Commits::new(create_genesis()),
        pipeline: &mut Pipeline::new(CoordinatorOptions::default(), 1),
        heartbeats: &mut Heartbeats::new(1),
        outbox: &mut Outbox::default(),
    };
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
