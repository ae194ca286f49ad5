//! The serial executor overlaps its work with the transfer of requests and outputs.

use std::collections::BTreeSet;

use kiroa_protocol::{Body, SERIAL_SLICE};
use kiroa_shard::ShardOptions;

use crate::support::{
    cluster::{Cluster, Packet},
    toy,
};

/// Starts four slices that all update the same keys, and forms one group of replies for each.
fn start_contended_block(request_bytes_per_second: u64) -> Cluster {
    let options = ShardOptions {
        reply_group_bytes: 1,
        request_bytes_per_second,
        ..ShardOptions::default()
    };
    let mut cluster = Cluster::new(0, 5, options);
    let transactions = (0..40).map(|index| vec![toy::UPDATE, index % 10, toy::CREDIT, 3]);
    cluster.block = toy::build_block(2, &Vec::from_iter(transactions));
    cluster.serial_executor = Some(4);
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

fn list_output_slices(packets: &[Packet]) -> Vec<u16> {
    let find_slice = |packet: &Packet| match packet.get_content()? {
        (_, Body::Output(output)) => Some(output.slice),
        _ => None,
    };
    Vec::from_iter(BTreeSet::from_iter(packets.iter().filter_map(find_slice)))
}

#[test]
fn slices_before_a_missing_request_send_their_outputs() {
    let mut cluster = start_contended_block(u64::MAX);
    let withheld = run_except(&mut cluster, |body| {
        matches!(
            body,
            Body::Output(_)
                | Body::Dependency {
                    source: 2,
                    destination: SERIAL_SLICE,
                    ..
                }
        )
    });
    assert_eq!(list_output_slices(&withheld), [0, 1]);
    cluster.packets.extend(withheld);
    cluster.finish_attempt("a late request");
}

#[test]
fn later_slices_delay_their_requests_until_a_timeout() {
    let mut cluster = start_contended_block(1000);
    let outputs = run_except(&mut cluster, |body| matches!(body, Body::Output(_)));
    assert_eq!(list_output_slices(&outputs), [0]);
    cluster.packets.extend(outputs);
    cluster.advance_time(25);
    cluster.finish_attempt("paced requests");
}

#[test]
fn p5_serial_job_that_outlives_the_state_of_its_attempt_is_ignored() {
    let mut cluster = start_contended_block(u64::MAX);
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
