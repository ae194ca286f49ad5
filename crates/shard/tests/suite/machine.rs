//! The state machine under reordered, repeated, stale, unexpected and malformed messages (P5).

use bytes::Bytes;
use kiroa_protocol::{
    Assignment, Backup, Body, Envelope, LiveAttempt, LiveAttempts, Message, SERIAL_SLICE,
    SliceFailure, SliceProgress, Stage,
};
use kiroa_shard::ShardOptions;
use kiroa_types::{Hash, NodeId, ValueList};
use rand::{Rng, seq::IndexedRandom};

use crate::reads::take_statuses;
use crate::support::{
    cluster::{COORDINATOR, Cluster, EPOCH, Packet, TRANSACTION_COUNT},
    toy,
};

/// Replaces the content of `body` with content that no slice accepts.
fn corrupt_body(body: &mut Body) {
    match body {
        Body::Assign(assignment) => assignment.placements.clear(),
        Body::Program { program: bytes, .. } | Body::Dependency { payload: bytes, .. } => {
            *bytes = Bytes::from_static(&[0xff; 3])
        }
        Body::ReadReply { values, .. } => *values = Ok(ValueList::default()),
        _ => {}
    }
}

/// Derives a packet that the receiver must ignore from the genuine `packet`.
fn forge_packet(cluster: &mut Cluster, packet: &Packet) -> Option<Packet> {
    let (mut tag, mut body) = packet
        .get_content()
        .map(|(tag, body)| (*tag, body.clone()))?;
    let mut from = packet.from;
    corrupt_body(&mut body);
    match cluster.random.random_range(0..5) {
        0 => tag.attempt.epoch -= 1,
        1 => tag.attempt.plan_hash = Hash([1; 32]),
        2 => tag.session.base_version.lineage = Hash([1; 32]),
        3 => from = NodeId::Coordinator(0),
        _ => {
            from = match from {
                NodeId::Shard(index) => NodeId::Shard((index + 1) % 3),
                NodeId::State { partition, replica } => NodeId::State {
                    partition,
                    replica: (replica + 1) % 3,
                },
                NodeId::Coordinator(_) => NodeId::Shard(0),
            }
        }
    }
    let to = match packet.to {
        NodeId::Shard(_) => packet.to,
        _ => NodeId::Shard(cluster.random.random_range(0..3)),
    };
    let message = Envelope::new(tag, body).into();
    Some(Packet { from, to, message })
}

#[test]
fn reordered_repeated_stale_and_forged_messages_do_not_change_the_output() {
    let options = ShardOptions {
        verification_chunk_transactions: 10,
        ..ShardOptions::default()
    };
    let mut totals = [0; 2];
    for seed in 0..400 {
        let mut cluster = Cluster::new(seed, 3, options);
        let mut history = Vec::new();
        for step_count in [cluster.random.random_range(0..150), 600] {
            let slice_count = cluster.random.random_range(1..8);
            cluster.start_attempt(slice_count);
            for _ in 0..step_count {
                history.extend(cluster.packets.choose(&mut cluster.random).cloned());
                let packet = history.choose(&mut cluster.random).cloned().unwrap();
                if let Some(forged) = forge_packet(&mut cluster, &packet) {
                    cluster.deliver_packet(forged);
                }
                if matches!(packet.to, NodeId::Shard(_)) {
                    cluster.deliver_packet(packet);
                }
                cluster.run_random_step();
            }
        }
        cluster.finish_attempt(&format!("seed {seed}"));
        totals[0] += cluster.sum_metric("dependency_messages_received");
        totals[1] += cluster.sum_metric("unexpected_messages");
    }
    assert!(totals.iter().all(|&total| total > 1000), "{totals:?}");
}

#[test]
fn corrupt_message_from_the_right_sender_fails_the_slice_and_the_retry_succeeds() {
    let kinds = ["assign", "program", "read_reply", "dependency"];
    for (kind, seed) in kinds.into_iter().flat_map(|kind| [(kind, 0), (kind, 1)]) {
        let mut cluster = Cluster::new(seed, 3, ShardOptions::default());
        cluster.block = toy::build_block(2, &vec![vec![toy::UPDATE, 0]; 9]);
        cluster.start_attempt(3);
        let is_match = |packet: &Packet| {
            packet
                .get_content()
                .is_some_and(|(_, body)| body.get_kind() == kind)
        };
        while !cluster.packets.iter().any(is_match) {
            assert!(cluster.run_random_step());
        }
        let index = cluster.packets.iter().position(is_match).unwrap();
        let packet = cluster.packets.remove(index);
        let mut body = packet.get_content().unwrap().1.clone();
        corrupt_body(&mut body);
        cluster.queue_body(packet.from, packet.to, body);
        cluster.run_until_idle();
        assert!(
            matches!(cluster.failures[..], [(_, SliceFailure::InvalidInput)]),
            "{kind}"
        );
        cluster.failures.clear();
        cluster.start_attempt(3);
        cluster.finish_attempt(kind);
    }
}

#[test]
fn p2_block_that_reads_below_its_base_fails_without_the_changes_in_between() {
    let failures = [
        (0, SliceFailure::InvalidInput),
        (SERIAL_SLICE, SliceFailure::ChainBroken),
    ];
    for (seed, failure) in (0..).zip(failures) {
        let mut cluster = Cluster::new(seed, 1, ShardOptions::default());
        cluster.lookback_depth = 1;
        cluster.start_attempt(1);
        cluster.run_until_idle();
        assert_eq!(std::mem::take(&mut cluster.failures), [failure]);
        cluster.lookback_depth = 0;
        cluster.start_attempt(1);
        cluster.finish_attempt("the retry at the base");
    }
}

#[test]
fn inconsistent_assignments_are_refused() {
    use SliceFailure::{InvalidInput, UnknownShard};
    let edits: [(fn(&mut Assignment), _); 8] = [
        (|it| it.context.height += 1, InvalidInput),
        (|it| it.placements[0].shard = 9, UnknownShard),
        (|it| it.placements[1].first_transaction += 1, InvalidInput),
        (
            |it| it.placements[1].transaction_count = u32::MAX,
            InvalidInput,
        ),
        (|it| it.placements.truncate(1), InvalidInput),
        (
            |it| it.backups.push(Backup { slice: 2, shard: 0 }),
            InvalidInput,
        ),
        (
            |it| it.backups.push(Backup { slice: 0, shard: 9 }),
            UnknownShard,
        ),
        (|it| it.chain = Some(Default::default()), InvalidInput),
    ];
    for (edit, expected) in edits {
        let mut cluster = Cluster::new(0, 1, ShardOptions::default());
        cluster.start_edited_attempt(2, edit);
        cluster.run_until_idle();
        assert!(matches!(cluster.failures[..], [(_, failure)] if failure == expected));
    }
}

/// P4: the fixture requires the copies of every summary and output to be equal.
#[test]
fn backups_that_start_at_any_moment_send_the_same_messages() {
    for seed in 0..200 {
        let mut cluster = Cluster::new(seed, 4, ShardOptions::default());
        cluster.start_attempt(4);
        for slice in 0..4 {
            (0..cluster.random.random_range(0..40)).for_each(|_| _ = cluster.run_random_step());
            cluster.start_backup(slice, (slice + 1) % 4);
        }
        cluster.finish_attempt(&format!("seed {seed}"));
        // The first hosts alone complete the output, so the backups must be asked.
        cluster.queue_live_attempts(true);
        cluster.run_shards();
        let reports = take_statuses(&mut cluster)
            .into_iter()
            .flat_map(|status| status.slices);
        let finished =
            reports.filter(|it| it.slice != SERIAL_SLICE && it.progress == SliceProgress::Finished);
        assert_eq!(finished.count(), 8, "seed {seed}");
    }
}

#[test]
fn attempt_of_another_build_or_other_rules_is_refused() {
    let edits: [fn(&mut LiveAttempt); 2] =
        [|live| live.build.0 += 1, |live| live.rules_version += 1];
    for edit in edits {
        let mut cluster = Cluster::new(0, 1, ShardOptions::default());
        cluster.start_attempt(1);
        let Message::ShardHeartbeat { live_attempts, .. } = &mut cluster.packets[0].message else {
            panic!("the heartbeat is queued first");
        };
        edit(&mut live_attempts.attempts[0]);
        cluster.run_until_idle();
        assert_eq!(cluster.failures, [(0, SliceFailure::OtherBuild)]);
        assert_eq!(cluster.sum_metric("executed_transactions"), 0);
    }
}

#[test]
fn heartbeat_from_a_node_that_does_not_own_its_epoch_is_ignored() {
    let mut cluster = Cluster::new(0, 1, ShardOptions::default());
    for from in [NodeId::Coordinator(0), NodeId::Shard(0)] {
        let live_attempts = LiveAttempts {
            epoch: EPOCH + (1 << 16),
            ..LiveAttempts::default()
        };
        let message = Message::ShardHeartbeat {
            partitions: vec![
                kiroa_protocol::PartitionReplicas {
                    voters: vec![0, 1, 2],
                    learners: Vec::new()
                };
                2
            ],
            live_attempts,
            is_status_requested: true,
        };
        cluster.deliver_packet(Packet {
            from,
            to: NodeId::Shard(0),
            message,
        });
    }
    assert!(cluster.packets.is_empty());
    cluster.start_attempt(1);
    cluster.finish_attempt("after the foreign heartbeats");
}

/// A new leader announces a lower watermark until it has adopted its prefix.
#[test]
fn p3_height_report_has_the_highest_watermark_of_any_epoch() {
    let mut cluster = Cluster::new(0, 1, ShardOptions::default());
    for (epoch, committed_height) in [(EPOCH, 7), (EPOCH + (1 << 16), 3)] {
        cluster.live_attempts.epoch = epoch;
        cluster.live_attempts.committed_height = committed_height;
        cluster.queue_live_attempts(false);
        cluster.run_until_idle();
    }
    cluster.deliver_packet(Packet {
        from: COORDINATOR,
        to: NodeId::Shard(0),
        message: Message::HeightRequest(Default::default()),
    });
    let report = cluster
        .packets
        .iter()
        .find_map(|packet| match packet.message {
            Message::HeightReport {
                epoch, committed, ..
            } => Some((epoch, committed.height)),
            _ => None,
        });
    assert_eq!(report, Some((EPOCH + (1 << 16), 7)));
}

#[test]
fn empty_block_sends_empty_outputs() {
    let mut cluster = Cluster::new(0, 1, ShardOptions::default());
    cluster.block = toy::build_block(2, &[]);
    cluster.start_attempt(1);
    cluster.finish_attempt("empty block");
}

#[test]
fn finished_attempt_records_each_stage_and_leaves_no_timer() {
    use Stage::{Assigned, Executed, Prefetched, Summarized, Verified};
    let mut cluster = Cluster::new(0, 1, ShardOptions::default());
    cluster.start_attempt(1);
    cluster.finish_attempt("one slice");
    cluster.stages.sort();
    assert_eq!(
        cluster.stages,
        [Assigned, Summarized, Prefetched, Verified, Executed]
    );
    assert_eq!(
        cluster.sum_metric("executed_transactions"),
        TRANSACTION_COUNT
    );
    assert_eq!(cluster.shards[0].poll_timeout(), None);
}
