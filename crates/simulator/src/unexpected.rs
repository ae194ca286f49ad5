//! Well-formed messages that a correct node must survive (P5).
//!
//! Nodes are not Byzantine, so altered content always comes with a label, sender or shape from
//! which the receiver can tell that it must not use it.

use bytes::Bytes;
use kiroa_protocol::{
    Body, Envelope, HeartbeatId, LiveAttempts, Message, Phase, Query, QueryAnswer, ReadRefusal,
    ReplicaHeartbeat, SERIAL_SLICE, ShardStatus, SliceFailure, SliceProgress, SliceReport, Tag,
    VerificationStep,
};
use kiroa_types::{
    Hash, Key, KeyList, NodeId, StateVersion, Topology, Update, UpdateListBuilder, Value,
    ValueList, ValueListBuilder, encode_batch,
};

use crate::random::Random;

/// A message with its claimed sender, its receiver and its coverage counter.
pub(crate) struct UnexpectedMessage {
    pub(crate) from: NodeId,
    pub(crate) to: NodeId,
    pub(crate) message: Message,
    pub(crate) counter: &'static str,
}

const UNDECODABLE_BYTES: Bytes = Bytes::from_static(&[0xff; 3]);

fn is_same_role(left: NodeId, right: NodeId) -> bool {
    std::mem::discriminant(&left) == std::mem::discriminant(&right)
}

/// Returns a node with another role than `node`.
pub(crate) fn draw_other_role(node: NodeId, topology: Topology, random: &mut Random) -> NodeId {
    let candidates: Vec<_> = topology
        .list_nodes()
        .filter(|&other| !is_same_role(node, other))
        .collect();
    random.choose_item(&candidates)
}

fn build_values(count: usize) -> ValueList {
    let mut values = ValueListBuilder::default();
    (0..count).for_each(|index| values.push(&Value::from_counter(777 + index as u64)));
    values.finish()
}

/// Changes `body` so that using it would give a wrong result.
fn corrupt_content(mut body: Body) -> Body {
    match &mut body {
        Body::Assign(assignment) | Body::AssignSummarized { assignment, .. } => {
            assignment.context.fee_recipient[0] ^= 1
        }
        Body::ReadReply {
            values: Ok(values), ..
        } => *values = build_values(values.len()),
        Body::Output(output) => {
            let mut updates = UpdateListBuilder::default();
            // Indexed updates are dropped, which is as wrong.
            let unpacked = output
                .unpack(None)
                .map(|output| output.updates)
                .unwrap_or_default();
            for (key, update) in unpacked.iter() {
                match update {
                    Update::Set(_) => updates.push_set(key, &Value::from_counter(777)),
                    Update::Credit(amount) => updates.push_credit(key, amount.wrapping_add(1)),
                }
            }
            let (slice, receipts) = (output.slice, output.receipts.clone());
            *output = kiroa_protocol::Contribution {
                slice,
                part: output.part,
                updates: updates.finish(),
                receipts,
            }
            .pack(None);
        }
        Body::Summary { summary: bytes, .. }
        | Body::Program { program: bytes, .. }
        | Body::Dependency { payload: bytes, .. } => {
            let mut altered = bytes.to_vec();
            altered.last_mut().into_iter().for_each(|byte| *byte ^= 1);
            *bytes = altered.into();
        }
        Body::ReadRequest { keys, .. } | Body::PagedReadRequest { keys, .. } => {
            *keys = KeyList::from_keys(&keys.as_keys().iter().rev().copied().collect::<Vec<_>>());
        }
        Body::StoredReadRequest { digest, .. } => digest.0[0] ^= 1,
        Body::Verification { step, .. } => match step {
            VerificationStep::Request | VerificationStep::Offer => {}
            VerificationStep::Chunk { batch, .. } => *batch = encode_batch(&[[0]]).into(),
            VerificationStep::Verdicts { verdicts, .. } => {
                verdicts.iter_mut().for_each(|it| *it ^= true)
            }
        },
        Body::ReadReply { .. } | Body::Failed { .. } | Body::Verified { .. } => {}
    }
    body
}

/// Changes `body` so that its receiver can tell that it is invalid.
fn break_shape(mut body: Body) -> Body {
    match &mut body {
        Body::Assign(assignment) | Body::AssignSummarized { assignment, .. } => {
            assignment.placements.clear()
        }
        Body::ReadReply { values, .. } => {
            *values = Ok(build_values(
                values.as_ref().map_or(10_000, |values| values.len() + 1),
            ));
        }
        Body::Output(output) => output.receipts.push((u32::MAX, UNDECODABLE_BYTES)),
        Body::Summary { summary: bytes, .. }
        | Body::Program { program: bytes, .. }
        | Body::Dependency { payload: bytes, .. } => {
            *bytes = UNDECODABLE_BYTES;
        }
        Body::StoredReadRequest { read_count, .. } => *read_count = u32::MAX,
        Body::Verification { step, .. } => match step {
            VerificationStep::Request | VerificationStep::Offer => {}
            VerificationStep::Chunk { batch, .. } => *batch = UNDECODABLE_BYTES,
            VerificationStep::Verdicts { verdicts, .. } => verdicts.push(true),
        },
        Body::PagedReadRequest { credited_keys, .. } => {
            *credited_keys = KeyList::from_keys(&[Hash::ZERO, Hash([0xff; 32])])
        }
        Body::ReadRequest { .. } | Body::Failed { .. } | Body::Verified { .. } => {}
    }
    body
}

fn set_slice(mut body: Body, index: u16) -> Body {
    match &mut body {
        Body::Assign(assignment) | Body::AssignSummarized { assignment, .. } => {
            (assignment.placements.iter_mut()).for_each(|placement| placement.shard = index)
        }
        Body::Summary { slice, .. }
        | Body::Program { slice, .. }
        | Body::Failed { slice, .. }
        | Body::Verified { slice, .. }
        | Body::Verification { slice, .. }
        | Body::Dependency { source: slice, .. } => *slice = index,
        Body::ReadRequest { id, .. }
        | Body::PagedReadRequest { id, .. }
        | Body::StoredReadRequest { id, .. }
        | Body::ReadReply { id, .. } => id.slice = index,
        Body::Output(output) => output.slice = index,
    }
    body
}

/// Changes one part of `tag` so that no coordinator ever issues the result.
fn alter_tag(mut tag: Tag, random: &mut Random) -> (Tag, &'static str) {
    let counter = match random.draw_index(6) {
        0 => {
            tag.session.block_hash = random.draw_hash();
            "unexpected.other_block"
        }
        1 => {
            tag.session.base_version.lineage = random.draw_hash();
            "unexpected.other_base_version"
        }
        2 => {
            tag.session.height -= 1;
            tag.session.base_version.height = tag.session.height.saturating_sub(1);
            "unexpected.relabelled_attempt"
        }
        3 => {
            tag.attempt.plan_hash = random.draw_hash();
            "unexpected.other_plan"
        }
        4 => {
            tag.attempt.epoch = 0;
            "unexpected.old_epoch"
        }
        _ => {
            tag.attempt.plan_hash = random.draw_hash();
            tag.attempt.sequence =
                tag.attempt
                    .sequence
                    .saturating_add(random.choose_item(&[1, 2, u64::MAX]));
            tag.attempt.epoch =
                tag.attempt
                    .epoch
                    .saturating_add(random.choose_item(&[0, 0, 1 << 16, u64::MAX]));
            "unexpected.future_attempt"
        }
    };
    (tag, counter)
}

/// Derives a message that arrives just before the session message `envelope`.
pub(crate) fn alter_envelope(
    (mut from, mut to): (NodeId, NodeId),
    envelope: &Envelope,
    topology: Topology,
    random: &mut Random,
) -> UnexpectedMessage {
    let (&tag, body) = envelope.inspect_content();
    let body = body.clone();
    let (tag, body, counter) = match random.draw_index(14) {
        0 => (
            tag,
            set_slice(
                corrupt_content(body),
                random.choose_item(&[256, SERIAL_SLICE - 1]),
            ),
            "unexpected.slice_out_of_range",
        ),
        1 => (tag, break_shape(body), "unexpected.invalid_content"),
        2 => {
            from = draw_other_role(from, topology, random);
            (tag, corrupt_content(body), "unexpected.sender_role")
        }
        3 => {
            to = draw_other_role(to, topology, random);
            (tag, body, "unexpected.receiver_role")
        }
        4 => {
            let end = if matches!(to, NodeId::Shard(_)) {
                &mut to
            } else {
                &mut from
            };
            *end = NodeId::Shard(random.draw_index(topology.shard_count.into()) as u16);
            (tag, body, "unexpected.other_shard")
        }
        5 => (
            tag,
            Body::Failed {
                slice: 0,
                failure: SliceFailure::InvalidInput,
            },
            "unexpected.failure_report",
        ),
        _ => {
            let (tag, counter) = alter_tag(tag, random);
            (tag, corrupt_content(body), counter)
        }
    };
    UnexpectedMessage {
        from,
        to,
        message: Envelope::new(tag, body).into(),
        counter,
    }
}

/// Returns a repetition of `envelope` with other content, which must arrive directly after it.
pub(crate) fn alter_duplicate(
    (from, to): (NodeId, NodeId),
    envelope: &Envelope,
) -> UnexpectedMessage {
    let (&tag, body) = envelope.inspect_content();
    let message = Envelope::new(tag, corrupt_content(body.clone())).into();
    UnexpectedMessage {
        from,
        to,
        message,
        counter: "unexpected.altered_duplicate",
    }
}

/// Returns invalid `live_attempts` with the highest revision, or `None` if there is no attempt to alter.
pub(crate) fn alter_live_attempts(
    (from, to): (NodeId, NodeId),
    live_attempts: &LiveAttempts,
    random: &mut Random,
) -> Option<UnexpectedMessage> {
    let mut live_attempts = LiveAttempts {
        revision: u64::MAX,
        ..live_attempts.clone()
    };
    let live = live_attempts.attempts.first_mut()?;
    match random.draw_index(5) {
        0 => live.slice_count = random.choose_item(&[0, u16::MAX]),
        1 => live.transaction_count = u32::MAX,
        2 => live.session.height += 1,
        3 => live.attempt.epoch += 1,
        _ => live.attempt.sequence = u64::MAX,
    }
    let message = Message::ShardHeartbeat {
        partitions: Vec::new(),
        live_attempts,
        is_status_requested: true,
    };
    Some(UnexpectedMessage {
        from,
        to,
        message,
        counter: "unexpected.invalid_live_attempts",
    })
}

/// Draws a message outside any session, which any node may receive from any other.
pub(crate) fn draw_control_message(committed: StateVersion, random: &mut Random) -> Message {
    let id = HeartbeatId {
        incarnation: random.draw_u64(),
        sequence: random.choose_item(&[0, 1, u64::MAX]),
    };
    let height = random.choose_item(&[0, committed.height, committed.height + 1, u64::MAX]);
    let keys: Vec<Key> = (0..random.draw_index(3))
        .map(|_| random.draw_hash())
        .collect();
    let version = random.choose_item(&[
        committed,
        StateVersion {
            height,
            lineage: Hash::ZERO,
        },
    ]);
    let unknown_nodes = vec![
        NodeId::Shard(u16::MAX),
        NodeId::State {
            partition: u16::MAX,
            replica: u16::MAX,
        },
    ];
    match random.draw_index(9) {
        0 => Message::Query {
            id,
            query: Query::Records {
                version,
                keys: KeyList::from_keys(&keys),
            },
        },
        1 => Message::Query {
            id,
            query: Query::Result { height },
        },
        2 => Message::QueryReply {
            id,
            answer: Err(ReadRefusal::Overloaded),
        },
        3 => {
            let answer = QueryAnswer::Records {
                root: Default::default(),
                values: build_values(keys.len()),
                proofs: UNDECODABLE_BYTES,
            };
            Message::QueryReply {
                id,
                answer: Ok(answer),
            }
        }
        4 => Message::CatchUp(
            keys.iter()
                .flat_map(|key| key.0.map(|byte| byte % 4))
                .collect(),
        ),
        5 => Message::ReplicaHeartbeat(ReplicaHeartbeat {
            latency: Default::default(),
            id,
            phase: random.choose_item(&[
                Phase::Probe {
                    committed_height: 0,
                },
                Phase::Elect { epoch: 0 },
            ]),
        }),
        6 => Message::ShardHeartbeat {
            partitions: Vec::new(),
            live_attempts: LiveAttempts::default(),
            is_status_requested: true,
        },
        _ => Message::ShardStatus(ShardStatus {
            epoch: random.draw_between(0, 3) << 16,
            revision: 0,
            unreachable: unknown_nodes,
            slices: vec![SliceReport {
                attempt: random.draw_between(0, 3),
                slice: u16::MAX,
                progress: SliceProgress::AwaitingSlices(vec![256, u16::MAX]),
                job_count: u64::MAX,
            }],
            ..ShardStatus::default()
        }),
    }
}
