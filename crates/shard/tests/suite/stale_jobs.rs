//! Jobs that end after their attempt has left the shard (P1, P2).

use kiroa_protocol::{Body, SERIAL_SLICE};
use kiroa_shard::ShardOptions;

use crate::support::{
    cluster::{Cluster, Packet, TRANSACTION_COUNT},
    toy,
};

/// Runs until only the requests to the serial executor remain, and returns them in slice order.
fn take_serial_requests(cluster: &mut Cluster) -> Vec<Packet> {
    let get_source = |packet: &Packet| match packet.get_content()? {
        (
            _,
            &Body::Dependency {
                source,
                destination: SERIAL_SLICE,
                ..
            },
        ) => Some(source),
        _ => None,
    };
    let mut requests = Vec::new();
    while cluster.run_random_step() {
        requests.extend((cluster.packets).extract_if(.., |it| get_source(it).is_some()));
    }
    requests.sort_by_key(get_source);
    requests
}

#[test]
fn p1_job_of_a_chain_that_left_the_shard_does_not_reach_the_chain_after_its_return() {
    for seed in 0..20 {
        // Shard 2 has no slice, like a backup executor.
        let mut cluster = Cluster::new(seed, 3, ShardOptions::default());
        (cluster.serial_executor, cluster.chain_id) = (Some(2), Some(7));
        cluster.start_attempt(2);
        let first_request = take_serial_requests(&mut cluster).remove(0);
        cluster.deliver_packet(first_request);
        let delayed_job = cluster.jobs.pop().expect("the request starts a job");

        cluster.live_attempts.attempts.clear();
        cluster.queue_live_attempts(false);
        cluster.run_until_idle();
        cluster.block = toy::generate_block(&mut cluster.random, 2, TRANSACTION_COUNT as usize);
        cluster.start_attempt(2);
        let [first_request, last_request] = take_serial_requests(&mut cluster).try_into().unwrap();
        cluster.deliver_packet(first_request);
        cluster.run_until_idle();

        cluster.jobs.push(delayed_job);
        cluster.run_until_idle();
        cluster.deliver_packet(last_request);
        cluster.finish_attempt(&format!("seed {seed}"));
    }
}
