//! The serial executor overlaps its work with the transfer of requests.

use kiroa_protocol::{Body, Envelope, OutputPart, SERIAL_SLICE};
use kiroa_shard::ShardOptions;
use kiroa_types::{Hash, NodeId};

use crate::support::{
    cluster::{COORDINATOR, Cluster, Packet},
    toy,
};

/// Starts four slices that all update the same keys.
fn start_contended_block() -> Cluster {
    let mut cluster = Cluster::new(0, 5, ShardOptions::default());
    let transactions = (0..40).map(|index| vec![toy::UPDATE, index % 10, toy::CREDIT, 3]);
    cluster.block = toy::build_block(2, &Vec::from_iter(transactions));
    cluster.serial_executor = Some(4);
    cluster.live_attempts.next_sequence = 1;
    cluster.start_attempt(4);
    cluster
}

/// Delivers all packets except those that `is_withheld` selects, and returns the latter.
fn run_except(cluster: &mut Cluster, is_withheld: impl Fn(&Body) -> bool) -> Vec<Packet> {
    let is_match = |packet: &mut Packet| packet.get_content().is_some_and(|it| is_withheld(it.1));
    let mut withheld = Vec::new();
    while cluster.run_random_step() {
        withheld.extend(cluster.packets.extract_if(.., &is_match));
    }
    withheld
}

#[test]
fn requests_before_a_missing_one_execute_and_later_ones_are_taken() {
    let mut cluster = start_contended_block();
    let withheld = run_except(&mut cluster, |body| match body {
        Body::Dependency { source, .. } => matches!(*source, 2 | SERIAL_SLICE),
        _ => false,
    });
    let [request] = &withheld[..] else {
        panic!("a reply left before the last request arrived");
    };
    let Some((_, Body::Dependency { payload, .. })) = request.get_content() else {
        unreachable!("only dependencies are withheld");
    };
    let expected_bytes = cluster.sum_metric("serial_request_bytes") + payload.len() as u64;
    // Slice 0 executes its own 10 transactions, and the serial executor those of slice 1.
    assert_eq!(cluster.sum_metric("executed_transactions"), 20);
    cluster.packets.extend(withheld);
    cluster.finish_attempt("a late request");
    assert_eq!(cluster.sum_metric("serial_request_bytes"), expected_bytes);
}

#[test]
fn updates_that_need_no_reply_leave_before_it() {
    let options = ShardOptions {
        min_early_update_count: 2,
        ..ShardOptions::default()
    };
    let mut cluster = Cluster::new(0, 3, options);
    // Slice 0 has 9 keys of its own, and slice 1 only the one that both update.
    let keys = (0..10).chain([0; 10]);
    cluster.block = toy::build_block(2, &Vec::from_iter(keys.map(|key| vec![toy::UPDATE, key])));
    cluster.serial_executor = Some(2);
    cluster.start_attempt(2);
    let withheld = run_except(&mut cluster, |body| match body {
        Body::Dependency { source, .. } => *source == SERIAL_SLICE,
        body => matches!(body, Body::Output(_)),
    });
    let parts = withheld.iter().filter_map(|it| match it.get_content()? {
        (_, Body::Output(output)) => Some((output.slice, output.part)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(parts), [(0, OutputPart::Early); 6]);
    cluster.packets.extend(withheld);
    cluster.finish_attempt("an output in two parts");
}

/// A backup executor gets its blocks in any order.
#[test]
fn p1_block_starts_again_after_an_earlier_attempt_took_its_executor() {
    let mut cluster = start_contended_block();
    let withheld = run_except(&mut cluster, |body| {
        matches!(body, Body::Dependency { source: 2, .. })
    });
    let mut earlier = cluster.live_attempts.attempts[0];
    (earlier.attempt.sequence, earlier.session.block_hash) = (0, Hash::ZERO);
    earlier.slice_count = 1;
    cluster.live_attempts.attempts.push(earlier);
    cluster.queue_live_attempts(false);
    cluster.run_until_idle();
    let mut assignment = cluster.assignment.clone().unwrap();
    assignment.placements.truncate(1);
    assignment.placements[0].transaction_count = earlier.transaction_count;
    let empty_request = Body::Dependency {
        source: 0,
        destination: SERIAL_SLICE,
        round: 0,
        payload: vec![0, 1, 1, 1, 1].into(),
    };
    for (from, body) in [
        (COORDINATOR, Body::Assign(assignment)),
        (NodeId::Shard(0), empty_request),
    ] {
        let (to, message) = (
            NodeId::Shard(4),
            Envelope::new(earlier.get_tag(), body).into(),
        );
        cluster.packets.push(Packet { from, to, message });
    }
    cluster.run_until_idle();
    assert_eq!(cluster.sum_metric("serial_blocks"), 3);
    cluster.packets.extend(withheld);
    cluster.finish_attempt("an interrupted block");
}

#[test]
fn p5_serial_job_that_outlives_the_state_of_its_attempt_is_ignored() {
    let mut cluster = start_contended_block();
    // Shard 4 has no slice, so its only jobs are those of the serial executor.
    while !cluster.jobs.iter().any(|job| job.0 == 4) {
        assert!(cluster.run_random_step());
    }
    let attempts = std::mem::take(&mut cluster.live_attempts.attempts);
    cluster.packets.clear();
    cluster.queue_live_attempts(false);
    cluster.live_attempts.attempts = attempts;
    cluster.queue_live_attempts(false);
    for packet in std::mem::take(&mut cluster.packets) {
        cluster.deliver_packet(packet);
    }
    cluster.run_until_idle();
    cluster.start_attempt(4);
    cluster.finish_attempt("an attempt that was listed again");
}
