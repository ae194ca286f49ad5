//! A divergence stays on the disk, and accompanies every later status (C8).

use kiroa_protocol::{JobClass, Message, Phase};
use kiroa_types::{Divergence, NodeId, UpdateListBuilder, Value};

use crate::{cluster::Cluster, leader::create_key};

/// Returns the height of the divergence in each answer to a probe.
fn probe_divergence(cluster: &mut Cluster) -> Vec<Option<u64>> {
    cluster.nodes[0].sent_messages.clear();
    let committed_height = 0;
    cluster.send_phase(NodeId::Coordinator(1), 0, Phase::Probe { committed_height });
    let messages = cluster.nodes[0].sent_messages.drain(..);
    Vec::from_iter(messages.filter_map(|(_, message)| match message {
        Message::ReplicaStatus(_) => Some(None),
        Message::DivergentStatus(divergence, _) => Some(Some(divergence.height)),
        _ => None,
    }))
}

/// Makes the replica stop for two outputs of block 1. Returns whether it told a coordinator.
fn send_different_outputs(cluster: &mut Cluster) -> bool {
    cluster.execute_block(cluster.leader.get_committed(), 0, true);
    let mut attempt = cluster.announce_next_block();
    let mut updates = UpdateListBuilder::default();
    updates.push_set(&create_key(9), &Value::from_counter(1));
    attempt.contributions[1].updates = updates.finish();
    cluster.nodes[0].deferred_classes = vec![JobClass::Log];
    cluster.send_output(0, &attempt);
    assert_eq!(cluster.nodes[0].error, None);
    cluster.release_jobs(0);
    cluster.assert_stopped(0, "results disagree");
    let mut messages = cluster.nodes[0].sent_messages.iter();
    messages.any(|(_, message)| matches!(message, Message::Divergence(_)))
}

#[test]
fn c8_replica_that_found_a_divergence_reports_it_after_a_power_loss() {
    let mut cluster = Cluster::create_voting(1);
    assert!(send_different_outputs(&mut cluster));
    cluster.restart_node(0);
    assert_eq!(probe_divergence(&mut cluster), [Some(1)]);
}

#[test]
fn c8_replica_stores_the_lowest_divergence_that_a_coordinator_reports() {
    let mut cluster = Cluster::create_voting(1);
    assert_eq!(probe_divergence(&mut cluster), [None]);
    for (height, expected_height) in [(5, 5), (7, 5), (3, 3)] {
        let detail = "test".to_owned();
        let message = Message::Divergence(Divergence { height, detail });
        cluster.send_message(NodeId::Coordinator(0), 0, message);
        cluster.restart_node(0);
        assert_eq!(probe_divergence(&mut cluster), [Some(expected_height)]);
    }
    cluster.nodes[0].disk.corrupt_bit("divergence", 200);
    cluster.restart_node(0);
    assert_eq!(probe_divergence(&mut cluster), [Some(0)]);
}

#[test]
fn c8_replica_with_a_divergence_joins_no_quorum_of_protocol_6() {
    let mut cluster = Cluster::create_voting(1);
    let set_protocol_version = |cluster: &mut Cluster, version| {
        (cluster.nodes[0].endpoint.as_mut().unwrap()).set_protocol_version(version)
    };
    set_protocol_version(&mut cluster, 6);
    assert!(!send_different_outputs(&mut cluster));
    cluster.restart_node(0);
    for (version, expected) in [(6, vec![]), (7, vec![Some(1)])] {
        set_protocol_version(&mut cluster, version);
        assert_eq!(probe_divergence(&mut cluster), expected);
    }
}
