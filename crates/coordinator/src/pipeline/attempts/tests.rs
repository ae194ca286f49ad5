use bytes::Bytes;
use kiroa_protocol::{Backup, SlicePlacement};
use kiroa_types::{AccessSets, BlockContext};

use super::*;
use crate::test_support::{EPOCH, create_session};

/// Returns one attempt, whose only slice is on shard 0 with backups on shards 1 and 2.
fn create_attempts() -> Attempts {
    let session = create_session();
    let live = LiveAttempt {
        session,
        attempt: AttemptId {
            epoch: EPOCH,
            sequence: 0,
            plan_hash: Hash::ZERO,
        },
        build: Default::default(),
        rules_version: 1,
        read_version: session.base_version,
        chain_id: None,
        slice_count: 1,
        transaction_count: 0,
        is_final: true,
    };
    let assignment = Assignment {
        context: BlockContext {
            height: session.height,
            fee_recipient: Default::default(),
        },
        placements: vec![SlicePlacement {
            shard: 0,
            first_transaction: 0,
            transaction_count: 0,
            run_digest: Hash::ZERO,
            is_whole_batch: false,
        }],
        backups: [1, 2].map(|shard| Backup { slice: 0, shard }).into(),
        chain: None,
        are_runs_awaited: true,
        read_replicas: Vec::new(),
    };
    let mut attempts = Attempts::default();
    (attempts.live).insert(session, Attempt::new(Timestamp::ZERO, live, assignment));
    attempts.fence.install_live_attempts(LiveAttempts {
        epoch: EPOCH,
        next_sequence: 1,
        attempts: vec![live],
        ..LiveAttempts::default()
    });
    attempts
}

fn create_summary(transaction_count: usize) -> Bytes {
    let mut sets = AccessSets::default();
    (0..transaction_count).for_each(|_| sets.end_transaction());
    kiroa_planner::encode_summary(&sets, &[])
}

fn deliver_summary(attempts: &mut Attempts, shard: u16, summary: Bytes) -> Option<Event> {
    deliver_sized_summary(attempts, shard, summary, 0)
}

fn deliver_sized_summary(
    attempts: &mut Attempts,
    shard: u16,
    summary: Bytes,
    run_bytes: u32,
) -> Option<Event> {
    let tag = attempts.live_attempts().attempts[0].get_tag();
    let body = Body::Summary {
        slice: 0,
        summary,
        run_bytes,
    };
    let message = (NodeId::Shard(shard), Envelope::new(tag, body));
    attempts.handle_envelope(Timestamp::ZERO, message, 1, &mut Outbox::default())
}

#[test]
fn p5_only_a_host_supplies_a_summary() {
    let attempts = &mut create_attempts();
    assert!(matches!(
        deliver_summary(attempts, 3, create_summary(1)),
        Some(Event::Unexpected)
    ));
    assert!(matches!(
        deliver_summary(attempts, 1, create_summary(0)),
        Some(Event::Confirmed(_))
    ));
}

#[test]
fn p5_runs_above_the_block_limit_are_refused_whatever_their_sender_stated() {
    let deliver =
        |run_bytes| deliver_sized_summary(&mut create_attempts(), 0, create_summary(0), run_bytes);
    let limit = (kiroa_types::limits::MAX_BLOCK_BYTES - kiroa_types::BLOCK_PREFIX_BYTES) as u32;
    assert!(matches!(deliver(limit), Some(Event::Confirmed(_))));
    assert!(matches!(
        deliver(limit + 1),
        Some(Event::Refused(_, ApiError::InvalidRequest(_)))
    ));
}

#[test]
fn p1_summary_that_differs_from_the_first_copy_is_a_divergence() {
    let attempts = &mut create_attempts();
    deliver_summary(attempts, 0, create_summary(0));
    assert!(deliver_summary(attempts, 1, create_summary(0)).is_none());
    let event = deliver_summary(attempts, 2, create_summary(1));
    assert!(matches!(event, Some(Event::Diverged { shard: 2, .. })));
}

#[test]
fn p5_malformed_copy_of_a_summary_only_fails_the_slice() {
    let (valid, malformed) = (create_summary(0), Bytes::from("malformed"));
    for [first, second] in [[&valid, &malformed], [&malformed, &valid]] {
        let attempts = &mut create_attempts();
        deliver_summary(attempts, 0, first.clone());
        let event = deliver_summary(attempts, 1, second.clone());
        assert!(matches!(event, Some(Event::Failed { .. })));
    }
}

/// A leader that elects itself again keeps its shards' statuses, and ignores any of a lower revision.
#[test]
fn revision_grows_across_epochs() {
    let (mut attempts, sessions) = (Attempts::default(), Sessions::default());
    let revisions = [EPOCH, EPOCH * 2].map(|epoch| {
        attempts.start_epoch(epoch, 1);
        attempts.publish_live_attempts(&sessions, StateVersion::default());
        attempts.live_attempts().revision
    });
    assert!(revisions[0] < revisions[1], "{revisions:?}");
}
