use std::time::Duration;

use kiroa_protocol::{
    Build,
    api::{Parent, RunSource, SubmittedBlock},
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
            health: Health::new(Build::default(), 1),
            commits: Commits::new(create_genesis()),
            pipeline: Pipeline::new(CoordinatorOptions::default(), 1),
            heartbeats: Heartbeats::new(1),
            outbox: Outbox::default(),
        }
    }

    fn create_context<'a>(&'a mut self, replicas: &'a Replicas) -> RequestContext<'a> {
        RequestContext {
            now: Timestamp::ZERO,
            request_timeout: Duration::from_secs(1),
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
                block.parent = Some(Parent::Lineage(lineage));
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
fn only_a_continuation_uses_an_earlier_confirmation_and_only_a_recent_one() {
    // These statuses answer a heartbeat of time zero.
    let replicas = create_replicas(Default::default());
    for (is_continuation, age, waiter_count) in [
        (false, Duration::ZERO, 1),
        (true, RESPONSE_WINDOW, 0),
        (true, RESPONSE_WINDOW + HEARTBEAT_INTERVAL, 1),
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
