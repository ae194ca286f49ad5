//! The fence's verdicts, on which P2, P4 and P5 rest.

use bytes::Bytes;
use kiroa_protocol::{
    Body, Envelope, Fence, LiveAttempt, LiveAttempts, SERIAL_SLICE, SliceFailure, Tag, Verdict,
};
use kiroa_types::{AttemptId, Hash, NodeId, SessionId, StateVersion};

const SENDER: NodeId = NodeId::Shard(0);

fn create_tag(epoch: u64, sequence: u64, height: u64) -> Tag {
    let base_version = StateVersion {
        height: height - 1,
        lineage: Hash([1; 32]),
    };
    Tag {
        session: SessionId {
            height,
            base_version,
            block_hash: Hash([2; 32]),
        },
        attempt: AttemptId {
            epoch,
            sequence,
            plan_hash: Hash([3; 32]),
        },
    }
}

fn create_live_attempts(revision: u64, Tag { session, attempt }: Tag) -> LiveAttempts {
    let live = LiveAttempt {
        build: Default::default(),
        chain_id: None,
        rules_version: 1,
        read_version: Default::default(),
        session,
        attempt,
        slice_count: 2,
        transaction_count: 0,
        is_final: true,
    };
    LiveAttempts {
        epoch: attempt.epoch,
        revision,
        committed_height: session.height - 1,
        unlisted: Vec::new(),
        committed_lineage: Default::default(),
        next_sequence: attempt.sequence + 1,
        attempts: vec![live],
    }
}

fn create_envelope(tag: Tag, slice: u16) -> Envelope {
    Envelope::new(
        tag,
        Body::Summary {
            run_bytes: 0,
            slice,
            summary: Bytes::new(),
        },
    )
}

fn create_fence(tag: Tag) -> Fence<u32> {
    let mut fence = Fence::default();
    fence
        .install_live_attempts(create_live_attempts(1, tag))
        .unwrap();
    fence
}

#[test]
fn p2_every_field_of_the_tag_is_checked() {
    let live = create_tag(2, 5, 10);
    let fence = create_fence(live);
    let classify_change = |change: fn(&mut Tag)| {
        let mut tag = live;
        change(&mut tag);
        fence.classify_message(SENDER, &create_envelope(tag, 0))
    };
    assert_eq!(classify_change(|_| ()), Verdict::Current);
    assert_eq!(
        classify_change(|tag| tag.attempt.epoch -= 1),
        Verdict::Stale
    );
    assert_eq!(
        classify_change(|tag| tag.attempt.sequence -= 1),
        Verdict::Stale
    );
    assert_eq!(
        classify_change(|tag| tag.attempt.epoch += 1),
        Verdict::Early
    );
    assert_eq!(
        classify_change(|tag| tag.attempt.sequence += 1),
        Verdict::Early
    );
    assert_eq!(
        classify_change(|tag| tag.attempt.plan_hash = Hash::ZERO),
        Verdict::Foreign
    );
    assert_eq!(
        classify_change(|tag| tag.session.height += 1),
        Verdict::Foreign
    );
    assert_eq!(
        classify_change(|tag| tag.session.block_hash = Hash::ZERO),
        Verdict::Foreign
    );
    assert_eq!(
        classify_change(|tag| tag.session.base_version.lineage = Hash::ZERO),
        Verdict::Foreign
    );
    assert_eq!(
        fence.classify_message(SENDER, &create_envelope(live, 2)),
        Verdict::Foreign
    );
}

#[test]
fn p5_serial_slice_is_valid_only_in_a_chain_and_not_for_a_summary() {
    let tag = create_tag(1, 0, 1);
    let failure = Body::Failed {
        slice: SERIAL_SLICE,
        failure: SliceFailure::ChainBroken,
    };
    for (chain_id, expected) in [(None, Verdict::Foreign), (Some(0), Verdict::Current)] {
        let (mut fence, mut live_attempts) =
            (Fence::<u32>::default(), create_live_attempts(1, tag));
        live_attempts.attempts[0].chain_id = chain_id;
        fence.install_live_attempts(live_attempts).unwrap();
        let verdicts = [
            Envelope::new(tag, failure.clone()),
            create_envelope(tag, SERIAL_SLICE),
        ]
        .map(|envelope| fence.classify_message(SENDER, &envelope));
        assert_eq!(verdicts, [expected, Verdict::Foreign]);
    }
}

#[test]
fn p5_a_message_is_admitted_once() {
    let tag = create_tag(1, 0, 1);
    let mut fence = create_fence(tag);
    assert!(
        fence
            .admit_message(SENDER, create_envelope(tag, 0))
            .is_some()
    );
    assert!(
        fence
            .admit_message(SENDER, create_envelope(tag, 0))
            .is_none()
    );
    assert!(
        fence
            .admit_message(SENDER, create_envelope(tag, 1))
            .is_some()
    );
}

#[test]
fn p4_retry_starts_with_new_state_and_old_jobs_find_none() {
    let (aborted, retry) = (create_tag(1, 0, 1), create_tag(1, 1, 1));
    let mut fence = create_fence(aborted);
    *fence.get_state(&aborted).unwrap().1 = 7;
    fence
        .install_live_attempts(create_live_attempts(2, aborted))
        .unwrap();
    assert_eq!(*fence.get_state(&aborted).unwrap().1, 7);
    fence
        .install_live_attempts(create_live_attempts(3, retry))
        .unwrap();
    assert!(
        fence
            .install_live_attempts(create_live_attempts(2, aborted))
            .is_none()
    );
    assert!(fence.get_state(&aborted).is_none());
    assert_eq!(*fence.get_state(&retry).unwrap().1, 0);
}

#[test]
fn p4_attempt_of_a_new_epoch_does_not_inherit_the_state_of_an_equal_sequence() {
    let (earlier, later) = (create_tag(1, 0, 1), create_tag(2, 0, 1));
    let mut fence = create_fence(earlier);
    *fence.get_state(&earlier).unwrap().1 = 7;
    fence
        .install_live_attempts(create_live_attempts(1, later))
        .unwrap();
    assert_eq!(*fence.get_state(&later).unwrap().1, 0);
}

#[test]
fn p5_flood_of_later_heights_leaves_room_for_the_next_block() {
    let mut fence = create_fence(create_tag(1, 0, 1));
    for height in 3..10_000 {
        assert!(
            fence
                .admit_message(SENDER, create_envelope(create_tag(1, height, height), 0))
                .is_none()
        );
    }
    let next = create_tag(1, 1, 2);
    assert!(
        fence
            .admit_message(SENDER, create_envelope(next, 0))
            .is_none()
    );
    assert_eq!(
        fence
            .install_live_attempts(create_live_attempts(2, next))
            .unwrap(),
        [(SENDER, create_envelope(next, 0))]
    );
    assert!(
        fence
            .install_live_attempts(create_live_attempts(3, create_tag(2, 0, 2)))
            .unwrap()
            .len()
            < 4096
    );
}

/// A backup's shard may get its peers' messages before the heartbeat that lists their attempt.
#[test]
fn p5_message_of_an_unlisted_attempt_waits_until_the_attempt_is_listed() {
    let (tag, mut fence) = (create_tag(2, 5, 10), Fence::<u32>::default());
    fence.install_live_attempts(LiveAttempts {
        attempts: Vec::new(),
        unlisted: vec![tag.attempt.sequence],
        ..create_live_attempts(1, tag)
    });
    let message = (NodeId::Shard(0), create_envelope(tag, 0));
    assert!(fence.admit_message(message.0, message.1.clone()).is_none());
    assert_eq!(
        fence.install_live_attempts(create_live_attempts(2, tag)),
        Some(vec![message])
    );
}

#[test]
fn p5_invalid_live_attempts_do_not_block_later_revisions() {
    let tag = create_tag(1, 3, 7);
    let alterations: [fn(&mut LiveAttempt); 6] = [
        |live| live.attempt.epoch += 1,
        |live| live.attempt.sequence = u64::MAX,
        |live| live.session.height += 1,
        |live| live.slice_count = 0,
        |live| live.slice_count = u16::MAX,
        |live| live.transaction_count = u32::MAX,
    ];
    for alter_attempt in alterations {
        let mut fence = Fence::<u32>::default();
        let mut invalid = create_live_attempts(u64::MAX, tag);
        alter_attempt(&mut invalid.attempts[0]);
        assert!(fence.install_live_attempts(invalid).is_none());
        let valid = create_live_attempts(1, tag);
        assert!(fence.install_live_attempts(valid).is_some());
    }
}
